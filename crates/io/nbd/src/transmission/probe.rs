//! Finds out whether a client still waits for its replies.
//!
//! A Unix socket shows that at once. Over TCP a close may be stuck behind unsent data, or lost, and
//! one that has arrived looks the same as that of a client which has only stopped sending. So the
//! server sends something. A client's machine acknowledges it if the socket is open, and resets the
//! connection if it is closed. NBD has no message for that purpose, but all replies begin with the
//! same few bytes, so the server sends one byte of its next reply early.

use std::rc::Rc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::outbox::Outbox;
use crate::client_socket::ClientSocket;
use crate::socket::KEEPALIVE;

/// How long a client's machine may take to acknowledge a byte. TCP sends it four times by then.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// The shortest silence after which the kernel can be made to send a keepalive.
const KEEPALIVE_MIN: Duration = Duration::from_secs(1);

/// How many keepalives a client's machine may leave unanswered.
const KEEPALIVES: u32 = 3;

/// The first and the longest pause between two looks at the socket.
const PAUSE_MIN: Duration = Duration::from_millis(1);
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
        let Some(mut check) = self.begin_check() else {
            return !self.is_gone();
        };
        let acknowledged = async {
            let (mut is_asked, mut pause) = (false, PAUSE_MIN);
            while !self.is_gone() {
                if self.0.socket().is_some_and(|socket| check.has_passed(&socket)) {
                    return true;
                }
                is_asked = is_asked || self.0.send_something();
                sleep(pause).await;
                pause = PAUSE_MAX.min(2 * pause);
            }
            false
        };
        timeout(PROBE_TIMEOUT, acknowledged).await.unwrap_or(false)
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

    /// There is none unless the client is on TCP.
    fn begin_check(&self) -> Option<Check> {
        self.0.socket().filter(|socket| !socket.is_local()).map(|socket| Check::begin(&socket))
    }

    fn is_gone(&self) -> bool {
        self.0.has_ended() || self.0.socket().is_some_and(|socket| socket.is_closed())
    }
}
