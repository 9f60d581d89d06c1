# Unfinished changes

These commits are in the history, but their changes are not in the tree.

| Commit | Change | State |
|---|---|---|
| ba8134a8 | An upsert retries as soon as another process has written | No full test run |
| def8e675 | A checker for histories of feeds, upserts, deletions and expiry under faults | No full test run |
| 1cdcd3f0 | Differential tests of changed tables | Fails at `MIN` and `MAX` in joined subqueries, which are refused |
| 011898e1 | Batch weights that verify openings 3 to 7% faster | Needs a soundness review |
| 746adf01 | The script of [the runs on pinned cores](pinned-networks.md) | Ran once |
| 965f297c | The scheduler wakes its waiters in order, so that a seed determines a simulation | It makes `the_scans_of_one_node_do_not_delay_the_cheaper_queries_of_its_siblings` fail every time: one large scan gets no answer. Without it, that test failed 1 of 24 runs, and about 1 of 8 in the full suite |
| 9ee81c53 | Version 0.4.0, and a generator of format 4's fixtures | Predates table recovery. No full test run |
| b0b95df4, 38d32f61 | Smaller generations for views without dates, and measurements of setup R and automatic views | Changes a ledger rule. No full test run |
| f6cf22c7 | Ordered wake-ups with a saturation threshold of 0.9, with which that test passes | 18% fewer timely answers at the onset of a simulated overload. No network test run |
| 88a60845, d15bb9d7 | Later versions of the release number and the fixture generator | Their tests fail until the archives are written |
| dec71a05 | A sequencer's timeout grows with its lanes | Untested |

Format 4 has pinned encodings, but no fixture of a stored network yet, and the version is still 0.3.0. Write that fixture before the next change of any encoding.
