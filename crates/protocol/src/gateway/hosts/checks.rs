//! Checks that a host still waits, before a write of its own that has been held up is sent.

use std::time::Duration;

use super::shared::{Link, Shared};
use crate::gateway::Tag;
use crate::gateway::interface::{CheckId, HostEffect, Proof};
use crate::gateway::router::{Cover, RouterInput};
use crate::types::time::Instant;

/// A host can answer only six checks before its next reply. After this many, the connection's writes
/// share each further one.
pub(super) const SEPARATE_CHECKS_MAX: usize = 2;

/// For this long after the host has answered one check, another costs it none.
const FREE_FOR: Duration = Duration::from_millis(50);

/// The driver answers a check for a cover in its next turn. No node waits for one that is left out.
const COVERS_MAX: usize = 1024;

/// Whether the host may have left this connection for a newer one with the same grant.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Doubt {
    #[default]
    None,
    Raised,
    /// The check that is under way will settle it.
    Checking,
}

/// One connection's checks. It has one under way at a time, which serves all the writes that wait.
#[derive(Default)]
pub(super) struct Checks {
    unchecked: Vec<Tag>,
    under_way: Option<CheckId>,
    /// These go on beside it, since they cost the host nothing.
    covers: Vec<(CheckId, Box<Cover>)>,
    doubt: Doubt,
    /// How many checks of any kind the host has had since its last reply, and when it had the last.
    used: usize,
    used_at: Instant,
}

impl Checks {
    pub(super) fn used(&self) -> usize {
        self.used
    }

    pub(super) fn note_used(&mut self, now: Instant, used: usize) {
        if used > std::mem::replace(&mut self.used, used) {
            self.used_at = now;
        }
    }

    pub(super) fn raise_doubt(&mut self) {
        self.doubt = Doubt::Raised;
    }

    pub(super) fn has_doubt(&self) -> bool {
        self.doubt != Doubt::None
    }

    pub(super) fn add(&mut self, write: Tag) {
        self.unchecked.push(write);
    }

    pub(super) fn check_cover(&mut self, shared: &mut Shared, link: Link, cover: Box<Cover>) {
        if self.covers.len() < COVERS_MAX {
            self.covers.push((shared.ask_for_check(link, Proof::Immediate), cover));
        }
    }

    pub(super) fn note_reply(&mut self, tag: Tag) {
        self.used = 0;
        self.unchecked.retain(|it| *it != tag);
    }

    /// `writes` counts the connection's running writes, less those that wait for a stamp.
    pub(super) fn advance(&mut self, now: Instant, shared: &mut Shared, link: Link, writes: usize) {
        if self.unchecked.is_empty() {
            // A check that went on would use up one of those before the next reply.
            let needless = self.under_way.take();
            return shared.effects.extend(needless.map(|it| (link.id, HostEffect::DropCheck(it))));
        }
        // Each write that is under way will bring a reply, or come to need a check too.
        let should_wait = writes > self.unchecked.len()
            && self.used >= SEPARATE_CHECKS_MAX
            && now.since(self.used_at) > FREE_FOR;
        if self.under_way.is_none() && !should_wait {
            let (doubt, proof) = match self.has_doubt() {
                true => (Doubt::Checking, Proof::Fresh),
                false => (Doubt::None, Proof::Recent),
            };
            (self.doubt, self.under_way) = (doubt, Some(shared.ask_for_check(link, proof)));
        }
    }

    pub(super) fn see(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        check: CheckId,
        is_there: bool,
    ) {
        let covers = self.covers.extract_if(.., |it| it.0 == check).take(1);
        shared.to_router.extend(covers.map(|(_, it)| RouterInput::CoverChecked(it, is_there)));
        if self.under_way.take_if(|it| *it == check).is_some() {
            if is_there && self.doubt == Doubt::Checking {
                self.doubt = Doubt::None;
            }
            for tag in self.unchecked.drain(..) {
                match is_there {
                    true => shared.resume(tag, None),
                    false => shared.abandon(now, tag),
                }
            }
        }
    }
}
