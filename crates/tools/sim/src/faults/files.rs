//! Faults in one file of a node's folder, while its other files stay current.
//!
//! The disk's fault model is written down with [`SimDisk`].

use twinsite_protocol::types::ids::{NodeId, Peer};
use twinsite_storage::{FileFault, FileId, FileKind, SimDisk};

use super::budget::Harm;
use super::{Blow, Nemesis};
use crate::agenda::Time;
use crate::evidence::Evidence;
use crate::scenario::{Fault, Weather};
use crate::world::{Death, FileDamage, World};

/// What a node cannot lose without harm. For the checkpoint, that takes both copies.
pub(super) const KINDS: [FileKind; 4] =
    [FileKind::Data, FileKind::Index, FileKind::Journal, FileKind::Checkpoint];

impl Nemesis {
    /// Damages what the node has only one copy of. Says whether the budget allowed it.
    pub(super) fn damage_file(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        blow: Blow,
    ) -> bool {
        let node = blow.node(world);
        if !self.budget.spend(Harm::Rot(node), world, evidence) {
            return false;
        }
        let (kind, damage) = (world.rng.one_of(&KINDS), self.draw_damage(world, node));
        let in_store = matches!(kind, FileKind::Data | FileKind::Index);
        // A running node reads only its store, and has its files open. The rest matters at a start.
        if !(in_store && damage.fault.is_in_one_write()) {
            self.fell(world, [Peer::Node(node)], Death::PowerLoss, blow.until);
        }
        inflict(world, node, kind, damage);
        // An old checkpoint refers to blocks that have since been reused.
        if kind != FileKind::Journal {
            evidence.rot.push((world.now, node));
        }
        if !in_store || world.salvage(node).is_damaged() {
            evidence.harmed.extend(evidence.groups().map(|group| (node, group)));
        }
        true
    }

    /// After the storm, restarts a node without its first data file if the storm had bad files.
    pub(crate) fn lose_data_file(
        &self,
        world: &mut World,
        evidence: &mut Evidence,
    ) -> Option<NodeId> {
        let Weather::Stormy { faults, .. } = &self.scenario.weather else { return None };
        let nodes = world.topology.nodes().filter(|_| faults.contains(&Fault::BadFile));
        let node = world.rng.pick(nodes)?;
        world.stop(Peer::Node(node), Death::Kill);
        let damage = FileDamage { fault: FileFault::Lost, old: SimDisk::new(), taken: world.now };
        world.damage_file(node, FileId::Data(0), &damage);
        evidence.rot.push((world.now, node));
        evidence.harmed.extend(evidence.groups().map(|group| (node, group)));
        Some(node)
    }

    /// This takes nothing from the budget and excuses nothing, so it strikes lone survivors too.
    pub(super) fn damage_redundant_file(&mut self, world: &mut World, blow: Blow) -> bool {
        let node = blow.node(world);
        let death = world.rng.one_of(&[Death::Kill, Death::PowerLoss]);
        self.fell(world, [Peer::Node(node)], death, blow.until);
        let damage = self.draw_damage(world, node);
        world.damage_redundant_file_at_start(node, damage);
        true
    }

    pub(super) fn draw_damage(&self, world: &mut World, node: NodeId) -> FileDamage {
        let capture = world.rng.pick(&self.captures);
        let (taken, old) = capture.map_or((Time::ZERO, SimDisk::new()), |capture| {
            (capture.taken, capture.nodes[node].clone())
        });
        let fault = match world.rng.chance(0.3) {
            true => FileFault::RolledBack,
            false => world.rng.one_of(&FileFault::ALL),
        };
        FileDamage { fault, old, taken }
    }
}

/// Damages one file of that kind, and both copies of an index. With the checkpoint, it also rolls back
/// the other copy.
pub(super) fn inflict(world: &mut World, node: NodeId, kind: FileKind, damage: FileDamage) {
    if kind == FileKind::Checkpoint {
        let first = world.rng.within(0..=1);
        world.damage_file(node, FileId::Checkpoint(first), &damage);
        let fault = FileFault::RolledBack;
        world.damage_file(node, FileId::Checkpoint(1 - first), &FileDamage { fault, ..damage });
    } else if let Some(file) = world.pick_file(node, kind) {
        let copies = match file {
            FileId::Index(it) | FileId::IndexCopy(it) => {
                vec![FileId::Index(it), FileId::IndexCopy(it)]
            }
            _ => vec![file],
        };
        copies.into_iter().for_each(|file| world.damage_file(node, file, &damage));
    }
}
