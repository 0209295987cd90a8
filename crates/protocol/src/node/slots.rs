//! Gives each replica a small number, so that only a message has to look its group up.
//!
//! A slot is used again once its replica has been dropped. Whatever still names it then only has the new
//! replica advanced once more than it need be.

use std::collections::VecDeque;

use super::replica::Replica;
use crate::types::ids::GroupId;
use crate::util::tables::UnorderedMap;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Slot(u32);

pub(super) struct Slotted {
    pub(super) group: GroupId,
    /// Where the durable state last had its copy.
    pub(super) place: u32,
    pub(super) replica: Box<Replica>,
}

/// A node's replicas. They are visited in the order of their slots, so a simulation is reproducible.
#[derive(Default)]
pub(super) struct Replicas {
    slots: Vec<Option<Slotted>>,
    by_group: UnorderedMap<GroupId, Slot>,
    vacant: Vec<Slot>,
}

impl Replicas {
    #[inline]
    pub(super) fn slot_of(&self, group: GroupId) -> Option<Slot> {
        self.by_group.get(&group).copied()
    }

    pub(super) fn has(&self, group: GroupId) -> bool {
        self.by_group.contains_key(&group)
    }

    #[inline]
    pub(super) fn at(&self, slot: Slot) -> Option<&Slotted> {
        self.slots.get(slot.0 as usize)?.as_ref()
    }

    #[inline]
    pub(super) fn at_mut(&mut self, slot: Slot) -> Option<&mut Slotted> {
        self.slots.get_mut(slot.0 as usize)?.as_mut()
    }

    pub(super) fn get(&self, group: GroupId) -> Option<&Replica> {
        Some(&self.at(self.slot_of(group)?)?.replica)
    }

    pub(super) fn get_mut(&mut self, group: GroupId) -> Option<&mut Replica> {
        Some(&mut self.at_mut(self.slot_of(group)?)?.replica)
    }

    pub(super) fn insert(&mut self, group: GroupId, replica: Replica) {
        let slot = self.vacant.pop().unwrap_or_else(|| {
            self.slots.push(None);
            Slot(self.slots.len() as u32 - 1)
        });
        assert!(self.by_group.insert(group, slot).is_none(), "a group has one replica");
        self.slots[slot.0 as usize] = Some(Slotted { group, place: 0, replica: replica.into() });
    }

    pub(super) fn remove(&mut self, group: GroupId) {
        if let Some(slot) = self.by_group.remove(&group) {
            self.slots[slot.0 as usize] = None;
            self.vacant.push(slot);
        }
    }

    pub(super) fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.slots.iter().flatten().map(|it| it.group)
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = (Slot, &mut Slotted)> {
        (0..).zip(&mut self.slots).filter_map(|(at, it)| Some((Slot(at), it.as_mut()?)))
    }
}

/// A first-in, first-out queue that ignores a slot that it already holds.
#[derive(Default)]
pub(super) struct SlotQueue {
    order: VecDeque<Slot>,
    is_queued: Vec<bool>,
}

impl SlotQueue {
    #[inline]
    pub(super) fn push(&mut self, slot: Slot) {
        let at = slot.0 as usize;
        if at >= self.is_queued.len() {
            self.is_queued.resize(at + 1, false);
        }
        if !std::mem::replace(&mut self.is_queued[at], true) {
            self.order.push_back(slot);
        }
    }

    #[inline]
    pub(super) fn pop(&mut self) -> Option<Slot> {
        self.order.pop_front().inspect(|slot| self.is_queued[slot.0 as usize] = false)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.order.is_empty()
    }
}
