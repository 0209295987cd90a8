//! What crosses a direction, and the reuse of its buffers.

use std::sync::{Mutex, MutexGuard};
use std::time::Instant;

use mio::Token;

pub(super) struct Packet {
    pub(super) flow: Token,
    pub(super) arrival: Instant,
    /// None for the end of the stream.
    pub(super) payload: Option<Payload>,
}

pub(super) struct Payload {
    buffer: Box<[u8]>,
    start: usize,
    end: usize,
}

impl Payload {
    pub(super) fn bytes(&self) -> &[u8] {
        &self.buffer[self.start..self.end]
    }

    /// Drops up to `count` bytes from the front, and returns how many.
    pub(super) fn advance(&mut self, count: usize) -> usize {
        let count = count.min(self.end - self.start);
        self.start += count;
        count
    }
}

/// Full-sized buffers. Fresh ones would cost a page fault for every 4 KiB carried.
pub(super) struct Spares {
    buffer_bytes: usize,
    buffers: Mutex<Vec<Box<[u8]>>>,
}

impl Spares {
    const MOST: usize = 512;

    pub(super) fn new(buffer_bytes: usize) -> Spares {
        Spares { buffer_bytes, buffers: Mutex::default() }
    }

    pub(super) fn take(&self) -> Box<[u8]> {
        let spare = self.buffers().pop();
        spare.unwrap_or_else(|| vec![0; self.buffer_bytes].into())
    }

    /// The first `count` bytes of `scratch`: the buffer itself, unless that would waste most of it.
    pub(super) fn pack(&self, scratch: &mut Box<[u8]>, count: usize) -> Payload {
        let buffer = if count < self.buffer_bytes / 4 {
            scratch[..count].into()
        } else {
            std::mem::replace(scratch, self.take())
        };
        Payload { buffer, start: 0, end: count }
    }

    pub(super) fn recycle(&self, payload: Payload) {
        let mut buffers = self.buffers();
        if payload.buffer.len() == self.buffer_bytes && buffers.len() < Spares::MOST {
            buffers.push(payload.buffer);
        }
    }

    fn buffers(&self) -> MutexGuard<'_, Vec<Box<[u8]>>> {
        self.buffers.lock().expect("nothing panics with the lock held")
    }
}
