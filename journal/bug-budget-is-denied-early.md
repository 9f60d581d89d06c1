# N57: A buyer was denied while half of its `query_budget` remained

**Found by** an independent tester of the payment fixes (a model).

**Symptom.** A repeated query was denied after 10 to 15 of 20 answers. Release 0.2.0 did the same.

**Cause.** Refusals by `f + 1` coordinators were final, but each has its own budget.

**Fix.** Under a budget the client goes on to the others.

**Test.** `test_repeated_query_uses_the_budget_of_every_coordinator`.

**Cost.** A denial under a budget asks every coordinator.

**What remains.** Credits in the escrow of a coordinator whose budget is used up buy no answer until they are withdrawn, so a balance of exactly 20 answers bought 18.
