//! Deciding a [rollback](crate::log::rollback) among the sequencers of a group's shards.
//!
//! They prepare it in place of taking a [snapshot](super::snapshot). Each that has committed that polls
//! the others until all have voted. A vote is only ever what a log has committed, so any member's
//! holds for its shard, however late it comes, and a new sequencer simply asks again.

use std::collections::BTreeSet;
use std::time::Duration;

use super::OpenView;
use super::snapshot::send;
use crate::log::Entry;
use crate::log::rollback::{Rollback, RollbackStep};
use crate::mutants::{self, Mutant};
use crate::node::shared::Cx;
use crate::types::config::Config;
use crate::types::ids::{NodeId, ShardIndex};
use crate::types::snapshot::{RollbackOrder, SnapshotMark};
use crate::types::time::{Instant, TICK};
use crate::wire::message::SnapshotMessage;

const PAUSE_MAX: Duration = Duration::from_millis(250);

/// The votes that a sequencer has yet to get.
pub(super) struct Poll {
    mark: SnapshotMark,
    awaited: BTreeSet<ShardIndex>,
    began: Instant,
    ask_at: Instant,
}

/// A rollback would spoil a site's ordered image as any write does. One that has been prepared waits too,
/// since the copy that completes the image may have left before that.
fn holds_writes(cx: &Cx) -> bool {
    cx.membership().is_some_and(Config::holds_writes)
        && !mutants::active(Mutant::RollBackWithComplements)
}

pub(super) fn may_prepare(cx: &Cx, order: &RollbackOrder) -> bool {
    let log = &cx.durable.log;
    let has_target = log.snapshots().marks().any(|mark| mark == order.to);
    cx.membership().is_some_and(|config| config.id == order.config)
        && !holds_writes(cx)
        && log.rollbacks().is_news(order.revision)
        && (has_target || !order.holders.contains(&cx.durable.placement.shard))
}

pub(super) fn preparation(cx: &Cx, order: &RollbackOrder, keeps: SnapshotMark) -> Entry {
    let contents = cx.durable.log.snapshots().contents();
    let volumes = contents.filter(|(mark, ..)| *mark == order.to).map(|it| it.1);
    let volumes = volumes.filter(|volume| !order.spared.contains(volume)).collect();
    let RollbackOrder { to, revision, shards, .. } = order.clone();
    Entry::Rollback(RollbackStep::Prepare(Box::new(Rollback {
        keeps,
        to,
        shards,
        revision,
        volumes,
    })))
}

impl OpenView {
    /// As the sequencer of a shard that has prepared a rollback, asks those that have not voted.
    pub(in crate::node) fn poll_shards(&mut self, cx: &mut Cx) {
        let Some(prepared) = cx.durable.log.rollbacks().prepared() else { return };
        if self.sequencer != cx.shared.id || cx.durable.log.has_rollback_in_tail() {
            return;
        }
        let mark = prepared.keeps;
        self.poll.take_if(|it| it.mark != mark);
        let poll = self.poll.get_or_insert_with(|| {
            let mut awaited = prepared.shards.clone();
            awaited.remove(&cx.durable.placement.shard);
            Box::new(Poll { mark, awaited, began: cx.now, ask_at: cx.now })
        });
        if poll.awaited.is_empty() || mutants::active(Mutant::RollBackAlone) {
            if !holds_writes(cx) {
                self.end_rollback(cx, RollbackStep::Commit(mark));
            }
        } else if cx.has_passed(poll.ask_at) {
            let asked = poll.awaited.iter().filter_map(|shard| cx.membership()?.sequencer(*shard));
            let asked = Vec::from_iter(asked);
            send(cx, &asked, mark, SnapshotMessage::Poll);
            poll.ask_at = cx.now + (cx.now.since(poll.began) / 4).clamp(TICK, PAUSE_MAX);
            cx.wake_at(poll.ask_at);
        }
    }

    /// The sender has prepared, so this shard has been held for that try. Unless it still is, it has
    /// prepared too or never will.
    pub(super) fn handle_poll(&mut self, cx: &mut Cx, from: NodeId, mark: SnapshotMark) {
        if let Some(vote) = cx.durable.log.rollbacks().vote_on(mark) {
            send(cx, &[from], mark, SnapshotMessage::Vote(vote));
            self.handle_vote(cx, from, mark, true);
        } else if !self.has_hold() {
            self.end_rollback(cx, RollbackStep::Abort(mark));
        }
    }

    pub(super) fn handle_vote(
        &mut self,
        cx: &mut Cx,
        from: NodeId,
        mark: SnapshotMark,
        is_yes: bool,
    ) {
        let Some(poll) = self.poll.as_mut().filter(|it| it.mark == mark) else { return };
        let mut members = cx.membership().into_iter().flat_map(|config| &config.members);
        match members.find(|it| it.node == from) {
            Some(voter) if is_yes => _ = poll.awaited.remove(&voter.shard),
            Some(_) => self.end_rollback(cx, RollbackStep::Abort(mark)),
            None => {}
        }
    }

    fn end_rollback(&mut self, cx: &mut Cx, step: RollbackStep) {
        if self.sequencer == cx.shared.id && !cx.durable.log.has_rollback_in_tail() {
            let is_commit = matches!(step, RollbackStep::Commit(_));
            self.append(cx, Entry::Rollback(step));
            if is_commit {
                self.pauses.end();
                self.resume(cx);
                cx.wake_at(cx.now);
            }
            // The deletion of either snapshot may have had to wait.
            (self.poll, self.follows_layout) = (None, false);
        }
    }
}
