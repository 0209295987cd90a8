//! Encoded replies that wait to be written. Headers are packed together, and payloads are held by
//! reference.

use std::collections::VecDeque;
use std::io::{self, IoSlice};

use bytes::{Buf, Bytes};

use super::stream::Stream;

/// The most buffers in one vectored write.
const SLICES: usize = 64;

static ZEROS: [u8; 64 << 10] = [0; 64 << 10];

#[derive(Default)]
pub(super) struct Frames {
    headers: Vec<u8>,
    /// How much of `headers` has been written.
    written: usize,
    /// Each with the place in `headers` before which it goes.
    payloads: VecDeque<(usize, Bytes)>,
}

impl Frames {
    pub(super) fn is_empty(&self) -> bool {
        self.written == self.headers.len() && self.payloads.is_empty()
    }

    pub(super) fn header(&mut self) -> &mut Vec<u8> {
        &mut self.headers
    }

    pub(super) fn data(&mut self, data: Bytes) {
        self.payloads.push_back((self.headers.len(), data));
    }

    pub(super) fn zeros(&mut self, mut len: usize) {
        while len > 0 {
            let piece = len.min(ZEROS.len());
            self.data(Bytes::from_static(&ZEROS[..piece]));
            len -= piece;
        }
    }

    /// Appends what `encode` does, without the first `skipped` bytes of its first header.
    pub(super) fn skipping(&mut self, skipped: usize, encode: impl FnOnce(&mut Frames)) {
        let (start, first) = (self.headers.len(), self.payloads.len());
        encode(self);
        self.headers.drain(start..start + skipped);
        self.payloads.range_mut(first..).for_each(|(place, _)| *place -= skipped);
    }

    /// Writes as much as there is room for, and returns whether that was all.
    pub(super) fn write_to(&mut self, stream: &mut Stream) -> io::Result<bool> {
        while !self.is_empty() {
            match self.write_some(stream)? {
                0 => return Ok(false),
                written => self.advance(written),
            }
        }
        self.headers.clear();
        self.written = 0;
        stream.flush()
    }

    fn write_some(&self, stream: &mut Stream) -> io::Result<usize> {
        let mut at = self.written;
        if self.payloads.is_empty() {
            return stream.write(&[IoSlice::new(&self.headers[at..])]);
        }
        let payloads = self.payloads.iter().map(|(place, data)| (*place, &data[..]));
        let parts = payloads.chain([(self.headers.len(), &[][..])]).flat_map(|(place, data)| {
            [&self.headers[std::mem::replace(&mut at, place)..place], data]
        });
        let (mut slices, mut count) = ([IoSlice::new(&[]); SLICES], 0);
        for part in parts.filter(|part| !part.is_empty()).take(SLICES) {
            slices[count] = IoSlice::new(part);
            count += 1;
        }
        stream.write(&slices[..count])
    }

    fn advance(&mut self, mut len: usize) {
        while let Some((place, data)) = self.payloads.front_mut()
            && let Some(of_data) = len.checked_sub(*place - self.written)
        {
            self.written = *place;
            if of_data < data.len() {
                return data.advance(of_data);
            }
            len = of_data - data.len();
            self.payloads.pop_front();
        }
        self.written += len;
    }
}
