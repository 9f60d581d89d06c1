# After many added columns, a stream's chunk exceeds the block size

**Found by** independent testers of limits and of the write path (models).

**How it shows.** A pipe is open while its table gets 255 `DECIMAL(38, 2)` columns, and then sends 61,000 rows. It times out, and so do other keys' `INSERT`s for 5 to 6 minutes. Only the debug log says `record bytes would be 2440628, expected at most 2097152`. Each rerun of a feed renews the blocked batch.

**Cause.** `ChunkCapacity` weighs a batch by the vectors that it was packed with, but the chunk's header has a commitment to each current vector of each unit. Nothing compares the header with `MAX_BLOCK_BYTES`, and each sequencer retries the permanent rejection.

**Open.** It takes about 2,600 vectors. A writer that starts after the `ALTER TABLE` is not affected.

**Test.** `test_stream_continues_after_many_added_columns` in `tests/test_known_issues_statements.py`. It depends on the rows forming one batch.
