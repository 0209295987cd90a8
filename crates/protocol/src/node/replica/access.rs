//! Whether a replica may serve, and what it tells gateways and the manager about that.

use std::time::Duration;

use super::Replica;
use crate::config::{Config, ExposedShard};
use crate::ids::{Peer, ShardIndex, Site};
use crate::layout::WhenStale;
use crate::membership::Fitness;
use crate::message::{Preference, QuorumState, Route, Stance};
use crate::node::host::{Cx, Host};
use crate::node::ledger::Copy;
use crate::node::view::OpenView;
use crate::sabotage::{self, Bug};
use crate::status::{CopyState, CopyStatus, ScrubStatus, Wait};
use crate::time::Instant;

/// How long hosts are kept waiting by a copy that has nobody to turn to.
const ISOLATION: Duration = Duration::from_secs(1);

impl Replica {
    /// Checked after a request has arrived, and before it is numbered or read.
    pub(super) fn may_serve(&self, cx: &Cx) -> bool {
        // A note that has not been considered yet may have taken a lease back.
        !self.stirred && self.holds_leases(cx)
    }

    pub(super) fn holds_leases(&self, cx: &Cx) -> bool {
        let ignore = sabotage::active(Bug::IgnoreLeases);
        let leased = |peer| cx.host.sessions.holds_lease(cx.now, peer) || ignore;
        cx.membership().is_some_and(|config| self.is_backed(config, cx.copy.seat.shard, leased))
    }

    /// Whether the view is in order, and everyone whose lease it takes is `behind` us.
    fn is_backed(&self, config: &Config, shard: ShardIndex, behind: impl Fn(Peer) -> bool) -> bool {
        self.trust == Fitness::Trusted
            && self.view.as_ref().is_some_and(OpenView::is_established)
            && self.participants(config).all(|mate| behind(mate.peer()))
            && self.is_seen_from_outside(config, shard, behind)
    }

    /// A shard whose members all lie in one site also needs a lease from the witness or the other
    /// site's copy of the shard, so that a promotion stops it. If its site lacks some other shard, it
    /// needs one from any node across the link as well, since each site would otherwise serve its own
    /// part of the group through a split.
    fn is_seen_from_outside(
        &self,
        config: &Config,
        shard: ShardIndex,
        behind: impl Fn(Peer) -> bool,
    ) -> bool {
        let Some(&ExposedShard { site, .. }) = config.exposure_of(shard) else { return true };
        if config.is_crossed() && !sabotage::active(Bug::ServeCrossedInSplit) {
            let is_linked = self.other_site(site).any(&behind);
            if !is_linked || sabotage::active(Bug::ServeCrossedAfterPromotion) {
                return is_linked;
            }
        }
        let witness = self
            .proposer_client
            .announcement_on(config)
            .map(|announcement| announcement.term.witness);
        let mut outsiders = self.mates.iter().filter(|mate| mate.seat.site != site);
        witness.is_some_and(|witness| behind(Peer::Witness(witness)))
            || outsiders.any(|mate| mate.stance(config) == Some(Stance::Out) && behind(mate.peer()))
            || sabotage::active(Bug::ServeIsolated)
    }

    pub(super) fn update_routes(&mut self, cx: &mut Cx) {
        let route = self.route(cx);
        self.routes = Site::BOTH.map(|site| match is_barred(cx.copy, site) {
            true => Route::Closed,
            false => route,
        });
        cx.host.announce_routes(cx.group, |site| self.routes[site.index()]);
    }

    fn route(&mut self, cx: &mut Cx) -> Route {
        let Some(config) = cx.membership().filter(|_| self.trust != Fitness::Doubtful) else {
            return Route::Closed;
        };
        let up = |peer| cx.host.sessions.is_up(peer);
        let shard = cx.copy.seat.shard;
        let backed = self.is_backed(config, shard, up);
        let preference = match config.lead(shard, cx.copy.seat.site) == Some(cx.host.id) {
            _ if cx.host.nearly_full => Preference::NearlyFull,
            true => Preference::Lead,
            false => Preference::Sibling,
        };
        let may_omit = usize::from(cx.copy.quorum() == QuorumState::AllButOne);
        // No witness can help a group that needs both sites while they are cut apart.
        let is_cut = config.is_crossed() && !self.other_site(cx.copy.seat.site).any(up);
        let hopeful = (cx.host.reaches_a_witness() && !is_cut)
            || (self.proposer_client.is_confirmed()
                && self.mates.unreachable(cx, config).len() <= may_omit
                && self.is_seen_from_outside(config, shard, up));
        if backed || hopeful {
            self.isolated_since = None;
            return if backed { Route::Open(preference) } else { Route::Soon };
        }
        let since = *self.isolated_since.get_or_insert(cx.now);
        match cx.has_passed(since.max(cx.host.sessions.awake_since()) + ISOLATION) {
            true => Route::Closed,
            false => Route::Soon,
        }
    }

    pub(in crate::node) fn status(&self, now: Instant, copy: &Copy, host: &Host) -> CopyStatus {
        let durable = host.journal.is_synced(self.proposer_client.acceptor_lsn());
        let sequencer = copy.acceptor.membership().and_then(|it| it.sequencer(copy.seat.shard));
        let scrub = (sequencer == Some(host.id)).then(|| copy.log.scrub());
        CopyStatus {
            group: copy.layout.group,
            key: copy.layout.key,
            seat: copy.seat,
            layout_revision: copy.layout.revision,
            settings: copy.layout.settings(),
            config: copy.acceptor.active_config.clone().filter(|_| durable || copy.layout.founded),
            state: self.state(now, copy, host),
            volumes: copy.log.volumes().iter().map(|(volume, size)| (*volume, *size)).collect(),
            fences: copy.log.fences().iter().map(|(id, fences)| (*id, fences.status())).collect(),
            omitted: copy.omitted.to_vec(),
            at_risk: self.at_risk(copy),
            resyncs: self.sources.status(now, copy),
            verify: scrub.and_then(|scrub| scrub.requested()),
            scrub: scrub.map(|scrub| ScrubStatus {
                scrubbed_bytes: scrub.scrubbed_bytes(copy.log.volumes()),
                lag_seconds: self.view.as_ref().map_or(0, |view| view.scrub_lag(now).as_secs()),
                passes: scrub.passes,
                last_pass: scrub.last_pass,
            }),
            unvouched: self.self_vouched,
            repaired_bytes: self.repaired_bytes,
        }
    }

    fn state(&self, now: Instant, copy: &Copy, host: &Host) -> CopyState {
        let Some(config) = copy.acceptor.membership() else { return CopyState::Out };
        if self.is_backed(config, copy.seat.shard, |peer| host.sessions.holds_lease(now, peer)) {
            return CopyState::Serving;
        }
        let absent = self.mates.members(config);
        let absent = absent.filter(|m| !matches!(m.stance(config), Some(Stance::Member { .. })));
        let absent: Vec<_> = absent.map(|mate| mate.seat.node).collect();
        let is_linked = self.other_site(copy.seat.site).any(|peer| host.sessions.is_up(peer));
        CopyState::Waiting(match self.trust {
            _ if host.sessions.is_withdrawn() => Wait::Disk,
            Fitness::Doubtful => Wait::Promotion,
            Fitness::Trusted if absent.is_empty() && config.is_crossed() && !is_linked => {
                Wait::OtherSite
            }
            _ if absent.is_empty() || !self.proposer_client.is_confirmed() => Wait::Witness,
            _ => Wait::Members(absent),
        })
    }
}

/// Whether the group's settings keep the hosts at `site` from using this copy.
fn is_barred(copy: &Copy, site: Site) -> bool {
    // A site that is back with only some shards is still stale as a whole.
    let is_partial = |config: &Config| !config.is_whole_at(site) && !config.is_crossed();
    let is_stale = site != copy.seat.site || copy.acceptor.membership().is_some_and(is_partial);
    is_held(copy, site) || (is_stale && copy.layout.when_stale == WhenStale::Refuse)
}

fn is_held(copy: &Copy, site: Site) -> bool {
    copy.acceptor.active_config.as_ref().is_some_and(|it| it.holds(site, copy.layout.resume))
}

/// Caches go stale when their hosts are shut out while others write. So it is enough that this
/// site's hosts would be forwarded, or that the other site's are held.
pub(super) fn may_exit_cleanly(copy: &Copy) -> bool {
    copy.layout.when_stale == WhenStale::Forward || is_held(copy, copy.seat.site.other())
}
