//! What the earlier runs of a load have done with each of its keys. See
//! `journal/bug-keyed-load-restores-deleted-rows.md`.
//!
//! A row keeps its load id when it is updated, and its retraction has that id too. A row that a load
//! skipped as equal has another load's, so the ledger records when the load first did that.

use tallyhouse_ledger::{Retention, RowId};

use super::{
    index::{KeyEntry, KeyState},
    rows::KeyHash,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum EarlierOutcome {
    /// A run has saved the row or found it. It may since have been deleted or updated.
    Saved,
    /// A run has found the row in the load with this id, which now has no row. That deletion may have
    /// been meant for the row, or only for the other load.
    SharedWithDeletedLoad(u64),
}

pub(super) type EarlierOutcomes = foldhash::HashMap<KeyHash, EarlierOutcome>;

/// The unexpired retractions of each key. Their ids are their own.
#[derive(Default)]
pub(super) struct KeyRetractions(foldhash::HashMap<KeyHash, Vec<KeyEntry>>);

impl KeyRetractions {
    /// Retractions are added in the order of their ids.
    pub fn add_retraction(&mut self, key: KeyHash, entry: KeyEntry) {
        self.0
            .entry(key)
            .or_insert_with(|| Vec::with_capacity(1))
            .push(entry);
    }

    pub fn remove_expired(&mut self, retention: &Retention) {
        self.0.retain(|_, entries| {
            entries.retain(|x| retention.is_live(x.cohort, x.day));
            !entries.is_empty()
        });
    }

    /// Returns the outcomes of those of `keys` that have one, and the load's id if a row has it. An outcome
    /// that rests on one of the returned retractions holds only if that equals the load's row.
    pub fn find_outcomes(
        &self,
        state: &KeyState,
        live_rows: &foldhash::HashMap<KeyHash, KeyEntry>,
        keys: &[KeyHash],
    ) -> (EarlierOutcomes, Option<u64>, Vec<RowId>) {
        let mut shared_ids = Vec::new();
        let (mut outcomes, mut used_id, mut live_ids) = (EarlierOutcomes::default(), None, None);
        let is_later = |id: RowId| state.first_retraction.is_some_and(|first| id >= first);
        for key in keys {
            let (live_row, retractions) =
                (live_rows.get(key), self.0.get(key).map_or(&[][..], |x| x));
            let mut entries = live_row.into_iter().chain(retractions);
            if let Some(own) = entries.find(|x| state.load_ids.contains(&x.load_id)) {
                used_id = Some(own.load_id);
                outcomes.insert(*key, EarlierOutcome::Saved);
            } else if let Some(shared) = retractions.iter().find(|x| is_later(x.id)) {
                shared_ids.push(shared.id);
                let list_ids =
                    || foldhash::HashSet::from_iter(live_rows.values().map(|x| x.load_id));
                let outcome = match live_row.is_some()
                    || live_ids
                        .get_or_insert_with(list_ids)
                        .contains(&shared.load_id)
                {
                    true => EarlierOutcome::Saved,
                    false => EarlierOutcome::SharedWithDeletedLoad(shared.load_id),
                };
                outcomes.insert(*key, outcome);
            }
        }
        (outcomes, used_id, shared_ids)
    }
}
