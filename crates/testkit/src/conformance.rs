//! Fixed statements whose outcome must be PostgreSQL's.
//!
//! Each line of a file in `cases` is a statement, or with `{{a;b}}` one for each combination of the
//! alternatives. `⏎` is a line break. Either both systems fail, or both return the same column
//! names, types and texts. A line that starts with `?` may also be refused.
//! The cases of `buyers.txt` also run under an aggregate grant that has every option.

use crate::{Failure, Postgres, SqlSystem, User};

const SETUP: &str = include_str!("../cases/setup.txt");
const BUYER_FILE: &str = include_str!("../cases/buyers.txt");
const FILES: [&str; 8] = [
    include_str!("../cases/clauses.txt"),
    include_str!("../cases/numbers.txt"),
    include_str!("../cases/plans.txt"),
    include_str!("../cases/rewrites.txt"),
    include_str!("../cases/syntax.txt"),
    include_str!("../cases/text.txt"),
    include_str!("../cases/time.txt"),
    BUYER_FILE,
];

pub struct Case {
    pub sql: String,
    may_be_refused: bool,
    pub user: User,
}

pub fn list_conformance_cases() -> Vec<Case> {
    parse_cases(&FILES, User::Owner)
}

pub fn list_buyer_cases() -> Vec<Case> {
    parse_cases(&[BUYER_FILE], User::Buyer)
}

fn parse_cases(files: &[&str], user: User) -> Vec<Case> {
    let mut cases = Vec::new();
    for line in files.iter().copied().flat_map(list_statements) {
        let may_be_refused = line.starts_with('?');
        for sql in expand_alternatives(&line.trim_start_matches("? ").replace('⏎', "\n")) {
            cases.push(Case {
                sql,
                may_be_refused,
                user,
            });
        }
    }
    cases
}

pub fn create_case_tables(system: &mut dyn SqlSystem) {
    for sql in list_statements(SETUP) {
        system.run_statement(User::Owner, sql).expect(sql);
    }
}

/// Creates the tables that `cases` read, and panics if a case has another outcome on `oracle`.
pub fn run_conformance_cases(system: &mut dyn SqlSystem, oracle: &mut Postgres, cases: &[Case]) {
    create_case_tables(oracle);
    create_case_tables(system);
    let (mut answered_count, mut mismatches) = (0, Vec::new());
    for Case {
        sql,
        may_be_refused,
        user,
    } in cases
    {
        match (
            format_result(system, *user, sql),
            format_result(oracle, *user, sql),
        ) {
            (Ok(actual), Ok(expected)) if actual == expected => answered_count += 1,
            (Err(failure), expected)
                if is_refusal(&failure) && (expected.is_err() || *may_be_refused) => {}
            (actual, expected) => {
                let [actual, expected] = [actual, expected]
                    .map(|result| result.unwrap_or_else(|failure| failure.to_string()));
                mismatches.push(format!(
                    "{sql}\n    got {actual:.400}\n    expected {expected:.400}"
                ));
            }
        }
    }
    println!(
        "{} cases, of which {answered_count} return rows",
        cases.len()
    );
    assert!(
        mismatches.is_empty(),
        "{} mismatches:\n{}",
        mismatches.len(),
        mismatches.join("\n")
    );
    assert!(answered_count > cases.len() / 4);
}

/// Returns whether `failure` is caused by the statement.
fn is_refusal(failure: &Failure) -> bool {
    ["0A", "21", "22", "42", "54"].contains(&&failure.sqlstate[..2])
}

/// Returns the columns and rows as text. The rows are sorted unless the statement orders them.
fn format_result(system: &mut dyn SqlSystem, user: User, sql: &str) -> Result<String, Failure> {
    let output = system.run_statement(user, sql)?;
    let columns = Vec::from_iter(
        output
            .columns
            .iter()
            .map(|column| (&column.name, column.sql_type, column.numeric_modifier)),
    );
    let mut rows = Vec::from_iter(output.rows.iter().map(|row| {
        Vec::from_iter(row.iter().map(|datum| {
            if datum.is_null() {
                datum.to_string()
            } else {
                format!("'{datum}'")
            }
        }))
        .join(" ")
    }));
    if sql
        .rsplit_once("ORDER BY")
        .is_none_or(|(_, keys)| keys.matches(')').count() > keys.matches('(').count())
    {
        rows.sort();
    }
    Ok(format!("{columns:?} {}", rows.join(", ")))
}

fn list_statements(file: &str) -> impl Iterator<Item = &str> {
    file.lines()
        .filter(|line| !line.is_empty() && !line.starts_with('#'))
}

fn expand_alternatives(template: &str) -> Vec<String> {
    let Some((prefix, rest)) = template.split_once("{{") else {
        return vec![template.into()];
    };
    let (alternatives, rest) = rest.split_once("}}").expect("each {{ has a }}");
    let suffixes = expand_alternatives(rest);
    let complete = |alternative| {
        suffixes
            .iter()
            .map(move |suffix| format!("{prefix}{alternative}{suffix}"))
    };
    alternatives.split(';').flat_map(complete).collect()
}
