# Review of row noise

An independent reviewer (a model) read [the write path](row-noise.md) and [the query path](row-noise-queries.md) at 11cbad43, and used them on local networks of four and eight nodes. Figures are from those networks unless marked as simulated.

**Result.** No plan that the default grant allows reads a true value or a seed, and margins hold. The target of finding at most 35% of measures within 10%, and 50% after five updates, is met for an ordinary, dominant or padded row. **It is missed for a duration between two of the table's timestamps, for known increments, and narrowly for a narrow distribution with one threshold.**

## What a buyer finds

Each of 2,000 rows was alone in its port and day. Subtracting `WHERE port = 'A'` from `WHERE port IN ('A', 'P7')`, both grouped by day, gave every row's stored perturbed values in 21 queries. The rows of `A` were zeros, so each target was also padded. The buyer knew the distributions, and chose the likeliest window of ±10%. The standard error is 1 point.

| The buyer has | Found within 10% |
|---|---|
| One perturbed value: dwell time (median 3 days), price, weight | 24%, 27%, 32% |
| That of a dominant row | 23% |
| Dwell time after five corrections of 5% | 30% |
| Dwell time after five known increments of a day | **55%** of the first values, **89%** of the last |
| The days of two timestamps whose difference is the dwell time | **56%**, and **63%** with its perturbed value |

| Listed thresholds of the weight | 0 | 1 | 3 | 8 |
|---|---|---|---|---|
| At first (simulated, 3,000 rows) | 31% | 35% | 37% | 43% |
| After finding 2 (6,000 rows, with the flags that the owner read) | 32% | **36%** | 35% | 34% |

## Findings

| | Severity | Defect | State |
|---|---|---|---|
| 1 | High | The default grant allows the day of every date and timestamp, and counts are exact. That gives a duration measure, while `GRANT` promised "at most which bucket". The `container_moves` workload has such a schema | **Open.** `GRANT` warns, and the manual has the figure. `all_time_columns = false` stops it, but also refuses inclusive bounds. The warning was read, not run |
| 2 | High | Each threshold inside a bucket was an independent vote with the odds 2 to 1 | Fixed: flags that share a bucket have more noise. Eight have a deviation of 3.3 for each row, against 1.2 for one. One threshold still adds 2 to 4 points, which the manual says |
| 3 | Medium | Counts of flags were clamped to their group's rows. 2,000 groups of 10 rows added up to 16,938, expected 20,000 | Fixed: no clamping. Read, not run |
| 4 | Medium | Draws followed a column's position, so a table that was created again with a threshold, or in another order, drew again | Fixed and run: they follow its first name |
| 5 | Medium | The denial of `WHERE x IS NULL` advised `measure_thresholds`, which voids the guarantee | Fixed and run: it advises `arithmetic` |
| 6 | Medium | Known increments locate a value at the bucket boundary that it crosses | **Open**, and in the manual. It is inherent in the grid |
| 7 | Medium | `sum(perturbed(x))` was refused as an aggregate of an outer query | Fixed and run |
| 8 | Low | At the ratio 2 and a floor of one unit, 1.5% of sums of two 1s exceeded their margin (simulated) | Fixed: at worst 0.03% (simulated) |
| 9 | Low | A correction by a negated row gives buyers further draws | In the manual |
| 10 | Low | The public page count of a view that groups by a measure depends on true values. A buyer that writes nearly all rows of a unit can test one guess with it (read) | In the manual |
| 11 | Low | A denial named a dropped unlimited dimension, and advised `dimension_sets = '; d'` | Fixed and run |
| 12 | Low | Large perturbed values determine a row's 64-bit seed. With a million isolated rows, 2^44 hashes find one, which makes a third of its random flags certain. So does an update that changes a random flag (read) | Open |

## The default of `all_time_columns`

A second independent reviewer (a model) tried to count rows by two dates under a default grant, which reveals a duration measure. A grant on a table that has both was denied as intended, but four sequences bypassed the default.

| Sequence | Outcome |
|---|---|
| `GRANT`, and then `ADD COLUMN` of a second date | Fixed: such a change clears the option |
| `GRANT` on two dates, and then `ADD COLUMN` of a measure | Fixed: such a change clears the option |
| The second date is the unlimited dimension | **Open.** `GRANT` now warns |
| `all_options = true`, and then `false` | Fixed |

## What held

| Subject | How it was tried |
|---|---|
| The policy | Read for hand-made plans: sums, products, filters, keys, validity tests, listed expressions, outer aggregations and joins. Run: about 70 statements as a buyer, each answer beside the owner's |
| Proof shapes | Read: default plans, a writer's counts and audits have fixed classes. Run: indexes by a measure show a buyer no separator of it, in `EXPLAIN` or `AUDIT VIEW` |
| Margins | 2 of 40,410 sums and counts were outside, at the ratios 2, 4 and 8: five dominant values, zeros, ones, negatives, NULLs, ±2^63 and flags. No sum of a measure was biased by 2 standard errors |
| Unknown margins | `± ?` in a table, and null in JSON, Python, a saved answer and `tallyhouse.last_margins`. A negative variance is withheld |
| One draw for each row | `UPDATE`, upserts, `RENAME COLUMN`, `VACUUM`, and its writer's `DELETE` and `INSERT` keep it. Another writer's `INSERT` draws again. Loads, feeds, pipes, `COPY` and equal `INSERT`s gave different rows different draws |
| Older features | A buyer's sums equalled those of the stored perturbed values after a killed and resumed load, a replayed feed, deletions, updates, added and dropped columns, views and indexes from before and after those, a killed node, and `VACUUM` |
| Grants | None of 14 changes of one grant made it exact, or named a second unlimited dimension, without a notice |

Not tried: a hand-made plan or a dishonest writer on a network, Kafka, the expiry of rows, automatic views, and the migration of earlier tables.
