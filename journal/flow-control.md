# Credits for stream lanes, and the replacement of sequencers

Times are simulated unless a processor is named. The tests are in `crates/client/tests/statements/`.

## Problem

On 300 nodes at 500,000 rows/s, writes took up to 12 s for the first 20 s. All writers [started in one lane](stream-overload.md), and left it after ten late blocks. By then it had a million rows, which cannot move: any node that has a signed batch can get it saved. Feeds never left it.

Hashing writers over all lanes has no ramp, but each lane in use has half a block of rows that are in no view, and its own pages and blocks in every answer. With up to 16 lanes, published answers had 410 KB in place of 120.

## Choosing lanes

| Option | Verdict |
|---|---|
| A number of lanes that the owner configures | The default is wrong for either slow or fast streams |
| The ledger counts lanes from saved rows | It sees only what a lane could save, half a second late |
| A writer spreads by its own rate | The largest of 40 writers at 50,000 rows/s looks like the tenth at 500,000 |
| Sequencers report their arrival rate | A new sequencer gets the backlog of a failover at once, and would open lanes. The first 100,000 rows are signed before any reply |
| One node estimates the rate, and writers spread evenly | An estimate from 100 ms mistakes one write of 40,000 rows for a stream, and one from a second is too late |
| **One node gives each batch the first lane with room** | Chosen. It needs no estimate of a rate, and balances uneven writers exactly |

Only the last was built. The first lane's sequencer keeps a leaky bucket for each lane, of 0.4 s of work, which drains at 40% of a lane's capacity. The first lane drains at 80% while at most two are in use, so that 50,000 rows/s stay in one. The capacity assumes 200 ns a digit, and falls to the best of the last three large chunks if that is lower. One slow chunk would otherwise open lanes for good.

The request overlaps the encoding of the rows. Credit in advance would hide its round trip for every write, but charges a stream's first rows twice. The reply is advice: without it, a writer spreads over the lanes that it last heard of. A faulty sequencer can open all lanes, as it could before by delaying rows. If it opens too few, a writer leaves any lane in which a batch has waited for 16 of its own blocks.

| Slowest write; in the last quarter | Before | After |
|---|---|---|
| Twelve writers at 2.4 times a lane's capacity | 32.3; 12.8 s, in 8 lanes | 5.1; 4.7 s, in 6. One chunk that completes a block takes 4.1 s |
| One writer at twice the capacity | 6.6; 1.6 s, in 4 lanes | 1.9; 1.9 s, in 5 |
| 50,000 and 500,000 rows/s from idle, `f` = 2, one slow core a node | | 1.7 s in one lane; 1.5 s in 15 |

The simulated replicas pay as much for a block as its sequencer, and real ones under half.

Stream batches now have at most four pages, not eight, and those of one write are encoded in parallel. That was not timed by itself.

## Feeds

A partition's batches form one chain, so it uses one lane at a time. It moves by saving a position that names the next lane, and sends nothing until that is saved. `feed_sessions.rs` has the invariant. A move costs one write's latency, so partitions are divided over a power of two of lanes, and a lone partition never moves.

## The window

Writers share two seconds of each used lane's work, max-min fairly. The window applies only to a writer whose oldest batch is late, so a long round trip or a faulty sequencer cannot throttle a stream that keeps up.

**Wrong guess:** that two full chunks keep a lane busy. The next chunk then started with the first small batch that arrived, and a saturated lane needed 32 s in place of 25 for the same blocks. The minimum is three.
