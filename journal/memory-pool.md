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
