//! Tells at little cost whether a write may be about to land on a later one, whatever the clocks do.
//!
//! A write expires by the nodes' clocks, which stand still while their machines are paused. So it also
//! carries a [`Mark`]: a point in the history of the node that receives it, which lay before the write
//! was last sent. A write that was issued after its error reaches the node after that point.
//!
//! Most volumes are written by one gateway, in the order of its ids. That shows from the volume's last
//! writers alone, so its blocks are only queued. They are indexed once a write needs a closer look.
//!
//! See `journal/bugs/L13-failed-write-lands-late.md`.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::log::Write;
use crate::mutants::{self, Mutant};
use crate::types::extent::Extent;
use crate::types::ids::{GatewayId, Incarnation, VolumeId};
use crate::types::position::{Index, Origin, RequestId};
use crate::types::time::{Instant, REQUEST_LIFE};
use crate::util::prefetch::{prefetch, prefetch_back, prefetch_front};
use crate::util::queue_map::QueueMap;
use crate::util::tables::UnorderedMap;

/// The most blocks that one view remembers. The gateway of a write with an older mark is asked.
const BLOCKS_MAX: usize = 1 << 17;

/// Old writes are forgotten this often, so that each visit to their memory takes several.
const FORGET_PERIOD: Duration = Duration::from_millis(20);

/// A write of more blocks, which can only be of zeros, is remembered as one of its [`WHOLE_VOLUME`].
const WRITE_BLOCKS_MAX: u64 = 64;
const WHOLE_VOLUME: u64 = u64::MAX;

#[derive(Clone, Copy)]
pub(in crate::node::view) enum Mark {
    /// From a gateway: a reading of this node's clock.
    Time(Instant),
    /// From a member: the end of the entry member's log when that admitted the write.
    Index(Index),
}

/// When a write was admitted or appended, and where the log then ended.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Logged {
    at: Instant,
    index: Index,
}

impl Logged {
    fn may_follow(self, mark: Mark) -> bool {
        match mark {
            Mark::Time(time) => self.at >= time,
            Mark::Index(index) => self.index > index,
        }
    }
}

/// The last writes of one block or volume, which all came from one run of one gateway.
#[derive(Clone, Copy)]
struct Writers {
    gateway: (GatewayId, Incarnation),
    highest_id: RequestId,
    last: Logged,
    /// The write before those, if it is remembered.
    before: Option<Logged>,
}

/// One write, as a block or a volume remembers it.
#[derive(Clone, Copy)]
struct Noted {
    gateway: (GatewayId, Incarnation),
    id: RequestId,
    logged: Logged,
}

impl Noted {
    fn after(self, old: Option<&Writers>) -> Writers {
        let Noted { gateway, id, logged: last } = self;
        match old {
            Some(old) if old.gateway == gateway => {
                Writers { highest_id: old.highest_id.max(id), last, ..*old }
            }
            other => Writers { gateway, highest_id: id, last, before: other.map(|it| it.last) },
        }
    }
}

impl Writers {
    /// The last write that may have been issued after that of `origin`.
    fn last_rival(&self, origin: Origin) -> Option<Logged> {
        let is_older =
            self.gateway == (origin.gateway, origin.incarnation) && self.highest_id <= origin.id;
        if is_older { self.before } else { Some(self.last) }
    }
}

type Block = (VolumeId, u64);

/// The blocks that a view has lately seen writes of.
pub(super) struct RecentWrites {
    volumes: UnorderedMap<VolumeId, Writers>,
    blocks: QueueMap<Block, Writers>,
    /// Those that have been written since the last of `blocks`, the oldest first.
    unindexed: VecDeque<(Block, Noted)>,
    /// How many of both are a [`WHOLE_VOLUME`].
    whole_volumes: usize,
    /// Nothing is known of the writes up to this one.
    forgotten: Logged,
    last_noted: Instant,
    next_forgetting: Instant,
    next_giving_back: Instant,
}

fn blocks_of(extent: Extent) -> (Range<u64>, bool) {
    let blocks = extent.blocks();
    let is_long = blocks.end - blocks.start > WRITE_BLOCKS_MAX;
    (blocks, is_long)
}

impl RecentWrites {
    /// For a view that begins `at` this time, with a log that ends at `index`.
    pub(super) fn new(at: Instant, index: Index) -> RecentWrites {
        RecentWrites {
            volumes: UnorderedMap::default(),
            blocks: QueueMap::default(),
            unindexed: VecDeque::new(),
            whole_volumes: 0,
            forgotten: Logged { at, index },
            last_noted: at,
            next_forgetting: at,
            next_giving_back: at,
        }
    }

    #[inline]
    pub(super) fn prefetch(&self) {
        prefetch_front(&self.unindexed);
        prefetch_back(&self.unindexed);
    }

    #[inline]
    pub(super) fn prefetch_writers(&self, volume: VolumeId) {
        self.volumes.get(&volume).inspect(|it| prefetch(*it));
    }

    pub(super) fn note(&mut self, write: &Write, at: Instant, index: Index) {
        let Origin { gateway, incarnation, id, .. } = write.origin;
        let noted = Noted { gateway: (gateway, incarnation), id, logged: Logged { at, index } };
        let writers = self.volumes.entry(write.volume);
        writers.and_modify(|it| *it = noted.after(Some(it))).or_insert_with(|| noted.after(None));
        let (blocks, is_long) = blocks_of(write.piece.extent());
        for block in blocks.take_while(|_| !is_long).chain(is_long.then_some(WHOLE_VOLUME)) {
            self.unindexed.push_back(((write.volume, block), noted));
        }
        self.whole_volumes += usize::from(is_long);
        self.last_noted = at;
        self.forget_if_due(at);
    }

    /// Whether `write` overlaps one that may have been issued after it had failed.
    pub(super) fn has_overtaken(&mut self, write: &Write, mark: Mark) -> bool {
        if [Mutant::ExpireByClockAlone, Mutant::IgnoreExpiry].into_iter().any(mutants::active) {
            return false;
        }
        if self.forgotten.may_follow(mark) {
            return true;
        }
        let rival = self.volumes.get(&write.volume).and_then(|it| it.last_rival(write.origin));
        rival.is_some_and(|it| it.may_follow(mark)) && self.has_overtaken_blocks_of(write, mark)
    }

    #[inline(never)]
    fn has_overtaken_blocks_of(&mut self, write: &Write, mark: Mark) -> bool {
        for (block, noted) in self.unindexed.drain(..) {
            self.blocks.push(block, |old| noted.after(old));
        }
        let is_overtaken = |block| {
            let rival =
                self.blocks.get(&(write.volume, block)).and_then(|it| it.last_rival(write.origin));
            rival.is_some_and(|it| it.may_follow(mark))
        };
        let (mut blocks, is_long) = blocks_of(write.piece.extent());
        let mut since = self.blocks.iter().rev().take_while(|(_, it)| it.last.may_follow(mark));
        self.whole_volumes > 0 && is_overtaken(WHOLE_VOLUME)
            || match is_long {
                true => since.any(|(&(volume, block), _)| {
                    volume == write.volume && blocks.contains(&block) && is_overtaken(block)
                }),
                false => blocks.any(is_overtaken),
            }
    }

    /// Forgets what only expired writes could ask about. Returns when it would have forgotten the rest.
    pub(super) fn forget_old(&mut self, now: Instant) -> Option<Instant> {
        self.forget_if_due(now);
        if now >= self.next_giving_back || self.len() == 0 {
            self.next_giving_back = now + REQUEST_LIFE;
            self.give_back_memory(now);
        }
        (self.len() > 0).then(|| self.next_forgetting.max(self.last_noted + REQUEST_LIFE))
    }

    fn forget_if_due(&mut self, now: Instant) {
        if now >= self.next_forgetting {
            self.next_forgetting = now + FORGET_PERIOD;
            self.forget(now);
        } else if self.len() > BLOCKS_MAX {
            self.forget(now);
        }
    }

    fn len(&self) -> usize {
        self.blocks.len() + self.unindexed.len()
    }

    fn oldest(&self) -> Option<(u64, Logged)> {
        let indexed = self.blocks.front().map(|((_, block), it)| (*block, it.last));
        indexed.or_else(|| self.unindexed.front().map(|((_, block), it)| (*block, it.logged)))
    }

    fn forget(&mut self, now: Instant) {
        while let Some((block, last)) = self.oldest()
            && (now >= last.at + REQUEST_LIFE || self.len() > BLOCKS_MAX)
        {
            match self.blocks.len() {
                0 => _ = self.unindexed.pop_front(),
                _ => self.blocks.pop_front(),
            }
            self.whole_volumes -= usize::from(block == WHOLE_VOLUME);
            self.forgotten = last;
        }
    }

    fn give_back_memory(&mut self, now: Instant) {
        self.volumes.retain(|_, it| now.since(it.last.at) < REQUEST_LIFE);
        if self.volumes.capacity() > 8 * self.volumes.len() {
            self.volumes.shrink_to_fit();
        }
        if self.unindexed.capacity() > 8 * self.len() {
            self.unindexed.shrink_to(2 * self.unindexed.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::extent::{BLOCK, Content, Piece};

    fn write(gateway: u32, id: u64, blocks: Range<u64>) -> Write {
        let (gateway, id) = (GatewayId(gateway.into()), RequestId(id));
        let (incarnation, low_water, fingerprint) = Default::default();
        let origin = Origin { gateway, incarnation, id, low_water, fingerprint };
        let content = Content::Zero((blocks.end - blocks.start) * BLOCK);
        let piece = Piece { offset: blocks.start * BLOCK, content };
        Write {
            origin,
            volume: VolumeId(0),
            token: Default::default(),
            piece: piece.into(),
            first: true,
            place: None,
        }
    }

    /// The clock stands at 5 from the mark on.
    fn is_overtaken_by(later: &[Write], late: Write) -> bool {
        let mut recent = RecentWrites::new(Instant(1), Index(0));
        (1..).zip(later).for_each(|(index, it)| recent.note(it, Instant(5), Index(index)));
        let verdict = recent.has_overtaken(&late, Mark::Time(Instant(5)));
        assert_eq!(recent.has_overtaken(&late, Mark::Index(Index(0))), verdict);
        assert!(!recent.has_overtaken(&late, Mark::Time(Instant(6))));
        assert!(!recent.has_overtaken(&late, Mark::Index(Index(later.len() as u64))));
        verdict
    }

    #[test]
    fn a_write_is_overtaken_by_any_that_overlaps_it_and_is_not_known_to_be_older() {
        for blocks in [1..3, 1..1000] {
            let late = || write(0, 7, blocks.clone());
            assert!(is_overtaken_by(&[write(1, 1, 2..4)], late()));
            assert!(is_overtaken_by(&[write(1, 1, 2..4000)], late()));
            assert!(is_overtaken_by(&[write(0, 8, 2..4), write(0, 6, 2..4)], late()));
            assert!(is_overtaken_by(&[write(1, 1, 2..4), write(0, 6, 2..4)], late()));
            assert!(!is_overtaken_by(&[write(0, 6, 2..4), write(0, 7, 2..4)], late()));
            assert!(!is_overtaken_by(&[write(1, 1, 0..1), write(1, 2, 1000..1001)], late()));
        }
    }

    #[test]
    fn a_block_is_kept_for_its_last_write_although_the_log_has_not_grown() {
        let mut recent = RecentWrites::new(Instant(0), Index(0));
        [1, 9].into_iter().for_each(|at| recent.note(&write(1, at, 0..1), Instant(at), Index(0)));
        recent.forget_old(Instant(1) + REQUEST_LIFE);
        assert!(recent.has_overtaken(&write(0, 7, 0..1), Mark::Time(Instant(5))));
    }

    #[test]
    fn what_has_been_forgotten_may_have_overtaken_any_write() {
        let flood = Vec::from_iter((0..=BLOCKS_MAX as u64).map(|it| write(1, it, it + 9..it + 10)));
        assert!(!is_overtaken_by(&flood[1..], write(0, 7, 0..1)));
        assert!(is_overtaken_by(&flood, write(0, 7, 0..1)));
    }

    #[test]
    fn an_idle_view_keeps_no_memory() {
        let mut recent = RecentWrites::new(Instant(0), Index(0));
        recent.note(&write(0, 1, 0..64), Instant(1), Index(1));
        assert!(recent.has_overtaken(&write(1, 1, 0..1), Mark::Time(Instant(1))));
        recent.note(&write(0, 2, 0..64), Instant(1), Index(2));
        let due = recent.forget_old(Instant(2)).unwrap();
        assert_eq!(recent.forget_old(due), None);
        let RecentWrites { volumes, blocks, unindexed, .. } = recent;
        assert_eq!(volumes.capacity() + blocks.capacity() + unindexed.capacity(), 0);
    }

    #[test]
    fn a_lone_writer_needs_no_index_and_a_second_still_finds_its_blocks() {
        let (mut recent, mark) = (RecentWrites::new(Instant(0), Index(0)), Mark::Time(Instant(1)));
        for id in 0..100 {
            assert!(!recent.has_overtaken(&write(0, id, id..id + 2), mark));
            recent.note(&write(0, id, id..id + 2), Instant(2), Index(id));
        }
        assert_eq!(recent.blocks.len(), 0);
        assert!(!recent.has_overtaken(&write(1, 0, 101..102), mark));
        assert!(recent.has_overtaken(&write(1, 0, 0..1), mark));
    }
}
