//! The latest voucher of each of a buyer's channels, in memory and in files.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
};

use serde::{Serialize, de::DeserializeOwned};
use tallyhouse_ledger::{
    ChannelId, EscrowId, MAX_CHANNEL_LIFETIME_MS, MIN_VOUCHER_LIFETIME_MS, PaymentTotals, Record,
    State, StateReader, Voucher,
};
use tallyhouse_primitives::Signed;
use tallyhouse_rpc::{RpcError, state_file::StateFile};

/// A buyer with more unsettled channels sends further vouchers to the validators.
const MAX_CHANNELS: usize = 256;
/// Up to this many, settled vouchers are kept, so that clients notice a copy of their channel.
const MAX_SETTLED_CHANNELS: usize = 4;

#[derive(Default)]
pub(super) struct ChannelVouchers(BTreeMap<Option<ChannelId>, Signed<Voucher>>);

/// Returns the value of each file in `directory`, and removes the damaged files.
pub(super) fn read_state_files<T: Serialize + DeserializeOwned>(
    directory: &Path,
) -> io::Result<Vec<T>> {
    fs::create_dir_all(directory)?;
    let mut values = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        match StateFile::<T>::lock(directory, &entry.file_name().to_string_lossy()) {
            Ok(file) => values.extend(file.value),
            Err(error) => {
                tracing::warn!(%error, "discarded a payment file");
                fs::remove_file(entry.path())?;
            }
        }
    }
    Ok(values)
}

/// Fails unless the ledger settles `voucher` from `now_ms` on for [`MIN_VOUCHER_LIFETIME_MS`].
pub(super) fn check_lifetime(voucher: &Voucher, now_ms: u64) -> Result<(), RpcError> {
    let expected = MIN_VOUCHER_LIFETIME_MS..=MAX_CHANNEL_LIFETIME_MS;
    match (voucher.channel).map(|channel| channel.expires_at_ms.saturating_sub(now_ms)) {
        Some(lifetime_ms) if !expected.contains(&lifetime_ms) => Err(RpcError::invalid(format!(
            "the voucher's channel expires in {lifetime_ms} ms, expected {expected:?}"
        ))),
        _ => Ok(()),
    }
}

/// Returns zero for an expired channel, whose settled totals the state has deleted.
fn compute_unsettled(state: &State, signed: &Signed<Voucher>) -> PaymentTotals {
    let voucher = signed.message;
    if (voucher.channel).is_some_and(|x| x.expires_at_ms <= state.header().timestamp_ms) {
        return PaymentTotals::default();
    }
    let settled = state.get_settled_totals(voucher.get_escrow_id(signed.signer), voucher.channel);
    voucher.totals().saturating_sub(settled)
}

impl ChannelVouchers {
    pub fn get_voucher(&self, channel: Option<ChannelId>) -> Option<&Signed<Voucher>> {
        self.0.get(&channel)
    }

    /// Keeps `signed` and returns true if it is ahead of its channel's latest voucher.
    pub fn insert_voucher(&mut self, signed: &Signed<Voucher>) -> Result<bool, RpcError> {
        let voucher = signed.message;
        let latest = self.0.get(&voucher.channel).map(|x| x.message.totals());
        let paid = latest.unwrap_or_default();
        if voucher.answer_count <= paid.answer_count || voucher.amount < paid.amount {
            return Ok(false);
        }
        if latest.is_none() && self.0.len() >= MAX_CHANNELS {
            return Err(RpcError::overloaded(format!(
                "the buyer has {MAX_CHANNELS} unsettled payment channels already"
            )));
        }
        self.0.insert(voucher.channel, signed.clone());
        Ok(true)
    }

    /// Returns the sum over all channels of the escrow `id`, settled or not.
    pub fn compute_paid_totals(&self, state: &State, id: EscrowId) -> PaymentTotals {
        (self.0.values())
            .map(|signed| compute_unsettled(state, signed))
            .fold(
                state.get_escrow(id).settled_totals(),
                PaymentTotals::saturating_add,
            )
    }

    /// Returns the vouchers that would change `state`, and forgets the others if there are many.
    pub fn list_settlements(&mut self, state: &State, files: &VoucherFiles) -> Vec<Record> {
        let (keeps_settled, mut records) = (self.0.len() <= MAX_SETTLED_CHANNELS, Vec::new());
        self.0.retain(|_, signed| {
            let escrow = state.get_escrow(signed.message.get_escrow_id(signed.signer));
            let unsettled = compute_unsettled(state, signed);
            let has_effect =
                unsettled.answer_count > 0 || unsettled.amount > 0 && escrow.balance > 0;
            if has_effect {
                records.push(Record::Settlement(signed.clone()));
            } else if !keeps_settled {
                files.remove_voucher(signed);
            }
            has_effect || keeps_settled
        });
        records
    }

    pub fn remove_files(&self, files: &VoucherFiles) {
        self.0.values().for_each(|x| files.remove_voucher(x));
    }
}

/// A directory with one file for each channel.
pub(super) struct VoucherFiles(pub PathBuf);

fn get_file_name(signed: &Signed<Voucher>) -> String {
    let Voucher { table, channel, .. } = signed.message;
    let suffix = channel.map_or(String::new(), |channel| format!("-{channel}"));
    format!("{table}-{}{suffix}", signed.signer)
}

impl VoucherFiles {
    pub fn store_voucher(&self, signed: &Signed<Voucher>) {
        let file = StateFile::lock(&self.0, &get_file_name(signed));
        if let Err(error) = file.and_then(|mut file| file.write_value(signed)) {
            tracing::warn!(%error, "a voucher is held in memory only until it is settled");
        }
    }

    /// A file that remains is loaded and removed after the next start.
    fn remove_voucher(&self, signed: &Signed<Voucher>) {
        _ = fs::remove_file(self.0.join(get_file_name(signed)));
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_ledger::{
        AggregateTerms, Grant, Grantee, Operation,
        testing::{TestChain, derive_user_key},
    };
    use tallyhouse_primitives::ClusterId;
    use tallyhouse_schema::{Column, DataType, Role, TableSchema};

    use super::*;

    #[test]
    fn a_voucher_counts_once_before_and_after_its_channel_expires() {
        let (mut chain, [owner, buyer]) = (TestChain::new(4, 1), [0, 1].map(derive_user_key));
        let columns = vec![Column::new("size", DataType::Integer, Role::Measure)];
        let table = chain.create_table(&owner, "calls", TableSchema::new(columns).unwrap());
        let grant = Operation::Grant {
            table,
            grantee: Grantee::Key(buyer.identity()),
            grant: Grant::Aggregate(AggregateTerms {
                policy: Default::default(),
                price: 0,
                query_budget: Some(100),
            }),
        };
        chain.execute_operation(&owner, grant).unwrap();
        let channel = Some(ChannelId {
            expires_at_ms: chain.next_timestamp_ms + 300,
            nonce: [0; 16],
        });
        let voucher = Voucher {
            answer_count: 60,
            ..Voucher::new(table, ClusterId(0), channel)
        };
        let signed = buyer.sign(chain.genesis.network_id(), voucher);
        let (id, mut vouchers) = (
            voucher.get_escrow_id(buyer.identity()),
            ChannelVouchers::default(),
        );
        vouchers.insert_voucher(&signed).unwrap();
        assert_eq!(
            vouchers.compute_paid_totals(&chain.state, id),
            voucher.totals()
        );
        chain.commit_record(Record::Settlement(signed)).unwrap();
        while chain.state.get_settled_totals(id, channel) == voucher.totals() {
            chain.commit_records(&[]);
            assert_eq!(
                vouchers.compute_paid_totals(&chain.state, id),
                voucher.totals()
            );
        }
    }
}
