//! Obtains the [`WriterStamp`] for a connection's writes.
//!
//! A connection may use a stamp once its client is known to have been there after the gateway heard
//! of that stamp. The handshake shows that for the stamp that it is told, since a client writes only
//! after the handshake. A stamp of the connection's own is as good as the one that it replaces. Any
//! other needs a probe of the client. Only a few probes are possible for each reply, so a connection
//! that needs one after another holds the stamp first, each time for longer. A large write that is
//! refused holds it at once, because each refusal wastes all of that write which is on its way.

use std::cell::Cell;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};
use twinsite_protocol::gateway::Command;
use twinsite_protocol::log::fence::SessionChange;
use twinsite_protocol::types::fence::{StampHold, WriterStamp};
use twinsite_protocol::types::outcome::{Failure, Outcome};

use super::handle::ExportHandle;
use super::queue::SingleCall;

/// The hold that precedes a probe, by the number of probes that have not led to a reply.
const HOLDS: [Option<StampHold>; 5] =
    [None, None, Some(StampHold::Short), Some(StampHold::Medium), Some(StampHold::Long)];

/// How many places further along [`HOLDS`] a refused write of so many bytes begins.
pub(super) fn head_start(bytes: u64) -> usize {
    match bytes >> 20 {
        0..2 => 0,
        2..4 => 2,
        4..8 => 3,
        8.. => 4,
    }
}

/// A connection's stamp, and its progress towards a newer one.
#[derive(Default)]
pub(super) struct Stamps {
    usable: Cell<Option<WriterStamp>>,
    /// The stamp that the connection has last tried to give the volume.
    own: Cell<WriterStamp>,
    starting: SingleCall,
    has_started: Cell<bool>,
    holding: SingleCall,
    /// Whether it has asked for a hold since it last released one.
    pub(super) has_held: Cell<bool>,
    /// How many probes have succeeded.
    probes: Cell<usize>,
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

    pub(super) fn probes(&self) -> usize {
        self.stamps.probes.get()
    }

    /// Gives the volume a new stamp, unless this connection has done so already.
    pub(super) async fn start_writing(&self) -> Result<(), Failure> {
        let (stamps, volume) = (&self.stamps, &self.volume);
        if stamps.has_started.get() {
            return Ok(());
        }
        match self.change_stamp().await {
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

    /// Asks the log for a new stamp, and asks again after each hold that it names.
    async fn change_stamp(&self) -> Result<Outcome, Failure> {
        let (stamps, volume) = (&self.stamps, &self.volume);
        let (mut waited, mut held_since) = (None, None);
        loop {
            let command = || {
                let (token, known) = (self.token.get(), stamps.usable.get());
                let stamp = WriterStamp(rand::random());
                stamps.own.set(stamp);
                let change = SessionChange::StartWriting { token, known, stamp, waited };
                Command::Session(self.number, change)
            };
            match stamps.starting.call(&volume.queue, volume.address, command).await {
                Err(Failure::StampHeld(held, hold)) if waited.is_none_or(|(_, it)| it < hold) => {
                    sleep_until(*held_since.get_or_insert_with(Instant::now) + hold.duration())
                        .await;
                    waited = Some((held, hold));
                }
                answer => return answer,
            }
        }
    }

    /// Holds the volume's stamp, and returns it.
    async fn hold_stamp(&self, hold: StampHold) -> Result<WriterStamp, Failure> {
        self.stamps.has_held.set(true);
        let change = SessionChange::HoldStamp { token: self.token.get(), hold };
        let command = || Command::Session(self.number, change);
        match self.stamps.holding.call(&self.volume.queue, self.volume.address, command).await {
            Err(Failure::OldStamp(stamp)) => Ok(stamp),
            other => Err(other.err().unwrap_or(Failure::Unavailable)),
        }
    }

    /// Spares the next new writer its wait. Nothing else depends on it, so it is tried only once.
    pub(super) fn release_stamp(&self) {
        self.stamps.has_held.set(false);
        let command = Command::Session(self.number, SessionChange::ReleaseStamp);
        drop(self.volume.queue.start(self.volume.address, command));
    }

    /// Makes the newest stamp that the gateway knows of usable, for a write that has waited `since`
    /// and has been under way during so many `probes`. It fails if the client has not answered a
    /// probe since then.
    pub(super) async fn renew_stamp(&self, since: Instant, probes: usize) -> Result<(), Failure> {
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
        let probes = probes.max(self.client().checks_since_reply());
        if let Some(hold) = HOLDS[probes.min(HOLDS.len() - 1)] {
            newest.set(self.hold_stamp(hold).await?);
            if is_current() {
                return Ok(());
            }
        }
        let stamp = newest.get();
        if !self.client().is_present().await {
            stamps.absent_at.set(Some(Instant::now()));
            return Err(Failure::OldStamp(stamp));
        }
        stamps.usable.set(Some(stamp));
        stamps.probes.update(|probes| probes + 1);
        Ok(())
    }
}
