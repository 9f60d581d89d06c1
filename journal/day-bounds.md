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

The time column keeps its exact bounds. Owners declare it, it is documented as public, and a table's range enters every query's context, so a bound that widened with each new page would void the caches.

Outliers limit the gain. Where 15% of the rows are up to 150 days late, a segment spans over 150 days in those columns, and only an index on the day narrows it further.

## The late lane

In `lanes`, an estimated 41% of the streamed rows are late by the time column, and more in the other two workloads. Judging lateness by every column would make nearly all rows late. Even by one column, the split gives each query two tails, and the one late lane cannot spread over the network.

Sending such a writer's rows to stream lane 0 would ruin that lane's bounds for writers that are in order. A table-wide switch oscillates, because the rerouted rows lower the measured share. So each writer decides from its own rows, and an unordered one starts at lane 1, which has the same candidates as lane 0.

## Details of the implementation

### Selection of units for extremes of times

For each extreme, the coordinator starts from the units with the most extreme bounds that hold 1/16 of the rows. It then adds the units that can still change the result, or takes four times the rows if nothing is shown. The plan's next answer starts from that selection.
