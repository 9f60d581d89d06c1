# A short `regexp_replace` takes the client past 2 GiB

**Found by** an independent tester of limits (a model).

**How it shows.** A statement of 1,349 bytes has 250 groups before a large counted repetition, and its replacement reads `\1`. The client passed 2 GiB in about 10 s. If the replacement reads no group, it peaks at 67 MiB.

**Cause.** `crates/sql/src/local/regex_match.rs` compiles an automaton for the rest of the pattern after each group. Each is kept, has no size limit and counts as only 1,000 steps.

**Fix.** The evaluator owns all compiled patterns and automata, and evicts them beyond 64 MiB, also during a match. Compiling, and the growth of an automaton's cache, count as a step for each 8 bytes beyond 8,000. `LIKE` and `~`, whose 64 cached patterns could have 10 MiB each, share that limit.

**Cost.** A pattern that exceeds the limit is compiled repeatedly, and can reach the limit on local evaluation.

**Test.** `test_short_regexp_replace_has_bounded_memory` in `tests/test_statement_results.py`. It kills the client at 512 MiB.
