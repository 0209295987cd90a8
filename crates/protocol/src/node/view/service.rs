//! Serving gateways' requests within a view.
//!
//! A write waits until the replica holds its leases and the windows have room. It is then
//! **admitted**: sent to the log, and answered when it commits.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::checks::Held;
use super::fair_queue::FairQueue;
use super::order::{Arrival, Entered, Mark, has_expired};
use super::reads::Wanted;
use super::writes::Author;
use super::{OpenView, ViewQuery};
use crate::connections::queueing::Queueing;
use crate::log::Entry;
use crate::log::history::Verdict;
use crate::mutants::{self, Mutant};
use crate::node::replica::{Purpose, is_of_held_host};
use crate::node::shared::{Caller, Cx, Sender};
use crate::types::class::{BULK_PART, Class};
use crate::types::config::LogPoint;
use crate::types::extent::Extent;
use crate::types::ids::{NodeId, Peer, VolumeId};
use crate::types::outcome::{Failure, Outcome};
use crate::types::position::{Index, View};
use crate::types::scrub::Rescrub;
use crate::types::store::Query;
use crate::types::time::{Instant, TICK};
use crate::types::validate::Validate;
use crate::util::prefetch::{prefetch_front, rewind};
use crate::wire::message::{Reply, Request, Setbacks};

/// The most bytes that one replica may have admitted and not yet committed, for small and for bulk
/// writes. It bounds the log tail that a view change must carry.
const SHARD_WINDOW: [u64; 2] = [4 << 20, 6 << 20];

/// The same for a lone member, whose tail no other adds to, and whose writes wait for a distant recorder.
const LONE_SHARD_WINDOW: [u64; 2] = [16 << 20, 6 << 20];

/// Once so many of a node's bytes wait for recorders, a survivor admits one write at a time to each shard.
const UNRECORDED_MAX: u64 = 64 << 20;

/// The most requests that may wait at a replica. The gateways' windows keep the number far lower.
const QUEUE_MAX: usize = 1 << 16;

/// This long after a write has expired or a read has got its barrier, its gateway no longer waits for
/// it. The queues are searched for such requests at the same interval.
pub(super) const GIVEN_UP_AFTER: Duration = Duration::from_secs(10);

/// A write that has been admitted, and counts against the windows until it is answered.
pub(super) struct Admitted {
    caller: Caller,
    volume: VolumeId,
    cost: u64,
    class: Class,
    /// When it left this member's order. The windows time only the disks and the link.
    pub(super) at: Instant,
    /// When it became durable at every member. From then on it waits only for a recorder.
    durable_at: Option<Instant>,
    /// Set when its entry is applied.
    verdict: Verdict,
}

/// A gateway's entry that waits to be admitted.
struct QueuedWrite {
    caller: Caller,
    volume: VolumeId,
    entry: Entry,
    expires: Instant,
    /// Only a write has these two.
    mark: Instant,
    setbacks: Setbacks,
    /// Whether a lease check has passed since it arrived.
    is_checked: bool,
    /// For a trim, what the store has said.
    needs_room: Option<bool>,
}

impl QueuedWrite {
    /// Its extent, if it is a trim of which only the store can say whether it needs room. The rest of
    /// a partly trimmed block is written anew, and the old block is not freed while an image shares it.
    fn doubtful_trim(&self, cx: &Cx) -> Option<Extent> {
        let Entry::Write(write) = &self.entry else { return None };
        let extent = write.piece.extent();
        let is_doubtful = self.needs_room.is_none()
            && write.piece.payload() == 0
            && extent != Extent::of_blocks(extent.blocks())
            && cx.durable.log.snapshots().version() != Index(0);
        is_doubtful.then_some(extent)
    }
}

impl Admitted {
    pub(super) fn sender(&self) -> Sender {
        self.caller.sender()
    }

    /// Releases the write's share of the node's window, and tells the gateway to resend it.
    pub(super) fn cancel(self, cx: &mut Cx, reply: Reply) {
        match self.class {
            Class::Small => cx.shared.writes.small.cancel(self.cost),
            Class::Bulk => cx.shared.writes.bulk.cancel(self.cost),
        }
        cx.reply(self.caller, reply);
    }
}

/// The writes that wait at one replica. Arrays are indexed by [`Class`].
#[derive(Default)]
#[repr(C)]
pub(super) struct Service {
    /// When the queues were last searched for requests that have been given up.
    searched_at: Instant,
    /// The bytes of the admitted writes that are not yet answered.
    uncommitted: [u64; 2],
    /// The admitted writes that have an index, and wait for it to commit.
    numbered: VecDeque<(Index, Admitted)>,
    /// How many of those are durable at every member, and so no longer count against the node's windows.
    released: usize,
    /// The commit up to which they have been answered.
    answered: Option<Index>,
    /// The end of the tail that a survivor's view began with, and its bytes. They wait for a recorder too.
    inherited: Option<(Index, u64)>,
    /// The trims about which the store has been asked, by their tickets.
    examined: BTreeMap<u64, QueuedWrite>,
    new_writes: [FairQueue<QueuedWrite>; 2],
    last_ticket: u64,
    /// How long bulk has lately queued on its way to the members, and their acknowledgements on the way back.
    queueing: Queueing,
}

impl Service {
    /// A small write needs no more than this, which ends with the length of the queue of bulk.
    pub(super) const HOT_LEN: usize = std::mem::offset_of!(Service, new_writes)
        + size_of::<FairQueue<QueuedWrite>>()
        + size_of::<usize>();

    #[inline]
    pub(super) fn prefetch_queue(&self) {
        prefetch_front(&self.numbered);
    }

    pub(super) fn new(cx: &mut Cx) -> Service {
        let inherited = cx.durable.at_risk.is_exposed().then(|| {
            let tail = cx.durable.log.unapplied();
            let bytes = tail.map(|(_, entry)| crate::window::cost(entry.payload())).sum();
            (cx.durable.log.end().index, bytes)
        });
        cx.shared.writes.unrecorded += inherited.map_or(0, |(_, bytes)| bytes);
        Service { inherited, ..Service::default() }
    }

    pub(super) fn await_commit(&mut self, now: Instant, index: Index, mut admitted: Admitted) {
        admitted.caller.times.peer_micros = admitted.caller.next_stage(now);
        self.numbered.push_back((index, admitted));
    }

    /// Times the writes `after` an index and up to `durable`, which have just become durable here.
    pub(super) fn note_synced(&mut self, now: Instant, after: Option<Index>, durable: Index) {
        let newest = self.numbered.iter_mut().rev().take_while(|(index, _)| Some(*index) > after);
        for (_, it) in newest.filter(|(index, _)| *index <= durable) {
            it.caller.times.journal_micros = it.caller.next_stage(now);
        }
    }

    pub(super) fn note_verdicts(&mut self, verdicts: &[(Index, Verdict)]) {
        for (index, verdict) in verdicts {
            if let Ok(at) = self.numbered.binary_search_by_key(index, |(index, _)| *index)
                && (verdict.is_ok() || !mutants::active(Mutant::AcknowledgeRefused))
            {
                self.numbered[at].1.verdict = *verdict;
            }
        }
    }

    pub(super) fn reject(&mut self, cx: &mut Cx, admitted: Admitted, reply: Reply) {
        self.uncommitted[admitted.class] -= admitted.cost;
        admitted.cancel(cx, reply);
    }

    pub(super) fn close(self, cx: &mut Cx) {
        cx.shared.writes.unrecorded -= self.inherited.map_or(0, |(_, bytes)| bytes);
        for (at, (_, admitted)) in self.numbered.into_iter().enumerate() {
            match at < self.released {
                true => {
                    cx.shared.writes.unrecorded -= admitted.cost;
                    cx.reply(admitted.caller, Reply::Retry)
                }
                false => admitted.cancel(cx, Reply::Retry),
            }
        }
        for QueuedWrite { caller, .. } in self
            .new_writes
            .into_iter()
            .flat_map(FairQueue::into_items)
            .chain(self.examined.into_values())
        {
            cx.reply(caller, Reply::Retry);
        }
    }

    #[cold]
    fn examine_trim(&mut self, cx: &mut Cx, trim: QueuedWrite, extent: Extent, view: View) {
        self.last_ticket += 1;
        let query = Query::SplitsShared { volume: trim.volume, extent };
        cx.query(query, Purpose::View(view, ViewQuery::Trim(self.last_ticket)));
        self.examined.insert(self.last_ticket, trim);
    }

    pub(super) fn requeue_trim(&mut self, ticket: u64, needs_room: bool) {
        let trim = self.examined.remove(&ticket).expect("the store answers once");
        self.new_writes[Class::of(0)]
            .push(trim.volume, QueuedWrite { needs_room: Some(needs_room), ..trim });
    }

    /// Pops the next volume's first unexpired write. Expired writes are answered with `Retry`, and
    /// do not use up the volume's turn.
    #[inline(always)]
    fn next_unexpired_write(&mut self, cx: &mut Cx, class: Class) -> Option<QueuedWrite> {
        let queue = &mut self.new_writes[class];
        let mut next = queue.pop()?;
        while has_expired(cx.now, next.expires) {
            cx.reply(next.caller, Reply::Retry);
            next = queue.pop_again()?;
        }
        Some(next)
    }

    pub(super) fn note_queueing(&mut self, cx: &Cx, members: &[NodeId]) {
        if self.uncommitted[Class::Bulk] > 0 {
            self.queueing = cx.shared.connections.queueing(members.iter().copied().map(Peer::Node));
        }
    }

    /// Gives the node's windows back what the writes up to `durable` took. The windows are for the disk
    /// and the link, so a survivor's wait for its recorder must neither fill nor shrink them.
    #[inline]
    pub(super) fn release(&mut self, cx: &mut Cx, durable: Index, others: &[NodeId]) {
        if self.numbered.get(self.released).is_some_and(|it| it.0 <= durable) {
            self.release_some(cx, durable, others);
        }
    }

    fn release_some(&mut self, cx: &mut Cx, durable: Index, others: &[NodeId]) {
        let is_local = cx.durable.at_risk.is_exposed();
        while let Some((_, done)) =
            self.numbered.get_mut(self.released).filter(|it| it.0 <= durable)
        {
            self.released += 1;
            done.durable_at = Some(cx.now);
            cx.shared.writes.unrecorded += done.cost;
            match done.class {
                Class::Small => {
                    let to = |node: &NodeId| cx.shared.connections.round_trip(Peer::Node(*node));
                    let round_trip = || others.iter().filter_map(to).max().unwrap_or_default();
                    cx.shared.writes.complete_small(done.cost, cx.now.since(done.at), round_trip);
                    if !is_local {
                        cx.shared.writes.bulk.observe(cx.now.since(done.at));
                    }
                }
                Class::Bulk if is_local => cx.shared.writes.bulk.complete_local(cx.now, done.cost),
                Class::Bulk => {
                    cx.shared.writes.bulk.complete(cx.now, done.cost, done.at, self.queueing)
                }
            }
        }
    }

    fn acknowledge(&mut self, cx: &mut Cx, others: &[NodeId]) {
        let committed = cx.durable.log.committed().index;
        if let Some((_, bytes)) = self.inherited.take_if(|(end, _)| *end <= committed) {
            cx.shared.writes.unrecorded -= bytes;
        }
        self.release(cx, committed, others);
        while let Some((index, mut done)) =
            self.numbered.pop_front_if(|(index, _)| *index <= committed)
        {
            self.released -= 1;
            let waited = done.caller.next_stage(cx.now);
            done.caller.times.peer_micros = done.caller.times.peer_micros.saturating_add(waited);
            done.caller.times.peer_wait +=
                cx.now.since(done.durable_at.expect("it has been released"));
            cx.shared.writes.unrecorded -= done.cost;
            self.uncommitted[done.class] -= done.cost;
            let reply = match done.verdict {
                _ if cx.durable.log.is_deleted(done.volume) => Reply::Failed(Failure::OutOfRange),
                Err(failure) => Reply::Failed(failure),
                Ok(Some(description)) => Reply::Done(Outcome::Described(description)),
                Ok(None) => Reply::Committed(LogPoint { timeline: cx.durable.timeline, index }),
            };
            cx.reply(done.caller, reply);
        }
        rewind(&mut self.numbered);
    }
}

impl OpenView {
    /// Queues a gateway's request, or rejects it if it is malformed or the queues are full. It `is_checked`
    /// if the leases are known to have held since it was sent.
    pub(in crate::node) fn accept(
        &mut self,
        cx: &mut Cx,
        mut caller: Caller,
        request: Request,
        is_checked: bool,
    ) {
        caller.next_stage(cx.now);
        self.drop_given_up(cx);
        let writes: usize = self.service.new_writes.iter().map(FairQueue::len).sum();
        if self.checks.len() + writes + self.service.examined.len() + self.reads.len() >= QUEUE_MAX
        {
            return cx.reply(caller, Reply::Retry);
        }
        let needs_check = match &request {
            // Its refusal is not logged, so it is a read of the volume's size.
            Request::Write { write, .. }
                if !cx.durable.log.will_hold(write.volume, write.piece.extent()) =>
            {
                true
            }
            // A write cannot commit without its shard's members, but it can without the other shards'.
            Request::Write { .. } | Request::Change { .. } => {
                cx.durable.at_risk.is_exposed()
                    && cx.membership().is_some_and(|config| config.is_crossed())
                    && !mutants::active(Mutant::WriteCrossedOnLease)
            }
            // These go on while they are checked.
            Request::Read(..)
            | Request::LocalRead(..)
            | Request::DatedRead(..)
            | Request::Map(..)
            | Request::MapWritten(..)
            | Request::Describe(_)
            | Request::Flush(..)
            | Request::Reservations(..)
            | Request::Date(_) => false,
        };
        match needs_check {
            true => _ = self.checks.begin(cx, Held::Write(caller, request), 0),
            false => self.enqueue(cx, caller, request, is_checked),
        }
    }

    /// A gateway that gives a request up has room to send another, so its window does not bound the queues
    /// of a shard that commits nothing.
    #[inline]
    fn drop_given_up(&mut self, cx: &mut Cx) {
        if cx.now >= self.service.searched_at + GIVEN_UP_AFTER {
            self.search_for_given_up(cx);
        }
    }

    #[cold]
    fn search_for_given_up(&mut self, cx: &mut Cx) {
        let now = cx.now;
        self.service.searched_at = now;
        for queue in &mut self.service.new_writes {
            for write in queue.extract_if(|write| now.since(write.expires) >= GIVEN_UP_AFTER) {
                cx.reply(write.caller, Reply::Retry);
            }
        }
        self.reads.drop_given_up(cx);
    }

    #[inline]
    pub(super) fn enqueue(
        &mut self,
        cx: &mut Cx,
        caller: Caller,
        request: Request,
        is_checked: bool,
    ) {
        if matches!(&request, Request::Change { update, .. } if is_of_held_host(cx, &update.change))
        {
            return cx.reply(caller, Reply::Failed(Failure::SiteHeld));
        }
        let new_writes = &mut self.service.new_writes;
        let mut enqueue = |volume, entry: Entry, expires, mark, setbacks| {
            if entry.validate().is_err() {
                return cx.reply(caller, Reply::Failed(Failure::OutOfRange));
            }
            let class = Class::of(entry.payload());
            new_writes[class].push(
                volume,
                QueuedWrite {
                    caller,
                    volume,
                    entry,
                    expires,
                    mark,
                    setbacks,
                    is_checked,
                    needs_room: None,
                },
            );
        };
        match request {
            Request::Write { write, expires, mark, setbacks } => {
                enqueue(write.volume, Entry::Write(write), expires, mark, setbacks);
            }
            Request::Change { update, expires } => {
                enqueue(
                    update.volume,
                    Entry::Change(update),
                    expires,
                    Instant(0),
                    Setbacks::default(),
                );
            }
            Request::Read(volume, extent, token)
            | Request::LocalRead(volume, extent, token, _)
            | Request::DatedRead(volume, extent, token, _) => {
                self.accept_read(cx, caller, volume, Wanted::Data(extent, token), is_checked)
            }
            Request::Map(volume, extent, token) => {
                self.accept_read(cx, caller, volume, Wanted::Map(extent, token, None), is_checked)
            }
            Request::MapWritten(volume, extent, token, bitmaps) => {
                let wanted = Wanted::Map(extent, token, Some(bitmaps));
                self.accept_read(cx, caller, volume, wanted, is_checked)
            }
            // It returns no data and lets no write land, so the leases do without a check.
            Request::Flush(volume, token) => {
                self.accept_read(cx, caller, volume, Wanted::Flush(token), true)
            }
            Request::Reservations(volume, token) => {
                self.accept_read(cx, caller, volume, Wanted::Reservations(token), is_checked)
            }
            Request::Describe(volume) | Request::Date(volume) => {
                let follows_writes = matches!(request, Request::Date(_));
                self.accept_read(
                    cx,
                    caller,
                    volume,
                    Wanted::Description { follows_writes },
                    is_checked,
                )
            }
        }
    }

    pub(in crate::node) fn has_new_request(&self) -> bool {
        !self.service.new_writes.iter().all(FairQueue::is_empty) || self.reads.has_new()
    }

    /// Answers the writes that have committed, and starts the reads whose barriers have. New
    /// requests proceed only if `may_serve`, which requires the leases. It may be left out if nothing waits for those.
    #[inline]
    pub(in crate::node) fn serve(&mut self, cx: &mut Cx, may_serve: Option<bool>) {
        if self.holds_writes_in_order() {
            self.release_writes(cx);
        }
        let committed = cx.durable.log.committed().index;
        self.order.forget_numbered(cx.now, committed);
        if self.service.answered.replace(committed) != Some(committed) {
            self.service.acknowledge(cx, &self.others);
        }
        self.drop_given_up(cx);
        let service = &self.service;
        match may_serve {
            Some(true) => {
                if self.reads.has_new() {
                    self.reads.assign_barriers(cx);
                }
                for class in
                    Class::BOTH.into_iter().filter(|it| !service.new_writes[*it].is_empty())
                {
                    cx.shared.writes.waiting[class].push(cx.slot);
                }
            }
            Some(false) if self.established => self.await_leases(cx),
            Some(false) | None => {}
        }
        if self.reads.has_parked() {
            self.start_reads(cx);
        }
    }

    #[cold]
    fn await_leases(&self, cx: &mut Cx) {
        // A lease is renewed for all groups at once, without waking them, so this one must poll.
        let wanted = self.has_new_request()
            || cx.durable.log.rollbacks().prepared().is_some()
            || cx.durable.layout.snapshots.take.is_some();
        let has_changes_to_log = self.sequencer == cx.shared.id
            || !cx.durable.log.deleted_early().is_empty()
            || cx.durable.rescrub == Rescrub::Wanted;
        if wanted || !self.follows_layout && has_changes_to_log {
            cx.wake_at(cx.now + TICK);
        }
    }

    /// Forgets old writes, and has the replica woken to forget the rest.
    pub(in crate::node) fn forget_in_time(&mut self, cx: &mut Cx) {
        // Without the delay, all the busy groups would wake in the same tick.
        let delay = Duration::from_millis(cx.group.0 as u64 % 1000);
        let due = self.order.forget_old(cx.now, cx.durable.log.committed().index);
        due.into_iter().for_each(|due| cx.wake_at(due + delay));
    }

    pub(in crate::node) fn uncommitted(&self) -> u64 {
        self.service.uncommitted.iter().sum()
    }

    pub(in crate::node) fn has_no_small_write_in_flight(&self) -> bool {
        self.service.uncommitted[Class::Small] == 0
    }

    /// Whether a survivor must have a commit before it admits more. A recorder may give leases and yet
    /// save nothing, and the node's windows do not count what waits for it.
    fn awaits_recorder(&self, cx: &Cx) -> bool {
        cx.durable.at_risk.is_exposed()
            && cx.shared.writes.unrecorded >= UNRECORDED_MAX
            && self.uncommitted() > 0
    }

    /// Admits about [`BULK_PART`] bytes of writes of one class, and then lets other shards have a
    /// turn. With `refuse_data`, writes that need room fail for lack of space, after a lease check.
    pub(in crate::node) fn admit_writes(&mut self, cx: &mut Cx, class: Class, refuse_data: bool) {
        // Each view has windows of its own, so they bound the tail only if it starts empty.
        if cx.durable.log.unapplied().next().is_some_and(|(first, _)| first.view < self.id) {
            return;
        }
        if self.is_held() {
            return;
        }
        let mut admitted_bytes = 0;
        let window = if self.others.is_empty() { LONE_SHARD_WINDOW } else { SHARD_WINDOW };
        while self.service.uncommitted[class] < window[class]
            && !self.service.new_writes[class].is_empty()
            && !self.awaits_recorder(cx)
        {
            let room = match class {
                Class::Small => {
                    cx.shared.writes.small.has_room_for(self.has_no_small_write_in_flight())
                }
                Class::Bulk => cx.shared.writes.has_room_for_bulk(cx.now),
            };
            if admitted_bytes >= BULK_PART || !room {
                return cx.shared.writes.waiting[class].push(cx.slot);
            }
            let Some(next) = self.service.next_unexpired_write(cx, class) else { continue };
            if refuse_data && let Some(extent) = next.doubtful_trim(cx) {
                self.service.examine_trim(cx, next, extent, self.id);
                continue;
            }
            let QueuedWrite { caller, volume, entry, expires, mark, setbacks, is_checked, .. } =
                next;
            if let Entry::Write(write) = &entry
                && !cx.durable.log.will_hold(volume, write.piece.extent())
            {
                cx.reply(caller, Reply::Failed(Failure::OutOfRange));
            } else if refuse_data && next.needs_room.unwrap_or(entry.payload() > 0) {
                match entry {
                    // This refusal is not logged either, and the others may have gone on with room.
                    Entry::Write(write) if !is_checked => {
                        let request = Request::Write { write, expires, mark, setbacks };
                        self.checks.begin(cx, Held::Write(caller, request), 0);
                    }
                    _ => cx.reply(caller, Reply::Failed(Failure::NoSpace)),
                }
            } else if matches!(&entry, Entry::Write(write) if !write.piece.is_intact()) {
                // Every member would get this copy. From here on, bad memory spoils only some.
                cx.reply(caller, Reply::Retry);
            } else {
                let cost = crate::window::cost(entry.payload());
                admitted_bytes += cost;
                self.service.uncommitted[class] += cost;
                match class {
                    Class::Small => cx.shared.writes.small.take(cost),
                    Class::Bulk => {
                        cx.shared.writes.bulk.take(cx.now, cost);
                        self.date_next_messages(cx);
                    }
                }
                let mut admitted = Admitted {
                    caller,
                    volume,
                    cost,
                    class,
                    at: cx.now,
                    durable_at: None,
                    verdict: Ok(None),
                };
                admitted.caller.times.queue_micros = admitted.caller.next_stage(cx.now);
                if !cx.durable.at_risk.is_exposed() {
                    cx.shared.resync.note_live(entry.payload());
                }
                let (entered, mark) = (Entered::Here(caller.sender()), Mark::Time(mark));
                let arrival = Arrival { entered, mark, expires, setbacks };
                self.take(cx, Author::Gateway(admitted), entry, arrival);
            }
        }
    }
}
