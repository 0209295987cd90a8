//! Says how much space a node's disk lacks, beyond what is on its way back already.

use std::collections::HashMap;

use twinsite_api::sync::{DiskUse, Figure};
use twinsite_protocol::types::ids::NodeId;
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::status::{ResyncState, ResyncStatus};
use twinsite_protocol::types::version::Version;

use super::AFTER_RESYNC;
use crate::catalog::{Group, Volume};
use crate::rules::capacity::{self, sum};
use crate::rules::health::GroupHealth;
use crate::state::State;

/// Less than this is not worth a deleted volume or a snapshot, or waiting for.
pub(super) const WORTHWHILE_BYTES: u64 = 1 << 20;

/// The disk of a node that is heard.
pub(super) struct Disk<'a> {
    pub state: &'a State,
    pub id: NodeId,
    space: DiskUse,
    pub copies: Vec<Copy<'a>>,
}

pub(super) struct Copy<'a> {
    pub group: &'a Group,
    pub placement: Placement,
    pub is_member: bool,
    /// Whether its site has a member of each of the group's shards.
    is_site_whole: bool,
}

impl<'a> Disk<'a> {
    /// Each has a group's copies next to each other.
    pub(super) fn all(state: &'a State) -> Vec<Disk<'a>> {
        let mut copies = HashMap::<_, Vec<_>>::new();
        for group in state.wanted.groups() {
            let Some(config) = state.config(group.id) else { continue };
            for &placement in group.holders() {
                let is_member = config.has(placement.node);
                let mut shards = config.members.iter().map(|it| it.shard);
                let is_site_whole =
                    shards.all(|it| config.site_leader(it, placement.site).is_some());
                let copy = Copy { group, placement, is_member, is_site_whole };
                copies.entry(placement.node.disk()).or_default().push(copy);
            }
        }
        let ids = state.fleet.present().map(|node| node.id);
        let disk = |id| {
            Some(Disk { state, id, space: state.reports.disk(id)?, copies: copies.remove(&id)? })
        };
        ids.filter(|id| state.reports.hears(*id, state.now)).filter_map(disk).collect()
    }

    pub(super) fn name(&self) -> String {
        self.state.fleet.name(self.id)
    }

    /// How much a full disk is to get back at once: the 2% that hosts could still write, and some more.
    pub(super) fn margin(&self) -> u64 {
        self.space.capacity_bytes / 50 + (self.space.capacity_bytes / 25).min(16 << 30)
    }

    pub(super) fn has_joiner(&self) -> bool {
        self.copies.iter().any(|it| !it.is_member)
    }

    pub(super) fn is_short(&self) -> bool {
        self.space.free_bytes < self.margin() || self.lacking_for_resync() > 0
    }

    pub(super) fn has_run_out(&self) -> bool {
        self.space.free_bytes == 0 && self.may_fail_hosts() || self.lacking_for_resync() > 0
    }

    /// Whether space is about to come back. Schedules may always be deleting something that frees nothing.
    pub(super) fn is_freeing(&self) -> bool {
        let mut members = self.copies.iter().filter(|it| it.is_member);
        self.state.usage.is_freeing(self.id)
            || members.any(|it| {
                self.ordered(it) >= Some(WORTHWHILE_BYTES) && takes_orders(self.state, it.group)
            })
    }

    /// Deleted volumes go a little before snapshots would, and for a resync too. Hosts can use whatever is
    /// freed, but a resync gains nothing unless the bytes that are `offered` are enough.
    pub(super) fn wanted_of_volumes(&self, offered: u64) -> u64 {
        let is_filling =
            || capacity::nodes(self.state).iter().any(|it| it.filling && it.name == self.name());
        let for_hosts = Some(self.lacking_for_hosts())
            .filter(|bytes| *bytes > 0 && (self.space.free_bytes == 0 || is_filling()));
        let [for_hosts, for_resync] = [for_hosts.unwrap_or(0), self.lacking_for_resync()]
            .map(|bytes| bytes.saturating_sub(self.on_its_way()));
        let if_offered = |bytes, least| if offered >= least { bytes } else { 0 };
        if_offered(for_hosts, for_hosts.min(WORTHWHILE_BYTES))
            .max(if_offered(for_resync, for_resync))
    }

    /// Snapshots go only once nothing is free for hosts, and the node has checked what they hold.
    pub(super) fn wanted_of_snapshots(&self) -> u64 {
        let is_checked = |it: &Copy| self.state.usage.is_checked(it.placement.node, it.group.id);
        let are_checked = self.state.versions.in_force.get() < Version::FACTS
            || self.copies.iter().filter(|it| it.is_member).all(is_checked);
        match self.space.free_bytes == 0 && are_checked {
            true => self.lacking_for_hosts().saturating_sub(self.on_its_way()),
            false => 0,
        }
    }

    /// Staging takes all the free space if it must, and gives it back, but leaves hosts their 2%. So beside
    /// a resync, only a refusal shows that they lack room. A new manager cannot know that there was none.
    fn may_fail_hosts(&self) -> bool {
        let joiner_at = self.state.room.joiner_at.get(&self.id).copied().unwrap_or_default();
        let may_have_staged = self.has_joiner() || self.state.now < joiner_at + AFTER_RESYNC;
        self.copies.iter().any(|it| it.is_member)
            && (self.space.refuses_writes || !may_have_staged && self.staged() == 0)
    }

    fn lacking_for_hosts(&self) -> u64 {
        let room = self.space.free_bytes.saturating_add(self.staged());
        if self.may_fail_hosts() { self.margin().saturating_sub(room) } else { 0 }
    }

    fn staged(&self) -> u64 {
        let staged =
            |it: &Copy| self.state.usage.figure(it.placement.node, it.group.id, Figure::Staged);
        sum(self.copies.iter().filter_map(staged))
    }

    /// The least that lets one group go on, by its sources' word. It is zero while a resync runs, since
    /// that gives its room back. A move, or a second copy, can wait while its site has the whole group.
    fn lacking_for_resync(&self) -> u64 {
        let mut needs = HashMap::<_, u64>::new();
        for joiner in self.copies.iter().filter(|it| !it.is_member) {
            for resync in self.resyncs(joiner) {
                match resync.state {
                    ResyncState::Comparing | ResyncState::Copying => return 0,
                    ResyncState::NoRoom { .. } if joiner.is_site_whole => {}
                    ResyncState::NoRoom { needed, .. } => {
                        let need = needs.entry(joiner.group.id).or_default();
                        *need = need.saturating_add(needed);
                    }
                    ResyncState::Away | ResyncState::Queued | ResyncState::Paused => {}
                }
            }
        }
        let lacks = needs.into_values().map(|need| need.saturating_sub(self.space.free_bytes));
        lacks.filter(|bytes| *bytes > 0).min().unwrap_or(0)
    }

    fn resyncs(&self, joiner: &Copy<'a>) -> impl Iterator<Item = &'a ResyncStatus> {
        let State { reports, now, .. } = self.state;
        let sources = reports.copies(joiner.group).filter(|it| it.is_fresh(*now));
        sources.flat_map(|it| &it.status.resyncs).filter(|it| it.joiner == joiner.placement.node)
    }

    /// How much of a volume the copy certainly has to stage, since no report says which volumes are dirty:
    /// what it lacks of the volume's data, or the part of its need that the rest of the shard cannot explain.
    pub(super) fn least_to_stage(&self, copy: &Copy<'a>, volume: &Volume) -> u64 {
        let Copy { group, placement, is_member: false, .. } = copy else { return 0 };
        let used = self.state.used_by_volume(group, volume).unwrap_or(0);
        let held = self.state.usage.held(placement.node, group.id, volume.spec.id);
        let others = self.state.used_by_shard(group.id, placement.shard).saturating_sub(used);
        let needs = self.resyncs(copy).filter_map(|it| match it.state {
            ResyncState::NoRoom { needed, .. } => Some(needed.min(it.remaining_bytes)),
            _ => None,
        });
        sum(needs).saturating_sub(others).clamp(used.saturating_sub(held), used)
    }

    /// The bytes that have been ordered deleted, or freed in the store, and do not show as free yet.
    fn on_its_way(&self) -> u64 {
        let ordered = self.copies.iter().filter_map(|it| self.ordered(it));
        sum(ordered.chain([self.state.usage.returning(self.id)]))
    }

    /// The bytes that the copy has of what is being deleted, if it has any such thing. One that is out
    /// may keep its snapshots for long.
    pub(super) fn ordered(&self, copy: &Copy) -> Option<u64> {
        let volumes = self.state.leaving_volumes(copy.placement.node, copy.group);
        let snapshots =
            copy.is_member.then(|| self.state.leaving_snapshots(copy.placement.node, copy.group));
        volumes.into_iter().chain(snapshots.flatten()).reduce(u64::saturating_add)
    }
}

/// Whether an order to delete would be carried out now. Only a shard's sequencer logs one.
pub(super) fn takes_orders(state: &State, group: &Group) -> bool {
    let sequencer = |shard| state.config(group.id)?.sequencer(shard);
    group.shards().filter_map(sequencer).all(|node| state.reports.hears(node, state.now))
        && GroupHealth::of(state, group).serves()
}
