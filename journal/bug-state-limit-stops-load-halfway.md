# N135: A load just above the limit on the chain's state left its values behind

**Found by** an independent tester of the ledger's fixes (a model).

**Symptom.** A load that exceeded the limit by under 3.2 MB failed after 23 of its 24 registrations. Its empty table then held most of the state, and a smaller load of another table was refused. No saved row was lost.

**Cause.** `ReserveValues` comes first in its transaction and excludes that transaction's values, so the ledger's check of the planned bytes counted them nowhere. The load's later units and fingerprints were not planned either.

**Fix.** The planned bytes are checked after the transaction's last operation. The later transactions of an accepted reservation may exceed the limit by 5% of the budget, which covers the write's units and fingerprints.

**Tests.** `a_load_near_the_limit_adds_all_of_its_values_or_none` and `test_load_just_above_the_limit_leaves_no_values`.

**Cost.** A rule of format 3. Tables can take 5% more of the budget.

**What remains.** A load still fails halfway if the state grows by more than that 5% beyond its plan, as through a concurrent large load. Counting all reservations would let a paused load, or a free key under a `PUBLIC` grant, block the loads of every table. `of_concurrent_loads_above_the_limit_the_refused_one_adds_no_value` is expected to fail.
