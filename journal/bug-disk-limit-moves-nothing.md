# `set-disk-limit` moves nothing in two common cases

**Found by** an independent tester of membership changes (a model).

**How it shows.** With four single-node clusters, nothing moves off a node with a limit of 0 MiB. With five, of which another was once down for 50 s, it keeps 75% of its bytes. `cluster wait` reports success in both cases.

**Cause.** A source loses its copy only if it leaves the replica set. With four clusters, `choose_move` finds no spare one. After an outage, `choose_replicas` ranks a node in `lost` behind the source, and `lost` is never cleared for a full segment. The pass counts the planned holders instead of the real ones, so it settles.

**Open.**

**Test.** `test_disk_limit_moves_segments_to_the_fourth_cluster` in `tests/test_known_issues_disk_limits.py`. It shows the first case, and is not strict because repair can also copy the objects.
