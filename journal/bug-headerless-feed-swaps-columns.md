# A feed without a header swapped columns after `ALTER TABLE`

**Found by** an independent tester of daily work with the clients (a model).

**How it showed.** After `DROP usd, ADD usd` and a restart, `2,900,24000` was stored with `usd` = 24000. Another tester found that a feed took equal lines of another partition, or under a header in another order, for its own replay.

**Cause.** A replay was accepted if its texts matched, and their digest covered only the lines.

**Fix.** That digest also covers the partition keys, and after a drop the column names of an input without a header. The error names the change.

**Open.** It does not cover a header, so one in another order is still taken for a replay. Hashing it alone would refuse the positions of release 0.4 after a change of type.

**Cost.** After a drop, such a feed stops until its input has a header. If it saved rows without one after a drop, and one of its columns is then dropped and added, no replay matches.

**Test.** `test_feed_without_a_header_never_swaps_columns` and `test_feed_refuses_equal_lines_with_other_columns` in `tests/test_column_changes.py`.
