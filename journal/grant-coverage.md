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

The average of totals for each identifier is a sum divided by that count, with NULL as one more value.

## Outer aggregations

The maximum or median of such totals, and an inner `HAVING`, need a second GROUP BY. Its input has one row for each invoice, so it must be divided like any large step. `COUNT(DISTINCT x)` is the same problem, with the inner key `x`: one group of over a million values was refused. Both now use key ranges whose outputs stay hidden (`docs/circuits.md`, "Reductions").

| Question | Options | Choice |
|---|---|---|
| Policy | A second set of rules over inner aggregates; or the existing rules, on the plan that results if each group is one row | The second. It found three holes on paper: constant folding hid `(1 - valid(sum)) * identifier`; `sum(1e12)` looked like a constant; and `count(b)` acts as a filter on another operand |
| Suppression | Count rows; count inner groups | Groups. Ten lines of one invoice would show its total |
| Inner `avg` | A quotient in the outer expression; a function of the plan | A function. The policy refuses variable divisors, and a count's bounds include 0 |
| Large distinct counts | Let the planner send a nested plan; let the coordinator reduce one histogram | The second. The first handles one count only, and needs the size in advance |

Random nested plans found that the first version left a percentile's look-up bus open.

## Tools

Superset writes a 15-minute grain as `date_trunc('hour', t) + interval '15 minutes' * floor(extract(minute FROM t) / 15)`, which was unsupported under any grant. The planner now reads it as `date_bin`.

Grafana is in neither Debian nor conda-forge. The statements of its PostgreSQL data source (version, schemas, tables, columns, and the expanded time macros) were read from its source, and run once through the proxy with Debian's `lib/pq` and `pgx` 4. All were answered. Grafana itself uses `pgx` 5.

## Client time

Parsing, planning and the remainder take a median of 0.7 to 1.9 ms for templates without a join, 2.3 to 3.7 ms with one, and 4.4 ms with the join on two keys (development profile, loaded machine). An equality on an integer dimension was evaluated for each dictionary entry; it is now one hash look-up, which gives the same plan.

## Where `analysts` spends its CPU time

Node CPU time at 4.2 million rows, from 8 queries of each template and 96 ad hoc ones, run once on a loaded machine, before measures had indexes. The weighted mean is 0.23 core-seconds a query.

| Queries | Share of queries | Core-seconds each | Share of CPU time |
|---|---|---|---|
| Ad hoc sums | 15% | 0.34 | 21% |
| Ad hoc distinct texts | 2% | 1.85 | 17% |
| Ad hoc percentiles | 5% | 0.60 | 14% |
| Ad hoc distinct dimension values | 3% | 0.98 | 12% |
| Ad hoc extremes | 5% | 0.42 | 9% |
| `weight-correlation` | 3% | 0.65 | 7% |
| `top-carriers-by-region` | 3% | 0.24 | 3% |
| The three published templates | 13% | 0.03 | 1.5% |

Committing to a percentile and counting the rows below it was reasoned about, not built. A piece must know the result first, so it takes a second round trip and cannot be cached. In one round, each piece could keep exact values only near its own percentile, with a second attempt if those windows miss the result. That would about halve queries with few groups, an estimated 4.5% of the total.
