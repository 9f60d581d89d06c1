# Indexes on measures

This continues [scan-cost.md](scan-cost.md) and [scan-strategies.md](scan-strategies.md).

## Problem

Ad hoc queries that no key narrows decide the p99 of `freight`, and much of the load of `analysts`. They
cost 227 ns a row, and the goal was 80. **They now cost 84 ns for each row of the table, so the goal is
narrowly missed.** Nearly all of that comes from proving fewer rows: a full scan still costs 203.

## Options

| Option | For | Against |
|---|---|---|
| Sorted tiles: each column is also committed in sorted order, so that a threshold becomes a bitmap and a rank | A prototype took 70 ns a row at 2^23 rows | Its opening costs 110 to 160 ms, so it took 155 ns at 2^20 rows. Pieces of `analysts` average 770,000 rows, and those of `freight` one or two segments. It does not compose with the index that narrows about nine in ten ad hoc queries of `analysts`. It needs a new argument and new attested vectors |
| **An ordinary index on each measure** | A threshold skips pages, and is evaluated only on the two at its ends. Covers, attestations, audits and the portable prover apply unchanged | It serves one threshold of a query, and none in a `FILTER`. Covers add 25 KB to a piece of 2^22 rows. Separators show quantiles, so they need `measure_thresholds` |
| Faster kernels | No new statement | They are within about 1.5 times their count of IFMA instructions |

Such an index omits identifiers and texts that are not dimensions. It takes about 1.6 MB a segment, 3.5%
of `freight`, and as long to derive as any other. Every measure gets one by default, because nobody can
predict an ad hoc threshold. `CreateIndexedTable` asks for them with a field: changing what the existing
operation did made stored networks replay to another state.

## Figures

`time_scans --query-count 18 --runs 2` on five seeds that were not used for tuning, all 15 processes at once,
in thread CPU time on a Zen 5 machine at a load average of 30 to 100. Only the new figures include reading
the rows from storage, which is about 10 ns with indexes and 4 without.

| Seed | `14adee8`, ns a row | `--no-indexes` | With indexes | Rows proved |
|---|---|---|---|---|
| 31 | 263 | 240 | 140 | 60% |
| 32 | 217 | 207 | 84 | 40% |
| 33 | 211 | 179 | 51 | 27% |
| 34 | 203 | 180 | 56 | 34% |
| 35 | 240 | 208 | 89 | 41% |
| Mean | 227 | 203 | 84 | 40% |

The estimate of each seed's mean was within 7% with indexes, and 10 to 44% too high without. The portable
prover took 654 ns on seed 31, where the estimate is the same.

| Change | Measured on | Before | After |
|---|---|---|---|
| Gathering an index's rows in one pass, and no hints for zero vectors | Seed 11, reading, ns a row | 33 | 11 |
| The same, with hints that stay blinded | 186 queries of `analysts` on three segments, core-seconds | 26.5 | 23.0 |
| Equalities by a non-zero test, a faster search for the codes of extremes, and a better estimate of groups | The same, in another pair of runs | 22.2 | 21.3 |
| The estimate alone, which had been up to 8 times too low | Its worst query, ms | 717 | 355 |
| Sorting mostly distinct keys without hashing them first | Witnesses of 56 queries with histograms, core-seconds. Other phases differed by about 7% | 1.77 | 1.20 |

On separate machines, with the indexes and other changes, `analysts` went from 76.4 to 79.6% of
answers within 2 s. On 500 million rows of `freight`, the ad hoc p99 went from 25 to 12.8 s, and the views
were ready after 440 s in place of 370.

## What remains

- **Extremes by two keys** cost 200 to 400 ns a row even with an index. Their profile is flat.
- **Histograms** for percentiles and distinct counts, with their merges and final steps, were about 45% of the CPU time of `analysts`.
- **Counted from profiles, and not built:** tables of subset sums for page commitments (15% of a backfill), pages in place of the blocks at a range's ends (5% less CPU time, 25% more bytes), sorted tiles within a page (5%), and uncompressed hints (3%).
