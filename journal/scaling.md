# Scaling to 60 machines

The hardware and the current figures are in `docs/scaling.md`. Every number is from one run, and
several changes were deployed together because a build and a restart took four minutes. Where a
change's own gain is not given, it was not measured.

## 4 machines: power loss

Nothing broke. Voucher files are not synced, so nodes discarded some after a power loss; the buyer's
next voucher covers them.

## 1,020 nodes, 8 million rows

Nothing broke. Views took 47% of the table's size just after the load, against 9% at 500 million
rows; the files of replaced blocks, which stay for 30 s, are the likely cause.

## 500 million rows: loading

1. **Congestion collapse** of the first load: see `ingest.md`.
2. **Views of transient blocks.** With views declared, the load ran at 0.9 million rows/s; after
   dropping them, at 1.9 million. Each block got views and a record for each, and was then replaced by
   its segment. Ed25519 checks alone were 15% of a machine. Blocks of a growing bulk load are now skipped.
3. **Polling for the slowest holder.** A bulk segment has exactly `f + 2` holders, so its views need
   every one. The others asked all signers ten times a second. Machines with no work left were only
   45 to 72% idle, against 85% on an idle network. Collectors now back off.
4. **Uneven placement.** Replica sets tiled the network, but the signers were a hashed rotation of
   each set: 1.2 to 3.6 GB a machine. The backfill's last tenth took a third of its time. Sets now
   start `f + 2` nodes apart and are not rotated: 2.83 to 2.98 GB.

## 500 million rows: the first collapse

All runs have 2,000 queries a minute and 50,000 rows/s, and no faults.

| Build | Missed | Published p50 | Writes p50 / p99 |
|---|---|---|---|
| Even assignment of pieces; a budget for timed hedges | 89% | miss | 71 s / 85 s |
| + the budget covers probe hedges; planning off the I/O threads, with one estimate per piece size; one wide scan per coordinator; a medium job class; queue expiry; lower priority for proofs | 58% | miss | 0.8 s / 14 s |
| + 28 coordinators that do not ingest; stream views above long proofs; a limit on each coordinator's queries; cheaper `MIN`, `MAX` and comparisons | 19% | 1.1 s | 0.4 s / 1.4 s |

- **The first collapse was a loop.** Coordinators compiled one circuit per piece, and two more for its
  estimate, on the I/O threads, which took 46% of a machine. Status probes then timed out, and each
  failed probe sent the request to one more node. In 15 s, about 500 queries became 3,932 requests,
  13,450 piece proofs and 48 final steps. Sequencers were replaced for the same reason. Queues kept
  the machines busy for 90 s after the load ended.
- **Wrong guess:** that timed hedges were the amplifier. Budgeting them alone left the collapse. A
  failure detector that overload can trigger needs the same budget.
- **Wrong guess:** that ad hoc scans would saturate all 240 cores first. The 14 stream candidates
  saturate while the rest are half idle. Even at 600 queries a minute, a quarter of the ad hoc
  queries missed. At 5,000 rows/s and the full query rate half of them still missed, so scans are a
  second limit. The suspects are the streamed runs and the limit of one wide scan per coordinator.
- **Faults make it worse.** With six candidates faulty, the other eight must all sign every chunk and
  view, so the slowest sets the pace. They also serve repair, which moved 5.9 GB.

## Checking in place of computing

Every replica computed every commitment, and every holder every index: 402 s to load and 13 minutes
to backfill. An earlier estimate said that a random linear combination would halve the cost, because
it combined the 34 vectors of a block into one vector of wide scalars at three levels. It missed two
things. All *pages* share their bases, so a whole block or index folds into 4,096 values, at one
integer multiplication a value. And the upper levels need no rows: a pairing relates them to the pages.

| Option | Verdict |
|---|---|
| One subgroup check a point | Reasoned: 40 µs x 6,000 points would be most of an index's check |
| No subgroup check | Sound for verifiers, which clear cofactors. But a holder that recomputes a lost view would get another root |
| **64 random subset sums** | Chosen: about 2 µs a point, plus 3 ms |
| Checking pages of streamed chunks too | Reasoned: a chunk's few thousand rows cost about as much to compute, and replicas would wait for the sequencer |
| Checking the indexes of blocks too | Not built. Estimated at 0.25 cores a candidate, for a round trip before each attestation |

A segment's index took 1.3 to 2.5 s to compute and 0.15 to 0.23 s to check, on one loaded machine. On
60 machines, together with even placement and joint MSMs (1.6 times by themselves), the load fell from
402 to 78 s and the backfill to 148 s. Materialized views are now about a third of the backfill.

## Spreading the stream

| Option | Verdict |
|---|---|
| Always several candidate sets | Rejected on paper. Each set adds two uncached tail pieces to every query, and with checks one set carries 50,000 rows/s in about 1.2 cores a candidate |
| **One lane, and more while it is busy** | Chosen. 400,000 rows/s spread within 15 s; before, 200,000 was not sustained |
| Candidates that change with each run, so that nothing migrates | Not built. Coordinators, audits and the writers' failover all assume stable candidates |
| Only `f + 3` candidates store a chunk | Not built. Six faulty candidates would then cause downloads on the write path |

A stream's first run now migrates like the others, if the network is large.

## 500 million rows: from 19% of timeouts to the tail

All runs have 2,000 queries a minute and 50,000 rows/s, no faults, and a timeout of 15 s. Each row
also includes prover, scheduler and answer-size changes that have their own journal pages.

| Build | Seed | Missed | All: p50 / p99 | Busy cores of 240 |
|---|---|---|---|---|
| Before | | 19% | | Candidates saturated |
| + checks, even placement, migration of first runs | 11 | 1.6% | 0.47 s / miss | 156; all machines saturate in the burst |
| + one stream lane, load probes, faster scans, resident memory, new job classes | 11 | 0.12% | 0.21 / 3.4 s | 117 |
| The same, just after a restart that left a few nodes down, with debug logs | 21 | | 18% of queries above 2 s | 161 |

The load probes' own gain was not measured; `experiments/scan_workers.patch` has a switch for that.
The logs of the last run showed what the slow *cheap* queries had waited for. Of 395:

| Last piece | Count | Cause | Change |
|---|---|---|---|
| The newest run | 161 | A migrated segment was attested before its new holders had its views, so each query scanned a million raw rows there | The attestation waits for the views |
| The tail | 129 | When a segment fills, the views of its blocks vanish. The raw scans then slowed the derivation. They also ran only on the few nodes that had signed for both the stream and the late lane | Materialized views are merged from the blocks' and run above all proofs. Any signer proves tails |
| Others | 105 | Mostly the queues of those same nodes | |

Those three changes were deployed together, with the halving of large runs, in the build of the
600 s run of `docs/scaling.md`. That run has other queries, so their gain is not established. Its
first minute, before the faults, had published queries at 0.18 s (p50) and 0.91 s (p90). The figures
marked † there are from the third row's build, but 400,000 rows/s is from the second's, whose writers
started in two lanes and not one. That may be why 500,000 rows/s took 45 s to spread.

- **Wrong guess:** that a replaced candidate costs only a download. It also began a new epoch with
  the next sequencer, which in a run with six faulty candidates was faulty too: writes stalled for
  3.3 s, 40 s after the faults. The sequencer now stays.
- **Wrong guess:** that a scan's latency is its proving. See the plot: about 1.1 s does not shrink with
  more workers.
- Parallel code in the product made the ingest simulation fail for 3 of 1,500 seeds, and only in
  parallel runs: a waiting Rayon worker stole another seed and nested two runtimes. Seeds now run on
  plain threads, and 0 to 1,999 pass.

## What to try next

| Option | Estimate |
|---|---|
| Keep a segment's blocks in the manifest until its own views are attested | Removes the remaining seconds of raw scans after every million streamed rows |
| One pairing check for all pieces at the coordinator | It spends 25 to 30 ms a piece, which is 0.4 s of a whole-table scan |
| Count a query's partial results against the coordinator's memory | Needed: coordinators reached 7.3 GB in a budget of 2.5 |
| Let writers leave a lane before its receipts arrive, when their own latency is high | A stream that starts at 500,000 rows/s would not queue for 30 s |
| Merge pieces in a tree | The only way to bound the answers and the client's time at 20 billion rows |
| Refuse a scan whose estimate exceeds what the network can prove in its timeout | Such scans now take idle cores for 30 s and then fail |
| No indexes on the blocks of fast lanes | Saves 0.5 cores a candidate, and adds 0.2 to 0.45 of raw scans. Rejected |

## Backfill with default indexes

At M the backfill took about 125 core-seconds a segment, where one computation and seven checks of each index should take about 80. Ten workers share each machine, so a computation lasts about 14 s, and the other holders waited only 10 s before they took its turn. The timeout now grows by six times the node's own slowest recent derivation.

| Two segments, four nodes on two shared cores | Indexes computed | Of those, duplicates | Core-seconds |
|---|---|---|---|
| Fixed timeout | 40 | 10 | 157 |
| Adaptive timeout | 32 | 0 | 114 |

The second build also had one more index and faster gathers, so only the duplicates are this change's own gain. At M, half of the time is in point additions, at about one for each value.

## 2,000 segments on one machine

Twelve nodes with segments of 1,024 rows and no views loaded 2,000 segments in 36 s. A validator then had 217 MiB and 66 descriptors, and a follower 120 MiB and 33. All restarted in 1.3 s. A whole-table sum took 1.2 s, with an answer of 1.8 MB. Setup L has as many nodes as M, so its connections are the same.

## Four runs of format 2

`freight` at 500 million rows, with six faulty stream candidates from second 88. Each build has several changes, which [scheduler.md](scheduler.md), [generations.md](generations.md) and [measure-indexes.md](measure-indexes.md) separate where they can.

| Commit | Seconds, seed | p99, s | Ad hoc p99 | Write p99 | Published KB | Busy cores | New |
|---|---|---|---|---|---|---|---|
| 8ea8676 | 180, 1 | 3.8 | 18 | 5.8 | 128 | 126 | |
| e50b8f0 | 180, 1 | 1.98 | 12.8 | 2.3 | 115 | 97 | Generations, indexes on measures, one run order for a machine, vote relays |
| 8f2a94e | 200, 1 | 1.78 | 7.1 | 0.9 | 88 | 93 | Spread holders, slower repair, one proof for small queries |
| 8f2a94e | 600, 201 | 2.9 | 10.7 | 1.0 | 102 | 108 | |

The short runs on the tuning seed were misleading. The last run followed the third on the same network, so up to 40 million streamed rows were in every window. Its misses gather in bursts, most densely in that of the faults and the next one, in which repair runs.

## 50,000 rows/s and queries on one machine

`bench --rows 2000000 --seed 71 --ingest-rate 50000 --query-rate 600 --no-faults` overloads 50 nodes on 32 cores, in release 0.1.0 and at e773e20. They ran alternately. Neither finished a run of 600 s within 900 s. Two runs of 60 s each had no violation:

| | 0.1.0 | e773e20 |
|---|---|---|
| Write p99, s | 41, 30 | 33, 33 |
| Query p50, s | 2.3, 1.8 | 1.6, 1.6 |
| Missed queries | 7, 9% | 18, 14% |
| Peak memory of a node, MiB | 1,663, 1,647 | 2,752, 2,764 |

The newer build misses more. It also derives default indexes and copies rows to read replicas, but the cause was not profiled.
