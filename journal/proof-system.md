# The proof system

## Problem

One prover has to serve two regimes in zero knowledge: a scan of millions of rows at about 50 ns a row, and the small programs under every query (tail pieces, final steps), where 15 to 20 ms and 20 KB are the budget. In the second regime a full-width MSM of one page costs 5 to 10 ms, so the design question is how few of them, and how few scalars, a proof needs.

Figures come from `examples/measure` on one Zen 5 core of a machine at load 6 to 25. Wall times varied by 30% and more between runs, so small gains are given as profile shares. Options marked *counted* were compared on paper and not built.

## Decisions

**Masks and a tape, not committed rounds** (*counted*). Committing to each round, as Hyrax does, costs a point for every round and makes the verifier decompress and multiply hundreds of points. A one-time pad adds nothing to a round's size, and costs the prover one MSM of 200 to 2,000 elements. The verifier's checks become linear forms, which a backward pass over a tape sums in linear time: 0.3 to 2 ms for whole proofs.

**The prover replays the verifier.** The alternative is a second copy of every check, which has to agree with the first in each coefficient. The replay costs what the verifier costs, under 1 ms of a 10 to 20 ms proof.

**Column evaluations are never sent.** The first plan sent each one masked and merged the claims afterwards. But an evaluation is already a linear form on a commitment, like a pad element, so the tape can hold it as a leaf. This saves 32 bytes and a pad element for each column and point. More important, a table of degree 1 then needs no row sumcheck and no evaluation pass at all, which is the case for an unfiltered GROUP BY. The same holds for look-up evaluations, which are forms on the pushforward.

**One closing sumcheck.** The first plan had two stages: merge claims at different points over the upper variables, then close the pad relation over a page. With evaluations on the tape they are the same relation, and one sumcheck of 12 to 20 rounds does both. Opening twice in place of the upper rounds (*counted*) would cost 16 more points and 16 more small MSMs for each level.

**A sigma protocol for the second pad.** Sparse random masks inside a committed page would have saved its 850 bytes. Rejected on paper: with one mask vector the last round polynomial has a known root at which the mask vanishes, and page-level masks do not cover the upper rounds.

**An exact pad.** Committing to the pad lazily in chunks of 256 needs no count, but wastes half a chunk and uses small, inefficient MSMs. The count is a closed formula of the tree depths and row rounds, so the pad is one commitment.

**Product results are committed, not sent.** They join the masks of the product check in one auxiliary page, so a product costs one scalar in the proof, not two.

**One tree for each phase.** All interactions share one tree, and all look-ups another. A tree of depth `N` costs `N² + 5N + 3` scalars, so eight range checks over 1,024 rows cost 8.6 KB in one tree, against 39 KB in eight.

## Changes measured one at a time

| Change | Before | After |
|---|---|---|
| Packed kernels and IFMA MSM (see their own entries), `final` at 1,024 rows | 244 ms | 10 ms |
| Closing sumcheck on packed arithmetic, `q2` at 4,096 rows: share of scalar plus packed field arithmetic in the profile | 15.4% | 10.5% |
| Look-ups stored relative to their value on padding rows, `q3` at 2^20 + 2^16 rows, best of 5 in three alternating runs | 685, 1,057, 722 ms | 494, 758, 534 ms |
| The same at 2^20 rows, where there is no padding to skip | 734, 475, 488 ms | 708, 666, 546 ms |

The last row is within the noise, but a small loss is plausible: the shifted table is signed, so its column is wider.

## Wrong guesses

- The scalar closing sumcheck was expected to cost several milliseconds. It cost about one, and its gain does not show in wall time.
- Materializing index and indicator columns was expected to matter on scans. It is 1% of the profile, and was left alone.
- The first version handled a look-up's padding rows in the verifier, by a public correction term. That kept the second tree short, but the column itself was non-zero up to the power of two, so the first tree and the row sumcheck ran over all of it. Normalizing the table in the builder fixed both and removed the correction.
- The cheating-prover tests looked complete. Deleting each of the verifier's ten checks in turn showed that no test needed the two leaf checks of the look-up tree: a false pushforward already failed at the root. A cheater that balances the tree over false leaves now covers both.

## Roofline

Curve arithmetic is about 75% of the profile of proving and verifying a small program. It is the opening's quotients (one page of full-width scalars), the pad, and the pushforwards. Field work is about 10%. The floor therefore moves with the MSM's speed and the page size, and hardly with the protocol's field work.

A scan costs one tree leaf a row for the GROUP BY and one more for each distinct look-up index, so `q2` costs at least twice `q1`, and `q3` six times plus its row sumcheck. Filters on small columns can share one joint index, which the program's author has to choose.

`estimate_cost` is a linear fit to these workloads. Its time is within a factor of two of each measured best time.

## Not tried

- Packing several short witnesses into one page would save 48 bytes and a blinder for each.
- Replacing look-ups in small tables by a witness and a bus would drop the second tree, which is 8 KB at 4,096 rows.

## Details of the implementation

### Size of a proof

The prover obtains the products and the relation by running the verifier's code on its own messages.

A tree of depth `N` takes `N² + 5N + 3` scalars: `N² + 3N + 2` masked ones and one for each of its `2N + 1` products. The row sumcheck takes `d` scalars a round, one for each evaluation between layers, and one for each product of two hidden expressions. Nodes and pairs take `5n − 8` for the largest table, and 9 for each look-up group. Steps 6 and 8 add `4m + 5`. A scalar has 32 bytes. There is one point of 48 bytes for each witness unit and auxiliary page, two for step 8, and those of the opening.

### Time, memory and settings of the prover

`cargo run --release -p tallyhouse-prover --example measure -- WORKLOAD ROW_COUNT RUN_COUNT`, with release 0.1.0 on one core of an AMD EPYC (Zen 5, AVX-512 IFMA) that other jobs were loading. Times are best / median wall time in milliseconds, with every hardware thread busy. `q1` groups 512 keys with a count and a sum, `q2` adds one look-up, `q3` has ten look-ups on five indexes, and `final` has 16 inputs, 13 witnesses and 8 range checks.

| Workload | Rows | Prove | Verify: field | Verify: a batch of this proof alone | Bytes |
|---|---|---|---|---|---|
| `final` | 1,000 | 10 / 13 | 0.8 / 0.9 | 4.4 / 4.6 | 12,676 |
| `final` | 2^14 | 32 / 34 | 1.6 / 1.7 | 3.5 / 3.7 | 19,432 |
| `q1` | 2^12 | 15 / 21 | 0.4 / 0.6 | 2.9 / 4.0 | 10,217 |
| `q2` | 2^12 | 19 / 20 | 0.8 / 0.9 | 3.3 / 3.5 | 18,747 |
| `q3` | 2^12 | 31 / 34 | 1.2 / 3.6 | 3.6 / 5.6 | 23,451 |
| `q1` | 2^16 | 32 / 34 | 0.9 / 4.5 | 7.2 / 10 | 16,043 |
| `q1` | 2^23 | 570 / 627 | 3.6 / 4.2 | 6.2 / 9.8 | 27,694 |
| `q2` | 2^23 | 1,304 / 1,331 | 2.2 / 7.9 | 9.3 / 13 | 52,063 |
| `q3` | 2^23 | 4,396 / 4,562 | 2.7 / 2.8 | 9.6 / 9.8 | 59,583 |

Each interaction costs 35 to 90 ns a filled row, and each distinct look-up index 25 to 40, or twice that above 2^15 entries. A hook (`set_checkpoint_hook`) can pause `prove`, change its number of threads or cancel it, at each challenge and parallel loop.

| Setting | Default | Effect |
|---|---|---|
| The current rayon pool | All cores | Large passes are split across it. Small ones stay on the calling thread |
| `TALLYHOUSE_BACKEND` | The fastest that the processor supports | `ifma`, `avx2` or `portable`: the instructions of field and curve arithmetic. Commitments and proofs are the same. An unknown or unsupported value is an error |
| `tallyhouse_prover::arena::set_capacity` | 4 GiB; in a node, a fifth of its budget | The arena of prover buffers that a process keeps. The first proof into fresh memory can take five times as long |

The bus tree needs 40 or 80 bytes a filled leaf, and 20 or 40 once that would exceed 32 or 256 MiB. A look-up needs 40 bytes a row, or 20 above 32 MiB, and 60 if its table has more than 2^15 entries. The prover evaluates each linear combination of three or more columns, and each long key or weight, once into at most 4 bytes a row (8 for a combination such as a duration), if its values fit. A row sumcheck needs about 50 bytes a row at most. `cargo run --release -p tallyhouse-prover --example kernels -- ROW_BITS [THREADS]` times each kernel.
