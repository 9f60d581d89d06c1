# H33: a short outage left a surplus copy for good

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After one node of four was stopped for a minute, its segments kept 4 copies instead of 3.

**Cause.** Only holders outside the replica set were released, and a member of the set never deleted its copy.

**Fix.** A replica that is not a holder deletes a full segment once `f + 2` other replicas hold it. If attestations cross, the ledger keeps the first `f + 2` in the replica set's order. Surplus holders from before format 3 stay until the segment's next attestation.

**Test.** `crates/ingest/tests/simulation/surplus_copies.rs`.

**Cost.** Format 3.
