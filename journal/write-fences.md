# Write fences

## Problem

Any node that has a signed batch can get it saved until its session expires. So a write that had timed out could [undo a later upsert](bugs/timed-out-delete-undoes-upsert.md), or [appear after a later `DELETE` or query](bugs/unconfirmed-rows-saved-after-query.md).

## Options

They were compared by argument. Only the last was built.

| Option | Result |
|---|---|
| Give `DELETE` and `UPDATE` the key version | Only for tables with a primary key. The writer's own stream would starve a large `DELETE`, and a `DELETE` of no row has no batch that could void anything |
| A batch expires at its statement's deadline | A killed process has not reached its deadline |
| A fence before every `DELETE` and `UPDATE` | Concurrent statements of one key would keep voiding each other's chunks, with the other writers' batches in them |
| Close the abandoned sessions | A resumed load or feed needs the same session again |
| **A fence, only where one is needed** | Chosen |

## Design

`FenceWrites` raises a count of the writer in the table. A batch names that count, and the ledger refuses a chunk with a lower one. Candidates that have signed such a chunk end the epoch at once. A running writer sees the count in its receipts, and signs its unsaved batches again. The session's hash chain omits the count, so a batch is still saved once, and a resumed load still recognizes it.

A client needs a fence only if a write has ended without an outcome. A session with unsaved batches therefore holds a locked file in `state_dir`. A timeout, a cancellation or a kill leaves an unlocked one, and the key's next statement sends the fence before it reads anything.

A load that skips equal rows relies on rows that it does not write, and is rare, so it always sends a fence. That also covers other machines.

An independent tester of this fix (a model) showed that its first version noticed only the cancellation of a write with a deadline, and so not that of a `COPY`. It also failed the other writes of an abandoned batch's session; they now take over its sequence. `test_delete_voids_a_cancelled_copy_but_no_other_connections_insert` covers both.

## Cost

A session creates and removes one file each time that its queue fills and empties, and each statement lists one directory. A fence takes one block. If it hits a signed chunk, the lane changes its sequencer. None of this was timed.

## Limits

- From format 6 on, a write that times out needs no fence, since [its batches expire](batch-preconditions.md). With another `state_dir`, or after a power loss of the client, a `DELETE`, an `ON CONFLICT DO NOTHING` or a query can still precede one that was killed or cancelled, until its timeout.
- A query goes on without its fence after 5 s, so that reads do not depend on transactions.
- A writer can void chunks that contain its own batches on purpose, and so delay others. By reading, it could do that before with sessions that expire between the checks of the sequencer and the replicas.
