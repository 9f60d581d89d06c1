# One scheduler

**Problem.** Four job classes, five stages that ordered workers and six nested retries had been tuned on one workload and one machine. On ten machines, cheap queries were refused along with expensive ones: at 3 and 10 times the capacity, answers per second fell by 39% and 57%. A job above its class's memory was clamped and run. A piece whose only complete holder was silent waited 19 s before it was split.

## Design

| Question | Options | Choice |
|---|---|---|
| Order | Arrival; arrival plus a slack (the old way); least remaining cost of the whole query | The last, which maximizes the number that finish in time. With a slack, a burst's scans end up before new cheap queries just when they are late anyway |
| Preemption | Nice values; `SCHED_IDLE`; only short jobs; checkpoints in the prover | Checkpoints, at each challenge and parallel loop. `SCHED_IDLE` stops a thread while it holds a lock. Each further job costs 30 ms. The new task starts at once, and the old one yields at its next checkpoint, where it can also be narrowed or cancelled |
| Fairness | A queue for each key; a demotion by recent usage | Demotion. A queue for each key gives every scan an equal turn, and loses the order by cost. Usage counts only a key's queries of no greater cost, so a proxy's scans do not delay its dashboards |
| Admission | At each worker; at the coordinator | At the coordinator, from load reports by rank. A worker that refuses one job wastes all the others |
| A worker's plan | Compiled for each job; once for each query | Once. The request travels encoded, and is decoded, verified and compiled once |

## Each rule's own gain

`query/src/scheduler/simulation` runs the real scheduler, failover and calls on ten simulated machines of 3.4 effective cores. Every query starts in the newest run, which four of them hold. Estimates are 0.6 times the truth, with noise. One seed each, and one rule changed in each row.

| | Burst of 290 a second: p99, s | 6% scans: late or refused of 8,000 | 30% scans: within 2 s | 10 times the capacity: answers a second, within 2 s | Polite p99 beside a greedy key, s |
|---|---|---|---|---|---|
| All rules, a thread for each 0.4 s | 0.45 | 55 | 84.9% | 160, 144 | 0.79 (alone: 0.52) |
| In order of arrival | 2.60 | 223 | 60.3% | 176, 64 | 1.02 |
| By total cost, not remaining | 0.46 | 62 | 84.5% | 162, 123 | 0.61 |
| Placed by hash, not by load | 0.77 | 123 | 81.8% | 169, 153 | 2.05 |
| Placement ignores the scans that a job would preempt | 0.53 | 62 | 84.7% | 162, 145 | 0.66 |
| No demotion | 0.45 | 53 | 84.9% | 160, 144 | refused |
| No limit on planning refused queries | 0.45 | 55 | 84.9% | 135, 122 | 0.96 |
| No correction of estimates | 0.66 | 45 | 86.2% | 166, 83 | 0.98 |
| 1 or 4 jobs a holder, not 2 | 0.50, 0.45 | 71, 51 | 84.9%, 84.8% | 160, 144 | 0.91, 0.82 |
| **A thread for each 0.8 s (kept)** | 0.51 | 42 | 86.3% | 160, 144 | 0.82 |

Refusals take 19 ms at p99. The busiest machine does 1.07 times the mean work, and 1.2 times with one lost. A lone scan of 30 core-seconds takes 1.29 s, where all cores without any overhead would need 0.88 s.

## What failed

- **Uncorrected estimates did better on scans.** Being too low, they gave each job fewer threads, and four threads are only three times as fast as one. That is how the last row was found.
- **Faster aging**, to bound the wait of the last query admitted in an overload (p99 19 s). Halving the cost every 2 s made that 10 s, but doubled the polite p99 beside a greedy table.
- **Admitting by the backlog alone** until a node is saturated, to avoid the last refusal in 8,000 below capacity. It stayed, and the slowest query of an overload took 41 s in place of 26.
- **Hedging every late job.** Without load probes, hedges of scans at both levels kept the hot nodes busy with copies, and some queries never finished. A node that completes other calls now gets six times as long, and at most `f + 1` clusters work on one call.
- **Deferring each further hedge of a client in proportion.** The hedges of a long query then began after its header had expired, so one coordinator could withhold it for good.

## What ten real machines showed

The first runs, one each, with a cluster turning bad: `freight` had a p99 of 1.1 s, and `lanes` 1.04 s. Indexes and grants had changed too. But `analysts` finished only 47% within 2 s, and only 1,400 of its 5,860 core-seconds went into those. The simulation had missed these causes, which the nodes' debug lines showed.

| Finding | Change |
|---|---|
| Four threads of one proof used 1.3 cores at the median and 2.3 at p99. The simulation had assumed all four. A node that gave a proof all its threads was up to half idle, and reported itself saturated and slow | Three further threads count as one core. Speed is measured on single-threaded tasks only. Three jobs a holder in place of two. The simulation now has the measured scaling |
| A late hedge carries an expired header. The nodes that refused it were penalized once the first attempt succeeded, and got no jobs | Only attempts before the successful one are judged |
| A job that was pending at its holder counted as free, so a repeat of a scan ran at the rank of a cheap query | Pending jobs count in full. For a hedge, cached ones do too |
| 7% of all jobs were finished by a further attempt, and 1,292 client hedges reached an outcome | A saturated node gets three times as long. A hedge that would wait over 1 s is refused |
| Queries above 1 core-second took 7 times their predicted cost at the median. Besides the pending jobs, the correction was a geometric mean, which empty pieces pulled down | An arithmetic mean |
| In a second run, the merges and checks of queries of 25 to 70 core-seconds took a quarter of all CPU time, at the rank of their own cost of about 1 s. They preempted the scans that could still finish in time | Merges count toward their query's cost, and no later step ranks below a quarter of that |
| Preempted proofs of those queries held up to 3.5 of 4 GiB, and cheaper queries had to wait for them | The more a query costs, the more memory it leaves free, up to half |
| `lanes` refused 0.1% of its queries at 45% load, for a wait of 1.3 to 2.3 s at one hot node | A saturated node allows 2 s in place of 1 |

After these changes the simulation had a polite p99 of 1.37 s beside a greedy table, against 0.63 s alone: an equal share left the cheapest half of the flood undemoted. A share of `n` accounts is now `1 / (n + 1)`.

## What 60 machines showed

With these rules, ten machines finished 98.7% of `dashboards` and 78% of `analysts` within 2 s, and no node passed 7,002 of 8,192 MiB. At 500 million rows the p99 was 22.8 s, and four coordinators exceeded their budget by up to a third.

Ranking checks at a quarter of their query's cost was wrong there: each waited 2.8 s for 15 ms of work. That wait counted as the worker's lateness, so the job was sent again, and every reply waited for its own check, outside the memory pool. There were 2.5 further attempts for each job.

A check now ranks as at most 1 s, no attempt starts while a reply is being checked, and a waiting reply has a reservation. These three were tested in the simulation and on a local network only.
