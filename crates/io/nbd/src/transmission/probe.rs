//! Finds out whether a client still waits for its replies.
//!
//! A Unix socket shows that at once. Over TCP a close may be stuck behind unsent data, or lost, and
//! one that has arrived looks the same as that of a client which has only stopped sending. So the
//! server sends something. A client's machine acknowledges it if the socket is open, and resets the
//! connection if it is closed. NBD has no message for that purpose, but all replies begin with the
//! same few bytes, so the server sends one byte of its next reply early.

use std::rc::Rc;
use std::time::Duration;

use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use super::outbox::Outbox;
use crate::client_socket::ClientSocket;
use crate::socket::KEEPALIVE;

/// How long a client's machine may take to acknowledge a byte. TCP sends it four times by then.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// The shortest silence after which the kernel can be made to send a keepalive.
const KEEPALIVE_MIN: Duration = Duration::from_secs(1);

/// How many keepalives a client's machine may leave unanswered.
const KEEPALIVES: u32 = 3;

/// How many bytes of a reply may go to checks for lack of a recent sighting. Beyond that the client
/// need only have acknowledged them, so that [`ClientProbe::is_present`] has some left.
const ROUTINE_BYTES_MAX: usize = 3;

/// An answer that is late may have been held up by a cut, during which the client has closed. So the
/// client is checked again. If that answer is late too, the client is taken to be far away.
const ROUTINE_CHECKS: usize = 2;

/// For how long a check looks at the socket without a pause. A timer takes a millisecond or two.
const BUSY_POLL: Duration = Duration::from_micros(300);

/// The longest pause between two looks at the socket.
const PAUSE_MAX: Duration = Duration::from_millis(10);

/// What arrives this soon after a check has begun may have been sent before it.
const TRANSIT_MAX: Duration = Duration::from_millis(50);

/// Looks for proof that a client's socket has been open since a check began.
struct Check {
    began: Instant,
    /// How many bytes had been sent then.
    sent: u64,
    /// How many were acknowledged at the last look, and how often that number has grown.
    acknowledged: u64,
    advances: u32,
}

impl Check {
    fn begin(socket: &ClientSocket) -> Check {
        let (sent, acknowledged) = (socket.sent(), socket.acknowledged());
        Check { began: Instant::now(), sent, acknowledged, advances: 0 }
    }

    /// The last two kinds of proof are for a client that has many replies still to take. A closed
    /// socket may acknowledge once more what it took before, but it takes nothing further. And a
    /// socket that is closed with replies unread is reset at once.
    fn has_passed(&mut self, socket: &ClientSocket) -> bool {
        let (acknowledged, late) =
            (socket.acknowledged(), self.began.elapsed().saturating_sub(TRANSIT_MAX));
        self.advances += u32::from(acknowledged > self.acknowledged && !late.is_zero());
        self.acknowledged = acknowledged;
        acknowledged > self.sent
            || self.advances >= 2
            || !late.is_zero() && socket.has_reported_no_room(late)
    }
}

/// A handle with which to check that a connection's client is still there.
#[derive(Clone)]
pub struct ClientProbe(pub(super) Rc<Outbox>);

impl ClientProbe {
    /// Whether the client's socket is shown to be open at some moment after this call. Call it only
    /// while a request waits for its reply, because the client may get the start of that reply.
    pub async fn is_present(&self) -> bool {
        self.check(true, |_| true).await
    }

    /// Whether the client's socket has been open within the last moments. If its machine is silent
    /// this waits, unless a newer connection to the export may be waiting for this one. Call it only
    /// while a request waits for its reply.
    pub async fn is_still_there(&self) -> bool {
        let _checking = self.0.checking.lock().await;
        for _ in 0..ROUTINE_CHECKS {
            if self.was_seen_lately() {
                return !self.is_gone();
            }
            let is_followed =
                |socket: &ClientSocket| socket.has_newer_connection_since(self.0.sightings.last());
            let may_send = self.0.sent_ahead() < ROUTINE_BYTES_MAX;
            let has_passed = self.check(may_send, is_followed).await;
            if !has_passed || !may_send {
                return has_passed;
            }
        }
        self.0.sightings.note_seen(Instant::now());
        true
    }

    /// The same for a write that has not been submitted. It leaves the next reply's bytes to those that have.
    pub(super) async fn is_still_there_for_new_write(&self) -> bool {
        self.0.begun_reply_ended().await;
        self.is_still_there().await
    }

    /// Whether the client needs no check. A machine whose window is closed has replies unread, so
    /// it would have discarded its unsent requests at a close.
    pub(super) fn was_seen_lately(&self) -> bool {
        let sightings = &self.0.sightings;
        let Some(socket) = self.tcp_socket().filter(|_| !sightings.is_recent()) else {
            return true;
        };
        sightings.note_acknowledged(socket.acknowledged());
        sightings.is_recent() || socket.has_reported_no_room(Duration::MAX)
    }

    /// Sends the client something, and waits for proof that it is there. After [`PROBE_TIMEOUT`] it
    /// fails as soon as it `may_give_up`. Unless it `may_send`, the last byte that was sent must serve.
    async fn check(&self, may_send: bool, may_give_up: impl Fn(&ClientSocket) -> bool) -> bool {
        let Some(mut check) = self.tcp_socket().map(|socket| Check::begin(&socket)) else {
            return !self.is_gone();
        };
        check.sent = check.sent.saturating_sub(u64::from(!may_send));
        let mut is_asked = !may_send;
        while let Some(socket) = self.0.socket().filter(|_| !self.is_gone()) {
            let waited = check.began.elapsed();
            if check.has_passed(&socket) {
                // The answer to an earlier byte does not show that the client is there now.
                if may_send {
                    self.0.sightings.note_seen(check.began);
                }
                return true;
            }
            if waited > PROBE_TIMEOUT && may_give_up(&socket) {
                break;
            }
            drop(socket);
            is_asked = is_asked || self.0.send_something();
            match waited < BUSY_POLL {
                true => yield_now().await,
                false => sleep(waited.min(PAUSE_MAX)).await,
            }
        }
        false
    }

    /// Whether the client's machine has stopped answering on this connection, or has reset it. This
    /// uses a keepalive, which sends no byte, so it suits an idle connection. It shows less than
    /// [`ClientProbe::is_present`]: a machine that was heard in the last second is not asked.
    pub async fn is_cut_off(&self) -> bool {
        let began = Instant::now();
        let (mut keepalives, mut next_keepalive) = (0, began);
        let is_cut_off = loop {
            let Some(socket) = self.0.socket() else { return false };
            if socket.silence() <= began.elapsed() + KEEPALIVE_MIN {
                break false;
            }
            let is_due = Instant::now() >= next_keepalive;
            if socket.is_closed() || is_due && keepalives == KEEPALIVES {
                break true;
            }
            if is_due {
                socket.send_keepalive_after(KEEPALIVE_MIN);
                (keepalives, next_keepalive) = (keepalives + 1, Instant::now() + KEEPALIVE_MIN);
            }
            drop(socket);
            sleep(PAUSE_MAX).await;
        };
        self.0.socket().inspect(|socket| socket.send_keepalive_after(KEEPALIVE));
        is_cut_off
    }

    /// How many checks have used up a byte of the next reply. There are five or seven such bytes, and
    /// after those a check succeeds only if a reply is sent meanwhile.
    pub fn checks_since_reply(&self) -> usize {
        self.0.sent_ahead()
    }

    /// Closes the connection, and sends no further reply.
    pub fn disconnect(&self, reason: &'static str) {
        self.0.disconnect(reason);
    }

    /// Waits until the client is known to have closed its socket. This sends nothing.
    pub(super) async fn gone(&self) {
        while !self.is_gone() {
            sleep(PAUSE_MAX).await;
        }
    }

    fn tcp_socket(&self) -> Option<Rc<ClientSocket>> {
        self.0.socket().filter(|socket| !socket.is_local())
    }

    fn is_gone(&self) -> bool {
        self.0.has_ended() || self.0.socket().is_some_and(|socket| socket.is_closed())
    }
}
