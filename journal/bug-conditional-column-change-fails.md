# Concurrent conditional column changes fail

**Found by** an independent tester of the core (a model).

**How it shows.** Of four concurrent `ADD COLUMN IF NOT EXISTS` or `DROP COLUMN IF EXISTS` statements, up to three fail. PostgreSQL's all succeed.

**Cause.** `change_columns` decides the condition on the schema that it has read, and does not read it again after a rejection.

**Open.** By reading, an interrupted `DROP COLUMN y` that executes after that read also makes `ADD COLUMN IF NOT EXISTS y` succeed without a column.

**Test.** `test_concurrent_conditional_column_changes_succeed` in `tests/test_known_issues_statements.py`. It depends on timing.
