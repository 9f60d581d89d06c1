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

## Second pass

The incident of `dashboards` sends 1,100 queries in 3 s, or 2,200 at twice the rate. Eight cores answer the
latter within 2 s only below 16 core-ms a query, so the goal was 8. It was missed.

Eight buyers replayed 68 s of `dashboards` on 4 local nodes with 8 million rows and 3,000 streamed rows a
second, under `perf`. Payment and day bounds changed between the two versions, so each had its own network
and the runs did not alternate. Answers averaged 65 KB before, and 77 to 89 KB after. The buyers were not
saturated, which is when batches are smallest.

| Version | Core-ms a query | Load average |
|---|---|---|
| Before | 14.0 | 60 |
| After all changes below but the last | 12.5 | 40 |
| After all | 12.0, 12.9, 15.6 | 30, 85, 130 |

Each change's gain is that of its own part of the first two profiles.

| Change | Part | Before | After |
|---|---|---|---|
| Answers that wait share one batch | Miller loops, and Horner's rule of the short MSMs | 1.71 | 0.77 |
| | Bucket additions | 1.08 | 0.9 |
| Digit parts only for the columns that a scan reads | `Scan::new` | 0.35 | Under 0.08 |
| Own threads, of which the last one runs the next job | Page faults a query | 221 | 148 |
| An equal plan waits, and verdicts of final steps are cached | Applies to the 8 to 12% of a burst that the same buyer repeats within 2 s | | Not separated |
| One buffer in `Digest::hash_value`; a direct-mapped point cache | The cache's own time | 0.16 | 0.03 |
| Statements share holds; narrow look-up tables are hashed without 128-bit arithmetic | | | Not separated |

The rest is flat: 2.0 for the field checks, 0.8 for square roots, 1.2 for statements and circuits, 0.6 for
encodings and the manifest, 0.9 for SQL, and about 3 for three calls, state files and wake-ups. Square roots
and additions run at about 70% of the IFMA rate. So 8 needs fewer points and proofs in an answer, or batches
that only saturation produces.

At setup H, one run each, the median verification in the burst's second and third second fell from 513 and
824 ms to 20 and 22 ms. The later run's faulty cluster missed the burst. At twice the rate the machine is still
saturated, with 340 to 710 ms.

### What failed

| Tried | Result |
|---|---|
| Equal statements share one priced answer, and each signs a voucher | Vouchers exceeded the escrow in two payment tests. A client sees neither its pending charges nor other machines of its key. Now each asks the coordinator, which omits the pieces, and the verdicts are cached |
| Touching 60 MB of heap at the start | 18,400 to 13,100-14,700 page faults in 249 queries. It only moves the cost |
| Not keeping the pieces of earlier answers | 16,500 to 15,600 faults, so caches are not their cause |
| glibc's allocator with one arena | 16,500 to 3,300 faults: mimalloc keeps each size class and thread apart. Not built: nodes share the binary and its allocator, and a fault is expensive only on some virtual machines. There, clearing pages was 13% of the buyers' CPU time, so this is the next thing to try |
| 2 runtime threads in place of 32 | 8% less CPU time and 25% fewer faults, and no gain with 8. Not built: writers share that runtime |

### Extremes of times

A tile that asks for the earliest and latest time has no window. It was 7% of the burst's queries and 22 to
26% of its bytes. Its answer may now omit the units whose day bounds cannot change the result. Three plans with
windows would have needed no new check, and cost three prices and a guess of each window. The test table reads
at most 10 of 40 units; at setup H the tile went from 294 KB (p99 2,733) to 149 KB (p99 308).

### Overload

Above its capacity, a client let answers expire in its queue and repeated them, which overloaded the servers
too. It now refuses new statements by its backlog. Eight buyers on one core sent 500 cached queries a second
for 30 s, one run each:

| | Answers | Failures |
|---|---|---|
| Before | 0 of 15,000 | Timeouts after 31 s |
| After | 6,033; 192 to 229 a second after the first 5 s, with a median of 1.0 to 1.9 s | Refusals after 10 ms, p99 70 ms |

That run lowered the limit after 6 s of any backlog, which would also refuse a fixed pool of many workers. It is
now lowered only after a refusal, and statements with a long timeout wait. This variant was not timed.

The age of the oldest job would be a simpler signal, and lags: at ten times the capacity, the queue is ten
times too long when it fires. Two runs with new queries were void, because the loaded machine starved the nodes.

### The port to the client of 0.3.0

The second pass was measured on [8de29e5](refused-work.md), and was not timed again. That branch had also
replaced the nested retry loops by one, and abandoned stalled downloads. Both were dropped, because they lacked
the [states of a purchase](payment-states.md). The port differs in these ways:

| There | Problem | Here |
|---|---|---|
| A plan waited for an equal one before it counted as pending in its statement | The statement could buy or claim its other plans first. With the opposite order, two statements can wait for each other | It counts first, and a plan releases its waiters before it waits for other replies |
| That wait had no limit | After a long scan, the waiter's header has expired | It ends after the hedge delay of 700 ms |
| A shared hold skipped the check of the marks | A change of definitions passes a weak hold without ending it | The marks are read, and only the hold's file is shared |
| A report waited on a channel of the local hold that blocked it | Equal reports already share one poll | The end of any local hold wakes the polls |
| Each conversion of a result started a thread of its own queue | | It uses the runtime's blocking threads |

## The overhead of each client with release 0.1.0

Measured with release 0.1.0 on a local network of 8 nodes, on 32 cores (Zen 5): idle for queries,
and overloaded by other jobs for writes. `python tests/measure_overhead.py PROFILE SQL` times a repeated query. These are the means
of 200 paid queries in three runs, for an average by 300 ports that a materialized view serves:

| Client | ms per query |
|---|---|
| `tallyhouse sql`, with all statements in one process | 13.9, 14.3, 14.6 |
| Python, to Arrow | 16.0, 15.8, 15.0 |
| Python, to pandas | 18.0, 18.3, 18.0 |
| psycopg through the proxy | 14.9, 14.9, 14.9 |
| The same with binary results, which use the extended protocol and read the table twice | 16.3, 16.5, 16.7 |

The best times to save rows of five columns:

| Interface | 100 rows | Many rows |
|---|---|---|
| `tallyhouse load`: CSV, Parquet, JSON Lines, a pipe | 0.8 s (CSV) | 1,000,000 in 3.0, 3.0, 3.9 and 4.1 s |
| `Connection.append` | 0.7 s | 1,000,000 in 3.3 s |
| psycopg's `executemany`; `DataFrame.to_sql` | 1.4 s; 1.8 s | 100,000 in 4.6 s; 6.7 s |
| Separate `INSERT` statements | 0.5 s each | |

## Details of the implementation

### Limits on the client's backlog

A client also refuses a statement itself, with `53000` and before it sends anything, if its own machine lacks the CPU time to verify. Its backlog is the number of its waiting tasks (planning, verifying and evaluating) divided by the recent rate of their completion. Fewer than 12 tasks, or than two for each core, are never a backlog.

| Attempt | Limit on the backlog |
|---|---|
| A new statement | 600 ms, but none in the first 250 ms of a backlog |
| The same, from 3 s after that limit was exceeded, for as long as the overload lasts | 150 ms |
| A repeat of an admitted statement | 2 s |

A repeat is not refused, and waits until the backlog has fallen. So does a statement whose timeout is longer than the default of 30 s: use that for large batches.
