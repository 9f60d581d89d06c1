//! How to continue a failed load without losing or duplicating a row.

use std::ops::Range;

use anyhow::Context;
use tallyhouse_client::{ClientError, WriteError, insert_range};

use crate::output::format_count;

/// Keeps an argument below the 128 KiB that Linux allows.
const MAX_RANGES_PER_ARGUMENT: usize = 2_000;

/// What sending an input again does.
#[derive(Clone, Copy, PartialEq)]
pub enum InputKind {
    /// It adds only the missing rows.
    ResumableFile,
    /// It adds all rows, because the file has changed or `--allow-duplicates` is given.
    UnidentifiedFile,
    /// `--create` loaded it as a file, but would stream it into the table that now exists.
    CopiedStream,
    Stream,
}

/// Parses `FIRST-LAST`, which count from 1.
pub fn parse_row_range(text: &str) -> anyhow::Result<Range<u64>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let parse =
        || Some(first.trim().parse::<u64>().ok()?.checked_sub(1)?..last.trim().parse().ok()?);
    parse()
        .filter(|range| !range.is_empty())
        .context("expected FIRST-LAST, with 1 <= FIRST <= LAST")
}

fn merge_ranges(lists: &[&[Range<u64>]]) -> Vec<Range<u64>> {
    let mut merged = Vec::new();
    for range in lists.concat() {
        insert_range(&mut merged, range);
    }
    merged
}

fn format_ranges(ranges: &[Range<u64>]) -> String {
    Vec::from_iter(
        ranges
            .iter()
            .map(|range| format!("{}-{}", range.start + 1, range.end)),
    )
    .join(",")
}

fn format_skip_flags(ranges: &[Range<u64>]) -> String {
    let format_flag = |ranges| format!("--skip-ranges {}", format_ranges(ranges));
    match ranges {
        [Range { start: 0, end }] => format!("--skip-rows {end}"),
        _ => Vec::from_iter(ranges.chunks(MAX_RANGES_PER_ARGUMENT).map(format_flag)).join(" "),
    }
}

pub fn explain_feed_failure(mut error: ClientError) -> ClientError {
    error.message += ". Running the feed again never adds a saved row twice";
    error
}

/// Returns the sentences to append to the `error` of the input with the index `failed_index`.
pub fn build_advice(
    error: &WriteError,
    skipped_rows: &[Range<u64>],
    kinds: &[InputKind],
    failed_index: usize,
) -> String {
    let is_resumable = |kind: &InputKind| *kind == InputKind::ResumableFile;
    let finished_rows = merge_ranges(&[&error.saved_rows, skipped_rows]);
    let has_rows = !finished_rows.is_empty() || !error.unconfirmed_rows.is_empty();
    // A pipe would lack the partition keys of a file.
    let resend = match (kinds[failed_index], kinds.len()) {
        (InputKind::Stream, 1) => "send the same input with",
        (InputKind::Stream, _) => "send this input alone with",
        _ => "load this input alone with --allow-duplicates and",
    };
    let mut advice = String::new();
    if !skipped_rows.is_empty() {
        advice += &format!(
            ". This run skipped rows ({})",
            format_ranges(&merge_ranges(&[skipped_rows]))
        );
    }
    let can_repeat = kinds[..failed_index].iter().all(is_resumable);
    if !can_repeat {
        let inputs = format_count(failed_index as u64, "earlier input");
        advice += &format!(". Saved in full, so leave out from now on: {inputs}");
    }
    advice += &match kinds[failed_index] {
        _ if !has_rows => String::new(),
        InputKind::ResumableFile => format!(
            ". {} again adds only the missing rows, if the input stays unchanged or only grows: one that was edited is added in full",
            if can_repeat {
                "Running the same command"
            } else {
                "Loading this input"
            }
        ),
        InputKind::CopiedStream => ". Sending this input through a pipe again duplicates them. To add only the missing rows, write the same input to a file, beside the pipe if that is in a partition, and load it".to_owned(),
        _ if error.unconfirmed_rows.is_empty() => {
            format!(
                ". To continue, {resend} {}",
                format_skip_flags(&finished_rows)
            )
        }
        _ => format!(
            ". Sending a saved or an unconfirmed row again can duplicate it. To add the other rows, {resend} every listed range in --skip-ranges. Only a query of the table shows which unconfirmed rows were saved, and one that it lacks can still be saved later"
        ),
    };
    if let count @ 1.. = kinds.len() - failed_index - 1 {
        advice += &format!(
            ". Not started: {}",
            format_count(count as u64, "later input")
        );
    }
    advice
}

#[cfg(test)]
mod tests {
    use super::{InputKind::*, *};

    #[test]
    fn advice_names_every_saved_row_and_repeats_only_resumable_files() {
        let error = WriteError {
            saved_rows: Vec::from_iter((0..3_000).map(|index| 3 * index..3 * index + 2)),
            ..ClientError::unavailable("timeout").into()
        };
        assert!(error.to_string().contains("8998-8999"));
        for kinds in [[ResumableFile, Stream], [ResumableFile, UnidentifiedFile]] {
            let advice = build_advice(&error, &[], &kinds, 1);
            let ranges = advice
                .split([' ', ','])
                .filter_map(|word| parse_row_range(word).ok());
            assert_eq!(Vec::from_iter(ranges), error.saved_rows);
        }
        for kind in [ResumableFile, UnidentifiedFile, CopiedStream, Stream] {
            let advice = build_advice(&error, &[], &[kind, ResumableFile], 1);
            assert_eq!(advice.contains("the same command"), kind == ResumableFile);
        }
    }
}
