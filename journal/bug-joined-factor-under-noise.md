# A measure times a joined value is withheld at random

**Open.** An independent tester of grants and noise (a model) found it.

**Symptom.** Under the default grant, `sum(amount * usd_rate)` is withheld for 7 or 8 of 10 groups, although each rate applies to 100 rows. The buyer pays for two answers. Conversely, a sum that lacks a withheld part of a few rows is sometimes shown, with an unknown margin.

**Cause.** The client sums one part for each rate, and requires the parts' perturbed counts to add up exactly to that of the group. Noise decides whether they do.

**A fix that was undone.** It accepted any shortfall within the margins of the counts, 4 rows for each part. A tester of that fix (a model) got 645,277 in place of 59,499,116, because ten withheld parts with high rates fitted into those margins. No tolerance is sound: the counts cannot tell noise from a withheld part, whose factor can be arbitrarily large. A fix needs a plan that sums the product, or that proves that no part is withheld.

**Tests.** In `crates/sql/tests/sql/noise_functions.rs`, `a_sum_with_a_joined_factor_is_withheld_if_many_parts_are` fails with that tolerance. `a_sum_with_a_joined_factor_is_withheld_only_if_its_parts_lack_rows` and `a_sum_with_a_joined_factor_is_withheld_if_one_small_part_is` are expected to fail.
