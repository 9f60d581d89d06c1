# Grouping rows for hundreds of cuboids

## Problem

Every holder of a run groups its rows for every automatic view (*cuboid*). That took 85 to 170 ns a row for [each view](derivation-roofline.md), and
each decoded the rows again. With 200 cuboids and eight holders it would be 140 to 270 µs a row, as much as all views took before. Declared views had
a second, slower grouping by sorting, in 256 bits.

Figures are thread CPU times of `time_views` in the `dev` profile, on a Zen 5 with `avx2` at a load average of 40 to 180 on 32 hardware threads.
Single runs differ by 30%. The rows are `freight` with row noise, at the density of 2 billion rows. The cuboids were chosen for its traffic, and have 29 vectors on average.

## Roofline for one row and one cuboid

| Step | Work | Roofline, ns | Now |
|---|---|---|---|
| Find the cell | 7 shifts, a hash and a probe in the cache | 3 | 6 |
| Add about 15 sums and 4 extremes | A load, an addition and a store each, at one a cycle | 7 | 13 |
| Gather and decode the rows, for about 15 cuboids a pass | 30 vectors; 50 keys and terms | 3 | About 17 |
| Narrow, spill and sort the cells, at 3% of the rows | 29 values, five times | 2 | About 10 |
| All | | 15 | 42, 48 and 51 |

The steps are shares of one profile of 68 cuboids over 8 segments, within 160 MB. A busy second hardware thread explains about a factor of two.
So a holder takes about 9 µs a row for 200 such cuboids, and eight holders 75.

## Options

| Design | ns for a row and a cuboid | Memory |
|---|---|---|
| Before: one cuboid at a time. Two of the 68, with the check of their cells, three runs | 108 to 114; 160 to 226 | One cuboid's cells |
| Decode a million rows once; each cuboid has one table for the whole run. 66 cuboids with 4% cells | 219 | 8 GB |
| Read the rows by a hash of shared keys, so that a *class* of cells is complete before the next. The 68 | 84, in 11 passes | 256 MB |
| **The same, with complete cells in a temporary file, chunks of 65,536 rows, and bounds found with AVX2** | **42 to 51** | 160 MB |

The second and third rows are single runs, and the last row has other rows than those on which the code was tuned. The last three changes were not timed separately.

- **Wrong guess: that decoding once was the gain.** The second design was slower than the code that it replaced. The cuboids that an advisor chooses have
  100,000 to 2 million cells in a run, of 200 bytes while they are open. Every row missed the cache about six times, and a task's memory held one or two cuboids.
- A pass costs 300 to 400 ns a row whatever its cuboids, so their number decides. With complete cells in memory, a pass had 6 to 12 cuboids.
- A cuboid that shares no key with another still takes about 200 ns.
- The largest class comes first. A cuboid that does not fit then leaves the pass before much is lost.

## The same cells on every holder

A cell is closed at a segment's rows, in the order of the rows, and cells are sorted by their keys at the end. A class has its rows in that
order too. So the classes, passes, threads, memory and hash seeds change no byte, which a seeded test checks against a plain evaluation. A holder that lacks the memory
goes on counting cells, so that it agrees with the others on a view that has too many.

Summands are split into limbs of 31 bits, each with its own 64-bit sum, so no addition checks for overflow. An extreme and its tie count share one word.
An operator uses 64 bits whenever the 512 values of its batch allow it.

Declared views use the same kernel and kept their roots. The four of `freight` took 539 to 698 ms a segment, and now take 354 to 424, in three alternating runs on
different seeds. About 150 ms of each are commitments.

## Cells

| For a cell of 31 vectors | ns | On |
|---|---|---|
| Encode a partial cell | 150 to 250 | Each holder of the run |
| Unpack and merge it | 400 | `f + 2` merge nodes |
| Commit to its pages and blocks: 25 ns a bit | 11,000 | One |
| Check those commitments, and pack | 350 to 500 | `f + 1` |

| Packing, bytes for a cell of 33 and of 31 vectors | | |
|---|---|---|
| One width for a page, as before | 55.6 | 54.8 |
| A bitmap of exceptions; two levels of them | 47.6; 46.2 | 45.2; 43.9 |
| A width of 5 bits for each 8; 16; 32 values | 44.6; 45.0; 46.1 | 43.7; 43.9; 44.5 |
| **A byte for each 16 values, as stored with the commitments** | **46.2**, from 56.2 | **45.0**, from 55.4 |

**Wrong guess:** that shards stored whole digits. They were already packed by the bit, so the gain is 18%. Unpacking took 1.3 ns a value before the change, and was not timed again.

## Not built

- **Deriving a cuboid from a finer one.** Cells are closed by their rows, so a holder that batched its cuboids differently could get other cells. Chosen cuboids also
  differ mostly in their buckets. How many contain another was not counted.
- **Checking another holder's cells** with random weights would take a few ns a row, but proves no extreme.
- **Terms in 8 and 16 bits** would halve what the accumulators read.
