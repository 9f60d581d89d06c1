# The tree of proofs

## Problem

An answer had pieces and one final step, with pieces cut along lanes and runs.

- The final step was one job of any size: 3.7 GB in a budget of 1 GB.
- A repeated query proved its whole tail again, as a piece, and merged all pieces again.
- A selective query paid for about 20 pieces when the table came from small files.
- Each level of a `ROLLUP` under an aggregate grant scanned the table.

Unless noted, figures are thread CPU times from single runs of a development build, on a machine with a load average of 50 to 100. An idle machine is faster.

## One operator

A piece, a merge and a final step now share their grouping code, and differ in where their rows come from. So a final step that scans units needed no new constraint, and the programs of format 1 are the special case without a scan.

## Key ranges

| Option | Result |
|---|---|
| Every range reads every table, and filters by key | Quadratic, and no job gets smaller |
| Public row offsets and key boundaries | Reveals a hidden group's key, and exact numbers of hidden groups |
| Whole pages, and a comparison of each boundary row with a hidden key | A key that cancels is an arbitrary field element, so every key would need a range check first |
| **Whole pages, and a committed mask on each boundary page** | The weights telescope to 1 for any masks. Only the outputs have to be disjoint, and they are sorted anyway |

The first three were reasoned about and not built. Two gaps showed up in the argument. A range could take a group's totals and leave some of its histogram to the next, so each range now matches the two. And the last range would have read the empty half of every table, so it proves those pages zero with a linear constraint, which costs no sumcheck round.

Cuts depend on the hidden groups. Plans of the default grant promise a shape that does not, so they get no ranges, and are refused from public bounds before any proof.

Four nodes with a budget of 1 GiB each:

| Query | Result |
|---|---|
| `GROUP BY id`, 4 million groups | Verified in 15 s; 41 MB. The busiest node then had 1,001 MiB of anonymous memory, about half of it left from the load |
| `count(DISTINCT id)` of the same | Refused in 1 s, after its pieces. A group is not divided |

The coordinator keeps each range's result encoded, at about 10 bytes a row instead of 128.

`SELECT * LIMIT 5` without a filter or an order reads a sample of the rows: 29 core-ms on 1.1 million rows of 12 columns, and 250 core-ms and 4.2 MB on 40,000 rows of 200 columns.

## What to cache

Most plans never come again, and the rest come at intervals from 1 s to minutes. A fused scan saves a proof, and a piece can be reused, so this is a ski-rental problem: units are scanned until their repetitions have cost one proof. The same rule decides when the history is merged.

The published tiles of `dashboards`, on 3.3 million rows and four nodes, with 5,000 rows/s. A proof was then priced at 8 pages. It is now 16, because the third row costs 32 ms more than the second:

| Request | Count | Core-ms, mean | Rows scanned | Rows in new pieces |
|---|---|---|---|---|
| Nothing cached, one fused proof | 178 | 57 | 94,000 | |
| Repeated, over cached pieces | 81 | 42 | 46,000 | |
| Repeated, and proves a new piece | 61 | 74 | 30,000 | 33,000 |
| Repeated at the same version | 109 | 3 | | |

A repeated `GROUP BY` after one new row, at the smallest geometry, where 512,000 rows are 500 segments. The old time is the wall time of one request:

| Segments | Before: ms; KB for a new client | After |
|---|---|---|
| 50 | 12; 104 | 6.1; 100 |
| 500 | 95; 857 | 6.5; 383 |

Designs that were dropped on paper:

- **The final step also outputs the next checkpoint.** It would be free, but the next answer would have to include that proof, and with it an old result that its buyer has not paid for.
- **A chain of checkpoints.** Each link costs a new client 12 KB or more. Without recursion a merge never shrinks an answer; only proving the rows again does. So a new piece absorbs cached ones of up to about twice its size, as in a log-structured merge tree.

## Pieces follow holders

Workers used to derive canonical boundaries themselves, which walked the manifest for each piece. The coordinator now names the units. That lets it ask for one page where it could ask for one lane's pages before, which gives it little: it already sees unsuppressed groups at every version.

## The number of pieces

On 500 million rows and 300 nodes, the answer to an idle scan grew from 1.8 to 3.5 MB. A piece's size hardly depends on its rows, so an answer's size follows the number of pieces. `time_sql`, best of three runs:

| Rows of one piece | 2^20 | 2^21 | 2^22 | 2^23 |
|---|---|---|---|---|
| A sum by firm: KB; ms | 23; 106 | 24; 154 | 26; 279 | 28; 436 |
| A maximum and a mean by firm, with a threshold | 53; 296 | 57; 785 | 62; 1,443 | 70; 2,497 |

The scheduler asked for three jobs for every four threads of the holders, down to 300 ms each. But each piece also costs about 15 ms that more workers do not shorten: 4 to 15 in the coordinator's check, and 3 to 8 in the client. For a query of `T` seconds, `T / n + 0.015 n` is least with jobs of `sqrt(0.015 T)` seconds, which is now a further lower bound.

The effects are computed from the planner's estimates, and were not run on a cluster:

- That scan is estimated at 44 s. Its pieces grow from 2^22 to 2^23 rows, which by the table saves 47% of their bytes and 22% of their CPU time. Each takes 160 ms longer.
- In a budget of 2,560 MiB, memory limits the second query to 2^21 rows a piece. It now gets those from about 50 million rows on, where 300 ms allowed only 2^20.
- With 40 threads, the piece size changes for none of 2,200 logged queries of `dashboards`.

Wrong guesses about `date-picker`, whose answer for the busiest port has 1.25 MB and was late 29 times in one burst:

- **Witnesses or index parts as pages.** Marks and a busy port's parts are already blocks. The answer has 17 pieces of about 65 KB, and such a proof alone has 27 to 43.
- **An estimate that is twice too high.** That is the worker's, which measured times correct. The coordinator's, which sizes the pieces, was 289 ms for pieces that took 200 to 310.
- **The size made it late.** Its coordinator was killed 1.2 s into the query. The next one needed four pieces again, and one of them took 1.55 s for 229 ms of CPU time on a saturated node. The first answer left after 3.2 s. Verification then added up to 1 s, since all buyers share one machine.
- **Pieces should outlive their caller by 250 ms.** That would have saved one of the four. The other three, including the slow one, had been cached on the killed node.

## Faults found on the way

- **Cancelling rows from a worker.** Checking key bounds would have fixed the reported case. A worker could also split or unsort groups, or name a huge capacity and so have the query refused. The coordinator now accepts only the one canonical table.
- **The length of an encrypted answer.** Padding the values would leave the number of groups, the capacity classes and the proof's size. The reply is now a ticket, which the delivery exchanges for the answer. It takes the same two round trips.
- **Late refusals.** A result above its limit was found after all pieces, and after the final proof if that scanned the rows or counted contributors. The pieces are now counted as they arrive, each time they have grown by half, and a final step checks its result between the witness and the proof. An unproved pass that counts the groups first would refuse sooner, but would read the rows of every wide query twice. A dictionary's length is no lower bound, since a value may have no row.
- **Worst-case memory.** Once estimates were enforced, a selective `SELECT *` could not be admitted, since each row might be a group. The prover now assumes 65,536 groups, stops before any proving if it finds more, and starts again with the most that fit.
- **Key ranges of a coarser `ROLLUP` level.** They were cut by the keys of the finer plan, whose pieces the level shares, so the coordinator rejected honest ranges. Only the cluster run had levels large enough. A level now gets ranges only if its keys are a prefix of the finer plan's, and by its own keys.
- Wrong guess: "a unit's attestations only grow, so a cached cover stays valid". A segment's own attestation replaces its inherited one. A cached piece is now checked against a rebuilt statement whenever attestations, dictionaries or day bounds change.

## Not done

- A repeated query should cost at most 50 core-ms. On the cluster at `8169d61`, the medians without and with a new piece were 37 and 75 for `freight`, 53 and 99 for `dashboards`, and 90 and 180 for `lanes`. The median answer was 98 KB for the published tiles of `dashboards`, and about 256 KB for `lanes`.
- The final step reads every hidden group at every version. For a percentile over many distinct values, that is most of a repeated query. Key ranges took about 20% of the CPU time of `dashboards` and `analysts` in that run.
- A worker compiles the plan for each request, at about 0.4 ms.
- The manifest is sent and hashed whole. It is the only cost of a repeated query that grows with the history: 0.7 ms for 450 more segments.
- A plan whose look-up table depends on a dictionary, as for `LIKE` or a join, is a new plan when a new entry changes that table.
- The levels of a `ROLLUP` share their pieces, but are requested at once, so each reply contains them all.

## Details of the implementation

### Shape of the tree in each situation

| Situation | What is proved |
|---|---|
| The coordinator reads at most 262,144 rows of its own units, or twice as many if it needs no other node | The final step scans them. A selective query over recent rows is one proof |
| Other nodes hold few rows that can pass | One piece for each node of a small set that holds them all |
| A wide scan | Pieces within the scheduler's limits of time and memory, on all holders |
| A plan is repeated | Only the units that no cached piece covers. Those that final steps keep scanning become a piece, and a new piece absorbs smaller ones, so their number stays small |
| A client repeats a statement whose plan has changed only for new dictionary values, as under `LIKE` | Once, pieces with [code limits](../docs/internals/circuits.md#statements-and-sharing). After that, only the uncovered units |
| More than 64 pieces that a final step would read for over 60 ms, or a repeated plan whose pieces slow its final step | **Merges**, from hidden partial results to one, on any holder |
| The final step needs over a second, or more memory than a job has | One final step for each [range of group keys](../docs/internals/circuits.md#operators-and-why-they-are-sound), on all holders |
| The same, mostly for a `COUNT(DISTINCT)` or for hidden inner groups | One [reduction](../docs/internals/circuits.md#operators-and-why-they-are-sound) for each range of values, on all holders, and a small final step |
| A statement has a coarser plan with the same filter, as in a `ROLLUP` | Only its final step, over the finer plan's pieces |

A query is refused if one unit's groups, or one group's distinct values under a percentile (before format 4, under any aggregate), exceed the memory of a job. So is a plan whose proofs [name no class](../docs/internals/circuits.md#what-a-proof-reveals), as most under the default aggregate grant do, if its groups, withheld ones included, exceed what one final step holds. If such a plan reads a second date or has an inclusive time bound, and the grant has no price and no budget, the client then halves the range of a group key until each part fits, and joins their answers.
