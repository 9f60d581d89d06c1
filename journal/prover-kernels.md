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

## Without IFMA

Zen 2 and 3 have no AVX-512, and 0.3.0 proved a scan there with one `blst` call for each element: eight times as slowly as with IFMA.

All figures are from the same Zen 5 with `TALLYHOUSE_BACKEND` set, at load averages of 25 to 450. "Before" is 2244776. **Nothing ran on Zen 2, Zen 3 or Arm**; their figures come from `llvm-mca` 22.

### Result

`time_scans --rows 1048576 --query-count 12 --runs 2 --provers 2 --check`: mean thread CPU time in ns a row. The variants ran side by side, three times. Totals include the new curve backends; the last column has only buses, row sumchecks, pushforwards and look-ups of the first.

| Backend | `--seed 21 --no-indexes` | `--seed 22` | Kernel stages |
|---|---|---|---|
| `portable`, before | 1,826, 1,868, 1,729 | 843, 765, 801 | 1,427, 1,450, 1,316 |
| `portable` | 1,526, 1,399, 1,333 | | 1,202, 1,109, 1,059 |
| **`avx2`** | **495, 499, 477** | **266, 246, 268** | **363, 358, 348** |
| `ifma`, before | 239, 227, 216 | 137, 132, 139 | 153, 147, 139 |
| `ifma` | 228, 223, 208 | 138, 132, 135 | 146, 141, 132 |

`kernels 18`, fastest / slowest of three processes:

| ns a row | `portable`, before | `portable` | `avx2` | `ifma`, before | `ifma` |
|---|---|---|---|---|---|
| Tree, count and sum | 207 / 215 | 189 / 195 | 61 / 62 | 25 / 30 | 24 / 31 |
| Tree, 4 weights and 3 keys | 434 / 445 | 353 / 409 | 106 / 107 | 43 / 48 | 40 / 42 |
| Look-up, 11 bits | 189 / 196 | 162 / 170 | 52 / 54 | 18 / 29 | 18 / 18 |
| Row sumcheck, one filter | 63 / 64 | 53 / 70 | 18 / 23 | 8.7 / 9.6 | 8.5 / 10.5 |
| Row sumcheck, five filters | 433 / 469 | 399 / 410 | 152 / 155 | 62 / 66 | 59 / 60 |
| Fold of one column | 4.2 / 6.6 | 3.4 / 5.4 | 1.0 / 1.6 | 0.36 / 0.43 | 0.37 / 0.42 |

A release build of the prover crate took 60, 61 and 63 CPU seconds with two backends, and takes 76, 78 and 80 with three.

### Design

- **Nine 29-bit limbs, stored in 32 bits.** Sums work on eight lanes at once, and products on the even and then the odd ones.
- **Signed products** (`vpmuldq`, not `vpmuludq`) make a lazy difference 9 instructions instead of 42. AVX2 has no arithmetic shift of 64 bits, so columns start with a bias, which also holds the rounding of Montgomery reduction and the multiple of p that keeps the result positive.
- **A challenge carries its multiples** for the four lowest limbs of the other factor. Binding takes 78 products, against 93 with six reduction steps and 153 for a general product. The last step also reduces the addend's range. A `Challenge` grows to 1.4 KB on x86.
- **Small products take all their terms in one call**, with one factor for all lanes and each term's bit length. Two sums need 40 registers, so the earlier call for each term would have stored every column. Terms of up to 29 bits skip their upper digit.
- **Long operations are called, not inlined.** Their operands pass through memory anyway, and one product is 900 instructions.

The disassembly of `time_scans` has no AVX-512 instruction in the backend's functions, and no kernel calls an intrinsic.

### Roofline

Zen 3 and Zen 5 both run four 256-bit integer instructions a cycle, of which two may be products. Cycles for eight elements; the measured ones are from `cargo run --release -p tallyhouse-field --example time_operations`, at an assumed 3.1 GHz.

| Operation | Products | Limit | Measured | Zen 3: ports / simulated | Zen 2: ports / simulated |
|---|---|---|---|---|---|
| Product | 306 | 182 | 189 | 187 / 280 | 306 / 359 |
| Sum of two products | 468 | 268 | 267 | 296 / 367 | 468 / 527 |
| Binding to a challenge | 156 | 108 | 122 | 120 / 148 | 156 / 214 |
| Unreduced product | 162 | 89 | 92 | 102 / 119 | 162 / 168 |
| 3 terms of 22 bits, reduced | 86 | 61 | 84 | | |
| 12 terms of 22 bits | 248 | 142 | 157 | | |
| 12 terms of 44 bits | 464 | 262 | 264 | | |

So Zen 3 should need 1.0 to 1.5 times the cycles of Zen 5, and Zen 2, which the model gives one product a cycle, up to twice as many. An 11-bit look-up counts about 3,300 cycles for 32 rows, or 33 ns a row, against 49 at best. In a profile of `time_scans`, the five long operations take 38%, the loops over small terms and integer programs about 25%, and copies 1%.

### What each change gains

| Change | Measured on | Before | After |
|---|---|---|---|
| An empty `asm!` after each intrinsic product | Product; 12 small terms, ns | 93; 223 | 76; 63 |
| Two instructions of assembly with a memory operand instead | Product; binding, ns | 76; 61 | 72; 44 |
| Results copied limb by limb | Tree, count and sum; look-up, ns a row | 84; 66 | 62; 50 |
| No copy of an operand's odd lanes; one sum for each term, not two; 32-bit products in integer programs | The same | 62; 50 | 58; 49 |
| Four limbs of an operand in registers | Unreduced product, ns; Zen 3 ports, cycles | 35; 132 | 32; 102 |
| Each reduction step one row later | Product, ns; Zen 3 simulated, cycles | 64; 307 | 61; 280 |
| The level below the stored ones is recomputed once, into their free memory | Look-up stage at 2^21 rows: `avx2`; `ifma` | 269; 94 | 248; 87 |
| Portable: unreduced sums, short challenges, sums without `blst` | Look-up, ns a row | 173 | 165 |
| Portable: two carry chains in a row, and no copy of the operand | Unreduced product; 12 small terms, ns | 69; 262 | 61; 211 |

### Failures and wrong guesses

- **LLVM copies more than 256 bytes with `memcpy`**, and a value has 288. The first kernels spent 20% of their time there. Each operation alone had looked fine.
- **Intrinsics were expected to suffice.** LLVM reassociated the sums, and copied operands that both halves share to an unaligned stack.
- **Short challenges gain little on the portable backend on x86.** Binding takes 142 ns with 20 products in Rust, and `blst`'s general product alone 115 with MULX and ADX. Arm has no such instructions, so the count of products should matter more there.
- **`array::from_fn` for the portable lanes** made a sum take 56 ns instead of 19.
- **Two bounds were first derived wrongly:** the sum of the modulus's limbs, and the number of small terms that need no range reduction (40 instead of 37). Random elements passed. The tests that caught them assert the assumptions, and the range of every result on all-ones limbs.
- **Cost constants for each backend were expected to change the choice of levels and grids.** Halving the cost of narrow terms changed nothing measurable. One more grid variable gained about 7% of the row sumcheck, 1% of a scan. Neither was kept.
- **Storing a look-up's nodes above 32 MiB** gains about 12% of that stage with `avx2`, 5% of a scan, for twice the memory. Storing one more level of the bus tree gains about 5% of its stage. Neither was kept: with equal thresholds, a coordinator's memory estimate holds for a worker with any backend.
- **Karatsuba with three parts** was counted, not built: about 5% fewer instructions in a sum of two products, and more live columns than registers. It could pay on Zen 2.

### Cost model

At 2^21 rows, the kernel stages take 2.45 times as long with `avx2` as with `ifma`, and 7.7 times with `portable`. Commitments and the closing step take 2.0 and 5.0 times as long. `cost.rs` scales its two groups of constants accordingly. On the two other seeds above, the estimate is 1.3 to 1.6 times the measured time with `ifma`, and 1.5 to 1.7 times with the others; unscaled, it was 0.7 for `avx2` and 0.2 for `portable`. Memory estimates keep IFMA's 40 bytes an element, which covers 36 and 32.
