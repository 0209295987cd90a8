//! The fault budget, which decides when a fault that destroys data may be injected.
//!
//! Cuts, pauses, crashes, slow or stuck disks, and damage to one copy of a redundant file destroy
//! nothing, and are unlimited. The other faults are limited to what a correct system could survive,
//! or at least detect:
//! - Only one [`DataLoss`] is outstanding at a time, until the system has repaired it.
//! - A standby witness may take over at any moment, and one that nobody could reach is like a
//!   witness with an old disk. So a node's disk is damaged only while every witness has been
//!   connected to the members.
//! - A node's disk is damaged only while every group has another current replica of its shard.
//! - The exception is a lone surviving site, whose disks may be emptied or rolled back. Until the
//!   operator promotes the other site, it must give errors and never wrong data. A rollback must go
//!   back beyond what the witness was told, or nobody could detect it. A survivor's disk does not
//!   rot, because rot in the last journal batch looks like a torn write. Alternatively the other
//!   site's disks are rolled back, and the operator must then be warned.
//! - The operator promotes only while the survivor is off. It stays off until the promotion is
//!   active and every witness could have been told.
//! - A multi-disk loss ignores the three rules above, and corrupts journals wherever recovery can
//!   detect that. No other data loss follows it.

use std::time::Duration;

use twinsite_protocol::types::ids::{GroupId, NodeId, Peer, Site, WitnessId};
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};

use super::data_loss::Snapshot;
use super::watermarks::Watermarks;
use crate::event_queue::ms;
use crate::evidence::{Evidence, Image};
use crate::world::{Route, World};

/// A write that is this old has been reported to the witness by a survivor that still serves.
pub(super) const REPORTING_TIME: Duration = ms(2000);

#[derive(Clone, Copy, Debug)]
pub(super) enum DataLoss {
    NodeDisk(NodeId),
    Rot(NodeId),
    WitnessDisk(WitnessId),
    /// A promotion takes the budget too, because a witness that then lost its disk could not keep
    /// the old survivor from serving.
    Promotion,
    MultiDiskLoss,
}

#[derive(Default)]
pub(super) struct Budget {
    outstanding: Option<DataLoss>,
}

impl Budget {
    pub(super) fn is_free(&mut self, world: &mut World, evidence: &Evidence) -> bool {
        self.outstanding = self.outstanding.filter(|loss| !is_repaired(*loss, world, evidence));
        self.outstanding.is_none()
    }

    /// Takes the budget for `loss`, if the rules allow.
    pub(super) fn spend(&mut self, loss: DataLoss, world: &mut World, evidence: &Evidence) -> bool {
        let informed = evidence.groups().all(|it| could_inform_standbys(world, evidence, it));
        let allowed = match loss {
            DataLoss::NodeDisk(node) | DataLoss::Rot(node) => {
                informed && evidence.groups().all(|group| is_spare(world, evidence, group, node))
            }
            DataLoss::WitnessDisk(_) => true,
            DataLoss::Promotion => informed,
            // A witness that has never decided for a group accepts no promise from an empty disk,
            // so one witness must know every group.
            DataLoss::MultiDiskLoss => {
                informed
                    && world
                        .topology
                        .witnesses()
                        .any(|id| has_saved_every_group(world, evidence, id))
            }
        };
        let founded = evidence.layouts.iter().all(|layout| layout.founded);
        let spent = allowed && founded && self.is_free(world, evidence);
        if spent {
            self.outstanding = Some(loss);
        }
        spent
    }
}

/// Whether the members have had time to tell every witness the group's configuration. This does not
/// ask what the witnesses learned, so a bug that fails to tell them is still caught.
pub(super) fn could_inform_standbys(world: &World, evidence: &Evidence, group: GroupId) -> bool {
    let since = world.now.saturating_sub(REPORTING_TIME);
    let informed = |witness| {
        let membership = evidence.membership(group);
        let route = |node| Route { from: Peer::Node(node), to: Peer::Witness(witness) };
        let tells = |node| {
            world.is_connected_since(route(node), since) && serving(world, group, node).is_some()
        };
        membership.since(since).count() == 1
            && membership.newest().members.iter().all(|placement| tells(placement.node))
            && world.has_saved_all(witness)
    };
    world.topology.witnesses == 1 || world.topology.witnesses().all(informed)
}

/// Whether every disk of a site may be destroyed, which requires that each group has its members in
/// one site only.
pub(super) fn may_destroy_site(evidence: &Evidence) -> bool {
    evidence.groups().all(|group| evidence.membership(group).newest().sole_site().is_some())
}

/// Whether the witness should be able to detect that `site` has been rolled back to `snapshot`.
pub(super) fn rollback_shows(
    world: &World,
    evidence: &Evidence,
    watermarks: &Watermarks,
    site: Site,
    snapshot: &Snapshot,
) -> bool {
    evidence.groups().all(|group| {
        let members = &evidence.membership(group).newest().members;
        members.iter().filter(|placement| placement.site == site).all(|placement| {
            let undone = || {
                let writes = evidence.history.writes(group);
                writes
                    .filter(|it| it.address.shard == placement.shard && it.issued > snapshot.taken)
            };
            let reported = world.now.saturating_sub(REPORTING_TIME);
            undone().any(|write| watermarks.must_cover(evidence, write))
                || undone().any(|write| write.acknowledged_before(reported))
                    && detects_rollback(world, evidence, group, placement.node, snapshot)
        })
    })
}

/// Whether the witness has been hearing from the serving replica, or has saved a watermark beyond
/// the end of the replica's log in `snapshot`.
fn detects_rollback(
    world: &World,
    evidence: &Evidence,
    group: GroupId,
    node: NodeId,
    snapshot: &Snapshot,
) -> bool {
    let (witness, timeline) = (WitnessId(0), evidence.membership(group).newest().id.timeline);
    let route = Route { from: Peer::Node(node), to: Peer::Witness(witness) };
    let has_saved_more = || {
        let group_record = world
            .saved_group_record(witness, group)
            .filter(|it| it.active_config().id.timeline == timeline);
        let disk = &snapshot.nodes[node.0 as usize];
        group_record.and_then(|it| it.watermark(node)) > world.log_end_on(disk, node, group)
    };
    world.is_awake(route.to)
        && world.has_saved_all(witness)
        && evidence
            .witness_report(group, witness)
            .is_some_and(|report| report.heard.contains(&node))
        && serving(world, group, node).is_some()
        && (world.is_connected_since(route, world.now.saturating_sub(REPORTING_TIME))
            || has_saved_more())
}

/// Whether the group can do without this node's disk. It can if another site leader serves. That
/// leader holds a lease from the node, so the node cannot have accepted a configuration in which it
/// is the only member.
fn is_spare(world: &World, evidence: &Evidence, group: GroupId, node: NodeId) -> bool {
    let (config, shard) =
        (evidence.membership(group).newest(), evidence.placement(group, node).shard);
    let mut leaders = Site::BOTH.into_iter().filter_map(|site| config.site_leader(shard, site));
    let serves = |leader| {
        serving(world, group, leader).is_some_and(|replica| replica.config.as_ref() == Some(config))
    };
    !config.has(node) || leaders.any(|leader| leader != node && serves(leader))
}

fn serving(world: &World, group: GroupId, node: NodeId) -> Option<ReplicaStatus> {
    let mut replicas = world.replicas(node).into_iter();
    replicas.find(|replica| replica.group == group && replica.state == ReplicaState::Serving)
}

/// Whether the witness can decide for every group, and would remember that after a crash.
fn has_saved_every_group(world: &World, evidence: &Evidence, witness: WitnessId) -> bool {
    world.has_saved_all(witness)
        && evidence.groups().all(|group| {
            evidence.witness_report(group, witness).is_some_and(|report| {
                report.waiting_for.is_empty()
                    && report.config == *evidence.membership(group).newest()
            })
        })
}

fn is_repaired(loss: DataLoss, world: &mut World, evidence: &Evidence) -> bool {
    if !evidence.damaged.is_empty() || !evidence.is_all_in_sync() {
        return false;
    }
    match loss {
        DataLoss::NodeDisk(_) | DataLoss::Promotion => {
            world.topology.witnesses().any(|id| has_saved_every_group(world, evidence, id))
        }
        DataLoss::MultiDiskLoss => false,
        DataLoss::WitnessDisk(witness) => has_saved_every_group(world, evidence, witness),
        DataLoss::Rot(node) => {
            let mut offline_read = world.offline_read(node);
            let mut volumes = evidence.history.live_volumes();
            !offline_read.is_damaged()
                && volumes
                    .all(|volume| world.is_readable(node, volume.address.volume, volume.whole()))
                && evidence.groups().all(|group| {
                    let placement = evidence.placement(group, node);
                    !Image::of(&mut offline_read, group, placement, &evidence.history)
                        .has_lost_sectors()
                })
        }
    }
}
