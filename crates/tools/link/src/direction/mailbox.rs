//! A queue towards a thread that sleeps in a poller.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use mio::Waker;

/// The bell rings only for the first item, so whoever leaves items here must come back unasked.
pub(super) struct Mailbox<T> {
    items: Mutex<VecDeque<T>>,
    bell: Arc<Waker>,
}

impl<T> Mailbox<T> {
    pub(super) fn new(bell: Arc<Waker>) -> Mailbox<T> {
        Mailbox { items: Mutex::default(), bell }
    }

    pub(super) fn post(&self, item: T) {
        let mut items = self.items();
        items.push_back(item);
        let first = items.len() == 1;
        drop(items);
        if first {
            self.bell.wake().expect("an eventfd can be written");
        }
    }

    pub(super) fn peek<R>(&self, look: impl FnOnce(&T) -> R) -> Option<R> {
        self.items().front().map(look)
    }

    pub(super) fn take_if(&self, wanted: impl FnOnce(&T) -> bool) -> Option<T> {
        let mut items = self.items();
        if items.front().is_some_and(wanted) { items.pop_front() } else { None }
    }

    pub(super) fn take(&self) -> Option<T> {
        self.items().pop_front()
    }

    fn items(&self) -> MutexGuard<'_, VecDeque<T>> {
        self.items.lock().expect("nothing panics with the lock held")
    }
}
