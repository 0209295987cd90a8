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
use super::sightings::RECENT;
use crate::client_socket::ClientSocket;

/// How long a client's machine may take to acknowledge a byte. TCP sends it four times by then.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// An answer that is late may have been held up by a cut, during which the client has closed. So the
/// client is checked again. Its path may only be slow, so a further answer counts however late it is,
/// unless its machine has been silent for this long meanwhile. No delayed acknowledgement takes so long.
const CUT_MIN: Duration = Duration::from_millis(250);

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
    /// When the client's machine had last been heard at that look, and its longest silence so far.
    heard: Instant,
    longest_silence: Duration,
}

impl Check {
    fn begin(socket: &ClientSocket) -> Check {
        let (sent, acknowledged) = (socket.sent(), socket.acknowledged());
        let (began, longest_silence) = (Instant::now(), Duration::ZERO);
        Check { began, sent, acknowledged, advances: 0, heard: began, longest_silence }
    }

    /// The last two kinds of proof are for a client that has many replies still to take. A closed
    /// socket may acknowledge once more what it took before, but it takes nothing further. And a
    /// socket that is closed with replies unread is reset at once.
    fn has_passed(&mut self, socket: &ClientSocket) -> bool {
        let (acknowledged, late) =
            (socket.acknowledged(), self.began.elapsed().saturating_sub(TRANSIT_MAX));
        self.advances += u32::from(acknowledged > self.acknowledged && !late.is_zero());
        self.acknowledged = acknowledged;
        let silence = self.heard.elapsed();
        self.longest_silence = self.longest_silence.max(silence);
        self.heard += silence.saturating_sub(socket.peer().silence);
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
        self.check(|_| true).await.is_some()
    }

    /// Whether the client's socket has been open within the last moments. If its machine is silent
    /// this waits, unless a newer connection to the export may be waiting for this one. Call it only
    /// while a request waits for its reply.
    pub async fn is_still_there(&self) -> bool {
        self.wait_until_seen(Some(Instant::now())).await
    }

    /// It also fails if another caller's check has failed since this one was `asked` for.
    async fn wait_until_seen(&self, asked: Option<Instant>) -> bool {
        let mut given_up_at = self.0.checking.lock().await;
        let is_followed =
            |socket: &ClientSocket| socket.has_newer_connection_since(self.0.sightings.last());
        let mut is_first = true;
        while !self.was_seen_lately() {
            let began = Instant::now();
            // The newer connection would otherwise wait for each write's check to fail in turn.
            if given_up_at.zip(asked).is_some_and(|(at, asked)| at > asked) {
                return false;
            }
            let Some(silence) = self.check(is_followed).await else {
                *given_up_at = Some(Instant::now());
                return false;
            };
            let (delay, limit) = match std::mem::take(&mut is_first) {
                true => (began.elapsed(), RECENT),
                false => (silence, CUT_MIN),
            };
            let round_trip = self.tcp_socket().map(|socket| socket.peer().shortest_round_trip);
            if delay < limit + round_trip.unwrap_or_default() {
                self.0.sightings.note_seen(Instant::now());
            }
        }
        !self.is_gone()
    }

    /// The same for a write that has not been submitted. It leaves the next reply's bytes to those that have.
    pub(super) async fn is_still_there_for_new_write(&self) -> bool {
        self.0.begun_reply_ended().await;
        // A failure closes the connection, so it takes a check of its own.
        self.wait_until_seen(None).await
    }

    /// Whether the client needs no check. A machine that reports a closed window has replies unread,
    /// so it would have reset the connection instead if the socket were closed.
    pub fn was_seen_lately(&self) -> bool {
        let sightings = &self.0.sightings;
        let Some(socket) = self.tcp_socket().filter(|_| !sightings.is_recent()) else {
            return true;
        };
        sightings.note_acknowledged(socket.acknowledged());
        sightings.is_recent() || socket.has_reported_no_room(RECENT)
    }

    /// Sends the client something, waits for proof that it is there, and returns the longest silence
    /// of its machine meanwhile. After [`PROBE_TIMEOUT`] it fails as soon as it `may_give_up`.
    async fn check(&self, may_give_up: impl Fn(&ClientSocket) -> bool) -> Option<Duration> {
        let Some(mut check) = self.tcp_socket().map(|socket| Check::begin(&socket)) else {
            return (!self.is_gone()).then_some(Duration::ZERO);
        };
        let mut is_asked = false;
        while let Some(socket) = self.0.socket().filter(|_| !self.is_gone()) {
            let waited = check.began.elapsed();
            if check.has_passed(&socket) {
                self.0.sightings.note_seen(check.began);
                return Some(check.longest_silence);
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
        None
    }

    /// Whether the client has read every reply so far, and has no reason to send a write again. Only a
    /// Unix socket can show that.
    pub fn has_read_all_replies(&self) -> bool {
        self.0.socket().is_some_and(|it| it.is_local() && !it.has_unacknowledged())
            && !(self.is_gone() || self.0.has_unsent_replies() || self.0.has_last_write_failed())
    }

    /// How many checks have used up a byte of the next reply. There are six or seven such bytes, and
    /// after those a check succeeds only if a reply is sent meanwhile.
    pub fn checks_since_reply(&self) -> usize {
        self.0.sent_ahead()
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
