//! Serving reads within a view.
//!
//! A read gets a **barrier**, the index of the last uncommitted entry that overlaps it, and is taken
//! from the store once that entry has committed. Another member may already have acknowledged that
//! entry, so reading sooner could return stale data. The reply then waits for the read's lease check.

use super::checks::{Checks, Held};
use super::service::GIVEN_UP_AFTER;
use super::{OpenView, OutOfStep, ViewQuery};
use crate::mutants::{self, Mutant};
use crate::node::replica::Purpose;
use crate::node::shared::{Caller, Cx, Written};
use crate::types::extent::{Extent, Piece};
use crate::types::fence::FencingToken;
use crate::types::ids::{NodeId, VolumeId};
use crate::types::outcome::{Failure, Outcome};
use crate::types::position::{Index, View};
use crate::types::snapshot::{Bitmaps, SnapshotId};
use crate::types::store::{Answer, Query};
use crate::types::time::Instant;
use crate::types::validate::PART_MAX;
use crate::wire::heartbeat::LeaseCheck;
use crate::wire::message::{FetchId, Reply};

/// The most fetches that may wait at a replica. Each other member sends only a few at a time.
const FETCHES_MAX: usize = 64;

pub(super) enum Wanted {
    Data(Extent, FencingToken),
    Map(Extent, FencingToken, Option<Box<Bitmaps>>),
    Description { follows_writes: bool },
    Flush(FencingToken),
    Reservations(FencingToken),
}

/// A gateway's request that changes nothing.
pub(in crate::node) struct ClientQuery {
    pub(super) caller: Caller,
    volume: VolumeId,
    wanted: Wanted,
    /// The check that it has begun ahead of.
    check: Option<(View, LeaseCheck)>,
}

/// A read for a gateway, or a fetch for another member's repair.
enum Read {
    Client(ClientQuery),
    Fetch(NodeId, FetchId, VolumeId, Vec<Extent>),
}

/// The reads that have yet to go to the store.
#[derive(Default)]
pub(super) struct Reads {
    new: Vec<ClientQuery>,
    /// Reads with their barriers, and when they got those. A barrier never moves, so later writes
    /// cannot starve a read.
    parked: Vec<(Index, Instant, Read)>,
    /// The other members' fetches that have not been answered.
    pub(super) fetches: usize,
}

impl Reads {
    pub(super) fn len(&self) -> usize {
        self.new.len() + self.parked.len()
    }

    pub(super) fn has_new(&self) -> bool {
        !self.new.is_empty()
    }

    pub(super) fn has_parked(&self) -> bool {
        !self.parked.is_empty()
    }

    pub(super) fn begin(&mut self, read: ClientQuery, check: Option<(View, LeaseCheck)>) {
        self.new.push(ClientQuery { check, ..read });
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

    pub(super) fn drop_given_up(&mut self, cx: &mut Cx) {
        self.parked.retain(|(_, since, read)| match read {
            Read::Client(read) if cx.now.since(*since) >= GIVEN_UP_AFTER => {
                cx.reply(read.caller, Reply::Retry);
                false
            }
            _ => true,
        });
    }

    pub(super) fn close(self, cx: &mut Cx) {
        self.new.into_iter().for_each(|read| cx.reply(read.caller, Reply::Retry));
        for (.., read) in self.parked {
            if let Read::Client(read) = read {
                cx.reply(read.caller, Reply::Retry);
            }
        }
    }

    #[inline(never)]
    pub(super) fn assign_barriers(&mut self, cx: &Cx) {
        for read in self.new.drain(..) {
            let barrier = match read.wanted {
                _ if mutants::active(Mutant::ReadPastTail) => Index(0),
                Wanted::Data(extent, _) | Wanted::Map(extent, ..) => {
                    cx.durable.log.barrier(read.volume, &[extent])
                }
                Wanted::Flush(_) | Wanted::Reservations(_) => {
                    cx.durable.log.barrier_of_description(read.volume, false)
                }
                Wanted::Description { follows_writes } => {
                    cx.durable.log.barrier_of_description(read.volume, follows_writes)
                }
            };
            self.parked.push((barrier, cx.now, Read::Client(read)));
        }
    }
}

impl OpenView {
    #[inline(never)]
    pub(super) fn accept_read(
        &mut self,
        cx: &mut Cx,
        caller: Caller,
        volume: VolumeId,
        wanted: Wanted,
        is_checked: bool,
    ) {
        let bytes = match wanted {
            Wanted::Data(extent, _) if extent.len > PART_MAX => {
                return cx.reply(caller, Reply::Failed(Failure::OutOfRange));
            }
            Wanted::Data(extent, _) => extent.len,
            Wanted::Map(..) => PART_MAX,
            Wanted::Description { .. } | Wanted::Flush(_) | Wanted::Reservations(_) => 0,
        };
        let read = ClientQuery { caller, volume, wanted, check: None };
        if is_checked || mutants::active(Mutant::ReadOnLease) {
            self.reads.begin(read, None);
        } else if Checks::may_read_ahead(cx) {
            let check = self.checks.begin(cx, Held::Nothing, bytes);
            self.reads.begin(read, Some((self.id, check)));
        } else {
            self.checks.begin(cx, Held::Read(read), 0);
        }
    }

    /// Starts the reads whose barriers have committed.
    #[inline(never)]
    pub(super) fn start_reads(&mut self, cx: &mut Cx) {
        let committed = cx.durable.log.committed().index;
        for (.., read) in self.reads.parked.extract_if(.., |(barrier, ..)| *barrier <= committed) {
            match read {
                Read::Client(read) => match read.next_step(cx) {
                    Ok(query) => cx.query(query, Purpose::Client(read)),
                    Err(reply) => read.reply(cx, &mut self.checks, reply),
                },
                Read::Fetch(node, id, volume, extents) => {
                    let purpose = Purpose::View(self.id, ViewQuery::Fetch(node, id, volume));
                    cx.query(read_query(volume, extents), purpose);
                }
            }
        }
    }
}

impl ClientQuery {
    /// What to ask the store, or the reply if that is not needed.
    fn next_step(&self, cx: &Cx) -> Result<Query<VolumeId>, Reply> {
        let (log, volume) = (&cx.durable.log, self.volume);
        let out_of_range = Reply::Failed(Failure::OutOfRange);
        if !log.volumes().contains_key(&volume)
            && let Some((mark, ..)) = log.snapshots().find(volume)
            && let orders = &cx.durable.layout.snapshots
            && (orders.withholds(mark.id) || orders.unfinished.contains(&volume))
        {
            return Err(out_of_range);
        }
        if let Wanted::Data(extent, token) | Wanted::Map(extent, token, _) = self.wanted {
            log.check_read(volume, token).map_err(Reply::Failed)?;
            if !log.holds(volume, extent) {
                return Err(out_of_range);
            }
        }
        match self.wanted {
            Wanted::Data(extent, _) => Ok(read_query(volume, vec![extent])),
            Wanted::Map(extent, _, None) => Ok(Query::Map { volume, extent }),
            Wanted::Map(extent, _, Some(ref bitmaps)) => {
                let (orders, shard) = (&cx.durable.layout.snapshots, cx.durable.placement.shard);
                let owner = log.snapshots().volume_of(volume);
                let are_older = bitmaps.since.iter().all(|&it| {
                    log.snapshots().precedes(it, volume)
                        || !log.has_image(it) && orders.predates(SnapshotId::of(it, owner), shard)
                });
                let bitmaps = Bitmaps::clone(bitmaps);
                are_older.then_some(Query::Written { volume, extent, bitmaps }).ok_or(out_of_range)
            }
            Wanted::Description { follows_writes: true }
                if log.fences().get(&volume).is_some_and(|it| it.has_backlogs()) =>
            {
                Err(Reply::Failed(Failure::Held))
            }
            Wanted::Flush(token) => {
                log.check_flush(volume, token).map_err(Reply::Failed)?;
                Err(Reply::Done(Outcome::Written))
            }
            Wanted::Reservations(token) => {
                let report = log.report_reservations(volume, token).map_err(Reply::Failed)?;
                Err(Reply::Done(Outcome::Reservations(Box::new(report))))
            }
            Wanted::Description { .. } => {
                Err(log.describe(volume).map(Outcome::Described).map_or(out_of_range, Reply::Done))
            }
        }
    }

    fn awaited(&self, checks: &Checks) -> Option<LeaseCheck> {
        self.check.map(|(_, check)| check).filter(|check| checks.is_awaited(*check))
    }

    fn reply(self, cx: &mut Cx, checks: &mut Checks, reply: Reply) {
        match self.awaited(checks) {
            Some(check) => checks.hold(cx.now, check, Held::Reply(self.caller, reply)),
            None => cx.reply(self.caller, reply),
        }
    }
}

fn read_query(volume: VolumeId, extents: Vec<Extent>) -> Query<VolumeId> {
    Query::Read { volume, extents, budget: 2 * PART_MAX }
}

/// Gives the store's answer to the gateway, or starts a repair if it has lost sectors.
pub(in crate::node) fn answer_caller(
    cx: &mut Cx,
    view: Option<&mut OpenView>,
    read: ClientQuery,
    answer: Answer,
    written: &Written,
) {
    let ClientQuery { caller, volume, check, .. } = read;
    // The check may not have passed before its view ended.
    let Some(view) = view.filter(|view| check.is_none_or(|(id, _)| id == view.id)) else {
        return cx.reply(caller, Reply::Retry);
    };
    let outcome = match answer {
        Answer::Read(pieces) if pieces.iter().any(Piece::is_lost) => {
            let lost = pieces.iter().filter(|piece| piece.is_lost()).map(Piece::extent);
            let is_still_lost = |it| written.sectors.within(volume, it).next().is_none();
            return match read.awaited(&view.checks) {
                // A repair may end in an error, so it follows the check.
                Some(check) => view.checks.hold(cx.now, check, Held::Read(read)),
                None if written.is_complete && lost.clone().all(is_still_lost) => {
                    view.repair_for(cx, caller, (volume, lost.collect()))
                }
                None => cx.reply(caller, Reply::Retry),
            };
        }
        Answer::Read(pieces) => Outcome::Read(pieces),
        Answer::Map(runs) => Outcome::Map(runs),
        Answer::Digest(_) | Answer::ReadInPart(_) | Answer::ReadWithSums(..) => {
            unreachable!("the answer does not match the query")
        }
    };
    read.reply(cx, &mut view.checks, Reply::Done(outcome));
}
