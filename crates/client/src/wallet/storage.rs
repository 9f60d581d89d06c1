//! Keeping each [`Account`] in the `state_dir`.

use std::fs::{self, File};

use tallyhouse_ledger::{Parameters, TableId, Voucher};
use tallyhouse_primitives::{ClusterId, Digest};
use tallyhouse_rpc::state_file::StateFile;

use super::{
    Wallet,
    account::{Account, Totals},
};
use crate::{ClientError, state_cell::StateCell};

impl Wallet {
    fn hash_directory_path(&self) -> Result<[u8; 3], ClientError> {
        let directory = &self.session.state_directory;
        let path = directory.canonicalize().map_err(|error| {
            ClientError::invalid(format!("cannot resolve {}: {error}", directory.display()))
        })?;
        let digest = Digest::hash_value(
            "tallyhouse/state-path/v1",
            &path.as_os_str().as_encoded_bytes(),
        );
        Ok(std::array::from_fn(|index| digest.0[index]))
    }

    fn build_file_name(&self, table: TableId, cluster: ClusterId, extension: &str) -> String {
        let identity = self.session.identity();
        format!("{identity}-table-{table}-cluster-{cluster}.{extension}")
    }

    /// Opens the file that a process locks, shared, from before it adds to the account's debt until
    /// that is signed. Nobody waits for this lock.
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

    /// Reads the two files in which releases up to 0.2.0 kept an account.
    fn read_account_files(
        &self,
        table: TableId,
        cluster: ClusterId,
    ) -> Result<Account, ClientError> {
        let directory = &self.session.state_directory;
        let [payments, debt] =
            ["payments", "debt"].map(|x| self.build_file_name(table, cluster, x));
        let mut account = Account::default();
        if let Some((voucher, count, day)) =
            StateFile::<(Voucher, u8, u64)>::read_value(directory, &payments)?
        {
            account = Account::from_unpaid_count(count, day);
            account.signed = Totals::new(voucher.answer_count, voucher.amount);
        }
        let debt = StateFile::<[[u8; 8]; 2]>::read_value(directory, &debt)?;
        let [answer_count, amount] = debt.unwrap_or_default().map(u64::from_le_bytes);
        account.debt = Totals::new(answer_count, amount);
        Ok(account)
    }

    pub(super) fn read_account(
        &self,
        table: TableId,
        cluster: ClusterId,
    ) -> Result<Account, ClientError> {
        self.update_account(table, cluster, |_| ())
    }

    /// Applies `update` atomically, and returns the new account. Use [`Self::update_and_pay`] for an
    /// update that can add to the debt.
    ///
    /// Nothing is synced. Lost totals are restored from the coordinator's copy.
    pub fn update_account(
        &self,
        table: TableId,
        cluster: ClusterId,
        update: impl Fn(&mut Account),
    ) -> Result<Account, ClientError> {
        let name = self.build_file_name(table, cluster, "account");
        StateCell::new(&self.session.state_directory, name).update_value(|stored| {
            let mut account = stored.map_or_else(|| self.read_account_files(table, cluster), Ok)?;
            if account.debt != Totals::default()
                && self.open_payer_lock(table, cluster)?.try_lock().is_ok()
            {
                account.recover_debt(self.hash_directory_path()?);
            }
            let escrow = self.get_escrow(table, cluster);
            account.merge_signed(Totals::new(
                escrow.settled_answer_count,
                escrow.settled_amount,
            ));
            account.start_day(Parameters::get_credit_day(self.session.clock().now_ms()));
            let earlier_debt = account.debt;
            update(&mut account);
            if ![earlier_debt, Totals::default()].contains(&account.debt) {
                account.set_debt_directory(self.hash_directory_path()?);
            }
            Ok(*stored.insert(account))
        })
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::{path::Path, sync::Arc};

    use tallyhouse_ledger::testing::{TestChain, build_genesis_config, derive_user_key};
    use tallyhouse_primitives::NodeId;
    use tallyhouse_rpc::Pool;

    use super::*;
    use crate::{Session, charge::Charge};

    const TABLE: TableId = TableId(0);
    const NODE: NodeId = NodeId {
        cluster: ClusterId(0),
        index: 0,
    };

    /// Without a runtime it sends no voucher, like a process that is killed after its answer.
    pub fn open_wallet(directory: &Path) -> Arc<Wallet> {
        let genesis = TestChain::from_config(build_genesis_config(4, 1)).genesis;
        let pool = Pool::new(genesis.clone(), None);
        Arc::new(Wallet::new(Arc::new(Session::new(
            genesis,
            pool,
            derive_user_key(0),
            directory,
        ))))
    }

    fn build_voucher(answer_count: u64) -> Voucher {
        Voucher {
            table: TABLE,
            cluster: NODE.cluster,
            answer_count,
            amount: 5 * answer_count,
        }
    }

    /// Buys an answer in a new process, and returns the voucher that the next process sends.
    fn buy_answer(directory: &Path, coordinator_count: u64) -> Voucher {
        let wallet = open_wallet(directory);
        let voucher = wallet.session.sign(build_voucher(coordinator_count));
        let charge = Charge::new(&wallet, TABLE, NODE, 5, Some(voucher));
        charge.record_verification(false).unwrap();
        charge.pay().unwrap();
        drop((charge, wallet));
        open_wallet(directory)
            .sign_latest_voucher(TABLE, NODE)
            .unwrap()
            .message
    }

    #[test]
    fn a_stored_debt_is_paid_once_whether_or_not_its_voucher_was_sent() {
        let directory = tempfile::tempdir().unwrap();
        assert_eq!(buy_answer(directory.path(), 7), build_voucher(8));
        assert_eq!(buy_answer(directory.path(), 7), build_voucher(9));
        // A backup has the debt of answer 10, and the coordinator the voucher of 20.
        let wallet = open_wallet(directory.path());
        wallet
            .update_and_pay(TABLE, NODE, |x| x.pay_answer(5, 32))
            .unwrap();
        drop(wallet);
        assert_eq!(buy_answer(directory.path(), 20), build_voucher(21));
    }

    /// Copies the directory of a wallet that has an unsigned debt, and returns that wallet.
    fn copy_pending_debt(original: &Path, copy: &Path) -> Arc<Wallet> {
        let wallet = open_wallet(original);
        (wallet.update_and_pay(TABLE, NODE, |x| x.pay_answer(5, 32))).unwrap();
        let status = std::process::Command::new("cp")
            .arg("-a")
            .args([original, copy])
            .status();
        assert!(status.unwrap().success());
        wallet
    }

    #[test]
    fn a_copy_of_the_state_directory_leaves_a_debt_to_the_original() {
        let directory = tempfile::tempdir().unwrap();
        let [original, copy] = ["original", "copy"].map(|name| directory.path().join(name));
        let wallet = copy_pending_debt(&original, &copy);
        assert_eq!(buy_answer(&copy, 0), build_voucher(1));
        assert_eq!(
            wallet.read_account(TABLE, NODE.cluster).unwrap().debt,
            Totals::new(1, 5)
        );
    }

    /// Restores a backup with the debt of a killed process from the directory `state` to `name`.
    fn check_restored_debt(name: &str) {
        let directory = tempfile::tempdir().unwrap();
        let [original, backup, restored] =
            ["state", "backup", name].map(|x| directory.path().join(x));
        drop(copy_pending_debt(&original, &backup));
        fs::remove_dir_all(original).unwrap();
        fs::rename(backup, &restored).unwrap();
        assert_eq!(
            buy_answer(&restored, 0),
            build_voucher(2),
            "the debt was dropped"
        );
    }

    #[test]
    fn a_restored_state_directory_pays_its_debt() {
        check_restored_debt("state");
    }

    /// An open bug: journal/bug-copied-state-pays-twice.md.
    #[test]
    #[should_panic(expected = "the debt was dropped")]
    fn a_state_directory_that_is_restored_to_another_path_pays_its_debt() {
        check_restored_debt("other");
    }

    #[test]
    fn the_totals_and_debt_of_an_earlier_release_are_kept() {
        let directory = tempfile::tempdir().unwrap();
        let wallet = open_wallet(directory.path());
        let state_directory = &wallet.session.state_directory;
        let [payments, debt] =
            ["payments", "debt"].map(|x| wallet.build_file_name(TABLE, NODE.cluster, x));
        StateFile::lock(state_directory, &payments)
            .unwrap()
            .write_value(&(build_voucher(3), 0u8, 0u64))
            .unwrap();
        StateFile::lock(state_directory, &debt)
            .unwrap()
            .write_value(&[2, 10].map(u64::to_le_bytes))
            .unwrap();
        assert_eq!(buy_answer(directory.path(), 0), build_voucher(6));
    }
}
