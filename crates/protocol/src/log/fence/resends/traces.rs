//! What is left of writes whose replies are only presumed to have been read: a hash of each one's place and bytes.
//!
//! A host that reads its replies, and one that has a large buffer full of them, look the same from behind TCP or a
//! proxy. Most are of the first kind, so a trace must be small, and must refuse no write of other bytes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::Kept;
use crate::types::position::Index;
use crate::types::validate::{Validate, Validity, at_most};

/// How many writes one trace stands for, and how many traces a volume keeps. The oldest give way.
const HASHES_MAX: usize = 4096;
const TRACES_MAX: usize = 128;

/// Of some writes by one path.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Trace {
    grant: Index,
    path: Index,
    /// The entries of the first and the last.
    first: Index,
    last: Index,
    /// The first byte that any has written and the end of the last, and whether another writer has written between those.
    span: (u64, u64),
    is_overwritten: bool,
    /// Whether the path has lost a connection since.
    is_lost: bool,
    /// They are sorted. A checkpoint shares them.
    hashes: Arc<Vec<u64>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Traces(Vec<Trace>);

fn hash(Kept { extent, digest, .. }: Kept) -> u64 {
    let words = [extent.offset, extent.len, digest.into()].map(u64::to_le_bytes);
    XxHash3_64::oneshot(words.as_flattened())
}

impl Trace {
    fn is_in_doubt(&self, (grant, path): (Index, Index)) -> bool {
        self.grant == grant && (self.path < path || self.is_lost)
    }

    fn is_current(&self, own: (Index, Index)) -> bool {
        (self.grant, self.path) == own && !self.is_lost
    }
}

impl Traces {
    /// The `writes` are a grant's by that path, in the order of their entries.
    pub(super) fn add(
        &mut self,
        own @ (grant, path): (Index, Index),
        mut writes: &[(Index, Kept)],
    ) {
        while let Some(&(first, _)) = writes.first() {
            let open = self.0.iter().rposition(|it| it.is_current(own));
            let open = open.filter(|it| self.0[*it].hashes.len() < HASHES_MAX);
            let mut trace = open.map(|it| self.0.remove(it)).unwrap_or_else(|| {
                let (is_overwritten, is_lost, hashes) = Default::default();
                let (last, span) = (first, (u64::MAX, 0));
                Trace { grant, path, first, last, span, is_overwritten, is_lost, hashes }
            });
            let hashes = Arc::make_mut(&mut trace.hashes);
            let (now, later) = writes.split_at(writes.len().min(HASHES_MAX - hashes.len()));
            for &(entry, kept @ Kept { extent, .. }) in now {
                trace.last = trace.last.max(entry);
                trace.span = (trace.span.0.min(extent.offset), trace.span.1.max(extent.end()));
                trace.is_overwritten |= kept.is_overwritten;
                hashes.push(hash(kept));
            }
            hashes.sort();
            hashes.dedup();
            self.0.push(trace);
            self.0.drain(..self.0.len().saturating_sub(TRACES_MAX));
            writes = later;
        }
    }

    /// Takes in a write of any writer.
    pub(super) fn overwrite(&mut self, (start, end): (u64, u64), by: Option<Index>) {
        for trace in self.0.iter_mut().filter(|it| Some(it.grant) != by) {
            trace.is_overwritten |= start < trace.span.1 && trace.span.0 < end;
        }
    }

    pub(super) fn note_loss(&mut self, grant: Index) {
        self.0.iter_mut().filter(|it| it.grant == grant).for_each(|it| it.is_lost = true);
    }

    /// If a write by that path may be a repeat, says whether the first may have been overwritten. That is said once.
    pub(super) fn take(&mut self, own: (Index, Index), write: Kept) -> Option<bool> {
        let mut found = None;
        for trace in self.0.iter_mut().filter(|it| it.is_in_doubt(own)) {
            if let Ok(at) = trace.hashes.binary_search(&hash(write)) {
                Arc::make_mut(&mut trace.hashes).remove(at);
                found = found.max(Some(trace.is_overwritten));
            }
        }
        if found.is_some() {
            self.0.retain(|it| !it.hashes.is_empty());
        }
        found
    }

    /// Drops a path's traces up to the entry `last`, unless they are in doubt.
    pub(super) fn forget(&mut self, own: (Index, Index), last: Index) {
        self.0.retain(|it| !(it.is_current(own) && it.last <= last));
    }

    pub(super) fn end_doubt(&mut self, own: (Index, Index), last: Index) {
        self.0.retain(|it| !(it.is_in_doubt(own) && it.last <= last));
    }

    /// Each counts about as much as a write that is kept.
    pub(super) fn items(&self) -> usize {
        self.0.iter().map(|it| 1 + it.hashes.len() / 4).sum()
    }

    fn hashes_of(&self, trace: &Trace) -> Option<&Arc<Vec<u64>>> {
        let same = self.0.iter().find(|it| (it.grant, it.first) == (trace.grant, trace.first));
        same.map(|it| &it.hashes)
    }

    /// It is `new`, without the hashes that these have already.
    pub(super) fn edit_to(&self, new: &Traces) -> Traces {
        let mut edit = new.clone();
        for trace in edit.0.iter_mut().filter(|it| self.hashes_of(it) == Some(&it.hashes)) {
            trace.hashes = Arc::default();
        }
        edit
    }

    pub(super) fn edit(&mut self, edit: &Traces) {
        let mut new = edit.clone();
        for trace in new.0.iter_mut().filter(|it| it.hashes.is_empty()) {
            trace.hashes = self.hashes_of(trace).cloned().unwrap_or_default();
        }
        *self = new;
    }
}

impl Validate for Traces {
    fn validate(&self) -> Validity {
        at_most(self.0.len(), TRACES_MAX)?;
        self.0.iter().try_for_each(|it| at_most(it.hashes.len(), HASHES_MAX))
    }
}
