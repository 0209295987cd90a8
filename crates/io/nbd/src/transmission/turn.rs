//! What the table lends to the connection that it is advancing.

use tokio::time::Instant;

/// After handling this many bytes, a connection gives way to the others.
const BYTES_MAX: usize = 256 << 10;

/// One connection's turn.
pub(super) struct Turn<'a> {
    /// It is read again after each read from the socket, so no byte is younger.
    pub(super) now: Instant,
    /// The table's receive buffer.
    pub(super) buffer: &'a mut Vec<u8>,
    handled: usize,
    next: Option<Instant>,
}

impl<'a> Turn<'a> {
    pub(super) fn new(buffer: &'a mut Vec<u8>) -> Turn<'a> {
        Turn { now: Instant::now(), buffer, handled: 0, next: None }
    }

    /// Asks for another turn at that `time`, unless there is one before. Each turn must ask anew.
    pub(super) fn again_at(&mut self, time: Instant) {
        self.next = Some(self.next.map_or(time, |next| next.min(time)));
    }

    /// Whether that `time` has come. If not, there will be a turn then.
    pub(super) fn has_reached(&mut self, time: Instant) -> bool {
        if self.now < time {
            self.again_at(time);
        }
        self.now >= time
    }

    pub(super) fn note_handled(&mut self, bytes: usize) {
        self.handled += bytes;
    }

    pub(super) fn handled(&self) -> usize {
        self.handled
    }

    /// Whether the connection must give way. It then gets another turn after the others.
    pub(super) fn is_used_up(&self) -> bool {
        self.handled >= BYTES_MAX
    }

    pub(super) fn next(&self) -> Option<Instant> {
        self.next
    }
}
