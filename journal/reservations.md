# Reserving the lanes of a load

**Problem.** A load chose its lanes by a hash of the file. Files of 2^20 rows therefore put every segment on other holders, and a query needed about 20 pieces in place of 5. The end of each longer file stayed an open segment of up to 30 units for ever. Shorter files all went through one lane, on three nodes, and then migrated.

| Option | Why not |
|---|---|
| Number a segment when it is sealed, then move it to its run | Every loaded row is written twice. Used only for streams, which move anyway |
| Writers pick the next free lane from the state | A resumed load could not find its sessions, and would duplicate rows |
| Derive the lane from the rows' days | No lane fills exactly, so the open units grow with the table |
| Reserve numbers in order of arrival | 40 writers of large files would take turns, and each run would hold 8 unrelated times: worse than before |
| **Reserve numbers, in the unfilled run that is nearest in time** | Chosen. It costs one transaction for each segment, which overlaps with encoding the next |

`crates/ledger/tests/ledger/runs.rs` reserves 320 segments for 40 writers. The ideal is 40 runs, and 1.9 runs in a window of 8 segments. The earlier figures follow from the hash.

| Segments in a file | Runs: before, after | Runs in a window: before, after |
|---|---|---|
| 1 | about 240, 52 | 7.9, 2.6 |
| 2 | about 137, 57 | 4.5, 2.8 |
| 8 | about 39, 44 | 1.9, 2.0 |

## Shared segments

Rows short of a segment fill one shared segment at a time, and the client splits a batch where it ends. One run each on 10 local nodes with the small geometry: 64 segments of 1,024 rows in time order, loaded by 40 processes. The window is 4 segments long, and the counts are means of `EXPLAIN` over 12 windows.

| Rows in a file | Units: before, after | Rows read by the time column | Rows read by a second date |
|---|---|---|---|
| 8,192 | 64, 64 | 5,035, 5,035 | 65,536, 6,400 |
| 1,536 | 84, 64 | 5,248, **10,411** | 65,536, 11,947 |
| 1,024 | 64, 64 | 5,035, 5,035 | 65,536, 6,400 |
| 195 | 64, 64 | 13,483, 6,741 | 65,536, 8,107 |

The last column's gain is that of the [day bounds](day-bounds.md).

**The loss.** The ends of files that load at the same time are far apart in time, so their shared segments prune badly: five more segments for each window in the worst case above. Several shared segments, chosen by time, would reduce that, but each stays open when loading ends. By an estimate for the default geometry, an open segment adds 100,000 rows to every wide query, and a needless full one adds a page or two of its index by day. So there is one. The variant was not built.
