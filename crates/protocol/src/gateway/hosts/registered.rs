//! What a registered host's path has beside its token: the marks for its writes (`log/fence/marks.rs`).
//!
//! Its host sends a write again if it is told to. So the gateway never has to ask whether it still waits.

use std::time::Duration;

use super::calls::Question;
use super::shared::{Link, Shared};
use crate::gateway::interface::{CheckId, HostEffect, Proof};
use crate::gateway::router::Command;
use crate::mutants::{self, Mutant};
use crate::types::fence::{Authority, FencingToken, HostAttachment};
use crate::types::outcome::{Failure, Outcome};
use crate::types::position::Index;
use crate::types::time::Instant;

/// A write that has been held up is bounced, unless its host has used the path within this time.
const SILENCE_MAX: Duration = Duration::from_secs(1);

pub(super) struct HostPath {
    pub(super) attached: HostAttachment,
    pub(super) host_id: [u8; 16],
    /// The newest committed index that an answer on this path has named. So it is of the path's own era.
    heard: Index,
    /// Whether the next write must first ask for a newer one, and whether that is being done.
    is_stale: bool,
    is_asking: bool,
    pub(super) last_used: Instant,
    /// The check that is to answer a roll call.
    roll_call: Option<CheckId>,
}

impl HostPath {
    pub(super) fn new(attached: HostAttachment, host_id: [u8; 16], opened: Index) -> HostPath {
        let (is_stale, is_asking, last_used, roll_call) = Default::default();
        HostPath { attached, host_id, heard: opened, is_stale, is_asking, last_used, roll_call }
    }

    pub(super) fn hear(&mut self, committed: Index) {
        self.heard = self.heard.max(committed);
    }

    /// An old mark would cost the host an error, and not just a retry.
    pub(super) fn doubt_mark(&mut self) {
        self.is_stale = true;
    }

    /// Whether a write may be given its mark. If not, this sees to it that there is a newer one.
    pub(super) fn prepare_mark(&mut self, shared: &mut Shared, link: Link) -> bool {
        if !self.is_asking && std::mem::take(&mut self.is_stale) {
            self.is_asking = true;
            shared.ask(link, Question::Mark, Command::Describe);
        }
        !self.is_asking
    }

    pub(super) fn take_answer(
        &mut self,
        token: FencingToken,
        answer: Result<Outcome, Failure>,
    ) -> Result<(), Failure> {
        (self.is_asking, self.is_stale) = (false, self.is_stale || answer.is_err());
        let description = super::description(answer?);
        if description.era == token.era {
            self.hear(description.now);
        }
        Ok(())
    }

    pub(super) fn marked(&self, token: FencingToken) -> FencingToken {
        let mark = Index(self.heard.0 + 8 * u64::from(mutants::active(Mutant::MarkUncommitted)));
        FencingToken { authority: Authority::Host { path: token.path(), mark }, ..token }
    }

    pub(super) fn is_in_use(&self, now: Instant) -> bool {
        now.since(self.last_used) <= SILENCE_MAX
    }

    /// Only what the host sends from now on shows that it has kept this path.
    pub(super) fn begin_roll_call(&mut self, shared: &mut Shared, link: Link) {
        self.doubt_mark();
        let earlier = self.roll_call.take();
        shared.effects.extend(earlier.map(|it| (link.id, HostEffect::DropCheck(it))));
        self.roll_call = Some(shared.ask_for_check(link, Proof::Fresh));
    }

    pub(super) fn ends_roll_call(&mut self, check: CheckId) -> bool {
        self.roll_call.take_if(|it| *it == check).is_some()
    }
}
