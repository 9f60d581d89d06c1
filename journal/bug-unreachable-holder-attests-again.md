# Lead: An unreachable holder attested its copy again after each loss report

Suspected by an independent tester of storage (a model), and reproduced in the simulation.

**Symptom.** A node that made calls but received none stayed a holder, so its copies counted although
no peer could read them.

**Cause.** A node that was reported lost attested at once, which ended the repair of its segments.

**Fix.** It attests only if a peer's audit, probe or download has reached it in the last 20 s.

**Test.** `a_holder_that_receives_no_calls_is_replaced_permanently`.

**Cost.** A node that returns during repair attests only after a peer has called it.
