# J39: in an overload, an admitted query can wait until its timeout

**Open.**

**Found by** the benchmark.

**Symptom.** A query that others would delay by over 20 s should be refused before any proving, and a refusal returned at once. Four nodes with one thread each got 3,000 uncached queries a minute for 30 s, on a machine at a load average of about 100. Of 1,439 queries, 6 timed out after 30 s. Of the 68 refusals, 48 took at most 0.1 s and the others 4 to 30 s. No answer was wrong.

**Cause.** By the [scheduler's design](scheduler.md), admission estimates the delay from the queries that are already there, and cheaper ones that arrive later run first. The late refusals were not traced.

**Why it is open.** No fix was tried.

**Test.** `test_query_in_an_overload_is_answered_or_refused`, which is expected to fail. It passes on a machine that keeps up with its load.
