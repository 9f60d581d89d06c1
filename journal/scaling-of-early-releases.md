# Releases 0.1.0 and 0.2.0 on 60 machines

**At 500 million rows with six faulty clusters, the median query takes 0.31 s, but p99 is 7.4 s against
a target of 2 s, and writes take 4.5 s at p99.** No checked answer was wrong, and no row was lost.
These figures are from release 0.2.0, without generations.

The figures are from 60 virtual machines of 4 cores (AMD EPYC, AVX-512 IFMA) and 16 GB, and one 8-core
client. Each machine is one cluster of 5 nodes, and `f` is 6. Round trips take 2 to 3 ms. Traffic is
tunneled, links carry about 80 MB/s, machines differ in speed by up to two times, and an idle network
takes 0.7 cores of each. Each figure is from one run.

```sh
tallyhouse deploy --hosts hosts.txt --dir net --clusters 60 --nodes-per-cluster 5 \
    --threads-per-node 4 --memory-budget-mib 2560
net/control.sh start HOST --fault-file fault.toml     # each machine; built with --features byzantine
bench="tallyhouse bench --dir state --profile net/profiles/owner.toml --rows 500000000"
$bench setup
$bench load --shard $INDEX/60                         # each machine
$bench run --ingest-rate 50000 --duration 600 --run-seed 104
$bench check --sample 500
```

## 2,000 queries a minute and 50,000 rows/s

`freight` for 600 s, at commit `8ea8676`. Latencies are p50 / p99 in seconds.

| | Six faulty clusters | Target |
|---|---|---|
| Refused or timed out | 19 of 20,025 (0.09%) | Under 0.1% |
| All queries | 0.31 / **7.4**; 94.5% within 2 s | p99 2 |
| Published | 0.23 / **2.0** | 0.25 / 1 |
| Drill-down | 0.43 / 4.0 | |
| Ad hoc | 1.5 / **25** | p99 5 |
| Writes | 0.42 / **4.5** | p99 1.5 |
| State age, p99 / maximum | **5.3** / 9.0 | 4 / 10 |
| Warm published answer, p50 | **173 KB**, 23 ms | 100 KB, 30 ms |
| Uncached whole-table scan, idle network | 1.3 s, **1.9 MB**, 124 ms | 2 s, 1.5 MB, 400 ms |
| Answers compared with the oracle; violations | 502; 0 | 0 |
| Busy cores of 240 | 141 | |
| Largest anonymous memory of a node, MiB | **2,750** | 2,560 |

The six faulty clusters are all candidates of the stream. In the second burst one is killed, one is
rolled back, and four begin `stale-state`, `drop-data`, `false-commitment` and `wrong-result`.

Loading took about 2 minutes, and indexes were complete at most 6 minutes later. They take 43% of the
rows' stored size.

### Bottlenecks

- **Ad hoc scans.** 38% of the ad hoc queries take over 2 s, and they are two thirds of all misses.
- **Answers grow with the window.** Each segment has its own indexes, and the stream adds a segment every 21 s.
- **Writes.** Without faults and default indexes, their p99 was 1.1 s. Which of the two slows them has not been determined.
- **Memory.** Four of the 60 machines had a node above its budget, by up to 7%, so leave that much room.

## Figures of release 0.1.0

The following were measured on the same kind of machines, with 10 declared views and no default
indexes, and have not been repeated. Those marked † are from slightly earlier builds, which
[the journal](scaling.md) describes.

### One uncached scan

![Latency against the number of machines](figures/scan-latency.svg)

`SELECT firm, sum(freight_usd + K), count(*) FROM shipments GROUP BY 1` by `tallyhouse sql`, with a new
`K` each time, on an idle network †. [A patch](../experiments/scan_workers.patch) restricts the workers
to evenly spaced clusters. [Data](figures/scan-latency.csv); [script](../experiments/plot_scan_latency.py).

| Machines | 8 | 15 | 30 | 60 |
|---|---|---|---|---|
| Median seconds | 2.97 | 2.09 | 1.55 | 1.35 |
| Efficiency against 8 (target 80%) | | 76% | 51% | 29% |

The medians fit `1.1 s + 15 s / machines`. The constant includes the coordinator's check of 60 pieces,
the final step, the transfer and the client's start and verification. The answer has 1.8 MB (target
1.5 MB), and verifies in 0.11 to 0.26 s. Within a minute of a restart of all nodes, 60 machines took
1.7 to 2.7 s.

One 4-core node that holds all 500 million rows (more than its 16 GB of memory) answered in 26.5 s, with a state
0.2 s old and a peak of 1,847 MiB in a budget of 4,096. It proved 24% of the rows twice.

### Highest rates

| Load | Result | Bottleneck |
|---|---|---|
| 400,000 rows/s for 50 s † | Writes take up to 7 s while the writers spread over the lanes. From 15 s on, p50 0.35 s and at most 1.7 s | |
| 500,000 rows/s for 60 s | Writes take up to 32 s for the first 45 s. Then p50 0.42 s and at most 2.1 s | All writers start in one lane, and batches that are queued there stay. Afterwards, cores: 3.3 of 4 on the busiest machines. At 400,000 rows/s, views were the largest share |
| 20,000 published queries/min and 5,000 rows/s for 40 s, 4 clients † | None of 13,370 timed out. p50 0.15 s, p99 1.2 s | Not reached: nodes and clients were half idle |

These runs were not compared with the oracle.

### Other figures

| Measurement | Result |
|---|---|
| Load of 500 million rows from 60 loaders | 78, 85 and 89 s, in three networks |
| Backfill of the 10 views | 148, 135 and 150 s |
| Stored bytes, all replicas † | 177 GB of rows, 2.83 to 2.98 GB a machine; 19 GB of views (11%) |
| Longest gap between signed states, in the 600 s run | 0.39 s |
| The same, when six candidates lead six consecutive views and withhold their blocks, under full load † | 3.14 s. The slowest write took 3.35 s |
| Partition into 20 and 40 clusters for 20 s | No receipt, and no answer after 5 s. Receipts resumed within 1.2 s of healing, and answers within 1.5 s. No write failed, and the history is clean |
| 1,020 nodes, 17 a machine, on a much earlier build; 8 million rows; 60 s of 2,000 queries/min and 5,000 rows/s; no faults | Every latency target met: all queries p99 1.4 s, published 0.11 / 0.41 s, writes p99 0.45 s. 1,908 answers equal the oracle |
| 12 power losses in 150 s, 4 of them of every machine, at 15,000 rows/s (4 machines, 8 nodes; a much earlier build) | No write failed. All 2,249,976 rows are present once, and 149 answers equal the oracle |

The examples `choose_faulty_clusters` and `follow_headers` of `tallyhouse-deploy` select those leaders and measure the gaps.

### Cost model

`N` is the row count, a piece is 2^23 rows, and `f` is 6. The constants are fitted to the runs above,
and have not been checked at a larger size.

| Quantity | Model | At 500 million | At 20 billion |
|---|---|---|---|
| Storage | 44 B x `(f + 2) N`, plus 11% for views | 196 GB | 7.8 TB |
| Load | 41 core-µs x `N` | 85 s | 230 core-hours |
| Backfill | 70 core-µs x `N` | 146 s | 390 core-hours |
| Scan: workers | 120 core-ns x `N` | 60 core-s | 2,400 core-s |
| Scan: answer | 30 KB a piece | 1.8 MB | 72 MB |
| Scan: client | 3 ms a piece | 0.18 s | 7 s |
| Scan: coordinator | 30 core-ms a piece | 1.8 core-s | 72 core-s |

At the same rows per core, 20 billion rows need 9,600 cores, on which loading and backfill take as
long as here. A whole-table answer does not scale: its 2,384 pieces would take a 4-core coordinator
18 s and the client 7 s, past the 10 s limit on a state's age. Merges now spread the
coordinator's share, but the client still verifies every piece.
