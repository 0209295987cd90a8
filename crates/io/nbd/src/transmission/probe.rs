//! Finds out whether a client still waits for its replies.
//!
//! A Unix socket shows that at once. Over TCP a close may be stuck behind unsent data, or lost, and
//! one that has arrived looks the same as that of a client which has only stopped sending. So the
//! server sends something. A client's machine acknowledges it if the socket is open, and resets the
//! connection if it is closed. NBD has no message for that purpose, but all replies begin with the
//! same few bytes, so the server sends one byte of its next reply early.

use std::io;
use std::task::{Poll, ready};
use std::time::Duration;

use tokio::time::Instant;

use super::client_socket::ClientSocket;
use super::outbox::Outbox;
use super::sightings::{RECENT, Sightings};
use super::stream::Stream;
use super::turn::Turn;
use crate::Proof;

/// How long a client's machine may take to acknowledge a byte. TCP sends it four times by then.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// An answer that is late may have been held up by a cut, during which the client has closed. So the
/// client is checked again. Its path may only be slow, so a further answer counts however late it is,
/// unless its machine has been silent for this long meanwhile. No delayed acknowledgement takes so long.
const CUT_MIN: Duration = Duration::from_millis(250);

/// The kernel reports no acknowledgement, so a check looks for it, after pauses that double between these.
const PAUSE_MIN: Duration = Duration::from_micros(100);
const PAUSE_MAX: Duration = Duration::from_millis(20);

/// What arrives this soon after a check has begun may have been sent before it.
const TRANSIT_MAX: Duration = Duration::from_millis(50);

/// Looks for proof that a client's socket has been open since a check began.
pub(super) struct Check {
    began: Instant,
    /// How many bytes had been sent then, and whether more are on their way.
    sent: u64,
    is_asked: bool,
    next_look: Option<Instant>,
    /// How many were acknowledged at the last look, and how often that number has grown.
    acknowledged: Option<u64>,
    advances: u32,
    /// When the client's machine had last been heard at that look, and its longest silence so far.
    heard: Instant,
    longest_silence: Duration,
}

impl Check {
    pub(super) fn begin(turn: &Turn<'_>, stream: &Stream) -> Check {
        let (began, sent) = (turn.now, stream.socket.sent());
        let (is_asked, next_look, acknowledged, advances, longest_silence) = Default::default();
        let heard = began;
        Check { began, sent, is_asked, next_look, acknowledged, advances, heard, longest_silence }
    }

    /// Sends the client something, awaits proof that it is there, and returns the longest silence of
    /// its machine meanwhile. After [`PROBE_TIMEOUT`] it returns `None` if it `may_give_up`.
    pub(super) fn poll(
        &mut self,
        turn: &mut Turn<'_>,
        stream: &mut Stream,
        outbox: &mut Outbox,
        may_give_up: bool,
    ) -> Poll<io::Result<Option<Duration>>> {
        if stream.is_closed() || !stream.socket.is_tcp() {
            return Poll::Ready(Ok((!stream.is_closed()).then_some(Duration::ZERO)));
        }
        if self.next_look.is_some_and(|time| !turn.has_reached(time)) {
            return Poll::Pending;
        }
        let mut has_passed = self.next_look.is_some() && self.has_passed(&stream.socket);
        if !has_passed && !self.is_asked {
            self.is_asked = outbox.send_something(stream)?;
            // A machine that is near may have answered already.
            has_passed = self.has_passed(&stream.socket);
        }
        if has_passed {
            outbox.sightings.note_seen(self.began);
            return Poll::Ready(Ok(Some(self.longest_silence)));
        }
        let waited = turn.now - self.began;
        if waited > PROBE_TIMEOUT && may_give_up {
            return Poll::Ready(Ok(None));
        }
        turn.again_at(*self.next_look.insert(turn.now + waited.clamp(PAUSE_MIN, PAUSE_MAX)));
        Poll::Pending
    }

    /// The last two kinds of proof are for a client that has many replies still to take. A closed
    /// socket may acknowledge once more what it took before, but it takes nothing further. And a
    /// socket that is closed with replies unread is reset at once.
    fn has_passed(&mut self, socket: &ClientSocket) -> bool {
        let (acknowledged, now) = (socket.acknowledged(), Instant::now());
        let (late, silence) = ((now - self.began).saturating_sub(TRANSIT_MAX), now - self.heard);
        let before = self.acknowledged.replace(acknowledged).unwrap_or(acknowledged);
        self.advances += u32::from(acknowledged > before && !late.is_zero());
        self.longest_silence = self.longest_silence.max(silence);
        if acknowledged > self.sent || self.advances >= 2 {
            return true;
        }
        if now - self.began < PAUSE_MAX {
            return false;
        }
        let peer = socket.peer();
        self.heard += silence.saturating_sub(peer.silence);
        peer.is_window_closed && peer.silence < late
    }
}

/// Whether the client needs no check. A machine that reports a closed window has replies unread,
/// so it would have reset the connection instead if the socket were closed.
pub(super) fn was_seen_lately(turn: &Turn<'_>, stream: &Stream, sightings: &mut Sightings) -> bool {
    let socket = &stream.socket;
    if !socket.is_tcp() || sightings.is_recent(turn.now) {
        return true;
    }
    let acknowledged = socket.acknowledged();
    sightings.note_acknowledged(acknowledged);
    sightings.is_recent(turn.now)
        || acknowledged < socket.sent() && socket.has_reported_no_room(RECENT)
}

/// The checks of one connection's client.
#[derive(Default)]
pub(super) struct Probe {
    /// Those that the backend has asked for, by its numbers.
    questions: Vec<(u64, Question)>,
    /// All that lack a recent sighting share it, so that one byte serves them.
    search: Option<Box<Search>>,
    /// When the last shared check that failed began, and how many have failed.
    failure_began: Option<Instant>,
    failures: u64,
}

enum Question {
    Fresh(Option<Check>),
    /// With the number of failures before it was asked.
    Recent(u64),
    Immediate,
}

/// A row of checks, which ends with one that is answered promptly.
struct Search {
    check: Check,
    is_first: bool,
    /// Whether anything has waited for it in this turn.
    is_wanted: bool,
}

impl Probe {
    pub(super) fn ask(&mut self, number: u64, proof: Proof) {
        let question = match proof {
            Proof::Fresh => Question::Fresh(None),
            Proof::Immediate => Question::Immediate,
            Proof::Recent => Question::Recent(self.failures),
        };
        self.questions.push((number, question));
    }

    pub(super) fn forget(&mut self, number: u64) {
        self.questions.retain(|(other, _)| *other != number);
    }

    /// Gives the backend the answers that are due, each with the checks used since the last reply.
    /// This ends the connection's turn.
    pub(super) fn answer(
        &mut self,
        turn: &mut Turn<'_>,
        stream: &mut Stream,
        outbox: &mut Outbox,
        mut tell: impl FnMut(u64, bool, usize),
    ) -> io::Result<()> {
        let mut index = 0;
        while let Some((_, question)) = self.questions.get_mut(index) {
            let answer = match question {
                Question::Fresh(check) => {
                    let check = check.get_or_insert_with(|| Check::begin(turn, stream));
                    check.poll(turn, stream, outbox, true)?.map(|silence| silence.is_some())
                }
                Question::Immediate => Poll::Ready(stream.is_known_to_be_open()),
                // A newer connection would otherwise wait for each write's check to fail in turn.
                Question::Recent(failures) if *failures < self.failures => Poll::Ready(false),
                Question::Recent(_) => self.see(turn, stream, outbox)?,
            };
            match answer {
                Poll::Ready(is_there) => {
                    tell(self.questions.remove(index).0, is_there, outbox.sent_ahead());
                }
                Poll::Pending => index += 1,
            }
        }
        self.search.take_if(|search| !std::mem::take(&mut search.is_wanted));
        Ok(())
    }

    /// Like [`Probe::see`], but only a check that began `since` that time can fail it.
    pub(super) fn see_writer(
        &mut self,
        turn: &mut Turn<'_>,
        stream: &mut Stream,
        outbox: &mut Outbox,
        since: Instant,
    ) -> Poll<io::Result<bool>> {
        while self.failure_began < Some(since) && !stream.is_closed() {
            if ready!(self.see(turn, stream, outbox))? {
                return Poll::Ready(Ok(true));
            }
        }
        Poll::Ready(Ok(false))
    }

    /// Whether the client's socket has been open within the last moments. If its machine is silent
    /// this waits, unless a newer connection to the export may be waiting for this one.
    fn see(
        &mut self,
        turn: &mut Turn<'_>,
        stream: &mut Stream,
        outbox: &mut Outbox,
    ) -> Poll<io::Result<bool>> {
        let mut is_first = true;
        loop {
            let mut search = match self.search.take() {
                Some(search) => search,
                None if was_seen_lately(turn, stream, &mut outbox.sightings) => {
                    return Poll::Ready(Ok(!stream.is_closed()));
                }
                None => Box::new(Search {
                    check: Check::begin(turn, stream),
                    is_first,
                    is_wanted: true,
                }),
            };
            let is_followed = stream.socket.has_newer_connection_since(outbox.sightings.last());
            let Poll::Ready(silence) = search.check.poll(turn, stream, outbox, is_followed)? else {
                self.search.insert(search).is_wanted = true;
                return Poll::Pending;
            };
            let Some(silence) = silence else {
                (self.failure_began, self.failures) = (Some(search.check.began), self.failures + 1);
                return Poll::Ready(Ok(false));
            };
            turn.now = Instant::now();
            let (delay, limit) = match search.is_first {
                true => (turn.now - search.check.began, RECENT),
                false => (silence, CUT_MIN),
            };
            if delay < limit || delay < limit + stream.socket.peer().shortest_round_trip {
                outbox.sightings.note_seen(turn.now);
            }
            is_first = false;
        }
    }
}
