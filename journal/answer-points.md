# The points and batches of a wide answer

## Problem

At [setup A](setup-a.md), the queries around the 99th percentile had answers of 2 to 5 MB, and took 0.5 to 1.4 s to verify.
In the 150 largest answers of one run, proofs were about three quarters of the bytes, covers a sixth, and the manifest
2%. A piece had 40 to 110 KB. Its two fraction trees take 40 KB whatever its rows, and the rest is points.

Figures are with `avx2` on Zen 5, from `time_scans --pieces` in a development build on a loaded machine.

## Witnesses as blocks

A limb of a distance had one point for each page: 12 KB for each segment. A block takes a sixteenth of that, but its
prover commits twice, since the opening needs the pages too. [That trade](fixed-costs.md) was made from 96 blocks on, by
comparing one prover with one verifier. But pieces are proved in parallel, and then checked one after the other by
the coordinator and by the client. A limb costs the prover about 100 ns a row on four threads, and those two about 6, so
blocks pay from five pieces on. Pieces now have them from 8 blocks, and every proof has them for bits.

| One segment | KB before | After |
|---|---|---|
| MAX by port and firm | 69.6 | 54.9 |
| Two sums and MAX by port and commodity | 98.2 | 80.5 |
| MAX and a mean by port and container type | 59.9 | 48.1 |
| Queries without extremes, and MAX by port | 44 to 56 | The same |

Bits in a piece are also committed as segments. A column of marks over 2,000 segments then has 96 KB in place of 1.5 MB, by
count.

## Entries of look-up tables

Two saved answers of setup M were profiled in the release build with `ifma`. One had 3.3 MB and two thresholds, and took
about 430 ms. Points were only about a quarter of that. A third went to the entries of its look-up tables: 23% to
their denominators, their eq table and their weights in the closing relation, and 10% to tabulating and hashing them.

The first part now has closed forms. Denominators are affine in the index. An eq table at any offset in a page is a sum
over carries. A table's values are runs, each of which costs one product. The proofs are unchanged.

Verifying one piece alone, in ms, in three alternating runs at a load average of 120 to 170:

| Piece | Start | Blocks | Also closed forms and segments |
|---|---|---|---|
| MAX by port and firm | 21.5, 19.2, 25.8 | 25.2, 24.1, 22.8 | 12.4, 14.6, 13.1 |
| A mean by firm, two thresholds | 12.1, 13.8, 10.5 | 8.9, 12.2, 9.3 | 10.7, 8.7, 12.2 |
| A mean by port and firm | 12.0, 11.8, 15.6 | 12.5, 14.3, 12.2 | 9.0, 13.1, 10.1 |

Only the first row's gain exceeds the noise, and these runs do not show the gain that was expected of blocks alone. About
5 ms of each figure is the batch's fixed cost. Tabulating and hashing remain, and could be shared by an answer's pieces.

## Batches of a stream

Pieces that arrive one by one were each a batch, with 46 short MSMs and a pairing of its own. Their field equations are
still checked on arrival. Their curve equations now wait until 4,000 terms are pending, and the last ones join the
answer's batch. Only those of pieces that the answer uses join it, so a forged piece that the coordinator has replaced
fails nothing.

Its gain was not timed. By the fixed cost above, it is up to 5 ms a piece.

## What remains

Sixty pieces with a filter have 2.4 MB of fraction trees. So 1.5 MB over 2,000 segments needs about 25 pieces, or another
argument than these trees.
