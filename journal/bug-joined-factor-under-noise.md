# A measure times a joined value was withheld at random

An independent tester of grants and noise (a model) found it.

**Symptom.** Under the default grant, `sum(amount * usd_rate)` was withheld for 7 or 8 of 10 groups, although each rate applied to 100 rows. The buyer paid for two answers.

**Cause.** The client sums one part for each rate, and required the parts' perturbed counts to add up exactly to that of the group.

**Fix.** Under noise, the sum is withheld only if the parts lack more rows than the margins of the counts explain.

**Cost.** A withheld part can be smaller than those margins, so the sum has no known margin, as before.

**Test.** `a_sum_with_a_joined_factor_is_withheld_only_if_its_parts_lack_rows` in `crates/sql/tests/sql/noise_functions.rs`.
