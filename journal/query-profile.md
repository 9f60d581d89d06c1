# Where a real run's CPU time goes

**Problem.** A model of the proofs predicted 2.5 times less CPU time than real runs took.

All figures are from c94c5b8 with `TALLYHOUSE_BACKEND=avx2` on Zen 5, `freight`, 2,000 queries a minute and 50,000 rows/s, one run each. They come from the nodes' debug lines and from `perf`.

## Sixty machines, 150 million rows

Of 73 busy cores, pieces took 22, final steps 4, views 15, ingest 4, and the threads for I/O and consensus 22. **Proofs were 26 of 73, which alone is a factor of 2.8.** A piece also took 0.92 times its estimate, against 0.77 for other queries in `time_scans`.

| Tasks of 150 s with six faulty clusters | Count | Core-seconds | Of requests that were then cancelled |
|---|---|---|---|
| Pieces | 10,355 | 3,255 | 403 |
| Final steps | 4,086 | 679 | |
| Checks | 13,272 | 257 | 75 |
| Merges | 313 | 150 | 24 |
| Planning | 85,457 | 150 | 28 |

The logs name no class of query, so requests are grouped by their jobs. Means in ms, for requests with a final step:

| Jobs | Requests | Admission | Pieces | Final step | CPU of pieces | CPU of the final step |
|---|---|---|---|---|---|---|
| 0 | 2,173 | 0 | 0 | 177 | 0 | 201 |
| 1 | 739 | 1 | 163 | 107 | 140 | 116 |
| 2 or 3 | 705 | 25 | 264 | 98 | 367 | 102 |
| 8 to 15 | 169 | 68 | 449 | 155 | 2,403 | 174 |
| 32 to 63 | 39 | 121 | 921 | 166 | 19,667 | 197 |

**The tail.** The median final step took 17 ms without a scan, 40 ms with a page or two, and 221 ms with 2^18 to 2^19 rows, which 40% of them read. So rows are about three quarters of the final steps, but only 12% of all tasks. They decide the latency of published queries, not the capacity.

**Threads.** Four threads of a piece used 1.41 cores at the median, and 0.98 on stream candidates, where views have a higher priority. Placement had priced a candidate by its free cores only. It now adds the job's own duration there.

## Inside the tasks

Four nodes with 20 million rows on one busy machine, where final steps were 56% of the tasks' time:

| Stage | Share |
|---|---|
| The tree of the buses | 29% |
| The opening | 17% |
| Look-ups | 16% |
| Commitments | 7% |
| A node's check of its own proofs, which finds damaged files | 6% |
| Folding for the opening | 5% |
| Row sumchecks; witnesses | 4% each |

## Changes

`time_scans --published --no-indexes --rows 180000` proves a tail. Both binaries ran at the same time, once, at a load average of about 35. Times are the mean CPU time of the first thread over 30 queries, each the best of three proofs. The wall time was not measurable on that machine.

| Change | Before | After | Kept |
|---|---|---|---|
| The MSMs of field elements on four threads: the closing stage; the whole proof | 24; 52 ms | 12; 38 ms | Yes |
| An equality filter as a zero test in place of a committed look-up, on one thread | 54 ms | 56 ms | No |
| Beside more than eight pieces, the tail is a piece | Not timed. The table above bounds it at about 140 ms | | Yes |
| A piece's memory follows the estimates of one and of two segments | Not timed | | Yes |

**Wrong guesses.** One sample showed 385 ns a row in the buses of a committed look-up, which suggested the zero test. Repeated, it was 140 to 230, and the zero test's constraints added 30. The tail was expected to be the largest cost, as it is on one machine.

## Not built

- **Polling threads.** 84% of a piece's samples now lie in parallel loops, so four threads could reach 2.7 times the speed of one. If virtual machines stay far below that, the wake-up of idle cores is the likely cause.
- **No wait for silent holders.** With a dead holder, each scan waits 110 ms for its probes instead of 55.
