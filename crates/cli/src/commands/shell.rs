//! The interactive shell of `tallyhouse sql`.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use anyhow::{anyhow, bail};
use clap::ValueEnum;
use tallyhouse_client::sql::{SqlState, parse_statement, split_statements};
use tokio::{
    signal::unix::{Signal, SignalKind, signal},
    task::block_in_place,
};

use super::{
    line_reader::{Input, LineReader},
    sql::StatementRunner,
};
use crate::output::{Format, print_error, print_note};

const HELP: &str = r"End a statement with a semicolon. \dt lists tables, \d TABLE describes one, \dp lists grants, \format table|csv|json sets the output, \q quits.";

enum Action {
    RunStatement(String),
    SetFormat(Format),
    PrintHelp,
    Quit,
}

enum Outcome {
    Completed,
    Quit,
}

/// Returns whether `script` ends with a semicolon that is outside strings and comments.
fn is_complete(script: &str) -> bool {
    const SENTINEL: &str = "sentinel";
    match split_statements(&format!("{script}\n{SENTINEL}")) {
        Ok(statements) => statements.last().is_some_and(|last| {
            let rest = last.strip_suffix(SENTINEL).unwrap_or(last);
            split_statements(rest).is_ok_and(|statements| statements.is_empty())
        }),
        Err(error) => error.state != SqlState::Syntax,
    }
}

fn is_command(line: &str) -> bool {
    line.starts_with('\\') || matches!(line, "help" | "quit" | "exit")
}

/// Splits `entry` into commands, each a line between statements, and the SQL around them.
/// Returns `None` if its last statement is unfinished.
fn split_entry(entry: &str) -> Option<Vec<&str>> {
    let (mut parts, mut sql_start, mut line_start) = (Vec::new(), 0, 0);
    for line in entry.split_inclusive('\n') {
        let sql = &entry[sql_start..line_start];
        line_start += line.len();
        if is_command(line.trim()) && is_complete(sql) {
            parts.extend([sql.trim(), line.trim()]);
            sql_start = line_start;
        }
    }
    parts.push(entry[sql_start..].trim());
    is_complete(&entry[sql_start..]).then_some(parts)
}

/// `part` is an element of the result of [`split_entry`].
fn parse_actions(part: &str) -> anyhow::Result<Vec<Action>> {
    let (command, argument) = part.split_once(' ').unwrap_or((part, ""));
    let script = match (command, argument.trim()) {
        (r"\dt" | r"\d", "") => "SHOW TABLES".to_owned(),
        (r"\d", table) => format!("DESCRIBE {table}"),
        (r"\dp", "") => "SHOW GRANTS".to_owned(),
        (r"\format", name) => {
            let format =
                Format::from_str(name, true).map_err(|_| anyhow!("expected table, csv or json"))?;
            return Ok(vec![Action::SetFormat(format)]);
        }
        (r"\?" | "help", "") => return Ok(vec![Action::PrintHelp]),
        (r"\q" | "quit" | "exit", "") => return Ok(vec![Action::Quit]),
        _ if part.starts_with('\\') => bail!("unknown command {command}. {HELP}"),
        _ => part.to_owned(),
    };
    let parse_action = |statement: &str| {
        parse_statement(statement)?;
        Ok(Action::RunStatement(statement.to_owned()))
    };
    (split_statements(&script)?.into_iter().map(parse_action)).collect()
}

/// `interrupts` can also deliver a signal that an earlier entry has already handled.
async fn wait_for_interrupt(interrupts: &mut Signal, is_interrupted: &AtomicBool) {
    while !is_interrupted.load(Ordering::SeqCst) {
        interrupts.recv().await;
    }
}

/// Stops early once `is_interrupted` is set.
async fn run_entry(
    runner: &mut StatementRunner,
    parts: &[&str],
    is_interrupted: &AtomicBool,
) -> anyhow::Result<Outcome> {
    // A syntax error in any statement runs none of them.
    let mut actions = Vec::new();
    for part in parts {
        actions.extend(parse_actions(part)?);
    }
    let mut interrupts = signal(SignalKind::interrupt())?;
    for action in actions {
        if is_interrupted.load(Ordering::SeqCst) {
            break;
        }
        match action {
            Action::RunStatement(statement) => tokio::select! {
                response = runner.client.execute(&statement, &runner.options) => runner.print_response(&response?)?,
                () = wait_for_interrupt(&mut interrupts, is_interrupted) => break,
            },
            Action::SetFormat(format) => runner.output.format = format,
            Action::PrintHelp => print_note(HELP),
            Action::Quit => return Ok(Outcome::Quit),
        }
    }
    Ok(Outcome::Completed)
}

pub async fn run_shell(runner: &mut StatementRunner, history_path: &Path) -> anyhow::Result<()> {
    let mut reader = LineReader::open(history_path)?;
    // Unlike a listener, the flag keeps a signal that arrives during output or in canonical mode.
    let is_interrupted = Arc::new(AtomicBool::new(false));
    signal_hook::flag::register(
        SignalKind::interrupt().as_raw_value(),
        is_interrupted.clone(),
    )?;
    let take_interrupt = || is_interrupted.swap(false, Ordering::SeqCst);
    print_note(HELP);
    let mut entry = String::new();
    loop {
        let prompt = if entry.is_empty() {
            "tallyhouse=> "
        } else {
            "tallyhouse-> "
        };
        let input = block_in_place(|| reader.read_input(prompt))?;
        if take_interrupt() {
            entry.clear();
        }
        match input {
            Input::Text(line) => entry = format!("{entry}\n{line}").trim_start().to_owned(),
            Input::Interrupt => entry.clear(),
            Input::End => return Ok(()),
        }
        let text = entry.trim_end();
        let Some(parts) = split_entry(text) else {
            continue;
        };
        if !matches!(text, "" | r"\q" | "quit" | "exit") {
            reader.append_history(text)?;
        }
        match run_entry(runner, &parts, &is_interrupted).await {
            Ok(Outcome::Completed) => {}
            Ok(Outcome::Quit) => return Ok(()),
            Err(error) => print_error(&error),
        }
        if take_interrupt() {
            print_error(&anyhow!(
                "interrupted; a write that was already sent may still take effect"
            ));
            reader.discard_buffered_input()?;
        }
        entry.clear();
    }
}
