# Cuboids for partitions

## Problem

At setup K a fifth of the ad hoc queries were refused, because they scan. [Automatic views](automatic-views.md) could not
grow to hundreds. Each run committed to its own copy of each view, in a ledger record of its own, before merges committed to the cells
again. Each view decoded the rows again, and a query checked every layout and then read one view for all segments.

## Where the cells are added up

K has 1,907 segments in about 70 runs, 8 signers, 140 merge nodes, and 32 GiB of disk for two nodes. The options were counted,
for 300 cuboids whose runs have three to eight times the cells of their partitions. Only the last was built.

| Option | Count | Verdict |
|---|---|---|
| Commit for each run, and merge, as before | 21,000 generations more; about 47 µs for each cell of a run over all signers, of which 27 are commitments and their checks | The commitments of runs are thrown away within a minute |
| Teams store a partition's rows, and group those | 14 GB on each node for 256 segments, 2.4 TB in all | The disks are too small |
| Teams stream the rows, once for each 1.3 GB of cells | 6.7 KB of traffic for each final cell | Several TB, and only merge nodes would work |
| One builder, and fingerprints of each run from its holders | An eighth of the merging | A new protocol, which extremes do not fit |
| **Holders group their runs, and only hash the result** | 0.7 µs and 50 bytes for each partial cell and signer | Grouping reads local rows on all machines, and each cell is committed once |

A larger partition is derived from rows again, so there is one path. A load builds only its final partitions. A stream pays for
each of up to six levels.

## Decisions

| Decision | Rejected | Why |
|---|---|---|
| One ordinary generation for each cuboid and partition | One root for all cuboids of a partition | The verifier, saved answers and audits stay as they are. No cuboid waits for another, and adding or losing one changes no other. K has about 3,000 entries, and 30 billion rows 20,000, of 1 KB |
| Partitions are aligned intervals of numbers | Days | Coverage is proved by numbers, and the next partitions are a function of one count |
| Without a day key, a partition has at most a quarter of the table | A quarter of its age, as before | That gave K 40 partitions in place of 11 |
| `f + 1` equal digests over the nodes' connections | Signatures | Only the node that asks needs the evidence |
| Cuts follow a hashed sample of the keys | Equal numbers of input pages | A cuboid that all runs share would get shards of 7 pages, without blocks |
| A cut is the start of a page | The sampled key itself | A separator would tell a buyer that a key with a known hash occurs |
| A team of `4f + 4` nodes by rendezvous hashing | A rotation of the merge nodes | One inactive node would move every team, and all cuboids would be derived again |
| Coordinators download all lists of shards, and load them on demand | A download for each query | It would add a round trip to most ad hoc queries, to save about 5 MB |
| One more replica groups a run after 60 s without a further digest | After 30 s from the first digest | A node with three runs is minutes behind one with a single run, so nearly all runs would be copied six more times |

Generations with one shard share their three holders, so a small cuboid is one piece. The shards of the others spread over the team: 112 cores at K.

## Choosing among them

A query tests sets of columns and of thresholds, ranks the rest by their pages in the state, and checks layouts until three are usable.
Workers get the same list from the same state. Each partition then takes the cheapest, unless the smaller partitions of another cost less.

The first version had no test of thresholds. With 150 cuboids that differ only in those, the right one lay beyond the 32 that are checked, and the query scanned.

## Measured

Twelve nodes with `f` = 1 on one overloaded machine, a development build, and K's 1,907 segments with 1,024 rows each. So this
times the protocol, and not the cells. 150 cuboids gave each node twice the generations that it has at K. One run:

| | |
|---|---|
| Until all 1,617 generations were in the state and copied | 79 s and 309 core-seconds |
| A sum that 150 cuboids can answer | Compiled in 3 ms and planned in 1 ms; 2 pieces and 37 KB for 11 partitions |

A block took at most 11 generations of 64 or more segments, which would have cost K over a minute. Only runs need that work, so larger ones now count an eighth.

## A deadlock at a fifth of K

Holders first grouped all cuboids in one task, and deleted cells 30 s after their last use. No cuboid was complete before the slowest holder, so all partial
cells existed at once: 6 to 10.7 GB a node. A table's first runs have 8 segments, so some nodes had 3.6 times the bytes of their rows. The disks filled, no shard
could be written, and nothing freed them.

Holders now work in waves of 16 within a window of bytes and of free space, cuboids' shards precede those of indexes, and cells are deleted in the pass that sees their generation. The
cost of the smaller batches, and the time that holders wait for a wave, were not measured.

## Rewrites and expiry

Both remove the generations of their segments. The remainder is divided into the largest whole partitions, and new segments join new ones.
So the first rewrite within 1,024 segments derives them all again, and later ones hit ever smaller partitions. Queries read indexes meanwhile.

## Review

An independent tester (a model) found two faults in the defaults.

- The audit of extremes let any replica of one segment download the whole cuboid. It now needs the request of a key with `SELECT`. For other
  keys, only holders that are merge nodes prove a segment. At K each run has about four of those.
- An owner could define cuboids of a thousand times its table's size. Nodes now stop at four times its values.

## Not done

- While a table has retractions, `MIN` and `MAX` are histograms. They read a cuboid only if it has the measure as a key, until compaction.
- A rewrite does not wait for the smaller partitions around it.
- A segment of the late lane widens the days of its partition, which a cuboid without a day key then rarely serves.
- One shard of an index of a run cannot serve a part of the run. A run that straddles the last partition with a cuboid is scanned, unless its segments have their own indexes.
