# A short `regexp_replace` takes the client past 2 GiB

**Found by** an independent tester of limits (a model).

**How it shows.** A statement of 1,349 bytes has 250 groups before a large counted repetition, and its replacement reads `\1`. The client passed 2 GiB in about 10 s. If the replacement reads no group, it peaks at 67 MiB.

**Cause.** `crates/sql/src/local/regex_match.rs` compiles an automaton for the rest of the pattern after each group. Each is kept, has no size limit and counts as only 1,000 steps.

**Open.** The proxy and the Python package use the same evaluator.

**Test.** `test_short_regexp_replace_has_bounded_memory` in `tests/test_known_issues_clients.py`. It kills the client at 512 MiB.
