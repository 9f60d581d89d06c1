# Streams beyond the capacity of one lane

## Problem

On sixty 4-core Zen 3 machines, 0.3.0 saved 17,000 of 50,000 rows/s. Fourteen machines were saturated, 46 were idle, and the lane reached epoch 12 within 90 s.

`crates/client/tests/statements/overload.rs` gives each simulated node one FIFO core, on which a full chunk takes 4.1 s. It reproduces the single lane and the rotations, but only 2 epochs: it has no views or queries that compete for the core. Times below are simulated unless a processor is named.

## Keeping a busy sequencer

1. **The backlog is hidden.** Other candidates get only 32 KiB of each session, and a sequencer sends nothing while it builds a block. They gave it 2 s plus four times their own build time, which they had measured on small chunks. Each successor inherited the backlog and failed in the same way. They now ask whether it has a pending chunk, and allow three times their own measured time for a full one, once for each block of rows. A chunk that they have signed gets nothing, so a withheld certificate is found as fast as before (4.6 s).
2. **Large batches wait for their turn.** With 36 sessions whose batches each fill a chunk, an honest round robin looked like censorship. A session now waits one block for each other session. The same count finds a censor, which a busy candidate's slow clock did late.

| Time until saved (rotations) | Before | Only 1 | Only 2 | Both |
|---|---|---|---|---|
| Twelve times the capacity for 4 s | 62 s (2) | 46 s (0) | 62 s (2) | 46 s (0), also at `f` = 3 |
| The same, sequencer at half speed, `f` = 2 | 52 s (1) | 84 s (0) | 52 s (1) | 84 s (0) |
| 36 full batches, sequencer at half speed | 12 s (1) | 12 s (1) | 15 s (0) | 15 s (0) |
| One writer censored in a saturated lane | 33 s | 37 s | 27 s | 27 s |
| A sequencer that is 100 times slower | 4.0 s (1) | 4.6 s (1) | 4.0 s (1) | 4.6 s (1) |

**The cost** is in the second and third rows: the old timeouts happened to replace a slower sequencer by a faster one. Candidates cannot tell that from equal machines under uneven load. Writers can leave such a lane instead.

A first model had a table of one column, and made the change look harmful (85 s instead of 62 s). The processor sample of one page of texts cost four chunks there. With 49 digits a row, as in the benchmark, it costs a fourteenth of a chunk in the smallest geometry, and a hundredth in the default one.

## Spreading writers

A lane that was used once keeps an open tail, so a wrong move is expensive. The signal is the lowest delay of each block's receipts, from a node's acceptance to the block's timestamp.

| A delay that more lanes do not reduce | Excluded by |
|---|---|
| The writer's uplink, or late receipts | The definition of the delay |
| A stall of the chain | The delay must last for 10 blocks |
| A replaced sequencer | Batches of an earlier epoch do not count |
| The backlog after a stall | It shrinks |
| Slow disks at a low rate | Rate times delay must reach a quarter of a chunk |
| Lanes that share one machine | Only bounded: three times the lanes that the best measured capacity needs |

The growth of the delay gives the ratio of load to capacity, and so the number of lanes, in one step. Even lanes come first, since each odd one shares its predecessor's machines. Writers return by comparing the table's rate with the capacity that they measured, because a trial return would delay everyone's writes.

| 2.4 times the capacity for 60 s, 24 nodes | All saved after | Slowest write | In the last quarter |
|---|---|---|---|
| One lane | 125 s | 67 s | 67 s |
| The first lane keeps 70% of its capacity | 71 s | 34 s | 25 s |
| **It keeps less as its backlog grows, and nothing from 3 s** | 69 s | 32 s | 18 s |

In the queue model of `lane_choice.rs`, 40 writers at three times the capacity wait up to 7.6 s, and then have a p99 of 0.4 to 0.8 s in five or six lanes. A sequencer that saves one batch every 0.8 s loses the writer's new batches: 0.2 s instead of 132 s in the last quarter.

## Real processes

Twelve nodes in four clusters, each pinned to one core of a shared AMD EPYC at a load average of 40 to 140, with the portable backend. `freight` ran at 50,000 rows/s for 30 s without views, alternately. The old binary was a release build, and the new one a dev build of a later commit with both changes. No run lost or duplicated a row.

| | p50 of writes | p99 | Lanes that logged a late chunk | Complaints |
|---|---|---|---|---|
| Before | 3.4, 8.4, 5.8 s | 10.1, 17.2, 14.5 s | 1 | 3, 0, 0 |
| After | 0.8, 0.8, 0.5 s | 4.0, 8.1, 5.6 s | 3, 4, 4 | 0 |

Ten unpinned nodes with the default backend, views and one rollback saved 50,000 rows/s at a p99 of 0.85 s and within 1.05 s, in one run. Its lanes were not counted, but a move needs 2 s in which every write exceeds 1 s.

## One fast writer

A writer that causes most of its lane's backlog adds lanes, and sends each batch to the one in which it has the fewest unsaved, so the old backlog drains first. At twice a simulated lane's capacity, its slowest write takes 6.6 s, and 1.5 s in the last quarter.

Doubling its lanes at each decision overshot: the new lanes take all batches until the queues are equal, and so look overloaded. At three times the capacity the model used 8 lanes. Counting the rows that the writer submits gives 5, in one step.

## Moving queued batches: not built

Any node that has a signed batch can get it saved, so a copy in another lane could duplicate rows. The old lane would first have to save a record that closes the session. The queue model tried the best case: a writer that changes lanes takes along, at no cost, its batches behind the first two chunks.

| 40 writers, lanes of 50,000 rows/s, 90 s, five seeds | Slowest write | Writes over 1.5 s | p99 from 10 s on |
|---|---|---|---|
| 75,000 rows/s, either way | 2.6 s | 2% | 0.4 s |
| 150,000 rows/s, **batches stay** | 7.8 s | 3% | 0.4 to 1.0 s |
| The same, batches move | 4.6 s | 2 to 4% | 0.4 to 1.4 s |
| 400,000 rows/s, **batches stay** | 34 s | 5 to 36% | 0.4 to 6.8 s |
| The same, batches move | 7.8 to 9 s | 11 to 35% | 2.2 to 4.6 s |

Moving shortens the slowest write. But the old lane idles while its backlog delays the new ones, and more lanes are opened, each with a tail for every query. A sequencer that saves one batch within each timeout also keeps the batches that it has.

Lane 0 can stay idle after all writers have left it, until the rate falls. [Write latency](write-latency.md) has the priorities.
