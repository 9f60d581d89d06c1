# The choice of cuboids

## Problem

[Automatic views](automatic-views.md) were an opt-in, at most 48, each limited by one run, and learned only from proved traffic.
At setup K an ad hoc query read 310 million rows on average, and the slowest hundredth of all queries over a billion.

## Options

| Question | Option | Verdict |
|---|---|---|
| Warm-up | Send the log's plans to the coordinators as traffic | Not built. Reports hold 1,024 plans each, a restart forgets them, and every later round must agree on the owner's share |
| | The owner's client plans, samples and selects, and sends one transaction | **Chosen.** The log stays with the owner, and nothing needs agreement |
| Candidates | The queries' sets of keys and their unions, with three lists of aggregates | The old way. It has no sort orders, and one set of buckets for each column |
| | Random draws for the queries that are still expensive, and variations of the chosen views | **Chosen**, with a fixed seed. Three times the rounds or four times the draws gained under 3% |
| Choice | Greedy, by gain for each share of the budget | 281 views did worse than 48 (p99 260 against 201 million rows): narrow views came first, and later wide ones made them redundant |
| | Greedy, by gain beyond a price for each resource. The prices move until the limits hold | **Chosen.** More views now help |
| Overfitting | Count a view's gain without its best query | **Chosen.** 1 to 3%, and one query alone gets no view |
| Churn | Require a number of queries before any change | Not built. It would delay adapting to new traffic just as long |
| | Coordinators choose from three quarters of the queries, and change only what saves a tenth on the others | **Chosen** |
| Objective | The sum of `cost^0.6`, to favour p99 | No gain: 166 against 163 |
| Sorted copies | Merged indexes | Not built. They store every column three more times |
| | Indexes of runs on up to four columns, in place of the default ones | **Chosen**, for `warm-up` only. They cost what a default index does |

The rows fall into three tiers: large partitions, small ones, which get only small cuboids, and the newest half run,
which has only indexes. Without that last tier, dropping the index of a dimension looks free.

A run of an index costs 96 pages beyond its rows, for its own piece. Without that, 3.3% of the published queries (percentiles at rare ports) read the
indexes of all 60 runs, and with it none, for the same mean. With 600 pages the mean rose by a tenth.

The costs of deriving are rounded from `time_views` on a loaded Zen 5 with `avx2`: 45 ns for a signer to group a row, 600 ns to merge a run's cell, 25 ns to commit to a
stored bit, and 200 ns for each vector of an index, against 400 ns to prove a row.

## Gains by the cost model

`choose_views`, an example of `bench`, chooses from 100,000 queries of `freight` (half an hour of the others), and prices those of another
seed, with `f` = 6 and 2 billion rows. `freight` has noise, 7 days, and four declared views. The figures are million rows for a
query, as mean / p99, by the advisor's own model. A repeated query and one with a declared view count as 0. They omit the fixed cost of a run, which the example now adds.
A choice takes 1 to 8 s on two loaded cores, and its p99 varies by a tenth with the draws.

| | `freight` | Spread thresholds | `analysts` | `dashboards` | `lanes` |
|---|---|---|---|---|---|
| Default and declared indexes | 48.1 / 1,013 | 48.4 / 1,159 | 95.2 / 1,817 | 13.3 / 259 | 2.5 / 34 |
| Coordinators, without constants | 12.7 / 370 | 15.1 / 377 | 68.6 / 1,268 | 11.1 / 148 | 2.5 / 34 |
| `warm-up --keep-indexes` | 7.3 / 163 | 12.3 / 349 | 65.5 / 1,044 | 10.4 / 132 | 2.5 / 34 |
| `warm-up` | **6.5 / 135** | **11.1 / 333** | **64.7 / 1,065** | **9.3 / 136** | **1.5 / 20** |
| Its cuboids; its size against the rows' | 64; 73% | 84; 70% | 147; 93% | 101; 69% | 19; 28% |

Each of these changed one thing for `freight` in a slightly earlier model, which gave 6.3 / 120, and 7.2 / 162 with `--keep-indexes`:

| Change | Mean / p99 |
|---|---|
| Only 48 views, with `--keep-indexes` | 8.2 / 178 |
| A log of 20,000 queries | 6.8 / 157 |
| Coordinators, after five minutes of traffic | 14.4 / 377 |
| `automatic_views_percent = 200`: 211 cuboids, 94% stored | 5.0 / 82 |
| 30 billion rows, from 714 / 15,100 | 71 / 1,450 |

The published queries, whose cost is nearly all percentiles, fall from 3.3 / 45 to 0.2 / 1.4 through histograms. So the benchmark
no longer declares one, or any index.

### The limits after a rehearsal

The figures above are for the first limits: the time of 16 indexes, 30 ns to group a row, and cells of runs of 1.5 times the rows' bytes.
At a fifth of K those filled two thirds of the disks, and took three times the target. The defaults are now 14 indexes, 45 ns and 0.75.
With the fixed cost of a run, `freight` gets:

| Limits | Cuboids | Stored | Mean / p99 |
|---|---|---|---|
| Default indexes only | 0 | | 56.2 / 1,036 |
| 16 indexes, 45 ns, 1.5 | 79 | 66% | 8.6 / 187 |
| **The defaults** | 52 | 57% | **9.8 / 210** |
| The defaults, by coordinators | 41 | 62% | 17.6 / 398 |
| `automatic_views_percent = 125` | 65 | 73% | 8.5 / 173 |
| `automatic_views_percent = 200` | 131 | 89% | 7.5 / 136 |

New indexes also omit identifiers that the log never reads, which are 40% of the bits that an index of `freight` commits to. The budget still charges a whole index.
They keep the time of day: a query that reads rows reads all vectors of the time column, even for a window of whole days.

## On a network

One run of `bench` on an overloaded Zen 5, so without latencies: four nodes, pages of 1,024 rows, and 8.5 million rows of `freight` in 7 days.

- The warm-up took 25 s for 100,000 queries, and chose 53 cuboids and 8 indexes. All cuboids were derived.
- All 407 answers matched the oracle. A query proved 69,000 rows, caches included, where the model expected 94,000.
- Of 40 further ad hoc queries, 16 read a cuboid and 4 had parts. With spread thresholds, 11 and 8 did. A small table has few divided answers, since a part costs two proofs.
- **Views took 173% of the rows' size, against an estimate of 100%.** Replicated segments keep their own indexes beside those of their run, and here that was all of them.
  The model now counts those. It still ignores that small pages have more commitments.

A second run, with the later limits and 4.3 million rows, chose 48 cuboids and 4 indexes without identifiers. All 151 answers matched the oracle.
Views took 64% of the rows' size, against an estimate of 100%, so the estimate is unreliable for small tables in both directions.

## What stands in the way

- **The cells of runs bind, not the final storage.** Every signer stores them until they are merged, which the budget limits to 0.75 times the rows' bytes.
  So about 50 cuboids are chosen, where the design expected 900, and they leave two fifths of the storage unused.
- **The cost still grows with the rows**: 11 times for 15 times as many. A cuboid must compress each run to about 1.5 million cells, however large its partition is.
  The remaining queries have two wide keys and two or more further conditions, and read an index.
- **`analysts` gains a third.** Its distinct counts of identifiers and its percentiles by wide keys have no stored form.
- A cuboid that nodes skip in every partition counts as pending, and coordinators add none while a quarter are.
- Keys count as independent, which overestimates the cells of correlated ones.
- Coordinators have no way to get the owner's consent to constants, which would nearly halve their mean.

## Privacy

Definitions are public. Coordinators therefore take bucket edges from fixed grids over a column's declared range, and
list only the first 7 or more codes of a dictionary. They refuse an expression with a constant other than a unit conversion.
Only an owner's `warm-up` publishes constants: those of its own log, and never quantiles of the rows. Counting only named buyers toward a constant was
rejected, since any two of them could still test a third.

An independent reviewer (a model) found no forgery, and no way for a buyer to read a row.

| Finding | Outcome |
|---|---|
| Buckets for the first 1, 2 or 3 codes showed which of them one buyer filters on | They start at 7 |
| One outlier of a measure could change a definition, through the estimate of the rows' bytes | It omits the outer hundredths |
| Page counts of cuboids by a measure depend on true values | Accepted. Such a key needs three buyers whose grants read those values, and a count tells one bit only to the writer of all other rows |
| Merge nodes now read the cells of loaded history by default | In the manual and the changelog |

Separators need no new rule: a requester sees them only by keys that its grant may count, and only of the few views that its query can read.
The choice still depends on estimated costs, and so on the selectivity of other buyers' filters.
