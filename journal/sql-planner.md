# The SQL planner

## Problem

The client must turn SQL into integer-only plans, finish the query over the verified groups with PostgreSQL's results, and spend about 2 ms on both. It runs in every buyer's process, so nodes never see SQL.

## Binding and local evaluation: DataFusion or not

The starting design was DataFusion 56 for both. A probe (one partition, `parse_float_as_decimal`, default rules, 800 rows in memory) gave:

| SQL | DataFusion | PostgreSQL |
|---|---|---|
| `2.0 / 3` | `0.66666` | `0.66666666666666666667` |
| Type of `avg(integer)`, `var_samp(integer)` | `Float64` | `numeric` |
| Type of `integer + 1` | `Int64` | `integer` |
| `2147483647::int + 1::int` | `-2147483648` | error |
| `sum(9223372036854775807)` over 800 rows | `-800` | exact |
| `2.5::int` | `2` | `3` |
| `timestamp '9999-01-01'` | overflow | works |
| `SELECT sum(a), sum(a::bigint)`; `SELECT count(*), count(*)`; `SELECT sum((a+b)*a), sum(a+b*a)` | rejected: names collide | work |
| `percentile_disc` | missing | works |

The wrong guess was speed. The probe's filter, division and sort took 1.4 ms at best and 11 ms cold in the development profile, so DataFusion might have met the budget. The reason to leave it is the table: matching PostgreSQL needs every node retyped, every arithmetic operator and aggregate replaced, and a decimal whose scale varies by value, which Arrow does not have. Using it only to resolve names leaves the collisions, which are in its binder. That variant was reasoned about, not built.

Chosen: DataFusion's parser (`sqlparser`), a binder with PostgreSQL's typing rules, and a row-at-a-time evaluator over `bigdecimal`, `chrono`, `chrono-tz` and `regex`. The cost is code to maintain (about half of the crate), a shorter function list, and no vectorization, which is why local results are limited to 2^20 rows. In return, 800 groups take 1.3 ms at best (2.3 ms median on a loaded machine), 7 groups take 0.05 ms, and there is no session state to warm up.

The roofline for 800 groups is one 128-bit division and one sort, perhaps 0.1 ms. The evaluator spends about 1.5 us a group, presumably on allocating rows and big integers; it was not profiled. That is under 1% of a published query's 250 ms, so it was left.

## Lowering

- **One rule for dimensions, joins and calendars.** A *domain* lists the values of one key with the columns that depend on it. Any expression over one domain is run through the local evaluator once per value and becomes a step function. A join with at most one match only adds columns to a domain. So `LIKE`, `EXISTS`, chains of small tables and `to_char` need no lowering code of their own, and cannot disagree with the local semantics.
- **Time zones.** The bucket length is the greatest common divisor of the unit, the zone's offsets and its transition times, so it is an hour for Amsterdam and half an hour for Kolkata without a table of special cases.
- **Derived aggregates are expressions.** The binder writes averages, variances, covariances and `bool_or` over counts and sums. The planner, the window code and the merging of partial results know only six primitives.
- **Finer groups as the only fallback.** With SELECT access, whatever does not lower becomes a key, and the local aggregation takes weights. A raw SELECT is the same path. Under an aggregate grant there is no fallback, since suppression would apply to the wrong groups.
- **Rounds.** Planning is synchronous. Each round replaces the scans whose inputs are known, and the caller runs those plans concurrently. A query on one table takes one round, and a join two.
- **Rejected: one plan per match of a non-unique join under a grant.** It gives the right sums, but suppresses each layer separately, so it shows and hides other groups than the rule says.

## What testing found

The differential test compares names, types and ordered rows with PostgreSQL 15, as the owner and as a buyer with a minimum group size of 1.

| Run | Mismatches | Cause |
|---|---|---|
| First 800 queries | 24 | 22: intervals with a time of day did not parse, so the comparison failed. 1: `nullif` kept the wrong timestamp type. 1: the parser reads `CUBE ((a)::int)` as a list |
| Next 6,000 | 0 | |
| Next 30,000 | 5 | 3: a real wrong answer, below. 2: PostgreSQL's own order, below |
| 50,000, including those 30,000 | 0 | 4,579 of them were also answered under the grant |
| 20,000 more, after indexing correlated subqueries | 0 | 2,043 also under the grant |
| 600 through real proofs, on a local network with the smallest geometry | 0 | 60 also under the grant |

The wrong answer needed `small LEFT JOIN large` and a subquery on a small table. The large table was aggregated in the first round, and a second round then overwrote the weights of its partial counts. Weights now multiply. It occurred once in 10,000 queries, so the 1,200 in CI would not have found it; it has its own sqllogictest case.

PostgreSQL 15 drops a sort key that `WHERE` equates with a constant, even if a grouping set makes it NULL, and returns rows that violate the `ORDER BY`. The generator now sorts such queries outside an `OFFSET 0` subquery.

TPC-H Q1, Q6, Q14 and Q19 at scale factor 1 equal PostgreSQL through the reference executor, with no extra group keys. Their plans on `lineitem` have 80, 50, 274,916 and 9,716 bytes: Q14 embeds a look-up table over all 200,000 parts.

The generator's values are small, and no query failed in PostgreSQL, so it says nothing about errors. Overflow and division by zero are covered by the sqllogictest files only.

Writing tests for the grant policy found three ways around it, all closed: a sum whose validity was constant counted NULLs toward the minimum; a `FILTER` selected one firm inside a group that had enough firms; and the percentile 0.001 was the minimum without `min_max`.

## On a running network

The four TPC-H queries were right at their first proved run, in 6.7, 2.8, 15.8 and 14.6 s on an overloaded machine. Then 38 queries over 2 million rows, with a dimension of 100,000 values, were run as the owner and as a buyer and compared with DuckDB. No answer was wrong. These gaps showed:

| Gap | Change | Effect |
|---|---|---|
| A result that took more than 9 s was stale on arrival, and the whole statement ran again. A slow local part could never finish | If the tables are unchanged at a newer header, the result is kept | With the next row: client CPU for 1 million groups 6.5 to 3.9 s. The two were not measured apart |
| Sorting was 27% of the client's profile for a top 5, and every proved result was copied | Selection before sorting, keys in one vector, and borrowed results | |
| More than 2^20 groups were refused | The limit is 2^22; a full read of a table keeps the old one | 2 million groups: 19 MB, 9 s of client CPU |
| `SELECT * FROM t LIMIT 3` was refused | Counts by day, then by minute, select the rows to read | Three plans, 107 to 175 kB. Other sort keys would need up to five scans without pruning, so they are still refused |
| `avg(left_at - arrived_at)` was denied although the grant named the expression | Its count of non-NULL rows is allowed | |

Left: Q19 took 14.6, 41 and 229 s at load averages of about 150, 340 and 500, on two builds, and was not profiled. Q14 sends all 200,000 parts to the client, although it needs one bit of each. A join with a non-unique key needs SELECT access; one plan per output group would be correct under a grant, at one price per group.

## Designs for what is refused

Neither is built. Costs are estimates from the measured rates in `docs/circuits.md`: about 50 to 90 ns a row for a bus interaction, 140 ns for a committed and range-checked 16-bit limb, and 1.6 us to commit a full-width value.

### Latest row per key

The prover commits a bit `is_latest` for each row, and the query then runs with that bit as a filter. To prove the bits, the rows `(key, time, row number, is_latest)` are sent over a bus to a copy that is sorted by them. In the copy, the next row's tuple is greater, and `is_latest` says that the next key differs.

For a 64-bit key, a 48-bit time and a 32-bit row number, the copy is 9 limbs and the difference 4 more: 13 x 140 ns, two interactions and an inverse-free equality test, or about 2.3 us a row. That agrees with the 0.29 M rows/s measured for distinct timestamps, which sorts in the same way. Two billion rows are then 5,000 to 7,000 core-seconds against a budget of 2 for an ad hoc query, and time pruning does not help, because a newer version can be in any unit. So it cannot be done per query.

It can be done per row, once. Partition the keys by hash, keep each partition's latest rows as a sorted committed table, and merge new rows in levels as an LSM tree does. Each merge also outputs the superseded rows as retractions, so that queries stay linear sums over the base table and a retraction table, and rollups keep working. With a fan-out of 10 and four levels, a row is rewritten about 20 times: 46 us a row, or 2.3 cores at 50,000 rows/s. The tail since the last merge needs a look-up of each of its keys in every level, which opens scattered pages and leaks which ones unless whole partitions are read. MIN, MAX and percentiles do not survive retractions, and suppression must count net rows. Until then, writers append retraction rows themselves, which costs nothing.

### Joins of two large tables

For a foreign key, each fact row commits a copy of the `c` limbs that it needs from the other table, and sends `(key, limbs)` over a bus. The other table receives its rows with committed multiplicities, after its keys are proved distinct (a sort, 2.3 us a row, which can be cached while the table is unchanged). Unmatched keys are proved absent against gaps in the sorted keys, at 4 more limbs. With `c = 3` this is about 0.5 us a fact row for an inner join on a total key and 1.1 us otherwise, or 1 to 2 M rows/s/core.

The obstacle is distribution. A bus needs one challenge after both sides are committed, and pieces share none. Either every piece reads the whole other table, which multiplies its cost by the number of pieces, or both sides are first reduced to sparse partial results by join key and shuffled by hash to pieces that join one partition each. The shuffle adds a round, about 2.3 us for each distinct key on each side, and padding of every partition to a public capacity. It also shows one table's rows to operators that store only the other. TPC-H Q3 at scale factor 1 (6 M and 1.5 M rows) would take about 10 core-seconds; at billions of rows, thousands. Co-partitioning both tables by the key at ingest removes the shuffle, and is the design to build if this is needed.

## Nested logic

The differential seeds 178 and 308 each had a query that a buyer could not run. A plan is a tree, and "is true" and "is not NULL" of a compared or tested boolean each repeat it, so a few levels exceeded 100,000 steps. A higher limit would gain one level. Such a statement is now planned again with one integer for false, NULL or true, which is linear in its size. It costs a look-up for each operator, and would change the plans of saved answers, so it is only the second attempt.

## TPC-H with release 0.1.0

```sh
cargo build --release -p tallyhouse
TALLYHOUSE_EXECUTABLE=target/release/tallyhouse TPCH_SCALE_FACTOR=1 .venv/bin/pytest -s tests/test_tpch.py
```

This loads all columns of `lineitem` (6,001,215 rows) and `part` (200,000) on a local network of 8 nodes, and compares the proved answers with DuckDB's. Nothing is cached, and there are no views. The times are from one run of release 0.1.0 on 32 idle cores (Zen 5).

| Step | Seconds | Answer, kB | Verification, ms |
|---|---|---|---|
| Loading `lineitem`; `part` | 11.3; 2.6 | | |
| Q1 | 0.9 | 76 | 74 |
| Q6 | 0.9 | 298 | 143 |
| Q14, which reads all of `part` | 5.2 | 2,911 | 1,072 |
| Q19 | 2.1 | 1,338 | 361 |

## The client's CPU time with release 0.1.0

`cargo run --release -p tallyhouse-sql --example client_cpu` times parsing, planning, decoding and the remainder, without proofs. Release 0.1.0, on one core of a heavily loaded AMD EPYC (Zen 5), over 101 runs:

| Query | Groups | Best, ms | Median, ms |
|---|---|---|---|
| Average by port, sorted by the average | 800 | 1.3 | 2.3 |
| Average by country, through a table of 800 ports | 90 | 1.6 | 3.7 |
| Monthly average on one lane | 24 | 0.26 | 0.39 |
| Share by firm at one port | 7 | 0.05 | 0.08 |
