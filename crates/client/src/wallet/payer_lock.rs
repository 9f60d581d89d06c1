//! What a process holds from before it prepares a payment or adds to the debt, until that is signed.

use std::{
    collections::HashMap,
    fs::{self, File},
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tallyhouse_ledger::TableId;
use tallyhouse_primitives::ClusterId;

use super::{Wallet, account::Account};
use crate::ClientError;

/// An account as this process last read or wrote it.
pub(super) type AccountBackup = Mutex<Option<Account>>;

/// Each backup lives as long as any [`PayerLock`] of its account.
pub(super) type AccountBackups = HashMap<(TableId, ClusterId), Weak<AccountBackup>>;

pub(super) struct PayerLock {
    /// Its shared lock keeps other processes from recovering the payment. Nobody waits for it.
    _file: File,
    /// Keeps the payment if the `state_dir` is deleted.
    _backup: Arc<AccountBackup>,
}

impl Wallet {
    pub(super) fn open_payer_lock(
        &self,
        table: TableId,
        cluster: ClusterId,
    ) -> Result<File, ClientError> {
        let directory = &self.session.state_directory;
        let path = directory.join(self.build_file_name(table, cluster, "payers"));
        let file = fs::create_dir_all(directory).and_then(|()| {
            File::options()
                .append(true)
                .read(true)
                .create(true)
                .open(&path)
        });
        file.map_err(|error| {
            ClientError::invalid(format!("cannot open {}: {error}", path.display()))
        })
    }

    pub(super) fn acquire_payer_lock(
        &self,
        table: TableId,
        cluster: ClusterId,
    ) -> Result<PayerLock, ClientError> {
        let file = self.open_payer_lock(table, cluster)?;
        // This fails only while another process recovers payments. This one is then recovered too.
        _ = file.try_lock_shared();
        Ok(PayerLock {
            _file: file,
            _backup: self.get_backup(table, cluster),
        })
    }

    /// Returns the backup of an account, which is empty unless this process is paying from it.
    pub(super) fn get_backup(&self, table: TableId, cluster: ClusterId) -> Arc<AccountBackup> {
        let mut backups = self.backups.lock();
        let entry = backups.entry((table, cluster)).or_default();
        let backup = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&backup);
        backup
    }
}
