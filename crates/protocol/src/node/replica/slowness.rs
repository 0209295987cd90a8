//! What a copy does when its disk or its paths are too slow, by the rule in [`crate::pace`].
//!
//! A path has two ends, so a member that it fails suspects the other, and the witness picks one as
//! at a cut. If the member's other paths drop large messages too, the fault is probably its own, and
//! it reports late so that the other end wins.
//!
//! A disk has one owner, who asks to be removed, as a full node does. The other members suspect it
//! too, so that the witness does not wait long for its answer.

use std::time::Duration;

use super::Replica;
use crate::membership::{HealthCheck, Report};
use crate::node::durable_state::DurableReplica;
use crate::node::peers::PeerReplica;
use crate::node::shared::{Cx, Shared};
use crate::pace::Pauses;
use crate::types::scrub::Completeness;
use crate::types::status::Slowness;
use crate::types::time::Instant;
use crate::wire::message::DiskSpeed;

/// How long a member whose pings fail leaves an arbitration to the others. After that it takes part,
/// since their pings may be failing too.
const YIELD: Duration = Duration::from_secs(3);

/// What a member needs in order to delay its part in an arbitration.
#[derive(Default)]
pub(super) struct Dispute {
    /// The health check that the last report answered.
    answered: HealthCheck,
    /// Since when reports have been delayed, and whether they have had suspects.
    delayed: Option<(Instant, bool)>,
}

impl Replica {
    /// Whether `report` must wait, because it could win an arbitration over a path that does too
    /// little, and this node seems to be at fault. The witness then takes the copy for silent.
    pub(super) fn delays(&mut self, cx: &mut Cx, report: &Report) -> bool {
        let is_slow = |peer: &PeerReplica| cx.shared.connections.verdict(peer.id()).holds_out;
        let has_slow_path = cx.membership().is_some_and(|it| self.peers.members(it).any(is_slow));
        let Dispute { answered, delayed } = &mut self.dispute;
        let accuses = !report.suspects.is_empty();
        let has_yielded = accuses && delayed.is_some_and(|it| it.1 && cx.now >= it.0 + YIELD);
        // The pings go out as soon as a path is slow, so that a sound node has its answers in time.
        let is_at_fault = has_slow_path
            && !has_yielded
            && !cx.shared.passes_pings(cx.now, cx.durable.placement.site);
        if is_at_fault && (accuses || report.answered > *answered) {
            delayed.take_if(|(_, accused)| *accused != accuses);
            let (since, _) = *delayed.get_or_insert((cx.now, accuses));
            if !cx.has_passed(since + YIELD) {
                return true;
            }
        }
        delayed.take_if(|_| !has_yielded);
        *answered = report.answered;
        false
    }

    /// A copy leaves only if the shard would be quick without it, so disks that are all slow remove
    /// nobody. Nor does it leave beside a copy that lacks blocks, which only it may have, or beside one
    /// that would refuse every write.
    pub(super) fn disk_speed(&self, durable: &DurableReplica, shared: &Shared) -> DiskSpeed {
        let is_member = durable.acceptor.membership().is_some();
        let has_unfit_disk = if is_member { shared.disk.has_failed } else { shared.disk.holds_out };
        let pauses = shared.pauses.verdict();
        let cannot_serve = has_unfit_disk || pauses.hardly_runs;
        let is_unfit = cannot_serve || !is_member && pauses.holds_out;
        let is_better = |peer: &PeerReplica| {
            peer.disk() == Some(DiskSpeed::Normal)
                && (cannot_serve || Pauses::is_steady(shared.connections.lost_ago(peer.id())))
        };
        match is_unfit && self.has_members_that(durable, is_better) {
            true => DiskSpeed::TooSlow,
            false if shared.disk.is_slow || pauses.is_slow => DiskSpeed::Slow,
            false if self.completeness(durable) != Completeness::Whole => DiskSpeed::Slow,
            false if shared.space.nearly_full || shared.space.full => DiskSpeed::Slow,
            false => DiskSpeed::Normal,
        }
    }

    /// Whether the other members, or those of the other site, all pass the test.
    fn has_members_that(
        &self,
        durable: &DurableReplica,
        pass: impl Fn(&PeerReplica) -> bool,
    ) -> bool {
        let Some(config) = &durable.acceptor.active_config else { return false };
        let all_pass = |counts: &dyn Fn(&&PeerReplica) -> bool| {
            let mut members = self.peers.members(config).filter(counts).peekable();
            members.peek().is_some() && members.all(&pass)
        };
        all_pass(&|_| true) || all_pass(&|peer| peer.placement.site != durable.placement.site)
    }

    /// What makes this copy leave the shard, or keeps it out.
    pub(super) fn slowness(&self, durable: &DurableReplica, shared: &Shared) -> Option<Slowness> {
        if self.disk_speed(durable, shared) == DiskSpeed::TooSlow {
            return Some(if shared.disk.holds_out { Slowness::Disk } else { Slowness::Pauses });
        }
        let config = durable.acceptor.active_config.as_ref()?;
        let is_member = durable.acceptor.membership().is_some();
        let mut verdicts = self.peers.members(config).map(|it| shared.connections.verdict(it.id()));
        verdicts
            .any(|verdict| if is_member { verdict.has_failed } else { verdict.holds_out })
            .then_some(Slowness::Path)
    }
}
