# A buyer's join failed if the grant hid that one side was empty

**Found by** a tester of [the fix for empty sides](bug-errors-from-excluded-rows.md#joins-with-an-empty-side) (a model).

**Symptom.** A join of an empty subquery to one that divides by zero failed with `22012` for a buyer. The owner gets a result.

**Cause.** The client removed a failing side only after it had counted 0 rows in the other one. Noise withholds that count, and a grant can forbid its condition.

**Fix.** Only a shown row raises an error, as elsewhere under an aggregate grant.

| The other side | Result |
|---|---|
| Has a withheld count under noise, or no shown group | That for an empty side, flagged partial. An unflagged one would be wrong if a row is withheld |
| Has a condition that the grant forbids | The denial, which the query has in any case. It names the option with which the query succeeds |
| Has a shown row, or a withheld exact count | The error |

**Cost.** One more answer for each grouped side, only in a query that has failed.

**Tests.** `crates/sql/tests/sql/hidden_join_inputs.rs`. The earlier expected failure asked for the result of a query whose condition its grant forbids.
