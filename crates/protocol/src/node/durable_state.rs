//! A node's durable state, apart from the volumes' contents. It is the result of applying the
//! journal's records in order.
//!
//! The running node and recovery both build it with [`DurableState::apply`], so they cannot
//! disagree.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::resync::{Staging, StagingStep};
use crate::membership::{Acceptor, AcceptorStep};
use crate::mutants::{self, Mutant};
use crate::types::at_risk::AtRisk;
use crate::types::config::{Config, Timeline};
use crate::types::disk_state::DiskState;
use crate::types::extent::{Extent, Piece};
use crate::types::fence::{FencePolicy, WantedFences};
use crate::types::ids::{GroupId, NodeId, VolumeId};
use crate::types::layout::{Layout, Placement, ResyncLimit};
use crate::types::log::{Applied, Entry, Index, Log, Tail, View};
use crate::types::outcome::Failure;
use crate::types::resync::{BadSectors, Basis, DirtyLog, DirtyLogStep};
use crate::types::scrub::Rescrub;
use crate::types::store::{Change, Unencoded};
use crate::util::tables::{Map, SmallVec};
use crate::wire::message::QuorumState;

/// One record of the journal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// Recovery found that records which had been durable are gone.
    Damaged,
    /// Changes nothing, but forces the lazy records before it to be written.
    Flush,
    /// A group's new layout, and the id of this node.
    Layout(NodeId, Box<Layout>),
    DeleteGroup(GroupId),
    /// Drops this node's replica of a group that goes on at other nodes.
    DropReplica(GroupId),
    Step(GroupId, Step),
    ResyncLimit(ResyncLimit),
}

/// A record about one replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Adds an entry to the end of the log.
    Append(Entry),
    /// Applies the log's entries up to this index.
    Commit(Index),
    /// Enters a view, with the tail of its opener's log.
    Enter(View, Box<Tail>),
    Acceptor(Box<AcceptorStep>),
    /// Changes nothing. Once it is durable, the disk is known to work, and every earlier record is
    /// durable too.
    Probe,
    /// Another member has vouched for a log that was damaged.
    Vouched,
    /// Good sectors from another member, in place of ones that failed their checksum.
    Repair(VolumeId, Vec<Piece>),
    /// Changes the record of what this absent replica has missed.
    DirtyLog(NodeId, DirtyLogStep),
    /// Replaces the list of members that have been omitted from a view and may not have caught up.
    Omit(SmallVec<NodeId>),
    /// The replica will offer no further view nonce for a view with this number, nor for a lower
    /// one.
    PromiseView(u32),
    Staging(StagingStep),
    /// The log has turned out to be short of the witness's watermark, so it has lost entries.
    FellShort,
    /// These sectors failed their checksum, and no other member can read them either.
    LostEverywhere(VolumeId, Vec<Extent>),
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

    /// The part of a host's write that this record holds, if any.
    pub fn write(&self) -> Option<&Piece> {
        match self {
            Record::Step(_, Step::Append(Entry::Write(write))) => Some(&write.piece),
            _ => None,
        }
    }
}

/// Everything that a node's journal records, for all of its replicas.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DurableState {
    /// Each replica is shared with a checkpoint's snapshot until it next changes.
    replicas: Map<GroupId, Arc<DurableReplica>>,
    /// The deleted groups, kept so that an old catalog cannot bring one back.
    deleted: BTreeSet<GroupId>,
    /// What each dropped replica had promised and learnt. A later replica of the same group starts
    /// from it, because this node may be the only one that can tell a witness with an old disk that
    /// a configuration has been replaced.
    dropped: BTreeMap<GroupId, Acceptor>,
    pub(super) resync_limit: ResyncLimit,
}

impl DurableState {
    /// Applies one record, and appends what it means for the store to `changes`.
    pub fn apply(&mut self, record: &Record, changes: &mut Vec<Change>) {
        match record {
            Record::Damaged => {
                for durable in self.replicas.values_mut() {
                    let durable = Arc::make_mut(durable);
                    (durable.damaged, durable.damaged_since_acceptance) = (true, true);
                    durable.rescrub = Rescrub::Wanted;
                }
            }
            Record::Flush => {}
            Record::ResyncLimit(limit) => self.resync_limit = *limit,
            Record::Layout(node, layout) => match self.replica_mut(layout.group) {
                Some(durable) => {
                    durable.layout.clone_from(layout);
                    durable.wanted_fences.follow(layout);
                    durable.dirty_logs.retain(|node, _| {
                        layout
                            .placements_in(durable.placement.shard)
                            .any(|placement| placement.node == *node)
                    });
                }
                None => {
                    let Some(mut durable) = DurableReplica::new(*node, layout) else { return };
                    if let Some(acceptor) = self.dropped.remove(&layout.group) {
                        durable.acceptor = acceptor;
                    }
                    self.replicas.insert(layout.group, Arc::new(durable));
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
                let volumes = removed.map(|durable| durable.log.volumes().clone());
                changes.push(Change::DiscardStaged { group: *group });
                let volumes = volumes.unwrap_or_default().into_keys();
                changes.extend(volumes.map(|volume| Change::DropVolume { volume }));
            }
            Record::Step(group, step) => {
                if let Some(durable) = self.replica_mut(*group) {
                    durable.apply(step, changes);
                }
            }
        }
    }

    /// The writes that a replica's image has on top of the store: those of its unapplied log.
    pub fn unapplied(&self, group: GroupId) -> Vec<Change> {
        let mut changes = Vec::new();
        if let Some(mut durable) = self.replica(group).cloned() {
            durable.commit(durable.log.end().index, &mut changes);
        }
        changes
    }

    /// The volumes that a replica would offer to hosts once its whole log has been applied.
    pub fn volumes(&self, group: GroupId) -> Vec<VolumeId> {
        let Some(mut durable) = self.replica(group).cloned() else { return Vec::new() };
        durable.commit(durable.log.end().index, &mut Vec::new());
        durable.log.volumes().keys().copied().collect()
    }

    pub fn log_end(&self, group: GroupId) -> Option<Index> {
        self.replica(group).map(|durable| durable.log.end().index)
    }

    /// Whether a replica's log lets the other members commit without it.
    pub fn may_be_omitted(&self, group: GroupId) -> bool {
        self.replica(group).is_some_and(|durable| durable.quorum() != QuorumState::All)
    }

    /// The policy that a replica would put into its log, from all the layouts that it has had.
    pub fn wanted_fences(&self, group: GroupId, volume: VolumeId) -> Option<&FencePolicy> {
        let mut wanted = self.replica(group)?.wanted_fences.iter();
        wanted.find(|(id, _)| *id == volume).map(|(_, policy)| policy)
    }

    pub(super) fn snapshot(&self) -> Unencoded {
        let durable_state = self.clone();
        Unencoded::new(move || {
            postcard::to_stdvec(&durable_state).expect("a durable state can be encoded").into()
        })
    }

    /// Whether `layout` must be journalled: it changes a replica's layout, or gives `node` a new
    /// replica.
    pub(super) fn is_new_layout(&self, node: NodeId, layout: &Layout) -> bool {
        match self.replicas.get(&layout.group) {
            Some(durable) => {
                layout.revision >= durable.layout.revision && *layout != durable.layout
            }
            None => layout.placement_of(node).is_some() && !self.deleted.contains(&layout.group),
        }
    }

    pub(super) fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.replicas.keys().copied()
    }

    pub(super) fn replica(&self, group: GroupId) -> Option<&DurableReplica> {
        self.replicas.get(&group).map(Arc::as_ref)
    }

    pub(super) fn replica_mut(&mut self, group: GroupId) -> Option<&mut DurableReplica> {
        self.replicas.get_mut(&group).map(Arc::make_mut)
    }
}

/// The durable state of one replica of one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct DurableReplica {
    pub(super) placement: Placement,
    pub(super) layout: Layout,
    pub(super) wanted_fences: WantedFences,
    pub(super) acceptor: Acceptor,
    pub(super) log: Log,
    /// The timeline whose history the log belongs to.
    pub(super) timeline: Timeline,
    /// Whether the log is known to have lost records that had been durable.
    pub(super) damaged: bool,
    /// Whether recovery has found such a loss since this replica last accepted a proposal.
    damaged_since_acceptance: bool,
    pub(super) rescrub: Rescrub,
    /// The sectors that this replica lacks, and that no member could supply when it was last asked.
    pub(super) bad_sectors: BadSectors,
    pub(super) at_risk: AtRisk,
    /// Whether this replica was a member until a promotion left it out.
    pub(super) deposed: bool,
    /// What each absent replica has missed. The values are boxed, because each node of a `BTreeMap`
    /// has room for eleven.
    pub(super) dirty_logs: BTreeMap<NodeId, Box<DirtyLog>>,
    /// The members that are known to have been omitted from a view. Each has a dirty log too.
    pub(super) omitted: SmallVec<NodeId>,
    /// The view number in the last [`Step::PromiseView`].
    pub(super) promised_view: u32,
    pub(super) staging: Option<Staging>,
    /// The entries that the latest commit refused, for the leader that has to answer them.
    #[serde(skip)]
    pub(super) refused: Vec<(Index, Failure)>,
}

impl DurableReplica {
    fn new(node: NodeId, layout: &Layout) -> Option<DurableReplica> {
        Some(DurableReplica {
            placement: layout.placement_of(node)?,
            layout: layout.clone(),
            wanted_fences: WantedFences::of(layout),
            acceptor: match layout.founded {
                false => Acceptor::founder(node, Config::first(layout)),
                true => Acceptor::blank(node),
            },
            log: Log::default(),
            timeline: Timeline::default(),
            damaged: false,
            damaged_since_acceptance: false,
            rescrub: Rescrub::NotNeeded,
            bad_sectors: BadSectors::default(),
            at_risk: AtRisk::default(),
            deposed: false,
            dirty_logs: BTreeMap::new(),
            omitted: SmallVec::new(),
            promised_view: 0,
            staging: None,
            refused: Vec::new(),
        })
    }

    pub(super) fn apply(&mut self, step: &Step, changes: &mut Vec<Change>) {
        match step {
            Step::Append(entry) => self.log.append(entry.clone()),
            Step::Commit(index) => self.commit(*index, changes),
            Step::Enter(view, tail) => {
                self.log.enter(*view, tail);
                self.bad_sectors.ask_again(&self.log);
                if mutants::active(Mutant::ForgetLostSectors) {
                    self.bad_sectors = BadSectors::default();
                }
            }
            Step::Acceptor(step) => match &**step {
                AcceptorStep::Active(config) => self.activate(config, changes),
                step @ AcceptorStep::Accept(_) => {
                    self.damaged_since_acceptance = false;
                    self.acceptor.apply(step);
                }
                step @ AcceptorStep::Readmit => {
                    self.damaged_since_acceptance = false;
                    self.admit_staged(changes);
                    self.acceptor.apply(step);
                    self.omitted.clear();
                }
                step => self.acceptor.apply(step),
            },
            Step::Probe => {}
            Step::FellShort => self.damaged = true,
            Step::Vouched => (self.damaged, self.damaged_since_acceptance) = (false, false),
            Step::Repair(volume, pieces) => {
                self.dirty_logs
                    .values_mut()
                    .for_each(|dirty_log| dirty_log.note_repaired(*volume, pieces));
                pieces.iter().for_each(|it| self.bad_sectors.note_written(*volume, it.extent()));
                let write = |piece| Change::Write { volume: *volume, piece };
                changes.extend(pieces.iter().cloned().map(write));
            }
            Step::LostEverywhere(volume, extents) => {
                self.bad_sectors.note_own_loss(*volume, extents);
                for extent in extents {
                    self.bad_sectors.confirm(*volume, *extent);
                    for dirty_log in self.dirty_logs.values_mut() {
                        dirty_log.bad_sectors.confirm(*volume, *extent);
                    }
                }
            }
            Step::DirtyLog(node, step) => {
                self.dirty_logs.entry(*node).or_default().apply(step, &self.log)
            }
            Step::PromiseView(number) => self.promised_view = *number,
            Step::Omit(members) => {
                let before = std::mem::replace(&mut self.omitted, members.clone());
                self.dirty_logs.retain(|node, _| members.contains(node) || !before.contains(node));
                members.iter().for_each(|node| self.track_writes_missed_by(*node));
            }
            Step::Staging(step) => self.stage(step, changes),
        }
    }

    /// The state that this disk shows by itself, which is the replica's state when its node starts.
    pub(super) fn disk_state(&self) -> DiskState {
        match self.acceptor.disk_state {
            DiskState::Unverified if self.damaged => DiskState::Damaged,
            disk_state => disk_state,
        }
    }

    /// Notes that the replica has been admitted or promoted, or has founded a shard. That makes up
    /// for the records that it had lost when it accepted the proposal. It does not make up for
    /// later losses, which may include this very step and writes that the replica then
    /// acknowledged.
    pub(super) fn clear_earlier_damage(&mut self) {
        self.damaged = self.damaged_since_acceptance;
    }

    /// Starts a dirty log for a replica that has everything committed so far, unless it has one
    /// already. If the replica turns out to have less, the resync compares the images instead.
    fn track_writes_missed_by(&mut self, node: NodeId) {
        if self.layout.wants(node) {
            let basis = Basis::Log(self.timeline, self.log.committed());
            self.dirty_logs.entry(node).or_insert_with(|| Box::new(DirtyLog::since(basis)));
        }
    }

    pub(super) fn commit(&mut self, index: Index, changes: &mut Vec<Change>) {
        self.refused.clear();
        while self.log.committed().index < index {
            let Some(applied) = self.log.apply_next() else { continue };
            self.dirty_logs.values_mut().for_each(|dirty_log| dirty_log.note_applied(&applied));
            self.at_risk.note_applied(&applied);
            match applied {
                Applied::Write(_, write) => {
                    self.bad_sectors.note_written(write.volume, write.piece.extent());
                    changes.push(Change::Write { volume: write.volume, piece: write.piece });
                }
                Applied::Deleted(volume) => {
                    self.bad_sectors.remove_volume(volume);
                    changes.push(Change::DropVolume { volume });
                }
                Applied::Refused(why) => self.refused.push((self.log.committed().index, why)),
                // A pass from an earlier view may have read this replica before its latest damage.
                Applied::Rescrub(node)
                    if node == self.placement.node
                        && self.log.committed().view == self.log.end().view =>
                {
                    self.rescrub = Rescrub::Running
                }
                Applied::Repeat(..) | Applied::Created(_) | Applied::Rescrub(_) => {}
            }
        }
        if self.rescrub == Rescrub::Running && !self.log.scrub().after_damage {
            self.rescrub = Rescrub::NotNeeded;
        }
    }

    /// Records that `config` is active, and merges the staged layer into the image if `config`
    /// admits it. A replica that is then a member starts counting what is at risk, and starts a
    /// dirty log for each replica that has just been removed.
    fn activate(&mut self, config: &Config, changes: &mut Vec<Change>) {
        let mut before = self.acceptor.membership().cloned();
        if self.acceptor.is_admitted_by(config) {
            before.clone_from(&self.acceptor.active_config);
            self.admit_staged(changes);
        }
        if self.acceptor.accepted.as_ref() == Some(config) && self.acceptor.is_founded_by(config) {
            self.clear_earlier_damage();
        }
        self.acceptor.apply(&AcceptorStep::Active(config.clone()));
        let current = self.acceptor.disk_state.is_member();
        self.deposed = !current
            && (self.deposed
                || before.as_ref().is_some_and(|it| it.id.timeline != config.id.timeline));
        // A replica accepts no configuration that keeps a member which it knows to have been
        // omitted.
        self.omitted.clear();
        if !current {
            return self.dirty_logs.clear();
        }

        if std::mem::replace(&mut self.timeline, config.id.timeline) != config.id.timeline {
            self.discard_staged(changes);
            self.clear_earlier_damage();
        }
        let before = before.filter(|before| before.id.timeline == config.id.timeline);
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
            volumes: Vec::new(),
            deleted_volumes: Vec::new(),
            fences: Vec::new(),
            verify: 0,
            scrub_period: crate::types::scrub::DEFAULT_PERIOD,
            resync: Default::default(),
        }
    }

    fn acceptor_record(step: AcceptorStep) -> Record {
        Record::Step(GROUP, Step::Acceptor(Box::new(step)))
    }

    /// A replica that has resigned takes `steps`, and then `proposal` becomes active.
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
            assert!(durable.acceptor.disk_state.is_member());
            assert_eq!(durable.damaged, stays_damaged);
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
            assert!(durable.acceptor.disk_state.is_member());
            assert_eq!(durable.damaged, stays_damaged);
        }
    }

    #[test]
    fn an_admission_makes_up_only_for_damage_from_before_it_was_accepted() {
        let mut proposal = Config::first(&layout());
        proposal.id.epoch += 1;
        proposal.admissions.push((ME, Seal(1)));
        let snapshot = DurableReplica::new(NodeId(1), &layout()).unwrap().snapshot(ME);
        let steps = [
            StagingStep::Begin { id: StagingId(1), committed: Index(0) },
            StagingStep::Seal(Seal(1), Box::new(snapshot)),
        ];
        check_fresh_start(&steps.map(|step| Record::Step(GROUP, Step::Staging(step))), proposal);
    }

    #[test]
    fn so_does_a_promotion() {
        let mut proposal = Config::first(&layout());
        proposal.id.timeline = Timeline { promotions: 1, ..proposal.id.timeline };
        check_fresh_start(&[], proposal);
    }

    #[test]
    fn a_pass_from_before_the_damage_does_not_make_up_for_it() {
        let mut durable_state = DurableState::default();
        let step = |step| Record::Step(GROUP, step);
        let mut take = |records: &[Record]| {
            records.iter().for_each(|record| durable_state.apply(record, &mut Vec::new()));
            let durable = durable_state.replica(GROUP).unwrap();
            (durable.rescrub, Box::new(durable.log.tail().clone()))
        };
        let pass =
            [Entry::Rescrub(ME), Entry::Scrubbed(Box::default())].map(|it| step(Step::Append(it)));
        take(&[Record::Layout(ME, Box::new(layout())), Record::Damaged]);
        take(&pass);
        // The replica has answered the pass, but crashes before the commit is durable.
        let (_, tail) = take(&[Record::Damaged]);
        let enter = step(Step::Enter(View { number: 1, ..View::default() }, tail));
        assert_eq!(take(&[enter, step(Step::Commit(Index(2)))]).0, Rescrub::Wanted);
        take(&pass);
        assert_eq!(take(&[step(Step::Commit(Index(4)))]).0, Rescrub::NotNeeded);
    }

    /// The message with which a founding member stops when it takes `steps`.
    fn broken_invariant(steps: &[Step]) -> String {
        let take_steps = || {
            let mut durable = DurableReplica::new(ME, &layout()).unwrap();
            steps.iter().for_each(|step| durable.apply_checked(step, &mut Vec::new()));
        };
        let panic = std::panic::catch_unwind(std::panic::AssertUnwindSafe(take_steps)).unwrap_err();
        panic.downcast_ref::<&str>().unwrap().to_string()
    }

    #[test]
    fn a_step_that_breaks_an_invariant_stops_the_node() {
        let acceptor = |step| Step::Acceptor(Box::new(step));
        let first = Config::first(&layout());
        let promise = acceptor(AcceptorStep::Promise(first.id.term));
        let resign = acceptor(AcceptorStep::Resign);
        let begin = StagingStep::Begin { id: StagingId(1), committed: Index(0) };
        for (steps, invariant) in [
            (vec![resign, Step::Append(Entry::Rescrub(ME))], "only a member appends"),
            (vec![Step::Commit(Index(1))], "only entries in the log"),
            (vec![Step::Enter(View::default(), Box::default())], "views in ascending order"),
            (vec![Step::Staging(begin)], "never resynced"),
            (vec![Step::Omit([ME].into_iter().collect())], "never omits itself"),
            (vec![promise.clone(), promise], "higher than the last"),
            (vec![acceptor(AcceptorStep::Accept(first.clone()))], "after it has promised"),
            (vec![acceptor(AcceptorStep::Active(first))], "newer than the last"),
            (vec![acceptor(AcceptorStep::Readmit)], "only if it is out"),
        ] {
            let message = broken_invariant(&steps);
            assert!(message.contains(invariant), "{message}");
        }
    }
}
