//! Deletes a dropped table's sessions that never expire, a bounded number in each block.

use super::Executor;
use crate::{
    SessionId, TableId,
    state::entry::{Collection, Contributions, SessionCleanups, Sessions},
};

/// From format 3 on.
const MAX_DELETED_SESSIONS_PER_BLOCK: usize = 1_024;

impl Executor {
    /// Leaves the sessions beyond this block's limit to [`Self::continue_session_cleanups`].
    pub(super) fn delete_permanent_sessions(&mut self, table: TableId) {
        let max_count = match self.get_rules().has_work_limits {
            false => usize::MAX,
            true => MAX_DELETED_SESSIONS_PER_BLOCK - self.deleted_session_count,
        };
        let state = &mut self.state;
        let leaves = state.entries.list_items(&Sessions::compute_prefix(&table));
        let keys = leaves
            .filter_map(|leaf| Some(*Sessions::match_entry(&leaf.entry)?.0))
            .filter(|(_, session)| session.expires_at_ms == SessionId::NEVER_EXPIRES);
        let keys = Vec::from_iter(keys.take(max_count));
        for key @ (writer, _) in &keys {
            state.remove::<Sessions>(&table, key);
            state.update::<Contributions>(table, *writer, |writer| writer.session_count -= 1);
        }
        self.deleted_session_count += keys.len();
        match keys.len() == max_count {
            true => state.put::<SessionCleanups>((), table, ()),
            false => state.remove::<SessionCleanups>(&(), &table),
        }
    }

    pub(super) fn continue_session_cleanups(&mut self) {
        let leaves = self
            .state
            .entries
            .list_items(&SessionCleanups::compute_prefix(&()));
        let tables = leaves.filter_map(|leaf| Some(*SessionCleanups::match_entry(&leaf.entry)?.0));
        for table in Vec::from_iter(tables.take(MAX_DELETED_SESSIONS_PER_BLOCK)) {
            if self.deleted_session_count < MAX_DELETED_SESSIONS_PER_BLOCK {
                self.delete_permanent_sessions(table);
            }
        }
    }
}
