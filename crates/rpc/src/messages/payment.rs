//! The call by which a buyer pays a coordinator.

use serde::{Deserialize, Serialize};
use tallyhouse_ledger::Voucher;
use tallyhouse_primitives::Signed;

use crate::Rpc;

/// Pays a coordinator for answers that the buyer has verified.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PayVoucher(pub Signed<Voucher>);

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct PaymentReceipt {
    /// The buyer's total over all its channels. It only tells the buyer when to refill its escrow.
    pub paid_amount: u64,
}

impl Rpc for PayVoucher {
    const METHOD: &'static str = "/tallyhouse.v1.Query/PayVoucher";
    type Response = PaymentReceipt;
}
