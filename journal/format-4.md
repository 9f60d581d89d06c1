# Format 4

## Problem

Commit 8de29e5 and release 0.3.0 both grew from format 2. The commit changed encodings, placement and plans without a version of its own, and most of those changes merged without a conflict. Every stored test network had `f` = 1, so no test could see the worst: with `f` of 2 or more, runs got other holders, and old blocks would no longer replay.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a format is defined | `FormatRules`, one named flag for each rule | Comparisons of numbers. `has_format_3_plans` alone stood for six unrelated rules |
| Keeping new records out of old blocks | The marker of `Extension::<4>` on each new field and variant, `LaneId::Generation` and `Average` included | A check in each operation. A failed transaction still enters its block, which 0.3.0 could not decode |
| Spread holders | With a genesis file of format 4, and for [stored placements](membership-state.md) | The header's format for computed placements: the upgrade would reassign every segment |
| Indexes with `INCLUDE` or a measure key | The client refuses them before format 4 | A ledger rule. 0.3.0 accepts any valid plan as a definition, so a refusal would fork the chain |
| Numbering segments | A queue in the state, with at most 131,072 hashes a block | 1,024 units for each backfill record, which bounded neither a block nor a wide table. A charge in `estimate_work` would change which blocks of format 3 are valid |
| Views of an upgraded network | They stay unmerged. A new merged view numbers the old segments | Merging at the upgrade shows their groups to more operators before the owner can object |
| Relays | From format 4 on. Their delays grow with the view timeout | Fixed delays, which expire in every view of a slow network |

## Pinning encodings

| Option | Verdict |
|---|---|
| One handwritten value for each variant | Reasoned: hundreds of values, and nothing notices a missing one |
| Stored bytes that must decode and encode again | Reasoned: blind to swapped tags and fields |
| Values that are derived from field names | Reasoned: a rename changes digests that only the old release can compute |
| **A deserializer that answers with seeded choices, and lists of names** | Built. It learns every variant from serde, and gives later extensions their defaults. Release 0.3.0 computed the pins of format 3 |

Always choosing the first unused variant got stuck: a schema refuses some types, so only 3 of 9 occurred. The default variant of an extension cannot be encoded at all.

## Programs older than 0.3.0

Deleted: listening for certificates on the mesh, the broadcast of large records in format 2, the denial of pieces ahead of a claim, and two fallbacks for state queries. Kept: the client's choice of operations in format 2, since a stored network can stay in it for a week, and the refusal of a load without a reservation, which keeps a replayed batch of format 1 from duplicating rows.

## Rolling upgrade

Networks of 0.3.0 with 5 clusters of two nodes (two runs) and with 20 clusters (one run) were upgraded one cluster at a time, under loads, paid queries and audits from clients of both releases. No command failed, nothing was rejected, and a new view then merged 24 segments, most of them older than format 4.

The check first flagged a few answers, because it expected a prefix of the rows. An unfinished load can save its second segment first. That explained each flagged answer in the two runs that recorded them.
