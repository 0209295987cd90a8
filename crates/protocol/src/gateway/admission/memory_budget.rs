//! Limits the bytes of requests that the gateway holds in memory.
//!
//! Each group has a small share of its lane's reserve, so that its small requests proceed although
//! thousands of other groups are stalled. Beyond that share, a group borrows from a common pool, but only while it has
//! borrowed less than remains there (a dynamic threshold, as in a switch's shared buffer). One
//! stalled group therefore takes about half the pool, a second takes half of the rest, and so on. A
//! group's large and small requests are counted separately, so the large cannot block the small.
//!
//! The pool belongs to the process, and a group's borrowings on all its lanes count together. No lane may
//! take the last room from an older request on another. While there is room for both, neither waits: lanes that
//! took turns would go on doing so long after the pool had emptied. See `journal/a-convoy-at-the-pool.md`.

use std::sync::{Arc, Mutex, MutexGuard};

use crate::types::class::Class;
use crate::types::ids::{GroupId, Lane};
use crate::types::time::Instant;
use crate::util::tables::Map;

/// The size of the common pool in bytes. It keeps a 10 Gb/s link busy for 50 ms, and a 100 Mb/s
/// link can drain it before any request times out.
const POOL: u64 = 64 << 20;

/// What all groups of a lane may hold without borrowing. Each has [`OWN_SHARE`] of the first [`SHARED_OUT`]. The
/// rest is for a group's only request, which may take one part in [`RESERVE_PARTS`] of what remains.
const RESERVE: u64 = 40 << 20;
const SHARED_OUT: u64 = 100 * OWN_SHARE;
const OWN_SHARE: u64 = 256 << 10;
const RESERVE_PARTS: u64 = 512;

/// The most bytes that may be set aside. It is more than the pool lends at one time.
pub(super) const SET_ASIDE_MAX: u64 = 128 << 20;

/// How many of a lane's waiters, the oldest first, keep trying and are known to the other lanes.
pub(super) const FOREMOST_WAITERS: usize = 8;

type Borrower = (GroupId, Class);

/// The memory that a process's lanes share. Clones share it.
#[derive(Clone, Default)]
pub(in crate::gateway) struct Pool(Arc<Mutex<Loans>>);

#[derive(Default)]
struct Loans {
    lent: u64,
    borrowed: Map<Borrower, u64>,
    set_aside: u64,
    /// Who waits on each lane, and since when.
    waiting: Map<Lane, Vec<(Borrower, Instant)>>,
}

impl Pool {
    fn loans(&self) -> MutexGuard<'_, Loans> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Loans {
    /// Any room is enough for a request of any size, so that small requests cannot starve a large one.
    fn room(&self, borrower: &Borrower) -> u64 {
        POOL.saturating_sub(self.borrowed.get(borrower).unwrap_or(&0) + self.lent)
    }

    /// Whether the loan would use up the room of an older request on another lane.
    fn is_owed_elsewhere(&self, lane: Lane, who: Borrower, loan: u64, at_head: Instant) -> bool {
        let loses_room = |it| (1..=loan << u8::from(it == who)).contains(&self.room(&it));
        let mut others = self.waiting.iter().filter(|it| *it.0 != lane).flat_map(|it| it.1);
        others.any(|&(other, since)| since < at_head && loses_room(other))
    }
}

/// The bytes that each group and class holds on one lane.
#[derive(Default)]
pub(super) struct MemoryBudget {
    lane: Lane,
    pool: Pool,
    held: Map<Borrower, Held>,
    reserved: u64,
    /// Who has been refused since the other lanes were last told, and whether they were told of any.
    refused: Vec<(Borrower, Instant)>,
    is_waiting: bool,
}

#[derive(Default)]
struct Held {
    reserved: u64,
    borrowed: u64,
}

impl Held {
    fn is_empty(&self) -> bool {
        self.reserved + self.borrowed == 0
    }

    /// How many of a request's bytes the reserve has room for, if so much of it is `used`.
    fn room_for(&self, bytes: u64, used: u64) -> u64 {
        if used < SHARED_OUT {
            bytes.min(OWN_SHARE - self.reserved)
        } else if self.is_empty() && bytes * RESERVE_PARTS <= RESERVE - used {
            bytes
        } else {
            0
        }
    }
}

impl MemoryBudget {
    pub(super) fn new(lane: Lane, pool: Pool) -> MemoryBudget {
        MemoryBudget { lane, pool, ..MemoryBudget::default() }
    }

    /// Takes room, if there is any, for a request that has been its connection's next since `at_head`.
    pub(super) fn try_take(&mut self, group: GroupId, bytes: u64, at_head: Instant) -> bool {
        let (borrower, lane) = ((group, Class::of(bytes)), self.lane);
        let may_borrow = |it: &Loans, loan| {
            it.room(&borrower) > 0 && !it.is_owed_elsewhere(lane, borrower, loan, at_head)
        };
        let is_taken = self.take_if(borrower, bytes, may_borrow);
        self.refused.extend((!is_taken).then_some((borrower, at_head)));
        is_taken
    }

    fn take_if(
        &mut self,
        who: Borrower,
        bytes: u64,
        may_borrow: impl Fn(&Loans, u64) -> bool,
    ) -> bool {
        let held = self.held.entry(who).or_default();
        let loan = bytes - held.room_for(bytes, self.reserved);
        if loan > 0 {
            let mut loans = self.pool.loans();
            if !may_borrow(&loans, loan) {
                return false;
            }
            loans.lent += loan;
            *loans.borrowed.entry(who).or_default() += loan;
        }
        held.borrowed += loan;
        held.reserved += bytes - loan;
        self.reserved += bytes - loan;
        true
    }

    pub(super) fn release(&mut self, group: GroupId, bytes: u64) {
        let who = (group, Class::of(bytes));
        let held = self.held.get_mut(&who).expect("only what was taken is released");
        let loan = bytes.min(held.borrowed);
        held.borrowed -= loan;
        held.reserved -= bytes - loan;
        self.reserved -= bytes - loan;
        if held.is_empty() {
            self.held.swap_remove(&who);
        }
        if loan > 0 {
            let mut loans = self.pool.loans();
            loans.lent -= loan;
            loans.borrowed[&who] -= loan;
            if loans.borrowed[&who] == 0 {
                loans.borrowed.swap_remove(&who);
            }
        }
    }

    /// Tells the other lanes who waits here. The foremost must have tried since the last call.
    pub(super) fn post_waiters(&mut self) {
        if std::mem::replace(&mut self.is_waiting, !self.refused.is_empty()) || self.is_waiting {
            self.refused.sort_unstable_by_key(|&((group, _), since)| (since, group));
            self.refused.dedup();
            self.refused.truncate(FOREMOST_WAITERS);
            self.pool.loans().waiting.entry(self.lane).or_default().clone_from(&self.refused);
            self.refused.clear();
        }
    }

    /// Releases a request's room, unless too much is set aside already.
    pub(super) fn try_set_aside(&mut self, group: GroupId, bytes: u64) -> bool {
        let mut loans = self.pool.loans();
        if loans.set_aside + bytes > SET_ASIDE_MAX {
            return false;
        }
        loans.set_aside += bytes;
        drop(loans);
        self.release(group, bytes);
        true
    }

    pub(super) fn drop_set_aside(&mut self, bytes: u64) {
        self.pool.loans().set_aside -= bytes;
    }

    pub(super) fn take_back(&mut self, group: GroupId, bytes: u64) {
        self.drop_set_aside(bytes);
        self.take_if((group, Class::of(bytes)), bytes, |_, _| true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lanes(count: u8) -> Vec<MemoryBudget> {
        let pool = Pool::default();
        (0..count).map(|lane| MemoryBudget::new(Lane(lane), pool.clone())).collect()
    }

    /// The group takes all that it can on every lane.
    fn stall(lanes: &mut [MemoryBudget], group: GroupId, bytes: u64) {
        for lane in lanes {
            while lane.try_take(group, bytes, Instant(0)) {}
            lane.post_waiters();
        }
    }

    fn has_room(lane: &mut MemoryBudget, group: u128, bytes: u64) -> bool {
        let is_taken = lane.try_take(GroupId(group), bytes, Instant(1));
        is_taken.then(|| lane.release(GroupId(group), bytes)).is_some()
    }

    #[test]
    fn stalled_groups_are_bounded_and_leave_room_for_others() {
        for mut lanes in [lanes(1), lanes(8)] {
            for stalled in (1..100).map(GroupId) {
                stall(&mut lanes, stalled, 1 << 20);
                let held = lanes.iter().flat_map(|it| it.held.values());
                assert!(held.map(|it| it.borrowed).sum::<u64>() <= POOL + (1 << 20));
                assert!(has_room(
                    &mut lanes[0],
                    0,
                    if stalled.0 < 4 { 32 << 20 } else { OWN_SHARE }
                ));
            }
            let first = &lanes[0].held[&(GroupId(1), Class::Bulk)];
            assert_eq!(first.reserved + first.borrowed, POOL / 2 + (1 << 20));
        }
    }

    #[test]
    fn thousands_of_backlogs_have_one_bound_and_leave_room_for_a_small_request() {
        for sizes in [&[4096][..], &[OWN_SHARE], &[OWN_SHARE, 4096]] {
            let mut lanes = lanes(1);
            for stalled in 1..20_000 {
                sizes.iter().for_each(|bytes| stall(&mut lanes, GroupId(stalled), *bytes));
                assert!(stalled > 3000 || has_room(&mut lanes[0], 0, 4096));
            }
            let held = lanes[0].held.values().map(|it| it.reserved + it.borrowed);
            assert!(held.sum::<u64>() <= POOL + RESERVE + OWN_SHARE);
        }
    }

    #[test]
    fn one_stalled_group_leaves_room_whatever_the_size_of_its_requests() {
        for bytes in (1..=64).map(|halves| halves << 19) {
            for mut lanes in [lanes(1), lanes(8)] {
                stall(&mut lanes, GroupId(1), bytes);
                assert!(
                    lanes.iter_mut().all(|it| has_room(it, 2, 32 << 20) && has_room(it, 1, 4096))
                );
            }
        }
    }

    #[test]
    fn lanes_do_not_wait_for_each_other_once_the_pool_has_room_for_all() {
        let (mut lanes, group) = (lanes(2), GroupId(1));
        stall(&mut lanes, group, 4096);
        (0..1000).for_each(|_| lanes[0].release(group, 4096));
        let taken = (0..).take_while(|_| lanes[0].try_take(group, 4096, Instant(1))).count();
        assert_eq!(taken, 999);
        assert!(lanes[1].try_take(group, 4096, Instant(0)));
    }

    #[test]
    fn a_lane_cannot_keep_the_pool_from_an_older_request_on_another() {
        let (mut lanes, group, bytes) = (lanes(2), GroupId(1), 32 << 20);
        stall(&mut lanes, group, bytes);
        lanes[0].release(group, bytes);
        assert!(!has_room(&mut lanes[0], 1, bytes));
        assert!(lanes[1].try_take(group, bytes, Instant(0)));
        lanes[1].post_waiters();
        lanes[1].release(group, bytes);
        assert!(has_room(&mut lanes[0], 1, bytes));
    }
}
