//! Checks the size that a connection is told against the volume's shard.
//!
//! The directory may have missed a growth, and a host that is told too small a size silently leaves
//! data out. So the handshake asks the shard. Hosts must be able to reconnect during an outage, so
//! the manager may vouch for the directory instead. The handshake fails if neither answers. A catalog
//! can go back, so a connection that has only the manager's word is served only once the shard has
//! confirmed its size, and is closed if that was too small. It stays open if the same manager
//! has grown the volume only since.

use std::rc::Weak;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use twinsite_api::sync::Listing;
use twinsite_api::sync::wire::RunId;
use twinsite_protocol::gateway::Command;
use twinsite_protocol::types::outcome::{Description, Failure, Outcome};

use super::handle::ExportHandle;
use crate::gateway::directory::Volumes;

/// How long a handshake waits for the shard before the manager's word will do.
const HANDSHAKE_WAIT: Duration = Duration::from_millis(500);

/// How long the manager's word holds, from the start of the call that brought it. `volume grow` does
/// not return before each gateway that has called within 1.5 s has the new size.
const WORD_HOLDS: Duration = Duration::from_secs(1);

/// The pause between an idle connection's attempts to have its size confirmed.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// A size that a client was told without the shard's word.
#[derive(Clone, Copy, Debug)]
pub(super) struct UnconfirmedSize {
    bytes: u64,
    /// When the handshake began.
    since: Instant,
    /// A manager that has shown since then that it had not begun a growth.
    manager: Option<RunId>,
}

impl ExportHandle {
    /// The size to tell the client, given that the directory says `listed`.
    pub(super) async fn choose_size(&self, listed: u64, volumes: &Volumes) -> u64 {
        let (began, shard_failed) = (Instant::now(), Notify::new());
        let from_shard = async { self.describe().await.inspect_err(|_| shard_failed.notify_one()) };
        let from_manager = async {
            _ = timeout(HANDSHAKE_WAIT, shard_failed.notified()).await;
            volumes.vouching_manager(began.checked_sub(WORD_HOLDS).unwrap_or(began)).await
        };
        tokio::select! {
            biased;
            Ok(description) = from_shard => {
                self.set_first_stamp(description.stamp);
                self.is_contested.set(description.is_contested);
                return listed.max(description.size);
            }
            Some(_) = from_manager => {}
            else => self.is_size_in_doubt.set(true),
        }
        let directory = volumes.current();
        let listing = directory.volumes.get(self.volume.name.as_str());
        let listing = listing.filter(|it| it.address == self.volume.address);
        let bytes = listing.map_or(listed, |it| it.size);
        self.unconfirmed_size.set(Some(UnconfirmedSize { bytes, since: began, manager: None }));
        bytes
    }

    /// Notes the first manager to answer a call that began after the handshake, unless it had begun
    /// a growth by then. The word that the handshake took may be a second older.
    pub(super) async fn await_managers_word(handle: Weak<ExportHandle>, volumes: Volumes) {
        while let Some(told) = handle.upgrade().and_then(|it| it.unconfirmed_size.get()) {
            let Some(manager) = volumes.vouching_manager(told.since).await else {
                sleep(RETRY_PAUSE).await;
                continue;
            };
            let Some(handle) = handle.upgrade() else { return };
            let directory = volumes.current();
            let listing = directory.volumes.get(handle.volume.name.as_str());
            if listing.is_some_and(|it| it.growth.is_none_or(|it| it.to <= told.bytes)) {
                let noted = UnconfirmedSize { manager: Some(manager), ..told };
                handle.unconfirmed_size.set(handle.unconfirmed_size.get().and(Some(noted)));
            }
            return;
        }
    }

    pub(super) async fn confirm_size(&self, volumes: &Volumes) -> Result<(), Failure> {
        if self.unconfirmed_size.get().is_none() {
            return Ok(());
        }
        let size = self.describe().await?.size;
        let Some(told) = self.unconfirmed_size.get() else { return Ok(()) };
        let has_grown_since = |listing: &Listing| {
            listing.address == self.volume.address
                && listing.growth.is_some_and(|it| {
                    Some(it.manager) == told.manager && it.from <= told.bytes && size <= it.to
                })
        };
        // The shard may have the growth a moment before the directory.
        if size > told.bytes
            && volumes.find(self.volume.name.as_str(), has_grown_since).await.is_none()
        {
            self.client().disconnect("the volume has grown since the gateway last heard of it");
            return Err(Failure::Unavailable);
        }
        self.unconfirmed_size.set(None);
        Ok(())
    }

    /// Confirms the size as soon as that is possible, so that a later growth closes nothing.
    pub(super) async fn keep_confirming_size(handle: Weak<ExportHandle>, volumes: Volumes) {
        loop {
            sleep(RETRY_PAUSE).await;
            let Some(handle) = handle.upgrade() else { return };
            if handle.confirm_size(&volumes).await != Err(Failure::Unavailable) {
                return;
            }
        }
    }

    pub(super) async fn describe(&self) -> Result<Description, Failure> {
        let (queue, address) = (&self.volume.queue, self.volume.address);
        match self.describing.call(queue, address, || Command::Describe).await? {
            Outcome::Described(description) => Ok(description),
            other => unreachable!("the state machine has let {other:?} pass for a description"),
        }
    }
}
