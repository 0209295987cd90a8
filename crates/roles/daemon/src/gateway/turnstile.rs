//! When a request may be read from its socket. Once it is read, it goes straight to the machine.
//!
//! A request waits if the [`Budget`] or its line's [`Ration`] has no room, or if it is a write and
//! its volume has **orphans**. Those are writes still in the machine whose connection has dropped,
//! or may have. The host will reconnect and write those blocks again, and an orphan must not land
//! on top of that.
//!
//! One that has waited for longer than its line's [`Patience`] fails instead.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Instant;

use tokio::sync::oneshot;
use twinsite_nbd::Need;
use twinsite_protocol::class::Class;
use twinsite_protocol::extent::BLOCK;
use twinsite_protocol::gateway::VolumeAddress;
use twinsite_protocol::ids::{GroupId, ShardIndex, VolumeId};

use super::budget::Budget;
use super::patience::Patience;
use super::ration::{Ration, Stamp};

#[derive(Default)]
pub(super) struct Turnstile {
    books: Rc<RefCell<Books>>,
    /// Oldest first. A connection has one request here at most, so connections take turns.
    waiting: RefCell<Vec<(Claim, oneshot::Sender<Permit>)>>,
}

#[derive(Default)]
struct Books {
    budget: Budget,
    lines: HashMap<Line, (Ration, Patience)>,
    waking: bool,
    orphans: HashMap<VolumeId, usize>,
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
    pub(super) async fn pass(&self, address: VolumeAddress, need: Need) -> Permit {
        let claim = Claim::new(address, need);
        if self.allows(claim) {
            return self.issue(claim);
        }
        let (grant, granted) = oneshot::channel();
        self.waiting.borrow_mut().push((claim, grant));
        granted.await.expect("a waiter is dropped only once it has left")
    }

    pub(super) fn is_overdue(&self, address: VolumeAddress, need: Need) -> bool {
        let (books, claim) = (self.books.borrow(), Claim::new(address, need));
        let patience = books.lines.get(&claim.line()).map(|(_, patience)| *patience);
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
        waiting.retain(|(_, grant)| !grant.is_closed());
        let due = waiting.extract_if(.., |(claim, _)| self.allows(*claim));
        due.for_each(|(claim, grant)| drop(grant.send(self.issue(claim))));
    }

    fn allows(&self, claim @ Claim { address, bytes, writes, .. }: Claim) -> bool {
        let books = self.books.borrow();
        !(writes && books.orphans.contains_key(&address.volume))
            && books.budget.has_room(address.group, bytes)
            && (books.waking || books.lines.get(&claim.line()).is_none_or(|(it, _)| it.has_room()))
    }

    fn issue(&self, claim: Claim) -> Permit {
        let mut books = self.books.borrow_mut();
        books.budget.take(claim.address.group, claim.bytes);
        let (ration, _) = books.lines.entry(claim.line()).or_default();
        let joined = ration.take(Instant::now(), claim.bytes);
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
        let (ration, patience) = books.lines.get_mut(&self.claim.line()).expect("a line is kept");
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

    use super::*;

    /// Bytes, and whether it writes.
    type Kind = (u64, bool);

    const WRITE: Kind = (BLOCK, true);
    const READ: Kind = (BLOCK, false);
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
    fn ask(turnstile: &Turnstile, volume: u64, (bytes, writes): Kind) -> Asker<'_> {
        let need = Need { bytes, writes, since: tokio::time::Instant::now() };
        let (group, volume) = (GroupId(volume / 10), VolumeId(volume));
        Asker(Box::pin(turnstile.pass(VolumeAddress { group, shard: ShardIndex(0), volume }, need)))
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
