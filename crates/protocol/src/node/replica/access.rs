//! Whether a replica may serve, and what it tells gateways and the manager about that.

use std::time::Duration;

use super::Replica;
use crate::log::fence::Fences;
use crate::membership::Fitness;
use crate::mutants::{self, Mutant};
use crate::node::durable_state::DurableReplica;
use crate::node::shared::{Cx, Shared};
use crate::node::view::OpenView;
use crate::types::config::{Config, ExposedShard};
use crate::types::fence::FenceChange;
use crate::types::ids::{GatewayId, Peer, ShardIndex, Site};
use crate::types::layout::{Placement, Reads, WhenStale};
use crate::types::snapshot::SnapshotContents;
use crate::types::status::{ReplicaState, ReplicaStatus, ScrubStatus, Wait};
use crate::types::time::Instant;
use crate::types::version::Version;
use crate::util::tables::SmallVec;
use crate::wire::message::{
    Absence, CutOffIn, MemberState, Preference, QuorumState, Request, Route,
};
use crate::wire::version_19;

/// How long a copy that reaches neither its peers nor a witness keeps hosts waiting before it
/// closes its route.
const ISOLATION: Duration = Duration::from_secs(1);

impl Replica {
    /// Whether this copy may serve now. It is checked after a request has arrived, and before the
    /// request is numbered or read.
    pub(super) fn may_serve(&self, cx: &Cx) -> bool {
        // A message that has not been reconciled yet may have revoked a lease.
        !self.needs_reconcile && self.holds_leases(cx)
    }

    pub(super) fn holds_leases(&self, cx: &Cx) -> bool {
        let ignore = mutants::active(Mutant::IgnoreLeases);
        let leased = |peer| cx.shared.connections.holds_lease(cx.now, peer) || ignore;
        self.is_backed_now(cx, leased)
    }

    /// Whether the leases hold by this node's clock, and held when `gateway` read its `clock`.
    pub(super) fn was_leased_at(&self, cx: &mut Cx, gateway: GatewayId, clock: Instant) -> bool {
        let check = cx.shared.connections.check_for(gateway, clock);
        let Some(check) = check else { return false };
        let has_passed = |peer| cx.shared.connections.has_passed_check(peer, check);
        self.may_serve(cx) && self.is_backed_now(cx, has_passed)
    }

    /// Lets the requests go on whose lease check every needed peer has echoed, and sends the check of
    /// the others.
    #[inline]
    pub(super) fn check_leases(&mut self, cx: &mut Cx) {
        if self.view.as_ref().is_some_and(|view| view.awaited_checks().is_some()) {
            self.follow_checks(cx);
        }
    }

    fn follow_checks(&mut self, cx: &mut Cx) {
        while let Some((check, newest)) = self.view.as_ref().and_then(OpenView::awaited_checks) {
            let has_passed = |peer| {
                cx.shared.connections.has_passed_check(peer, check)
                    || mutants::active(Mutant::IgnoreLeases)
            };
            if !self.needs_reconcile && self.is_backed_now(cx, has_passed) {
                self.view.iter_mut().for_each(|view| view.pass_check(cx));
                continue;
            }
            let Some(peers) = self.grantors(cx) else { return };
            peers
                .into_iter()
                .for_each(|peer| cx.shared.connections.send_check(cx.now, peer, newest));
            return cx.shared.connections.await_echo(check, cx.group);
        }
    }

    /// The peers whose leases could count, if this copy is a member.
    fn grantors(&self, cx: &Cx) -> Option<SmallVec<Peer, 4>> {
        if let Some(peers) = self.steady_peers(cx.now) {
            return Some(peers.iter().copied().map(Peer::Node).collect());
        }
        let (config, Placement { shard, site, .. }) = (cx.membership()?, cx.durable.placement);
        let mut peers: SmallVec<_, 4> = self.participants(config).map(|it| it.id()).collect();
        if config.exposure_of(shard).is_some() {
            let witness = self.proposer_client.announcement_on(config);
            peers.extend(witness.map(|it| Peer::Witness(it.term.witness)));
            peers.extend(self.other_site(site));
        }
        Some(peers)
    }

    /// [`is_backed`](Replica::is_backed) under the configuration that is active.
    fn is_backed_now(&self, cx: &Cx, behind: impl Fn(Peer) -> bool) -> bool {
        let shard = || cx.durable.placement.shard;
        let in_full = || cx.membership().is_some_and(|it| self.is_backed(it, shard(), &behind));
        let Some(peers) = self.steady_peers(cx.now) else { return in_full() };
        let is_backed = peers.iter().all(|it| behind(Peer::Node(*it)));
        debug_assert_eq!(is_backed, in_full(), "a steady copy needs other leases");
        is_backed
    }

    /// Whether this copy is trusted and in an established view, and `behind` holds for every peer
    /// whose lease it needs.
    #[inline(never)]
    fn is_backed(&self, config: &Config, shard: ShardIndex, behind: impl Fn(Peer) -> bool) -> bool {
        self.trust == Fitness::Trusted
            && !self.awaits_lanes
            && self.view.as_ref().is_some_and(OpenView::is_established)
            && self.participants(config).all(|peer| behind(peer.id()))
            && self.is_seen_from_outside(config, shard, behind)
    }

    /// Whether `behind` holds for the peers outside this site whose leases the shard needs.
    ///
    /// A shard whose members all lie in one site needs a lease from the witness or the other site's
    /// copy of the shard, so that a promotion stops it. That peer must also be one of its recorders. If its site lacks some other shard, it
    /// needs one from any node across the link as well, since each site would otherwise serve its
    /// own part of the group through a split.
    fn is_seen_from_outside(
        &self,
        config: &Config,
        shard: ShardIndex,
        behind: impl Fn(Peer) -> bool,
    ) -> bool {
        let Some(&ExposedShard { site, .. }) = config.exposure_of(shard) else { return true };
        if config.is_crossed() && !mutants::active(Mutant::ServeCrossedInSplit) {
            let is_linked = self.other_site(site).any(&behind);
            if !is_linked || mutants::active(Mutant::ServeCrossedAfterPromotion) {
                return is_linked;
            }
        }
        let witness = self
            .proposer_client
            .announcement_on(config)
            .map(|announcement| announcement.term.witness);
        let mut outsiders = self.peers.iter().filter(|peer| peer.placement.site != site);
        let behind = |peer| behind(peer) && self.recorders.can_use(peer);
        witness.is_some_and(|witness| behind(Peer::Witness(witness)))
            || outsiders.any(|peer| {
                peer.member_state(config) == Some(MemberState::Out) && behind(peer.id())
            })
            || mutants::active(Mutant::ServeIsolated)
    }

    /// A gateway at `site` has been cut off. No arbitration follows the loss of a site that
    /// has no member, so its hosts are kept out until the log knows, or the witness has held it.
    pub(in crate::node) fn note_cut(&mut self, cx: &Cx, site: Site, cut: CutOffIn) {
        let absence = absence_of(cx.durable, site);
        if (absence.is_some() || cut != CutOffIn::Unknown) && self.unlogged_cuts.note(cx, site) {
            self.request_reconcile();
        }
        if let Some(absence) = absence.filter(|_| cx.durable.layout.resume.is_manual())
            && [CutOffIn::Unknown, CutOffIn::Absence(absence)].contains(&cut)
        {
            self.shut_out = Some((site, absence));
            // The gateway's requests may arrive before this copy has worked out its routes again.
            self.routes[site.index()] = Route::Closed;
            self.request_reconcile();
        }
    }

    /// The site that is to be held, until the configuration has counted its loss.
    pub(super) fn shut_out_site(&self, durable: &DurableReplica) -> Option<Site> {
        let ((site, absence), config) = self.shut_out.zip(durable.acceptor.membership())?;
        (durable.layout.resume.is_manual() && config.losses[site.index()] == absence.0)
            .then_some(site)
    }

    pub(super) fn update_routes(&mut self, cx: &mut Cx) {
        // A copy that has been removed was probably the one that was cut off. The others know better.
        self.shut_out.take_if(|_| cx.membership().is_none());
        if cx.membership().is_none() {
            self.unlogged_cuts = Default::default();
        }
        let route = self.route(cx);
        let is_mirrored = cx.membership().is_some_and(|it| it.exposed.is_empty());
        let is_at_ease = is_mirrored && matches!(route, Route::Open(_));
        cx.shared.vigil.note_copy(&mut self.is_uneasy, !is_at_ease);
        let shut_out = self.shut_out_site(cx.durable);
        self.routes =
            Site::BOTH.map(|site| match is_barred(cx.durable, site) || shut_out == Some(site) {
                true => Route::Closed,
                false if route != Route::Closed && self.unlogged_cuts.has(site) => Route::Soon,
                false => route,
            });
        let routing = |site: Site| (self.routes[site.index()], absence_of(cx.durable, site));
        cx.shared.announce_routes(cx.group, Some(cx.durable.placement.shard), routing);
        // Only its gateway can tell whether a member that is idle has been cut off.
        let minds_cuts = cx.durable.log.fences().values().any(Fences::may_have_members);
        cx.shared.clients.attend(cx.now, &mut cx.shared.connections, cx.group, minds_cuts);
    }

    fn route(&mut self, cx: &mut Cx) -> Route {
        let Some(config) = cx.membership().filter(|it| !self.is_doubtful(it)) else {
            return Route::Closed;
        };
        let up = |peer| cx.shared.connections.is_up(peer);
        let shard = cx.durable.placement.shard;
        let backed = self.is_backed(config, shard, up);
        let preference =
            match config.site_leader(shard, cx.durable.placement.site) == Some(cx.shared.id) {
                _ if holds_writes(cx) => Preference::HoldsWrites,
                _ if cx.shared.space.nearly_full => Preference::NearlyFull,
                true => cx.shared.queries.slowness.unwrap_or(Preference::Leader),
                false => cx.shared.queries.slowness.unwrap_or(Preference::Sibling),
            };
        let may_omit = usize::from(cx.durable.quorum() == QuorumState::AllButOne);
        // No witness can help a group that needs both sites while they are cut apart.
        let is_cut = config.is_crossed() && !self.other_site(cx.durable.placement.site).any(up);
        let hopeful = (cx.shared.reaches_a_witness() && !is_cut)
            || (self.proposer_client.is_confirmed()
                && self.peers.unreachable(cx, config).len() <= may_omit
                && self.is_seen_from_outside(config, shard, up));
        if backed || hopeful {
            self.isolated_since = None;
            return if backed { Route::Open(preference) } else { Route::Soon };
        }
        let since = *self.isolated_since.get_or_insert(cx.now);
        match cx.has_passed(since.max(cx.shared.connections.awake_since()) + ISOLATION) {
            true => Route::Closed,
            false => Route::Soon,
        }
    }

    pub(in crate::node) fn status(
        &self,
        now: Instant,
        durable: &DurableReplica,
        shared: &Shared,
    ) -> ReplicaStatus {
        let is_synced = shared.journal.is_synced(self.proposer_client.acceptor_lsn());
        let sequencer =
            durable.acceptor.membership().and_then(|it| it.sequencer(durable.placement.shard));
        let scrub = (sequencer == Some(shared.id)).then(|| durable.log.scrub());
        let state = self.state(now, durable, shared);
        let serves = state == ReplicaState::Serving;
        let status = ReplicaStatus {
            group: durable.layout.group,
            key: durable.layout.key,
            placement: durable.placement,
            layout_revision: durable.layout.revision,
            settings: durable.layout.settings(),
            config: durable
                .acceptor
                .active_config
                .clone()
                .filter(|_| is_synced || durable.layout.founded),
            state,
            volumes: durable.log.volumes().iter().map(|(volume, size)| (*volume, *size)).collect(),
            fences: durable
                .log
                .fences()
                .iter()
                .filter_map(|(id, fences)| Some((*id, fences.status()?)))
                .collect(),
            omitted: durable.omitted.to_vec(),
            at_risk: self.at_risk(durable),
            resyncs: self.sources.status(now, durable),
            verify: scrub.and_then(|scrub| scrub.requested()),
            scrub: scrub.map(|scrub| ScrubStatus {
                scrubbed_bytes: durable.log.scrubbed_bytes(scrub),
                lag_seconds: self.view.as_ref().map_or(0, |view| view.scrub_lag(now).as_secs()),
                passes: scrub.passes,
                last_pass: scrub.last_pass,
            }),
            slowness: self.slowness(durable, shared),
            within_reach: self.peers.within_reach(now, shared, durable.acceptor.membership()),
            connected_peers: match serves {
                true => Vec::new(),
                false => self.peers.connected(shared, durable.acceptor.membership()),
            },
            unvouched: self.self_vouched || now < self.reports_loss_until,
            repaired_bytes: self.repaired_bytes,
            completeness: self.reported_completeness(durable, shared),
            version: durable.log.version(),
            lost_blocks: durable.lacking.lost().blocks(),
            unsaved: self.joiner.unsaved(durable),
            snapshots: durable.log.settled_snapshots().collect(),
            is_rolling_back: durable.log.is_rolling_back(),
            date: self.view.as_ref().and_then(|view| view.date()),
            locks: durable.log.reported_locks(),
            contents: SnapshotContents {
                kept_until: durable.kept_until().filter(|_| shared.in_force >= Version::FACTS),
                ..durable.log.reported_contents(shared.in_force)
            },
        };
        version_19::status(shared.in_force, status)
    }

    fn state(&self, now: Instant, durable: &DurableReplica, shared: &Shared) -> ReplicaState {
        let Some(config) = durable.acceptor.membership() else { return ReplicaState::Out };
        let holds_lease = |peer| shared.connections.holds_lease(now, peer);
        // The manager takes what a serving copy does not list for lost.
        if self.is_backed(config, durable.placement.shard, holds_lease)
            && !durable.log.has_inherited_changes()
        {
            return ReplicaState::Serving;
        }
        let absent = self.peers.members(config);
        let absent =
            absent.filter(|m| !matches!(m.member_state(config), Some(MemberState::Member { .. })));
        let mut absent: Vec<_> = absent.map(|peer| peer.placement.node).collect();
        for recorder in self.unheard_recorders(durable, shared) {
            if let (Peer::Node(node), Fitness::Unvouched) = (recorder, self.trust)
                && !absent.contains(&node)
            {
                absent.push(node);
            }
        }
        let is_linked =
            self.other_site(durable.placement.site).any(|peer| shared.connections.is_up(peer));
        ReplicaState::Waiting(match self.trust {
            _ if shared.connections.is_withdrawn() => Wait::Disk,
            _ if self.is_doubtful(config) => Wait::Promotion,
            Fitness::Trusted if absent.is_empty() && config.is_crossed() && !is_linked => {
                Wait::OtherSite
            }
            _ if absent.is_empty() || !self.proposer_client.is_confirmed() => Wait::Witness,
            _ => Wait::Members(absent),
        })
    }
}

/// The gateway's clock, if the request is a read for which that may stand in for a lease check.
pub(super) fn date_of_local_read(cx: &Cx, request: &Request) -> Option<Instant> {
    match *request {
        Request::LocalRead(.., clock) => Some(clock),
        Request::DatedRead(.., clock) if cx.durable.layout.reads == Reads::Local => Some(clock),
        _ => None,
    }
}

pub(super) fn holds_writes(cx: &Cx) -> bool {
    cx.membership().is_some_and(Config::holds_writes)
        && !mutants::active(Mutant::WriteWithComplements)
}

/// Whether the group's settings keep the hosts at `site` from using this copy.
fn is_barred(durable: &DurableReplica, site: Site) -> bool {
    // A site that is back with only some shards is still stale as a whole.
    let is_partial = |config: &Config| !config.is_whole_at(site) && !config.is_crossed();
    let is_stale =
        site != durable.placement.site || durable.acceptor.membership().is_some_and(is_partial);
    is_held(durable, site) || (is_stale && durable.layout.when_stale == WhenStale::Refuse)
}

/// The present absence of `site`, if its gateways must say when they have been cut off.
fn absence_of(durable: &DurableReplica, site: Site) -> Option<Absence> {
    let config = durable.acceptor.membership().filter(|config| !config.has_site(site))?;
    (!is_held(durable, site)).then_some(Absence(config.losses[site.index()]))
}

/// Whether it opens a path for a host whose own site is held. The host's older paths have never been away for long.
pub(in crate::node) fn is_of_held_host(cx: &Cx, change: &FenceChange) -> bool {
    matches!(change, FenceChange::Connect { attached, .. } if is_held(cx.durable, attached.site))
        && !mutants::active(Mutant::IgnoreHostsSite)
}

fn is_held(durable: &DurableReplica, site: Site) -> bool {
    durable.acceptor.active_config.as_ref().is_some_and(|it| it.holds(site, durable.layout.resume))
}

/// Whether this site could leave without its hosts' caches going stale. Caches go stale when their
/// hosts are shut out while others write. So it is enough that this site's hosts would be
/// forwarded, or that the other site's are held.
pub(super) fn may_exit_cleanly(durable: &DurableReplica) -> bool {
    durable.layout.when_stale == WhenStale::Forward
        || is_held(durable, durable.placement.site.other())
}
