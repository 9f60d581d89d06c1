# A damaged directory is refused as another network's

**Found by** an independent tester of the write path (a model).

**How it shows.** The validators have changed, and a node's intact logs start in the new epoch. With both owner files and the membership files zeroed, it exits with "belongs to another network", and advises restoring the genesis file.

**Cause.** `infer_owner` takes every error of `check_stored_network` for a foreign signature, including an unknown epoch.

**Open.** The node starts with an empty `data_dir`.

**Test.** `test_node_accepts_its_directory_without_intact_owner_and_membership` in `tests/test_known_issues_nodes.py`.
