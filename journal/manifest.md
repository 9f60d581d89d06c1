# A manifest that follows what the query reads

## Problem

One week of the stream is 30,000 segments. An answer, a block and a background pass should cost about the
same there as at 2,000.

Figures are from a shared Zen 5 virtual machine with the backend `ifma`, at load averages of 40 to 400 on
32 cores, one run each. Bytes are exact, and times are only indications. The network has four nodes with
two threads each, and segments of 1,024 rows. The table is `(port, day, dwell)` with 40 ports (Zipf), seven
days, one index and one materialized view by port and day. `freight` would need 30 GB of small files at
this count.

## The tree

The manifest was ordered by last day, lane and row. A subtree is pruned if the hull of its numbers is
merged, so each lane that had an unmerged segment paid for its own path, in every opened column.

| Option | Verdict |
|---|---|
| **Numbered segments by number, the others by day** | Chosen. An aligned interval is one subtree. Earlier formats have no numbers, so nothing is migrated |
| Remove merged segments from the tree (reasoned) | Each view has its own generations, and a lost one falls back to the segments |
| One commitment for a run (reasoned) | An opening combines each unit's commitment with its own coefficient. A raw scan therefore needs 48 bytes for each segment and vector |

Numbers follow days only roughly, so replication and expiry use a second map, by day.

## Each change

| Change | Its own gain |
|---|---|
| Order by number | With 16 interleaved lanes, 2,048 merged segments add under 32 bytes to the manifest of 8. After a load in day order it gains nothing, since the two orders agree |
| Columns meet in a binary tree | An unread vector took 34 bytes. Now 992 of them take under 200 together. With the order by number, the manifest of a query over the view fell from 1,670 to 872 bytes |
| No cached column digests in subtrees of under 8 numbered segments | 2,909 bytes of memory for a segment of 35 vectors, against 5,802, without views and holders. A change hashes up to 13 nodes of each column again, so the open units keep their digests |
| One entry for each generation | An answer that read one run proved the index's whole list: about 80 KB for 940 runs (computed). It now has a path of about ten digests. One that reads all six generations of a view grew by 126 bytes |
| A sample describes 64 numbered segments | `LIMIT 10` described every unit: 5,533 bytes for 200 segments, and now 3,304. Fewer would do, but a small table's sample would change when it is numbered |
| The tracker compares two states by pointer | It visits the changed lanes in each block, and no longer copies and sorts up to 4,113. Not timed |
| Admission stops at the first unit that the coordinator may not fetch | It listed and sorted all units before a buyer's first claim. Not timed |

## Vectors that a unit lacks

A vector's digest is zero in a subtree without it, and two zeros join to zero. Adding a column therefore
hashes nothing again, also for units of earlier formats, and one pruned node proves the absence for any
number of units. The rule does not apply to the content column, whose digests the replicas choose.

A flag in each unit's description was the alternative. It would have needed a migration, and a byte for
each unit.

## At 2,000 segments

Before is a release build of `c94c5b8`. After is a development build that also has run indexes.

| | Before | After |
|---|---|---|
| Average by port from the view: bytes; core-ms of the nodes | 16,823; 15 | 16,151; 19 |
| Whole-table scan in 33 pieces: bytes, and those of its manifest | 1,424,671; 458,880 | 1,424,294; 458,503 |
| Its client process, core-ms | 210 | 340 |

The guess that the manifest made these answers large was wrong. Merged segments were already pruned after
an ordered load, and a scan's manifest is mostly the commitments that it reads.

## At 30,000 segments

**No query was measured there**, since neither build finished merging in the time available.

`c94c5b8` loaded 28,000 more segments in 835 s, and had merged 13,048 when it was stopped. The later build
was stopped during the load.

| Found with `c94c5b8` | State |
|---|---|
| Listing the pending merges took 60% of a node's CPU time, and merging 3% | Run indexes brought an early exit, and a pause of nine times each pass. Not measured again |
| A node had 1.7 to 2.1 GB resident, and 1.15 GB after a restart, against 0.36 GB at 2,000. Its pool accounted for 0.13 GB | Open. The state's estimate is 0.11 GB. Plans of pending merges and the indexes of files are suspects, but no heap profile was taken |
| `SHOW VIEWS` and `EXPLAIN` read every unit: 0.4 core-s at the client, against 0.1 | Open |
| `status` took 0.2 s | |

## Still linear

- A pass of the compactor visits every run and index of a table that the node holds or coordinates.
- A query sorts the generations of its usable views, which is one for each run and index.
- A snapshot, every 2,048 blocks, writes the whole state and builds the manifest again to check it.
- The manifests of the extremes of times, and of a sample under a retention period, describe every unit
  that no generation replaces. A result with long texts plans jobs for all units.
- A generation has at most 4,096 segments, so 30,000 have ten, where 2,000 have six.
