# A future row from before the first retention keeps its unit's expired rows

**Open.**

**Found by** an independent tester of the core (a model).

**Symptom.** A table had 3,000 rows of today and one of 2062, and then got `retention_days = 2` with consent. After 30 days queries rightly counted 1 row, but `row_count` and the revenue shares had 3,001, and all nodes stored them.

**Cause.** The ledger removes a unit only after its last day. Rows after tomorrow are refused only once a table has a retention.

**Options.** Removing the unit would lose the live row. Refusing the retention would leave an append-only table without one for decades, so that all of its rows stay. A fix must rewrite the unit, which needs the [compaction](upserts.md#compaction-a-design-not-built) that is not built. Nothing was tried.

**Test.** `a_future_row_from_before_the_retention_keeps_no_expired_row` is expected to fail.
