//! Sees to it that a preemption with abort ends the commands that wait here, and not only those that have marks.
//!
//! The log refuses a mark from before an abort. It tells the host's gateways of one before it gives them any newer mark,
//! which puts the old one in **doubt**. So does a conflict, or a lapse in which that word may have been lost. A command
//! that had arrived by then keeps the old mark, however long it waits.

use std::collections::VecDeque;

use crate::gateway::Tag;
use crate::mutants::{self, Mutant};
use crate::types::position::Index;
use crate::types::time::Instant;

/// Beyond so many, the commands of the second oldest get the mark of the oldest.
const DOUBTS_MAX: usize = 64;

struct Doubt {
    at: Instant,
    mark: Index,
    /// The first write that was sent with that mark since, and whether a reservation has kept it out.
    first: Option<Tag>,
    is_refused: bool,
}

/// The oldest comes first. Each goes when a later command is announced.
#[derive(Default)]
pub(super) struct Doubts(VecDeque<Doubt>);

impl Doubts {
    pub(super) fn raise(&mut self, at: Instant, mark: Index) {
        match self.0.back_mut().filter(|it| it.mark == mark && !it.is_refused) {
            _ if mutants::active(Mutant::RenewWaitingMark) => {}
            Some(last) => last.at = last.at.max(at),
            None => self.0.push_back(Doubt { at, mark, first: None, is_refused: false }),
        }
        if self.0.len() > DOUBTS_MAX {
            self.0[0].at = self.0.remove(1).expect("there are many").at;
        }
    }

    /// The same for a mark that is older than all the others.
    pub(super) fn inherit(&mut self, at: Instant, mark: Index) {
        if !mutants::active(Mutant::RenewWaitingMark) {
            self.0.push_front(Doubt { at, mark, first: None, is_refused: false });
        }
    }

    /// Takes in the next command. Returns whether the log has refused a write that has waited with it, and had its mark.
    pub(super) fn announce(&mut self, arrived: Instant) -> bool {
        while self.0.pop_front_if(|it| it.at <= arrived).is_some() {}
        self.0.front().is_some_and(|it| it.is_refused)
    }

    pub(super) fn mark_of(&self, arrived: Instant) -> Option<Index> {
        self.0.iter().find(|it| arrived < it.at).map(|it| it.mark)
    }

    pub(super) fn note_sent(&mut self, arrived: Instant, write: Tag) {
        if let Some(doubt) = self.0.iter_mut().find(|it| arrived < it.at) {
            doubt.first.get_or_insert(write);
        }
    }

    pub(super) fn note_refused(&mut self, write: Tag) {
        self.0.iter_mut().filter(|it| it.first == Some(write)).for_each(|it| it.is_refused = true);
    }
}
