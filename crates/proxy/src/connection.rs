//! The state of one connection, and the statements that the proxy answers itself.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use pgwire::{
    error::{ErrorInfo, PgWireError},
    messages::response::TransactionStatus,
};
use sqlparser::tokenizer::Token;
use tallyhouse_client::{
    Client, ClientError, InsertBuffer, QueryResponse, Response, StatementOptions, WriteError,
    parse_table_name,
    sql::{
        Datum, Description, OutputColumn, QueryOutput, SqlState, SqlType, Statement, TableName,
        parse_query_syntax, parse_statement, tokenize,
    },
};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::{
    catalog::{CatalogQuery, CatalogState, TableDescription},
    command::parse_session_command,
    copy::{CopyFormat, CopyStatement, CopyTarget, RowSpool, parse_copy},
    error::{build_error, build_warning, report_cancellation},
    prepared::Cleanup,
    saved_writes::SavedWrites,
    settings::Settings,
    transaction::Transaction,
};

pub(crate) const CHANGED_COLUMNS_ERROR: &str =
    "the result's columns changed since the statement was prepared";

#[derive(Clone)]
pub(crate) enum Request {
    /// SQL for the verifying client.
    Statement(String, Effect),
    Catalog(Arc<CatalogQuery>),
    /// `COPY (query) TO STDOUT`.
    Copy(Arc<Request>, CopyFormat),
    /// `COPY table FROM STDIN`.
    CopyInput(CopyTarget),
    Begin {
        tag: &'static str,
        is_read_only: Option<bool>,
    },
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    /// `None` restores the default.
    Set {
        name: String,
        value: Option<String>,
        is_local: bool,
    },
    Show(String),
    Reset(String),
    DiscardAll,
    /// `CLOSE` or `DEALLOCATE`, and its command tag.
    Cleanup(&'static str, Cleanup),
    /// A statement without effect, and its command tag.
    Ignored(&'static str),
}

/// What a statement changes.
#[derive(Clone, PartialEq)]
pub(crate) enum Effect {
    Nothing,
    Rows {
        table: TableName,
        row_count: usize,
    },
    /// An `UPDATE`, a `DELETE`, or an `INSERT` with `ON CONFLICT`.
    Changes,
    Definitions,
}

pub(crate) enum Outcome {
    Rows(QueryOutput),
    Command(String),
    /// The client has yet to send the rows.
    CopyInput(CopyTarget, Box<RowSpool>),
    /// The tag of a command, and the statements and portals that it drops.
    Cleanup(&'static str, Cleanup),
}

pub(crate) struct Connection {
    client: Arc<Client>,
    state: Mutex<State>,
    buffer: tokio::sync::Mutex<InsertBuffer>,
    /// Held while the rows of a `COPY` are being saved.
    copy_lock: tokio::sync::Mutex<()>,
}

struct State {
    transaction: Transaction,
    /// The number that a cancel request names.
    process_id: i32,
    /// Without its rows and proofs.
    last_answer: QueryResponse,
    /// Whether a statement of the current pipeline has run, so that more are likely to follow.
    is_buffering: bool,
    /// Set while a write runs. A cancellation leaves it set.
    is_writing: bool,
    /// Whether a prepared query has returned other columns than its description. Later ones are then
    /// described again before they run, because only a few discarded answers are free.
    has_stale_statement: bool,
    /// That of the latest `COPY`.
    copy_interrupt: CancellationToken,
    /// Those of the current pipeline or script.
    saved_writes: SavedWrites,
    /// Those of the successful pipelines directly before it, since the last statement of another kind.
    /// JDBC splits one batch into such pipelines.
    earlier_writes: SavedWrites,
}

impl Effect {
    fn from_statement(statement: &Statement) -> Self {
        use Statement::*;
        match statement {
            Query(_) | Explain(_) | Analyze(_) | ShowTables | ShowDroppedTables | ShowOwner(_)
            | Describe(_) | ShowViews(_) | AuditView(_) | AuditNoise(_) | ShowUsage(_)
            | ShowReplication(_) | ShowRetention(_) | ShowQuotas(_) | ShowLoads(_)
            | ShowFeeds(_) | ShowGrants(_) => Self::Nothing,
            Insert(insert) if !insert.has_conflict_clause() => Self::Rows {
                table: insert.table.clone(),
                row_count: insert.row_count(),
            },
            Insert(_) | Mutation(_) => Self::Changes,
            _ => Self::Definitions,
        }
    }
}

impl Request {
    /// Returns whether the result has a row description.
    pub fn returns_rows(&self) -> bool {
        matches!(
            self,
            Self::Statement(_, Effect::Nothing) | Self::Catalog(_) | Self::Show(_)
        )
    }

    pub fn ends_transaction(&self) -> bool {
        matches!(self, Self::Commit | Self::Rollback | Self::DiscardAll)
    }

    pub fn parse(sql: &str) -> Result<Self, ClientError> {
        let effect = match parse_statement(sql) {
            Err(error) if error.state == SqlState::LimitExceeded => return Err(error.into()),
            result => result.map(|statement| Effect::from_statement(&statement)),
        };
        let mut tokens = Vec::from_iter(tokenize(sql)?.into_iter().map(|token| token.token));
        tokens.retain(|token| !matches!(token, Token::Whitespace(_) | Token::SemiColon));
        if tokens
            .first()
            .is_some_and(|token| get_token_text(token) == "copy")
        {
            let (query, format) = match parse_copy(sql)? {
                CopyStatement::ToClient(query, format) => (query, format),
                CopyStatement::FromClient(target) => return Ok(Self::CopyInput(target)),
            };
            parse_query_syntax(&query)?;
            return Ok(Self::Copy(Self::parse(&query)?.into(), format));
        }
        if let Some(query) = CatalogQuery::parse(sql, &tokens)? {
            return Ok(Self::Catalog(Arc::new(query)));
        }
        match effect {
            Ok(effect) => Ok(Self::Statement(sql.to_owned(), effect)),
            Err(error) => parse_session_command(&tokens)?.ok_or(error.into()),
        }
    }
}

/// Returns the text of `token` without quotes. An unquoted word is folded to lower case.
pub(crate) fn get_token_text(token: &Token) -> String {
    match token {
        Token::Word(word) if word.quote_style.is_none() => word.value.to_ascii_lowercase(),
        Token::Word(word) => word.value.clone(),
        Token::SingleQuotedString(text)
        | Token::EscapedStringLiteral(text)
        | Token::UnicodeStringLiteral(text)
        | Token::NationalStringLiteral(text) => text.clone(),
        Token::DollarQuotedString(text) => text.value.clone(),
        _ => token.to_string(),
    }
}

pub(crate) fn check_prepared_columns(
    prepared: Option<&Description>,
    output: &QueryOutput,
) -> Result<(), ClientError> {
    match prepared.is_some_and(|description| description.columns != output.columns) {
        true => Err(ClientError::invalid(CHANGED_COLUMNS_ERROR).with_sqlstate("0A000")),
        false => Ok(()),
    }
}

fn describe_setting(name: &str) -> Vec<OutputColumn> {
    vec![OutputColumn {
        is_array: false,
        name: name.to_owned(),
        numeric_modifier: None,
        sql_type: SqlType::Text,
    }]
}

impl Connection {
    pub fn new(client: Arc<Client>, timeout: Duration) -> Self {
        let state = State {
            transaction: Transaction::new(Settings::new(timeout)),
            process_id: 0,
            last_answer: QueryResponse::default(),
            is_buffering: false,
            is_writing: false,
            has_stale_statement: false,
            copy_interrupt: CancellationToken::new(),
            saved_writes: SavedWrites::default(),
            earlier_writes: SavedWrites::default(),
        };
        Self {
            client,
            state: Mutex::new(state),
            buffer: Default::default(),
            copy_lock: Default::default(),
        }
    }

    pub fn apply_startup_parameters(
        &self,
        parameters: &BTreeMap<String, String>,
    ) -> Result<(), ClientError> {
        let mut settings = self.get_settings();
        settings.apply_startup_parameters(parameters)?;
        self.state.lock().transaction = Transaction::new(settings);
        Ok(())
    }

    pub fn set_process_id(&self, process_id: i32) {
        self.state.lock().process_id = process_id;
    }

    /// Fails in a failed transaction, unless `request` is a query or ends the failure.
    pub fn check_request(&self, request: &Request) -> Result<(), ClientError> {
        use Request::*;
        if self.get_transaction_status() != TransactionStatus::Error
            || request.returns_rows()
            || matches!(request, Copy(..) | Commit | Rollback | RollbackTo(_))
        {
            return Ok(());
        }
        let message =
            "current transaction is aborted, so it runs only queries; end it with ROLLBACK";
        Err(build_error("25P02", message))
    }

    pub fn begin_implicit_block(&self) {
        self.state.lock().transaction.begin_implicit_block();
    }

    pub fn get_latest_savepoint_id(&self) -> u64 {
        self.state.lock().transaction.get_latest_savepoint_id()
    }

    pub fn get_settings(&self) -> Settings {
        self.state.lock().transaction.get_settings().clone()
    }

    pub fn get_transaction_status(&self) -> TransactionStatus {
        self.state.lock().transaction.get_status()
    }

    pub async fn describe_request(
        &self,
        request: &Request,
        parameter_types: Vec<Option<SqlType>>,
    ) -> Result<Description, ClientError> {
        let columns = match request {
            Request::Statement(sql, _) => {
                let options = StatementOptions {
                    timeout: self.get_settings().get_timeout(),
                    parameters: Vec::new(),
                    parameter_types,
                    ..StatementOptions::default()
                };
                return self.client.describe(sql, &options).await;
            }
            Request::Catalog(query) => return query.describe(&parameter_types),
            Request::Show(name) => describe_setting(name),
            _ => Vec::new(),
        };
        Ok(Description {
            columns,
            ..Description::default()
        })
    }

    /// Fails if the result of `request` depends on a time zone other than UTC in the connection
    /// options. `prepared` is its description, if it has one.
    pub async fn check_time_zone(
        &self,
        request: &Request,
        prepared: Option<&Description>,
        parameters: &[Datum],
    ) -> Result<(), ClientError> {
        let settings = self.get_settings();
        if settings.get_unsupported_zone().is_none() {
            return Ok(());
        }
        let description = match (request, prepared) {
            (Request::Copy(query, _), _) => &self.describe_request(query, Vec::new()).await?,
            // `ALTER TABLE` may have changed the type of a column since the statement was prepared.
            (Request::Statement(sql, _), Some(prepared)) => {
                let types = Vec::from_iter(prepared.parameter_types.iter().copied().map(Some));
                let buffered = self.buffer.lock().await.describe_insert(sql, &types);
                &match buffered {
                    Some(description) => description,
                    None => self.describe_request(request, types).await?,
                }
            }
            (_, Some(description)) => description,
            (_, None) => &self.describe_request(request, Vec::new()).await?,
        };
        settings.check_zone_use(|| description.depends_on_time_zone(parameters))
    }

    pub fn set_buffering(&self, is_buffering: bool) {
        self.state.lock().is_buffering = is_buffering;
    }

    /// Returns whether `request` is a single-row `INSERT` that follows another statement of its
    /// pipeline. Its completion must wait for [`Self::save_buffered_rows`].
    pub fn is_buffered(&self, request: &Request) -> bool {
        matches!(
            request,
            Request::Statement(_, Effect::Rows { row_count: 1, .. })
        ) && self.state.lock().is_buffering
    }

    /// Returns whether the row of `request` can join the buffered ones.
    pub async fn has_buffer_space(&self, request: &Request) -> bool {
        let buffer = self.buffer.lock().await;
        matches!(request, Request::Statement(_, Effect::Rows { table, .. }) if buffer.has_space_for(table))
    }

    /// See [`InsertBuffer::take_expiry_notice`].
    pub async fn take_expiry_notice(&self) -> Option<String> {
        self.buffer.lock().await.take_expiry_notice()
    }

    /// Returns the number of buffered rows before the first that is not saved, and that row's error,
    /// which numbers the rows from the start of the pipeline.
    pub async fn save_buffered_rows(
        &self,
        cancellation: impl Future<Output = ()>,
    ) -> (usize, Result<(), ClientError>) {
        let mut buffer = self.buffer.lock().await;
        let row_count = buffer.get_row_count();
        let result = tokio::select! {
            biased;
            () = cancellation => None,
            result = buffer.save_rows() => Some(result),
        };
        let result = result.unwrap_or_else(|| {
            // Saving takes the rows out of the buffer before it sends any.
            let has_started = std::mem::take(&mut *buffer).get_row_count() < row_count;
            Err(WriteError {
                unconfirmed_rows: Vec::from_iter(has_started.then_some(0..row_count as u64)),
                ..report_cancellation().into()
            })
        });
        let mut state = self.state.lock();
        let Err(error) = result else {
            (state.saved_writes).record_inserts(row_count as u64, row_count as u64);
            state.transaction.record_writes(row_count as u64);
            return (row_count, Ok(()));
        };
        for range in error.saved_rows.iter().chain(&error.unconfirmed_rows) {
            state.transaction.record_writes(range.end - range.start);
        }
        let prefix = error.saved_rows.first().filter(|range| range.start == 0);
        let saved_count = prefix.map_or(0, |range| range.end as usize);
        let mut writes = state.saved_writes;
        let new_count = error.saved_rows.iter().map(|x| x.end - x.start).sum();
        let error = error.prepend_saved_rows(writes.get_position());
        writes.record_inserts(new_count, new_count);
        let mut scope = writes.describe_scope(state.earlier_writes);
        if writes.has_changes {
            scope.insert_str(0, ", with one row for each write statement");
        }
        let mut error = ClientError::from(error);
        error.message += &scope;
        (saved_count, Err(error))
    }

    /// Adds to the `error` of a statement what is saved nevertheless.
    pub fn describe_failure(&self, error: PgWireError) -> PgWireError {
        let (mut state, mut info) = (self.state.lock(), ErrorInfo::from(error));
        if std::mem::take(&mut state.is_writing) {
            state.transaction.record_writes(1);
            info.message += "; the write may or may not be saved";
        }
        let (writes, earlier_writes) = (state.saved_writes, state.earlier_writes);
        if writes.get_position() > 0 {
            // With a routine, JDBC can repeat the pipeline and so duplicate its rows.
            info.routine = None;
        }
        if writes.get_position() + earlier_writes.get_position() > 0 {
            info.message = format!(
                "in this statement: {}. Before it, {} were saved{}",
                info.message,
                writes.describe_position(),
                writes.describe_scope(earlier_writes)
            );
        }
        PgWireError::UserError(Box::new(info))
    }

    pub fn record_error(&self, error: &ErrorInfo) {
        let mut state = self.state.lock();
        (state.saved_writes, state.earlier_writes) = Default::default();
        state.transaction.record_error(error);
    }

    /// Records that no batch of writes continues past this point.
    pub fn end_batch(&self) {
        self.state.lock().earlier_writes = SavedWrites::default();
    }

    /// Ends a pipeline or a script, whose buffer is empty.
    pub fn end_pipeline(&self) {
        let mut state = self.state.lock();
        let writes = std::mem::take(&mut state.saved_writes);
        state.earlier_writes = state.earlier_writes.merge_writes(writes);
        state.transaction.end_implicit_transaction();
    }

    /// Returns a warning if `request` has no effect in the transaction's state.
    fn find_transaction_warning(&self, request: &Request) -> Option<ErrorInfo> {
        let transaction = &self.state.lock().transaction;
        let is_idle = transaction.get_status() == TransactionStatus::Idle;
        let (sqlstate, message) = match request {
            Request::Begin { .. } if !is_idle => ("25001", "a transaction block is already open"),
            Request::Commit | Request::Rollback if is_idle => {
                ("25P01", "no transaction block is open")
            }
            Request::Set { is_local: true, .. } if !transaction.is_in_block() => (
                "25P01",
                "SET LOCAL has no effect outside a transaction block",
            ),
            _ => return None,
        };
        Some(build_warning(sqlstate, message))
    }

    /// Returns the outcome, and a warning for the user.
    pub async fn execute_request(
        &self,
        request: &Request,
        parameters: Vec<Datum>,
        prepared: Option<&Description>,
    ) -> Result<(Outcome, Option<ErrorInfo>), ClientError> {
        let types = prepared.map_or(&[][..], |description| &description.parameter_types);
        let settings = self.get_settings();
        let options = StatementOptions {
            timeout: settings.get_timeout(),
            parameters,
            parameter_types: types.iter().copied().map(Some).collect(),
            window_scope: settings.get_window_scope(),
        };
        let follows_changes = self.state.lock().earlier_writes.has_changes;
        match (request, follows_changes) {
            (Request::Statement(_, Effect::Rows { .. }), false)
            | (Request::Statement(_, Effect::Changes), true) => {}
            _ => self.end_batch(),
        }
        let warning = self.find_transaction_warning(request);
        let outcome = match request {
            Request::Statement(sql, effect) => {
                if *effect != Effect::Nothing {
                    self.state.lock().transaction.check_writable()?;
                }
                if !self.is_buffered(request) {
                    return self.execute_statement(sql, effect, options, prepared).await;
                }
                let mut buffer = self.buffer.lock().await;
                self.client
                    .buffer_insert(sql, &options, &mut buffer)
                    .await?;
                Outcome::Command("INSERT 0 1".to_owned())
            }
            Request::Catalog(query) => {
                let columns = match prepared {
                    Some(description) => description.columns.clone(),
                    None => query.describe(&[])?.columns,
                };
                Outcome::Rows(
                    self.execute_catalog_query(query.clone(), columns, options)
                        .await?,
                )
            }
            Request::Copy(query, _) => {
                return Box::pin(self.execute_request(query, options.parameters, None)).await;
            }
            Request::CopyInput(target) => {
                self.state.lock().transaction.check_writable()?;
                let (name, deadline) = (
                    parse_table_name(&target.table)?,
                    Instant::now() + options.timeout,
                );
                let table = self.client.find_table(&name, deadline).await?;
                let spool = RowSpool::new(self.client.connection().clone(), table)?;
                Outcome::CopyInput(target.clone(), Box::new(spool))
            }
            Request::Begin { tag, is_read_only } => {
                self.state.lock().transaction.begin_block(*is_read_only)?;
                Outcome::Command((*tag).to_owned())
            }
            Request::Commit => {
                let tag = self.state.lock().transaction.commit_block()?;
                Outcome::Cleanup(tag, Cleanup::AllPortals)
            }
            Request::Rollback => {
                self.state.lock().transaction.roll_back_block()?;
                Outcome::Cleanup("ROLLBACK", Cleanup::AllPortals)
            }
            Request::Savepoint(name) => {
                self.state.lock().transaction.create_savepoint(name)?;
                Outcome::Command("SAVEPOINT".to_owned())
            }
            Request::Release(name) => {
                self.state.lock().transaction.release_savepoint(name)?;
                Outcome::Command("RELEASE".to_owned())
            }
            Request::RollbackTo(name) => {
                let id = self.state.lock().transaction.roll_back_to_savepoint(name)?;
                Outcome::Cleanup("ROLLBACK", Cleanup::PortalsSince(id))
            }
            Request::Reset(name) => {
                self.state.lock().transaction.set_value(name, None, false)?;
                Outcome::Command("RESET".to_owned())
            }
            Request::DiscardAll => {
                self.state.lock().transaction.discard_settings()?;
                Outcome::Cleanup("DISCARD ALL", Cleanup::NamedStatementsAndAllPortals)
            }
            Request::Set {
                name,
                value,
                is_local,
            } => {
                let transaction = &mut self.state.lock().transaction;
                transaction.set_value(name, value.as_deref(), *is_local)?;
                Outcome::Command("SET".to_owned())
            }
            Request::Show(name) => {
                let rows = vec![vec![settings.get_value(name)?.into()]];
                Outcome::Rows(QueryOutput {
                    columns: describe_setting(name),
                    rows,
                    ..QueryOutput::default()
                })
            }
            Request::Cleanup(tag, cleanup) => Outcome::Cleanup(tag, cleanup.clone()),
            Request::Ignored(tag) => Outcome::Command((*tag).to_owned()),
        };
        Ok((outcome, warning))
    }

    /// Stops a `COPY` that is saving its rows, and waits until it can list them.
    pub async fn interrupt_copy(&self) {
        self.state.lock().copy_interrupt.cancel();
        drop(self.copy_lock.lock().await);
    }

    pub async fn save_copied_rows(&self, spool: RowSpool) -> Result<(), ClientError> {
        let (row_count, timeout) = (spool.row_count, self.get_settings().get_timeout());
        let (_guard, interrupt) = (self.copy_lock.lock().await, CancellationToken::new());
        self.state.lock().copy_interrupt = interrupt.clone();
        let result = Box::pin(spool.save_rows(timeout, &interrupt)).await;
        let mut state = self.state.lock();
        let may_have_written = match &result {
            Ok(()) => row_count > 0,
            Err(error) => !error.saved_rows.is_empty() || !error.unconfirmed_rows.is_empty(),
        };
        state.transaction.record_writes(may_have_written.into());
        result?;
        state.saved_writes.record_inserts(1, row_count);
        Ok(())
    }

    async fn execute_catalog_query(
        &self,
        query: Arc<CatalogQuery>,
        columns: Vec<OutputColumn>,
        options: StatementOptions,
    ) -> Result<QueryOutput, ClientError> {
        let deadline = Instant::now() + options.timeout;
        let (mut tables, mut grants) = (Vec::new(), Vec::new());
        if query.reads_tables {
            tables = self.client.list_tables(deadline).await?;
            if query.reads_grants {
                grants = self
                    .client
                    .query("SHOW GRANTS", &options)
                    .await?
                    .output
                    .rows;
            }
        }
        let keyed_tables = tables
            .iter()
            .filter(|x| x.definition.schema.has_primary_key());
        let keyed_ids = Vec::from_iter(keyed_tables.map(|table| table.id));
        let shared_ids = self
            .client
            .select_shared_tables(&keyed_ids, deadline)
            .await?;
        let mut qualified_tables = Vec::new();
        for name in query.list_qualified_names(&options.parameters) {
            match self.client.find_table(&name, deadline).await {
                Err(error) if error.sqlstate == SqlState::UndefinedTable.to_code() => {}
                table => qualified_tables.push((name, TableDescription::new(&table?, &[]).oid)),
            }
        }
        let catalog = {
            let state = self.state.lock();
            CatalogState {
                tables: tables
                    .iter()
                    .map(|table| {
                        let mut description = TableDescription::new(table, &grants);
                        description.has_other_writers = shared_ids.contains(&table.id);
                        description
                    })
                    .collect(),
                qualified_tables,
                last_answer: state.last_answer.clone(),
                settings: state.transaction.get_settings().clone(),
                process_id: state.process_id,
                parameters: options.parameters,
            }
        };
        Client::run_local_work(deadline, move || query.execute(&catalog, columns)).await?
    }

    async fn execute_statement(
        &self,
        sql: &str,
        effect: &Effect,
        mut options: StatementOptions,
        prepared: Option<&Description>,
    ) -> Result<(Outcome, Option<ErrorInfo>), ClientError> {
        if let Some(description) = prepared.filter(|description| {
            !description.columns.is_empty() && self.state.lock().has_stale_statement
        }) {
            let start_time = Instant::now();
            let request = Request::Statement(sql.to_owned(), effect.clone());
            let types = Vec::from_iter(description.parameter_types.iter().copied().map(Some));
            let output = QueryOutput {
                columns: self.describe_request(&request, types).await?.columns,
                ..QueryOutput::default()
            };
            check_prepared_columns(prepared, &output)?;
            options.timeout = options.timeout.saturating_sub(start_time.elapsed());
        }
        self.state.lock().is_writing = *effect != Effect::Nothing;
        let settings = self.state.lock().transaction.get_settings().clone();
        let check_output = |output: &QueryOutput| {
            check_prepared_columns(prepared, output)
                .inspect_err(|_| self.state.lock().has_stale_statement = true)?;
            settings.check_partial_result(output)
        };
        let result = self
            .client
            .execute_with_check(sql, &options, &check_output)
            .await;
        let mut state = self.state.lock();
        state.is_writing = false;
        let may_have_written = match (effect, &result) {
            (Effect::Nothing, _)
            | (
                _,
                Ok(Response::Command {
                    row_count: Some(0), ..
                }),
            ) => false,
            (_, Ok(_)) => true,
            (Effect::Rows { .. }, Err(error)) => error.has_unconfirmed_rows,
            (Effect::Changes | Effect::Definitions, Err(error)) => {
                error.is_retryable() || error.has_unconfirmed_rows
            }
        };
        state.transaction.record_writes(may_have_written.into());
        let to_warning = |message: String| build_warning("01000", &message);
        match result? {
            Response::Rows(mut response) => {
                let noise = (response.describe_noise())
                    .map(|x| format!("{x}; tallyhouse.last_margins has the margins"));
                let warnings = noise
                    .into_iter()
                    .chain(response.describe_withheld_data().map(String::from));
                let warning = warnings
                    .chain(response.notice.clone())
                    .reduce(|first, second| format!("{first}; {second}"));
                let output = QueryOutput {
                    rows: std::mem::take(&mut response.output.rows),
                    ..response.output.clone()
                };
                if !response.commitments.is_empty() {
                    state.last_answer = QueryResponse {
                        saved_answer: None,
                        ..*response
                    };
                }
                Ok((Outcome::Rows(output), warning.map(to_warning)))
            }
            Response::Command {
                tag,
                row_count,
                notice,
            } => {
                match effect {
                    Effect::Rows { .. } => {
                        (state.saved_writes).record_inserts(1, row_count.unwrap_or(0));
                    }
                    Effect::Changes => state.saved_writes.record_change(),
                    Effect::Nothing | Effect::Definitions => {}
                }
                Ok((
                    Outcome::Command(row_count.map_or(tag.to_owned(), |count| match tag {
                        "INSERT" => format!("{tag} 0 {count}"),
                        _ => format!("{tag} {count}"),
                    })),
                    notice.map(to_warning),
                ))
            }
        }
    }
}
