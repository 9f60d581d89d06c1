# An ignored partition key changed a load's id

**Closed** by [load records](../load-records.md), which replace the mechanism below. Its tests are in `tests/test_repeated_loads.py`, `test_upserts.py` and `test_expired_rows.py`.

**Found by** an independent tester of the loader's fixes (a model).

**Symptom.** Equal files in `a/env=1/out` and `b/env=2/out` were loaded with `--ignore-extra-columns`. Repeating that without the flag, or with `--no-partitions`, added rows again, which 0.4.0 did not. A keyed file that was moved out of `env=prod/exports` restored its deleted rows. While fixing those, a random test also showed repeated files after adding the flag, and after `ADD COLUMN` for the key.

**Cause.** Regressions of 261b9584. Under the flag, and with a primary key, the id covers [a key that is otherwise ignored](sibling-directory-repeats-load.md). Equal files were numbered once, by the digests of the current command, and that index was also used for the look-ups under other keys.

**Invariant.** The ids of new loads do not change. Within a command, each file continues at most one earlier load, and no two files the same one.

- A file first looks under all its keys, where its index counts the equal files of its partition.
- Under fewer keys, the files without optional keys come first, and a file that has a load with more keys takes no index.
- The record of a load's partition follows that assignment, if the command has both partitions. An equal plain file has a record too. A record can also name keys that have a column; until another tester (a model) showed it, adding the flag repeated such a file.
- `--no-partitions` looks under the keys too, if all are above a plain directory and lack a column.

A keyed load also accepts the runs under its id without ignored keys. The `state_dir` links that id to the first one with keys.

| Failed attempt | Why |
|---|---|
| Renumbering the copies under all keys too | The index was lost once the key had a column |
| Advancing the indexes of all schemas at a load of another partition | The file's own load in a later schema was passed |
| No record for the plain file that now comes first | The partition alone was refused once it had a sibling |
| Advancing only the index of that load's schema | An independent tester (a model) had a file repeated after `ADD COLUMN`. Both numberings are now searched |
| Reserving no index for a file whose key has an added column | The same tester had a file below a further key take its load |
| A keyed id without the ignored key (by argument) | Another `state_dir` would restore deleted rows once the directory has a sibling |

**Open.** From another `state_dir`, a keyed file that has left an ignored `key=value` directory still restores its deleted rows: the ledger cannot derive one id from the other. `test_moved_keyed_file_restores_no_row_from_another_state_dir` is the expected failure. So does [a change of the flags](flag-restores-deleted-row.md).

A file can still be repeated if equal ones lie below different combinations of ignored keys, one key gets a column, and further equal files follow: `test_column_for_one_of_two_ignored_keys_repeats_no_file`. That history was right before this fix, which stays because it fails far fewer of the tester's random histories than the 25 of 140 before it. Adding the flag can repeat such a file too, because the file with fewer keys then takes the first id: `test_flag_repeats_no_equal_file_below_a_further_key`.

An independent tester (a model) also had a file repeated when the flag was dropped, beside an equal one whose path has the same keys in another order. That is `test_dropped_flag_repeats_no_equal_file_below_reordered_keys`. [A replacement of the numbering](equal-files-take-other-loads.md) failed.

**Cost.** One more look-up for a file below such keys under `--no-partitions`, and up to three more ids in a keyed load's state read.

**Tests.** In `tests/test_repeated_loads.py`, from `test_flag_changes_no_load_of_equal_files` to `test_moved_keyed_file_restores_no_deleted_row`.
