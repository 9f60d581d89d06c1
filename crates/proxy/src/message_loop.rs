//! Reads and dispatches the messages of one connection. The library's own loop can neither delay
//! replies nor refuse SQL that is not UTF-8.

use std::{io, sync::Arc, time::Duration};

use bytes::BytesMut;
use futures::SinkExt;
use pgwire::{
    api::{
        ClientInfo, ClientPortalStore, DEFAULT_NAME, NoopHandler, PgWireConnectionState,
        store::PortalStore,
    },
    error::{ErrorInfo, PgWireError, PgWireResult},
    messages::{PgWireFrontendMessage as Message, response::TransactionStatus},
    tokio::server::{
        MaybeTls, PgWireMessageServerCodec, negotiate_tls, process_error, process_message,
    },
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
    protocol::{PreparedStatement, convert_error, listen_for_cancellation},
    reply_writer::ReplyWriter,
    server::Handlers,
};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

struct MessageLoop {
    reader: ReadHalf<MaybeTls>,
    input: BytesMut,
    socket: Framed<ReplyWriter, PgWireMessageServerCodec<PreparedStatement>>,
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
        reader,
        input: parts.read_buf,
        socket: Framed::new(ReplyWriter::new(writer), parts.codec),
        handlers,
    };
    loop {
        let next = match messages.is_starting() {
            true => timeout_at(startup_deadline, messages.read_message()).await??,
            false => messages.read_message().await?,
        };
        match next {
            None | Some((Message::Terminate(_), _)) => return Ok(()),
            Some((message @ Message::CancelRequest(_), _)) => {
                return Ok(messages.dispatch_message(message).await?);
            }
            Some((message, encoding_error)) => {
                messages.handle_message(message, encoding_error).await?
            }
        }
    }
}

/// Returns an error if `input` starts with a whole Query or Parse message whose SQL is not UTF-8.
fn find_encoding_error(input: &[u8]) -> Option<ClientError> {
    let (tag, rest) = input.split_first()?;
    let body = rest.get(4..u32::from_be_bytes(*rest.first_chunk()?) as usize)?;
    let mut strings = body.split(|byte| *byte == 0);
    let sql = match tag {
        b'Q' => strings.next()?,
        b'P' => strings.nth(1)?,
        _ => return None,
    };
    let offset = str::from_utf8(sql).err()?.valid_up_to();
    let message = format!(
        "the SQL is not UTF-8: it has the byte {:#04x} at offset {offset}",
        sql[offset]
    );
    Some(ClientError::invalid(message).with_sqlstate("22021"))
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

    async fn read_message(&mut self) -> io::Result<Option<(Message, Option<ClientError>)>> {
        loop {
            let encoding_error = find_encoding_error(&self.input);
            if let Some(message) = self.socket.codec_mut().decode(&mut self.input)? {
                return Ok(Some((message, encoding_error)));
            }
            if self.reader.read_buf(&mut self.input).await? == 0 {
                return Ok(None);
            }
        }
    }

    /// Returns the request that `message` executes, if its row will be buffered.
    fn find_buffered_request(&self, message: &Message) -> Option<Request> {
        let Message::Execute(execute) = message else {
            return None;
        };
        let name = execute.name.as_deref().unwrap_or(DEFAULT_NAME);
        let portal = self.socket.portal_store().get_portal(name)?;
        let request = &portal.value()?.statement.statement.request;
        (self.is_ready() && self.handlers.queries.0.is_buffered(request)).then(|| request.clone())
    }

    async fn handle_message(
        &mut self,
        message: Message,
        encoding_error: Option<ClientError>,
    ) -> io::Result<()> {
        let connection = self.handlers.queries.0.clone();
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
        let ends_pipeline = matches!(message, Message::Query(_) | Message::Sync(_));
        let is_extended = message.is_extended_query();
        let has_sql = matches!(message, Message::Query(_) | Message::Parse(_));
        let result = match encoding_error.filter(|_| self.is_ready()) {
            Some(error) => Err(convert_error(error)),
            None => self.dispatch_message(message).await,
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
                self.socket.portal_store().clear_portals();
            }
        }
        Ok(())
    }

    async fn dispatch_message(&mut self, message: Message) -> PgWireResult<()> {
        let Handlers {
            startup,
            queries,
            cancellation,
        } = &self.handlers;
        process_message(
            message,
            &mut self.socket,
            startup.clone(),
            queries.clone(),
            queries.clone(),
            Arc::new(NoopHandler),
            cancellation.clone(),
        )
        .await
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
            .0
            .save_buffered_rows(cancellation)
            .await;
        self.socket.get_mut().release_replies(saved_count).await?;
        Ok(result.map_err(convert_error))
    }

    /// Fails after a fatal `error`, so that no later message is read.
    async fn send_error(&mut self, error: PgWireError, awaits_sync: bool) -> io::Result<()> {
        let (connection, is_fatal) = (&self.handlers.queries.0, error.is_fatal());
        let info = ErrorInfo::from(error);
        connection.record_error(&info);
        let error = PgWireError::UserError(Box::new(info));
        self.socket
            .set_transaction_status(connection.get_transaction_status());
        process_error(&mut self.socket, error, awaits_sync).await?;
        if !is_fatal {
            return Ok(());
        }
        // Closing a socket with unread input resets it, which can discard the error.
        let mut sink = tokio::io::sink();
        let drain = tokio::io::copy(&mut self.reader, &mut sink);
        tokio::time::timeout(CLOSE_TIMEOUT, drain).await??;
        Err(io::ErrorKind::ConnectionAborted.into())
    }
}
