//! `tallyhouse._native`. The package `tallyhouse` wraps it in typed classes.
//!
//! Every call that waits or verifies releases the GIL. Rows cross over in Arrow's IPC format.

use std::{path::PathBuf, pin::pin, process, sync::Arc, time::Duration};

use arrow::ipc::writer::StreamWriter;
use pyo3::{
    prelude::*,
    types::{PyBytes, PyDict, PyType},
};
use tallyhouse_client::{
    Client, ClientError, ErrorKind, Feed, Profile, QueryResponse, Response, SavedAnswer,
    StatementOptions, VerifyOptions, parse_table_name, resolve_name,
    sql::{ArrayParameters, Datum, QueryOutput, SqlType},
    verify_answer_file,
};
use tallyhouse_file_formats::{ReadOptions, Source};
use tallyhouse_loader::{FeedInput, FileSet, InputFile, Loader};
use tokio::{runtime::Runtime, time::Instant};
use tokio_util::sync::CancellationToken;

const SIGNAL_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_TIMEOUT: Duration = Duration::from_secs(604_800);

pyo3::import_exception!(tallyhouse.errors, DeniedError);
pyo3::import_exception!(tallyhouse.errors, InvalidRequestError);
pyo3::import_exception!(tallyhouse.errors, UnavailableError);
pyo3::import_exception!(tallyhouse.errors, VerificationError);

#[pyclass(frozen)]
struct Connection {
    client: Arc<Client>,
    runtime: Arc<Runtime>,
    process_id: u32,
}

/// A saved answer that is encoded only on demand, since it contains the table's dictionaries.
#[pyclass(frozen)]
struct Proofs(SavedAnswer);

#[pymethods]
impl Proofs {
    fn __bytes__<'py>(&self, python: Python<'py>) -> Bound<'py, PyBytes> {
        PyBytes::new(python, &python.detach(|| self.0.to_bytes()))
    }

    /// It is pickled and copied as its bytes.
    fn __reduce__<'py>(&self, python: Python<'py>) -> (Bound<'py, PyType>, (Bound<'py, PyBytes>,)) {
        (python.get_type::<PyBytes>(), (self.__bytes__(python),))
    }
}

#[derive(FromPyObject)]
#[pyo3(from_item_all)]
struct AppendOptions {
    allows_duplicates: bool,
    is_upsert: bool,
    rounds_numbers: bool,
    ignores_extra_columns: bool,
    allows_missing_columns: bool,
    epoch_unit: Option<String>,
    feed: Option<String>,
    first_row: u64,
}

fn convert_error(error: impl Into<ClientError>) -> PyErr {
    let ClientError {
        kind,
        sqlstate,
        message,
        ..
    } = error.into();
    match kind {
        ErrorKind::Invalid => InvalidRequestError::new_err((message, sqlstate)),
        ErrorKind::Denied => DeniedError::new_err((message, sqlstate)),
        ErrorKind::Unavailable => UnavailableError::new_err((message, sqlstate)),
        ErrorKind::Verification => VerificationError::new_err((message, sqlstate)),
    }
}

fn report_invalid(message: impl std::fmt::Display) -> PyErr {
    convert_error(ClientError::invalid(message))
}

fn convert_timeout(seconds: f64) -> PyResult<Duration> {
    let timeout = Duration::try_from_secs_f64(seconds)
        .ok()
        .filter(|timeout| !timeout.is_zero() && *timeout <= MAX_TIMEOUT);
    timeout.ok_or_else(|| {
        report_invalid(format!(
            "timeout is {seconds}, expected seconds above 0 and at most {}",
            MAX_TIMEOUT.as_secs()
        ))
    })
}

/// Returns `None` for a parameter whose type the statement decides.
fn parse_type_name(name: &str) -> Option<SqlType> {
    use SqlType::*;
    [
        Boolean,
        Integer,
        BigInt,
        Numeric,
        Double,
        Date,
        Timestamp,
        TimestampTz,
        Interval,
    ]
    .into_iter()
    .find(|sql_type| sql_type.to_string() == name)
}

/// Runs `task` without the GIL, with a random generator that the operating system has just seeded.
/// The calling thread may have been forked, and would repeat the ids and nonces of its siblings.
fn run_detached<T: Send>(python: Python<'_>, task: impl FnOnce() -> T + Send) -> PyResult<T> {
    (rand::rng().reseed()).map_err(|error| {
        convert_error(ClientError::unavailable(format!(
            "cannot seed the random generator: {error}"
        )))
    })?;
    Ok(python.detach(task))
}

/// Runs `operation` without the GIL, and drops it if a signal handler raises an exception.
fn run_interruptibly<T: Send>(
    python: Python<'_>,
    runtime: &Runtime,
    operation: impl Future<Output = T> + Send,
) -> PyResult<T> {
    let mut operation = pin!(operation);
    loop {
        let wait = async { tokio::time::timeout(SIGNAL_POLL_INTERVAL, &mut operation).await };
        match run_detached(python, || runtime.block_on(wait))? {
            Ok(output) => return Ok(output),
            Err(_) => python.check_signals()?,
        }
    }
}

/// Fails, before `output` is paid for, if Arrow cannot hold one of its numbers or intervals.
fn check_conversion(output: &QueryOutput) -> Result<(), ClientError> {
    output.check_arrow_size()?;
    let mut types = output.columns.iter().map(|column| column.sql_type);
    if types.any(|sql_type| matches!(sql_type, SqlType::Numeric | SqlType::Interval)) {
        output.to_record_batch()?;
    }
    Ok(())
}

fn encode_rows(response: &QueryResponse) -> Result<Vec<u8>, ClientError> {
    let batch = response.output.to_record_batch()?;
    let mut writer =
        StreamWriter::try_new(Vec::new(), &batch.schema()).map_err(ClientError::invalid)?;
    writer
        .write(&batch)
        .and_then(|()| writer.into_inner())
        .map_err(ClientError::invalid)
}

fn convert_response<'py>(
    python: Python<'py>,
    mut response: QueryResponse,
) -> PyResult<Bound<'py, PyDict>> {
    let rows = python.detach(|| encode_rows(&response));
    let proofs = response.saved_answer.take().map(Proofs);
    let commitments = response.commitments.iter().map(|commitment| {
        let (table, digest) = (&commitment.table, commitment.digest.to_string());
        (
            &table.name,
            table.namespace.to_string(),
            commitment.version,
            commitment.row_count,
            digest,
            commitment.height,
            commitment.signed_at_ms,
        )
    });
    let fields = PyDict::new(python);
    fields.set_item("rows", PyBytes::new(python, &rows.map_err(convert_error)?))?;
    fields.set_item("saved_answer", proofs)?;
    fields.set_item("commitments", Vec::from_iter(commitments))?;
    fields.set_item(
        "has_suppressed_groups",
        response.output.has_suppressed_groups,
    )?;
    fields.set_item("has_withheld_values", response.output.has_withheld_values)?;
    fields.set_item("is_partial", response.output.partial_operation.is_some())?;
    fields.set_item("is_exact", response.output.is_exact())?;
    fields.set_item("margins", &response.output.margins)?;
    fields.set_item("margin_confidence", response.output.get_margin_confidence())?;
    fields.set_item("noise_warning", response.describe_noise())?;
    fields.set_item("notice", &response.notice)?;
    fields.set_item("warning", response.describe_withheld_data())?;
    fields.set_item("price", response.price)?;
    fields.set_item("statement_id", response.statement_id)?;
    fields.set_item("proof_bytes", response.proof_bytes)?;
    fields.set_item("verify_ms", response.verify_time.as_secs_f64() * 1e3)?;
    Ok(fields)
}

impl Drop for Connection {
    /// A forked process has none of the threads that the destructors wait for, and shares the
    /// parent's epoll instance, so it leaks both fields.
    fn drop(&mut self) {
        if process::id() != self.process_id {
            std::mem::forget((self.client.clone(), self.runtime.clone()));
        }
    }
}

impl Connection {
    fn run_operation<T: Send>(
        &self,
        python: Python<'_>,
        operation: impl Future<Output = T> + Send,
    ) -> PyResult<T> {
        if process::id() != self.process_id {
            return Err(report_invalid(
                "a connection does not survive a fork; use the \"spawn\" start method",
            ));
        }
        run_interruptibly(python, &self.runtime, operation)
    }
}

#[pymethods]
impl Connection {
    #[new]
    fn new(python: Python<'_>, profile: PathBuf) -> PyResult<Self> {
        run_detached(python, || {
            let runtime = Runtime::new()?;
            let profile = Profile::load(&profile).map_err(report_invalid)?;
            let client = runtime
                .block_on(async { Client::from_profile(&profile) })
                .map_err(convert_error)?;
            Ok(Self {
                client: Arc::new(client),
                runtime: Arc::new(runtime),
                process_id: process::id(),
            })
        })?
    }

    fn get_identity(&self) -> String {
        self.client.connection().identity().to_string()
    }

    /// `parameters` has the text and the type name of each value.
    fn execute<'py>(
        &self,
        python: Python<'py>,
        sql: &str,
        parameters: Vec<(Option<String>, String)>,
        array_indexes: Vec<usize>,
        timeout: f64,
        window_scope: &str,
    ) -> PyResult<Bound<'py, PyDict>> {
        for index in array_indexes {
            let arrays = ArrayParameters::find(sql)
                .map_err(|error| convert_error(ClientError::from(error)))?;
            if !arrays.is_some_and(|arrays| arrays.contains_index(index)) {
                let number = index + 1;
                return Err(report_invalid(format!(
                    "a parameter of type list is supported only in = ANY(${number}) and <> ALL(${number})"
                )));
            }
        }
        let convert = |(text, type_name): (Option<String>, String)| {
            (
                text.map_or(Datum::Null, Datum::from),
                parse_type_name(&type_name),
            )
        };
        let (parameters, parameter_types) = parameters.into_iter().map(convert).unzip();
        let options = StatementOptions {
            timeout: convert_timeout(timeout)?,
            parameters,
            parameter_types,
            window_scope: window_scope.parse().map_err(report_invalid)?,
        };
        // A task has the stack of a worker thread, and lets verification use the runtime's threads.
        let (client, sql, stop) = (
            self.client.clone(),
            sql.to_owned(),
            CancellationToken::new(),
        );
        let _stop_guard = stop.clone().drop_guard();
        let execute = stop.run_until_cancelled_owned(async move {
            client
                .execute_with_check(&sql, &options, &check_conversion)
                .await
        });
        let response = self.run_operation(python, async { tokio::spawn(execute).await })?;
        match response
            .ok()
            .flatten()
            .unwrap_or_else(|| Err(ClientError::unavailable("the statement's task failed")))
            .map_err(convert_error)?
        {
            Response::Rows(response) => convert_response(python, *response),
            Response::Command {
                notice, row_count, ..
            } => {
                let fields = convert_response(
                    python,
                    QueryResponse {
                        notice,
                        ..QueryResponse::default()
                    },
                )?;
                fields.set_item("affected_row_count", row_count)?;
                Ok(fields)
            }
        }
    }

    /// Returns the numbers of rows that were added and skipped, a version that has them all, and their
    /// load id.
    fn append_file(
        &self,
        python: Python<'_>,
        table: &str,
        path: PathBuf,
        options: AppendOptions,
        timeout: f64,
    ) -> PyResult<(ReceiptFields, Option<String>)> {
        let (name, timeout) = (
            parse_table_name(table).map_err(convert_error)?,
            convert_timeout(timeout)?,
        );
        let AppendOptions {
            allows_duplicates,
            is_upsert,
            rounds_numbers,
            ignores_extra_columns,
            allows_missing_columns,
            epoch_unit,
            feed,
            first_row,
        } = options;
        let options = ReadOptions {
            rounds_numbers,
            ignores_extra_columns,
            allows_missing_columns,
            epoch_unit: epoch_unit
                .map(|x| x.parse())
                .transpose()
                .map_err(report_invalid)?,
            ..ReadOptions::default()
        };
        let check = async {
            let table = self
                .client
                .find_table(&name, Instant::now() + timeout)
                .await?
                .to_input_table();
            let options = options.apply_renames(&table.definition);
            let source = Source::from_path(&path).map_err(ClientError::invalid)?;
            let file = InputFile::open(source, false, Box::new(|_| {})).await?;
            let set = FileSet::new(
                &table.definition.schema,
                &options.map_err(ClientError::invalid)?,
                vec![file],
            );
            set.check_file(&set.files[0]).await?;
            Ok::<_, ClientError>((table.head, set))
        };
        let (checked_head, set) = self.run_operation(python, check)?.map_err(convert_error)?;
        let (connection, table) = (
            self.client.connection().clone(),
            resolve_name(&name, self.client.namespace()),
        );
        let loader = Loader {
            flags: Default::default(),
            reject_row: None,
            connection,
            table,
            timeout,
            allows_duplicates,
            is_upsert,
            interrupt: CancellationToken::new(),
        };
        let mut load = pin!(async {
            let Some(name) = &feed else {
                return Ok(loader.load_file(&set, &set.files[0], &|_| {}).await?);
            };
            let input = FeedInput {
                name,
                source: &Source::from_path(&path).map_err(ClientError::invalid)?,
                options: &options,
                first_row: Some(first_row),
                skipped_rows: &[],
            };
            loader.load_feed(input, |_| {}, |_| {}).await
        });
        let report = self.run_operation(python, &mut load).or_else(|interrupt| {
            loader.interrupt.cancel();
            let outcome = self.run_operation(python, &mut load)?;
            let note = outcome.map_or_else(
                |error| error.to_string(),
                |report| format!("all {} rows were saved", report.row_count),
            );
            Err(PyErr::from_type(interrupt.get_type(python), note))
        });
        let report = report?.map_err(convert_error)?;
        let notice = report.describe_absent_rows();
        let head = match report.state {
            Some((_, head)) => head,
            None => {
                let ids = [checked_head.table];
                let read = self.client.report_tables(&ids, Instant::now() + timeout);
                let mut tables = self.run_operation(python, read)?.map_err(convert_error)?;
                tables.pop().map_or(checked_head, |table| table.head)
            }
        };
        let fields = (
            report.row_count - report.skipped_row_count,
            report.skipped_row_count,
            head.version,
            report.load_id,
        );
        Ok((fields, notice))
    }

    fn get_feed_position(
        &self,
        python: Python<'_>,
        table: &str,
        feed: &str,
        timeout: f64,
    ) -> PyResult<u64> {
        let timeout = convert_timeout(timeout)?;
        let read = async {
            let table = resolve_name(&parse_table_name(table)?, self.client.namespace());
            let feed = Feed::open(self.client.connection(), &table, feed, timeout).await?;
            Ok::<_, ClientError>(feed.open_writer(None).await?.get_position())
        };
        self.run_operation(python, read)?.map_err(convert_error)
    }

    fn accept_price(&self, python: Python<'_>, table: &str, price: u64) -> PyResult<()> {
        let accept = || self.client.accept_price(&parse_table_name(table)?, price);
        run_detached(python, accept)?.map_err(convert_error)
    }

    fn flush_payments(&self, python: Python<'_>) -> PyResult<()> {
        match process::id() == self.process_id {
            true => self.run_operation(python, self.client.flush_payments()),
            false => Ok(()),
        }
    }
}

/// Returns the fields of a response, with the file's SQL and parameters.
#[pyfunction]
fn verify_file(
    python: Python<'_>,
    path: PathBuf,
    profile: Option<PathBuf>,
    genesis: Option<PathBuf>,
    expected_tables: Vec<String>,
    max_age: Option<Duration>,
) -> PyResult<Bound<'_, PyDict>> {
    let options = VerifyOptions {
        genesis,
        profile,
        expected_tables,
        max_age,
        window_scope: None,
    };
    let verify = verify_answer_file(&path, &options);
    let (answer, response) =
        run_interruptibly(python, &Runtime::new()?, verify)?.map_err(convert_error)?;
    let fields = convert_response(
        python,
        QueryResponse {
            saved_answer: Some(answer.clone()),
            ..response
        },
    )?;
    fields.set_item("parameter_types", answer.list_parameter_types())?;
    fields.set_item(
        "now",
        Datum::TimestampTz(answer.now_microseconds).to_string(),
    )?;
    fields.set_item("requester", answer.requester.to_string())?;
    fields.set_item("namespace", answer.namespace.to_string())?;
    fields.set_item("sql", answer.sql)?;
    fields.set_item("parameters", answer.parameters)?;
    Ok(fields)
}

#[pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use super::{Connection, verify_file};
}

/// The fields of the Python class `Receipt`, in order.
type ReceiptFields = (u64, u64, u64, Option<String>);
