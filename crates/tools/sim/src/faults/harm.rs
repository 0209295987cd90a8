//! Faults that destroy information: old, empty and rotten disks.

use twinsite_protocol::types::ids::{NodeId, Peer, WitnessId};
use twinsite_storage::{FileKind, SimDisk};

use super::budget::{Harm, may_destroy_site};
use super::{Blow, Nemesis, Step};
use crate::agenda::{Time, ms};
use crate::coverage::Mark;
use crate::evidence::Evidence;
use crate::scenario::{Fault, Weather};
use crate::topology::{ByNode, Name};
use crate::trace::trace;
use crate::world::{Death, GroupRecords, World};

const DECAY_FLIPS: usize = 40;

/// Copies of every disk, oldest first.
pub(super) type Captures = Vec<Capture>;

pub(super) struct Capture {
    pub(super) taken: Time,
    pub(super) nodes: ByNode<SimDisk>,
    witnesses: Vec<GroupRecords>,
    /// Whether every copy served, so that no disk knew of a split that was to come.
    pub(super) was_in_sync: bool,
}

impl Capture {
    fn of(world: &mut World, evidence: &Evidence) -> Capture {
        let topology = world.topology;
        Capture {
            was_in_sync: evidence.is_all_in_sync(),
            taken: world.now,
            nodes: topology.for_each_node(|node| world.copy_disk(node)),
            witnesses: topology.witnesses().map(|id| world.group_records(id).clone()).collect(),
        }
    }
}

impl Nemesis {
    pub(super) fn capture(&mut self, world: &mut World, evidence: &Evidence) {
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
        self.agenda.add(next, Step::Capture);
        // Only a node that has a spare may go back to a disk that was harmed at the time.
        if self.budget.is_free(world, evidence) {
            self.take_capture(world, evidence);
        } else {
            self.during_repair = Some(Capture::of(world, evidence));
        }
    }

    /// Copies the disks, so that what is written next can be harmed. Says whether it did.
    pub(super) fn prepare_undoing(
        &mut self,
        world: &mut World,
        evidence: &Evidence,
        blow: Blow,
    ) -> bool {
        if !self.budget.is_free(world, evidence) {
            return false;
        }
        let longest = if blow.fault == Fault::LastBatchRot { ms(100) } else { ms(1000) };
        let at = world.now + world.rng.spread(ms(1)..=longest);
        self.agenda
            .add(at, Step::Undo(Blow { until: blow.until.max(at), ..blow }, self.captures.len()));
        self.take_capture(world, evidence);
        true
    }

    pub(super) fn undo(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        blow: Blow,
        capture: usize,
    ) {
        if may_destroy_site(evidence) && world.rng.chance(0.8) {
            self.lay_siege(world, evidence, blow, Some(capture));
            return;
        }
        let node = blow.node(world);
        let harm =
            if blow.fault == Fault::LastBatchRot { Harm::Rot(node) } else { Harm::NodeDisk(node) };
        if self.budget.spend(harm, world, evidence) {
            let death = world.rng.one_of(&[Death::Kill, Death::PowerLoss]);
            self.fell(world, [Peer::Node(node)], death, blow.until);
            for lane in self.struck_lanes(world, node) {
                self.undo_at(world, evidence, blow.fault, lane, capture);
            }
            self.harm_witness_too(world, evidence, blow);
        }
    }

    /// Harms what a stopped node has written since the capture.
    pub(super) fn undo_at(
        &self,
        world: &mut World,
        evidence: &mut Evidence,
        fault: Fault,
        node: NodeId,
        capture: usize,
    ) {
        let capture = &self.captures[capture];
        if fault != Fault::LastBatchRot {
            swap_disk(world, evidence, node, Some(capture));
        } else if world.rot_newest_batches(node, &capture.nodes[node]) {
            evidence.rot.push((world.now, node));
            evidence.harmed.extend(evidence.groups().map(|group| (node, group)));
        }
    }

    fn harm_witness_too(&mut self, world: &mut World, evidence: &mut Evidence, blow: Blow) {
        if self.scenario.recalls && world.rng.chance(0.4) {
            let fault = world.rng.one_of(&[Fault::OldWitnessDisk, Fault::EmptyWitnessDisk]);
            let until = self.within_storm(world.now + world.rng.spread(ms(5)..=ms(3000)));
            if self.harm(world, evidence, Blow { fault, until, ..blow }) {
                world.coverage.count(Mark::new("fault", "NodeAndWitnessDisks"));
            }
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

    pub(super) fn take_capture(&mut self, world: &mut World, evidence: &Evidence) {
        self.captures.push(Capture::of(world, evidence));
    }

    /// Gives a stopped witness its disk from a capture, or an empty one.
    pub(super) fn swap_witness_disk(
        &self,
        world: &mut World,
        evidence: &mut Evidence,
        witness: WitnessId,
        capture: Option<usize>,
    ) {
        let capture = capture.map(|index| &self.captures[index]);
        trace!(world, "fault", "{witness:?} gets the disk of {:?}", capture.map(|it| it.taken));
        let old = capture.map(|it| &it.witnesses[usize::from(witness.0)]);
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
        let capture = world.rng.pick(0..self.captures.len()).filter(|_| old);
        match harm {
            Harm::Rot(_) if blow.fault == Fault::Decay => {
                evidence.rot.push((world.now, node));
                (0..DECAY_FLIPS).for_each(|_| world.rot(node, FileKind::Data));
            }
            Harm::Rot(_) => self.rot(world, evidence, node, blow.until),
            Harm::NodeDisk(_) => {
                self.fell(world, [Peer::Node(node)], Death::Kill, blow.until);
                let during_repair =
                    self.during_repair.as_ref().filter(|_| old && world.rng.chance(0.4));
                let disk = during_repair.or(capture.map(|index| &self.captures[index]));
                for lane in self.struck_lanes(world, node) {
                    if during_repair.is_some() && evidence.has_rotted(lane) {
                        evidence.rot.push((world.now, lane));
                    }
                    swap_disk(world, evidence, lane, disk);
                }
                self.harm_witness_too(world, evidence, blow);
            }
            Harm::WitnessDisk(_) | Harm::Promotion | Harm::Calamity => {
                self.fell(world, [Peer::Witness(witness)], Death::Kill, blow.until);
                self.swap_witness_disk(world, evidence, witness, capture);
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

/// Gives a stopped node its disk from a capture, or an empty one.
pub(super) fn swap_disk(
    world: &mut World,
    evidence: &mut Evidence,
    node: NodeId,
    capture: Option<&Capture>,
) {
    let taken = capture.map(|capture| capture.taken);
    trace!(world, "fault", "{} gets the disk of {taken:?}", Name::from(node));
    world.swap_disk(node, capture.map(|capture| &capture.nodes[node]));
    evidence.harmed.extend(evidence.groups().map(|group| (node, group)));
}
