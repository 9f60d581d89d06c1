# Indexes over runs, and merges on all nodes

## Problem

Each segment had its own indexes, so covers grew with the table. An ad hoc query with a threshold had 6.7 KB
of covers a segment: 13 MB over 2,000 segments. Merged generations used one node of each coordinating
cluster, 28 of 300. Options marked *reasoned* were not built.

## Design

| Option | Verdict |
|---|---|
| Merge every index (reasoned) | 16 indexes at 35 bytes a row and two copies are three times the table |
| A whole run as one unit (reasoned) | No directory, but one node would prove up to 32 million rows |
| Placement numbers as segment numbers (reasoned) | A parallel load opens runs in any order of days, so no window would prune a merged generation |
| **A generation whose shards store row lists** | Chosen. The record, the verifier's coverage, signatures, copies and repair are those of merges |

- A shard is also committed as one segment. Otherwise a wide range would still open 16 blocks of each.
- Runs have 8, then 16, then 32 segments. With 32 from the start, 48 segments would lie on six nodes.
- Sorting a run at once takes about 2 GB. One pass assigns each row to one of 256 sampled buckets, and a
  shard sorts only its own.
- A run has exactly `f + 2` holders, so one liar would block it. The next replica copies the rows and signs.
- Coordinators keep only the separators between blocks, in files, and estimate pages from them.
- The audit fingerprints a segment from its own commitments, since it has no index.

## Measured

`time_scans --rows 16777216 --query-count 12 --seed 41`, with and without `--one-run`: 16 segments of `freight`
and its four measure indexes. One run each of a development build, in CPU time, on an overloaded AMD EPYC
(Zen 5) with the `avx2` backend.

| | Each segment | One run | One run, with bounds |
|---|---|---|---|
| Covers, KB: mean; maximum | 108; 222 | 19; 25 | 10.5; 24 |
| Proving, ns a table row | 161 | 264 | 219 |
| Computing an index of 2^20 rows, core-seconds | 5.2 | 7.6 | |
| Checking it; partitioning, on every holder | | 0.37; 0.12 | |
| Its file, MB | | 2.1 | |

**Wrong guess:** that a segment part needs no key range. A piece is verified without its generation's cover,
so the threshold was compared in every row. The root of such a shard now commits to prefixes of its first and
last keys, which are truncated and audited like separators.

On 60 machines of 4 cores with 150 million rows, deriving took about 40,000 core-seconds. Most of it ended 280 s
after the load, against 218 s before, but one replica set took 420 s. A run is derived only by its own replicas,
and each of `f + 2` must compute or check all its shards: 480 for 32 segments and 15 indexes. Its
machines then used only 1.2 of 4 cores. By reading, a shard reserves 224 MiB where a budget of 2,560 MiB gives
merges 205, so each node derived one at a time, with its sort and its downloads in series. No log confirms
that. At 2 billion rows a node has two or three such runs: 14 to 21 minutes at that rate, besides the load.

A load in time order made each segment one of the 32 replicated ones for a while, and so derived the indexes
that runs then replaced. They are now deferred once more segments await their numbers than are replicated.

## Gathering

Each shard read every block of its run, in ranges of 8 to 16 rows. All shards of a piece are now gathered in
one pass, from unpacked tiles of eight blocks, and the proof's threads load their row lists. These were not timed
separately. Figures are thread CPU ns a table row for the queries above, from a development build on a loaded Zen 5,
in one process each and as the best of two or three proofs.

| | Each segment | One run, before | One run, now |
|---|---|---|---|
| `ifma`: outside the proof; total | 11.5; 94 | 21.9; 94 | 12.8; 81 |
| `avx2`, seven queries: outside the proof; total | | 27.6; 126 | 17.4; 120 |

So only the gathering was slower, and the rest of the first 36% was the machine's load. A table-driven decoder of
the row lists gained nothing, and was removed.

## Merges on all nodes

None of these changes was timed by itself.

| Change | Reason |
|---|---|
| Up to six nodes of each cluster merge | 140 in place of 28 at 60 clusters of five. The candidates still take no part |
| A small merge has its own nodes | Every merge of one shard went to the same eight |
| Inventories are sent as changes, at most 100 a second to a node | Each signed shard sent the whole report to every peer |
| A node stands in only after a time without any new signature | Idle nodes repeated the work of busy ones |
| Directories of over 256 shards keep coarse separators | A merged index of 30,000 segments would take 120 MB |
| Generations of up to 4,096 segments | 30,000 segments have 11 in place of 32, and 2,000 have 6 |

## Not done

- No network had 2,000 segments. Scaling the table above, 63 to 120 runs have 0.7 to 1.3 MB of covers for a
  threshold, and 37 pieces add 2 MB. So 1.5 MB needs fewer pieces and longer runs.
- The openings of an index decompress 256 points for each vector of a shard, which is about 4% of a scan.
- Bursts of merges of a merged index precede all runs.
