# The query path

## Who picks the state

**Problem.** A plan has to be evaluated against dictionaries, and dictionaries grow while rows stream in. If the coordinator picks the header, the client's `LIKE` or join may not cover the newest codes, and nodes need a SQL engine to evaluate it themselves.

| Option | For | Against |
|---|---|---|
| Coordinator picks the header; plans carry SQL expressions | One round trip; history first, tail last | A SQL evaluator in every node and in the verifier |
| Coordinator picks; plans name a dictionary prefix | One round trip | Starves while a dictionary keeps growing |
| **Client picks the header; plans carry explicit look-up tables** | Nodes and the verifier see integers only | A second round trip (about 3 KB and one certificate check, cached per header); latency adds to the state's age |

The third was built; the others were reasoned about, not measured. It needs no "extend" message for long scans or overtaken answers: the client asks again at a newer header, and every piece but the tail is a cache hit.

## Who coordinates

The final step sees withheld groups, so it has to run on a cluster that may hold the table. Restricting coordinators to the `2f + 2` candidates of the stream lanes gives that, makes the tail a local proof, and leaves one node per cluster to keep a buyer's credit window. The cost: one table's final steps run on 4 nodes at setup S and 14 at M, however large the network is.

## Order of delivery

Holding every newer answer until older queries finish would put a buyer's fast queries behind its slow ones. Instead the first attempt holds nothing back. Only a query that was overtaken holds other answers, for at most 800 ms, while it proves a new tail.

## Payment

- A compare-and-swap of vouchers at the coordinator was rejected on paper: a lying node could report a conflict and be paid twice. The client keeps its totals in a locked file, takes the maximum with any voucher that bears its own signature, and adds one answer.
- Wrong guess: "vouchers are cumulative, so a coordinator need not store them". The test that kills every node lost the unsettled vouchers of coordinators that the buyer never used again. They are now files until settled, and a client whose coordinator is down submits the settlement itself.
- Paying before returning the rows would let a slow coordinator reorder deliveries. The voucher is written locally first and sent in the background.

## Hedging

The first version hedged at a fixed 900 ms. On an overloaded 4-node network, 198 queries became 513 coordinator requests. The delay now doubles. That alone would make a stopped node more expensive, so a pending attempt is probed with a status call, which detects one in 250 ms.
