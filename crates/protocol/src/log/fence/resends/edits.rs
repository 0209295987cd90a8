//! Passes a log's [`LastWrites`] to a joiner apart from its seal, since those of many volumes do not fit
//! in one message. They are sent as edits, so that what follows the first pass is as small as the
//! number of writes since then.

use serde::{Deserialize, Serialize};

use super::{GRANTS_MAX, Kept, LastWrites, PARTS_MAX};
use crate::log::Log;
use crate::types::ids::VolumeId;
use crate::types::position::Index;
use crate::types::validate::{VOLUMES_MAX, Validate, Validity, at_most, in_range};

/// What turns the writes of one grant that the joiner has into those that the source has.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct GrantEdit {
    grant: Index,
    /// Ascending positions among the joiner's writes.
    removed: Vec<u16>,
    overwritten: Vec<u16>,
    added: Vec<Kept>,
}

/// The same for one volume. It lists the grants that remain, in their order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastWritesEdit {
    volume: VolumeId,
    grants: Vec<GrantEdit>,
}

impl LastWritesEdit {
    /// How many items it lists. Each takes some tens of bytes at most.
    pub(crate) fn items(&self) -> usize {
        let items = |it: &GrantEdit| 1 + it.removed.len() + it.overwritten.len() + it.added.len();
        1 + self.grants.iter().map(items).sum::<usize>()
    }
}

impl Validate for LastWritesEdit {
    fn validate(&self) -> Validity {
        at_most(self.grants.len(), GRANTS_MAX)?;
        at_most(self.items(), 1 + GRANTS_MAX + 2 * PARTS_MAX)?;
        in_range(self.grants.iter().flat_map(|it| &it.added).map(|it| it.extent))
    }
}

impl LastWrites {
    fn of_grant(&self, grant: Index) -> impl Iterator<Item = (u16, Kept)> {
        let kept = self.0.iter().find(|it| it.0 == grant).into_iter().flat_map(|it| &it.1);
        (0..).zip(kept.copied())
    }

    fn edits_to(&self, new: &LastWrites) -> Vec<GrantEdit> {
        let mut edits = Vec::new();
        for (grant, kept) in &new.0 {
            let (mut removed, mut overwritten) = (Vec::new(), Vec::new());
            let mut rest = kept.iter().copied().peekable();
            for (at, old) in self.of_grant(*grant) {
                match rest.next_if(|new| [old, Kept { is_overwritten: true, ..old }].contains(new))
                {
                    None => removed.push(at),
                    Some(new) => overwritten.extend((new != old).then_some(at)),
                }
            }
            edits.push(GrantEdit { grant: *grant, removed, overwritten, added: rest.collect() });
        }
        edits
    }

    /// Only a faulty source's edits can exceed the bounds, and they leave nothing.
    fn edit(&mut self, edits: &[GrantEdit]) {
        let edited = |edit: &GrantEdit| {
            let lists = |positions: &[u16], at| positions.binary_search(&at).is_ok();
            let old = self.of_grant(edit.grant).filter(|(at, _)| !lists(&edit.removed, *at));
            let old = old.map(|(at, it)| Kept {
                is_overwritten: it.is_overwritten || lists(&edit.overwritten, at),
                ..it
            });
            (edit.grant, old.chain(edit.added.iter().copied()).collect())
        };
        let new = LastWrites(edits.iter().map(edited).collect());
        *self = if new.validate().is_ok() { new } else { LastWrites::default() };
    }
}

/// Both ends keep what has been passed in a log that has nothing else.
impl Log {
    pub(crate) fn has_only_last_writes(&self) -> bool {
        self.end().index == Index(0) && !self.fences.is_empty()
    }

    /// What turns the last writes of the log `passed` into those of this one.
    pub(crate) fn last_writes_beyond(&self, passed: &Log) -> Vec<LastWritesEdit> {
        let none = LastWrites::default();
        let edits = self.fences.iter().filter_map(|(&volume, fences)| {
            let old = passed.fences.get(&volume).map_or(&none, |it| &it.last_writes);
            let new = &fences.last_writes;
            (old.0 != new.0).then(|| LastWritesEdit { volume, grants: old.edits_to(new) })
        });
        edits.collect()
    }

    pub(crate) fn edit_last_writes(&mut self, edits: &[LastWritesEdit]) {
        for LastWritesEdit { volume, grants } in edits {
            if self.fences.len() < VOLUMES_MAX || self.fences.contains_key(volume) {
                self.fences.entry(*volume).or_default().last_writes.edit(grants);
            }
        }
    }

    pub(crate) fn take_last_writes_from(&mut self, mut passed: Log) {
        for (volume, fences) in &mut self.fences {
            fences.last_writes = passed.fences.remove(volume).unwrap_or_default().last_writes;
        }
    }
}

#[cfg(test)]
impl Log {
    /// Notes `count` writes to a shared volume, which 32 grants make in turn. Some overlap.
    pub(crate) fn note_shared_writes(&mut self, volume: VolumeId, seed: u64, count: u64) {
        use crate::log::fence::tests::Shard;
        use crate::types::fence::{Authority, FencingToken, SeatId};

        let (mut shard, mut rng) = (Shard::without_fences(), crate::util::rng::Rng::new(seed));
        let anonymous = shard.anonymous(&crate::log::fence::tests::local());
        for grant in (0..count).map(|nth| Index(nth % 32)) {
            let authority = Authority::Granted { grant, path: grant, seat: SeatId::NONE };
            let write =
                shard.request(FencingToken { authority, ..anonymous }, rng.next_u64() % 50_000, 1);
            self.fences.entry(volume).or_default().last_writes.note(&write, false);
        }
    }

    pub(crate) fn copy_fences(&mut self, from: VolumeId, to: VolumeId) {
        self.fences.insert(to, self.fences[&from].clone());
    }
}
