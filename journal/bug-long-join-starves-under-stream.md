# An owner's long join never finishes under a stream

**Found by** an independent tester of answers (a model).

**How it shows.** A join on a hidden key, with 300,000 rows on each side, takes 30 s. With one `INSERT` a second it times out after 240 s, in which the nodes prove 7 answers that the client discards.

**Cause.** The repetition at a newer header assumes that only the tail remains to be proved. But a join's ranges are never cached, the stable forms exclude joins, and the client reads rows instead only after a refusal for memory.

**Open.**

**Test.** None: each proof must take over 10 s, so a test would keep several cores busy for minutes, and depend on the machine's speed.

**Considered.** Reading the rows after a stale answer would not help: these 9 million pairs exceed the client's limit on rows.
