//! What a replica knows of the other replicas of its shard: their status, the leases that they may
//! hold, and which of them it suspects of having failed.

use std::time::Duration;

use super::shared::Cx;
use crate::types::config::Config;
use crate::types::ids::{Incarnation, NodeId, Peer};
use crate::types::layout::Placement;
use crate::types::log::View;
use crate::types::time::{Instant, LEASE, with_drift};
use crate::util::tables::SmallVec;
use crate::wire::message::{MemberState, PeerStatus, Reached, Readiness, ViewNonce};

/// How long a member may be silent or unconfirmed before it is suspected.
const SUSPECT_AFTER: Duration = Duration::from_secs(1);

/// How long a member may be unable to reach a third member before it is suspected. This is longer
/// than [`SUSPECT_AFTER`], so that those two report each other first.
const SUSPECT_BLOCKED_AFTER: Duration = Duration::from_secs(3);

/// How much longer a member is given if only the path to it seems to be at fault. Networks delay a
/// flow for a second now and then, and this covers the heartbeats before that and the redialling
/// after. No extra time is given when the whole link is lost, since thousands of groups may then
/// have to fail over.
const PATH_FAULT_GRACE: Duration = Duration::from_millis(400);

/// What a replica knows of one other replica of its shard.
pub(super) struct PeerReplica {
    pub(super) placement: Placement,
    /// The peer's latest status on the present connection.
    pub(super) peer_status: Option<PeerStatus>,
    /// How far the peer last said that its log had got, and in which view.
    pub(super) reached: Option<(View, Reached)>,
    /// The view nonce that the peer used for the last view that we entered with it.
    pub(super) used_view_nonce: Option<ViewNonce>,
    /// The peer's incarnation when we last heard from it as a member.
    met: Option<Incarnation>,
    /// Whether this incarnation has had a status from the peer in which the peer had no accepted
    /// proposal pending.
    pub(super) was_heard_without_proposal: bool,
    /// When the leases that the peer held in our last view run out.
    leased_until: Instant,
    /// When the peer and this replica last became members together. Time before that does not count
    /// towards suspecting it.
    members_together_since: Instant,
    /// Since when the peer has been silent, unconfirmed or unable to reach another member.
    unwell_since: Option<Instant>,
    /// Since when the peer has been reporting that its disk is full.
    pub(super) full_since: Option<Instant>,
}

impl PeerReplica {
    fn new(now: Instant, placement: Placement) -> PeerReplica {
        PeerReplica {
            placement,
            peer_status: None,
            reached: None,
            used_view_nonce: None,
            met: None,
            was_heard_without_proposal: false,
            // This node's previous incarnation may have given a lease just before it ended.
            leased_until: now + with_drift(LEASE),
            members_together_since: now,
            unwell_since: None,
            full_since: None,
        }
    }

    pub(super) fn id(&self) -> Peer {
        Peer::Node(self.placement.node)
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

    /// The peer's view nonce, unless a view has used it.
    pub(super) fn fresh_view_nonce(&self) -> Option<ViewNonce> {
        let view_nonce = self.peer_status.as_ref()?.view_nonce;
        self.used_view_nonce
            .is_none_or(|used_view_nonce| view_nonce.supersedes(used_view_nonce))
            .then_some(view_nonce)
    }

    /// When the peer can no longer be serving in our last view. A peer that has sent a new view
    /// nonce has left that view, and so has handed its leases back.
    pub(super) fn leases_expire_at(&self) -> Instant {
        if self.fresh_view_nonce().is_some() { Instant::default() } else { self.leased_until }
    }

    pub(super) fn reached_in(&self, view: View) -> Option<Reached> {
        self.reached.filter(|(theirs, _)| *theirs == view).map(|(_, reached)| reached)
    }

    pub(super) fn hear(&mut self, now: Instant, peer_status: PeerStatus) {
        self.full_since = peer_status.full.then(|| self.full_since.unwrap_or(now));
        self.was_heard_without_proposal |= !peer_status.has_accepted;
        if matches!(peer_status.member_state, MemberState::Member { .. }) {
            self.met = Some(peer_status.view_nonce.incarnation);
        }
        self.peer_status = Some(peer_status);
    }

    pub(super) fn handle_disconnect(&mut self) {
        (self.peer_status, self.reached, self.used_view_nonce) = (None, None, None);
    }

    /// Whether the peer is out, or has been unwell for long enough to be reported to the witness.
    fn is_suspect(&mut self, cx: &mut Cx, config: &Config) -> bool {
        let grace = match self.member_state(config) {
            Some(MemberState::Out) => return true,
            Some(MemberState::Member { readiness: Readiness::Blocked, .. }) => {
                SUSPECT_BLOCKED_AFTER
            }
            Some(MemberState::Member { .. }) => {
                self.unwell_since = None;
                return false;
            }
            Some(MemberState::Unconfirmed) | None => SUSPECT_AFTER,
        };
        let connections = &cx.shared.connections;
        let onset = match connections.is_up(self.id()) {
            true => cx.now,
            false => connections.silent_since(self.id()),
        };
        let since = *self.unwell_since.get_or_insert(onset.max(self.members_together_since));
        let due = since.max(connections.awake_since()) + grace;
        cx.has_passed(due)
            && (!self.only_path_seems_faulty(cx) || cx.has_passed(due + PATH_FAULT_GRACE))
    }

    /// Whether the peer went silent, instead of closing its connection, while the rest of its site
    /// is still reachable.
    fn only_path_seems_faulty(&self, cx: &Cx) -> bool {
        let site = self.placement.site;
        cx.shared.connections.went_silent(self.id())
            && (site == cx.durable.placement.site || cx.shared.hears_a_node_at(site))
    }
}

/// The other replicas of the shard: its members, and those that the layout places.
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

        self.remove_where(cx, |peer| !placements.contains(&peer.placement));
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

    pub(super) fn remove_where(&mut self, cx: &mut Cx, leaves: impl Fn(&PeerReplica) -> bool) {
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

    /// Notes the leases outstanding as a view ends. Later ones do not cover that view.
    pub(super) fn note_outstanding_leases(&mut self, cx: &Cx) {
        for peer in &mut self.all {
            peer.leased_until =
                peer.leased_until.max(cx.shared.connections.granted_until(peer.id()));
        }
    }

    /// When the members that `proposal` removes from `config` can no longer serve.
    pub(super) fn leases_expire_at(&self, config: &Config, proposal: &Config) -> Instant {
        let removed = self.members(config).filter(|peer| !proposal.has(peer.placement.node));
        removed.map(PeerReplica::leases_expire_at).max().unwrap_or_default()
    }

    /// The incarnation in which each other member was last heard from as a member.
    pub(super) fn met(&self, config: &Config) -> SmallVec<(NodeId, Incarnation)> {
        self.members(config).filter_map(|peer| Some((peer.placement.node, peer.met?))).collect()
    }

    /// Restarts the timers of suspicion for the peers that are not members together with this
    /// replica. It is called just before the configuration changes, so that a joiner is not
    /// suspected for its time away.
    pub(super) fn reset_suspicion_of_non_members(&mut self, cx: &Cx) {
        let is_member = |peer: &PeerReplica| {
            cx.membership().is_some_and(|config| config.has(peer.placement.node))
        };
        for peer in self.all.iter_mut().filter(|peer| !is_member(peer)) {
            (peer.members_together_since, peer.unwell_since) = (cx.now, None);
        }
    }

    pub(super) fn unreachable(&self, cx: &Cx, config: &Config) -> SmallVec<NodeId> {
        let down = self.members(config).filter(|peer| !cx.shared.connections.is_up(peer.id()));
        down.map(|peer| peer.placement.node).collect()
    }

    /// The members that this replica reports to the witness as failed.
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
}
