//! The fault budget: which faults that destroy information may strike, and when.
//!
//! Cuts, pauses, crashes, sick disks and a bad copy of a redundant file destroy nothing, and are
//! unlimited. The rest are limited to what any system could survive, or at least detect:
//!
//! 1. One [`Harm`] is outstanding at a time, until the system has repaired it. But a disk may be
//!    replaced again, and where the manager tells a witness what it has forgotten, that witness's disk
//!    and a node's may be harmed together.
//! 2. A listed standby may take over at any moment. One that nobody could reach is a witness with an
//!    old disk, so nodes are harmed only while every witness has been in touch with the members.
//! 3. A node's disk is harmed only while every group has another current copy of its shard.
//! 4. The exception is the lone survivor, whose disks may be emptied or rolled back. Until the
//!    operator promotes the other site it must give errors, never wrong data. It may go back by
//!    as little as one batch, or that batch may rot. The witness's disk may be harmed too if the survivor
//!    forgets the whole split and the manager tells of it; the rest is the known issue L24.
//!    Or else the other site's disks are rolled back, which the operator must be told of.
//! 5. The operator promotes only while the survivor is off, and it stays off until that is active
//!    and every witness could have been told.
//! 6. A calamity breaks rules 3 to 5, and rots journals wherever that shows. No harm follows it.

use std::time::Duration;

use twinsite_protocol::types::ids::{GroupId, NodeId, Peer, Site, WitnessId};
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};

use super::harm::Capture;
use crate::agenda::ms;
use crate::evidence::{Evidence, Image};
use crate::world::{Route, World};

/// A write that is this old has been reported to the witness by a survivor that still serves.
pub(super) const REPORTING_TIME: Duration = ms(2000);

#[derive(Clone, Copy, Debug)]
pub(super) enum Harm {
    NodeDisk(NodeId),
    Rot(NodeId),
    WitnessDisk(WitnessId),
    /// A witness that forgets a promotion could not keep the old survivor from serving.
    Promotion,
    Calamity,
}

#[derive(Default)]
pub(super) struct Budget {
    outstanding: Vec<Harm>,
}

impl Budget {
    pub(super) fn is_free(&mut self, world: &mut World, evidence: &Evidence) -> bool {
        self.outstanding.retain(|harm| !is_repaired(*harm, world, evidence));
        self.outstanding.is_empty()
    }

    /// The node whose disk was harmed together with a witness's, if neither has been seen repaired.
    pub(super) fn harmed_with_witness(&self) -> Option<NodeId> {
        let has_witness = self.outstanding.iter().any(|it| matches!(it, Harm::WitnessDisk(_)));
        self.outstanding.iter().filter(|_| has_witness).find_map(|harm| match harm {
            Harm::NodeDisk(node) | Harm::Rot(node) => Some(*node),
            _ => None,
        })
    }

    /// Counts a promotion as outstanding again. The group may have been seen repaired while its
    /// survivor was let run.
    pub(super) fn renew_promotion(&mut self) {
        if !self.outstanding.iter().any(|it| matches!(it, Harm::Promotion)) {
            self.outstanding.push(Harm::Promotion);
        }
    }

    /// Takes the budget for `harm`, if the rules allow.
    pub(super) fn spend(&mut self, harm: Harm, world: &mut World, evidence: &Evidence) -> bool {
        let informed = evidence.groups().all(|it| could_inform_standbys(world, evidence, it));
        let allowed = match harm {
            Harm::NodeDisk(node) | Harm::Rot(node) => {
                let is_spare =
                    |lane| evidence.groups().all(|it| is_spare(world, evidence, it, lane));
                informed && world.topology.lanes_of(node).all(is_spare)
            }
            Harm::WitnessDisk(_) => true,
            Harm::Promotion => informed,
            // A witness that has never decided for a group takes no promise from an empty disk.
            Harm::Calamity => {
                informed && world.topology.witnesses().any(|id| knows_all(world, evidence, id))
            }
        };
        let founded = evidence.layouts.iter().all(|layout| layout.founded);
        let goes_with = |other: &Harm| match (harm, *other) {
            (Harm::NodeDisk(one), Harm::NodeDisk(other)) => one.shares_disk_with(other),
            (Harm::WitnessDisk(one), Harm::WitnessDisk(other)) => one == other,
            (Harm::WitnessDisk(_), Harm::NodeDisk(_) | Harm::Rot(_))
            | (Harm::NodeDisk(_) | Harm::Rot(_), Harm::WitnessDisk(_)) => evidence.scenario.recalls,
            _ => false,
        };
        let spent = allowed
            && founded
            && (self.is_free(world, evidence) || self.outstanding.iter().all(goes_with));
        if spent {
            self.outstanding.push(harm);
        }
        spent
    }
}

/// Whether the members have had time to tell every witness how things stand. What the witnesses
/// did learn is not asked, so that failing to tell them shows.
pub(super) fn could_inform_standbys(world: &World, evidence: &Evidence, group: GroupId) -> bool {
    let since = world.now.saturating_sub(REPORTING_TIME);
    let informed = |witness| {
        let membership = evidence.membership(group);
        let route = |node| Route { from: Peer::Node(node), to: Peer::Witness(witness) };
        let tells =
            |node| world.is_in_touch(route(node), since) && serving(world, group, node).is_some();
        membership.since(since).count() == 1
            && membership.newest().members.iter().all(|placement| tells(placement.node))
            && world.has_saved_all(witness)
    };
    world.topology.witnesses == 1 || world.topology.witnesses().all(informed)
}

/// Whether every disk of a site may be destroyed: no group counts on both sites.
pub(super) fn may_destroy_site(evidence: &Evidence) -> bool {
    evidence.groups().all(|group| evidence.membership(group).newest().sole_site().is_some())
}

/// Whether the witness should be able to see that `site` has gone back to `capture`.
pub(super) fn rollback_shows(
    world: &World,
    evidence: &Evidence,
    site: Site,
    capture: &Capture,
) -> bool {
    evidence.groups().all(|group| {
        let members = &evidence.membership(group).newest().members;
        members.iter().filter(|placement| placement.site == site).all(|placement| {
            let undone = || {
                let writes = evidence.history.writes(group);
                writes.filter(|it| it.address.shard == placement.shard && it.issued > capture.taken)
            };
            let reported = world.now.saturating_sub(REPORTING_TIME);
            undone().any(|write| evidence.watermarks.is_owed_for(evidence, write))
                || undone().any(|write| write.acknowledged_before(reported))
                    && knows_better(world, evidence, group, placement.node, capture)
        })
    })
}

/// Whether the witness has been hearing from a copy that serves, or else happens to have saved more
/// than the copy's log in `capture` holds.
fn knows_better(
    world: &World,
    evidence: &Evidence,
    group: GroupId,
    node: NodeId,
    capture: &Capture,
) -> bool {
    let (witness, timeline) = (WitnessId(0), evidence.membership(group).newest().id.timeline);
    let route = Route { from: Peer::Node(node), to: Peer::Witness(witness) };
    let has_saved_more = || {
        let group_record = world
            .saved_group_record(witness, group)
            .filter(|it| it.active_config().id.timeline == timeline);
        let disk = &capture.nodes[node];
        group_record.and_then(|it| it.watermark(node)) > world.log_end_on(disk, node, group)
    };
    world.is_awake(route.to)
        && world.has_saved_all(witness)
        && evidence.verdict(group, witness).is_some_and(|verdict| verdict.heard.contains(&node))
        && serving(world, group, node).is_some()
        && (world.is_in_touch(route, world.now.saturating_sub(REPORTING_TIME)) || has_saved_more())
}

/// Whether the group can do without this node's disk. A lead that serves holds a lease from it,
/// so the node cannot have accepted a configuration in which it stands alone.
fn is_spare(world: &World, evidence: &Evidence, group: GroupId, node: NodeId) -> bool {
    let (config, shard) =
        (evidence.membership(group).newest(), evidence.placement(group, node).shard);
    let mut leads = Site::BOTH.into_iter().filter_map(|site| config.site_leader(shard, site));
    let serves =
        |lead| serving(world, group, lead).is_some_and(|copy| copy.config.as_ref() == Some(config));
    !config.has(node) || leads.any(|lead| lead != node && serves(lead))
}

fn serving(world: &World, group: GroupId, node: NodeId) -> Option<ReplicaStatus> {
    let mut copies = world.copies(node).into_iter();
    copies.find(|copy| copy.group == group && copy.state == ReplicaState::Serving)
}

/// Whether the witness can decide for every group, and would remember that after a crash.
fn knows_all(world: &World, evidence: &Evidence, witness: WitnessId) -> bool {
    world.has_saved_all(witness)
        && evidence.groups().all(|group| {
            evidence.verdict(group, witness).is_some_and(|verdict| {
                verdict.waiting_for.is_empty()
                    && verdict.config == *evidence.membership(group).newest()
            })
        })
}

fn is_repaired(harm: Harm, world: &mut World, evidence: &Evidence) -> bool {
    if !evidence.harmed.is_empty() || !evidence.is_all_in_sync() {
        return false;
    }
    match harm {
        Harm::NodeDisk(_) | Harm::Promotion => {
            world.topology.witnesses().any(|id| knows_all(world, evidence, id))
        }
        Harm::Calamity => false,
        Harm::WitnessDisk(witness) => knows_all(world, evidence, witness),
        Harm::Rot(node) => world.topology.lanes_of(node).all(|node| {
            let mut salvage = world.salvage(node);
            let mut volumes = evidence.history.live_volumes();
            !salvage.is_damaged()
                && volumes
                    .all(|volume| world.is_readable(node, volume.address.image(), volume.whole()))
                && evidence.groups().all(|group| {
                    let placement = evidence.placement(group, node);
                    !Image::of(&mut salvage, group, placement, &evidence.history).has_lost_sectors()
                })
        }),
    }
}
