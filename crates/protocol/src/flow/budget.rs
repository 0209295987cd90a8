//! The bytes of requests that a gateway may hold in memory.
//!
//! Each group has a small share of its own, so that it proceeds however many others are stalled.
//! Beyond that it borrows from a pool, but only while it has borrowed less than remains there. This
//! is the dynamic threshold of a switch's shared buffer: one stalled group takes half of the pool,
//! a second takes half of the rest, and so on.
//!
//! The counters are atomic, so the threads that read hosts' sockets use the budget without the
//! state machine. Threads that race can each exceed a limit by one request.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::tuning::{OWN_SHARE, POOL};
use crate::types::extent::BLOCK;

/// One gateway's budget. It counts the bytes that all the accounts have borrowed.
#[derive(Clone, Default)]
pub struct Budget(Arc<AtomicU64>);

/// The bytes that the requests of one group and class hold.
pub struct Account {
    budget: Budget,
    held: AtomicU64,
}

/// One request's part of the budget. Dropping the permit gives it back.
pub struct Permit {
    account: Arc<Account>,
    bytes: u64,
}

impl Budget {
    pub fn open_account(&self) -> Arc<Account> {
        Arc::new(Account { budget: self.clone(), held: AtomicU64::new(0) })
    }
}

impl Account {
    /// Takes room for a request with this payload, if there is any. The test for the pool ignores
    /// the request's size, so that small requests cannot starve a large one.
    pub fn try_take(self: &Arc<Self>, payload: u64) -> Option<Permit> {
        let (bytes, held, lent) = (payload.max(BLOCK), self.held.load(Relaxed), &self.budget.0);
        if held + bytes > OWN_SHARE && borrowed(held).saturating_add(lent.load(Relaxed)) >= POOL {
            return None;
        }
        let held = self.held.fetch_add(bytes, Relaxed);
        if held + bytes > OWN_SHARE {
            lent.fetch_add(borrowed(held + bytes) - borrowed(held), Relaxed);
        }
        Some(Permit { account: self.clone(), bytes })
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let held = self.account.held.fetch_sub(self.bytes, Relaxed);
        if held > OWN_SHARE {
            self.account.budget.0.fetch_sub(borrowed(held) - borrowed(held - self.bytes), Relaxed);
        }
    }
}

fn borrowed(held: u64) -> u64 {
    held.saturating_sub(OWN_SHARE)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The permits of a group that takes all it can in requests of one size.
    fn stall(budget: &Budget, bytes: u64) -> Vec<Permit> {
        let account = budget.open_account();
        std::iter::from_fn(|| account.try_take(bytes)).collect()
    }

    #[test]
    fn stalled_groups_are_bounded_and_leave_room_for_others() {
        let (budget, mut stalled) = (Budget::default(), Vec::new());
        for groups in 1..100 {
            stalled.push(stall(&budget, 1 << 20));
            assert!(budget.0.load(Relaxed) <= POOL + (1 << 20));
            let bytes = if groups < 4 { 32 << 20 } else { OWN_SHARE };
            assert!(budget.open_account().try_take(bytes).is_some());
        }
        assert_eq!(stalled[0].len() as u64, (POOL >> 20) / 2 + 1);
        drop(stalled);
        assert_eq!(budget.0.load(Relaxed), 0);
    }

    #[test]
    fn one_stalled_group_leaves_room_whatever_the_size_of_its_requests() {
        for bytes in (0..=64).map(|halves| halves << 19) {
            let budget = Budget::default();
            let _stalled = stall(&budget, bytes);
            assert!(budget.open_account().try_take(32 << 20).is_some());
        }
    }
}
