# J33: extract from a sum of intervals differed from PostgreSQL

- **Found by:** a review of the documented limits (a model).
- **Symptom:** `extract(day FROM sum(b - a))` counted hours that PostgreSQL does not carry into days.
- **Cause:** A plan sums an interval as one number of microseconds.
- **Fix:** Where `extract` can read a field of a sum or average (`logical/interval_fields.rs`), the plan also sums the whole days. Other arguments than a difference of timestamps, and `percentile_cont`, are finished locally, or refused under an aggregate grant. The text of a sum still carries hours into days, and has an equal value.
- **Test:** `crates/testkit/cases/rewrites.txt` and `REWRITTEN_QUERIES` of the random generator, both against PostgreSQL; `crates/sql/tests/slt/product/rewrites.slt`.
- **Cost:** Such a query proves a division, and a grant must allow rounding. Plans change only for tables of format 3, so that saved answers verify. Until a network starts format 3, and in its earlier saved answers, the old result remains.
