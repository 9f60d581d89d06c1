# Changing the members of a running network

## Problem

[The state had the membership](membership-state.md), but nothing changed it. No cheating operator could be removed, no leaked key replaced and no machine added, and each operator that disappeared brought the chain closer to stopping.

## Epochs

| Question | Chosen | Rejected, and why |
|---|---|---|
| Views in headers | Simplex's view plus that of the last boundary, so they keep increasing | Views that restart: candidates, their pruning, paths and participation all order blocks by view |
| The end of an epoch | Its last block is proposed again until it is final | Empty children, after which the next epoch has no unique start |
| Channels | One mesh, with subchannels for each later epoch, opened one epoch early | A mesh for each epoch: simpler, but every handover would wait for new connections, and lose its first proposal |
| The mesh's limit on peers | 3 to 6 spare slots, at random, and a restart of the mesh beyond them | A fixed cap: commonware preallocates for every slot |
| Validators without the last finalization | They fetch it, as any idle validator did after 700 ms | A further message to rebroadcast it |
| The start-up wait of a later epoch | Skipped by the existing test for a newer finalization, from the time of the last recovery | A second rule with the same bound |
| Epoch changes at a client | Fetched when a header names a later one, and stored | In every certificate: stateless, but each reply would grow with the network's age |
| New addresses and keys | The header names the membership's version, in no bytes until the first change | Reading it after a failed call, which failover hides |
| Epoch changes at a node | The client's file, synced before a snapshot or a vote | In the snapshot, which clients would not share |
| Seeds | A file beside the genesis file | A setting, which profiles, nodes and `status --genesis` would each need |

Two mistakes were found by reading, both about retired keys:

- Any second last header of an epoch stopped a process. A quorum of former operators could so have stopped every node. Now a node merely rejects a header that contradicts a known epoch.
- A membership was adopted from any valid header. Retired keys can sign one before their epoch's end, with any state, so one member could have planted its own keys at the highest version. Now only a header of the latest known epoch supplies a membership.

A second reader traced the handover without a finding, but did not read the mesh, relays or repair. It found the second mistake too, and these:

- A client on a forged branch never saw the conflict, since it fetched only later epochs. It now compares all epochs with a node whose header it rejects, and stores the conflict.
- A flood of transactions could fill the limit on outcomes, and so block an expulsion. Each operator now has a reserve of one action in 10 s.
- Two were fixed later: [overlapping rotations](bugs/overlapping-rotations-stop-chain.md), and [a damaged directory that was refused as foreign](bugs/damaged-directory-is-foreign.md).

## Moving assignments

The cursor only edits replica sets and candidates. Repair already copies to a replica set that lacks holders, and the ledger already releases the others.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Loads | Counted by each pass, for the next | A counter in every append, attestation, expiry and drop, which all networks would pay for |
| Order of runs | By a hash | By number: a new cluster would get only old rows, and none of the recent queries |
| Retirement | All departing members together, after two passes that found nothing, one header lifetime apart | Each by itself: a holder can disappear from a segment that still counts another draining one |
| The end of balancing | After `2f + 4` passes | When loads are even: a node that sends heartbeats and attests nothing attracts moves forever |
| Noise secrets | New coordinators attest them before former ones retire | A delay, which proves nothing about a secret that cannot be replaced |
| Generations | Nothing: their new nodes copy the shards, or derive them again | Removing them with each move |
| Disk limits | Enforced by a pass each minute | In the placement of new rows, which has no loads |

A departing candidate is replaced even by an inactive node. Otherwise no cluster can leave a network of `3f + 2` while `f` are down.

## Measurements

AMD EPYC, ifma, the optimized test profile, on a machine that other builds loaded (load average in the table).

Release 0.3.0 created 5 clusters of 2 nodes and loaded 4.5 million rows. After a rolling upgrade, cluster 4 withheld its blocks. Each cluster was then replaced in turn and its disks deleted, and cluster 4 was killed and expelled last. The benchmark sent 300 queries a minute and 5,000 rows a second, except for a minute between the last two runs.

| Run | Load average | Queries | Missed | p99, ms | Violations |
|---|---|---|---|---|---|
| Before | About 55 | 228 | 0 | 1,009 | 0 |
| First replacements | Up to about 105 | 1,195 | 0 | 2,580 | 0 |
| Last replacement, and a minute after | Not recorded | 599 | 0 | 509 | 0 |

Each is one run, and the load differs, so they do not show whether p99 stays within twice its usual value. The longest gap between headers was 4.2 s, as it was 4.1 s before: two consecutive views of the faulty leader. An answer that 0.3.0 had saved verified afterward. An admission took 30 to 66 s and a departure 18 to 45 s.

### Moves for each receiver

Up to format 5 the whole network moved one run at a time, at 64 MiB/s. Admitting a cluster at 30 billion rows would take 87 minutes. The ledger now limits the pending moves of each receiving node, so all nodes of a new cluster copy at once.

The example `admission_time` of `tallyhouse-ledger` runs the real ledger with 1,000 nodes and 28,610 segments, and models only the copies: 60 MB each, over links of 91 MB/s. The new cluster has its 3,367 segments after 244 s, where its links need 222 s. The moves that even out the other clusters end after 918 s.

## Not built

- **A change of `f`.** It needs wider lanes and replica sets before the new value is published, and `Failover` and the scheduler read it once.
- **Checkpoints**, and their limit on retired keys in 30 days. A quorum of any past epoch can deceive a client that starts from the genesis file.
- Stream lanes keep their candidates when the network grows.
- An expelled sequencer still receives writers' batches until the cursor reaches its table, at 512 lanes and segments a block.
