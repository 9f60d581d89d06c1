# The commitment scheme

## Problem

A verifier wants one point per million rows. A prover cannot afford an MSM of that size per query:
at 70 ns per addition, a plain PST opening of a segment would take over a second. Appends must be
cheap, and every commitment and opening must be hiding.

## Upper levels: folded sub-units or cached quotients

Both designs reduce an opening to one page. `experiments/cached_quotients.rs` builds the second as a
hiding scheme that commits, opens, verifies and rejects a false value, and runs both on the same
eight segments of 11-bit values. One core at a load average above 200; three alternating runs.

| | Folded sub-units (KZH) | Cached quotients (Hyperproofs) |
|---|---|---|
| Commitment and hints, ms per vector | 324, 406, 1,056 | 609, 844, 599 |
| Opening, ms | 19.6, 23.7, 20.5 | 24.0, 17.1, 16.9 |
| Verification of one opening, ms | 5.4, 6.3, 5.4 | 3.8, 8.1, 2.6 |
| Opening, bytes | 2,307 | 1,030 |

We chose folded sub-units. Ingest is 1.8 times faster in the best runs, and their hints are the page
and block commitments that a growing segment needs anyway, which quotients would have to add.
Quotients save 1.3 KB of a piece of 16 to 30 KB, about 3 ms of its proving, and about 3 ms of an
answer's verification.

## Independent secrets, not one multilinear string

The first design took all three bases from one string in 20 variables, so that sub-unit `k` had the
weight `eq(tau_high, k)`. Writing the binding argument showed a flaw for combinations of mixed
levels. With a fanout of 2, a prover commits to a witness page as `w_0(tau) + tau_high * w_1(tau)`.
When opening, it adds `tau_high * w_1` to one sub-unit commitment and `(tau_high - 1) * w_1` to the
other. The pairing equation still holds, and the fold gains `(tau_high - z_high) * w_1`. With the
opposite sign this cancels the page's dependence on `tau_high`, and the page opens as
`w_0 + z_high * w_1`: a witness that depends on a challenge drawn after its commitment.

We did not look for a false query answer from this, but the proof system's soundness assumes that it
cannot happen. The cause is the relation `sum_k eq(tau_high, k) = 1`. With one independent secret
per sub-unit, as in KZH, the equations separate by degree and the flaw disappears. It costs nothing:
the key sizes and the openings are the same.

## Smaller decisions

- **Unblinded hints.** Every point of an opening needs a fresh blinder anyway. Blinded hints would
  only add 272 stored blinders per vector and an inner product over them.
- **No accumulator type.** A per-segment object that updated all three levels on every append was
  written first and dropped. Storage touches only the open page per append and commits to a block
  when it is complete, for which additive unblinded commitments are enough.
- **Lowest variable first.** Dividing by the top variable first gives a page of 1,024 non-zero
  values about 3,072 terms. Dividing by the lowest first gives about 1,024
  terms in total, and the same as before for a full page. Small programs fold to short pages.
- **Cofactor clearing.** A subgroup check takes about 43 µs, which is 0.9 s for 20,000 inputs.
  Clearing the cofactor of at most 46 MSM results is independent of the input count.
- **Hashed batch weights.** They keep the verifier deterministic and free of I/O.
- **Uncompressed G2 points** make the verifier key 12 KB instead of 8 KB, and it decodes in 0.04 ms
  without a square root. Pairing lines are not precomputed, since a one-shot client would use them
  once.
- **The trapdoor is a cargo feature**, so that product builds have no code that keeps the secrets.
