//! Obtains the [`WriterStamp`] for a connection's writes.
//!
//! A connection may use a stamp once its client is known to have been there after the gateway heard
//! of that stamp. The handshake shows that for the stamp that it is told, since a client writes only
//! after the handshake. A stamp of the connection's own is as good as the one that it replaces. Any
//! other needs a probe of the client.

use std::cell::Cell;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use twinsite_protocol::gateway::{Command, Failure};
use twinsite_protocol::types::fence::{SessionChange, WriterStamp};

use super::handle::ExportHandle;
use super::queue::SingleCall;

/// How long to pause before a probe, by the number of probes since the client's last reply. Only a
/// few are possible, so they must not all be spent while many connections are starting to write.
const PAUSES_MILLIS: [u64; 5] = [0, 0, 50, 300, 1200];

/// A connection's stamp, and its progress towards a newer one.
#[derive(Default)]
pub(super) struct Stamps {
    usable: Cell<Option<WriterStamp>>,
    /// The stamp that the connection has last tried to give the volume.
    own: Cell<WriterStamp>,
    starting: SingleCall,
    has_started: Cell<bool>,
    /// Held during a probe.
    probe_lock: Mutex<()>,
    /// When a probe last failed.
    absent_at: Cell<Option<Instant>>,
}

impl ExportHandle {
    /// Takes the stamp that the shard has named during the handshake.
    pub(super) fn set_first_stamp(&self, stamp: WriterStamp) {
        self.stamps.usable.set(Some(stamp));
        self.volume.stamp.set(stamp);
    }

    pub(super) fn stamp(&self) -> WriterStamp {
        self.stamps.usable.get().expect("a write is submitted only with a stamp")
    }

    /// Gives the volume a new stamp, unless this connection has done so already.
    pub(super) async fn start_writing(&self) -> Result<(), Failure> {
        let (stamps, volume) = (&self.stamps, &self.volume);
        if stamps.has_started.get() {
            return Ok(());
        }
        let command = || {
            stamps.own.set(WriterStamp(rand::random()));
            let (token, known, stamp) = (self.token.get(), stamps.usable.get(), stamps.own.get());
            Command::Session(self.number, SessionChange::StartWriting { token, known, stamp })
        };
        match stamps.starting.call(&volume.queue, volume.address, command).await {
            Ok(_) => self.set_first_stamp(stamps.own.get()),
            Err(Failure::OldStamp(current)) => volume.stamp.set(current),
            Err(fenced @ Failure::Fenced(_)) => {
                self.register(true);
                return Err(fenced);
            }
            Err(failure) => return Err(failure),
        }
        stamps.has_started.set(true);
        self.register(true);
        Ok(())
    }

    /// Makes the newest stamp that the gateway knows of usable, for a write that has waited `since`.
    /// It fails if the client has not answered a probe since then.
    pub(super) async fn renew_stamp(&self, since: Instant) -> Result<(), Failure> {
        let (stamps, newest) = (&self.stamps, &self.volume.stamp);
        let is_current = || stamps.usable.get() == Some(newest.get());
        if is_current() {
            return Ok(());
        }
        let _probing = stamps.probe_lock.lock().await;
        if is_current() {
            return Ok(());
        }
        if stamps.absent_at.get().is_some_and(|at| at > since) {
            return Err(Failure::OldStamp(newest.get()));
        }
        let pause = PAUSES_MILLIS[self.client().checks_since_reply().min(PAUSES_MILLIS.len() - 1)];
        if pause > 0 {
            sleep(Duration::from_millis(pause)).await;
            newest.set(self.describe().await?.stamp);
        }
        let stamp = newest.get();
        if !self.client().is_present().await {
            stamps.absent_at.set(Some(Instant::now()));
            return Err(Failure::OldStamp(stamp));
        }
        stamps.usable.set(Some(stamp));
        Ok(())
    }
}
