# One memory pool

**Problem.** Four crates each took a fraction of the node's budget, and the fractions added up to 175%. Two of them also admitted an oversized request by lowering its size to their limit. One GROUP BY took two validators past four times their budget.

| Option | Verdict |
|---|---|
| One counter, first come first served (DataFusion's `GreedyMemoryPool`) | A flood of messages or a scan stops ingest, and with it the table |
| A fixed share for each consumer | At 1 GiB, fourteen shares leave none that holds a 24 MiB batch and a 128 MiB answer |
| A limit in the global allocator | It can only abort |
| **A guaranteed share each, and one shared region of 15%** | Built. The sum is checked at compile time |

Proving does not borrow. Its buffers stay resident in an arena, so the memory could not be given back, and a scheduler that knows its limit can refuse a query before it starts.

A reservation bounds estimates, not allocations. The chain's state has no consumer: it is part of a baseline of 6%. So are the answers that await their buyer, which can exceed that under a budget of 3 GiB, and a worker's compiled plans of the last second.

## Libraries

- moka admits a key to a full cache only if it was requested more often than the victim. A piece is inserted after one request, so a full cache kept 11% of new pieces. All caches of the pool are LRU.
- mimalloc multiplies the purge delay of its arenas by 4, so 15 minutes were an hour. The multiplier is now 1.
- With all reservations within their limits, a node under `analysts` still reached 8,006 MiB of 8,192: the arena and the heap each keep their own peak. A thread now has mimalloc return all freed memory above 80% of the budget.

## Enforcing the budget on the resident size

At setup M nodes still reached 2,750 MiB of 2,560. The suspects were the chain's state, unfetched answers and compiled plans. **That guess was wrong**: the snapshot had 1.6 MB. Four local nodes with 4 threads and a budget of 160 MiB showed the cause, with about 20 MiB reserved:

| Build | Peak of each node, MiB | Queries answered, of 96 |
|---|---|---|
| Purge above 80% | 203 to 225 | 96 |
| + release the arena, idle threads and caches, and cancel the largest proof | 171 to 185 | **48** |
| + purge parts of huge pages | 136 to 152 | 96 |
| + no huge pages | 104 to 108 | 96 |

With transparent huge pages, mimalloc purges only ranges of 2 MiB that are entirely free, so one small block kept each of them. The second row shows the danger of a watchdog alone: it cancelled every proof and freed nothing. Nodes now purge in units of 64 KiB, and use no huge pages under a budget of 512 MiB.

At 512 MiB, with huge pages, a backfill and then 900 queries a minute beside four very large ones peaked at 437 MiB. No proof was cancelled, the caches were emptied once, and two of the large queries were refused before proving.

| Option | Verdict |
|---|---|
| A consumer for the chain's state | Not built: 60 s of states share most of their nodes, so it has no cheap measure. The resident size covers it, and whatever else is added later |
| Reservations for unfetched answers | Built. They take at most half of the limit of partial results, except for one larger answer |
| A check of the resident size in each large allocation | Not built: it cannot stop the allocation either. The polling interval instead shrinks with the remaining room |

At setup M the peak was then 1,904 MiB in a run of 180 s, with three purges and no cancelled proof. The earlier overrun was in a run of 600 s.

## Details of the implementation

### Thresholds on the resident size

Reservations are estimates, so on Linux a node also watches its resident size, every 5 ms near the limit:

| Above this share of the budget | The node |
|---|---|
| 75% | Returns freed memory to the system, and stops idle proving threads |
| 78% | Runs large proofs one at a time |
| 85% | Empties its caches |
| 88% | Cancels its largest proof, which is retried as after an overload |

A proof stops at its next checkpoint, and other work is not cancelled, so this is not a limit that the kernel enforces. If `memory_reclaims_total{kind="Tasks"}` keeps growing, the budget is too small.
