# Review of wider types and new names

An independent reviewer (a model) read [the design](wider-types.md) and its code before they landed, since circuits assume the bounds of each digit. It found no forgery and no wrong result.

## What held

| Subject | Why, or how it was tried |
|---|---|
| Stored digits stay within their bounds | The radixes stay and the last digit's bounds only grow, so no chunk or cached piece of either schema breaks them. Replicas and circuits read one `Layout` |
| Indexes and separators | They hold plain values, and their layouts read no bounds |
| Noise | Neither the grid nor the key of a draw has a type |
| A view of a renamed table | Its table comes from the proved state, and not from its text |
| On a network | Seven clusters with `f` = 2, two of them killed or lying at a time. Two measures and a dimension were widened, and the table renamed twice, beside indexes, views and cuboids. Then came values up to ±2^62, loads, `DELETE` and `UPDATE`. All 432 [random queries](filter-parts-review.md#on-networks) equalled DuckDB's, 192 of them from after the change. No row's noise changed, and the audits passed |

## Found

| Severity | Finding | Outcome |
|---|---|---|
| Low | `CHECK (x BETWEEN 0 AND 32767)` on a `SMALLINT` loses its written upper bound | In the manual |
| Low | A table that is renamed, dropped and created under its new name draws its noise again | In the manual |

The tester's script first reported 58,569 changed draws. All were equal: `perturbed(x)` widens too, and JSON then gives it as a string.

Not tried: `CHECK` lists and wider decimals on a network.
