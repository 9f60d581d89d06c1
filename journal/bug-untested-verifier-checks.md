# J16, J53 and J17: checks that no test needed

**Found by** reviews of the code (models), and the mutation testing of [8de29e5](refused-work.md).

**Symptom.** None. No check was found to be wrong.

**J16.** The tests with which 8de29e5 killed its mutants were ported where main has the check:

| Checks | Tests |
|---|---|
| The shapes of pieces and cuts, the kinds of step, source plans | `circuit/src/tests/statements.rs` |
| Ranks at a cut, marked digits, deferred divisions, shared look-ups | `a_cut_cannot_shift_…`, `an_unmarked_digit_…`, `a_division_by_a_column_…`, `look_ups_that_share_a_bus_…` |
| Disclosed trees, keys with a divisor, dictionaries of another version | `views/src/tests.rs` |
| False witnesses in audits | `circuit/src/piece/audit/tests.rs` |
| A merge's openings and order, the suppression flag of ranges, deltas | `proof_trees.rs`, `a_delta_uses_each_known_step_…` |

Its list of 265 mutants is lost. On main, 57 checks of covers, disclosures, key ranges, statements, audits and the proof tree were disabled in turn. A test failed for 50. The other seven, three constraints around a cut and four limits on a cover, now have tests. That list is a sample: it omits most of the scan strategies, the filters on separators and the crate `proof`.

**J53.** `a_worker_may_read_only_a_usable_view_with_its_visible_keys` tests the rule by which a coordinator accepts a worker's covers. No test sends such a piece from a real worker. [Every cache hit is now compared](bug-piece-cache-collision.md) with the query's own statement, so such a piece could no longer make another query's answer invalid.

**J17 is open.** `AUDIT VIEW` still omits inherited views and finer trees. A wrong answer needs a derivation bug on `f + 2` holders, and none is known. Auditing an inherited view needs a new proof that its blocks are those of the segment.
