//! Turning verified answers into vouchers, and delivering those.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tallyhouse_ledger::{
    ChannelId, ProvenState, Record, StateQuery, StateReader, TableId, Voucher,
};
use tallyhouse_primitives::{ClusterId, NodeId, Signed};
use tallyhouse_rpc::{
    messages::{chain::SubmitRecord, payment::PayVoucher},
    state_file::StateFile,
};
use tokio::time::Instant;

use super::{Wallet, channels::submit_settlements};
use crate::{ClientError, charge::Charge, retry_until, session::CALL_TIMEOUT};

const PAYMENT_TIMEOUT: Duration = Duration::from_secs(300);

impl Wallet {
    /// Returns the latest voucher of `channel`, and its locked file.
    pub(super) fn lock_voucher(
        &self,
        table: TableId,
        cluster: ClusterId,
        channel: ChannelId,
    ) -> Result<(Voucher, StateFile<Voucher>), ClientError> {
        let file = self.lock_file(table, cluster, &format!("{channel}.voucher"))?;
        let initial = Voucher::new(table, cluster, Some(channel));
        Ok((file.value.unwrap_or(initial), file))
    }

    /// Returns the voucher to send with a query, in case the coordinator lacks it.
    pub fn sign_latest_voucher(
        &self,
        table: TableId,
        coordinator: NodeId,
    ) -> Result<Signed<Voucher>, ClientError> {
        let (voucher, _) =
            self.lock_voucher(table, coordinator.cluster, self.open_channel(None)?)?;
        Ok(self.session.sign(voucher))
    }

    /// Returns whether `signed` proves that the channel of `stored` was extended without its file,
    /// as after the restore of a backup or in the clone of a running machine.
    fn is_superseded(&self, stored: &Voucher, signed: &Signed<Voucher>) -> bool {
        let (session, other) = (&self.session, signed.message);
        other.answer_count > stored.answer_count
            && other.channel == stored.channel
            && other.get_escrow_id(signed.signer) == stored.get_escrow_id(session.identity())
            && (signed.verify_signature(session.genesis().network_id())).is_ok()
    }

    /// Stores a voucher that includes `charge`, and sends it in the background: to the coordinator,
    /// or to the validators if that is down.
    pub fn pay_charge(self: &Arc<Self>, charge: &Charge) -> Result<(), ClientError> {
        let (table, coordinator) = (charge.table, charge.coordinator);
        let mut abandoned = None;
        let voucher = loop {
            let channel = self.open_channel(abandoned)?;
            let (mut voucher, mut file) = self.lock_voucher(table, coordinator.cluster, channel)?;
            let known = charge.coordinator_voucher.as_ref();
            if known.is_some_and(|signed| self.is_superseded(&voucher, signed)) {
                abandoned = Some(channel);
                continue;
            }
            voucher.answer_count = voucher.answer_count.saturating_add(1);
            voucher.amount = voucher.amount.saturating_add(charge.price);
            file.write_value(&voucher)?;
            break voucher;
        };
        let wallet = self.clone();
        self.spawn_task(async move {
            let session = &wallet.session;
            let payment = PayVoucher(session.sign(voucher));
            let settlement = SubmitRecord(Record::Settlement(payment.0.clone()));
            let pay_or_settle = || async {
                match (session.pool().call(coordinator, &payment, CALL_TIMEOUT)).await {
                    Ok(receipt) => {
                        let mut amounts = wallet.reported_amounts.lock();
                        amounts.insert((table, coordinator.cluster), receipt.paid_amount);
                        Ok(())
                    }
                    Err(_) => session.submit_record(&settlement).await,
                }
            };
            retry_until(Instant::now() + PAYMENT_TIMEOUT, pay_or_settle).await
        });
        Ok(())
    }

    /// Submits each stored voucher of `table` that is ahead of the state, until it has them all.
    pub async fn settle_vouchers(
        &self,
        table: TableId,
        deadline: Instant,
    ) -> Result<(), ClientError> {
        self.flush_tasks().await;
        let (session, buyer) = (&self.session, self.session.identity());
        let mut vouchers = self.collect_stored_vouchers();
        vouchers.retain(|voucher| voucher.table == table);
        let mut queries = vec![StateQuery::Escrows { table, buyer }];
        let channels = vouchers.iter().filter_map(|voucher| voucher.channel);
        queries.extend(channels.map(|channel| StateQuery::Channel {
            table,
            buyer,
            channel,
        }));
        let list_unsettled = |state: &ProvenState<'_>| {
            let escrows = BTreeMap::from_iter(state.list_escrows(table, buyer));
            Vec::from_iter(vouchers.iter().copied().filter(|voucher| {
                let id = voucher.get_escrow_id(buyer);
                escrows.get(&id.cluster).is_some_and(|x| x.balance > 0)
                    && voucher.amount > state.get_settled_totals(id, voucher.channel).amount
            }))
        };
        let submit_unsettled = || async {
            let header = session.choose_recent_header(false, 0);
            let read = session.read_state(header, queries.clone(), list_unsettled);
            let unsettled = read.await?.value;
            submit_settlements(session, &unsettled).await;
            match unsettled.len() {
                0 => Ok(()),
                unsettled_count => Err(ClientError::unavailable(format!(
                    "{unsettled_count} vouchers of table {table} are not settled"
                ))),
            }
        };
        retry_until(deadline, submit_unsettled).await
    }
}
