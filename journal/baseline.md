# The baseline

The tag `baseline` is commit a510cf29dab69a3eb98c40c6e21cbd6ba3de2c5d: the first on which the benchmark ran end to end. It has zero knowledge, suppression, payment and piece caches, and no indexes or views.

## At setup S it does not finish loading

On an otherwise idle 32-core machine, `tallyhouse bench --no-views` ran three times for 330 to 360 s, each time resuming the same load. No run reached its queries, and each used about 10,500 core-seconds. So the baseline has no latency at setup S.

Commit 00b8069 ran alternately with it and did little better: it finished the load late in its second run, at 69,000 rows/s. Neither was profiled there. On 60 machines the baseline's load collapsed from retransmissions and sequencer rotations, and 00b8069 derived views for every short-lived bulk block; both were fixed separately. A later build loads setup S in 108 s.

The mistake was to start the comparison without having loaded setup S once. It gave no latency figure for either side, and an alternating comparison on a smaller table is still to be done.

## On a smaller table

6 million rows, 4 nodes of 8 threads, 400 queries/min, 5,000 rows/s, 30 s, the same 198 queries. One run each, on a machine with a load average of 50 to 140, so the latencies are rough.

| Build | p50 | p99 | Published p50 / p99 | Rows proved | Core-s per answer |
|---|---|---|---|---|---|
| `baseline` | 663 ms | 16.1 s | 574 ms / 11.3 s | 459 million | 1.58 |
| With indexes, views, hedge backoff and a longer allocator purge delay | 145 ms | 5.3 s | 121 ms / 637 ms | 57 million | 0.74 |

The gains of those changes were not separated here; `rollups.md` separates indexes from views. In the baseline's profile, zeroing fresh pages was the largest single item, at 13% of all samples.

One core, about the time of the tag: Q1 at 11 to 21 million rows/s.
