# X6: a change of price reset the buyer's claims

**Found by** an independent tester of grants and payment (a model), from a documented limit.

**How it showed.** After `GRANT ... WITH (price = 3)`, the buyer made a second dimension unlimited.

**Cause.** Every `Grant` operation deleted the grantee's allowance. Narrowing statements had the same effect.

**Fix.** A statement with options keeps the allowance, and adjusts it to the new `dimension_sets`. If the owner removes the sets, only a dimension that they named can become unlimited. The claims are still reset, as the manual promised, by a `GRANT` without options, which has no other purpose, and by one that adds an unlimited dimension.

**Test.** `crates/client/tests/statements/grants.rs`: `only_a_grant_without_options_resets_claims` and `removing_dimension_sets_makes_no_other_dimension_unlimited`.

**Cost.** Format 3. An owner who reset claims by repeating a statement with options must now omit the options.
