//! Ends the wait of groups that have each staged a part on a disk which has room for some of them, but not for all.
//!
//! Hosts' writes can bring that about however carefully room is promised. The group that has staged the most, and
//! would fit alone, then gets the room of as few others as it needs. Those begin again by a comparison.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Group, Source};
use crate::types::ids::{GroupId, NodeId};
use crate::types::resync::Turn;
use crate::types::time::Instant;

/// Room may come by itself within this time, from a checkpoint or from snapshots that give way.
const PATIENCE: Duration = Duration::from_secs(20);

/// What a group that cannot end says of one joining disk.
#[derive(Clone, Copy, Default)]
struct Stake {
    room: u64,
    staged: u64,
    free: u64,
}

#[derive(Default)]
pub(super) struct Impasses {
    /// For each disk on which no group can end, when that began or something was last tried.
    since: BTreeMap<NodeId, Instant>,
    /// The groups that are to give back what they have on a disk.
    victims: BTreeSet<(NodeId, GroupId)>,
}

fn lacks_room(group: &Group) -> bool {
    group.sources.iter().any(|it| matches!(it.turn, Some(Turn::NoRoom | Turn::GiveBack)))
}

fn stake(group: &Group, disk: NodeId) -> Stake {
    let needs = group.sources.iter().map(|it| it.need).filter(|it| it.joiner.disk() == disk);
    needs.fold(Stake { free: u64::MAX, ..Stake::default() }, |sum, need| Stake {
        room: sum.room.saturating_add(need.room),
        staged: sum.staged.saturating_add(need.staged),
        free: sum.free.min(need.free),
    })
}

impl Impasses {
    pub(super) fn takes_from(&self, disk: NodeId, group: GroupId) -> bool {
        self.victims.contains(&(disk, group))
    }

    pub(super) fn review(&mut self, now: Instant, groups: &BTreeMap<GroupId, Group>) {
        let mut stuck = BTreeMap::<NodeId, BTreeMap<GroupId, Stake>>::new();
        for (id, group) in groups.iter().filter(|(_, it)| lacks_room(it) || it.was_outrun) {
            for disk in group.sources.iter().map(Source::joining_disk) {
                stuck.entry(disk).or_default().entry(*id).or_insert_with(|| stake(group, disk));
            }
        }
        // The admission of a group that is copying may free enough.
        for group in groups.values() {
            let copying = group.sources.iter().filter(|it| it.is_busy() && !group.was_outrun);
            copying.for_each(|it| _ = stuck.remove(&it.joining_disk()));
        }
        self.since.retain(|disk, _| stuck.contains_key(disk));
        self.victims.retain(|(disk, id)| {
            stuck.get(disk).and_then(|it| it.get(id)).is_some_and(|it| it.staged > 0)
        });
        for (&disk, stakes) in &stuck {
            if now < *self.since.entry(disk).or_insert(now) + PATIENCE {
                continue;
            }
            let mut by_stake = Vec::from_iter(stakes.iter().filter(|it| lacks_room(&groups[it.0])));
            by_stake.sort_by_key(|(_, it)| Reverse(it.staged));
            let disks_of = |id| stuck.iter().filter(move |(_, stakes)| stakes.contains_key(&id));
            // It must come to fit on all its disks.
            let chosen = by_stake.into_iter().find_map(|(&id, _)| {
                let each = disks_of(id).map(|(disk, stakes)| Some((*disk, victims(stakes, id)?)));
                each.collect::<Option<Vec<_>>>()
            });
            self.since.insert(disk, now);
            for (disk, victims) in chosen.into_iter().flatten() {
                self.since.insert(disk, now);
                self.victims.retain(|(of, _)| *of != disk);
                self.victims.extend(victims.into_iter().map(|id| (disk, id)));
            }
        }
    }
}

/// The groups, with the smallest stakes, whose room would let `winner` fit.
fn victims(stakes: &BTreeMap<GroupId, Stake>, winner: GroupId) -> Option<Vec<GroupId>> {
    let mut others =
        Vec::from_iter(stakes.iter().filter(|(id, it)| **id != winner && it.staged > 0));
    others.sort_by_key(|(_, it)| Reverse(it.staged));
    let (Stake { room, mut free, .. }, mut victims) = (stakes[&winner], Vec::new());
    while free < room {
        let (id, stake) = others.pop()?;
        free = free.saturating_add(stake.staged);
        victims.push(*id);
    }
    Some(victims)
}
