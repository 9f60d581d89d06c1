//! Transaction blocks. A write is final when it returns, so undoing one is an error.

use pgwire::{error::ErrorInfo, messages::response::TransactionStatus};
use tallyhouse_client::ClientError;

use crate::{
    error::build_error,
    settings::{READ_ONLY, Settings},
};

const MAX_SAVEPOINTS: usize = 10_000;

/// A connection's settings and its current transaction. Outside a block, that is the implicit
/// transaction of one pipeline or script.
pub(crate) struct Transaction {
    status: TransactionStatus,
    start: Snapshot,
    savepoints: Vec<Savepoint>,
    /// IDs increase from 1, and are not reused after a release.
    latest_savepoint_id: u64,
    /// Whether the transaction is that of a script or pipeline with several statements.
    is_implicit_block: bool,
    current: Snapshot,
    /// The error that failed the block. Drivers raise that of their `ROLLBACK` in its place.
    failure: Option<String>,
}

struct Savepoint {
    id: u64,
    name: String,
    snapshot: Snapshot,
}

#[derive(Clone)]
struct Snapshot {
    settings: Settings,
    /// The settings after a commit, which lack those of `SET LOCAL`.
    session_settings: Settings,
    /// The connection's statements that have written, or may have.
    write_count: u64,
}

impl Transaction {
    pub fn new(settings: Settings) -> Self {
        let current = Snapshot {
            session_settings: settings.clone(),
            settings,
            write_count: 0,
        };
        Self {
            status: TransactionStatus::Idle,
            start: current.clone(),
            savepoints: Vec::new(),
            latest_savepoint_id: 0,
            is_implicit_block: false,
            current,
            failure: None,
        }
    }

    pub fn get_status(&self) -> TransactionStatus {
        self.status
    }

    pub fn get_latest_savepoint_id(&self) -> u64 {
        self.latest_savepoint_id
    }

    pub fn begin_implicit_block(&mut self) {
        self.is_implicit_block = true;
    }

    /// Returns whether an explicit or implicit block is open.
    pub fn is_in_block(&self) -> bool {
        self.is_implicit_block || self.status != TransactionStatus::Idle
    }

    /// Resets all settings, and commits.
    pub fn discard_settings(&mut self) -> Result<(), ClientError> {
        if self.is_in_block() {
            let message = "DISCARD ALL cannot run inside a transaction block, script or pipeline";
            return Err(build_error("25001", message));
        }
        self.set_value("all", None, false)?;
        self.start_next_transaction();
        Ok(())
    }

    pub fn get_settings(&self) -> &Settings {
        &self.current.settings
    }

    pub fn set_value(
        &mut self,
        name: &str,
        value: Option<&str>,
        is_local: bool,
    ) -> Result<(), ClientError> {
        self.current.settings.set_value(name, value)?;
        if is_local || name.eq_ignore_ascii_case(READ_ONLY) {
            return Ok(());
        }
        self.current.session_settings.set_value(name, value)
    }

    pub fn check_writable(&self) -> Result<(), ClientError> {
        if self.current.settings.is_read_only() {
            let message = "cannot write in a read-only transaction";
            return Err(ClientError::invalid(message).with_sqlstate("25006"));
        }
        Ok(())
    }

    pub fn record_writes(&mut self, statement_count: u64) {
        self.current.write_count += statement_count;
    }

    /// Fails a block. Outside one, it restores the settings.
    pub fn record_error(&mut self, error: &ErrorInfo) {
        match self.status {
            TransactionStatus::Idle => *self = Self::new(self.start.session_settings.clone()),
            TransactionStatus::Transaction => {
                self.failure = Some(format!("{}: {}", error.code, error.message))
            }
            TransactionStatus::Error => {}
        }
        self.status = self.status.to_error_state();
    }

    pub fn begin_block(&mut self, is_read_only: Option<bool>) -> Result<(), ClientError> {
        self.status = self.status.to_in_transaction_state();
        let is_read_only = is_read_only.unwrap_or(self.current.settings.is_read_only());
        self.set_value(READ_ONLY, Some(&is_read_only.to_string()), true)
    }

    /// Returns the command tag. As in PostgreSQL, a failed transaction is rolled back.
    pub fn commit_block(&mut self) -> Result<&'static str, ClientError> {
        if self.status == TransactionStatus::Error {
            return self.roll_back_block().map(|()| "ROLLBACK");
        }
        self.start_next_transaction();
        Ok("COMMIT")
    }

    /// Ends the transaction, also if that is an error because it has written.
    pub fn roll_back_block(&mut self) -> Result<(), ClientError> {
        let result =
            self.restore_snapshot(self.start.clone(), "of the transaction, which has ended");
        self.start_next_transaction();
        result
    }

    /// Does nothing inside a block.
    pub fn end_implicit_transaction(&mut self) {
        if self.status == TransactionStatus::Idle {
            self.start_next_transaction();
        }
    }

    fn check_explicit_block(&self) -> Result<(), ClientError> {
        match self.status {
            TransactionStatus::Idle => Err(build_error(
                "25P01",
                "a savepoint needs a transaction block",
            )),
            TransactionStatus::Transaction | TransactionStatus::Error => Ok(()),
        }
    }

    pub fn create_savepoint(&mut self, name: &str) -> Result<(), ClientError> {
        self.check_explicit_block()?;
        // Some drivers set one for each statement and release none.
        if self.savepoints.len() == MAX_SAVEPOINTS {
            self.savepoints.remove(0);
        }
        self.latest_savepoint_id += 1;
        self.savepoints.push(Savepoint {
            id: self.latest_savepoint_id,
            name: name.to_owned(),
            snapshot: self.current.clone(),
        });
        Ok(())
    }

    pub fn release_savepoint(&mut self, name: &str) -> Result<(), ClientError> {
        self.savepoints.truncate(self.find_savepoint(name)?);
        Ok(())
    }

    /// Returns the savepoint's ID.
    pub fn roll_back_to_savepoint(&mut self, name: &str) -> Result<u64, ClientError> {
        let index = self.find_savepoint(name)?;
        self.savepoints.truncate(index + 1);
        let snapshot = self.savepoints[index].snapshot.clone();
        self.restore_snapshot(snapshot, &format!("after the savepoint {name:?}"))?;
        (self.status, self.failure) = (TransactionStatus::Transaction, None);
        Ok(self.savepoints[index].id)
    }

    fn find_savepoint(&self, name: &str) -> Result<usize, ClientError> {
        self.check_explicit_block()?;
        let index = self.savepoints.iter().rposition(|entry| entry.name == name);
        index.ok_or_else(|| {
            ClientError::invalid(format!("savepoint {name:?} does not exist"))
                .with_sqlstate("3B001")
        })
    }

    /// Restores the settings, and fails if there were writes since `snapshot`. `scope` describes them.
    fn restore_snapshot(&mut self, snapshot: Snapshot, scope: &str) -> Result<(), ClientError> {
        self.current.settings = snapshot.settings;
        self.current.session_settings = snapshot.session_settings;
        let writes = match self.current.write_count - snapshot.write_count {
            0 => return Ok(()),
            1 => "1 write".to_owned(),
            count => format!("{count} writes"),
        };
        let mut message = format!(
            "cannot roll back {writes} {scope}: a write that succeeded stays saved, and an unconfirmed one may still be saved"
        );
        if let Some(failure) = &self.failure {
            message += &format!(". The transaction had failed with {failure}");
        }
        Err(ClientError::invalid(message).with_sqlstate("0A000"))
    }

    fn start_next_transaction(&mut self) {
        *self = Self::new(self.current.session_settings.clone());
    }
}
