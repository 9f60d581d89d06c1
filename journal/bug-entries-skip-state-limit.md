# N137: Empty accounts, empty escrows and free keys skipped the limit on the chain's state

**Found by** an independent tester of the ledger's fixes (a model), by reading. Ledger tests reproduced each case.

| Symptom | Cause | Fix |
|---|---|---|
| Above the limit, a transfer to an empty account succeeded | The check asked whether the entry existed, and empty ones do not count | It asks whether the account holds credits |
| So did the funding of a withdrawn escrow, or of one that a free answer had left | The same | Only an open escrow that has paid is exempt, since its buyer may owe credits |
| Under a `PUBLIC` grant, keys without credits added any number of sessions, reservations of rows and settled vouchers. One credit for each key left any number of empty escrows | Their quotas are for one key, and no limit counted them | They have their own limit: 20% of the budget, or 30% for a key with credits |

That limit refuses only new entries of keys that rely on a `PUBLIC` grant. Replicas check it before they sign a session's first batch, so a certified chunk is always saved. A refused settlement has no escrow, and so pays nothing. Its coordinator keeps the voucher while it tracks at most 65,536 buyers, and so still applies `query_budget`. Counting these entries with the tables was rejected: free keys could then [block every new table](bug-state-limit-refuses-valid-use.md).

**Tests.** Six in `crates/ledger/tests/ledger/state_memory.rs`, from `a_transfer_to_an_empty_account_is_limited` on. Each failed because nothing was refused. On real nodes with a budget of 4 MiB, after 560 free keys had inserted a row, the next one's `INSERT` and a free key's load are now refused, and those of the owner and of a key with credits are saved. Above the limit on payments, a transfer to an empty account is refused. Escrows and settlements were not run there.

**Cost.** Rules of format 3. With 280,000 such entries for each GiB of the budget, keys without credits cannot start to write under a `PUBLIC` grant. With 420,000, no key can, or fund a new escrow under one. Totals and escrows are never deleted, so only a larger budget or a grant to the key ends that.

**What remains.** Each has a test that is expected to fail.

- A user with a table's deposit can still add entries without bound: by creating and dropping tables, and through keys with their own grants. So can a faulty node, in unused lanes. A limit on those would refuse owners for good, since replay protection and owed revenue need the entries (`dropped_tables_do_not_outgrow_the_budget`).
- Free keys can use up the share for all `PUBLIC` grants, since nothing tells them from new honest keys (`free_keys_do_not_block_a_new_writer_of_another_table`).
