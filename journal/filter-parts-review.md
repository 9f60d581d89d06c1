# Review of parts, both extremes and the audit's counts

An independent reviewer (a model) read [divided queries](filter-parts.md), the scan of both stored extremes, and the two
fixes of `AUDIT VIEW`. It ran no network and no test suite. Only finding 1 was run, on the constraints of the audit and of
the scan, in one process.

**Result.** It found no way to forge a divided answer, and none for a buyer to learn more from one than its grant allows.
Both audit fixes close their forgery. A third way past the audit remained, which 8bef426c closes.

## Findings

| | Severity | Defect | Proposed fix |
|---|---|---|---|
| 1 | High | `f + 2` signers choose an automatic view's definition, and nothing checks that its buckets are numbered from 0. The audit accepts the number -1, but a scan assumes `0..=max` | `lower_to_bucket` reads no bucket with a negative number |
| 2 | Low | A worker accepts the buckets of any view. A grant with `arithmetic` allows `a < b`, but no threshold on `a - b`. A coordinator that may not read rows can still get the groups of such a boundary | Check the plan of a part with thresholds against the grant too |
| 3 | Low | The final step names width classes for the extremes of each part, even of one with fixed classes. A buyer may ask for that band anyway | The manual states it |
| 4 | Low | A streamed piece names its part, which is an unauthenticated expression with any number of thresholds. Only the last part is cached, so each of 4,096 pieces can derive a circuit | At most 16 parts get early verdicts |
| 5 | Low | A generation is added without a new table version, so `table_version` does not identify what an audit has proved | State it |

### A negative bucket

The view numbers `amount` 0 below 10, 1 below 100, -1 below 130, and 0 from there on. Its rows are correct, so the
fingerprints are equal. `amount >= 10 AND amount < 100` then lowers to the bucket's vector itself.

| Query with that condition | Accepted | Expected |
|---|---|---|
| In `WHERE` or `FILTER`, with a wide group key | The count 60 | 90 |
| In `WHERE`, by port | A further group of 30 rows: -1 borrows from the packed port | One group |
| As a group key, after the port | 30 rows move to another port | |
| In `WHERE` or `FILTER`, without a key | No proof: the dense cell does not exist | 90 |

The earlier cheating signers forged the rows of an honest definition. Signers also choose the definition.

## Parts

| Requirement | Why it holds |
|---|---|
| The verifier derives the split | An answer names only indexes and buckets. With `p` for the buckets that pass `f` as a whole, `f = p + (f - p)` for any buckets, and each part's plan is validated |
| Each row counts once for each aggregate | A branch owns its outputs alone. One set of segment numbers divides all manifests, and a generation that crosses its ends is refused. Units without a number stay with the whole plan. Each part applies retractions and the live days as any plan does |
| A prover's buckets prune no passing row | Day ranges, separators and lowering saturate or clamp starts of up to 250 bits. Before parts, a verifier gave them only its own filter |
| No piece passes for another part's | Its statement has the part's terms and embedding. Streamed, cached and restored pieces are found by that statement's digest. A merge refuses two embeddings |
| Only the unfiltered branch counts rows | No other embeds a sum as the first |
| Sums stay within their bounds | The bounds of all parts are added |
| Suppression and ranks follow the addition | Only the final step reads two branches. An extreme keeps its own count, which its piece proved non-negative |
| A part shows no further separator | Views are chosen by the requester's grant and the whole plan's claim. Under row noise, no part reads a view that groups by a measure |
| Workers check the whole grant | They admit the signed request before they derive a part |
| No parts before format 6 | The answer, the split and the final step each refuse them |

## Audits

- **Both extremes.** Each stored extreme has its own witnesses, key and weights in the fingerprint, and its own range check.
  The scan's copy of the key changes neither the order nor the count of an extreme.
- **Counts.** A stored extreme is weighted only by the count with which it was audited, and never by a day's edge. Any other
  count of an extreme or a histogram is non-negative in each row, also without its edges. Parts and perturbed columns use the same rewrite.
- **Wider bounds.** The audit bounds a stored timestamp by its generation's days, and a scan by its page's. No dense table can
  pack so wide a key, so the difference gives no alias.
- **Replaced generations.** The audit now lists generations as the verifier does.

## On networks

A second independent tester (a model) sent random queries with `FILTER` and thresholds to seven clusters with a small geometry, as an owner and as buyers with exact and noisy grants. DuckDB had the same rows and their perturbed values, and each withheld value was checked against the minimum group size. Between rounds came inserts, loads, `UPDATE`, `VACUUM`, and `DELETE`s that included the extremes. Two clusters at a time were killed, paused, wiped, or lied in one of 14 ways.

| Views | `f` | Queries | Divided | Wrong or failed |
|---|---|---|---|---|
| Declared views and indexes, two runs | 1 | Over 3,720 | Over 508 | 0 |
| [Cuboids](cuboids-review.md), two runs | 1 | 2,076 | 555 | 0 |
| Cuboids | 2 | 756 | 168 | 0 |
| Both, with [wider types](wider-types-review.md) | 2 | 432 | 82 | 0 |

Two divisions failed in runs with lying nodes, and their queries were still answered. The first runs were meant to have `f` = 2, but `localnet` chooses 1 for seven clusters.

Not reviewed: the advisor's cost model, the prover's solver, and whether an honest divided answer always succeeds.
