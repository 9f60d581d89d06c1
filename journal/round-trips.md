# The round trips of a query

## Problem

At setup A, a published query that missed the cache took 0.31 to 0.39 s, of which proving was a fraction.

## Method

Eight nodes and a client, each in a network namespace, with 40 ms round trips from `wirefilter`, packets of
1,500 bytes, and 100 Mbit/s to the client. 5 million rows of `freight`, a price of 5, and answers of 43 KB from
the coordinator's cache. Zen 5 with `avx2`, at a load average of 100 to 180, so the least figures matter most.
The counts below come from the code, and agree with these times.

| Sequential round trips | Before | After | Change |
|---|---|---|---|
| The header, and one more for each joined table | 1 | 0 | A distant buyer polls for each release point, for a minute after a query, and verifies one only to use it |
| The coordinators, after 30 s | 1 | 0 | The old list is used while it is read again |
| TCP and TLS, at each new one of up to 42 coordinators | 2 | 0 | All are dialed a second after the first query |
| The request | 1 | 1 | |
| The ticket | 1 | 0 | A prompt answer comes with it |
| Slow start after an idle period, without BBR | 2 | 0 | Sockets ask for BBR |
| Slow start of a connection's first answer | 1 to 2 | 1 to 2 | |
| Workers, if any piece is remote | 1 | 1 | |
| Load probes, for a wide scan | 1 | 1 | |

| ms, two runs | Before | After |
|---|---|---|
| A repeated plan | 161 to 191 | 73 to 86 |
| A new plan, with 10 to 30 ms of verification, at a connected coordinator | 196 to 207 | 104 to 150 |
| The same at a new coordinator | 314 to 339 | 104 to 150 |
| A new process | 628 to 900 | 540 to 746 |

The middle rows are from the second run, since the first had to prove its answers. The header and the ticket
were timed together, at 87 ms for two round trips. With Reno, a repeated plan took 137 to 156 ms and a new one
263 to 452. With `tcp_slow_start_after_idle = 0` they took 72 to 131 and 123 to 312, in one run each. The
other runs had BBR as the system's default, so the socket option itself was not timed.

A new process still needs about 12: TCP and TLS twice, the table, its dictionaries with their slow start, the
release point, the escrows, the request and its slow start. It now reads the coordinators together with the
release point, and dials while it reads the escrows. A wide scan needs 4 and its transfer: the request, the
probes, the workers and the ticket, which overlaps the verification of the last frames. A `SELECT` holder
still reads the header, since it expects the latest one.

## The early delivery

The client cannot know whether a reply that it abandoned was counted. A confirmation would be a second count
to reconcile. So an early answer is an ordinary delivery, made only while fewer than 4 are unpaid, the escrow
covers 17 more, and no budget applies. Unknown losses then stop by themselves at 4, after which that buyer
fetches tickets until the day ends. The limit of 450 ms keeps them rare: a client hedges after 700 ms, and lets
a newer answer overtake after 600.

| Rejected, by reasoning | Why |
|---|---|
| The coordinator chooses the header | [Plans depend on its dictionaries](query-path.md#who-picks-the-state) |
| Reuse a header for 2 s, without polls | The median buyer sends a query every 17 s |

The polls cost one call of a few KB a second for each active buyer and table.
