# The typical published query

**Question.** The final step of a typical query took 154 ms at setup K. Where does that time go, and can more cores shorten it?

**Method.** 5e6fdac1, four nodes with four threads, `avx2` on a busy Zen 5, 1 million rows, a stream of 50,000 rows/s, and 300 published queries a minute. Two runs of 40 s, of which `perf` sampled one.

The typical query was one round trip and one proof, without pieces. Its final step took 78 and 84 ms, for 117 and 134 ms of CPU time at the coordinator. It read 175,000 to 220,000 rows: one page of a view for each of about 25 blocks, and 20 to 30 raw pages.

| Phase, in two sampled steps | ms | Busy threads |
|---|---|---|
| Planning, reading and witnesses | 10 to 16 | 1.3 |
| Commitments, trees and sumchecks | 48 to 52 | 1.8 |
| The opening | 6 | 3.5 |
| The node's check of its own proof | 14 to 16 | 1 |

## Changes

| Change | Gain |
|---|---|
| A final step checks its own proof only if it read an index. The check finds rows that were damaged after their first hash, and a materialized view is hashed at every read | The last row above. Not timed again |
| A client reads a dictionary of over 4,096 texts only when planning needs it | A first query and its saved answer no longer have dictionaries that they do not use |

**Dictionaries.** The planner treats a missing dictionary as empty, so omitting one by a guess could give a wrong answer. Matching the SQL's identifiers would miss `*`, `USING` and renamed columns. Instead each read of an omitted dictionary sets a flag, after which no plan is sent and no result returned until it has been read and the statement planned again. The same code runs for saved answers.

## Not built

- **Polling threads.** The serial time is spread over many short rounds, and no function has over 2% of it. Threads that spin between them might save 20 ms, for 40% more CPU time.
- **One view of an open segment's full blocks**, in place of one for each block, would halve the rows.
- **Faster kernels for AVX2.** [Products are within 4% of their instruction limit](prover-kernels.md#roofline-1) on Zen 5, and a look-up within 1.5 times. Halving a scan needs fewer rows or trees.
