# Equal files take each other's loads

**Closed** by [load records](../load-records.md), which replace the mechanism below. Its tests are in `tests/test_repeated_loads.py`, `test_upserts.py` and `test_expired_rows.py`.

A fix was built and undone.

**Found by** independent testers of the loader's fixes, and by random histories (models).

**Symptom.** `load` added one of several equal files again after `ADD COLUMN` for a partition key, or after `--ignore-extra-columns` was added or dropped. Their directories differed in their keys or in the order of those. Some histories instead skipped a new file, or saved an old one in its place.

**Cause.** An id that omits a key fits several files. [Each file guessed its copy index](ignored-key-changes-load.md) from the command's other files, and kept the first load that it found. A later file whose only load was taken started a new one. A record also failed to match once a key with a column was no longer marked as part of the id.

**The attempt** (9981df76). The files with equal values in the table's initial columns are a group. If an id of one may omit a key, or their keys differ in an altered table, the loader lists all started loads that fit any of them, and computes a maximum matching. `Evidence` orders the edges, so a recorded partition comes before a guess. Only the remaining files start loads, under the lowest unused copy indexes. Other groups and the derivation of ids are unchanged.

768 seeded histories ran against a model of the rows, with both flags, added and dropped columns, two `state_dir`s, concurrent commands, commands with only some directories, and first loads by 0.4.0. Before, 126 had wrong rows, and with it 44, many of them because a command lacked an equal file. None failed earlier than before.

| Failed attempt | Why |
|---|---|
| Recording the loads of `--no-partitions` | A later load took them for another partition's, and added rows instead of skipping or refusing them |
| No record for an id with all keys | A new file was skipped, because an equal one moved to the load of a deleted directory |
| Priority for each file whose own id omits the key | A new file took the load of one whose key had got a column |
| Skipping the copy indexes that a partition had used before its key got a column | The gap hid its next load from a command without the other partitions |
| Matching only groups with a key above a plain directory | A plain file was repeated after the key of an equal one got a column |

**Why it was undone.** An independent tester of the fix (a model) showed three histories that were right before it. An `ADD COLUMN` during a load matched the group again, so a file took the load that the command had just saved, and was skipped. Overlapping loads with different flags repeated files, because the plan was cached. After `RENAME COLUMN` of a key, a new file was skipped. Lost rows are worse than repeated ones, and a corrected version was not built. It would have to pin the loads that its command has started.

**Also open**, with or without the matching:

- `--no-partitions` does not find a load with a key directly above the file, or with a dropped column's key, and adds its rows again. Looking under those keys changes which files count as equal, and was not tried.
- A load that precedes a column fits each file that differs only in that column. A new one can take it, and the old one is saved again. The ledger does not know which file it was. Without records, the same holds for a key's added column.
- Without tests: a link into a `key=value` directory inside the loaded one counts twice with `--ignore-extra-columns` or after its key gets a column. After `RENAME COLUMN` of a key, an equal file with NULL in that column can be skipped. A keyed file that is loaded with that flag, moved out of its key's directory and loaded without it restores deleted rows.
