# One piece for each cluster

## Problem

At 150 million rows, whole-table answers had 40 to 76 pieces, up to 5.3 MB and 1.5 s of verification. Most of a
piece is the messages of two fraction trees, which hardly grow with its rows.

With 60 clusters of five nodes and `f` = 6, runs `r`, `r + 15`, `r + 30` and so on lie in the same eight clusters,
each on another node. So 68 runs form at most 15 groups that each have at least four clusters to choose from, and no row moves.

A piece has about 680 sequential challenges. The test machines have round trips of 2 ms, so a leader that
collects each round would add 1.4 s, or 0.5 to 0.7 s if it finished each layer alone from 2^8 entries.

## Options

All but the last were only reasoned.

| Option | Verdict |
|---|---|
| One scan table, with its rows on several nodes | The verifier would not change. But units are ordered by level, so a node's rows are no subtree, and every witness generator would have to be distributed |
| One builder with a scan for each node, and one partial table | The solver's calls are sequential, so the nodes would take turns |
| A shared table and opening for separate proofs | No rounds, but they are 5 KB of 55 |
| Commit to each layer at 2^8 entries, and batch the last rounds | No rounds, about 40% fewer bytes, 50 to 100 ms more for each piece, and a new argument |
| Commit to the messages of several rounds at once | A point costs the verifier more than the scalars that it replaces |
| **Each node's circuit is a share of one program, which also merges their outputs** | Witnesses stay local. The statement, covers, cache key and output are those of an ordinary piece |

The verifier does change, in `proof` and `circuit`: each share has an aligned subtree, and the proof names the shares.

## Exchanges

Counted for a tree of 2^25 leaves a share.

| Change | Gain by itself |
|---|---|
| All provers keep the transcript, and each sends to all | Half a round trip an exchange, for 20 messages in place of 8 |
| The top of the tree and the last rows of each layer are exchanged whole | 300 to 152 exchanges |
| Grids of three and five variables, from 2^15 rows on | 152 to 90 |

Six ad hoc queries with shares of up to 2^20 rows need 85 to 156 exchanges, by the count that the scheduler uses and a
test compares with a real proof. With 2^24 rows a plain scan needs about 130, and one with look-ups about 280. At
2 ms that is an estimated 0.2 and 0.4 s. Of the 280, about 110 are the sumchecks over rows, nodes and pairs and the closing
one, which have no grids.

## Measured

`time_scans --seed 41 --query-count 12`, queries 1, 2, 4, 6 and 8: `--rows 1048576`, against `--rows 4194304 --shares 4`.
One run of a development build on an overloaded Zen 5 with `ifma`, in thread CPU time.

| Mean | One piece | Four such pieces | A joint piece of four shares |
|---|---|---|---|
| Proof, KB | 34.0 | 136 | 49.8 |
| Verification with a final step, ms | 9.8 | Not measured | 16.5 |

So a share adds 5 KB and 2 ms. Extrapolated to 68 runs, a plain scan has 0.7 MB of proofs and 0.7 of manifest. A typical
ad hoc scan has 1.1 MB of proofs in place of 3.7, and 0.7 to 1.3 of covers, **which still exceeds 1.5 MB**.
No latency was measured, since the load average was 50 to 600.

## The choice

The coordinator predicts each team's time from its probes: the slowest share, a penalty for other work on any of the
machines, the exchanges at 0.65 reported round trips each, and the merge. It picks the deadline that minimizes the last
arrival less 10 ms and the merge time for each piece saved. Those constants are estimates. With them, 15 groups of four
are joint on an idle LAN of 1 ms, and not at 5 ms, on half-busy machines, or if there are only three groups.

There is no joint piece for a plan whose groups are nearly as many as its rows, since the merge would only be serial. Nor is there
one under a public limit on groups, where falling back would show that the limit was exceeded.

## What failed

- **Precomputed masks** are local to a node, so the provers' pads differed. Unit tests had an empty pool, and passed.
- **Only a run's holders have its directory**, so no prover could name the others' shards. The leader now collects them.
- **A limit on a prover's total waiting time** ended many proofs on an overloaded machine. It now limits one exchange, and the coordinator hedges a slow piece.
- **A prover began its grids once its level was in memory**, which depends on the size of its share. One of six real queries failed with unequal shares, after all unit tests had passed. It now recomputes those rows.

None of these could give a wrong answer: the leader verifies the proof, and the coordinator falls back to separate pieces.
