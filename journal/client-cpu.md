# The client's CPU time for a query

## Problem

At setup H, most `dashboards` misses came from one burst: 1,109 queries in 3 s, for 32 buyers' processes
on 8 cores. The median verification went from 18 to 455 ms. Load was not the only cause: the first
burst, of 399 queries, had a median of 153 ms, and a later one of 434 had 20 ms.

## Measurement

Four buyers on 4 local nodes, with 4.5 million rows in pages of 2^10, so that the table has many units,
and 5,000 streamed rows a second. The old and the new client replayed the same queries at the same time
under `perf`, on a machine whose load average was near 100. Every query was answered and verified.
The figures are core-ms a query, without the untimed first query.

| Run | Queries | Before | After |
|---|---|---|---|
| A burst and 25 s, with call stacks | 218, 182, 160 | 28.8, 33.5, 29.2 | 19.5, 23.2, 21.2 |
| The burst alone, without them | 143, 174, 210 | 26.0, 21.0, 19.4 | 16.5, 18.7, 17.3 |

The target of 15 was missed. Each change's gain below is that of its own part of the profile, as a mean
of the first three runs.

| Part | Before | After | Change |
|---|---|---|---|
| Page faults | 8.7 | 1.0 | No huge pages, and fewer threads |
| Square roots of points | 2.9 | 2.2 | A cache of up to 57,000 points, 10 MB |
| Miller loop | 2.2 | 1.6 | Precomputed lines, 0.8 MB: 34 products a step, from 86 |
| Long dot products | 0.14 | 0.05 | The packed backend |
| Decoding, encoding and digests of a reply | 1.2 | 1.1 | One decoding, from two |
| Wallet | 0.65 | 0.56 | Its files are read every 2 s while all escrows are well funded |
| Other client code | 0.9 | 0.5 | Not attributed |
| MSM and cofactors | 3.5 | 3.5 | |
| Field checks | 2.1 | 1.9 | |
| Statements and circuits | 1.7 | 1.9 | |
| Final exponentiation | 0.6 | 0.6 | |
| Covers and manifests | 0.5 | 0.4 | |
| SQL planning and evaluation | 0.7 | 0.7 | |
| Headers, tables and dictionaries | 0.4 | 0.4 | |
| High-water marks and holds | 0.2 | 0.2 | |
| HTTP/2 and TLS | 0.9 | 0.9 | |
| The driver, and the process's exit | 0.4 | 0.6 | Small pages take longer to free |
| Wake-ups, system calls and truncated stacks | 2.9 | 3.1 | |

A flat index of a downloaded dictionary cut a buyer's resident memory from about 135 to 105 MB, in
runs that also differed in the table and the work queue.

## Page faults

The virtual machine reports free blocks of 2 MB to its host, so a new huge page usually has no memory
behind it, and clearing it is slow. Each concurrent job had its own thread and heap, and touched little of
each huge page. So a process paid for every new peak of concurrency, which explains why later bursts were cheap.

| Tried | Result |
|---|---|
| The work queue alone | Clearing pages still took 2.6 of 18.8 ms. Its own gain was not separated from the noise |
| No huge pages, on top of it | 168 to 106 MB a process, and no clearing in the profile. Nodes and `load` keep them |
| One runtime thread in place of 8 | 0.2 and 1.1 ms. Not kept: file locks and dictionary downloads would stall all statements |

The gain depends on the host. In one run of the old client, clearing took only 0.9 ms, and small pages
gained nothing.

## A saturated client

- **One thread for three waiting jobs**, cheapest first. A fixed number would share a saturated machine
  equally between processes, and the one with the most tiles would miss its deadline. A job that runs for
  100 ms stops counting, so it blocks nothing.
- **Verification left the hedged call.** A free answer that took 700 ms to verify was requested again.
- **A probe's timeout grows with the lag of the caller's timers.** That lag reached 380 ms in the burst,
  against a margin of 150.
- **A payment's sync left the runtime's threads.** It holds a file lock that every query used to wait for.
  The order of its writes is unchanged.

## Wrong guesses

- **The dictionary under the stream** costs 0.03 ms a query. Its download costs 0.2 s a process, of which
  60% is the hash chain over 200,000 values. Only a download on demand would remove that.
- **Planning and the wallet's files** were 5% together.

## Distance to the roofline

A square root is 460 products of 200 to 256 IFMA instructions for eight points: 6,000 cycles a point at two
instructions a cycle, or about 1.7 µs. It takes 2.6 to 3. The point's share of the MSM is about as much again. The
Miller loop of 46 pairs is 17,500 products, or 0.65 ms.

These changes hardly affect a large answer, whose points are new. One of 1.6 MB took 105 ms of square roots,
98 of MSM and 80 for the rest. Only fewer commitments can cut that by much. These options were counted and not built:

| Option | Would save |
|---|---|
| Batch weights `a + b λ` with 64-bit halves, which halve the doublings of 45 short MSMs | 0.5 ms |
| One preallocated buffer in `Digest::hash_value` | 50 ms of the first query |
| Uncompressed points in answers | All square roots, for twice the bytes |
