# A count over UNION ALL returns withheld groups as exact rows

**Found by** an independent tester of the fixes of retention, loads and margins (a model). Release 0.4.0 has it too.

**Symptom.** `UNION ALL ... HAVING count(*) = 1`, an anti-join, lists ports of 13 rows as having fewer than 10. The result is not partial.

**Cause.** Probably that [the rule for anti-joins](bug-anti-joins-under-noise.md) lists their forms, and lacks this one.

**Open.** `test_count_over_a_union_is_partial_if_groups_are_withheld` is expected to fail.
