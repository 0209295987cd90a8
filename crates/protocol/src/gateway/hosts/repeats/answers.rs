//! What the log must hear of the answers on one path of a registered host (`log/fence/resends/hosts.rs`).
//!
//! The host reads a path's answers, and the requests for its payloads, in the order in which they are sent. So a
//! payload shows that it has read the answers from before that was asked for.

use std::collections::VecDeque;

use super::replies::{RESENT_AFTER, RESENT_AFTER_WRITES};
use crate::gateway::Tag;
use crate::mutants::{self, Mutant};
use crate::types::fence::{AnswersStep, WITHHELD_MAX};
use crate::types::outcome::Failure;
use crate::types::position::Index;
use crate::types::time::Instant;

struct Running {
    serial: u64,
    tag: Tag,
}

#[derive(Default)]
pub(in super::super) struct Answers {
    next: u64,
    /// The oldest comes first.
    running: VecDeque<Running>,
    /// The writes that have failed, that may have landed, and that the host may send again.
    withheld: Vec<u64>,
    /// How many of them the log is being told.
    reported: usize,
    /// When the host's present spell of service began, with the entry of that time and its writes since.
    spell: Option<(Instant, Index, u64)>,
}

impl Answers {
    /// All writes with lower serials have been answered, and the log knows which of them will be sent again.
    pub(in super::super) fn answered(&self) -> u64 {
        let oldest = self.running.front().map_or(self.next, |it| it.serial);
        self.withheld.iter().copied().fold(oldest, Ord::min)
    }

    pub(in super::super) fn has_begun(&self) -> bool {
        self.next > 0
    }

    /// Returns its serial.
    pub(in super::super) fn begin(&mut self, tag: Tag) -> u64 {
        self.running.push_back(Running { serial: self.next, tag });
        self.next += 1;
        self.next - 1
    }

    /// A write is one entry of the log, so nothing of it has landed if that has bounced it.
    pub(in super::super) fn end(&mut self, tag: Tag, failure: Option<Failure>) {
        let place = self.running.iter().position(|it| it.tag == tag);
        let write = place.and_then(|it| self.running.remove(it));
        let Some((write, failure)) = write.zip(failure) else { return };
        let is_bounced = failure.is_bounce() && !mutants::active(Mutant::CutHostWrite);
        if !is_bounced && !failure.ends_retries() && !mutants::active(Mutant::HideFailedWrite) {
            self.withheld.push(write.serial);
        }
    }

    /// What the log must be told before the path's next write.
    pub(in super::super) fn begin_report(&mut self) -> Option<AnswersStep> {
        let withheld = self.withheld[..self.withheld.len().min(WITHHELD_MAX)].to_vec();
        self.reported = withheld.len();
        (self.reported > 0).then_some(AnswersStep::Failed { withheld })
    }

    pub(in super::super) fn end_report(&mut self, has_succeeded: bool) {
        let count = std::mem::take(&mut self.reported);
        if has_succeeded {
            self.withheld.drain(..count);
        }
    }

    /// The path has ended. Returns the writes that must not succeed any more, and what the log is to be told.
    pub(in super::super) fn close(mut self) -> (Vec<Tag>, Vec<AnswersStep>) {
        self.end_report(false);
        self.withheld.extend(self.running.iter().map(|it| it.serial));
        let reports = std::iter::from_fn(|| self.begin_report().inspect(|_| self.end_report(true)));
        let reports = reports.collect();
        (self.running.iter().map(|it| it.tag).collect(), reports)
    }

    /// A write has succeeded, and the log has got to the entry `heard`.
    pub(in super::super) fn note_landed(
        &mut self,
        now: Instant,
        heard: Index,
    ) -> Option<AnswersStep> {
        self.spell.get_or_insert((now, heard, 0)).2 += 1;
        let is_over = |(since, _, writes): &mut (Instant, Index, u64)| {
            now.since(*since) >= RESENT_AFTER && *writes >= RESENT_AFTER_WRITES
        };
        self.spell.take_if(is_over).map(|(_, up_to, _)| AnswersStep::Resent { up_to })
    }
}
