# D12: rows above a later, wider header were skipped

**Found by.** An independent tester of the clients and connectors (a model).

**How it showed.** Of two concatenated exports, only the second, which had one more column, was
loaded, with exit code 0.

**Cause.** The best header within 50 lines wins, and a line above it counted as a title whenever it
was not a valid row under that header.

**Fix.** A line is also a possible row if it fits an earlier line that names the table's columns, or
if it is mostly filled, has a valid typed value and no blank line separates it from the header. A
possible row is an error.

**Test.** `rows_above_a_wider_header_are_not_titles` in `crates/loader/tests/misreads.rs`.

**Cost.** Such a title needs `--header-line`.
