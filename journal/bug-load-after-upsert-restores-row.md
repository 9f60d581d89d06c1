# A load without `--upsert` restores a deleted row that the same file had upserted

**Open.**

**Found by** an independent tester of the [fix of repeated keyed loads](bug-keyed-load-restores-deleted-rows.md) (a model).

**Symptom.** `load --upsert` replaces a row, which is then deleted. A plain `load` of that file saves it again.

**Cause.** A replaced row keeps the other load's id, and an upsert sends no `RecordKeyedLoad`. So nothing shows that the file had saved the row.

**Considered, not built.** Recording every upsert that replaces a row would add a transaction to each `append(upsert=True)`. On a small table with frequent upserts it would also use up the limit on those records, after which plain loads with equal rows fail.

**Test.** `test_a_load_after_its_upsert_restores_no_row` is expected to fail.
