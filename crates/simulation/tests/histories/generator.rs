//! Draws a history from a seed. It sees no outcome, so a seed always gives the same steps.

use std::{collections::BTreeMap, ops::Range};

use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::operation::{
    Assignment, BUYERS, ColumnId, Disturbance, Filter, Grant, History, IDS_PER_DAY, NODE_COUNT,
    OWNER, OnConflict, Operation, RowSet, Step, TableKind, User, WRITERS,
};

const STEP_COUNT: usize = 50;
/// A segment of the smallest geometry has 1,024 rows, and a load resumes by segments.
const LARGE_FILE_ROWS: Range<i64> = 1_030..1_300;

/// Returns `None` if the history so far does not allow the operation.
type Draw = fn(&mut Generator) -> Option<(User, Operation)>;

const WEIGHTED_DRAWS: &[(u32, Draw)] = &[
    (4, Generator::draw_insert),
    (4, Generator::draw_new_load),
    (5, Generator::draw_repeated_load),
    (4, Generator::draw_feed),
    (4, Generator::draw_update),
    (4, Generator::draw_delete),
    (4, Generator::draw_column_change),
    (2, |_| Some((OWNER, Operation::Vacuum))),
    (2, Generator::draw_noise_addition),
    (1, |_| Some((OWNER, Operation::RenameTable))),
    (2, Generator::draw_grant),
    (6, Generator::draw_purchase),
    (2, Generator::draw_node_restart),
    (1, Generator::draw_day_skip),
    (1, Generator::draw_wait),
    (1, |_| Some((OWNER, Operation::ReadRows))),
    (1, |x| Some((x.choose(&BUYERS), Operation::SettlePayments))),
];

struct Generator {
    rng: StdRng,
    table: TableKind,
    next_id: i64,
    /// Numbers columns, their names and row sets.
    next_number: u32,
    columns: BTreeMap<ColumnId, String>,
    written_ids: Vec<(User, Range<i64>)>,
    /// Each with the id up to which it can grow.
    files: Vec<(User, RowSet, i64)>,
    feeds: BTreeMap<User, Vec<RowSet>>,
    is_node_down: bool,
    lacks_noise: bool,
}

pub fn generate_history(seed: u64) -> History {
    let table = [TableKind::Keyed, TableKind::Mutable, TableKind::AppendOnly][seed as usize % 3];
    let has_initial_noise = seed.is_multiple_of(2);
    let mut generator = Generator {
        rng: StdRng::seed_from_u64(seed),
        table,
        next_id: 0,
        next_number: 0,
        columns: BTreeMap::new(),
        written_ids: Vec::new(),
        files: Vec::new(),
        feeds: BTreeMap::new(),
        is_node_down: false,
        lacks_noise: !has_initial_noise,
    };
    let jitter_ms = generator.choose(&[0, 0, 3, 30]);
    let mut steps = Vec::from_iter(BUYERS.map(|x| Step::from(generator.draw_grant_to(x))));
    steps.push(generator.draw_added_column().into());
    while steps.len() < STEP_COUNT {
        let Some(step) = generator.draw_step() else {
            continue;
        };
        // A read that follows at once races with the batches of an interrupted write.
        let is_read_next = step.disturbance.is_some() && generator.rng.random_ratio(1, 3);
        steps.push(step);
        steps.extend(is_read_next.then(|| (OWNER, Operation::ReadRows).into()));
    }
    steps.push((OWNER, Operation::ReadRows).into());
    steps.extend(BUYERS.map(|buyer| (buyer, Operation::SettlePayments).into()));
    History {
        table,
        has_initial_noise,
        jitter_ms,
        steps,
    }
}

impl Generator {
    fn choose<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.rng).unwrap()
    }

    fn allocate_number(&mut self) -> u32 {
        self.next_number += 1;
        self.next_number
    }

    fn draw_step(&mut self) -> Option<Step> {
        let (_, draw) = (WEIGHTED_DRAWS.choose_weighted(&mut self.rng, |x| x.0)).unwrap();
        let (user, operation) = draw(self)?;
        Some(Step {
            user,
            disturbance: self.draw_disturbance(&operation),
            operation,
        })
    }

    fn draw_disturbance(&mut self, operation: &Operation) -> Option<Disturbance> {
        use Operation::*;
        let is_write = matches!(
            operation,
            Insert(..) | Load(..) | Feed(..) | Update(..) | Delete(_)
        );
        let is_purchase = matches!(operation, Purchase(_));
        // A statement may name the column, and a dropped one decides whether a keyed row is equal.
        let allows_any_column_change = match operation {
            Load(_, OnConflict::Fail) => self.table != TableKind::Keyed,
            _ => matches!(operation, Load(..) | Feed(..) | Delete(_) | Purchase(_)),
        };
        // A message takes 1 ms, and most waits end at a block, of which there is one every 200 ms.
        let after_ms = 200 * self.choose(&[0, 0, 0, 1, 1, 2, 3]) + self.rng.random_range(1..25);
        match self.rng.random_range(0..14) {
            0..3 if is_write || matches!(operation, Purchase(_) | Vacuum) => {
                Some(Disturbance::KillClient { after_ms })
            }
            3 | 4 if is_write => Some(Disturbance::StopChain { after_ms }),
            5 | 6 if is_write || is_purchase => {
                let operation = match self.rng.random_ratio(1, 3) {
                    _ if let Some((_, addition)) = self.draw_noise_addition() => addition,
                    true => Vacuum,
                    false if allows_any_column_change => self.draw_column_change()?.1,
                    false => self.draw_added_column().1,
                };
                Some(Disturbance::RunAsOwner {
                    operation,
                    after_ms,
                })
            }
            7 if !self.is_node_down => {
                self.is_node_down = true;
                let cluster = self.rng.random_range(0..NODE_COUNT);
                Some(Disturbance::CrashNode { cluster, after_ms })
            }
            _ => None,
        }
    }

    /// Draws up to `max_count` ids that begin within an earlier write, and returns its writer too.
    fn draw_written_ids(&mut self, max_count: i64) -> Option<(User, Range<i64>)> {
        let (writer, ids) = self
            .written_ids
            .iter()
            .rev()
            .take(4)
            .choose(&mut self.rng)?;
        let first_id = self.rng.random_range(ids.clone());
        let end_id = first_id + self.rng.random_range(1..=max_count);
        Some((*writer, first_id..end_id))
    }

    /// Draws `row_count` new rows of `writer`, or for a primary key sometimes earlier ids.
    fn draw_rows(&mut self, writer: User, row_count: i64) -> (User, RowSet) {
        let is_reusing_ids = self.table == TableKind::Keyed && self.rng.random_ratio(2, 5);
        let reused_ids = is_reusing_ids.then(|| self.draw_written_ids(row_count));
        let (writer, ids) = reused_ids.flatten().unwrap_or_else(|| {
            let ids = self.next_id..self.next_id + row_count;
            self.next_id = ids.end;
            (writer, ids)
        });
        self.written_ids.push((writer, ids.clone()));
        let rows = RowSet {
            ids,
            salt: self.allocate_number().into(),
            columns: self.columns.clone(),
        };
        (writer, rows)
    }

    fn draw_conflict_rule(&mut self, rules: &[OnConflict]) -> OnConflict {
        match self.table {
            TableKind::Keyed => self.choose(rules),
            TableKind::AppendOnly | TableKind::Mutable => OnConflict::Fail,
        }
    }

    fn draw_insert(&mut self) -> Option<(User, Operation)> {
        let (writer, row_count) = (self.choose(&WRITERS), self.rng.random_range(1..40));
        let (writer, rows) = self.draw_rows(writer, row_count);
        let rules = [OnConflict::Fail, OnConflict::Skip, OnConflict::UpdateAmount];
        let rule = self.draw_conflict_rule(&rules);
        Some((writer, Operation::Insert(rows, rule)))
    }

    fn draw_new_load(&mut self) -> Option<(User, Operation)> {
        let row_count = match self.files.len() {
            1 => self.rng.random_range(LARGE_FILE_ROWS),
            _ => self.rng.random_range(2..100),
        };
        let writer = self.choose(&WRITERS);
        let (writer, mut rows) = self.draw_rows(writer, row_count);
        let end_id = rows.ids.end;
        if rows.is_growing() {
            rows.ids.end -= self.rng.random_range(0..row_count.min(60));
        }
        self.files.push((writer, rows.clone(), end_id));
        Some(self.draw_load(writer, rows, &[OnConflict::Fail, OnConflict::Replace]))
    }

    fn draw_load(&mut self, writer: User, rows: RowSet, rules: &[OnConflict]) -> (User, Operation) {
        // A run without `--upsert` finishes an interrupted upsert of the grown file, with all of its rows.
        let rule = self.draw_conflict_rule(if rows.is_growing() {
            &rules[..1]
        } else {
            rules
        });
        (writer, Operation::Load(rows, rule))
    }

    fn draw_repeated_load(&mut self) -> Option<(User, Operation)> {
        // Recent files are the ones that were interrupted, and whose rows have changed.
        let max_file_count = self.choose(&[1, 2, usize::MAX]);
        let files = self.files.iter_mut().rev().take(max_file_count);
        let (writer, rows, end_id) = files.choose(&mut self.rng)?;
        rows.ids.end = (*end_id).min(rows.ids.end + self.rng.random_range(0..3) * 7);
        let (writer, mut rows) = (*writer, rows.clone());
        if !rows.is_growing() && self.rng.random() {
            for (column, name) in &mut rows.columns {
                *name = self.columns.get(column).unwrap_or(name).clone();
            }
        }
        let rules = [OnConflict::Fail, OnConflict::Fail, OnConflict::Replace];
        Some(self.draw_load(writer, rows, &rules))
    }

    fn draw_feed(&mut self) -> Option<(User, Operation)> {
        let (writer, row_count) = (self.choose(&WRITERS), self.rng.random_range(1..60));
        let (writer, rows) = self.draw_rows(writer, row_count);
        let rule = self.draw_conflict_rule(&[OnConflict::Replace]);
        let feed = self.feeds.entry(writer).or_default();
        feed.push(rows);
        Some((writer, Operation::Feed(feed.clone(), rule)))
    }

    /// Also returns who runs the statement: the writer of its rows, or the owner.
    fn draw_filter(&mut self, max_row_count: i64) -> Option<(User, Filter)> {
        let (writer, ids) = (self.draw_written_ids(max_row_count))
            .filter(|_| self.table != TableKind::AppendOnly)?;
        let max_amount = self.choose(&[500, 9_999]);
        let user = self.choose(&[writer, writer, OWNER]);
        Some((user, Filter { ids, max_amount }))
    }

    fn draw_update(&mut self) -> Option<(User, Operation)> {
        let (user, filter) = self.draw_filter(40)?;
        let value = self.rng.random_range(1..9);
        let column = self.columns.keys().copied().choose(&mut self.rng);
        let assignment = match (self.rng.random_range(0..3), column) {
            (0, Some(column)) => Assignment::SetColumn(column, value),
            (1, _) => Assignment::SetPort(format!("port{value}")),
            _ => Assignment::AddToAmount(value),
        };
        Some((user, Operation::Update(filter, assignment)))
    }

    fn draw_delete(&mut self) -> Option<(User, Operation)> {
        let max_row_count = self.choose(&[10, 1_000]);
        let (user, filter) = self.draw_filter(max_row_count)?;
        Some((user, Operation::Delete(filter)))
    }

    fn draw_added_column(&mut self) -> (User, Operation) {
        let column = self.allocate_number();
        self.columns.insert(column, format!("c{column}"));
        (OWNER, Operation::AddColumn(column, format!("c{column}")))
    }

    fn draw_column_change(&mut self) -> Option<(User, Operation)> {
        let column = self.columns.keys().copied().choose(&mut self.rng);
        match (self.rng.random_range(0..4), column) {
            (3, _) => Some((OWNER, Operation::WidenColumns)),
            (0, Some(column)) => {
                let name = format!("c{}", self.allocate_number());
                self.columns.insert(column, name.clone());
                Some((OWNER, Operation::RenameColumn(column, name)))
            }
            (1, Some(column)) => {
                self.columns.remove(&column);
                Some((OWNER, Operation::DropColumn(column)))
            }
            _ => Some(self.draw_added_column()),
        }
    }

    fn draw_noise_addition(&mut self) -> Option<(User, Operation)> {
        self.written_ids.get(2)?;
        std::mem::take(&mut self.lacks_noise).then_some((OWNER, Operation::AddNoise))
    }

    fn draw_grant_to(&mut self, buyer: User) -> (User, Operation) {
        let grant = Grant {
            is_exact: self.rng.random(),
            price: self.rng.random_range(1..9),
        };
        (OWNER, Operation::Grant(buyer, grant))
    }

    fn draw_grant(&mut self) -> Option<(User, Operation)> {
        let buyer = self.choose(&BUYERS);
        Some(match self.rng.random_ratio(1, 3) {
            true => (OWNER, Operation::Revoke(buyer)),
            false => self.draw_grant_to(buyer),
        })
    }

    fn draw_purchase(&mut self) -> Option<(User, Operation)> {
        self.written_ids.first()?;
        let first_day = self.next_id / IDS_PER_DAY - self.rng.random_range(0..6);
        Some((self.choose(&BUYERS), Operation::Purchase(first_day)))
    }

    fn draw_node_restart(&mut self) -> Option<(User, Operation)> {
        std::mem::take(&mut self.is_node_down).then_some((OWNER, Operation::RestartNodes))
    }

    /// A wait costs as much CPU time as a whole history, so few have one.
    fn draw_wait(&mut self) -> Option<(User, Operation)> {
        (self.rng.random_ratio(1, 8)).then_some((OWNER, Operation::Wait))
    }

    fn draw_day_skip(&mut self) -> Option<(User, Operation)> {
        self.next_id = (self.next_id / IDS_PER_DAY + 1) * IDS_PER_DAY;
        Some((OWNER, Operation::SkipDay))
    }
}
