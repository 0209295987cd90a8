//! A stale copy's part as a [recorder](super::watermark) for the members of its shard.

use crate::node::Step;
use crate::node::shared::Cx;
use crate::types::ids::{Lsn, NodeId};
use crate::util::tables::SmallMap;
use crate::wire::message::{GroupMessage, Watermark, WatermarkRequest};

/// The members that wait for an answer.
#[derive(Default)]
pub(super) struct Recording(SmallMap<NodeId, Box<Asker>, 1>);

struct Asker {
    /// The answer goes out once this journal record is durable.
    due: Lsn,
    answer: Watermark,
    /// The newest request that has arrived since. It replaces any older one.
    next: Option<WatermarkRequest>,
}

impl Recording {
    pub(super) fn hear(&mut self, cx: &mut Cx, from: NodeId, request: WatermarkRequest) {
        match self.0.get_mut(from) {
            Some(asker) => asker.next = Some(request),
            None => {
                let (due, answer) = record(cx, from, &request);
                self.0.insert(from, Box::new(Asker { due, answer, next: None }));
            }
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.0.keys().next().is_none()
    }

    pub(super) fn send_answers(&mut self, cx: &mut Cx) {
        while let Some((node, Asker { answer, next, .. })) = self.take_durable(cx) {
            cx.send(node, GroupMessage::Watermark(Box::new(answer)));
            next.into_iter().for_each(|request| self.hear(cx, node, request));
        }
    }

    fn take_durable(&mut self, cx: &Cx) -> Option<(NodeId, Asker)> {
        let (node, _) = self.0.iter().find(|(_, it)| cx.is_synced(it.due))?;
        Some((node, *self.0.take(node)?))
    }
}

/// Saves a member's position if asked to. Returns the answer, and the journal record that it waits for.
fn record(cx: &mut Cx, from: NodeId, request: &WatermarkRequest) -> (Lsn, Watermark) {
    let (config, claim, empty) = (request.config, request.claim, Watermark::empty_for(request));
    if let rival @ Some(_) = claim.and_then(|it| cx.durable.claims.rival_of(from, it)) {
        return (Lsn(0), Watermark { rival, ..empty });
    }
    // A connection's first request has nothing to raise. Its claim may be known but not yet durable.
    let claim = claim.filter(|_| request.raise.is_none());
    let claimed = claim.map_or(Lsn(0), |it| cx.record_and_wait(Step::Claim(from, it)));
    let known = cx.durable.acceptor.active_config.as_ref();
    let is_from_member = known.is_some_and(|it| it.id == config && it.has(from));
    let raise = request.raise.as_ref().filter(|_| is_from_member && cx.membership().is_none());
    let lsn = raise.map_or(claimed, |raise| {
        cx.record(Step::RecordedCount(config, raise.at_risk));
        cx.record_and_wait(Step::Watermark(config.timeline, raise.position))
    });
    let position = cx.durable.watermark.filter(|(timeline, _)| *timeline == config.timeline);
    let position = position.map(|(_, position)| position);
    let index = position.map(|position| position.index);
    (lsn, Watermark { is_raised: raise.is_some(), index, position, ..empty })
}
