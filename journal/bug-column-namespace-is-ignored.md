# N35: The namespace of `namespace.table.column` was ignored

**Found by** an independent tester of SQL and the clients (a model).

**Symptom.** Two firms each had `shipments`. A correlated `NOT EXISTS` between them returned a verified 0, and PostgreSQL 2.

**Cause.** The binder parsed the namespace and dropped it, so both sides of the condition named the inner table.

**Fix.** A column of a table or view without an alias has its namespace, and a reference with a namespace must match it. `public` equals the default namespace.

**Test.** `test_qualified_columns_refer_to_the_table_of_their_namespace`, and `resolution.slt`, which also runs on PostgreSQL.

**Cost.** `public.alias.column` is now an error, as in PostgreSQL. The rule applies in every format, so saved answers of such queries no longer verify to their old rows.
