# Windows over views without dates, and setup R

## Measurement

`eb8cf785`, `freight` with 17 million rows in 7 days, four nodes of three threads on one loaded machine, pages of 1,024 rows (64 segments), 500 queries a minute and 500 rows/s. The processor and backend were not recorded. Rows and task CPU time come from the nodes' debug logs. Statements were matched to classes by time, which left 2 to 18% of the CPU time unmatched.

Each cell has three seeds of 60 s, without the idle scans. All runs with automatic views came first, so the sides did not alternate. No query failed. Only the last run of each side was compared with the oracle: 510 answers, no violation.

| | Without automatic views | With a budget of 50%, from other seeds |
|---|---|---|
| Million rows proved | 116, 151, 131 | 101, 129, 113 |
| Core-seconds of all queries | 59, 78, 90 | 74, 92, 82 |
| For a published query | 0.034, 0.026, 0.037 | 0.044, 0.034, 0.036 |
| For a drill-down | 0.12, 0.10, 0.14 | 0.15, 0.14, 0.14 |
| For an ad hoc query | 0.81, 1.06, 1.09 | 1.00, 1.08, 1.24 |

**Automatic views saved 13 to 15% of the rows, and no measurable CPU time.** Published queries, which they hardly serve, differ by up to 30% between the sides, so the machine's load probably hides a gain of that size. Only 31 segments were in a closed run, which limits the saving to about half. The 48 views came from 282 reported plans.

## Problem

**That percentiles by country match no view was a wrong guess.** `EXPLAIN` lists `port_dwell_histograms` through the join. Of the 24 drill-downs that read the most rows, none scanned rows that a declared materialized view could serve.

That view has no date, so it serves only generations wholly inside a window. At the busiest port, a window without the oldest two segments read 1.32 million rows, and one with all segments 0.10 million. That is a published query, and the gap grows with the table.

## Options

A model of the generator's distributions, over tables of 1,400 to 2,500 segments, gives these mean million rows at the busiest port.

| Generations | Their number | 90 of 730 days | 365 days | 6.5 of 7 days | All |
|---|---|---|---|---|---|
| Binary digits, as now | 5 | 2.7 | 10.4 | 28.4 | 0.33 |
| At most a quarter of their age | 24 | 1.1 | 2.9 | 5.9 | 1.15 |
| Both, with an eighth of their age or 32 segments | 33 | 0.65 | 1.7 | 2.5 | 0.33 |

The last stores five times the groups in generations. Over all ports it gains only 2 to 4 times for these windows, and leaves about 100 million rows for a year.

**`b0b95df4` is a variant of the last, and is not merged.** Each outermost generation keeps up to 16 subranges of at least 32 segments. The ledger accepts those inside a generation, and audits cover them. A network test shows that a window reads one. Its gain and its derivation cost are unmeasured.
