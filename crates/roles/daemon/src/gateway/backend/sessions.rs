//! Records in a shard's log when connections open and close.
//!
//! Each session has a task, which outlives the connection until the log has recorded how it ended.
//! A volume's session changes are sent one at a time, in the order in which they happened. The log
//! therefore records that a client lost a connection before it opens that client's next session. It
//! also means that, while a shard is unavailable, further handshakes wait for the lock and leave no
//! task behind when they give up.

use std::rc::Rc;
use std::time::Duration;

use tokio::sync::{MutexGuard, oneshot};
use tokio::task::spawn_local;
use twinsite_protocol::gateway::Command;
use twinsite_protocol::log::fence::{Ending, RECALLS_MAX, SessionChange};
use twinsite_protocol::types::fence::{AccessEpoch, SessionNumber};
use twinsite_protocol::types::outcome::Failure;

use super::handle::OpenVolume;
use super::unclosed::Unclosed;

/// The pause before a change that found its shard unavailable is sent again.
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// While a shard is unavailable, at most this many connections to a shared volume leave a task behind.
const EARLY_SESSIONS_MAX: usize = 64;

/// A connection's handle on its session. Dropping it closes the session as [`Ending::Unused`].
pub(super) struct Session {
    number: SessionNumber,
    unclosed: Unclosed,
    ending: Ending,
    task: Option<oneshot::Sender<Ending>>,
}

impl Session {
    pub(super) fn is_registered(&self) -> bool {
        self.task.is_some()
    }

    pub(super) fn end(mut self, ending: Ending) {
        self.ending = ending;
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        // The task may have to wait for the end of an outage.
        if matches!(self.ending, Ending::ByClient | Ending::Unused) {
            self.unclosed.remove(self.number);
        }
        // The task has ended already if the volume has been deleted.
        let _ = self.task.take().map(|task| task.send(self.ending));
    }
}

/// A session that has been opened, and the error that its writes will get if it is fenced already.
type Opened = (Session, Option<Failure>);

impl OpenVolume {
    /// Opens a session, and returns once the log has recorded it. The future is safe to cancel.
    pub(super) async fn open_session(
        self: Rc<Self>,
        number: SessionNumber,
        host: Option<String>,
        since: AccessEpoch,
    ) -> Result<Opened, Failure> {
        let (mut handshake, opened) = oneshot::channel();
        spawn_local(async move {
            let guard = tokio::select! {
                biased;
                () = handshake.closed() => return,
                guard = self.session_lock.lock() => guard,
            };
            let (sender, ended) = oneshot::channel();
            // Any beyond the limit have a recall of their own still to come.
            let mut lost = self.unclosed.lost(self.address.volume);
            lost.truncate(RECALLS_MAX);
            let opened = self.send(number, SessionChange::Open { host: host.clone(), lost }).await;
            let session = || self.list_session(number, host, since, true, Some(sender));
            let result = match opened {
                Ok(()) => Ok((session(), None)),
                Err(fenced @ Failure::Fenced(_)) => Ok((session(), Some(fenced))),
                Err(failure) => Err(failure),
            };
            let is_open = result.is_ok();
            if handshake.send(result).is_ok() && is_open {
                self.close_after(ended, number, guard).await;
            } else {
                // An attempt that failed may have reached the log all the same.
                self.send_until_answered(number, SessionChange::Close(Ending::Unused)).await;
            }
        });
        opened.await.expect("the task answers whoever still waits")
    }

    /// Starts a session for a connection that was made while the volume was shared.
    pub(super) fn register_session(
        self: Rc<Self>,
        number: SessionNumber,
        host: Option<String>,
        since: AccessEpoch,
        register: SessionChange,
    ) -> Session {
        let (sender, ended) = oneshot::channel();
        let session = self.list_session(number, host, since, false, Some(sender));
        self.registering.update(|count| count + 1);
        spawn_local(async move {
            let guard = self.session_lock.lock().await;
            self.send_until_answered(number, register).await;
            self.unclosed.note_logged(number);
            self.registering.update(|count| count - 1);
            self.close_after(ended, number, guard).await;
        });
        session
    }

    /// Only saves a connection, for which there is no room to wait for the log.
    pub(super) fn unregistered_session(
        &self,
        number: SessionNumber,
        host: Option<String>,
        since: AccessEpoch,
    ) -> Session {
        self.list_session(number, host, since, false, None)
    }

    /// Tells the log that such a connection has been lost. One stand-in serves for all that are lost
    /// while it waits for its turn.
    pub(super) fn lose_unregistered(self: Rc<Self>, number: SessionNumber) {
        if self.has_waiting_stand_in.replace(true) {
            return self.unclosed.remove(number);
        }
        self.unclosed.make_stand_in(number);
        spawn_local(async move {
            let _guard = self.session_lock.lock().await;
            self.has_waiting_stand_in.set(false);
            self.unclosed.lose(number);
            self.recall(number).await;
        });
    }

    fn list_session(
        &self,
        number: SessionNumber,
        host: Option<String>,
        since: AccessEpoch,
        was_logged: bool,
        task: Option<oneshot::Sender<Ending>>,
    ) -> Session {
        let (volume, unclosed) = (self.address.volume, self.unclosed.clone());
        unclosed.insert(volume, number, host, since, was_logged);
        Session { number, unclosed, ending: Ending::Unused, task }
    }

    /// Tells the log of the sessions that earlier runs have lost. Later sessions follow this, since
    /// the lock is fair.
    pub(super) fn recall_sessions(self: Rc<Self>) {
        spawn_local(async move {
            let _guard = self.session_lock.lock().await;
            self.recall(SessionNumber(self.queue.new_tag().0)).await;
        });
    }

    /// The caller holds the lock, so the volume's lost sessions do not change meanwhile.
    async fn recall(&self, number: SessionNumber) {
        for lost in self.unclosed.lost(self.address.volume).chunks(RECALLS_MAX) {
            self.send_until_answered(number, SessionChange::Recall(lost.to_vec())).await;
        }
        self.unclosed.note_recalled(self.address.volume);
    }

    pub(super) fn has_room_to_register(&self) -> bool {
        self.registering.get() < EARLY_SESSIONS_MAX
    }

    /// Registers a session again. Its close follows this, since the lock is fair.
    pub(super) fn register_again(self: Rc<Self>, number: SessionNumber, register: SessionChange) {
        spawn_local(async move {
            let _guard = self.session_lock.lock().await;
            self.send_until_answered(number, register).await;
        });
    }

    async fn close_after(
        &self,
        ended: oneshot::Receiver<Ending>,
        number: SessionNumber,
        guard: MutexGuard<'_, ()>,
    ) {
        drop(guard);
        let ending = ended.await.unwrap_or(Ending::Unused);
        let _guard = self.session_lock.lock().await;
        if self.unclosed.lose(number) {
            self.recall(number).await;
        }
        self.send_until_answered(number, SessionChange::Close(ending)).await;
    }

    async fn send(&self, number: SessionNumber, change: SessionChange) -> Result<(), Failure> {
        self.queue.call(self.address, Command::Session(number, change)).await.map(drop)
    }

    async fn send_until_answered(&self, number: SessionNumber, change: SessionChange) {
        while !self.deleted.get()
            && self.send(number, change.clone()).await == Err(Failure::Unavailable)
        {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}
