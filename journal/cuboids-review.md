# Review of cuboids and their choice

An independent reviewer (a model) read the designs of [cuboids for partitions](cuboids.md) and of [their choice](cuboid-selection.md), then their code, and used both on local networks. It found no forgery, and no way for a buyer to read a row. The two serious findings came from making them the default.

## Found

| # | Severity | Finding | Outcome |
|---|---|---|---|
| 1 | High | Any replica of one segment could download a whole cuboid with `MIN` or `MAX`, in which many cells are single rows. With 4,096 segments in a partition that is every operator, even under `max_read_replicas = 0` | Fixed: it takes an audit request from a key with `SELECT` |
| 2 | Medium | An owner could define 1,024 cuboids of an eighth of the rows each, over 1,000 times its table's size | Fixed: builders stop at four times |
| 3 | Medium | Merge nodes read the cells of all history, where they saw 32 segments | In the manual and the changelog |
| 4 | Medium | `AUDIT VIEW` reported 0 rows for a cuboid with small partitions before a large one, although its proofs ran (run) | Fixed (read) |
| 5 | Medium | That each cell is in one shard rests on sorted pages, which no signer checked. All honest signers would attest the same wrong sums | Fixed: holders check the order. Nobody compares the sum of the counts with the partition's rows |
| 6 | Low | Buckets for the first three codes showed which of them one buyer filters on | Fixed |
| 7 | Low | One honest holder with little memory and `f` liars could agree that a cuboid has too many cells | **Open.** It costs speed |
| 8 | Low | A buyer's audit of extremes needs a merge node among each segment's holders, and times out without one | **Open**, and in the manual |

## What held by reading

- The sources of a partition tile it once, and are part of the merge's id. Partial cells need equal digests from `f + 1` clusters, and a shard's seed covers them and its cuts.
- Equal keys on several pages fall into one shard, no shard is empty, and its first separator follows the rule of 256 rows.
- A measure becomes a key only through three funded buyers whose grants read its true values. `f` lying coordinators cannot add a shape.
- A key on a measure's validity shows a buyer under row noise nothing new, since `count(x)` is exact. One extreme stores `min(n, 2)` rows whatever the values.

## On networks

[Random queries](filter-parts-review.md#on-networks) against DuckDB, with `DELETE`, `UPDATE`, loads and `VACUUM`, while two of seven clusters were killed, paused, wiped or lying. No result was wrong, and no query failed.

| Cuboids | `f` | Queries |
|---|---|---|
| 26, chosen from the traffic, on 70,000 rows | 1 | 1,584 |
| After a warm-up | 1 | 492 |
| After a warm-up | 2 | 756 |

The waves that limit partial cells were only read. Not tried: the default geometry, partitions of more than 64 segments, full disks, and holders that forge partial cells.
