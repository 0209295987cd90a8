//! What the witness does so that the lanes of one disk return and are trusted together. That they
//! leave together is part of [`choice`](super::choice).
//!
//! A group whose every disk has all its shards then goes through the configurations that a group
//! of one shard would.

use super::Proposer;
use crate::membership::{DiskTrust, Fitness, Report};
use crate::mutants::{self, Mutant};
use crate::types::config::{Config, Seal};
use crate::types::ids::NodeId;
use crate::types::layout::Placement;

impl Proposer {
    /// The offers that leave their disks with every shard that those are meant to have. A disk's lanes
    /// need not hear of a new layout at the same moment.
    pub(super) fn of_whole_disks(
        &self,
        config: &Config,
        offers: impl Iterator<Item = (Placement, Option<Seal>)>,
    ) -> Vec<(Placement, Option<Seal>)> {
        let wanted = |node| self.live(node).map_or(&[][..], |it| &it.disk_shards);
        let offers = Vec::from_iter(offers.filter(|(it, _)| wanted(it.node).contains(&it.shard)));
        let is_whole = |joiner: NodeId| {
            let has = |shard| {
                let mut copies = offers.iter().map(|(it, _)| it).chain(&config.members);
                copies.any(|it| it.shard == shard && it.node.shares_disk_with(joiner))
            };
            wanted(joiner).iter().all(|shard| has(*shard) || !config.has_shard(*shard))
                || mutants::active(Mutant::AdmitLaneAlone)
        };
        offers.iter().copied().filter(|(joiner, _)| is_whole(joiner.node)).collect()
    }

    /// Whether a disk would stay without a member that does not know itself to be out of date.
    pub(super) fn parts_a_sound_lane(&self, kept: &[Placement]) -> bool {
        self.members_present().any(|(node, report)| {
            !report.is_out()
                && !kept.contains(&report.placement)
                && kept
                    .iter()
                    .any(|it| it.node.shares_disk_with(node) && it.shard != report.placement.shard)
        })
    }

    /// Whether some disk is out that can return only with every shard.
    pub(super) fn awaits_a_whole_disk(&self, config: &Config) -> bool {
        let is_awaited = |it: &Report| {
            config.members.iter().all(|member| {
                it.disk_shards.contains(&member.shard)
                    && !member.node.shares_disk_with(it.placement.node)
            })
        };
        self.replicas.values().any(|it| it.live && is_awaited(&it.report))
    }

    /// How the members on the disk of `node` stand. A report of another run says nothing of this one,
    /// although its connection may seem to be open.
    pub(super) fn disk_trust(&self, node: NodeId) -> DiskTrust {
        let config = self.active_config.as_ref().filter(|it| it.has_other_lanes(node));
        let Some((config, own)) = config.zip(self.live(node)) else { return DiskTrust::Unknown };
        let fitness = |lane| {
            self.live(lane).filter(|it| it.incarnation == own.incarnation).map(|it| it.fitness)
        };
        let lanes = || config.members_on(node).map(|it| fitness(it.node));
        if lanes().all(|it| it == Some(Fitness::Trusted)) {
            DiskTrust::Trusted
        } else if lanes().any(|it| it == Some(Fitness::Doubtful)) {
            DiskTrust::Doubtful
        } else {
            DiskTrust::Unknown
        }
    }
}
