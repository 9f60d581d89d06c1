# Review of batch preconditions

An independent reviewer (a model) read [the design](batch-preconditions.md) and its code before they landed. It found no way to save a batch twice, or after its writer has reported that it was not saved.

## What held by reading

- The writer's signature covers the schema version and the expiry, and the ledger checks both at the append. So no race with a fork, a renewal or a rewrite passes a replica's check alone.
- A batch is signed again, packed again or renumbered only while void in the proved state whose mark was applied just before. A later batch that is still valid stops the renumbering until a fence.
- Loads and feeds are never renumbered, since another process has the same batch at each sequence.
- A renumbered batch shares its salt with a later one. The seeds that replicas draw also cover the content, so their noise differs.

## On a network

Eight threads appended through one Python connection, to a table with a key and one without, with timeouts from 0.05 to 30 s. Ten columns were added and dropped, and two of seven clusters at a time (`f` = 2) were killed, paused or lying.

| Reported | Appends | In the final table |
|---|---|---|
| Saved | 209 | All, once |
| No rows were saved | 139 | None |
| Some rows were saved | 1 | Exactly those |
| Unconfirmed | 8 | None |

Each of 24 reads by another key agreed with the final table on every append that had returned before it. The latest return was 2.8 s after its timeout.

## Found after the merge

`Alterations` got `last_drop_version` beside the `first_name` of a renamed table. Each change passed its own tests, but two adjacent extensions of one format have an ambiguous encoding. A development build panicked on every read of a table after `ADD COLUMN`. A plain field now separates them. That fix was read, and not run.

## Open

The margin of 500 ms is a fixed time for the path from the sequencer to a block. Any writer can sign batches that expire just beyond it. If one expires after its chunk was certified, the epoch ends for every writer in that chunk. That costs time and no row. It was read, not run.

## Changed tests

The deleted tests were those of the fence's rules in consensus, which are deleted too. An expected failure became a passing test. Two limits rose, because a timeout is now reported after the expiry: an insert's by 1.1 s, and the timeout of the statement behind a rejected fence from 3 to 30 s.
