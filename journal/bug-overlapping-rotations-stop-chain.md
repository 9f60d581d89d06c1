# Overlapping key rotations stopped the chain

**Found by** a model that read the code of [membership changes](membership-changes.md).

**Symptom.** Two of four operators rotate their validators' keys before either restarts. No block follows until one has restarted.

**Cause.** An old key is void at once, and nothing counted the validators that lacked their new one.

**Fix.** In format 5, a rotation clears the memory budget in the validator's last heartbeat, and only a heartbeat of the new key restores it. An operator's own rotation is refused if the others without that budget leave no quorum. A node is ready only after its heartbeat, so rotating one at a time is never refused.

An independent tester of the fix (a model) found that this heartbeat came before the validator voted, so the next rotation stopped the chain for 3 to 8 s. It now waits [as a joining one does](bug-admission-stops-chain.md). A rotation beside a validator that is merely down still stops the chain until either restarts.

| Rejected | Why |
|---|---|
| A check in the command | Two operators can pass it together |
| An old key that votes until the new one does | A leaked key must be void at once |
| The same limit on proposals | An operator that never restarts could block the replacement of a leaked key |

**Test.** `rotations_leave_a_quorum_of_running_validators` in `crates/ledger/tests/ledger/membership_changes.rs`.
