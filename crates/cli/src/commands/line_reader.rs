//! Reads the lines of the interactive shell from a terminal, without truncating them.

use std::{
    env,
    io::{self, ErrorKind, IsTerminal, Write},
    path::{Path, PathBuf},
};

use anyhow::anyhow;
use rustix::termios::{
    LocalModes, OptionalActions, QueueSelector, Termios, tcflush, tcgetattr, tcgetpgrp, tcsetattr,
};
use rustyline::{
    Behavior, CompletionType, Config, Context, Editor, Helper, completion::Completer,
    error::ReadlineError, highlight::Highlighter, hint::Hinter, history::FileHistory,
    validate::Validator,
};

use super::terminal_mode::SignalGuard;
use crate::output::print_note;

const MAX_HISTORY_ENTRIES: usize = 2_000;
/// In canonical mode, Linux truncates a longer line to this length.
const MAX_CANONICAL_LINE_BYTES: usize = 4_095;
/// The values of `TERM` for which rustyline leaves line editing to the canonical mode.
const UNSUPPORTED_TERMINALS: [&str; 3] = ["dumb", "cons25", "emacs"];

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

pub enum Input {
    /// One line, or all lines of a bracketed paste.
    Text(String),
    Interrupt,
    End,
}

pub struct LineReader {
    editor: Editor<TabInserter, FileHistory>,
    history_path: PathBuf,
    has_history_error: bool,
    original_mode: Termios,
    /// Set between two lines.
    signal_guard: Option<SignalGuard>,
    needs_canonical_mode: bool,
    /// Whether the next line may have arrived in canonical mode.
    may_be_truncated: bool,
}

fn create_editor() -> anyhow::Result<Editor<TabInserter, FileHistory>> {
    // `PreferTerm` reads and echoes on the controlling terminal, which alone has a process group.
    let behavior = match !io::stdout().is_terminal() && tcgetpgrp(io::stdin()).is_ok() {
        true => Behavior::PreferTerm,
        false => Behavior::Stdio,
    };
    let mut editor = Editor::with_config(
        Config::builder()
            .max_history_size(MAX_HISTORY_ENTRIES)?
            .completion_type(CompletionType::List)
            .behavior(behavior)
            .build(),
    )?;
    editor.set_helper(Some(TabInserter));
    Ok(editor)
}

impl LineReader {
    pub fn open(history_path: &Path) -> anyhow::Result<Self> {
        let terminal = env::var("TERM").unwrap_or_default().to_ascii_lowercase();
        let mut reader = Self {
            editor: create_editor()?,
            history_path: history_path.to_owned(),
            has_history_error: false,
            original_mode: tcgetattr(io::stdin())?,
            signal_guard: None,
            needs_canonical_mode: UNSUPPORTED_TERMINALS.contains(&terminal.as_str()),
            may_be_truncated: true,
        };
        reader.load_history();
        Ok(reader)
    }

    fn load_history(&mut self) {
        if self.history_path.exists()
            && let Err(error) = self.editor.load_history(&self.history_path)
        {
            self.report_history_error(&error);
        }
    }

    /// Reports only the first error, and the shell goes on.
    fn report_history_error(&mut self, error: &ReadlineError) {
        if !std::mem::replace(&mut self.has_history_error, true) {
            let path = self.history_path.display();
            print_note(format!("cannot use the history file {path}: {error}"));
        }
    }

    /// Blocks. After an error the shell must end, because the next input continues a lost line.
    pub fn read_input(&mut self, mut prompt: &str) -> anyhow::Result<Input> {
        self.signal_guard = None;
        if !self.needs_canonical_mode {
            // The editor restores this mode after each line, so it applies during a statement.
            let mut mode = tcgetattr(io::stdin())?;
            mode.local_modes.remove(LocalModes::ICANON);
            tcsetattr(io::stdin(), OptionalActions::Now, &mode)?;
        } else if !io::stdout().is_terminal() {
            // The editor would write it to standard output.
            _ = io::stderr().write_all(std::mem::take(&mut prompt).as_bytes());
        }
        let may_be_truncated =
            std::mem::replace(&mut self.may_be_truncated, self.needs_canonical_mode);
        let result = self.editor.readline(prompt);
        self.signal_guard = Some(SignalGuard::install(&self.original_mode)?);
        let error = match result {
            Ok(line) if may_be_truncated && line.len() == MAX_CANONICAL_LINE_BYTES => anyhow!(
                "the terminal may have truncated a line to {MAX_CANONICAL_LINE_BYTES} bytes, so its statement was not run; pass it on standard input from a file or pipe"
            ),
            Ok(line) => return Ok(Input::Text(line)),
            Err(ReadlineError::Interrupted) => return Ok(Input::Interrupt),
            Err(ReadlineError::Eof) => return Ok(Input::End),
            Err(ReadlineError::Io(error)) if error.kind() == ErrorKind::InvalidData => anyhow!(
                "the input is not valid UTF-8, so its statement was not run; set the terminal's encoding to UTF-8"
            ),
            Err(error) => return Err(error.into()),
        };
        // The parent process would otherwise read the rest of the SQL.
        tcflush(io::stdin(), QueueSelector::IFlush)?;
        Err(error)
    }

    /// Discards what the editor has read ahead. On Ctrl-C the terminal discards the input after it.
    pub fn discard_buffered_input(&mut self) -> anyhow::Result<()> {
        self.editor = create_editor()?;
        self.load_history();
        Ok(())
    }

    pub fn append_history(&mut self, entry: &str) -> anyhow::Result<()> {
        self.editor.add_history_entry(entry)?;
        if let Err(error) = self.editor.append_history(&self.history_path) {
            self.report_history_error(&error);
        }
        Ok(())
    }
}

impl Drop for LineReader {
    fn drop(&mut self) {
        self.signal_guard = None;
        // This fails only if the terminal is gone.
        let _ = tcsetattr(io::stdin(), OptionalActions::Now, &self.original_mode);
    }
}
