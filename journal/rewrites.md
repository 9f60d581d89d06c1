# Rewrites

## Problem

A deletion appends a copy of its row, and an update a third. Six versions of each row stored 11 rows, deleted values stayed on disk, and `min` and `max` became histograms for good. Dropped columns stayed too. Tables also need a way to get columns that only their holders can compute.

The difficulty is that **one retraction segment names rows all over the table**. With scattered upserts, each of 7,500 retraction segments names each of 30,000 segments, which have different holders. A row and its retraction must leave in one block, or answers change.

## Options

They were compared by argument. Only the one in bold was built.

| Option | Result |
|---|---|
| One record for all retractions up to a cut, and every segment that they name | That is the whole table. No node holds it, and no block holds the record |
| Holders stage their outputs, and one block swaps them all | Twice the disk, repair of staged segments, and a block of 50,000 changed units |
| Holders split off the dead rows, and one block removes those with all retractions | Dead rows are committed again, and the last block is as unbounded |
| The retraction lane's candidates rewrite everything | `2f + 2` nodes read all rows, and append-only tables have no such lane |
| Each group of holders rewrites all retraction segments | Groups times retractions: quadratic |
| **As the last, but the remaining retractions are sorted by the group that they name** | Each record is small and keeps all answers. It is a lazy distribution sort |

Sorting needs a map from a row's id to its group that survives rewrites. Ranges of ids overlap once segments of several lanes are merged. So the group is a fixed function of the id, its **partition**: 32 appended segments that usually have common holders. No output mixes partitions.

## Protocol

The ledger plans; nodes only execute. So there is no leader, no lock and no agreement on inputs, and the state says who may fetch what and which objects are garbage.

| State of a table | Left when | For |
|---|---|---|
| Idle, possibly with a deadline | `VACUUM`, or the deadline | Requested |
| Requested | A block has room to plan | A **pass**: all open segments are closed, which fixes its retractions |
| Pass without a job | The same | The next **job**, or idle if none is left |
| Job of epoch `e` | Its `Rewrite` record; or a unit of an input expires, or the schema changes | No job, and epoch `e + 1` |

A job has up to 16 retraction segments that start at the least partition, and all closed segments of that partition. Appended retractions are unsorted, and come first, in jobs without rows. After `DROP COLUMN`, jobs follow that replace every other segment that was closed when the pass started.

The signers are the active nodes in the current replica set of the job's first input. `f + 2` start at once, and one more after each timeout. Each downloads the inputs, computes the outputs, syncs them, signs, and asks the others for their signatures. Outputs go to two lanes without candidates, `Rewritten` and `RewrittenRetractions`, and stay on that replica set.

### Invariants

1. **Rows minus retractions are the same before and after a record.** Signers drop only pairs, and expired rows. An unexpired retraction without its row stops the job. The ledger checks the counts, and changes no writer's.
2. **A row keeps its id**, which its leaf in the row tree now covers. A retraction that is saved during a job names the id, so it cancels the moved row, and the next pass drops both.
3. **No row is retracted twice.** Candidates may forget a dropped retraction, so they refuse the root of a removed segment. A record that replaces rows ends the epoch of each retraction lane, which voids the chunks that were checked before it. A candidate that finds a gap in its lane reads the moved retractions.
4. **Outputs are a function of the job.** Their seed is a hash of the job and of every input's secret seed. So blinders and salts are new, equal on all signers, and never cover other rows. Whoever can compute it has all the inputs.
5. **A pass ends.** The ledger accepts only remaining retractions of later partitions.
6. **Inputs leave in the block in which outputs enter**, with their generations and runs. The table's version rises, and `count_changes` does not.

### Races and faults

| Event | Result |
|---|---|
| A `DELETE`, `UPDATE` or upsert has paths in a replaced segment | It is refused, and selects again. An `UPDATE` first reads a state without the segment and without its batch, which proves that the batch is void |
| A writer's key index | It has positions, so it reads each record's outputs from `f + 1` clusters. Rebuilding it after each record stalled scattered upserts for a whole pass, as an independent tester (a model) measured |
| A repeated load into a keyed table | Retractions were its evidence of deleted rows. After a rewrite, a confirmed and unexpired row without any version counts as deleted, and is reported. A load of format 4 has no count of confirmed rows, and is refused where it is recognized |
| Expiry | Removing a unit of an input cancels the job. A day that expires meanwhile stays in the outputs, as in any unit. A row and its retraction always expire together |
| `ALTER TABLE` of columns | It cancels the job, also within the record's block |
| Repair, moves, departures | They change the replica set, and with it the signers. Only active nodes sign, so no output names a departing one |
| A running query | It names a header, and replaced objects stay for 70 s. No unit id is reused, so no cache confuses two units |
| Coordinators' copies, views, generations | They are deleted as those of expired segments are |
| A signer crashes | It computes the same objects again. Those of the current epoch are never garbage, and those of an ended one are unless they were saved |
| `f` signers lie, withhold or drop the outputs | `f + 2` of the `2f + 2` are honest. Each certificate has two honest signers, which store the outputs, and repair restores the others |
| `LIMIT` without a filter | Its manifest omitted all but the first 64 numbered segments, which a rewrite can remove. It now omits none after a rewrite |

### What others learn

Blocks already show each deletion's count and day bounds. A record adds the number of dropped rows of a partition, which of its full segments had none, and new day bounds. New views have new separators, so each rewrite shows a buyer another sample of keys, under the same rules. Commitments cannot be compared, since the blinders are new. All stored values are copied, so no noise is drawn again.

The signers read the partition's segments that they did not hold, and up to 16 segments of deleted rows. Erasure cannot cover dictionary values, backups, or what a faulty operator has kept.

### Cost at 30,000 segments

Estimated, for 7,500 segments of scattered retractions and 940 partitions. 470 jobs sort the appended retractions into runs of 16. The first partitions then need many jobs, each of which narrows 16 segments sixteenfold, so a retraction is written about three times. A model of 384 segments reads less than twice the stored rows. A job's record has at most 48 full segments, and 31 smaller units for each cohort and sign.

## Time partitions

Views that are chosen for a time partition are derived from numbered segments, like all generations. Outputs get new numbers, in runs of their own and in the order of their days, and their holders derive the views as for appended segments. A design that fixes a time partition as an interval of numbers would lose its rows at each rewrite. So a time partition must be defined by days, with generations over any intervals within it. A row partition usually lies within one.

Before it signs, a node derives the outputs' materialized views, and the indexes that its queries read. Ordinary backfills attest them in the next blocks. Attestations inside the record would close that gap, but one view that exceeds a node's memory would then stop the erasure. Generations need numbers, so they follow the record. Until then queries read each segment's view, or scan it where only a run has the view: this includes automatic ones.

## Measured

300,000 keys of ten columns with one materialized view, no index and no row noise, on four nodes. Four writers upserted each row five times. A development build ran on a machine with a load average of 60 to 80, so these are the nodes' CPU times. DuckDB confirmed each answer. No earlier release can compact, so the stages ran in this order, once.

| | One version | Six versions | After `VACUUM` |
|---|---|---|---|
| Stored rows | 300,000 | 3,300,000 | 300,000 |
| MB of rows; of views, on all nodes | 40; 6 | 622; 81, with replaced pages | 41; 5 |
| `avg` from the view, ms | 30, 28, 29 | 230 | 33, 39, 42 |
| `sum` by a scan | 33, 45, 32 | 401 | 35, 33, 41 |
| `max` from the view | 88, 81, 80 | 2,884 | 113, 99, 108 |
| `max` by a scan | 80, 80, 87 | 2,921 | 55, 79, 78 |

`VACUUM` took 12 s and 26 CPU-seconds. Four writers also ran 1,043 random statements on two tables beside 221 consecutive `VACUUM`s. None failed, and all rows equalled a model's.

### Writers during a pass

A scattered batch names most partitions, so any record during its attempt voids it. Upserts of 500 among 200,000 keys took about 2 s, and once 13 s during a pass of 15 s (segments of 1,024 rows). A writer that has lost twice already took a lease against other upserts, for twice its attempt's time. That now also pauses the current job's record, for at most 30 s, while its signers go on computing. In three passes of 21, 15 and 12 s, the slowest upserts took 5.9, 6.0 and 4.3 s: three attempts. The earlier figure is from another day's build, and was not repeated beside these.

## Wrong guesses

- "No stored row count ever falls without a retention" was assumed by the check of a buyer's claim, which then refused honest ones. Such code now adds `dropped_row_count`.
- An absent cohort meant that all its days had expired. A rewrite could empty one, and a repeated load then restored its deleted rows, as an independent tester (a model) found. A cohort now stays until the days of its dropped rows have expired.
- A client looked up the lane of each retraction segment, which its proof lacks for moved ones, and marked honest nodes as forgers.
- The test with concurrent statements passed without the retry of `UPDATE`, and without the new key index. Both now have a deterministic test.

## Not built

- Concurrent jobs of one table. Those of different partitions conflict only in one retraction segment.
- Signers that check another's commitments instead of computing their own.
- Merging partitions that have shrunk. Each keeps up to 31 blocks and pages, without generations.
- Dropping the retractions of a large table whose record could exceed a block, from about 390 vectors on: a retraction must meet all rows of its partition. Such a pass is abandoned, and `VACUUM` and `status` say so. A job without retractions takes only the segments that fit, so erasing a column or adding noise works up to about 1,100 vectors. Beyond that, outputs would have to be staged over several blocks.
- An audit. A rewrite has the trust of an append.
