# Setup K with cuboids

## Questions that one machine cannot answer

1. On a fifth of K, with the same `f`, rows for each core and round trips: do cuboids complete on separate machines, and do their partial cells fit the disks? This run decides whether the full one is worth its cost.
2. At K, with noise and six faulty clusters: how many queries are refused, what is the p99, and where does the time go?

## Release 0.5.0

It ran on 150 machines of 8 cores (Zen 3, `avx2`), without automatic views. Each row is one run of 60 to 120 s. Loading took 103 s, and deriving views and indexes 765 s. With all copies and views, a row took 1,000 bytes of disk.

| Grants and load | Refused or timed out | Within 2 s | p50 | Writes, p99 |
|---|---|---|---|---|
| Answer noise | 9.8% | 75% | 1.11 s | 1.2 s |
| Exact | 1.9% | 87% | 0.49 s | 1.8 s |
| Exact, six faulty clusters | 2.0% | 87% | 0.64 s | 1.3 s |
| Exact, 20,000 published queries a minute | 0.7%, by one overloaded client | 95% | 0.26 s | 1.3 s |
| Exact, published queries, 500,000 rows/s | 0 | 87% | 0.94 s | 10.9 s |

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

## The full setup

Commit 71369106, with waves, on 150 machines of 8 cores (Zen 4, `ifma`) and six client machines: 60 clusters of 5 nodes, each with 4 threads and 12 GiB, and 2 billion rows (seed 92). The hosts took 12% of the CPU time. It ran once, for 710 core-hours. The warm-up chose 41 cuboids and 6 indexes, and estimated 9.1 million rows a query.

The run had 240 s of the full load. After 148 s one cluster was killed, one rolled back, and four began to lie. Two nodes had been restarted during the derivation, for debug logs.

| | Queries | Missed | p50 | p90 | p99 | Proofs, p99 |
|---|---|---|---|---|---|---|
| **All** | 8,008 | **18 (0.22%)** | 0.24 s | 1.37 s | **10.4 s** | 9.5 MB |
| Before the faults | 4,678 | 10 | 0.24 s | 1.35 s | 9.8 s | |
| After them | 3,330 | 8 | 0.24 s | 1.38 s | 12.9 s | |
| Published | 5,183 | 0 | 0.20 s | 0.59 s | 2.4 s | 9.6 MB |
| Of those, percentiles | 450 | 0 | 1.04 s | 2.26 s | 7.8 s | 11.8 MB |
| Drill-downs | 2,028 | 0 | 0.44 s | 1.39 s | 5.5 s | 3.4 MB |
| Ad hoc | 797 | 18 | 1.51 s | 10.1 s | Missed | 13.9 MB |
| Writes | 19,200 | 0 | 0.68 s | 0.86 s | 1.1 s | |

The oracle confirmed 108 sampled answers and all 12 million streamed rows. [Release 0.5.0](#release-050) refused 9.8% with a median of 1.11 s, but on Zen 3 with `avx2`, so the machines explain an unknown part of the difference.

### Where the time goes

| Phase | Time | Core-seconds | Idle |
|---|---|---|---|
| Load | 172 s | 87,700, of which views 26,800 | 34% |
| Indexes | About 720 s after the load | Not kept | |
| 28 of the 41 cuboids | About 1,400 s after the load, which is 120 s into the run | Not kept | Most machines, after 720 s |
| Queries | 256 s | 111,300: scans 71,000, merges 18,600, I/O 7,600, final steps 3,300 | 47% |

| Query | At the coordinator | Stages |
|---|---|---|
| Typical | 113 ms | Final step 82, pieces 7, tail 6, plan 5 |
| Slowest 1% | 11.9 s | Pieces 7.0 s, unfinished 3.3 s, admission 0.8 s. Their jobs took 226 core-seconds |

Jobs were repeated 21,824 times, for 69,207 proved pieces. Verification took 0.8 s at p99.

### Findings, largest first

1. **13 cuboids covered under half of the table**, and 12 of them at most 112 of its 1,904 segments. They appear to be the largest, such as port by firm by origin, and the one by port and day that should serve the published percentiles. The slowest queries group by two large dimensions, mostly with an extreme or a filter on a measure. *The cause is not established:* a skip is logged only at the debug level and without its limit, and the two nodes with such logs recorded none. The candidates are the limits on a source's cells and memory. A run of concurrent loads can span all 7 days (`Placement::count_min_gap_days`), which would multiply its cells. The advisor does not learn of a skip, so no smaller cuboid takes its place.
2. **The later waves ran one source at a time.** Their cells expired after 600 s, before they were written or requested. A team asks its sources in turn, so each request woke one source, about 15 s apart. Cells now stay due until they are written. That change has only a unit test. Written cells can still expire while a team waits for an earlier source.
3. **A wave ends with its slowest holder.** Grouping 16 cuboids over 32 segments took 42 s on one node, and the first wave's large partitions completed after about 570 s.
4. **The load delayed the chain.** Headers came 7 s or more apart, validators doubled their timeouts, and nodes cast 12,331 votes against sequencers of bulk lanes. One honest node fell 20 s behind, and lost its copies. Some sources then had one segment, probably because their replica sets had changed.
5. **Answers grow with their pieces.** Even a published percentile has 2.1 MB at the median.
6. The report shows "load and views" as met, with 172 s, because the step `views` had not ended.

The disks held, with warnings of low space on nine machines. No node panicked, and no stream lane's sequencer was challenged.

## Setup H

One idle machine with 32 cores (family 25, `avx2`) ran both commits alternately, as in [the baseline](row-noise-baseline.md), with seed 62 and runs of 120 s. Each commit loaded its table once, so its three runs are not independent. In the first old run, the host took 1% of the CPU time.

| Run seeds 701, 702, 703 | 5e6fdac1, declared views | 71369106, warm-up and cuboids |
|---|---|---|
| Refused | 4.6, 3.1, 1.9% | 2.9, 2.0, 0.35% |
| All queries, p50 | 282, 207, 176 ms | 206, 200, 166 ms |
| All queries, p99 | Refused | Refused, refused, 6.2 s |
| **Published, p99** | 1,315, 787, 600 ms | **2,896, 1,229, 637 ms** |
| Core-seconds for each answer | 0.86, 0.83, 0.80 | 0.94, 0.89, 0.80 |
| Core-seconds of merges during the run | Under 50 | 809, 571, 206 |
| Automatic views before the run | | 80, 53, 75 |
| Load; views, once | 73 s; 340 s | 83 s; 315 s |
| Views, as a share of the rows | 63% | 46% |
| Answers compared; mismatches | 1,460; 0 | 1,480; 0 |

Fewer queries are refused for each seed, but the ranges overlap, and **the published p99 is worse for each**. It falls with the work of merges. The changing number of views suggests that coordinators replace the warm-up's choice during a run; that was not isolated.
