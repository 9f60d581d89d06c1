//! The rows that answer a `LIMIT` without an order. See [`Expr::RowSample`](crate::Expr::RowSample).

/// The largest `LIMIT` that a sample answers.
pub const MAX_SAMPLE_ROWS: u32 = 4_096;
/// A `LIMIT` is rounded up to one of these, so that successive offsets read the same sample.
const SAMPLE_SIZES: [u32; 2] = [128, MAX_SAMPLE_ROWS];

/// Returns the size of the sample that has `row_count` rows, or `None` if the whole table is read.
pub fn round_sample_size(row_count: u32, table_row_count: u64) -> Option<u32> {
    let is_large = table_row_count > 2 * u64::from(MAX_SAMPLE_ROWS);
    SAMPLE_SIZES
        .into_iter()
        .find(|size| is_large && row_count <= *size)
}
