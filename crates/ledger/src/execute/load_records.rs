//! The records of loaded files and feeds. See `journal/load-records.md`.

use std::{collections::BTreeMap, sync::Arc};

use tallyhouse_primitives::{Identity, LedgerRules, Level};

use super::Executor;
use crate::state::entry::{
    Contributions, DictionaryUsages, FinishedLoads, LoadPages, Reservations, Sessions, TableUsages,
    UnrecordedWriters,
};
use tallyhouse_ledger_types::{
    LoadPage, LoadRecord, LoadTag, LoadUpdate, MAX_LOAD_DETAILS_BYTES, MAX_LOAD_LINKS, Privilege,
    Rejection, RowOrigin, SessionId, StateReader, TableId, UnrecordedLoads, internal::check_limit,
};

/// The memory of a record without its details, and of a link, in half-full nodes of their maps.
const RECORD_BYTES: u64 = 160;
const LINK_BYTES: u64 = 64;
/// The records that each saved row allows, so that writers without rows cannot fill the state.
const MAX_BYTES_PER_ROW: u64 = 1_024;

impl Executor {
    pub(super) fn record_load(
        &mut self,
        writer: Identity,
        update: &LoadUpdate,
    ) -> Result<(), Rejection> {
        let (table, tag) = (update.table, update.tag);
        (self.state).check_privilege(table, writer, Privilege::Insert)?;
        let link_count = update.claims.len() + update.links.len();
        check_limit("the load's links", link_count, MAX_LOAD_LINKS)?;
        let details_bytes = update.details.len();
        check_limit("the load's bytes", details_bytes, MAX_LOAD_DETAILS_BYTES)?;
        let (mut added_bytes, timestamp_ms) = (0, self.timestamp_ms);
        self.edit_load_page(table, writer, tag, |page| {
            let record = page.records.entry(tag).or_insert_with(|| {
                added_bytes += RECORD_BYTES + details_bytes as u64;
                LoadRecord {
                    started_at_ms: timestamp_ms,
                    finished_at_ms: None,
                    details: update.details.clone(),
                }
            });
            if update.is_finished {
                record.finished_at_ms.get_or_insert(timestamp_ms);
            }
            record.details == update.details
        })?;
        let claims = update.claims.iter().map(|(link, x)| (*link, Some(*x)));
        for (link, expected) in claims.chain(update.links.iter().map(|link| (*link, None))) {
            self.edit_load_page(table, writer, link, |page| {
                let previous = page.links.insert(link, tag);
                added_bytes += LINK_BYTES * u64::from(previous.is_none());
                previous == Some(tag) || expected.is_none_or(|x| x == previous)
            })?;
        }
        if added_bytes == 0 {
            return Ok(());
        }
        self.check_activity_capacity(table, writer, Privilege::Insert)?;
        let state = &mut self.state;
        let mut quota = state.get_dictionary_quota(table, writer)?;
        quota.add_load_record_bytes(state.parameters(), added_bytes)?;
        state.put::<TableUsages>((), table, quota.table_usage);
        if let Some((grantee, usage)) = quota.grantee_usage {
            state.put::<DictionaryUsages>(table, grantee, usage);
        }
        let row_count = state.get_content(table)?.count_saved_rows()
            + state.parameters().compute_load_session_limit();
        check_limit(
            "the bytes of the table's load records, which its saved rows limit,",
            quota.table_usage.load_record_bytes,
            row_count.saturating_mul(MAX_BYTES_PER_ROW),
        )
    }

    /// Applies `edit` to the page of `tag`. It returns false if another load has that tag.
    fn edit_load_page(
        &mut self,
        table: TableId,
        writer: Identity,
        tag: LoadTag,
        edit: impl FnOnce(&mut LoadPage) -> bool,
    ) -> Result<(), Rejection> {
        let index = tag.get_page_index();
        let mut page = self.state.get_load_page(table, writer, index);
        if !edit(Arc::make_mut(&mut page)) {
            return Err(Rejection::LoadConflict);
        }
        self.state.put::<LoadPages>(table, (writer, index), page);
        Ok(())
    }

    /// Runs at the upgrade that adds load records.
    pub(super) fn summarize_unrecorded_loads(&mut self, table: TableId) {
        let segment_rows = self.genesis.geometry().row_capacity(Level::Segment) as u64;
        let (state, mut writers) = (&self.state, BTreeMap::<_, UnrecordedLoads>::new());
        let mut add_count = |writer, row_count: u64| {
            let remainders = &mut writers.entry(writer).or_default().remainders;
            remainders.insert((row_count % segment_rows) as u32);
        };
        for ((writer, id), session) in state.list::<Sessions>(&table) {
            if id.expires_at_ms == SessionId::NEVER_EXPIRES && session.position.is_none() {
                add_count(writer, session.row_count);
            }
        }
        for ((writer, id), reservation) in state.list::<Reservations>(&table) {
            if id.expires_at_ms == SessionId::NEVER_EXPIRES {
                let counts = reservation.parts.iter().map(|(_, count)| u64::from(*count));
                add_count(writer, counts.sum());
            }
        }
        for ((writer, _), page) in state.list::<FinishedLoads>(&table) {
            for load in page {
                let row_count = match load.origin {
                    RowOrigin::Keyed { row_count, .. } => row_count,
                    RowOrigin::Unknown | RowOrigin::Cohorts { .. } => load.row_count.into(),
                };
                add_count(writer, row_count);
            }
        }
        // Repeating such a load is harmless until one of its rows is retracted.
        let counting_version = LedgerRules::find_first_version(|rules| rules.has_load_origins);
        if state.has_primary_key(table)
            && state.get_upgrade_height(counting_version).is_some()
            && (state.get_table_head(table)).is_some_and(|head| head.retraction_count > 0)
        {
            for (writer, _) in state.list::<Contributions>(&table) {
                writers.entry(writer).or_default().has_uncounted_loads = true;
            }
        }
        for (writer, loads) in writers {
            self.state.put::<UnrecordedWriters>(table, writer, loads);
        }
    }
}
