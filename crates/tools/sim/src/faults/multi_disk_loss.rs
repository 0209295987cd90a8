//! Damage to several disks at once, perhaps all of them, which no system could always survive.
//!
//! Hosts may then get errors, but never wrong data. A group must recover by itself if each shard
//! still has a member with a sound disk, or two if one of them may have been omitted. For the other
//! groups the operator promotes what is left, and accepts any loss.

use std::time::Duration;

use twinsite_protocol::types::ids::{GroupId, NodeId, Peer, Site};
use twinsite_protocol::types::status::ReplicaState;
use twinsite_storage::{FileKind, SimDisk};

use super::budget::{DataLoss, rollback_shows};
use super::{Injection, Nemesis, Step, files};
use crate::coverage::Mark;
use crate::event_queue::ms;
use crate::evidence::Evidence;
use crate::topology::{Name, site_of};
use crate::trace::trace;
use crate::world::{Death, FileDamage, World};

/// How long the operator waits after the fault window before promoting.
pub(super) const OPERATOR_DELAY: Duration = ms(6000);

/// The greatest number of bits that are flipped in one node's files.
const FLIPS_MAX: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
enum DiskFate {
    Spared,
    Restarted,
    RottenData,
    RottenJournal,
    /// One file is old, lost or miswritten, in a way that recovery reports.
    BadFile,
    RolledBack,
    Wiped,
}

impl DiskFate {
    const DESTRUCTIVE: [DiskFate; 5] = [
        DiskFate::RottenData,
        DiskFate::RottenJournal,
        DiskFate::BadFile,
        DiskFate::RolledBack,
        DiskFate::Wiped,
    ];
}

impl Nemesis {
    /// Draws a fate for each node's disk, and applies it. Returns whether the budget allowed it.
    pub(super) fn lose_several_disks(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        injection: Injection,
    ) -> bool {
        if self.survivor_loss.is_some()
            || !self.budget.spend(DataLoss::MultiDiskLoss, world, evidence)
        {
            return false;
        }
        evidence.multi_disk_loss = Some(world.now);
        let shows = |index: &usize| {
            let snapshot = &self.snapshots[*index];
            Site::BOTH
                .into_iter()
                .all(|site| rollback_shows(world, evidence, &self.watermarks, site, snapshot))
        };
        let backups: Vec<_> = (0..self.snapshots.len()).filter(shows).collect();
        let common = world.rng.one_of(&DiskFate::DESTRUCTIVE);
        for node in world.topology.nodes() {
            let fate = match world.rng.within(0..=9) {
                0..5 => common,
                5..8 => world.rng.one_of(&DiskFate::DESTRUCTIVE),
                _ => world.rng.one_of(&[DiskFate::Spared, DiskFate::Restarted]),
            };
            // One site keeps its images, so that there is something to promote.
            let kept = fate == DiskFate::Wiped && site_of(Peer::Node(node)) != Some(injection.site);
            let fate = if kept { DiskFate::RottenJournal } else { fate };
            if !matches!(fate, DiskFate::Spared | DiskFate::RottenData) {
                let until =
                    self.within_fault_window(world.now + world.rng.spread(ms(10)..=ms(2000)));
                self.stop_together(world, [Peer::Node(node)], Death::PowerLoss, until);
            }
            let backup = world.rng.pick(&backups).map(|index| &self.snapshots[*index]);
            let backup = backup.map(|it| &it.nodes[node.0 as usize]);
            let damage = self.draw_damage(world, node);
            if apply_fate(world, evidence, node, fate, backup, damage) {
                trace!(world, "fault", "{} is {fate:?}", Name::from(node));
                world.coverage.count(Mark::of("fate", &fate));
            }
        }
        let first = world.rng.one_of(&Site::BOTH);
        self.queue
            .add(self.scenario.fault_window.end + OPERATOR_DELAY, Step::PromoteUnavailable(first));
        true
    }

    /// Promotes `site` for each group that cannot recover by itself, and then tries the other site.
    /// A group is promoted at most once, because one promotion must be enough.
    pub(super) fn promote_unavailable(
        &mut self,
        world: &mut World,
        evidence: &Evidence,
        site: Site,
    ) {
        let last_damage = evidence.multi_disk_loss.unwrap_or(self.scenario.fault_window.end);
        let promoted = |group| evidence.membership(group).timeline_began() > last_damage;
        let unrecoverable = evidence
            .groups()
            .filter(|it| !promoted(*it) && has_no_sound_member(world, evidence, *it));
        let unrecoverable: Vec<_> = unrecoverable.collect();
        for group in &unrecoverable {
            self.promotions.order(world, evidence, *group, site);
        }
        if !unrecoverable.is_empty() {
            self.queue.add(world.now + ms(1500), Step::PromoteUnavailable(site.other()));
        }
    }
}

/// Applies a fate to a node's disk. Returns false, with the disk unchanged, if the damage would be
/// undetectable or would leave no image to promote.
fn apply_fate(
    world: &mut World,
    evidence: &mut Evidence,
    node: NodeId,
    fate: DiskFate,
    backup: Option<&SimDisk>,
    damage: FileDamage,
) -> bool {
    let intact = world.copy_disk(node);
    match fate {
        DiskFate::Spared | DiskFate::Restarted => return true,
        DiskFate::RottenData => {
            evidence.rot.push((world.now, node));
            (0..FLIPS_MAX).for_each(|_| world.rot(node, FileKind::Data));
            return true;
        }
        DiskFate::RolledBack if backup.is_none() => return false,
        DiskFate::RolledBack => world.swap_disk(node, backup),
        DiskFate::Wiped => world.swap_disk(node, None),
        DiskFate::RottenJournal => evidence.rot.push((world.now, node)),
        DiskFate::BadFile => {
            evidence.rot.push((world.now, node));
            let kind = world.rng.one_of(&files::KINDS);
            files::apply_damage(world, node, kind, damage);
        }
    }
    // Rot in the last batch alone cannot be told from a torn write.
    let mut flip = |_| {
        world.rot(node, FileKind::Journal);
        world.offline_read(node).is_damaged()
    };
    let shows = match fate {
        DiskFate::RottenJournal => (0..FLIPS_MAX).any(&mut flip),
        DiskFate::BadFile => world.offline_read(node).is_damaged(),
        _ => true,
    };
    let held = world.offline_read(node).into_groups();
    let has_images = evidence.groups().all(|group| held.contains(&group));
    if !shows || (fate != DiskFate::Wiped && !has_images) {
        world.swap_disk(node, Some(&intact));
        return false;
    }
    if matches!(fate, DiskFate::RolledBack | DiskFate::Wiped) {
        evidence.replaced_disks.push((world.now, node));
    }
    evidence.damaged.extend(evidence.groups().map(|group| (node, group)));
    true
}

/// Whether some shard has no member with a sound disk, or only one that may have been omitted.
/// Nothing can then show whether the damaged disks had writes which that member lacks.
fn has_no_sound_member(world: &mut World, evidence: &Evidence, group: GroupId) -> bool {
    let config = evidence.membership(group).newest();
    // An omitted member that has begun a resync has no log that could count.
    let is_resyncing = |node| {
        evidence.omitted.contains_key(&(node, group))
            && evidence
                .replica(group, node)
                .is_some_and(|replica| replica.state == ReplicaState::Out)
    };
    let is_sound =
        |node: &NodeId| !evidence.damaged.contains(&(*node, group)) && !is_resyncing(*node);
    config.members.iter().any(|member| {
        let members = config.members_of(member.shard).map(|placement| placement.node);
        match members.filter(is_sound).collect::<Vec<_>>()[..] {
            [] => true,
            [only] => world.offline_read(only).may_be_omitted(group),
            _ => false,
        }
    })
}
