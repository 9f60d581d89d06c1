//! The state of one connection, and the statements that the proxy answers itself.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::Mutex;
use sqlparser::{
    dialect::PostgreSqlDialect,
    tokenizer::{Token, Tokenizer},
};
use tallyhouse_client::{
    Client, ClientError, InsertBuffer, QueryResponse, Response, StatementOptions,
    sql::{
        Datum, Description, OutputColumn, QueryOutput, SqlError, SqlState, SqlType,
        parse_query_syntax, parse_statement,
    },
};
use tokio::time::Instant;

use crate::{
    catalog::{CatalogQuery, CatalogState, TableDescription},
    copy::{CopyFormat, parse_copy},
    settings::Settings,
};

const ROLLBACK_WARNING: &str = "ROLLBACK undoes nothing: every write was final when it returned";
const MAX_STATEMENT_NAMES: usize = 10_000;

#[derive(Clone)]
pub(crate) enum Request {
    /// SQL for the verifying client.
    Statement(String),
    Catalog(Arc<CatalogQuery>),
    /// `COPY (query) TO STDOUT`.
    Copy(Arc<Request>, CopyFormat),
    Begin,
    Commit,
    Rollback {
        is_partial: bool,
    },
    /// `None` restores the default.
    Set {
        name: String,
        value: Option<String>,
    },
    Show(String),
    Deallocate(Option<String>),
    /// A statement without effect, and its command tag.
    Ignored(&'static str),
}

pub(crate) enum Outcome {
    Rows(QueryOutput),
    Command(String),
    TransactionStart(&'static str),
    TransactionEnd(&'static str),
    /// Of one prepared statement, or of all.
    Deallocation(Option<String>),
}

pub(crate) struct Connection {
    client: Arc<Client>,
    state: Mutex<State>,
    /// `Some` from the first statement of an extended-protocol pipeline until its Sync.
    pipeline: tokio::sync::Mutex<Option<InsertBuffer>>,
}

struct State {
    settings: Settings,
    /// The number that a cancel request names.
    process_id: i32,
    /// Without its rows and proofs.
    last_answer: QueryResponse,
    has_written_in_transaction: bool,
    statement_names: BTreeSet<String>,
}

impl Request {
    pub fn parse(sql: &str) -> Result<Self, ClientError> {
        let client_error = match parse_statement(sql) {
            Err(error) if error.state == SqlState::LimitExceeded => return Err(error.into()),
            result => result.err(),
        };
        let mut tokens = Tokenizer::new(&PostgreSqlDialect {}, sql)
            .tokenize()
            .map_err(SqlError::from)?;
        tokens.retain(|token| !matches!(token, Token::Whitespace(_) | Token::SemiColon));
        if tokens
            .first()
            .is_some_and(|token| get_token_text(token) == "copy")
        {
            let (query, format) = parse_copy(sql)?;
            parse_query_syntax(&query)?;
            return Ok(Self::Copy(Self::parse(&query)?.into(), format));
        }
        if let Some(query) = CatalogQuery::parse(sql, &tokens)? {
            return Ok(Self::Catalog(Arc::new(query)));
        }
        match client_error {
            None => Ok(Self::Statement(sql.to_owned())),
            Some(error) => Self::parse_session_command(&tokens).ok_or(error.into()),
        }
    }

    fn parse_session_command(tokens: &[Token]) -> Option<Self> {
        let texts = Vec::from_iter(tokens.iter().map(get_token_text));
        let mut words = Vec::from_iter(texts.iter().map(String::as_str));
        if let ["set", "session" | "local", ..] | ["deallocate", "prepare", ..] = words[..] {
            words.remove(1);
        }
        let build_setter = |name: &str, value: &[&str]| Self::Set {
            name: name.to_owned(),
            value: Some(value.concat()).filter(|value| value != "default"),
        };
        Some(match &words[..] {
            ["begin", ..] | ["start", "transaction", ..] => Self::Begin,
            ["commit" | "end"] | ["commit" | "end", "work" | "transaction"] => Self::Commit,
            ["rollback" | "abort", rest @ ..] => Self::Rollback {
                is_partial: rest.contains(&"to"),
            },
            ["savepoint", _] => Self::Ignored("SAVEPOINT"),
            ["release", ..] => Self::Ignored("RELEASE"),
            ["unlisten", _] => Self::Ignored("UNLISTEN"),
            ["close", "all"] => Self::Ignored("CLOSE CURSOR ALL"),
            ["set", "transaction" | "characteristics", ..] => Self::Ignored("SET"),
            ["set", "time", "zone", value @ ..] => build_setter("timezone", value),
            ["set", "names", value @ ..] => build_setter("client_encoding", value),
            ["set", name, "=" | "to", value @ ..] => build_setter(name, value),
            ["reset" | "discard", name] => build_setter(name, &["default"]),
            ["deallocate", name] => Self::Deallocate((*name != "all").then(|| (*name).to_owned())),
            ["show", "time", "zone"] => Self::Show("timezone".to_owned()),
            ["show", "transaction", "isolation", "level"] => {
                Self::Show("transaction_isolation".to_owned())
            }
            ["show", name] => Self::Show((*name).to_owned()),
            _ => return None,
        })
    }
}

/// Returns the text of `token` without quotes. An unquoted word is folded to lower case.
pub(crate) fn get_token_text(token: &Token) -> String {
    match token {
        Token::Word(word) if word.quote_style.is_none() => word.value.to_ascii_lowercase(),
        Token::Word(word) => word.value.clone(),
        Token::SingleQuotedString(text) => text.clone(),
        _ => token.to_string(),
    }
}

fn describe_setting(name: &str) -> Vec<OutputColumn> {
    vec![OutputColumn {
        name: name.to_owned(),
        sql_type: SqlType::Text,
    }]
}

impl Connection {
    pub fn new(client: Arc<Client>, timeout: Duration) -> Self {
        let state = State {
            settings: Settings::new(timeout),
            process_id: 0,
            last_answer: QueryResponse::default(),
            has_written_in_transaction: false,
            statement_names: BTreeSet::new(),
        };
        Self {
            client,
            state: Mutex::new(state),
            pipeline: Default::default(),
        }
    }

    pub fn set_process_id(&self, process_id: i32) {
        self.state.lock().process_id = process_id;
    }

    /// Remembers `name` for `DEALLOCATE ALL`.
    pub fn record_statement_name(&self, name: &str) {
        let names = &mut self.state.lock().statement_names;
        if names.len() < MAX_STATEMENT_NAMES {
            names.insert(name.to_owned());
        }
    }

    pub fn take_statement_names(&self) -> BTreeSet<String> {
        std::mem::take(&mut self.state.lock().statement_names)
    }

    fn get_timeout(&self) -> Duration {
        self.state.lock().settings.get_timeout()
    }

    pub async fn describe_request(
        &self,
        request: &Request,
        parameter_types: Vec<Option<SqlType>>,
    ) -> Result<Description, ClientError> {
        let columns = match request {
            Request::Statement(sql) => {
                let options = StatementOptions {
                    timeout: self.get_timeout(),
                    parameters: Vec::new(),
                    parameter_types,
                    ..StatementOptions::default()
                };
                return self.client.describe(sql, &options).await;
            }
            Request::Catalog(query) => return Ok(query.description.clone()),
            Request::Show(name) => describe_setting(name),
            _ => Vec::new(),
        };
        Ok(Description {
            parameter_types: Vec::new(),
            columns,
        })
    }

    /// Saves the rows that a pipeline has buffered. As in PostgreSQL, its statements count as
    /// committed only once its Sync is answered.
    pub async fn end_pipeline(&self) -> Result<(), ClientError> {
        match self.pipeline.lock().await.take() {
            Some(mut buffer) => buffer.save_rows().await,
            None => Ok(()),
        }
    }

    /// Buffers `request` if it is a single-row `INSERT` that follows another statement of its
    /// pipeline. Otherwise saves the buffered rows, and returns `false`.
    async fn buffer_request(
        &self,
        request: &Request,
        options: &StatementOptions,
    ) -> Result<bool, ClientError> {
        let mut pipeline = self.pipeline.lock().await;
        if let Some((Request::Statement(sql), buffer)) = Some(request).zip(pipeline.as_mut())
            && self.client.buffer_insert(sql, options, buffer).await?
        {
            return Ok(true);
        }
        pipeline.get_or_insert_default().save_rows().await?;
        Ok(false)
    }

    /// Returns the outcome, and a warning for the user.
    pub async fn execute_request(
        &self,
        request: &Request,
        parameters: Vec<Datum>,
        types: &[SqlType],
        is_in_transaction: bool,
    ) -> Result<(Outcome, Option<String>), ClientError> {
        let options = StatementOptions {
            timeout: self.get_timeout(),
            parameters,
            parameter_types: types.iter().copied().map(Some).collect(),
            window_scope: self.state.lock().settings.get_window_scope(),
        };
        if self.buffer_request(request, &options).await? {
            self.state.lock().has_written_in_transaction |= is_in_transaction;
            return Ok((Outcome::Command("INSERT 0 1".to_owned()), None));
        }
        let outcome = match request {
            Request::Statement(sql) => {
                return self
                    .execute_statement(sql, &options, is_in_transaction)
                    .await;
            }
            Request::Catalog(query) => {
                Outcome::Rows(self.execute_catalog_query(query.clone(), options).await?)
            }
            Request::Copy(query, _) => {
                return Box::pin(self.execute_request(
                    query,
                    options.parameters,
                    types,
                    is_in_transaction,
                ))
                .await;
            }
            Request::Begin => Outcome::TransactionStart("BEGIN"),
            Request::Commit => {
                self.state.lock().has_written_in_transaction = false;
                Outcome::TransactionEnd("COMMIT")
            }
            Request::Rollback { is_partial } => {
                let has_written = std::mem::take(&mut self.state.lock().has_written_in_transaction);
                let build_outcome = if *is_partial {
                    Outcome::TransactionStart
                } else {
                    Outcome::TransactionEnd
                };
                return Ok((
                    build_outcome("ROLLBACK"),
                    has_written.then(|| ROLLBACK_WARNING.into()),
                ));
            }
            Request::Set { name, value } => {
                self.state
                    .lock()
                    .settings
                    .set_value(name, value.as_deref())?;
                Outcome::Command("SET".to_owned())
            }
            Request::Show(name) => {
                let rows = vec![vec![self.state.lock().settings.get_value(name)?.into()]];
                Outcome::Rows(QueryOutput {
                    columns: describe_setting(name),
                    rows,
                    ..QueryOutput::default()
                })
            }
            Request::Deallocate(name) => Outcome::Deallocation(name.clone()),
            Request::Ignored(tag) => Outcome::Command((*tag).to_owned()),
        };
        Ok((outcome, None))
    }

    async fn execute_catalog_query(
        &self,
        query: Arc<CatalogQuery>,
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
        let catalog = {
            let state = self.state.lock();
            CatalogState {
                tables: tables
                    .iter()
                    .map(|table| TableDescription::new(table, &grants))
                    .collect(),
                last_answer: state.last_answer.clone(),
                settings: state.settings.clone(),
                process_id: state.process_id,
                parameters: options.parameters,
            }
        };
        Client::run_local_work(deadline, move || query.execute(&catalog)).await?
    }

    async fn execute_statement(
        &self,
        sql: &str,
        options: &StatementOptions,
        is_in_transaction: bool,
    ) -> Result<(Outcome, Option<String>), ClientError> {
        let response = self.client.execute(sql, options).await?;
        let mut state = self.state.lock();
        match response {
            Response::Rows(mut response) => {
                state.settings.check_partial_result(&response.output)?;
                let warnings = response
                    .describe_withheld_data()
                    .map(String::from)
                    .into_iter();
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
                Ok((Outcome::Rows(output), warning))
            }
            Response::Command {
                tag,
                row_count,
                notice,
            } => {
                state.has_written_in_transaction |= is_in_transaction;
                Ok((
                    Outcome::Command(
                        row_count.map_or(tag.to_owned(), |count| format!("{tag} 0 {count}")),
                    ),
                    notice,
                ))
            }
        }
    }
}
