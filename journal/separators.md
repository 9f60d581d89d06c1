# Separators, indexes on several columns, and default indexes

## Problem

- A part's exact first and last day located a row: the only row of the earliest day showed up in one
  part of each index, which gave its port to 3 of 800 values and its firm to 2 of 40.
- An index had one column, so a query for one lane read all rows of its origin. Finding them took a
  pass over the segment's codes and a sort, for every query.
- Only the time column narrowed circuits, and a table had no index until its owner declared one.

## Bounds

| Option | Verdict |
|---|---|
| Round each part's day bounds | An outlier still widens the bounds of exactly one part |
| Separators cut to whole keys | A dimension of 200,000 values has no value with many rows, so its index would prune nothing |
| **Separators cut to a prefix of bits** that 256 rows share | Chosen. A filter falls inside such a range, and reads one page more, about one time in ten |
| Move page boundaries to changes of value | Needs partial pages, whose lengths are exact counts |

For a materialized view the 256 are groups, not table rows. Otherwise two separators at frequent
groups would state the exact number of groups between them.

**Grants.** Refusing a view unless the grant covers all its keys would have stopped the default grant
from using a view by port, firm and day. A salted hash chain in each separator costs 32 bytes for
each branch of a cover. One salted tree for each number of keys costs 48 bytes a cover, and was
chosen. What a grant covers is not a second policy: the node asks the policy whether it would allow
`count(*) GROUP BY` those keys.

## Finding a page's rows

The order within a page is free, so its rows are stored in increasing order, as Elias-Fano: 1.25 MB
for an index of a segment, against 2.5 MB for a packed permutation. Files have a checksum for each
part, so a query reads 7 KB a page and only the 20 KB tree is cached. Hints of blocks are no longer
stored (up to 1 MB): every page of a block has its own commitment, which is unblinded when needed.

Blocks are aligned and exist beside their pages. Before, a block replaced its pages, which would
have undone the pruning by the second key.

## A segment that fills

Its 13 default indexes cost 70 core-seconds, during which every query scanned a million rows.

| Option | Raw scans last for (estimated) |
|---|---|
| Derive the views in use first, at high priority | 2 s, while competing with those scans |
| Attest the concatenated block views first, and replace them later | 1 s: the last block, and a round of consensus |
| **The ledger derives an attestation from those of the blocks** | 0 s. Chosen |

The last block never exists as a unit, so the chunk carries a hash chain over all 16 blocks'
commitments. Segments are now always derived at low priority.

## MIN and MAX in views

A stored minimum and maximum of one column would need two arguments where pieces have one. But a
rollup may split a group into any sets, so the rows that attain an extreme become sets of their own and
keep their values. The circuit is unchanged, at up to two rows for each group and column.

## Following the state

Each pass listed every view of every unit, and then slept 200 times as long as that took: 170 s at
tens of thousands of segments. A pass now visits the segments whose lanes grew or whose objects
arrived, and 512 others a second.

## Read replicas

At first they checked each index and derived each materialized view, as holders do. With seven replicas
of the newest 32 segments, the backfill of 50 million rows on ten machines took 190 to 600 s, and 65% of
a replica's time was point arithmetic. The attested root now also commits to the row lists and groups,
so a replica copies the file and hashes it. That digest starts the hash chain over the trees, which
every cover has anyway.

Counted and not built: tables of subset sums of 14 bases, shared by all pages of an index, would take
0.087 additions for each bit where windows take 0.124, and save a fifth of an index's cost. Omitting the
pages of a value that has three quarters of the rows would save 8% of `dashboards`' default indexes.

## Measured

Four nodes on one shared machine, with the newest three segments (3.1 million rows) of each workload.
The figures are means for a query, weighted by the templates' shares. CPU time is the provers' alone.

| Workload | Rows read | CPU time |
|---|---|---|
| `lanes` | 34,000 | 61 ms |
| `lanes`, with only the default indexes | 50,000 | 79 ms |
| `dashboards` | 132,000 | 59 ms |
| `analysts`, without its ad hoc queries | 358,000 | 183 ms |

An index of a segment takes 1.8 MB, and about 4 core-seconds to compute, 0.4 to check and 0.02 to copy.

Fifty ad hoc queries of `analysts` read 2.3 rows for each that passed. Most of the difference is
conditions on measures, which no index serves.
