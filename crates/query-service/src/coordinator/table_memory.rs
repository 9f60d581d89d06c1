//! Refuses a query whose partial tables cannot fit its coordinator's memory. A failed reservation alone
//! looks like an overload, after which clients try again until their timeout.

use tallyhouse_rpc::{ErrorKind, RpcError};

use crate::scheduler::find_median;

/// Fewer pieces of a part predict nothing about its others.
const MIN_SAMPLE_COUNT: usize = 3;

/// The confirmed partial tables of a query's new pieces. A `P` names a part of its plan.
pub struct TableMemory<P> {
    limit_bytes: u64,
    byte_count: u64,
    parts: Vec<PartSamples<P>>,
}

struct PartSamples<P> {
    part: P,
    missing_row_count: u64,
    /// One for each piece.
    bytes_per_row: Vec<f64>,
}

impl<P: PartialEq> TableMemory<P> {
    /// `pieces` has the part and the row count of each planned piece. Their tables may take `limit_bytes`.
    pub fn new(limit_bytes: u64, pieces: impl Iterator<Item = (P, u64)>) -> Self {
        let mut parts = Vec::<PartSamples<P>>::new();
        for (part, row_count) in pieces {
            match parts.iter_mut().find(|x| x.part == part) {
                Some(samples) => samples.missing_row_count += row_count,
                None => parts.push(PartSamples {
                    part,
                    missing_row_count: row_count,
                    bytes_per_row: Vec::new(),
                }),
            }
        }
        Self {
            limit_bytes,
            byte_count: 0,
            parts,
        }
    }

    /// Returns whether the tables have a quarter of the limit, and all would have over `share` of it. Each
    /// part is extrapolated from its median piece, so that a few unusual or padded ones do not decide.
    fn exceeds_share(&self, share: f64) -> bool {
        let sampled = (self.parts.iter()).filter(|x| x.bytes_per_row.len() >= MIN_SAMPLE_COUNT);
        let missing_bytes = sampled.filter_map(|x| {
            Some(find_median(x.bytes_per_row.iter().copied())? * x.missing_row_count as f64)
        });
        self.byte_count > self.limit_bytes / 4
            && self.byte_count as f64 + missing_bytes.sum::<f64>() > share * self.limit_bytes as f64
    }

    fn build_refusal(&self) -> RpcError {
        RpcError::memory_limit(format!(
            "the query has too many groups or distinct values: its partial results need more memory than the coordinator can give them, which its memory_budget_mib limits to {} MiB",
            self.limit_bytes >> 20
        ))
    }

    /// Counts a piece of `part`. Fails once the query is certain enough not to fit.
    pub fn add_piece(
        &mut self,
        part: &P,
        row_count: u64,
        byte_count: usize,
    ) -> Result<(), RpcError> {
        self.byte_count += byte_count as u64;
        if let Some(samples) = self.parts.iter_mut().find(|x| x.part == *part) {
            samples.missing_row_count = samples.missing_row_count.saturating_sub(row_count);
            (samples.bytes_per_row).push(byte_count as f64 / row_count.max(1) as f64);
        }
        match self.exceeds_share(1.5) {
            true => Err(self.build_refusal()),
            false => Ok(()),
        }
    }

    /// Replaces a lack of memory with a refusal if the tables themselves are its cause. Replies in transit
    /// borrow from the same region, so even an idle node can fail below the limit.
    pub fn classify_error(&self, error: RpcError) -> RpcError {
        match error.kind == ErrorKind::Overloaded && self.exceeds_share(0.75) {
            true => self.build_refusal(),
            false => error,
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_rpc::ErrorCause;

    use super::*;

    /// Adds a part of 10 pieces and one of 90, of `piece_bytes` each, under a limit of 1,000.
    /// Returns how many were accepted, and
    /// whether a lack of memory would then be a refusal.
    fn add_pieces(piece_bytes: impl Fn(usize) -> usize) -> (usize, bool) {
        let mut memory = TableMemory::new(1_000, (0..100).map(|x| (x < 10, 1)));
        let accepted =
            (0..100).take_while(|x| memory.add_piece(&(*x < 10), 1, piece_bytes(*x)).is_ok());
        let accepted_count = accepted.count();
        let error = memory.classify_error(RpcError::overloaded("no free memory"));
        (accepted_count, error.cause == Some(ErrorCause::MemoryLimit))
    }

    #[test]
    fn tables_far_above_the_limit_are_refused_early_and_those_near_it_when_memory_runs_out() {
        assert_eq!(add_pieces(|_| 30), (12, true));
        assert_eq!(add_pieces(|_| 9), (100, true));
        assert_eq!(add_pieces(|_| 7), (100, false));
        assert_eq!(add_pieces(|x| if x < 10 { 50 } else { 1 }), (100, false));
        assert_eq!(add_pieces(|x| if x == 10 { 500 } else { 1 }), (100, false));
    }
}
