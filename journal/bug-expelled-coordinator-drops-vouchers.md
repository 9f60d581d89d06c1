# An expelled coordinator never settles its last vouchers

**Found by** an independent tester of the operators' tools (a model).

**How it shows.** A buyer runs 40 priced queries and exits, and the cluster that answered is expelled within 3 s. Those answers stay unsettled, so the writers lose their share, until the buyer runs `credits close`.

**Cause.** `settle_periodically` submits through the node's own submitter, whose `ForwardRecord` needs the key of an authorized node. The client treats an acknowledged voucher as delivered, and sends none to a former coordinator.

**Open.**

**Test.** `test_answers_of_an_expelled_coordinator_are_settled` in `tests/test_known_issues_nodes.py`. It depends on timing.
