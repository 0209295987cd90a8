//! The shards that a gateway has had requests for. It follows the routes of no other shard.
//!
//! None is ever dropped, so a shard is looked up once for each message, and known by its [`Slot`] from then on.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use super::shard::Shard;
use super::{QueueId, ShardId};
use crate::types::class::Class;
use crate::types::ids::{GroupId, NodeId, ShardIndex};
use crate::util::prefetch::prefetch;
use crate::util::tables::{SmallMap, UnorderedMap};

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(in crate::gateway) struct Slot(u32);

/// Where the router's other tables have a shard. This spares each of them a search for every request.
#[derive(Default)]
pub(super) struct Marks {
    pub(super) slot: Slot,
    is_ready: [bool; 2],
    pub(super) is_scanned: bool,
    pub(super) has_new_point: bool,
    /// The place that its saved point last had.
    pub(super) point: usize,
}

#[derive(Default)]
pub(super) struct Shards {
    all: Vec<Shard>,
    slots: UnorderedMap<GroupId, SmallMap<ShardIndex, Slot>>,
}

impl Shards {
    pub(super) fn find(&self, (group, index): ShardId) -> Option<Slot> {
        self.slots.get(&group)?.get(index).copied()
    }

    pub(super) fn get_mut(&mut self, id: ShardId) -> Option<&mut Shard> {
        self.find(id).map(|slot| &mut self[slot])
    }

    pub(super) fn get_or_insert_with(
        &mut self,
        (group, index): ShardId,
        new: impl FnOnce() -> Shard,
    ) -> &mut Shard {
        let slot = *self.slots.entry(group).or_default().get_or_insert_with(index, || {
            let (slot, mut shard) = (Slot(self.all.len() as u32), new());
            shard.marks.slot = slot;
            self.all.push(shard);
            slot
        });
        &mut self[slot]
    }

    pub(super) fn of(&self, group: GroupId) -> Vec<Slot> {
        self.slots.get(&group).into_iter().flat_map(SmallMap::values).copied().collect()
    }

    /// The group's first shard that has a replica on `node`.
    pub(super) fn on(&mut self, group: GroupId, node: NodeId) -> Option<&mut Shard> {
        let slots = self.slots.get(&group)?.values().copied();
        let slot = slots.inspect(|it| self.prefetch(*it)).find(|it| self[*it].has_replica_on(node));
        slot.map(|slot| &mut self[slot])
    }

    pub(super) fn all(&mut self) -> impl Iterator<Item = &mut Shard> {
        self.all.iter_mut()
    }

    pub(super) fn prefetch(&self, slot: Slot) {
        self.all.get(slot.0 as usize).into_iter().for_each(prefetch);
    }
}

impl Index<Slot> for Shards {
    type Output = Shard;

    fn index(&self, slot: Slot) -> &Shard {
        &self.all[slot.0 as usize]
    }
}

impl IndexMut<Slot> for Shards {
    fn index_mut(&mut self, slot: Slot) -> &mut Shard {
        &mut self.all[slot.0 as usize]
    }
}

/// The queues that may have something to send, in the order in which they came to. None is in it twice.
#[derive(Default)]
pub(super) struct Ready(VecDeque<QueueId>);

impl Ready {
    pub(super) fn push(&mut self, shard: &mut Shard, class: Class) {
        if !std::mem::replace(&mut shard.marks.is_ready[class], true) {
            self.0.push_back((shard.marks.slot, class));
        }
    }

    /// Adds those of the shard's queues that are not empty.
    pub(super) fn offer(&mut self, shard: &mut Shard) {
        for class in Class::BOTH {
            if shard.has_unsent(class) {
                self.push(shard, class);
            }
        }
    }

    pub(super) fn pop(&mut self, shards: &mut Shards) -> Option<QueueId> {
        let (slot, class) = self.0.pop_front()?;
        shards[slot].marks.is_ready[class] = false;
        Some((slot, class))
    }
}
