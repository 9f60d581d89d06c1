# Ledger: authenticated state, manifest and placement

Figures come from `examples/ledger_costs.rs` (release build, one core of a 32-core AMD EPYC virtual machine at a load average of 15 to 18, best of several runs). Options marked "estimated" were not built.

## The manifest

**Problem.** Every answer must show that its pieces cover exactly the signed units in a day range. A table has up to 20,000 segments of 35 vectors, and a query reads about 6 vectors. The budget was 700 KB for 2,000 segments and about 10 KB for 7 days, with a cost per block that does not depend on the table's size.

**Roofline.** The commitments alone are 6 x 48 = 288 bytes per unit: 589 KB for 2,045 units.

| Option | Bytes for 2,045 units | Why not |
|---|---|---|
| One leaf per unit with a flat list of commitments (estimated) | 3.4 MB | Sends all 35 vectors |
| A Merkle tree over the vectors inside each unit (estimated) | 1.4 MB | About 12 sibling digests per unit |
| One tree per vector and lane, in row order (estimated) | 0.6 MB + 1 KB per lane | With hundreds of bulk lanes, a 7-day query pays for each lane to show that it is out of range |
| **One tree per table, ordered by last day, one digest per vector in each node** | **641 KB** | |

The chosen form is 9% above the roofline. The 29 unselected vectors cost 32 bytes each, once, at the root. Windows that end today are a suffix of the order, so few subtrees are pruned. Verification takes 5.4 to 5.9 ms, about 200 ns for each of its 14 hashes per unit. The price is memory, estimated at 2.4 KB of digests per unit beside 1.7 KB of commitments, and 38 hashes for each changed node.

**Missed: 10 KB for 7 days.** It is 21.7 KB at 2,000 segments. We had counted segments and forgotten the tail: three open lanes hold 45 blocks and pages in the benchmark, against 17 segments in range. Their commitments alone are 17.9 KB, so no tree can fix it. Fewer stream lanes, or letting a client omit the full units that it has cached, would. Neither is built.

## The state tree

A crit-bit tree has one shape per set of keys, so a snapshot needs no history, and it needs no rebalancing code. One generic implementation serves the state and the manifest. Paths are two full digests, group and key; halves of 128 bits would have allowed collisions at 2^64 work, and a crit-bit tree does not pay for long paths.

Rather than one proof type per read, a node runs the read on a recording view and prunes what was not touched. The client runs the same function on the pruned tree, and fails if it reaches a pruned subtree. Grant resolution therefore exists once. Proofs are flat post-order lists, so decoding and verification do not recurse.

Applying a block of 2 chunks and 40 batches, three runs each:

| Change | ms |
|---|---|
| First version | 0.56, 0.65, 0.65 |
| One revenue update per chunk and one contribution update per batch, instead of one and two per batch | 0.46, 0.50, 0.61 |
| Also boxing leaves, to shrink the copied branch nodes (reverted) | 0.47, 0.51, 0.56 |

The guess that allocation dominated was wrong: boxing gained nothing. The first change is barely outside the noise. The time is flat from 200 to 20,000 segments. At five such blocks a second, 300 nodes on one machine spend under one core on it, so we stopped.

## Placement

**Problem.** The stream lanes and the late lane should share their nodes, so that a query's tail is one piece. But a table's history must spread over the network.

- Moving each lane at its own run boundary separates the lanes, because the late lane fills about 25 times more slowly.
- Moving all of them at once makes the new nodes fetch up to three open segments before they can sign, which stalls writes.
- **Chosen:** a lane's candidates are fixed, and only full segments have a replica set per run. They migrate by the attestations that repair needs anyway, off the write path. The cost is one more copy of each streamed segment after a lane's first run.

Replica sets are consecutive windows over a round-robin order of nodes. Over 1,000 bulk lanes the per-node counts differ by at most one. With 60 clusters, windows of 14 start only at even clusters, so each window is also rotated by a hash to spread the sequencers.

## Bounded state

- **Sessions.** A mark cannot be deleted while a replay could still be accepted. With the expiry inside the session id, the ledger can refuse a session after it has forgotten it.
- **Transactions.** Sequence numbers would serialize processes that share a key, so transactions have random nonces and expiries, and the outcome doubles as the replay record.
- **Revenue.** Paying 40 writers per settlement rounds a 5-credit answer to nothing, and is unbounded under a PUBLIC grant. A fixed-point accumulator of revenue per row makes a settlement constant-time. It rounds up, and claims are capped by the pool; rounding down would pay a sole contributor 9 of 10 credits.

## Found in review of the first version

- Loss reports on a lane with no rows never accumulated, because the lookup hid records without holders. A lane whose candidates died before its first chunk could not have recovered.
- A two-byte `CloseEscrows` touches one entry per cluster, so a limit on bytes did not bound a block's time. Operations now count 2 KiB each.
- Counts of grants, views and dictionary values were limited but their sizes were not: one deposit could have put gigabytes on every node. The deposit now limits the bytes.
