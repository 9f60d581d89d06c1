//! The work of executing a record, in units of one new dictionary value: about 2 µs.

use crate::{
    GenerationAction, MAX_AUTOMATIC_VIEWS, MAX_FORMAT_4_AUTOMATIC_VIEWS, MAX_RUN_SEGMENTS,
    Membership, Operation, Record,
};

/// The limit on the work of one block. It leaves most of a proposal's timeout to a busy machine.
pub const MAX_BLOCK_WORK: usize = 49_152;
/// The limit on the dictionary values of one transaction, from format 3 on.
pub const MAX_TRANSACTION_VALUES: usize = 16_384;

const OPERATION_WORK: usize = 32;
/// A new table has an entry for each default index, and possibly for each stream lane.
const TABLE_WORK: usize = 128;
/// A change of a table that visits its lanes and writers.
const ALTERATION_WORK: usize = 4_096;
const DAY_COUNTS_PER_WORK_UNIT: usize = 16;
const SIGNATURE_WORK: usize = 32;
const ESCROW_WORK: usize = 8;
const BATCH_WORK: usize = 4;
const FINGERPRINTS_PER_WORK_UNIT: usize = 8;
const SEGMENTS_PER_WORK_UNIT: usize = 4;
/// The generation of a run checks the replicas of each segment, and removes an attestation from it.
const RUN_SEGMENT_WORK: usize = 64;
const VIEW_LIST_WORK: usize = 512;

impl Operation {
    pub fn count_values(&self) -> usize {
        match self {
            Self::RegisterValues { values, .. } => values.len(),
            _ => 0,
        }
    }

    fn estimate_work(&self, membership: &Membership) -> usize {
        let variable_work = match self {
            Self::CreateTable { .. }
            | Self::CreateIndexedTable { .. }
            | Self::CreateMutableTable { .. }
            | Self::SoftDropTable { .. }
            | Self::UndropTable { .. }
            | Self::PurgeTable { .. }
            | Self::SetDropDelay { .. }
            | Self::SetOwner { .. }
            | Self::DropTable { .. } => TABLE_WORK,
            Self::SetRetention { .. } | Self::ChangeColumns { .. } | Self::Vacuum { .. } => {
                ALTERATION_WORK
            }
            // It may verify the keys of a whole cluster.
            Self::Membership(_) => ALTERATION_WORK,
            Self::ConsentToRetention { .. } => TABLE_WORK,
            Self::SetAutomaticViews { .. } => MAX_AUTOMATIC_VIEWS * OPERATION_WORK,
            // They search the membership, and copy every checkpoint.
            Self::StartCheckpoint(()) | Self::AttestCheckpoint { .. } => TABLE_WORK,
            Self::FundEscrows { clusters, .. } => clusters.len() * ESCROW_WORK,
            Self::CloseEscrows { .. } | Self::WithdrawEscrows { .. } => {
                membership.cluster_count() * ESCROW_WORK
            }
            // It may replace every view.
            Self::SetNoiseKey { certificate, .. } => {
                ALTERATION_WORK + certificate.signatures.len() * SIGNATURE_WORK
            }
            Self::ReserveValues { usage, .. } => usage.value_counts.len(),
            Self::PublishFingerprints { page, .. } => page.len() / FINGERPRINTS_PER_WORK_UNIT,
            _ => self.count_values(),
        };
        OPERATION_WORK + variable_work
    }
}

impl Record {
    /// Returns what the record counts toward [`MAX_BLOCK_WORK`]. The largest leaves room for the
    /// appends, which precede it in every block.
    pub fn estimate_work(&self, membership: &Membership) -> usize {
        let work = match self {
            Self::Transaction(signed) => (signed.message.operations.iter())
                .map(|operation| operation.estimate_work(membership))
                .sum(),
            Self::Append(certificate) => {
                let chunk = &certificate.message;
                let retracted = (chunk.mutations.iter()).flat_map(|x| x.retracted_counts.values());
                let revised = (chunk.get_revisions().into_iter()).flat_map(|x| x.counts.values());
                let counts = chunk.day_counts.iter().chain(retracted).chain(revised);
                let day_count = counts.clone().map(|x| x.len()).sum::<usize>();
                (chunk.batches.len() + counts.count()) * BATCH_WORK
                    + day_count / DAY_COUNTS_PER_WORK_UNIT
            }
            Self::GenerationChange(certificate) => match &certificate.message.action {
                GenerationAction::Add(generation) => {
                    let segment_count = generation.id.segments.count_segments();
                    // Any larger one is no run, and only lists the table's views.
                    let run_work = match segment_count <= MAX_RUN_SEGMENTS {
                        true => segment_count as usize * RUN_SEGMENT_WORK,
                        false => VIEW_LIST_WORK,
                    };
                    OPERATION_WORK + segment_count as usize / SEGMENTS_PER_WORK_UNIT + run_work
                }
                GenerationAction::Remove(_) => OPERATION_WORK,
            },
            Self::ViewSelection(certificate) => {
                let selection = &certificate.message;
                let count = selection.removed_views.len() + selection.added_plans.len();
                count.max(2 * MAX_FORMAT_4_AUTOMATIC_VIEWS) * OPERATION_WORK
            }
            Self::Rewrite(_) => 2 * ALTERATION_WORK,
            // The number of records bounds these. The numbering after a backfill has its own limit.
            Self::Complaint(_)
            | Self::HolderAttestation(_)
            | Self::LossReport(_)
            | Self::ViewBackfill(_)
            | Self::NoiseAttestation(_)
            | Self::Settlement(_)
            | Self::VersionReport(_) => 0,
        };
        work.min(MAX_BLOCK_WORK / 3 * 2)
    }
}
