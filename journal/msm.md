# Multi-scalar multiplication

## Problem and roofline

Point additions bound ingest (three per value, one for each level) and the floor under every query
(about 90,000 for a page of field elements). blst needs about 400 ns per addition.

An affine addition with a shared inversion is five multiplications and a squaring. In eight 52-bit
limbs these are 1,528 IFMA instructions for eight lanes. The first estimate assumed two per cycle,
so 26 ns per addition. A chain of packed squarings measured about 54 ns per operation on the shared
test machine, which puts the multiplications alone near 38 ns. We reach 65 to 75 ns. The goals were
55 ns, 5 ms per page, 7 ms per opening and 600,000 rows/s; we reach 6.6 ms, 10 ms and 365,000 rows/s.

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

- Centering digits around 1,024 would halve a page's buckets, saving about 13% of its additions.
- Keeping intermediate sums in 52-bit limbs would save repacking, at 128 bytes per point.
- Checking another replica's commitments by a random combination of all vectors, instead of
  recomputing them, replaces `3 * vector_count` additions per row by about `3 * 12`.
