# From plans to circuits

Figures are from `examples/one_core` on one core of a Zen 5 machine with a load average of 10 to 250 on 32 cores, so differences below 30% mean little. Options marked *reasoned* were not built.

## Problem

A fraction-tree leaf costs about 40 ns, a committed limb 100 ns and a full-width cell 1.2 us. The roofline of a scan is therefore one leaf a row, 25 M rows/s, and every extra look-up or limb halves it or worse. The operators also have to be few, because each is a soundness argument.

## Decisions

**One builder for both sides.** A gadget adds its constraints and passes a closure for its witness, which the verifier skips. The closures evaluate the program's own expression graph, so a witness cannot disagree with its constraint, and a test that changes one witness gets a prover that is consistent in everything after it. Evaluation wraps in `i64` blocks whenever the *result* fits, because the ring operations commute with truncation. It was about 3% of Q3's profile.

**Terms over vectors, with bounds in each node.** The plan's own `Expr` was the first idea, but bounds recomputed from digits are looser than the column's (a divisor with `CHECK 1..100000` would reach 0), so validity would not carry over.

**Padding that looks valid.** Gating every constraint by presence (reasoned) raises each degree by one, and Q1 would need a row sumcheck. A public offset on padding rows costs nothing. Its price is that general-path witnesses span the whole power of two.

**Two stages.** Putting the filter column into the key makes Q2 one tree with linear weights: 16.8 M rows/s, against 21.0 for Q1. The proof crate's own Q2, with a look-up and a product, ran at 6.7 on the kernels of half an hour earlier. The dense stage stops at 2^15 cells because the verifier tabulates and hashes it for every piece.

**Joint look-ups stop at 15 bits**, for the same reason. 17 bits (reasoned) would save shuffled Q3 one of its five trees, but would cost a verifier several milliseconds for each of a hundred pieces. So Q3 without pruning stays at 2.6 M rows/s, below the target of 4; with times in order of arrival it is 8.2.

**Percentiles by sorting the merged histogram.** Comparing each histogram row with each claimed value needs no sort (reasoned), but costs a comparison for each row and rank. A sort costs one range check a row for any number of ranks. Suffix sums replace prefix sums because the next-row column is zero past the end, which makes them one constraint without boundary cases.

**MIN and MAX by distance.** Sending `value - distance` as a bus key avoids committing the group's minimum on every row, and reuses the count column as the multiplicity. The first sketch let any sparse table be a source; a pair of rows with counts +1 and -1 could then "attain" an invented minimum. Counts are now proved non-negative first, and `a_ghost_key_cannot_supply_an_extreme` tests it.

**Compaction, named by the prover.** Whether a measure has few distinct values is not public, so a static choice is wrong half of the time: `min` runs at 20 M rows/s through its histogram, and `grouped-max` at 2.5 row by row. The price is one more capacity class in the proof.

## What each later change gained

| Change | Before | After |
|---|---|---|
| Groups in one flat vector instead of two allocations each (`grouped-median`, piece, 2^20 rows) | 4,658 ms | 1,430 ms, with the next change and faster kernels |
| A compaction gives up at its row limit, and needs a ratio of 4 instead of 2 (`grouped-max`; the failed attempt was 30% of the profile) | 1.2 M rows/s at 2^19 | 2.5 at 2^22 |
| Public tables tabulated in `i64` (Q3, verification) | 53 ms | 24 ms |
| Committed look-ups up to 2^16 rows (`trend`, one block) | 28 ms, 29 KB | 23 ms, 19 KB |
| With it, range checks for wide comparisons up to 2^16 rows (Q3, one block) | 63 ms, 36 KB | 91 ms, 29 KB |

The last is a loss in time. It stays because a client downloads every piece; charging the second tree's fixed cost once for each table, not for each look-up, would recover it.

## Failures

- The prover packed keys with nodes that it added to the table, so its program had another digest than the verifier's. The direct checker passed, and half of the real proofs failed. The tests now compare the two digests.
- That comparison then found a second difference: tables share a public column only if its storage type is equal too, and the two sides stored empty key columns differently.
- A lazily generated key, first touched inside a rayon job, deadlocked the tests.

## Not done

- Sorting a million distinct values costs 2 us each in the final step, on one node. Pieces cut by key range would spread it.
- The gaps of a sorted text key are checked at 248 bits, whatever the texts' length.
- Q3's lexicographic comparisons could be linear (a weighted sum of digit signs in the key), which would remove its row sumcheck. At 4 bits for each threshold, they do not fit beside the port in the dense stage.
