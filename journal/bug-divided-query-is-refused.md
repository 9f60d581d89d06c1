# N162, N163: Two free queries with very many groups are still refused

**Open.** Both are gaps in [the division by ranges of a key](bug-classes-show-withheld-rows.md). Release 0.2.0 answered them.

- **Found by:** an independent tester of that fix (a model), on real nodes. The causes are from reading.
- **N162:** A query with 270,000 groups is refused if it has `sum(count(*)) OVER ()`. The total's request names the oversized plan as its `source_plan`, and is not repeated without it.
- **N163:** A query by three dates is refused once one row has 1970-01-01 in all three. Halving empty ranges uses up `MAX_DIVISION_DEPTH`.
- **Fix:** None was attempted.
- **Test:** `test_groups_beyond_the_second_limit_have_a_window_total` is expected to fail. N163 has no test.
