# Source marks

## Problem

A Kafka partition's position was that of its last row. It did not identify the topic, did not exist before the first
row, and did not pass tombstones or markers. Testers showed skipped messages and false errors for each.

## Options

They were compared by argument.

| Option | Objection |
|---|---|
| More fields in the position | Its 112 bytes are full in the worst case, and it still changes only with a row |
| Batches without rows | Chunks, lanes and receipts all assume a row |
| A file in `state_dir`, or a consumer group | A feed resumes on any machine, and needs no group. The file is the fallback in format 4 |
| A transaction that changes a lane's position | It could invalidate a certified chunk of all writers |
| A transaction that changes a session which can have no batches | Chosen: `SaveSourceMark`, in format 5 |

Such a session needs no new entry, and has the quota, proofs and clean-up of the others.

## Design

A mark has the topic's id, the number of partitions, an offset before which nothing is unsaved, and a range of offsets
without rows. The range applies only once the position has reached it. A mark is thus true whatever becomes of the rows
in flight, and needs no order with batches. Processes replace a mark by compare-and-swap, and merge on a conflict.

Offsets without rows come from librdkafka's position, which passes markers, and never from the broker's end offset, which
may lie beyond an open transaction.

In format 4 the marks are cells in the `state_dir`, which the first save in format 5 copies to the ledger. A run without
any mark compares only the last saved message, and expects a partition without rows to start at 0 if the feed has a row.
