//! Serving gateways' requests within a view.
//!
//! A write waits until the replica holds its leases and the windows have room. It is then
//! **admitted**: sent to the log, and answered when it commits.
//!
//! A read waits for a [check](crate::connections) of the leases that began after it arrived, and so
//! does a write that is refused or whose group needs both sites. A read then gets a **barrier**, the index of the last uncommitted
//! entry that overlaps it, and is answered from the store once that entry has committed. Another
//! member may already have acknowledged that entry, so answering sooner could return stale data.

use std::collections::VecDeque;
use std::time::Duration;

use super::fair_queue::FairQueue;
use super::recent_writes::Mark;
use super::{OpenView, OutOfStep, ViewQuery, has_expired};
use crate::log::Entry;
use crate::log::history::Verdict;
use crate::mutants::{self, Mutant};
use crate::node::replica::{ClientQuery, Purpose};
use crate::node::shared::{Caller, Cx, Written};
use crate::types::class::{BULK_PART, Class};
use crate::types::config::LogPoint;
use crate::types::extent::{Extent, Piece};
use crate::types::fence::FencingToken;
use crate::types::ids::{NodeId, VolumeId};
use crate::types::outcome::{Failure, Outcome};
use crate::types::position::Index;
use crate::types::scrub::Rescrub;
use crate::types::store::{Answer, Query};
use crate::types::time::{Instant, TICK};
use crate::types::validate::{PART_MAX, Validate};
use crate::wire::heartbeat::LeaseCheck;
use crate::wire::message::{FetchId, Reply, Request};

/// The most bytes that one replica may have admitted and not yet committed, for small and for bulk
/// writes. It bounds the log tail that a view change must carry.
const SHARD_WINDOW: [u64; 2] = [4 << 20, 6 << 20];

/// Once so many of a node's bytes wait for recorders, a survivor admits one write at a time to each shard.
const UNRECORDED_MAX: u64 = 64 << 20;

/// The most requests that may wait at a replica. The gateways' windows keep the number far lower.
const QUEUE_MAX: usize = 1 << 16;

/// This long after a write has expired or a read has got its barrier, its gateway no longer waits for
/// it. The queues are searched for such requests at the same interval.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(10);

/// The most fetches that may wait at a replica. Each other member sends only a few at a time.
const FETCHES_MAX: usize = 64;

/// A write that has been admitted, and counts against the windows until it is answered.
pub(super) struct Admitted {
    caller: Caller,
    volume: VolumeId,
    cost: u64,
    class: Class,
    at: Instant,
    /// When it became durable at every member. From then on it waits only for a recorder.
    durable_at: Option<Instant>,
    /// Set when its entry is applied.
    verdict: Verdict,
    is_reservation: bool,
}

/// A gateway's entry that waits to be admitted.
struct QueuedWrite {
    caller: Caller,
    volume: VolumeId,
    entry: Entry,
    expires: Instant,
    mark: Option<Instant>,
    /// Whether a lease check has passed since it arrived.
    is_checked: bool,
}

impl Admitted {
    /// Releases the write's share of the node's window, and tells the gateway to resend it.
    pub(super) fn cancel(self, cx: &mut Cx, reply: Reply) {
        match self.class {
            Class::Small => cx.shared.writes.small.cancel(self.cost),
            Class::Bulk => cx.shared.writes.bulk.cancel(self.cost),
        }
        cx.reply(self.caller, reply);
    }
}

/// A read for a gateway, or a fetch for another member's repair.
enum Read {
    Data(Caller, VolumeId, Extent, FencingToken),
    Map(Caller, VolumeId, Extent, FencingToken),
    Describe { caller: Caller, volume: VolumeId, follows_writes: bool },
    Fetch(NodeId, FetchId, VolumeId, Vec<Extent>),
}

impl Read {
    fn caller(&self) -> Option<Caller> {
        match *self {
            Read::Data(caller, ..) | Read::Map(caller, ..) | Read::Describe { caller, .. } => {
                Some(caller)
            }
            Read::Fetch(..) => None,
        }
    }
}

/// The requests that wait at one replica. Arrays are indexed by [`Class`].
#[derive(Default)]
pub(super) struct Service {
    /// The requests that wait for a lease check, each with its time of arrival, the oldest first.
    unchecked: VecDeque<(LeaseCheck, Instant, Caller, Request)>,
    new_writes: [FairQueue<QueuedWrite>; 2],
    /// When the queues were last searched for requests that have been given up.
    searched_at: Instant,
    new_reads: Vec<Read>,
    /// The bytes of the admitted writes that are not yet answered.
    uncommitted: [u64; 2],
    /// The admitted writes that have an index, and wait for it to commit.
    numbered: VecDeque<(Index, Admitted)>,
    /// How many of those are durable at every member, and so no longer count against the node's windows.
    released: usize,
    /// The end of the tail that a survivor's view began with, and its bytes. They wait for a recorder too.
    inherited: Option<(Index, u64)>,
    /// Reads with their barriers, and when they got those. A barrier never moves, so later writes
    /// cannot starve a read.
    parked: Vec<(Index, Instant, Read)>,
    /// The other members' fetches that have not been answered.
    pub(super) fetches: usize,
}

impl Service {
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
        let first = self.numbered.partition_point(|(index, _)| Some(*index) <= after);
        for (_, it) in self.numbered.range_mut(first..).take_while(|(index, _)| *index <= durable) {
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

    pub(super) fn fetch(
        &mut self,
        cx: &Cx,
        from: NodeId,
        id: FetchId,
        volume: VolumeId,
        extents: Vec<Extent>,
    ) -> Result<(), OutOfStep> {
        if self.fetches == FETCHES_MAX {
            return Err(OutOfStep);
        }
        self.fetches += 1;
        let barrier = cx.durable.log.barrier(volume, &extents);
        self.parked.push((barrier, cx.now, Read::Fetch(from, id, volume, extents)));
        Ok(())
    }

    pub(super) fn close(self, cx: &mut Cx) {
        cx.shared.writes.unrecorded -= self.inherited.map_or(0, |(_, bytes)| bytes);
        self.unchecked.into_iter().for_each(|(_, _, caller, _)| cx.reply(caller, Reply::Retry));
        for (at, (_, admitted)) in self.numbered.into_iter().enumerate() {
            match at < self.released {
                true => {
                    cx.shared.writes.unrecorded -= admitted.cost;
                    cx.reply(admitted.caller, Reply::Retry)
                }
                false => admitted.cancel(cx, Reply::Retry),
            }
        }
        for QueuedWrite { caller, .. } in
            self.new_writes.into_iter().flat_map(FairQueue::into_items)
        {
            cx.reply(caller, Reply::Retry);
        }
        for read in self.new_reads.into_iter().chain(self.parked.into_iter().map(|(.., read)| read))
        {
            if let Some(caller) = read.caller() {
                cx.reply(caller, Reply::Retry);
            }
        }
    }

    /// Pops the next volume's first unexpired write. Expired writes are answered with `Retry`, and
    /// do not use up the volume's turn.
    fn next_unexpired_write(&mut self, cx: &mut Cx, class: Class) -> Option<QueuedWrite> {
        let queue = &mut self.new_writes[class];
        let mut next = queue.pop()?;
        while has_expired(cx, next.expires) {
            cx.reply(next.caller, Reply::Retry);
            next = queue.pop_again()?;
        }
        Some(next)
    }

    /// A gateway that gives a request up has room to send another, so its window does not bound the queues
    /// of a shard that commits nothing.
    fn drop_given_up(&mut self, cx: &mut Cx) {
        let now = cx.now;
        if now.since(self.searched_at) < GIVEN_UP_AFTER {
            return;
        }
        self.searched_at = now;
        for queue in &mut self.new_writes {
            for write in queue.extract_if(|write| now.since(write.expires) >= GIVEN_UP_AFTER) {
                cx.reply(write.caller, Reply::Retry);
            }
        }
        self.parked.retain(|(_, since, read)| {
            let given_up = read.caller().filter(|_| now.since(*since) >= GIVEN_UP_AFTER);
            given_up.inspect(|caller| cx.reply(*caller, Reply::Retry)).is_none()
        });
    }

    /// Gives the node's windows back what the writes up to `durable` took. The windows are for the disk
    /// and the link, so a survivor's wait for its recorder must neither fill nor shrink them.
    pub(super) fn release(&mut self, cx: &mut Cx, durable: Index) {
        let is_local = cx.durable.at_risk.is_exposed();
        while let Some((_, done)) =
            self.numbered.get_mut(self.released).filter(|it| it.0 <= durable)
        {
            self.released += 1;
            done.durable_at = Some(cx.now);
            cx.shared.writes.unrecorded += done.cost;
            match done.class {
                Class::Small => {
                    cx.shared.writes.small.complete(done.cost, cx.now.since(done.at));
                    if !is_local {
                        cx.shared.writes.bulk.observe(cx.now.since(done.at));
                    }
                }
                Class::Bulk if is_local => cx.shared.writes.bulk.complete_local(cx.now, done.cost),
                Class::Bulk => cx.shared.writes.bulk.complete(cx.now, done.cost, done.at),
            }
        }
    }

    fn acknowledge(&mut self, cx: &mut Cx) {
        let committed = cx.durable.log.committed().index;
        if let Some((_, bytes)) = self.inherited.take_if(|(end, _)| *end <= committed) {
            cx.shared.writes.unrecorded -= bytes;
        }
        self.release(cx, committed);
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
                Ok(None) if done.is_reservation => Reply::Reserved(index),
                Ok(None) => Reply::Committed(LogPoint { timeline: cx.durable.timeline, index }),
            };
            cx.reply(done.caller, reply);
        }
    }

    fn assign_barriers(&mut self, cx: &Cx) {
        for read in self.new_reads.drain(..) {
            let barrier = match read {
                _ if mutants::active(Mutant::ReadPastTail) => Index(0),
                Read::Data(_, volume, extent, _) | Read::Map(_, volume, extent, _) => {
                    cx.durable.log.barrier(volume, &[extent])
                }
                Read::Describe { volume, follows_writes, .. } => {
                    cx.durable.log.barrier_of_description(volume, follows_writes)
                }
                Read::Fetch(..) => unreachable!("a fetch is parked when it arrives"),
            };
            self.parked.push((barrier, cx.now, read));
        }
    }
}

impl OpenView {
    /// Queues a gateway's request, or rejects it if it is malformed or the queues are full.
    pub(in crate::node) fn accept(&mut self, cx: &mut Cx, mut caller: Caller, request: Request) {
        caller.next_stage(cx.now);
        self.service.drop_given_up(cx);
        let Service { unchecked, new_writes, new_reads, parked, .. } = &mut self.service;
        let writes: usize = new_writes.iter().map(FairQueue::len).sum();
        if unchecked.len() + writes + new_reads.len() + parked.len() >= QUEUE_MAX {
            return cx.reply(caller, Reply::Retry);
        }
        // A write cannot commit without its shard's members, but it can without the other shards'.
        let needs_check = match &request {
            // Its refusal is not logged, so it is a read of the volume's size.
            Request::Write { write, .. }
                if !cx.durable.log.will_hold(write.volume, write.piece.extent()) =>
            {
                true
            }
            Request::Read(..) | Request::Map(..) | Request::Describe(_) | Request::Date(_) => {
                !mutants::active(Mutant::ReadOnLease)
            }
            Request::Write { .. } | Request::Change { .. } | Request::Reserve { .. } => {
                cx.durable.at_risk.is_exposed()
                    && cx.membership().is_some_and(|config| config.is_crossed())
                    && !mutants::active(Mutant::WriteCrossedOnLease)
            }
        };
        match needs_check {
            true => self.await_check(cx, caller, request),
            false => self.enqueue(cx, caller, request, false),
        }
    }

    fn await_check(&mut self, cx: &mut Cx, caller: Caller, request: Request) {
        let check = cx.shared.connections.begin_check();
        self.service.unchecked.push_back((check, cx.now, caller, request));
    }

    /// The lease check that the oldest request waits for.
    pub(in crate::node) fn awaited_check(&self) -> Option<LeaseCheck> {
        self.service.unchecked.front().map(|(check, ..)| *check)
    }

    pub(in crate::node) fn pass_check(&mut self, cx: &mut Cx) {
        if let Some((_, arrived, mut caller, request)) = self.service.unchecked.pop_front() {
            caller.times.peer_wait += cx.now.since(arrived);
            self.enqueue(cx, caller, request, true);
        }
    }

    fn enqueue(&mut self, cx: &mut Cx, caller: Caller, request: Request, is_checked: bool) {
        let Service { new_writes, new_reads, .. } = &mut self.service;
        let mut enqueue = |volume, entry: Entry, expires, mark| {
            if entry.validate().is_err() {
                return cx.reply(caller, Reply::Failed(Failure::OutOfRange));
            }
            let class = Class::of(entry.payload());
            new_writes[class]
                .push(volume, QueuedWrite { caller, volume, entry, expires, mark, is_checked });
        };
        match request {
            Request::Write { write, expires, mark } => {
                enqueue(write.volume, Entry::Write(write), expires, mark);
            }
            Request::Change { update, expires } => {
                enqueue(update.volume, Entry::Change(update), expires, None);
            }
            Request::Reserve { reservation, expires } => {
                enqueue(reservation.volume, Entry::Reserve(reservation), expires, None);
            }
            Request::Read(volume, extent, token) if extent.len <= PART_MAX => {
                new_reads.push(Read::Data(caller, volume, extent, token));
            }
            Request::Map(volume, extent, token) => {
                new_reads.push(Read::Map(caller, volume, extent, token))
            }
            Request::Describe(volume) | Request::Date(volume) => {
                let follows_writes = matches!(request, Request::Date(_));
                new_reads.push(Read::Describe { caller, volume, follows_writes })
            }
            Request::Read(..) => cx.reply(caller, Reply::Failed(Failure::OutOfRange)),
        }
    }

    /// Answers the writes that have committed, and starts the reads whose barriers have. New
    /// requests proceed only if `may_serve`, which requires the leases.
    pub(in crate::node) fn serve(&mut self, cx: &mut Cx, may_serve: bool) {
        // Without the delay, all the busy groups would wake in the same tick.
        let delay = Duration::from_millis(cx.group.0 as u64 % 1000);
        self.recent_writes.forget_old(cx.now).into_iter().for_each(|due| cx.wake_at(due + delay));
        let service = &mut self.service;
        service.acknowledge(cx);
        service.drop_given_up(cx);
        if may_serve {
            service.assign_barriers(cx);
            for class in Class::BOTH.into_iter().filter(|it| !service.new_writes[*it].is_empty()) {
                cx.shared.writes.waiting[class].push(cx.group);
            }
        }
        // A lease is renewed for all groups at once, without waking them, so this one must poll.
        let wanted =
            !service.new_writes.iter().all(FairQueue::is_empty) || !service.new_reads.is_empty();
        let has_changes_to_log = self.sequencer == cx.shared.id
            || !cx.durable.log.deleted_early().is_empty()
            || cx.durable.rescrub == Rescrub::Wanted;
        if !may_serve && self.established && (wanted || !self.follows_layout && has_changes_to_log)
        {
            cx.wake_at(cx.now + TICK);
        }

        let committed = cx.durable.log.committed().index;
        for (.., read) in service.parked.extract_if(.., |(barrier, ..)| *barrier <= committed) {
            if let Read::Data(caller, volume, _, token) | Read::Map(caller, volume, _, token) = read
                && let Err(failure) = cx.durable.log.check_read(volume, token)
            {
                cx.reply(caller, Reply::Failed(failure));
                continue;
            }
            match read {
                Read::Data(caller, volume, extent, _) | Read::Map(caller, volume, extent, _)
                    if !cx.durable.log.holds(volume, extent) =>
                {
                    cx.reply(caller, Reply::Failed(Failure::OutOfRange));
                }
                Read::Data(caller, volume, extent, _) => {
                    cx.query(read_query(volume, vec![extent]), for_client(caller, volume));
                }
                Read::Map(caller, volume, extent, _) => {
                    cx.query(Query::Map { volume, extent }, for_client(caller, volume));
                }
                Read::Describe { caller, volume, .. } => {
                    let outcome = cx.durable.log.describe(volume).map(Outcome::Described);
                    cx.reply(
                        caller,
                        outcome.map_or(Reply::Failed(Failure::OutOfRange), Reply::Done),
                    );
                }
                Read::Fetch(node, id, volume, extents) => {
                    let purpose = Purpose::View(self.id, ViewQuery::Fetch(node, id, volume));
                    cx.query(read_query(volume, extents), purpose);
                }
            }
        }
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
    /// turn. With `refuse_data`, writes that carry data fail for lack of space, after a lease check.
    pub(in crate::node) fn admit_writes(&mut self, cx: &mut Cx, class: Class, refuse_data: bool) {
        // Each view has windows of its own, so they bound the tail only if it starts empty.
        if cx.durable.log.unapplied().next().is_some_and(|(first, _)| first.view < self.id) {
            return;
        }
        let mut admitted_bytes = 0;
        while self.service.uncommitted[class] < SHARD_WINDOW[class]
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
                return cx.shared.writes.waiting[class].push(cx.group);
            }
            let Some(QueuedWrite { caller, volume, entry, expires, mark, is_checked }) =
                self.service.next_unexpired_write(cx, class)
            else {
                continue;
            };
            if let Entry::Write(write) = &entry
                && !cx.durable.log.will_hold(volume, write.piece.extent())
            {
                cx.reply(caller, Reply::Failed(Failure::OutOfRange));
            } else if refuse_data && entry.payload() > 0 {
                match entry {
                    // This refusal is not logged either, and the others may have gone on with room.
                    Entry::Write(write) if !is_checked => {
                        self.await_check(cx, caller, Request::Write { write, expires, mark })
                    }
                    _ => cx.reply(caller, Reply::Failed(Failure::NoSpace)),
                }
            } else if self.is_overtaken(&entry, mark.map(Mark::Time)) {
                let mark = cx.shared.writes.new_mark(cx.now);
                cx.reply(caller, Reply::Overtaken(mark));
            } else if matches!(&entry, Entry::Write(write) if !write.piece.is_intact()) {
                // Every member would get this copy. From here on, bad memory spoils only some.
                cx.reply(caller, Reply::Retry);
            } else {
                let cost = crate::window::cost(entry.payload());
                admitted_bytes += cost;
                self.service.uncommitted[class] += cost;
                match class {
                    Class::Small => cx.shared.writes.small.take(cost),
                    Class::Bulk => cx.shared.writes.bulk.take(cx.now, cost),
                }
                let mut admitted = Admitted {
                    caller,
                    volume,
                    cost,
                    class,
                    at: cx.now,
                    durable_at: None,
                    verdict: Ok(None),
                    is_reservation: matches!(entry, Entry::Reserve(_)),
                };
                admitted.caller.times.queue_micros = admitted.caller.next_stage(cx.now);
                self.submit(cx, admitted, entry, expires, mark.map(|_| cx.durable.log.end().index));
            }
        }
    }
}

fn for_client(caller: Caller, volume: VolumeId) -> Purpose {
    Purpose::Client(ClientQuery { caller, volume })
}

fn read_query(volume: VolumeId, extents: Vec<Extent>) -> Query<VolumeId> {
    Query::Read { volume, extents, budget: 2 * PART_MAX }
}

/// Sends the store's answer to the gateway, or starts a repair if it has lost sectors. The answer
/// is valid even if the view has ended since the query.
pub(in crate::node) fn answer_caller(
    cx: &mut Cx,
    view: Option<&mut OpenView>,
    ClientQuery { caller, volume }: ClientQuery,
    answer: Answer,
    written: &Written,
) {
    match answer {
        Answer::Read(pieces) if pieces.iter().any(Piece::is_lost) => {
            let lost = pieces.iter().filter(|piece| piece.is_lost()).map(Piece::extent);
            let is_still_lost = |it| written.sectors.within(volume, it).next().is_none();
            match view.filter(|_| written.is_complete && lost.clone().all(is_still_lost)) {
                Some(view) => view.repair_for(cx, caller, (volume, lost.collect())),
                None => cx.reply(caller, Reply::Retry),
            }
        }
        Answer::Read(pieces) => cx.reply(caller, Reply::Done(Outcome::Read(pieces))),
        Answer::Map(runs) => cx.reply(caller, Reply::Done(Outcome::Map(runs))),
        Answer::Digest(_) | Answer::ReadInPart(_) | Answer::ReadWithSums(..) => {
            unreachable!("the answer does not match the query")
        }
    }
}
