//! A gateway's answer to a member that asks whether a write may land on others.
//!
//! It says yes only if the host has had no error for the write, and is not likely to have left it. A
//! no costs little: the write is refused, its host is checked, and it is sent again.
//!
//! A [`Cover`] is to stay on top of a write that was logged after it, which may be its own host's rewrite.
//! So its host must be seen after the question. A no costs the other write a round trip.

use super::{Context, Jobs, Shard, Tag, UNCHECKED_WAIT_MAX};
use crate::mutants::{self, Mutant};
use crate::types::ids::{GroupId, NodeId, Peer};
use crate::types::position::RequestId;
use crate::types::time::Instant;
use crate::wire::message::{Concern, GroupMessage, Question};

/// A question about a cover that lacks only the check of its host.
#[derive(Clone, Copy, Debug)]
pub struct Cover {
    pub(in crate::gateway::router) node: NodeId,
    pub(in crate::gateway::router) group: GroupId,
    pub(in crate::gateway::router) question: Question,
}

impl Context {
    pub(in crate::gateway::router) fn answer(
        &mut self,
        node: NodeId,
        group: GroupId,
        question: Question,
        is_yes: bool,
    ) {
        self.connections.send(Peer::Node(node), group, GroupMessage::Answer(question, is_yes));
    }
}

impl Shard {
    /// The request that a part belongs to, until the part has ended.
    pub(in crate::gateway::router) fn tag_of(&self, id: RequestId) -> Option<Tag> {
        self.pending.get(&id).map(|it| it.part.tag)
    }

    pub(in crate::gateway::router) fn set_mark(&mut self, node: NodeId, mark: Instant) {
        self.mark = Some((node, mark));
    }

    pub(in crate::gateway::router) fn vouches(
        &self,
        now: Instant,
        context: &Context,
        jobs: &Jobs,
        Question { write: id, concern, .. }: Question,
    ) -> bool {
        if mutants::active(Mutant::EchoIsYes) {
            return true;
        }
        let is_cover = matches!(concern, Concern::Cover(_));
        let Some(pending) = self.pending.get(&id) else {
            return !is_cover && self.last_unvouched < id && id <= self.last_id;
        };
        let tag = pending.part.tag;
        // It would be sent again without a check. A cover loses nothing by a no.
        let is_spared = !is_cover
            && jobs.is_wanted(tag)
            && !jobs.has_checks_for_rivals(tag)
            && !self.needs_host_check(&pending.part, jobs);
        pending.failure.is_none()
            && now >= context.writes_from
            && (is_spared || is_awaited(now, jobs, tag))
    }

    /// Notes that a part ends. It gets a yes from now on only if it has committed while its host waited.
    pub(super) fn note_end(&mut self, id: RequestId, is_vouched: bool) {
        if !is_vouched {
            self.last_unvouched = self.last_unvouched.max(id);
        }
    }
}

pub(super) fn is_awaited(now: Instant, jobs: &Jobs, tag: Tag) -> bool {
    jobs.host_seen(tag).is_some_and(|seen| now.since(seen) <= UNCHECKED_WAIT_MAX)
}
