# A file whose rows had expired was skipped after a longer retention (partly open)

**Found by** an independent tester of the core (a model).

**Symptom.** A file's rows expired at once. After the owner lengthened the retention, `load` skipped them as saved and succeeded.

**Cause.** Neither a load's id nor its entries in the ledger say under which `first_day` it was saved.

**Fix.** A load that skipped rows of an append-only table compares its rows of each day with the writer's live rows. If some within the retention are missing, it fails and names the days to load again.

**Open.** The counts prove nothing in a mutable table, whose rows may have been deleted, or if the writer's other rows make up for the missing ones. That needs the first day in the load's ledger entries.

**Tests.** `test_load_names_skipped_rows_that_expired_too_early`, and the expected failure `test_load_of_a_mutable_table_skips_no_expired_rows`.

**Cost.** One more read of the state for a load that skipped rows of a table with a retention.
