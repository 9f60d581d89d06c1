# Review of the changes for faster queries

An independent reviewer (a model) read the changes to verification in [the typical query](typical-query.md) and in [short pieces](short-pieces.md) before they landed. It found no forgery.

| Change | What was tried, and why it holds |
|---|---|
| A long dictionary is read only when needed, and a saved answer may omit it | A `WHERE` that folds to false without the values. Every read goes through `read_dictionary`, whose flag discards both results and errors, and clones share it. Lengths come from the signed head. Filters read only dictionaries of numbers and dates, which are never omitted |
| A final step over materialized views does not verify its own proof | A damaged view file. Each section has a checksum, and copied shards are checked against the signed digest |
| Pieces are verified on several threads | A piece whose equations are dropped, or share weights. The batches are concatenated, the weights are derived once from all equations, the order stays, and every error propagates |
| Replies have the times of their stages | They remove the network's jitter from the timing channel, which the manual now says |
| A query is refused early if its partial tables cannot fit | A lying worker could return a valid padded table first, and have it extrapolated to a final refusal. Fixed: each part uses the median of at least three pieces. Two fast liars can still be that median |

`TableInfo::dictionaries` is public, so new code that bypasses `read_dictionary` would take an unread dictionary for an empty one. The field's comment says so.

`a_piece_that_fails_its_deferred_check…` now takes its liars from two clusters, because a forgery penalizes a whole cluster. It is as strict.
