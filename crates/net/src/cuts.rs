//! The peers to which the lab wants nothing sent.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::sync::watch;
use twinsite_protocol::ids::Peer;
use twinsite_settings::Cuts;

const POLL_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub(crate) struct Mutes(Option<watch::Receiver<Cuts>>);

impl Mutes {
    /// Follows a `cuts_file`, on a thread that ends with the last clone.
    pub(crate) fn follow(file: Option<PathBuf>) -> io::Result<Mutes> {
        let Some(file) = file else { return Ok(Mutes(None)) };
        let (sender, receiver) = watch::channel(read(&file).unwrap_or_default());
        std::thread::Builder::new().name("cuts".into()).spawn(move || {
            while !sender.is_closed() {
                std::thread::sleep(POLL_PAUSE);
                if let Some(cuts) = read(&file).filter(|cuts| *cuts != *sender.borrow()) {
                    tracing::info!(muted = ?cuts.muted, "the cuts changed");
                    sender.send_replace(cuts);
                }
            }
        })?;
        Ok(Mutes(Some(receiver)))
    }

    pub(crate) fn has(&self, peer: Peer) -> bool {
        self.0.as_ref().is_some_and(|cuts| cuts.borrow().muted.contains(&peer))
    }

    /// Waits until `peer` is not muted.
    pub(crate) async fn lifted(&self, peer: Peer) {
        if let Some(mut cuts) = self.0.clone() {
            let lifted = cuts.wait_for(|cuts| !cuts.muted.contains(&peer)).await;
            lifted.expect("the thread outlives its readers");
        }
    }
}

/// `None` if the file is unreadable or half written, which leaves the cuts as they were.
fn read(file: &Path) -> Option<Cuts> {
    match std::fs::read(file) {
        Ok(json) => serde_json::from_slice(&json).ok(),
        Err(error) => (error.kind() == ErrorKind::NotFound).then(Cuts::default),
    }
}
