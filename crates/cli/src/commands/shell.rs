//! The interactive shell of `tallyhouse sql`.

use std::path::Path;

use anyhow::{anyhow, bail};
use clap::ValueEnum;
use rustyline::{
    CompletionType, Config, Context, Editor, Helper, completion::Completer, error::ReadlineError,
    highlight::Highlighter, hint::Hinter, validate::Validator,
};
use tallyhouse_client::sql::{SqlState, parse_statement, split_statements};
use tokio::task::block_in_place;

use super::sql::StatementRunner;
use crate::output::{Format, print_error, print_note};

const MAX_HISTORY_ENTRIES: usize = 2_000;
const HELP: &str = r"End a statement with a semicolon. \dt lists tables, \d TABLE describes one, \dp lists grants, \format table|csv|json sets the output, \q quits.";

/// Completes any text with a tab, because the editor would otherwise drop a pasted one.
struct TabInserter;

impl Completer for TabInserter {
    type Candidate = String;

    fn complete(
        &self,
        _: &str,
        position: usize,
        _: &Context<'_>,
    ) -> rustyline::Result<(usize, Vec<String>)> {
        Ok((position, vec!["\t".to_owned()]))
    }
}

impl Hinter for TabInserter {
    type Hint = String;
}

impl Highlighter for TabInserter {}
impl Validator for TabInserter {}
impl Helper for TabInserter {}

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

async fn run_entry(runner: &mut StatementRunner, entry: &str) -> anyhow::Result<()> {
    let (command, argument) = entry.split_once(' ').unwrap_or((entry, ""));
    let script = match (command, argument.trim()) {
        (r"\dt" | r"\d", "") => "SHOW TABLES".to_owned(),
        (r"\d", table) => format!("DESCRIBE {table}"),
        (r"\dp", "") => "SHOW GRANTS".to_owned(),
        (r"\format", name) => {
            runner.output.format =
                Format::from_str(name, true).map_err(|_| anyhow!("expected table, csv or json"))?;
            return Ok(());
        }
        (r"\?" | "help", "") => {
            print_note(HELP);
            return Ok(());
        }
        _ if entry.starts_with('\\') => bail!("unknown command {command}. {HELP}"),
        _ => entry.to_owned(),
    };
    let statements = split_statements(&script)?;
    // A syntax error in any statement runs none of them.
    for statement in &statements {
        parse_statement(statement)?;
    }
    for statement in statements {
        tokio::select! {
            response = runner.client.execute(statement, &runner.options) => runner.print_response(&response?)?,
            _ = tokio::signal::ctrl_c() => bail!("interrupted; a write that was already sent may still take effect"),
        }
    }
    Ok(())
}

pub async fn run_shell(runner: &mut StatementRunner, history_path: &Path) -> anyhow::Result<()> {
    let mut editor = Editor::with_config(
        Config::builder()
            .max_history_size(MAX_HISTORY_ENTRIES)?
            .completion_type(CompletionType::List)
            .build(),
    )?;
    editor.set_helper(Some(TabInserter));
    if history_path.exists() {
        editor.load_history(history_path)?;
    }
    print_note(HELP);
    let mut entry = String::new();
    loop {
        let prompt = if entry.is_empty() {
            "tallyhouse=> "
        } else {
            "tallyhouse-> "
        };
        match block_in_place(|| editor.readline(prompt)) {
            Ok(line) => entry = format!("{entry}\n{line}").trim_start().to_owned(),
            Err(ReadlineError::Interrupted) => entry.clear(),
            Err(ReadlineError::Eof) => return Ok(()),
            Err(error) => return Err(error.into()),
        }
        match entry.trim_end() {
            r"\q" | "quit" | "exit" => return Ok(()),
            text if text.starts_with('\\')
                || text == "help"
                || !text.is_empty() && is_complete(text) =>
            {
                editor.add_history_entry(text)?;
                editor.append_history(history_path)?;
                run_entry(runner, text)
                    .await
                    .unwrap_or_else(|error| print_error(&error));
                entry.clear();
            }
            _ => {}
        }
    }
}
