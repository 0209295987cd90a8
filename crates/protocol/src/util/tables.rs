//! Collections that cause few cache misses, which dominate the time of a stampede.
//!
//! [`Map`] and [`Set`] have a fixed hasher and iterate in insertion order, so a simulation is
//! reproducible. Their entries are stored in that order too, so a pass over all groups reads memory
//! sequentially.

use indexmap::{IndexMap, IndexSet};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

pub type Map<K, V> = IndexMap<K, V, FxBuildHasher>;
pub type Set<T> = IndexSet<T, FxBuildHasher>;

/// A map with no useful order, in which a lookup misses the cache once less.
pub type UnorderedMap<K, V> = rustc_hash::FxHashMap<K, V>;

/// A vector that is stored inline unless it has more than `N` items.
pub type SmallVec<T, const N: usize = 2> = smallvec::SmallVec<[T; N]>;

/// A sorted map that is stored inline unless it has more than `N` entries. Its iteration order and
/// its encoding are those of a `BTreeMap`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SmallMap<K, V, const N: usize = 2>(SmallVec<(K, V), N>);

impl<K, V, const N: usize> Default for SmallMap<K, V, N> {
    fn default() -> Self {
        SmallMap(SmallVec::new())
    }
}

impl<K: Copy + Ord, V, const N: usize> SmallMap<K, V, N> {
    pub(crate) fn get(&self, key: K) -> Option<&V> {
        self.iter().find(|(it, _)| *it == key).map(|(_, value)| value)
    }

    pub(crate) fn get_mut(&mut self, key: K) -> Option<&mut V> {
        self.iter_mut().find(|(it, _)| *it == key).map(|(_, value)| value)
    }

    pub(crate) fn insert(&mut self, key: K, value: V) {
        match self.find(key) {
            Ok(at) => self.0[at].1 = value,
            Err(at) => self.0.insert(at, (key, value)),
        }
    }

    pub(crate) fn get_or_insert_with(&mut self, key: K, new: impl FnOnce() -> V) -> &mut V {
        let at = self.find(key).inspect_err(|at| self.0.insert(*at, (key, new())));
        &mut self.0[at.unwrap_or_else(|at| at)].1
    }

    pub(crate) fn remove(&mut self, key: K) {
        self.0.retain(|(it, _)| *it != key);
    }

    pub(crate) fn take(&mut self, key: K) -> Option<V> {
        self.find(key).ok().map(|at| self.0.remove(at).1)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (K, &V)> {
        self.0.iter().map(|(key, value)| (*key, value))
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = (K, &mut V)> {
        self.0.iter_mut().map(|(key, value)| (*key, value))
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = K> {
        self.iter().map(|(key, _)| key)
    }

    pub(crate) fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    pub(crate) fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.iter_mut().map(|(_, value)| value)
    }

    fn find(&self, key: K) -> Result<usize, usize> {
        self.0.binary_search_by_key(&key, |(it, _)| *it)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::util::rng::Rng;

    /// Group records that were saved with a `BTreeMap` must stay readable.
    #[test]
    fn a_small_map_is_encoded_like_a_btree_map() {
        let (mut small, mut tree) = (SmallMap::<u32, u32>::default(), BTreeMap::new());
        let mut rng = Rng::new(1);
        for value in 0..1000 {
            let key = rng.next_u32() % 5;
            match rng.next_u32() % 3 {
                0 => _ = (small.insert(key, value), tree.insert(key, value)),
                1 => _ = (small.remove(key), tree.remove(&key)),
                _ => assert_eq!(small.get_or_insert_with(key, || 0), tree.entry(key).or_default()),
            }
            assert_eq!(small.get(key), tree.get(&key));
            assert_eq!(postcard::to_stdvec(&small), postcard::to_stdvec(&tree));
        }
    }
}
