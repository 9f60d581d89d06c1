//! Random access to the batches of a table: any process can regenerate any batch.

use rand::RngExt;
use serde::{Deserialize, Serialize};
use tallyhouse_schema::MICROSECONDS_PER_DAY;

use super::{
    RowContext, Rows, TableSpec, Workload,
    distribution::{derive_rng, draw_percent},
    freight::Freight,
    retail::Retail,
};

pub const BULK_BATCH_ROWS: u64 = 1 << 16;
/// The period from which queries draw their date ranges, and by default that of the rows.
pub const MAX_HISTORY_DAYS: u16 = 730;
const LATE_ROW_PERCENT: u64 = 2;
const MAX_LATE_DAYS: i64 = 60;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum WorkloadName {
    /// The tables `shipments` and `ports`
    Freight,
    /// The tables `sales` and `stores`
    Retail,
}

/// Determines the bulk-loaded rows of a table.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dataset {
    pub workload: WorkloadName,
    pub seed: u64,
    pub row_count: u64,
    /// The time of the last row, in milliseconds since the Unix epoch.
    pub end_time_ms: u64,
    /// The days before `end_time_ms` over which the rows are spread.
    #[serde(default = "get_default_history_days")]
    pub history_days: u16,
}

fn get_default_history_days() -> u16 {
    MAX_HISTORY_DAYS
}

/// Determines, with a [`Dataset`], the rows of one streamed batch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamBatch {
    /// Below 64.
    pub writer: u8,
    /// The arrival time of the rows that are not late. A writer uses each value once.
    pub time_ms: u64,
    pub row_count: u16,
}

pub struct Generator {
    dataset: Dataset,
    workload: Box<dyn Workload>,
}

impl WorkloadName {
    pub fn build_workload(self, seed: u64) -> Box<dyn Workload> {
        match self {
            Self::Freight => Box::new(Freight::new(seed)),
            Self::Retail => Box::new(Retail::new(seed)),
        }
    }
}

impl Dataset {
    pub fn count_bulk_batches(&self) -> u64 {
        self.row_count.div_ceil(BULK_BATCH_ROWS)
    }
}

impl Generator {
    pub fn new(dataset: Dataset) -> Self {
        Self {
            dataset,
            workload: dataset.workload.build_workload(dataset.seed),
        }
    }

    pub fn dataset(&self) -> &Dataset {
        &self.dataset
    }

    pub fn workload(&self) -> &dyn Workload {
        self.workload.as_ref()
    }

    pub fn table(&self) -> &TableSpec {
        self.workload.table()
    }

    /// Returns the rows from `index * BULK_BATCH_ROWS` on. Row times increase with the row index.
    pub fn generate_bulk_batch(&self, index: u64) -> Rows {
        let Dataset {
            seed,
            row_count,
            end_time_ms,
            history_days,
            ..
        } = self.dataset;
        let ids = (index * BULK_BATCH_ROWS).min(row_count)
            ..((index + 1) * BULK_BATCH_ROWS).min(row_count);
        let mut rows =
            Rows::with_capacity(self.table().columns.len(), (ids.end - ids.start) as usize);
        let mut rng = derive_rng("bulk", &[seed, index]);
        let row_interval =
            (i64::from(history_days) * MICROSECONDS_PER_DAY) as f64 / row_count as f64;
        for id in ids {
            let age = ((row_count - id) as f64 - rng.random::<f64>()) * row_interval;
            let context = RowContext {
                id: id as i64,
                writer: self.table().writer_shares.sample_index(&mut rng),
                time_microseconds: end_time_ms as i64 * 1_000 - age as i64,
            };
            self.workload.generate_row(context, &mut rng, &mut rows);
        }
        rows
    }

    pub fn generate_stream_batch(&self, batch: StreamBatch) -> Rows {
        let mut rows = Rows::with_capacity(self.table().columns.len(), batch.row_count.into());
        let mut rng = derive_rng(
            "stream",
            &[self.dataset.seed, batch.writer.into(), batch.time_ms],
        );
        // The bits of an id are: 1, 40 of the time, 6 of the writer, and 16 of the row index.
        let first_id =
            1 << 62 | (batch.time_ms as i64 % (1 << 40)) << 22 | i64::from(batch.writer) << 16;
        for index in 0..batch.row_count {
            let is_late = draw_percent(&mut rng, LATE_ROW_PERCENT);
            let age = if is_late {
                rng.random_range(1..=MAX_LATE_DAYS * MICROSECONDS_PER_DAY)
            } else {
                0
            };
            let context = RowContext {
                id: first_id + i64::from(index),
                writer: batch.writer.into(),
                time_microseconds: batch.time_ms as i64 * 1_000 - age,
            };
            self.workload.generate_row(context, &mut rng, &mut rows);
        }
        rows
    }
}
