//! What one user of a folder has asked of the store's files, and has not been sent to the disk yet.
//!
//! Those files bypass the page cache, so nothing else would join small requests or keep many in flight.

use std::collections::{BTreeMap, VecDeque};

use aligned_vec::{AVec, ConstAlign};
use bytes::Bytes;
use twinsite_protocol::types::extent::BLOCK;

use super::{DIRECT_ALIGN, FileId, Wanted};

/// The writes are sent once they are this long, unless something has them sent sooner.
const WRITE_BYTES_MAX: usize = 4 << 20;

/// How many announced blocks are read together, how many of them are kept, and how many may wait.
pub(super) const READS_AT_ONCE: usize = 32;
const FETCHED_MAX: usize = 4 * READS_AT_ONCE;
const ANNOUNCED_MAX: usize = 4096;

/// A block in a file.
type Place = (FileId, u64);

/// A clone starts empty, since the requests belong to whoever made them.
pub(super) struct Queue {
    writes: Vec<Wanted>,
    /// The data of `writes`, end to end.
    data: AVec<u8, ConstAlign<DIRECT_ALIGN>>,
    announced: VecDeque<Place>,
    fetched: BTreeMap<Place, Bytes>,
    /// The keys that `fetched` has had, the oldest first.
    fetched_order: VecDeque<Place>,
}

impl Default for Queue {
    fn default() -> Queue {
        let (writes, announced, fetched, fetched_order) = Default::default();
        Queue { writes, data: AVec::new(DIRECT_ALIGN), announced, fetched, fetched_order }
    }
}

impl Clone for Queue {
    fn clone(&self) -> Queue {
        Queue::default()
    }
}

impl Queue {
    /// Whether a write to some of `range` is waiting.
    pub(super) fn has_write_in(&self, range: &Wanted) -> bool {
        self.writes.iter().any(|write| {
            write.file == range.file && write.offset < end(range) && range.offset < end(write)
        })
    }

    /// Adds a write of whole blocks, which must not overlap another. Returns whether it is time to
    /// send them.
    pub(super) fn add_write(&mut self, file: FileId, offset: u64, data: &[u8]) -> bool {
        let write = Wanted { file, offset, len: data.len() };
        self.fetched.extract_if((file, offset)..(file, end(&write)), |_, _| true).for_each(drop);
        match self.writes.last_mut() {
            Some(last) if (last.file, end(last)) == (file, offset) => last.len += data.len(),
            _ => self.writes.push(write),
        }
        self.data.extend_from_slice(data);
        self.data.len() >= WRITE_BYTES_MAX
    }

    /// The writes, each with its data.
    pub(super) fn writes(&mut self) -> impl Iterator<Item = (Wanted, &mut [u8])> {
        let mut rest = &mut self.data[..];
        let with_data = move |it: &Wanted| Some((*it, rest.split_off_mut(..it.len)?));
        self.writes.iter().map_while(with_data)
    }

    pub(super) fn forget_writes(&mut self) {
        self.writes.clear();
        self.data.clear();
    }

    pub(super) fn announce(&mut self, place: Place) {
        if self.announced.back() != Some(&place) && !self.fetched.contains_key(&place) {
            self.announced.drain(..(self.announced.len() + 1).saturating_sub(ANNOUNCED_MAX));
            self.announced.push_back(place);
        }
    }

    /// If `place` has been announced, it and the blocks to read together with it.
    pub(super) fn take_batch(&mut self, place: Place) -> Vec<Wanted> {
        let Some(at) = self.announced.iter().position(|it| *it == place) else { return Vec::new() };
        self.announced.swap(0, at);
        let batch = self.announced.drain(..READS_AT_ONCE.min(self.announced.len()));
        batch.map(|(file, offset)| Wanted { file, offset, len: BLOCK as usize }).collect()
    }

    pub(super) fn keep(&mut self, place: Place, block: Bytes) {
        self.fetched.insert(place, block);
        self.fetched_order.push_back(place);
        if self.fetched_order.len() > FETCHED_MAX {
            self.fetched_order.pop_front().map(|oldest| self.fetched.remove(&oldest));
        }
    }

    pub(super) fn fetched(&self, place: Place) -> Option<&Bytes> {
        self.fetched.get(&place)
    }

    pub(super) fn forget_reads(&mut self) {
        (self.announced, self.fetched, self.fetched_order) = Default::default();
    }
}

fn end(range: &Wanted) -> u64 {
    range.offset + range.len as u64
}
