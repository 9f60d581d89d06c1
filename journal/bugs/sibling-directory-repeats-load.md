# A sibling directory changed a load's identity

**Closed** by [load records](../load-records.md), which replace the mechanism below. Its tests are in `tests/test_repeated_loads.py`, `test_upserts.py` and `test_expired_rows.py`.

**Found by** an independent tester of daily work with the clients, and testers of the first fixes (models).

**Symptom.** `run=2/output/rows.csv` was added again after `run=1` was created or deleted. An equal file of a second partition was skipped or refused.

**Cause.** A `key=value` directory above a plain one counted only if it had a sibling, and the keys that count are hashed into the load's id.

**Fix.** Under `--ignore-extra-columns` or with a primary key, the id of a new load depends on the file's rows and on all keys in its path, and on nothing else in the file system. A key with a sibling and without a column needs that flag.

Other loads, and those of 0.4.0, omit [such a key without a sibling](lost-partition-keys.md), so a load without a primary key is also looked up without it. That id fits the equal files of all partitions. The `state_dir` records the keys of the first file that loads under it, and other partitions get their own ids. Without the record, a file whose directory has siblings is refused.

| Failed attempt | Why |
|---|---|
| The file takes that id unless a sibling has an older one of the same bytes | A new partition was skipped if gzip's header differed, or the first partition was deleted |
| Any load without the key counts as one of 0.4.0, and every look-up records its partition | A partition took the load of an equal plain file of the same command, whose ids are now passed over. A dry run took another directory's load |
| The oldest directory takes it | A partition that was exported again was added again |

**Limit.** If the directory that 0.4.0 loaded was deleted before this release saw it, an equal file in a directory without siblings takes its id and is skipped, as in 0.4.0.

**Cost.** Twice the look-ups for each such key. Under `--ignore-extra-columns`, a file below `/home/user=ann` and its later copy elsewhere are two loads.

**Tests.** `test_rows_and_keys_alone_identify_a_file`, a seeded model, and the tests after it in `tests/test_load_partitions.py`. The refusal without a record is open: `test_other_state_dir_repeats_a_load_whose_directory_has_got_a_sibling` is expected to fail.
