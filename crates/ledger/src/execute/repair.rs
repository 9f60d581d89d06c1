//! Sequencer rotation and changes of holders.

use tallyhouse_primitives::NodeId;

use super::Executor;
use crate::state::entry::{Holders, Lanes};
use tallyhouse_ledger_types::{
    Complaint, HolderAttestation, Lane, LossReport, MAX_VOTE_LIFETIME_BLOCKS, Rejection,
    SegmentHolders, SegmentId, StateReader, Vote, internal::check_limit,
};

impl Executor {
    fn check_vote_expiry(&self, expires_at_height: u64) -> Result<(), Rejection> {
        self.check_expiry_height(expires_at_height)?;
        check_limit(
            "the vote's lifetime in blocks",
            expires_at_height - self.height,
            MAX_VOTE_LIFETIME_BLOCKS,
        )
    }

    /// Adds `vote` to `votes`. If `f + 1` clusters then vote against its subject, removes their
    /// votes and returns true.
    fn count_vote(&self, votes: &mut Vec<Vote>, vote: Vote) -> Result<bool, Rejection> {
        self.check_vote_expiry(vote.expires_at_height)?;
        let is_same_voter =
            |other: &Vote| (other.voter, other.subject) == (vote.voter, vote.subject);
        if votes
            .iter()
            .any(|other| is_same_voter(other) && other.expires_at_height >= vote.expires_at_height)
        {
            return Err(Rejection::NoEffect);
        }
        votes.retain(|other| {
            let voter = self.state.membership().get_cluster(other.voter);
            other.expires_at_height >= self.height
                && !is_same_voter(other)
                && voter.is_some_and(|x| x.status.is_authorized())
        });
        votes.push(vote);
        let vote_count = votes
            .iter()
            .filter(|other| other.subject == vote.subject)
            .count();
        let is_decided = vote_count > self.state.membership().max_faulty_clusters();
        if is_decided {
            votes.retain(|other| other.subject != vote.subject);
        }
        Ok(is_decided)
    }

    pub(super) fn apply_complaint(
        &mut self,
        signer: NodeId,
        complaint: &Complaint,
    ) -> Result<(), Rejection> {
        let mut lane = self.state.get_lane(complaint.table, complaint.lane)?;
        self.check_candidates(&lane, complaint.epoch, &[signer])?;
        let skipped_count = u64::from(complaint.skipped_count);
        let max_skipped_count = self.state.membership().max_faulty_clusters() as u64;
        check_limit("skipped_count", skipped_count, max_skipped_count)?;
        let mut rotation_count = 0;
        for distance in 0..=skipped_count {
            let vote = Vote {
                voter: signer.cluster,
                subject: lane.get_later_sequencer(distance),
                expires_at_height: complaint.expires_at_height,
            };
            let is_decided = self.count_vote(&mut lane.complaints, vote)? || signer == vote.subject;
            rotation_count += u64::from(is_decided && rotation_count == distance);
        }
        if rotation_count > 0 {
            lane.epoch += rotation_count;
            lane.rotation_count += rotation_count;
            lane.complaints.clear();
        }
        self.state.put::<Lanes>(lane.table, lane.id, lane);
        Ok(())
    }

    pub(super) fn apply_attestation(
        &mut self,
        node: NodeId,
        attestation: &HolderAttestation,
    ) -> Result<(), Rejection> {
        self.check_vote_expiry(attestation.expires_at_height)?;
        let segment = attestation.segment;
        let mut holders = self
            .state
            .get_holders(segment)
            .ok_or(Rejection::UnknownSegment(segment))?
            .clone();
        let lane = self.state.get_lane(segment.table, segment.lane)?;
        let row_count = lane.count_segment_rows(self.genesis.geometry(), segment.index);
        if attestation.row_count != row_count {
            return Err(Rejection::InvalidInput(format!(
                "the attestation covers {} rows of segment {segment}, expected {row_count}",
                attestation.row_count
            )));
        }
        if holders.nodes.contains(&node) {
            return Err(Rejection::NoEffect);
        }
        let replica_set = self.state.list_replica_set(segment)?;
        if !replica_set.contains(&node) && !holders.lost.contains(&node) {
            return Err(Rejection::NotAssigned { node, segment });
        }
        if !self.get_rules().has_complete_repair
            || lane.get_open_segment(self.genesis.geometry()) == segment
        {
            holders.lost.retain(|lost| *lost != node);
        } else if !replica_set.contains(&node)
            && holders.nodes.iter().any(|x| x.cluster == node.cluster)
        {
            // A lost node must not displace its replacement.
            return Err(Rejection::NotAssigned { node, segment });
        } else if !holders.lost.contains(&node) && self.state.can_delete_segment(segment, node) {
            // Another replica has completed the repair.
            return Err(Rejection::NoEffect);
        }
        holders
            .nodes
            .retain(|holder| holder.cluster != node.cluster);
        holders.nodes.push(node);
        holders.nodes.sort_unstable();
        self.release_holders(&mut holders, &lane, segment);
        self.state
            .put::<Holders>(segment.table, (segment.lane, segment.index), holders);
        Ok(())
    }

    /// Removes the other holders once the counted, active replicas have enough copies by themselves.
    pub(super) fn release_holders(
        &self,
        holders: &mut SegmentHolders,
        lane: &Lane,
        segment: SegmentId,
    ) {
        let (version, membership) = (self.state.header.version, self.state.membership());
        let replicas =
            holders.select_counted_replicas(&self.genesis, membership, lane, segment, version);
        let active = Vec::from_iter(
            replicas
                .iter()
                .copied()
                .filter(|x| membership.is_active(*x)),
        );
        if holders.compute_deficit(membership, &active) == 0 {
            holders.nodes.retain(|holder| replicas.contains(holder));
        }
    }

    pub(super) fn apply_loss_report(
        &mut self,
        signer: NodeId,
        report: &LossReport,
    ) -> Result<(), Rejection> {
        let LossReport {
            segment,
            node,
            expires_at_height,
        } = *report;
        let replica_set = self.state.list_replica_set(segment)?;
        // An open segment without rows has no holders, but it can have reports.
        let stored = self
            .state
            .get::<Holders>(&segment.table, &(segment.lane, segment.index));
        let mut holders = stored.cloned().unwrap_or_default();
        if !replica_set.contains(&node) && !holders.nodes.contains(&node) {
            return Err(Rejection::NotAssigned { node, segment });
        }
        let vote = Vote {
            voter: signer.cluster,
            subject: node,
            expires_at_height,
        };
        if self.count_vote(&mut holders.reports, vote)? {
            // The last holder stays listed, because it may come back.
            if holders.nodes.len() > 1 {
                holders.nodes.retain(|holder| *holder != node);
            }
            holders.lost.retain(|lost| *lost != node);
            holders.lost.push(node);
            let mut lane = self.state.get_lane(segment.table, segment.lane)?;
            if lane.get_open_segment(self.genesis.geometry()) == segment {
                self.replace_candidates(&mut lane, &[node], &holders.lost);
            } else if self.get_rules().has_complete_repair {
                self.update_replica_set(&mut holders, segment, &replica_set);
                self.release_holders(&mut holders, &lane, segment);
            }
        }
        self.state
            .put::<Holders>(segment.table, (segment.lane, segment.index), holders);
        Ok(())
    }

    /// Replaces each candidate in `replaced` by the next active node of the lane's order whose
    /// cluster has no other candidate, and if possible not among `all_lost`.
    ///
    /// A block can call this for thousands of lanes, so it visits each inactive node only once.
    pub(super) fn replace_candidates(
        &mut self,
        lane: &mut Lane,
        replaced: &[NodeId],
        all_lost: &[NodeId],
    ) {
        let placement = self.state.placement();
        let order = placement.list_lane_order(lane.table, lane.id);
        let cluster_count = order.len();
        let mut indexes = vec![0; self.state.membership().cluster_count()];
        for (index, node) in order.iter().enumerate() {
            indexes[usize::from(node.cluster.0)] = index;
        }
        let get_index = |node: &NodeId| indexes[usize::from(node.cluster.0)];
        let is_in_order = |node: &NodeId| order[get_index(node)] == *node;
        let mut active = placement.extend_order(order.clone(), self.version);
        if let Some(liveness) = self.state.get_liveness() {
            active.retain(|node| !liveness.inactive_nodes.contains(node));
        }
        let (preferred, others) = active.split_at(active.partition_point(is_in_order));
        let initial_epoch = lane.epoch;
        for &lost in replaced {
            let start_index = usize::from(lane.replacement_index) % cluster_count;
            let rotated = [preferred, others].into_iter().flat_map(|nodes| {
                let (before, after) =
                    nodes.split_at(nodes.partition_point(|node| get_index(node) < start_index));
                after.iter().chain(before).copied()
            });
            let is_eligible = |node: &NodeId| {
                *node != lost
                    && (lane.candidates.iter()).all(|x| *x == lost || x.cluster != node.cluster)
            };
            let mut eligible = rotated.filter(is_eligible);
            // A departing member cannot retire until it is replaced, even if by an inactive node.
            let is_departing = !self.state.membership().is_active(lost);
            let replacement = (eligible.clone().find(|node| !all_lost.contains(node)))
                .or_else(|| eligible.next())
                .or_else(|| is_departing.then(|| order.iter().copied().find(is_eligible))?);
            // A working sequencer stays, since the next one may be faulty.
            let is_sequencer_lost = lane.get_sequencer() == lost;
            let candidate = lane
                .candidates
                .iter_mut()
                .find(|candidate| **candidate == lost);
            if let (Some(node), Some(candidate)) = (replacement, candidate) {
                *candidate = node;
                if is_in_order(&node) {
                    lane.replacement_index = get_index(&node) as u16 + 1;
                }
                lane.rotation_count += u64::from(is_sequencer_lost);
                lane.epoch += 1;
                lane.complaints.clear();
            }
        }
        if lane.epoch != initial_epoch {
            self.state.put::<Lanes>(lane.table, lane.id, lane.clone());
        }
    }
}
