# J8: Gaps of 10 s and more between headers with six faulty clusters of 60

Found by a developer (a model) in [fault testing](fault-testing.md#six-faulty-clusters-of-60). **Open.**

**Run.** 60 validators of the development build ran for 160 s with six `withhold-block` clusters, on one
machine at a load average of 210 to 280 and an I/O pressure of up to 70%. One gap took 9.9 s, and the others
at most 3.2 s. All validators doubled their timeouts in the same half minute. Afterwards a bare quorum,
six of it with empty disks, resumed 4 s after a restart.

**Likely cause.** The log names the first block after a gap, so a gap that seems to span two views can be a
run of notarized views that were finalized together. Such views did not double the timeouts before
[D3](bug-mixed-timeouts.md), and doubling waited for the [whole file system](bug-engine-restart-syncs-file-system.md).
The earlier runs were not repeated, and none was made on tmpfs.

**What remains.** When views become slower than their timeout, nothing is finalized for 6 s plus the
engines' restart. commonware fixes its timeouts when an engine starts.

**Expected failure.** No test repeats the run of 60. That of [a related bug](bug-high-latency-halts-chain.md) shows a gap of over 5 s when views become slow.
