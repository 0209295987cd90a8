//! What a log keeps against repeats until it has reached version 20: a grant's last 128 requests, within
//! bounds beyond which it forgets. Every member must forget alike, so this never changes.

pub(super) mod edits;

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::Kept;
use crate::log::Write;
use crate::types::fence::{Authority, KEPT_WRITES_MAX};
use crate::types::position::Index;
use crate::types::validate::{Validate, Validity, at_most, in_range};

/// How many grants' writes are kept.
const GRANTS_MAX: usize = 256;

/// How many parts are kept in all, since each write looks at them all. The largest request has 128.
/// The grant that has most gives way, so each can keep 16.
const PARTS_MAX: usize = 16 * GRANTS_MAX;

/// The last writes of each grant on a shared volume. The newest grant and write come last.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::log::fence) struct LastWrites(pub(super) Vec<(Index, VecDeque<Kept>)>);

impl LastWrites {
    /// Whether `write` is the same as one by an earlier path that another writer has overwritten.
    /// That is said once for each path: what a host sends after it has had the error is a new write.
    pub(super) fn refuse_once(&mut self, write: &Write) -> bool {
        let Authority::Granted { grant, path, .. } = write.token.authority else { return false };
        let Some((_, own)) = self.0.iter_mut().find(|it| it.0 == grant) else { return false };
        let Kept { extent, digest, .. } = Kept::of(write, path, true);
        let is_same = |it: &Kept| it.is_overwritten && it.extent == extent && it.digest == digest;
        let at = own.iter().take_while(|it| it.path < path).position(is_same);
        let Some(kept) = at.and_then(|at| own.remove(at)) else { return false };
        own.insert(own.partition_point(|it| it.path <= path), Kept { path, ..kept });
        true
    }

    /// Takes in a write that has been applied. It `is_overwritten` if it has left out sectors of later ones.
    pub(super) fn note(&mut self, write: &Write, is_overwritten: bool) {
        let extent = write.piece.extent();
        let own = match write.token.authority {
            Authority::Granted { grant, path, .. } => {
                let at = self.0.iter().position(|it| it.0 == grant);
                Some((grant, path, at.map(|at| self.0.remove(at).1).unwrap_or_default()))
            }
            _ => None,
        };
        for other in self.0.iter_mut().flat_map(|it| &mut it.1) {
            other.is_overwritten |= other.extent.overlaps(extent);
        }
        let Some((grant, path, mut kept)) = own else { return };
        // A host that writes the same sectors again has had its reply, or has given the write up.
        if let Some(at) = kept.iter().rposition(|it| it.extent == extent) {
            kept.remove(at);
        }
        if write.first && kept.iter().filter(|it| it.is_first).count() >= KEPT_WRITES_MAX {
            while kept.pop_front().is_some_and(|it| !it.is_first) {}
        }
        let at = kept.partition_point(|it| it.path <= path);
        kept.insert(at, Kept::of(write, path, is_overwritten));
        if self.0.len() >= GRANTS_MAX {
            self.0.remove(0);
        }
        self.0.push((grant, kept));
        if self.parts() > PARTS_MAX {
            let longest = self.0.iter_mut().map(|it| &mut it.1).max_by_key(|kept| kept.len());
            longest.expect("there are parts").pop_front();
        }
    }

    fn parts(&self) -> usize {
        self.0.iter().map(|(_, kept)| kept.len()).sum()
    }

    /// Forgets the writes of a path whose host has had every reply.
    pub(super) fn forget(&mut self, path: Index) {
        self.0.retain_mut(|(_, kept)| {
            kept.retain(|it| it.path != path);
            !kept.is_empty()
        });
    }
}

impl Validate for LastWrites {
    fn validate(&self) -> Validity {
        at_most(self.0.len(), GRANTS_MAX).and(at_most(self.parts(), PARTS_MAX))?;
        self.0.iter().try_for_each(|(_, kept)| in_range(kept.iter().map(|it| it.extent)))
    }
}
