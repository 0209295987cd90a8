//! The requests of one shard and class that wait to be sent.

use std::collections::BTreeSet;

use crate::types::position::RequestId;

/// A sorted set. It rarely has more than one request, and then touches no other memory.
#[derive(Default)]
pub(super) struct Unsent {
    /// It is none only if the set is empty.
    first: Option<RequestId>,
    rest: BTreeSet<RequestId>,
}

impl Unsent {
    pub(super) fn is_empty(&self) -> bool {
        self.first.is_none()
    }

    pub(super) fn len(&self) -> usize {
        usize::from(self.first.is_some()) + self.rest.len()
    }

    pub(super) fn insert(&mut self, id: RequestId) {
        let first = self.first.get_or_insert(id);
        if *first != id {
            self.rest.insert(id.max(std::mem::replace(first, id.min(*first))));
        }
    }

    pub(super) fn remove(&mut self, id: &RequestId) {
        if self.rest.is_empty() {
            self.first.take_if(|first| first == id);
        } else if self.first == Some(*id) {
            self.first = self.rest.pop_first();
        } else {
            self.rest.remove(id);
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = RequestId> {
        self.first.iter().chain(&self.rest).copied()
    }
}

#[test]
fn it_is_a_sorted_set() {
    let (mut unsent, mut tree) = (Unsent::default(), BTreeSet::new());
    let mut rng = crate::util::rng::Rng::new(1);
    for _ in 0..1000 {
        let id = RequestId(rng.next_u64() % 4);
        match rng.next_u64() % 2 {
            0 => _ = (unsent.insert(id), tree.insert(id)),
            _ => _ = (unsent.remove(&id), tree.remove(&id)),
        }
        assert!(unsent.iter().eq(tree.iter().copied()));
        assert_eq!((unsent.len(), unsent.is_empty()), (tree.len(), tree.is_empty()));
    }
}
