//! A queue in which the newest item of each key can be found.
//!
//! The items are chained by their keys' hashes, and a link is an item's serial number. So a link to
//! an item that has left leads nowhere, and leaving visits no other memory. A map beside a queue
//! would miss the cache twice to add an item, and twice again to remove it.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};

use rustc_hash::FxBuildHasher;

/// No item has this serial.
const NONE: u64 = 0;

pub(crate) struct QueueMap<K, V> {
    items: VecDeque<Item<K, V>>,
    /// The serial of the oldest.
    first: u64,
    /// The newest item of each chain. There are at least two for each item, and a power of two.
    chains: Vec<u64>,
}

struct Item<K, V> {
    key: K,
    value: V,
    /// The next older item of its chain. A chain has only the newest item of each key.
    next: u64,
}

impl<K, V> Default for QueueMap<K, V> {
    fn default() -> QueueMap<K, V> {
        QueueMap { items: VecDeque::new(), first: NONE + 1, chains: Vec::new() }
    }
}

impl<K: Eq + Hash, V> QueueMap<K, V> {
    pub(crate) fn len(&self) -> usize {
        self.items.len()
    }

    #[cfg(test)]
    pub(crate) fn capacity(&self) -> usize {
        self.items.capacity() + self.chains.capacity()
    }

    /// Every item, the oldest first.
    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = (&K, &V)> {
        self.items.iter().map(|item| (&item.key, &item.value))
    }

    pub(crate) fn front(&self) -> Option<(&K, &V)> {
        self.iter().next()
    }

    /// The newest value of `key`.
    pub(crate) fn get(&self, key: &K) -> Option<&V> {
        self.find(key).map(|(_, at)| &self.items[at].value)
    }

    /// Adds an item, whose `value` is made from the newest of the same key.
    pub(crate) fn push(&mut self, key: K, value: impl FnOnce(Option<&V>) -> V) {
        if 2 * self.len() >= self.chains.len() {
            self.resize(self.len() + 1);
        }
        let value = value(self.get(&key));
        self.items.push_back(Item { key, value, next: NONE });
        self.link(self.len() - 1);
    }

    pub(crate) fn pop_front(&mut self) {
        self.first += u64::from(self.items.pop_front().is_some());
        // A burst must not keep its memory for as long as a trickle follows it.
        if self.chains.len() > 16 * self.len() {
            self.items.shrink_to(2 * self.len());
            self.resize(self.len());
        }
    }

    fn chain_of(&self, key: &K) -> usize {
        FxBuildHasher.hash_one(key) as usize & self.chains.len().wrapping_sub(1)
    }

    /// The position of the newest item of `key`, after that of the item which links to it.
    fn find(&self, key: &K) -> Option<(Option<usize>, usize)> {
        let (mut from, mut serial) = (None, *self.chains.get(self.chain_of(key))?);
        loop {
            let at = serial.checked_sub(self.first)? as usize;
            if self.items[at].key == *key {
                return Some((from, at));
            }
            (from, serial) = (Some(at), self.items[at].next);
        }
    }

    fn link(&mut self, at: usize) {
        let chain = self.chain_of(&self.items[at].key);
        match self.find(&self.items[at].key) {
            Some((Some(from), old)) => self.items[from].next = self.items[old].next,
            Some((None, old)) => self.chains[chain] = self.items[old].next,
            None => {}
        }
        self.items[at].next = std::mem::replace(&mut self.chains[chain], self.first + at as u64);
    }

    fn resize(&mut self, items: usize) {
        self.chains = vec![NONE; if items == 0 { 0 } else { (2 * items).next_power_of_two() }];
        (0..self.len()).for_each(|at| self.link(at));
    }
}

#[test]
fn it_agrees_with_a_search_of_the_whole_queue_while_it_grows_and_shrinks() {
    let (mut map, mut plain) = (QueueMap::default(), VecDeque::new());
    let mut rng = crate::util::rng::Rng::new(1);
    for step in 0..20_000 {
        // Cubes are spread unevenly over the chains.
        let key = (rng.next_u32() % 200).pow(3);
        let newest = plain.iter().rfind(|(it, _)| *it == key).map(|(_, value)| *value);
        assert_eq!(map.get(&key).copied(), newest);
        if rng.next_u32() % 10 < [7, 2][step / 1000 % 2] {
            map.push(key, |old| {
                assert_eq!(old.copied(), newest);
                step
            });
            plain.push_back((key, step));
        } else {
            map.pop_front();
            plain.pop_front();
        }
        assert!(map.iter().map(|(key, value)| (*key, *value)).eq(plain.iter().copied()));
        assert!(map.capacity() <= 40 * map.len());
    }
}
