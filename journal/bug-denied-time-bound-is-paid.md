# N129: a query that is denied for a rounded time bound can cost credits, and keeps its claim

**Open.**

**Found by** an independent tester of grants and payment (a model). The [rounding of time bounds](bug-exact-times-in-last-second.md) caused it.

**How it showed.** A table had a row at `23:59:59.993`. A query by port up to `23:59:59.997` was denied 24 times. The buyer paid for 8 of them, and `port` became its unlimited dimension.

**Cause.** The client learns that a row lies in the bound's gap only from the answer to the rounded plan. The denial is therefore a discard after delivery, of which 16 a day are free.

**Why it is open.** The buyer has then received the whole answer for the bound `23:59:59.999`. Without its claim and price, every answer could be had that way. A coordinator could refuse before the delivery, as it does for `max_cells`. That would still need the claim, since the refusal depends on the rows, and it was not built. Denying all such bounds, as before, would refuse the usual case too, in which no row is in the gap.

**Test.** `tests/test_grants.py::test_denial_of_a_rounded_time_bound_claims_no_dimension`, which is expected to fail.
