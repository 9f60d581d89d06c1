# New values of a dropped dimension reached the public dictionary

**Found by** an independent tester of mutations and the lifecycle (a model).

**How it showed.** After `DROP COLUMN email`, a file with the earlier header put its addresses into every validator's log, and was refused at the dictionary's limit.

**Cause.** Writers sent and registered the values of dropped columns, and left it to the replicas to clear them.

**Fix.** The encoder clears every column that it knows to be dropped, when it packs a batch and again before it signs it. A registration first reads the table if the last read is over a second old. A rule of the ledger would not help, since a rejected transaction is in its block too. A load's id still covers the valid values, so earlier loads are recognized.

**Cost.** A resumed load no longer has the bytes of its saved batches. On a table with a dropped column it compares only their row counts.

**A running load** kept sending the values, because it packs up to 2 GiB ahead and never read its table again. It now reads the table's definition once a second, and clears a batch when the congestion window admits it. Feeds of files and keyed loads do so when they pack a batch. That costs one look-up a second.

**The last second.** Batches that were signed up to a second after the statement had returned still had the values. `DROP COLUMN` now waits for that second and for `max_clock_skew_ms`, so it takes 2 s longer. A barrier before each batch, or a lease on the header's timestamp, would not depend on a node's lag, but would delay every write on a slow network. Pipes, `consume` and `INSERT` already use a barrier.

**Open.** Batches that are already packed or signed, other than the waiting ones of a file, still reach the replicas, which clear them. So do those of a load that reads from a node over a second behind, and those of a Rust `TableWriter` that neither registers a value nor calls `read_current_definition`. A look-up in each of its writes would keep it from buffering during an outage. `an_open_writer_without_new_values_stops_sending_a_dropped_column` is expected to fail.

**Test.** `test_no_node_gets_a_value_of_a_dropped_dimension` in `tests/test_column_changes.py`. Three tests in `crates/client/tests/statements/column_changes.rs`. One in `crates/client/src/write/draft.rs`.
