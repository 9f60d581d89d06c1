# A sibling directory changes a load's identity

**Found by** an independent tester of daily work with the clients (a model).

**Symptom.** `run=2/output/rows.csv` is added again after `run=1` is created or deleted.

**Cause.** A `key=value` directory above a plain one counts only if it has a sibling, and the keys that count are hashed into the load's id.

**Open.** No fix has been tried.

**Tests.** `test_sibling_directory_does_not_change_a_load`, expected to fail.
