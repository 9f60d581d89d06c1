# Scans with many groups

This is a diagnosis. **None of the changes below is built.**

## Problem

The three timeouts at setup L were whole-table scans by port and origin. One had no MIN or MAX. The 78 coordinations that
were answered after over 2 s spent 77% of their time in the stage `pieces`, which includes merges, and 14% in the final step.

## Causes

The local figures are from one run of eb8cf785: a mean and a MIN by port and origin over 52 million rows without indexes,
on 8 nodes of 1 GiB with `--page-bits 11`, on a loaded Xeon with `ifma`. It took 20.8 s.

| Cause | Evidence | Proposed change |
|---|---|---|
| After 9 s workers refuse the header, and `list_workers` returns only the coordinator | Locally one node proved all 67 merges and ranges, in 8.5 s. At L, three of the slowest coordinations proved all their 18, 21 and 29. Among the twelve slowest, 120 attempts failed for the header's age, and about 22 otherwise | Let jobs over partial tables outlive the header, with the grant checked at the latest state |
| Over 64 pieces need a level of merges, which starts after the last piece. Memory sizes a merge, not time | The slowest plans at L had 119 to 199 pieces | Merge early arrivals in small batches, on distinct clusters |
| The memory estimate of a range assumes that no two pieces share a key | Locally 48 ranges reserved 225 to 363 MiB each, for about 0.1 core-seconds. Their actual memory was not measured | Pass the number of distinct keys as `max_group_count` |
| Extremes of many groups cost up to three times a sum | See below | Narrower codes and fewer cells |

## Costs

`time_scans --no-indexes` with one equality, in thread CPU time, one run of a development build on that Xeon. A piece has 2^22
rows. The final step has 16 ranges over 32 pieces of 2^20 rows.

| Keys | Piece, ns a row: sums; with an extreme | Of that, commitments | Final step, ms |
|---|---|---|---|
| Port, firm | 220; 539 | 5; 125 | 487; 1,494 |
| Port, commodity | 220; 668 | 10; 250 | 543; 2,095 |
| Port, origin | 239; 657 | 17; 214 | 1,018; 2,636 |

At those rates, 2 billion rows on 1,200 idle cores take 0.4 s for sums and 1.1 s with an extreme, before any merge.

Four slow answers at L had 23 to 25 MB before compression and the removal of known pieces. Results took 8.6 to 10.8 MB, covers
0.7 to 1.8, and proofs nearly all the rest. So no change to the proofs brings them to 1.5 MB.
