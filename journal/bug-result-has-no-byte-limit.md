# Lead: Results had no byte limit

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** With 90,000 rows that share a text of 60,000 bytes, Python raised a `PanicException` from Arrow, and `sql --format json` aborted under an address space limit of 8 GB.
- **Cause:** The limits counted rows, values and computed bytes. Rows share a text until it is written out.
- **Fix:** A result with 2 GiB of text is the error `54000`. A smaller one can still take several times its size to print as JSON.
- **Test:** `test_oversized_result_is_an_error`.
- **Cost:** CSV and the proxy could stream such a result before.
