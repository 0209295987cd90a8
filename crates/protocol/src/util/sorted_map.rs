//! A sorted map for few keys that seldom change and are looked up all the time.

use std::cell::Cell;
use std::hash::{BuildHasher, Hash};
use std::ops::RangeInclusive;

use rustc_hash::FxBuildHasher;

/// It remembers where it has found each key, so a lookup takes one comparison and an insertion a move of all later keys.
pub(crate) struct SortedMap<K, V> {
    entries: Vec<(K, Box<V>)>,
    /// By a key's hash, where such a key was last found. There is a power of two of them.
    hints: Vec<Cell<u32>>,
}

impl<K, V> Default for SortedMap<K, V> {
    fn default() -> Self {
        SortedMap { entries: Vec::new(), hints: vec![Cell::new(0)] }
    }
}

impl<K: Ord + Hash, V> SortedMap<K, V> {
    #[inline(always)]
    fn find(&self, key: &K) -> Option<usize> {
        let hint = &self.hints[FxBuildHasher.hash_one(key) as usize & (self.hints.len() - 1)];
        match self.entries.get(hint.get() as usize) {
            Some((found, _)) if found == key => Some(hint.get() as usize),
            _ => self.search(key).ok().inspect(|at| hint.set(*at as u32)),
        }
    }

    #[cold]
    #[inline(never)]
    fn search(&self, key: &K) -> Result<usize, usize> {
        self.entries.binary_search_by(|it| it.0.cmp(key))
    }

    #[inline]
    pub(crate) fn get(&self, key: &K) -> Option<&V> {
        self.find(key).map(|at| &*self.entries[at].1)
    }

    #[inline]
    pub(crate) fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.find(key).map(|at| &mut *self.entries[at].1)
    }

    pub(crate) fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        let at = self.search(&key).unwrap_or_else(|at| {
            self.entries.insert(at, (key, Box::default()));
            self.hints.resize((16 * self.entries.len()).next_power_of_two(), Cell::new(0));
            at
        });
        &mut self.entries[at].1
    }

    pub(crate) fn range_mut(
        &mut self,
        keys: RangeInclusive<K>,
    ) -> impl Iterator<Item = (&K, &mut V)> {
        let first = self.search(keys.start()).unwrap_or_else(|at| at);
        let from_first = self.entries[first..].iter_mut().map(|(key, value)| (&*key, &mut **value));
        from_first.take_while(move |(key, _)| *key <= keys.end())
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.entries.iter().map(|(key, value)| (key, &**value))
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.entries.iter_mut().map(|(key, value)| (&*key, &mut **value))
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    pub(crate) fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    pub(crate) fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.iter_mut().map(|(_, value)| value)
    }
}

#[test]
fn it_agrees_with_a_tree_although_insertions_spoil_its_hints() {
    let (mut map, mut tree) = (SortedMap::<u32, u32>::default(), std::collections::BTreeMap::new());
    let mut rng = crate::util::rng::Rng::new(1);
    for step in 0..5000 {
        let key = rng.next_u32() % 300;
        if step % 10 == 0 {
            *map.get_or_default(key) += step;
            *tree.entry(key).or_default() += step;
        }
        assert_eq!(map.get(&key), tree.get(&key));
        assert!(map.range_mut(key..=key + 9).eq(tree.range_mut(key..=key + 9)));
    }
    assert!(map.iter().eq(&tree));
}
