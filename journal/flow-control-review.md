# Review of flow control

An independent reviewer (a model) read [credits for lanes, the moves of feeds and the replacement of sequencers](flow-control.md). It found no lost or repeated row.

## What held

- **A feed saves each message once across lanes.** The session's hash chain and the parent tag both cover the position with its next lane, so two processes cannot both take their batch for saved. A feed leaves a lane only by saving a batch, so no earlier one stays valid. All marks come from one state.
- **A complaint skips no sequencer on its own.** Each skipped one needs `f + 1` clusters or its own vote, in order, and at most `f` are skipped.
- **On seven clusters with `f` = 1**, two processes competed for each of three feeds, beside bursts that opened several lanes. 54 runs were killed, and two clusters at a time failed or lied. All 182,208 rows were saved once. So were 208,851 with `f` = 2 and 55 killed runs, where one [pipe hung](bugs/pipe-deadlocks-on-dictionary.md) for an older cause. Neither run shows that a feed itself changed lanes.

## Found

| Severity | Finding | Outcome |
|---|---|---|
| Low | One writer with 4,096 stream ids could shrink every other writer's window | Fixed: keys share it first |
| Low | A writer can announce rows that it never sends, which spreads streams over all lanes and enlarges every query. A former sequencer can replay an announcement (read) | **Open** |
| Test | The limit of `batches_beyond_the_window_wait_for_further_lanes` rose from 20 to 24 s | Fixed in the product: the limit is 20 s again |

Two unit tests were replaced with the constant allowance and the pacing ratio that they tested. The new ones are as strict.

Not tried: Kafka, slow links, and rates near a lane's capacity.
