//! P2: an acknowledged write that a promotion gives up is saved by the sound copies that have it.

use std::collections::{BTreeMap, BTreeSet};

use twinsite_protocol::gateway::Tag;
use twinsite_protocol::node::Diverged;
use twinsite_protocol::types::config::{Config, Timeline};
use twinsite_protocol::types::extent::{Extent, Piece, SECTOR};
use twinsite_protocol::types::ids::{GroupId, NodeId, VolumeId};
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};
use twinsite_protocol::types::store::ImageId;

use super::{Verdict, unless};
use crate::agenda::{NEVER, Time};
use crate::evidence::sector::{Value, sectors, values};
use crate::evidence::{Evidence, History, Image};
use crate::world::World;

/// One sector of one write, on one node's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Held {
    node: NodeId,
    group: GroupId,
    volume: VolumeId,
    sector: usize,
    write: Tag,
}

#[derive(Default)]
pub(crate) struct DivergedData {
    owed: BTreeSet<Held>,
    saved: BTreeSet<Held>,
    /// Those that the node has staged again, as it does with a block that has the checksum of one
    /// that the promoted image has lost.
    restaged: BTreeSet<Held>,
    /// Those that a later write replaces, if the node keeps a record that it had yet to sync.
    beneath_unsynced: BTreeSet<Held>,
    /// The promoted copies that have not served yet, with what clients knew before the promotion.
    unseen: BTreeMap<(NodeId, GroupId), (Timeline, History)>,
}

impl DivergedData {
    /// To be called before the promotion has forfeited anything.
    pub(crate) fn on_promotion(
        &mut self,
        world: &mut World,
        evidence: &Evidence,
        group: GroupId,
        promoted: &Config,
    ) {
        self.owed.retain(|held| held.group != group || !promoted.has(held.node));
        let (history, membership) = (&evidence.history, evidence.membership(group));
        let nodes = membership.newest().placements().map(|placement| placement.node);
        for node in nodes.filter(|it| !promoted.has(*it) && is_sound(evidence, group, *it)) {
            let left = membership.absent_since(node).unwrap_or(NEVER);
            let placement = evidence.placement(group, node);
            let written = Image::of(&mut world.salvage_unsynced(node), group, placement, history);
            let written = BTreeMap::from_iter(written.sectors().map(|it| ((it.0, it.1), it.2)));
            let mut image = evidence.image(world, group, node);
            // A member that has yet to hear of its admission has the current data in its staged layer, and
            // in the entries that came with the seal. The layer of a later resync is no part of its image.
            if membership.newest().admission_of(node).is_some()
                && let Some(sealed) = world.salvage(node).sealed_writes(group, membership.newest())
            {
                image.add_staged_writes(&mut world.salvage(node), history);
                image.add_writes(&sealed);
            }
            for held in writes_in(&image) {
                let write = history.request(held.write);
                let register = &history.volume(held.volume).registers[held.sector];
                if write.acknowledged_before(left)
                    && write.issued > membership.timeline_began()
                    && register.is_current(Value::Written(held.write), NEVER).is_ok()
                    && !is_stale(evidence, held, left)
                {
                    self.owed.insert(held);
                    let is_replaced = written.get(&(held.volume, held.sector)).is_some_and(|it| {
                        *it != Value::Written(held.write) && register.is_current(*it, NEVER).is_ok()
                    });
                    self.beneath_unsynced.extend(is_replaced.then_some(held));
                }
            }
        }
        for placement in &promoted.members {
            self.forgive(history, &evidence.image(world, group, placement.node));
            self.unseen.insert((placement.node, group), (promoted.id.timeline, history.clone()));
        }
    }

    /// A node that was only killed recovers its unsynced records too. It cannot save a sector that
    /// one of those has replaced.
    pub(crate) fn on_recovery(&mut self, world: &mut World, evidence: &Evidence, node: NodeId) {
        for held in Vec::from_iter(self.beneath_unsynced.extract_if(.., |it| it.node == node)) {
            if !writes_in(&evidence.image(world, held.group, node)).any(|it| it == held) {
                self.owed.remove(&held);
            }
        }
    }

    /// A promoted copy's staged layer joins its image only once it knows of the promotion.
    pub(crate) fn on_copy(&mut self, world: &mut World, copy: &ReplicaStatus) {
        let key = (copy.placement.node, copy.group);
        let is_promoted = |(timeline, _): &(Timeline, History)| {
            copy.config.as_ref().is_some_and(|config| config.id.timeline == *timeline)
        };
        if copy.state == ReplicaState::Serving
            && self.unseen.get(&key).is_some_and(is_promoted)
            && let Some((_, history)) = self.unseen.remove(&key)
        {
            self.forgive(
                &history,
                &Image::of(&mut world.salvage(key.0), key.1, copy.placement, &history),
            );
        }
    }

    /// A write was not given up if a promoted image has it, or one that may have come after it.
    fn forgive(&mut self, history: &History, image: &Image) {
        let is_current = |(volume, sector, value): &(VolumeId, usize, Value)| {
            history.volume(*volume).registers[*sector].is_current(*value, NEVER).is_ok()
        };
        let kept: BTreeSet<_> = image.sectors().filter(is_current).map(|it| (it.0, it.1)).collect();
        self.owed.retain(|held| !kept.contains(&(held.volume, held.sector)));
    }

    pub(crate) fn on_saved(&mut self, node: NodeId, diverged: &Diverged) {
        let Diverged { group, volume, .. } = *diverged;
        for (sector, value) in diverged.pieces.iter().flat_map(values) {
            if let Value::Written(write) = value {
                self.saved.insert(Held { node, group, volume, sector, write });
            }
        }
    }

    /// A write that is back in the staged layer is not given up, unless that sector is then staged as lost.
    pub(crate) fn on_staged(&mut self, node: NodeId, image: ImageId, pieces: &[Piece]) {
        let ImageId { group, volume } = image;
        for (sector, value) in pieces.iter().filter(|_| !self.owed.is_empty()).flat_map(values) {
            match value {
                Value::Written(write) => self.restaged.extend(self.owed.get(&Held {
                    node,
                    group,
                    volume,
                    sector,
                    write,
                })),
                Value::Lost => self
                    .restaged
                    .retain(|it| (it.node, it.volume, it.sector) != (node, volume, sector)),
                Value::Zero | Value::Garbage => {}
            }
        }
    }

    /// What the node has staged again is now part of its image.
    pub(crate) fn on_admitted(&mut self, node: NodeId, group: GroupId) {
        for held in self.restaged.extract_if(.., |it| (it.node, it.group) == (node, group)) {
            self.owed.remove(&held);
        }
    }

    /// If the promoted copies have made the same clone or rollback, the resync leaves what that has restored.
    pub(crate) fn forgive_inherited(
        &mut self,
        world: &mut World,
        evidence: &Evidence,
        node: NodeId,
        group: GroupId,
    ) {
        let is_inherited = |it: &Held| {
            (it.node, it.group) == (node, group)
                && evidence.snapshots.origins.iter().any(|(volume, mark, of)| {
                    let seen = evidence.snapshots.seen.get(&mark.id.image_of(*of));
                    *volume == it.volume
                        && seen.and_then(|all| all.get(it.sector))
                            == Some(&Value::Written(it.write))
                })
        };
        if !evidence.is_deleted(group) && self.owed.iter().any(is_inherited) {
            for held in writes_in(&evidence.image(world, group, node)).filter(is_inherited) {
                self.owed.remove(&held);
            }
            // A write of the new timeline that came with the seal replaces the sector, and not the resync.
            let mut unsettled = world.salvage(node);
            let mut is_stored = |it: &Held| {
                let extent = Extent { offset: it.sector as u64 * SECTOR, len: SECTOR };
                let pieces = unsettled.read(ImageId { group, volume: it.volume }, extent);
                pieces.iter().flat_map(values).any(|(_, value)| value == Value::Written(it.write))
            };
            self.owed.retain(|it| !(is_inherited(it) && is_stored(it)));
        }
    }

    /// A disk that is harmed may lose what it had yet to save.
    pub(crate) fn after_fault(&mut self, evidence: &Evidence) {
        self.owed.retain(|held| is_sound(evidence, held.group, held.node));
    }

    pub(crate) fn at_end(&self, evidence: &Evidence) -> Verdict {
        let mut unsaved = self.owed.difference(&self.saved);
        let held = unsaved.find(|held| !evidence.history.volume(held.volume).deleted);
        unless("P2 diverged data was not saved", held.map(|held| format!("{held:?}")))
    }
}

/// Whether a host has replaced the write, and the node `left` before any rollback could bring it back.
fn is_stale(evidence: &Evidence, held: Held, left: Time) -> bool {
    let Evidence { history, snapshots, .. } = evidence;
    let rollbacks = snapshots.rollbacks.iter().filter(|(_, it)| it.volumes.contains(&held.volume));
    let write = history.request(held.write);
    let later = rollbacks.filter(|(order, _)| snapshots.ordered[order].at > write.issued);
    let cannot_restore =
        later.map(|(order, it)| snapshots.ordered[order].at > left || it.commits.is_empty());
    cannot_restore.min() == Some(true)
        && history.writes(held.group).any(|later| {
            later.address.volume == held.volume
                && sectors(later.extent).contains(&held.sector)
                && write.acknowledged_before(later.issued)
                && later.acknowledged_before(NEVER)
        })
}

fn is_sound(evidence: &Evidence, group: GroupId, node: NodeId) -> bool {
    !evidence.harmed.contains(&(node, group)) && !evidence.has_rotted(node)
}

fn writes_in(image: &Image) -> impl Iterator<Item = Held> {
    let (node, group) = (image.placement.node, image.group);
    image.sectors().filter_map(move |(volume, sector, value)| match value {
        Value::Written(write) => Some(Held { node, group, volume, sector, write }),
        Value::Zero | Value::Lost | Value::Garbage => None,
    })
}
