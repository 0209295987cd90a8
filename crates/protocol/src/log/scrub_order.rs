//! The order in which a pass of the scrub reads a shard: volume by volume, and each volume's
//! [layers](super::snapshots) from the newest down. So it reads a block once however many snapshots
//! share it, and repairs it for all of them. An image that a rollback has made is read whole, like a clone.

use super::rollback::RollbackStep;
use super::snapshots::Link;
use super::{Entry, Log};
use crate::mutants::{self, Mutant};
use crate::types::extent::BLOCK;
use crate::types::ids::VolumeId;
use crate::types::scrub::ScrubState;
use crate::types::store::Digests;

/// Where a step of the scrub starts.
#[derive(Clone, Copy)]
pub(crate) struct ScrubStep {
    pub(crate) volume: VolumeId,
    pub(crate) link: Link,
    pub(crate) from: u64,
}

impl Log {
    /// It is `None` if every layer has been compared.
    pub(crate) fn next_scrub_step(&self, state: &ScrubState) -> Option<ScrubStep> {
        let (current, block) = state.cursor;
        let start = |volume, link: Link| match state.level {
            _ if link.image != volume && mutants::active(Mutant::ScrubOnlyVolumes) => Digests::END,
            _ if volume != current => 0,
            level if level.unwrap_or_default() == link.level => block,
            Some(level) if level < link.level => Digests::END,
            _ => 0,
        };
        let mut steps = self.volumes.range(current..).flat_map(|(&volume, _)| {
            let links = Vec::from_iter(self.snapshots.chain(volume)).into_iter().rev();
            links.map(move |link| ScrubStep { volume, link, from: start(volume, link) })
        });
        steps.find(|step| step.from != Digests::END)
    }

    /// The volume to whose top a pass must go back before `entry` is logged, if it is to cover all that
    /// is live at its end.
    ///
    /// A rollback puts a new image behind the cursor. So does a clone, whose blocks the pass reads with
    /// its origin, unless that goes first.
    pub(crate) fn scrub_setback(&self, state: &ScrubState, entry: &Entry) -> Option<VolumeId> {
        let (current, _) = state.cursor;
        let first_orphan = |goes: &dyn Fn(VolumeId) -> bool| {
            let new = self.unapplied().filter_map(|(_, entry)| match entry {
                Entry::Clone { volume, origin, .. } => Some((volume, origin)),
                _ => None,
            });
            let clones = self.snapshots.clones().iter().chain(new);
            clones
                .filter(|(clone, origin)| **clone < current && goes(**origin))
                .map(|it| *it.0)
                .min()
        };
        // The snapshot of an origin that is not found is still in the tail.
        let find = |origin| self.snapshots.find(origin);
        match *entry {
            Entry::Rollback(RollbackStep::Commit(_)) => Some(current),
            Entry::DeleteSnapshot(order) => {
                first_orphan(&|it| find(it).is_none_or(|it| it.0.order == order))
            }
            Entry::Delete { volume } => {
                first_orphan(&|it| find(it).is_none_or(|it| it.1 == volume))
            }
            _ => None,
        }
    }

    /// How many bytes of the volumes lie before the cursor, holes included. Each of a volume's layers
    /// counts for an equal share of it.
    pub(crate) fn scrubbed_bytes(&self, state: &ScrubState) -> u64 {
        let (current, block) = state.cursor;
        let within = self.volumes.get(&current).map_or(0, |&size| {
            let chain = self.snapshots.chain(current);
            let done = chain.clone().filter(|it| state.level.is_some_and(|level| level < it.level));
            (done.count() as u64 * size + block.saturating_mul(BLOCK).min(size))
                / chain.count() as u64
        });
        self.volumes.range(..current).fold(within, |sum, (_, size)| sum.saturating_add(*size))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::snapshot::{SnapshotId, SnapshotMark, SnapshotOrder};

    #[test]
    fn a_pass_goes_back_for_a_rollback_and_for_a_clone_behind_it_that_loses_its_origin() {
        let (mut log, [clone, volume, other]) = (Log::default(), [1, 2, 3].map(VolumeId));
        let mark = SnapshotMark { order: SnapshotOrder(1), id: SnapshotId(64) };
        let origin = mark.id.image_of(volume);
        for entry in [Entry::Resize { volume, size: BLOCK }, Entry::Snapshot(mark)] {
            log.append(entry);
            log.apply_next();
        }
        log.append(Entry::Clone { volume: clone, origin, size: BLOCK });
        let setbacks = |log: &Log, at| {
            let mut state = ScrubState::default();
            state.cursor = (at, 5);
            let entries = [
                Entry::Delete { volume },
                Entry::DeleteSnapshot(mark.order),
                Entry::Delete { volume: other },
                Entry::Rollback(RollbackStep::Commit(mark)),
            ];
            entries.map(|entry| log.scrub_setback(&state, &entry))
        };
        assert_eq!(setbacks(&log, volume), [Some(clone), Some(clone), None, Some(volume)]);
        log.apply_next();
        assert_eq!(setbacks(&log, volume), [Some(clone), Some(clone), None, Some(volume)]);
        assert_eq!(setbacks(&log, clone), [None, None, None, Some(clone)]);
    }
}
