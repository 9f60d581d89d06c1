# After key rotations, a wiped validator cannot rejoin a stopped chain

**Found by** an independent tester of membership changes (a model).

**How it shows.** Two of four validators have rotated their keys, or moved. Later a third crashes and the fourth loses its disk, which stops the chain. The fourth starts again, so a quorum runs, but it stays at height 0 until the crashed one returns.

**Cause.** The empty node knows only the genesis keys and addresses, so its pinned calls fail. `search_network` ignores a membership from an unpinned address unless its header is under 10 s old, and no header becomes fresh until this node votes.

**Open.** If the crashed validator never returns, no remedy is documented.

**Test.** `test_wiped_validator_restores_the_quorum_after_key_rotations` in `tests/test_known_issues_nodes.py`.
