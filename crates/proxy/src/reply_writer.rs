//! Delays the replies to buffered `INSERT`s, so that none completes before its row is saved.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll},
};

use pgwire::tokio::server::MaybeTls;
use tokio::io::{AsyncWrite, AsyncWriteExt, WriteHalf};

const MAX_DELAYED_BYTES: usize = 16 << 20;

pub(crate) struct ReplyWriter {
    socket: WriteHalf<MaybeTls>,
    delayed_bytes: Vec<u8>,
    /// Where the completion of each buffered `INSERT` starts in `delayed_bytes`.
    completion_offsets: Vec<usize>,
}

impl ReplyWriter {
    pub fn new(socket: WriteHalf<MaybeTls>) -> Self {
        Self {
            socket,
            delayed_bytes: Vec::new(),
            completion_offsets: Vec::new(),
        }
    }

    /// Delays the next reply, which completes a buffered `INSERT`, and all later ones.
    pub fn delay_completion(&mut self) {
        self.completion_offsets.push(self.delayed_bytes.len());
    }

    pub fn is_delaying(&self) -> bool {
        !self.completion_offsets.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.delayed_bytes.len() >= MAX_DELAYED_BYTES
    }

    /// Sends the replies before the completion with the index `saved_count`, and drops the rest.
    pub async fn release_replies(&mut self, saved_count: usize) -> io::Result<()> {
        let bytes = std::mem::take(&mut self.delayed_bytes);
        let offsets = std::mem::take(&mut self.completion_offsets);
        let end = offsets.get(saved_count).copied().unwrap_or(bytes.len());
        self.socket.write_all(&bytes[..end]).await
    }
}

impl AsyncWrite for ReplyWriter {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        match self.is_delaying() {
            true => Pin::new(&mut self.delayed_bytes).poll_write(context, bytes),
            false => Pin::new(&mut self.socket).poll_write(context, bytes),
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
