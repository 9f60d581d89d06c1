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

## Details of the implementation

### Sharing the copy of the prover key

Genesis embeds the verifier key. A node refuses the prover key file unless its BLAKE3 digest matches. It
then maps a sealed copy in memory, so it survives a read error, and the original can be overwritten while it
runs. The nodes of one user and machine share a copy, which they find through `/proc` and
`.prover.key.copies` beside the original. If they cannot write that file, each keeps its own. The copy's
digest is checked once, at each start.

### Cost of committing

Missing rows are zero. The sum without `rho` is an `UnblindedCommitment`. It is additive, so an
append costs an MSM over the new rows only (`commit_runs`). Vectors over the same bases share
their point additions: one addition serves 10 to 13 bits of a row, and constant bits are free. Every published version of a unit gets
its own `rho`, derived from a secret seed (`derive_blinder`). A `UnitHint` holds `rho` and the
unblinded commitments to the unit's blocks and pages. Hints are as secret as rows.

### The prover's work in an opening

| Point | Commits to | The prover's work |
|---|---|---|
| `D_l` | Block `l` of the combined segments | An MSM over block hints |
| `G_k` | Page `k` of the combined and folded blocks | An MSM over page hints |
| `Q_j` | `q_j` in `f(X) - v = sum_j (X_j - z_j) q_j(X_{j+1}, ...)`, for the folded page `f` | One term per folded value, over all `j` |
| `E_n` | Nothing; it balances the blinders | An MSM over `[1]` and the level's `[s]` |

### Steps of batch verification

`BatchVerifier` collects openings, and equalities between a combination of commitments and a
commitment to at most 64 public values. `verify` then:

1. Derives a 128-bit weight per equation from a hash of all equations. A false batch passes with
   probability `2^-128` per hash evaluation.
2. Decompresses each distinct point once, checking that it is on the curve.
3. Computes one MSM per G2 point: at most `p + 2F + 2`, whatever the number of proofs.
4. Multiplies each result by the effective cofactor, and checks one multi-pairing.

Step 4 replaces subgroup checks. The multiplication is a homomorphism from the curve onto G1 and is
injective on G1, so the verdict is the one for the points' G1 components. Adding a torsion point
changes an encoding but not what it binds. Do not infer different values from different bytes.

### Functions and checks of the ceremony

| Function | Effect |
|---|---|
| `initialize_ceremony` | Writes a file in which every secret is one |
| `add_contribution` | Verifies the file, multiplies every secret by a random factor, returns a receipt |
| `verify_ceremony` | Verifies the file and lists its receipts |
| `finalize_ceremony` | Verifies it, converts it to the Lagrange basis and derives both keys |

The file holds the bases in monomial form and every contribution. Verification checks that:

- Every G1 point is in the subgroup and is not the identity, and every G2 point is in the subgroup.
- Every contribution has a Schnorr proof of knowledge of each factor, relative to the previous
  `[s]`. The challenge covers the geometry, all earlier contributions and the contributor's name.
- Each `[s]'` matches the last `[s]`, the first monomial is `[1]`, and every other monomial is an
  earlier one times its secret. This takes one random combination and two pairings per secret.
