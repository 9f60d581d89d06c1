# Ingest: content-addressed units, one recovery path, and congestion control

## Problem

50,000 rows/s must be saved within 1.5 s, and 2 billion rows x 8 replicas must fit on small disks. A replica's signature must mean that it really holds the rows, through crashes, forks and repair. Provers need any unit of the last minute in microseconds.

All timings are from a 32-core machine that other builds kept at a load average of 50 to 400, in the dev profile (cryptography and storage at opt-level 3). CPU times are usable. Wall times are upper bounds.

## Storage

| Option | Verdict |
|---|---|
| A log of chunks, compacted into segment files | Reasoned, not built. Writes bulk rows twice, needs replay, and truncates files under mappings when a fork loses |
| Page deltas in a log, with old page lengths as prefixes in memory | Reasoned, not built. The least I/O, but three representations of a page |
| **One immutable file per unit version, named by a digest in the signed state** | Chosen |

The digest is what made the rest small. Replicas compute identical objects, so `f + 2` signatures certify the bytes, hints and writers included. Catch-up, repair, migration and audits then need a hash (about 0.01 us per row) and no MSM (9 us). Forks cannot collide. Recovery is a directory listing, and each object's `(epoch, end_row)` says whether a later block could still need it, so no record of what was signed has to survive a restart.

The price: every chunk rewrites its lane's partial page, about 80 KB on average at up to 10 chunks per second, and replaced pages stay for 70 s. That is computed to be 1 MB/s and 100 MB per active lane, on top of the rows.

Packing, on 13 columns and 34 vectors, takes 38.6 bytes per row, of which hints and headers are 1.0. Plain arrays would take about 95 by the layout's widths, 32 of them for one 11-character text. The cost is decoding on read, per block of 65,536 values: 0.2 us for a plain array (in place), 1 us for a constant, 17 us for 1-byte offsets, 87 us for a bitmap, and 420 to 490 us for wider offsets (identifiers only). A hint takes 5 us per block.

Writers send this packed form too, so dictionary look-ups (0.6 us per row) happen once, on the client. Replicas validate it in 0.2 us per row.

## Commitment cost

Building a block took 9.9 us per row, nearly all of it MSMs at three levels. The roofline is 70 ns per point addition: about 45 non-zero windows x 3 levels = 9.5 us. So only fewer additions help.

- **Nearly constant vectors** (validity bits, the day) are now committed as `c * ones + sparse rest`, with one shared commitment to ones. Alternating runs, old and new: 9.90 and 7.10, 9.87 and 9.09, 9.91 and 8.03 us per row.
- **Replicas check the sequencer's commitments to a block** with a random linear combination. It was first estimated at half the cost of computing them, and left out. The estimate combined the vectors but not the pages; see [scaling](scaling.md#checking-in-place-of-computing).
- **Not built: stream chunks to `f + 3` candidates in place of `2f + 2`.** It would save a third of the streaming CPU at `f = 6`, and cost a download whenever two replicas fail.

## Protocol

- Proposals that complete no block carry no commitments, so the sequencer and the replicas compute at the same time.
- Replicas may sign forks. The ledger picks one, and both are stored until then. This removed all persistent voting state.
- Every stall (censorship, a withheld certificate, a revoked grant, a restarted sequencer) has one cure: a new epoch.
- A replica never computes a chunk that is already saved. Downloading its result is cheaper.
- A session's nonce names its lane. Otherwise a writer could use one session in two lanes and invalidate a certified chunk.
- Resumable loads first had session expiries rounded to a time window. A load that crashed at a window's edge could then be saved twice, so their sessions now never expire.

## What went wrong

1. **Rotation under overload.** At a load average of 400, a 10-second stream at 50,000 rows/s went through 15 epochs, took 48 s to drain, and cost 42 us per row per replica, against 21 without rotations: each epoch discarded finished chunks. The timeouts now slow down while the replica itself is busy.
2. **Congestion collapse of bulk loads.** 60 loaders on 60 four-core machines saved 5.7 million rows in 100 s while each machine sent 4.4 GB. By estimate a chunk queued for 10 s or more behind 64 lanes per machine, which was the timeout. Timeouts then added replicas, resends to all 14 candidates, forwarding and rotations. The wrong guess was that bounded queues are backpressure: they bound memory, not latency. A load now has a latency-driven window, the timeouts are five times its target or more, and an overloaded replica is waited for and not replaced.
3. **One lane per segment made one proof piece per segment.** A load needs a lane per segment to work in parallel with bounded buffers, but queries need runs. Groups of 8 lanes now share their replicas and signers, and are proved as one piece.
4. **Repair stopped after the second round of destroyed clusters** (simulation seed 1, with 8 clusters and `f = 2`). Only 2 live nodes were left in a replica set, so no report reached `f + 1`, and the ledger replaced dead candidates by other dead ones. Other clusters now second reports, and replacements prefer nodes that are not lost.

## Simulation

A sans-I/O state machine was the plan. Tokio's paused clock runs the shipping async code instead, with three substitutions: inline work, seeded entropy and a seeded reference string. Tokio's `watch` wakes subscribers in random order, so each node has one subscriber, which notifies the others in FIFO order. A seed takes 0.25 s of CPU.

Three planted bugs tested the tests. A missing directory sync failed 14 of 16 seeds. Deleting undecided chunks passed 64 seeds and failed one scenario. Deleting a segment before its new holders are final passed everything, because migration always beat the 70-second delay; the migration scenario now blocks the new replicas first, and fails on it.

Seeds 0 to 9,999 pass.
