# J31: Unconfirmed rows can be saved after a query has missed them

- **Found by:** a review of the documented limits (a model).
- **Symptom:** With two of four clusters paused, an `append` timed out with 2,048 rows saved and 8,192 unconfirmed. After the clusters resumed, a query counted 2,048 rows, and 1.3 s later 8,192. A user who resends what the first query lacks duplicates rows. With `allow_duplicates=False`, a retry gave exactly the 60,000 rows. A stream's unconfirmed rows were saved too.
- **Cause:** A signed batch stays valid until its session expires. A stream and a default `append` have random sessions, so a retry cannot recognize them. The error of a stream said only that a query shows the outcome.
- **Fix:** The error and the manual now say that a row can be saved later, and until when. That is a limit, not a fix: the promises allow unconfirmed rows, and deduplicate only files and `allow_duplicates=False`. An immediate safe retry would need a token that resumes the sessions.
- **Test:** None for the wording. `tests/test_write_failures.py` checks the lists.
- **Cost:** None.
