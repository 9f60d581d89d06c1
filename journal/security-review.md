# Security review

One model that wrote none of the code read everything that a client trusts, and tested what it suspected. It was a reading with targeted tests: no fuzzing, no mutation testing and no formal proof. It found no way to make the verifier accept a wrong or partial answer.

## Fixed

"Seen" means that the test failed on the code before the fix. The others were found by reading.

| Finding | Fix | Test |
|---|---|---|
| A forged view layout made the verifier panic. Its sort column was used before a cover authenticated it, and the filter was evaluated on values outside the validated bounds, such as a divisor of 0 | Only dimensions, and only values that they can hold | `a_forged_sort_column_…`, seen |
| An answer in progress was delivered after a revocation, however long it took | The coordinator checks the grant again before it replies | `revocation.rs`, seen |
| A partitioned node served a revoked grant for up to 11 s: it ignored that a timestamp can be 1 s ahead | Nodes use the client's freshness check | `revocation.rs`, seen |
| A saved answer failed offline verification if it came from the client's cache, as a repeated query or a joined table does | The saved table's proof replaces the cached one | `a_saved_answer_…`, seen |
| Two nodes of one lying cluster counted as two refusals, and could end a piece | Refusals count by cluster | `refusals_of_one_cluster_…`, seen |
| High-water marks are per table id, so a client could be shown a table that it had dropped or seen replaced | One more mark for definitions | `a_dropped_table_…` |
| `SHOW TABLES` reported a version without raising the mark | It raises it | `no_query_may_read_…` |
| The loser of a hedge, and a voucher sent straight to the validators, stayed unpaid in the coordinator's account. 32 of them lock an honest buyer out of that coordinator for a day | One write-off for every four paid answers; settled totals count | `billing.rs`; the second case has no test of its own |
| An owner could raise the price and take a buyer's whole balance with one answer | `max_price` in the profile. It has no default | `a_query_budget_…` |
| A lying worker could answer from a view outside the piece's cache key, and the coordinator would reuse that piece for a query for which it is invalid | The coordinator rejects such a piece | None |

Write-offs loosen the credit window by a quarter of what a buyer pays. The alternative was a hedge that proves without delivering and a second call that fetches. It costs a round trip, and both coordinators often finish together, because they share their pieces.

## Open

| Finding | Why it stays |
|---|---|
| Differencing recovers whole late rows under the default grant | [differencing.md](differencing.md) |
| A modified client gets each plan at three versions for one price, and a new credit window after each restart of a coordinator | A node cannot tell an overtaken answer from a used one. `docs/sharing.md` states the bound |
| A coordinator that holds a grant gets unsuppressed partial results from the workers, unpaid | Inherent in a final step that one node proves |
| A crafted answer of 512 MiB decodes to about 50 times that, and requests are decoded before their signature is checked | Honest results already grow 16 to 24 times, so it needs an absolute budget in the decoder |
| Free keys under a `PUBLIC` grant can fill a coordinator's table of 2^20 buyers, which all tables share | It needs a deposit for each buyer |
| A result above `max_cells` is refused after it is proved, free of charge | The number of shown groups is known only then |
| Capacity classes and page ranges depend on withheld rows | Listed as public in `docs/security.md` |

## Checked and found sound

| Area | What was checked |
|---|---|
| Verifier | Units are covered exactly once; a vector that the prover leaves out is refused; the piece cache is filled only after the batch passes; long texts match their digests |
| Ledger proofs | Quorum, signer bitmap and descendants; absence and complete lists; day bounds of pruned subtrees are under their parent's digest; decoded dictionaries are hashed again |
| Views | Roots bind the layout; pruned bounds; padding groups have zero sums; a stored sum is used only if its factors match; a view without parts covers nothing |
| Circuits | Slack of range checks against the field; quotients and remainders; sortedness without range checks on keys; ghost and split keys under MIN, MAX, distinct counts and percentiles; padding weights and fills; dense tables of under 8 rows; suppression in both directions; what the statement digest and the final context cover. `is_attained` is not Boolean, and need not be |
| Proofs | The transcript starts with the key, context, program and inputs, and is the only path for messages; fresh challenges after the pushforwards; the inverse of the root's denominator; witness padding; unread messages; every message is masked; limits are checked before allocation |
| Commitments | Batch weights cover all equations; cofactor clearing in place of subgroup checks; equal, opposite and zero operands in the batched affine additions; a fresh blinder for each version, quotient and view page; secret salts and session ids |
| Policy | Time alignment; validity conditions; NULLs as contributors; weights and powers; dimensions inside `FILTER` |
| Endpoints | Each call's check, before caches; nonces; writers send rows only to candidates from the signed state; log and error texts |
| Payment | Only the buyer's own signature raises its totals; replayed vouchers; a voucher that raises the count and not the amount |

Not read: the consensus engine, the ceremony, the prover's kernels, the packed field arithmetic, the SQL planner and most of the write client. The planner and the verifier's field arithmetic are trusted code, covered only by their differential tests.
