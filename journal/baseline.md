# The baseline

The tag `baseline` is commit a510cf29dab69a3eb98c40c6e21cbd6ba3de2c5d: the first on which the benchmark ran end to end. It has zero knowledge, suppression, payment and piece caches, and no indexes or views.

## At setup S it does not finish loading

On an otherwise idle 32-core machine, `tallyhouse bench --no-views` ran three times for 330 to 360 s, each time resuming the same load. No run reached its queries, and each used about 10,500 core-seconds. So the baseline has no latency at setup S.

Commit 00b8069 ran alternately with it and did little better: it finished the load late in its second run, at 69,000 rows/s. Neither was profiled there. On 60 machines the baseline's load collapsed from retransmissions and sequencer rotations, and 00b8069 derived views for every short-lived bulk block; both were fixed separately. A later build loads setup S in 108 s.

The mistake was to start the comparison without having loaded setup S once. It gave no latency figure for either side.

## On a smaller table

6 million rows, 4 nodes of 8 threads, 400 queries/min, 5,000 rows/s, 30 s, the same 198 queries. One run each, on a machine with a load average of 50 to 140, so the latencies are rough.

| Build | p50 | p99 | Published p50 / p99 | Rows proved | Core-s per answer |
|---|---|---|---|---|---|
| `baseline` | 663 ms | 16.1 s | 574 ms / 11.3 s | 459 million | 1.58 |
| With indexes, views, hedge backoff and a longer allocator purge delay | 145 ms | 5.3 s | 121 ms / 637 ms | 57 million | 0.74 |

The gains of those changes were not separated here; `rollups.md` separates indexes from views. In the baseline's profile, zeroing fresh pages was the largest single item, at 13% of all samples.

One core, about the time of the tag: Q1 at 11 to 21 million rows/s.

## Against release 0.1.0

On 6 million rows, 4 nodes and 600 queries a minute, three alternating runs missed 82, 97 and 97% of the queries at the baseline, and none at 14adee8 (p99 3.8, 2.5 and 3.5 s). The idle whole-table scan went from 1.6 to 2.8 s.

### Why the idle scan got slower

It went from eight threads to one.

**From the code.** Six million rows are one run, so one piece. The baseline gave every piece estimated above 120 ms all of a node's threads. Release 0.1.0 ran pieces estimated at up to 400 ms on one thread, which is more efficient under load, and did so on an idle node too. It divided a piece among its holders only above 700 ms. Estimates were constants for AVX-512 IFMA, and no measurement corrected them.

**Measured**, with release 0.1.0 on 6 million rows and 4 nodes of 8 threads, from each thread's CPU time:

| Backend | Runs | Latency | Threads that proved the piece |
|---|---|---|---|
| IFMA | 4 | 0.6 to 1.0 s, of which 0.1 to 0.4 s was waiting for a core | One, for 0.33 to 0.39 s |
| `TALLYHOUSE_PORTABLE=1` | 3 | 2.2, 2.4 and 2.7 s | One, for 2.0 to 2.4 s. Two more ran for 0.9 to 2.7 s together, as hedges would |

**Inferred.** The logs of the original comparison were not available, and the baseline was not built again. The portable backend reproduces its 2.8 s, so its machine probably lacked IFMA or was as slow. The baseline's 1.6 s then means that eight threads were about 1.5 to 1.8 times as fast as one, or more if its prover was slower.

Today a proof of over 80 ms takes idle cores, and measured times correct the estimates.

## Release 0.1.0 against b8fdd8c

`freight` at setup H, 240 s a run. Each of two sets of machines held both networks, and ran new, old, new, old.

| Machines | Seed, fault | p99 at 14adee8 | Missed | p99 at b8fdd8c | Missed | Idle scan, old; new |
|---|---|---|---|---|---|---|
| A | 101, rollback | 1.07 s | 0 | 0.77 s | 0 | 0.55 s, 207 KB; 0.57 s, 353 KB |
| B | 101, rollback | 1.53 s | 0 | 0.86 s | 0 | 0.46 s, 207 KB; 0.36 s, 353 KB |
| A | 102, pause | 2.65 s | 0.18% | 1.06 s | 0 | 1.22 s, 252 KB; 0.96 s, 387 KB |
| B | 103, wrong results | 6.37 s | 0.32% | 0.90 s | 0 | 0.60 s, 252 KB; 0.63 s, 387 KB |

With seed 101 the total CPU hardly fell: 11.8 and 12.1 cores against 11.2 and 11.8. The gain on this workload is in the tail. The idle scan's answer grew, because it has more pieces.

## Against e55f18d2

One million rows, 4 nodes of 8 threads, 600 queries a minute for 30 s, no faults, seed 7937. Three alternating runs on an idle 32-core AMD EPYC (family 25, model 1) without IFMA, where e55f18d2 uses `avx2`. Each commit ran its own driver and default views. No run had a violation.

| Build | Timed out, of 290 | All queries, p50; p99 | Writes, p50; p99 | Idle scan | Core-s per answer |
|---|---|---|---|---|---|
| `baseline` | 13, 35 and 19 | 2.5 to 5.8 s; a miss | 237 to 300 ms; 1.4 to 2.2 s | 1.2 to 1.3 s | 5.4 to 5.9 |
| e55f18d2 | 0 | 83 to 86 ms; 232 to 288 ms | 243 to 252 ms; 0.42 s | 127 to 141 ms | 0.28 to 0.29 |

The baseline was saturated, so its latencies are mostly queueing. In its second run the cores also waited 184 s for the host.
