//! Results as a table, CSV or JSON.

use std::{
    borrow::Cow,
    io::{self, BufWriter, IsTerminal, Write},
};

use serde_json::{Value, json};
use tallyhouse_client::{
    QueryResponse,
    sql::{Datum, QueryOutput, SqlType},
};
use unicode_width::UnicodeWidthStr;

use super::{escape_controls, is_control};

/// One long value does not widen its column beyond this.
const MAX_PADDED_WIDTH: usize = 120;
/// CSV quotes a text with the same spelling.
const WITHHELD_MARKER: &str = "(withheld)";

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    #[default]
    Table,
    Csv,
    Json,
}

#[derive(Default, clap::Args)]
pub struct OutputArguments {
    #[arg(long, value_enum, default_value_t)]
    pub format: Format,
    /// In CSV, do not put an apostrophe before text that a spreadsheet would run as a formula
    #[arg(long)]
    raw_text: bool,
}

impl OutputArguments {
    pub fn print_response(&self, response: &QueryResponse) -> io::Result<()> {
        let mut writer = BufWriter::new(io::stdout().lock());
        match self.format {
            Format::Table => write_table(&mut writer, &response.output)?,
            Format::Csv => self.write_csv(&mut writer, &response.output)?,
            Format::Json => return self.print_json(&build_json_object(response)),
        }
        writer.flush()
    }

    /// Prints `object` on one line. JSON requires escapes for only some control characters.
    pub fn print_json(&self, object: &Value) -> io::Result<()> {
        let mut text = String::new();
        for character in object.to_string().chars() {
            match is_control(character) {
                true => text += &format!("\\u{:04x}", u32::from(character)),
                false => text.push(character),
            }
        }
        writeln!(io::stdout(), "{text}")
    }

    /// As in PostgreSQL, NULL is an empty field and the empty string is `""`. The `csv` crate
    /// cannot make that distinction.
    fn write_csv(&self, writer: &mut impl Write, output: &QueryOutput) -> io::Result<()> {
        let is_terminal = io::stdout().is_terminal();
        let format_text = |text: &str| {
            let prefix = if !self.raw_text && is_formula(text) {
                "'"
            } else {
                ""
            };
            let text = if is_terminal {
                escape_controls(text)
            } else {
                Cow::from(text)
            };
            // `load` skips a line of only unquoted spaces and delimiters.
            match text.trim().is_empty()
                || text == WITHHELD_MARKER
                || text.contains([',', ';', '"', '\t', '\r', '\n'])
            {
                true => format!("\"{prefix}{}\"", text.replace('"', "\"\"")),
                false => format!("{prefix}{text}"),
            }
        };
        let format_field = |datum: &Datum| match datum {
            Datum::Null => String::new(),
            Datum::Withheld => WITHHELD_MARKER.to_owned(),
            Datum::Text(text) => format_text(text),
            _ => datum.to_string(),
        };
        writeln!(
            writer,
            "{}",
            Vec::from_iter(
                output
                    .columns
                    .iter()
                    .map(|column| format_text(&column.name))
            )
            .join(",")
        )?;
        output.rows.iter().try_for_each(|row| {
            writeln!(
                writer,
                "{}",
                Vec::from_iter(row.iter().map(format_field)).join(",")
            )
        })
    }
}

fn is_formula(text: &str) -> bool {
    let is_number = |rest: &str| {
        rest.bytes()
            .all(|byte| byte.is_ascii_digit() || byte == b'.')
    };
    text.trim_start()
        .strip_prefix(['=', '+', '-', '@'])
        .is_some_and(|rest| text.contains('=') || !is_number(rest))
}

/// Returns `convert` of each cell and its margin.
fn map_cells<T>(output: &QueryOutput, convert: impl Fn(&Datum, Option<f64>) -> T) -> Vec<Vec<T>> {
    let convert_row = |(row_index, row): (usize, &Vec<Datum>)| {
        let cells = row.iter().enumerate();
        Vec::from_iter(
            cells.map(|(index, datum)| convert(datum, output.get_margin(row_index, index))),
        )
    };
    output.rows.iter().enumerate().map(convert_row).collect()
}

fn write_table(writer: &mut impl Write, output: &QueryOutput) -> io::Result<()> {
    let format_cell = |datum: &Datum, margin| {
        let text = escape_controls(&datum.to_string()).into_owned();
        match margin {
            _ if datum.is_withheld() => WITHHELD_MARKER.to_owned(),
            Some(0.0) => text,
            Some(margin) => format!("{text} ± {margin}"),
            None => format!("{text} ± ?"),
        }
    };
    let header = Vec::from_iter(
        output
            .columns
            .iter()
            .map(|column| escape_controls(&column.name).into_owned()),
    );
    let rows = map_cells(output, format_cell);
    let measure_column = |index: usize| {
        rows.iter()
            .chain([&header])
            .map(|row| row[index].width())
            .fold(0, usize::max)
            .min(MAX_PADDED_WIDTH)
    };
    let widths = Vec::from_iter((0..header.len()).map(measure_column));
    let format_row = |cells: &[String]| {
        let align_cell = |(index, cell): (usize, &String)| {
            let padding = " ".repeat(widths[index].saturating_sub(cell.width()));
            match (SqlType::SmallInt..=SqlType::Double).contains(&output.columns[index].sql_type) {
                true => format!("{padding}{cell}"),
                false if index + 1 == cells.len() => cell.clone(),
                false => format!("{cell}{padding}"),
            }
        };
        Vec::from_iter(cells.iter().enumerate().map(align_cell)).join(" | ")
    };
    writeln!(writer, " {}", format_row(&header))?;
    writeln!(
        writer,
        "{}",
        Vec::from_iter(widths.iter().map(|width| "-".repeat(width + 2))).join("+")
    )?;
    rows.iter()
        .try_for_each(|row| writeln!(writer, " {}", format_row(row)))
}

pub fn build_json_object(response: &QueryResponse) -> Value {
    let convert_datum = |datum: &Datum| match datum {
        Datum::Null | Datum::Withheld => Value::Null,
        Datum::Boolean(boolean) => json!(boolean),
        Datum::Integer(integer) => json!(integer),
        Datum::Double(number) => json!(number),
        _ => json!(datum.to_string()),
    };
    let output = &response.output;
    let commitments = response.commitments.iter().map(|commitment| {
        json!({
            "table": commitment.table.name,
            "namespace": commitment.table.namespace.to_string(),
            "version": commitment.version,
            "row_count": commitment.row_count,
            "digest": commitment.digest.to_string(),
            "height": commitment.height,
            "signed_at": commitment.format_signed_at(),
        })
    });
    let withheld_cells = output.rows.iter().enumerate().flat_map(|(row_index, row)| {
        (0..row.len())
            .filter(|index| row[*index].is_withheld())
            .map(move |index| [row_index, index])
    });
    json!({
        "columns": Vec::from_iter(output.columns.iter().map(|column| &column.name)),
        "rows": Vec::from_iter(output.rows.iter().map(|row| Vec::from_iter(row.iter().map(convert_datum)))),
        "is_exact": output.is_exact(),
        "margins": map_cells(output, |_, margin| margin),
        "margin_confidence": output.get_margin_confidence(),
        "has_suppressed_groups": output.has_suppressed_groups,
        "has_withheld_values": output.has_withheld_values,
        "withheld_cells": Vec::from_iter(withheld_cells),
        "is_partial": output.partial_operation.is_some(),
        "commitments": Vec::from_iter(commitments),
        "price": response.price,
        "statement_id": response.statement_id,
        "proof_bytes": response.proof_bytes,
        "verify_ms": response.verify_time.as_micros() as f64 / 1e3,
    })
}
