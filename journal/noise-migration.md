# Row noise for existing tables

## Problem

A table from before format 6 has [answer noise](noise.md): a scan takes 30 times the CPU time of an exact one, and many answers average the noise away. [Row noise](row-noise.md) needs a perturbed value `y` beside each measure, which only writers computed. Reloading 2 billion rows needs every writer, and all their files.

## Protocol

`ALTER TABLE t SET (noise = true)` appends the hidden columns, like `ADD COLUMN`. They are 0 in earlier rows.

| State | Grants with noise | New rows | Left when |
|---|---|---|---|
| `Answers` or `Disabled` | Answer noise | No `y` | The owner's statement |
| `Pending` | Answer noise. No plan reads a hidden column | Have `y` | A pass ends, no row lacks `y`, and no retraction can differ from its row |
| `Rows` | Row noise | Have `y` | Never |

A unit or batch lacks `y` exactly if it has fewer vectors than the schema had after the statement. So the ledger knows what remains from its units, and no flag or cursor can disagree with them. While the noise is pending, each [pass](rewrites.md) first drops its retractions, and ends with a job for each partition that still has such units. Signers draw the seeds from the job's secret seed, and copy every unit that has the vectors.

### Invariants

1. **A row has one draw that a buyer can see.** Stored vectors are only copied. A revision keeps its row's seed, unless the row has none, which only a pending table's rows can. A cancelled job's draws were never saved.
2. **After the switch, each retraction has its row's `y`.** A row that is retracted during the first pass can get `y` afterwards, while its retraction has 0. So the switch needs a table without retractions, or a second pass that started after the last row had `y`.
3. **No grant becomes exact, and no buyer gains a second unlimited dimension.**

### The switch

One block changes all of this, at one version of the table.

| | |
|---|---|
| Claims of grants with noise | Removed, so the grants have the table's dimension |
| Claims of exact grants | Such a buyer may have read true values along the dimension that it claimed. The table's would be a second one, so the grant gets the claimed one as its `dimension_sets` |
| `all_time_columns` | Was on by default. With exact counts it reveals a duration measure (63% within 10%, against 24%), so grants with the guarantee lose it where new ones would lack it. `ADD COLUMN` has the same rule: an independent reviewer (a model) found that a later date or measure bypassed the default |
| Indexes and materialized views | Get new ids, with `y` and without row keys. Automatic views with row keys are dropped |
| The noise key | Leaves the state, and nodes delete its secret. The coordinator that proposed it can still derive it from its own key, but no later answer depends on it |

## Options

They were compared by argument.

| Question | Choice | Rejected |
|---|---|---|
| A writer that started before the statement | Replicas compute its `y`, from the batch's secret salt. So the writer still determines the draws, and nothing restarts | Refusing its batches, so that it packs them again: a resumed load compares the content of saved batches. The chunk's seed: a sequencer could try seeds until it likes the noise of a few rows |
| Marking rows without `y` | The count of vectors | A nullable `y` beside a `NOT NULL` measure: every plan, view and policy check would have had a second form |
| Retractions during the migration | A second pass | The same `y` for a retraction and its row: the retraction's replicas lack the row's secret seed. Cancelling the job: a steady stream of updates would stop it for good |
| When views change | At the switch | At the start too, which derives them twice. Successors beside the old views would close the gap after the switch, but need names, quotas and a rule for a view that never completes |

Writers trim the trailing zero vectors of added columns. A single row whose `y` is 0 then looked like one without `y`, and a second draw would have biased small values. Writers now keep these vectors.

An independent tester (a model) delayed an `UPDATE` of a row without a seed until after the switch. Replicas then called it invalid for its new seed, before they found its segment replaced, which its writer would have resolved by itself. A seed of 0 now always means none, and no batch may store it.

## What remains

- After the switch, queries scan until holders have derived the views again.
- A writer cannot derive the seed that nodes drew. Deleting such a row and writing it again gives buyers a second draw, once.
- Earlier answers stay with their buyers, and narrow the range of the rows that they covered.
- The time for a large table was not measured. Each row is committed once more by `f + 2` nodes, one partition at a time.
