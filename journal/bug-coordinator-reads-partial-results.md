# J4: a coordinator with an aggregate grant gets unsuppressed, unpaid results

**Open.**

**Found by** a [security review](security-review.md#open) (a model), by reading. The test below first showed it on real nodes.

**Symptom.** Under a priced `PUBLIC` grant, a worker returned a piece for a request that the coordinator's own key had signed. That key had no escrow. A piece holds all of its groups.

**Cause.** Suppression and payment happen in the final step, at the coordinator. Workers check only that the signer has a grant and named the caller as its coordinator.

**Why it is open.** No fix was tried. Refusing a node's own key would pass the test and fix nothing, since an operator can sign with any other key. A fix needs a final step that no single node sees in the clear. The threat model trusts operators with rows; the brief lets a tenth of them lie.

**Test.** `a_coordinator_gets_no_partial_result_under_its_own_aggregate_grant` in `crates/cli/tests/warehouse/known_issues.rs`, which is expected to panic.
