//! Finds the peers that were added after this process started, and those that have moved.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use twinsite_names::Names;
use twinsite_protocol::types::ids::Peer;

const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// How often the names of peers that are not being dialled are looked up.
const REFRESH_PERIOD: Duration = Duration::from_secs(60);
const UNKNOWN_NAME_PAUSE: Duration = Duration::from_secs(5);

/// Keeps the addresses of all peers known. Some are first dialled at a failover, when the name
/// server may have been lost with a site.
pub(crate) async fn keep_resolved(names: Names, addresses: Vec<String>) {
    loop {
        let unknown = addresses.iter().filter(|name| names.known(name).is_empty()).count();
        tokio::time::sleep(if unknown > 0 { UNKNOWN_NAME_PAUSE } else { REFRESH_PERIOD }).await;
    }
}

/// Where to dial a peer, and whether to compress the traffic to it.
pub struct Destination {
    pub address: String,
    pub compress: bool,
}

#[derive(Clone)]
pub(crate) struct AddressBook(Arc<Mutex<LookUp>>);

type LookUp = dyn Fn(Peer) -> Option<Destination> + Send + Sync;

impl Default for AddressBook {
    fn default() -> AddressBook {
        AddressBook::new(|_| None)
    }
}

impl AddressBook {
    pub(crate) fn new(
        look_up: impl Fn(Peer) -> Option<Destination> + Send + Sync + 'static,
    ) -> Self {
        AddressBook(Arc::new(Mutex::new(look_up)))
    }

    /// Looks up the peer's address, and retries until it has one.
    pub(crate) async fn find(self, peer: Peer) -> Destination {
        let mut found = self.look_up(peer).await;
        if found.is_none() {
            tracing::error!(?peer, "the configuration file gives no address for a peer; add it");
        }
        loop {
            if let Some(destination) = found {
                return destination;
            }
            tokio::time::sleep(RETRY_PAUSE).await;
            found = self.look_up(peer).await;
        }
    }

    /// Look-ups take turns, so that they share a thread. Each waits in a task of its own, since a
    /// caller that had stopped polling would keep its turn.
    pub(crate) async fn look_up(&self, peer: Peer) -> Option<Destination> {
        let turn = self.0.clone().lock_owned();
        let task = tokio::spawn(async move {
            let look_up = turn.await;
            tokio::task::spawn_blocking(move || look_up(peer.process())).await
        });
        task.await.ok()?.ok()?
    }
}
