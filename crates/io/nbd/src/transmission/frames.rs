//! Encoded replies that wait to be written. Headers are packed together, and payloads are held by
//! reference.

use std::collections::VecDeque;
use std::io::IoSlice;

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::time::Instant;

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

    /// Appends `other` without its first `skipped` bytes.
    pub(super) fn append(&mut self, mut other: Frames, skipped: usize) {
        other.freeze_tail();
        other.advance(skipped);
        other.pieces.into_iter().for_each(|piece| self.data(piece));
    }

    pub(super) async fn write_to(
        &mut self,
        out: &mut (impl AsyncWrite + Unpin),
        share: &BufferShare,
        began: Instant,
    ) -> Result<(), ConnectionError> {
        self.freeze_tail();
        while !self.pieces.is_empty() {
            let mut slices = [IoSlice::new(&[]); SLICES];
            for (slice, piece) in slices.iter_mut().zip(&self.pieces) {
                *slice = IoSlice::new(piece);
            }
            let slices = &slices[..self.pieces.len().min(SLICES)];
            match share.wait_for_client(began, out.write_vectored(slices)).await?? {
                0 => return Err(ConnectionError::Gone),
                written => self.advance(written),
            }
        }
        Ok(share.wait_for_client(began, out.flush()).await??)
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
