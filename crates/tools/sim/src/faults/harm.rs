//! Faults that destroy information: old, empty and rotten disks.

use twinsite_protocol::types::ids::{NodeId, Peer, WitnessId};
use twinsite_storage::{FileKind, SimDisk};

use super::budget::Harm;
use super::{Blow, Nemesis, Step};
use crate::agenda::{Time, ms};
use crate::evidence::Evidence;
use crate::scenario::{Fault, Weather};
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
        let Weather::Stormy { faults, .. } = &self.scenario.weather else { return };
        let uses = [
            Fault::OldNodeDisk,
            Fault::OldWitnessDisk,
            Fault::SurvivorLoss,
            Fault::Calamity,
            Fault::BadFile,
            Fault::BadRedundantFile,
        ];
        if !uses.iter().any(|fault| faults.contains(fault)) {
            return;
        }
        let next = self.within_storm(world.now + world.rng.within(ms(500)..=ms(6000)));
        self.agenda.add(next, Step::Snapshot);
        // Going back to a disk that was harmed at the time would be two harms.
        if self.budget.is_free(world, evidence) {
            self.take_snapshot(world);
        }
    }

    /// After the storm, has one more node's data decay if the storm had that fault. Says whether it did.
    pub(crate) fn decay_once_more(&self, world: &mut World, evidence: &mut Evidence) -> bool {
        let Weather::Stormy { faults, .. } = &self.scenario.weather else { return false };
        let nodes = world.topology.nodes().filter(|_| faults.contains(&Fault::Decay));
        let Some(node) = world.rng.pick(nodes) else { return false };
        evidence.rot.push((world.now, node));
        (0..DECAY_FLIPS).for_each(|_| world.rot(node, FileKind::Data));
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
        &self,
        world: &mut World,
        evidence: &mut Evidence,
        witness: WitnessId,
        snapshot: Option<usize>,
    ) {
        let snapshot = snapshot.map(|index| &self.snapshots[index]);
        trace!(world, "fault", "{witness:?} gets the disk of {:?}", snapshot.map(|it| it.taken));
        let old = snapshot.map(|it| &it.witnesses[usize::from(witness.0)]);
        *world.group_records(witness) = old.cloned().unwrap_or_default();
        evidence.watermarks.forget();
        evidence.harmed_witnesses.insert(witness);
    }

    /// Says whether the budget allowed it.
    pub(super) fn harm(&mut self, world: &mut World, evidence: &mut Evidence, blow: Blow) -> bool {
        let node = blow.node(world);
        let witness = WitnessId(world.rng.within(0..=world.topology.witnesses - 1));
        let harm = match blow.fault {
            Fault::BitRot | Fault::Decay => Harm::Rot(node),
            Fault::OldNodeDisk | Fault::EmptyNodeDisk => Harm::NodeDisk(node),
            _ => Harm::WitnessDisk(witness),
        };
        if !self.budget.spend(harm, world, evidence) {
            return false;
        }
        let old = matches!(blow.fault, Fault::OldNodeDisk | Fault::OldWitnessDisk);
        let snapshot = world.rng.pick(0..self.snapshots.len()).filter(|_| old);
        match harm {
            Harm::Rot(_) if blow.fault == Fault::Decay => {
                evidence.rot.push((world.now, node));
                (0..DECAY_FLIPS).for_each(|_| world.rot(node, FileKind::Data));
            }
            Harm::Rot(_) => self.rot(world, evidence, node, blow.until),
            Harm::NodeDisk(_) => {
                self.fell(world, [Peer::Node(node)], Death::Kill, blow.until);
                let disk = snapshot.map(|index| &self.snapshots[index]);
                swap_disk(world, evidence, node, disk);
            }
            Harm::WitnessDisk(_) | Harm::Promotion | Harm::Calamity => {
                self.fell(world, [Peer::Witness(witness)], Death::Kill, blow.until);
                self.swap_witness_disk(world, evidence, witness, snapshot);
            }
        }
        true
    }

    /// Data rots under a running node. The rest rots while it is off, for otherwise it might go
    /// unnoticed until the node had become the only current copy.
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
            self.fell(world, [Peer::Node(node)], Death::PowerLoss, until);
            world.rot(node, kind);
            evidence.harmed.extend(evidence.groups().map(|group| (node, group)));
        }
    }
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
    world.swap_disk(node, snapshot.map(|snapshot| &snapshot.nodes[node.0 as usize]));
    evidence.harmed.extend(evidence.groups().map(|group| (node, group)));
}
