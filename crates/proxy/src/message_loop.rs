//! Reads and dispatches the messages of one connection. The library's own loop can neither delay
//! replies nor refuse SQL that is not UTF-8, and its statements and portals outlive PostgreSQL's.

use std::{io, sync::Arc, time::Duration};

use bytes::BytesMut;
use futures::SinkExt;
use pgwire::{
    api::{
        ClientInfo, ConnectionHandle, PgWireConnectionState, auth::StartupHandler,
        cancel::CancelHandler, query::send_ready_for_query,
    },
    error::{ErrorInfo, PgWireError, PgWireResult},
    messages::{
        PgWireBackendMessage as Reply, PgWireFrontendMessage as Message, extendedquery::Parse,
        response::TransactionStatus,
    },
    tokio::server::{MaybeTls, negotiate_tls},
};
use tallyhouse_client::ClientError;
use tokio::{
    io::{AsyncReadExt, ReadHalf},
    net::TcpStream,
    time::{Instant, timeout_at},
};
use tokio_util::codec::{Decoder, Framed};

use crate::{
    connection::Request,
    error::{build_warning, convert_error},
    prepared::PortalState,
    protocol::Socket,
    reply_writer::ReplyWriter,
    server::Handlers,
};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct MessageReader {
    stream: ReadHalf<MaybeTls>,
    input: BytesMut,
}

struct MessageLoop {
    reader: MessageReader,
    socket: Socket,
    handlers: Handlers,
}

/// Serves `stream` until it closes. Rows that are still buffered then were never confirmed.
pub(crate) async fn serve_socket(stream: TcpStream, handlers: Handlers) -> io::Result<()> {
    let startup_deadline = Instant::now() + STARTUP_TIMEOUT;
    let Some(socket) = timeout_at(startup_deadline, negotiate_tls(stream, None)).await?? else {
        return Ok(());
    };
    let parts = socket.into_parts();
    let (reader, writer) = tokio::io::split(parts.io);
    let mut messages = MessageLoop {
        reader: MessageReader {
            stream: reader,
            input: parts.read_buf,
        },
        socket: Framed::new(ReplyWriter::new(writer), parts.codec),
        handlers,
    };
    loop {
        let is_starting = messages.is_starting();
        let read = messages.reader.read_message(&mut messages.socket);
        let next = match is_starting {
            true => timeout_at(startup_deadline, read).await??,
            false => read.await?,
        };
        match next {
            None | Some((Message::Terminate(_), _)) => return Ok(()),
            Some((Message::CancelRequest(request), _)) => {
                messages
                    .handlers
                    .cancellation
                    .on_cancel_request(request)
                    .await;
                return Ok(());
            }
            Some((message, encoding_error)) => {
                messages.handle_message(message, encoding_error).await?
            }
        }
    }
}

/// Completes at the first cancel request for `socket` after it is polled.
fn listen_for_cancellation(socket: &Socket) -> impl Future<Output = ()> + use<> {
    let handle = socket.session_extensions().get::<Arc<ConnectionHandle>>();
    async move {
        match handle {
            Some(handle) if handle.start_query().await.await.is_ok() => {}
            _ => std::future::pending().await,
        }
    }
}

/// Returns an error if `input` starts with a whole Query, Parse or Bind message whose SQL or names
/// are not UTF-8.
fn find_encoding_error(input: &[u8]) -> Option<ClientError> {
    let (tag, rest) = input.split_first()?;
    let body = rest.get(4..u32::from_be_bytes(*rest.first_chunk()?) as usize)?;
    let labels: &[&str] = match tag {
        b'Q' => &["SQL"],
        b'P' => &["statement name", "SQL"],
        b'B' => &["portal name", "statement name"],
        _ => return None,
    };
    body.split(|byte| *byte == 0)
        .zip(labels)
        .find_map(|(bytes, label)| {
            let offset = str::from_utf8(bytes).err()?.valid_up_to();
            let message = format!(
                "the {label} is not UTF-8: it has the byte {:#04x} at offset {offset}",
                bytes[offset]
            );
            Some(ClientError::invalid(message).with_sqlstate("22021"))
        })
}

impl MessageReader {
    /// Returns the next message, which the codec of `socket` decodes, and its encoding error.
    pub async fn read_message(
        &mut self,
        socket: &mut Socket,
    ) -> io::Result<Option<(Message, Option<ClientError>)>> {
        loop {
            let encoding_error = find_encoding_error(&self.input);
            if let Some(message) = socket.codec_mut().decode(&mut self.input)? {
                return Ok(Some((message, encoding_error)));
            }
            if self.stream.read_buf(&mut self.input).await? == 0 {
                return Ok(None);
            }
        }
    }
}

impl MessageLoop {
    fn is_starting(&self) -> bool {
        matches!(
            self.socket.state(),
            PgWireConnectionState::AwaitingStartup
                | PgWireConnectionState::AuthenticationInProgress
        )
    }

    /// Returns `false` during the startup, and from an error of a pipeline until its Sync.
    fn is_ready(&self) -> bool {
        matches!(self.socket.state(), PgWireConnectionState::ReadyForQuery)
    }

    /// Returns the request that `message` executes, if its row will be buffered.
    fn find_buffered_request(&mut self, message: &Message) -> Option<Request> {
        let Message::Execute(execute) = message else {
            return None;
        };
        let (is_ready, queries) = (self.is_ready(), &mut self.handlers.queries);
        let name = execute.name.as_deref().unwrap_or_default();
        let portal = queries.objects.get_portal(name).ok()?;
        let request = portal.statement.request.as_ref()?;
        let is_bound = matches!(portal.state, PortalState::Bound(_));
        (is_ready && is_bound && queries.connection.is_buffered(request)).then(|| request.clone())
    }

    async fn handle_message(
        &mut self,
        message: Message,
        encoding_error: Option<ClientError>,
    ) -> io::Result<()> {
        if self.is_starting() {
            return match self
                .handlers
                .startup
                .on_startup(&mut self.socket, message)
                .await
            {
                Ok(()) => Ok(()),
                Err(error) => self.send_error(error, false).await,
            };
        }
        let connection = self.handlers.queries.connection.clone();
        let keeps_buffer = match self.find_buffered_request(&message) {
            Some(request) => connection.has_buffer_space(&request).await,
            None => matches!(
                message,
                Message::Parse(_) | Message::Bind(_) | Message::Describe(_) | Message::Close(_)
            ),
        };
        if (!keeps_buffer || self.socket.get_ref().is_full())
            && let Err(error) = self.save_buffered_rows(false).await?
        {
            self.send_error(error, true).await?;
        }
        if self.find_buffered_request(&message).is_some() {
            self.socket.flush().await?;
            self.socket.get_mut().delay_completion();
        }
        if let Message::Query(_) | Message::Sync(_) | Message::Flush(_) = message {
            connection.set_buffering(false);
        }
        let is_execution = matches!(message, Message::Execute(_));
        let ends_pipeline = match message {
            Message::Query(_) => self.is_ready(),
            _ => matches!(message, Message::Sync(_)),
        };
        let is_extended = message.is_extended_query();
        let has_sql = matches!(message, Message::Query(_) | Message::Parse(_));
        let result = match encoding_error {
            _ if !self.is_ready() => Ok(()),
            Some(error) => Err(convert_error(error)),
            None => {
                // This precedes everything that can fail, a cancellation included.
                if let Message::Query(_) | Message::Parse(Parse { name: None, .. }) = message {
                    self.handlers.queries.objects.close_statement("");
                }
                let request = listen_for_cancellation(&self.socket);
                let cancellation = async {
                    request.await;
                    connection.interrupt_copy().await;
                };
                tokio::select! {
                    biased;
                    () = cancellation => Err(PgWireError::QueryCanceled),
                    result = self.dispatch_message(message) => result,
                }
            }
        };
        if let Err(error) = result {
            // The failure of an earlier `INSERT` comes first, and skips this message.
            let is_cancelled = matches!(error, PgWireError::QueryCanceled);
            let save_error = self.save_buffered_rows(is_cancelled).await?.err();
            if has_sql && save_error.is_none() {
                connection.end_batch();
            }
            let error = save_error.unwrap_or_else(|| connection.describe_failure(error));
            self.send_error(error, is_extended).await?;
        }
        if is_execution {
            connection.set_buffering(true);
        }
        if ends_pipeline {
            connection.end_pipeline();
            if has_sql {
                connection.end_batch();
            }
            if connection.get_transaction_status() == TransactionStatus::Idle {
                self.handlers.queries.objects.close_all_portals();
            }
            self.socket.set_state(PgWireConnectionState::ReadyForQuery);
            send_ready_for_query(&mut self.socket, connection.get_transaction_status()).await?;
        }
        self.socket.flush().await
    }

    async fn dispatch_message(&mut self, message: Message) -> PgWireResult<()> {
        let (queries, socket) = (&mut self.handlers.queries, &mut self.socket);
        let replies = match message {
            Message::Query(query) => {
                return queries
                    .handle_query(socket, &mut self.reader, &query.query)
                    .await;
            }
            Message::Execute(execute) => {
                return queries
                    .handle_execute(socket, &mut self.reader, &execute)
                    .await;
            }
            Message::Parse(parse) => queries.handle_parse(parse).await,
            Message::Bind(bind) => queries.handle_bind(&bind),
            Message::Describe(describe) => queries.handle_describe(&describe),
            Message::Close(close) => queries.handle_close(&close),
            // The caller handles Sync and Flush. PostgreSQL ignores COPY data outside a COPY too.
            _ => return Ok(()),
        };
        for reply in replies.map_err(convert_error)? {
            socket.feed(reply).await?;
        }
        Ok(())
    }

    /// Completes the buffered `INSERT`s up to the first that is not saved, and returns its error.
    /// If `is_cancelled`, none is sent.
    async fn save_buffered_rows(&mut self, is_cancelled: bool) -> io::Result<PgWireResult<()>> {
        if !self.socket.get_ref().is_delaying() {
            return Ok(Ok(()));
        }
        self.socket.flush().await?;
        let request = listen_for_cancellation(&self.socket);
        let cancellation = async {
            if !is_cancelled {
                request.await;
            }
        };
        let (saved_count, result) = self
            .handlers
            .queries
            .connection
            .save_buffered_rows(cancellation)
            .await;
        self.socket.get_mut().release_replies(saved_count).await?;
        if let Some(notice) = self.handlers.queries.connection.take_expiry_notice().await {
            let warning = build_warning("01000", &notice);
            self.socket
                .send(Reply::NoticeResponse(warning.into()))
                .await?;
        }
        Ok(result.map_err(convert_error))
    }

    /// Fails after a fatal `error`, so that no later message is read.
    async fn send_error(&mut self, error: PgWireError, awaits_sync: bool) -> io::Result<()> {
        let (connection, is_fatal) = (&self.handlers.queries.connection, error.is_fatal());
        let info = ErrorInfo::from(error);
        connection.record_error(&info);
        self.socket.send(Reply::ErrorResponse(info.into())).await?;
        if awaits_sync {
            self.socket.set_state(PgWireConnectionState::AwaitingSync);
        }
        if !is_fatal {
            return Ok(());
        }
        self.socket.close().await?;
        // Closing a socket with unread input resets it, which can discard the error.
        let mut sink = tokio::io::sink();
        let drain = tokio::io::copy(&mut self.reader.stream, &mut sink);
        tokio::time::timeout(CLOSE_TIMEOUT, drain).await??;
        Err(io::ErrorKind::ConnectionAborted.into())
    }
}
