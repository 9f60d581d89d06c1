# Telling a failed sequencer from a busy one

## Problem

Fixed timeouts were wrong in both directions. A load uses one lane per segment, and each lane waited anew: 40 s for a silent replica, 24 s for a silent sequencer, 60 s for a withheld certificate. Those waits also shrank the load's window. On a saturated machine, a stream's 2 s expired again and again, and each rotation discarded up to 16 chunks.

`crates/client/tests/recovery.rs` reproduces both in simulated time:

| Case | Before | After | Changes that act on it |
|---|---|---|---|
| 24 segments beside a silent cluster | 658 s | 6.8 s | Probes; lanes share silent peers; a rotation does not shrink the window |
| 24 segments, two withholding nodes, `f = 2` | 272 s | 10.4 s | 4 s for a signed chunk; lanes share replaced sequencers |
| A 60 s stream, every job delayed by up to 3 s | 16 rotations, slowest write 64 s | None, 15 s | See below |
| The sequencer dies after accepting the only batch | 1.4 s | 0.8 s | The writer's probe |

The changes within a row were not measured apart. With real processes, 12 segments beside a partitioned cluster took 254 s before and 7 s after.

## Why saturated lanes rotated

- The sequencer's own complaint ends an epoch. With a full pipeline it is idle, so its clock ran at full speed while its replicas worked. It now waits eight times longer.
- A forward that took 2 s was an immediate complaint, although the sequencer only queued it for a check.
- Complaints lived for 50 blocks, so those about unrelated moments added up. They now live for 12.
- Each saved chunk undid a step of the backoff. Timeouts now include four times the node's own build time.
- A chunk synced its pages in sequence, so larger chunks did not cost less per row.

A first version let the writer's probe time out after 1 s, and counted the shorter resend delay from the start of the upload. On a slow uplink both would have sent megabytes to every candidate. The probe now allows for the transfer, and the delay starts at the sequencer's acceptance. Without that delay, two censoring nodes cost 22 s instead of 12 s.

## The write p99 of 1.6 s after a rollback

The first guess was the writer's 1 s resend interval. It was wrong: in `bench` the candidates complain within 10 ms of each other, and most runs have a maximum near 0.9 s with either version. The history of a slow run showed the chain stopping for 2.0 s, three seconds after the kill, just after the validator had started to vote again.

It had led a view before its mesh was complete. Validators that got the proposal voted for it, the others voted to skip the view, and neither side had a quorum until the view timeout. A joining validator now declines to propose for 2 s, and until it has heard from a quorum.

| Version | Restarts of one of 10 validators with a gap of 2 s |
|---|---|
| Before | 2 of 60 |
| Waiting only for a quorum | 1 of 60 |
| Also waiting for 2 s | 0 of 148. The longest gap was 1.3 s |

With the validator cut off from five peers, 3 of 3 restarts had such a gap before, and 1 of 3 with the wait for a quorum. The machine was saturated throughout, and these counts are small.

A view timeout of 1 s would halve every such split, including that of a leader that dies while it broadcasts. It was not tried, because slow disks already reach the present timeout.

## The write p99 of 4.5 s at setup M

With six faulty candidates, writes took 0.3 s at the median, except for 20 s that began with the repair of the killed cluster. Then they took 4 to 5 s, with no rotation and no late header. **Wrong guess:** that default indexes or proofs starved the replicas; the machines were busier during bursts in which writes took 1 s.

A replica signs a lane's chunks in sequence, with two syncs each, and the sequencer proposed one every 100 ms whatever the quorum's speed. Once a needed replica takes longer than that, 16 chunks queue, and each write waits for all of them. That run logged no times of chunks, so this cause is inferred. `a_slow_replica_in_the_quorum_builds_no_queue_of_chunks` models a replica that takes 240 ms.

| Change | Gain |
|---|---|
| At most two chunks without a certificate, and one every 190 ms | The slowest simulated write falls from 4.8 to 1.2 s. The interval also halves the syncs, blindings and records of a stream. The two were not measured apart |
| Repair pauses while rows are streamed, longer the slower its downloads are | Its window could not fall below two downloads for each of five nodes on a machine. The simulation has no shared link or disk, so it shows only the cost: repair on a congested machine takes two to six times as long |
| Chunks that complete no block are computed on one thread | An idle Rayon thread yields 33 times before it sleeps, and counts as available meanwhile. Beside four busy threads on a core, that took 130 ms. At M the ingest threads waited 7 s for each second that they ran. The gain was not measured |
| A time slice of 0.5 ms for I/O threads | Not built: beside busy threads, the mean delay of a wake-up stayed at 0.3 ms |

With those three, one 180 s run at M had a p99 of 2.3 s, against 5.8 s before, and the slow writes still fell in the repair. The new log line showed syncs of 12 to 136 ms, so **the disk was a wrong guess**. The sequencer, on a slow machine without an idle core, took 0.7 to 1.3 s to commit to each block, and the replicas 0.3 to 0.6 s more. Repair still brought such a machine 1.4 GB, at the priority of I/O.

| Change | Gain |
|---|---|
| Repair pauses 20 times its latency while the chain shows late chunks | Not measured by itself. It lengthens a repair, so segments that have lost half their copies are exempt |
| Urgent views run at a nice value of 5 and not 2, and their exchange's timeout adapts too | Not measured by itself. Views took three times the CPU time of chunks on those machines |
| Rayon without yields, by a preloaded `sched_yield` that only spins | Failed: two networks side by side on a saturated machine had a p99 of 3.4 s without yields and 2.3 s with them |
| Committing to a block's rows as they arrive | Not built. It would take most of the sequencer's time off the chunk that completes the block, at the cost of smaller MSMs |
