//! `tallyhouse verify`.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use serde_json::json;
use tallyhouse_client::{QueryResponse, SavedAnswer, sql::Datum};

use super::client_arguments::ProfileArguments;
use crate::output::{
    Format, OutputArguments, build_json_object, escape_controls, format_count, print_note,
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileArguments,
    #[command(flatten)]
    output: OutputArguments,
    /// A file that `tallyhouse sql --save-answer` wrote
    answer_file: PathBuf,
}

/// Returns everything that the file chose, so that the reader can check it is what they expect.
fn describe_answer(answer: &SavedAnswer, response: &QueryResponse) -> Vec<String> {
    let mut lines = Vec::from_iter(
        answer
            .sql
            .lines()
            .map(|line| format!("SQL:       {}", line.replace('\t', "    "))),
    );
    for (number, parameter) in (1..).zip(&answer.parameters) {
        let value = parameter
            .as_ref()
            .map_or("NULL".to_owned(), |text| format!("{text:?}"));
        lines.push(format!("Parameter: ${number} = {value}"));
    }
    lines.push(format!(
        "now():     {}",
        Datum::TimestampTz(answer.now_microseconds)
    ));
    lines.push(format!("Requester: {}", answer.requester));
    for commitment in &response.commitments {
        let (table, row_count) = (&commitment.table, format_count(commitment.row_count, "row"));
        lines.push(format!(
            "Table:     \"{}\".{}, version {}, {row_count}",
            table.namespace, table.name, commitment.version
        ));
        lines.push(format!("Digest:    {}", commitment.digest));
        lines.push(format!(
            "Signed at: {}, height {}",
            commitment.format_signed_at(),
            commitment.height
        ));
    }
    lines.extend(
        response
            .describe_withheld_data()
            .map(|warning| format!("Note:      {warning}")),
    );
    lines
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let genesis = self.profile.load_profile()?.genesis;
        let answer = SavedAnswer::load(&self.answer_file)?;
        let response = answer.verify(&genesis).await?;
        let description = describe_answer(&answer, &response);
        match self.output.format {
            Format::Json => {
                let mut object = build_json_object(&response);
                object["sql"] = json!(answer.sql);
                object["parameters"] = json!(answer.parameters);
                object["now"] = json!(Datum::TimestampTz(answer.now_microseconds).to_string());
                object["requester"] = json!(answer.requester.to_string());
                self.output.print_json(&object)?;
            }
            Format::Csv => {
                description.iter().for_each(print_note);
                self.output.print_response(&response)?;
            }
            Format::Table => {
                let lines = Vec::from_iter(description.iter().map(|line| escape_controls(line)));
                writeln!(io::stdout(), "{}\n", lines.join("\n"))?;
                self.output.print_response(&response)?;
            }
        }
        print_note(format!(
            "{} verified offline",
            format_count(response.output.rows.len() as u64, "row")
        ));
        Ok(())
    }
}
