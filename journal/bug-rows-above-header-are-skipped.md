# D12: rows above a later, wider header were skipped

**Found by.** An independent tester of the clients and connectors (a model).

**How it showed.** Of two concatenated exports, only the second, which had one more column, was
loaded, with exit code 0.

**Cause.** The best header within 50 lines wins, and a line above it counted as a title whenever it
was not a valid row under that header.

**Fix.** A line is also a possible row if it fits an earlier line that names the table's columns. So
is one that, with any delimiter, is mostly filled and has a valid typed value, unless it stands
alone above a blank line. A possible row is an error. Lines without a header of their own that fill
at most half of the columns, or are narrower and only text, still count as titles.

**Test.** `rows_above_a_wider_header_are_not_titles` in `crates/loader/tests/misreads.rs`.

**Cost.** Such a title needs `--header-line`.

**Expected failure.** `test_text_rows_above_a_wider_header_are_not_skipped`.
