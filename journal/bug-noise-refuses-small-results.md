# The default grant refuses 12 sums of 1,500 groups for memory

**Found by** an independent tester of limits (a model).

**How it shows.** The result has a fifth of the default `max_cells`, but its final step needs 722 MiB, and a node with 1 GiB allows 409. With `exact = true` it takes 1 s.

**Cause.** Not confirmed. The estimate grows by about 58 MiB for each perturbed sum, and `plan_key_ranges` finds no division of fewer groups than a page has.

**Open.**

**Test.** `test_default_grant_answers_twelve_sums_of_1500_groups` in `tests/test_known_issues_large_tables.py`.
