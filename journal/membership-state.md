# Membership and placement in the signed state

## Problem

About 140 lines in 57 files read the operator set from `Genesis`, and every placement was computed modulo its cluster count. One more cluster would have changed nearly every replica set, and repair would then have copied all rows and deleted the old copies. For the same reason an upgraded network could not get spread holders.

## Types

| Type | Has | Read through |
|---|---|---|
| `Genesis` | The geometry, keys and parameters | `config()`, which has no cluster and no `f` |
| `Membership` | A version, `f`, and clusters and nodes with their statuses | `State::membership`, `Chain::get_membership`, `Session::get_membership` |
| `ValidatorSet` | The validators of one epoch | `Genesis::validators`, for epoch 0 |
| `Placement` | The sequence of one membership's active nodes | `State::placement` for new rows, and `Genesis::initial_placement` for absent values |

The old accessors are gone, so a reader of the genesis operators has to name `initial_membership`. Outside tests and local tools, those are a new `Pool` or `Session`, `status`, a node that looks up its own id, and a state without the entry.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| A segment's placement | Its `2f + 2` nodes, in `SegmentHolders` | The version of a membership: smaller, but all versions would have to stay, and no single replica could move |
| The replacement of a lost replica | Chosen from the current membership when the loss is decided, and stored | Deriving it from the lost nodes at each read: the next change would move it again |
| Rows of earlier formats | Absent means the placement of the genesis file, until their first loss | Writing every set in the migration: unbounded work in one block |
| Lanes | Placed again at a table's creation and at a reservation, if their `membership_version` is old and the open segment is empty | Comparing the candidates with the placement: each reservation would undo the replacement of inactive nodes |
| Stream lanes of a new table | Stored only if they differ from the genesis placement | Always: 17 entries, or 13 KB, for each table |
| A loaded segment that is open during a change | Stays on its candidates | Placing it when it is sealed, which copies it for no reason |
| Read replicas and merge nodes | One order of at most `6f + 6` nodes for each table, from which both follow as before | Two lists, which every change of the row count, replication, candidates or liveness would have to update |
| How a client learns of new nodes | It reads the membership when a verified lane or table names an unknown one | The entry in each read: 21 KB for 300 nodes, without addresses. Its version in each receipt: one more Merkle path for each write |
| The migration | Writes version 1, so that lanes of version 0 are placed again | A separate flag for spread holders |

A reservation can move a lane whose chunks are in flight. It starts a new epoch, so those chunks are void and their writers send them again, as after the replacement of an inactive candidate.

## Costs

60 clusters of 5 nodes and a table of 60 segments, in the optimized test profile on a loaded AMD EPYC. No field or curve arithmetic is involved. Each figure is the range of three alternating runs, each the best of 200. Format 3 runs the computed placement in the same binary.

| | Format 3 | Format 4 | After a change |
|---|---|---|---|
| `list_replica_set`, µs | 3.1 to 3.4 | 1.4 | 1.4 to 1.6 |
| `list_coordinators`, µs | 3.5 to 3.8 | 2.4 to 2.7 | 1.9 to 2.8 |
| A block that seals a segment, µs | 67 to 72 | 59 to 73 | 59 to 74 |
| A block that creates a table, µs | 65 to 72 | 108 to 111 | 163 to 227 |
| The proof of a table's coordinators, bytes | 785 | 945 | 945 |

A new table was already charged 320 µs, so `estimate_work` is unchanged. These runs computed each lane's whole order to take its candidates, which grows with the clusters. It now stops at the candidates; that was not timed. Clients read the placement in the call that already read the lane.

The memory estimate counts 4 bytes for each stored node, the table's entry, and each empty lane that a table or reservation has placed. Other empty lanes stay uncounted, since one faulty node can create them. The one membership is not counted either.

## Found on the way

- `replace_candidates` computed a node's index in a lane's order from its cluster id, which is right only for steps of one. With spread holders it ran a binary search over an unsorted sequence. Its choices were valid, but not the next in the order.
- Wrong guess: that stored and computed replica sets stay equal after any losses. The sets do, but a stored one appends each replacement, so the orders differ once clusters substitute their own nodes.

## Independent review

A second reader found one fault. After the migration, a reservation stores its empty bulk lane, which outlives it. That lane counted toward the limit on tables, but a reservation is checked only against the limit on entries without credits. Under a `PUBLIC` grant, keys without credits could so add 3 MiB to each table. With a budget of 1 MiB, 500 reservations made `CREATE TABLE` fail. Such lanes now count as entries without credits. They keep that share until they get rows or the table is dropped, like a writer's totals. Checking reservations against the limit on tables was rejected, because loads of known values must continue at that limit.

The rest was checked by reading only:

- Garbage collection, repair and attestations all get the replica set from `select_replica_set`, and a copy is deleted only while `f + 2` other nodes are holders. The migration changes no existing set.
- A lane moves only while its open segment is empty. Its former candidates then refuse batches with a retryable error.
- A snapshot derives the membership and placement from the same entry and rules as a replay. **A later format that changes `Placement::new` must call `load_membership` in its migration**, or the two will differ.
- With a stride of one, the new `extend_order`, `replace_candidates` and read replicas equal those of formats 1 to 3.
- A client adopts a membership only from a verified state, and only a higher version.

## Left for epochs and operators' commands

[A later entry](membership-changes.md) has what became of these.

No record changes the membership. Tests edit the state with `TestChain::change_membership`, so no network of processes has run with a changed one, and neither has the validators' second check of records from another version.

- A change must be validated: new keys, `3f + 1` active clusters, and a size that one `ReadState` response holds.
- `f` must not change yet. Stored sets keep their length, and `Failover` and the scheduler read `f` once.
- Nothing moves rows, stream lanes or read replicas off a draining node. An expelled holder counts until it is reported lost.
- A server identifies a caller when it connects, so an expelled node keeps its open connections.
- A validator does not block a peer for a record of an unknown node, but does for one with a rotated key.
- A client notices a new address or key only when it next reads the membership. A joining node cannot yet find its id.

## Details of the implementation

### Contents and statuses of the membership

The membership has a version, `f` and the clusters: their node keys and addresses, a BLS validator key with its proof of possession, and an operator account. From format 4 on it is an entry of the state, which nodes read for everything but the validator set. A client starts from the genesis file, and reads the entry when a verified lane or table names a node that it does not know. No record changes it yet, so every member is active.

| Status of a cluster or node | Chosen for new rows | Its signatures and calls count |
|---|---|---|
| Active | Yes | Yes |
| Joining, draining | No | Yes |
| Expelled, retired | No | No |
