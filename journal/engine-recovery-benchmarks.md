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

`workloads/setup_h.py` now fails if views are incomplete at its timeout.

## Second comparison: 9007a4e, with complete views

The same processor, with the portable backend at ed0499d and `avx2` at 9007a4e. To fit two workloads into 40 minutes, each had 3.2 million rows (seed 7927), and a run lasted 92 s. The faults were a kill (`analysts`) or a rollback (`freight`) with run seed 8201, a pause with 8202, and wrong results with 8203. The cores waited for the host for 60, 194 and 12 s in ed0499d's three rounds, and for 58, 143 and 18 s in 9007a4e's.

`analysts`, 3,067 queries a run. All streamed rows were saved, and the 60 sampled answers of each run equal DuckDB's.

| Run seed | Commit | Misses | Ad hoc misses | Overloaded; timed out | Published: within 2 s; p50 / p99, s | Write p50 / p99, s | Core-seconds |
|---|---|---|---|---|---|---|---|
| 8201 | ed0499d | 67.5% | 90.7% | 54.6; 1.6% | 82.3%; 0.50 / miss | 0.39 / 1.67 | 2,735 |
| | 9007a4e | 7.7% | 18.9% | 4.0; 0% | 100%; 0.14 / 0.35 | 0.36 / 0.73 | 2,120 |
| 8202 | ed0499d | 77.9% | 94.0% | 63.8; 2.4% | 64.1%; 0.76 / miss | 0.42 / 4.18 | 2,596 |
| | 9007a4e | 10.0% | 21.6% | 5.2; 0% | 100%; 0.16 / 0.60 | 0.37 / 2.67 | 2,063 |
| 8203 | ed0499d | 75.5% | 93.6% | 61.7; 1.3% | 68.3%; 0.97 / miss | 0.33 / 1.56 | 3,258 |
| | 9007a4e | 15.5% | 30.7% | 9.3; 0.3% | 99.0%; 0.18 / 1.60 | 0.33 / 0.70 | 2,532 |

`freight`, with p50 / p99 in ms. Every answer was compared with the oracle, and no run had a violation.

| Run seed | Commit | Failed | All | Published | Drill-down | Ad hoc | Write | Core-seconds: nodes; clients | Idle scan |
|---|---|---|---|---|---|---|---|---|---|
| 8201 | ed0499d | 47 of 3,049 | 402 / miss | 350 / 6,744 | 467 / miss | 1,248 / miss | 233 / 1,037 | 1,731; 140 | 900 ms, 56 KB |
| | 9007a4e | 0 | 125 / 572 | 111 / 270 | 141 / 418 | 220 / 1,085 | 266 / 500 | 557; 103 | 299 ms, 78 KB |
| 8202 | ed0499d | 253 of 3,048 | 535 / miss | 447 / miss | 623 / miss | 2,594 / miss | 247 / 3,249 | 1,944; 148 | 1,123 ms, 85 KB |
| | 9007a4e | 0 | 139 / 617 | 119 / 442 | 161 / 547 | 255 / 999 | 266 / 1,759 | 599; 108 | 369 ms, 107 KB |
| 8203 | ed0499d | 467 of 3,112 | 783 / miss | 593 / miss | 1,001 / miss | Miss / miss | 254 / 1,206 | 2,578; 156 | 1,108 ms, 87 KB |
| | 9007a4e | 0 | 133 / 676 | 115 / 339 | 152 / 461 | 273 / 1,215 | 266 / 482 | 762; 109 | 282 ms, 110 KB |

The four networks were prepared at the same time, once, so these times are rough. Each derivation time includes about 15 s of polling an empty backlog.

| | `freight`: load; derive; disk | `analysts`: load; derive; disk |
|---|---|---|
| ed0499d | 32 s; 230 s; 1.7 GiB | 134 s; 238 s; 2.3 GiB |
| 9007a4e | 14 s; 86 s; 1.9 GiB | 49 s; 101 s; 2.5 GiB |

## What this shows

- At this size and without IFMA, `analysts` has 11 to 21% of ed0499d's misses, and the p99 of writes is lower in every pair of runs.
- **Worse:** the median `freight` write by 12 to 33 ms, the idle scan's answer by about 22 KB, and disk use by about a tenth. The causes were not examined.
- **The engine's own gain is unknown.** AVX2 alone makes scans about three times as fast, which could explain all of the fall in `freight`'s core-seconds. In the only runs with equal backends, the first comparison, the new engine was worse and lacked views. `TALLYHOUSE_BACKEND=portable`, or a processor with IFMA, would separate the two.
- **Not measured:** 50 million rows, runs of 240 s, IFMA, `lanes`, `dashboards`, and the baseline a510cf29. No generation forms below 8.4 million rows. 9007a4e precedes the changes that keep a busy sequencer and spread writers by delay.

So the goal is not yet shown at setup H itself.

In the first benchmark, the identical replica files of each network were hard-linked to save disk space, so its nodes shared their page cache.
