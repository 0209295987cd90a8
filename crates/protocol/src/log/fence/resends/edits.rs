//! Passes what a log keeps against repeats to a joiner apart from its seal, since that of many volumes
//! does not fit in one message. It is sent as edits, so that what follows the first pass is as small as
//! the number of writes since then.

use serde::{Deserialize, Serialize};

use super::hosts::{PATHS_MAX, PathParts};
use super::version_19::edits::GrantEdit;
use super::{ITEMS_MAX, Kept, Outline, Resends, SoleWrite, Traces, WRITERS_MAX, Writer};
use crate::log::Log;
use crate::log::fence::Fences;
use crate::types::ids::VolumeId;
use crate::types::position::Index;
use crate::types::validate::{VOLUMES_MAX, Validate, Validity, at_most, in_range};
use crate::util::since_21;

/// What turns that which the joiner has of one volume into that which the source has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastWritesEdit {
    volume: VolumeId,
    grants: Vec<GrantEdit>,
    #[serde(default, with = "crate::util::since_20")]
    resends: ResendsEdit,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct ResendsEdit {
    /// Those that differ.
    writers: Vec<WriterEdit>,
    dropped: Option<Index>,
    sole_write: Option<SoleWrite>,
    /// The paths of registered hosts that differ.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    hosts: Vec<(Index, Option<PathParts>)>,
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    traces: Traces,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct WriterEdit {
    grant: Index,
    removed: Vec<Index>,
    changed: Vec<(Index, Kept)>,
    /// If they differ.
    outlines: Option<Vec<Outline>>,
    lost_at: Index,
}

impl ResendsEdit {
    fn items(&self) -> usize {
        let items = |it: &WriterEdit| {
            let ranges = it.outlines.iter().flatten().map(|it| 1 + it.items()).sum::<usize>();
            1 + it.removed.len() + it.changed.len() + ranges
        };
        let of_hosts = self.hosts.iter().map(|it| 1 + it.1.as_ref().map_or(0, PathParts::items));
        self.writers.iter().map(items).chain(of_hosts).sum::<usize>() + self.traces.items()
    }
}

impl LastWritesEdit {
    /// How many items it lists. Each takes some tens of bytes at most.
    pub(crate) fn items(&self) -> usize {
        1 + self.grants.iter().map(GrantEdit::items).sum::<usize>() + self.resends.items()
    }
}

impl Validate for LastWritesEdit {
    fn validate(&self) -> Validity {
        GrantEdit::validate_all(&self.grants)?;
        at_most(self.resends.items(), 2 * (WRITERS_MAX + PATHS_MAX) + 7 * ITEMS_MAX)?;
        self.resends.traces.validate()?;
        in_range(self.resends.writers.iter().flat_map(|it| &it.changed).map(|it| it.1.extent))
    }
}

impl Resends {
    fn edit_to(&self, new: &Resends) -> ResendsEdit {
        let none = Writer::default();
        let added = new.writers.keys().filter(|it| !self.writers.contains_key(it));
        let writers = self.writers.keys().chain(added).filter_map(|&grant| {
            let [old, new] = [self, new].map(|it| it.writers.get(&grant).unwrap_or(&none));
            let is_changed = |(entry, it): &(&Index, &Kept)| old.writes.get(entry) != Some(it);
            (old != new).then(|| WriterEdit {
                grant,
                removed: old
                    .writes
                    .keys()
                    .filter(|it| !new.writes.contains_key(it))
                    .copied()
                    .collect(),
                changed: new.writes.iter().filter(is_changed).map(|(at, it)| (*at, *it)).collect(),
                outlines: (old.outlines != new.outlines).then(|| new.outlines.clone()),
                lost_at: new.lost_at,
            })
        });
        let (writers, hosts) = (writers.collect(), self.hosts.edits_to(&new.hosts));
        let traces = self.traces.edit_to(&new.traces);
        ResendsEdit { writers, dropped: new.dropped, sole_write: new.sole_write, hosts, traces }
    }

    /// Only a faulty source's edits can exceed the bounds, and they leave nothing.
    fn edit(&mut self, edit: &ResendsEdit) {
        for WriterEdit { grant, removed, changed, outlines, lost_at } in &edit.writers {
            let writer = self.writers.entry(*grant).or_default();
            removed.iter().for_each(|it| _ = writer.writes.remove(it));
            writer.writes.extend(changed.iter().copied());
            outlines.iter().for_each(|it| writer.outlines.clone_from(it));
            writer.lost_at = *lost_at;
        }
        self.writers.retain(|_, it| it.items() > 0);
        self.hosts.edit(&edit.hosts);
        self.traces.edit(&edit.traces);
        (self.dropped, self.sole_write, self.lookup) = (edit.dropped, edit.sole_write, None);
        if self.validate().is_err() {
            *self = Resends::default();
        }
    }
}

/// Both ends keep what has been passed in a log that has nothing else.
impl Log {
    pub(crate) fn has_only_last_writes(&self) -> bool {
        self.end().index == Index(0) && !self.fences.is_empty()
    }

    /// What turns the last writes of the log `passed` into those of this one.
    pub(crate) fn last_writes_beyond(&self, passed: &Log) -> Vec<LastWritesEdit> {
        let none = Fences::default();
        let edits = self.fences.iter().filter_map(|(&volume, new)| {
            let old = passed.fences.get(&volume).unwrap_or(&none);
            let is_same = old.last_writes.0 == new.last_writes.0 && old.resends == new.resends;
            (!is_same).then(|| LastWritesEdit {
                volume,
                grants: old.last_writes.edits_to(&new.last_writes),
                resends: old.resends.edit_to(&new.resends),
            })
        });
        edits.collect()
    }

    pub(crate) fn edit_last_writes(&mut self, edits: &[LastWritesEdit]) {
        for LastWritesEdit { volume, grants, resends } in edits {
            if self.fences.len() < VOLUMES_MAX || self.fences.contains_key(volume) {
                let fences = self.fences.entry(*volume).or_default();
                fences.last_writes.edit(grants);
                fences.resends.edit(resends);
            }
        }
    }

    pub(crate) fn take_last_writes_from(&mut self, mut passed: Log) {
        for (volume, fences) in &mut self.fences {
            let passed = passed.fences.remove(volume).unwrap_or_default();
            (fences.last_writes, fences.resends) = (passed.last_writes, passed.resends);
        }
    }
}

#[cfg(test)]
impl Log {
    /// Notes `count` writes to a shared volume, which 32 grants make in turn. Some overlap.
    pub(crate) fn note_shared_writes(
        &mut self,
        volume: VolumeId,
        seed: u64,
        count: u64,
        version: crate::types::version::Version,
    ) {
        use crate::log::fence::tests::Shard;
        use crate::types::fence::{Authority, FencingToken, SeatId};

        let (mut shard, mut rng) = (Shard::without_fences(), crate::util::rng::Rng::new(seed));
        let anonymous = shard.anonymous(&crate::log::fence::tests::local());
        for (nth, grant) in (0..count).map(|nth| (nth, Index(nth % 32))) {
            let authority = Authority::Granted { grant, path: grant, seat: SeatId::NONE };
            let write =
                shard.request(FencingToken { authority, ..anonymous }, rng.next_u64() % 50_000, 1);
            let fences = self.fences.entry(volume).or_default();
            match version < crate::types::version::Version::TAGGED {
                true => fences.last_writes.note(&write, false),
                false => fences.resends.note(Index((seed << 20) + nth), &write, Some(grant), false),
            }
        }
    }

    pub(crate) fn copy_fences(&mut self, from: VolumeId, to: VolumeId) {
        self.fences.insert(to, self.fences[&from].clone());
    }
}
