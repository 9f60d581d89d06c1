//! The payment channel of one key in one state directory.
//!
//! Only the processes that lock the same files may extend the same totals. So a copy of the
//! directory gets another channel, and so does a reboot, which may have lost unsynced totals.

use std::{fs, os::unix::fs::MetadataExt, sync::LazyLock, time::Duration};

use futures::future::join_all;
use tallyhouse_ledger::{
    ChannelId, MAX_CHANNEL_LIFETIME_MS, MIN_VOUCHER_LIFETIME_MS, Record, Voucher,
};
use tallyhouse_primitives::Digest;
use tallyhouse_rpc::{messages::chain::SubmitRecord, state_file::StateFile};

use super::{Payments, Wallet};
use crate::{ClientError, Session};

/// How long a channel takes new answers.
const CHANNEL_USE_MS: u64 = 86_400_000;
/// How long it can be settled after that.
const SETTLEMENT_PERIOD_MS: u64 = 2 * MIN_VOUCHER_LIFETIME_MS;

/// Empty on systems other than Linux.
static BOOT_ID: LazyLock<String> =
    LazyLock::new(|| fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default());

/// The expiry time and a random seed, in an encoding of constant length.
type StoredChannel = ([u8; 8], [u8; 16]);

/// A refusal is ignored: it usually means that the operator settled the voucher first.
pub(super) async fn submit_settlements(session: &Session, vouchers: &[Voucher]) {
    let submit = async |voucher: Voucher| {
        let request = SubmitRecord(Record::Settlement(session.sign(voucher)));
        _ = session.submit_record(&request).await;
    };
    join_all(vouchers.iter().copied().map(submit)).await;
}

impl Wallet {
    /// Returns the current channel, which is a new one if the last was `abandoned` or is a day old.
    pub(super) fn open_channel(
        &self,
        abandoned: Option<ChannelId>,
    ) -> Result<ChannelId, ClientError> {
        let (mut cached, now_ms) = (self.channel.lock(), self.session.clock().now_ms());
        let is_usable = |channel: &ChannelId| {
            let lifetime_ms = channel.expires_at_ms.saturating_sub(now_ms);
            Some(*channel) != abandoned
                && (SETTLEMENT_PERIOD_MS..SETTLEMENT_PERIOD_MS + 2 * CHANNEL_USE_MS)
                    .contains(&lifetime_ms)
        };
        if let Some(channel) = cached.filter(is_usable) {
            return Ok(channel);
        }
        let directory = &self.session.state_directory;
        let name = format!("{}-{}.channel", self.session.identity(), BOOT_ID.trim());
        let mut file = StateFile::<StoredChannel>::lock(directory, &name)?;
        let metadata = fs::metadata(directory.join(&name)).ok();
        let file_id = metadata.map(|x| (x.dev(), x.ino(), x.created().ok()));
        let derive_channel = |(expires_at_ms, seed): StoredChannel| {
            let digest = Digest::hash_value("tallyhouse/payment-channel/v1", &(seed, file_id));
            ChannelId {
                expires_at_ms: u64::from_le_bytes(expires_at_ms),
                nonce: std::array::from_fn(|index| digest.0[index]),
            }
        };
        if let Some(channel) = file.value.map(derive_channel).filter(is_usable) {
            return Ok(*cached.insert(channel));
        }
        let expires_at_ms = now_ms + CHANNEL_USE_MS + SETTLEMENT_PERIOD_MS;
        let stored = (expires_at_ms.to_le_bytes(), rand::random());
        file.write_value(&stored)?;
        // No query carries the last vouchers of the earlier channels any more.
        let (session, vouchers) = (self.session.clone(), self.collect_stored_vouchers());
        self.spawn_task(async move {
            submit_settlements(&session, &vouchers).await;
            Ok(())
        });
        Ok(*cached.insert(derive_channel(stored)))
    }

    /// Returns this key's last voucher for each channel and escrow, and removes expired files.
    pub(super) fn collect_stored_vouchers(&self) -> Vec<Voucher> {
        let (directory, now_ms) = (&self.session.state_directory, self.session.clock().now_ms());
        let prefix = self.session.identity().to_string();
        let read_voucher = |entry: fs::DirEntry| {
            let name = (entry.file_name().into_string().ok()).filter(|x| x.starts_with(&prefix))?;
            let age = entry.metadata().ok()?.modified().ok()?.elapsed();
            let is_expired = age.is_ok_and(|x| x > Duration::from_millis(MAX_CHANNEL_LIFETIME_MS));
            match name.rsplit_once('.')?.1 {
                "channel" | "voucher" if is_expired => fs::remove_file(entry.path()).ok().and(None),
                "voucher" => StateFile::<Voucher>::lock(directory, &name).ok()?.value,
                "payments" => {
                    let file = StateFile::<Payments>::lock(directory, &name).ok()?;
                    Some(file.value?.format_1_voucher)
                }
                _ => None,
            }
        };
        let entries = fs::read_dir(directory).into_iter().flatten().flatten();
        Vec::from_iter(entries.filter_map(read_voucher).filter(|voucher| {
            voucher.answer_count > 0 && voucher.channel.is_none_or(|x| x.expires_at_ms > now_ms)
        }))
    }
}
