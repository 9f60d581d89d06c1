# Scheduling by measured speed

**Problem.** A coordinator took every node for as fast as itself. With 100 concurrent scans, 23% timed out instead of being refused. On 60 machines at 150,000 rows/s, 2,000 queries caused 56,396 further attempts of jobs.

Unless noted, figures are simulated time from `query/src/scheduler/simulation`, which runs the real scheduler.

## How a node learns its speed

| Option | Outcome |
|---|---|
| Each coordinator learns each worker's ratio from its replies | 42 coordinators and 60 machines need thousands of jobs, and the first scans pay for them |
| Each node reports its tasks' measured over estimated time | On 60 equal machines that ratio was 0.58 to 1.32 for single pieces (p10 to p90), since it follows the query. A node that seems slow gets no jobs, and so no correction |
| **Each node times a fixed kernel every 2 s** | Chosen. It is known before the first query, and equal work on all nodes |

The first kernel was a sumcheck of dot products. Its conversions to packed values hid most of the difference between backends: `ifma`, `avx2` and `portable` took 1, 2.3 and 4.2, where proofs take 1, 2.5 and 7.5. Bare products and bindings take 1, 3.3 and 7.4, on a Zen 5 with every hardware thread busy. A CPU quota does not show in this figure. It lowers the reported cores, which placement reads, but not the choice of coordinator.

## A third of the machines at a third of the speed

Sixty machines with 40 ms round trips, against a uniform network of equal total speed. p99 of all queries in seconds, for four seeds:

| | 13 | 1 | 2 | 3 |
|---|---|---|---|---|
| Uniform | 1.21 | 1.13 | 1.31 | 1.44 |
| Mixed, all nodes report one speed | 2.21 | 2.13 | 2.43 | 2.53 |
| **Mixed** | 1.21 | 1.12 | 1.38 | 1.43 |
| Uniform, with the old timeout of a first probe | 1.78 | 2.10 | 1.62 | |
| Mixed, with that timeout | 2.23 | 2.19 | 4.35 | |

The last two rows also had 40 ms between the nodes of one machine; without that, seed 2 gave 1.63 and 3.70. A node that had never answered counted as 0 ms away, so its probe timed out after 25 ms, and the coordinator placed jobs blindly. **The wrong guess** was that placement weighed a slow core too little. Raising that weight 2 or 3.6 times gave 3.3 and 3.4, and nothing after the fix.

A reply names the coordinators that are over twice as slow as the median. Weights in the hash would balance better, but on real machines of one type the mean cost of a piece varied from 0.67 to 1.31 times its estimate, and each plan that moves loses its cache. Redirecting from a slow coordinator would cost a round trip for each query.

## A hundred scans within 100 ms

Ten machines with three nodes each. Estimates are 0.6 times the truth.

| | Answers | The last, s | The last refusal, s |
|---|---|---|---|
| Only coordinators refuse | 83 | 47.6 | 0.2 |
| Workers refuse too | 34 | 21.5 | 23.0 |
| **And the first error ends the query** | 34 | 20.6 | 0.4 |

All coordinators had probed before any job arrived. Reserving capacity with the probe would also close that race, but the reservations of refused queries would then refuse the next ones. `try_join_all` reports errors in order once it has over 30 futures, so a refused scan ran until its earlier pieces had finished. Two guesses came before that one: that the stall timeout ended those jobs, and that hedges were refused.

On sixty machines, with scans of 50 to 200 core-seconds, 32 are answered within 27.8 s and the others refused within 2.4 s. That is near the timeout of 30 s, because no estimate has been corrected yet.

## Holders that lack the rows

Of those 56,396 attempts, 48,027 ended with "does not hold". The state lists every coordinator as a holder of the newest rows, however far its copy lags, so each job walked through up to 42 nodes, and admission counted their cores. A coordinator now remembers such a node for 10 s, for jobs with the same holders. With 20 of 28 holders lagging, 20 queries waste 20 attempts instead of 301.
