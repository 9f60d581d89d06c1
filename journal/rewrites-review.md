# Review of compaction, and of the client's checks of forks

By an independent reviewer (a model), who wrote none of this code. It read the code against the invariants of [rewrites.md](rewrites.md), and used development builds as a client. All networks had the small geometry, on a machine with a load average of 120 to 300.

**Verdict.** No rewrite lost, repeated or changed a stored row, and automatic compaction can stay on. The faults were in clients, which took the absence of a retraction or a cohort as evidence, and in the latency of upserts during a pass. That latency is unmeasured on large tables, where a pass is longer than a writer's timeout.

## Finds

| | Find | Cause | State |
|---|---|---|---|
| 1 | A repeated load restored 100 deleted rows of a table with a primary key, after a longer `retention_days`, a `DELETE` and a `VACUUM`. Without a key, it failed instead of skipping them | The rewrite emptied the load's cohort, the ledger removed that, and clients read a missing cohort as expired | Fixed: the cohort stays until its days expire. The reviewer has read the fix, and not run it |
| 2 | Upserts of 500 random keys among 200,000 took 1.4 to 2.2 s, but up to 16 s and 21 s during passes of 29 s and 24 s | Each record reset the writer's key index. Once that was read again, the next job had replaced a segment of the batch | The index is now updated instead. The reviewer has read the fix, and not measured it. A batch still repeats if a record replaces one of its segments |
| 3 | A repeated load silently skipped 50 rows that had left with another, deleted load. Before the compaction it failed and named them | The retractions were the evidence | The load now reports those rows, as a second run showed. It still succeeds |
| 4 | A repeated load of format 4 restores deleted rows of a table with a primary key (by reading) | It has no count of confirmed rows | Refused if the table has another row of the batch. Otherwise open and documented |
| 5 | `verify --profile` does not check the namespace of a view (by reading). Any key can store a view whose text reads the expected table and returns other numbers | The ledger does not compare a view's text with its table, and the verifier ignored that table. The released client cannot create such a view | Fixed: a view must be in an expected table's namespace. The reviewer has read the fix |

## Recorded histories

Eight threads shared a table with a primary key: batches of upserts, `ON CONFLICT`, `DELETE` and insertion of a deleted key, an `UPDATE` that increments, duplicate keys, queries, `ADD` and `DROP COLUMN`, and `VACUUM`. Each writer compared a verified answer with its model after each statement. Every 23 s, `f` nodes were killed, paused or wiped, or got one of seven misbehaviors.

| Run | Rows | `VACUUM`s | Result |
|---|---|---|---|
| `f` = 2, 240 s | 40,000 | 29 | No difference. A mistake in the script ended its paid queries and the last comparison |
| `f` = 2, 240 s, with a retention | 40,000 | 23 | 336 writes and 282 queries of perturbed values, half of them paid. No statement failed, no perturbed sum changed, and all final rows were equal |
| `f` = 1, two nodes a cluster, 150 s across midnight | 20,000, of which a fifth expired | 19 | The same, for 266 writes and 190 queries |

## Single cases that held

- Loads and feeds beside continuous `VACUUM`s, with and without a key, and their repetition after a deletion. A table without any remaining row.
- A materialized view and an index before, directly after and long after each of three passes, and their audits. `AUDIT NOISE`.
- A buyer's breakdown is still allowed after a pass, and a saved answer still verifies.
- `DROP TABLE` during a pass, another table of that name, and `UNDROP` 80 s later.
- A pass starts by itself within 75 s of deleting half the rows.
- Marked texts of deleted rows and of a dropped column were in 29 files, and in none 150 s after `VACUUM`. Numbers, which are packed, were not searched for.
- A network of format 5 was migrated, and restarted with clocks 7 days ahead. It erased its earlier deletions and dropped column by itself, and kept its answer noise and its loads.

## Forks and `verify`

None of these runs recorded a conflict, although several processes shared each `state_dir` beside stale, equivocating and wiped nodes. By reading, each caller passes a table's head with the height of its own proof, every change of a head raises its version, and timestamps increase strictly.

`verify --profile` refused another key's table directly, through its view, in a join, a union and a subquery, and after a transfer to the expected owner.

## Replaced tests

Expected failures that were not strict could never fail, so each replacement is at least as strict in CI. Two were weaker evidence:

- `test_update_succeeds_while_other_tables_are_loaded` allowed 10 s, and then 300 s. The bug showed as 29 s, and the test restarted loads that had failed. It now fails if a load does, or if the update outlasts two loads of each table. It was not run against the bug.
- The simulated overload shows that a query with pieces is never refused late. The cause that real nodes showed, a lack of time to plan and refuse, has no test.

A second independent reviewer (a model) checked these again, and two more.

- The first is as strict now. The second still has only the longer manual check on real nodes.
- The audit tests lost their only control in which an audit of generations succeeds despite one forging holder. It is restored.
- `test_a_query_with_too_many_groups_stops_no_node` had passed without reaching a coordinator since the default of `all_time_columns` changed: its query was denied. It now has that option, and fails on a denial.

That reviewer also read `Expectations::check_views`, which closes the forgery through another key's view. Two narrow cases remain: the recipient of a transferred table can create views with its name as a prefix in the creator's namespace, and of two expected owners one can name a view like the other's table.

## Not tested

The default geometry, tables of more than 7 partitions, membership changes during a pass, read replicas, joins, and a signer that forges outputs in a way that `--misbehave` lacks. No command shows an owner that a pass is stuck, or that an automatic one was abandoned, so a missed erasure deadline is silent.
