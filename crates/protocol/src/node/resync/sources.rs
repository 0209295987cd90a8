//! The resyncs for which a replica is the source, and the freeze of the shard that completes them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::auto_converge::PROGRESS_TIMEOUT;
use super::lockstep;
use super::source::{Source, SourceQuery};
use super::turn_client::{Giver, TurnClient, WriteRate};
use crate::membership::{Announcement, Backlog};
use crate::node::durable_state::DurableReplica;
use crate::node::peers::PeerReplicas;
use crate::node::shared::Cx;
use crate::types::config::{Config, Seal};
use crate::types::extent::Extent;
use crate::types::ids::{NodeId, VolumeId, WitnessId};
use crate::types::layout::Placement;
use crate::types::resync::{Attempt, Importance, Turn};
use crate::types::status::{ResyncState, ResyncStatus};
use crate::types::store::Answer;
use crate::types::time::Instant;
use crate::types::version::Version;
use crate::util::tables::SmallVec;
use crate::wire::message::{GroupMessage, MemberState, ResyncMessage, ViewMessage};

/// The longest that a shard stays frozen for an admission. The time doubles after a timeout, at
/// most twice, so that a slow disk eventually succeeds.
const FREEZE: Duration = Duration::from_millis(800);

/// A replica's running resyncs, by joiner.
#[derive(Default)]
pub(in crate::node) struct Sources {
    running: BTreeMap<NodeId, Source>,
    frozen_until: Option<Instant>,
    /// After a freeze that did not lead to admission, no new one starts before this time. Hosts get
    /// as long to write as a freeze may last.
    cooldown_until: Option<Instant>,
    failures: u32,
    /// The offers and the backlog as last reported to the witness.
    offers: Vec<(NodeId, Option<Seal>)>,
    backlog: Option<Backlog>,
    /// The time of the chunk for which the other members were last given an allowance.
    allowed_for: Option<Instant>,
    turns: TurnClient,
    write_rate: WriteRate,
}

impl Sources {
    pub(in crate::node) fn is_frozen(&self) -> bool {
        self.frozen_until.is_some()
    }

    /// The seal that the joiner has stored, if the shard has been frozen ever since.
    pub(in crate::node) fn seal_of(&self, joiner: NodeId) -> Option<Seal> {
        self.running.get(&joiner)?.seal()
    }

    /// The joiners that are ready for the witness to admit, each with its seal if it has one yet.
    pub(in crate::node) fn offers(&self) -> Vec<(NodeId, Option<Seal>)> {
        let converged = self.running.iter().filter(|(_, source)| source.is_converged());
        let offered = converged.filter(|_| self.cooldown_until.is_none());
        offered.map(|(joiner, source)| (*joiner, source.seal())).collect()
    }

    pub(in crate::node) fn backlog(&self) -> Option<Backlog> {
        self.backlog
    }

    /// Ends every attempt. The backoff stays, because a freeze that times out can itself make the
    /// witness reissue the configuration.
    pub(in crate::node) fn stop(&mut self, cx: &mut Cx) {
        cx.shared.resync.quiesce_limiter.release(cx.group);
        self.turns.send(cx, Vec::new());
        let stopped = std::mem::take(self);
        self.write_rate = stopped.write_rate;
        (self.cooldown_until, self.failures) = (stopped.cooldown_until, stopped.failures);
        stopped.running.into_values().for_each(|source| source.stop(cx));
    }

    /// Forgets the freezes that have failed. It is called when the members change, or no copy is out.
    pub(in crate::node) fn reset_backoff(&mut self) {
        (self.cooldown_until, self.failures) = (None, 0);
    }

    pub(in crate::node) fn lose(&mut self, cx: &mut Cx, joiner: NodeId) {
        if let Some(source) = self.running.remove(&joiner) {
            source.stop(cx);
        }
    }

    /// Stops the resyncs of joiners that a change of layout has left without a placement.
    pub(in crate::node) fn drop_unwanted(&mut self, cx: &mut Cx) {
        let unwanted = self.running.keys().filter(|joiner| {
            !cx.durable.dirty_logs.contains_key(joiner) || !cx.durable.layout.wants(**joiner)
        });
        for joiner in unwanted.copied().collect::<Vec<_>>() {
            self.lose(cx, joiner);
        }
    }

    /// Ends the attempts that have sent bad sectors, so that new attempts ask for those again. It
    /// is called when a member disconnects, since that member may recover the sectors from its
    /// journal if it restarts.
    pub(in crate::node) fn recheck_bad_sectors(&mut self, cx: &mut Cx) {
        let affected =
            self.running.iter().filter(|(_, it)| !it.dirty_log(cx).bad_sectors.is_empty());
        for joiner in affected.map(|(joiner, _)| *joiner).collect::<Vec<_>>() {
            self.lose(cx, joiner);
        }
    }

    /// Bad sectors that the other members must be asked for before a joiner can be sealed.
    pub(in crate::node) fn next_unconfirmed(&self, cx: &Cx) -> Option<(VolumeId, Vec<Extent>)> {
        self.running.values().find_map(|source| source.dirty_log(cx).bad_sectors.next_unconfirmed())
    }

    /// Starts and stops attempts, and freezes or thaws the shard. If the view omits a member,
    /// `config` excludes that member, and `readmits` names it if it may be sealed without the
    /// witness.
    pub(in crate::node) fn plan(
        &mut self,
        cx: &mut Cx,
        config: &Config,
        peers: &PeerReplicas,
        announcement: Option<&Announcement>,
        readmits: Option<NodeId>,
    ) {
        if peers.iter().all(|peer| config.has(peer.placement.node)) {
            self.reset_backoff();
            return self.stop(cx);
        }
        let sealing = announcement
            .iter()
            .flat_map(|announcement| &announcement.sealing)
            .copied()
            .chain(readmits);
        self.freeze_or_thaw(cx, &Vec::from_iter(sealing));
        let shards = BTreeSet::from_iter(config.members.iter().map(|it| it.shard)).len() as u16;
        let omits = cx.membership().is_some_and(|it| it.members.len() > config.members.len());
        let giver = match announcement {
            _ if omits || cx.shared.in_force < Version::TAGGED => Giver::Nobody,
            Some(announcement) => Giver::Witness(announcement.term.witness),
            None => Giver::Unheard,
        };
        self.turns.turn_to(cx, giver);

        for peer in peers.iter().filter(|peer| !config.has(peer.placement.node)) {
            let ours = config.source_of(peer.placement) == Some(cx.shared.id);
            let is_wanted = ours && peer.member_state(config) == Some(MemberState::Out);
            let view_nonce = peer
                .peer_status
                .as_ref()
                .filter(|_| is_wanted)
                .map(|peer_status| peer_status.view_nonce);
            let joiner = peer.placement.node;
            if self.running.get(&joiner).map(|source| source.view_nonce) != view_nonce {
                self.lose(cx, joiner);
                self.running.extend(view_nonce.map(|it| (joiner, Source::start(cx, joiner, it))));
            }
            if let Some(source) = self.running.get_mut(&joiner) {
                source.importance = Importance::of(cx.durable);
                source.joiner_is_full = peer.full_since.is_some();
                source.joiner_is_held_out = peer.is_held_out(cx.shared);
                let mut lockstep = source.lockstep.take().unwrap_or_default();
                lockstep.shards = shards;
                lockstep.group_backlog =
                    announcement.and_then(|announcement| announcement.group_backlog);
                let joins_too =
                    |it: Placement| it.node.shares_disk_with(joiner) && !config.has(it.node);
                let needs_every_shard = !config.has_site(peer.placement.site)
                    || config.is_covered_by(&cx.durable.layout.placements, joins_too);
                source.lockstep = (shards > 1 && needs_every_shard).then_some(lockstep);
                if let Some(seal) = source.seal().filter(|_| readmits == Some(joiner)) {
                    let message = Box::new(ResyncMessage::Readmit(seal));
                    cx.send(joiner, GroupMessage::Resync(source.attempt, message));
                }
            }
        }
    }

    /// Keeps the shard frozen while a converged joiner is in `sealing`, up to a time limit. Thawing
    /// ends every attempt that has sent a seal, since later writes would make the seal stale.
    fn freeze_or_thaw(&mut self, cx: &mut Cx, sealing: &[NodeId]) {
        self.cooldown_until.take_if(|until| cx.has_passed(*until));
        let wanted = self.offers().iter().any(|(joiner, _)| sealing.contains(joiner));
        let span = FREEZE * (1 << self.failures.min(2));
        if wanted && cx.shared.resync.quiesce_limiter.try_acquire(cx.group) {
            let until = *self.frozen_until.get_or_insert(cx.now + span);
            if !cx.has_passed(until) {
                return;
            }
            self.failures += 1;
        }
        if self.frozen_until.take().is_some() {
            cx.shared.resync.quiesce_limiter.release(cx.group);
            self.cooldown_until = Some(cx.now + span).filter(|until| !cx.has_passed(*until));
            for (_, source) in self.running.extract_if(.., |_, source| source.is_sealing()) {
                source.stop(cx);
            }
        }
    }

    /// Advances every attempt, and queues the group in the scheduler if one has work. Returns
    /// whether the offers or the backlog have changed, so that the witness must be told, or
    /// whether an attempt must begin again.
    pub(in crate::node) fn advance(&mut self, cx: &mut Cx) -> bool {
        let outdated = Vec::from_iter(self.running.extract_if(.., |_, it| it.is_outdated(cx)));
        let has_ended = !outdated.is_empty();
        outdated.into_iter().for_each(|(_, source)| source.stop(cx));
        let frozen = self.is_frozen();
        for (joiner, source) in &mut self.running {
            source.turn = (self.turns.giver(), self.turns.turn_of(*joiner));
        }
        if let Some(rank) = self.running.values_mut().filter_map(|it| it.advance(cx, frozen)).min()
        {
            cx.shared.resync.enqueue(cx.group, rank);
        }
        // Another attempt follows at once.
        if !has_ended && !cx.durable.dirty_logs.is_empty() {
            self.ask_for_turns(cx);
        }
        let offers = self.offers();
        let backlog = self.running.values().filter_map(|source| source.backlog(cx)).min();
        let backlog = backlog.map(|backlog| lockstep::quantize(backlog, self.backlog));
        let changed = (&offers, backlog) != (&self.offers, self.backlog);
        (self.offers, self.backlog) = (offers, backlog);
        changed || has_ended
    }

    fn ask_for_turns(&mut self, cx: &mut Cx) {
        let write_rate = self.write_rate.note(cx.now, cx.durable.at_risk.total().bytes);
        let needs: SmallVec<_> = self
            .running
            .iter()
            .filter_map(|(joiner, it)| it.need(cx, self.turns.last_need(*joiner), write_rate))
            .collect();
        self.turns.tell(cx, &needs);
    }

    pub(in crate::node) fn hear_turn(&mut self, from: WitnessId, joiner: NodeId, turn: Turn) {
        self.turns.hear(from, joiner, turn);
    }

    /// Reads chunks for as long as the node's resync window and rate cap allow.
    pub(in crate::node) fn take_turn(&mut self, cx: &mut Cx) {
        loop {
            let ranked = self.running.values_mut().filter_map(|it| Some((it.rank(cx)?, it)));
            let Some((rank, source)) = ranked.min_by_key(|(rank, _)| *rank) else { return };
            if !cx.shared.resync.may_read(cx.now, rank) {
                return cx.shared.resync.enqueue(cx.group, rank);
            }
            source.take_turn(cx);
        }
    }

    /// Whether auto-converge requires new writes to wait. Only data counts towards its ceiling, so
    /// that a large trim does not delay writes.
    pub(in crate::node) fn is_idle(&self) -> bool {
        self.running.is_empty()
    }

    pub(in crate::node) fn blocks_writes(&self, cx: &mut Cx, uncommitted: u64) -> bool {
        self.running.values().any(|source| {
            let until = source
                .auto_converge
                .holds_writes_until(source.dirty_log(cx).data_bytes() + uncommitted);
            until.is_some_and(|until| !cx.has_passed(until))
        })
    }

    /// What to tell the other members of the writes that they may admit, if there is news.
    pub(in crate::node) fn take_allowance(&mut self, cx: &Cx) -> Option<ViewMessage> {
        let allowances = self
            .running
            .values()
            .filter_map(|source| source.auto_converge.allowance(source.dirty_log(cx).data_bytes()));
        let staged = allowances.clone().map(|(staged, _)| staged).max();
        let is_current = |(at, _): &(Instant, u64)| cx.now.since(*at) < PROGRESS_TIMEOUT;
        let bytes = allowances.filter(is_current).map(|(_, bytes)| bytes).min();
        (std::mem::replace(&mut self.allowed_for, staged) != staged)
            .then_some(ViewMessage::Allowance(bytes))
    }

    fn attempt(&mut self, cx: &Cx, joiner: NodeId, attempt: Attempt) -> Option<&mut Source> {
        self.running
            .get_mut(&joiner)
            .filter(|source| source.attempt == attempt && !source.is_outdated(cx))
    }

    pub(in crate::node) fn handle_message(
        &mut self,
        cx: &mut Cx,
        joiner: NodeId,
        attempt: Attempt,
        message: ResyncMessage,
    ) {
        if let Some(source) = self.attempt(cx, joiner, attempt) {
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
        if let Some(source) = self.attempt(cx, joiner, attempt) {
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
        let ours = absent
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
                zero_bytes: dirty_log.map_or(0, |it| it.remaining_bytes() - it.data_bytes()),
                fills_link: self.running.get(&joiner).is_some_and(|it| it.fills_link),
                rewritten_bytes: dirty_log.map_or(0, |it| it.rewritten_bytes()),
            }
        };
        ours.map(|placement| status(placement.node)).collect()
    }
}
