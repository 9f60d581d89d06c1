# Review of the proved noise

An independent review of [the noise](noise.md) at 8cbb088d, mostly by reading. No test suite was run. "Run" means a query on a local network of four nodes, with a slightly earlier build.

**Result.** It found no way for a prover to omit, bias or choose the noise or a margin, or to prove two results. The defects are in what answers reveal, in the client's margins, and in the handling of the key.

## Findings

| | Severity | Defect | Evidence | Proposed fix |
|---|---|---|---|---|
| 1 | High | `NoiseSecrets::create_secret` counts signatures without verifying them. One faulty coordinator that replies first invalidates every honest proposer's certificate, so the table's first default grant fails | Read | Verify each reply |
| 2 | Medium | `SecretStore::open` deletes a secret after any read error, even a transient one. A table's key cannot be replaced | Read | Delete only a damaged file |
| 3 | Low | A sum's scale depends on `n`, but its seed does not. A listed expression that maps NULL to 0 may be summed with or without those rows: one draw at two scales, which gives an equation for the noise | Read | Add `n` to the seed |
| 4 | High | Adding a measure to a table without a wide one changes `find_seed_column`. Stored views then have another layout under the same id, which a node sees only after a restart. Equal rows get new draws, and the seed column is NULL in all earlier rows | Read | Skip added columns |
| 5 | High | Where the seed column is NULL, constant or dropped, a count's noise is a function of the count. A buyer that knows some true counts, such as the public ones of the table, learns that function | Run: six different groups of 30 rows all gave `count(*)` 30 and `count(w)` 28 | Seed with further columns, or a random key for each row |
| 6 | High | `add_margins` ignores a filter, join or limit by a perturbed value, so an aggregate above it can miss its margin | Run: `count(*)` over the groups with `HAVING count(*) >= 20 AND sum(w) > 14000` gave 4 with the margin 0, expected 3 | No known margin above such an operator |
| 7 | Medium | A sorted `LIMIT` drops its partial flag if any plan of the statement is perturbed, even if its own input is exact | Read | Test its input |
| 8 | High | A padded row is found more often than the target of 25% allows | Simulated, below | State it. More noise for products |
| 9 | Low | `ORDER BY port DESC LIMIT 1` is not partial although its order is exact and the true first group is withheld | Run | Drop the flag only for a perturbed sort key |
| 10 | Low | The manual omits that a count has a draw for each set of nullable columns, and that the classes of a plan with an opt-in and the separators of views have no noise | Read | State it |
| 11 | Low | A secret derives from its proposer's signing key, so that key gives the secret forever. Nothing replaces a leaked or lost noise key | Read | State it |
| 12 | High | A table that is filtered by `IN`, `EXISTS` or a join over groups that noise selects keeps the margins of its own cells | Run for `IN`: `count(*)` with `port IN (... HAVING sum(w) > 13000)` gave 180 ± 4, expected 150. With 15,000 it gave an exact 0, expected 30 | No known margin, as for a scalar subquery |

### A padded row

The default grant allows `sum(x * x)`. Its relative noise equals that of `sum(x)`, so its root has half the error. The table has the share of 5,000 rows found within 10%, in percent, for groups of 18 and of 1,000 rows that are 0 but for one. It uses the scale and the trained estimator of `experiments/simulate_noise.py`, with log-uniform targets and independent draws.

| Sums over different groups | 1 | 10 | 128, which fit one answer |
|---|---|---|---|
| `sum(x)` | 21; 23 | 56; 60 | 97; 98 |
| `sum(x * x)` | 40; 41 | 86; 91 | 100; 100 |

## The requirements

| Requirement | Verdict at 8cbb088d |
|---|---|
| Exactly one value of a draw is provable | Holds. The limbs have exact widths, and the inverse is below the modulus |
| The proof uses the table's key | Holds. The commitment is in the signed head and in the key of the circuit cache. Only row 0 has a multiplicity, since a witness is zero past its length |
| No plan omits the noise | Holds. A policy and `refines_plan` compare the whole suppression rule, and `check_claim` rejects an exact count or sum |
| The root, margin, rounding and presence are unique | Holds. Each has range checks that cannot wrap in the field |
| No one party chooses the key | Holds. An owner and a proposer together can |
| Only coordinators fetch the secret | Holds, against a fresh state. Read replicas are coordinators |
| The secret survives `f` losses and new coordinators | Holds but for 2: `f + 2` clusters sync it before they sign, and a fetch asks every node |
| A count's seed is not the count alone | **Fails**: 4 and 5 |
| Only canonical moments have draws | Holds but for 3. No filter or group key enters a seed |
| The scale covers a dominant or padded row | **Only for one plain sum**: 8 |
| The threshold is perturbed, and flags show no single row | Holds. Two filtered sums of one answer still show whether a row exists, since they are equal otherwise |
| The true value is within its margin | Holds for proved cells. **Fails** in the client: 6 |

## The fixes

f68aa0fb was read, and not run. It fixes 1 to 4, 6 and 7, of which only 6 has a test. It narrows 5 by preferring a `NOT NULL` measure, and documents 5 and 8. It leaves 9 to 12.

Two queries of `every_true_value_lies_within_its_margin` lost their `HAVING`, since an aggregate or window above it now has no margin. They still check the same operators, over two groups.

## Not checked

- The pseudorandomness of the low bytes of `1 / (K + x)` at related inputs.
- The proof system, and the bounds of fourth powers in pieces, merges and views.
- The code of streamed frames, audits and the caches of answers. For sizes, classes and separators, only the documents and the choice of fixed classes were read.
- Errors that depend on rows, other than the final step's limit on groups.
- The output code of JSON, Python and the proxy, and the published figures of accuracy, averaging and latency.
- Estimators that solve for many rows at once. The documented rates are lower bounds.
