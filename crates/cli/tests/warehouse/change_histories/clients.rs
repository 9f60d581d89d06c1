//! Writers and readers that record what they send and get back.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use futures::stream;
use rand::random_range;
use tallyhouse_client::{Client, ClientError, Feed, FeedRecords};
use tallyhouse_ledger::{MILLISECONDS_PER_DAY, TableName};
use tallyhouse_schema::{RowBatch, Value};

use super::checker::{Confirmation, Event, Observation, Operation, Row, Rows};
use crate::{
    deletions::run_mutation,
    fixture::{TIMEOUT, format_rows, run_sql},
};

pub const RETENTION_DAYS: i64 = 2;
/// The first has a primary key.
pub const TABLES: [&str; 2] = ["keyed", "unkeyed"];
/// The values of the column `source`. The first two are the lanes of a feed.
pub const SOURCES: [&str; 4] = ["feed", "late", "first", "second"];
/// The first statements of a source, whose rows have negative ids.
pub const LARGE_INSERTION_COUNT: i64 = 6;
const LARGE_INSERTION_ROWS: i64 = 1_024;
const GROUP_RECORDS: usize = 96;
/// Bounds the states that the checker compares with an answer.
const MAX_UNREAD_GROUPS: usize = 4;

/// A table, and one of [`SOURCES`].
pub type Source = (&'static str, &'static str);

#[derive(Default)]
pub struct SourceHistory {
    pub events: Vec<Event>,
    pub observations: Vec<Observation>,
}

#[derive(Default)]
pub struct History {
    pub day: i64,
    pub sources: BTreeMap<Source, SourceHistory>,
    /// The source and the event index of each record of a table's feed.
    feeds: BTreeMap<&'static str, Vec<(&'static str, usize)>>,
    /// The groups of records since a table's last answer.
    unread_counts: BTreeMap<&'static str, usize>,
    /// Ends the input of the feeds.
    pub is_complete: bool,
}

#[derive(Default)]
pub struct Recorder(Mutex<History>);

impl History {
    /// Returns the index of the new event.
    fn add_event(&mut self, source: Source, operation: Operation) -> usize {
        let events = &mut self.sources.entry(source).or_default().events;
        events.push(Event {
            operation,
            confirmation: None,
        });
        events.len() - 1
    }

    fn confirm_event(&mut self, source: Source, index: usize, confirmation: Confirmation) {
        let event = &mut self.sources.entry(source).or_default().events[index];
        event.confirmation.get_or_insert(confirmation);
    }

    /// Adds a group of records, of which some are late, and in a keyed table some revise recent keys.
    fn extend_feed(&mut self, table: &'static str) {
        for index in 0..GROUP_RECORDS {
            let (offset, is_late) = (self.feeds[table].len() as i64, index % 8 == 7);
            let (source, id) = match table == TABLES[0] {
                true if index % 3 == 1 => (
                    SOURCES[0],
                    offset - random_range(0..=offset >> random_range(0..8)),
                ),
                true => (SOURCES[0], offset),
                false => (SOURCES[usize::from(is_late)], offset),
            };
            let row = Row {
                amount: offset,
                day: self.day - RETENTION_DAYS * i64::from(is_late),
            };
            let event_index = self.add_event((table, source), Operation::Record(id, row));
            self.feeds
                .entry(table)
                .or_default()
                .push((source, event_index));
        }
    }

    /// Returns the records from `offset` on, or `None` at the end of the feed.
    fn read_records(
        &mut self,
        table: &'static str,
        offset: usize,
        column_count: usize,
    ) -> Option<FeedRecords> {
        if offset == self.feeds.entry(table).or_default().len() {
            let unread_count = self.unread_counts.entry(table).or_default();
            if self.is_complete {
                return None;
            } else if *unread_count < MAX_UNREAD_GROUPS {
                *unread_count += 1;
                self.extend_feed(table);
            }
        }
        let rows = self.feeds[table][offset..].iter().map(|&(source, index)| {
            let Operation::Record(id, row) = self.sources[&(table, source)].events[index].operation
            else {
                panic!("event {index} of {source} is no record");
            };
            let mut values = vec![Value::Text(source.into())];
            values.extend([id, row.amount, row.day].map(|x| Value::Integer(x.into())));
            values.resize(column_count, Value::Null);
            values
        });
        Some(FeedRecords {
            rows: RowBatch::from_rows(column_count, rows),
            offsets: (offset as u64..self.feeds[table].len() as u64).collect(),
            ..FeedRecords::default()
        })
    }
}

fn format_statement((table, source): Source, operation: &Operation) -> String {
    let format_filter = |ids: &[i64]| {
        format!(
            "WHERE source = '{source}' AND id IN ({})",
            Vec::from_iter(ids.iter().map(i64::to_string)).join(", ")
        )
    };
    match operation {
        Operation::Record(..) => panic!("a record is no statement"),
        Operation::Upsert(rows) => {
            let rows = rows.iter().map(|(id, x)| {
                format!(
                    "('{source}', {id}, {}, date '1970-01-01' + {})",
                    x.amount, x.day
                )
            });
            let clause = match table == TABLES[0] {
                true => {
                    "ON CONFLICT (source, id) DO UPDATE SET amount = keyed.amount + excluded.amount"
                }
                false => "",
            };
            format!(
                "INSERT INTO {table} VALUES {} {clause}",
                Vec::from_iter(rows).join(", ")
            )
        }
        Operation::Update(ids, amount) => format!(
            "UPDATE {table} SET amount = amount + {amount} {}",
            format_filter(ids)
        ),
        Operation::Delete(ids) => format!("DELETE FROM {table} {}", format_filter(ids)),
    }
}

/// Returns one statement, so one state, with the rows, with totals that views and generations serve, with
/// extremes, and with a join.
fn format_query(table: &str) -> String {
    format!(
        "SELECT 'row', source, id, amount, day - date '1970-01-01' FROM {table} \
         UNION ALL SELECT 'total', source, count(*), sum(amount), 0 FROM {table} GROUP BY source \
         UNION ALL SELECT 'daily', source, count(*), sum(amount), day - date '1970-01-01' FROM {table} GROUP BY source, day \
         UNION ALL SELECT 'extreme', source, min(amount), max(amount), 0 FROM {table} GROUP BY source \
         UNION ALL SELECT 'join', source, count(*), sum(amount * weight), 0 FROM {table} JOIN weights USING (id) GROUP BY source"
    )
}

/// Returns the aggregates of [`format_query`] over `rows`.
fn compute_aggregates(source: &str, rows: &Rows) -> Vec<String> {
    let mut groups = BTreeMap::<_, Vec<i64>>::new();
    for (id, row) in rows {
        for key in [("total", 0), ("daily", row.day), ("extreme", 0)] {
            groups.entry(key).or_default().push(row.amount);
        }
        if (0..super::WEIGHT_COUNT).contains(id) {
            groups.entry(("join", 0)).or_default().push(row.amount * id);
        }
    }
    Vec::from_iter(groups.into_iter().map(|((kind, day), mut amounts)| {
        amounts.sort_unstable();
        let (first, second) = match kind {
            "extreme" => (amounts[0], amounts[amounts.len() - 1]),
            _ => (amounts.len() as i64, amounts.iter().sum()),
        };
        format!("{kind},{source},{first},{second},{day}")
    }))
}

impl Recorder {
    pub fn lock_history(&self) -> MutexGuard<'_, History> {
        self.0.lock().unwrap()
    }

    fn confirm_records(
        &self,
        client: &Client,
        table: &'static str,
        record_count: u64,
    ) -> Result<(), ClientError> {
        let confirmation = Confirmation {
            height: client.session().get_write_height()?,
            row_count: 1,
        };
        let mut history = self.lock_history();
        for offset in 0..record_count as usize {
            let (source, index) = history.feeds[table][offset];
            history.confirm_event((table, source), index, confirmation);
        }
        Ok(())
    }

    /// Replays the feed of `table` from its start, and follows it until the history is complete.
    pub async fn run_feed(&self, client: &Client, table: &'static str) -> Result<(), ClientError> {
        let name = TableName {
            namespace: client.namespace(),
            name: table.into(),
        };
        let mut feed = Feed::open(client.session(), &name, "changes", TIMEOUT).await?;
        if table == TABLES[0] {
            feed.enable_upserts()?;
        }
        let (writer, column_count) = (
            feed.open_writer(None).await?,
            feed.table().definition.schema.columns().len(),
        );
        self.confirm_records(client, table, writer.get_position())?;
        let records = stream::unfold(0, |offset| async move {
            tokio::time::sleep(Duration::from_millis(300)).await;
            let records = self
                .lock_history()
                .read_records(table, offset, column_count)?;
            let end = offset + records.offsets.len();
            Some((Ok(records), end))
        });
        let report = writer.save_records(records, |_| {}).await?;
        self.confirm_records(client, table, report.row_count)
    }

    /// Runs the next statement of `source`. The owner signs some of the updates and deletions.
    pub async fn run_statement(
        &self,
        [owner, writer]: &[Client; 2],
        source: Source,
    ) -> Result<(), ClientError> {
        let (sql, index, client) = {
            let mut history = self.lock_history();
            let count = history.sources.entry(source).or_default().events.len() as i64;
            // Without a primary key, each insertion has new ids.
            let first_id = if source.0 == TABLES[0] { 0 } else { 8 * count };
            let (amount, signer) = (
                random_range(-1_000_000..1_000_000),
                [owner, writer][random_range(0..2)],
            );
            let recent_ids = (0..first_id + 8).filter(|_| rand::random());
            let old_ids =
                (0..20).map(|_| !random_range(0..LARGE_INSERTION_COUNT * LARGE_INSERTION_ROWS));
            let ids = Vec::from_iter(BTreeSet::from_iter(recent_ids.chain(old_ids)));
            let build_row = |_| {
                (
                    first_id + random_range(0..8),
                    Row {
                        amount,
                        day: history.day - random_range(0..=RETENTION_DAYS),
                    },
                )
            };
            let (operation, client) = match count % 4 {
                _ if count < LARGE_INSERTION_COUNT => {
                    let indexes = count * LARGE_INSERTION_ROWS..(count + 1) * LARGE_INSERTION_ROWS;
                    (
                        Operation::Upsert(
                            indexes
                                .map(|x| {
                                    (
                                        !x,
                                        Row {
                                            amount: x % 100,
                                            day: history.day,
                                        },
                                    )
                                })
                                .collect(),
                        ),
                        writer,
                    )
                }
                1 => (Operation::Update(ids, amount), signer),
                3 => (Operation::Delete(ids), signer),
                _ => (Operation::Upsert((0..6).map(build_row).collect()), writer),
            };
            (
                format_statement(source, &operation),
                history.add_event(source, operation),
                client,
            )
        };
        let row_count = run_mutation(client, &sql).await? as usize;
        let height = client.session().get_write_height()?;
        self.lock_history()
            .confirm_event(source, index, Confirmation { height, row_count });
        Ok(())
    }

    /// Records the rows of one answer, and checks its aggregates and its row count against them.
    pub async fn read_table(
        &self,
        client: &Client,
        table: &'static str,
    ) -> Result<(), ClientError> {
        let response = run_sql(client, &format_query(table)).await?;
        let state = response
            .commitments
            .iter()
            .find(|x| x.table.name == table)
            .unwrap();
        let (lines, mut actual): (Vec<_>, _) = format_rows(&response)
            .into_iter()
            .partition(|x| x.starts_with("row,"));
        let (mut history, mut expected, mut row_count) = (self.lock_history(), Vec::new(), 0);
        for source in SOURCES {
            let prefix = format!("row,{source},");
            let rows = Rows::from_iter(lines.iter().filter_map(|line| {
                let values = Vec::from_iter(
                    line.strip_prefix(&prefix)?
                        .split(',')
                        .map(|x| x.parse().unwrap()),
                );
                Some((
                    values[0],
                    Row {
                        amount: values[1],
                        day: values[2],
                    },
                ))
            }));
            expected.extend(compute_aggregates(source, &rows));
            row_count += rows.len();
            let SourceHistory {
                events,
                observations,
            } = history.sources.entry((table, source)).or_default();
            observations.push(Observation {
                height: state.height,
                first_day: (state.signed_at_ms / MILLISECONDS_PER_DAY) as i64 - RETENTION_DAYS,
                started_count: events.len(),
                rows,
            });
        }
        history.unread_counts.remove(table);
        drop(history);
        assert_eq!(
            [lines.len(), state.row_count as usize],
            [row_count; 2],
            "the rows, the row_count and the distinct ids of {state:?}"
        );
        actual.sort();
        expected.sort();
        assert_eq!(actual, expected, "{state:?}");
        Ok(())
    }
}
