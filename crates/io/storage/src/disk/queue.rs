//! What one user of a folder has asked of the store's files, and has not been sent to the disk yet.
//!
//! Nothing else would join small requests or, where those files bypass the page cache, keep many in flight.

use std::collections::{BTreeMap, VecDeque};

use aligned_vec::{AVec, ConstAlign};
use bytes::Bytes;
use twinsite_protocol::types::extent::BLOCK;

use super::{DIRECT_ALIGN, FileId, Wanted};

/// How many files' buffers are kept for later writes: those for data, for the index and for its copy.
const BUFFERS_KEPT: usize = 3;

/// How many announced blocks are read together, how many of them are kept, and how many may wait.
pub(super) const READS_AT_ONCE: usize = 32;
const FETCHED_MAX: usize = 4 * READS_AT_ONCE;
const ANNOUNCED_MAX: usize = 4096;

/// A block in a file.
type Place = (FileId, u64);

/// A clone starts empty, since the requests belong to whoever made them.
#[derive(Default)]
pub(super) struct Queue {
    /// Those that are in use come first.
    files: Vec<FileWrites>,
    announced: VecDeque<Place>,
    fetched: BTreeMap<Place, Bytes>,
    /// The keys that `fetched` has had, the oldest first.
    fetched_order: VecDeque<Place>,
}

/// The writes to one file. They are kept apart from other files', so that adjacent blocks can be joined.
struct FileWrites {
    writes: Vec<Wanted>,
    /// The data of `writes`, end to end.
    data: AVec<u8, ConstAlign<DIRECT_ALIGN>>,
}

impl FileWrites {
    fn suit(&self, file: FileId) -> bool {
        self.writes.first().is_none_or(|write| write.file == file)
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
        let overlaps = |write: &Wanted| write.offset < end(range) && range.offset < end(write);
        self.files.iter().any(|it| it.suit(range.file) && it.writes.iter().any(overlaps))
    }

    /// Adds a write of whole blocks, which must not overlap another. Returns how many bytes then wait.
    pub(super) fn add_write(&mut self, file: FileId, offset: u64, data: &[u8]) -> usize {
        let write = Wanted { file, offset, len: data.len() };
        self.fetched.extract_if((file, offset)..(file, end(&write)), |_, _| true).for_each(drop);
        let at = self.files.iter().position(|it| it.suit(file)).unwrap_or_else(|| {
            self.files.push(FileWrites { writes: Vec::new(), data: AVec::new(DIRECT_ALIGN) });
            self.files.len() - 1
        });
        let own = &mut self.files[at];
        match own.writes.last_mut() {
            Some(last) if end(last) == offset => last.len += data.len(),
            _ => own.writes.push(write),
        }
        own.data.extend_from_slice(data);
        self.files.iter().map(|it| it.data.len()).sum()
    }

    /// The writes, each with its data.
    pub(super) fn writes(&mut self) -> impl Iterator<Item = (Wanted, &mut [u8])> {
        self.files.iter_mut().flat_map(|FileWrites { writes, data }| {
            let mut rest = &mut data[..];
            writes.iter().map_while(move |it| Some((*it, rest.split_off_mut(..it.len)?)))
        })
    }

    pub(super) fn forget_writes(&mut self) {
        self.files.truncate(BUFFERS_KEPT);
        for FileWrites { writes, data } in &mut self.files {
            writes.clear();
            data.clear();
        }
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
