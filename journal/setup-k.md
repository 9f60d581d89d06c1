# Setup K with cuboids

## Questions that one machine cannot answer

1. On a fifth of K, with the same `f`, rows for each core and round trips: do cuboids complete on separate machines, and do their partial cells fit the disks? This run decides whether the full one is worth its cost.
2. At K, with noise and six faulty clusters: how many queries are refused, what is the p99, and where does the time go?

## A fifth of K

Commit 19276738 on 30 machines of 8 cores (Zen 4, `ifma`) and two client machines: 60 one-node clusters of 4 threads, `f` = 6, 40 ms round trips and 400 million rows in 7 days. A node has as many rows as at K. The warm-up chose 77 cuboids and 7 indexes. It ran once, for 107 core-hours.

**The cuboids did not complete.** Partial cells filled the disks, no shard could be written, and so no cells were freed. Only debug logs showed it. With 11 GB more on each machine they completed 1,113 s after the load, which took 91 s.

| Finding | Cause |
|---|---|
| A node had 6 to 10.7 GB of views beside 4.5 GB of rows | All partial cells existed at once. The first runs of a table have 8 and 16 segments where the cost model assumed 32, so one node's cells were 3.6 times its rows |
| No cuboid was complete after 300 s | Shards of indexes ran first, and each cuboid waits for its slowest holder |
| Holders grouped runs again | Cells expired after 600 s while their shards were queued |
| Merges used half of the CPU time | A merge node downloaded 24 MB/s |
| Every coordinator panicked once a cluster was killed | A query thread started a probe outside the runtime. No local test had reached that |

The table does not separate the causes' shares. [Waves](cuboids.md) answer the first two.

Then came 130 s of 1,000 queries a minute and 50,000 rows/s. Six clusters turned faulty after 80 s.

| | Queries | Missed | p50 | p90 | p99 |
|---|---|---|---|---|---|
| Before the faults | 1,262 | 0 | 0.21 s | 0.64 s | 2.9 s |
| After them, with the panics | 948 | 2 | 0.18 s | 0.92 s | 4.2 s |

The oracle confirmed 177 sampled answers and all 6.5 million streamed rows. The slowest queries group by two large dimensions and filter a measure, which no cuboid of an affordable size serves.
