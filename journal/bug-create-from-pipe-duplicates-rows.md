# D16, N9: repeating `load --create` from a pipe duplicated rows

**Found by.** An independent tester of the clients and connectors (a model).

**How it showed.** The error advised running the command again, which gave up to 74,336 rows instead
of 60,000. A second tester showed the same advice to be wrong after an earlier pipe, and for a file
that grew.

**Cause.** A pipe was treated as a file, with an id, only while the table was new. The advice
considered only the failed input's kind.

**Fix.** With `--create` a pipe is always treated as a file. The advice says to leave out earlier
inputs that cannot be repeated, and gives the rows to skip for a file that changed its length or has
no id.

**Test.** `test_repeated_create_recognizes_the_rows_of_a_pipe` in `tests/test_load_advice.py`. The
advice has a unit test in `load_advice.rs`.

**Cost.** `--create` no longer streams into an existing table, and skips input that it has loaded
before.
