//! Reads the lines of the interactive shell from a terminal, without truncating them.

use std::{
    env,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use anyhow::anyhow;
use rustix::termios::{
    LocalModes, OptionalActions, QueueSelector, Termios, tcflush, tcgetattr, tcsetattr,
};
use rustyline::{
    CompletionType, Config, Context, Editor, Helper, completion::Completer, error::ReadlineError,
    highlight::Highlighter, hint::Hinter, history::FileHistory, validate::Validator,
};

use super::terminal_mode::SignalGuard;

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
    original_mode: Termios,
    /// Set between two lines.
    signal_guard: Option<SignalGuard>,
    needs_canonical_mode: bool,
    /// Whether the next line may have arrived in canonical mode.
    may_be_truncated: bool,
}

fn create_editor(history_path: &Path) -> anyhow::Result<Editor<TabInserter, FileHistory>> {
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
    Ok(editor)
}

impl LineReader {
    pub fn open(history_path: &Path) -> anyhow::Result<Self> {
        let terminal = env::var("TERM").unwrap_or_default().to_ascii_lowercase();
        Ok(Self {
            editor: create_editor(history_path)?,
            history_path: history_path.to_owned(),
            original_mode: tcgetattr(io::stdin())?,
            signal_guard: None,
            needs_canonical_mode: UNSUPPORTED_TERMINALS.contains(&terminal.as_str()),
            may_be_truncated: true,
        })
    }

    /// Blocks. After an error the shell must end, because the next input continues a lost line.
    pub fn read_input(&mut self, prompt: &str) -> anyhow::Result<Input> {
        self.signal_guard = None;
        if !self.needs_canonical_mode {
            // The editor restores this mode after each line, so it applies during a statement.
            let mut mode = tcgetattr(io::stdin())?;
            mode.local_modes.remove(LocalModes::ICANON);
            tcsetattr(io::stdin(), OptionalActions::Now, &mode)?;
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
        self.editor = create_editor(&self.history_path)?;
        Ok(())
    }

    pub fn append_history(&mut self, entry: &str) -> anyhow::Result<()> {
        self.editor.add_history_entry(entry)?;
        Ok(self.editor.append_history(&self.history_path)?)
    }
}

impl Drop for LineReader {
    fn drop(&mut self) {
        self.signal_guard = None;
        // This fails only if the terminal is gone.
        let _ = tcsetattr(io::stdin(), OptionalActions::Now, &self.original_mode);
    }
}
