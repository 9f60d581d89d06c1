# Background costs with many nodes and many segments

## I/O and consensus

At setup M they took 32 of 71 cores, and at setup L 42 of 144. **They were profiled, but not reduced.**

Figures are millicores for each node, with `eb8cf785`. The local ones are from one run of 17 clusters of 5 under a stream of
5,000 rows/s, on a shared Intel Xeon. Those of L are from the nodes' metrics.

| Threads | Local, median | L: tenth percentile; median; maximum |
|---|---|---|
| `blocking` | 10.6 | 26; 40; 136 |
| `io` | 5.2 | 39; 66; 328 |
| A validator's engine | 37 | 102; 116; 172 |

**Roofline.** A follower must check five certificates a second, which took 6 millicores, and execute the blocks, which
took about 2. So a follower with little data is within twice its roofline. A validator spends 16 on BLS arithmetic,
and about the same with 60 clusters.

**Wrong guess:** that following the chain costs 0.1 cores. It costs 0.016, so 1,000 followers need 16 cores.
The rest comes with a large table. It was not profiled at L, and these suspects are from reading the code:

| Suspect | Growth with 1,000 nodes | Option, not built |
|---|---|---|
| Each of 140 merge nodes polls the inventories of all others, and HTTP/2 pings each open poll every 2 s | At most 168 merge nodes | Longer polls without pings. They also detect failures, which would become slower |
| The scrub reads at least 2 MiB a second, and a holder audits a peer every 500 ms | Linear in the holders | Rates that follow the stored bytes |
| A node with tasks sends its demand to every sibling | Linear in a machine's nodes | One aggregating sibling |

700 further nodes should therefore add between 11 cores, as idle followers, and 45, at L's tenth percentile.
**No network had 1,000 nodes.** One of 180 nodes with small segments overloaded the shared machine, and one of its validators
exited without a message. The cause is unknown.

## 30,000 segments

The network and the table are those of [the manifest's entry](manifest.md), with budgets of 4,096 MiB.

### Merges waited for passes

After a load of 28,000 segments, the view was merged only after 40 to 60 minutes, and the indexes of runs were then under half
complete. Merging took 0.02 cores of a node. The compactor started three tasks after each pass over all
generations, and then paused for up to 1 s, so the rate of tasks fell as the table grew.

It now starts the next due task whenever one ends during that pause. A task that has ended is not repeated before the next pass.
Development builds alternated on that table, at load averages of 23 to 80:

| | Before | After |
|---|---|---|
| Shards derived or checked in 20 s | 280, 516, 617 | 21,139, 29,920, and 11,219 until none was left |

A shard of the default geometry takes seconds, so it gains far less. That was not measured. A pass is still quadratic in a view's
generations, which reached 3,174 during this load.

### Memory

Nodes had 1.8 to 3.0 GB resident. `heaptrack` on a restarted node, with the system's allocator, found a peak of 518 MB:

| Allocation | MB |
|---|---|
| Memory touched in advance for proofs, and freed | 285 |
| The state's tries | 110 |
| Lists of generations, copied for each retained state that changes one | 44 |
| The validators' mesh; the index of objects | 22; 20 |

So most of the resident size is probably free heap and huge pages, which a node releases only at 75% of its budget. It stayed
below that threshold. Restarted with 2,048 MiB, a node had 0.9 to 1.0 GB while it derived indexes. Nothing was changed.

### Queries

Medians of 20 distinct queries, or of three scans, with `eb8cf785`. CPU times are the means of the nodes' query tasks.

| KB; core-ms | 2,000 segments in 6 generations | 30,000 in 11 |
|---|---|---|
| Average by port, from the view | 16; 13 | 108; 144 |
| Daily trend of two ports, from the view | 15; 10 | 38; 39 |
| Whole-table scan | 819, verified in 90 ms | Not measured |

**The target of at most twice the bytes and time is missed.** At 2,000 segments the final step read the view itself, and at 30,000
the queries had pieces. The likely cause is that a stored row stands for at most one segment's rows, so the view has at least
30,000: 117 pages here, but 8 with the default geometry. It was not confirmed.

The scan meets its 1.5 MB only on this narrow table with four nodes. [Setup L](setup-l.md) had 2.6 MB.
