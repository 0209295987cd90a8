//! Having another process save a survivor's position before anything depends on it.
//!
//! While a shard's members lie in one site, their disks can go back together, and nothing on those
//! disks would show it. So an entry commits only once a **recorder** has durably saved its position
//! as the shard's watermark. Acknowledgements, reads and resyncs see only committed entries, so a log
//! that reaches the watermark lacks nothing that anybody has seen.
//!
//! Any one recorder will do, so a member that has restarted must hear them all. Every listed witness
//! is a recorder. So is the shard's stale copy at the other site, which lets a survivor outlive the
//! witness. But a survivor cannot always wait for that copy, whose site may be gone. It therefore uses
//! only the copies that a witness has saved as its recorders, and has them taken off that list when it
//! loses them.
//!
//! A member tells a recorder each new position at once, however many are unanswered, so a write waits for
//! one trip. Only a request that changes anything else waits for the earlier answers.
//!
//! Two members that told two stale copies of every write would do more work than a group that is in sync, just
//! when its resync needs the time. So while a witness answers, one stale copy is told at once, by a member that has
//! a request waiting. The others are **spare**, and hear twice a second. See `journal/a-heal-on-a-full-machine.md`.
//!
//! A recorder also saves each member's [claim](crate::types::claim), so that two runs of one node cannot
//! serve through different recorders.
//!
//! `journal/bugs/L12-survivor-loses-newest-writes.md` shows why the list is needed.

use std::time::Duration;

use super::Replica;
use crate::dirty::at_risk::Forecast;
use crate::log::Log;
use crate::membership::Fitness;
use crate::mutants::{self, Mutant};
use crate::node::Step;
use crate::node::durable_state::DurableReplica;
use crate::node::shared::{Cx, Shared};
use crate::node::view::OpenView;
use crate::types::claim::Claim;
use crate::types::config::Config;
use crate::types::ids::{NodeId, Peer, WitnessId};
use crate::types::position::{Index, Position};
use crate::types::status::Exposure;
use crate::types::time::Instant;
use crate::util::tables::{SmallMap, SmallVec};
use crate::wire::message::{
    FurtherRaise, GroupMessage, MemberState, Raise, Watermark, WatermarkRequest,
};

/// The least time between two positions that a spare recorder is told.
const SPARE_PERIOD: Duration = Duration::from_millis(500);

/// What a member has asked of the recorders and heard from them, under one configuration.
#[derive(Default)]
pub(super) struct Recorders {
    all: SmallMap<Peer, Recorder, 1>,
    /// The last entry that is durable at every member, once a view has shown it.
    target: Option<Position>,
    /// Entries may commit up to this index.
    saved: Index,
    /// The highest watermark in any answer.
    highest: Option<Index>,
    /// In a shard that has both sites, the witness that the copy had promised when it asked.
    promised: Option<WitnessId>,
    forecast: Forecast,
}

#[derive(Default)]
struct Recorder {
    /// The last request on the present connection. Any others that are unanswered have its id.
    last_request: Option<WatermarkRequest>,
    asked_at: Instant,
    /// Whether that request is unanswered.
    is_awaited: bool,
    /// Whether it has answered on the present connection.
    is_in_touch: bool,
    last_answer: Option<Watermark>,
    /// The stale copies that this witness is sure to list as our recorders.
    allows: SmallVec<NodeId>,
}

impl Recorders {
    pub(super) fn lose(&mut self, peer: Peer) {
        if let Some(recorder) = self.all.get_mut(peer) {
            (recorder.last_request, recorder.is_awaited) = (None, false);
            recorder.is_in_touch = false;
        }
    }

    pub(super) fn note_durable_everywhere(&mut self, position: Option<Position>) {
        self.target = position.or(self.target);
    }

    /// How far entries may commit. A sibling stands in for a recorder only for as long as the leases last,
    /// since a promotion does not reach it.
    pub(super) fn commit_limit(&self, cx: &Cx, holds_leases: bool) -> Index {
        let has_sibling = |config: &Config| {
            let mut members = config.members_of(cx.durable.placement.shard);
            members.any(|it| !it.node.shares_disk_with(cx.shared.id))
        };
        let is_waived = cx.shared.records_at_siblings
            && holds_leases
            && cx.membership().is_some_and(has_sibling);
        match is_exposed(cx.durable) && !is_waived && !mutants::active(Mutant::CommitUnrecorded) {
            true => self.saved,
            false => Index(u64::MAX),
        }
    }

    pub(super) fn highest(&self) -> Option<Index> {
        self.highest
    }

    /// Whether `log` has every entry that a recorder has saved the position of.
    pub(super) fn are_met_by(&self, log: &Log) -> bool {
        let mut positions = self.answers().filter_map(|answer| answer.position);
        self.highest <= Some(log.end().index) && positions.all(|it| log.contains(it))
    }

    /// Whether `peer` would save our position now, and has told us on this connection what it has.
    pub(super) fn can_use(&self, peer: Peer) -> bool {
        self.all.get(peer).is_some_and(|it| it.is_in_touch) && self.is_allowed(peer)
    }

    /// Whether every witness within reach has saved all that is committed, and its count.
    pub(super) fn have_informed_witnesses(&self, cx: &Cx) -> bool {
        let committed = Some(cx.durable.log.committed().index);
        let has_saved = |it: &Watermark| it.is_raised && it.asked >= committed;
        let is_informed = |it: &Recorder| it.is_in_touch && it.last_answer.iter().any(has_saved);
        let mut witnesses = cx.shared.witnesses.iter().copied().map(Peer::Witness);
        witnesses
            .all(|it| self.all.get(it).is_some_and(is_informed) || !cx.shared.connections.is_up(it))
    }

    /// Those of the recorders within reach on which no request need wait.
    fn spare(&self, reachable: &[Peer], has_waiters: bool) -> SmallVec<Peer> {
        let usable = reachable.iter().copied().filter(|it| self.can_use(*it));
        let has_witness = usable.clone().any(|it| matches!(it, Peer::Witness(_)));
        let copies = usable.filter(|it| has_witness && matches!(it, Peer::Node(_)));
        copies.skip(usize::from(has_waiters)).collect()
    }

    /// Whether a spare recorder that has been told a position must wait for the next.
    fn was_told_lately(&self, cx: &mut Cx, peer: Peer) -> bool {
        let Some(recorder) = self.all.get(peer) else { return false };
        let told = recorder.last_request.as_ref().and_then(|it| it.raise.as_ref());
        told.is_some_and(|it| Some(it.position) != self.target)
            && !cx.has_passed(recorder.asked_at + SPARE_PERIOD)
    }

    fn is_allowed(&self, peer: Peer) -> bool {
        let Peer::Node(node) = peer else { return true };
        self.all.values().any(|it| it.allows.contains(&node))
            || mutants::active(Mutant::UseUnlistedRecorder)
    }

    fn has_heard(&self, peer: Peer) -> bool {
        self.all.get(peer).is_some_and(|it| it.last_answer.is_some())
    }

    fn answers(&self) -> impl Iterator<Item = &Watermark> {
        self.all.values().filter_map(|it| it.last_answer.as_ref())
    }

    /// Asks `peer` for its watermark on a new connection, and after that to save `raise` if it is news.
    fn ask(&mut self, cx: &mut Cx, peer: Peer, claim: Option<Claim>, raise: Option<Raise>) {
        let Some(config) = cx.membership().map(|config| config.id) else { return };
        let recorder = self.all.get_or_insert_with(peer, Recorder::default);
        let raise = raise.filter(|_| recorder.is_in_touch);
        let last = recorder.last_request.as_ref();
        let repeated = last.filter(|it| (it.config, it.claim) == (config, claim));
        let repeated = repeated.zip(raise.as_ref()).and_then(|(last, new)| {
            let old = last.raise.as_ref()?;
            (old.recorders == new.recorders && old.layout_revision == new.layout_revision)
                .then_some((last.id, old.position, new.position))
        });
        let series = match repeated {
            Some((_, old, new)) if old == new => return,
            Some((id, old, new)) if old.index < new.index => Some(id),
            // An answer to an earlier request would otherwise allow a copy that this one takes off the list.
            _ if recorder.is_awaited => return,
            _ if recorder.is_in_touch && raise.is_none() => return,
            _ => None,
        };
        let raise = raise.map(|raise| {
            recorder.allows.retain(|node| raise.recorders.contains(node));
            let DurableReplica { at_risk, log, .. } = &cx.durable;
            Raise { at_risk: self.forecast.at(at_risk, log, raise.position.index), ..raise }
        });
        let id = series.unwrap_or_else(|| cx.shared.rng.next_u32());
        let request = WatermarkRequest { id, config, claim, raise };
        let message = match (&request.raise, series, peer) {
            (&Some(Raise { position, at_risk, .. }), Some(id), Peer::Witness(_)) => {
                GroupMessage::RaiseFurther(FurtherRaise { id, position, at_risk })
            }
            _ => GroupMessage::AskWatermark(cx.durable.layout.key, Box::new(request.clone())),
        };
        (recorder.last_request, recorder.is_awaited) = (Some(request), true);
        recorder.asked_at = cx.now;
        cx.shared.connections.send(peer, cx.group, message);
    }
}

fn is_exposed(durable: &DurableReplica) -> bool {
    let config = durable.acceptor.membership();
    config.is_some_and(|config| config.exposure_of(durable.placement.shard).is_some())
}

impl Replica {
    /// The recorders that may know better than this copy's disk, and that it has not heard since it
    /// started. In a shard that seems to have both sites, those are the witnesses that the copy has
    /// promised since it was last trusted, which may have let the other members go on alone.
    pub(super) fn unheard_recorders(
        &self,
        durable: &DurableReplica,
        shared: &Shared,
    ) -> SmallVec<Peer> {
        let was_promised = |witness: &WitnessId| {
            durable.acceptor.promised.is_some_and(|term| term.witness == *witness)
                || durable.former_witnesses.contains(witness)
        };
        let is_needed = |witness: &&WitnessId| match is_exposed(durable) {
            true => shared.witnesses.len() == 1 || !mutants::active(Mutant::HearOneWitness),
            false => shared.witnesses.len() > 1 && was_promised(witness),
        };
        let witnesses = shared.witnesses.iter().filter(is_needed).map(|id| Peer::Witness(*id));
        // A copy that has lost its placement will never answer. An old disk's layout also lacks a copy
        // that was placed later, and the manager will tell of that one.
        let listed = self.recorders.answers().flat_map(|answer| {
            let is_ours_older = durable.layout.revision < answer.layout_revision;
            answer
                .recorders
                .iter()
                .filter(move |it| is_ours_older || self.peers.get(**it).is_some())
        });
        let copies = listed.map(|node| Peer::Node(*node)).filter(|_| is_exposed(durable));
        witnesses.chain(copies).filter(|peer| !self.recorders.has_heard(*peer)).collect()
    }

    /// An answer counts only while its connection lasts, since that witness may decide at any time.
    pub(super) fn unheard_former_witnesses(&self, cx: &Cx) -> SmallVec<WitnessId> {
        let is_unheard = |it: &WitnessId| {
            cx.shared.witnesses.contains(it) && !self.recorders.can_use(Peer::Witness(*it))
        };
        cx.durable.former_witnesses.iter().copied().filter(is_unheard).collect()
    }

    /// The same holds for these answers: the witness may since have promoted another copy, or have let a
    /// peer's clone go on alone.
    pub(super) fn clearing_witnesses(&self) -> SmallVec<WitnessId> {
        let is_in_touch = |it: &WitnessId| self.recorders.can_use(Peer::Witness(*it));
        self.cleared_by.iter().copied().filter(is_in_touch).collect()
    }

    /// Called at each health check. A term that may have a rival runs one once it has its promises, so
    /// the answers that it relies on are newer than those.
    pub(super) fn ask_former_witnesses_again(&mut self, cx: &Cx) {
        cx.durable.former_witnesses.iter().for_each(|it| self.recorders.lose(Peer::Witness(*it)));
    }

    /// Discards what a new promise has made too old to rely on, if there is more than one witness.
    pub(super) fn follow_promise(&mut self, cx: &Cx) {
        if cx.shared.witnesses.len() == 1 {
            return;
        }
        if self.trust != Fitness::Trusted && !mutants::active(Mutant::KeepOldConfirmation) {
            self.proposer_client.require_recent_confirmation();
        }
        let promised = cx.durable.acceptor.promised.map(|term| term.witness);
        if self.recorders.promised != promised && !is_exposed(cx.durable) {
            self.recorders = Recorders { promised, ..Recorders::default() };
        }
    }

    pub(super) fn forget_former_witnesses(&self, cx: &mut Cx) {
        let is_settled = (self.trust == Fitness::Trusted && self.proposer_client.has_witness())
            || cx.membership().is_none();
        if is_settled && !cx.durable.former_witnesses.is_empty() {
            cx.record(Step::ForgetFormerWitnesses);
        }
    }

    /// Begins a claim with each period in which the shard's members lie in one site.
    fn update_claim(&mut self, cx: &Cx) {
        let exposure = cx.membership().and_then(|config| {
            Some((config.id.timeline, config.exposure_of(cx.durable.placement.shard)?.began))
        });
        if self.claim.map(|it| it.exposure) != exposure {
            let (number, incarnation) =
                (u64::from(self.trust != Fitness::Trusted), cx.shared.incarnation);
            self.claim = exposure.map(|exposure| Claim { exposure, number, incarnation });
        }
    }

    /// Another run of this node may have served since this one did. This run is now as if it had just
    /// started, and must hear every recorder under a number above `rival`.
    pub(super) fn supersede(&mut self, cx: &mut Cx, rival: u64) {
        if let Some(claim) = &mut self.claim {
            claim.raise_above(rival);
        }
        self.cleared_by.clear();
        self.recorders = Recorders { highest: self.recorders.highest, ..Recorders::default() };
        if self.is_promoted(cx) {
            self.promotion = None;
        }
        if self.trust == Fitness::Trusted {
            self.trust = Fitness::Unvouched;
            self.leave_view(cx);
        }
        self.request_reconcile();
    }

    /// Sends each recorder that is within reach what it should be asked next.
    pub(super) fn ask_recorders(&mut self, cx: &mut Cx) {
        self.update_claim(cx);
        let is_trusted = self.trust == Fitness::Trusted;
        let is_needed = is_exposed(cx.durable) || (!is_trusted && cx.shared.witnesses.len() > 1);
        for witness in cx.durable.former_witnesses.clone().into_iter().map(Peer::Witness) {
            if !is_needed && cx.shared.connections.is_up(witness) {
                self.recorders.ask(cx, witness, None, None);
            }
        }
        let Some(config) = cx.membership().filter(|_| is_needed) else { return };
        // A copy that has sent its status is connected, and knows the group.
        let outsiders = self.peers.iter().filter(|peer| {
            peer.placement.site != cx.durable.placement.site
                && peer.peer_status.is_some()
                && (!is_trusted || peer.member_state(config) == Some(MemberState::Out))
                && !config.has(peer.placement.node)
        });
        let copies: SmallVec<_> = outsiders.map(|peer| peer.placement.node).collect();
        let target = self.recorders.target.filter(|_| is_trusted);
        let witnesses = cx.shared.witnesses.iter().map(|id| Peer::Witness(*id));
        let reachable: SmallVec<_, 4> = witnesses
            .filter(|witness| cx.shared.connections.is_up(*witness))
            .chain(copies.iter().copied().map(Peer::Node))
            .collect();
        let has_waiters = |view: &OpenView| view.has_waiters() || view.awaits_own_entry(cx);
        let spare = self.recorders.spare(&reachable, self.view.as_ref().is_some_and(has_waiters));
        for peer in reachable {
            if spare.contains(&peer) && self.recorders.was_told_lately(cx, peer) {
                continue;
            }
            let target = target.filter(|_| self.recorders.is_allowed(peer));
            let layout_revision = cx.durable.layout.revision;
            let raise = target.map(|position| Raise {
                position,
                recorders: copies.clone(),
                layout_revision,
                at_risk: Exposure::default(),
            });
            self.recorders.ask(cx, peer, self.claim, raise);
        }
    }

    pub(super) fn handle_watermark(&mut self, cx: &mut Cx, from: Peer, mut answer: Watermark) {
        if answer.is_of_replacement() && matches!(from, Peer::Witness(_)) {
            // A peer may have turned to the other run too, and the end of our connection be on its way.
            self.peers.forget_statuses();
            self.leave_view(cx);
            return self.supersede(cx, 0);
        }
        let Some(recorder) = self.recorders.all.get_mut(from) else { return };
        let request = recorder.last_request.as_ref().filter(|it| it.id == answer.id);
        let Some(request) = request.filter(|_| recorder.is_awaited) else { return };
        let last_asked = request.raise.as_ref().map(|it| it.position.index);
        if answer.asked.is_none() && last_asked.is_some() {
            // The witness has forgotten the request that was repeated.
            self.needs_reconcile = true;
            return self.recorders.lose(from);
        }
        recorder.is_awaited = answer.asked < last_asked;
        if let Some(config) = answer.newer.take() {
            return self.learn(cx, &config);
        }
        if let Some(rival) = answer.rival.filter(|_| request.claim.is_some()) {
            return self.supersede(cx, rival);
        }
        self.needs_reconcile |= !std::mem::replace(&mut recorder.is_in_touch, true);
        if let Peer::Witness(witness) = from
            && answer.knows_group
            && self.trust != Fitness::Trusted
            && !self.cleared_by.contains(&witness)
        {
            self.cleared_by.push(witness);
            self.needs_reconcile = true;
        }
        if let Some(raise) = request.raise.as_ref().filter(|_| answer.is_raised) {
            let saved = answer.asked.min(last_asked).unwrap_or_default();
            self.recorders.saved = self.recorders.saved.max(saved);
            if matches!(from, Peer::Witness(_)) && recorder.allows != raise.recorders {
                (recorder.allows, self.needs_reconcile) = (raise.recorders.clone(), true);
            }
        }
        self.recorders.highest = self.recorders.highest.max(answer.index);
        recorder.last_answer = Some(answer);
        self.needs_reconcile |= !self.recorders.are_met_by(&cx.durable.log);
    }
}
