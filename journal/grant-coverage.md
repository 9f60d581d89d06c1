# Answering buyers' SQL under an aggregate grant

## Problem

With the widest grant of 0.1.0, and up to 14 listed expressions, 17 to 29% of the three workloads was refused. Nearly all of it ran with `SELECT` access.

`workloads/check_coverage.py` runs generated queries through the planner, the policy and the reference executor, and compares every answer with DuckDB. At 100,000 rows it now refuses none of about 2,000 queries of each workload. Through real proofs at 400,000 rows, all 333, 333 and 351 answers of `analysts`, `lanes` and `dashboards` equalled DuckDB's.

## Joined factors

`sum(amount * rate)` is a tenth of `lanes`. A node sees the rate only as a look-up table that the buyer chose.

| Option | Outcome |
|---|---|
| Bound the ratio of weights | Useless: weights of 1,000,000 and 1,000,001 give one row's amount modulo 10^6 |
| Pin the small table's digest in the grant | The grant goes stale with each month's rates, and grants precede loads |
| Let nodes verify the table against the owner's rows | Reasoned about, not built. The wrong guess was that true rates are safe. The same modulus works with USD at 1.000000 |
| Group by the factor, and multiply on the client | Safe, with no change in nodes. **The default.** It costs two answers, and withholds a sum if any rate covers few rows, which the workloads' oracle counts as wrong |
| `weight_columns` | The owner names the columns that a factor may read, and gives up suppression along them. The workloads use it for the currency and the month |

## Other arithmetic

The first design was "any polynomial of degree 2 in measures and times". Trying to attack it on paper gave the further rules in `docs/security.md`:

| Attack | Rule |
|---|---|
| `sum(v * (day - d))` over day `d` and one row of the next | A time is never a factor |
| `floor(t / huge)` is a threshold on time | Only whole days are operands |
| `max(a * 1e12 + b)` returns two columns of a row | Order statistics take terms of one unit |
| `sum(a + 1e12 * coalesce(b, 0))` shows a lone `b` | The same for `coalesce` |
| `sum(greatest(v - c, 0))` shows the maximum | It needs `min_max`, or becomes a filter |

Correlation first excluded unpaired rows as if they were NULL. One of 2,000 `analysts` queries then differed from the oracle, and rightly: beside `sum(a)`, it showed the sum over the few rows that lack `b`. They now count as filtered rows.

## Time

`BETWEEN` two dates ends 1 µs after midnight, and `23:59:59` almost a second before it. Rounding such a bound would be a wrong answer, so the policy allows bounds within that second. It shows exact times for 1 row in 86,400.

Calendar functions of any column are tabulated over the range in the table's head. Where that is unknown (rows of format 1) or spans millennia, they are integer divisions instead.

## Identifiers

`count(DISTINCT identifier)` needed no new proof: the histogram was already hidden. But a text is a 248-bit key, whose sort took 42 limbs a row. With a width that the prover names, 200,003 texts of 14 bytes in 500,000 rows and 8 groups took 7.4, 3.0 and 3.0 s of node CPU time and 261 kB, against 14.0, 3.7 and 4.4 s and 488 kB for the owner, whose plan has no such class (alternating runs on a loaded machine; the first pair was cold). That is less than the limbs suggest; the rest was not profiled.

The average of totals for each identifier is a sum divided by that count, with NULL as one more value. The maximum or median of such totals would need a second GROUP BY inside the final step, across its key ranges. It was not built.

## Client time

Parsing, planning and the remainder take a median of 0.7 to 1.9 ms for templates without a join, 2.3 to 3.7 ms with one, and 4.4 ms with the join on two keys (development profile, loaded machine). An equality on an integer dimension was evaluated for each dictionary entry; it is now one hash look-up, which gives the same plan.
