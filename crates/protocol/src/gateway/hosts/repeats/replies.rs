//! Which of one connection's writes its host is not known to have had the replies to.

use std::collections::VecDeque;
use std::time::Duration;

use crate::types::class::BULK_PART;
use crate::types::position::Index;
use crate::types::time::Instant;

/// A round follows so many parts of writes. The first ones follow fewer.
const ROUND_PARTS: u64 = 256;

/// A host has sent its repeats once it has been served for so long since the loss, and for so many writes.
pub(super) const RESENT_AFTER: Duration = Duration::from_secs(120);
pub(super) const RESENT_AFTER_WRITES: u64 = 1024;

/// A write whose reply is only presumed to have been read leaves a trace for so long, which is timed in such steps.
const TRACED_FOR: Duration = Duration::from_secs(120);
const TRACE_STEP: Duration = Duration::from_secs(10);

/// Beyond this, an earlier batch takes in the next.
const BATCHES_MAX: usize = 256;

/// The writes that were sent from one date on, until that of the next batch.
#[derive(Clone, Copy, Default)]
struct Batch {
    date: Index,
    running: usize,
    /// How many replies there had been after its last.
    replies: u64,
}

/// It counts only the replies to writes.
#[derive(Default)]
pub(in super::super) struct Replies {
    earlier: VecDeque<Batch>,
    current: Batch,
    sent: u64,
    read: u64,
    /// How many there had been after the last success. A host may repeat what has failed since.
    succeeded: u64,
    /// When the log first judged a write since the last loss, and how many replies there had been before.
    served_since: Option<(Instant, u64)>,
    /// The parts since the last round began, and how many of them make none due.
    parts: u64,
    interval: u64,
    is_round_due: bool,
    /// Whether `read` rests on no proof.
    pub(super) is_presumed: bool,
    /// When the replies up to each of these entries were presumed to have been read. The oldest comes first.
    presumed: VecDeque<(Instant, Index)>,
}

impl Replies {
    pub(in super::super) fn date(&self) -> Index {
        self.current.date
    }

    /// Whether a round has succeeded, which only a log of version 20 lets it.
    pub(in super::super) fn has_date(&self) -> bool {
        self.current.date > Index(0)
    }

    pub(super) fn sent(&self) -> u64 {
        self.sent
    }

    /// The writes that are sent from now on follow that entry.
    pub(super) fn set_date(&mut self, date: Index) {
        if date <= self.current.date {
            return;
        }
        let batch = std::mem::replace(&mut self.current, Batch { date, ..Batch::default() });
        let is_full = self.earlier.len() >= BATCHES_MAX;
        match self.earlier.back_mut() {
            Some(last) if is_full => {
                (last.running, last.replies) =
                    (last.running + batch.running, last.replies.max(batch.replies));
            }
            _ if batch.is_read(self.read) => {}
            _ => self.earlier.push_back(batch),
        }
    }

    pub(in super::super) fn note_write(&mut self, bytes: u64) {
        self.current.running += 1;
        self.parts += bytes.div_ceil(BULK_PART).max(1);
    }

    /// A write of that `date` has been answered. It `was_judged` unless the log was out of reach.
    pub(in super::super) fn note_reply(
        &mut self,
        now: Instant,
        date: Index,
        has_succeeded: bool,
        was_judged: bool,
    ) {
        let batch = match date >= self.current.date {
            true => &mut self.current,
            false => self.earlier.iter_mut().rfind(|it| it.date <= date).expect("it was sent"),
        };
        self.served_since = self.served_since.or(was_judged.then_some((now, self.sent)));
        self.sent += 1;
        (batch.running, batch.replies) = (batch.running - 1, self.sent);
        if has_succeeded {
            self.succeeded = self.sent;
        }
    }

    pub(super) fn note_read(&mut self, replies: u64) {
        self.read = self.read.max(replies.min(self.succeeded));
        while self.earlier.pop_front_if(|it| it.is_read(self.read)).is_some() {}
    }

    /// Returns the entry up to which the traces of writes may go.
    pub(super) fn presume(&mut self, now: Instant, up_to: Index) -> Index {
        if self.presumed.back().is_none_or(|it| now.since(it.0) >= TRACE_STEP) {
            self.presumed.push_back((now, up_to));
        }
        let is_old = |it: &mut (Instant, Index)| now.since(it.0) >= TRACED_FOR;
        std::iter::from_fn(|| self.presumed.pop_front_if(is_old)).last().map_or(Index(0), |it| it.1)
    }

    pub(super) fn note_loss(&mut self) {
        self.served_since = None;
    }

    pub(super) fn oldest_unread(&self) -> Option<Index> {
        self.earlier
            .iter()
            .chain([&self.current])
            .find(|it| !it.is_read(self.read))
            .map(|it| it.date)
    }

    pub(super) fn has_resent(&self, now: Instant) -> bool {
        self.served_since.is_some_and(|(since, before)| {
            now.since(since) >= RESENT_AFTER && self.sent - before >= RESENT_AFTER_WRITES
        })
    }

    /// Whether a round has just become due. The early ones soon end the doubt about what was written before
    /// the volume was shared.
    pub(in super::super) fn take_due_round(&mut self) -> bool {
        let is_due = self.parts > self.interval;
        if is_due {
            self.interval = (4 * self.interval + 3).min(ROUND_PARTS - 1);
            (self.parts, self.is_round_due) = (0, true);
        }
        is_due
    }

    pub(super) fn begin_round(&mut self) -> bool {
        std::mem::take(&mut self.is_round_due)
    }
}

impl Batch {
    fn is_read(&self, read: u64) -> bool {
        self.running == 0 && self.replies <= read
    }
}
