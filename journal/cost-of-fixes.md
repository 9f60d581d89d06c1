# What the fixes of 0.3.0 cost

    tallyhouse bench --clusters 10 --nodes-per-cluster 1 --rows 2000000 --duration 40

Release builds of 0940dcd and d8aee66 ran alternately on an idle 32-core AMD EPYC machine, with one cluster rolled back. 2,000 queries a minute saturate it, so both miss the latency targets. No run had a violation.

| Three runs each | 0940dcd | d8aee66 |
|---|---|---|
| CPU seconds, with the load | 2,312; 2,008; 2,020 | 2,046; 2,057; 2,010 |
| Published queries, p50 ms | 661; 403; 445 | 487; 409; 402 |
| All queries, p99 ms | refused; 8,205; 10,261 | 8,320; 9,140; 8,959 |
| Missed queries, % | 2.72; 0; 0.29 | 0; 0.07; 0 |
| Writes, p99 ms | 2,725; 1,497; 1,318 | 1,209; 940; 1,216 |

No cost stands out from the variation between runs. The fixes were measured together, not one by one. Each bug's own file has the costs that this workload does not show.
