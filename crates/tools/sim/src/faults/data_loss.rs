//! Faults that destroy data: rolled-back disks, empty disks and bit rot.

use twinsite_protocol::types::ids::{NodeId, Peer, WitnessId};
use twinsite_storage::{FileKind, SimDisk};

use super::budget::DataLoss;
use super::{Injection, Nemesis, Step};
use crate::event_queue::{Time, ms};
use crate::evidence::Evidence;
use crate::scenario::{Fault, FaultProfile};
use crate::topology::Name;
use crate::trace::trace;
use crate::world::{Death, GroupRecords, World};

const DECAY_FLIPS: usize = 40;

/// Copies of every disk, oldest first.
pub(super) type Snapshots = Vec<Snapshot>;

pub(super) struct Snapshot {
    pub(super) taken: Time,
    pub(super) nodes: Vec<SimDisk>,
    witnesses: Vec<GroupRecords>,
}

impl Nemesis {
    pub(super) fn snapshot(&mut self, world: &mut World, evidence: &Evidence) {
        let FaultProfile::Random { faults, .. } = &self.scenario.profile else { return };
        let uses = [
            Fault::OldNodeDisk,
            Fault::OldWitnessDisk,
            Fault::SurvivorLoss,
            Fault::MultiDiskLoss,
            Fault::BadFile,
            Fault::BadRedundantFile,
        ];
        if !uses.iter().any(|fault| faults.contains(fault)) {
            return;
        }
        let next = self.within_fault_window(world.now + world.rng.within(ms(500)..=ms(6000)));
        self.queue.add(next, Step::Snapshot);
        // No snapshot is taken of a damaged disk, because rolling back to it would be two faults in
        // one.
        if self.budget.is_free(world, evidence) {
            self.take_snapshot(world);
        }
    }

    /// Corrupts one more node's data after the fault window, if the scenario has [`Fault::Decay`].
    /// Returns whether it did.
    pub(crate) fn decay_once_more(&self, world: &mut World, evidence: &mut Evidence) -> bool {
        let FaultProfile::Random { faults, .. } = &self.scenario.profile else { return false };
        let nodes = world.topology.nodes().filter(|_| faults.contains(&Fault::Decay));
        let Some(node) = world.rng.pick(nodes) else { return false };
        decay(world, evidence, node);
        true
    }

    pub(super) fn take_snapshot(&mut self, world: &mut World) {
        let topology = world.topology;
        self.snapshots.push(Snapshot {
            taken: world.now,
            nodes: topology.nodes().map(|node| world.copy_disk(node)).collect(),
            witnesses: topology.witnesses().map(|id| world.group_records(id).clone()).collect(),
        });
    }

    /// Gives a stopped witness its disk from a snapshot, or an empty one.
    pub(super) fn swap_witness_disk(
        &mut self,
        world: &mut World,
        witness: WitnessId,
        snapshot: Option<usize>,
    ) {
        let snapshot = snapshot.map(|index| &self.snapshots[index]);
        trace!(world, "fault", "{witness:?} gets the disk of {:?}", snapshot.map(|it| it.taken));
        let old = snapshot.map(|it| &it.witnesses[usize::from(witness.0)]);
        *world.group_records(witness) = old.cloned().unwrap_or_default();
        self.watermarks.forget();
    }

    /// Injects bit rot, or an old or empty disk. Returns whether the budget allowed it.
    pub(super) fn inject_data_loss(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        injection: Injection,
    ) -> bool {
        let node = injection.node(world);
        let witness = WitnessId(world.rng.within(0..=world.topology.witnesses - 1));
        let loss = match injection.fault {
            Fault::BitRot | Fault::Decay => DataLoss::Rot(node),
            Fault::OldNodeDisk | Fault::EmptyNodeDisk => DataLoss::NodeDisk(node),
            _ => DataLoss::WitnessDisk(witness),
        };
        if !self.budget.spend(loss, world, evidence) {
            return false;
        }
        let old = matches!(injection.fault, Fault::OldNodeDisk | Fault::OldWitnessDisk);
        let snapshot = world.rng.pick(0..self.snapshots.len()).filter(|_| old);
        match loss {
            DataLoss::Rot(_) if injection.fault == Fault::Decay => decay(world, evidence, node),
            DataLoss::Rot(_) => self.rot(world, evidence, node, injection.until),
            DataLoss::NodeDisk(_) => {
                self.stop_together(world, [Peer::Node(node)], Death::Kill, injection.until);
                let disk = snapshot.map(|index| &self.snapshots[index]);
                swap_disk(world, evidence, node, disk);
            }
            DataLoss::WitnessDisk(_) | DataLoss::Promotion | DataLoss::MultiDiskLoss => {
                self.stop_together(world, [Peer::Witness(witness)], Death::Kill, injection.until);
                self.swap_witness_disk(world, witness, snapshot);
            }
        }
        true
    }

    /// Corrupts one kind of file. Data and index files rot under the running node. The node is
    /// stopped before its journal or checkpoint rots, since the damage might otherwise go unnoticed
    /// until the node held the only current replica.
    fn rot(&mut self, world: &mut World, evidence: &mut Evidence, node: NodeId, until: Time) {
        evidence.rot.push((world.now, node));
        let kind = world.rng.one_of(&[
            FileKind::Data,
            FileKind::Data,
            FileKind::Index,
            FileKind::Journal,
            FileKind::Checkpoint,
        ]);
        if matches!(kind, FileKind::Data | FileKind::Index) {
            (0..world.rng.within(1..=4)).for_each(|_| world.rot(node, kind));
        } else {
            self.stop_together(world, [Peer::Node(node)], Death::PowerLoss, until);
            world.rot(node, kind);
            evidence.damaged.extend(evidence.groups().map(|group| (node, group)));
        }
    }
}

pub(super) fn decay(world: &mut World, evidence: &mut Evidence, node: NodeId) {
    evidence.rot.push((world.now, node));
    (0..DECAY_FLIPS).for_each(|_| world.rot(node, FileKind::Data));
}

/// Gives a stopped node its disk from a snapshot, or an empty one.
pub(super) fn swap_disk(
    world: &mut World,
    evidence: &mut Evidence,
    node: NodeId,
    snapshot: Option<&Snapshot>,
) {
    let taken = snapshot.map(|snapshot| snapshot.taken);
    trace!(world, "fault", "{} gets the disk of {taken:?}", Name::from(node));
    evidence.replaced_disks.push((world.now, node));
    world.swap_disk(node, snapshot.map(|snapshot| &snapshot.nodes[node.0 as usize]));
    evidence.damaged.extend(evidence.groups().map(|group| (node, group)));
}
