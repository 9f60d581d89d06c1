# A killed process can pay for an unreturned answer, and a deleted `state_dir` can lose a payment

**Open.**

**Found by** developers (models), by reading, and by an independent tester who checked records of clients under faults (a model). In one record, a buyer whose `state_dir` was repeatedly deleted or rolled back paid 175 of 180 credits.

**What was tried.** One key bought 80 answers on four nodes without faults. With its `state_dir` deleted between the commands, it paid for 80. With the directory deleted at random times during them, it paid for 78. The record of 175 credits also had wiped nodes, and does not show which answer was unpaid.

**Cause.** Returning the rows and [storing the payment](payment-states.md) cannot be one step. So a payment is stored first, and owed if its process ends, even if that process would have aborted it. Until a voucher is settled, it exists only in the `state_dir` and then also at the coordinator. It is lost if every copy is. The loss of [the coordinator's alone](bug-acknowledged-voucher-is-lost.md) was a bug, and is fixed.

**Why it is open.** Each remedy makes a worse error possible.

| Option | Why not |
|---|---|
| Drop the prepared payment of a killed process | It almost always had returned its rows. The answer would stay in the credit window, and bring the key closer to a lock-out |
| Pay from memory if the prepared payment is missing | It is also missing if another process has recovered it, or if the directory was moved to another file system. The buyer would pay twice |
| Return the rows only once the voucher is settled | The buyer would pay for answers that go stale meanwhile |

The buyer pays only for an answer that it has verified, and the operator's loss stays within its credit window.

**Tests.** Two in `crates/client/src/wallet/storage.rs`, which are expected to fail.
