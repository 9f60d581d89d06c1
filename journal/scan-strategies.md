# Strategies for the scans of other workloads

This continues [scan-cost.md](scan-cost.md), whose kernels were tuned on `freight` alone.

## Problem

`time_sql` proved every template of `dashboards`, `lanes` and `analysts`, and 40 ad hoc queries, as one
piece and a final step. Scopes and lanes were replaced by a condition that many rows pass, as
in the pages of an index. A count by one dimension took 90 ns a row. The worst were:

| Query, 2^21 rows | ns a row | Cause |
|---|---|---|
| Distinct container numbers by port | 2,150, and 3,500 in the final step | 42 limbs a text; grouping in 256-bit integers |
| `date-picker`, `coverage` | 1,850; 940 | Coarse cells drop one digit, and a timestamp has five. So each extreme took four limbs a row |
| `converted-tax` | 810 | A join on two keys, by range checks on every row, although few pass the filter |
| A comparison of two columns | 300 to 880 | A bit, a committed limb and two more leaves |
| `BETWEEN` on a timestamp | 290; 1,500 at 2^16 rows | The inclusive end reads all five digits: five look-ups, or eight limbs |
| `yard-time`, `reporting-lag` | 270; 230 | A timestamp has 51 bits, so the kernels fell back to field arithmetic |

## What each change gained

Thread CPU milliseconds of one piece. Old and new ran at the same time on a machine with a load of 40
to 65 on 32 hardware threads, where one figure varies by 30%. Each row is a query that only this change
affects, unless it says otherwise.

| Change | Query | Rows | Before | After |
|---|---|---|---|---|
| One look-up for the sum of the lower digits | `alliance-subtotals` | 2^21 | 743 | 348 |
| | | 2^16 | 150 | 52 |
| Differences of digits | `amount < amount_usd`, with a percentile (and faster grouping) | 2^21 | 1,106 | 739 |
| Deferred functions | `dwell-histogram` | 2^21 | 760 | 332 |
| | Two columns compared, for one carrier | 2^21 | 984 | 349 |
| | `converted-tax` (and the sum of digits) | 2^21 | 1,707 | 566 |
| Truncation | `date-picker` | 2^21 | 4,661 (283 KB) | 658 (53 KB) |
| | | 2^16 | 230 | 60 |
| | `coverage` | 2^21 | 2,011 | 444 |
| Durations as one fused column | `yard-time` | 2^21 | 614 | 318 |
| Grouping in 64-bit words, with prefetched buckets | Witnesses of distinct container numbers | 2^21 | 3,331 | 669 |
| Gap classes (and that grouping) | Their final step | 2^21 | 7,714 | 3,392 |
| No 15-bit range if its entries cost more than a second look-up | `weight_kg > 20506` | 2^19 | 187 | 96 |
| Gap classes for numbers, and widths of counts | Final step of `weight-correlation` | 2^19 | 248 | 217 |
| Wide columns loaded limb by limb (and widths of counts) | Final step of distinct booking numbers | 2^19 | 1,243 | 881 |
| Columns combined straight from storage, and zero ones skipped | Closing stage, sum of 51 queries | 2^19 | 1,576 | 1,325 |
| One bus for the committed look-ups of an index | Bus stage, sum of 51 queries | 2^16 | 592 | 551 |

## Failures and wrong guesses

- **The first cost model of deferrals** counted only look-ups and cells, and made some queries three
  times slower. A bus with five columns costs 55 to 85 ns a row where one with two costs 25 to 45,
  because its lowest levels lose integer arithmetic. A new cell cost up to 2 µs in the old hash table.
  Chao's estimator was several times too low on Zipf keys.
- **Deferring a filter made correlations slower** (904 to 1,350 ms), because the filter then multiplied
  five wide products on every row. Deferring the products too gave 562.
- **A sample of runs of rows** would be cheaper, but misses the distinct values of sorted rows. **A fixed
  sample** would let a buyer search for the constant at which one row changes the class.
- **Splitting a key into words only when a gap class is named** was unsound with key ranges: two ranges
  could order an invented key differently, and so overlap. Review found it, and no test. The words now
  depend on the version alone, and a range cannot name format 1.
- **Differences of digits gain nothing if they need three look-ups**, as `amount < amount_usd` does at
  2^19 rows (166 ms before, 162 to 203 after). A joint commitment makes the old bit and limb cheap.
- **Deferrals first made some `freight` queries 50 to 75% slower.** The kept comparisons had lost their
  range classes, and the model priced every comparison at two look-ups. It now prices them by the
  sampled values. `time_scans` on two unused seeds gives 221 and 282 ns a row before all of this page,
  and 219 and 266 after: most of its filters pass too many rows, so `freight` gains nothing.

## Roofline

A row needs one leaf of a bus (25 to 55 ns measured, by its columns) and one look-up for each condition
that cannot be deferred (33), besides about 30 ns of witnesses and closing. A selective query takes
130 to 180 ns against that floor of about 115. A distinct text costs 0.7 µs in its piece and 1.7 in the
final step, of which its commitments and eight limbs need about 1.2.

A piece of 2^15 rows and its final step spend 37% of their time in point additions, most of them for
the two openings. [That count](fixed-costs.md#distance-to-the-roofline) was not lowered.

## Options not taken

All were counted, and none was built.

- **Range checks as virtual look-ups.** One costs 33 ns a row, and a leaf of the bus 35 to 45.
- **Marks in place of the last look-up** of a selective filter or a threshold. The wider bus and the
  hashing of every row cost what the look-up does.
- **Percentiles in two passes**, a coarse histogram and then one bucket. It would take about 300 ns a
  row in place of 1,500 where nearly all values are distinct, but twice the time where few are. The
  second pass depends on the merged first one, so none of its pieces could be cached.

## Details of the implementation

### Constraints of compaction, truncation and coarse cells

**Compaction.** If grouping by the keys and all arguments leaves at most 1/16 of the rows (1/4 for MIN or MAX in at most 16 pages, 1/32 where coarse cells apply), a piece does that first and derives its outputs from the small table.

**Truncation.** Otherwise, a scan may group its rows by the keys and the upper digits of an argument of MIN or MAX, on a bus of its own. For each lower digit the prover commits a boolean *mark*, which keeps that digit in the key too. A last key, the *slack*, is the most that the unmarked digits can add. Digits are attested, so every value of a cell lies between its kept digits and those plus the slack. The extreme must bound every cell, and be attained by one without slack. An honest prover marks a digit only where the digits above it equal the extreme's, so a group has about one cell for each value of each digit. The *truncation class* names the digits that have marks.

**Coarse cells.** In place of that, a piece of more than 16 pages with MIN or MAX and no histogram may commit one *code* for each row and extreme. The code turns the value `x` into a bound `v` and a bit `e`, and the rows are grouped by the keys and each `(v, e)`. For MIN, with the lowest digit `l` of radix `B` (MAX mirrors it):

| Coding | Code | `v` | `e` |
|---|---|---|---|
| Marks: a boolean | 0; 1 | `x - l`; `x` | The code |
| Offsets: a 12-bit look-up | `k` below 2,048; `2,048 + k` | `x - l - k B`; `x - k` | 1 for the code 2,048 |

The range of `l` is attested, so `v <= x` under every code, and `v = x` where `e = 1`. The extreme must bound every cell's `v`, and be attained by a cell with `e = 1`. Marks are nearly free to commit, but leave a cell for each value of the upper digits. Offsets leave about three cells a group. The prover names the cheaper coding, or none if each leaves more than 1/8 of the rows or a value may exceed 2^61.

### Costs of workload queries (`time_sql`, Zen 5, IFMA)

On 2^21 rows of the [workloads](../workloads/README.md), in thread CPU time with every hardware thread busy:

| Query | Piece, ns a row | Final step, ms | Verify, ms | Piece + final, KB |
|---|---|---|---|---|
| A count by one dimension, with two conditions | 72 | 4 | 7 | 44 + 8 |
| The mean of a difference of timestamps | 107 | 4 | 8 | 28 + 8 |
| A join and a product, with `BETWEEN` on a timestamp | 165 | 4 | 8 | 47 + 8 |
| Three extremes of timestamps | 247 | 5 | 8 | 53 + 11 |
| A comparison of two columns, and two more conditions | 292 | 5 | 16 | 50 + 9 |
| A correlation and a percentile of a DECIMAL | 393 | 278 | 23 | 74 + 72 |
| Distinct texts by port, where most are distinct | 725 | 2,848 | 54 | 124 + 334 |

[The journal](scan-strategies.md) has each strategy's gain.
