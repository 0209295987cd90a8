//! Chooses what gives way when a node is short of space: first deleted volumes, and then the snapshots
//! whose schedules allow it.
//!
//! It works in rounds, on each disk by itself. A round takes no more than the disk lacks, and only
//! what the node's figures show to free space. The next waits until that has been freed.

mod shortage;
mod snapshots;
mod volumes;

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use twinsite_protocol::types::ids::{GroupId, NodeId, VolumeId};
use twinsite_protocol::types::snapshot::SnapshotOrder;

use self::shortage::Disk;
use self::snapshots::Trial;
pub(super) use self::snapshots::warnings;
use crate::state::{Moment, State};

/// How long a disk's free space may lag behind the node's word that it has freed all.
const SETTLING: Duration = Duration::from_millis(750);

/// How long a node may take to say that it is freeing what a resync has staged or replaced.
const AFTER_RESYNC: Duration = Duration::from_secs(10);

/// What has to give way, each with the name of the node that needs the space.
#[derive(Default)]
pub(crate) struct Needed {
    pub volumes: HashMap<VolumeId, String>,
    pub snapshots: HashMap<GroupId, BTreeMap<SnapshotOrder, String>>,
    /// What to remember once that has been ordered.
    pub round: Rounds,
}

/// What this manager has seen of the earlier rounds on each disk.
#[derive(Default)]
pub(crate) struct Rounds {
    freeing_at: HashMap<NodeId, Moment>,
    joiner_at: HashMap<NodeId, Moment>,
    trials: HashMap<(NodeId, GroupId), Trial>,
}

pub(crate) fn remember(state: &mut State, round: Rounds) {
    let State { room, wanted, .. } = state;
    room.freeing_at.extend(round.freeing_at);
    room.joiner_at.extend(round.joiner_at);
    room.trials.extend(round.trials);
    room.trials.retain(|(_, group), _| wanted.get(*group).is_some());
}

pub(crate) fn needed(state: &State) -> Needed {
    let (mut needed, mut settled) = (Needed::default(), Vec::new());
    for disk in Disk::all(state) {
        needed.round.joiner_at.extend(disk.has_joiner().then_some((disk.id, state.now)));
        if !disk.is_short() {
            continue;
        } else if disk.is_freeing() {
            needed.round.freeing_at.insert(disk.id, state.now);
        } else if state.room.freeing_at.get(&disk.id).is_none_or(|at| state.now >= *at + SETTLING) {
            settled.push(disk);
        }
    }
    settled.retain(|disk| !volumes::choose(disk, &mut needed));
    settled.iter().for_each(|disk| snapshots::choose(disk, &mut needed));
    needed
}

/// Whoever deletes a volume on a node that has run out of space wants that space now.
pub(crate) fn needed_of(state: &State, volume: VolumeId) -> Needed {
    let mut full = Disk::all(state).into_iter().filter(Disk::has_run_out);
    let disk = full.find(|disk| volumes::candidates(disk).iter().any(|(id, _)| *id == volume));
    Needed {
        volumes: disk.map(|it| (volume, it.name())).into_iter().collect(),
        ..Needed::default()
    }
}
