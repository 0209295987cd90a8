//! What can be known from outside the machines: requests, reports and disks.

mod connections;
mod cuts;
mod departures;
mod fullness;
mod history;
mod image;
mod inquest;
mod membership;
mod register;
mod replies;
pub(crate) mod sector;
mod snapshots;
mod unreadable;
mod watermarks;

use std::collections::{BTreeMap, BTreeSet};

use twinsite_protocol::types::config::{Config, ConfigId, Seal, Timeline};
use twinsite_protocol::types::ids::{GroupId, NodeId, Peer, Site, WitnessId};
use twinsite_protocol::types::layout::{Layout, Placement};
use twinsite_protocol::types::status::{GroupStatus, ReplicaState, ReplicaStatus};
use twinsite_protocol::witness::Promotion;

pub(crate) use self::connections::{Cause, Connection, Connections, Fence, Guest};
use self::cuts::Cuts;
use self::departures::Departures;
use self::fullness::Fullness;
pub(crate) use self::history::{History, Request, Verb, Volume};
pub(crate) use self::image::Image;
pub(crate) use self::inquest::Inquest;
pub(crate) use self::membership::{Membership, Reign, may_be_set_aside};
use self::replies::Replies;
use self::snapshots::Snapshots;
pub(crate) use self::snapshots::{Commit, Ordered, Reliance, Rollback, SnapshotImage};
use self::unreadable::Unreadable;
use self::watermarks::Watermarks;
use crate::agenda::Time;
use crate::scenario::Scenario;
use crate::topology::ByNode;
use crate::world::World;

pub(crate) struct Evidence {
    pub(crate) scenario: Scenario,
    /// Whether the checkers excuse no known issue.
    pub(crate) is_strict: bool,
    pub(crate) history: History,
    pub(crate) connections: Connections,
    /// What the manager wants now, indexed by group. Only the last group is ever deleted.
    pub(crate) layouts: Vec<Layout>,
    /// Indexed by group.
    pub(crate) memberships: Vec<Membership>,
    /// The latest report of each living node.
    pub(crate) copies: ByNode<Vec<ReplicaStatus>>,
    /// The latest report of each living witness.
    pub(crate) verdicts: Vec<Vec<GroupStatus>>,
    /// Copies whose disk was harmed or that were admitted by a seal which they gave up, and which have not
    /// claimed to be serving since.
    pub(crate) harmed: BTreeSet<(NodeId, GroupId)>,
    /// The seals that copies have recorded, until they give them up.
    pub(crate) seals: BTreeSet<(NodeId, GroupId, Seal)>,
    /// Those that were given up, until an admission names them.
    pub(crate) given_up_seals: BTreeSet<(NodeId, GroupId, Seal)>,
    /// The witnesses that have been given an old or empty disk.
    pub(crate) harmed_witnesses: BTreeSet<WitnessId>,
    /// Members that another copy says it has gone on without, and which have not claimed to be serving
    /// since. The system decides who is in this set, so a checker may excuse at most one for each shard.
    /// Each has the time when it was first omitted.
    pub(crate) omitted: BTreeMap<(NodeId, GroupId), Time>,
    /// When each member that had been omitted last served again.
    pub(crate) omitted_until: BTreeMap<(NodeId, GroupId), Time>,
    /// When each configuration was first proposed.
    pub(crate) configs_proposed: BTreeMap<(GroupId, ConfigId), Time>,
    /// Copies that are out, and have been rolled back by more than a witness could fail to see.
    pub(crate) old_candidates: BTreeSet<(NodeId, GroupId)>,
    /// Each time that the operator accepted an older image: the group, and the newest timeline that was
    /// active by then at any witness. The consent is for the first promotion after that timeline.
    pub(crate) older_accepted: BTreeSet<(GroupId, Timeline)>,
    pub(crate) promotions_ordered: Vec<(GroupId, Promotion)>,
    /// When each timeline was first proposed.
    pub(crate) timelines_proposed: BTreeMap<(GroupId, Timeline), Time>,
    pub(crate) cuts: Cuts,
    pub(crate) departures: Departures,
    pub(crate) full: Fullness,
    pub(crate) replies: Replies,
    pub(crate) watermarks: Watermarks,
    pub(crate) snapshots: Snapshots,
    unreadable: Unreadable,
    /// Each time that bits rotted, and where.
    pub(crate) rot: Vec<(Time, NodeId)>,
    /// The nodes whose disks the calamity emptied.
    pub(crate) wiped_in_calamity: Vec<NodeId>,
    /// When more disks were harmed than any system could survive.
    pub(crate) calamity: Option<Time>,
    pub(crate) first_fault: Option<Time>,
}

impl Evidence {
    pub(crate) fn new(scenario: Scenario, is_strict: bool) -> Evidence {
        Evidence {
            is_strict,
            history: History::default(),
            connections: Connections::default(),
            layouts: scenario.layouts.clone(),
            memberships: scenario.layouts.iter().map(Membership::new).collect(),
            copies: scenario.topology.for_each_node(|_| Vec::new()),
            verdicts: scenario.topology.witnesses().map(|_| Vec::new()).collect(),
            harmed: BTreeSet::new(),
            seals: BTreeSet::new(),
            given_up_seals: BTreeSet::new(),
            harmed_witnesses: BTreeSet::new(),
            omitted: BTreeMap::new(),
            omitted_until: BTreeMap::new(),
            configs_proposed: BTreeMap::new(),
            old_candidates: BTreeSet::new(),
            older_accepted: BTreeSet::new(),
            promotions_ordered: Vec::new(),
            timelines_proposed: BTreeMap::new(),
            cuts: Cuts::default(),
            departures: Departures::default(),
            full: Fullness::default(),
            replies: Replies::default(),
            watermarks: Watermarks::default(),
            snapshots: Snapshots::default(),
            unreadable: Unreadable::default(),
            rot: Vec::new(),
            wiped_in_calamity: Vec::new(),
            calamity: None,
            first_fault: None,
            scenario,
        }
    }

    /// Whether the operator accepted an older image for the promotion that began `timeline`.
    pub(crate) fn accepted_older(&self, group: GroupId, timeline: Timeline) -> bool {
        self.older_accepted.iter().any(|(of, after)| *of == group && *after < timeline)
    }

    /// Whether some part of the request may have been served before the last promotion. It may then
    /// belong to either history.
    pub(crate) fn spans_promotion(&self, request: &Request) -> bool {
        let group = request.address.group;
        let superseded = self.replies.last_superseded(group, request.gateway);
        request.issued < superseded.min(self.membership(group).timeline_began())
    }

    pub(crate) fn has_rotted(&self, node: NodeId) -> bool {
        self.rot.iter().any(|(_, rotten)| *rotten == node)
    }

    /// To be called several times a second.
    pub(crate) fn watch(&mut self, world: &World) {
        let mut watermarks = std::mem::take(&mut self.watermarks);
        watermarks.watch(world, self);
        self.watermarks = watermarks;
    }

    pub(crate) fn groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        (0..self.layouts.len() as u128).map(GroupId)
    }

    pub(crate) fn is_deleted(&self, group: GroupId) -> bool {
        group.0 >= self.layouts.len() as u128
    }

    pub(crate) fn deleted_groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        (self.layouts.len() as u128..self.scenario.layouts.len() as u128).map(GroupId)
    }

    pub(crate) fn delete_last_group(&mut self) {
        let Some(Layout { group, .. }) = self.layouts.pop() else { return };
        self.harmed.retain(|(_, harmed)| *harmed != group);
        let doomed = self.history.volumes.iter_mut().filter(|it| it.address.group == group);
        doomed.for_each(|volume| volume.deleted = true);
    }

    /// A member that has given up the seal of its admission is like one whose disk has lost it.
    pub(crate) fn note_void_admissions(&mut self, group: GroupId) {
        for (node, seal) in self.membership(group).newest().admissions.clone() {
            if self.given_up_seals.remove(&(node, group, seal)) && !self.is_deleted(group) {
                self.harmed.insert((node, group));
            }
        }
    }

    pub(crate) fn layout(&self, group: GroupId) -> &Layout {
        &self.layouts[group.0 as usize]
    }

    pub(crate) fn membership(&self, group: GroupId) -> &Membership {
        &self.memberships[group.0 as usize]
    }

    pub(crate) fn placement(&self, group: GroupId, node: NodeId) -> Placement {
        self.scenario.placements[group.0 as usize][self.scenario.topology.index(Peer::Node(node))]
    }

    pub(crate) fn copy(&self, group: GroupId, node: NodeId) -> Option<&ReplicaStatus> {
        self.copies[node].iter().find(|copy| copy.group == group)
    }

    pub(crate) fn verdict(&self, group: GroupId, witness: WitnessId) -> Option<&GroupStatus> {
        self.verdicts[usize::from(witness.0)].iter().find(|status| status.group == group)
    }

    /// Whether the member is said to be omitted, from a configuration that has enough members for that.
    pub(crate) fn is_omitted(&self, group: GroupId, config: &Config, placement: Placement) -> bool {
        let has_two =
            |site| config.members_of(placement.shard).filter(|it| it.site == site).count() >= 2;
        self.omitted.contains_key(&(placement.node, group)) && Site::BOTH.into_iter().all(has_two)
    }

    /// Whether every placement is a member, knows it, and serves.
    pub(crate) fn is_in_sync(&self, group: GroupId) -> bool {
        let newest = self.membership(group).newest();
        let serves = |copy: &ReplicaStatus| {
            copy.state == ReplicaState::Serving && copy.config.as_ref() == Some(newest)
        };
        let mut nodes = self.scenario.topology.nodes();
        nodes.all(|node| newest.has(node) && self.copy(group, node).is_some_and(serves))
    }

    pub(crate) fn is_all_in_sync(&self) -> bool {
        self.groups().all(|group| self.is_in_sync(group))
    }

    /// Recovers a twin of the node's disk after a power loss, and reads one copy from it.
    pub(crate) fn image(&self, world: &mut World, group: GroupId, node: NodeId) -> Image {
        Image::of(&mut world.salvage(node), group, self.placement(group, node), &self.history)
    }
}
