//! The buyer's side of payment: funding escrows, and signing a voucher for each delivered answer.
//!
//! A voucher's totals are the stored ones of its channel plus one verified answer. So no response
//! of a node can make the buyer pay for more than it has verified.

mod channels;
mod escrows;
mod vouchers;

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyhouse_ledger::{ChannelId, Escrow, Parameters, TableId, Voucher};
use tallyhouse_primitives::{ClusterId, NodeId};
use tallyhouse_rpc::state_file::StateFile;
use tokio::{task::JoinSet, time::Instant};

use crate::{ClientError, Session, charge::Charge};

/// A voucher that is not sent by then goes with the next query.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

/// This key's account with one cluster for one table.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Payments {
    /// The last voucher from before channels.
    format_1_voucher: Voucher,
    /// The answers of `unpaid_day` whose key was requested and that were not paid for.
    unpaid_count: u8,
    unpaid_day: u64,
}

/// A table's escrows in a verified state.
#[derive(Clone)]
struct Funds {
    balance: u64,
    escrows: HashMap<ClusterId, Escrow>,
    /// The amounts that the channel of that time had settled.
    settled_amounts: HashMap<(ChannelId, ClusterId), u64>,
    read_at: Instant,
}

/// The credits that each escrow of `coordinators` has beyond its refill threshold.
struct Surplus {
    coordinators: Vec<NodeId>,
    credits: u64,
    counted_at: Instant,
}

pub(crate) struct Wallet {
    session: Arc<Session>,
    funds: Mutex<HashMap<TableId, Funds>>,
    surpluses: Mutex<HashMap<TableId, Surplus>>,
    refill_lock: tokio::sync::Mutex<()>,
    channel: Mutex<Option<ChannelId>>,
    /// What each coordinator says that all channels of this key have paid. Unverified.
    reported_amounts: Mutex<HashMap<(TableId, ClusterId), u64>>,
    tasks: Mutex<JoinSet<()>>,
}

impl Wallet {
    pub fn new(session: Arc<Session>) -> Self {
        Self {
            session,
            funds: Mutex::default(),
            surpluses: Mutex::default(),
            refill_lock: Default::default(),
            channel: Mutex::default(),
            reported_amounts: Mutex::default(),
            tasks: Mutex::default(),
        }
    }

    fn lock_file<T: Serialize + DeserializeOwned>(
        &self,
        table: TableId,
        cluster: ClusterId,
        extension: &str,
    ) -> Result<StateFile<T>, ClientError> {
        let identity = self.session.identity();
        let name = format!("{identity}-table-{table}-cluster-{cluster}.{extension}");
        Ok(StateFile::lock(&self.session.state_directory, &name)?)
    }

    /// Returns today's account, and the locked file.
    fn lock_payments(
        &self,
        table: TableId,
        cluster: ClusterId,
    ) -> Result<(Payments, StateFile<Payments>), ClientError> {
        let file = self.lock_file::<Payments>(table, cluster, "payments")?;
        let today = Parameters::get_credit_day(self.session.clock().now_ms());
        let current = file.value.filter(|stored| stored.unpaid_day >= today);
        let payments = Payments {
            format_1_voucher: (file.value).map_or(Voucher::new(table, cluster, None), |stored| {
                stored.format_1_voucher
            }),
            unpaid_count: current.map_or(0, |stored| stored.unpaid_count),
            unpaid_day: current.map_or(today, |stored| stored.unpaid_day),
        };
        Ok((payments, file))
    }

    /// Returns whether today's unpaid answers fill less than half of the coordinator's credit window.
    pub fn has_spare_credit(&self, charge: &Charge) -> Result<bool, ClientError> {
        let (payments, _) = self.lock_payments(charge.table, charge.coordinator.cluster)?;
        let window = self.session.genesis().parameters().credit_window_answers;
        Ok(u64::from(payments.unpaid_count) < (window / 2).min(u8::MAX.into()))
    }

    pub fn record_unpaid(&self, charge: &Charge) -> Result<(), ClientError> {
        let (mut payments, mut file) =
            self.lock_payments(charge.table, charge.coordinator.cluster)?;
        payments.unpaid_count = payments.unpaid_count.saturating_add(1);
        Ok(file.write_value(&payments)?)
    }

    fn get_escrow(&self, table: TableId, cluster: ClusterId) -> Escrow {
        self.funds
            .lock()
            .get(&table)
            .and_then(|funds| funds.escrows.get(&cluster).copied())
            .unwrap_or_default()
    }

    fn spawn_task(&self, task: impl Future<Output = Result<(), ClientError>> + Send + 'static) {
        let mut tasks = self.tasks.lock();
        while tasks.try_join_next().is_some() {}
        let run_task = async {
            if let Err(error) = task.await {
                tracing::debug!(%error, "a payment step failed, and the next query repeats it");
            }
        };
        // A charge can be dropped after its runtime has shut down.
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            tasks.spawn_on(run_task, &runtime);
        }
    }

    pub async fn flush_tasks(&self) {
        let tasks = std::mem::take(&mut *self.tasks.lock());
        let _ = tokio::time::timeout(FLUSH_TIMEOUT, tasks.join_all()).await;
    }
}
