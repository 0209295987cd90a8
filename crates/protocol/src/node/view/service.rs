//! Serving gateways' requests within a view.
//!
//! A write waits until the replica holds its leases and the windows have room. It is then
//! **admitted**: sent to the log, and answered when it commits.
//!
//! In a group that needs both sites, a write may first have to wait for an answer from the other
//! site: see `Replica::confirm_writes`.
//!
//! A read also waits for the leases. It then gets a **barrier**, the index of the last uncommitted
//! entry that overlaps it, and is answered from the store once that entry has committed. Another
//! member may already have acknowledged that entry, so answering sooner could return stale data.

use std::collections::VecDeque;

use super::{OpenView, ViewQuery, has_expired};
use crate::flow::tuning::{QUANTUM, UNCOMMITTED_MAX};
use crate::flow::{self, Admission, FairQueue, Queued, Ticket};
use crate::mutants::{self, Mutant};
use crate::node::replica::Purpose;
use crate::node::shared::{Caller, Cx};
use crate::types::class::Class;
use crate::types::extent::{Content, Extent, PART_MAX, Piece};
use crate::types::ids::{NodeId, VolumeId};
use crate::types::log::{Entry, Index};
use crate::types::outcome::{Failure, Outcome};
use crate::types::scrub::Rescrub;
use crate::types::stages::ReplicaTimes;
use crate::types::store::{Answer, Query};
use crate::types::time::{Instant, TICK};
use crate::wire::message::{Reply, Request};

/// The most requests that may wait at a replica. The gateways' windows keep the number far lower.
const QUEUE_MAX: usize = 1 << 16;

/// A write that has been admitted, and counts against the windows until it is answered.
pub(super) struct Admitted {
    caller: Caller,
    volume: VolumeId,
    cost: u64,
    class: Class,
    ticket: Ticket,
    /// Set when its entry is applied, if the log refuses it.
    refusal: Option<Failure>,
    timestamps: Timestamps,
}

/// When a write reached each step at this replica.
struct Timestamps {
    arrived: Instant,
    admitted: Instant,
    /// When it got its index, and so was handed to the journal.
    numbered: Instant,
    synced: Option<Instant>,
}

impl Timestamps {
    fn times(&self, committed: Instant) -> ReplicaTimes {
        let synced = self.synced.unwrap_or(committed);
        let peer = self.numbered.since(self.admitted) + committed.since(synced);
        ReplicaTimes::new(self.admitted.since(self.arrived), synced.since(self.numbered), peer)
    }
}

/// A gateway's entry that waits to be admitted.
struct QueuedWrite {
    caller: Caller,
    volume: VolumeId,
    entry: Entry,
    arrived: Instant,
    expires: Instant,
}

impl Queued for QueuedWrite {
    fn volume(&self) -> VolumeId {
        self.volume
    }

    fn arrived(&self) -> Instant {
        self.arrived
    }

    fn cost(&self) -> u64 {
        flow::cost(self.entry.payload())
    }
}

/// A read for a gateway, or a fetch for another member's repair.
enum Read {
    Data(Caller, VolumeId, Extent),
    Map(Caller, VolumeId, Extent),
    Fetch(NodeId, VolumeId, Vec<Extent>),
}

/// The requests that wait at one replica. Arrays are indexed by [`Class`].
#[derive(Default)]
pub(super) struct Service {
    /// Whether all the members are in this site, so that writes do not cross the link.
    is_local: bool,
    /// The writes that wait for an answer from the other site.
    unconfirmed: VecDeque<QueuedWrite>,
    new_writes: [FairQueue<QueuedWrite>; 2],
    new_reads: Vec<Read>,
    /// The bytes of the admitted writes that are not yet answered.
    uncommitted: [u64; 2],
    /// The admitted writes that have an index, and wait for it to commit.
    numbered: VecDeque<(Index, Admitted)>,
    /// Reads with their barriers. A barrier never moves, so later writes cannot starve a read.
    parked: Vec<(Index, Read)>,
}

impl Service {
    pub(super) fn new(is_local: bool) -> Service {
        Service { is_local, ..Service::default() }
    }

    fn admission<'a>(&self, cx: &'a mut Cx) -> &'a mut Admission {
        &mut cx.shared.admissions[usize::from(self.is_local)]
    }

    pub(super) fn await_commit(&mut self, now: Instant, index: Index, mut admitted: Admitted) {
        assert!(
            self.numbered.back().is_none_or(|(last, _)| *last < index),
            "writes wait for their answers in the order of the log"
        );
        admitted.timestamps.numbered = now;
        self.numbered.push_back((index, admitted));
    }

    /// Notes the time for the writes up to `durable` that have just become durable here.
    pub(super) fn note_synced(&mut self, now: Instant, durable: Index) {
        let first = self.numbered.partition_point(|(_, it)| it.timestamps.synced.is_some());
        let synced = self.numbered.range_mut(first..).take_while(|(index, _)| *index <= durable);
        synced.for_each(|(_, it)| it.timestamps.synced = Some(now));
    }

    pub(super) fn note_refusals(&mut self, refused: &[(Index, Failure)]) {
        for (index, failure) in refused {
            if let Ok(at) = self.numbered.binary_search_by_key(index, |(index, _)| *index)
                && !mutants::active(Mutant::AcknowledgeRefused)
            {
                self.numbered[at].1.refusal = Some(*failure);
            }
        }
    }

    /// Releases an admitted write's part of the window, and tells the gateway to resend it.
    pub(super) fn cancel(&mut self, cx: &mut Cx, admitted: Admitted) {
        self.uncommitted[admitted.class] -= admitted.cost;
        self.admission(cx).cancel(admitted.ticket);
        cx.reply(admitted.caller, Reply::Retry);
    }

    pub(super) fn fetch(&mut self, cx: &Cx, from: NodeId, volume: VolumeId, extents: Vec<Extent>) {
        let barrier = cx.durable.log.barrier(volume, &extents);
        self.parked.push((barrier, Read::Fetch(from, volume, extents)));
    }

    pub(super) fn close(mut self, cx: &mut Cx) {
        while let Some((_, admitted)) = self.numbered.pop_front() {
            self.cancel(cx, admitted);
        }
        Class::BOTH.into_iter().for_each(|class| self.return_writes(cx, class, |_, _| true));
        self.unconfirmed.iter().for_each(|write| cx.reply(write.caller, Reply::Retry));
        for read in self.new_reads.into_iter().chain(self.parked.into_iter().map(|(_, read)| read))
        {
            if let Read::Data(caller, ..) | Read::Map(caller, ..) = read {
                cx.reply(caller, Reply::Retry);
            }
        }
    }

    fn enqueue(&mut self, write: QueuedWrite) {
        self.new_writes[Class::of(write.entry.payload())].push(write);
    }

    /// Tells gateways to resend the first writes of each volume, as far as `is_due` holds.
    fn return_writes(&mut self, cx: &mut Cx, class: Class, is_due: fn(&Cx, Instant) -> bool) {
        self.new_writes[class].drop_first(|write| {
            is_due(cx, write.expires).then(|| cx.reply(write.caller, Reply::Retry)).is_some()
        });
    }

    fn acknowledge(&mut self, cx: &mut Cx) {
        let (now, committed) = (cx.now, cx.durable.log.committed().index);
        while let Some((_, done)) = self.numbered.pop_front_if(|(index, _)| *index <= committed) {
            self.uncommitted[done.class] -= done.cost;
            self.admission(cx).commit(now, done.ticket);
            let reply = match done.refusal {
                _ if cx.durable.log.is_deleted(done.volume) => Reply::Failed(Failure::OutOfRange),
                Some(failure) => Reply::Failed(failure),
                None => Reply::Written(done.timestamps.times(now)),
            };
            cx.reply(done.caller, reply);
        }
    }

    fn assign_barriers(&mut self, cx: &Cx) {
        for read in self.new_reads.drain(..) {
            let barrier = match read {
                _ if mutants::active(Mutant::ReadPastTail) => Index(0),
                Read::Data(_, volume, extent) | Read::Map(_, volume, extent) => {
                    cx.durable.log.barrier(volume, &[extent])
                }
                Read::Fetch(..) => unreachable!("a fetch is parked when it arrives"),
            };
            self.parked.push((barrier, read));
        }
    }
}

impl OpenView {
    /// Queues a gateway's request, or rejects it if it is malformed or the queues are full.
    pub(in crate::node) fn accept(&mut self, cx: &mut Cx, caller: Caller, request: Request) {
        let service = &mut self.service;
        let writes = service.new_writes.iter().map(FairQueue::len).sum::<usize>();
        if writes + service.unconfirmed.len() + service.new_reads.len() + service.parked.len()
            >= QUEUE_MAX
        {
            return cx.reply(caller, Reply::Retry);
        }
        let mut enqueue = |volume, entry: Entry, expires| {
            let write = QueuedWrite { caller, volume, entry, arrived: cx.now, expires };
            match self.confirms_writes {
                true => service.unconfirmed.push_back(write),
                false => service.enqueue(write),
            }
        };
        match request {
            Request::Write { write, expires } if is_writable(&write.piece) => {
                enqueue(write.volume, Entry::Write(write), expires);
            }
            Request::Session { update, expires } if update.change.is_well_formed() => {
                enqueue(update.volume, Entry::Session(update), expires);
            }
            Request::Read(volume, extent) if extent.len <= PART_MAX => {
                service.new_reads.push(Read::Data(caller, volume, extent));
            }
            Request::Map(volume, extent) => {
                service.new_reads.push(Read::Map(caller, volume, extent))
            }
            _ => cx.reply(caller, Reply::Failed(Failure::OutOfRange)),
        }
    }

    pub(in crate::node) fn has_unconfirmed_writes(&self) -> bool {
        !self.service.unconfirmed.is_empty()
    }

    /// Lets the writes go on that arrived at a time for which `is_confirmed` holds.
    pub(in crate::node) fn confirm_writes(&mut self, is_confirmed: impl Fn(Instant) -> bool) {
        let service = &mut self.service;
        while let Some(write) = service.unconfirmed.pop_front_if(|it| is_confirmed(it.arrived)) {
            service.enqueue(write);
        }
    }

    /// Answers the writes that have committed, and starts the reads whose barriers have. New
    /// requests proceed only if `may_serve`, which requires the leases.
    pub(in crate::node) fn serve(&mut self, cx: &mut Cx, may_serve: bool) {
        let service = &mut self.service;
        service.acknowledge(cx);
        if may_serve {
            service.assign_barriers(cx);
            for class in Class::BOTH.into_iter().filter(|it| !service.new_writes[*it].is_empty()) {
                let group = cx.group;
                service.admission(cx).enqueue(group, class);
            }
        }
        // A lease is renewed for all groups at once, without waking them, so this one must poll.
        let wanted = !service.new_writes.iter().all(FairQueue::is_empty)
            || !service.unconfirmed.is_empty()
            || !service.new_reads.is_empty();
        let has_changes_to_log = self.sequencer == cx.shared.id
            || !cx.durable.log.deleted_early().is_empty()
            || cx.durable.rescrub == Rescrub::Wanted;
        if !may_serve && self.established && (wanted || !self.follows_layout && has_changes_to_log)
        {
            cx.wake_at(cx.now + TICK);
        }

        let committed = cx.durable.log.committed().index;
        for (_, read) in service.parked.extract_if(.., |(barrier, _)| *barrier <= committed) {
            match read {
                Read::Data(caller, volume, extent) | Read::Map(caller, volume, extent)
                    if !cx.durable.log.holds(volume, extent) =>
                {
                    cx.reply(caller, Reply::Failed(Failure::OutOfRange));
                }
                Read::Data(caller, volume, extent) => {
                    cx.query(read_query(volume, vec![extent]), Purpose::Client(caller, volume));
                }
                Read::Map(caller, volume, extent) => {
                    cx.query(Query::Map { volume, extent }, Purpose::Client(caller, volume));
                }
                Read::Fetch(node, volume, extents) => {
                    let purpose = Purpose::View(self.id, ViewQuery::Fetch(node));
                    cx.query(read_query(volume, extents), purpose);
                }
            }
        }
    }

    pub(in crate::node) fn uncommitted(&self) -> u64 {
        self.service.uncommitted.iter().sum()
    }

    /// Admits a [`QUANTUM`] of writes of one class, and then lets other shards have a turn. With
    /// `refuse_data`, writes that carry data fail for lack of space.
    pub(in crate::node) fn admit_writes(&mut self, cx: &mut Cx, class: Class, refuse_data: bool) {
        assert!(self.established, "writes are admitted only once every member is in the view");
        let (now, group, turn_ends) = (cx.now, cx.group, self.service.uncommitted[class] + QUANTUM);
        self.service.return_writes(cx, class, has_expired);
        while !self.service.new_writes[class].is_empty() {
            let (held, admission) = (self.service.uncommitted[class], self.service.admission(cx));
            let has_room = held < UNCOMMITTED_MAX[class] && admission.has_room(now, class, held);
            if !has_room && held > 0 {
                return;
            } else if !has_room || held >= turn_ends {
                return admission.enqueue(group, class);
            }
            let Some(write) = self.service.new_writes[class].pop(now, |_| true) else { return };
            let cost = write.cost();
            let QueuedWrite { caller, volume, entry, arrived, expires } = write;
            if has_expired(cx, expires) {
                cx.reply(caller, Reply::Retry);
            } else if let Entry::Write(write) = &entry
                && !cx.durable.log.will_hold(volume, write.piece.extent())
            {
                cx.reply(caller, Reply::Failed(Failure::OutOfRange));
            } else if refuse_data && entry.payload() > 0 {
                cx.reply(caller, Reply::Failed(Failure::NoSpace));
            } else {
                self.service.uncommitted[class] += cost;
                let ticket = self.service.admission(cx).admit(now, class, cost, held + cost);
                let timestamps = Timestamps { arrived, admitted: now, numbered: now, synced: None };
                let admitted =
                    Admitted { caller, volume, cost, class, ticket, refusal: None, timestamps };
                self.submit(cx, admitted, entry, expires);
            }
        }
    }
}

fn is_writable(piece: &Piece) -> bool {
    !matches!(piece.content, Content::Lost(_)) && piece.payload() <= PART_MAX
}

fn read_query(volume: VolumeId, extents: Vec<Extent>) -> Query {
    Query::Read { volume, extents, budget: 2 * PART_MAX }
}

/// Sends the store's answer to the gateway, or starts a repair if it has lost sectors. The answer
/// is valid even if the view has ended since the query.
pub(in crate::node) fn answer_caller(
    cx: &mut Cx,
    view: Option<&mut OpenView>,
    caller: Caller,
    volume: VolumeId,
    answer: Answer,
) {
    match answer {
        Answer::Read(pieces) if pieces.iter().any(Piece::is_lost) => {
            let lost = pieces.iter().filter(|piece| piece.is_lost()).map(Piece::extent);
            match view {
                Some(view) => view.repair_for(cx, caller, (volume, lost.collect())),
                None => cx.reply(caller, Reply::Retry),
            }
        }
        Answer::Read(pieces) => cx.reply(caller, Reply::Done(Outcome::Read(pieces))),
        Answer::Map(runs) => cx.reply(caller, Reply::Done(Outcome::Map(runs))),
        Answer::Digest(_) => unreachable!("the answer does not match the query"),
    }
}
