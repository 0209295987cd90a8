//! The requests that a node has made of its driver, and which replica waits for each answer.

use std::collections::VecDeque;
use std::time::Duration;

use crate::node::GiveUpId;
use crate::node::replica::Purpose;
use crate::pace::ReadPace;
use crate::types::extent::{Extent, VOLUME_SIZE_MAX};
use crate::types::extent_set::ExtentSet;
use crate::types::ids::GroupId;
use crate::types::resync::Attempt;
use crate::types::store::{Change, ImageId, QueryId};
use crate::types::time::Instant;
use crate::util::series::Series;
use crate::wire::message::Preference;

/// The most writes that are remembered for the queries that they have overtaken.
const WRITES_MAX: usize = 1 << 16;

/// The queries that the store has yet to answer. It may answer them in any order.
pub(in crate::node) struct Queries {
    pub(in crate::node) pending: Series<QueryId, (GroupId, Purpose)>,
    /// How many of them are steps of a scrub.
    pub(in crate::node) scrub_steps: u32,
    /// The bytes of the hosts' reads that have begun, and whose lease checks have not passed.
    pub(in crate::node) read_ahead: u64,
    last: QueryId,
    /// The writes and repairs since the oldest pending query, each with the last query before it.
    writes: VecDeque<(QueryId, ImageId, Extent)>,
    /// Some of the changes since this query are not in `writes`.
    forgotten: QueryId,
    pace: ReadPace,
    /// Whether the hosts' reads are too slow, or have lately been, as of the last tick.
    pub(in crate::node) slowness: Option<Preference>,
}

impl Queries {
    pub(super) fn new() -> Queries {
        Queries {
            pending: Series::default(),
            scrub_steps: 0,
            read_ahead: 0,
            last: QueryId(0),
            writes: VecDeque::new(),
            forgotten: QueryId(0),
            pace: ReadPace::default(),
            slowness: None,
        }
    }

    pub(super) fn begin(&mut self, group: GroupId, purpose: Purpose) -> QueryId {
        self.last.0 += 1;
        self.scrub_steps += u32::from(purpose.is_scrub_step());
        self.pending.insert(self.last, (group, purpose));
        self.last
    }

    pub(in crate::node) fn finish(&mut self, id: QueryId) -> Option<(GroupId, Purpose)> {
        let (group, purpose) = self.pending.remove(&id)?;
        self.scrub_steps -= u32::from(purpose.is_scrub_step());
        if matches!(purpose, Purpose::Client(..)) {
            self.pace.note_answer(id);
        }
        Some((group, purpose))
    }

    /// Remembers the changes that the answers to the pending queries will not reflect.
    pub(super) fn note_changes(&mut self, changes: &[Change]) {
        let Some((&oldest, _)) = self.pending.iter().next() else { return self.writes.clear() };
        while self.writes.pop_front_if(|(after, ..)| *after < oldest).is_some() {}
        for change in changes {
            match change {
                Change::Write { volume, piece } => self.note_write(*volume, piece.extent()),
                Change::Restore { volume, .. } => {
                    self.note_write(*volume, Extent { offset: 0, len: VOLUME_SIZE_MAX })
                }
                Change::AdmitStaged { .. } => self.forgotten = self.last,
                _ => {}
            }
        }
    }

    fn note_write(&mut self, volume: ImageId, extent: Extent) {
        if self.writes.len() == WRITES_MAX
            && let Some((after, ..)) = self.writes.pop_front()
        {
            self.forgotten = after.max(self.forgotten);
        }
        self.writes.push_back((self.last, volume, extent));
    }

    /// What has been written or repaired in `group` since a query that is only now being answered.
    /// It leaves out the writes that miss `span`, because sorting them all for each read takes long.
    pub(in crate::node) fn written_since(
        &self,
        id: QueryId,
        group: GroupId,
        span: Extent,
    ) -> Written {
        let mut sectors = ExtentSet::default();
        for (_, image, extent) in self.writes.iter().rev().take_while(|(after, ..)| *after >= id) {
            if image.group == group && extent.overlaps(span) {
                sectors.insert(image.volume, *extent);
            }
        }
        Written { sectors, is_complete: id > self.forgotten }
    }

    /// Times the hosts' reads over the `span` since the last tick. Returns whether the verdict is new.
    pub(in crate::node) fn tick(&mut self, now: Instant, span: Duration) -> bool {
        self.pace.tick(now, span, self.last, |due| {
            self.pending
                .iter()
                .take_while(|(id, _)| **id <= due)
                .any(|(_, (_, it))| matches!(it, Purpose::Client(..)))
        });
        let slowness = self.pace.verdict(now);
        std::mem::replace(&mut self.slowness, slowness) != slowness
    }
}

/// The sectors that were written or repaired while a query was at the store. If its answer has one of
/// them as lost, that is out of date.
#[derive(Default)]
pub(in crate::node) struct Written {
    pub(in crate::node) sectors: ExtentSet,
    /// Whether there can have been no others.
    pub(in crate::node) is_complete: bool,
}

/// The batches of diverged blocks that the driver has yet to save. It saves each group's in order.
pub(in crate::node) struct DivergedSaves {
    pub(in crate::node) pending: VecDeque<(GiveUpId, GroupId, Attempt)>,
    last: GiveUpId,
}

impl DivergedSaves {
    pub(super) fn new() -> DivergedSaves {
        DivergedSaves { pending: VecDeque::new(), last: GiveUpId(0) }
    }

    pub(in crate::node) fn has_any_of(&self, group: GroupId) -> bool {
        self.pending.iter().any(|(_, of, _)| *of == group)
    }

    pub(super) fn begin(&mut self, group: GroupId, attempt: Attempt) -> GiveUpId {
        self.last.0 += 1;
        self.pending.push_back((self.last, group, attempt));
        self.last
    }

    pub(in crate::node) fn finish(&mut self, id: GiveUpId) -> Option<(GroupId, Attempt)> {
        let place = self.pending.iter().position(|it| it.0 == id)?;
        self.pending.remove(place).map(|(_, group, attempt)| (group, attempt))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::extent::{BLOCK, Content, Piece};
    use crate::types::ids::VolumeId;
    use crate::types::store::Answer;

    #[test]
    fn only_the_writes_among_the_losses_of_an_answer_are_sorted_for_it() {
        let (mut queries, volume) =
            (Queries::new(), ImageId { group: GroupId(1), volume: VolumeId(1) });
        let id = queries.begin(volume.group, Purpose::Survey(Attempt(0)));
        for block in (0..1000).step_by(2) {
            let piece = Piece { offset: block * BLOCK, content: Content::Zero(BLOCK) };
            queries.note_changes(&[Change::Write { volume, piece: piece.into() }]);
        }
        let lost = |block| Piece { offset: block * BLOCK, content: Content::Lost(BLOCK) };
        let span = Answer::Read(vec![lost(10), lost(12)]).lost_span().unwrap();
        let written = queries.written_since(id, volume.group, span).sectors;
        assert!(written.iter().map(|(_, run)| run).eq([lost(10).extent(), lost(12).extent()]));
    }
}
