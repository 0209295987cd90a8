//! The peers whose certificates are valid but no longer accepted.

use std::collections::BTreeSet;

use tokio::sync::watch;
use twinsite_protocol::types::ids::Peer;

/// A set of revoked processes, which clones share and any thread may change. A
/// [`Network`](crate::Network) neither accepts nor dials a peer in the set, and closes any
/// connection to it in its next turn.
#[derive(Clone, Debug, Default)]
pub struct Revocations(watch::Sender<BTreeSet<Peer>>);

impl Revocations {
    pub fn set(&self, peers: impl IntoIterator<Item = Peer>) {
        self.0.send_replace(peers.into_iter().collect());
    }

    pub fn contains(&self, peer: Peer) -> bool {
        self.0.borrow().contains(&peer.process())
    }

    pub fn subscribe(&self) -> watch::Receiver<BTreeSet<Peer>> {
        self.0.subscribe()
    }

    pub(crate) async fn wait_until_accepted(&self, peer: Peer) {
        let mut revoked = self.subscribe();
        let accepted = revoked.wait_for(|revoked| !revoked.contains(&peer.process())).await;
        accepted.expect("`self` is a sender");
    }
}
