# Root hints

## Problem

`tallyhouse verify` on four saved answers over 5 million rows of `freight`, in CPU ms of the whole process,
which takes about 17 ms without any answer. Three runs each on Zen 5, at a load average of 140.

| Answer | `portable` | `avx2` | `ifma` | `portable` / `avx2`, without the 17 ms |
|---|---|---|---|---|
| 43 KB, 800 rows | 44 to 54 | 34 to 42 | 34 to 37 | 1.4 |
| 121 KB, 40 rows | 75 to 82 | 51 to 60 | 40 to 44 | 1.5 |
| 903 KB, 6,295 rows | 345 to 357 | 183 to 198 | 151 to 157 | 2.0 |
| 2,489 KB, 75,104 rows | 732 to 849 | 580 to 595 | 403 to 450 | 1.4 |

The last includes evaluating and printing its rows. With `avx2`, the third spent 44% of its verification on
square roots, 28% on MSMs, 18% on field checks and 4% on decoding.

## Options

| Option | Bytes a point | Multiplications a point |
|---|---|---|
| A square root | 48 | 460 |
| Uncompressed points | 96 | 3 |
| **The sum of the y-coordinates of 4 points** | 60 | About 22 |
| The same for 5 points | 58 | About 35 |

The squares of the coordinates are known. Squaring `y0 + y1 + y2 + y3 = sum` until one root remains gives it as
a fraction, and the others follow in the same way, with three batched inversions. A recovered point counts only
if it lies on the curve and has the given encoding, and otherwise its square root is taken. So hints are in no
statement, transcript or saved answer.

A worker already decompresses the points of its piece to check it, so it adds the hints. The coordinator always
uses them. A client with IFMA declines them: its root takes 3 µs, and 12 bytes take 1 µs at 100 Mbit/s.
Replies without a stream have none.

## Gain

For the streamed answer of [0.6 MB](streamed-answers.md#measurements) with `avx2`, the client's CPU time fell from 144 to
176 ms to 115 to 140, in four runs each that did not alternate. The hints were 59 KB, or 11%. Their effect on
the coordinator's checks was not timed.
