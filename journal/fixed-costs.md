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
