# Differencing

## Problem

Every answer under an aggregate grant obeys the minimum group size, but answers are exact, so the difference of two can be one row. The defaults (one dimension per query, time to the day, answers only at release points) were meant to keep a row's dimensions and measures from being recovered together. **They do not.**

## Method

`cargo run -p tallyhouse-bench --example differencing` (13 CPU-minutes; one seed). It generates one day of the freight table, 68,500 rows as in a table of 50 million. Every plan passes `AggregatePolicy::check_plan`, and `plan::reference` answers it with suppression. Claims are scored against the true rows. No network or proof is involved, so it assumes that a buyer gets six answers at one release point, which nothing prevents.

Each comparison yields the count and the four measures' sums of a small set of rows, grouped by each of the six dimensions in turn:

- **Versions.** The same six queries at 31 successive release points. A past day gains only late rows: 2% of the stream, over 60 days.
- **Filters.** The total, minus the total with `dimension <> value`, for every withheld value.
- **Thresholds.** `max(freight_usd)`, then the six queries with and without that value. This needs the benchmark's grant.

A cell of one row shows that row's measures. The measures are nearly unique, so a subset-sum search finds the row in the cells of the other dimensions. The search is naive (200,000 steps a cell), and ignores withheld cells between versions, so every figure is a lower bound.

## Results

The three columns after `Rows` count rows whose four measures were recovered exactly, together with that many dimensions and the day.

| Comparison | Queries | Rows | All measures and 1+ dimensions | 2+ | All 6 | False claims |
|---|---|---|---|---|---|---|
| Versions, a past day, 5000 rows/s, every 1 s | 186 | 48 | 48 | 48 | 44 | 0 |
| Versions, a past day, 5000 rows/s, every 2 s | 186 | 101 | 101 | 101 | 94 | 0 |
| Versions, a past day, 5000 rows/s, every 8 s | 186 | 391 | 389 | 389 | 368 | 0 |
| Versions, a past day, 50000 rows/s, every 1 s | 186 | 493 | 484 | 484 | 407 | 0 |
| Versions, a past day, 50000 rows/s, every 2 s | 186 | 999 | 924 | 924 | 207 | 0 |
| Versions, a past day, 50000 rows/s, every 8 s | 186 | 3970 | 2896 | 1832 | 0 | 0 |
| Versions, today, 5000 rows/s, every 1 s | 186 | 150000 | 12188 | 120 | 0 | 0 |
| Versions, today, 5000 rows/s, every 2 s | 186 | 300000 | 8450 | 17 | 0 | 0 |
| Filters, a day of 30 rows | 89 | 30 | 28 | 28 | 1 | 0 |
| Filters, a day of 1000 rows | 600 | 1000 | 312 | 9 | 0 | 0 |
| Filters, a day of 68500 rows | 303 | 68500 | 0 | 0 | 0 | 0 |
| Thresholds, benchmark's grant | 216 | 30 | 30 | 30 | 28 | 0 |

The wrong guess was that one dimension per query separates the dimensions. The measures link them again. The second was that a second of a fast stream is a crowd: it is for today, but at 5,000 rows/s a past day gains 1.7 rows a second.

## Tightening the defaults

No default was changed, because none that keeps ordinary queries working removes the attack.

| Option | Effect | Why not |
|---|---|---|
| Release points every 2 s | Whole late rows: 92% to 93% at 5,000 rows/s, 83% to 21% at 50,000 | It only outruns this search: 92% still lose their measures and two dimensions. Every answer is half a second older on average |
| Every 8 s, the most that the 10 s limit leaves | 94% and 0% | The same; 46% lose two dimensions at 50,000 rows/s |
| A larger `min_group_size` | Not measured. The compared groups are large; only their difference is small | |
| A smaller `max_cells`, or a default `query_budget` | Not measured. Twelve answers of at most 4,800 cells suffice for the first rows | They limit the quantity, and break legitimate queries first |
| No time together with a dimension | Leaves sets like the `today` rows: no whole row | It denies "average dwell per port over 30 days". An owner gets it by declaring no `time_column` |
| Late rows become visible to aggregate grants once an hour | 6,000 rows a day and hour at 5,000 rows/s, again like `today` | An answer would omit saved rows for longer than 10 s. A writer gets it by loading late rows in batches |

The last is the cheapest real improvement, as an opt-in: the late lane is already separate, so it needs a row watermark in the table's head and a piece that stops there.

## Next step: provable noise

Nothing below is built. Costs are estimates from the unit costs in `docs/circuits.md`.

**Noise per answer** does not suit this workload. Fresh noise averages away, so its deviation must grow with the square root of the number of queries that buyers may pool: 1,700 times for one day at 2,000 a minute. It would be cheap to prove: the coordinator commits to 128 random bits a cell, the buyer then sends a coin, and the final step adds the two and applies the inverse distribution as a step function. That is about 25 limbs, or 3.5 µs, a cell (8 ms for 800 groups of 3), and one more round trip. Final steps could no longer be cached.

**Noise per row, fixed at ingest**, is the design to build:

1. A measure may declare a `CHECK` range of width `Δ` and an `ε`. It gets a second committed column, the value plus discrete Laplace noise of scale `Δ / ε`.
2. Replicas derive the noise from the hash of the chunk's secret seed and the writer's salt, so that neither side alone chooses it. They attest the column as they attest any other, so queries prove nothing new.
3. A grant with `noisy = true` may read only the noisy columns.

Any number of queries by any number of buyers then reveals at most the noisy row, so no budget is needed, and pieces, caches and views work unchanged. A sequencer that sees the salt could still retry seeds to bias a chunk's sum by a few deviations, unless it commits to the seed first.

| Cost | Estimate |
|---|---|
| Proving and verifying | About one more digit for each measure |
| Ingest and storage | About 13 vectors more than the freight table's 35: 40% |
| Error of an average over `n` rows | `1.4 Δ / (ε √n)`. For `weight_kg` at `ε = 1`: 0.3% at a million rows, 3% at 10,000 |
| Variances | The client subtracts the known noise variance |
| `min`, `max`, percentiles, thresholds | Biased; a noisy grant should deny them |

It leaves counts exact, so a lone late row still shows its dimensions, and noisy measures still link them. Hiding those needs the hourly watermark as well, or randomized response on the codes, which 800 values make far too noisy.
