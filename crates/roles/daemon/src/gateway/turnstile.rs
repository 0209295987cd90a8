//! When a request may be read from its socket. Once it is read, it goes straight to the machine.
//!
//! A request waits if the [`Budget`] or its line's [`Ration`] has no room, or if it is a write and
//! its volume has **orphans**. Those are writes still in the machine whose connection has dropped,
//! or may have. The host will reconnect and write those blocks again, and an orphan must not land
//! on top of that.
//!
//! One that would use up the ration by itself also gives way to [`Seniority`].
//!
//! One that has waited for longer than its line's [`Patience`] fails instead.

use std::cell::{Cell, LazyCell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Instant;

use tokio::sync::oneshot;
use twinsite_nbd::Need;
use twinsite_protocol::gateway::VolumeAddress;
use twinsite_protocol::types::class::Class;
use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::types::ids::{GroupId, ShardIndex, VolumeId};

use super::budget::Budget;
use super::patience::Patience;
use super::ration::{Ration, Stamp};
use super::seniority::Seniority;

#[derive(Default)]
pub(super) struct Turnstile {
    books: Rc<RefCell<Books>>,
    /// By when each came to the front of its connection. A connection has one request here at most, so connections take turns.
    waiting: RefCell<Vec<Waiter>>,
}

struct Waiter {
    claim: Claim,
    in_front: Instant,
    grant: oneshot::Sender<Permit>,
}

#[derive(Default)]
struct Books {
    budget: Budget,
    lines: HashMap<Line, Page>,
    waking: bool,
    orphans: HashMap<VolumeId, usize>,
}

impl Books {
    fn is_barred(&self, claim: Claim) -> bool {
        claim.writes && self.orphans.contains_key(&claim.address.volume)
    }
}

/// What is known of one line.
#[derive(Default)]
struct Page {
    ration: Ration,
    patience: Patience,
    seniority: Seniority,
}

impl Page {
    fn has_room(&self, claim: Claim) -> bool {
        let outranked = || self.seniority.outranks(Instant::now(), claim.since);
        self.ration.has_room() && !(self.ration.is_filled_by(claim.bytes) && outranked())
    }
}

#[derive(Clone, Copy)]
struct Claim {
    address: VolumeAddress,
    bytes: u64,
    writes: bool,
    since: Instant,
}

/// Requests that go at one pace: those of a shard and a class that write, or those that do not.
type Line = (GroupId, ShardIndex, Class, bool);

impl Claim {
    fn new(address: VolumeAddress, Need { bytes, writes, since }: Need) -> Claim {
        // At least a block, so that a limit on bytes limits the number of requests too.
        Claim { address, bytes: bytes.max(BLOCK), writes, since: since.into_std() }
    }

    fn line(self) -> Line {
        (self.address.group, self.address.shard, Class::of(self.bytes), self.writes)
    }
}

/// A request's part of the budget, which is given back when this is dropped.
pub(super) struct Permit {
    books: Rc<RefCell<Books>>,
    claim: Claim,
    joined: Stamp,
    orphan: bool,
}

impl Turnstile {
    /// `last_turn` is when its connection last got a permit.
    pub(super) async fn pass(
        &self,
        address: VolumeAddress,
        need: Need,
        last_turn: &Cell<Option<Instant>>,
    ) -> Permit {
        let claim = Claim::new(address, need);
        let permit = match self.allows(claim) {
            true => self.issue(claim),
            false => {
                let in_front = last_turn.get().map_or(claim.since, |turn| turn.max(claim.since));
                self.queue(claim, in_front)
                    .await
                    .expect("a waiter is dropped only once it has left")
            }
        };
        last_turn.set(Some(permit.joined.at));
        permit
    }

    fn queue(&self, claim: Claim, in_front: Instant) -> oneshot::Receiver<Permit> {
        let ((grant, granted), mut waiting) = (oneshot::channel(), self.waiting.borrow_mut());
        let place = waiting.partition_point(|other| other.in_front <= in_front);
        waiting.insert(place, Waiter { claim, in_front, grant });
        granted
    }

    pub(super) fn is_overdue(&self, address: VolumeAddress, need: Need) -> bool {
        let (books, claim) = (self.books.borrow(), Claim::new(address, need));
        let patience = books.lines.get(&claim.line()).map(|page| page.patience);
        patience.unwrap_or_default().is_over(tokio::time::Instant::now().into_std(), claim.since)
    }

    /// A waking gateway has to read to the end of its sockets, to see which hosts have left. So
    /// no ration applies meanwhile.
    pub(super) fn set_waking(&self, waking: bool) {
        self.books.borrow_mut().waking = waking;
    }

    /// Lets through the waiting requests that can go now.
    pub(super) fn advance(&self) {
        let mut waiting = self.waiting.borrow_mut();
        // A permit for one that has left would come back at once, and overstate its line's pace.
        waiting.retain(|waiter| !waiter.grant.is_closed());
        self.note_ages(&waiting);
        let due = waiting.extract_if(.., |waiter| self.allows(waiter.claim));
        due.for_each(|Waiter { claim, grant, .. }| drop(grant.send(self.issue(claim))));
    }

    /// One that waits for an orphan is no reason to hold another volume's requests back.
    fn note_ages(&self, waiting: &[Waiter]) {
        let (books, now) = (&mut *self.books.borrow_mut(), LazyCell::new(Instant::now));
        for Waiter { claim, .. } in waiting {
            if !books.is_barred(*claim) {
                books.lines.entry(claim.line()).or_default().seniority.see(*now, claim.since);
            }
        }
    }

    fn allows(&self, claim @ Claim { address, bytes, .. }: Claim) -> bool {
        let books = self.books.borrow();
        !books.is_barred(claim)
            && books.budget.has_room(address.group, bytes)
            && (books.waking || books.lines.get(&claim.line()).is_none_or(|it| it.has_room(claim)))
    }

    fn issue(&self, claim: Claim) -> Permit {
        let mut books = self.books.borrow_mut();
        books.budget.take(claim.address.group, claim.bytes);
        let page = books.lines.entry(claim.line()).or_default();
        let joined = page.ration.take(Instant::now(), claim.bytes);
        page.seniority.see(joined.at, claim.since);
        Permit { books: self.books.clone(), claim, joined, orphan: false }
    }
}

impl Permit {
    pub(super) fn volume(&self) -> VolumeId {
        self.claim.address.volume
    }

    /// Makes the request an orphan. If it writes, its volume's other writes now wait.
    pub(super) fn disown(&mut self) {
        if self.claim.writes && !std::mem::replace(&mut self.orphan, true) {
            *self.books.borrow_mut().orphans.entry(self.claim.address.volume).or_default() += 1;
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let (mut books, address) = (self.books.borrow_mut(), self.claim.address);
        books.budget.release(address.group, self.claim.bytes);
        let Page { ration, patience, .. } =
            books.lines.get_mut(&self.claim.line()).expect("a line is kept");
        let now = Instant::now();
        ration.release(now, self.claim.bytes, self.joined);
        patience.learn(now, self.claim.since, self.joined.at);
        if self.orphan {
            match books.orphans.remove(&address.volume).expect("every orphan is counted") {
                1 => {}
                count => _ = books.orphans.insert(address.volume, count - 1),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;
    use std::task::{Context, Poll, Waker};
    use std::time::Duration;

    use super::*;

    /// Bytes, and whether it writes.
    type Kind = (u64, bool);

    const WRITE: Kind = (BLOCK, true);
    const READ: Kind = (BLOCK, false);
    const PART: Kind = (128 << 10, false);
    const LARGE: Kind = (32 << 20, false);

    struct Asker<'a>(Pin<Box<dyn Future<Output = Permit> + 'a>>);

    impl Asker<'_> {
        fn permit(&mut self) -> Option<Permit> {
            match self.0.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(permit) => Some(permit),
                Poll::Pending => None,
            }
        }
    }

    /// Volume 23 is in group 2.
    fn ask(turnstile: &Turnstile, volume: u64, kind: Kind) -> Asker<'_> {
        ask_aged(turnstile, volume, kind, 0, None)
    }

    fn ask_aged(
        turnstile: &Turnstile,
        volume: u64,
        (bytes, writes): Kind,
        seconds: u64,
        last_turn: Option<Instant>,
    ) -> Asker<'_> {
        let since = tokio::time::Instant::now() - Duration::from_secs(seconds);
        let (group, volume) = (GroupId(volume / 10), VolumeId(volume));
        let address = VolumeAddress { group, shard: ShardIndex(0), volume };
        let (need, last_turn) = (Need { bytes, writes, since }, Cell::new(last_turn));
        Asker(Box::pin(async move { turnstile.pass(address, need, &last_turn).await }))
    }

    /// Both find the line full. Says which of them goes once there is room for one.
    fn first_to_go(askers: [(Kind, u64, Option<Instant>); 2]) -> usize {
        let turnstile = Turnstile::default();
        let mut full = Vec::from_iter(std::iter::from_fn(|| ask(&turnstile, 10, PART).permit()));
        let mut askers = askers.map(|(kind, age, turn)| ask_aged(&turnstile, 10, kind, age, turn));
        assert!(askers.iter_mut().all(|asker| asker.permit().is_none()));
        // A fresh ration, with room for one.
        let mut ration = Ration::default();
        ration.take(Instant::now(), PART.0);
        turnstile.books.borrow_mut().lines.get_mut(&full[0].claim.line()).unwrap().ration = ration;
        full.drain(..).for_each(std::mem::forget);
        turnstile.advance();
        askers.iter_mut().position(|asker| asker.permit().is_some()).unwrap()
    }

    #[test]
    fn a_host_with_a_long_queue_has_its_turn_like_any_other() {
        let (light, heavy) = ((PART, 1, None), (PART, 5, Some(Instant::now())));
        assert_eq!(first_to_go([heavy, light]), 1);
    }

    #[test]
    fn a_request_that_was_held_up_elsewhere_keeps_its_place() {
        assert_eq!(first_to_go([(PART, 0, None), (PART, 3, None)]), 1);
    }

    #[test]
    fn a_request_that_would_shut_the_line_does_not_pass_a_much_older_one() {
        assert_eq!(first_to_go([(LARGE, 1, None), (PART, 5, Some(Instant::now()))]), 1);
    }

    #[test]
    fn writes_wait_until_every_orphan_of_their_volume_is_answered() {
        let turnstile = Turnstile::default();
        let mut orphans =
            [WRITE, WRITE, READ].map(|need| ask(&turnstile, 10, need).permit().unwrap());
        orphans.iter_mut().for_each(Permit::disown);
        assert!(ask(&turnstile, 10, READ).permit().is_some());
        assert!(ask(&turnstile, 11, WRITE).permit().is_some());

        let ([first, second, _read], mut rewrite) = (orphans, ask(&turnstile, 10, WRITE));
        for orphan in [first, second] {
            assert!(rewrite.permit().is_none());
            drop(orphan);
            turnstile.advance();
        }
        assert!(rewrite.permit().is_some());
    }

    #[test]
    fn writes_that_have_used_up_their_ration_do_not_hold_up_reads() {
        let (turnstile, write) = (Turnstile::default(), (1 << 20, true));
        let _held = ask(&turnstile, 10, write).permit().unwrap();
        assert!(ask(&turnstile, 11, write).permit().is_none());
        assert!(ask(&turnstile, 11, (1 << 20, false)).permit().is_some());
    }

    #[test]
    fn a_stalled_group_delays_only_itself_and_its_waiters_go_in_order() {
        let turnstile = Turnstile::default();
        // Its ration is then no limit.
        drop(ask(&turnstile, 10, (1 << 40, false)).permit().unwrap());
        let [first, _second] = [10, 10].map(|v| ask(&turnstile, v, LARGE).permit().unwrap());
        let mut waiters = [10, 10, 11].map(|volume| ask(&turnstile, volume, LARGE));
        assert!(waiters.iter_mut().all(|waiter| waiter.permit().is_none()));
        assert!(ask(&turnstile, 20, LARGE).permit().is_some());

        let [leaver, mut next, mut last] = waiters;
        drop((leaver, first));
        turnstile.advance();
        assert!(last.permit().is_none());
        assert!(next.permit().is_some());
        turnstile.advance();
        assert!(last.permit().is_some());
    }
}
