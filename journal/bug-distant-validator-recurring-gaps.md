# N66: With one validator down and one distant, gaps of over 5 s recur

**Open.**

**Found by** an independent tester of the chain's fixes (a model).

**Symptom.** Of four validators, one was down and another 0.4 s away. Gaps of 5 to 10 s recurred in six of six runs, and of 9 to 20 s in one run at 0.7 s. The chain resumed each time. Before [N26](bug-high-latency-halts-chain.md) it finalized nothing.

**Cause**, by reading. Timeouts are halved when most views would fit, although the distant leader's would not. Each finalization also clears the count of late leaders.

**Why it is open.** No fix was tried. One late leader cannot be told from a faulty one, which must not lengthen the view timeout.

**Test.** None of its own. It is a case of [J8](bug-long-gaps-under-pressure.md), whose test is expected to fail.
