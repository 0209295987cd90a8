//! A table for things that are numbered as they begin, and that end in roughly that order.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

/// A table may keep so many entries, beyond four for each that is in use.
const SLACK: usize = 64;

/// The room that an empty table keeps.
const KEPT: usize = 128;

/// A sorted map. A key is found without a search if the keys after it have been consecutive, and the
/// entries of a burst lie together in memory.
pub struct Series<K, V> {
    /// The first is never vacant.
    entries: VecDeque<(K, Option<V>)>,
    len: usize,
    /// The last entry's key, and how many entries up to that have consecutive keys.
    last: u64,
    run: usize,
}

impl<K, V> Default for Series<K, V> {
    fn default() -> Self {
        Series { entries: VecDeque::new(), len: 0, last: 0, run: 0 }
    }
}

impl<K: Copy + Into<u64>, V> Series<K, V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn has_memory(&self) -> bool {
        self.entries.capacity() > 0
    }

    #[inline]
    fn find(&self, key: K) -> Result<usize, usize> {
        let (key, end) = (key.into(), self.entries.len());
        match self.last.checked_sub(key) {
            None => Err(end),
            Some(age) if age < self.run as u64 => Ok(end - 1 - age as usize),
            Some(_) => self.search(key),
        }
    }

    #[cold]
    fn search(&self, key: u64) -> Result<usize, usize> {
        self.entries.binary_search_by_key(&key, |it| it.0.into())
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.entries[self.find(*key).ok()?].1.as_ref()
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let at = self.find(*key).ok()?;
        self.entries[at].1.as_mut()
    }

    /// Returns whether the key is new.
    pub fn insert(&mut self, key: K, value: V) -> bool {
        let is_new = match self.find(key) {
            Ok(at) => self.entries[at].1.replace(value).is_none(),
            Err(at) => {
                self.add(at, key, value);
                true
            }
        };
        self.len += usize::from(is_new);
        is_new
    }

    fn add(&mut self, at: usize, key: K, value: V) {
        if at == self.entries.len() {
            let follows = self.last.checked_add(1) == Some(key.into());
            (self.last, self.run) = (key.into(), if follows { self.run + 1 } else { 1 });
            self.entries.push_back((key, Some(value)));
        } else {
            self.entries.insert(at, (key, Some(value)));
            self.run = self.run.min(self.entries.len() - 1 - at);
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let at = self.find(*key).ok()?;
        let value = self.entries[at].1.take()?;
        self.len -= 1;
        if self.len == 0 {
            self.entries.clear();
            self.entries.shrink_to(KEPT);
        } else if at == 0 {
            while self.entries.pop_front_if(|it| it.1.is_none()).is_some() {}
        }
        if self.entries.len() > 4 * self.len + SLACK {
            self.drop_old_vacancies();
        }
        self.run = self.run.min(self.entries.len());
        Some(value)
    }

    /// The newest stay, so that only a straggler has to be searched for.
    fn drop_old_vacancies(&mut self) {
        let kept = 2 * self.len + SLACK / 2;
        let mut ages = (0..self.entries.len()).rev();
        self.entries.retain(|it| ages.next() < Some(kept) || it.1.is_some());
        self.run = self.run.min(kept);
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&K, &V)> {
        self.entries.iter().filter_map(|(key, value)| Some((key, value.as_ref()?)))
    }

    pub fn iter_mut(&mut self) -> impl DoubleEndedIterator<Item = (&K, &mut V)> {
        self.entries.iter_mut().filter_map(|(key, value)| Some((&*key, value.as_mut()?)))
    }
}

impl<K, V> IntoIterator for Series<K, V> {
    type Item = (K, V);
    type IntoIter = std::vec::IntoIter<(K, V)>;

    fn into_iter(self) -> Self::IntoIter {
        let entries = self.entries.into_iter().filter_map(|(key, value)| Some((key, value?)));
        Vec::from_iter(entries).into_iter()
    }
}

impl<K: Copy + Into<u64>, V> Index<&K> for Series<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the key is in the table")
    }
}

impl<K: Copy + Into<u64>, V> IndexMut<&K> for Series<K, V> {
    fn index_mut(&mut self, key: &K) -> &mut V {
        self.get_mut(key).expect("the key is in the table")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::util::rng::Rng;

    #[test]
    fn it_is_a_sorted_map_whose_memory_follows_its_length() {
        let (mut series, mut tree, mut rng) = (Series::default(), BTreeMap::new(), Rng::new(1));
        for step in 0..20_000u64 {
            let key = (step / 4).saturating_sub(rng.next_u64() % [1, 4, 8, 500][step as usize % 4]);
            match step % 4 == 0 || rng.next_u64() % 20 == 0 {
                true => assert_eq!(series.insert(key, step), tree.insert(key, step).is_none()),
                false => assert_eq!(series.remove(&key), tree.remove(&key)),
            }
            assert_eq!((series.get(&key), series.len()), (tree.get(&key), tree.len()));
            assert!(series.entries.len() <= 4 * series.len + SLACK);
        }
        assert!(series.iter().eq(&tree));
        tree.keys().rev().for_each(|key| assert!(series.remove(key).is_some()));
        assert!(series.is_empty() && series.entries.capacity() <= KEPT);
    }

    #[test]
    fn a_straggler_costs_the_others_no_search() {
        let mut series = Series::default();
        for key in 0..10_000u64 {
            series.insert(key, ());
            if key > 20 {
                assert!(series.remove(&(key - 20)).is_some() && series.run >= 20);
            }
        }
        assert!(series.get(&0).is_some() && series.entries.len() <= 4 * 21 + SLACK);
    }
}
