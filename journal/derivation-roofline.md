# Deriving the views of a large load

## Problem

After a load of 150 million rows, sixty machines derived for 300 s. At 500 million rows they had used 70,000 core-seconds
and were not done after 13 minutes. Automatic views had never run above 5 million rows.

Figures are thread CPU times of the example `time_views`, over one run of 32 segments of `freight` with the density of
2 billion rows. The build is `dev`, whose kernels are optimized but check overflows. The machine is an AMD EPYC (Zen 5) with
`avx2`, at a load average of 40 to 90 on 32 hardware threads. A point addition then takes about twice its idle 106 ns, and
single runs differ by 30%. *Pinned* pairs ran old and new at once on one CPU, three times. All views kept their bytes.

## Roofline for one row

| Step | Work | Roofline, ns | Before | Now |
|---|---|---|---|---|
| Commit to the pages of an index of all columns | 200 bit planes; one addition of 58 ns for 13 | 900 | 5,300 | 4,500 |
| The same with blocks and the segment | Twice more, at 14 planes | 2,600 | 9,800 to 12,500 | Not timed |
| Partition a run, on each holder | A counting sort in the cache | 5 | 60 to 165 | 23 to 40 |
| Check a shard, on `f + 1` holders | 25 values at 2 cycles; a sort; 30 additions for 120 rows | 40 | 290 to 630 | 190 to 280 |
| Check the index of a segment | The same | 40 | 250 to 330, pinned | 140 |
| Group and check an automatic view, on each holder | About 6 keys, a probe and 15 aggregates | 30 | 150 to 670 | 85 to 170 |

Computing remains five times its roofline here: twice from the shared cores, 1.4 from the multiplication's own [distance](msm.md#the-avx2-multiplication),
and the rest from loads and carries. Multiplications are 56% of its profile. Checks and grouping wait for memory.

## Each change

| Change | Reason | Gain by itself |
|---|---|---|
| Up to 16 shards are checked in one pass over the run | One shard has a row in most cache lines of its run, so each check read 1.5 GB. A claim's weight is now that of its page times that of its vector, so no vector is ever held in the order of the index | With the next two, 1.8 to 2.3 times for a segment (pinned) and about 2 for batches of 8 shards |
| Claims carry [root hints](root-hints.md) | A square root for each of 9,000 points | Not timed alone. Claims grow by a quarter. A signer passes on wrong hints too, which cost the square roots again |
| Sort keys are 32-bit ranks | Four keys of 128 bits took 64 MB a shard, so only one sort fitted in 2.5 GiB | Four sorts at once, by the memory estimate |
| A partition sorts each block, and a run's rows are hashed once a minute | It searched 255 bounds for each row, and hashed the run again for each index | 99 to 24 ns, pinned |
| One task for each thread, and one more | Two tasks left cores idle during sorts and downloads | Not timed: the machine was saturated |
| A busy node waits for a full batch | On four nodes, most checks began as soon as their shard was signed, and so had one shard | Not timed |
| Tables of subset sums for pages | All 51,000 planes of a shard share 4,096 bases. A plane takes 361 additions in place of about 510 | 13 to 15%, pinned |
| Grouping in 64 bits, segment by segment | Bounds from the types forced 128 or 256 bits, on one thread, with 128 MB of group indexes | 1.7 to 4 times, and it uses all threads |
| A minimum gap for joining a run | See below | |

48 automatic views took 160 core-seconds a segment on eight holders, which was as much as all 15 indexes, and ten minutes of one
thread for each run. They now take about 55.

## Placement

A segment joined an open run within 16 times its own span of days. At 2 billion rows most segments lie within one day, so they
started new runs. This is a simulation of the allocator for 1,907 segments from 60 or 240 loaders, as the mean of ten seeds. The mean node has 51 segments.

| Gap in days, for runs of 32 | Runs | Segments of the fullest node | Days of a run |
|---|---|---|---|
| 1 + 16 times the span | 106, 109 | 95, 79 | 29, 21 |
| The span counts as at least 1 | 81, 79 | 70, 64 | 48, 49 |
| The span counts half a day more | 85, 85 | 72, 64 | 38, 39 |
| **At least 8** | 91, 89 | 75, 65 | 28, 30 |

Smaller tables do not change. A parallel load of a table with only a few days now mixes those days in its runs.

## Estimate for 2 billion rows

A segment took 134 core-seconds of merges on sixty machines, an estimated 40% of it in partitions and checks. That should now be about 90. The fullest
node has an eighth of the work of 75 segments, so 3.5 minutes on its four cores, and 2 more for automatic views. No large
network has run this code.

## Wrong guesses, and what was not built

- **Tables were expected to gain 30%.** Their 5 MB of sums and their entries miss the cache more often than buckets do.
- **Equal planes, as those of a sign, were summed only once.** That removed 1.4% of the planes, and was dropped.
- **Prefix sums for planes with long runs** could save only the 3.5% of look-ups whose subset is full.
- **The backlog of a coordinator** counts every index of every run that the state lacks. It looked like a tail of its own work.
- **Indexes without identifiers** would have about a third fewer planes. Queries that read an identifier would then scan.
- **No blocks for a value that most rows have** would save about 3% of a run, but could make such an answer open every page.

## With row noise, and uneven machines

At 2 billion rows, machines had 1,900 to 5,000 core-seconds of views, so the phase took 765 s where the sum needed 439. With the perturbed columns,
an index of a run takes 6 to 10 µs a row on one holder and 0.25 on each other, as above. Curve arithmetic is 80% of that profile, and `multiply_limbs` alone half.

| Term | Share of an index with identifiers | Verdict |
|---|---|---|
| Blocks and the segment, for a range or a frequent key | Up to half | Kept: an opening of a wide range needs them |
| Identifiers | About 40%: an index of a segment takes 4.8 s without them, and 8.1 with | Kept: distinct counts and look-ups read them. `INCLUDE` omits them |
| The checks of seven holders | About 20% | Unchanged |
| Zero digits, seeds | None: a constant plane costs no addition, and no default index has seeds | |

So an index became no cheaper. Signed tables of subset sums would gain 7% by arithmetic, and lose the free zero entries of sparse planes. What remains is
fewer indexes, which a warm-up chooses, and their spread.

**Work stealing.** A run's holders each computed a fixed share, however many other runs they had. An idle holder now computes shards from the end of a busy one's queue.

| Option | Verdict |
|---|---|
| Announce each started shard | Not built. An announcement that others honor lets a liar stall them, and needs a timeout |
| Any idle holder takes the last shard | Not built. Seven would take the same |
| **One other holder for each shard, and only beyond the first few of the owner's queue** | No message. An idle holder can take a seventh of each other's shards |

In a unit test's model of eight holders and 352 shards, of which two holders have another run first, the run takes 62 steps in place of 88, where 55 is
the limit. No shard is computed twice. The model has no checks, which every holder must still do. No large network has run this code.
