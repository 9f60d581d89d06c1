# Day bounds on every date

**Problem.** Only the time column pruned, so "last week" by any other timestamp proved the whole table. Bounds are public at every block, a sound bound must contain every row, and an owner never agreed to publish these columns.

| Option | Why not |
|---|---|
| Exact minimum and maximum | An append of one row, whose writer is public, publishes its date |
| A fixed grid of 32 days | Still gives that row's month. A segment of a large table spans a day or two, so a 7-day query would read 5 times too much |
| The longest binary prefix that 32 rows share | A few rows just past a multiple of 4,096 days, such as 2026-01-27, widen a bound by 11 years |
| No bounds on pages | The table's union is then always unknown, and the planner needs it for calendar functions |
| **A step that grows until 32 rows lie within two steps; years for partial pages** | Chosen |

Two steps instead of one remove the prefix's cliff: the bound is at most four times as far as the outlier. Dense data keeps exact days. The first version rounded the outlier's own day, and a row one day past the others could end its step, and so be the bound. The rounding now starts at least four days from the other rows.

Outliers limit the gain. Where 15% of the rows are up to 150 days late, a segment spans over 150 days in those columns, and only an index on the day narrows it further.

## The time column

Its bounds first stayed exact, so a lone append, or the one late row of a unit, published its day. The rule above could not be applied as it was: a table's range enters every plan's calendar and cache key.

| Option | Why not |
|---|---|
| Years for a partial page | Every calendar gains 2,048 days, and no query skips the tail |
| Round every page by its own rows | A late page of a few dozen scattered rows rounds by up to 256 days, past both ends of the table, and differently at each append |
| The same, cut to a range that the sequencer sends | A lying sequencer could widen the table's range |
| **The same, cut to the table's range at the proposal's height** | Chosen. Dense rows keep exact days, and rows inside the range never widen it |

A replica that has just installed a snapshot lacks that height and takes the next. If the range changed in between, its signature does not match, and another candidate signs.

With 32 to 63 rows, one outlier is also the 32nd row from the other end, and the two roundings together can leave one day. So the rule starts at 64. A shorter page first got the table's range, and then no query skipped it. It now inherits the bounds before it, which shows no more than an append to that unit would. What remains: a lone row on the table's first or last day can be recognized as such. Many rows have that day, or it would not be a bound.

## The late lane

In `lanes`, an estimated 41% of the streamed rows are late by the time column, and more in the other two workloads. Judging lateness by every column would make nearly all rows late. Even by one column, the split gives each query two tails, and the one late lane cannot spread over the network.

Sending such a writer's rows to stream lane 0 would ruin that lane's bounds for writers that are in order. A table-wide switch oscillates, because the rerouted rows lower the measured share. So each writer decides from its own rows, and an unordered one starts at lane 1, which has the same candidates as lane 0.
