# New values of a dropped dimension reached the public dictionary

**Found by** an independent tester of mutations and the lifecycle (a model).

**How it showed.** After `DROP COLUMN email`, a file with the earlier header put its addresses into every validator's log, and was refused at the dictionary's limit.

**Cause.** Writers sent and registered the values of dropped columns, and left it to the replicas to clear them.

**Fix.** The encoder clears every column that it knows to be dropped, when it packs a batch and again before it signs it. A registration first reads the table if the last read is over a second old. A rule of the ledger would not help, since a rejected transaction is in its block too. A load's id still covers the valid values, so earlier loads are recognized.

**Cost.** A resumed load no longer has the bytes of its saved batches. On a table with a dropped column it compares only their row counts.

**A running load** kept sending the values, because it packs up to 2 GiB ahead and never read its table again. It now reads the table's definition once a second, and clears a batch when the congestion window admits it. Feeds of files and keyed loads do so when they pack a batch. That costs one look-up a second.

**The last second.** Batches that were signed up to a second after the statement had returned still had the values. `DROP COLUMN` now waits for that second and for `max_clock_skew_ms`, so it takes 2 s longer. A barrier before each batch, or a lease on the header's timestamp, would not depend on a node's lag, but would delay every write on a slow network. Pipes, `consume` and `INSERT` already use a barrier.

**Streams.** A `TableWriter` that registered no value never read its table again, and no stream cleared the up to 64 MiB that it had queued. A look-up in each write would keep it from buffering during an outage, so its sessions now do what a load's do, just before they sign a batch. A steady stream reads ahead in the background, twice a second, and a session's first look-up overlaps its read of the lane. Any other batch after a pause of a second waits one round trip. The statement's deadline used to shorten the wait of `DROP COLUMN` silently; now the statement can end 2 s after its timeout.

**A wrong guess.** Without that overlap, `writers_spread_over_slow_lanes_and_return_when_the_rate_falls` failed, at 21 s against its limit of 20. The cause was not the look-up each second: its latency is chaotic, and ranged from 5 to 24 s over six seeds before this change, and from 5 to 21 s with it.

**Signed and queued batches** kept their values until format 6, which [voids and packs them again](../batch-preconditions.md).

**Open.** A writer that reads from a node over a second behind learns of the drop later.

**Test.** `test_no_node_gets_a_value_of_a_dropped_dimension` in `tests/test_column_changes.py`. Five tests in `crates/client/tests/statements/column_changes.rs`, and `a_resent_batch_has_no_value_of_a_dropped_column` there. One in `crates/client/src/write/draft.rs`.
