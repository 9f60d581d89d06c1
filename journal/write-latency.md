# The slowest writes of a stream

CPU times are from one thread of a shared Zen 5 machine with `avx2`.

## A paused sequencer

Writes took up to 2.7 s beside a paused cluster, and 3.9 s on sixty machines. The other candidates hear of waiting batches only when a writer resends them, after 1 s. They then waited 350 ms for a stall and four blocks for a probe. A killed process was never the problem, since it refuses connections.

| Slowest write in simulated time, over eight moments of the pause | One paused sequencer | Two in a row |
|---|---|---|
| Before | 2.85 s | 4.25 s |
| Probing when proposals stop, and at once in a new epoch | 1.6 s | 2.6 s |
| **Also a probe timeout of three blocks, not four** | 1.4 s | 2.2 s |

Real processes gain less, and **still exceed 1.5 s**. These are release builds, run alternately at a load average of 100 to 300, with 5,000 rows/s for 16 s and the sequencer's cluster paused for 8 s. No row was lost.

| Slowest write | Before | After |
|---|---|---|
| 4 clusters | 3.6, 3.3, 3.5 s | 2.5, 2.5, 2.3 s |
| 10 clusters | 2.5, 3.5, 3.1 s | 2.5, 2.1, 2.3 s |

In one log the complaints came 1.4 s after the pause. Probes count blocks, which the paused validator also delays whenever it leads. The new epoch and the next chunk then each wait for a block.

The probe's lower bound is now 450 ms plus three measured round trips, in place of 700 ms. Two blocks were not tried: that is close to the stalls of a busy virtual machine. A sequencer that pauses after 10 s without rows is still found only by the resend.

## The chunk that completes a block

With nodes pinned to two busy cores, the last late chunks in the log had 1 s of computation and no queueing. A block is committed to twice more when it fills, by the sequencer alone, while the replicas and all later chunks wait. Commitments add up, so the sequencer now computes those of every four or more full pages in advance. The result is keyed by the pages' digests, so a discarded chunk cannot make it wrong.

| 32 vectors, chunks of 10,000 rows, CPU ms | Before | After |
|---|---|---|
| Any other chunk | 34 to 44 | The same |
| The completing chunk at the sequencer | 313 to 379 | 66 to 108 |
| Steps in advance | | 267 to 368 |

The sequencer's total for a block rises by about 15%, since shorter runs have narrower windows.

## Checking pages

In a second run, a replica took 37 to 56 ms for such a chunk when it computed the pages, and 16 to 26 ms when it checked them. Most of the check is one MSM of a page of field elements, whatever the chunk's size. The replica must first wait for the sequencer's computation and sync, so checking adds latency on idle machines. It is therefore used from 2^19 digits on, about 11,000 rows of `freight`: for faster streams, and whenever a backlog enlarges the chunks. The added latency was not measured.

## Priorities

| Option | Verdict |
|---|---|
| **Queries at nice 5, not 3, and urgent views at 9, not 5** | Chosen. Four threads of each weigh 1,888 against 1,024 for each ingest thread, where they weighed 3,444. Not timed |
| Queries at 10, scans at 15, all views at 19 | Four nodes on two cores each, 50,000 rows/s and 2,000 queries a minute: the p99 of writes fell from 2.5 to 1.2 s, in one run each at a load average of 50. Rejected, because any other busy program would then starve queries |
| `SCHED_IDLE` for views | Not tried again: it [stops a thread while it holds a lock](scheduler.md) |
| A machine-wide lock that pauses other work during a chunk | Rejected on paper. It idles 31 of 32 cores for a serial job, and a paused holder would stop every node |

Nice values act across processes of one session and cgroup, which is how `control.sh` and `localnet` start the nodes of a machine. A node that is started separately gets an equal share whatever its threads do.

The waiting time of ingest threads overstates the delay of chunks: one node's serial threads ran for 3.8 s and waited for 88 s in a stream of 30 s. The likely cause is that idle Rayon and `crossbeam` threads yield in a loop, which counts as waiting. The serial threads now block on a standard channel. That gain was not measured.

## Sixty machines

Four Zen 5 cores each, `avx2`, 40 ms round trips, six faulty candidates, 50,000 rows/s and 2,000 queries a minute for 150 s. There is one run of each version. The second also has the [changes to views](view-derivation.md) and to queries, and only the first had a paused sequencer.

| | Before | After |
|---|---|---|
| Writes: p50, p90, p99 and maximum | 0.63, 0.95, 2.60, 3.97 s | 0.58, 0.76, 1.50, 2.69 s |
| Ingest threads: running; waiting | 638; 495 s | 399; 177 s |
| Threads of views: running | 2,459 s | 1,176 s |
| Views in the backlog; incomplete segments, at the end | 1,585; 153 | 81; 0 |

All writes over 1.5 s were in the 10 s in which the faults began. The killed sequencers drew complaints within about a second, and the rest of that delay has not been explained.
