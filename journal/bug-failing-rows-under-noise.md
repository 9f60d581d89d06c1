# Under noise, a failing row may raise no error

**Open, but narrowed.** A review (by a model) found it by reading.

**Symptom.** If `40 / teu` fails for up to 8 rows of a group, a buyer may get a result in which it is NULL for them. PostgreSQL raises an error.

**Cause.** The client compares the group's count with that of its rows that do not fail. Both are perturbed, and it raised the error only if the first was greater.

**Partial fix.** From format 5 on, since equal rows get equal noise, any difference shows a failing row. With one such row, the error is now raised for over 70% of 200 noise keys, and before for 60%. Format 4 keeps its rule, because [its saved answers must verify](bug-saved-failing-rows.md). [An added column](bug-false-error-for-added-column.md) has a weaker one.

**What remains.** The counts are equal by chance in the other cases. More draws would need another plan and only lower that chance, and an exact test would show single rows. Marking every such result as partial would make the proxy refuse queries without a failing row. A row of a withheld group raises no error under any grant, because the error would show it.

**Tests.** `a_division_fails_if_the_counts_show_a_failing_row` in `crates/sql/tests/sql/noise_functions.rs`, and `a_division_fails_for_every_noise_key`, which is expected to fail.
