//! The members' requests for a group's watermarks, and the answers that wait for the disk.
//!
//! A group has one save of answers under way. Meanwhile a member's newer request replaces its older one,
//! so a disk that hangs costs no memory.

use super::lanes::Nodes;
use super::saves::Saves;
use super::{GroupRecord, RecordChange, SaveId};
use crate::types::ids::{GroupId, NodeId, ShardIndex};
use crate::types::time::Instant;
use crate::util::tables::SmallMap;
use crate::wire::message::{FurtherRaise, GroupMessage, Watermark, WatermarkRequest};

#[derive(Default)]
pub(super) struct Questions {
    askers: SmallMap<NodeId, Asker, 1>,
    /// The save that the answers wait for.
    due: SaveId,
}

/// A node that has asked on its present connection.
struct Asker {
    last: WatermarkRequest,
    /// Whether that request has yet to be carried out.
    waits: bool,
    answer: Option<Box<Watermark>>,
}

/// A group's record, and how much of it is on its way to the disk.
pub(super) struct Filing<'a> {
    pub(super) group: GroupId,
    pub(super) record: Option<&'a mut GroupRecord>,
    /// The shards in which the record differs from what the saves so far will leave.
    pub(super) unsaved: &'a mut SmallMap<ShardIndex, (), 8>,
    /// The last save of a configuration, which an answer may reveal.
    pub(super) config_save: SaveId,
}

impl Questions {
    pub(super) fn has(&self, node: NodeId) -> bool {
        self.askers.get(node).is_some()
    }

    pub(super) fn lose(&mut self, node: NodeId) {
        self.askers.remove(node);
    }

    pub(super) fn ask(&mut self, node: NodeId, last: WatermarkRequest) {
        let answer = self.askers.get_mut(node).and_then(|it| it.answer.take());
        self.askers.insert(node, Asker { last, waits: true, answer });
    }

    /// Returns false if the request that is to be repeated is unknown.
    pub(super) fn ask_further(&mut self, node: NodeId, further: FurtherRaise) -> bool {
        let asker = self.askers.get_mut(node).filter(|it| it.last.id == further.id);
        let Some(Asker { last: WatermarkRequest { raise: Some(raise), .. }, waits, .. }) = asker
        else {
            return false;
        };
        (raise.position, raise.at_risk, *waits) = (further.position, further.at_risk, true);
        true
    }

    /// Sends the answers that are durable, and carries out the requests that have waited for them.
    pub(super) fn answer(
        &mut self,
        now: Instant,
        mut filing: Filing,
        disk: &mut Saves,
        nodes: &mut Nodes,
    ) {
        while disk.is_durable(self.due) {
            let mut has_answers = false;
            for (node, asker) in self.askers.iter_mut() {
                if let Some(answer) = asker.answer.take() {
                    let message = GroupMessage::Watermark(answer);
                    nodes.send(node, filing.group, message);
                }
                if std::mem::take(&mut asker.waits) {
                    let (answer, change) = filing.carry_out(node, &asker.last);
                    let save = change.map(|it| disk.save_for_answers(now, filing.group, it));
                    self.due = save.unwrap_or(self.due).max(filing.config_save);
                    (asker.answer, has_answers) = (Some(Box::new(answer)), true);
                }
            }
            if !has_answers {
                return;
            }
        }
    }
}

impl Filing<'_> {
    /// Returns the answer, and what must be saved before it goes out.
    fn carry_out(
        &mut self,
        node: NodeId,
        request: &WatermarkRequest,
    ) -> (Watermark, Option<RecordChange>) {
        let Some(record) = self.record.as_deref_mut() else {
            return (Watermark::empty_for(request), None);
        };
        let before = record.terms_of(node);
        let answer = record.answer(node, request);
        let after = record.terms_of(node);
        let Some(shard) = record.shard_of(node) else { return (answer, None) };
        if before != after {
            self.unsaved.insert(shard, ());
        }
        let raise = request.raise.as_ref().filter(|_| answer.is_raised);
        let change = match raise {
            Some(raise) if self.unsaved.get(shard).is_none() => {
                Some(RecordChange::Raise(node, raise.position, raise.at_risk))
            }
            None if !after.supersedes(&before) => None,
            _ => {
                self.unsaved.remove(shard);
                Some(RecordChange::shard(record, shard))
            }
        };
        (answer, change)
    }
}
