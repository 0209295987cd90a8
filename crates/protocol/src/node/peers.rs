//! What a replica knows of the other copies of its shard: their status, the leases that they may
//! hold, and which of them it suspects of having failed.

use std::time::Duration;

use super::shared::{Cx, Shared};
use crate::types::config::{Config, ConfigId};
use crate::types::ids::{Incarnation, NodeId, Peer};
use crate::types::layout::Placement;
use crate::types::position::View;
use crate::types::time::{Instant, LEASE, with_drift};
use crate::util::tables::SmallVec;
use crate::wire::message::{
    Credit, DiskSpeed, HeardRun, MemberState, PeerStatus, Reached, Readiness, ViewNonce,
};

/// How long a member may be silent or unconfirmed before it is suspected.
const SUSPICION: Duration = Duration::from_secs(1);

/// How long a member may be unable to reach a third member before it is suspected. This is longer
/// than [`SUSPICION`], so that those two report each other first.
const SUSPICION_OF_BLOCKED: Duration = Duration::from_secs(3);

/// How much longer a member is given if only the path to it seems to be at fault. Networks delay a
/// flow for a second now and then, and this covers the heartbeats before that and the redialling
/// after. No extra time is given when the whole link is lost, since a stampede may follow.
const BLIP: Duration = Duration::from_millis(400);

/// How often a member's messages are looked at, while they are late but arriving.
const BACKLOG_POLL: Duration = Duration::from_millis(100);

/// How long a new copy is given to hear of its placement and to connect.
const FIRST_CONTACT: Duration = Duration::from_secs(3);

/// How much longer a member is given while its shard is being founded. In a large import it may hear of
/// its placement well after the others, and no host is waiting.
const FOUNDING: Duration = Duration::from_secs(2);

/// Likewise for a starved member. An import is then what starves it.
const STARVED_FOUNDING: Duration = Duration::from_secs(20);

/// What a replica knows of one other copy of its shard. What a commit needs comes first.
#[repr(C)]
pub(super) struct PeerReplica {
    pub(super) placement: Placement,
    pub(super) reached: Option<(View, Reached)>,
    /// The peer's latest status on the present connection.
    pub(super) peer_status: Option<PeerStatus>,
    /// The view nonce that the peer used for the last view that we entered with it.
    pub(super) spent: Option<ViewNonce>,
    /// The peer's incarnation when we last heard from it as a member.
    met: Option<Incarnation>,
    /// The run that we heard before the present one, if that was already trusted when it took its place.
    /// The present one may then be the older, and not know of the other until it has heard our status.
    rival_run: Option<Incarnation>,
    /// The last two runs of the peer that we have heard, the latest first.
    pub(super) runs: SmallVec<HeardRun>,
    /// The runs of this node that the peer listed, since it first listed this one.
    our_runs: SmallVec<HeardRun>,
    /// Whether, since this node started, it has heard from the peer while that had no proposal
    /// accepted.
    pub(super) was_heard_unbound: bool,
    /// When the leases that the peer held in our last view run out.
    leased_until: Instant,
    /// When the peer's former runs can no longer answer a local read.
    former_runs_read_until: Instant,
    /// When the peer and this copy last became members together. Trouble before that does not
    /// count.
    fellow_since: Instant,
    troubled_since: Option<Instant>,
    known_since: Instant,
    /// Since when the peer has been reporting that its disk is full.
    pub(super) full_since: Option<Instant>,
}

impl PeerReplica {
    fn new(now: Instant, placement: Placement) -> PeerReplica {
        PeerReplica {
            placement,
            peer_status: None,
            reached: None,
            spent: None,
            met: None,
            rival_run: None,
            runs: SmallVec::new(),
            our_runs: SmallVec::new(),
            was_heard_unbound: false,
            // For all we know, our last run gave a lease just before it ended.
            leased_until: now + with_drift(LEASE),
            former_runs_read_until: Instant::default(),
            fellow_since: now,
            troubled_since: None,
            known_since: now,
            full_since: None,
        }
    }

    pub(super) fn id(&self) -> Peer {
        Peer::Node(self.placement.node)
    }

    fn is_absent_from(&self, membership: Option<&Config>) -> bool {
        membership.is_some_and(|config| !config.has(self.placement.node))
    }

    /// The peer's member state, if its active configuration is `config`.
    pub(super) fn member_state(&self, config: &Config) -> Option<MemberState> {
        let peer_status = self.peer_status.as_ref()?;
        peer_status
            .active_config
            .as_ref()
            .filter(|theirs| theirs.id == config.id)
            .map(|_| peer_status.member_state)
    }

    pub(super) fn is_trusted_in(&self, config: &Config) -> bool {
        matches!(
            self.member_state(config),
            Some(MemberState::Member { credit: Credit::Trusted, .. })
        )
    }

    /// The proposal that the peer has set aside, if its active configuration is `config`.
    pub(super) fn set_aside(&self, config: &Config) -> Option<ConfigId> {
        self.member_state(config).and(self.peer_status.as_ref()?.set_aside)
    }

    /// The peer's view nonce, unless a view has used it.
    pub(super) fn fresh_view_nonce(&self) -> Option<ViewNonce> {
        let view_nonce = self.peer_status.as_ref()?.view_nonce;
        self.spent.is_none_or(|spent| view_nonce.supersedes(spent)).then_some(view_nonce)
    }

    /// When the peer can no longer be serving in our last view. A peer that has sent a new view
    /// nonce has left that view, and so has handed its leases back. It does not speak for its former runs.
    pub(super) fn fenced_at(&self) -> Instant {
        let own =
            if self.fresh_view_nonce().is_some() { Instant::default() } else { self.leased_until };
        own.max(self.former_runs_read_until)
    }

    /// Must precede [`hear`](Self::hear). A peer that has met no former run of this node may be new itself,
    /// and only that run knew what it had granted to the peer's last.
    pub(super) fn note_former_runs(&mut self, cx: &Cx, peer_status: &PeerStatus) {
        let is_stranger = self.runs.is_empty()
            && !self.is_first_met_after_another_run(cx.shared, peer_status)
            && cx.membership().is_some_and(|config| config.has(self.placement.node))
            && cx.durable.log.end().view != View::default();
        let connections = &cx.shared.connections;
        let until = match is_stranger {
            true => connections.unknown_runs_read_until(),
            false => connections.former_runs_read_until(self.id()),
        };
        self.former_runs_read_until = self.former_runs_read_until.max(until);
    }

    pub(super) fn reached_in(&self, view: View) -> Option<Reached> {
        self.reached.filter(|(theirs, _)| *theirs == view).map(|(_, reached)| reached)
    }

    pub(super) fn hear(&mut self, now: Instant, peer_status: PeerStatus) {
        self.full_since = peer_status.full.then(|| self.full_since.unwrap_or(now));
        let (node, incarnation) = (self.placement.node, peer_status.view_nonce.incarnation);
        if self.runs.first().is_none_or(|it| it.incarnation != incarnation) {
            let serial = self.runs.first().map_or(0, |it| it.serial.wrapping_add(1));
            self.rival_run = self.runs.first().map(|it| it.incarnation);
            self.runs.truncate(1);
            self.runs.insert(0, HeardRun { node, incarnation, serial });
        }
        self.was_heard_unbound |= !peer_status.has_accepted;
        if matches!(peer_status.member_state, MemberState::Member { .. }) {
            self.met = Some(peer_status.view_nonce.incarnation);
        }
        if !matches!(peer_status.member_state, MemberState::Member { credit: Credit::Trusted, .. })
        {
            self.rival_run = None;
        }
        self.peer_status = Some(peer_status);
    }

    /// Whether `peer_status` newly shows that the peer has heard another run of this node after this one.
    pub(super) fn tells_of_a_later_run(
        &mut self,
        shared: &Shared,
        peer_status: &PeerStatus,
    ) -> bool {
        let listed = peer_status.heard_runs.iter().filter(|it| it.node == shared.id);
        let listed: SmallVec<HeardRun> = listed.take(2).copied().collect();
        let is_ours = |run: &HeardRun| run.incarnation == shared.incarnation;
        let was_heard = !self.our_runs.is_empty();
        let is_news = listed.iter().any(|it| !is_ours(it) && !self.our_runs.contains(it));
        if listed.iter().any(is_ours) || (was_heard && is_news) {
            self.our_runs = listed;
        }
        was_heard && is_news
    }

    /// Whether `peer_status` is the peer's first to this run, and lists another run of this node.
    pub(super) fn is_first_met_after_another_run(
        &self,
        shared: &Shared,
        peer_status: &PeerStatus,
    ) -> bool {
        let mut ours = peer_status.heard_runs.iter().filter(|it| it.node == shared.id);
        self.runs.is_empty() && ours.any(|it| it.incarnation != shared.incarnation)
    }

    pub(super) fn lose(&mut self) {
        (self.peer_status, self.reached, self.spent) = (None, None, None);
    }

    /// The speed of the peer's disk, unless the peer is out of touch.
    pub(super) fn disk(&self) -> Option<DiskSpeed> {
        self.peer_status.as_ref().map(|peer_status| peer_status.disk)
    }

    /// Whether the peer's disk, or the path to it, is too slow for it to be admitted.
    pub(super) fn is_held_out(&self, shared: &Shared) -> bool {
        self.disk() == Some(DiskSpeed::TooSlow) || shared.connections.verdict(self.id()).holds_out
    }

    fn is_too_slow(&self, shared: &Shared) -> bool {
        shared.connections.verdict(self.id()).has_failed || self.disk() == Some(DiskSpeed::TooSlow)
    }

    /// Whether nothing is wrong with the peer, except that it cannot reach some member.
    fn is_only_blocked(&self, shared: &Shared, config: &Config) -> bool {
        let state = self.member_state(config);
        matches!(state, Some(MemberState::Member { readiness: Readiness::Blocked, .. }))
            && !self.is_too_slow(shared)
    }

    fn is_suspect(&mut self, cx: &mut Cx, config: &Config) -> bool {
        if self.is_too_slow(cx.shared) {
            return true;
        }
        let grace = match self.member_state(config) {
            Some(MemberState::Out) => return true,
            Some(MemberState::Member { readiness: Readiness::Blocked, .. }) => SUSPICION_OF_BLOCKED,
            Some(MemberState::Member { .. }) => {
                self.troubled_since = None;
                return false;
            }
            Some(MemberState::Unconfirmed) | None => SUSPICION,
        };
        let connections = &cx.shared.connections;
        let onset = match connections.is_up(self.id()) {
            true => cx.now,
            false => connections.silent_since(self.id()),
        };
        let since = *self.troubled_since.get_or_insert(onset.max(self.fellow_since));
        let patience = connections.patience(self.id());
        let is_founding =
            config.id == ConfigId::default() && cx.durable.log.end().view == View::default();
        let grace = if is_founding { grace + FOUNDING } else { grace };
        let due = since.max(connections.awake_since()) + grace + patience;
        if is_founding && !patience.is_zero() && cx.now < due + STARVED_FOUNDING {
            return cx.has_passed(cx.now + SUSPICION);
        }
        cx.has_passed(due)
            && (!self.may_be_a_blip(cx) || cx.has_passed(due + BLIP))
            && !(self.member_state(config).is_none() && self.may_have_answered(cx, due))
    }

    /// The status that names a new configuration waits behind the peer's data. Whether that is too slow
    /// is for the path's pace to say.
    fn may_have_answered(&self, cx: &mut Cx, due: Instant) -> bool {
        let is_arriving = cx.shared.connections.is_arriving_from_before(self.id(), due);
        is_arriving && !cx.has_passed(cx.now + BACKLOG_POLL)
    }

    fn may_be_a_blip(&self, cx: &Cx) -> bool {
        let site = self.placement.site;
        cx.shared.connections.went_silent(self.id())
            && (site == cx.durable.placement.site || cx.shared.hears_a_node_at(site))
    }
}

#[derive(Default)]
pub(super) struct PeerReplicas {
    all: Vec<PeerReplica>,
}

impl PeerReplicas {
    /// Brings the list into line with the configuration and the layout, and returns the newcomers.
    pub(super) fn refresh(&mut self, cx: &mut Cx) -> Vec<NodeId> {
        let (me, config) = (cx.durable.placement, cx.durable.acceptor.active_config.as_ref());
        let members = config.into_iter().flat_map(|config| config.members_of(me.shard));
        let wanted = cx.durable.layout.placements_in(me.shard);
        let others =
            wanted.filter(|placement| !config.is_some_and(|config| config.has(placement.node)));
        let placements: Vec<_> =
            members.chain(others).filter(|placement| placement.node != me.node).collect();

        self.part_with(cx, |peer| !placements.contains(&peer.placement));
        let known = self.all.len();
        for placement in placements {
            if self.get(placement.node).is_none() {
                self.all.push(PeerReplica::new(cx.now, placement));
                cx.shared.partners.insert(placement.node, placement.site);
                if placement.node > me.node {
                    cx.shared.connections.dial(cx.now, Peer::Node(placement.node));
                }
            }
        }
        self.all[known..].iter().map(|peer| peer.placement.node).collect()
    }

    pub(super) fn part_with(&mut self, cx: &mut Cx, leaves: impl Fn(&PeerReplica) -> bool) {
        for peer in self.all.extract_if(.., |peer| leaves(peer)) {
            if peer.placement.node > cx.durable.placement.node {
                cx.shared.connections.release(cx.now, peer.id());
            }
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &PeerReplica> {
        self.all.iter()
    }

    pub(super) fn get(&self, node: NodeId) -> Option<&PeerReplica> {
        self.all.iter().find(|peer| peer.placement.node == node)
    }

    pub(super) fn get_mut(&mut self, node: NodeId) -> Option<&mut PeerReplica> {
        self.all.iter_mut().find(|peer| peer.placement.node == node)
    }

    pub(super) fn members<'a>(
        &'a self,
        config: &'a Config,
    ) -> impl Iterator<Item = &'a PeerReplica> {
        self.all.iter().filter(|peer| config.has(peer.placement.node))
    }

    pub(super) fn trusted_in<'a>(&'a self, config: &'a Config) -> impl Iterator<Item = NodeId> {
        self.members(config)
            .filter(|peer| peer.is_trusted_in(config))
            .map(|peer| peer.placement.node)
    }

    /// Our next status then asks each peer for its own.
    pub(super) fn forget_statuses(&mut self) {
        self.all.iter_mut().for_each(|peer| peer.peer_status = None);
    }

    /// Notes the leases outstanding as a view ends. Later ones do not cover that view.
    pub(super) fn close_leases(&mut self, cx: &Cx) {
        for peer in &mut self.all {
            peer.leased_until =
                peer.leased_until.max(cx.shared.connections.granted_until(peer.id()));
        }
    }

    /// When the members that `proposal` removes from `config` can no longer serve.
    pub(super) fn fenced_at(&self, config: &Config, proposal: &Config) -> Instant {
        let removed = self.members(config).filter(|peer| !proposal.has(peer.placement.node));
        removed.map(PeerReplica::fenced_at).max().unwrap_or_default()
    }

    /// No view may open before then, since it could commit what a replaced process would not read.
    pub(super) fn former_runs_read_until(&self, config: &Config) -> Instant {
        self.members(config).map(|peer| peer.former_runs_read_until).max().unwrap_or_default()
    }

    pub(super) fn met(&self, config: &Config) -> SmallVec<(NodeId, Incarnation)> {
        let runs = |peer: &PeerReplica| {
            let node = peer.placement.node;
            peer.met.into_iter().chain(peer.rival_run).map(move |run| (node, run))
        };
        self.members(config).flat_map(runs).collect()
    }

    /// Called once a view is established. Each member but the `omitted` has heard our status by then.
    pub(super) fn forget_rival_runs(&mut self, omitted: Option<NodeId>) {
        for peer in self.all.iter_mut().filter(|peer| Some(peer.placement.node) != omitted) {
            peer.rival_run = None;
        }
    }

    /// Called just before the configuration changes. A peer that is not yet a fellow member has its
    /// earlier trouble forgotten.
    pub(super) fn turn_over(&mut self, cx: &Cx) {
        let fellow = |peer: &PeerReplica| {
            cx.membership().is_some_and(|config| config.has(peer.placement.node))
        };
        for peer in self.all.iter_mut().filter(|peer| !fellow(peer)) {
            (peer.fellow_since, peer.troubled_since, peer.rival_run) = (cx.now, None, None);
        }
    }

    pub(super) fn unreachable(&self, cx: &Cx, config: &Config) -> SmallVec<NodeId> {
        let down = self.members(config).filter(|peer| !cx.shared.connections.is_up(peer.id()));
        down.map(|peer| peer.placement.node).collect()
    }

    /// The absent copies that are connected, or are too new to be missed.
    pub(super) fn within_reach(
        &self,
        now: Instant,
        shared: &Shared,
        membership: Option<&Config>,
    ) -> Vec<NodeId> {
        let reached = self.all.iter().filter(|peer| {
            let is_new = peer.met.is_none() && now < peer.known_since + FIRST_CONTACT;
            peer.is_absent_from(membership) && (is_new || shared.connections.is_up(peer.id()))
        });
        reached.map(|peer| peer.placement.node).collect()
    }

    /// The connected copies that are not known to be absent.
    pub(super) fn connected(&self, shared: &Shared, membership: Option<&Config>) -> Vec<NodeId> {
        let present = self.all.iter().filter(|peer| !peer.is_absent_from(membership));
        let connected = present.filter(|peer| shared.connections.is_up(peer.id()));
        connected.map(|peer| peer.placement.node).collect()
    }

    /// Has the replica woken when a new copy that has yet to connect begins to be missed.
    pub(super) fn await_first_contact(&self, cx: &mut Cx) {
        for peer in &self.all {
            if !cx.shared.connections.is_up(peer.id()) {
                cx.has_passed(peer.known_since + FIRST_CONTACT);
            }
        }
    }

    /// The members that a copy which is out could not work with, if it were admitted now.
    pub(super) fn obstacles(&self, cx: &Cx, config: &Config) -> SmallVec<NodeId> {
        let connections = &cx.shared.connections;
        let is_obstacle = |peer| !connections.is_up(peer) || connections.verdict(peer).holds_out;
        let members = self.members(config).filter(|peer| is_obstacle(peer.id()));
        members.map(|peer| peer.placement.node).collect()
    }

    pub(super) fn suspects(&mut self, cx: &mut Cx, config: &Config) -> SmallVec<NodeId> {
        let members = self.all.iter_mut().filter(|peer| config.has(peer.placement.node));
        let mut suspects: SmallVec<_> = members
            .filter_map(|peer| peer.is_suspect(cx, config).then_some(peer.placement.node))
            .collect();
        // Other unreachable members were probably lost in the same cut, and would be suspected a
        // moment later. Reporting them now lets one change remove them all.
        if !suspects.is_empty() {
            suspects.extend(self.unreachable(cx, config));
            suspects.sort();
            suspects.dedup();
        }
        suspects
    }

    /// The suspects that a view would have to omit. If this copy cannot reach a member, the others are
    /// probably blocked by the same one. They stay so until they omit it, so they must not count against
    /// each other, whichever was suspected first.
    pub(super) fn suspects_to_omit(&mut self, cx: &mut Cx, config: &Config) -> SmallVec<NodeId> {
        let mut suspects = self.suspects(cx, config);
        if suspects.len() > 1 && !self.unreachable(cx, config).is_empty() {
            let is_only_blocked = |peer: &PeerReplica| peer.is_only_blocked(cx.shared, config);
            suspects.retain(|node| !self.get(*node).is_some_and(is_only_blocked));
        }
        suspects
    }
}
