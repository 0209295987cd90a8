//! The evidence that the checks use. It is everything that can be known from outside the state
//! machines: requests and their answers, status reports, disk contents, and the injected faults.

mod connections;
mod full_disks;
mod history;
mod image;
mod membership;
mod promotion_check;
mod register;
pub(crate) mod sector;
mod shutdowns;

use std::collections::{BTreeMap, BTreeSet};

use twinsite_protocol::types::config::{Config, Timeline};
use twinsite_protocol::types::ids::{GroupId, NodeId, Site, WitnessId};
use twinsite_protocol::types::layout::{Layout, Placement};
use twinsite_protocol::types::status::{GroupStatus, ReplicaState, ReplicaStatus};

pub(crate) use self::connections::{Cause, Connection, Connections, Fence};
use self::full_disks::FullDisks;
pub(crate) use self::history::{History, Request, Verb, Volume};
pub(crate) use self::image::Image;
pub(crate) use self::membership::{ActiveConfig, Membership};
pub(crate) use self::promotion_check::PromotionCheck;
use self::shutdowns::Shutdowns;
use crate::event_queue::Time;
use crate::scenario::Scenario;
use crate::world::World;

pub(crate) struct Evidence {
    pub(crate) scenario: Scenario,
    pub(crate) history: History,
    pub(crate) connections: Connections,
    /// What the manager wants now, indexed by group. Only the last group is ever deleted.
    pub(crate) layouts: Vec<Layout>,
    /// Indexed by group.
    pub(crate) memberships: Vec<Membership>,
    /// The latest report of each living node.
    pub(crate) replicas: Vec<Vec<ReplicaStatus>>,
    /// The latest report of each living witness.
    pub(crate) witness_reports: Vec<Vec<GroupStatus>>,
    /// The replicas whose disk was damaged or replaced, and which have not reported that they serve
    /// since.
    pub(crate) damaged: BTreeSet<(NodeId, GroupId)>,
    /// The members that another replica reports as omitted, and which have not reported that they
    /// serve since, each with the time when it was first omitted. The system under test decides who
    /// is in this set, so a check may excuse at most one for each shard.
    pub(crate) omitted: BTreeMap<(NodeId, GroupId), Time>,
    /// The replicas that are not members, and were rolled back so far that the witness must notice.
    pub(crate) old_candidates: BTreeSet<(NodeId, GroupId)>,
    /// Each time that the operator accepted an older image: the group, and the newest timeline that
    /// was active by then at any witness. The consent is for the first promotion after that
    /// timeline. It does not cover the listed replicas, whose images the operator was told are not
    /// older.
    pub(crate) older_accepted: Vec<(GroupId, Timeline, Vec<NodeId>)>,
    pub(crate) shutdowns: Shutdowns,
    pub(crate) full: FullDisks,
    /// Each time that bits rotted, and where.
    pub(crate) rot: Vec<(Time, NodeId)>,
    /// Each time that a node was given an old or empty disk.
    pub(crate) replaced_disks: Vec<(Time, NodeId)>,
    /// When each copy last reported that it was out.
    pub(crate) last_out: BTreeMap<(NodeId, GroupId), Time>,
    /// The time of the multi-disk loss, if there was one.
    pub(crate) multi_disk_loss: Option<Time>,
    pub(crate) first_fault: Option<Time>,
}

impl Evidence {
    pub(crate) fn new(scenario: Scenario) -> Evidence {
        Evidence {
            history: History::default(),
            connections: Connections::default(),
            layouts: scenario.layouts.clone(),
            memberships: scenario.layouts.iter().map(Membership::new).collect(),
            replicas: scenario.topology.nodes().map(|_| Vec::new()).collect(),
            witness_reports: scenario.topology.witnesses().map(|_| Vec::new()).collect(),
            damaged: BTreeSet::new(),
            omitted: BTreeMap::new(),
            old_candidates: BTreeSet::new(),
            older_accepted: Vec::new(),
            shutdowns: Shutdowns::default(),
            full: FullDisks::default(),
            rot: Vec::new(),
            replaced_disks: Vec::new(),
            last_out: BTreeMap::new(),
            multi_disk_loss: None,
            first_fault: None,
            scenario,
        }
    }

    /// Whether the operator accepted an older image at `node`, for the promotion that began `timeline`.
    pub(crate) fn accepted_older(&self, group: GroupId, timeline: Timeline, node: NodeId) -> bool {
        self.older_accepted
            .iter()
            .any(|(of, after, except)| *of == group && *after < timeline && !except.contains(&node))
    }

    pub(crate) fn groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        (0..self.layouts.len() as u64).map(GroupId)
    }

    pub(crate) fn is_deleted(&self, group: GroupId) -> bool {
        group.0 >= self.layouts.len() as u64
    }

    pub(crate) fn deleted_groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        (self.layouts.len() as u64..self.scenario.layouts.len() as u64).map(GroupId)
    }

    pub(crate) fn delete_last_group(&mut self) {
        let Some(Layout { group, .. }) = self.layouts.pop() else { return };
        self.damaged.retain(|(_, damaged)| *damaged != group);
        let doomed = self.history.volumes.iter_mut().filter(|it| it.address.group == group);
        doomed.for_each(|volume| volume.deleted = true);
    }

    pub(crate) fn layout(&self, group: GroupId) -> &Layout {
        &self.layouts[group.0 as usize]
    }

    pub(crate) fn membership(&self, group: GroupId) -> &Membership {
        &self.memberships[group.0 as usize]
    }

    pub(crate) fn placement(&self, group: GroupId, node: NodeId) -> Placement {
        self.scenario.placements[group.0 as usize][node.0 as usize]
    }

    pub(crate) fn replica(&self, group: GroupId, node: NodeId) -> Option<&ReplicaStatus> {
        self.replicas[node.0 as usize].iter().find(|replica| replica.group == group)
    }

    pub(crate) fn witness_report(
        &self,
        group: GroupId,
        witness: WitnessId,
    ) -> Option<&GroupStatus> {
        self.witness_reports[usize::from(witness.0)].iter().find(|status| status.group == group)
    }

    /// Whether the member is reported as omitted, and its shard has the two members a site that
    /// omission requires.
    pub(crate) fn is_omitted(&self, group: GroupId, config: &Config, placement: Placement) -> bool {
        let has_two =
            |site| config.members_of(placement.shard).filter(|it| it.site == site).count() >= 2;
        self.omitted.contains_key(&(placement.node, group)) && Site::BOTH.into_iter().all(has_two)
    }

    /// Whether every placement is a member, knows it, and serves.
    pub(crate) fn is_in_sync(&self, group: GroupId) -> bool {
        let newest = self.membership(group).newest();
        let serves = |replica: &ReplicaStatus| {
            replica.state == ReplicaState::Serving && replica.config.as_ref() == Some(newest)
        };
        let mut nodes = self.scenario.topology.nodes();
        nodes.all(|node| newest.has(node) && self.replica(group, node).is_some_and(serves))
    }

    pub(crate) fn is_all_in_sync(&self) -> bool {
        self.groups().all(|group| self.is_in_sync(group))
    }

    /// Returns a replica's image. It clones the node's disk as after a power loss, and recovers the
    /// clone.
    pub(crate) fn image(&self, world: &mut World, group: GroupId, node: NodeId) -> Image {
        Image::of(&mut world.offline_read(node), group, self.placement(group, node), &self.history)
    }
}
