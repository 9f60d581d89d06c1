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

Only the last was built. The first lane's sequencer keeps a leaky bucket for each lane, of 0.4 s of work, which drains at 40% of a lane's capacity. The first lane drains at 80% while at most two are in use, so that 50,000 rows/s stay in one. The capacity assumes 200 ns a digit, and falls to that of the fastest of three large chunks in a row if that is lower. One slow chunk would otherwise open lanes for good, and each adds about 65,000 rows to every query. A first version took any three chunks of a quarter of the maximum. It adapted sooner (13.7 s in the test of the window below), but timed lone chunks without their pipelining.

The request overlaps the encoding of the rows. Credit in advance would hide its round trip for every write, but charges a stream's first rows twice. The reply is advice: without it, a writer spreads over the lanes that it last heard of. A faulty sequencer can open all lanes, as it could before by delaying rows. If it opens too few, a writer leaves any lane in which a batch has waited for 16 of its own blocks.

| Slowest write; in the last quarter | Before | After |
|---|---|---|
| Twelve writers at 2.4 times a lane's capacity | 32.3; 12.8 s, in 8 lanes | 5.7; 5.7 s, in 6. One chunk that completes a block takes 4.1 s |
| One writer at twice the capacity | 6.6; 1.6 s, in 4 lanes | 1.9; 1.9 s, in 5 |
| 50,000 and 500,000 rows/s from idle, `f` = 2, one slow core a node | | 1.7 s in one lane; 1.5 to 1.9 s in 15 |

The simulated replicas pay as much for a block as its sequencer, and real ones under half.

Seven real nodes got 200,000 rows/s for 6 s on a machine at a load average of 350. They used at least five lanes, no candidate complained, and the checker found every row once. Writes took up to 12.5 s, which says nothing about idle cores. No run on many machines has tested this.

Stream batches now have at most four pages, not eight, and those of one write are encoded in parallel. That was not timed by itself.

## Feeds

A partition's batches form one chain, so it uses one lane at a time. It moves by saving a position that names the next lane, and sends nothing until that is saved. `feed_sessions.rs` has the invariant. A move costs one write's latency, so partitions are divided over a power of two of lanes, and a lone partition never moves.

## The window

Writers share two seconds of each used lane's work, max-min fairly by key and then by stream. The window applies only to a writer whose oldest batch is late, so a long round trip or a faulty sequencer cannot throttle a stream that keeps up.

With replicas at a fifth of the assumed speed and three times their capacity offered, the slowest write takes 18.5 s. Before the last change below it took 19 s, and 29 s without the window.

**Wrong guess:** that two full chunks keep a lane busy. The next chunk then started with the first small batch that arrived, and a saturated lane needed 32 s in place of 25 for the same blocks. The minimum is three.

## Replacing a dead sequencer

Candidates waited 350 ms of block time, and then three blocks for a probe. Each further dead candidate in the order took another round, and the benchmark's faulty clusters are neighbours.

- Probes follow the wall clock, start after 250 ms of silence, and take two blocks. Three times the sequencer's slowest recent answer extends them.
- A candidate whose probe is late also probes the next `f` sequencers. Its complaint names the silent ones, and the ledger skips each that `f + 1` name. A faulty candidate that names none costs the earlier round.
- A writer resends after 450 ms without an answer, since nobody probes an idle lane.

| Slowest write, `f` = 6, round trips of 40 ms | Without skipping | With it |
|---|---|---|
| One paused sequencer | 1.4 s | 1.4 s; 1.2 s once an epoch's first probe measures the round trip |
| Six paused in a row | 5.4 s | 1.4 s |
| The same in an idle lane | 6.0 s | 1.4 s |
| Six killed | 1.6 s | 0.6 s |

Seven real nodes on one machine at a load average of 140 had a slowest write of 3.3 s before and 2.9 s after, beside a paused cluster, in one run each. Their medians were 1.5 and 0.7 s, so the noise exceeds the difference: **the target is shown only in simulation.**

A write also waits up to a second for each silent node that it happens to ask for a receipt or the schema. The test reads from a running node: with random ones, about one run in seven took 2.2 to 2.8 s. A sequencer that answers probes, and censors or withholds a certificate, still costs about 3 s: a shorter timeout would expire whenever two faulty leaders follow each other.

## Keeping a busy sequencer

Ten nodes with `f` = 3 and 16 lanes got ten times a lane's capacity.

| Change | Lanes that replaced an honest sequencer |
|---|---|
| Neither | 7 |
| A candidate's timeouts slow down while any of its jobs is overdue, not only those of this lane | At least one; 2 in a close variant |
| Also: a batch is verified once, even if its call times out, and that counts as pending work | 0 |

The second cause was a livelock. A batch waited behind chunks for its verification, its call timed out and cancelled the handler, and the resend started at the end of the queue.

During a load on sixty machines, many probes of honest bulk sequencers failed, presumably behind rows. A peer that was recently heard from now gets 1.5 s more. With every call between nodes queued for 1.2 s, no lane of 24 replaces its sequencer, where 22 did. Giving all peers that time prolonged a load beside a dead cluster from 8.4 s to as much as 12.

The allowance for wide blocks, which rested on three constants for the slowest processor, is now the measured one for a full chunk.

## Not built

| Design | Why not |
|---|---|
| One timeout of four smoothed save times, doubled in each epoch | A sequencer can raise the average step by step. Doubling gives `f` faulty sequencers in a row 63 timeouts at `f` = 6, and a slow network would replace several honest ones before it has a measurement. So `clock.rs` and `speed.rs` stay |
| The next sequencer renews signed chunks | A stream has at most two chunks without a certificate, and objects name their epoch |
| Byte credits between nodes, and one queue for a node's uplink | They need the link's rate, and only many machines can show that loads keep their speed. On 300 nodes, blocks kept their 0.2 s during a load |
| Filling the open segments of a past burst before the first lane | Not tried. They enlarge answers until the rate rises again |

Calls have a lower `SO_PRIORITY` than votes, which acts where the interface has a priority queue. Repair pauses for at most four fifths of its time, not 95%. Neither was timed.
