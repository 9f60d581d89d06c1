# H33: a short outage left a surplus copy for good

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After one node of four was stopped for a minute, its segments kept 4 copies instead of 3.

**Cause.** Only holders outside the replica set were released, and a member of the set never deleted its copy.

**Fix.** A reported holder that returns deletes a full segment, instead of attesting it, if `f + 2` other replicas hold it.

A segment whose download is in progress at that moment still gets a surplus copy, and existing ones stay. A first version had the ledger keep only `f + 2` holders. `corrupt_and_withheld_copies_are_replaced` then found too few honest copies, because the ledger cannot tell a holder that has returned from one that withholds its copy.

**Test.** `crates/ingest/tests/simulation/surplus_copies.rs`.

**Cost.** None.
