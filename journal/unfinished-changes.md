# Unfinished changes

These commits are in the history, but their changes are not in the tree.

| Commit | Change | State |
|---|---|---|
| ba8134a8 | An upsert retries as soon as another process has written | No full test run |
| def8e675 | A checker for histories of feeds, upserts, deletions and expiry under faults | No full test run |
| 1cdcd3f0 | Differential tests of changed tables | Fails at `MIN` and `MAX` in joined subqueries, which are refused |
| 011898e1 | Batch weights that verify openings 3 to 7% faster | Needs a soundness review |
| 746adf01 | The script of [the runs on pinned cores](pinned-networks.md) | Ran once |
| b0b95df4, 38d32f61 | Smaller generations for views without dates, and measurements of setup R and automatic views | Changes a ledger rule. No full test run |
| dec71a05 | A sequencer's timeout grows with its lanes | Untested |
