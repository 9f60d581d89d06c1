# `localnet` omits a node that an operator has added

**Found by** an independent tester of the operators' tools (a model).

**How it shows.** A node is added with `cluster add-node`, gets `nodes/0.1/` and is started by hand. `localnet down` exits with 0 and leaves it running. Once all nodes are stopped, `localnet up` does not start it.

**Cause.** `list_all_nodes` uses the directory's stored membership. `down` never refreshes it, and `up` does so before it selects the nodes only if one is already running.

**Open.** Starting the new node with `localnet up` avoids it.

**Test.** `test_localnet_down_stops_a_node_that_an_operator_added` in `tests/test_known_issues_nodes.py`.
