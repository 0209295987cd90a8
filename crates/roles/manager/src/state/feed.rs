//! A versioned list of orders that keeps only the latest order on each subject, like a compacted
//! log.

use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;
use std::ops::Bound;

/// A reader remembers the last version that it applied, and asks for the orders since. A reader
/// that starts from version 0 gets every current order.
pub(super) struct Feed<Subject, Order> {
    version: u64,
    versions: HashMap<Subject, u64>,
    orders: BTreeMap<u64, Order>,
}

impl<Subject, Order> Default for Feed<Subject, Order> {
    fn default() -> Self {
        Feed { version: 0, versions: HashMap::new(), orders: BTreeMap::new() }
    }
}

impl<Subject: Hash + Eq, Order: PartialEq> Feed<Subject, Order> {
    pub(super) fn version(&self) -> u64 {
        self.version
    }

    pub(super) fn since(&self, version: u64) -> impl Iterator<Item = &Order> {
        self.orders.range((Bound::Excluded(version), Bound::Unbounded)).map(|(_, order)| order)
    }

    pub(super) fn get(&self, subject: &Subject) -> Option<&Order> {
        self.orders.get(self.versions.get(subject)?)
    }

    /// The version of the order on this subject, or 0 if there is none.
    pub(super) fn version_of(&self, subject: &Subject) -> u64 {
        self.versions.get(subject).copied().unwrap_or_default()
    }

    pub(super) fn set(&mut self, subject: Subject, order: Order) {
        if self.get(&subject) != Some(&order) {
            self.remove(&subject);
            self.version += 1;
            self.versions.insert(subject, self.version);
            self.orders.insert(self.version, order);
        }
    }

    /// Gives the order on this subject a new version, so that every reader gets it again.
    pub(super) fn repeat(&mut self, subject: Subject) {
        if let Some(order) = self.remove(&subject) {
            self.set(subject, order);
        }
    }

    /// Uses up a version, for an order that is not kept here.
    pub(super) fn skip_version(&mut self) -> u64 {
        self.version += 1;
        self.version
    }

    pub(super) fn remove(&mut self, subject: &Subject) -> Option<Order> {
        self.orders.remove(&self.versions.remove(subject)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_gets_the_latest_of_what_it_has_not_seen() {
        let mut feed = Feed::default();
        feed.set('a', 1);
        feed.set('b', 2);
        let seen = feed.version();
        feed.set('b', 2);
        assert_eq!(feed.since(seen).count(), 0);
        feed.set('a', 3);
        feed.set('a', 4);
        assert_eq!(Vec::from_iter(feed.since(seen)), [&4]);
        assert_eq!(Vec::from_iter(feed.since(0)), [&2, &4]);
        feed.repeat('b');
        assert_eq!(Vec::from_iter(feed.since(seen)), [&4, &2]);
    }
}
