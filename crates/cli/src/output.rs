//! What commands print. Rows go to standard output, and everything else to standard error.

mod formats;

use std::{
    borrow::Cow,
    fmt::Display,
    io::{self, Write},
};

pub use formats::{Format, OutputArguments, build_json_object};
use tallyhouse_client::QueryResponse;

/// Prints one line to standard error, which may be closed.
pub fn print_note(note: impl Display) {
    let _ = writeln!(io::stderr(), "{}", escape_controls(&note.to_string()));
}

pub fn print_error(error: &anyhow::Error) {
    format!("error: {error:#}").lines().for_each(print_note);
}

/// Returns whether the reader of standard output has exited, as `head` does.
pub fn is_closed_pipe(error: &anyhow::Error) -> bool {
    error
        .downcast_ref::<io::Error>()
        .is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}

/// Returns whether a terminal would act on `character`, or reorder text because of it.
fn is_control(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Replaces control characters with escapes such as `\n` and `\u{1b}`.
pub fn escape_controls(text: &str) -> Cow<'_, str> {
    let escape = |character: char| match is_control(character) {
        true => character.escape_default().to_string(),
        false => character.to_string(),
    };
    if text.contains(is_control) {
        text.chars().map(escape).collect()
    } else {
        text.into()
    }
}

/// Returns `count` with its noun, as in "1 row" and "2 rows".
pub fn format_count(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// Returns the line that says what was verified, how old it is and what was withheld.
pub fn summarize_response(response: &QueryResponse, now_ms: u64) -> String {
    let mut summary = format_count(response.output.rows.len() as u64, "row");
    if let Some(first) = response.commitments.first() {
        let versions = response.commitments.iter().map(|commitment| {
            let row_count = format_count(commitment.row_count, "row");
            format!(
                "{} version {} ({row_count})",
                commitment.table.name, commitment.version
            )
        });
        summary += &format!(
            " verified against {}, signed {:.1} s ago; proof of {:.1} kB checked in {:.0} ms",
            Vec::from_iter(versions).join(" and "),
            now_ms.saturating_sub(first.signed_at_ms) as f64 / 1e3,
            response.proof_bytes as f64 / 1e3,
            response.verify_time.as_secs_f64() * 1e3,
        );
    }
    if let Some(id) = response.statement_id {
        summary += &format!("; statement {id}");
    }
    if response.price > 0 {
        summary += &format!("; paid {}", format_count(response.price, "credit"));
    }
    for warning in response
        .describe_noise()
        .into_iter()
        .chain(response.describe_withheld_data().map(String::from))
    {
        summary += &format!("; {warning}");
    }
    summary
}
