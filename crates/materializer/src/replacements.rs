//! The views of a rewrite's outputs. A signer derives them before it signs, so that queries lack them only for
//! the few blocks that their attestations take.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{LaneId, MIN_RUN_SEGMENTS, Rewrite, StateReader, TableId};
use tallyhouse_primitives::{Digest, Level};
use tallyhouse_views::is_attestable;

use crate::{
    Demand, Materializer, PreparedView, compute_file_id,
    queue::{UnitJob, ViewClass},
    worker::ViewTask,
};

/// For each table, the epoch of a rewrite and the files of its outputs' views. No state names those yet.
#[derive(Default)]
pub(crate) struct ReplacementFiles(Mutex<BTreeMap<TableId, (u64, Vec<Digest>)>>);

impl Materializer {
    /// Returns the materialized views of each output, and the indexes that queries read, unless those of a run
    /// will replace them.
    fn list_replacement_tasks(&self, state: &State, rewrite: &Rewrite) -> Vec<ViewTask> {
        let table = state.get_table(rewrite.table);
        let views = table.map_or_else(Vec::new, |table| self.list_views(state, &table));
        let units = rewrite.iter_units().filter(|x| is_attestable(x.id.level));
        let row_units = rewrite.rows.iter().flat_map(|output| &output.units);
        let segment_count = row_units.filter(|x| x.id.level == Level::Segment).count();
        let mut tasks = Vec::new();
        for unit in units.cloned().map(Arc::new) {
            let is_in_run =
                unit.id.level == Level::Segment && segment_count >= MIN_RUN_SEGMENTS as usize;
            let is_needed = |view: &&Arc<PreparedView>| match view.layout.get_rollup() {
                Some(_) => true,
                None => view.get_demand() == Demand::Read && !(is_in_run && view.is_derived_by_run),
            };
            tasks.extend(views.iter().filter(is_needed).map(|view| ViewTask {
                table: rewrite.table,
                job: UnitJob::new(rewrite.table, &unit, ViewClass::from_view(view), true),
                unit: unit.clone(),
                view: view.clone(),
                awaited: None,
            }));
        }
        tasks
    }

    /// Derives the views of the stored outputs of `rewrite`. One that fails is left to the workers.
    pub async fn derive_replacement_views(self: Arc<Self>, rewrite: Rewrite) {
        let state = self.context.chain.get_latest().state.clone();
        let tasks = self.list_replacement_tasks(&state, &rewrite);
        let ids = Vec::from_iter(
            tasks
                .iter()
                .map(|x| compute_file_id(x.unit.content, &x.view)),
        );
        (self.replacement_files.0.lock()).insert(rewrite.table, (rewrite.epoch, ids.clone()));
        for (id, task) in ids.into_iter().zip(tasks) {
            let reservation = self.reserve_derivation_memory(&task, false).await;
            let (service, state) = (self.clone(), state.clone());
            let derive_file = move || {
                let _reservation = reservation;
                if !service.files.has_file(id) && service.active_files.lock().insert(id) {
                    if let Err(error) = service.derive_file(&state, id, &task, None) {
                        tracing::warn!(%error, "cannot derive a view of a rewritten unit");
                    }
                    service.active_files.lock().remove(&id);
                }
            };
            _ = tokio::task::spawn_blocking(derive_file).await;
        }
    }

    /// Keeps the files of each rewrite, for the last time once its job has ended in `state`.
    pub(crate) fn mark_replacement_files(&self, state: &State) {
        (self.replacement_files.0.lock()).retain(|table, (epoch, ids)| {
            ids.iter().for_each(|id| _ = self.files.mark_needed(*id));
            let lane = state.find_lane(*table, LaneId::Rewritten);
            lane.map_or(!state.is_table_dropped(*table), |lane| lane.epoch <= *epoch)
        });
    }
}
