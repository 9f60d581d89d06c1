# `AUDIT VIEW` failed while a cluster was faulty

**Found by** [fault tests](fault-testing-streams-and-lifecycle.md): 11 of 23 audits with a timeout of 15 s.

| Cause, by reading | Fix |
|---|---|
| A second holder was asked after a fixed 10 s | After 0.5 s plus twice the median of the calls of that kind |
| The client stopped retrying 10 s before its deadline | It stops 1 s before |
| After a prover died, every signer in turn waited 2 s for its fingerprints | The comparison ends after the reports of `f + 1` clusters, including the node that it follows |
| Over a hundred units and shards were proved one at a time | Four at a time |

**Cost.** Up to `f + 1` holders prove each of the first four units of a kind.

**Test.** An audit of two runs passes with `f` = 2 while two holders never answer. Its timeout is long, so it does not show
the gain. A unit test covers the delays.
