//! The resyncs that a member feeds, and the freeze that ends them.

use std::collections::BTreeMap;
use std::time::Duration;

use super::lockstep;
use super::source::{Source, SourceQuery};
use crate::membership::{Announcement, Backlog};
use crate::node::durable_state::DurableReplica;
use crate::node::peers::PeerReplicas;
use crate::node::shared::Cx;
use crate::types::config::{Config, Seal};
use crate::types::extent::Extent;
use crate::types::ids::{NodeId, VolumeId};
use crate::types::status::{ResyncState, ResyncStatus};
use crate::types::store::Answer;
use crate::types::time::Instant;
use crate::wire::message::{Attempt, GroupMessage, MemberState, ResyncMessage};

/// How long the shard stands still for an admission. It doubles after a failure, twice at most,
/// so that a slow disk gets there in the end.
const FREEZE: Duration = Duration::from_millis(800);

#[derive(Default)]
pub(in crate::node) struct Sources {
    running: BTreeMap<NodeId, Source>,
    frozen_until: Option<Instant>,
    /// After a freeze that came to nothing, hosts get as long again before the next.
    resting_until: Option<Instant>,
    failures: u32,
    offers: Vec<(NodeId, Option<Seal>)>,
    backlog: Option<Backlog>,
}

impl Sources {
    pub(in crate::node) fn is_frozen(&self) -> bool {
        self.frozen_until.is_some()
    }

    /// The seal that a joiner has, with the shard frozen ever since.
    pub(in crate::node) fn seal_of(&self, joiner: NodeId) -> Option<Seal> {
        self.running.get(&joiner)?.seal()
    }

    /// The joiners that the witness may have admitted.
    pub(in crate::node) fn offers(&self) -> Vec<(NodeId, Option<Seal>)> {
        let near = self.running.iter().filter(|(_, source)| source.is_near());
        let offered = near.filter(|_| self.resting_until.is_none());
        offered.map(|(joiner, source)| (*joiner, source.seal())).collect()
    }

    pub(in crate::node) fn backlog(&self) -> Option<Backlog> {
        self.backlog
    }

    pub(in crate::node) fn stop(&mut self, cx: &mut Cx) {
        cx.shared.quiesce_limiter.leave(cx.group);
        std::mem::take(self).running.into_values().for_each(|source| source.stop(cx));
    }

    pub(in crate::node) fn lose(&mut self, cx: &mut Cx, joiner: NodeId) {
        if let Some(source) = self.running.remove(&joiner) {
            source.stop(cx);
        }
    }

    /// The layout has changed, and the maps of those that it no longer wants have gone.
    pub(in crate::node) fn drop_unwanted(&mut self, cx: &mut Cx) {
        let unwanted =
            self.running.keys().filter(|joiner| !cx.durable.dirty_logs.contains_key(joiner));
        for joiner in unwanted.copied().collect::<Vec<_>>() {
            self.lose(cx, joiner);
        }
    }

    /// A member has gone. If it restarts, its journal may give it back what it had lost.
    pub(in crate::node) fn doubt_losses(&mut self, cx: &mut Cx) {
        let scarred =
            self.running.iter().filter(|(_, it)| !it.dirty_log(cx).bad_sectors.is_empty());
        for joiner in scarred.map(|(joiner, _)| *joiner).collect::<Vec<_>>() {
            self.lose(cx, joiner);
        }
    }

    /// Sectors that the other members must be asked for before some joiner can be sealed.
    pub(in crate::node) fn next_doubt(&self, cx: &Cx) -> Option<(VolumeId, Vec<Extent>)> {
        self.running.values().find_map(|source| source.dirty_log(cx).bad_sectors.next_doubt())
    }

    /// Starts and stops attempts, and freezes or thaws the shard. `config` lacks the member that the
    /// view omits, and `readmits` names that member if it may be sealed without the witness.
    pub(in crate::node) fn plan(
        &mut self,
        cx: &mut Cx,
        config: &Config,
        peers: &PeerReplicas,
        announcement: Option<&Announcement>,
        readmits: Option<NodeId>,
    ) {
        if peers.iter().all(|peer| config.has(peer.placement.node)) {
            return self.stop(cx);
        }
        let sealing = announcement
            .iter()
            .flat_map(|announcement| &announcement.sealing)
            .copied()
            .chain(readmits);
        self.freeze_or_thaw(cx, &Vec::from_iter(sealing));
        let sharded =
            config.members.iter().any(|placement| placement.shard != cx.durable.placement.shard);

        for peer in peers.iter().filter(|peer| !config.has(peer.placement.node)) {
            let ours = config.source_of(peer.placement) == Some(cx.shared.id);
            let willing = ours && peer.member_state(config) == Some(MemberState::Out);
            let view_nonce = peer
                .peer_status
                .as_ref()
                .filter(|_| willing)
                .map(|peer_status| peer_status.view_nonce);
            let joiner = peer.placement.node;
            if self.running.get(&joiner).map(|source| source.view_nonce) != view_nonce {
                self.lose(cx, joiner);
                self.running.extend(view_nonce.map(|it| (joiner, Source::start(cx, joiner, it))));
            }
            if let Some(source) = self.running.get_mut(&joiner) {
                source.joiner_is_full = peer.full_since.is_some();
                let mut lockstep = source.lockstep.take().unwrap_or_default();
                lockstep.group_backlog =
                    announcement.and_then(|announcement| announcement.group_backlog);
                source.lockstep =
                    (sharded && !config.has_site(peer.placement.site)).then_some(lockstep);
                if let Some(seal) = source.seal().filter(|_| readmits == Some(joiner)) {
                    let message = Box::new(ResyncMessage::Readmit(seal));
                    cx.send(joiner, GroupMessage::Resync(source.attempt, message));
                }
            }
        }
    }

    fn freeze_or_thaw(&mut self, cx: &mut Cx, sealing: &[NodeId]) {
        self.resting_until.take_if(|until| cx.has_passed(*until));
        let wanted = self.offers().iter().any(|(joiner, _)| sealing.contains(joiner));
        let span = FREEZE * (1 << self.failures.min(2));
        if wanted && cx.shared.quiesce_limiter.enter(cx.group) {
            let until = *self.frozen_until.get_or_insert(cx.now + span);
            if !cx.has_passed(until) {
                return;
            }
            self.failures += 1;
        }
        if self.frozen_until.take().is_some() {
            cx.shared.quiesce_limiter.leave(cx.group);
            self.resting_until = Some(cx.now + span).filter(|until| !cx.has_passed(*until));
            for (_, source) in self.running.extract_if(.., |_, source| source.is_sealing()) {
                source.stop(cx);
            }
        }
    }

    /// Copies what it can, and says whether the witness has to hear of it.
    pub(in crate::node) fn advance(&mut self, cx: &mut Cx) -> bool {
        let frozen = self.is_frozen();
        if let Some(rank) = self.running.values_mut().filter_map(|it| it.advance(cx, frozen)).min()
        {
            cx.shared.resync.ask_turn(cx.group, rank);
        }
        let offers = self.offers();
        let backlog = self.running.values().filter_map(|source| source.backlog(cx)).min();
        let backlog = backlog.map(|backlog| lockstep::quantize(backlog, self.backlog));
        let news = (&offers, backlog) != (&self.offers, self.backlog);
        (self.offers, self.backlog) = (offers, backlog);
        news
    }

    /// Reads for as long as the node's window and cap allow.
    pub(in crate::node) fn take_turn(&mut self, cx: &mut Cx) {
        loop {
            let ranked = self.running.values_mut().filter_map(|it| Some((it.rank(cx)?, it)));
            let Some((rank, source)) = ranked.min_by_key(|(rank, _)| *rank) else { return };
            if !cx.shared.resync.may_read(cx.now, rank) {
                return cx.shared.resync.ask_turn(cx.group, rank);
            }
            source.take_turn(cx);
        }
    }

    /// Only data counts, so that a large trim does not hold writes up.
    pub(in crate::node) fn holds_writes_back(&self, cx: &mut Cx, uncommitted: u64) -> bool {
        self.running.values().any(|source| {
            let until = source
                .auto_converge
                .holds_writes_until(source.dirty_log(cx).data_bytes() + uncommitted);
            until.is_some_and(|until| !cx.has_passed(until))
        })
    }

    fn attempt(&mut self, joiner: NodeId, attempt: Attempt) -> Option<&mut Source> {
        self.running.get_mut(&joiner).filter(|source| source.attempt == attempt)
    }

    pub(in crate::node) fn handle_message(
        &mut self,
        cx: &mut Cx,
        joiner: NodeId,
        attempt: Attempt,
        message: ResyncMessage,
    ) {
        if let Some(source) = self.attempt(joiner, attempt) {
            source.handle_message(cx, message);
        }
    }

    pub(in crate::node) fn handle_answer(
        &mut self,
        cx: &mut Cx,
        joiner: NodeId,
        attempt: Attempt,
        query: SourceQuery,
        answer: Answer,
    ) {
        if let Some(source) = self.attempt(joiner, attempt) {
            source.handle_answer(cx, query, answer);
        }
    }

    pub(in crate::node) fn status(
        &self,
        now: Instant,
        durable: &DurableReplica,
    ) -> Vec<ResyncStatus> {
        let Some(config) = durable.acceptor.membership() else { return Vec::new() };
        let absent =
            durable.layout.placements.iter().filter(|placement| !config.has(placement.node));
        let fed = absent
            .filter(|placement| config.source_of(**placement) == Some(durable.placement.node));
        let status = |joiner| {
            let dirty_log = durable.dirty_logs.get(&joiner);
            ResyncStatus {
                joiner,
                state: self
                    .running
                    .get(&joiner)
                    .zip(dirty_log)
                    .map_or(ResyncState::Away, |(source, dirty_log)| source.state(now, dirty_log)),
                remaining_bytes: dirty_log.map_or(0, |dirty_log| dirty_log.remaining_bytes()),
                copied_bytes: dirty_log.map_or(0, |dirty_log| dirty_log.copied_bytes),
            }
        };
        fed.map(|placement| status(placement.node)).collect()
    }
}
