//! Encoded replies that wait to be written. Headers are packed together, and payloads are held by
//! reference.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::IoSlice;
use std::pin::Pin;

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncWrite, AsyncWriteExt};

use super::slow_buffer::BufferShare;
use crate::ConnectionError;

/// The most buffers in one vectored write.
const SLICES: usize = 128;

static ZEROS: [u8; 64 << 10] = [0; 64 << 10];

#[derive(Default)]
pub(super) struct Frames {
    pieces: VecDeque<Bytes>,
    /// Header bytes that follow everything in `pieces`.
    tail: BytesMut,
}

impl Frames {
    pub(super) fn header(&mut self) -> &mut BytesMut {
        &mut self.tail
    }

    pub(super) fn data(&mut self, data: Bytes) {
        self.freeze_tail();
        self.pieces.push_back(data);
    }

    pub(super) fn zeros(&mut self, mut len: usize) {
        while len > 0 {
            let piece = len.min(ZEROS.len());
            self.data(Bytes::from_static(&ZEROS[..piece]));
            len -= piece;
        }
    }

    pub(super) async fn write_to(
        &mut self,
        out: &mut (impl AsyncWrite + Unpin),
        share: &BufferShare,
    ) -> Result<(), ConnectionError> {
        self.freeze_tail();
        while !self.pieces.is_empty() {
            // The array is built in each poll, so that it is on the stack. In the future it would
            // be 2 KiB of each connection's memory, which is seldom in the processor's cache.
            let write = poll_fn(|cx| {
                let mut slices = [IoSlice::new(&[]); SLICES];
                for (slice, piece) in slices.iter_mut().zip(&self.pieces) {
                    *slice = IoSlice::new(piece);
                }
                let slices = &slices[..self.pieces.len().min(SLICES)];
                Pin::new(&mut *out).poll_write_vectored(cx, slices)
            });
            match share.wait_for_client(write).await?? {
                0 => return Err(ConnectionError::Gone),
                written => self.advance(written),
            }
        }
        Ok(share.wait_for_client(out.flush()).await??)
    }

    fn freeze_tail(&mut self) {
        if !self.tail.is_empty() {
            self.pieces.push_back(self.tail.split().freeze());
        }
    }

    fn advance(&mut self, mut written: usize) {
        while let Some(piece) = self.pieces.front_mut() {
            if piece.len() > written {
                return piece.advance(written);
            }
            written -= piece.len();
            self.pieces.pop_front();
        }
    }
}
