# Unnumbered: a latency of 0.6 s between validators halts the chain

**Open.**

**Found by** a developer (a model), while writing a test for [J8](bug-long-gaps-under-pressure.md).

**Symptom.** The links between four running validators got 0.6 s of latency in each direction. The one whose log was read doubled its timeouts once, and nothing was finalized for the next 120 s. The chain resumed by itself when the latency was removed. With 0.4 s, no gap reached 5 s in ten short runs. 0940dcd also finalized nothing in one run of 56 s, although it doubled its timeouts three times.

**Cause.** Not traced. The restart closes the mesh's connections, so a timeout in reconnecting is the first suspect.

**Why it is open.** No fix was tried.

**Test.** `test_headers_continue_when_views_become_slower_than_their_timeout`, which is expected to fail. It waits only for the first 5 s of the gap.
