//! Makes NBD connections wait for room in the gateway's [`Budget`].

use std::array::from_fn;
use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use twinsite_protocol::flow::{Account, Budget, Permit};
use twinsite_protocol::types::class::Class;
use twinsite_protocol::types::ids::GroupId;

/// How often the first waiter of an account looks for room. An account that is full holds much more
/// than this time's work, so looking costs no throughput, and releasing a permit wakes nobody.
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The budget, and the accounts of the groups that have connections. All threads share it.
#[derive(Default)]
pub(super) struct Permits {
    budget: Budget,
    groups: parking_lot::Mutex<HashMap<GroupId, Weak<GroupPermits>>>,
}

/// One group's account for each class.
///
/// The volumes that have a limit of their own use a second pair. Their requests wait for seconds,
/// and would otherwise slow the group's other volumes to the same rate.
pub(super) struct GroupPermits([[AccountQueue; 2]; 2]);

/// An account, and the connections that wait for room in it.
struct AccountQueue {
    account: Arc<Account>,
    /// Held by the first waiter. Passing it to another thread takes a wake-up, so requests that
    /// find room must not touch it: they would go one at a time, at about 15,000 a second.
    turn: tokio::sync::Mutex<()>,
    /// Whether the first waiter has found no room, so that new requests must queue behind it.
    is_full: AtomicBool,
}

impl Permits {
    pub(super) fn of(&self, group: GroupId) -> Arc<GroupPermits> {
        let mut groups = self.groups.lock();
        let known = groups.entry(group).or_default();
        known.upgrade().unwrap_or_else(|| {
            let open = |_| {
                let (turn, is_full) = Default::default();
                AccountQueue { account: self.budget.open_account(), turn, is_full }
            };
            let permits = Arc::new(GroupPermits(from_fn(|_| from_fn(open))));
            *known = Arc::downgrade(&permits);
            permits
        })
    }
}

impl GroupPermits {
    pub(super) async fn take(&self, payload: u64, is_limited: bool) -> Permit {
        let AccountQueue { account, turn, is_full } =
            &self.0[usize::from(is_limited)][Class::of(payload)];
        if !is_full.load(Relaxed)
            && let Some(permit) = account.try_take(payload)
        {
            return permit;
        }
        let _turn = turn.lock().await;
        loop {
            let permit = account.try_take(payload);
            is_full.store(permit.is_none(), Relaxed);
            if let Some(permit) = permit {
                return permit;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use tokio::time::timeout;

    use super::*;

    const LARGE: u64 = 32 << 20;

    async fn soon<T>(future: impl Future<Output = T>) -> Option<T> {
        timeout(Duration::from_secs(1), future).await.ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_group_delays_only_its_own_bulk_and_its_waiters_go_in_order() {
        let permits = Permits::default();
        let (stalled, mut held) = (permits.of(GroupId(1)), Vec::new());
        while let Some(permit) = soon(permits.of(GroupId(1)).take(LARGE, false)).await {
            held.push(permit);
        }
        assert!(soon(stalled.take(4096, false)).await.is_some());
        assert!(soon(permits.of(GroupId(2)).take(LARGE, false)).await.is_some());

        let (mut first, mut second) =
            (pin!(stalled.take(LARGE, false)), pin!(stalled.take(LARGE, false)));
        assert!(soon(&mut first).await.is_none() && soon(&mut second).await.is_none());
        held.pop();
        assert!(soon(&mut second).await.is_none());
        assert!(soon(first).await.is_some() && soon(second).await.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_finds_room_does_not_wait_for_another_thread() {
        let group = Permits::default().of(GroupId(1));
        let _held_elsewhere = group.0[0][Class::Small].turn.lock().await;
        let taken = tokio::time::timeout(Duration::from_secs(1), group.take(4096, false)).await;
        assert!(taken.is_ok());
    }
}
