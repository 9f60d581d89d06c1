# Lead: an empty line of a one-column CSV file is skipped

**Open.**

**Found by** an independent tester of the clients (a model).

**Symptom.** PostgreSQL exports a row of one NULL as an empty line. `load` leaves that row out, and exits with 0.

**Cause.** Empty lines are skipped in every CSV file, as the manual says. With one column, such a line can also be a row.

**Test.** `test_empty_line_of_one_column_is_null_or_an_error`, which is expected to fail.
