# Review of generations and time extremes for format 4

Generations were written against release 0.2.0, and merged after 0.3.0 had fixed about 250 bugs. A model that wrote neither read their verifier, ledger rules, merges, audits and the coordinator's choice of them, with two questions: can an answer be wrong or partial, and can a buyer see what its grant withholds? It found no wrong or partial answer, and one latent leak. No timing was measured.

## Faults

| Fault | Fix | Test |
|---|---|---|
| **A generation's cover had separators that the grant withholds.** They are shared by 256 rows of any one contributor. A segment's holder counts rows and contributors first, but a shard may lack that column | Under a stricter rule a generation is read only without separators. Excluding such views altogether would also have lost unfiltered totals, which need none | `a_shard_shows_no_separator_…`, `answers_do_not_grow_…` |
| The verifier accepted generations, reductions, omitted units and outer aggregations under any head. Filters on numbers changed the statements of saved answers | Each follows a flag of the head's format | `materializer/tests/views/formats.rs` |
| The key of a cached merge lacked the circuit, and that of a final step lacked its format. No forgery was found that uses this | Both hash the whole statement. A circuit is built from one serializable value, whose digest stands for it | `a_cached_final_step_…` cover the older components only |
| Transfers had 15 s for up to 72 MiB, and signatures 5 s for 64 MiB | See below | `generations/peers.rs` |
| A merge node that named every fingerprint as unopened restarted an audit in each round. Provers had a fixed 2 s | The client follows one node's reports while they name at most `f` clusters. Each failure doubles the time | `a_false_report_cannot_undo_…` |
| Merge nodes followed the genesis order. After `f + 1` of them were lost for good, nothing was merged or removed again | They follow the lane's candidates, and include those if under half of the read replicas are active | `enough_merge_nodes_stay_active_…`, with `f` = 2 |
| Directories were outside the memory pool. Two background shards could hold all memory for derivations while they waited for a peer. A text counted as 3 bytes | Directories get a quarter of the view cache. Merges get half of that memory together, and a text counts as 16 digits | `generations/memory.rs` |

The leak was first taken for a direct one. But with its fix disabled, only `a_shard_shows_no_separator_…` fails: on a network the shard's holder cannot count contributors, so the query falls back to the segments and that cover is never sent. By reading, it would be sent if it selected no shard.

## Timeouts of transfers

| Option (reasoned) | Verdict |
|---|---|
| Always exclude the time in which a reply arrives | A faulty holder could occupy one of the two tasks for 40 minutes a call |
| Exclude it after failures of more than `f` clusters, as copies of views do | A shard has two holders, so with `f` = 2 that may never happen |
| **For each node, after its own timeout; ask such nodes last** | Chosen. A node that stalls to get more time is then asked only if the others fail |

Signatures are requested from all nodes at once, so no order helps there. While one reply is outstanding, the others are polled again, and further nodes derive the shards that lack a quorum.

## Found sound

| Claim | Why | Test |
|---|---|---|
| Each row is read once | Intervals come from the state and are disjoint. A pruned subtree counts as merged only if the hull of its numbers, which its parent's digest covers, lies within them. No record removes a numbered segment | `answers_that_count_a_row_twice_or_never_…` |
| Colluding signers add nothing | `f` equal false summaries are below the quorum of `f + 2`, and a cluster's first vote is its only one | `…_while_two_clusters_send_the_same_forgeries` |
| A generation's day bounds hold | The union drops a column that one segment does not bound | |
| An omitted unit changes no extreme | The result is proved over the other units, and compared with signed bounds. Without a `FILTER` clause no row is excluded, so suppression is monotone. The earlier tests changed the result, which the proof rejects anyway; the new one has valid proofs of false results. It misses a bound that is off by one day, for which `verifier/src/extremes.rs` has a case | `valid_proofs_over_any_subset_…` |
| The set of read units leaks no more than classes | A plan with fixed classes reads all units | |
| `DiscloseShards` shows no withheld separator | It shares the grant check of `AuditView`, which allows no key under a stricter rule | `separators_are_hidden_if_…`, for that check |

## Open

- A node that answers just within each timeout slows the merges that choose it.
- A holder whose rows are damaged after their first read sends wrong pages, and is ignored for 10 minutes.
- One shard may need more memory than it reserves: it then runs alone. Sums wider than 64 bits are underestimated.
- No test runs a merge over a slow link between real processes, or makes a node stall its signatures.
