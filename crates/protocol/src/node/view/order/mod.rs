//! Orders writes that overlap, so that one which has failed never lands on a later one.
//!
//! A write may be ordered after any that was issued before it had ended, and only its gateway knows
//! whether it has failed. A write's **entry member** is the one that took it from its gateway.
//!
//! - Overlapping writes leave a member in the order in which it admitted them. Others pass them.
//! - The entry member asks a write's gateway if a later write may have come first (`recent_writes`).
//!   It forwards the write with a mark: the end of its log at the admission.
//! - At the sequencer, the write's **rivals** overlap it, have another entry member, and are waiting or
//!   logged above its mark. If it has any, the sequencer asks its gateway, across the link. It also asks
//!   about the newest rival of each sector that has entered at the sequencer, which takes no such trip.
//! - The first answers that suffice decide. A yes for the write puts it on top. A yes for each of its
//!   [covers](crate::log::Place::Beneath) puts it beneath those (`numbered`).
//!   That reverses the log's order, so a cover gets a yes only if its host is seen after the question.
//! - A write is refused if its gateway says no, or holds another write up for too long.
//!
//! No clock decides anything but when to give up. See `journal/contended-writes.md`.

#[cfg(test)]
mod model;
mod numbered;
mod recent_writes;

use std::collections::VecDeque;
use std::time::Duration;

use self::numbered::Numbered;
pub(super) use self::recent_writes::Mark;
use self::recent_writes::RecentWrites;
use crate::log::{COVERS_MAX, Place, Write};
use crate::mutants::{self, Mutant};
use crate::node::shared::Sender;
use crate::types::extent_set::ExtentSet;
use crate::types::ids::{NodeId, VolumeId};
use crate::types::position::Index;
use crate::types::time::Instant;
use crate::util::tables::SmallVec;
use crate::wire::message::{Refusal, Setbacks, Ticket};

/// How long a write may hold another up while its gateway is silent. Each refusal doubles that for it.
pub(super) const PATIENCE: Duration = Duration::from_millis(10);

/// After so many doublings a write expires first.
const DOUBLINGS_MAX: u8 = 8;

/// A write's entry member.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Entered {
    Here(Sender),
    At(NodeId),
}

/// What a member knows of a write that it admits.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    pub(super) entered: Entered,
    pub(super) mark: Mark,
    /// On this node's clock.
    pub(super) expires: Instant,
    pub(super) setbacks: Setbacks,
}

/// A write that waits for answers, or for others in front of it. `A` says who waits for its index.
pub(super) struct Waiting<A> {
    pub(super) author: A,
    pub(super) write: Write,
    pub(super) arrival: Arrival,
    /// The end of this member's log when it was admitted.
    pub(super) admitted_after: Index,
    ticket: Ticket,
    /// How many of those in front of it overlap it.
    blockers: usize,
    holds_up_since: Option<Instant>,
    patience: Duration,
    /// What its own gateway has said. One without a rival needs no answer.
    may_go_on_top: Option<bool>,
    /// The rivals whose gateways have said yes since it arrived.
    confirmed: SmallVec<Sender>,
}

/// What must be asked for a write that waits.
pub(super) struct Questions {
    pub(super) ticket: Ticket,
    /// Whether its own gateway is asked.
    pub(super) own: bool,
    pub(super) covers: SmallVec<Sender>,
}

/// One member's part in the order, for one view.
pub(super) struct Order<A> {
    recent: RecentWrites,
    /// Only the sequencer has it.
    numbered: Option<Numbered>,
    /// In the order of their admission.
    waiting: VecDeque<Waiting<A>>,
    last_ticket: Ticket,
}

fn overlap(one: &Write, other: &Write) -> bool {
    one.volume == other.volume && one.piece.extent().overlaps(other.piece.extent())
}

impl<A> Order<A> {
    /// For a view whose log has this `end`.
    pub(super) fn new(now: Instant, end: Index, is_sequencer: bool) -> Order<A> {
        Order {
            recent: RecentWrites::new(now, end),
            numbered: is_sequencer.then(|| Numbered::new(end)),
            waiting: VecDeque::new(),
            last_ticket: Ticket(0),
        }
    }

    #[inline]
    pub(super) fn prefetch_queues(&self) {
        self.recent.prefetch();
        self.numbered.iter().for_each(Numbered::prefetch);
    }

    #[inline]
    pub(super) fn prefetch_writers(&self, volume: VolumeId) {
        self.recent.prefetch_writers(volume);
    }

    pub(super) fn waiting(&self) -> usize {
        self.waiting.len()
    }

    /// Admits a write if it may be numbered or forwarded at once. If not, the caller must [hold](Order::hold) it.
    pub(super) fn lets_pass(
        &mut self,
        now: Instant,
        end: Index,
        write: &Write,
        mark: Mark,
    ) -> bool {
        let is_clear = !self.recent.has_overtaken(write, mark)
            && !self.waiting.iter().any(|it| overlap(&it.write, write));
        if is_clear && self.numbered.is_none() {
            self.note_admitted(now, end, write);
        }
        is_clear
    }

    fn note_admitted(&mut self, now: Instant, end: Index, write: &Write) {
        if !mutants::active(Mutant::NoteOnlyLoggedWrites) {
            self.recent.note(write, now, end);
        }
    }

    /// A question for its own gateway takes a `detour` through other members.
    pub(super) fn hold(
        &mut self,
        now: Instant,
        end: Index,
        author: A,
        write: Write,
        arrival: Arrival,
        detour: Duration,
    ) -> Questions {
        let (own, covers) = match arrival.mark {
            Mark::Time(_) => (self.recent.has_overtaken(&write, arrival.mark), SmallVec::new()),
            Mark::Index(mark) => self.find_rivals(&write, arrival, mark),
        };
        self.note_admitted(now, end, &write);
        let in_front = self.waiting.iter_mut().filter(|it| overlap(&it.write, &write));
        let blockers = in_front.map(|it| it.holds_up_since.get_or_insert(now)).count();
        self.last_ticket.0 += 1;
        self.waiting.push_back(Waiting {
            author,
            write,
            arrival,
            admitted_after: end,
            ticket: self.last_ticket,
            blockers,
            holds_up_since: None,
            patience: (PATIENCE + detour) * (1 << arrival.setbacks.overtaken.min(DOUBLINGS_MAX)),
            may_go_on_top: (!own).then_some(true),
            confirmed: SmallVec::new(),
        });
        Questions { ticket: self.last_ticket, own, covers }
    }

    /// Whether a forwarded write may have a rival, and those that may become its covers.
    fn find_rivals(
        &self,
        write: &Write,
        arrival: Arrival,
        mark: Index,
    ) -> (bool, SmallVec<Sender>) {
        let mut covers = SmallVec::new();
        let Some(logged) = self.numbered.as_ref().and_then(|it| it.overlapping(write, mark)) else {
            return (true, covers);
        };
        let waiting = self.waiting.iter().rev().filter(|it| overlap(&it.write, write));
        let waiting = waiting.map(|it| (it.arrival.entered, it.write.piece.extent()));
        let all = waiting.chain(logged.map(|it| (it.entered, it.extent)));
        let (mut has_rival, mut unasked) = (false, ExtentSet::default());
        if !arrival.setbacks.is_whole {
            unasked.insert(write.volume, write.piece.extent());
        }
        for (entered, extent) in all.filter(|(entered, _)| *entered != arrival.entered) {
            has_rival = true;
            if let Entered::Here(sender) = entered
                && unasked.within(write.volume, extent).next().is_some()
            {
                unasked.remove(write.volume, extent);
                covers.push(sender);
            }
            if unasked.is_empty() || covers.len() == COVERS_MAX {
                break;
            }
        }
        (has_rival, covers)
    }

    fn find(&mut self, ticket: Ticket) -> Option<&mut Waiting<A>> {
        let at = self.waiting.binary_search_by_key(&ticket, |it| it.ticket).ok()?;
        self.waiting.get_mut(at)
    }

    /// Takes the answer of a write's own gateway, if it has come from the write's author.
    pub(super) fn hear_own(
        &mut self,
        ticket: Ticket,
        is_author: impl Fn(&A) -> bool,
        is_yes: bool,
    ) {
        if let Some(waiting) = self.find(ticket).filter(|it| is_author(&it.author)) {
            waiting.may_go_on_top.get_or_insert(is_yes);
        }
    }

    pub(super) fn confirm_cover(&mut self, ticket: Ticket, cover: Sender) {
        if let Some(waiting) = self.find(ticket).filter(|it| it.confirmed.len() < COVERS_MAX) {
            waiting.confirmed.push(cover);
        }
    }

    /// Takes out the next write, `from` that position on, that need wait no longer. Unless it is refused
    /// it has its place, and the caller must number or forward it before it asks for another.
    pub(super) fn release(
        &mut self,
        now: Instant,
        from: &mut usize,
    ) -> Option<(Waiting<A>, Result<(), Refusal>)> {
        let mut all = self.waiting.iter().enumerate().skip(*from);
        let (at, verdict) = all.find_map(|(at, it)| Some((at, self.judge(now, it)?)))?;
        let mut done = self.waiting.remove(at)?;
        for behind in self.waiting.range_mut(at..).filter(|it| overlap(&it.write, &done.write)) {
            behind.blockers -= 1;
        }
        *from = at;
        let verdict = verdict.map(|place| done.write.place = place);
        Some((done, verdict))
    }

    fn judge(&self, now: Instant, it: &Waiting<A>) -> Option<Result<Option<Box<Place>>, Refusal>> {
        let Arrival { entered, mark, expires, .. } = it.arrival;
        if has_expired(now, expires) {
            return Some(Err(Refusal::Expired));
        }
        let is_first = it.blockers == 0 || mutants::active(Mutant::PassWaitingWrites);
        if let (true, Mark::Index(mark), Some(numbered)) = (is_first, mark, &self.numbered)
            && let Some(place) = numbered.place(&it.write, entered, mark, &it.confirmed)
        {
            return Some(Ok(place));
        }
        let is_late = it.holds_up_since.is_some_and(|since| now.since(since) >= it.patience);
        match it.may_go_on_top {
            Some(true) => is_first.then_some(Ok(None)),
            Some(false) => Some(Err(Refusal::Overtaken)),
            None => is_late.then_some(Err(Refusal::Overtaken)),
        }
    }

    /// Takes in a write that this member appends. Only the sequencer need know which other member it has
    /// entered at.
    pub(super) fn note_logged(
        &mut self,
        now: Instant,
        index: Index,
        write: &Write,
        entered: Entered,
    ) {
        let is_noted = self.numbered.is_none() && matches!(entered, Entered::Here(_));
        if !is_noted || mutants::active(Mutant::NoteOnlyLoggedWrites) {
            self.recent.note(write, now, index);
        }
        self.numbered.iter_mut().for_each(|it| it.note(index, write, entered));
    }

    /// The part of [`forget_old`](Order::forget_old) that new writes do not see to.
    pub(super) fn forget_numbered(&mut self, now: Instant, committed: Index) {
        self.numbered.iter_mut().for_each(|it| it.forget_old(now, committed));
    }

    /// Forgets what no write is likely to ask about. Returns when it would have forgotten the rest.
    pub(super) fn forget_old(&mut self, now: Instant, committed: Index) -> Option<Instant> {
        self.forget_numbered(now, committed);
        let due = self.recent.forget_old(now);
        if due.is_none() {
            self.numbered.iter_mut().for_each(|it| it.forget_up_to(committed));
            self.waiting.shrink_to_fit();
        }
        due
    }

    pub(super) fn into_authors(self) -> impl Iterator<Item = A> {
        self.waiting.into_iter().map(|it| it.author)
    }
}

/// Whether a write has expired. Its gateway may then have reported an error, so the write must not
/// be ordered after a later one.
pub(super) fn has_expired(now: Instant, expires: Instant) -> bool {
    now >= expires && !mutants::active(Mutant::IgnoreExpiry)
}
