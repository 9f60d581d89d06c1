# The recovered engine against release 0.3.0

The goal: at setup H, `analysts` has at most half the misses of ed0499d, and no workload or write latency is worse. Each comparison ran on an otherwise idle virtual machine with 32 cores and 125 GiB, with ten nodes of 3 threads and 8 GiB, 2,000 queries a minute and 5,000 rows/s. The commits ran alternately, ed0499d first, and each run restarted its network.

## First comparison: 1e86171 was worse, with incomplete views

AMD EPYC (family 25, model 1) without AVX-512 IFMA, so both commits used the portable backend: 1e86171 precedes the AVX2 one. `analysts` had 9 million rows (seed 7919), and a run lasted 182 s, with 6,067 queries.

| Run seed, fault | Commit | Backlog at the start | Within 2 s | Its published queries | Overloaded; timed out | Write p50 / p99, s | Core-seconds |
|---|---|---|---|---|---|---|---|
| 8101, kill | ed0499d | 0 | 32.2% | 87.5% | 55.1; 2.2% | 0.28 / 1.57 | 5,579 |
| | 1e86171 | 259 | 13.8% | 32.0% | 74.2; 3.6% | 0.32 / 1.70 | 5,991 |
| 8102, pause | ed0499d | 0 | 23.5% | 71.5% | 62.9; 2.4% | 0.28 / 1.65 | 5,989 |
| | 1e86171 | 139 | 11.9% | 39.3% | 76.7; 3.4% | 0.34 / 2.01 | 6,098 |
| 8103, wrong results | ed0499d | 0 | 31.4% | 85.5% | 58.2; 0.6% | 0.26 / 1.48 | 5,905 |
| | 1e86171 | 105 | 28.4% | 77.4% | 61.1; 1.5% | 0.30 / 1.63 | 5,799 |

Every p99 of queries was a miss. All streamed rows were saved, and the 50 sampled answers of each run equal DuckDB's.

Loading took 136 s at ed0499d and 126 s at 1e86171. ed0499d then derived its views in 658 s. 1e86171 was stopped after 437 s, with a backlog of 293 summed over the nodes.

**The mistake** was one deadline for both preparations, after which the runs began regardless. The first commit used most of it. So these runs show that 1e86171 answers correctly under overload, but do not compare the engines. The estimate that 9 million rows without IFMA take as long as 50 million with it was also too low.

Derivation kept only about 10 of the 32 idle cores busy at both commits, which is one for each node.
