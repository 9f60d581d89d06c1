# The fixed cost of a query

## Problem

Nine queries in ten read views and a short tail, so they cost by the piece and not by the row. A
published query may take 0.1 core-seconds and 100 KB.

Unless noted, figures come from `tallyhouse bench --published-only` on 4 nodes with 4 to 10 million
rows, with `perf` on a machine whose load average was 50 to 250. CPU time there varies by up to 70%
with the other hardware thread of a core, so small gains are shares or bytes.

| A published query, before these changes | |
|---|---|
| Proofs | 1.5 pieces and 0.8 final steps, about 38 ms each |
| Within a proof | Point arithmetic 41%, packed field kernels 25%, page faults 11%, the rest spread thinly |
| The client's verification, about 10 ms | Batch of openings 44%, of which the pairing is 7 points; field checks 28%; the rest is mostly statements |
| Bytes, mean 74 KB | Pieces 39, manifest 13, final step 13, result 5, covers 4 |

## Each change's gain

| Change | Gain | Cost |
|---|---|---|
| [A shorter point addition](msm.md#a-second-pass-over-the-addition) | 15% of all MSMs | |
| [Joint MSMs](msm.md#joint-msms) for witnesses | A page of bits: 0.16 to 0.03 ms | |
| Range tables of 2^8 or 2^10 rows for small tables | Final step of one group: 11.2 to 7.7 KB; of 800 groups: 12.5 to 11.5 KB without suppression. About 15% of its time, which is near the noise | Up to half as many limbs more; `median` grew by 0.4 KB |
| Sparse manifests | 461 to 385 bytes a unit, in two runs whose tails differed. By the format, a covered unit drops 48 bytes a vector and 36 for each other view | 16 more columns: a block takes 0.7 to 0.9 ms to apply, where an earlier run measured 0.56; a complete manifest is 5% larger |
| Replies omit the pieces that the client has | 154 answers to 10 buyers: median 59 to 52 KB, mean 60 to 56 | One more encoding of the answer; up to 16 MiB a client |
| Witnesses as blocks, 2^22 rows | `grouped-max` 85 to 38 KB and 17 to 13 ms of verification; `two-columns` 80 to 33 KB and 21 to 12 ms | 822 to 1,041 ms and 1,111 to 1,242 ms of proving, in builds that also differ in the look-up tree |
| Days are classified in groups; no cofactor clearing of empty sums | Not timed alone. Each was at most 7% and 12% of verification | |

Blocks are a real trade-off for dense witnesses, which pay about 40 ns a row to save 3. They are used
from 96 blocks on, where an answer over 500 million rows otherwise has 6 MB for each such witness.

## Page size

An opening is one page of field elements, and the tail is up to a block of raw rows, so smaller pages
shorten both. The same 114 queries on two networks at once, with `--page-bits` 12 and 11:

| | 2^12 | 2^11 |
|---|---|---|
| User CPU seconds of proving threads | 15.0 | 11.6 |
| Rows proved, millions | 18.1 | 11.9 |
| User CPU seconds of view derivation | 3.9 | 5.7 |
| Views of 6 million rows, MB | 71 | 87 |
| Mean answer, KB | 74 | 77 |

The default stays 2^12: views would exceed their budget of 20% of the table, the smallest capacity
class would shrink to 512 groups and so reveal more, and large networks are bound by ingest and
views. This is one run each. The circuit's cost constants were not tuned for 2^11, where `trend` takes a
virtual look-up and grows from 19 to 29 KB.

## Wrong guesses

- **The pairing.** One pairing check for all of a coordinator's pieces was the first idea. The client
  already has one for the answer, and it is 7% of its verification. At this size the coordinator checks
  at most 1.5 new pieces a query, so batching them would save under 2 ms; a long scan has more to gain. Precomputed lines were dropped too.
- **Compiled circuits.** Building a circuit for an estimate is under 1 ms a query. It is not cached.
- **Start-up.** A one-shot `tallyhouse sql` takes 125 to 215 ms, of which verification is 12. The
  largest part, about 56 ms, is AWS-LC seeding its CPU jitter entropy source in the first TLS
  handshake. Its build option `AWS_LC_SYS_NO_JITTER_ENTROPY=1` removes that source; it was not tried.

## Distance to the roofline

A small proof takes about 100,000 point additions, most of them for the opening. That is 3.3 ms at the
roofline and 6 to 11 ms now. An opening cannot take fewer than 82,000 with 13-bit tables, so the rest
has to come from fewer pieces. These options were counted and not built:

| Option | Would save | Why not |
|---|---|---|
| One opening for a local tail piece and the final step | 3 to 10 ms and 3 KB a query | The piece could no longer be cached or verified alone |
| Workers send their folded page, and the coordinator opens once | An opening a piece | The page of a short piece reveals its rows |
| Cache the first quotient of each tail page | 2.5 ms a tail piece | It pays only after six uses |
| Commit to the fractions of a tree's layer 10, in place of the layers above it | 4 KB a tree | 2 ms more. A scan of 500 million rows would still take 1.6 MB, against a target of 1.5 |

## A second pass, for bursts

In a burst of `dashboards` on ten machines, final steps took 46 ms on average and 24 ms at the tenth
percentile. The goal was half of that. **It was missed: a final step gained about a tenth.**

| A final step of `dashboards`, before | Share |
|---|---|
| The opening's MSMs | 27 to 30% |
| Fraction trees | 22% |
| Witness generation, with 2 points for the deferral search | 14% |
| Commitments to the pad, pushforwards, products and closing masks | 8 to 9% |
| Commitments to witnesses | 6 to 8% |
| The closing sumcheck | 4 to 6% |
| Row sumchecks; reading inputs | 3 to 5%; 2 to 3% |

**Roofline.** The typical step scans 20,000 to 90,000 rows, since the newest pages have no views. It
has two leaves a row, one for the filter and one for the groups: 5 ms at 40 ns for 16 pages. The opening
takes about 104,000 additions: 3.4 ms at the multiplier's limit, twice that when both hardware threads
prove, and 9 ms now. Only the opening exceeds a quarter, so halving needs fewer openings and rows.

### Each change's gain

The same 75 distinct queries ran on 4 freshly started nodes with 2.2 million rows, alternating between
two builds on a loaded machine. Times are the sums of `perf` samples over the 81 final steps, in ms.
Witness generation, which hardly changed, shows the machine's drift: 276, 258, 240 before and 282, 258, 303 after.

| Change | Measure | Before | After |
|---|---|---|---|
| [Prefetched bases](msm.md#cold-bases) | Openings | 833, 773, 771 | 683, 668, 740 |
| Masks committed on idle cores. Shorter pads and fewer pushforwards, from the next row, are included | Auxiliary commitments; the closing masks count only after | 289, 276, 274 | 171, 167, 192 |
| Committed look-ups for a filter of up to 64 pages | Trees, pushforwards and witness commitments | 1,392, 1,308, 1,263 | 1,322, 1,218, 1,373 |
| | Median; mean answer, KB | 46.9; 58.5 | 40.2; 54.7 |
| The paddings of short witnesses share one eq table | Closing sumcheck | 179, 167, 167 | 139, 127, 155 |
| Wide columns of partial tables as one byte string | Codecs of wide integers, on all threads | 79, 38, 37 | 10, 12, 11 |
| Wide values are split into limbs by vector | Loading them, in pieces | 24, 23, 19 | 12, 14, 17 |
| All | Median step, CPU ms | 42.2, 40.4, 39.2 | 36.8, 35.7, 40.2 |
| | Mean step | 55.3, 52.5, 57.9 | 52.2, 52.7, 57.4 |

**Masks.** Precomputation moves about 5% of a step out of a burst, and saves nothing in a lasting
overload. An entry is a seed and a point. Pads are rounded down to 32 elements, and the proof commits
to the rest. The pool holds as many entries of a length as proofs have requested, up to 512, so an idle
node computes none. The runs above began with an empty pool.

**Committed filters are a trade-off.** The cost model priced every committed result as a 16-bit value,
so a scan of 17 pages took a virtual look-up, whose tree raised a proof from about 500 scalars to 930.
On 67 final steps of `lanes`, mostly of 35 to 60 pages, three runs each:

| Limit on pages times indexes | Steps with a virtual look-up | Median; 75th percentile, KB | Mean CPU ms |
|---|---|---|---|
| None committed | 60 | 70.7; 75.2 | 66.5, 71.9, 75.8 |
| 64, counting padding (the table above) | 20 | 58.9; 72.7 | 74.4, 82.7, 77.4 |
| 128, not counting padding | 5 | 58.7; 63.4 | 80.8, 78.3, 75.0 |

The last is used, because answers of `lanes` exceeded their 100 KB. Its 9% cancel the other gains on
that workload. Scans of more than 64 pages were then excluded without a further measurement.

### Wrong guesses, and options not built

- **Plans' look-up tables** were suspected of the serialization on the I/O threads. It was mostly the
  wide columns of partial tables.
- **Suppression and reveal** mostly work on tables of 8 to 1,024 rows, beside scans of tens of thousands.
- **Padding of witnesses** costs no leaves: the solver already drops trailing zeros.

| Option, estimated only | Would save | Why not |
|---|---|---|
| One opening for eight concurrent final steps | A quarter of a step, and only in a burst | It needs a new masked sumcheck, and tasks that wait for each other. It is the largest gain left |
| One leaf for an equality filter and its GROUP BY | 3 to 5% | Each failing value becomes a cell, or each leaf gets a wider key |
| 128-bit coefficients in the folded page | A fifth of the opening | Only the first quotient shrinks, and each unit adds 32 bytes |

## Details of the implementation

### Lifetime of precomputed masks

The pad, `M` and `K` do not depend on the statement, so a node commits to them in advance on idle cores. Each comes from its own seed, stays in memory (at most 5 MiB in all), and is removed by the one proof that uses it. Do not resume a node twice from one memory snapshot: as with any random generator's state, both copies would use the same masks.
