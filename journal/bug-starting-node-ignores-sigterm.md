# A starting node ignores SIGTERM for up to 30 s

**Found by** an independent tester of the operators' tools (a model).

**How it shows.** A node that was added after the genesis starts with an empty `data_dir`, and reaches no other node. It exits 27 s after SIGTERM, with code 2.

**Cause.** `supervise_tasks` installs the signal handlers, and then awaits `start_tasks` without polling them, while `find_own_id` searches for `MEMBER_SEARCH_TIMEOUT`.

**Open.**

**Test.** `test_sigterm_stops_a_node_that_searches_for_its_network` in `tests/test_known_issues_nodes.py`.
