//! The bytes that a connection has read and not yet used.
//!
//! They are read into the table's buffer, and usually all used in the same turn. Only what is left
//! then is copied out, so a connection that does not wait holds no memory.
//!
//! A request's deadline runs from its arrival, but a socket does not say how long bytes have been
//! in it. So a connection that waits reads ahead, and timestamps what it gets. All connections share
//! one budget for that. Once a connection has exhausted its part, it notes how far the socket has filled.
//! Requests that do not fit there either, or that TLS hides, seem younger than they are.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, ready};
use std::time::Duration;

use tokio::time::Instant;

use super::stream::Stream;
use super::turn::Turn;
use crate::ConnectionError;
use crate::wire::{RequestHeader, command};

/// The longest read. A write of 64 KiB fits with its header.
pub(super) const READ_MAX: usize = 68 << 10;

/// The longest while the budget is used up, since what is left of it must be kept all the same.
const READ_MAX_IN_NEED: usize = 8 << 10;

/// So much of a payload is read straight into place, in steps of at most the second size.
const IN_PLACE_MIN: usize = 16 << 10;
const IN_PLACE_MAX: usize = 256 << 10;

/// The bytes charged to the budget for each piece, in addition to its data.
const OVERHEAD: usize = 128;

/// What a request counts for in a connection's turn, beside its payload.
const HEADER_COST: usize = 2 << 10;

/// The most bytes read from a closed socket in search of `NBD_CMD_DISC`. This is more than the
/// kernel buffers for a socket.
const UNREAD_BYTES_MAX: usize = 64 << 20;

/// Read-ahead starts only once a backlog has lasted this long, because it costs a copy.
const READ_AHEAD_DELAY: Duration = Duration::from_millis(100);

/// The time between two notes of how far the socket has filled, and the most that are kept.
const MARK_INTERVAL: Duration = Duration::from_millis(250);
const MARKS_MAX: usize = 64;

/// The stream is `pieces`, then `window`, then the socket.
pub(super) struct Inbox {
    /// Each with the time at which it was read. The first `used` bytes of the first have been used.
    pieces: VecDeque<(Instant, Vec<u8>)>,
    used: usize,
    in_pieces: usize,
    /// A part of the table's buffer. It is empty between turns.
    window: Range<usize>,
    /// How the stream has ended. It is reported after the last piece.
    end: Option<io::Error>,
    /// When the bytes that were last used were read.
    arrived: Instant,
    /// Places in the stream, each with a time by which it had reached the socket.
    marks: VecDeque<(u64, Instant)>,
    next_mark: Instant,
    header: [u8; RequestHeader::SIZE],
    header_len: usize,
    budget: Arc<AtomicIsize>,
    borrowed: usize,
    backlog: Backlog,
}

struct Backlog {
    /// When a header last arrived while the server was waiting for one. It is `None` while it waits.
    since: Option<Instant>,
    /// Whether the read-ahead budget has run out since then.
    has_run_out: bool,
    /// Since when the latest request's wait has been spent reading ahead, and the longest earlier
    /// stretch of that. Nothing but the client holds its payload up at such times.
    stretch_since: Option<Instant>,
    longest_stretch: Duration,
}

impl Backlog {
    fn end_stretch(&mut self, now: Instant) {
        let stretch = self.stretch_since.take().map(|since| now - since);
        self.longest_stretch = self.longest_stretch.max(stretch.unwrap_or_default());
    }
}

impl Inbox {
    pub(super) fn new(budget: Arc<AtomicIsize>) -> Inbox {
        let (since, has_run_out, stretch_since, longest_stretch) = Default::default();
        Inbox {
            pieces: VecDeque::new(),
            used: 0,
            in_pieces: 0,
            window: 0..0,
            end: None,
            arrived: Instant::now(),
            marks: VecDeque::new(),
            next_mark: Instant::now(),
            header: [0; _],
            header_len: 0,
            budget,
            borrowed: 0,
            backlog: Backlog { since, has_run_out, stretch_since, longest_stretch },
        }
    }

    pub(super) fn held(&self) -> usize {
        self.in_pieces + self.window.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.held() + self.header_len == 0
    }

    /// Returns the next header, and the time by which it is known to have arrived.
    pub(super) fn header(
        &mut self,
        turn: &mut Turn<'_>,
        stream: &mut Stream,
    ) -> Poll<Result<(RequestHeader, Instant), ConnectionError>> {
        while self.header_len < RequestHeader::SIZE {
            if self.fill(turn, stream)?.is_pending() {
                self.backlog.since.take_if(|_| !turn.is_used_up());
                return Poll::Pending;
            }
            let (mut header, at) = (self.header, self.header_len);
            let copy = |part: &[u8]| header[at..at + part.len()].copy_from_slice(part);
            self.header_len += self.take(turn, RequestHeader::SIZE - at, copy);
            self.header = header;
        }
        self.header_len = 0;
        turn.note_handled(HEADER_COST);
        self.backlog = Backlog {
            since: self.backlog.since.or(Some(self.arrived)),
            has_run_out: self.backlog.has_run_out && self.backlog.since.is_some(),
            stretch_since: None,
            longest_stretch: Duration::ZERO,
        };
        let place = stream.socket.received() - self.held() as u64;
        while self.marks.pop_front_if(|(end, _)| *end < place).is_some() {}
        let arrived = self.marks.front().map_or(self.arrived, |(_, at)| self.arrived.min(*at));
        Poll::Ready(RequestHeader::decode(&self.header).map(|header| (header, arrived)))
    }

    /// Fills `payload` up to `len` bytes.
    pub(super) fn payload(
        &mut self,
        turn: &mut Turn<'_>,
        stream: &mut Stream,
        payload: &mut Vec<u8>,
        len: usize,
    ) -> Poll<io::Result<()>> {
        // A lone write that has had to wait is not copied again.
        if payload.is_empty()
            && self.used == 0
            && let Some((_, piece)) = self.pieces.pop_front_if(|(_, piece)| piece.len() == len)
        {
            (*payload, self.in_pieces) = (piece, self.in_pieces - len);
        }
        payload.reserve_exact(len - payload.len());
        while let lacking @ 1.. = len - payload.len() {
            if lacking >= IN_PLACE_MIN
                && self.held() == 0
                && self.end.is_none()
                && stream.is_readable()
                && !turn.is_used_up()
                && let Some(read) = stream.append(payload, lacking.min(IN_PLACE_MAX))
            {
                turn.note_handled(read?);
                turn.now = Instant::now();
            } else {
                ready!(self.fill(turn, stream))?;
                self.take(turn, lacking, |part| payload.extend_from_slice(part));
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Skips the payload of a refused write, and counts down what is `left` of it.
    pub(super) fn discard(
        &mut self,
        turn: &mut Turn<'_>,
        stream: &mut Stream,
        left: &mut usize,
    ) -> Poll<io::Result<()>> {
        while *left > 0 {
            ready!(self.fill(turn, stream))?;
            *left -= self.take(turn, *left, |_| {});
        }
        Poll::Ready(Ok(()))
    }

    /// It is ready when at least a byte is held, and the turn has room for it.
    fn fill(&mut self, turn: &mut Turn<'_>, stream: &mut Stream) -> Poll<io::Result<()>> {
        while self.held() == 0 && !turn.is_used_up() {
            self.end.take().map_or(Ok(()), Err)?;
            if !stream.is_readable() {
                stream.socket.note_starved();
                return Poll::Pending;
            }
            let is_in_need = self.budget.load(Relaxed) < READ_MAX as isize;
            self.read(turn, stream, if is_in_need { READ_MAX_IN_NEED } else { READ_MAX });
        }
        if turn.is_used_up() { Poll::Pending } else { Poll::Ready(Ok(())) }
    }

    fn read(&mut self, turn: &mut Turn<'_>, stream: &mut Stream, most: usize) {
        self.keep_window(turn);
        match stream.read(turn.buffer, most) {
            Ok(len) => self.window = 0..len,
            Err(end) => self.end = Some(end),
        }
        // TLS may take any number of bytes and give none.
        turn.note_handled(HEADER_COST);
        turn.now = Instant::now();
    }

    /// Passes on the next bytes that lie together, up to `most`, and returns their number.
    fn take(&mut self, turn: &mut Turn<'_>, most: usize, sink: impl FnOnce(&[u8])) -> usize {
        let (arrived, bytes) = match self.pieces.front() {
            Some((arrived, piece)) => (*arrived, &piece[self.used..]),
            None => (turn.now, &turn.buffer[self.window.clone()]),
        };
        let len = bytes.len().min(most);
        sink(&bytes[..len]);
        self.arrived = arrived;
        turn.note_handled(len);
        if self.pieces.is_empty() {
            self.window.start += len;
        } else {
            (self.used, self.in_pieces) = (self.used + len, self.in_pieces - len);
            if self.pieces.pop_front_if(|(_, piece)| piece.len() == self.used).is_some() {
                self.used = 0;
            }
        }
        len
    }

    fn keep_window(&mut self, turn: &Turn<'_>) {
        if !self.window.is_empty() {
            self.in_pieces += self.window.len();
            self.pieces.push_back((turn.now, turn.buffer[std::mem::take(&mut self.window)].into()));
        }
    }

    /// Takes what is left out of the table's buffer, and brings the budget up to date.
    pub(super) fn settle(&mut self, turn: &Turn<'_>) {
        self.keep_window(turn);
        let borrowed = self.in_pieces + self.pieces.len() * OVERHEAD;
        if borrowed != self.borrowed {
            self.budget.fetch_add(self.borrowed as isize - borrowed as isize, Relaxed);
            self.borrowed = borrowed;
            if borrowed == 0 {
                self.pieces.shrink_to(4);
            }
        }
    }

    /// Reads ahead for a request that waits, if it `is_wanted`, and after a delay unless it `is_urgent`. A
    /// connection may take more only while it holds less than remains in the budget, which leaves some for others.
    pub(super) fn read_ahead(
        &mut self,
        turn: &mut Turn<'_>,
        stream: &mut Stream,
        is_wanted: bool,
        is_urgent: bool,
    ) {
        let since = self.backlog.since.expect("a request waits");
        if !is_wanted || !is_urgent && !turn.has_reached(since + READ_AHEAD_DELAY) {
            return self.backlog.end_stretch(turn.now);
        }
        self.backlog.stretch_since.get_or_insert(turn.now);
        while stream.is_readable() && self.end.is_none() && !turn.is_used_up() {
            self.settle(turn);
            if (self.borrowed + READ_MAX + OVERHEAD) as isize > self.budget.load(Relaxed) {
                self.backlog.has_run_out = true;
                self.mark(turn, stream);
                return self.backlog.end_stretch(turn.now);
            }
            self.read(turn, stream, READ_MAX);
            turn.note_handled(self.window.len());
        }
        if turn.is_used_up() {
            self.backlog.end_stretch(turn.now);
        }
    }

    fn mark(&mut self, turn: &mut Turn<'_>, stream: &Stream) {
        if turn.now >= self.next_mark {
            self.next_mark = turn.now + MARK_INTERVAL;
            let end = stream.end_of_arrivals();
            if self.marks.len() < MARKS_MAX && self.marks.back().is_none_or(|last| last.0 < end) {
                self.marks.push_back((end, turn.now));
            }
        }
        turn.again_at(self.next_mark);
    }

    /// Whether the read-ahead budget ran out during this backlog, in which case later requests may
    /// be older than their timestamps say.
    pub(super) fn read_ahead_ran_out(&self) -> bool {
        self.backlog.has_run_out
    }

    /// The longest time for which the client was free to send the payload of the request that waited.
    pub(super) fn read_ahead_for(&mut self, now: Instant) -> Duration {
        self.backlog.end_stretch(now);
        self.backlog.longest_stretch
    }

    /// Counts as taken the requests that precede the next write, so that no newer connection waits for
    /// them. The request that waits must be no write.
    pub(super) fn look_past_reads(&mut self, turn: &Turn<'_>, stream: &Stream) {
        let Some(awaited) = stream.socket.awaited_bytes() else { return };
        self.keep_window(turn);
        let mut left = awaited.min(self.held());
        let known = self.used + self.held() - left;
        let mut bytes = self.pieces.iter().flat_map(|(_, piece)| piece).skip(known);
        while left >= RequestHeader::SIZE {
            let header = std::array::from_fn(|_| *bytes.next().expect("they have been counted"));
            match RequestHeader::decode(&header).map(|header| header.command) {
                Ok(command::READ | command::BLOCK_STATUS | command::FLUSH) => left -= header.len(),
                _ => break,
            }
        }
        stream.socket.note_taken_but(left);
    }

    /// Reads everything that a closed client left in its socket, and succeeds if that includes
    /// `NBD_CMD_DISC`. No request is consumed. The first header starts after `skipped` bytes.
    pub(super) fn find_disconnect(
        &mut self,
        turn: &mut Turn<'_>,
        stream: &mut Stream,
        mut skipped: usize,
    ) -> Result<(), ConnectionError> {
        let most = self.held() + UNREAD_BYTES_MAX;
        // The count stops a client whose bytes TLS turns into none.
        for _ in 0..UNREAD_BYTES_MAX / READ_MAX_IN_NEED {
            if self.end.is_some() || self.held() >= most {
                break;
            }
            self.read(turn, stream, READ_MAX);
        }
        self.keep_window(turn);
        let mut bytes = self.pieces.iter().flat_map(|(_, piece)| piece).skip(self.used);
        loop {
            let header: Vec<u8> =
                bytes.by_ref().skip(skipped).take(RequestHeader::SIZE).copied().collect();
            let header = RequestHeader::decode(header.first_chunk().ok_or(ConnectionError::Gone)?)?;
            if header.command == command::DISCONNECT {
                return Ok(());
            }
            skipped = header.payload();
        }
    }
}

impl Drop for Inbox {
    fn drop(&mut self) {
        self.budget.fetch_add(self.borrowed as isize, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;

    use super::super::Transport;
    use super::*;

    #[test]
    fn memory_is_held_only_for_bytes_that_wait() {
        let (mut client, socket) = UnixStream::pair().unwrap();
        let mut stream = Stream::new(Transport::Unix(socket.into()), None);
        let (budget, mut buffer) = (Arc::new(AtomicIsize::new(1 << 20)), vec![0; READ_MAX]);
        let mut inbox = Inbox::new(budget.clone());
        client.write_all(&[[1; 4096], [2; 4096]].concat()).unwrap();
        for (fill, held) in [(1, 4096 + OVERHEAD), (2, 0)] {
            let (mut turn, mut payload) = (Turn::new(&mut buffer), Vec::new());
            assert!(inbox.payload(&mut turn, &mut stream, &mut payload, 4096).is_ready());
            inbox.settle(&turn);
            buffer.fill(0);
            assert_eq!((payload, inbox.pieces.is_empty()), (vec![fill; 4096], held == 0));
            assert_eq!(budget.load(Relaxed), (1 << 20) - held as isize);
        }
    }
}
