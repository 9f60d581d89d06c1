# Review of checkpoints and restoration

An independent reviewer (a model) read [the design](checkpoints.md) and its code before they landed, since a restored genesis certifies a header without a signature. It then restored a local network.

## Found

| Severity | Finding | Outcome |
|---|---|---|
| High | The author of a restored genesis can name any state. Each honest `backup restore` then failed with the advice to start empty, after which the node would fetch the forged state and sign it | The message now warns against the file, and users compare its network id with `f + 1` operators. **Open:** the file carries no proof from the old chain |
| Medium | One faulty node could time a checkpoint so that honest operators joined two different ones every day, and neither was complete | Fixed |
| Low | Any node can keep a checkpoint open, whose links keep erased objects for up to 6 hours | In the manual |
| Low | A restoration also rolls back claims, and rows that are streamed again get a second draw of noise | In the manual |

## What held

- By reading, only that one header passes in epoch 0, and every caller goes through `EpochHistory`. Every signature, journal and `state_dir` has the new network's id, so nothing of the old chain can be replayed. Placement, load ids, feed sessions and noise secrets lack it, and so still match.
- Seven clusters with `f` = 1 took a checkpoint during feeds, upserts, a load, a `VACUUM` and a migration to row noise. Five were restored and two started empty. All rows, their noise, views and paid answers were right, and the load and the feeds resumed without a lost or repeated row.

Not tried: lying nodes during a backup, and membership changes around a checkpoint.
