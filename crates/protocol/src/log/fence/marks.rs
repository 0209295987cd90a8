//! Keeps a write that was held up on one of a host's paths from landing on what the host has written since.
//!
//! A gateway fixes a write's **mark**, a committed index, before it asks for the data. So the host still used
//! that path after the mark, and its retry and all its later writes lie above it. A write is **late** if another
//! path has written any of its sectors above its mark.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::mutants::{self, Mutant};
use crate::types::extent::Extent;
use crate::types::position::Index;
use crate::types::validate::{Validate, Validity, at_most, in_range};

/// How many of a host's last writes are listed at version 20. A write with more since its mark is taken for late.
const LISTED_MAX: usize = if cfg!(test) { 2 } else { 512 };

/// After every so many entries, a log forgets the writes that are older than that, but for each host's last few.
/// That bounds all its lists together, which a resync sends in one message.
pub(in crate::log) const LISTED_FOR: u64 = 8192;

/// From version 21 only that age limits a list, since thousands of small writes can overtake a large one.
const NUMBERED_MAX: usize = 2 * LISTED_FOR as usize;
const LISTED_MIN: usize = LISTED_MAX.div_ceil(128);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Use {
    pub(super) path: Index,
    pub(super) at: Index,
}

/// The last use of any path, and the last of any other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LastUses([Use; 2]);

impl LastUses {
    pub(super) fn note(&mut self, new: Use) {
        let [last, other] = self.0;
        self.0 = [new, if last.path == new.path { other } else { last }];
    }

    /// Whether a path other than this one has been used above `mark`.
    pub(super) fn overtake(&self, path: Index, mark: Index) -> bool {
        self.0.iter().any(|it| it.path != path && it.at > mark)
    }
}

/// One host's writes to one volume.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct PathWrites {
    /// The oldest comes first. It is empty while the host keeps to one path.
    listed: VecDeque<(Use, Extent)>,
    /// Those that are not listed count as writes of every sector.
    forgotten: LastUses,
    /// How many more writes are listed, unless another path is used meanwhile.
    to_list: usize,
}

impl PathWrites {
    /// A write that is late stays so. From then on the writes are listed, so that its retry need not be.
    pub(super) fn refuse(&mut self, path: Index, mark: Index, extent: Extent) -> bool {
        let mut since = self.listed.iter().rev().take_while(|(it, _)| it.at > mark);
        let is_late = since.any(|(it, theirs)| it.path != path && theirs.overlaps(extent))
            || self.forgotten.overtake(path, mark) && !mutants::active(Mutant::ForgetWithoutFloor);
        if is_late {
            self.to_list = LISTED_MAX;
        }
        is_late && !mutants::active(Mutant::IgnoreMark)
    }

    /// A write `is_numbered` if it has a serial, as all have from version 21.
    pub(super) fn note(&mut self, write: Use, extent: Extent, is_numbered: bool) {
        let last = self.listed.back().map_or(self.forgotten.0[0], |it| it.0);
        if last.path != write.path && last != Use::default() {
            self.to_list = LISTED_MAX;
        }
        if self.to_list == 0 {
            std::mem::take(&mut self.listed).into_iter().for_each(|it| self.forgotten.note(it.0));
            return self.forgotten.note(write);
        }
        if self.listed.len() >= if is_numbered { NUMBERED_MAX } else { LISTED_MAX } {
            self.listed.pop_front().into_iter().for_each(|it| self.forgotten.note(it.0));
        }
        self.to_list -= 1;
        self.listed.push_back((write, extent));
    }

    pub(super) fn forget_old(&mut self, now: Index) {
        while self.listed.len() > LISTED_MIN
            && let Some((old, _)) = self.listed.pop_front_if(|it| it.0.at.0 + LISTED_FOR < now.0)
        {
            self.forgotten.note(old);
        }
        self.listed.shrink_to(2 * self.listed.len());
    }
}

impl Validate for PathWrites {
    fn validate(&self) -> Validity {
        at_most(self.listed.len(), NUMBERED_MAX).and(at_most(self.to_list, LISTED_MAX))?;
        in_range(self.listed.iter().map(|it| it.1))
    }
}

#[test]
fn a_write_is_late_only_for_its_own_sectors_although_thousands_have_overtaken_it() {
    let (mut writes, block) =
        (PathWrites::default(), |nth: u64| Extent { offset: nth << 12, len: 4096 });
    for at in 1..5000 {
        writes.note(Use { path: Index(at % 2), at: Index(at) }, block(at), true);
    }
    writes.validate().unwrap();
    assert_eq!([0, 3].map(|it| writes.refuse(Index(0), Index(1), block(it))), [false, true]);
}
