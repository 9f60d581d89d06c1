# Under noise, a failing row may raise no error

**Open, but narrowed twice.** A review (by a model) found it by reading.

**Symptom.** If `40 / teu` fails for up to 8 rows of a group, a buyer may get a result in which it is NULL for them. PostgreSQL raises an error.

**Cause.** The client compares the group's count with that of its rows that do not fail. Both are perturbed, and it raised the error only if the first was greater.

**Partial fix.** From format 5 on, equal rows get equal noise, so any difference shows a failing row. Two counts are still equal by chance for a fifth of the keys. So the client also compares the sum and the sum of squares of the table's narrowest measure, each of which is equal for about 1% of the keys, by calculation.

| With one failing row | Keys of 200 that raise the error |
|---|---|
| Format 4, whose [saved answers must verify](bug-saved-failing-rows.md) | About 60% |
| Counts alone | Over 70% |
| With the sums | All |

**Cost.** A plan has four more sums, which a view may lack. That applies only if a function fails for a value that the table has and that no condition excludes.

**What remains.** Only the counts are compared if the table has no measure or the chosen one is NULL in the group (zeros help little), if the result can have over 512 groups, or if the grant allows no filtered sum. [An added column](bug-false-error-for-added-column.md) can hide 16 rows. Marking every such result as partial would make the proxy refuse queries without a failing row. A row of a withheld group raises no error under any grant, because the error would show it.

**Tests.** `a_division_fails_for_every_noise_key_if_one_row_does` in `crates/sql/tests/sql/noise_functions.rs`, and `a_division_by_an_added_column_fails_for_every_noise_key`, which is expected to fail.
