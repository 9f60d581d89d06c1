# H33: a short outage left a surplus copy for good

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After one node of four was stopped for a minute, its segments kept 4 copies instead of 3.

**Cause.** Only holders outside the replica set were released, and a member of the set never deleted its copy.

**Fix.** A reported holder that returns deletes a full segment, instead of attesting it, if `f + 2` other replicas hold it.

A first version had the ledger keep only `f + 2` holders. `corrupt_and_withheld_copies_are_replaced` then found too few honest copies, because the ledger cannot tell a holder that has returned from one that withholds its copy.

That left a surplus copy of each segment whose download was in progress. From format 3 on, the ledger remembers the report of a holder that attests again, and releases that holder when the repair ends. This also fixes [J19](bug-withholder-cancels-repair.md), which has the cost. Surplus copies of format 2 stay, as do those of a second replica that joins a slow repair.

**Tests.** `crates/ingest/tests/simulation/surplus_copies.rs` and `a_holder_that_returns_during_its_repair_leaves_no_surplus_copy`.
