//! A member that acts as its group's proposer while no witness can be reached.
//!
//! It runs the same [`Case`] as a witness does, with the stricter quorums of `membership/quorum.rs`.
//! It can remove one failed member, confirm one that has restarted, and admit copies that have caught
//! up. It keeps nothing on disk, and exists only while some copy reports to it.

use super::host::Cx;
use crate::config::ProposerId;
use crate::ids::{NodeId, Peer};
use crate::membership::{Case, Circumstances, Report, Ruling};
use crate::message::Note;
use crate::phase_timer::PhaseTimer;
use crate::tables::FewMap;

#[derive(Default)]
pub(super) struct MemberProposer {
    case: Case,
    timer: PhaseTimer,
    /// The copies that report here, each with the last ruling that it was sent.
    copies: FewMap<NodeId, Option<Ruling>>,
}

impl MemberProposer {
    pub(super) fn hear(&mut self, node: NodeId, report: Report) {
        self.copies.get_or_insert_with(node, || None);
        self.case.hear(node, report);
    }

    /// The copy on `node` has disconnected, or now reports elsewhere.
    pub(super) fn lose(&mut self, node: NodeId) {
        self.copies.remove(node);
        self.case.lose(node);
    }

    /// The node is dropping its copy, so those that report here must choose another member.
    pub(super) fn decline(self, cx: &mut Cx) {
        self.copies.keys().for_each(|node| cx.send(node, Note::Decline));
    }

    pub(super) fn hears(&self, node: NodeId) -> bool {
        self.copies.get(node).is_some()
    }

    pub(super) fn is_unused(&self) -> bool {
        self.copies.keys().next().is_none()
    }

    /// Goes as far as the reports allow, and sends the rulings that have changed. The one for this
    /// node's own copy is returned instead.
    pub(super) fn advance(&mut self, cx: &mut Cx) -> Option<Ruling> {
        let (nonce, awake_since) = (cx.host.dice.narrow(), cx.host.sessions.awake_since());
        let nodes: Vec<_> = self.copies.keys().collect();
        let connected = &|node| nodes.contains(&node);
        self.case.deliberate(&Circumstances {
            proposer: ProposerId::Member(cx.host.id),
            nonce,
            wall: cx.host.wall_time(cx.now),
            connected,
            vouchers: &|_| None,
            patience: self.timer.patience(&self.case, cx.now, awake_since),
        });
        if let Some(alarm) = self.timer.follow(&self.case, cx.now, awake_since) {
            cx.wake_at(alarm);
        }

        let mut own = None;
        for (node, told) in self.copies.iter_mut() {
            let ruling = self.case.ruling(node, connected);
            let Some(ruling) = ruling.filter(|it| told.as_ref() != Some(it)) else { continue };
            *told = Some(ruling.clone());
            if node == cx.host.id {
                own = Some(ruling);
            } else {
                cx.host.sessions.send(Peer::Node(node), cx.group, Note::Ruling(Box::new(ruling)));
            }
        }
        own
    }
}
