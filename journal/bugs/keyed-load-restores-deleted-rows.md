# With a primary key, a repeated load restored deleted rows

**Closed** by [load records](../load-records.md), which replace the mechanism below. Its tests are in `tests/test_repeated_loads.py`, `test_upserts.py` and `test_expired_rows.py`.

**Found by** several independent testers (models).

**Symptom.** A job that loaded a directory again undid every erasure, with exit code 0. After an `UPDATE` it failed with 23505 instead.

**Cause.** Such a load was recognized only by equal live rows.

## Invariant

A run *confirms* a row when it saves it, replaces a row with it, or finds an equal live one. A load without `--upsert` skips a row exactly if an earlier run of the same file has confirmed it, and that version has not expired, whether it is live or deleted. Any other row is saved, is skipped as equal, or fails with 23505.

There is one refusal. If all versions of a row, [from the confirmed one on](withdrawn-load-drops-shared-row.md), had the ids of other loads, and those have no live row left, the client cannot tell an erasure from the withdrawal of a load. It fails and advises `--upsert`. Statements and pipes print no load id, so their ids lie in a reserved range and cause no refusal.

## Fix

Runs confirm rows in order, so the confirmed rows are a prefix of the file. Each batch carries that prefix's length and the cohort at the run's start, which tells the expired rows. The ledger stores both in the load's fingerprint when it saves the batch. `RecordKeyedLoad` does so for a batch with nothing to save. A row or retraction with the load's id also counts, which is all that format 4 has.

## Failed attempts

| Rule | Fault |
|---|---|
| Skip all rows up to the last one with the load's id | It [omitted unsaved rows](keyed-load-skips-unsaved-rows.md), and still restored shared ones |
| Record when a load first skips an equal row, and skip each key that was retracted later | A resumed load omitted a row for good, once the user had deleted the conflicting one |
| The same, if the retracted row has the file's values, with NULL in an added column equal to anything | The same loss |
| The same, with all values equal | It restored rows after [an `UPDATE`](load-restores-corrected-row.md), [an upsert](load-after-upsert-restores-row.md) or an added column, and failed with 23505 after a column was dropped and added again |
| The prefix without its cohort | After a longer retention, another write's version passed for a row that had expired on arrival |

The first four inferred from the table what a run had done. A session with each load's progress was rejected early, because it would use one of the writer's 90,000 sessions for good. A transaction after each batch would leave a window in which a kill forgets saved rows.

## Limits

- Format 4 restores the rows that a load had found equal or replaced.
- Loads of release 0.4.0 had random ids and left no record. A deletion before such a file's next run is undone, since the file looks new. Refusing each new file with a once-deleted row would stop the corrected file after a withdrawn load, and guessing from the file's other rows is among the failed attempts. `test_a_load_without_a_record_of_its_earlier_run_restores_no_row` is expected to fail.
- The refusal also follows one erasure if the other load was a feed, or if its other rows have expired.
- A run that is interrupted before it has come as far as an earlier one does not record the expired rows that it finds equal.
- Expiry removes a row's retraction too, so a deleted row that has also expired is saved again after a longer retention. Remembering its key would keep personal data past the retention. Refusing all once-live rows would end their restoration in every table with an upsert, since a replacement is a retraction too. `test_a_longer_retention_restores_no_deleted_row` is expected to fail.
- `--allow-duplicates`, which is the default of `append`, records nothing.

## Cost

On the write path: a fingerprint of 48 bytes for each file, a fence for a file with equal rows, and a transaction for each batch of only equal rows. A load's index also keeps the writer's unexpired retractions. After a change of columns, a file is read again for each other reading.

## Tests

`tests/test_keyed_load_model.py` checks the invariant on seeded histories. Single cases are in `tests/test_upserts.py`, from `test_a_repeated_load_restores_no_row` to `test_a_new_load_saves_the_rows_of_a_deleted_load`.
