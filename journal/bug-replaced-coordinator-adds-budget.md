# N18: each replaced coordinator gives every buyer another `query_budget`

**Open.**

**Found by** an independent tester of the core (a model).

**Symptom.** With `query_budget = 2` and `f` = 1, a buyer got its 8 answers and was denied. After two coordinators had been down for 45 s each, it had 12.

**Cause.** `admit_sale` admits any current candidate of the first stream lane, and `Escrow::check_admission` counts only that cluster's answers. A replacement starts at 0, so by the code the bound is the budget times the number of clusters.

**Why it is open.** No fix was tried. The ledger has each buyer's settled total over all clusters, which admission could also check.

**Test.** `test_replaced_coordinator_does_not_add_a_budget`, which is expected to fail.
