# The order of one key's answers

**Problem.** A client must never report an older version after a newer one. An overtaken query was repeated, and held back other answers for 800 ms. A query that needs 3 s even with cached pieces therefore never finished beside one `count(*)` a second. Write receipts and other processes were not held at all.

| Option | For | Against |
|---|---|---|
| Deliver in order of the start | No repeats | Every fast query waits for a slow one |
| A longer hold | Simple | Fast queries wait for as long |
| **New statements read the header of one in progress** | They cannot overtake it, save a round trip, and meet the coordinator's cached final step | Their state is older, so it is limited to 2.5 s, or 5 s beside a repeat |
| **An answer waits for older ones until it is 600 ms old** | Covers the change of headers. In a burst, a repeat is more load | Up to 600 ms for the first answers at a new header |
| **A repeat holds everything newer until its header expires** | It cannot starve | The key's writes are confirmed late |

The last three are built. Holds are locked files beside the high-water marks, because the marks bind all processes of a key. The lock ends the hold of a process that was killed.

A waiting answer polled those files every 15 ms, so the cost of a backlog grew with its square. It now waits on a channel for the holds of its own process, and polls only for others. Statements whose holds expire in the same 250 ms share one.

## Dictionaries

The client kept only the longest prefix of each dictionary. A statement at an older header rebuilt its own from the first value, one hash for each of up to 262,143, and each of a page's concurrent statements downloaded a cold one. It now keeps 16 versions, which share their memory, and downloads once.
