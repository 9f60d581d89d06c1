# A sibling directory changed a load's identity

**Found by** an independent tester of daily work with the clients (a model).

**Symptom.** `run=2/output/rows.csv` was added again after `run=1` was created or deleted.

**Cause.** A `key=value` directory above a plain one counts only if it has a sibling, and the keys that count are hashed into the load's id.

**Fix.** A load is looked up with and without each such key, so the ids of 0.4.0 stay. An id without the key also fits an equal file of a new sibling. The `state_dir` records which directory was loaded without siblings, and only its files take that id. Without the record, the files of the oldest directory are refused, and the others get their own id.

**Failed attempt.** A file took the id unless a sibling had an older file of the same bytes. An independent tester of that fix (a model) had a new partition skipped, once because gzip's header differed and once because the first partition had been deleted. Giving the id to the oldest directory failed too, once the first one was deleted before the second was loaded.

**Limit.** Without the record, a copy of the tree can change which directory is the oldest. The file is then refused, or added again if it has further keys.

**Rejected.** With every key in the id, a copy of `/home/user=ann/exports/rows.csv` elsewhere would be added again. With none, equal files of two partitions would be one load. Always refusing the file would block its whole directory from then on.

**Cost.** Twice the look-ups for each such key.

**Test.** `test_sibling_directory_does_not_change_a_load` in `tests/test_load_checks.py`.

**Open.** If the key is its only one, an equal file of a second partition is refused, as in 0.4.0: the first load has the id that release 0.3 gave both. `test_equal_file_of_a_second_partition_is_loaded` is expected to fail.
