# Review of retention, column changes and the write path

A review by reading, for lost or duplicated rows, wrong answers, a halted chain and changes to formats 1 to 3. Findings 1 and 4 were reproduced at 7e807d5f, on four nodes with segments of 1,024 rows. The review did not compile or run its fixes.

## Found

| | Defect | State |
|---|---|---|
| 1 | `gather_vector` asked only a run's first segment whether it had a vector. An index of an added column then held NULL for the whole run. With 4 segments before `ADD COLUMN` and 12 after it, a count of 12,288 rows **verified as 8,192** | Each block now decides for itself. It has a storage test |
| 2 | A node attested a closed segment with the sum of its units, and the ledger expected a full segment's rows. So no lost holder of a closed segment could be replaced | The node now sends the ledger's count. No test |
| 3 | Pieces of a closed stream segment went to the lane's current candidates, which may never have had it | They now go to its replica set. No test |
| 4 | A load's id is a digest of its values by column index. A repeated file adds its rows again if a field now fills another column: after `--ignore-extra-columns` and `ADD COLUMN` of that field, or after `DROP COLUMN b, ADD COLUMN b` | Open |
| 5 | `BatchCutter` derives its limits from the current schema. If `ADD COLUMN` changes the batches of a wide table, an interrupted load fails to resume with "the rows differ" | Open, not reproduced |
| 6 | A block starts no further table's expiry after 256 updates. With many tables, rows stay in answers for some blocks after midnight | Open, not reproduced |

The first three have one cause: code assumed that a run's segments have equal vectors, or that a segment is either open or full. A fault test should lose holders after `ALTER TABLE`, and the oracle tests should index an added column.

## Checked, without a finding

- Retention: `first_day` never falls, a shorter retention needs every writer's consent, replicas refuse rows after tomorrow, breakdown claims use `change_count`, and segment numbers come from a counter. The cutoff is a fact of each unit, and statements group units by it.
- Columns: the head commits to the schema, the manifest authenticates absent vectors, and an index keeps its layout. Of a rollup's first sum, only the use of the stable prefix was checked.
- Finished loads: replay after the sessions are released, and the deletion queue of a running state against that of a loaded snapshot.
- The new fields in snapshots, the numbering of runs, and the placement, manifest paths and rejection texts of formats 1 to 3.
- A replica's check of claimed commitments, block prefixes after a fork, and one writer's sessions in several lanes.

## Not checked

The circuit's live condition, the coordinators' cache keys at midnight, the derivation of merged and automatic views, noise, view audits after `ADD COLUMN`, and anything under faults or during an upgrade.
