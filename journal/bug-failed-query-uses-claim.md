# X21, J30: a failed breakdown used up its claim, and its retry was denied

**Partly fixed.**

**Found by** developers (models), by reading. An independent tester of grants (a model) showed it on real nodes.

**How it showed.** A buyer's first `GROUP BY firm` timed out. One row arrived. The retry was denied, although the buyer never received a breakdown. A statement whose two plans each needed the unlimited dimension was denied, and still claimed one.

**Cause.** The client recorded each plan's claim, with the table's row count, before it sent the plan.

**Fix.** The client sends the plan without the claim. The coordinator proves and caches the answer, and then asks for the claim. The client submits it once all plans of the round have replies, if the grant allows them together, the header is fresh and not overtaken, and 1 s of the timeout remains. It then holds back its key's newer answers, and retries at the claimed header for as long as that is fresh.

**What remains.** Workers return unsuppressed groups, so they prove an unclaimed plan only for a coordinator that may fetch all of its rows: by default, in tables of up to 32 segments. For other queries, and if a faulty coordinator asks early, the claim still precedes the proof. It is also lost if the client dies, or no coordinator answers while the header is fresh, after the claim. The ledger cannot know that nothing was delivered, and a buyer that could release a claim would get two breakdowns to subtract.

**Tests.** `tests/test_claims.py`, whose last test is expected to fail.

**Cost.** One more round trip for a query that claims. A first breakdown needs a timeout above 1 s. Nodes prove ahead from format 3 on.
