# Multi-scalar multiplication

## Problem and roofline

Point additions bound ingest (three per value, one for each level) and the floor under every query
(about 90,000 for a page of field elements). blst needs about 400 ns per addition.

An affine addition with a shared inversion is five multiplications and a squaring. In eight 52-bit
limbs these are 1,528 IFMA instructions for eight lanes. The test machine issues two per cycle at
2.8 GHz, so the roofline is 33 ns per addition. We reach about 60 ns, and 100 while the other
hardware thread of the core is busy. The goals were 55 ns, 5 ms per page, 7 ms per opening and
600,000 rows/s; the best runs reach 6.6 ms, 8.4 ms and 680,000 rows/s.

All figures are from one core of a Zen 5 virtual machine with a load average of 6 to 40 on 32 cores.
The same binary varied by up to 50%, so differences below 10% are not established.

## Design

- **No sorting.** A bucket holds at most one point. A second point evicts it and the pair joins a
  batch, whose sums re-enter the stream. Insertion has no branch, a batch has no conflicts, and a
  vector of equal values is no slower than a uniform one. Reads of the bases are nearly sequential.
- **No running sum.** Buckets are summed by the two halves of their weight, then by bit, through the
  same batches. Horner's rule runs in Jacobian coordinates with one MSM per lane.
- **blst's representation in memory.** Read with R = 2^416, its coordinates carry a factor 2^-32.
  Scaling the batch's one inverse by 2^-16 makes the formulas come out right, at the price of a
  16-bit shift. So one key file serves both paths and nothing is converted.
- **Doublings stay in the vector path.** Constant vectors have equal hints, so they are common.

## What each part gains

| Part | blst | IFMA |
|---|---|---|
| 2^18 additions into one bucket | 106 ms | 19-23 ms |
| 2^18 values of 11 bits, one MSM | 107 ms | 22-23 ms |
| The same values as 64 pages | 183 ms | 27-29 ms |
| 4,096 field elements, variable bases | 46 ms | 8.8 ms |
| The same with the table of 13-bit windows (16 MB) | No table | 6.8 ms |
| Decompression, per point | 13 µs | 3.4 µs |
| Multi-pairing of 14 pairs; of 46 | 2.7 ms; 8.1 ms | 1.7 ms; 3.0 ms |

The packed Miller loop uses schoolbook products over Fp2 and shares one squaring among all groups of
eight pairs. It cut the verification of three segment-level openings from 11.8 ms to 7.3 ms.

## Tuning

Each row adds to the one before, except where it says otherwise. Best of four alternating runs, ms.

| Change | Page with table | 2^18 of 11 bits | Kept |
|---|---|---|---|
| First version: batches of 1,024, prefetch 2 groups ahead | 8.2 | 22.4 | |
| Reduce by an estimate from the top limb (1 carry chain, not 3) | 12.7 (probably noise) | 31.6 | Yes |
| Write the per-group state in place | 8.8 | 24.2 | Yes |
| Prefetch 6 groups ahead | 7.9 | 22.5 | Yes |
| Batches of 512 | 6.8 | 21.5 | Yes |
| Batches of 2,048 instead | 9.4 | 33.1 | No |
| Batches of 1,024 instead, and prefetch on insertion | 7.3 | 19.2 | No: within noise |

Together the kept changes gain 4 to 17%.

## A second pass over the addition

With every hardware thread busy, multiplications were only 44% of the profile. Old and new binaries
ran pinned to one CPU at the same time, so that both saw the same neighbour. CPU ms, two runs:

| | Page with table | 40 field elements | 300 variable bases | Block of 40 bits |
|---|---|---|---|---|
| Before | 11.4, 10.0 | 0.24, 0.21 | 1.72, 1.66 | 30.6, 27.5 |
| After | 9.8, 8.5 | 0.21, 0.18 | 1.42, 1.39 | 25.9, 23.5 |

The 15% come from these changes, which were not timed separately: the forward pass reads both
coordinates, so sums overwrite their operands; the later passes are separate loops of independent
multiplications; two products skip their carries; irregular lanes are found from one limb; the
scratch space outlives an MSM; and batches have 1,024 additions. Loads, transposes and carries are
still about half of the time.

## Joint MSMs

**Problem.** Commitment ran at 0.37 million rows/s, against a target of 0.6. Each non-zero digit took
one addition per level, whether it had 1 bit or 11.

**Design.** All vectors of a unit share their bases, and so do all pages. Their varying bits are
concatenated and cut into windows. Each window yields the sum of the bases for each of its bits, and
Horner's rule recombines those by vector. A bit that most rows have is complemented, so validity
vectors, days and the constant bits of ASCII text cost almost nothing. A short dynamic program
chooses the windows from sampled densities. It subsumes the special case for a dominant value.

| Nine vectors of 66 bits in all, alternating in one process, median ms | Separate | Joint |
|---|---|---|
| 500 rows | 0.73 | 0.67 |
| A page | 4.25 | 3.41 |
| A block | 71.8 | 43.6 |

With the faster addition, `one_core` committed at 0.68, 0.67, 0.48, 0.46, 0.44, 0.44, 0.42 and 0.35
million rows/s in eight runs on a machine with a load average of 30 to 200. So the target of 0.6 holds
only in the fastest state of that machine. Sixteen witness pages of bits take 0.55 ms instead of 2.6.

The same windows on blst's public additions were slower than its own MSM for each vector: 4.3 against
3.1 ms for 500 rows, 23 against 18 ms for a page, and 38,000 against 60,000 rows/s for segments. The
portable path therefore kept separate MSMs, until it got [affine batches](#three-backends).

**Roofline.** A window of `w` bits over `n` rows takes `n + 2^w` additions, so a bit costs 0.124
additions per row in a page and 0.087 in a block. The three levels of `one_core` take about 19
additions a row, which is 1.6 million rows/s at 33 ns.

## Cold bases

The tuning above repeated one MSM on a quiet cache. In a node, other work evicts the 16 MB table
between two openings, and half of the forward pass's own samples were at its loads. Variants ran
pinned to one CPU at the same time, which evicts it likewise. CPU ms, three runs:

| | MSMs of an opening | 400 field elements | One window of a block |
|---|---|---|---|
| Before | 10.2, 10.5, 10.5 | 1.10, 1.14, 1.16 | 5.8, 6.1, 6.1 |
| After | 8.8, 9.5, 8.9 | 0.97, 1.01, 0.98 | 5.0, 5.2, 5.1 |

Prefetching a base into L2 as it enters its bucket, in address order, gives 10 points of the opening's
13, and all of the block's. Loading and storing whole points without masks gives 2 to 3. These changed
less than 2%, and were dropped: one set of batches for all of an opening's MSMs, batches of 2,048, a
prefetch distance of 3, and prefetches between the multiplications.

## Three backends

**Problem.** Everything above needed IFMA. Zen 2, Zen 3 and Arm used blst's MSM, and committed at a
tenth of the speed.

**Design.** The algorithms are generic over a packed base field with 8 (`ifma`), 4 (`avx2`) or 1
(`portable`) lanes. Buckets and windows are compiled once, and choose the backend for each batch. With
a fixed count of eight lanes, `portable` would square eight Fp12 values in each step of a pairing.

**Method.** One core of a Zen 5 virtual machine at 3.6 GHz, with a load average of 60 to 420. Separate
runs differed by 60%, so versions ran pinned to one CPU, and started each operation together. Ratios
then repeat within about 3% for similar code. Nothing ran on Zen 2, Zen 3 or Arm hardware: their cycles
are from `llvm-mca` 22, and their tests ran under QEMU. Version 14 models one FMA a cycle for Zen 3,
where version 22 has two.

| Speed-up over 0.3.0, range of four runs | `portable` | `avx2` | `ifma` |
|---|---|---|---|
| Baseline | blst | blst | IFMA |
| Commit to 4,096 field elements | 1.8-1.9 | 3.5-4.4 | 1.02-1.07 |
| 16 pages of 1-bit values | 5.4-6.1 | 10-13 | 0.97-1.04 |
| 16 pages of 8-bit values | 1.5-1.6 | 2.9-3.4 | 0.98-0.99 |
| 16 pages of 11-bit values | 1.7-2.0 | 3.4-4.6 | 0.97-0.99 |
| Append 1 row to 35 pages | 1.5-1.6 | 2.8-3.0 | 0.87-1.02 |
| Append 500 rows to 35 pages | 1.4-1.5 | 2.6-3.3 | 0.97-1.00 |
| 10 vectors of a block | 1.8-2.0 | 4.0-4.6 | 0.97-0.98 |
| Open a page | 1.9-2.1 | 3.8-4.4 | 0.99-1.02 |
| Open 8 segments | 1.7-1.8 | 3.7-4.2 | 1.06-1.08 |
| Decompress | 1.0 | 1.8-2.0 | 1.20-1.25 |
| Verify 3 openings of pages | 1.1-1.2 | 2.1-2.2 | 1.09-1.13 |
| The same with a new key | 1.1 | 1.8 | 1.42-1.43 |
| Verify 3 openings of segments | 1.1-1.2 | 2.4-2.5 | 1.08-1.10 |
| Verify 30 openings of blocks | 1.2 | 2.3-2.4 | 1.08-1.11 |

In seven more runs of the final code, `ifma` had medians of 0.99 to 1.01 for 8- and 11-bit pages, 500
rows, the block and the page's opening.

### The AVX2 multiplication

An exact product of two signed 48-bit limbs takes two FMAs and two additions, which fill Zen's four
vector pipes for one cycle. A multiplication has 573 such operations and a squaring 468, so their
rooflines are 36 and 29 cycles per element. `vpmuludq` needs 392 products of 28-bit limbs and as many
additions: 49 cycles, and 98 on Zen 2, which has one integer multiplier.

| Cycles per element | Zen 5 | Zen 3, model | Zen 2, model | Kept |
|---|---|---|---|---|
| Sketch with `vpmuludq`, 14 limbs | | 78 | 102 | No |
| Sketch with FMA and eight Montgomery steps | | 61 | 100 | No |
| Seven limbs folded by constants and one Montgomery step, in intrinsics | 77 | 68 | 97 | No |
| Four instructions of each product in an `asm!` block | 70 | 74 | 82 | No |
| All five, which fixes the order: 55 stack accesses, not 275 | 50 | 56 | 81 | No |
| The limb loaded once: 935 instructions, not 818, but 104 loads fewer | 50 | 48 | 81 | Yes |
| That load outside the block | 54 | 57 | 88 | No |
| Karatsuba's and Winograd's identities on pairs of limbs, 529 operations | 47 | 55 | 77 | No |

The last variant was timed but not tested. Its running sums spill, so it has as many instructions as
the plain one. Blocks of five or seven columns instead of four changed less than the noise. A squaring
takes 43 cycles.

An addition's roofline is 208 cycles, or 58 ns. Its multiplications take 81 ns, and a whole MSM 106 ns
per addition. In an opening, multiplications are 65% of the profile, loads, carries and stores 20%, and
digits and buckets 8%.

### What each further change gains

| Change | Gain by itself |
|---|---|
| One inversion for all lines of a group of G2 points | `ifma`: 15 to 20% of a first verification |
| Lines in affine coordinates, one inversion per step for all points | A first verification: 8 to 12% on `portable`, 5 to 9% on `avx2`, 0 to 5% on `ifma` |
| MSMs of at most 2,048 long scalars split by the endomorphism | 4 to 8% of a segment's opening, 1 to 6% of verifying 3 openings |
| blst's Fp2 products on `portable` | 7 to 12% of verifying 3 openings |
| Parallel carries of a sum's coordinates, with a rare sequential path | `avx2`: 3% of an MSM |
| A point cache that grows on demand | 0.5 ms of a first verification |
| Two groups of square roots interleaved | Decompression: 21% on `ifma`, 0 to 5% on `avx2` |
| blst's square root on `portable` | 19% of decompression, which restores the speed of 0.3.0 |
| Adjacent bit planes copied in one pass | At most 1% |
| Subgroup checks with joint windows and packed lanes | Not timed. 8 additions a point instead of 32, plus buckets |

These failed:

- **Prepared lines alone made `portable` slower than blst**, by 25 to 40% for a first verification. The
  affine lines, the split and the Fp2 products were needed to get ahead.
- **Squaring in Fp12 with 12 products instead of 21** gained 1% on `avx2` and nothing on `ifma`.
- **`#[inline]` on a trait method with target features** left the loads of points out of line, which
  cost `ifma` 3 to 10%. Such methods are `#[inline(always)]`, without features of their own.
- **A table look-up for the multiple of `p`** in IFMA's final reduction changed nothing.

## Independent review

A second reader checked `avx2` and `portable`, in both the curve and the scalar field, for points and
scalars that a dishonest prover chooses, and found no fault. The bounds were checked by hand, not by a
tool. `ifma` and the callers' duty to clear cofactors were not reviewed.

- **Limbs.** The fullest column of a base-field product has 30.1 of 32 units. No caller multiplies
  two lazy differences or squares one. The verifier's scalar sums have at most 64 terms.
- **Affine additions.** Identities, doublings and opposite points are detected on canonical
  coordinates, so no zero enters the shared inversion. The identity is recognized by `y = 0`, which
  separates it from the points of order 3.
- **Horner's rule and subgroup checks.** An exceptional addition leaves `z = 0`, and blst repeats that lane.
- **Decompression.** Each root is squared and compared. blst decides every other encoding.
- **Miller loops.** Their G2 points come from the verifier's key. A prover's point enters a
  denominator only as `2y`, which is zero only for the masked identity.

The `avx2` base field assumes the default rounding mode, as all floating-point code in Rust does.

## Wrong guesses

- **Memory latency.** The profile put 60% of the kernel's own time, outside multiplications, in the
  loads of the forward pass. Queueing a second batch and prefetching it during the backward pass
  gained nothing (8.5 against 8.5 ms; 29 against 22 ms). Bases that fit the L2 cache also take 71 ns.
- **Multiplier latency.** Taking the carry off the Montgomery reduction's critical path, and running
  the products one row ahead, left a square root of eight lanes at 26 to 27 µs.
- **Bucket reduction is small.** For a page of 11-bit values it is a third of the additions, since
  4,096 values occupy about 1,800 buckets. An opening costs more than a commitment for the same
  reason: it has twelve sets of buckets.

## Not tried

- Signed windows in joint MSMs would save 9% of a page's additions, but need half of a point.
- With `[1 / beta_l]` in G2, a block's term of its segment could serve as its commitment. That saves
  one of three levels, but changes the ceremony and the binding argument.
- Keeping intermediate sums in 52-bit limbs would save repacking, at 128 bytes per point.
