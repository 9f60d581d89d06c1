# Checkpoints and restoration

**Problem.** A network could not be backed up. Copies of data directories are of different moments, so one newer copy left a table unreadable. Consistent copies signed a second chain under the same network id, which a client could take for the first.

## Design

| Step | Who | What |
|---|---|---|
| `StartCheckpoint` | Any node's key | The state after that block is the checkpoint |
| Staging | Every running node | Writes the state, copies its noise secrets, and makes a hard link to each object of which that state makes it a holder |
| `backup create` | The operator | Checks and copies the objects that the backup lacks, syncs, and sends `AttestCheckpoint`. The node then removes its links |
| `backup genesis` | One operator | Adds the checkpoint's header, its validators and a nonce to the original genesis file |
| `backup restore` | Each operator | Accepts that file only if its own backup has the same header, and the state has those validators |

**The restored network** starts with a header that has the checkpoint's height and state root, and ends epoch 0. The genesis file certifies it in place of a finalization, and no other header of epoch 0 is valid. So consensus needed no new case: validators start as after any change of validators, and a node without a backup fetches a snapshot. The new network id is in every signature, so no transaction, voucher, chunk or vote of the old chain counts.

**Erasure.** A checkpoint can hold a row that was deleted before it, until the compaction. Compactions therefore start after 4 days in place of 7, and a checkpoint lives for 3. Only a new backup deletes old ones, so a scheduled command cannot delete the last backup of a network that has stopped.

## Rejected

| Option | Why |
|---|---|
| The ledger pins objects against garbage collection | Nodes would have to keep the old state, and a second rule for deletion. Links need neither, and also keep replaced partial pages |
| A checkpoint every hour, without a request | Every network would write snapshots and keep deleted rows for backups that it does not make |
| Each node backs up its latest state | The operators would have no common state |
| A node may start a checkpoint at any time | A faulty one could give each honest node a different one. Now the next needs `n - f` clusters or 3 hours |
| A checkpoint blocks the next for as long as it is open | An independent reviewer (a model) found that a faulty node could time its end to divide the honest operators every day. It now stays open twice as long, and a backup copies every open one |
| A checkpoint expires at the earliest pending erasure | With a table that changes constantly, all checkpoints would expire at one moment |
| The restored chain starts at height 0 | Heartbeats, chunk expiry and statement fences in the state are heights |
| The checkpoint's membership as the new initial one | Segments without stored holders follow the placement of the original genesis file |

## Not built

- A segment has `f + 2` holders, so one operator without backups keeps every checkpoint incomplete. `backup list` names its nodes. Another replica could copy those segments in its place.
- An attestation is the node's own claim. With `f + 2` of them, two are honest.
- A backup does not read its earlier objects again. A restoration skips damaged ones, and repair fetches them from other holders.
- The restored genesis file has no certificate of its checkpoint. Whoever lacks the backup relies on `f + 1` operators who confirm the network id.
- An owner cannot declare a segment lost.
- Nothing was timed on a large table.
