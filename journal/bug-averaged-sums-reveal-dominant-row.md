# Many sums reveal a dominant or padded row

**Open.**

**Found by** a reviewer of the noise (a model), by simulation.

**Symptom.** A row dominates its groups, or their other rows are zeros. One answer with 128 sums over such groups gives its measure within 10% in 98% of trials, under the default grant.

**Cause.** Each group has an independent draw, whose scale is a multiple of that row's value.

**The attempt.** A second term of the noise, which is the same in every group with that row, was simulated for log-uniform values. The table has the share found within 10%, in percent, for groups of 18 and of 1,000 rows.

| σ of that term | From the mean of the sums | From their margins | From their spread |
|---|---|---|---|
| None, as built | 43; 87 | 99; 99 | 93; 92 |
| A quarter of the scale | 5; 10 | 98; 99 | 93; 93 |
| Half of it | 2; 6 | 99; 98 | 93; 93 |

It hides the mean, but the margins and the spread of the sums each give the scale. So the scale itself needs a secret factor that follows the row, and that factor lowers the accuracy of every sum.

**What is left to try.** The factor must be seeded by the dominant row's [key](row-keys.md), since a seed from its value would [reveal equal values](bug-equal-noise-reveals-measures.md). That is an extreme, which retractions cannot subtract. A mean of the keys that is weighted by fourth powers is a sum, but changes slightly with the other rows, so it needs a smooth secret function. Neither was built.

**Test.** `the_margins_of_many_sums_do_not_reveal_a_padded_row`, which is expected to fail.
