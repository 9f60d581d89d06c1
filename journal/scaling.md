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
4. **Uneven placement, not fixed.** Replica sets tile the network, but the signers are a hashed
   rotation of each set: 1.2 to 3.6 GB a machine. The backfill's last tenth took a third of its time.
   Rotating by `(first node + (f + 2) x round) mod (2f + 2)` should be even. It changes the order of
   candidates in existing networks, so it was left for a new format.

## 500 million rows: queries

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

## What to try next

| Option | Estimate |
|---|---|
| Stream lanes on separate replica sets | Three sets cut ingest and views from 2.3 to 0.8 cores a node, for two more tail pieces a query |
| Migrate a lane's first run, like later ones | Takes 16 million rows that every query reads off the candidates |
| Derive a segment's views only on its final replica set | Halves the candidates' view work |
| No indexes on the blocks of fast lanes | Saves 0.55 cores a candidate, and adds 0.2 to 0.45 of raw scans. Rejected |
| One pairing check for all pieces of a query | The client takes 3 ms a piece, and the coordinator 12 |
| Omit pieces that the client has cached | Published answers are 160 KB at the median |
