# After an outage, a disk limit on another node blocks a departure

**Found by** an independent tester of the operators' tools (a model).

**How it shows.** Of five single-node clusters, one was once down for 50 s and one is at its disk limit. A third leaves. Three nodes have no limit, but it drains until the limit is removed, and nobody else can retire meanwhile.

**Cause.** `list_targets` excludes every node in a segment's `lost`, which is never cleared for a full segment. The only target left has no room.

**Open.** It shares the stale `lost` with [another bug](bug-disk-limit-moves-nothing.md), but a fix of `choose_replicas` alone leaves it.

**Test.** `test_cluster_leaves_while_three_nodes_have_no_disk_limit` in `tests/test_known_issues_disk_limits.py`. It depends on the placement.
