//! Checks that answers have exactly the rows that feeds, statements and expiry can have left.
//!
//! Each source of operations has its own rows, and starts an operation only after the preceding one has
//! ended. The checker follows every order that the clients' records allow, and keeps those that explain
//! each answer. A statement without an outcome can take effect at any later time, once and as a whole.

use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    pub amount: i64,
    pub day: i64,
}

/// By id.
pub type Rows = BTreeMap<i64, Row>;

#[derive(Debug, Clone)]
pub enum Operation {
    /// A record of a feed, which is never lost or overtaken. It replaces the row with its id.
    Record(i64, Row),
    /// Adds each row, or adds its amount to the row with its id.
    Upsert(Rows),
    /// Adds an amount to the rows with these ids.
    Update(Vec<i64>, i64),
    Delete(Vec<i64>),
}

#[derive(Debug, Clone, Copy)]
pub struct Confirmation {
    /// Every state from this height on includes the operation.
    pub height: u64,
    pub row_count: usize,
}

#[derive(Debug, Clone)]
pub struct Event {
    pub operation: Operation,
    pub confirmation: Option<Confirmation>,
}

/// The rows that one source has in a verified answer.
#[derive(Debug, Clone)]
pub struct Observation {
    pub height: u64,
    /// Follows from the header's timestamp and the table's retention.
    pub first_day: i64,
    /// The operations that had started when the answer arrived.
    pub started_count: usize,
    pub rows: Rows,
}

/// The id of each row that an operation changes, with the old and the new version.
type Effect = Vec<(i64, Option<Row>, Option<Row>)>;

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Model {
    next_index: usize,
    first_day: i64,
    unconfirmed: BTreeSet<Effect>,
    rows: Rows,
}

impl Model {
    fn compute_effect(&self, operation: &Operation) -> Effect {
        let get_row = |id: &i64| self.rows.get(id).copied();
        let add_amount = |old: Row, amount| Row {
            amount: old.amount + amount,
            ..old
        };
        let change_rows = |ids: &[i64], change: &dyn Fn(Row) -> Option<Row>| {
            Vec::from_iter(
                ids.iter()
                    .filter_map(|id| Some((*id, get_row(id), change(get_row(id)?)))),
            )
        };
        match operation {
            Operation::Record(id, row) => vec![(*id, get_row(id), Some(*row))],
            Operation::Upsert(rows) => Vec::from_iter(rows.iter().map(|(id, row)| {
                (
                    *id,
                    get_row(id),
                    Some(get_row(id).map_or(*row, |old| add_amount(old, row.amount))),
                )
            })),
            Operation::Update(ids, amount) => {
                change_rows(ids, &|old| Some(add_amount(old, *amount)))
            }
            Operation::Delete(ids) => change_rows(ids, &|_| None),
        }
    }

    /// Returns `None` if a row is no longer the one that the operation read.
    fn apply_effect(mut self, effect: &Effect) -> Option<Self> {
        self.unconfirmed.remove(effect);
        for (id, old, new) in effect {
            if self.rows.remove(id) != *old {
                return None;
            }
            self.rows
                .extend(new.filter(|x| x.day >= self.first_day).map(|x| (*id, x)));
        }
        Some(self)
    }

    fn list_successors(&self, events: &[Event], observation: &Observation) -> Vec<Self> {
        let late = self.unconfirmed.iter();
        let mut successors = Vec::from_iter(late.filter_map(|x| self.clone().apply_effect(x)));
        if self.first_day < observation.first_day {
            let mut next = self.clone();
            next.first_day += 1;
            next.rows.retain(|_, row| row.day >= next.first_day);
            successors.push(next);
        }
        let Some(event) = events[..observation.started_count].get(self.next_index) else {
            return successors;
        };
        let (effect, mut next) = (self.compute_effect(&event.operation), self.clone());
        next.next_index += 1;
        match (&event.operation, event.confirmation) {
            (_, Some(confirmation)) if confirmation.row_count != effect.len() => {}
            (Operation::Record(..), _) | (_, Some(_)) => {
                successors.extend(next.apply_effect(&effect))
            }
            (_, None) => {
                next.unconfirmed
                    .extend((!effect.is_empty()).then_some(effect));
                successors.push(next);
            }
        }
        successors
    }
}

/// Fails at the first of `observations` that no order of `events` explains. No row before `first_day` was
/// ever live.
pub fn check_history(
    events: &[Event],
    mut observations: Vec<Observation>,
    first_day: i64,
) -> Result<(), String> {
    observations.sort_by_key(|x| x.height);
    let mut models = BTreeSet::from([Model {
        first_day,
        ..Model::default()
    }]);
    for observation in &observations {
        let mut unvisited = Vec::from_iter(models.iter().cloned());
        while let Some(model) = unvisited.pop() {
            let successors = model.list_successors(events, observation);
            unvisited.extend(successors.into_iter().filter(|x| models.insert(x.clone())));
        }
        let is_confirmed = |x: &Event| {
            x.confirmation
                .is_some_and(|x| x.height <= observation.height)
        };
        let counts =
            events.iter().rposition(is_confirmed).map_or(0, |x| x + 1)..=observation.started_count;
        models.retain(|x| counts.contains(&x.next_index) && x.first_day == observation.first_day);
        if models.iter().all(|x| x.rows != observation.rows) {
            let list_differences = |model: &Model| {
                let ids = BTreeSet::from_iter(model.rows.keys().chain(observation.rows.keys()));
                let versions = ids.into_iter().map(|id| {
                    (
                        *id,
                        model.rows.get(id).copied(),
                        observation.rows.get(id).copied(),
                    )
                });
                Vec::from_iter(versions.filter(|(_, expected, actual)| expected != actual))
            };
            return Err(format!(
                "no state after {counts:?} operations has the rows of height {}; the nearest differs in (id, expected, actual) {:?}",
                observation.height,
                models.iter().map(list_differences).min_by_key(Vec::len)
            ));
        }
        models.retain(|x| x.rows == observation.rows);
    }
    Ok(())
}

#[test]
fn the_checker_accepts_late_statements_and_rejects_each_anomaly() {
    let build_rows = |rows: &[(i64, i64)]| {
        Rows::from_iter(
            rows.iter()
                .map(|&(id, amount)| (id, Row { amount, day: id })),
        )
    };
    let events = [
        (Operation::Record(0, Row { amount: 5, day: 0 }), None),
        (
            Operation::Upsert(build_rows(&[(1, 1), (2, 1)])),
            Some((10, 2)),
        ),
        (Operation::Upsert(build_rows(&[(1, 10), (3, 10)])), None),
        (Operation::Delete(vec![2, 4]), Some((20, 1))),
    ]
    .map(|(operation, confirmation)| Event {
        operation,
        confirmation: confirmation.map(|(height, row_count)| Confirmation { height, row_count }),
    });
    let is_valid = |answers: &[(u64, i64, Rows)]| {
        let observations = answers
            .iter()
            .cloned()
            .map(|(height, first_day, rows)| Observation {
                height,
                first_day,
                started_count: events.len(),
                rows,
            });
        check_history(&events, observations.collect(), 0).is_ok()
    };
    let before = || build_rows(&[(0, 5), (1, 1)]);
    let after = || build_rows(&[(0, 5), (1, 11), (3, 10)]);
    let expired = || build_rows(&[(1, 11), (3, 10)]);
    assert!(is_valid(&[
        (9, 0, Rows::new()),
        (20, 0, before()),
        (21, 0, after()),
        (22, 1, expired())
    ]));
    assert!(!is_valid(&[(20, 0, after()), (21, 0, before())]));
    for (anomaly, first_day, rows) in [
        ("a lost record", 0, expired()),
        ("an expired row", 1, after()),
        ("a deleted row", 0, build_rows(&[(0, 5), (1, 1), (2, 1)])),
        ("half a statement", 0, build_rows(&[(0, 5), (1, 11)])),
        (
            "a repeated statement",
            0,
            build_rows(&[(0, 5), (1, 21), (3, 20)]),
        ),
    ] {
        assert!(!is_valid(&[(20, first_day, rows)]), "{anomaly}");
    }
}
