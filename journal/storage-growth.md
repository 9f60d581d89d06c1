# Storage and repair with many segments

## Problem

At 36,000 small segments a node had mapped more files than `vm.max_map_count` (65,530) allows. Every object that was ever read stayed mapped, and a failed `mmap` counted as corruption. Repair listed all segments, started two downloads, and then slept for 0.5 ms per segment, so its time was quadratic: 73 hours projected for 165 MiB. A read error under a mapping was a `SIGBUS`, and the scrub ran into it again after each restart.

## Reads

| Option | Outcome |
|---|---|
| `pread` into a cache of sections | Not built. A query gathers 4,096 rows of 8 vectors from each of 50 segments. Those sections are about 800 MB, against a cache of 1% of the budget, and one `pread` per row is 1.6 million calls |
| `pread` for the first verification, then a mapping | Not built. It ends the crash loop, but a sector that fails later still kills the process |
| Bounded mappings, with a `SIGBUS` handler | Chosen. The handler maps zeros over the file and sets a flag that reads check |

Zeros cannot become a wrong answer: a proof over them fails the commitments, and a chunk built from them matches no other replica's.

Opening 850 objects (50 segments) and 8 sections of each, in CPU time, development profile, busy machine, one run each:

| Case | Time |
|---|---|
| First read, with mapping and hashing | 68 to 75 ms |
| Warm, through moka's `get` | 1.9 ms |
| Warm, through a weak pointer in the index (chosen) | 0.9 to 1.6 ms |

The cache therefore sees no hits, and evicts in order of opening. The flags of verified sections outlive an eviction.

Syncing a chunk's 15 pages concurrently took 23, 39 and 50 ms on a busy disk, against 81, 155 and 149 ms in sequence.

## Repair

A round visits the segments that a block's records, the store or a timer name. A full scan remains for a start, skipped blocks, a dropped table, a change of silent peers, and every 10 minutes.

Four processes with one thread each and 41,000 segments of 1,024 rows, on tmpfs, with a load average near 80 on 32 cores:

| Event | Result |
|---|---|
| Restart with 92,784 files | Ready within 6 s, with 245 mappings |
| One node wiped | Counted in the first `status`, at 3 s. All files back after 22 s |
| One cluster lost for good | About 30,000 copies replaced in 150 s, after the 30 s timeout. No late header |

In the simulation with 100,000 segments, a wiped node restored its 60,000 in 30 s of simulated time, and a lost node was replaced. That run takes half an hour, mostly to commit to the rows.

The real wipe took 0.44 ms of CPU per object, much of it thread wake-ups. A call for many objects would cut that, but these objects have 460 bytes, and a real block has megabytes. The lost cluster is bound by the chain, at `f + 2` records per copy. A record that names many segments would lift that. With segments of 46 MB the disk is the limit long before.

## Audits

One failed audit used to make a suspect of every segment of that peer, and 48 suspects were cleared per scan. With 36,000 segments, a restart could thus leave a node accused for hours. A failure now adds 16 segments, a silent peer costs one probe per round, and an accusation ends 3 s after the last failure. A node also hashes what it serves on every call. Before, it could serve a file that was damaged after its first read, and never notice.

The first version counted a lost cluster's segments only as reports removed the holder, so `status` showed about 100 of 30,000. A silent holder's copies now count as missing at once.

## Copies for queries

Synced copies were rejected. A coordinator in the replica set would attest them, so segments would drift from `f + 2` to `2f + 2` permanent copies. Unsynced files have temporary names, because after a restart the page cache would make them look durable.
