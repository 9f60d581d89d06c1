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

## Batches of a stream

Pieces that arrive one by one were each a batch, with 46 short MSMs and a pairing of its own. Their field equations are
still checked on arrival. Their curve equations now wait until 4,000 terms are pending, and the last ones join the
answer's batch. Only those of pieces that the answer uses join it, so a forged piece that the coordinator has replaced
fails nothing.
