//! Bounds the connections of a listener that have yet to authenticate.
//!
//! A listener that stops accepting when it is full can be locked by anybody who holds sockets open.
//! So a listener always accepts, and gives each connection a [`Slot`]. When there are too many, an
//! old connection is evicted. See journal/evicting-handshakes.md.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex, MutexGuard};

use rustix::process::{Resource, getrlimit};
use tokio::net::TcpStream;
use tokio::sync::Notify;

/// The default for each of a listener's two pools. A thousand nodes open two sockets each when a
/// witness starts, and they should not evict each other.
const CAPACITY: usize = 2048;

/// Lets as many connections wait to be accepted as `net.core.somaxconn` allows. While that queue is
/// full the kernel ignores new callers, and they try again only a second later.
pub fn maximize_backlog(listener: impl AsFd) -> io::Result<()> {
    Ok(rustix::net::listen(listener, i32::MAX)?)
}

/// The error of a connection that was dropped to make room for a newer one.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the connection was closed in its handshake, to make room for a newer one")]
pub struct Evicted;

/// The unauthenticated connections of one listener.
pub struct Handshakes(Arc<Mutex<Pools>>);

/// Connections that have sent nothing compete only with each other, so no number of them can evict
/// a handshake that is under way.
struct Pools {
    capacity: usize,
    last_number: u64,
    silent: Pool,
    started: Pool,
}

/// A caller's address. A Unix socket has none.
type Source = Option<IpAddr>;

/// Each source's connections, by the order of their arrival.
#[derive(Default)]
struct Pool {
    sources: HashMap<Source, BTreeMap<u64, Arc<Notify>>>,
    len: usize,
}

/// One unauthenticated connection's entry in a listener's pools. Dropping it frees the entry.
pub struct Slot {
    pools: Arc<Mutex<Pools>>,
    source: Source,
    number: u64,
    evicted: Arc<Notify>,
}

impl Default for Handshakes {
    fn default() -> Handshakes {
        Handshakes::with_capacity(CAPACITY)
    }
}

impl Handshakes {
    /// Up to `capacity` connections may be silent, and as many more may have started a handshake.
    pub fn with_capacity(capacity: usize) -> Handshakes {
        let (silent, started) = Default::default();
        Handshakes(Arc::new(Mutex::new(Pools { capacity, last_number: 0, silent, started })))
    }

    /// For a listener at which so many `callers` may come at once. Beyond the default, each pool takes at
    /// most a third of the files that the process may open.
    pub fn for_up_to(callers: usize) -> Handshakes {
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize);
        Handshakes::with_capacity(callers.min(files / 3).max(CAPACITY))
    }

    pub fn admit(&self, source: Option<IpAddr>) -> Slot {
        let pools = &mut *lock(&self.0);
        pools.last_number += 1;
        let (number, evicted) = (pools.last_number, Arc::default());
        let slot = Slot { pools: self.0.clone(), source, number, evicted };
        pools.silent.insert(&slot, pools.capacity);
        slot
    }
}

impl Slot {
    /// Runs `work`, which should own the connection, and drops it if the slot is evicted first.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> Result<T, Evicted> {
        tokio::select! {
            biased;
            outcome = work => Ok(outcome),
            () = self.evicted.notified() => Err(Evicted),
        }
    }

    /// Notes that the caller has sent something.
    pub fn mark_started(&self) {
        let pools = &mut *lock(&self.pools);
        if pools.silent.remove(self.source, self.number).is_some() {
            pools.started.insert(self, pools.capacity);
        }
    }

    /// Waits until the caller has sent something, which stays unread, or has left.
    pub async fn wait_until_started(&self, stream: &TcpStream) -> io::Result<()> {
        if stream.peek(&mut [0]).await? > 0 {
            self.mark_started();
        }
        Ok(())
    }

    /// The caller has authenticated, so it no longer counts and cannot be evicted.
    pub fn release(&self) {
        let pools = &mut *lock(&self.pools);
        pools.silent.remove(self.source, self.number);
        pools.started.remove(self.source, self.number);
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.release();
    }
}

impl Pool {
    fn insert(&mut self, slot: &Slot, capacity: usize) {
        self.sources.entry(slot.source).or_default().insert(slot.number, slot.evicted.clone());
        self.len += 1;
        if self.len > capacity {
            self.evict();
        }
    }

    /// Evicts the oldest connection of the source that has the most, so that a flood from a few
    /// addresses evicts only its own connections.
    fn evict(&mut self) -> Option<()> {
        let oldest = self.sources.iter().filter_map(|(source, connections)| {
            Some((connections.len(), Reverse(*connections.first_key_value()?.0), *source))
        });
        let (_, Reverse(number), source) = oldest.max()?;
        self.remove(source, number).map(|evicted| evicted.notify_one())
    }

    fn remove(&mut self, source: Source, number: u64) -> Option<Arc<Notify>> {
        let connections = self.sources.get_mut(&source)?;
        let evicted = connections.remove(&number)?;
        if connections.is_empty() {
            self.sources.remove(&source);
        }
        self.len -= 1;
        Some(evicted)
    }
}

fn lock(pools: &Mutex<Pools>) -> MutexGuard<'_, Pools> {
    pools.lock().expect("nothing panics while it holds the pools")
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;

    fn is_evicted(slot: &Slot) -> bool {
        pin!(slot.run(pending::<()>())).poll(&mut Context::from_waker(Waker::noop())).is_ready()
    }

    fn started(handshakes: &Handshakes, host: u8) -> Slot {
        let slot = handshakes.admit(Some([127, 0, 0, host].into()));
        slot.mark_started();
        slot
    }

    #[test]
    fn silent_connections_evict_only_older_silent_ones() {
        let handshakes = Handshakes::with_capacity(2);
        let under_way = started(&handshakes, 1);
        let silent = [(); 4].map(|()| handshakes.admit(under_way.source));
        assert_eq!(silent.each_ref().map(is_evicted), [true, true, false, false]);
        assert!(!is_evicted(&under_way));
    }

    #[test]
    fn a_flood_from_one_address_evicts_only_its_own_connections() {
        let handshakes = Handshakes::with_capacity(3);
        let other = started(&handshakes, 1);
        let flood = [(); 4].map(|()| started(&handshakes, 2));
        assert_eq!(flood.each_ref().map(is_evicted), [true, true, false, false]);
        assert!(!is_evicted(&other));
    }

    #[test]
    #[should_panic = "the caller must start again"]
    fn known_issue_a_flood_from_many_addresses_evicts_another_handshake() {
        let handshakes = Handshakes::with_capacity(3);
        let other = started(&handshakes, 1);
        let _flood = [2, 3, 4].map(|host| started(&handshakes, host));
        assert!(!is_evicted(&other), "the caller must start again");
    }

    #[test]
    fn a_slot_that_is_released_or_dropped_takes_no_room() {
        let handshakes = Handshakes::with_capacity(2);
        let (waiting, released) = (started(&handshakes, 1), started(&handshakes, 1));
        released.release();
        released.mark_started();
        (0..4).for_each(|_| drop(started(&handshakes, 1)));
        assert!(!is_evicted(&waiting) && !is_evicted(&released));
    }
}
