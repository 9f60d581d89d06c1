# D25: a file that release 0.1 loaded was added again

**Found by.** An independent tester of operations (a model).

**How it showed.** An unchanged file with one `""` had its rows twice after the upgrade.

**Cause.** A load's id is the digest of its values, and `""` had changed from NULL to the empty
text.

**Fix.** On a network that began in format 1, the loader also reads a file with release 0.1's rules
for quotes, and continues that load if its sessions exist. The values that this release reads
differently get a similar check, which is an error because a load of release 0.2 looks like one of
another file. Release 0.1's misreadings of Parquet types and of headers are not reproduced.

**Test.** `test_file_that_release_0_1_read_differently_is_skipped` and
`test_rows_that_an_earlier_release_skipped_do_not_repeat_a_load` in `tests/test_load_advice.py`.

**Cost.** One more pass over each file on such a network, and over a file with such values.
