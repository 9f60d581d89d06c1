# The slowest 1% on 300 nodes

## Problem

At setup K (2 billion rows, 300 nodes of four slow cores, 40 ms round trips), the slowest 1% of the answers took 9.8 s
against a limit of 1.4. Their slowest job took 6.7 s for 2.1 s of CPU time. A quarter of all jobs were repeated, a fifth
of the ad hoc queries were refused, and ad hoc answers had 17 MB at p99.

The plan was to cut scans into pieces of 0.35 s. **That was a wrong guess**: a unit of 2^20 rows is indivisible and takes
0.8 s there, and each piece adds 50 KB. Pieces became fewer and longer, and the gain came from their waits.

## What a piece costs

`time_scans --rows 2097152 --no-indexes --seed 21`, in a development build with `avx2` on a shared Zen 5, once. The cores of K take
about twice as long. Checks are CPU times for six ad hoc queries over one segment.

| For each piece | |
|---|---|
| Proof | 44 to 53 KB with a look-up, 24 KB without. Twice the rows add 3 KB |
| Field equations | 0.6 to 1.5 ms |
| Curve equations, alone | 5.1 to 6.4 ms |
| The same in a batch of 16 | 0.8 to 1.5 ms |
| Opening of its partial table, of 0.1 to 36 KB | 0.1 to 2.2 ms |
| The final step over 60 such pieces | 5 to 52 ms in all |
| 2^21 rows on one thread; on four | 896 ms; 451 ms, with 1,326 ms of CPU time |

So most of a check was the fixed cost of its batch. Batches had only the pieces that arrived while all threads were busy. And
four threads use three cores, where the scheduler counted two.

## The simulation

`scheduler/simulation/three_hundred_nodes.rs` runs the real scheduler, failover and cuts for a minute with a burst. 60 runs lie on
8 nodes each. At any time, 12% of the nodes have half their speed and 4% a fifth. After 15 s two clusters are cut off, and four
forge pieces. It omits the client's verification, merges, key ranges and the stream.

With the costs that were measured at K and the earlier rules, its first version gave:

| | Busy cores | Refused | Repeated jobs | Slowest job of the slowest 1%; its CPU time |
|---|---|---|---|---|
| K | 620 | 1.9% | 26% | 6.7 s; 2.1 s |
| Simulated | 554 | 5.0% | 16% | 10.2 s; 1.6 s |

That version had no caches on its workers, and some runs lay only on coordinators. The table below has neither fault. Its
costs are those expected with automatic views: 1.8 core-seconds at p90, 75 at p99 and 400 at p99.9.

Each row after the second restores one rule. There are three seeds, and no query was refused.

| | p50; p90, s | p99, s | Repeated jobs | Pieces at p99 |
|---|---|---|---|---|
| All earlier rules | 0.39; 1.19 | 4.4, 4.2, 3.2 | 13% | 120 |
| **All new rules** | 0.30; 0.79 | 2.4, 2.8, 2.3 | 8% | 60 |
| Checks of 32 ms, as measured at K, in place of an estimated 14 in batches of 16 | 0.33; 0.90 | 3.2, 3.3, 2.7 | 8% | 60 |
| A piece waits for the memory that a much larger scan has left to it | 0.30; 0.79 | 3.4, 3.0, 2.4 | 9% | 60 |
| Four threads count as two cores, and a piece takes one core for each 0.8 s | 0.33; 0.87 | 2.6, 3.0, 2.6 | 4% | 60 |
| A job is repeated when it is late, not by its progress | 0.30; 0.77 | 2.5, 3.0, 2.7 | 10% | 60 |
| No repetition on spare cores | 0.30; 0.83 | 2.6, 3.1, 2.7 | 2% | 60 |
| A forgery penalizes one node, and probes wait for dead nodes | 0.32; 0.96 | 3.0, 3.1, 2.9 | 16% | 60 |
| Replies name no faulty coordinators | 0.31; 0.85 | 2.4, 2.8, 2.3 | 8% | 60 |
| Pieces of `sqrt(0.015 T)` seconds, whatever their holders | 0.30; 0.77 | 2.4, 2.7, 2.2 | 8% | 120 |

The new cut costs 0.1 s here, but halves the bytes and the client's verification. The first row lacks the earlier doubling of
pieces above 48, which applied only to raw segments. Ranking a final step like a check gained 0.1 to 0.2 s of p99 in an earlier build.

## What failed

- **Repeating a job at the cost of larger scans.** It gave 12% repeated jobs in place of 7% for 0.1 s of p99. On machines
  that five nodes share, the largest scans were then refused. A repetition needs a spare core, as before.
- **Ignoring when the query's other jobs will end** added 0.4 s to p99 with two seeds, through repetitions that delayed other queries.
- **Fewer threads on a busy node**, to save their overhead, together with final steps of 20 ms that take threads from scans. An overloaded
  network refused as many queries, and the p99 beside an overloading table went from 0.9 to 1.5 s. Such final steps now get only
  idle cores, which still costs 5% of the throughput in an overload.
- **A serial cost of 4 ms for each piece**, in place of 15, gave the slowest 1% half as many pieces again and saved 0.2 s of p99. The choice is 10 ms.

## Small answers

A piece is mostly the messages of two fraction trees, `N² + 5N` scalars each at depth `N`. These options were estimated, and none was built.

| Option | Bytes | Cost |
|---|---|---|
| [Joint pieces](joint-pieces.md) of a cluster | 5 KB for each further piece | 90 to 280 exchanges of 20 ms at K: 2 to 6 s |
| Joint pieces of one machine's two nodes | 45% less, if both are of one cluster and hold different runs | Every piece waits for two nodes |
| One opening and one closing sumcheck for all pieces | 10% less | A further round trip, and secrets that stay at the workers |
| A committed layer of 2^12 nodes in each tree | 20% less | 25,000 commitments to field elements: 0.15 s at K |
| One point for the messages of three rounds | 60% less | About 200 small MSMs, twice the client's time, and a new argument |
| Recursion over the transcripts, with an algebraic hash | About 50 KB in all | 700 permutations of 240 committed field elements for each piece: 1 s at K, as much as the piece, and after it |
| Recursion with today's BLAKE3 | The same | Over ten times that |

So the number of pieces decides. A query that reads every run needs at least 38, since a node holds 8 of 300 shares of the rows.
That is 1.9 MB before covers, and the 60 pieces of a 75-second scan are 3 MB. **The target of 2 MB at p99 is missed** while over 1% of the queries read all runs.
One point for several rounds is the option to try next.

A client verifies streamed pieces early, but not those of materialized views, whose layouts are authenticated only by the
reply. Those now run on several threads from 8 pieces on. Their MSMs still use one. This was not timed.

## Overload

- With 5,000 buyers, `bench` seemed not to exit. Each client kept an idle thread, and dropping a client's caches walks the list of all threads
  many times: about 0.5 s for each client at 4,900 threads. Clients now share their idle threads. The same run has 97 threads and
  3.9 GB in place of 12, and exits 5 s after its last payment.
- A distinct count that nearly filled its coordinator's memory for partial results looked like an overload, and was retried until its
  timeout. It is now refused with its cause, and early if the first pieces predict 1.5 times the limit. For 33 million values on four
  nodes of 1 GiB, on an overloaded machine, that took 15 s. The earlier build reported an overload after 20 s.
- In simulation, ten nodes that are offered ten times their load of 102 queries a second answer 144, and refuse the rest within 22 ms at p99.
  The first seconds of an overload still count as a burst, whose answers are late.
- Without automatic views, K is overloaded. Letting a costly query wait as long as its CPU time lowered the refusals from 4.5 and 4.2% to 3.6 and 3.3%, and
  raised p90 from 3.2 and 2.8 s to 4.1 and 3.5. In a lasting excess of scans on ten nodes, the slowest admitted one now takes 30 s, from 23.

## What stands in the way

A scan of 75 core-seconds needs 0.7 s for a piece on four threads, 0.25 s for the coordinator's checks, 0.2 s for the final step and three round trips: 1.3 s.
With all nodes at full speed, an earlier build had a simulated p99 of 1.9 s. The rest is stragglers. Among 60 pieces, one nearly always meets a slow node, and its repetition
costs half a piece to notice and a whole one to run. A final step cannot leave its coordinator, so a table's cheap queries still use only its 42 coordinators.
