//! Simulated network partitions: the lab lists in a file the peers to which nothing may be sent.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use twinsite_protocol::types::ids::Peer;
use twinsite_settings::{Cuts, FaultFile};

const POLL_PAUSE: Duration = Duration::from_millis(20);

/// One lane's view of the file. Its clones share a reading.
#[derive(Clone)]
pub(crate) struct Mutes(Arc<FaultFile<Cuts>>);

impl Mutes {
    pub(crate) fn follow(cuts_file: Option<PathBuf>) -> Mutes {
        Mutes(FaultFile::new(cuts_file).into())
    }

    pub(crate) fn has(&self, peer: Peer) -> bool {
        self.0.consult(|cuts| cuts.muted.contains(&peer.process()))
    }

    /// Waits until `peer` is not muted.
    pub(crate) async fn lifted(&self, peer: Peer) {
        while self.has(peer) {
            tokio::time::sleep(POLL_PAUSE).await;
        }
    }
}
