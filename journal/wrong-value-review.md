# A check of the fixes for wrong values, lost rows and wrong charges

A tester (a model) who wrote none of those fixes tried further inputs, with debug builds on local networks.

| Area | Inputs | Result |
|---|---|---|
| Shells | 84 outputs of psql, sqlite3, mariadb and DuckDB's Python renderer | Right rows or an error. `COMMIT`, `Bye` and `changes: 0 ...` were not recognized, and so were valid rows of a single text column. Fixed |
| Partitions, frames | 11 kinds of keys from each of pyarrow, Polars and DuckDB; 19 frames and their Parquet files | Right, or an error. A `RangeIndex` is absent from a sliced or partitioned table, whose files do not store it |
| Aggregates of aggregates | 36,000 random queries under three grants against PostgreSQL 18, of which 11,000 showed values | Three bugs, below |
| The same, with proofs | 150 queries | All 74 answers verified when saved, and each buyer spent the reported prices. 19 of 20 printed `GRANT`s sufficed. The other query had a row at its bound of `23:59:59.5`, and printed a second |
| Payments | A disk stall of 12 s for statements of one and two answers, in the command, Python and the proxy, and with a timeout or Ctrl-C | All 20 buyers paid exactly for the returned answers |
| Workloads | 5,989 queries | None denied. One mismatch is the oracle's, which omits the total of a `ROLLUP` over no rows |

## Hidden inner groups

| Wrong value | Cause | Fix |
|---|---|---|
| An average of `max(t) - min(t)` was 1 µs off | The outer level did not inherit `uses_interval_rounding` | It does |
| `HAVING avg(x) >= 1 / 3.0` lost the groups with that average | The average had 16 digits, and the constant 20 | They are equal if one number rounds to both. A denial would also have hit `> (SELECT avg(x) ...)` |
| `avg(3 * x)` was 0.9999999999999999 for 1 | The factor was applied after the rounding | It is part of the argument |

The first fix alone denied that query, as format 4 did `avg(now() - t)`: no option allowed rounding a function of one timestamp. `min_max` and `measure_thresholds` now allow their whole days, as for two columns. `now() - t` also needs the granularity that already exposes exact times. Planning for format 3 keeps the old rule, or it would add a column to the plans of saved answers. Filtered counts would need no new rule, but can be withheld.

## Decisions

- **`Doe,Jane,5,` for two texts and an integer loads unshifted.** The other reading needs an unquoted comma, a text of digits and a missing integer in every row. Refusing it would refuse most exports with trailing delimiters.
- **A nested JSON value is not NULL.** A column whose key is only inside a skipped object needs `--allow-missing-columns`.
- **`/home/user=ann/exports/rows.csv` loads again.** A key that the table lacks is ignored if it has no sibling and a plain directory lies below it. Directly above the file it looks like a dataset's only partition, and still needs a flag.
- **A join whose empty side the grant hides still fails.** Succeeding would reveal that it is empty. The error now says so.

## Replaced tests

| Test | Verdict |
|---|---|
| The stalled payment | Stricter: it lost the 40 queries that used up the advance |
| The copied `state_dir` | Two expected failures now pass, and a test with real processes counts exactly |
| Averages of intervals | As strict. The old value stays for format 3, and format 4 checks the denial, that nothing was bought, and the value after the printed `GRANT` |
| Four trailing delimiters | They assert the new error in place of the rows, which is a deliberate break |
| The denial over inner groups | The same message with the grant's SQLSTATE. One case lost `(groups withheld)`, and still expects its cell to be withheld |

## What still differs

- Sums of `x / 3.0` divide after summing, as documented. An outer query that groups by such sums, or tests them for equality, therefore finds equal what PostgreSQL's rounding of each row separates. Arithmetic on an inner average can likewise differ past its 16th digit.
- In 6 of the random queries, PostgreSQL divided by zero in a group that the outer query excludes. The buyer got a result.
