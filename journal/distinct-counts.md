# Cheaper distinct counts of texts

## Problem

A distinct count of 14-byte texts cost 2.3 to 4.4 µs a value, and a seventh of [the proving time of `analysts`](two-pass-percentiles.md#problem). Two thirds were the final step, whose sort range-checked eight limbs of each gap.

## Options

| Option | Verdict |
|---|---|
| An attested integer code for each text | Not built. Codes must be one-to-one across all units, which takes a dictionary that the holders of different runs agree on. A short hash is not exact |
| Range-check only the highest limb that changes | Unsound, unless the split into limbs is range-checked too |
| Prove distinctness by a Bézout identity of the values' polynomial and its derivative | Not built. Its two full-width commitments cost more than the limbs |
| **Group the gaps, and range-check each distinct one** | Built. It serves every sorted key of 25 to 200 bits. The prover declines above one distinct gap in four rows, so random identifiers gain nothing |
| **Hash and sort keys by their actual width** | Built. The declared bounds of a text take five words, and these texts two. It was not timed by itself |

## Soundness

Every row adds the weight 1 to a bus under its gap, and a committed table takes those weights off. The rows are far fewer than the field's order, so no gap cancels, and each is a key of that table. All rows of the table pass the range check that each gap passed before. A proof now also names the capacity class of that table.

## Results

`time_sql` on 2^21 consecutive rows of a table of 50 million (`analysts`, seed 2), in thread CPU ms on a loaded Zen 5 (`ifma`). Binaries ran at once; each figure is the better of two runs.

| The table of gaps alone | Piece, unchanged | Final step before, after | Its KB | Verification |
|---|---|---|---|---|
| No groups | 1,090 | 2,088, 1,512 | 284, 106 | 41, 22 |
| By carrier | 1,678 | 4,471, 2,528 | 310, 134 | 55, 33 |
| By equipment, 393,000 rows | 290 | 669, 538 | 97, 54 | 18, 13 |

**The design expected a factor of 2.6, and this is 1.1 to 1.5.** The limbs were a smaller part than their count suggested. The rest is flat: two commitments to each wide value, and five bus leaves in the final step. Distinct counts of dimensions are unchanged.
