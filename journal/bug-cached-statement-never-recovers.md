# N114: A cached query failed for good, and was paid for, after its table changed type

- **Found by:** an independent tester (a model).
- **Symptom:** After a table was created again with another column type, JDBC and asyncpg failed their cached query at every retry. A buyer paid for the failure.
- **Cause:** The error lacked the routine name at which drivers prepare again, and the columns were compared after the payment.
- **Fix:** The error names `RevalidateCachedQuery`, unless its pipeline saved rows that a driver's retry could duplicate. The comparison precedes the payment, so the answer is a discard.
- **Test:** `test_asyncpg_prepares_a_changed_statement_again` got that error, and `test_result_with_changed_columns_is_not_paid_for` spent 150 credits instead of 110.
- **Cost:** Each such failure uses one of the key's 16 free discards of the day, and is paid for beyond them.
