# The credit window

## Problem

The promise is that neither side can take more than the credit window of 32 answers. It did not hold. An honest buyer receives answers that it does not pay for: the loser of a hedge (up to one call in 20), and an answer that is overtaken or stale. To keep those from locking it out, a coordinator wrote off one unpaid answer for every four paid, gave three versions of a plan for one charge, and forgot everything at a restart. A modified client that paid for `p` answers could take `3 * (32 + 1.25 p)`.

The window also counted queries in progress, and a full window was a denial. At 9,000 queries a minute the busiest honest buyer got exit code 3 once.

## Options

A coordinator cannot tell an honest discard from theft, so one side bears the discards unless they carry no information.

| Option | Why not, or what it costs |
|---|---|
| State the bound as `32 + p / 4`, and count repeats | An honest buyer with more than 20% overtaken answers is locked out, and cannot pay to get back in |
| Prepayment once the window is full | The buyer pays for lost hedges, and a lying coordinator keeps the prepayment |
| Show the loser the voucher that paid the winner | A buyer can sign two vouchers with one count. It does not cover overtaken answers |
| **Encrypt the answer, and count it when its key is fetched** | One more round trip, and a key stream over the answer |

The first three were rejected on paper. The ciphertext's length later turned out to leak, so [a ticket replaced it](proof-tree.md#faults-found-on-the-way).

## What the key alone does not solve

- **Overtaking during verification.** The client checks its high-water marks before it fetches the key, but a concurrent statement could deliver a newer version in the next 20 to 100 ms. So a statement reserves its height first, and newer ones wait for it, for 2 s at most. They are verifying their own answers meanwhile.
- **Statements with several plans.** The first plan's key would be wasted if the statement were overtaken while the second was proved. No key is fetched until every plan of the round has its reply.
- **What remains:** errors in local SQL, timeouts, and other processes that share the marks. The client leaves 16 of those a day unpaid and pays for further verified ones. The other 16 slots are for answers in verification, and for keys lost in a crash. Without the daily reset, such losses would add up to a permanent lockout.

An overtaken answer is now discarded before it is verified, which also saves the client that time.

The unpaid count is written before the key is returned, and is not synced: a sync would be on every paid query's path, and a buyer cannot cause a coordinator's power loss.

## The price limit

With no `max_price`, an owner could raise the price to the buyer's balance between two queries. A constant default has no natural value, since credits have no unit. The limit is now the first price that the buyer saw, stored by table name so that recreating the table does not reset it. A first price above 1,000 also needs consent, or the same attack works on the first query.

## Checks

The benchmark's checker compares each buyer's settled credits with the prices of its returned answers. With 2 buyers and 4 clusters it found no difference and no refusal in either run:

| Run | Answers |
|---|---|
| 4,500 queries a minute, 9,000 in the burst, and a coordinator killed for 8 s | 3,207 |
| 1,500 a minute; wrong results, a pause, a slow cluster, a rollback, stale state; clients restarted | 1,753 |

The extra round trip was not measured alone.

A wrong assumption surfaced on the way: local profiles shared their high-water marks, so a streaming writer overtook every answer of the buyer beside it, and queries took 1 to 9 s. Marks are now per key. Profiles still share the height of the last write, as a lower bound at the start of a query.

## One key on several machines

Two clients with one key and separate state directories were delivered 15,335 credits' worth of answers and settled 14,355. Both extended the same cumulative voucher, so concurrent answers counted once. The options were reasoned, not timed:

| Option | Why not |
|---|---|
| A permanent channel for each machine in the ledger | Each short-lived container adds an entry that can never be deleted, and a cloned state directory collides again |
| A vector of per-machine totals beside each voucher | Grows in the same way, in every request |
| Sign again when the coordinator shows an equal voucher | A lying coordinator shows the conflict to both machines, without end. A fixed tie-break makes it safe, but its loser may be the one that was already acknowledged |
| Lock the account at the coordinator while signing | Built first, in `b9cbdda`. It cost a round trip and a sync for each payment, and still underpaid if the coordinator was down, had lost its unsynced files, or let the lock expire |
| **Channels that expire** | Chosen. The ledger deletes them, as it does write sessions. No lock, no stored debt and no sync |

A channel's nonce covers the inode and creation time of its file, and the file's name has the boot id. So a copied directory, a container from the same image and a machine after a power loss each get a new channel. Only a rollback in place or the clone of a running machine repeats one. The client then finds a later voucher of its own channel in the coordinator's reply, and opens another. Payments that the clones make before that can still count once.

A client used to learn of the other machines' spending from the shared totals. Without that, three machines could empty an escrow that each believed two thirds full. The reply to a payment now has the total of all channels. It only triggers a refill, and a false one can at most double an escrow.

A coordinator refuses a voucher that expires within a day. Otherwise a buyer could clear its credit window with one that cannot be settled.
