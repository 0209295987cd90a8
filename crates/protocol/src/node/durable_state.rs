//! A node's durable state, apart from the volumes' contents. It is the result of applying the
//! journal's records in order.
//!
//! The running node and recovery both build it with [`DurableState::apply`], so they cannot
//! disagree.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::damage::LogDamage;
use super::lacking::Lacking;
use super::resync::{Kept, KeptStep, Staging, StagingStep};
use crate::dirty::DirtyLogStep;
use crate::dirty::at_risk::AtRisk;
use crate::dirty::dirty_log::DirtyLog;
use crate::dirty::restores::Restores;
use crate::log::fence::WantedFences;
use crate::log::history::Verdict;
use crate::log::snapshots::{Move, Snapshots};
use crate::log::{Applied, Entry, Log, Tail};
use crate::membership::{Acceptor, AcceptorStep, Image};
use crate::types::claim::{Claim, Claims};
use crate::types::config::{Config, ConfigId, TailLimit, Timeline};
use crate::types::extent::{Content, Extent, Piece};
use crate::types::fence::FencePolicy;
use crate::types::ids::{GatewayId, GroupId, NodeId, VolumeId, WitnessId};
use crate::types::layout::{Layout, Placement, ResyncLimit};
use crate::types::position::{Index, Position, View};
use crate::types::scrub::Rescrub;
use crate::types::snapshot::SnapshotOrder;
use crate::types::status::Exposure;
use crate::types::store::{Change, EncodedState, ImageId, Part, Unencoded};
use crate::types::summed::Summed;
use crate::types::time::WallTime;
use crate::types::version::Version;
use crate::util::codec;
use crate::util::prefetch::{prefetch, prefetch_start};
use crate::util::settled::Settled;
use crate::util::shareable::Shareable;
use crate::util::tables::{Map, SmallVec};
use crate::wire::message::GroupMessage;
use crate::wire::message::QuorumState;

/// One record of the journal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// Recovery found that records which had been durable are gone.
    Damaged,
    /// Changes nothing, but forces the lazy records before it to be written.
    Flush,
    Layout(NodeId, Box<Layout>),
    DeleteGroup(GroupId),
    /// Drops this node's copy of a group that goes on at other nodes.
    DropReplica(GroupId),
    Step(GroupId, Step),
    ResyncLimit(ResyncLimit),
}

/// A record about one copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    Append(Entry),
    Commit(Index),
    Enter(View, Box<Tail>),
    Acceptor(Box<AcceptorStep>),
    /// Changes nothing. Writing it shows a witness that the disk works.
    Probe,
    /// Another member has vouched for a log that was damaged.
    Vouched,
    /// Good sectors from another member, in place of ones that failed their checksum.
    Repair(VolumeId, Vec<Piece>),
    /// These sectors cannot be read here, and the other members have yet to be asked for them.
    Lacks(VolumeId, Vec<Extent>),
    /// These sectors cannot be read here, and no other member of the view could supply them.
    LostEverywhere(VolumeId, Vec<Extent>),
    DirtyLog(NodeId, DirtyLogStep),
    /// Replaces the list of members that have been omitted from a view and may not have caught up.
    Omit(SmallVec<NodeId>),
    /// The copy will offer no further view nonce for a view with this number, nor for a lower one.
    PromiseView(u32),
    Staging(StagingStep),
    /// The log has turned out to be short of the witness's watermark, so it has lost entries.
    FellShort,
    /// This copy is out, and saves how far the members' log has got.
    Watermark(Timeline, Position),
    /// The copy is out, or is trusted and has a witness that decides. It need not hear the earlier ones.
    ForgetFormerWitnesses,
    /// The store has lost blocks of this copy, so the copy is owed a pass of the scrub.
    BlocksLost,
    /// The scrub has read these sectors, which could not be read before.
    Readable(VolumeId, Vec<Extent>),
    /// This copy is a recorder, and saves which run of a member may use it.
    Claim(NodeId, Claim),
    /// These copies take no part in the view that has just been entered.
    GoOnWithout(Vec<NodeId>),
    /// This copy is out, and discards the part of its tail that the members never had.
    Truncate(TailLimit),
    Kept(KeptStep),
    /// This copy is out, and saves the count of writes at risk that a member sent with its position.
    RecordedCount(ConfigId, Exposure),
}

impl Record {
    /// Whether nothing waits for this record, so that it may stay queued until another needs a
    /// sync.
    pub fn is_lazy(&self) -> bool {
        match self {
            Record::Step(_, Step::Commit(_) | Step::LostEverywhere(..)) => true,
            Record::Step(_, Step::DirtyLog(_, step)) => step.is_lazy(),
            _ => false,
        }
    }

    /// Whether it accepts or learns a configuration in which `node` is the only member of a shard.
    pub fn leaves_alone(&self, node: NodeId) -> bool {
        let Record::Step(_, Step::Acceptor(step)) = self else { return false };
        matches!(&**step, AcceptorStep::Accept(it) | AcceptorStep::Active(it) if it.is_alone(node))
    }

    /// The bytes of volumes' data that this record holds.
    pub fn payload(&self) -> u64 {
        match self {
            Record::Step(_, Step::Append(entry)) => entry.payload(),
            Record::Step(_, Step::Enter(_, tail)) => tail.payload(),
            Record::Step(
                _,
                Step::Repair(_, pieces) | Step::Staging(StagingStep::Chunk { pieces, .. }),
            ) => pieces.iter().map(Piece::payload).sum(),
            _ => 0,
        }
    }

    /// The part of a host's write that this record holds, if any.
    pub fn write(&self) -> Option<&Piece> {
        match self {
            Record::Step(_, Step::Append(Entry::Write(write))) => Some(&write.piece),
            _ => None,
        }
    }
}

/// Everything that a node's journal records, for all of its copies.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DurableState {
    /// Each replica is shared with a checkpoint until it next changes.
    replicas: Map<GroupId, Shareable<DurableReplica>>,
    /// The deleted groups, kept so that an old catalog cannot bring one back.
    deleted: BTreeSet<GroupId>,
    /// What each dropped copy had promised and learnt. A later copy of the same group starts from
    /// it, because this node may be the only one that can tell a witness with an old disk that a
    /// configuration has been replaced.
    dropped: BTreeMap<GroupId, Acceptor>,
    pub(super) resync_limit: ResyncLimit,
}

/// What a copy has gained since version 18. In a checkpoint, a list of these follows the [`DurableState`],
/// each with its group, unless there are none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReplicaAddition {
    Restores(Restores),
}

impl DurableState {
    /// Applies one record, and appends what it means for the store to `changes`.
    pub fn apply(&mut self, record: &Record, changes: &mut Vec<Change>) {
        match record {
            Record::Damaged => {
                for durable in self.replicas.values_mut() {
                    let durable = durable.make_mut();
                    (durable.damage, durable.rescrub) =
                        (LogDamage::SinceAcceptance, Rescrub::Wanted);
                }
            }
            Record::Flush => {}
            Record::ResyncLimit(limit) => self.resync_limit = *limit,
            Record::Layout(node, layout) => match self.replica_mut(layout.group) {
                Some(durable) => {
                    Layout::clone_from(&mut durable.layout, layout);
                    durable.wanted_fences.follow(layout);
                    durable.may_be_polled |= layout.snapshots.rollback.is_some();
                    durable.dirty_logs.retain(|node, _| {
                        layout
                            .placement_of(*node)
                            .is_some_and(|it| it.shard == durable.placement.shard)
                    });
                }
                None => {
                    let Some(mut durable) = DurableReplica::new(*node, layout) else { return };
                    if let Some(acceptor) = self.dropped.remove(&layout.group) {
                        durable.acceptor = acceptor;
                    }
                    self.replicas.insert(layout.group, Shareable::new(durable));
                }
            },
            Record::DeleteGroup(group) | Record::DropReplica(group) => {
                let removed = self.replicas.swap_remove(group);
                if matches!(record, Record::DeleteGroup(_)) {
                    self.deleted.insert(*group);
                    self.dropped.remove(group);
                } else if let Some(durable) = &removed {
                    self.dropped.insert(*group, durable.acceptor.without_image());
                }
                changes.extend(removed.iter().flat_map(|it| it.kept.release_all(*group)));
                changes.push(Change::DiscardStaged { group: *group });
                let image = |volume| ImageId { group: *group, volume };
                let snapshots =
                    removed.iter().flat_map(|it| it.log.snapshots().images()).map(image);
                changes.extend(snapshots.map(|snapshot| Change::Unpin { snapshot }));
                let volumes = removed.map(|durable| durable.log.volumes().clone());
                let volumes = volumes.unwrap_or_default().into_keys().map(image);
                changes.extend(volumes.map(|volume| Change::DropVolume { volume }));
            }
            Record::Step(group, step) => {
                if let Some(durable) = self.replica_mut(*group) {
                    durable.apply(step, changes);
                }
            }
        }
    }

    /// Whether any copy is the only member of its shard, or has agreed to be.
    pub fn has_lone_copy(&self) -> bool {
        self.replicas.values().map(|durable| &durable.acceptor).any(|acceptor| {
            let mut configs = acceptor.membership().into_iter().chain(&acceptor.accepted);
            configs.any(|config| config.is_alone(acceptor.node))
        })
    }

    /// The writes that a copy's image has on top of the store: those of its unapplied log.
    pub fn unapplied(&self, group: GroupId) -> Vec<Change> {
        let mut changes = Vec::new();
        if let Some(mut durable) = self.replica(group).cloned() {
            durable.commit(durable.log.end().index, &mut changes);
        }
        changes
    }

    /// The volumes that a copy would offer to hosts once its whole log has been applied.
    pub fn volumes(&self, group: GroupId) -> Vec<VolumeId> {
        self.settled_log(group).volumes().keys().copied().collect()
    }

    /// The same for its snapshots.
    pub fn snapshots(&self, group: GroupId) -> Snapshots {
        self.settled_log(group).snapshots().clone()
    }

    /// The same for a rollback that it has prepared and not ended. It names the snapshot that is kept.
    pub fn prepared_rollback(&self, group: GroupId) -> Option<SnapshotOrder> {
        self.settled_log(group).rollbacks().prepared().map(|it| it.keeps.order)
    }

    fn settled_log(&self, group: GroupId) -> Log {
        let Some(mut durable) = self.replica(group).cloned() else { return Log::default() };
        durable.commit(durable.log.end().index, &mut Vec::new());
        durable.log
    }

    pub fn log_end(&self, group: GroupId) -> Option<Index> {
        self.replica(group).map(|durable| durable.log.end().index)
    }

    /// Whether a copy's log lets the other members commit without it.
    pub fn may_be_omitted(&self, group: GroupId) -> bool {
        self.replica(group).is_some_and(|durable| durable.quorum() != QuorumState::All)
    }

    /// The policy that a copy would put into its log, from all the layouts that it has had.
    pub fn wanted_fences(&self, group: GroupId, volume: VolumeId) -> Option<&FencePolicy> {
        let mut wanted = self.replica(group)?.wanted_fences.iter();
        wanted.find(|(id, _)| *id == volume).map(|(_, policy)| policy)
    }

    pub(super) fn for_checkpoint(&mut self) -> Unencoded {
        self.replicas.values_mut().for_each(Shareable::share);
        let durable_state = self.clone();
        Unencoded::new(move || durable_state.encode())
    }

    /// The state as a checkpoint saves it. Its parts are the bitmaps of the dirty maps.
    pub fn encode(&self) -> EncodedState {
        let (mut rest, empty) = (self.clone(), Arc::new(RoaringBitmap::new()));
        let is_untagged = |it: &DurableReplica| it.log.version() < Version::TAGGED;
        for durable in rest.replicas.values_mut() {
            if !durable.dirty_logs.is_empty() && is_untagged(durable) {
                durable.make_mut().dirty_logs = durable.dirty_logs_in_format();
            }
        }
        let take = |bitmap: &mut _| std::mem::replace(bitmap, empty.clone()) as Arc<dyn Part>;
        let parts = rest.bitmaps_mut().map(take).collect();
        let restored = rest.replicas.iter().filter(|(_, it)| !it.restores.is_empty());
        let additions = Vec::from_iter(
            restored.map(|(group, it)| (*group, ReplicaAddition::Restores(it.restores.clone()))),
        );
        // The folder has been marked with the version of any log.
        let version = self.replicas.values().map(|it| it.log.version()).max().unwrap_or_default();
        let settled = rest.replicas.values();
        let settled = settled.flat_map(|it| [it.layout.encoded(), it.wanted_fences.encoded()]);
        let mut encoded = match version >= Version::FACTS {
            true => codec::encode_to_store(&rest, settled),
            false => version.codec().encode(&rest),
        };
        if !additions.is_empty() {
            codec::append(&additions, &mut encoded);
        }
        EncodedState { rest: encoded.into(), parts }
    }

    pub fn decode_part(encoded: &[u8]) -> Option<Arc<dyn Part>> {
        Some(Arc::new(RoaringBitmap::deserialize_from(encoded).ok()?))
    }

    /// The reverse of [`encode`](DurableState::encode).
    pub fn decode(encoded: EncodedState) -> postcard::Result<DurableState> {
        const MISMATCH: postcard::Error = postcard::Error::DeserializeBadEncoding;
        let (mut durable_state, more): (DurableState, _) = codec::take(&encoded.rest)?;
        let additions = if more.is_empty() { Vec::new() } else { codec::from_bytes(more)? };
        for (group, addition) in additions {
            let ReplicaAddition::Restores(restores) = addition;
            durable_state.replica_mut(group).ok_or(MISMATCH)?.restores = restores;
        }
        let mut parts = encoded.parts.into_iter();
        for bitmap in durable_state.bitmaps_mut() {
            let part: Arc<dyn Any + Send + Sync> = parts.next().ok_or(MISMATCH)?;
            *bitmap = part.downcast().map_err(|_| MISMATCH)?;
        }
        parts.next().map_or(Ok(durable_state), |_| Err(MISMATCH))
    }

    fn bitmaps_mut(&mut self) -> impl Iterator<Item = &mut Arc<RoaringBitmap>> {
        // The others have none, and need not be copied.
        let replicas = self.replicas.values_mut();
        let with_maps = replicas.filter(|it| {
            !it.dirty_logs.is_empty() || it.staging.is_some() || !it.restores.is_empty()
        });
        with_maps.flat_map(|durable| durable.make_mut().bitmaps_mut())
    }

    pub(super) fn is_news(&self, node: NodeId, layout: &Layout) -> bool {
        match self.replicas.get(&layout.group) {
            Some(durable) => {
                layout.revision >= durable.layout.revision && *layout != *durable.layout
            }
            None => layout.placement_of(node).is_some() && !self.deleted.contains(&layout.group),
        }
    }

    pub(super) fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.replicas.keys().copied()
    }

    pub(super) fn replica(&self, group: GroupId) -> Option<&DurableReplica> {
        self.replicas.get(&group).map(|it| &**it)
    }

    /// Spares the search if the copy still has this `place` among the others, and corrects that if not.
    #[inline]
    pub(super) fn replica_near(
        &mut self,
        place: &mut u32,
        group: GroupId,
    ) -> Option<&mut DurableReplica> {
        if self.replicas.get_index(*place as usize).is_none_or(|(it, _)| *it != group) {
            *place = self.place_of(group)?;
        }
        Some(self.replicas[*place as usize].make_mut())
    }

    pub(super) fn replica_at(&self, place: u32) -> Option<&DurableReplica> {
        self.replicas.get_index(place as usize).map(|(_, it)| &**it)
    }

    #[cold]
    fn place_of(&self, group: GroupId) -> Option<u32> {
        self.replicas.get_index_of(&group).map(|it| it as u32)
    }

    pub(super) fn replica_mut(&mut self, group: GroupId) -> Option<&mut DurableReplica> {
        self.replicas.get_mut(&group).map(Shareable::make_mut)
    }
}

/// The durable state of one copy of one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct DurableReplica {
    pub(super) placement: Placement,
    pub(super) layout: Settled<Layout>,
    pub(super) wanted_fences: Settled<WantedFences>,
    pub(super) acceptor: Acceptor,
    pub(super) log: Log,
    /// The timeline whose history the log belongs to.
    pub(super) timeline: Timeline,
    pub(super) damage: LogDamage,
    pub(super) rescrub: Rescrub,
    /// Whether more blocks have been lost since the running pass began, so that another must
    /// follow. If each loss restarted the pass, a disk with much damage would never finish one.
    rescrub_again: bool,
    pub(super) lacking: Lacking,
    pub(super) at_risk: AtRisk,
    /// Whether this copy was a member until a promotion left it out.
    pub(super) deposed: bool,
    /// What each absent copy has missed. Boxed, since a tree makes room for eleven at once.
    pub(super) dirty_logs: BTreeMap<NodeId, Box<DirtyLog>>,
    /// The members that are known to have been omitted from a view. Each has a dirty map too.
    pub(super) omitted: SmallVec<NodeId>,
    /// The view number in the last [`Step::PromiseView`].
    pub(super) promised_view: u32,
    /// The furthest position that a survivor has had this copy save.
    pub(super) watermark: Option<(Timeline, Position)>,
    pub(super) claims: Claims,
    /// The witnesses that this member has turned from since it was last trusted. Any of them may have
    /// let the other members go on alone, so a further restart must not end the wait for them.
    pub(super) former_witnesses: SmallVec<WitnessId>,
    pub(super) staging: Option<Staging>,
    /// The sectors that this copy has replaced, and has yet to read and save.
    pub(super) kept: Kept,
    /// The last [`Step::RecordedCount`].
    pub(super) recorded_count: Option<(ConfigId, Exposure)>,
    /// Whether any layout has had a rollback, on which another shard may need this one's vote.
    pub(super) may_be_polled: bool,
    /// It is saved as a [`ReplicaAddition`].
    #[serde(skip)]
    pub(super) restores: Restores,
    /// The entries of the latest commit that have more to say than that, for the leader that answers them.
    #[serde(skip)]
    pub(super) verdicts: Vec<(Index, Verdict)>,
    /// The roll calls and inquiries of the last commit.
    #[serde(skip)]
    pub(super) roll_calls: Vec<(GatewayId, GroupMessage)>,
}

impl DurableReplica {
    /// The end of the last lock that keeps this copy from being deleted.
    pub(super) fn kept_until(&self) -> Option<WallTime> {
        let locks = self.log.volumes().keys().filter_map(|it| self.log.lock_of_volume(*it));
        // The shard that keeps a locked volume cannot serve it without the others.
        let in_any_shard = self.layout.snapshots.locks.values().copied();
        locks.chain(in_any_shard.filter(|_| !self.layout.volumes.is_empty())).max()
    }

    fn new(node: NodeId, layout: &Layout) -> Option<DurableReplica> {
        let is_founder = !layout.founded && layout.founders().any(|it| it.node == node);
        Some(DurableReplica {
            placement: layout.placement_of(node)?,
            layout: layout.clone().into(),
            wanted_fences: WantedFences::of(layout).into(),
            acceptor: match is_founder {
                true => Acceptor::founder(node, Config::first(layout)),
                false => Acceptor::blank(node),
            },
            log: Log::default(),
            timeline: Timeline::default(),
            damage: LogDamage::None,
            rescrub: Rescrub::NotNeeded,
            rescrub_again: false,
            lacking: Lacking::default(),
            at_risk: AtRisk::after(layout.birth.filter(|_| is_founder).map(|_| View::default())),
            deposed: false,
            dirty_logs: BTreeMap::new(),
            omitted: SmallVec::new(),
            promised_view: 0,
            watermark: None,
            claims: Claims::default(),
            former_witnesses: SmallVec::new(),
            staging: None,
            kept: Kept::default(),
            restores: Restores::default(),
            verdicts: Vec::new(),
            roll_calls: Vec::new(),
            recorded_count: None,
            may_be_polled: layout.snapshots.rollback.is_some(),
        })
    }

    /// Starts to load what a write needs of it.
    #[inline]
    pub(super) fn prefetch(&self) {
        let DurableReplica { log, layout, lacking, at_risk, dirty_logs, restores, .. } = self;
        prefetch(log);
        prefetch(&layout.group);
        prefetch(lacking);
        prefetch(at_risk);
        prefetch(dirty_logs);
        prefetch(restores);
        prefetch_start(&self.staging, 1);
        prefetch(&self.verdicts);
        prefetch(&self.roll_calls);
        prefetch(&self.timeline);
        prefetch(&self.rescrub);
    }

    pub(super) fn image(&self, volume: VolumeId) -> ImageId {
        ImageId { group: self.layout.group, volume }
    }

    #[inline]
    pub(super) fn apply(&mut self, step: &Step, changes: &mut Vec<Change>) {
        match step {
            Step::Append(entry) => self.log.append(entry.clone()),
            Step::Commit(index) => self.commit(*index, changes),
            _ => self.apply_rare(step, changes),
        }
    }

    #[inline(never)]
    fn apply_rare(&mut self, step: &Step, changes: &mut Vec<Change>) {
        match step {
            Step::Append(_) | Step::Commit(_) => self.apply(step, changes),
            Step::Enter(view, tail) => self.log.enter(*view, tail),
            Step::GoOnWithout(nodes) => self.log.go_on_without(nodes, self.timeline),
            Step::Truncate(limit) if self.exceeds(*limit) => self.log.truncate(limit.index),
            Step::Truncate(_) => {}
            Step::Acceptor(step) => match &**step {
                AcceptorStep::Active(config) => self.come_under(config, changes),
                step @ AcceptorStep::Accept(_) => {
                    self.damage.accept();
                    self.acceptor.apply(step);
                }
                step @ AcceptorStep::Readmit => {
                    self.damage.accept();
                    self.admit_staged(changes);
                    self.acceptor.apply(step);
                    self.omitted.clear();
                }
                step @ AcceptorStep::Promise(term) => {
                    let last = self.acceptor.promised.map(|last| last.witness);
                    let is_new = |it: &WitnessId| !self.former_witnesses.contains(it);
                    let former = last.filter(|it| *it != term.witness && is_new(it));
                    self.former_witnesses.extend(former);
                    self.acceptor.apply(step);
                }
                step => self.acceptor.apply(step),
            },
            Step::ForgetFormerWitnesses => self.former_witnesses.clear(),
            Step::Probe => {}
            Step::Watermark(timeline, position) => {
                let both = self.watermark.into_iter().chain([(*timeline, *position)]);
                self.watermark =
                    both.max_by_key(|(timeline, position)| (*timeline, position.index));
            }
            Step::RecordedCount(config, count) => self.recorded_count = Some((*config, *count)),
            Step::Claim(node, claim) => self.claims.insert(*node, *claim),
            Step::FellShort => self.damage = self.damage.max(LogDamage::BeforeAcceptance),
            Step::Vouched => self.damage = LogDamage::None,
            Step::Repair(volume, pieces) => {
                self.dirty_logs.values_mut().for_each(|dirty_log| {
                    dirty_log.note_repaired(*volume, pieces, self.log.snapshots())
                });
                pieces.iter().for_each(|it| self.lacking.note_readable(*volume, it.extent()));
                let write = |piece| Change::Write { volume: self.image(*volume), piece };
                changes.extend(pieces.iter().cloned().map(Summed::from).map(write));
            }
            Step::Lacks(volume, extents) => {
                for extent in extents.iter().filter(|_| self.log.has_image(*volume)) {
                    self.lacking.note_unreadable(*volume, *extent);
                    if let Some(staging) = &mut self.staging {
                        staging.lacking.note_unreadable(*volume, *extent);
                    }
                }
                self.scrub_if_overflowed();
            }
            Step::Readable(volume, extents) => {
                extents.iter().for_each(|extent| self.lacking.note_readable(*volume, *extent))
            }
            Step::LostEverywhere(volume, extents) => {
                for extent in extents.iter().filter(|_| self.log.has_image(*volume)) {
                    self.lacking.note_unavailable(*volume, *extent);
                    for dirty_log in self.dirty_logs.values_mut() {
                        dirty_log.bad_sectors.confirm(*volume, *extent);
                    }
                }
            }
            Step::DirtyLog(node, step) => {
                self.recall_ancestries();
                // The joiner may inherit the others.
                self.dirty_logs.values_mut().for_each(|it| it.detach_ancestry());
                self.dirty_logs.entry(*node).or_default().apply(step, &self.log)
            }
            Step::PromiseView(number) => self.promised_view = *number,
            Step::Omit(members) => {
                let before = std::mem::replace(&mut self.omitted, members.clone());
                self.dirty_logs.retain(|node, _| members.contains(node) || !before.contains(node));
                members.iter().for_each(|node| self.track_writes_missed_by(*node));
                if before.iter().any(|node| !members.contains(node)) {
                    self.ask_again();
                }
            }
            Step::BlocksLost if self.rescrub == Rescrub::Running => self.rescrub_again = true,
            Step::BlocksLost => self.rescrub = Rescrub::Wanted,
            Step::Staging(step) => self.stage(step, changes),
            Step::Kept(step) => {
                changes.extend(self.kept.apply(step, self.layout.group, self.timeline))
            }
        }
    }

    /// A copy that has an entry of a later view has gone on with the members after all, as it does when
    /// they set its removal aside.
    pub(super) fn exceeds(&self, limit: TailLimit) -> bool {
        (limit.node, limit.timeline) == (self.placement.node, self.timeline)
            && self.log.last_entry().view < limit.view
            && self.log.exceeds(limit)
    }

    /// Whether the layout no longer lists this copy, even as one that is being moved away.
    pub(super) fn is_replaced(&self) -> bool {
        self.layout.placement_of(self.placement.node) != Some(self.placement)
    }

    /// Has the members asked again for all that this copy lacks, because they have changed.
    pub(super) fn ask_again(&mut self) {
        self.lacking.retain_volumes(|image| self.log.has_image(image));
        self.lacking.ask_again();
        self.scrub_if_overflowed();
    }

    fn scrub_if_overflowed(&mut self) {
        if self.lacking.has_overflowed() {
            self.rescrub = Rescrub::Wanted;
        }
    }

    /// Starts a dirty map for a copy that has everything committed so far, unless it has one already.
    /// If the copy turns out to have less, the resync compares the images instead.
    fn track_writes_missed_by(&mut self, node: NodeId) {
        // A copy that is being moved away may get its placement back.
        if self.layout.placement_of(node).is_some() {
            let since_now = || Box::new(DirtyLog::since(self.timeline, &self.log));
            self.dirty_logs.entry(node).or_insert_with(since_now);
        }
    }

    fn recall_ancestries(&mut self) {
        self.dirty_logs.values_mut().for_each(|it| it.recall_ancestry(&self.log));
    }

    /// The dirty logs as they may be stored and passed on.
    pub(super) fn dirty_logs_in_format(&self) -> BTreeMap<NodeId, Box<DirtyLog>> {
        let all = self.dirty_logs.iter();
        all.map(|(node, it)| (*node, Box::new(it.in_format_of(&self.log)))).collect()
    }

    pub(super) fn note_applied(&mut self, applied: Applied, changes: &mut Vec<Change>) {
        if !self.dirty_logs.is_empty() {
            DirtyLog::note_applied_in_all(&mut self.dirty_logs, &applied, &self.log);
            self.restores.note_applied(&applied, &self.log);
        } else if !self.restores.is_empty() {
            self.restores = Restores::default();
        }
        self.at_risk.note_applied(&applied);
        match applied {
            Applied::Write(_, write, None) => {
                self.write(write.volume, Arc::unwrap_or_clone(write).piece, changes)
            }
            applied => self.note_rare(applied, changes),
        }
    }

    #[inline(never)]
    fn note_rare(&mut self, applied: Applied, changes: &mut Vec<Change>) {
        match applied {
            Applied::Write(..) | Applied::Grown(..) => {
                applied.pieces().for_each(|(volume, piece)| self.write(volume, piece, changes))
            }
            Applied::Moved(moves) => {
                // After a rollback, a repair of the image that takes a layer over may not reach all that share it.
                let is_repairing = self.rescrub == Rescrub::Running || self.lacking.has_unasked();
                if is_repairing
                    && self.log.rollbacks().has_any()
                    && moves.iter().any(|it| it.from != it.volume)
                {
                    self.apply(&Step::BlocksLost, changes);
                }
                for it @ Move { volume, from, to } in moves {
                    self.lacking.move_layer(it);
                    changes.push(match from == volume {
                        true => Change::Pin { volume: self.image(volume), snapshot: to },
                        false => Change::Unpin { snapshot: self.image(from) },
                    });
                }
            }
            Applied::RolledBack(all) => {
                all.into_iter().for_each(|(volume, image)| self.restore(volume, image, changes))
            }
            Applied::Cloned(volume, image) => self.restore(volume, image, changes),
            Applied::Deleted(volume, images) => {
                self.lacking.retain_volumes(|it| it != volume && !images.contains(&it));
                changes.extend(images.iter().map(|it| Change::Unpin { snapshot: self.image(*it) }));
                changes.push(Change::DropVolume { volume: self.image(volume) })
            }
            Applied::Refused(why) => self.verdicts.push((self.log.committed().index, Err(why))),
            Applied::RollCall(calls, why) => {
                self.verdicts.extend(why.map(|it| (self.log.committed().index, Err(it))));
                self.roll_calls
                    .extend(calls.into_iter().map(|it| (it.0, GroupMessage::RollCall(it.1))));
            }
            Applied::Muster(calls) => {
                let loss = self.log.committed().index;
                self.roll_calls
                    .extend(calls.into_iter().map(|it| (it.0, GroupMessage::Muster(it.1, loss))));
            }
            Applied::Inquiry(calls, why) => {
                let now = self.log.committed().index;
                self.verdicts.push((now, Err(why)));
                self.roll_calls
                    .extend(calls.into_iter().map(|it| (it.0, GroupMessage::Inquiry(it.1, now))));
            }
            Applied::Aborted(calls) => {
                let now = self.log.committed().index;
                self.roll_calls
                    .extend(calls.into_iter().map(|it| (it.0, GroupMessage::Aborted(it.1, now))));
            }
            Applied::Described(it) => {
                self.verdicts.push((self.log.committed().index, Ok(Some(it))))
            }
            // The pass finds again whatever the copy lacks.
            Applied::Rescrub(node) if node == self.placement.node => {
                (self.rescrub, self.lacking) = (Rescrub::Running, Lacking::default())
            }
            Applied::Repeat(..) | Applied::Created(_) | Applied::Rescrub(_) => {}
        }
    }

    fn write(&mut self, volume: VolumeId, piece: Summed, changes: &mut Vec<Change>) {
        self.lacking.note_written(volume, piece.extent(), self.log.snapshots());
        if let Some(staging) = &mut self.staging {
            staging.unchanged.remove(volume, piece.extent());
        }
        changes.push(Change::Write { volume: self.image(volume), piece });
    }

    /// A copy that has released the image gets the volume's sectors from the members that have not.
    fn restore(&mut self, id: VolumeId, snapshot: VolumeId, changes: &mut Vec<Change>) {
        let (volume, len) = (self.image(id), self.log.volumes()[&id]);
        if let Some(staging) = &mut self.staging {
            staging.unchanged.remove(id, Extent { offset: 0, len });
        }
        self.lacking.retain_volumes(|it| it != id);
        if self.log.has_image(snapshot) {
            changes.push(Change::Restore { volume, snapshot });
        } else {
            let piece = Piece { offset: 0, content: Content::Lost(len) }.into();
            changes.push(Change::Write { volume, piece });
        }
        // A repair of the image may come too late to reach the volume, and a pass may be beyond it.
        let is_whole = self.rescrub == Rescrub::NotNeeded && self.lacking.is_empty();
        if !is_whole || !self.log.has_image(snapshot) {
            self.apply(&Step::BlocksLost, changes);
        }
    }

    pub(super) fn commit(&mut self, index: Index, changes: &mut Vec<Change>) {
        self.verdicts.clear();
        self.roll_calls.clear();
        if !self.dirty_logs.is_empty() {
            self.recall_ancestries();
        }
        let passes = (!self.lacking.is_empty()).then(|| self.log.scrub().passes);
        while self.log.committed().index < index {
            let Some(applied) = self.log.apply_next() else { continue };
            self.note_applied(applied, changes);
        }
        if self.rescrub == Rescrub::Running && !self.log.scrub().after_damage {
            let again = std::mem::take(&mut self.rescrub_again);
            self.rescrub = if again { Rescrub::Wanted } else { Rescrub::NotNeeded };
        }
        // No write clears a record that has overflowed. It is made anew once a pass finds no loss.
        let (Some(passes), scrub) = (passes, self.log.scrub()) else { return };
        let is_clean =
            scrub.last_pass.is_some_and(|it| it.blocks_lost == 0 && it.blocks_unrepaired == 0);
        if scrub.passes != passes && is_clean && self.rescrub == Rescrub::NotNeeded {
            self.scrub_if_overflowed();
        }
    }

    /// Records that `config` is active, and merges the staged layer into the image if `config`
    /// admits it. A copy that is then a member starts counting what is at risk, and starts a dirty
    /// map for each copy that has just been removed.
    fn come_under(&mut self, config: &Config, changes: &mut Vec<Change>) {
        let mut before = self.acceptor.membership().cloned();
        if self.acceptor.is_admitted_by(config) {
            before.clone_from(&self.acceptor.active_config);
            self.admit_staged(changes);
        }
        if self.acceptor.accepted.as_ref() == Some(config) && self.acceptor.is_founded_by(config) {
            self.damage.start_afresh();
        }
        if self.acceptor.is_promotion(config) && config.has(self.placement.node) {
            self.log.note_promotion(self.timeline, config.era);
        }
        self.acceptor.apply(&AcceptorStep::Active(config.clone()));
        let current = self.acceptor.image == Image::Current;
        self.deposed = !current
            && (self.deposed
                || before.as_ref().is_some_and(|it| it.id.timeline != config.id.timeline));
        // A copy accepts no configuration that keeps a member which it knows to have been omitted.
        self.omitted.clear();
        if let Some(staging) = &mut self.staging {
            staging.fed_by = None;
        }
        if !current {
            return self.dirty_logs.clear();
        }

        if std::mem::replace(&mut self.timeline, config.id.timeline) != config.id.timeline {
            self.abandon_staged(changes);
            self.damage.start_afresh();
        }
        let before = before.filter(|before| before.id.timeline == config.id.timeline);
        if before.as_ref().is_none_or(|before| before.admissions != config.admissions) {
            self.ask_again();
        }
        let shard = self.placement.shard;
        if !before.as_ref().is_some_and(|before| config.continues_exposure_of(before, shard)) {
            let after = config.exposure_of(shard).map(|_| self.log.end().view);
            self.at_risk = AtRisk::after(after);
        }
        self.dirty_logs.retain(|node, _| before.is_some() && !config.has(*node));
        let former = before.iter().flat_map(|before| before.members_of(shard));
        for removed in former.filter(|placement| !config.has(placement.node)) {
            self.track_writes_missed_by(removed.node);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::config::Seal;
    use crate::types::ids::{ShardIndex, Site};
    use crate::types::layout::{Resume, WhenStale};
    use crate::types::resync::StagingId;
    use crate::types::snapshot::{SnapshotId, SnapshotMark};

    const GROUP: GroupId = GroupId(0);
    const ME: NodeId = NodeId(0);
    const PLACEMENT: Placement = Placement { shard: ShardIndex(0), site: Site::A, node: ME };

    fn layout() -> Layout {
        Layout {
            group: GROUP,
            key: Default::default(),
            revision: 1,
            prefer: Site::A,
            when_stale: WhenStale::Forward,
            resume: Resume::Auto,
            placements: vec![PLACEMENT, Placement { site: Site::B, node: NodeId(1), ..PLACEMENT }],
            vacating: Vec::new(),
            founded: false,
            birth: None,
            volumes: Vec::new(),
            deleted_volumes: Vec::new(),
            given_up_volumes: Vec::new(),
            snapshots: Default::default(),
            fences: Vec::new(),
            verify: 0,
            reads: Default::default(),
            scrub_period: crate::types::scrub::DEFAULT_PERIOD,
            resync: Default::default(),
        }
    }

    fn acceptor_record(step: AcceptorStep) -> Record {
        Record::Step(GROUP, Step::Acceptor(Box::new(step)))
    }

    #[test]
    fn blocks_that_are_lost_during_a_pass_are_owed_another_once_it_has_ended() {
        let mut durable = DurableReplica::new(ME, &layout()).unwrap();
        let mut take = |entry: Option<Entry>| {
            durable.apply(&entry.map_or(Step::BlocksLost, Step::Append), &mut Vec::new());
            durable.commit(durable.log.end().index, &mut Vec::new());
            durable.rescrub
        };
        let (begin, end) = (Some(Entry::Rescrub(ME)), Some(Entry::Scrubbed(Box::default())));
        assert_eq!(take(None), Rescrub::Wanted);
        assert_eq!(take(begin.clone()), Rescrub::Running);
        assert_eq!(take(None), Rescrub::Running);
        assert_eq!(take(end.clone()), Rescrub::Wanted);
        assert_eq!(take(begin), Rescrub::Running);
        assert_eq!(take(end), Rescrub::NotNeeded);
    }

    #[test]
    fn a_checkpoint_has_what_was_written_to_a_clone_but_only_from_version_19() {
        let mark = SnapshotMark { order: SnapshotOrder(8), id: SnapshotId(8) };
        let (volume, clone) = (VolumeId(1), VolumeId(2));
        for version in [Version::SNAPSHOTS, Version::SAFEGUARDS, Version::TAGGED] {
            let mut state = DurableState::default();
            state.apply(&Record::Layout(ME, Box::new(layout())), &mut Vec::new());
            let durable = state.replica_mut(GROUP).unwrap();
            durable.track_writes_missed_by(NodeId(1));
            for entry in [
                Entry::Version(version),
                Entry::Resize { volume, size: 4096 },
                Entry::Snapshot(mark),
                Entry::Clone { volume: clone, origin: mark.id.image_of(volume), size: 4096 },
            ] {
                durable.log.append(entry);
            }
            durable.commit(durable.log.end().index, &mut Vec::new());
            let sector = Piece { offset: 0, content: Content::Zero(512) };
            durable.note_applied(Applied::Grown(clone, sector.into()), &mut Vec::new());

            let (encoded, is_new) = (state.encode(), version >= Version::SAFEGUARDS);
            assert_eq!(codec::Codec::of(&encoded.rest), version.codec());
            let more = codec::take::<DurableState>(&encoded.rest).unwrap().1;
            assert_eq!(!more.is_empty(), is_new);
            let state = DurableState::decode(encoded).unwrap();
            let restores = &state.replica(GROUP).unwrap().restores;
            let rest = is_new.then_some(Extent { offset: 512, len: 3584 });
            assert!(restores.unwritten(clone, Extent::of_blocks(0..1)).eq(rest));
        }
    }

    #[test]
    fn a_limit_spares_a_tail_that_a_later_view_has_added_to() {
        let view = |number| View { number, ..View::default() };
        let limit =
            TailLimit { node: ME, timeline: <_>::default(), view: view(2), index: Index(0) };
        for (views, kept) in [([1, 1], 0), ([1, 2], 2)] {
            let mut durable = DurableReplica::new(ME, &layout()).unwrap();
            for number in views {
                let enter = Step::Enter(view(number), Box::new(durable.log.tail().clone()));
                durable.apply(&enter, &mut Vec::new());
                durable.apply(&Step::Append(Entry::Rescrub(ME)), &mut Vec::new());
            }
            durable.apply(&Step::Truncate(limit), &mut Vec::new());
            assert_eq!(durable.log.end().index, Index(kept));
        }
    }

    /// A copy that has resigned takes `steps`, and then `proposal` becomes active.
    fn check_fresh_start(steps: &[Record], proposal: Config) {
        let accept = acceptor_record(AcceptorStep::Accept(proposal.clone()));
        for (order, stays_damaged) in
            [([Record::Damaged, accept.clone()], false), ([accept, Record::Damaged], true)]
        {
            let first =
                [Record::Layout(ME, Box::new(layout())), acceptor_record(AcceptorStep::Resign)];
            let last = [acceptor_record(AcceptorStep::Active(proposal.clone()))];
            let mut durable_state = DurableState::default();
            for record in [&first[..], steps, &order, &last].concat() {
                durable_state.apply(&record, &mut Vec::new());
            }
            let durable = durable_state.replica(GROUP).unwrap();
            assert_eq!(durable.acceptor.image, Image::Current);
            assert_eq!(durable.damage.exists(), stays_damaged);
        }
    }

    #[test]
    fn founding_a_shard_makes_up_only_for_damage_from_before_it_was_accepted() {
        let other = Placement { shard: ShardIndex(1), site: Site::A, node: NodeId(2) };
        let before = Config::first(&Layout { placements: vec![other], ..layout() });
        let mut proposal = before.clone();
        proposal.id.epoch += 1;
        proposal.members.insert(0, PLACEMENT);
        let accept = acceptor_record(AcceptorStep::Accept(proposal.clone()));
        for (order, stays_damaged) in
            [([Record::Damaged, accept.clone()], false), ([accept, Record::Damaged], true)]
        {
            let first = [
                Record::Layout(ME, Box::new(Layout { founded: true, ..layout() })),
                acceptor_record(AcceptorStep::Active(before.clone())),
            ];
            let last = [acceptor_record(AcceptorStep::Active(proposal.clone()))];
            let mut durable_state = DurableState::default();
            for record in [&first[..], &order, &last].concat() {
                durable_state.apply(&record, &mut Vec::new());
            }
            let durable = durable_state.replica(GROUP).unwrap();
            assert_eq!(durable.acceptor.image, Image::Current);
            assert_eq!(durable.damage.exists(), stays_damaged);
        }
    }

    #[test]
    fn an_admission_makes_up_only_for_damage_from_before_it_was_accepted() {
        let mut proposal = Config::first(&layout());
        proposal.id.epoch += 1;
        proposal.admissions.push((ME, Seal(1)));
        let sealed = DurableReplica::new(NodeId(1), &layout()).unwrap().sealed_state(ME);
        let steps = [
            StagingStep::Begin { id: StagingId(1), committed: Index(0) },
            StagingStep::Seal(Seal(1), Box::new(sealed)),
        ];
        check_fresh_start(&steps.map(|step| Record::Step(GROUP, Step::Staging(step))), proposal);
    }

    #[test]
    fn so_does_a_promotion() {
        let mut proposal = Config::first(&layout());
        proposal.id.timeline = Timeline { promotions: 1, ..proposal.id.timeline };
        check_fresh_start(&[], proposal);
    }
}
