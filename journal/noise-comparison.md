# Answer noise and row noise on the same traffic

An independent reviewer (a model) ran `experiments/compare_noise.py` at 5e6fdac1, once, on the four nodes of the stored network of format 5. One of its tables has [answer noise](noise.md), and a new one with the same columns [row noise](row-noise.md). Both got the same files, updates and queries, under a default grant.

**Result.** A buyer that sends a few queries learns more of an ordinary row under row noise: its bucket. Further queries add nothing there, while answer noise falls to them, first for a row that dominates its group. Row noise is more accurate up to a few hundred rows, and less from there on.

## Rows found within 10%

500 targets are each alone in a value of the dimension, and 500 further values have 20 rows. One answer groups each target with another such value, and the buyer subtracts that value's own sum. So each answer gives one new difference for every target, which the buyer averages. It knows the distribution, and takes the likeliest window of ±10%. The standard error is 2 points.

| Target | Guessing | Answer noise: 1 answer | 10 | 100 | Row noise: 1, 10 or 100 |
|---|---|---|---|---|---|
| Dwell time (median 3 days) among equals | 10% | 11% | 11% | 11% | 27% |
| Weight among equals | 17% | 17% | 18% | 23% | 31% |
| Dominant: the other rows are a hundredth as large | 7% | 8% | 13% | **41%** | 18% |
| Padded: the other rows are 0 | 8% | 9% | 18% | **44%** | 23% |

The three rows of dwell times have one distribution, so under row noise they differ only by chance: 23% together.

The figures of answer noise are lower bounds. The buyer used neither the margins nor sums of squares, which [raise the last two rows to 100%](noise-review.md#a-padded-row) in a simulation. Ordinary rows need more answers than were sent: [simulated](../docs/concepts/answer-noise.md), 1,000 differences find 18 to 36%, and 100,000 find 77 to 98%.

Then each target was updated five times, with 10 answers for each version:

| Updates | Answer noise: first value | Last value | Row noise: first value | Last value |
|---|---|---|---|---|
| Corrections of 5% in unknown directions, among equals | 9% | 11% | 26% | 26% |
| Known increments of a day, padded | 22% | 56% | 49% | **86%** |

Row noise meets the aims of 35%, and of 50% after five updates, except for the last value after known increments. Those also narrow the relative range for a buyer that only guesses, and they show where a value crosses the boundary of its bucket.

## Errors of averages

Median / p99 in percent, over groups of 200,000 rows. The groups of 1,000 and 10,000 rows are from four partitions of the same rows.

| Rows | Groups | Dwell time: answer noise | Row noise | Weight: answer noise | Row noise |
|---|---|---|---|---|---|
| 20 | 10,000 | 29 / 125 | 8.6 / 32 | 17 / 62 | 6.4 / 24 |
| 100 | 2,000 | 7.4 / 30 | 4.2 / 16 | 3.5 / 12 | 2.9 / 10 |
| 1,000 | 800 | 0.98 / 4.0 | 1.3 / 4.9 | 0.36 / 1.4 | 0.84 / 3.7 |
| 10,000 | 80 | 0.17 / 0.56 | 0.44 / 1.7 | 0.04 / 0.14 | 0.22 / 0.87 |

A count has an error of up to 4 under answer noise, and none under row noise. [Another entry](row-noise-queries.md#cost) compares the CPU time.
