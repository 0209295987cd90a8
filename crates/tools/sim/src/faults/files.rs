//! Faults in one file of a node's folder, while its other files stay current.
//!
//! The disk's fault model is written down with [`SimDisk`].

use twinsite_protocol::types::ids::{NodeId, Peer};
use twinsite_storage::{FileFault, FileId, FileKind, SimDisk};

use super::budget::DataLoss;
use super::{Injection, Nemesis};
use crate::event_queue::Time;
use crate::evidence::Evidence;
use crate::scenario::{Fault, FaultProfile};
use crate::world::{Death, FileDamage, World};

/// The kinds of file whose loss loses data. For the checkpoint, both copies must be lost.
pub(super) const KINDS: [FileKind; 4] =
    [FileKind::Data, FileKind::Index, FileKind::Journal, FileKind::Checkpoint];

impl Nemesis {
    /// Damages a file that the node has no other copy of. Returns whether the budget allowed it.
    pub(super) fn damage_file(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        injection: Injection,
    ) -> bool {
        let node = injection.node(world);
        if !self.budget.spend(DataLoss::Rot(node), world, evidence) {
            return false;
        }
        let (kind, damage) = (world.rng.one_of(&KINDS), self.draw_damage(world, node));
        let in_store = matches!(kind, FileKind::Data | FileKind::Index);
        // A running node reads only its store, and keeps its files open. Other damage shows only at
        // a start, so the node is restarted.
        if !(in_store && damage.fault.is_in_one_write()) {
            self.stop_together(world, [Peer::Node(node)], Death::PowerLoss, injection.until);
        }
        apply_damage(world, node, kind, damage);
        // An old checkpoint refers to blocks that have since been reused.
        if kind != FileKind::Journal {
            evidence.rot.push((world.now, node));
        }
        if !in_store || world.offline_read(node).is_damaged() {
            evidence.damaged.extend(evidence.groups().map(|group| (node, group)));
        }
        true
    }

    /// Stops a node after the fault window and deletes its first data file, if the scenario has
    /// [`Fault::BadFile`]. Returns the node.
    pub(crate) fn lose_data_file(
        &self,
        world: &mut World,
        evidence: &mut Evidence,
    ) -> Option<NodeId> {
        let FaultProfile::Random { faults, .. } = &self.scenario.profile else { return None };
        let nodes = world.topology.nodes().filter(|_| faults.contains(&Fault::BadFile));
        let node = world.rng.pick(nodes)?;
        world.stop(Peer::Node(node), Death::Kill);
        let damage = FileDamage { fault: FileFault::Lost, old: SimDisk::new(), taken: world.now };
        world.damage_file(node, FileId::Data(0), &damage);
        evidence.rot.push((world.now, node));
        evidence.damaged.extend(evidence.groups().map(|group| (node, group)));
        Some(node)
    }

    /// Damages one copy of a redundant file. That must lose nothing, so it needs no budget, excuses
    /// no check, and may strike a lone survivor.
    pub(super) fn damage_redundant_file(
        &mut self,
        world: &mut World,
        injection: Injection,
    ) -> bool {
        let node = injection.node(world);
        let death = world.rng.one_of(&[Death::Kill, Death::PowerLoss]);
        self.stop_together(world, [Peer::Node(node)], death, injection.until);
        let damage = self.draw_damage(world, node);
        world.damage_redundant_file_at_start(node, damage);
        true
    }

    pub(super) fn draw_damage(&self, world: &mut World, node: NodeId) -> FileDamage {
        let snapshot = world.rng.pick(&self.snapshots);
        let (taken, old) = snapshot.map_or((Time::ZERO, SimDisk::new()), |snapshot| {
            (snapshot.taken, snapshot.nodes[node.0 as usize].clone())
        });
        let fault = match world.rng.chance(0.3) {
            true => FileFault::RolledBack,
            false => world.rng.one_of(&FileFault::ALL),
        };
        FileDamage { fault, old, taken }
    }
}

/// Damages one file of that kind. With the checkpoint, it also rolls back the other copy.
pub(super) fn apply_damage(world: &mut World, node: NodeId, kind: FileKind, damage: FileDamage) {
    if kind == FileKind::Checkpoint {
        let first = world.rng.within(0..=1);
        world.damage_file(node, FileId::Checkpoint(first), &damage);
        let fault = FileFault::RolledBack;
        world.damage_file(node, FileId::Checkpoint(1 - first), &FileDamage { fault, ..damage });
    } else if let Some(file) = world.pick_file(node, kind) {
        world.damage_file(node, file, &damage);
    }
}
