# Wide inserts take a node past its memory budget

**Found by** an independent tester of the write path (a model).

**How it shows.** Eight pipes write 16,384 rows each into four tables of 256 `TEXT` columns. Nodes with a budget of 512 MiB peak at 705 MiB of anonymous memory. Six pipes into one table peaked at 389.

**Cause.** By reading, a lane reserves a batch's packed size, but a replica unpacks up to 128 MiB for each chunk, on four threads.

**Open.** [An earlier fix](bug-wide-block-exceeds-budget.md) covers only the builder of blocks.

**Test.** None: it depends on timing, and needs four nodes with up to 700 MiB each and eight busy writers.
