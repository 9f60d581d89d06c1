# Prover kernels

## Problem

A scan spends nearly all its time in fraction trees (one for the buses, one leaf range per look-up index) and in the row sumcheck. The goal on one core is 50 ns a row for `GROUP BY key` with a count and a sum, 83 ns with one filter, and 250 ns with four predicates, in 40 to 80 bytes a row. With the library's scalar field, one tree takes 500 to 900 ns a row.

## How the figures were taken

`cargo run --release -p tallyhouse-prover --example kernels -- 20`, on a virtual AMD EPYC (Zen 5) at about 3.1 GHz. Other jobs kept its load average between 10 and 180 on 32 hardware threads, and a busy sibling thread slows the same code by up to 1.8 times. Tables give **fastest / median** nanoseconds a row over 8 to 10 alternating processes, each of which adds up the fastest run of every round. Differences below 10% are noise. No figure comes from an idle machine.

## Roofline

One 512-bit IFMA instruction takes 0.178 ns (two a cycle, latency 4); a vector addition 0.086 ns (latency 2). For eight elements in the first-level cache:

| Operation | IFMA | Limit, ns | One at a time | Two at a time |
|---|---|---|---|---|
| Product | 100 | 17.8 | 21.2 | 17.7 |
| Sum of two products | 150 | 26.7 | 28.9 | 26.9 |
| Binding to a 128-bit challenge | 60 | 10.7 | 15.6 | 14.5 |
| Three small integers times field elements | 50 | 8.9 | 9.2 | 8.6 |

A tree in field arithmetic needs about 850 IFMA per eight parents: 250 to build, 300 to sum, 240 to bind and 60 for `lambda`. With one parent per row, that is 19 ns a row before any leaf is computed. With the two lowest layers in integers, the count for a count and a sum is about 15 ns. The measured 27 ns is the rest: integer programs (3 to 5 ns), and memory. One core reads cold memory at about 10 GB/s here, so round 0 of the stored layers, which only reads, takes about 4 ns instead of 1.

| Kernel | IFMA limit (counted, approximate) | Fastest seen |
|---|---|---|
| Tree, count and sum | 15 | 27 |
| Tree, 11-bit look-up | 18 | 28 |
| Row sumcheck, one filter | 4 | 9.5 |
| Row sumcheck, five filters | 35 | 59 |
| Fold of one column into a page | 0.25 | 0.53 |
| Pushforward | 0.3 (one store a row) | 1.4 |

## Design

- **Lanes last.** The three lowest row bits are SIMD lanes and are bound last. Columns then load without shuffles, and the verifier only rotates a point. Binding them first would cost ten shuffles per pair of vectors.
- **Forms.** Every low node is a field-weighted sum of integer registers (10 IFMA a term, against 100 for a product). A small compiler derives the registers from the columns' actual ranges, merges terms with equal coefficients, and splits a factor whose product would pass 51 bits. Wide and field-valued columns are just more registers.
- **Grids.** Before a variable is bound, all values are small integers. One pass sums the summand on a grid over the first two to four variables, and answers those rounds.
- **Chunks.** A layer is bound in place within chunks of 160 KiB, which run in parallel. Padding chunks have no storage and are summed in closed form, so a height just above a power of two costs no more than one just below.
- **Round 0** of a layer needs only the leading coefficient: its values at 0 and 1 are the previous layer's children.
- **`eq` numerators** are one weight per group times a form, so look-up trees take the same integer path.
- **Factoring.** The row sumcheck evaluates `f * (a + b * v)`, with coefficients moved into the inputs. Terms of each degree are summed at only the points that they need.

## What each change gains

Trees of 2^20 leaves. Down to the chosen design, each row adds one change to the row above.

| Change | Bytes a row | Count and sum | Five filters | 4 weights, 3 keys | Look-up |
|---|---|---|---|---|---|
| IFMA, leaves recomputed | 80 | 44 / 50 | 49 / 61 | 54 / 72 | 51 / 70 |
| Level 1 from forms | 80 | 39 / 46 | 44 / 50 | 51 / 59 | 46 / 53 |
| Grid on the leaf layer | 80 | 32 / 45 | 39 / 46 | 52 / 68 | 31 / 42 |
| Level 1 recomputed, level 2 from forms | 40 | 30 / 42 | 39 / 64 | 65 / 89 | 32 / 44 |
| Grid on the second layer | 40 | 27 / 44 | 37 / 55 | 63 / 92 | 29 / 37 |
| Level 2 recomputed | 20 or 40 | 30 / 41 | 45 / 60 | 80 / 95 | 33 / 36 |
| **Chosen by a cost model** | 40 or 80 | 28 / 31 | 38 / 44 | 51 / 54 | 28 / 31 |
| The same without software prefetch | | 55 / 65 | 72 / 97 | 102 / 135 | 53 / 70 |
| The same without the buffer pool | | 30 / 44 | 43 / 68 | 58 / 87 | 33 / 36 |
| The same on the portable backend (2^18 leaves, one process) | | 512 | 674 | 929 | 720 |

Recomputing loses when leaves have many terms, so `memory.rs` stores level 1 for those, until the tree would exceed 1 GiB. (Later 256 MiB: see [ad-hoc-scans.md](ad-hoc-scans.md).) Above that size it recomputes one more level, at the cost shown. The pool's row understates its gain, because the host still backed the pages that had just been freed: the first proof into untouched memory took 150 to 300 ns a row.

| Row sumcheck, 2^20 rows | One filter (degree 2) | Five filters (degree 6) |
|---|---|---|
| No grid | 36 / 55 | 180 / 226 |
| Grid of one variable | 21 / 27 | 84 / 100 |
| Two | 13 / 22 | 68 / 96 |
| **Chosen** (up to four for affine terms, three for degree 2, two above) | 9.5 / 9.8 | 62 / 67 |
| The same without software prefetch | 12 / 16 | 76 / 81 |

Four threads gave 2.4 to 3.0 times the speed of one on 2^23 leaves, and sixteen 3.3 to 5.6 times. Memory bandwidth is the likely limit; it was not measured.

## Whole queries

`cargo run --release -p tallyhouse-witness --example one_core -- q1 q2 q3 --shuffled`: 2^24 rows on one core, with hiding, opening and the final step, at a load average of 70 to 170. Each figure is the fastest run of one process, in millions of rows a second.

| Query | Goal | Processes | Slowest single run |
|---|---|---|---|
| Count and sum by key | 20 | 13.7, 14.2, 23.6 | 4.3 |
| With one filter | 12 | 14.7, 17.5, 18.8 | 11.6 |
| With four predicates | 4 | 2.6, 2.8, 2.9, 2.9 | 1.4 |

The last goal is missed under that load. Integer programs take 21% of that query, the evaluation and summation of forms 18%, and the field rounds of the trees about 25%.

## Failures and wrong guesses

- **The hardware prefetcher was assumed to handle sequential columns.** One load instruction held 58% of the time of the integer evaluator. Every stream now has software prefetches. Fetching into the second-level cache only, or three times further ahead, gained nothing.
- **Binding looked bound by latency, so operations were interleaved in pairs.** That gains 7 to 16% in isolation and nothing measurable in a tree. LLVM reorders the pairs into two serial chains. Pinning the order with empty `asm!` statements was 4 to 9% slower for two operations, and up to 80% slower for four, so it was removed.
- **A second grid variable was estimated to gain nothing at degree 6.** It gains 20%, because extending inputs along lines costs more in the field than was counted. It fits 51 bits only with points centered on zero, and with the outermost product split.
- **Loading all slots of a group in turn** stored at a stride of 1 KiB, and the compiler turned some of those loops into scatters. Loading slot by slot is simpler; its gain was within the noise.
- **The modulus's low limb, `2^52 - 2^32 + 1`,** saves two IFMA per reduction step but needs about eleven other instructions. It was counted, not built.
- **Minimum-of-runs timing** could not separate variants on the loaded machine, which is why the example adds up the fastest run of each round.

## Not done

- Each look-up index costs a whole tree. Merging small indexes in the circuit saves about 30 ns a row for each one removed, far more than any kernel change left.
- Filters are recomputed from their look-up columns in each of five passes of the bus tree. Storing them once would save an estimated 4 ns a row.
- The portable backend multiplies small integers as full field elements, and is 15 to 25 times slower.
