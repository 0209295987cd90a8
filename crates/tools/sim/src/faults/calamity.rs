//! More harm than any system could survive: several disks at once, perhaps all of them.
//!
//! Hosts may then get errors but never wrong data. A group whose every shard still has a sound
//! member must recover by itself. It needs two if that member may have been omitted. For the other
//! groups the operator promotes what is left, whatever that loses.

use std::time::Duration;

use twinsite_protocol::types::ids::{GroupId, NodeId, Peer, Site};
use twinsite_protocol::types::status::ReplicaState;
use twinsite_storage::{FileKind, SimDisk};

use super::budget::{Harm, rollback_shows};
use super::{Blow, Nemesis, Step, files};
use crate::agenda::ms;
use crate::coverage::Mark;
use crate::evidence::Evidence;
use crate::scenario::Weather;
use crate::topology::{Name, site_of};
use crate::trace::trace;
use crate::world::{Death, FileDamage, World};

/// How long after the storm the operator leaves the groups to themselves.
pub(super) const PATIENCE: Duration = ms(6000);

/// How many bits are flipped in search of one that matters.
const FLIPS_MAX: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
enum Fate {
    Spared,
    Restarted,
    RottenData,
    RottenJournal,
    /// One file is old, lost or miswritten, in a way that recovery reports.
    BadFile,
    RolledBack,
    Wiped,
}

impl Fate {
    const RUINS: [Fate; 5] =
        [Fate::RottenData, Fate::RottenJournal, Fate::BadFile, Fate::RolledBack, Fate::Wiped];
}

impl Nemesis {
    /// Says whether the budget allowed it.
    pub(super) fn bring_calamity(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        blow: Blow,
    ) -> bool {
        if self.siege.is_some() || !self.budget.spend(Harm::Calamity, world, evidence) {
            return false;
        }
        evidence.calamity = Some(world.now);
        let shows = |index: &usize| {
            let capture = &self.captures[*index];
            Site::BOTH.into_iter().all(|site| rollback_shows(world, evidence, site, capture))
        };
        let backups: Vec<_> = (0..self.captures.len()).filter(shows).collect();
        let common = world.rng.one_of(&Fate::RUINS);
        for node in world.topology.nodes() {
            let fate = match world.rng.within(0..=9) {
                0..5 => common,
                5..8 => world.rng.one_of(&Fate::RUINS),
                _ => world.rng.one_of(&[Fate::Spared, Fate::Restarted]),
            };
            // One site keeps its images, so that there is something to promote.
            let kept = fate == Fate::Wiped
                && (site_of(Peer::Node(node)) != Some(blow.site)
                    || has_only_images(evidence, node));
            let fate = if kept { Fate::RottenJournal } else { fate };
            if !matches!(fate, Fate::Spared | Fate::RottenData) {
                let until = self.within_storm(world.now + world.rng.spread(ms(10)..=ms(2000)));
                self.fell(world, [Peer::Node(node)], Death::PowerLoss, until);
            }
            let backup = world.rng.pick(&backups).map(|index| &self.captures[*index]);
            let backup = backup.map(|it| &it.nodes[node]);
            let damage = self.draw_damage(world, node);
            if befall(world, evidence, node, fate, backup, damage) {
                trace!(world, "fault", "{} is {fate:?}", Name::from(node));
                world.coverage.count(Mark::of("fate", &fate));
            }
        }
        let first = world.rng.one_of(&Site::BOTH);
        self.agenda.add(self.scenario.storm.end + PATIENCE, Step::Rescue(first));
        true
    }

    /// The operator's round, at each site in turn. One promotion must be enough for a group.
    pub(super) fn rescue(&mut self, world: &mut World, evidence: &mut Evidence, site: Site) {
        let last_harm = evidence.calamity.unwrap_or(self.scenario.storm.end);
        // A promotion that was proposed before the last harm may rest on disks that are gone.
        let promoted = |group| {
            let membership = evidence.membership(group);
            let timeline = membership.newest().id.timeline;
            let proposed = evidence.timelines_proposed.get(&(group, timeline));
            timeline.promotions > 0
                && proposed.copied().unwrap_or(membership.timeline_began()) > last_harm
        };
        // A witness that has forgotten cannot rule out that a node with an empty disk went on alone.
        let is_in_doubt = |group| {
            let is_scripted = matches!(self.scenario.weather, Weather::Scripted(_));
            let is_harmed_with_witness = |node: &NodeId| match is_scripted {
                true => !evidence.harmed_witnesses.is_empty(),
                false => {
                    self.budget.harmed_with_witness().is_some_and(|it| it.shares_disk_with(*node))
                }
            };
            world.topology.nodes().filter(is_harmed_with_witness).any(|node| {
                let mut verdicts =
                    world.topology.witnesses().filter_map(|it| evidence.verdict(group, it));
                evidence.copy(group, node).is_some_and(|it| it.state == ReplicaState::Out)
                    && evidence.harmed.contains(&(node, group))
                    && verdicts.all(|it| it.waiting_for.contains(&node))
            })
        };
        let in_doubt: Vec<_> = evidence.groups().filter(|it| is_in_doubt(*it)).collect();
        let ruined = evidence.groups().filter(|it| {
            !promoted(*it) && (in_doubt.contains(it) || is_ruined(world, evidence, *it))
        });
        let ruined: Vec<_> = ruined.collect();
        for group in &ruined {
            self.promotions.order(world, evidence, *group, site);
        }
        if !ruined.is_empty() {
            self.agenda.add(world.now + ms(1500), Step::Rescue(site.other()));
        }
    }
}

/// Whether `node` has a shard that was born at its site, and has never had a member at the other.
fn has_only_images(evidence: &Evidence, node: NodeId) -> bool {
    evidence.groups().any(|group| {
        let reigns = evidence.membership(group).reigns.iter();
        let mut members = reigns.flat_map(|it| &it.config.members);
        let Some(own) = members.clone().find(|it| it.node == node) else { return false };
        members.all(|it| it.shard != own.shard || it.site == own.site)
    })
}

/// Says whether it came about.
fn befall(
    world: &mut World,
    evidence: &mut Evidence,
    node: NodeId,
    fate: Fate,
    backup: Option<&SimDisk>,
    damage: FileDamage,
) -> bool {
    let intact = world.copy_disk(node);
    match fate {
        Fate::Spared | Fate::Restarted => return true,
        Fate::RottenData => {
            evidence.rot.push((world.now, node));
            (0..FLIPS_MAX).for_each(|_| world.rot(node, FileKind::Data));
            return true;
        }
        Fate::RolledBack if backup.is_none() => return false,
        Fate::RolledBack => world.swap_disk(node, backup),
        Fate::Wiped => {
            world.swap_disk(node, None);
            evidence.wiped_in_calamity.push(node);
        }
        Fate::RottenJournal => evidence.rot.push((world.now, node)),
        Fate::BadFile => {
            evidence.rot.push((world.now, node));
            let kind = world.rng.one_of(&files::KINDS);
            files::inflict(world, node, kind, damage);
        }
    }
    // Rot in the last batch alone cannot be told from a torn write.
    let mut flip = |_| {
        world.rot(node, FileKind::Journal);
        world.salvage(node).is_damaged()
    };
    let shows = match fate {
        Fate::RottenJournal => (0..FLIPS_MAX).any(&mut flip),
        Fate::BadFile => world.salvage(node).is_damaged(),
        _ => true,
    };
    let held = world.salvage(node).into_groups();
    let has_images = evidence.groups().all(|group| held.contains(&group));
    if !shows || (fate != Fate::Wiped && !has_images) {
        world.swap_disk(node, Some(&intact));
        return false;
    }
    evidence.harmed.extend(evidence.groups().map(|group| (node, group)));
    true
}

/// Whether some shard has no member with a sound disk, or only one that may have been omitted. Nothing
/// can then show whether the harmed disks had writes that it lacks.
fn is_ruined(world: &mut World, evidence: &Evidence, group: GroupId) -> bool {
    let config = evidence.membership(group).newest();
    // An omitted member that has begun a resync has no log that could count.
    let is_resyncing = |node| {
        evidence.omitted.contains_key(&(node, group))
            && evidence.copy(group, node).is_some_and(|copy| copy.state == ReplicaState::Out)
    };
    let is_sound =
        |node: &NodeId| !evidence.harmed.contains(&(*node, group)) && !is_resyncing(*node);
    config.members.iter().any(|member| {
        let members = config.members_of(member.shard).map(|placement| placement.node);
        match members.filter(is_sound).collect::<Vec<_>>()[..] {
            [] => true,
            [only] => world.salvage(only).may_be_omitted(group),
            _ => false,
        }
    })
}
