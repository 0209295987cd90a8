//! Replication within one view: how a write gets its log index and commits.
//!
//! The members form a tree. The sequencer is its root, and gives every entry its index. Each site
//! has a leader, which passes entries on to the other replicas in that site.
//!
//! - The sequencer numbers a write from its own site, and journals and sends it at the same time.
//! - The other site's leader forwards a write to the sequencer, keeps the payload, and gets back
//!   only the index. So a payload crosses the link once.
//! - Any other replica takes requests when a gateway cannot use the leader, and forwards them
//!   through the leader. Writes thus go up the same tree that entries come down.
//!
//! Every member tells every other up to which index its log is durable. An entry commits when it is
//! durable at all members, so any one of them has every acknowledged write. From either site that
//! takes one round trip, with the two sites' syncs in parallel.
//!
//! A forwarded entry has a serial, since a write may wait for its [`order`] while others pass it.
//! A message that does not fit ends the view.

mod acks;
mod checks;
mod fair_queue;
mod order;
mod pause;
mod reads;
mod repair;
mod rollback;
mod service;
mod snapshot;
mod verify;
mod version;
mod write_back;
mod writes;

use std::collections::{BTreeSet, VecDeque};

use self::acks::Acks;
use self::checks::Checks;
use self::order::{Entered, Order};
use self::reads::Reads;
pub(super) use self::reads::{ClientQuery, answer_caller};
pub(super) use self::repair::Damage;
use self::repair::Repairer;
use self::service::Service;
use self::snapshot::Taking;
use self::verify::Verifier;
use self::write_back::WritingBack;
pub use self::write_back::{WriteBack, WriteBackRefused};
use self::writes::Author;
use super::durable_state::Step;
use super::peers::PeerReplicas;
use super::replica::Purpose;
use super::shared::{Cx, Written};
use crate::log::{Entry, Quorum, Tail};
use crate::mutants::{self, Mutant};
use crate::types::class::Class;
use crate::types::extent::Content;
use crate::types::fence::SiteRoll;
use crate::types::ids::{Lsn, NodeId, Peer, Site, VolumeId};
use crate::types::layout::VolumeSpec;
use crate::types::position::{Index, Position, View};
use crate::types::scrub::Rescrub;
use crate::types::store::{Answer, Digests};
use crate::types::time::Instant;
use crate::types::version::Version;
use crate::util::prefetch::{prefetch, prefetch_front, rewind};
use crate::util::tables::SmallVec;
use crate::wire::message::{FetchId, GroupMessage, Reply, Serial, ViewMessage};

/// The tail is measured whenever it has grown by this many entries.
const TAIL_CHECK_PERIOD: usize = 256;

/// Far more entries than the windows let wait for an index.
const FORWARDED_MAX: usize = 1 << 15;

/// Why a view sent a query to the store.
pub(super) enum ViewQuery {
    Fetch(NodeId, FetchId, VolumeId),
    /// A step of the scrub, with its first block, and whether it is this view's first of a requested pass.
    Compare(Index, VolumeId, u64, bool),
    /// Whether the trim with this ticket needs room.
    Trim(u64),
    WriteBack,
}

/// The error for a message that is invalid in the view's current state. It ends the view.
pub(super) struct OutOfStep;

/// A replica's volatile state for the view that it is in. What the hosts' traffic needs comes first.
#[repr(C)]
pub(super) struct OpenView {
    id: View,
    last_serial: Serial,
    /// Whether every member is known to have entered the view durably.
    established: bool,
    /// Whether [`OpenView::follow_layout`] has run for the current layout.
    follows_layout: bool,
    sequencer: NodeId,
    /// The other members, those of this site first.
    others: SmallVec<NodeId>,
    /// The member that sends this replica its entries. At the sequencer it is the sequencer itself.
    upstream: NodeId,
    /// The members that this replica sends entries to.
    downstream: SmallVec<NodeId>,
    /// The last index that is durable here, once the entry into the view is.
    durable: Option<Index>,
    /// The indexes that await a sync, each with the position of its journal record.
    unsynced: VecDeque<(Lsn, Index)>,
    /// The entries that have been forwarded towards the sequencer and have no index yet, in the
    /// order sent.
    forwarded: VecDeque<(Serial, Author, Entry)>,
    /// The last entry that may be no gateway's. Applying it can give the replica other work.
    last_own_entry: Index,
    /// The last bulk write that another member has admitted.
    last_foreign_bulk: Index,
    taking: Option<Box<Taking>>,
    pauses: pause::Pauses,
    checks: Checks,
    reads: Reads,
    repairer: Repairer,
    order: Order<Author>,
    service: Service,
    writing_back: Option<Box<WritingBack>>,
    /// This replica's answer to a step of the scrub. It is held until repair of the damage that it
    /// shows has been tried.
    unsent_digests: Option<(Index, Digests)>,
    verifier: Verifier,
    acks: Acks,
    poll: Option<Box<rollback::Poll>>,
}

fn is_synced(cx: &Cx, lsn: Lsn) -> bool {
    cx.is_synced(lsn) || mutants::active(Mutant::AckBeforeSync)
}

impl OpenView {
    pub(super) const HOT_LEN: usize = std::mem::offset_of!(OpenView, service) + Service::HOT_LEN;

    #[inline]
    pub(super) fn prefetch_queues(&self) {
        prefetch_front(&self.unsynced);
        if self.forwarded.capacity() > 0 {
            prefetch_front(&self.forwarded);
        }
        self.service.prefetch_queue();
        self.order.prefetch_queues();
    }

    #[inline]
    pub(super) fn prefetch_writers(&self, volume: VolumeId) {
        self.order.prefetch_writers(volume);
    }

    pub(super) fn enter(
        cx: &mut Cx,
        id: View,
        tail: Tail,
        omits: Option<NodeId>,
    ) -> Option<OpenView> {
        let (config, me) = (cx.membership()?, cx.durable.placement);
        let config = omits.map_or_else(|| config.clone(), |node| config.without(node));
        let sequencer = config.sequencer(me.shard)?;
        let mut others: Vec<_> =
            config.members_of(me.shard).filter(|placement| *placement != me).collect();
        others.sort_by_key(|placement| placement.site != me.site);
        let upstream_of = |site, node| match config.site_leader(me.shard, site) {
            Some(leader) if leader != node => leader,
            _ => sequencer,
        };
        let downstream =
            others.iter().filter(|s| s.node != sequencer && upstream_of(s.site, s.node) == me.node);
        let downstream = downstream.map(|placement| placement.node).collect();
        let upstream = upstream_of(me.site, me.node);

        let absent = config.absent.iter().filter(|placement| placement.shard == me.shard);
        let absent = Vec::from_iter(absent.map(|placement| placement.node).chain(omits));
        let mut lsn = cx.record_and_wait(Step::Enter(id, Box::new(tail)));
        if !cx.durable.log.tail_limits().iter().map(|it| &it.node).eq(&absent) {
            lsn = cx.record_and_wait(Step::GoOnWithout(absent));
        }
        Some(OpenView {
            id,
            sequencer,
            others: others.iter().map(|placement| placement.node).collect(),
            upstream,
            downstream,
            established: false,
            durable: None,
            unsynced: VecDeque::from([(lsn, cx.durable.log.end().index)]),
            forwarded: VecDeque::new(),
            last_serial: Serial(0),
            last_own_entry: cx.durable.log.end().index,
            last_foreign_bulk: Index(0),
            follows_layout: false,
            acks: Acks::new(others.len()),
            order: Order::new(cx.now, cx.durable.log.end().index, sequencer == me.node),
            service: Service::new(cx),
            checks: Checks::default(),
            reads: Reads::default(),
            repairer: Repairer::default(),
            writing_back: None,
            unsent_digests: None,
            verifier: Verifier::resume(&cx.durable.log),
            taking: None,
            poll: None,
            pauses: pause::Pauses::new(cx),
        })
    }

    /// Ends the view. Every waiting request is answered with `Retry`, so its gateway resends it.
    pub(super) fn close(mut self, cx: &mut Cx) {
        self.end_write_back(cx, Err(WriteBackRefused::NoView));
        let forwarded = self.forwarded.into_iter().map(|(_, author, _)| author);
        for author in forwarded.chain(self.order.into_authors()) {
            if let Author::Gateway(admitted) = author {
                admitted.cancel(cx, Reply::Retry);
            }
        }
        self.checks.close(cx);
        self.service.close(cx);
        self.reads.close(cx);
        self.repairer.close(cx);
        cx.shared.scrubs.cancel(cx.group);
    }

    pub(super) fn id(&self) -> View {
        self.id
    }

    pub(super) fn is_established(&self) -> bool {
        self.established
    }

    pub(super) fn others(&self) -> &[NodeId] {
        &self.others
    }

    pub(super) fn awaits_own_entry(&self, cx: &Cx) -> bool {
        self.last_own_entry > cx.durable.log.committed().index
    }

    pub(super) fn holds_writes_in_order(&self) -> bool {
        self.order.waiting() > 0
    }

    /// Whether it has nothing to do but serve the gateways.
    pub(super) fn is_idle(&self, cx: &Cx) -> bool {
        self.established
            && self.follows_layout
            && !self.awaits_own_entry(cx)
            && self.date().is_none()
            && self.taking.is_none()
            && cx.durable.layout.snapshots.take.is_none()
            && cx.durable.log.rollbacks().prepared().is_none()
            && self.writing_back.is_none()
            && self.repairer.is_idle()
            && self.unsent_digests.is_none()
            && (self.sequencer != cx.shared.id || self.verifier.is_idle())
    }

    #[inline(always)]
    fn send(&self, cx: &mut Cx, to: NodeId, message: ViewMessage) {
        cx.send(to, GroupMessage::InView(self.id, message));
    }

    pub(super) fn tell_others(&self, cx: &mut Cx, message: &ViewMessage) {
        self.others.iter().for_each(|node| self.send(cx, *node, message.clone()));
    }

    fn date_next_messages(&self, cx: &mut Cx) {
        for node in &self.others {
            cx.shared.connections.date_next_message(cx.now, Peer::Node(*node));
        }
    }

    /// Appends an entry that this member has not been forwarded, and no gateway has given it.
    fn append(&mut self, cx: &mut Cx, entry: Entry) -> Index {
        if !matches!(entry, Entry::Write(_)) {
            self.rewind_scrub_for(cx, &entry);
        }
        self.append_from(cx, entry, Entered::At(self.upstream), None)
    }

    /// Appends an entry to the log and sends it downstream. The member that has forwarded it already has
    /// the payload, and gets only the index.
    fn append_from(
        &mut self,
        cx: &mut Cx,
        entry: Entry,
        entered: Entered,
        forwarded_by: Option<(NodeId, Serial)>,
    ) -> Index {
        let (index, mut place) = (cx.durable.log.end().index.next(), &None);
        if let Entry::Write(write) = &entry {
            if !cx.durable.at_risk.is_exposed() {
                cx.shared.resync.on_foreground_write(cx.now);
            }
            match (Class::of(write.piece.payload()), entered) {
                (Class::Small, _) if write.may_end_a_long_one() => {}
                (Class::Small, _) => {
                    cx.shared.writes.note_small_write(cx.now, write.piece.payload())
                }
                (Class::Bulk, Entered::At(_)) => self.last_foreign_bulk = index,
                (Class::Bulk, Entered::Here(_)) => {}
            }
            self.order.note_logged(cx.now, index, write, entered);
            self.pauses.note_write();
            place = &write.place;
        } else if !matches!(entry, Entry::Change(_)) {
            self.last_own_entry = index;
        }
        for node in &self.downstream {
            let message = match forwarded_by.filter(|(author, _)| author == node) {
                Some((_, serial)) => ViewMessage::Numbered(serial, index, place.clone()),
                None => ViewMessage::Append(index, entry.clone()),
            };
            self.send(cx, *node, message);
        }
        self.unsynced.push_back((cx.record_and_wait(Step::Append(entry)), index));
        index
    }

    pub(super) fn handle_message(
        &mut self,
        cx: &mut Cx,
        from: NodeId,
        message: ViewMessage,
    ) -> Result<(), OutOfStep> {
        let next = cx.durable.log.end().index.next();
        let sequencing = self.sequencer == cx.shared.id;
        // A member that adds entries and lets none commit would otherwise fill the node's memory.
        let tail = cx.durable.log.tail();
        if (tail.entries.len() + 1).is_multiple_of(TAIL_CHECK_PERIOD) && tail.is_overlong()
            || self.forwarded.len() + self.order.waiting() > FORWARDED_MAX
        {
            return Err(OutOfStep);
        }
        match message {
            ViewMessage::Forward(forward) if self.downstream.contains(&from) => {
                if !self.is_held() {
                    self.handle_forward(cx, from, forward)
                } else if self.defer(from, forward) > FORWARDED_MAX {
                    return Err(OutOfStep);
                }
            }
            ViewMessage::Numbered(serial, index, place) if index == next => {
                self.handle_verdict(cx, serial, Ok(place))?
            }
            ViewMessage::Refused(serial, refusal) => {
                self.handle_verdict(cx, serial, Err(refusal))?
            }
            ViewMessage::Ask(serial, ticket) => self.handle_ask(cx, serial, ticket)?,
            ViewMessage::Answer(ticket, is_yes) if self.downstream.contains(&from) => {
                self.handle_members_answer(cx, from, ticket, is_yes)
            }
            ViewMessage::Append(index, entry) if index == next && !sequencing => {
                self.append(cx, entry);
            }
            ViewMessage::Fetch { id, volume, extents } => {
                self.reads.fetch(cx, from, id, volume, extents)?
            }
            ViewMessage::Deleted(volume) if sequencing => {
                self.append(cx, Entry::Delete { volume });
            }
            ViewMessage::Fence(volume, policy) if sequencing => {
                self.append(cx, Entry::Fence { volume, policy });
            }
            ViewMessage::Version(version) if sequencing => self.log_version(cx, version),
            ViewMessage::Cut(site) if sequencing => self.log_cut(cx, site),
            ViewMessage::Rescrub if sequencing => self.rescrub(cx, from),
            ViewMessage::Digests(index, digests, has_lost_file) => {
                self.handle_digests(from, index, digests, has_lost_file)
            }
            _ => return Err(OutOfStep),
        }
        Ok(())
    }

    pub(super) fn has_new_sync(&self, cx: &Cx) -> bool {
        self.unsynced.front().is_some_and(|(lsn, _)| is_synced(cx, *lsn))
    }

    /// Applies the entries that are durable at every member, or that another member reports as
    /// committed. Then tells the others what has become durable here.
    ///
    /// It commits nothing beyond `recorded` by itself, and returns the last entry that is durable at
    /// every member.
    pub(super) fn commit(
        &mut self,
        cx: &mut Cx,
        peers: &PeerReplicas,
        recorded: Index,
        steady_until: Instant,
    ) -> Option<Position> {
        let durable = std::iter::from_fn(|| self.unsynced.pop_front_if(|it| is_synced(cx, it.0)));
        let newly_durable = durable.last().map(|(_, index)| index);
        if let Some(durable) = newly_durable {
            rewind(&mut self.unsynced);
            // The others' bulk windows need to know how long the acknowledgement queues.
            if self.durable.is_some_and(|before| before < self.last_foreign_bulk) {
                self.date_next_messages(cx);
            }
            self.service.note_synced(cx.now, self.durable.replace(durable), durable);
        }
        let ours = self.durable?;

        let (mut everywhere, mut committed_elsewhere) = (Some(ours), Index(0));
        for node in &self.others {
            let theirs = peers.get(*node).and_then(|it| it.reached_in(self.id));
            everywhere = everywhere.min(theirs.map(|it| it.durable));
            committed_elsewhere =
                committed_elsewhere.max(theirs.map_or(Index(0), |it| it.committed.min(ours)));
        }
        self.established |= everywhere.is_some();
        self.service.note_queueing(cx, &self.others);
        self.service.release(cx, everywhere.unwrap_or_default(), &self.others);
        let mut limit = everywhere.unwrap_or_default().min(recorded).max(committed_elsewhere);
        if mutants::active(Mutant::CommitAlone) {
            limit = ours;
        }
        let commits = cx.durable.log.committed().index < limit;
        while cx.durable.log.committed().index < limit {
            self.apply(cx, limit);
        }
        // An entry of an earlier view proves less, since its writer has not been answered.
        if commits && cx.durable.log.committed().view == self.id {
            self.others.iter().for_each(|it| cx.shared.connections.note_commit(Peer::Node(*it)));
        }

        self.acknowledge(cx, newly_durable.is_some(), steady_until);
        everywhere.map(|index| cx.durable.log.position_at(index))
    }

    /// Applies entries up to `limit`. It stops after a `Compare` entry, so that every member reads
    /// its store at exactly that index.
    fn apply(&mut self, cx: &mut Cx, limit: Index) {
        let (mut comparison, mut has_policy) = (None, false);
        for (position, entry) in cx.durable.log.unapplied().take_while(|(at, _)| at.index <= limit)
        {
            if let Entry::Write(write) = entry {
                prefetch(&**write);
            }
            has_policy |= matches!(entry, Entry::Fence { .. } | Entry::Delete { .. });
            if !self.repairer.is_idle() {
                self.repairer.exclude_written(entry);
            }
            comparison = Some(match *entry {
                _ if position.view != self.id => continue,
                Entry::Compare { volume, from } => (position.index, volume, None, from),
                Entry::CompareLayer { image, parent, from } => {
                    (position.index, image, Some(parent), from)
                }
                _ => continue,
            });
            break;
        }
        if has_policy {
            // It may change whether the gateways' connections are attended.
            cx.wake_at(cx.now);
        }
        let was_wanted = cx.durable.rescrub == Rescrub::Wanted;
        cx.record(Step::Commit(comparison.map_or(limit, |(index, ..)| index)));
        self.follows_layout &= was_wanted || cx.durable.rescrub != Rescrub::Wanted;
        self.service.note_verdicts(&cx.durable.verdicts);
        if !cx.durable.roll_calls.is_empty() || comparison.is_some() {
            self.follow_commit(cx, comparison);
        }
    }

    /// Makes the calls that a commit has asked for, and the `comparison` at which it has stopped.
    #[cold]
    fn follow_commit(
        &mut self,
        cx: &mut Cx,
        comparison: Option<(Index, VolumeId, Option<VolumeId>, u64)>,
    ) {
        if cx.durable.log.open_muster().is_some() {
            cx.wake_at(cx.now);
        }
        for (gateway, call) in std::mem::take(&mut cx.durable.roll_calls) {
            for lane in
                cx.shared.clients.watching(cx.group).filter(|it| it.process() == gateway.process())
            {
                cx.shared.connections.send(Peer::Gateway(lane), cx.group, call.clone());
            }
        }
        if let Some((index, volume, parent, from)) = comparison {
            let is_first = self.verifier.note_step(&cx.durable.log);
            let purpose = Purpose::View(self.id, ViewQuery::Compare(index, volume, from, is_first));
            cx.query(verify::digest_query(cx, volume, parent, from), purpose);
        }
    }

    /// As the sequencer, logs which sites have dropped out, unless the log already says so.
    fn log_sites(&mut self, cx: &mut Cx) {
        let roll = cx
            .membership()
            .filter(|_| cx.shared.in_force >= Version::TAGGED)
            .map(|it| SiteRoll { unclean_exits: it.last_unclean_exit });
        if let Some(roll) = roll.filter(|it| cx.durable.log.site_roll() != Some(*it)) {
            self.append(cx, Entry::Sites(roll));
        }
    }

    /// Has it logged that a gateway of `site` has been cut off.
    pub(super) fn log_cut(&mut self, cx: &mut Cx, site: Site) {
        match self.sequencer == cx.shared.id {
            true if cx.durable.log.version() < Version::TAGGED => {}
            true => _ = self.append(cx, Entry::Cut(site)),
            false => self.send(cx, self.sequencer, ViewMessage::Cut(site)),
        }
    }

    /// As the sequencer, ends the wait for the answers to the entry `loss`.
    pub(super) fn log_end_of_muster(&mut self, cx: &mut Cx, loss: Index) {
        if self.sequencer == cx.shared.id {
            self.append(cx, Entry::EndMuster(loss));
        }
    }

    /// As the sequencer, logs `quorum` unless the log already ends with it.
    pub(super) fn set_quorum(&mut self, cx: &mut Cx, quorum: Quorum) {
        if self.sequencer == cx.shared.id && cx.durable.log.quorums().last() != Some(quorum) {
            self.append(cx, Entry::Quorum(quorum));
        }
    }

    pub(super) fn layout_changed(&mut self) {
        self.follows_layout = false;
    }

    /// Logs what the layout and this replica's state call for, once for each layout.
    ///
    /// The sequencer logs the volume changes that the manager wants. Any member also asks it to log
    /// the volumes that the member deleted while absent, the fences that the log lacks, and a new
    /// scrub pass if its recovery or a checkpoint found damage.
    #[inline]
    pub(super) fn follow_layout(&mut self, cx: &mut Cx) {
        if !std::mem::replace(&mut self.follows_layout, true) {
            self.log_layout(cx);
        }
    }

    #[inline(never)]
    fn log_layout(&mut self, cx: &mut Cx) {
        self.log_version(cx, cx.shared.in_force);
        for volume in cx.durable.log.deleted_early().clone() {
            match self.sequencer == cx.shared.id {
                true => _ = self.append(cx, Entry::Delete { volume }),
                false => self.send(cx, self.sequencer, ViewMessage::Deleted(volume)),
            }
        }
        if cx.durable.rescrub == Rescrub::Wanted && !mutants::active(Mutant::SkipRescrub) {
            match self.sequencer == cx.shared.id {
                true => self.rescrub(cx, cx.shared.id),
                false => self.send(cx, self.sequencer, ViewMessage::Rescrub),
            }
        }
        if self.sequencer == cx.shared.id {
            self.schedule_scrub(cx);
            self.log_sites(cx);
        }
        let (layout, log) = (&cx.durable.layout, &cx.durable.log);
        let given_up = layout.given_up_volumes.iter().filter(|it| !log.volumes().contains_key(*it));
        let given_up = BTreeSet::from_iter(given_up);
        let ours = layout.volumes.iter().filter(|spec| {
            spec.shard == cx.durable.placement.shard && !given_up.contains(&spec.id)
        });
        let fences = cx.durable.wanted_fences.iter().filter(|(volume, wanted)| {
            let is_new = || !log.is_deleted(*volume) && ours.clone().any(|it| it.id == *volume);
            log.fences().get(volume).is_none_or(|it| !it.policy().includes(wanted))
                && (log.volumes().contains_key(volume) || is_new())
        });
        let fences = fences.map(|(volume, policy)| (volume, Box::new(policy.clone())));
        if self.sequencer != cx.shared.id {
            for (volume, policy) in Vec::from_iter(fences) {
                self.send(cx, self.sequencer, ViewMessage::Fence(volume, policy));
            }
            return;
        }
        let fences = fences.map(|(volume, policy)| Entry::Fence { volume, policy });
        let resizes = ours
            .clone()
            .filter(|spec| {
                !log.is_deleted(spec.id) && log.volumes().get(&spec.id) < Some(&spec.size)
            })
            .filter_map(|&VolumeSpec { id: volume, size, .. }| {
                match layout.snapshots.clones.get(&volume) {
                    Some(&origin) if !log.volumes().contains_key(&volume) => Some(Entry::Clone {
                        volume,
                        origin,
                        size: size.max(log.size_of_origin(origin)?),
                    }),
                    _ => Some(Entry::Resize { volume, size }),
                }
            });
        let to_delete = layout
            .deleted_volumes
            .iter()
            .chain(given_up.iter().copied())
            .filter(|volume| !log.is_deleted(**volume));
        let calendar = &mut cx.shared.calendar;
        let to_delete = to_delete.filter(|it| calendar.has_ended(log.lock_of_volume(**it)));
        let deletions = Vec::from_iter(to_delete.map(|volume| Entry::Delete { volume: *volume }));
        let snapshots = layout.snapshots.deleted.iter().filter(|order| log.has_snapshot(**order));
        let known_locks = &layout.snapshots.locks;
        let snapshots = snapshots.filter(|order| log.locks().get(order) <= known_locks.get(order));
        let snapshots = snapshots.filter(|it| calendar.has_ended(log.locks().get(it).copied()));
        let deletions = deletions.into_iter().chain(snapshots.copied().map(Entry::DeleteSnapshot));
        let locks = known_locks.iter().filter(|(order, until)| {
            log.has_snapshot(**order) && log.locks().get(order) < Some(until)
        });
        let locks = locks.map(|(order, until)| Entry::LockSnapshot(*order, *until));
        // Fences come first, so that a volume that is created exclusive is never shared.
        for entry in fences.chain(resizes).chain(deletions).chain(locks).collect::<Vec<_>>() {
            self.append(cx, entry);
        }
    }

    /// `written` has the sectors that were written or repaired while the query was at the store.
    pub(super) fn handle_answer(
        &mut self,
        cx: &mut Cx,
        query: ViewQuery,
        answer: Answer,
        written: &Written,
    ) {
        match (query, answer) {
            (ViewQuery::Fetch(node, id, volume), Answer::Read(mut pieces)) => {
                self.reads.fetches -= 1;
                self.note_damage(cx, volume, &pieces, &written.sectors);
                // The store reads zeros there, which would spoil a member that still has the image.
                if cx.durable.log.has_released(volume) {
                    pieces.iter_mut().for_each(|it| it.content = Content::Lost(it.extent().len));
                }
                self.send(cx, node, ViewMessage::Fetched(id, pieces));
            }
            (ViewQuery::Compare(index, volume, from, _), Answer::Digest(digests)) => {
                cx.note_scrubbed(volume, from, &digests);
                self.repair_blocks(cx, volume, &digests, &written.sectors);
                // The answer to a step that has been abandoned may come after that to a later one.
                if self.unsent_digests.as_ref().is_none_or(|(other, _)| *other < index) {
                    self.unsent_digests = Some((index, digests));
                }
            }
            (ViewQuery::WriteBack, Answer::Read(pieces)) => {
                self.handle_write_back_read(cx, &pieces, written)
            }
            (ViewQuery::Trim(ticket), Answer::Map(shared)) => {
                self.service.requeue_trim(ticket, !shared.is_empty())
            }
            _ => unreachable!("the answer does not match the query"),
        }
    }
}
