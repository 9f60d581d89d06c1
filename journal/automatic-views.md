# Automatic views

[Cuboids](cuboid-selection.md) have replaced this choice, and its limits.

## Problem

Ad hoc and drill-down scans read a constant share of the table through any index. At 2 billion rows the
slowest hundredth of `freight` reads over 150 million rows a query. Only materialized views grow more slowly,
and no owner can declare those for queries from a grammar.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where views live | For each segment, then merged | Four dimensions leave about 40% of a segment's rows, and all would be committed, attested and downloaded. Not built |
| | For each run, from its holders' rows | **Chosen.** One record and one shard for 32 segments. The newest run has none |
| Thresholds | The upper digits of a measure as keys | Works today, but only for multiples of a digit's weight, and with hundreds of values |
| | One computed vector that numbers the buckets | **Chosen.** The lowering replaces each step function that is constant on the buckets |
| `MIN`, `MAX` | Sample rows, as in declared views | Up to two more rows a group for each column, and a generation's are not audited |
| | Vectors | **Chosen.** A scan has one term for both extremes of a column, so a query with both is not served |
| Agreement | Each signer judges a proposal by its own traffic | Needs tolerances, within which the proposer alone decides |
| | Reports on the chain | Publishes every buyer's constants |
| | The proposer forwards signed reports, and all compute the same result | **Chosen.** `libm` makes the floating point equal everywhere |
| False reports | Cap each report at rank `f + 1` of the *marginal* gains | With `f` = 6 and 2,000 ad hoc queries it stopped at 29 views |
| | Cap it at rank `f + 1` of the view's gains without other views | **Chosen.** 42 views, 3% fewer rows |
| Views without a day | Keep every run's generation beside the merged ones | Served queries cost only 3% of the total, but those copies take most of the budget |
| | A generation is at most a quarter of its age | **Chosen.** Under half of that storage by estimate; a window misses about a tenth |

Extremes are not additive, so their audit needed a new argument: see `circuit/src/piece/audit/computed.rs`. A
first design gave all rows of a key the same extremes. It needed cuts that never divide a key, and so unbounded
shards for views with few sort keys. Both designs need a segment's prover to read the whole generation.

## Gains by the cost model

`choose_views`, an example of `bench`, chooses 48 views within 50% from one seed's queries (20,000 of `freight`, and
five minutes of the others), with 42 coordinators and `f` = 6. It prints the million rows that a query of another seed
would read, as mean / p99. These are estimates by the advisor's own model, without the newest run. Each line adds to the one above.

| | `freight`, 150 million rows | 2 billion | 2 billion in 7 days | 32 billion in 7 days | `analysts`, 2 billion | `dashboards`, 2 billion |
|---|---|---|---|---|---|---|
| Indexes and declared views | 0.49 / 11.4 | 6.55 / 152 | 35.7 / 959 | 571 / 15,300 | 96.1 / 1,820 | 13.0 / 247 |
| Keys and sums, with variances | 0.46 / 9.8 | 5.75 / 126 | 30.1 / 930 | 480 / 14,900 | 85.9 / 1,820 | 12.0 / 212 |
| Thresholds, also in `FILTER` | 0.38 / 7.4 | 4.46 / 68 | 20.2 / 590 | 313 / 8,500 | 78.6 / 1,510 | 11.4 / 210 |
| `MIN` and `MAX` | 0.30 / 5.9 | 3.15 / 48 | 13.8 / 389 | 201 / 6,200 | 74.7 / 1,430 | 11.5 / 212 |
| Frequent codes | 0.29 / 5.7 | 2.97 / 44 | 13.1 / 389 | 189 / 6,200 | 74.5 / 1,430 | 11.5 / 212 |
| Of that mean, rare thresholds | 0 | 0 | 0 | 0 | 20.8 | 4.9 |

`lanes` gets no view. The 99.9th percentile of `freight` falls only by 1.4 to 1.7 times.

## On a network

One run: four nodes on a heavily loaded Zen 5, `avx2`, the `dev` profile, pages of 1,024 rows, 4.3 million loaded rows of
`freight`, and no indexes. The first round after the run closed certified 48 views, in 1 s after the proposer's own selection.

- Deriving them took 126 core-seconds on three signers: 30 µs a table row, or 0.21 µs for each row, view and signer.
- All 391 answers to another seed's queries matched the oracle.
- The overloaded machine refused 37% of those queries with the views and 59% without, so the run gives no latency.
  An answered query read 0.39 million rows with them, and 0.63 million without.

The order of runs' indexes by demand, and the omission of unused default indexes, were not measured. `freight` can use all of its own.

## Wrong guesses

- **The design expected a factor of 3.1 from 100 views.** The budget binds first. A query that a view serves becomes
  15 to 30 times cheaper, so nearly all remaining rows belong to unserved queries, which combine three wide
  dimensions or five columns. Twenty times the budget, with eight segments of groups a run, gave only 3.6.
- **Larger views do not help within the budget.** Four segments of groups a run saved 7% more, so a run's view is one shard.
- **Frequent codes were expected to gain much more.** They shrink a filtered dimension from 800 values to 16, but the
  wide dimensions are mostly group keys.
- A boolean dimension has digits, not a dictionary. It first became a threshold, which split its demand in two.
- The validity of a compared column first stayed in the stored sum, so no view answered `max(x) FILTER (WHERE y >= 5)`.
- A column that is added later has vectors with the indexes of a view's buckets, so the rewrite refuses a query that reads one.

## Not built

Boundary buckets from an index. One answer would cover a segment twice, by a view and by an index, with a split that
the verifier derives. The line "rare thresholds" bounds its gain: nothing for `freight`.
