//! The last rounds of a sumcheck, over one small contiguous table.

use tallyhouse_field::{Challenge, Scalar, packed::Packed};

use super::packed_slices::{bind_rows, build_lane_weights, build_suffix_tables, pack_lanes};
use crate::arena::Buffer;

/// Rows of `width` packed values, whose variables are bound first, and then those of the lanes.
pub struct DenseRows<P: Packed> {
    values: Buffer<P>,
    width: usize,
    /// For each remaining round, from the last one, the weight of each pair of rows.
    weights: Vec<Vec<P>>,
    /// The number of rounds that bind lane variables.
    lane_round_count: usize,
}

impl<P: Packed> DenseRows<P> {
    /// `fill` writes `2^row_point.len()` rows. Lanes from `2^lane_point.len()` on are ignored.
    pub fn new(
        width: usize,
        row_point: &[Scalar],
        lane_point: &[Scalar],
        fill: impl FnOnce(&mut [P]),
    ) -> Self {
        let length = width << row_point.len();
        let mut values = Buffer::new(length.max(2 * width));
        fill(&mut values[..length]);
        let mut weights = match row_point {
            [] => Vec::new(),
            [_, rest @ ..] => build_suffix_tables(rest, build_lane_weights(lane_point)),
        };
        let lane_rounds = 1..=lane_point.len();
        weights.extend(lane_rounds.map(|start| vec![build_lane_weights(&lane_point[start..])]));
        weights.reverse();
        let mut rows = Self {
            values,
            width,
            weights,
            lane_round_count: lane_point.len(),
        };
        rows.split_lanes();
        rows
    }

    /// Returns the current round's pairs of rows, and the weight of each pair.
    pub fn get_pairs(&self) -> (&[P], &[P]) {
        let weights = self.weights.last().expect("a round remains");
        (&self.values[..2 * self.width * weights.len()], weights)
    }

    pub fn bind(&mut self, challenge: &Challenge) {
        let pair_count = self.weights.pop().expect("a round remains").len();
        bind_rows(&mut self.values, self.width, 0..pair_count, challenge);
        self.split_lanes();
    }

    /// Returns the value of `column` after the last round.
    pub fn get_final_value(&self, column: usize) -> Scalar {
        self.values[column].to_scalars()[0]
    }

    /// If the next round binds a lane variable, turns the only row into a pair: its even lanes and
    /// its odd lanes.
    fn split_lanes(&mut self) {
        if !(1..=self.lane_round_count).contains(&self.weights.len()) {
            return;
        }
        for column in 0..self.width {
            let lanes = self.values[column].to_scalars();
            for row in 0..2 {
                let selected = lanes.into_iter().skip(row).step_by(2);
                self.values[row * self.width + column] = pack_lanes(selected);
            }
        }
    }
}
