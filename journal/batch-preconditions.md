# Batches name their schema version and their deadline

## Problem

A signed batch was valid for as long as its session, which is days. Two mechanisms made up for that. A write that timed out sent a [fence](write-fences.md) to every validator, which needed four special rules in consensus and [still failed](bugs/unconfirmed-rows-saved-after-query.md) if a leader lacked it. And each long write polled the schema to notice a `DROP COLUMN`, but kept resending the batches that it had signed, with the dropped values.

## Invariants

- No block saves a batch after its expiry, or one that was packed before the last `DROP COLUMN`.
- A writer changes a batch only while it is **void**: a verified state shows that none of its signatures can be saved. So a batch is saved at most once.

## Design

`BatchInfo` has a `schema_version` and an `expires_at_ms`. Like the fence count, they are signed but not in the session's hash chain, so a resumed load still recognizes its batches. The ledger, the sequencer and the replicas run one check for all three.

| Event | The writer |
|---|---|
| A batch expires, but earlier ones have made progress | Signs it again |
| Its timeout ends | Reads a state from after the expiry. Its error then has no unconfirmed rows |
| It gets no such state | Returns after the expiry plus twice the clock skew, when no correct validator would vote for an earlier timestamp. The next read on any machine is final |
| A column is dropped | Stops sending, reads a state with the drop, packs the unsaved batches without the column, and signs them again. An upsert or `UPDATE` reads its rows again |
| One statement of a shared session times out | Fences the later batches, which wait for its sequence, and renumbers them |

| Question | Choice | Rejected |
|---|---|---|
| Which changes void a batch | Only a drop. The ledger keeps its version | Any change. `ADD` and `RENAME` would void the chunks of all running writers |
| The expiry | The deadline plus 500 ms. The sequencer omits a batch within 500 ms of it | The deadline. A chunk that expires between its certificate and its block ends the epoch for every writer in it |
| A slow client clock | The expiry uses the later of that clock and the receipts' | Failing every write of that machine |

## What remains

A refusal comes after the values have left. So a writer still sends only if a receipt or a read has shown the schema within 1 s, and `DROP COLUMN` waits for that second and the clock skew. A busy writer has receipts and reads nothing.

A killed writer has not reached its deadline. Its marker still makes the next statement with that `state_dir` send a fence. On another machine, a read is final once the killed write's timeout has passed, instead of after days.

The margin is fixed. If a chunk takes over 500 ms from its sequencer to its block and has a batch that is about to expire, the lane changes its sequencer, and the other writers in it send their batches again. A grantee can cause that on purpose, as it can with a fence.

## Cost

At most 10 bytes for each batch in a block. A timeout is reported 500 ms and one block later, or 2.5 s later in an outage.
