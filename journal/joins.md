# Joins on hidden keys

A buyer with `all_options` could not relate shipments to their invoices or events, and an owner had to download one side. Of 30 ordinary freight questions, five needed a join and one the latest row for each key.

## The design

A join is an outer aggregation whose rows come from two tables (`OuterSource::Join`). Every rule that excludes plans with hidden inner groups therefore excludes joins too: materialized views, noise, plan rewrites, division by the client, breakdowns and omitted units.

The SQL planner replaces the join by the scan of a table that does not exist, with the columns of both. Look-up tables, calendars, grouping sets and every aggregate are planned on it by the existing code. A last step moves each subexpression that reads one side into that side's group keys. A grant substitutes those keys back, and applies its rules for one table to the result. `DISTINCT ON` and `row_number() = 1` use the same path.

| Option | Why not |
|---|---|
| Group each side by the join key alone, with aggregates, and multiply | It cannot group by a column of each side, or compare two sides' columns. It remains as the fast case: a value that is only a factor of sums is summed by the pieces |
| One sorted table of both sides, with the right values carried down | Twice the rows, each with the columns of both sides, and no many-to-many joins |
| Count distinct keys for suppression | Simpler, but it hides every group of a join on a coarse key, however many rows both sides have |
| Forbid sums that mix two owners' columns | It protects nothing: a buyer that repeats a key in its own table weights that row anyway |

## Soundness

Each side's pieces cover its manifest exactly once, and both manifests are checked against one header. So the partial tables of a side add up to its true groups, as formal sums indexed by whole keys. Both sides are cut by one list of cuts, whose masks add up to 1 on every row.

1. **Only true groups have weight.** In each range, one bus moves the masked left rows into the starts of the runs of pairs, and another moves the right rows into the entries. Every count there is range-checked as non-negative, and a row with the count 0 has no sums. Over all ranges, the counts of a key add up to its true count, far below the field's order. So a row with a positive count has the keys of a true group, and they are within their bounds. A group may be split over several rows.
2. **A key's entries are consecutive, and in one range.** Between active entries the join keys are equal where `is_repeat` is set, and strictly increase elsewhere. Each range's last key is that of its upper cut, and its first key exceeds that of its lower cut. An entry with a count is active. So one range has all right rows of a key.
3. **An empty entry proves that a key has no match.** It is neither a repeat nor followed by one, so it is the key's only entry. Its values are 0.
4. **A run is a left row times all entries of its key.** Each pair looks up an active entry by its own join keys, and copies that entry's index, its `is_repeat`, and the next entry's, which must equal the next pair's. A run starts where `is_repeat` is 0, keeps its left columns, raises the index by 1, and ends only at the key's last entry. Row 0 starts a run, and a row without a count cannot precede a repeat. In the class of unique keys no entry is a repeat, and a run is one pair. By steps 2 and 3, a left row can only be in the range that has its key's entries.
5. **Splitting changes nothing.** A pair adds `f(keys) * left sum * right sum`, which is bilinear. A mark join adds `f(keys) * left sum`, which is not linear in the right rows, so it must have unique keys. `validate_join` allows it only right values that its filter makes constant. Extremes and histograms depend only on the keys and the counts.
6. **No product wraps.** A side has at most 2^48 rows, and `validate_join` bounds a summand by 2^152, so every true total is below 2^248. Split sums can be any field elements, but only their totals are read.
7. **Suppression counts are exact.** For each side and condition, a bit marks pairs that pass it. An exact GROUP BY over the row's identity (the entry's index, or the run's start) and the outer keys requires one mark wherever any pair passes. A marked pair adds its group's rows. Outer keys that read only that side follow from its identity, and are left out. No marks are needed if a side's rows are each in one pair: for the left under unique keys, and for the right if every multiplicity is proved boolean. The final step uses the smaller of both counts.

The final step reads the outputs of all ranges, and nothing else. The verifier accepts an answer without ranges only if no left piece has a table, which follows from public bounds. An answer without a final step is accepted only as a right input.

**Right aggregates.** A mark join has unique keys, so by steps 1 and 2 an entry has its key's exact sums. MIN and MAX use the usual gadget, with the entries as its groups. A pair looks their values up with the entry's other columns.

**Last groups.** The sorted groups are exact. Every active row must have a positive count, so all keys are true ones, within their bounds and in their true order. A row is selected if the next active row has another prefix. Ranges are cut by the prefix alone.

**Grants.** `validate_join` rejects a key that the outer aggregation does not read, since a policy checks keys where they are read and the proof's classes depend on all of them. On the nullable side a key must be 0 for a row of NULLs. Otherwise a constant key would be a match indicator that the policy takes for a constant, and a factor of a sum could act as an unchecked filter.

## Payment and routing

A join is one answer from each table, delivered under one ticket. Two tables of a large network may share no coordinator, so a coordinator of either may serve it, and the client uses those of the stricter grant. Requiring both would make most joins of small tables unavailable. The price is that any node can risk a credit window for a table with `join_columns`. A budget is still counted only by its table's own candidates, so two tables with budgets need one in common.

## Measurements

Four nodes of four threads on one AMD EPYC with IFMA, under a load average of 40 to 120 from other jobs. Each figure is one run, so the CPU time of all nodes is the steadier one. Every result equals DuckDB's.

| Query | Rows | s | Core-s | KB |
|---|---|---|---|---|
| Revenue for each lane, as a buyer | 1.1 M and 1.1 M | 1.6 | 7.7 | 731 |
| The same tables, one week | | 0.2 | 0.2 | 75 |
| Shipments with a customs hold (`EXISTS`) | 1.1 M and 1.2 M | 1.4 | 5.2 | 589 |
| Latest event for each container | 1.2 M | 2.2 | 9.5 | 696 |
| `lineitem` and `orders`, revenue by priority | 6 M and 1.5 M | 1.1 to 1.6 | 7.1 to 8.8 | 920 |
| The same tables, comparing their dates | | 3.0 to 4.8 | 24 | 3,189 |
| `lineitem` and `partsupp` on two keys | 6 M and 0.8 M | 2.4 to 5.6 | 19 to 22 | 2,625 |

Summed factors leave one group for each order, and cost about 1 µs a row. A comparison of both sides keeps every row as a group, and costs 3 µs. In a profile, curve and field arithmetic dominate, and pairing the groups takes under 2%. With `memory_budget_mib = 2048`, no node exceeded 1,462 MiB on the last three queries.

Of the 22 TPC-H queries at scale factor 1, an owner got 19. Q9 and Q21 join three or more large tables. Q10 failed on a local cross product, whose cause has been fixed since.

## What went wrong

- The coordinator estimated a final step over the left pieces, which a join does not have. Only tables above one segment reach that code, and the random tests had none.
- The planner read the wrong column of the count that decides whether an owner's join is proved, so a filtered side was always downloaded. The answers were right, and only TPC-H showed it.
- For a grouped subquery, inlining its outputs rewrote the match test to one of the left key, so an inner join kept unmatched rows. The differential test found it before it was merged.
- A review found that the buyer's own timestamps bypassed `time_granularity`, and that a right table with a budget was unavailable unless both tables shared a coordinator. It found no flaw in the proofs, but preceded right aggregates.

## Not built

Joins of three large tables, hidden groups over a join, full joins, further conditions between the sides of a left join or `EXISTS`, and join views. A join reads no generations and streams no pieces. Each range reads at least one page of every piece, which will dominate at several hundred pieces.
