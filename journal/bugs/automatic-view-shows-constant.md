# K35: An automatic view shows that another buyer uses a constant

**Fixed.**

- **Found by:** [a review of streams and runs](../streams-and-runs-review.md) (a model), by reading.
- **Symptom:** Under a `PUBLIC` grant, a buyer uses a guessed threshold with two keys. A view with that bucket appears only if a third buyer uses it.
- **Cause:** Definitions are public, and a constant enters one once three funded keys have used it. Keys are free, so no higher count helps. Counting only named buyers would leave a `PUBLIC` table without buckets.
- **Fix:** Coordinators publish [no constant of a query](../cuboid-selection.md#privacy). Their buckets come from fixed grids.
- **Test:** `a_buyer_with_two_keys_cannot_tell_whether_another_uses_a_constant` in `crates/advisor/tests/advisor/reports.rs`.

The holders of a run can also read a merged view with extremes that includes it, because its audit needs that. This has no test: it takes a network that has chosen and merged such a view, and a request that is signed as a holder.
