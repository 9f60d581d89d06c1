# Merging the extremes of many pieces

## Problem

The slowest queries at [setup A](setup-a.md) group by two dimensions, often with MIN or MAX. In its logs, 3 MB of
partial tables became 15 key ranges of 6 core-seconds in all, which took 2.1 s after the last piece had arrived.

`time_scans --pieces 40 --no-indexes --rows 3145728 --queries FILE` proves three segments of `freight`, and a final
step over 40 of those pieces in rotation. All figures are thread CPU ms with `avx2` on Zen 5, from a development build at a
load average of 20 to 90.

Dense sums were already cheap: 40 tables of 65,536 cells took 160 to 210 ms. One extreme added **1 µs for each
cell of each piece**. The tables were concatenated, and each cell had two buses, a committed distance, and a proof that
its count is positive: five or six leaves and two dense commitments. Key ranges concatenated even the sums, and the
verifier evaluated a public key for each of those cells.

## Roofline

Every cell must be compared with the extreme, and a comparison is one leaf of about 100 ns for each 16 bits. Reading
a count and a value, and a sumcheck of degree 2, add about 50 ns. So the floor is 150 to 250 ns a cell.

## Options

Only the last was built.

| Option | Against |
|---|---|
| Pieces prove a bound against a committed global extreme, so that all outputs add up | It is the only one that removes the product of pieces and groups. But no piece could be cached, all would wait for an unproved first pass, and one liar in that pass would restart them all |
| Output `2^(7 x)`, whose sum shows the greatest `x` | A field element holds 35 values of `x` |
| Merges while the pieces arrive | Each repeats the cost of the output, about 150 ms and 35 KB, and the last one is on the critical path |
| **Compare dense tables cell by cell** | Empty cells cost as much as full ones |

## Each change's gain

The first figure is one run, and the second the best of two or three. They did not alternate.

| Change | Query | Before | After |
|---|---|---|---|
| Cell by cell | MAX by port and firm | 2,687 ms, 146 KB, 1,186 MiB estimated | 801 ms, 73 KB, 304 MiB |
| | Two sums and MAX by port and commodity | 5,930 | 2,027 |
| | MAX and a mean by port and container type | 932 | 332 |
| | The same by port | 250 | 60 |
| The same in 8 key ranges | A mean by port and firm | 1,279; 251 to verify | 515; 64 |
| | MAX by port and firm | 3,562; 286 | 1,525; 83 |
| No bit for positive counts | MIN, sparse tables of 16,384 rows | 558 | 436 |
| Separate long sparse tables | Sums by origin and port | 605 | 509 |

In three alternating single runs with all changes, the first query took 2,528, 2,836 and 3,069 ms before, and 865, 897 and
867 after. Without the 200 ms of the groups themselves that is 260 ns a cell, for two limbs. A sparse row still costs
about 600 ns. Four threads gave only 1.5 to 2.3 times the speed of one, since the witnesses are mostly sequential.

A range now reads dense tables cell by cell too, if their cuts have the same mask. A step that fits a job is divided
only into as many ranges as add half to the rows that are read: each further range reads one page of every table again,
which is all of a small one. Before, the number followed twice an estimate that is itself twice too high.

## After the last piece

Logs of setup M showed three more waits before the ranges. None of these changes has run on many machines.

| Wait | Change |
|---|---|
| Planning 14 ranges over 51 tables took 417 ms of CPU time, and compared the key of every row | A binary search for each cut. The cuts of 50 similar tables now take 33 ms here |
| The newest rows became a piece only once the step proved too large: 0.6 s | They are one from the start, if over 8 pieces can have a block of groups |
| Twelve ranges went to four clusters of 60, and waited up to 1.4 s there | Each range prefers its own clusters |

## Soundness

For one cell, let `x_p` and `c_p` be the extreme and its count in table `p`, and `e` the committed result. The proof of each
table fixes `c_p`, shows that it is not negative, and shows that `x_p` is right where `c_p > 0`.

- **Bound.** For a minimum, `x_p - e` less the committed upper limbs is looked up with the weight `c_p`. Weights are not negative and cannot wrap, so a value outside the range table would leave its bus unbalanced. Hence `e <= x_p` wherever `c_p > 0`.
- **Attained.** The prover commits to `s_p`, with `s_p (x_p - e) = 0`, and to `h`, with `(1 - h) Σ c_p = 0`. It proves `Σ s_p c_p + 1 - h ≠ 0`. If the cell has rows, then `h = 1`, so some `p` has `s_p ≠ 0` and `c_p ≠ 0`, and so `x_p = e`. Neither witness needs to be a bit.
- **Ranges.** Tables are combined only if their pages and the commitments to their masks are equal at both cuts. Their rows then have equal weights, so the combined table can be weighted instead.
- **Other sources** whose counts are proved non-negative no longer prove a bit for `c > 0`. The distance is `m - a (c - 1)`, for a range-checked `m` and a bit `a` that marks the attaining row, with `a m = a (c - 1)`. Where `a = 0` the distance is `m`. Where `a = 1` it is 0, and `c = m + 1` is positive.

No class is new. The width class of the distances is one for all tables, and that of `m` is the greater of the two
that were named for distances and counts. A shared cut is the last of the cuts that the tables had. An earlier draft
took the counts of the attaining rows only, which would have told something about those rows.

## A bug found in review

A range grouped its tables by whether each alone was within the limit on vectors. The reader then decided again, from their
united bounds, which can need another limb. It then concatenated the tables under the keys and masks of one: a wrong
circuit, for about 60 pieces with ten extremes of timestamps. A model found it by reading. The decision is now made
once, and passed to both. `ranges_are_exact_if_the_united_bounds_need_another_limb` has that case.

## Wrong guesses

- **Averages** were expected to dominate the reveal, and a version without the quotient's range check was written. The client divides a sum by a count, so only inner groups have that circuit.
- **One table for each sparse piece** lets the prover skip its unused rows. Tables of 16,384 rows gained nothing, and their proof grew by 20 KB, so only those of a block or more are separate.
- The search for those trailing zeros first took 70 ms, through 256-bit integers.
