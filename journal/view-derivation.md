# The cost of deriving views

CPU times are for `freight`, with 16 indexes and 4 materialized views, on a shared Zen 5 machine with `avx2`.

| CPU ms | Block: compute; check | Segment: compute; check |
|---|---|---|
| Each of 11 indexes of all columns | 220; 31 | Estimated: 4,000; 350 |
| Each of 4 indexes by a measure | 140; 21 | |
| The index of three columns | 31; 13 | 1,100; 116 |
| All materialized views, computed by each signer | 69 | 740, merged from blocks |

Three quarters of the views' profile are point arithmetic, whose [kernel](msm.md#the-avx2-multiplication) runs at 55% of its roofline. Sorting and gathering are a few percent. What can change is therefore which views are derived, and whether threads wait.

## Loads

A load of 9 million rows had used 10 of 32 idle cores. The guess was a serial worker. But those rows are about one run, and its three holders had three threads each. With eight holders a segment takes about 160 core-seconds to load and derive, by the figures above, so 2 billion rows need 4.5 minutes of 1,200 such cores. That is an estimate. Sixty machines of four cores loaded and derived 150 million rows in 108 s, before any change below and without generations. With indexes over runs they took about 280 s and 40,000 core-seconds, which is 7.4 minutes at that scale if all cores are busy.

## Streams

On those machines a stream's views cost 300 µs a row, and ingest 80. At 150,000 rows/s the backlog reached 5,679 views, and queries collapsed.

| Change | Reason | Gain by itself |
|---|---|---|
| One task for each view | The backlog was mostly on nodes that both sign and copy views, and a candidate derived on only 0.8 of its 4 workers. Each worker made one 40 ms call at a time, and took no new unit while a poll was due | By arithmetic, 16 calls on blocks at once in place of 2. Not timed with round trips |
| Substitutes in a different order for each view | The successor of six faulty signers computed half of all indexes | At most 16%, in a unit test |
| Materialized views and narrow indexes first, in their own record | They were attested with every index that queries read | They wait for 0.1 core-seconds of a block in place of 3.1. It costs one more record a unit |
| No default indexes of blocks while a lane exceeds 16,000 rows/s | See below | By the table, a block takes 3.7 core-seconds on 14 candidates in place of 9.7 |
| Blinders cancelled in the field | Each claimed point took a fixed-base multiplication | The curve's part of checking 34 vectors of a segment: 173 to 179 ms before, 110 to 128 after |
| A copy in place of a check, if the view was attested during the wait | Six of 14 signers are not needed | 1 ms in place of 31, only under load |

**Break-even.** An index of one block costs 14 candidates 0.6 core-seconds, and saves a selective query an estimated 15 to 30 ms. It needs 20 to 40 uncached readers before a segment replaces it, which takes about 20 s at 50,000 rows/s. A default index of `freight` gets about five. Queries that would use one now scan the open segment. Declared indexes stay, as the owner's choice. Deferred indexes are derived once the lane slows.

| Other rule | Why not |
|---|---|
| Counting each index's readers | Better at ten times the query rate. But only coordinators see queries, and all signers must agree |
| Skipping indexes while the node has a backlog | Nodes disagree, time out on each other, and compute more. The lane's rate is the same for all |

## Streams over several lanes

At 150,000 rows/s, published queries took 0.7 to 1.0 s at p50. The guess was that views took their cores. But those machines were
half idle, and the logs of an earlier run showed the cause: on ten machines, 11,860 of 11,873 jobs that failed for a missing unit
named lanes 2, 4 or 6. Coordinators copied those lanes one segment at a time, once a second. One that had a unit assumed that all
others did, so a job went from one to the next, at 40 ms each.

| Change | Reason | Gain by itself |
|---|---|---|
| Coordinators copy all stream lanes as they copy the first | Above | In a simulation, the tail of lane 2 is there 5 ms after a release point. Not run on many machines. Each coordinator downloads all streamed rows, as pages and as blocks |
| Within one day, the replicated segments are those with the highest numbers | They were those of the highest lane, however old | A unit test |
| The candidates that keep a segment as coordinators derive and attest its views | A migration waits 20 s for views. It then voids the old holders' signatures, and changes who computes each index. Twenty overloaded local nodes computed 61 indexes 98 times | The work spreads over `2f + 2` nodes in place of `f + 2`, and each of those checks it. The repeated run got almost no CPU time: 8 indexes, each computed once |

A longer wait of the migration was rejected. One lying holder would delay every segment's views by that time.

## Waiting behind indexes

At 500,000 rows/s, published answers grew from 120 to 410 KB. Reading the code showed two ways in which cheap views waited for expensive ones. Neither
was traced in that run, and neither change was timed on a network.

| Cause | Change |
|---|---|
| Memory is granted in order of arrival. Merges and two indexes of segments want 608 to 711 MiB of the 655 at 4 GiB, and other consumers borrow from the same region. They hold it at idle priority. A block's view, of 12 MB, queued behind them | Merges, background views and urgent views have a half, three eighths and an eighth. An urgent view also passes the queue |
| With 64 tasks of indexes, the background worker admitted no job. Until a segment has its own materialized views, answers read those of 16 blocks, and no merge starts | Those views of a lane's last two segments are urgent. Older ones are not, so the backfill of a new view stays idle work |

Deferring the default indexes of fast streams' segments was rejected. It would save about 45 cores at that rate, and ad hoc queries would then scan 32 segments, on about 80.

## Not built

- **Checking materialized views.** That of a block costs less than the fixed part of a check.
- **Deriving a streamed segment's indexes on its new holders.** It would relieve the candidates, but one run has the same eight holders for all lanes, and they also serve the newest rows. At 150,000 rows/s that is two cores of each.
