//! Append certificates and view backfills.

use tallyhouse_primitives::{Level, NodeId};
use tallyhouse_schema::CohortId;

use super::{Executor, expiry::is_expired, runs::number_stream_segment};
use crate::state::entry::{Contributions, Holders, Lanes, Revenues, RunAllocators, Sessions};
use tallyhouse_ledger_types::{
    BatchInfo, Certificate, ChunkHeader, Lane, LaneId, Rejection, Retention, Revenue, RowOrigin,
    SESSION_RETENTION_MS, Session, SessionId, StateReader, TableId, Unit, ViewBackfill, ViewId,
};

impl Executor {
    /// Checks that `epoch` is the lane's, and that every signer is one of its candidates.
    pub(super) fn check_candidates(
        &self,
        lane: &Lane,
        epoch: u64,
        signers: &[NodeId],
    ) -> Result<(), Rejection> {
        if epoch != lane.epoch {
            return Err(Rejection::WrongEpoch {
                expected: lane.epoch,
                actual: epoch,
            });
        }
        match signers
            .iter()
            .find(|signer| !lane.candidates.contains(signer))
        {
            Some(&node) => {
                let segment = lane.get_open_segment(self.genesis.geometry());
                Err(Rejection::NotAssigned { node, segment })
            }
            None => Ok(()),
        }
    }

    pub(super) fn apply_chunk(
        &mut self,
        certificate: &Certificate<ChunkHeader>,
    ) -> Result<(), Rejection> {
        let chunk = &certificate.message;
        let table = chunk.table;
        let geometry = self.genesis.geometry();
        let signers = certificate.list_signers();
        let mut lane = self.state.get_lane(table, chunk.lane)?;
        self.check_expiry_height(chunk.expires_at_height)?;
        self.check_chunk_format(chunk)?;
        self.check_candidates(&lane, chunk.epoch, &signers)?;
        if chunk.get_position() > lane.get_position() {
            return Err(Rejection::ParentNotSaved {
                first_row: chunk.get_position(),
                row_count: lane.get_position(),
            });
        }
        if (chunk.parent, chunk.first_row, chunk.get_position())
            != (lane.head, lane.row_count, lane.get_position())
        {
            return Err(Rejection::WrongParent {
                expected: lane.head,
                actual: chunk.parent,
            });
        }
        chunk.check_shape(geometry, self.state.get_content(table)?.vector_count.into())?;
        let mut revenue = self.load_revenue(table)?;
        let (cohort, live_counts) = match chunk.lane {
            LaneId::Retraction(index) => (
                Retention::get_lane_cohort(self.state.get_retention(table), index),
                vec![0; chunk.batches.len()],
            ),
            LaneId::Stream(_) | LaneId::Late | LaneId::Bulk(_) => self.add_cohort_rows(chunk)?,
            LaneId::Generation(_)
            | LaneId::Revision(_)
            | LaneId::Rewritten
            | LaneId::RewrittenRetractions => {
                return Err(Rejection::UnknownLane(chunk.lane));
            }
        };
        for (batch, live_count) in chunk.batches.iter().zip(live_counts) {
            self.save_batch(chunk, batch, cohort, live_count, &revenue)?;
            revenue.row_count += live_count;
        }
        self.state.put::<Revenues>((), table, revenue);
        lane.head = chunk.compute_digest();
        lane.inserted_count += chunk.count_inserted_rows();
        self.extend_lane(lane, chunk.count_rows(), &chunk.units, cohort, &signers)?;
        self.apply_mutations(chunk, cohort, &signers)?;
        self.schedule_numbering(table, chunk.lane.get_stream_set().is_none())
    }

    /// Appends `row_count` rows of `cohort` to `lane`. They are in `units`, which `signers` hold.
    pub(super) fn extend_lane(
        &mut self,
        mut lane: Lane,
        row_count: u64,
        units: &[Unit],
        cohort: CohortId,
        signers: &[NodeId],
    ) -> Result<(), Rejection> {
        let (table, geometry) = (lane.table, self.genesis.geometry());
        for mut unit in units.iter().cloned() {
            unit.column_days.set_cohort(cohort);
            let retention = self.state.get_retention(table);
            if unit.id.level == Level::Segment && retention.is_some_and(|x| is_expired(x, &unit)) {
                self.schedule_expiry(table);
            }
            self.save_unit(table, unit)?;
        }
        let mut segments = Vec::from_iter(
            units
                .iter()
                .map(|unit| unit.id.get_segment(geometry, table)),
        );
        segments.dedup();
        lane.row_count += row_count;
        for segment in segments {
            let is_sealed = segment != lane.get_open_segment(geometry);
            let mut number = None;
            if self.get_rules().has_lane_reservations
                && is_sealed
                && segment.lane.get_stream_set().is_some()
            {
                let placement = self.state.placement().clone();
                self.state.update::<RunAllocators>((), table, |allocator| {
                    number = number_stream_segment(allocator, &self.genesis, &placement);
                });
            }
            let mut holders = self.state.get_reported_holders(segment);
            holders.number = number;
            holders.nodes = signers.to_vec();
            holders.lost.retain(|node| !signers.contains(node));
            if is_sealed {
                self.place_segment(&mut holders, &lane, segment);
            }
            (self.state).put::<Holders>(table, (segment.lane, segment.index), holders);
        }
        self.state.put::<Lanes>(table, lane.id, lane);
        Ok(())
    }

    fn save_batch(
        &mut self,
        chunk: &ChunkHeader,
        batch: &BatchInfo,
        cohort: CohortId,
        live_count: u64,
        revenue: &Revenue,
    ) -> Result<(), Rejection> {
        // From this time on the mark may be deleted, and a replayed batch would look new.
        let expires_at_ms = batch.session.expires_at_ms;
        if expires_at_ms.saturating_add(SESSION_RETENTION_MS) <= self.timestamp_ms {
            return Err(Rejection::Expired {
                expires_at_ms,
                timestamp_ms: self.timestamp_ms,
            });
        }
        (self.state).check_preconditions(chunk.table, batch, self.timestamp_ms)?;
        self.state.check_key_version(chunk.table, batch)?;
        let stored = self
            .state
            .get_session(chunk.table, batch.writer, batch.session);
        if stored.is_none() {
            self.state.check_unfinished(chunk.table, batch)?;
        }
        let mut session = stored.unwrap_or(Session::new(chunk.lane));
        session.advance(chunk.lane, batch)?;
        if self.get_rules().has_load_origins
            && expires_at_ms == SessionId::NEVER_EXPIRES
            && batch.feed.is_none()
        {
            let retention = self.state.get_retention(chunk.table);
            let origin = RowOrigin::Cohorts {
                first: cohort,
                last: cohort,
                first_live_day: (retention.and_then(|x| x.cohorts.get(&cohort)))
                    .map_or(i32::MIN, |x| x.first_day),
            };
            session.origin = stored.map_or(origin, |x| x.origin.union(origin));
        }
        if let Some(progress) = batch.upsert.and_then(|x| x.progress) {
            let load_id = batch.session.get_load_id();
            // A full page must not void a certified chunk.
            _ = self.advance_keyed_load(batch.writer, chunk.table, load_id, progress);
        }
        self.state
            .put::<Sessions>(chunk.table, (batch.writer, batch.session), session);
        self.state
            .update::<Contributions>(chunk.table, batch.writer, |contribution| {
                contribution.session_count += u32::from(stored.is_none());
                contribution.key_history.version += u64::from(batch.upsert.is_some());
                contribution.add_rows(revenue, live_count);
            });
        Ok(())
    }

    fn list_view_ids(&self, table: TableId) -> Vec<ViewId> {
        self.state
            .list_views(table)
            .iter()
            .map(|view| view.id)
            .collect()
    }

    pub(super) fn apply_view_backfill(
        &mut self,
        certificate: &Certificate<ViewBackfill>,
    ) -> Result<(), Rejection> {
        let ViewBackfill {
            table,
            unit: id,
            ref views,
        } = certificate.message;
        let geometry = self.genesis.geometry();
        let segment = id.get_segment(geometry, table);
        self.state.list_replica_set(segment)?;
        let assigned = self.state.list_view_signers(segment);
        if let Some(&(node, _)) = certificate
            .signatures
            .iter()
            .find(|(node, _)| !assigned.contains(node))
        {
            return Err(Rejection::NotAssigned { node, segment });
        }
        // A page or block that a larger unit has replaced needs no attestation.
        let saved = self.state.get_unit(table, id).ok_or(Rejection::NoEffect)?;
        saved.check_views(geometry, views)?;
        let mut missing_ids = self.list_view_ids(table);
        missing_ids.retain(|view| {
            saved
                .views
                .iter()
                .all(|attestation| attestation.view != *view)
        });
        let mut unit = Unit::clone(saved);
        unit.views.extend(
            views
                .iter()
                .filter(|attestation| missing_ids.contains(&attestation.view)),
        );
        if unit.views.len() == saved.views.len() {
            return Err(Rejection::NoEffect);
        }
        self.save_unit(table, unit)?;
        self.schedule_numbering(table, false)
    }
}
