//! Notices that a client hangs up while its option is being carried out.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};

use super::OPTION_MAX;
use crate::ConnectionError;

/// Whether the option is one of this server's own. Those fence other clients, which they must not do
/// for a caller that has gone.
pub(super) fn is_needed_for(code: u32) -> bool {
    code.to_be_bytes().starts_with(b"TW")
}

/// A reader that gives back whatever it has read in search of the stream's end.
pub(super) struct Lookout<R> {
    reader: R,
    ahead: Vec<u8>,
}

impl<R: AsyncRead + Unpin> Lookout<R> {
    pub(super) fn new(reader: R) -> Lookout<R> {
        Lookout { reader, ahead: Vec::new() }
    }

    pub(super) fn is_ahead(&self) -> bool {
        !self.ahead.is_empty()
    }

    /// Returns when the client has hung up, or has sent too much. The future is safe to cancel.
    pub(super) async fn hang_up(&mut self) -> ConnectionError {
        while self.ahead.len() <= OPTION_MAX as usize {
            if let Ok(0) | Err(_) = self.reader.read_buf(&mut self.ahead).await {
                return ConnectionError::Gone;
            }
        }
        ConnectionError::TooManyOptions
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for Lookout<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.is_ahead() {
            return Pin::new(&mut self.reader).poll_read(cx, buffer);
        }
        let len = self.ahead.len().min(buffer.remaining());
        buffer.put_slice(self.ahead.drain(..len).as_slice());
        Poll::Ready(Ok(()))
    }
}
