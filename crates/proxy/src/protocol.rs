//! The simple and the extended query protocol.

use std::{fmt::Debug, sync::Arc};

use async_trait::async_trait;
use futures::{Sink, SinkExt, StreamExt, stream};
use pgwire::{
    api::{
        ClientInfo, ClientPortalStore, ConnectionHandle, DEFAULT_NAME, Type,
        copy::send_copy_out_response,
        portal::{Format, Portal},
        query::{
            ExtendedQueryHandler, SimpleQueryHandler, send_execution_response, send_query_response,
            send_ready_for_query,
        },
        results::{FieldFormat, FieldInfo, QueryResponse, Response, Tag},
        stmt::QueryParser,
        store::PortalStore,
    },
    error::{ErrorInfo, PgWireError, PgWireResult},
    messages::{
        PgWireBackendMessage,
        data::{NoData, ParameterDescription},
        extendedquery::{Describe, Execute, Sync as SyncMessage, TARGET_TYPE_BYTE_STATEMENT},
    },
};
use tallyhouse_client::{
    ClientError,
    sql::{Datum, Description, OutputColumn, SqlType, split_statements},
};

use crate::{
    connection::{CHANGED_COLUMNS_ERROR, Connection, Outcome, Request, check_prepared_columns},
    values::{decode_parameter, encode_row, to_sql_type, to_wire_type},
};

/// The library reserves memory for the requested number of rows, so larger requests fetch all.
const MAX_FETCH_ROWS: i32 = 1 << 22;

pub(crate) struct QueryHandler(pub Arc<Connection>);

#[derive(Clone)]
pub(crate) struct PreparedStatement {
    pub request: Request,
    description: Description,
}

fn build_error_info(severity: &str, sqlstate: &str, message: &str) -> ErrorInfo {
    ErrorInfo::new(
        severity.to_owned(),
        sqlstate.to_owned(),
        message.replace('\0', "\\0"),
    )
}

pub(crate) fn convert_error(error: impl Into<ClientError>) -> PgWireError {
    let error = error.into();
    let mut info = build_error_info("ERROR", error.sqlstate, &error.message);
    // Drivers prepare a cached statement again if its error names this routine of PostgreSQL.
    info.routine =
        (error.message == CHANGED_COLUMNS_ERROR).then(|| "RevalidateCachedQuery".to_owned());
    PgWireError::UserError(Box::new(info))
}

/// Completes at the first cancel request for `socket` after it is polled. The library listens only
/// during a Query or an Execute.
pub(crate) fn listen_for_cancellation<C: ClientInfo>(
    socket: &C,
) -> impl Future<Output = ()> + use<C> {
    let handle = socket.session_extensions().get::<Arc<ConnectionHandle>>();
    async move {
        match handle {
            Some(handle) if handle.start_query().await.await.is_ok() => {}
            _ => std::future::pending().await,
        }
    }
}

fn report_protocol_violation(message: String) -> PgWireError {
    convert_error(ClientError::invalid(message).with_sqlstate("08P01"))
}

fn list_formats(format: &Format, count: usize) -> PgWireResult<Vec<FieldFormat>> {
    match format {
        Format::Individual(codes) if codes.len() != count => {
            Err(report_protocol_violation(format!(
                "the message has {} format codes, expected {count}",
                codes.len()
            )))
        }
        _ => Ok((0..count).map(|index| format.format_for(index)).collect()),
    }
}

fn describe_columns(columns: &[OutputColumn], format: &Format) -> PgWireResult<Vec<FieldInfo>> {
    let describe_column = |(column, format): (&OutputColumn, _)| {
        let (wire_type, size) = to_wire_type(column.sql_type);
        let modifier = column.numeric_modifier.map_or(-1, |(precision, scale)| {
            (precision << 16 | scale) as i32 + 4
        });
        FieldInfo::new(column.name.clone(), None, None, wire_type, format)
            .with_type_size(size)
            .with_type_modifier(modifier)
    };
    Ok(columns
        .iter()
        .zip(list_formats(format, columns.len())?)
        .map(describe_column)
        .collect())
}

fn decode_parameters(portal: &Portal<PreparedStatement>) -> PgWireResult<Vec<Datum>> {
    let (declared_types, types) = (
        &portal.statement.parameter_types,
        &portal.statement.statement.description.parameter_types,
    );
    let (expected, actual) = (
        types.len().max(declared_types.len()),
        portal.parameters.len(),
    );
    if actual != expected {
        return Err(report_protocol_violation(format!(
            "the message has {actual} parameters, expected {expected}"
        )));
    }
    let decode = |(index, format): (usize, FieldFormat)| {
        let inferred_type = || to_wire_type(types.get(index).copied().unwrap_or(SqlType::Text)).0;
        let wire_type = declared_types
            .get(index)
            .cloned()
            .flatten()
            .unwrap_or_else(inferred_type);
        decode_parameter(portal.parameters[index].as_deref(), &wire_type, format).map_err(|error| {
            convert_error(ClientError {
                message: format!("parameter ${}: {error}", index + 1),
                ..error
            })
        })
    };
    list_formats(&portal.parameter_format, actual)?
        .into_iter()
        .enumerate()
        .map(decode)
        .collect()
}

impl QueryHandler {
    /// Runs `request`, sends its warning, and returns its response. `prepared` has the description
    /// that the client has seen.
    async fn run_request<C>(
        &self,
        socket: &mut C,
        request: &Request,
        parameters: Vec<Datum>,
        prepared: Option<&Description>,
        format: &Format,
    ) -> PgWireResult<Response>
    where
        C: ClientInfo + ClientPortalStore + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::PortalStore: PortalStore,
        PgWireError: From<C::Error>,
    {
        self.0.set_process_id(socket.pid_and_secret_key().0);
        self.0
            .check_time_zone(request, prepared, &parameters)
            .await
            .map_err(convert_error)?;
        let (outcome, warning) = self
            .0
            .execute_request(request, parameters, prepared)
            .await
            .map_err(convert_error)?;
        if let Some(warning) = warning {
            socket
                .feed(PgWireBackendMessage::NoticeResponse(
                    build_error_info("WARNING", "01000", &warning).into(),
                ))
                .await?;
        }
        Ok(match outcome {
            Outcome::Rows(output) if let Request::Copy(_, format) = request => {
                let fields = describe_columns(&output.columns, &Format::UnifiedBinary)?;
                Response::CopyOut(format.clone().build_response(fields, output.rows))
            }
            Outcome::Rows(output) => {
                check_prepared_columns(prepared, &output).map_err(convert_error)?;
                let fields = Arc::new(describe_columns(&output.columns, format)?);
                let row_fields = fields.clone();
                let rows = output
                    .rows
                    .into_iter()
                    .map(move |row| Ok(encode_row(&row, &row_fields)));
                Response::Query(QueryResponse::new(fields, stream::iter(rows)))
            }
            Outcome::Command(tag) => Response::Execution(Tag::new(&tag)),
            Outcome::PortalsClosed(tag) => {
                socket.portal_store().clear_portals();
                Response::Execution(Tag::new(tag))
            }
            Outcome::Deallocation(name) => {
                match name {
                    Some(name) => socket.portal_store().rm_statement(&name),
                    None => self
                        .0
                        .take_statement_names()
                        .iter()
                        .for_each(|name| socket.portal_store().rm_statement(name)),
                }
                Response::Execution(Tag::new("DEALLOCATE"))
            }
        })
    }
}

#[async_trait]
impl SimpleQueryHandler for QueryHandler {
    /// Sends each result before the next statement runs, so that a later error does not hide it.
    async fn do_query<C>(&self, socket: &mut C, script: &str) -> PgWireResult<Vec<Response>>
    where
        C: ClientInfo + ClientPortalStore + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::PortalStore: PortalStore,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        let statements = split_statements(script).map_err(convert_error)?;
        let requests = statements
            .iter()
            .map(|sql| Request::parse(sql))
            .collect::<Result<Vec<_>, _>>()
            .map_err(convert_error)?;
        for request in &requests {
            let response = self
                .run_request(socket, request, Vec::new(), None, &Format::UnifiedText)
                .await?;
            socket.set_transaction_status(self.0.get_transaction_status());
            match response {
                Response::Query(rows) => send_query_response(socket, rows, true).await?,
                Response::CopyOut(rows) => send_copy_out_response(socket, rows).await?,
                Response::Execution(tag) => send_execution_response(socket, tag).await?,
                _ => {}
            }
        }
        Ok(Vec::from_iter(
            requests.is_empty().then_some(Response::EmptyQuery),
        ))
    }
}

#[async_trait]
impl QueryParser for Connection {
    type Statement = PreparedStatement;

    async fn parse_sql<C>(
        &self,
        socket: &C,
        sql: &str,
        types: &[Option<Type>],
    ) -> PgWireResult<Option<PreparedStatement>>
    where
        C: ClientInfo + Unpin + Send + Sync,
    {
        match split_statements(sql).map_err(convert_error)?.len() {
            0 => return Ok(None),
            1 => {}
            count => {
                let message = format!("a prepared statement has {count} commands, expected 1");
                return Err(convert_error(
                    ClientError::invalid(message).with_sqlstate("42601"),
                ));
            }
        }
        let request = Request::parse(sql).map_err(convert_error)?;
        let types = types
            .iter()
            .map(|wire_type| wire_type.as_ref().map_or(Ok(None), to_sql_type));
        let types = types.collect::<Result<_, _>>().map_err(convert_error)?;
        let description = tokio::select! {
            biased;
            () = listen_for_cancellation(socket) => return Err(PgWireError::QueryCanceled),
            result = self.describe_request(&request, types) => result.map_err(convert_error)?,
        };
        Ok(Some(PreparedStatement {
            request,
            description,
        }))
    }

    fn get_parameter_types(&self, statement: &PreparedStatement) -> PgWireResult<Vec<Type>> {
        Ok(statement
            .description
            .parameter_types
            .iter()
            .map(|sql_type| to_wire_type(*sql_type).0)
            .collect())
    }

    fn get_result_schema(
        &self,
        statement: &PreparedStatement,
        format: Option<&Format>,
    ) -> PgWireResult<Vec<FieldInfo>> {
        describe_columns(
            &statement.description.columns,
            format.unwrap_or(&Format::UnifiedText),
        )
    }
}

#[async_trait]
impl ExtendedQueryHandler for QueryHandler {
    type Statement = PreparedStatement;
    type QueryParser = Connection;

    fn query_parser(&self) -> Arc<Connection> {
        self.0.clone()
    }

    /// For a statement with parameters but no columns, the library sends an empty RowDescription
    /// instead of NoData. JDBC takes that for a result.
    async fn on_describe<C>(&self, socket: &mut C, message: Describe) -> PgWireResult<()>
    where
        C: ClientInfo + ClientPortalStore + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::PortalStore: PortalStore<Statement = PreparedStatement>,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        let name = message.name.as_deref().unwrap_or(DEFAULT_NAME);
        if message.target_type == TARGET_TYPE_BYTE_STATEMENT
            && let Some(entry) = socket.portal_store().get_statement(name)
            && let Some(stored) = entry.value()
            && stored.statement.description.columns.is_empty()
        {
            let types = self.do_describe_statement(socket, stored).await?.parameters;
            let description = ParameterDescription::new(types.iter().map(Type::oid).collect());
            socket
                .feed(PgWireBackendMessage::ParameterDescription(description))
                .await?;
            return Ok(socket
                .send(PgWireBackendMessage::NoData(NoData::new()))
                .await?);
        }
        self._on_describe(socket, message).await
    }

    async fn on_sync<C>(&self, socket: &mut C, _: SyncMessage) -> PgWireResult<()>
    where
        C: ClientInfo + ClientPortalStore + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::PortalStore: PortalStore<Statement = PreparedStatement>,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        let status = self.0.get_transaction_status();
        socket.set_transaction_status(status);
        send_ready_for_query(socket, status).await
    }

    async fn on_execute<C>(&self, socket: &mut C, mut message: Execute) -> PgWireResult<()>
    where
        C: ClientInfo + ClientPortalStore + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::PortalStore: PortalStore<Statement = PreparedStatement>,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        if !(0..=MAX_FETCH_ROWS).contains(&message.max_rows) {
            message.max_rows = 0;
        }
        self._on_execute(socket, message).await
    }

    async fn do_query<C>(
        &self,
        socket: &mut C,
        portal: &Portal<PreparedStatement>,
        max_rows: usize,
    ) -> PgWireResult<Response>
    where
        C: ClientInfo + ClientPortalStore + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::PortalStore: PortalStore<Statement = PreparedStatement>,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        let PreparedStatement {
            request,
            description,
        } = &portal.statement.statement;
        self.0.record_statement_name(&portal.statement.id);
        if description.columns.is_empty() {
            // The library would run a portal without rows again at each Execute.
            socket.portal_store().rm_portal(&portal.name);
        }
        let parameters = decode_parameters(portal)?;
        let format = &portal.result_column_format;
        let response = self.run_request(socket, request, parameters, Some(description), format);
        let mut result = match response.await? {
            Response::Query(result) if max_rows == 0 => result,
            other => return Ok(other),
        };
        // The library would encode all rows before it sends the first.
        portal
            .start(QueryResponse::new(result.row_schema(), stream::empty()))
            .await;
        let mut row_count = 0;
        while let Some(row) = result.data_rows().next().await {
            socket.feed(PgWireBackendMessage::DataRow(row?)).await?;
            row_count += 1;
        }
        Ok(Response::Execution(
            Tag::new(result.command_tag()).with_rows(row_count),
        ))
    }
}
