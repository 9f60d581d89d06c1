//! Whether a writer's late rows are worth a lane of their own.
//!
//! A writer of many late rows gains no pruning from splitting them off. It sends all of its rows to
//! the stream lanes from the second on, which leaves the bounds of the first one narrow.

/// A writer becomes unordered above this share of late rows, and ordered again below half of it.
const UNORDERED_PERCENT: usize = 25;
/// Fewer late rows than this, such as those of a few corrections, go to the late lane.
const MIN_UNORDERED_ROWS: usize = 256;
/// The share of late rows is that of about this many recent rows.
const WINDOW_ROWS: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Lateness {
    pub is_unordered: bool,
    row_count: usize,
    late_count: usize,
}

impl Lateness {
    /// Counts a write of `row_count` rows, and returns whether its late rows go to the late lane.
    pub fn record_rows(&mut self, late_count: usize, row_count: usize) -> bool {
        self.late_count += late_count;
        self.row_count += row_count;
        while self.row_count > WINDOW_ROWS {
            self.late_count /= 2;
            self.row_count /= 2;
        }
        let min_percent = UNORDERED_PERCENT >> u8::from(self.is_unordered);
        let min_count = MIN_UNORDERED_ROWS.max(self.row_count * min_percent / 100);
        self.is_unordered = self.late_count >= min_count;
        !self.is_unordered
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_minority_of_late_rows_is_split_off() {
        let mut lateness = Lateness::default();
        assert!(lateness.record_rows(3, 3));
        let cases = [(2, 0), (20, 0), (41, 1), (20, 1), (100, 1), (2, 0)];
        for (late_percent, expected) in cases {
            let splits = [(); 300].map(|()| lateness.record_rows(10 * late_percent, 1_000));
            assert_eq!(u8::from(!splits[299]), expected);
        }
    }
}
