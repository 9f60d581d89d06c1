# N93: A long query never finishes while a stream changes its plan

**Open.**

**Found by** an independent tester of the core (a model).

**Symptom.** A query with `vessel LIKE '%1%'` took 30 s on a static table. While a stream added a new vessel every 3 s, it proved the whole table again and again, and timed out. A comparison with a maximum that the stream raises does the same. No wrong or stale answer is returned.

**Cause.** An answer that is over 10 s old is repeated at a newer header, which is fast only if its pieces are cached. A piece's statement has the whole plan, and the plan has the function's value for every dictionary code, or the subquery's result.

**Why it is open.** These fixes were reasoned about, and not built.

| Fix | Why not |
|---|---|
| Cut the look-up at the dictionary's length when each unit was sealed | That length is not certified. Each piece would need its own circuit, with outputs that still merge. It does not help the subquery |
| Group by the dimension, and finish on the client | An aggregate grant denies finer groups than the query's |
| Keep the first plan | It is wrong for rows with new values |

**Test.** `a_repeated_query_reuses_its_pieces_after_a_new_dimension_value` shows the cause, and is expected to fail.
