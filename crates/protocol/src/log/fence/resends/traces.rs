//! What is left of writes whose replies are only presumed to have been read: each one's place, and a digest of its bytes.
//!
//! A host that reads its replies, and one that has a large buffer full of them, look the same from behind TCP or a
//! proxy. Most are of the first kind, so a trace must be small, and must refuse no more than a kept write would.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Kept;
use crate::types::class::BULK_PART;
use crate::types::extent::Extent;
use crate::types::position::Index;
use crate::types::validate::{Validate, Validity, at_most, in_range};

/// How many writes one trace stands for, and how many traces a volume keeps. The oldest give way.
const TRACED_MAX: usize = 4096;
const TRACES_MAX: usize = 128;

/// Of some writes by one path.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Trace {
    grant: Index,
    path: Index,
    /// The entries of the first and the last.
    first: Index,
    last: Index,
    /// Whether the path has lost a connection since.
    is_lost: bool,
    /// The greatest length among the short writes, and among the long ones.
    reach: [u64; 2],
    /// They are sorted by their keys. A checkpoint shares them.
    writes: Arc<Vec<Traced>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Traced {
    extent: Extent,
    digest: u32,
    is_overwritten: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Traces(Vec<Trace>);

impl Traced {
    fn of(Kept { extent, digest, is_overwritten, .. }: Kept) -> Traced {
        Traced { extent, digest, is_overwritten }
    }

    /// Long ones come last, so that a trim does not widen the search among the others.
    fn key(&self) -> (bool, u64, u64, u32) {
        (self.extent.len > BULK_PART, self.extent.offset, self.extent.len, self.digest)
    }
}

impl Trace {
    fn is_in_doubt(&self, (grant, path): (Index, Index)) -> bool {
        self.grant == grant && (self.path < path || self.is_lost)
    }

    fn is_current(&self, own: (Index, Index)) -> bool {
        (self.grant, self.path) == own && !self.is_lost
    }

    fn overwrite(&mut self, extent: Extent) {
        for (is_long, reach) in [false, true].into_iter().zip(self.reach).filter(|it| it.1 > 0) {
            let from = (is_long, (extent.offset + 1).saturating_sub(reach), 0, 0);
            let mut at = self.writes.partition_point(|it| it.key() < from);
            while let Some(it) =
                self.writes.get(at).filter(|it| it.key() < (is_long, extent.end(), 0, 0))
            {
                if !it.is_overwritten && it.extent.overlaps(extent) {
                    Arc::make_mut(&mut self.writes)[at].is_overwritten = true;
                }
                at += 1;
            }
        }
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
            let open = open.filter(|it| self.0[*it].writes.len() < TRACED_MAX);
            let mut trace = open.map(|it| self.0.remove(it)).unwrap_or_else(|| {
                let (is_lost, reach, writes) = Default::default();
                Trace { grant, path, first, last: first, is_lost, reach, writes }
            });
            let traced = Arc::make_mut(&mut trace.writes);
            let (now, later) = writes.split_at(writes.len().min(TRACED_MAX - traced.len()));
            for &(entry, kept) in now {
                let reach = &mut trace.reach[usize::from(kept.extent.len > BULK_PART)];
                (trace.last, *reach) = (trace.last.max(entry), kept.extent.len.max(*reach));
                traced.push(Traced::of(kept));
            }
            // Of two that are alike, one that is intact stands for both.
            traced.sort_by_key(|it| (it.key(), it.is_overwritten));
            traced.dedup_by_key(|it| it.key());
            self.0.push(trace);
            self.0.drain(..self.0.len().saturating_sub(TRACES_MAX));
            writes = later;
        }
    }

    /// Takes in a write of any writer.
    pub(super) fn overwrite(&mut self, extent: Extent, by: Option<Index>) {
        self.0.iter_mut().filter(|it| Some(it.grant) != by).for_each(|it| it.overwrite(extent));
    }

    pub(super) fn note_loss(&mut self, grant: Index) {
        self.0.iter_mut().filter(|it| it.grant == grant).for_each(|it| it.is_lost = true);
    }

    /// If a write by that path may be a repeat, says whether the first has been overwritten. That is said once.
    pub(super) fn take(&mut self, own: (Index, Index), write: Kept) -> Option<bool> {
        let (mut found, key) = (None, Traced::of(write).key());
        for trace in self.0.iter_mut().filter(|it| it.is_in_doubt(own)) {
            if let Ok(at) = trace.writes.binary_search_by_key(&key, Traced::key) {
                let Traced { is_overwritten, .. } = Arc::make_mut(&mut trace.writes).remove(at);
                found = Some(is_overwritten && found != Some(false));
            }
        }
        if found.is_some() {
            self.0.retain(|it| !it.writes.is_empty());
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
        self.0.iter().map(|it| 1 + it.writes.len() / 4).sum()
    }

    fn writes_of(&self, trace: &Trace) -> Option<&Arc<Vec<Traced>>> {
        let same = self.0.iter().find(|it| (it.grant, it.first) == (trace.grant, trace.first));
        same.map(|it| &it.writes)
    }

    /// It is `new`, without the writes that these have already.
    pub(super) fn edit_to(&self, new: &Traces) -> Traces {
        let mut edit = new.clone();
        for trace in edit.0.iter_mut().filter(|it| self.writes_of(it) == Some(&it.writes)) {
            trace.writes = Arc::default();
        }
        edit
    }

    pub(super) fn edit(&mut self, edit: &Traces) {
        let mut new = edit.clone();
        for trace in new.0.iter_mut().filter(|it| it.writes.is_empty()) {
            trace.writes = self.writes_of(trace).cloned().unwrap_or_default();
        }
        *self = new;
    }
}

impl Validate for Traces {
    fn validate(&self) -> Validity {
        at_most(self.0.len(), TRACES_MAX)?;
        self.0.iter().try_for_each(|it| at_most(it.writes.len(), TRACED_MAX))?;
        in_range(self.0.iter().flat_map(|it| it.writes.iter()).map(|it| it.extent))
    }
}
