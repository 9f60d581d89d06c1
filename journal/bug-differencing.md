# X7, J1, J2, J3, J48: the difference of two aggregate answers is a row

**Open.**

**Found by** developers (models), who [measured it](differencing.md). An independent tester of grants (a model) showed it on real nodes.

**Symptom.** The brief promises that an aggregate grant yields no raw rows. No answer contains one, but a buyer can compute these with plain SQL:

| Id | Grant | Two answers that differ by | Give |
|---|---|---|---|
| X7, J1 | Default | One appended row, or a filter that leaves out one row | Its measures, day and one dimension. With one dimension, that is every declared column |
| J2 | Default | One appended row, with the public row counts of `credits audit` | Also its writer |
| J48 | Default | A bound within the last second of a day | The time of a row in that second, to the microsecond |
| J3 | `all_options` | A threshold at a measure's maximum | A whole row of a table that never changes |

**Cause.** The minimum group size applies to each answer, and not to their differences.

**Why it is open.** No fix was built, because withholding cannot be one. If an exact sum is answered before and after one row arrives, their difference is that row. Answers must be exact and at most 10 s old, so a node would have to refuse the second one until each cell has gained no row or at least `k` since *every* earlier answer to any buyer, under every pair of overlapping filters. Coordinators share no record of answered cells, and a past day that gains a few late rows would stay unanswerable for good. The refusal would itself show the cell. [Noise](differencing.md#next-step-provable-noise) avoids that, and gives up exact answers.

That argument does not cover the two additions. J2 needs writers' row counts to be hidden, although the ledger divides revenue by them. J48 needs the default grant to deny bounds within that second; `all_time_columns = false` does. Neither change was tried.

**Tests.** The first five of `tests/test_known_issues_privacy.py`, which are expected to fail.
