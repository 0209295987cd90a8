//! What a copy does when its disk or its paths are too slow, by the rule in [`crate::pace`].
//!
//! A path has two ends, so a member that it fails suspects the other, and the witness picks one as
//! at a cut. A disk has one owner, who asks to be removed, as a full node does. The other members
//! suspect it too, so that the witness does not wait long for its answer.

use super::Replica;
use crate::node::durable_state::DurableReplica;
use crate::node::peers::PeerReplica;
use crate::node::shared::Shared;
use crate::types::scrub::Completeness;
use crate::types::status::Slowness;
use crate::wire::message::DiskSpeed;

impl Replica {
    /// A copy leaves only if the shard would be quick without it, so disks that are all slow remove
    /// nobody. Nor does it leave beside a copy that lacks blocks, which only it may have.
    pub(super) fn disk_speed(&self, durable: &DurableReplica, shared: &Shared) -> DiskSpeed {
        let is_member = durable.acceptor.membership().is_some();
        let is_unfit = if is_member { shared.disk.has_failed } else { shared.disk.holds_out };
        match is_unfit && self.has_quick_members(durable) {
            true => DiskSpeed::TooSlow,
            false if shared.disk.is_slow => DiskSpeed::Slow,
            false if self.completeness(durable) != Completeness::Whole => DiskSpeed::Slow,
            false => DiskSpeed::Normal,
        }
    }

    /// Whether the other members, or those of the other site, all have quick disks.
    fn has_quick_members(&self, durable: &DurableReplica) -> bool {
        let Some(config) = &durable.acceptor.active_config else { return false };
        let are_quick = |counts: &dyn Fn(&&PeerReplica) -> bool| {
            let mut members = self.peers.members(config).filter(counts).peekable();
            members.peek().is_some() && members.all(|peer| peer.disk() == Some(DiskSpeed::Normal))
        };
        are_quick(&|_| true) || are_quick(&|peer| peer.placement.site != durable.placement.site)
    }

    /// What makes this copy leave the shard, or keeps it out.
    pub(super) fn slowness(&self, durable: &DurableReplica, shared: &Shared) -> Option<Slowness> {
        if self.disk_speed(durable, shared) == DiskSpeed::TooSlow {
            return Some(Slowness::Disk);
        }
        let config = durable.acceptor.active_config.as_ref()?;
        let is_member = durable.acceptor.membership().is_some();
        let mut verdicts = self.peers.members(config).map(|it| shared.connections.verdict(it.id()));
        verdicts
            .any(|verdict| if is_member { verdict.has_failed } else { verdict.holds_out })
            .then_some(Slowness::Path)
    }
}
