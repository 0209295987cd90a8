//! What crosses a direction, and the reuse of its buffers.

use std::time::Instant;

pub(super) struct Packet {
    pub(super) arrival: Instant,
    buffer: Box<[u8]>,
    start: usize,
    end: usize,
}

impl Packet {
    /// There are none in the end of a stream.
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

/// One pump's full-sized buffers. Fresh ones would cost a page fault for every 4 KiB carried.
pub(super) struct Buffers {
    /// The one that is read into.
    pub(super) scratch: Box<[u8]>,
    spares: Vec<Box<[u8]>>,
}

impl Buffers {
    const SPARES_MAX: usize = 512;

    pub(super) fn new(bytes: usize) -> Buffers {
        Buffers { scratch: vec![0; bytes].into(), spares: Vec::new() }
    }

    /// The first `count` bytes of `scratch`: the buffer itself, unless that would waste most of it.
    pub(super) fn pack(&mut self, count: usize, arrival: Instant) -> Packet {
        let bytes = self.scratch.len();
        let buffer = if count < bytes / 4 {
            self.scratch[..count].into()
        } else {
            let spare = self.spares.pop().unwrap_or_else(|| vec![0; bytes].into());
            std::mem::replace(&mut self.scratch, spare)
        };
        Packet { arrival, buffer, start: 0, end: count }
    }

    pub(super) fn recycle(&mut self, packet: Packet) {
        if packet.buffer.len() == self.scratch.len() && self.spares.len() < Buffers::SPARES_MAX {
            self.spares.push(packet.buffer);
        }
    }
}
