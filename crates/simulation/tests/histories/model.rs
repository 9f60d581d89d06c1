//! What the manual says that each operation does. It shares no code with the product.
//!
//! Every write treats each row by itself. So the model keeps the set of possible states of each row: a
//! write with an unknown outcome adds the new states to the old ones, and a read narrows them.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use crate::operation::{
    Assignment, ColumnId, Filter, Grant, OWNER, OnConflict, Operation, RETENTION_DAYS, Row, RowSet,
    User, get_row_day,
};

const MIN_GROUP_SIZE: i64 = 10;

/// The writer and the id.
pub type RowKey = (User, i64);

#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowState {
    pub row: Option<Row>,
    /// The salts of the files and parts of feeds that have saved this row, and so skip it.
    sources: BTreeSet<i64>,
}

/// The effect of a write on one possible state of a row.
pub enum Effect {
    Unchanged,
    Affected(RowState),
    DuplicateKey,
}

/// For each row that a write names, its possible states with their effects.
pub type Effects = BTreeMap<RowKey, Vec<(RowState, Effect)>>;

#[derive(Default, Clone, Copy, PartialEq)]
pub enum Noise {
    #[default]
    Initial,
    Absent,
    Pending,
    Migrated,
}

#[derive(Default)]
pub struct Model {
    pub noise: Noise,
    pub today: i64,
    pub columns: BTreeMap<ColumnId, String>,
    /// It has no expired row.
    pub rows: BTreeMap<RowKey, BTreeSet<RowState>>,
    /// By row and amount, as first read.
    pub perturbed_amounts: BTreeMap<(RowKey, i64), i64>,
    pub grants: BTreeMap<User, Grant>,
    /// The credits that each buyer may have been charged.
    pub charges: BTreeMap<User, RangeInclusive<u64>>,
}

fn write_row(state: &RowState, row: &Row, rule: OnConflict, source: Option<i64>) -> Effect {
    let row = match (&state.row, rule) {
        (None, _) | (_, OnConflict::Replace) => row.clone(),
        // A file skips a row that equals a live one.
        (Some(live_row), OnConflict::Fail) if source.is_some() && live_row == row => row.clone(),
        (Some(_), OnConflict::Fail) => return Effect::DuplicateKey,
        (Some(_), OnConflict::Skip) => return Effect::Unchanged,
        (Some(live_row), OnConflict::UpdateAmount) => Row {
            amount: row.amount,
            ..live_row.clone()
        },
    };
    Effect::Affected(RowState {
        row: Some(row),
        sources: state.sources.iter().copied().chain(source).collect(),
    })
}

fn assign_value(mut row: Row, assignment: &Assignment) -> Row {
    match assignment {
        Assignment::AddToAmount(value) => row.amount += value,
        Assignment::SetPort(port) => row.port.clone_from(port),
        Assignment::SetColumn(column, value) => _ = row.added_values.insert(*column, *value),
    }
    row
}

impl Model {
    /// Otherwise reads have no perturbed amounts, and all grants are exact.
    pub fn has_noise(&self) -> bool {
        matches!(self.noise, Noise::Initial | Noise::Migrated)
    }

    pub fn is_expired(&self, id: i64) -> bool {
        get_row_day(id) < self.today - RETENTION_DAYS
    }

    fn compute_insertion(
        &self,
        writer: User,
        rows: &RowSet,
        compute_effect: impl Fn(&RowState, &Row) -> Effect,
    ) -> Effects {
        let absent = BTreeSet::from([RowState::default()]);
        let compute_effects = |(id, mut row): (i64, Row)| {
            row.added_values.retain(|x, _| self.columns.contains_key(x));
            let states = self.rows.get(&(writer, id)).unwrap_or(&absent).iter();
            let effects = states.map(|state| (state.clone(), compute_effect(state, &row)));
            ((writer, id), effects.collect())
        };
        rows.iter_rows().map(compute_effects).collect()
    }

    fn compute_mutation(
        &self,
        user: User,
        filter: &Filter,
        change_row: impl Fn(Row) -> Option<Row>,
    ) -> Effects {
        let compute_effect = |state: &RowState| match &state.row {
            Some(row) if row.amount <= filter.max_amount => Effect::Affected(RowState {
                row: change_row(row.clone()),
                sources: state.sources.clone(),
            }),
            _ => Effect::Unchanged,
        };
        (self.rows.iter())
            .filter(|((writer, id), _)| [*writer, OWNER].contains(&user) && filter.ids.contains(id))
            .map(|(key, states)| {
                let effects = states.iter().map(|x| (x.clone(), compute_effect(x)));
                (*key, effects.collect())
            })
            .collect()
    }

    /// Returns the effects of a file or a part of a feed, which may skip the rows that it has saved.
    fn compute_source(
        &self,
        writer: User,
        rows: &RowSet,
        rule: OnConflict,
        skips: bool,
    ) -> Effects {
        self.compute_insertion(writer, rows, |state, row| {
            match skips && state.sources.contains(&rows.salt) {
                true => Effect::Unchanged,
                false => write_row(state, row, rule, Some(rows.salt)),
            }
        })
    }

    /// Returns `None` if `operation` is neither a statement that writes nor a load.
    pub fn compute_effects(&self, user: User, operation: &Operation) -> Option<Effects> {
        Some(match operation {
            Operation::Insert(rows, rule) => {
                self.compute_insertion(user, rows, |state, row| write_row(state, row, *rule, None))
            }
            Operation::Load(rows, rule) => {
                self.compute_source(user, rows, *rule, *rule != OnConflict::Replace)
            }
            Operation::Update(filter, assignment) => {
                self.compute_mutation(user, filter, |row| Some(assign_value(row, assignment)))
            }
            Operation::Delete(filter) => self.compute_mutation(user, filter, |_| None),
            _ => return None,
        })
    }

    /// Applies the `parts` in order, since a later one can replace the rows of an earlier one.
    pub fn apply_feed(&mut self, writer: User, parts: &[RowSet], is_confirmed: bool) {
        for rows in parts {
            let effects = self.compute_source(writer, rows, OnConflict::Replace, true);
            self.apply_effects(effects, is_confirmed);
        }
    }

    /// Applies a write. Unless it `is_confirmed`, each row may also be as before.
    pub fn apply_effects(&mut self, effects: Effects, is_confirmed: bool) {
        for (key, effects) in effects {
            let mut states = BTreeSet::new();
            for (state, effect) in effects {
                if !is_confirmed || matches!(effect, Effect::Unchanged) {
                    states.insert(state);
                }
                if let Effect::Affected(new_state) = effect {
                    // A writer cannot derive the seed that nodes have drawn for a row.
                    if self.noise == Noise::Migrated && new_state.row.is_none() {
                        self.perturbed_amounts.retain(|(x, _), _| *x != key);
                    }
                    states.insert(new_state);
                }
            }
            assert!(!states.is_empty(), "the duplicate key {key:?} was accepted");
            if !self.is_expired(key.1) {
                self.rows.insert(key, states);
            }
        }
    }

    /// Applies a successful `operation` that is no write.
    pub fn apply_command(&mut self, operation: &Operation) {
        match operation {
            Operation::AddColumn(column, name) | Operation::RenameColumn(column, name) => {
                self.columns.insert(*column, name.clone());
            }
            Operation::DropColumn(column) => {
                self.columns.remove(column);
                let remove_value = |mut state: RowState| {
                    state
                        .row
                        .as_mut()
                        .map(|row| row.added_values.remove(column));
                    state
                };
                for states in self.rows.values_mut() {
                    *states = states.iter().cloned().map(remove_value).collect();
                }
            }
            Operation::AddNoise => self.noise = Noise::Pending,
            Operation::Vacuum if self.noise == Noise::Pending => self.noise = Noise::Migrated,
            Operation::Grant(buyer, grant) => {
                let is_exact = grant.is_exact || !self.has_noise();
                self.grants.insert(*buyer, Grant { is_exact, ..*grant });
            }
            Operation::Revoke(buyer) => _ = self.grants.remove(buyer),
            Operation::SkipDay => {
                self.today += 1;
                let rows = std::mem::take(&mut self.rows).into_iter();
                self.rows = rows.filter(|((_, id), _)| !self.is_expired(*id)).collect();
            }
            _ => {}
        }
    }

    /// Charges `buyer` for one answer. It may owe nothing for one that it has not `received`.
    pub fn add_charge(&mut self, buyer: User, is_received: bool) {
        let price = self.grants.get(&buyer).map_or(0, |grant| grant.price);
        let (min, max) = self.get_charges(buyer).into_inner();
        let charges = min + price * u64::from(is_received)..=max + price;
        self.charges.insert(buyer, charges);
    }

    pub fn get_charges(&self, buyer: User) -> RangeInclusive<u64> {
        self.charges.get(&buyer).cloned().unwrap_or(0..=0)
    }

    /// Returns the row count and the sum of each port that `grant` shows, or `None` if that takes a read.
    pub fn compute_answer(
        &self,
        grant: Grant,
        first_day: i64,
    ) -> Option<BTreeMap<String, (i64, i64)>> {
        let mut groups = BTreeMap::<_, (i64, i64)>::new();
        let rows = self.rows.iter();
        for (key, states) in rows.filter(|((_, id), _)| get_row_day(*id) >= first_day) {
            let row = &states.first()?.row;
            states.iter().all(|x| x.row == *row).then_some(())?;
            let Some(row) = row else { continue };
            let (row_count, sum) = groups.entry(row.port.clone()).or_default();
            *row_count += 1;
            *sum += match grant.is_exact {
                true => row.amount,
                false => *self.perturbed_amounts.get(&(*key, row.amount))?,
            };
        }
        groups.retain(|_, (row_count, _)| *row_count >= MIN_GROUP_SIZE);
        Some(groups)
    }
}
