# N135: A load just above the limit on the chain's state leaves its values behind

**Open.** No fix was tried.

**Found by** an independent tester of the ledger's fixes (a model).

**Symptom.** A load that exceeded the limit by under 3.2 MB failed after 23 of its 24 registrations. Its empty table then held most of the state, and a smaller load of another table was refused. No saved row was lost.

**Cause.** `ReserveValues` comes first in its transaction and excludes that transaction's values, so the ledger's check of the planned bytes counts them nowhere. The load's later units and fingerprints are not planned either.

**Test.** `test_load_just_above_the_limit_leaves_no_values`, which is expected to fail.
