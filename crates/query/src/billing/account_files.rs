//! Loading the buyers' accounts. A file that fails to open or read may have an unsettled voucher.

use std::{fs, io, path::Path, time::UNIX_EPOCH};

use tallyhouse_ledger::{EscrowId, Parameters};
use tallyhouse_rpc::state_file::{StateFile, StateFileError};

use super::{Billing, BuyerState, get_file_name};

fn is_renamed(name: &str) -> bool {
    Path::new(name).extension().is_some()
}

fn read_modification_day(path: &Path) -> Option<u64> {
    let time = fs::metadata(path).and_then(|x| x.modified()).ok()?;
    let time_ms = time.duration_since(UNIX_EPOCH).ok()?.as_millis();
    Some(Parameters::get_credit_day(time_ms.try_into().ok()?))
}

fn read_account_file(
    directory: &Path,
    name: &str,
    today: u64,
) -> Result<Option<(EscrowId, BuyerState)>, StateFileError> {
    let mut stored = StateFile::<(EscrowId, BuyerState)>::read_value(directory, name)?;
    if let Some((_, buyer)) = &mut stored {
        // A file from before format 5 lacks the window's day, but each delivery has modified it.
        let window = buyer.window.unwrap_or_else(|| {
            let day = read_modification_day(&directory.join(name)).unwrap_or(today);
            buyer.account.encode_window(day.min(today))
        });
        buyer.account.restore_window(window);
    }
    Ok(stored)
}

impl Billing {
    pub(super) fn list_account_files(&self) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(&self.directory)?;
        (entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))).collect()
    }

    /// Loads the files `names`, and returns the names of those to try again.
    pub(super) fn load_accounts(&self, mut names: Vec<String>) -> Vec<String> {
        // A renamed file is older than the account's own, which it must not overwrite.
        names.sort_by_key(|name| is_renamed(name));
        names.retain_mut(|name| {
            let path = self.directory.join(&name);
            match read_account_file(&self.directory, name, self.get_today()) {
                Ok(Some((id, buyer))) if *name == get_file_name(id) => {
                    self.merge_account(id, buyer);
                    return false;
                }
                Ok(Some((id, buyer))) => {
                    if self.store_buyer(id, &self.merge_account(id, buyer)).is_err() {
                        return true;
                    }
                }
                Ok(None) => {}
                Err(error) if error.is_damaged => {
                    tracing::warn!(%error, "discarded the account of a buyer")
                }
                Err(error) => {
                    if !is_renamed(name) {
                        tracing::warn!(%error, "keeping the account of a buyer until it is readable");
                        // Under its own name, it would block the buyer's further answers.
                        let new_name = format!("{name}.{:x}", rand::random::<u64>());
                        if fs::rename(path, self.directory.join(&new_name)).is_ok() {
                            *name = new_name;
                        }
                    }
                    return true;
                }
            }
            _ = fs::remove_file(path);
            false
        });
        names
    }

    /// Adds `stored`, or only its voucher if the buyer has had an account since. Returns the result.
    fn merge_account(&self, id: EscrowId, stored: BuyerState) -> BuyerState {
        let get_totals = |x: &BuyerState| {
            (x.voucher.as_ref()).map(|x| (x.message.answer_count, x.message.amount))
        };
        let mut buyers = self.buyers.lock();
        let buyer = buyers.entry(id).or_insert_with(|| stored.clone());
        if get_totals(&stored) > get_totals(buyer) {
            buyer.voucher = stored.voucher;
        }
        buyer.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tallyhouse_ledger::{TableId, testing::derive_user_key};
    use tallyhouse_primitives::ClusterId;

    use super::*;

    #[test]
    fn a_file_without_a_window_fills_it_only_on_the_day_of_its_modification() {
        let id = EscrowId {
            table: TableId(0),
            buyer: derive_user_key(0).identity(),
            cluster: ClusterId(0),
        };
        for (window_day, modification_day, expected_count) in [
            (None, 7, 0),
            (None, 8, 1),
            (None, 99, 1),
            (Some(8), 7, 1),
            (Some(7), 8, 0),
        ] {
            let (directory, mut buyer) = (tempfile::tempdir().unwrap(), BuyerState::default());
            buyer.account.record_delivery(5, 7, true);
            buyer.window = window_day.map(|day| buyer.account.encode_window(day));
            (StateFile::lock(directory.path(), "account").unwrap())
                .write_value(&(id, buyer))
                .unwrap();
            let file = fs::File::open(directory.path().join("account")).unwrap();
            (file.set_modified(UNIX_EPOCH + Duration::from_hours(24 * modification_day))).unwrap();
            let stored = read_account_file(directory.path(), "account", 8).unwrap();
            let mut account = stored.unwrap().1.account;
            for (today, expected_count) in [(8, expected_count), (9, 0)] {
                account.expire_unpaid(today);
                let counts = (account.count_window_answers(), account.unpaid_count);
                assert_eq!(
                    counts,
                    (expected_count, 1),
                    "{window_day:?}, {modification_day}"
                );
            }
        }
    }
}
