//! The state transition function.

mod append;
mod automatic_views;
mod catalog;
mod checkpoints;
mod closing;
mod columns;
mod expiry;
mod finished_loads;
mod generations;
mod isolated_rows;
mod liveness;
mod load_records;
mod membership;
mod metadata_recount;
mod metadata_size;
mod mutations;
mod noise;
mod noise_migration;
mod numbering;
mod ownership;
mod payments;
mod placement;
mod proposals;
mod rebalancing;
mod record_pruning;
mod repair;
mod reservation;
mod retention;
mod rewrites;
mod runs;
mod selection;
mod session_cleanup;
mod source_marks;
pub(crate) mod state_memory;
mod statement_order;
mod table_recovery;
mod transaction;
mod upgrade;
mod value_reservations;
mod views;
mod write_fences;

use std::sync::Arc;

use tallyhouse_primitives::{LedgerRules, codec};

use self::{
    selection::{BlockCapacity, sort_records},
    state_memory::MemoryUsage,
};
use crate::{
    State,
    state::{
        content::TableContent,
        entry::{Contributions, Entry, NetworkTotals, ReservationCounts, TableHeads},
    },
};
use tallyhouse_ledger_types::{
    Block, BlockContext, BlockError, Genesis, Header, MAX_BLOCK_RECORDS, Membership, Record,
    Rejection, Reservation, StateReader, TableId, ValidatorUpdate,
};

/// The limit on the expired entries that one block deletes.
const MAX_DELETIONS_PER_BLOCK: usize = 4 * MAX_BLOCK_RECORDS;
/// The limit on the dropped tables that one block deletes for their age, or one operation for memory.
const MAX_TABLE_DELETIONS: usize = 64;

/// A new block with the state after it.
#[derive(Debug, Clone)]
pub struct Proposal {
    pub block: Block,
    pub state: State,
    /// The index among the offered records, and the rejection, of each that did not apply.
    /// Records that did not fit in the block are not listed.
    pub rejected: Vec<(usize, Rejection)>,
}

/// A block in progress. Cloning takes constant time, which is how a failed record is undone.
#[derive(Clone)]
struct Executor {
    genesis: Arc<Genesis>,
    /// Keeps the parent's header, and the table heads of the parent, until `finish_block`.
    state: State,
    /// The block's format. Blocks of earlier formats are replayed from disk, by their own rules.
    version: u16,
    height: u64,
    timestamp_ms: u64,
    changed_tables: imbl::OrdSet<TableId>,
    memory: MemoryUsage,
    deleted_session_count: usize,
    /// The membership before the block, if a member or a parameter has changed since.
    previous_membership: Option<Arc<Membership>>,
}

impl State {
    /// Builds the next block from those of `records` that apply and fit. Append certificates go
    /// first, by row, so a lane's pipelined chunks may be offered in any order. A transaction that
    /// fails does apply: its failure is its outcome.
    ///
    /// # Soundness
    ///
    /// Every record must have passed [`Self::check_record`] on a state with the same membership.
    pub fn propose_block<'a>(
        &self,
        context: BlockContext,
        records: impl IntoIterator<Item = &'a Record>,
    ) -> Result<Proposal, BlockError> {
        let mut executor =
            Executor::start_block(self, self.choose_next_version(), context.timestamp_ms)?;
        let mut offered = Vec::from_iter(records.into_iter().enumerate());
        sort_records(&mut offered);
        let (mut records, mut rejected) = (Vec::new(), Vec::new());
        let (mut capacity, mut append_capacity) =
            (BlockCapacity::FULL, self.compute_append_capacity(&offered));
        for (index, record) in offered {
            let remaining_for_appends = match record {
                Record::Append(_) => append_capacity.subtract_record(record, self.membership()),
                _ => Some(append_capacity),
            };
            let remaining = capacity.subtract_record(record, self.membership());
            let Some(remaining) = remaining.zip(remaining_for_appends) else {
                continue;
            };
            match executor.apply_record(record) {
                Ok(()) => {
                    (capacity, append_capacity) = remaining;
                    records.push(record.clone());
                }
                Err(rejection) => rejected.push((index, rejection)),
            }
        }
        let state = executor.finish_block(context.view, &records);
        let block = Block {
            header: state.header,
            records,
        };
        Ok(Proposal {
            block,
            state,
            rejected,
        })
    }

    /// Returns the state after `block`, if its header is exactly what executing its records on this
    /// state gives. A record that does not apply is skipped.
    ///
    /// # Soundness
    ///
    /// No signature is verified. Either the block is final, or the caller runs
    /// [`Block::check_records`] and checks `view` and `timestamp_ms` against consensus and its clock.
    pub fn apply_block(&self, block: &Block) -> Result<State, BlockError> {
        let version = self.resolve_next_version(block.header.version);
        let mut executor = Executor::start_block(self, version, block.header.timestamp_ms)?;
        for record in &block.records {
            _ = executor.apply_record(record);
        }
        let state = executor.finish_block(block.header.view, &block.records);
        if state.header != block.header {
            return Err(BlockError::WrongHeader {
                expected: Box::new(state.header),
                actual: Box::new(block.header),
            });
        }
        Ok(state)
    }

    /// Returns whether `record` would apply as the first of the next block. Mempools use this to
    /// refuse and evict records; see [`Rejection::is_retryable`].
    pub fn simulate_record(&self, record: &Record) -> Result<(), Rejection> {
        let timestamp_ms = self.header.timestamp_ms.saturating_add(1);
        let mut executor = Executor::new(self, self.choose_next_version(), timestamp_ms);
        match record {
            // A transaction applies even if its operations fail, so they need not run.
            Record::Transaction(signed) => {
                executor.check_record_format(record)?;
                executor.admit_transaction(signed).map(drop)
            }
            _ => executor.apply_record(record),
        }
    }
}

impl Executor {
    fn new(parent: &State, version: u16, timestamp_ms: u64) -> Self {
        Self {
            genesis: parent.genesis.clone(),
            state: parent.clone(),
            version,
            height: parent.header.height + 1,
            timestamp_ms,
            changed_tables: imbl::OrdSet::new(),
            memory: MemoryUsage::new(parent),
            deleted_session_count: 0,
            previous_membership: None,
        }
    }

    fn get_rules(&self) -> LedgerRules {
        LedgerRules::new(self.version)
    }

    fn start_block(parent: &State, version: u16, timestamp_ms: u64) -> Result<Self, BlockError> {
        if timestamp_ms <= parent.header.timestamp_ms {
            return Err(BlockError::TimestampNotIncreasing {
                parent: parent.header.timestamp_ms,
                actual: timestamp_ms,
            });
        }
        let mut executor = Self::new(parent, version, timestamp_ms);
        if version > parent.genesis.supported_version() {
            let height = executor.height;
            return Err(BlockError::UnsupportedVersion { version, height });
        }
        if version > parent.header.version {
            executor.migrate_state();
        }
        executor.delete_expired_entries();
        let rules = executor.get_rules();
        if rules.has_heartbeats {
            executor.update_liveness();
        }
        if rules.has_work_limits {
            executor.continue_session_cleanups();
        }
        if rules.has_memory_limits {
            executor.continue_metadata_recounts();
        }
        Ok(executor)
    }

    fn delete_expired_entries(&mut self) {
        let mut table_count = 0;
        for _ in 0..MAX_DELETIONS_PER_BLOCK {
            let state = &mut self.state;
            let next = state
                .deletions
                .get_min()
                .filter(|(time_ms, _)| *time_ms <= self.timestamp_ms);
            let Some(&(_, path)) = next else { break };
            state.deletions.remove_min();
            match state.entries.get(&path).map(|leaf| &leaf.entry) {
                Some(&Entry::Sessions(table, (writer, _), _)) => {
                    state
                        .update::<Contributions>(table, writer, |writer| writer.session_count -= 1);
                }
                Some(&Entry::Reservations(table, key, ref reservation))
                    if let Some(check) = reservation.completion_check =>
                {
                    let reservation = reservation.clone();
                    self.check_load_completion(table, key, reservation, check);
                    continue;
                }
                Some(&Entry::Reservations(table, _, Reservation { grantee, .. })) => {
                    state.update::<ReservationCounts>(table, grantee, |count| *count -= 1);
                }
                Some(&Entry::RecoverableTables(_, table, _)) => {
                    _ = self.delete_table(table);
                    table_count += 1;
                    if table_count == MAX_TABLE_DELETIONS {
                        break;
                    }
                    continue;
                }
                Some(&Entry::RewriteDeadlines((), table, deadline)) => {
                    state.entries.remove(&path);
                    self.request_pass(table, deadline.scope);
                    continue;
                }
                Some(Entry::Outcomes(..) | Entry::StatementFences(..)) => {
                    state.update::<NetworkTotals>((), (), |totals| totals.outcome_count -= 1)
                }
                _ => {}
            }
            state.entries.remove(&path);
        }
    }

    /// Runs `change`, and undoes it if it fails.
    fn run_atomically(
        &mut self,
        change: impl FnOnce(&mut Self) -> Result<(), Rejection>,
    ) -> Result<(), Rejection> {
        let checkpoint = self.clone();
        change(self).inspect_err(|_| *self = checkpoint)
    }

    fn check_record_format(&self, record: &Record) -> Result<(), Rejection> {
        let (required, current) = (codec::find_format_version(record), self.version);
        if required > current {
            return Err(Rejection::UnsupportedFormat { required, current });
        }
        Ok(())
    }

    fn apply_record(&mut self, record: &Record) -> Result<(), Rejection> {
        self.check_record_format(record)?;
        self.run_atomically(|executor| match record {
            Record::Transaction(signed) => executor.apply_transaction(signed),
            Record::Append(certificate) => executor.apply_chunk(certificate),
            Record::Complaint(signed) => executor.apply_complaint(signed.node, &signed.message),
            Record::HolderAttestation(signed) => {
                executor.apply_attestation(signed.node, &signed.message)
            }
            Record::LossReport(signed) => executor.apply_loss_report(signed.node, &signed.message),
            Record::ViewBackfill(certificate) => executor.apply_view_backfill(certificate),
            Record::ViewSelection(certificate) => executor.apply_view_selection(certificate),
            Record::GenerationChange(certificate) => executor.apply_generation_change(certificate),
            Record::Rewrite(certificate) => executor.apply_rewrite(certificate),
            Record::Settlement(signed) => executor.settle_voucher(signed.signer, &signed.message),
            Record::NoiseAttestation(signed) => {
                executor.apply_noise_attestation(signed.node, &signed.message)
            }
            Record::VersionReport(signed) => {
                executor.apply_version_report(signed.node, signed.message)
            }
        })
    }

    /// Returns a table's content for a change, which gives the table a new version.
    fn edit_content(&mut self, table: TableId) -> Result<&mut TableContent, Rejection> {
        self.changed_tables.insert(table);
        self.state
            .tables
            .get_mut(&table)
            .ok_or(Rejection::UnknownTable(table))
    }

    fn check_expiry_height(&self, expires_at_height: u64) -> Result<(), Rejection> {
        if expires_at_height < self.height {
            return Err(Rejection::ExpiredAtHeight {
                expires_at_height,
                height: self.height,
            });
        }
        Ok(())
    }

    fn finish_block(mut self, view: u64, records: &[Record]) -> State {
        if self.get_rules().has_retention {
            self.continue_expiries();
        }
        self.continue_rewrites();
        self.continue_numberings();
        self.continue_rebalancing();
        let (rules, mut state) = (self.get_rules(), self.state);
        for table in self.changed_tables {
            if let (Ok(content), Some(head)) =
                (state.get_content(table), state.get_table_head(table))
            {
                let mut next = content.build_head(
                    table,
                    self.version,
                    head.version + 1,
                    head.compute_digest(),
                );
                if rules.has_isolated_row_counts {
                    next.isolated_row_count =
                        isolated_rows::count_isolated_rows(&state, head, &next);
                }
                state.put::<TableHeads>((), table, next);
            }
        }
        let parent = state.header;
        let interval_ms = self.genesis.parameters().release_interval_ms;
        // The genesis header has no finalization, so the first block is a release point too.
        let is_release_point = parent.height == 0
            || self.version != parent.version
            || self.timestamp_ms / interval_ms > parent.timestamp_ms / interval_ms;
        let (membership_version, validator_update) = match self.previous_membership {
            Some(previous) => (
                state.membership().version,
                ValidatorUpdate::compute(
                    &previous.list_validators(),
                    &state.membership().list_validators(),
                ),
            ),
            None => (parent.membership_version, None),
        };
        state.header = Header {
            version: self.version,
            height: self.height,
            parent: parent.compute_digest(),
            epoch: parent.get_next_epoch(),
            membership_version,
            validator_update: validator_update.map(|update| update.compute_digest()),
            view,
            parent_view: parent.view,
            timestamp_ms: self.timestamp_ms,
            release_height: if is_release_point {
                self.height
            } else {
                parent.release_height
            },
            records_digest: Block::compute_records_digest(records),
            state_root: state.compute_root(),
        };
        state
    }
}
