# Review of row noise for existing tables

An independent reviewer (a model) read [the design](noise-migration.md) and its code before they landed, and then used them on local networks. It found no wrong sum, no lost row and no second draw.

## Found

| # | Severity | Finding | Outcome |
|---|---|---|---|
| 1 | High | A retraction that is saved during a job has no `y`, while its row gets one. `sum(y)` would keep the deleted row for good | Closed in the design, by the second pass |
| 2 | High | Open writers, feeds and resumed loads keep sending rows without `y`, and each of their updates would draw again | Closed in the design: replicas fill such batches, and a revision keeps its row's seed |
| 3 | Medium | Every earlier grant has `all_time_columns`, and the switch makes its counts exact. The statement only warned, once it was irreversible | Fixed: the switch clears it |
| 4 | Medium | An `UPDATE` that censoring sequencers delayed across the switch failed as invalid (run) | Fixed: it is retried |
| 5 | Medium | The default unlimited dimension could be the writer column (run), and ignored the buyers' claims | The first is fixed. The statement now names each claim that is lost, but still takes the first dimension |
| 6 | Low | A listed duration is denied after the switch, without a notice (run) | Fixed |
| 7 | Low | Deleting a migrated row and writing it again gives one second draw | **Open**, and inherent: its writer lacks the seed |
| 8 | Low | If a pass ended while a unit lacks `y`, nothing would request another (read) | No such state was reached |

## What held

| Subject | How it was tried |
|---|---|
| Every row gets one `y` | Read: chunks signed before the statement or before a record, trimmed and partly filled batches, revisions in the earlier schema, and retractions during jobs and passes |
| No `y` is seen before the switch | Read: hand-made plans, row keys, and the layouts of indexes before and after it |
| Three kinds of table | Append-only, mutable with a retention, and keyed, on seven clusters. Open pipes, a feed and upserts of the earlier schema, a killed load, `DELETE` and `UPDATE` ran across the switch, while two clusters at a time were killed, wiped or censoring. All 170,000 rows equalled a model, none changed its `y`, and buyers' sums equalled those of `perturbed(x)`, also after `VACUUM` |
| Released data | All eight tables of the stored network of format 5 were migrated while a node was down. Values, views, audits and buyers' sums were right, and the secrets were deleted |
| A [checkpoint](checkpoints-review.md) during a migration | The restored network completed it |

That network had `f` = 1, which `localnet` chooses for seven clusters. A second run with `f` = 2, after the fixes, had the same result for 173,804 rows.

Not tried: the default geometry, Kafka, and signers that forge the drawn values.
