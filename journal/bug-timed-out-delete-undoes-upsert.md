# A timed-out DELETE or UPDATE undoes a later confirmed upsert

**Found by** an independent tester who checked records of clients under faults (a model).

**Symptom.** In a partition, a `DELETE` of row 2 times out. `load --upsert` of that row then succeeds, and a query returns it. After the partition, and pauses of the other nodes, the row is gone. It showed in 3 of 3 runs, one of them with `UPDATE`.

**Cause.** `save_mutation` sends no key version, so the upsert does not void that batch, and it skips the equal row.

**Open.** The untried fix is to give a writer's `DELETE` and `UPDATE` its key version. It has no test yet; the tester's script needs a real partition.

**What held.** Five records of e446a4f5 had about 4,600 requests and 68 faults, with `f` = 1 and 2, and no lost row or wrong answer. A buyer whose `state_dir` was repeatedly wiped paid 175 of 180 credits.
