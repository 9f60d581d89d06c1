//! Compares outcomes with the model, and then updates the model. Each violation panics.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use tallyhouse_client::{
    ClientError, ErrorKind, QueryResponse,
    sql::{Datum, QueryOutput},
};
use tallyhouse_ledger::testing::INITIAL_BALANCE;
use tallyhouse_ledger_types::Account;

use crate::{
    inputs::{BASE_COLUMNS, FIRST_DAY, get_identity},
    model::{Effect, Effects, Model, RowKey, RowState},
    operation::{Disturbance, Operation, Row, Step, User, WRITERS, get_row_day},
};

const DUPLICATE_KEY_SQLSTATE: &str = "23505";

pub enum Outcome {
    /// With the row count of a statement.
    Done(Option<u64>),
    Rows(Box<QueryResponse>),
    /// The buyer's account, and the sum of its settled payments.
    Settled(Account, u64),
    Failed(ClientError),
    Killed,
}

impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Done(None) => write!(formatter, "done"),
            Self::Done(Some(row_count)) => write!(formatter, "affected {row_count} rows"),
            Self::Rows(x) => write!(formatter, "returned {} rows", x.output.rows.len()),
            Self::Settled(_, paid_amount) => write!(formatter, "paid {paid_amount} credits"),
            Self::Failed(error) => write!(formatter, "failed with {}: {error}", error.sqlstate),
            Self::Killed => write!(formatter, "killed"),
        }
    }
}

pub fn check_outcome(model: &mut Model, step: &Step, outcome: Outcome) {
    let is_chain_stopped = matches!(step.disturbance, Some(Disturbance::StopChain { .. }));
    let is_unknown = match &outcome {
        Outcome::Killed => true,
        Outcome::Failed(error) => is_chain_stopped && error.kind == ErrorKind::Unavailable,
        _ => false,
    };
    let (user, effects) = (step.user, model.compute_effects(step.user, &step.operation));
    match (&step.operation, effects, outcome) {
        (_, Some(effects), _) if is_unknown => model.apply_effects(effects, false),
        (_, Some(effects), Outcome::Done(row_count)) => {
            row_count.inspect(|x| check_row_count(&effects, *x));
            model.apply_effects(effects, true);
        }
        (_, Some(effects), Outcome::Failed(error)) if error.sqlstate == DUPLICATE_KEY_SQLSTATE => {
            let mut effects = effects.values().flatten();
            let has_duplicate = effects.any(|(_, x)| matches!(x, Effect::DuplicateKey));
            assert!(has_duplicate, "the model has no duplicate key");
        }
        (Operation::Feed(parts, _), ..) if is_unknown => model.apply_feed(user, parts, false),
        (Operation::Feed(parts, _), _, Outcome::Done(_)) => model.apply_feed(user, parts, true),
        (Operation::Purchase(_), ..) if is_unknown => model.add_charge(user, false),
        (Operation::Purchase(first_day), _, Outcome::Rows(response)) => {
            check_answer(model, user, *first_day, &response);
            model.add_charge(user, true);
        }
        (Operation::Purchase(_), _, Outcome::Failed(error)) if error.kind == ErrorKind::Denied => {
            let grant = model.grants.get(&user);
            assert!(grant.is_none(), "the buyer was denied under {grant:?}");
        }
        (Operation::Vacuum, _, Outcome::Killed) => {}
        (Operation::ReadRows, _, Outcome::Rows(response)) => check_rows(model, &response),
        (Operation::SettlePayments, _, Outcome::Settled(account, paid_amount)) => {
            let expected = model.get_charges(user);
            assert!(
                expected.contains(&paid_amount),
                "buyer {user} paid {paid_amount} credits, expected {expected:?}"
            );
            let total = account.balance + account.escrowed + paid_amount;
            assert_eq!(total, INITIAL_BALANCE, "the credits of {account:?}");
        }
        (operation, _, Outcome::Done(_)) => model.apply_command(operation),
        _ => panic!("the model does not allow this outcome"),
    }
}

fn check_row_count(effects: &Effects, row_count: u64) {
    let is_affected = |(_, effect): &(_, Effect)| matches!(effect, Effect::Affected(_));
    let is_unchanged = |(_, effect): &(_, Effect)| matches!(effect, Effect::Unchanged);
    let min = effects.values().filter(|x| !x.iter().any(is_unchanged));
    let max = effects.values().filter(|x| x.iter().any(is_affected));
    let expected = min.count() as u64..=max.count() as u64;
    assert!(
        expected.contains(&row_count),
        "the statement affected {row_count} rows, expected {expected:?}"
    );
}

fn parse_integer(value: &Datum) -> i64 {
    let text = value.to_string();
    (text.parse()).unwrap_or_else(|_| panic!("expected an integer, found {value:?}"))
}

/// Returns the rows of `SELECT perturbed(amount), *`, each with its perturbed amount.
fn parse_rows(model: &Model, output: &QueryOutput) -> BTreeMap<RowKey, (Row, i64)> {
    let names = output.columns[1..].iter().map(|x| x.name.as_str());
    let added_names = model.columns.values().map(String::as_str);
    let expected_names = BASE_COLUMNS.into_iter().chain(["firm"]).chain(added_names);
    assert_eq!(Vec::from_iter(names), Vec::from_iter(expected_names));
    let writers = BTreeMap::from(WRITERS.map(|user| (get_identity(user).to_string(), user)));
    let mut rows = BTreeMap::new();
    for values in &output.rows {
        let [perturbed_amount, id, day, port, amount, firm, added @ ..] = &values[..] else {
            panic!("the row {values:?} lacks columns");
        };
        let key = (writers[&firm.to_string()], parse_integer(id));
        let expected_day = Datum::Date((FIRST_DAY + get_row_day(key.1)) as i32);
        assert_eq!(*day, expected_day, "the day of row {key:?}");
        let added = (model.columns.keys().zip(added)).filter(|(_, x)| **x != Datum::Null);
        let row = Row {
            port: port.to_string(),
            amount: parse_integer(amount),
            added_values: added.map(|(id, x)| (*id, parse_integer(x))).collect(),
        };
        let duplicate = rows.insert(key, (row, parse_integer(perturbed_amount)));
        assert!(duplicate.is_none(), "the table has row {key:?} twice");
    }
    rows
}

fn check_rows(model: &mut Model, response: &QueryResponse) {
    let (mut rows, has_noise) = (parse_rows(model, &response.output), model.has_noise());
    let signed_row_count = response.commitments[0].row_count;
    assert_eq!(signed_row_count, rows.len() as u64, "the signed row count");
    for (key, states) in &mut model.rows {
        let (row, perturbed_amount) = rows.remove(key).unzip();
        let is_match = |state: &RowState| state.row == row;
        assert!(
            states.iter().any(is_match),
            "row {key:?} is {row:?}, expected one of {:?}",
            BTreeSet::from_iter(states.iter().map(|state| &state.row))
        );
        states.retain(is_match);
        if let Some((row, actual)) = row.zip(perturbed_amount).filter(|_| has_noise) {
            let expected = model.perturbed_amounts.entry((*key, row.amount));
            let expected = *expected.or_insert(actual);
            assert_eq!(actual, expected, "the perturbed amount of row {key:?}");
        }
    }
    let unexpected_row = rows.first_key_value();
    assert_eq!(unexpected_row, None, "a row is expired, or was not written");
}

fn check_answer(model: &Model, buyer: User, first_day: i64, response: &QueryResponse) {
    let grant = *model.grants.get(&buyer).expect("the buyer has a grant");
    let parse_group = |x: &Vec<Datum>| {
        let totals = (parse_integer(&x[1]), parse_integer(&x[2]));
        (x[0].to_string(), totals)
    };
    let groups = BTreeMap::from_iter(response.output.rows.iter().map(parse_group));
    let expected = model.compute_answer(grant, first_day);
    assert_eq!(Some(groups), expected, "the answer under {grant:?}");
    assert_eq!(response.output.has_row_noise, !grant.is_exact);
    assert_eq!(response.price, grant.price, "the price of the answer");
}
