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
