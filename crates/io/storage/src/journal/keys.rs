//! The keys of an encrypted journal.
//!
//! Each batch has its own, the next of a chain that begins anew with each incarnation. A checkpoint has the
//! key of the first batch that it replays, so it cannot open those that it has made obsolete.

use std::collections::VecDeque;

use twinsite_cipher::{Key, TAG_LEN};

use super::format::Cursor;

pub(super) struct BatchKeys {
    /// The chain as it stood for each batch that a checkpoint may yet begin with. The ring bounds them.
    used: VecDeque<(Cursor, Key)>,
    next: Key,
}

impl BatchKeys {
    pub(super) fn new(first: Key) -> BatchKeys {
        BatchKeys { used: VecDeque::new(), next: first }
    }

    /// Encrypts the body of the next batch, which begins with room for its tag. Returns the tag.
    pub(super) fn seal<'a>(&mut self, cursor: Cursor, body: &'a mut [u8]) -> &'a [u8] {
        self.used.push_back((cursor, self.next));
        self.next.advance().seal(body);
        &body[..TAG_LEN]
    }

    /// Forgets the keys of the batches before `tail`, and returns the chain from there.
    pub(super) fn keep_from(&mut self, tail: Cursor) -> Key {
        self.used.drain(..self.used.partition_point(|(cursor, _)| *cursor < tail));
        self.used.front().map_or(self.next, |(_, key)| *key)
    }
}
