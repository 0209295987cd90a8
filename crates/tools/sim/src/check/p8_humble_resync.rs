//! P8: a copy that is out serves nothing and never wins, and is sent only what it missed.

use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{GroupId, NodeId};
use twinsite_protocol::types::status::ReplicaStatus;

use super::{Verdict, require};
use crate::evidence::{Evidence, Request};
use crate::scenario::Weather;

/// A copy may go down before it has recorded that this many of the latest writes committed.
const UNSETTLED_WRITES: usize = 8;

pub(crate) fn on_success(evidence: &Evidence, request: &Request, server: NodeId) -> Verdict {
    let membership = evidence.membership(request.address.group);
    require!(
        membership.since(request.issued).any(|config| config.has(server))
            || membership.may_have_kept(server, request.address.shard, request.issued),
        "P8 a copy that is out served a request",
        "{server:?}: {request}"
    );
    Ok(())
}

/// Short of a promotion, each shard is carried on by a copy that was in sync.
pub(crate) fn on_succession(group: GroupId, old: &Config, new: &Config) -> Verdict {
    let carried = |shard| new.members_of(shard).any(|placement| old.has(placement.node));
    require!(
        new.id.timeline != old.id.timeline
            || old.members.iter().all(|placement| carried(placement.shard)),
        "P8 a copy that was out won",
        "{group:?} {new:?} after {old:?}"
    );
    Ok(())
}

/// After one clean fault, no more is copied back than was written.
pub(crate) fn on_copy(evidence: &Evidence, copy: &ReplicaStatus) -> Verdict {
    let (Weather::Clean(_), Some(fault)) = (&evidence.scenario.weather, evidence.first_fault)
    else {
        return Ok(());
    };
    for resync in copy.resyncs.iter().filter(|resync| resync.copied_bytes > 0) {
        let writes = || {
            let writes = evidence.history.writes(copy.group).rev();
            writes.filter(|write| write.address.shard == copy.placement.shard)
        };
        let missed = writes().filter(|write| !write.acknowledged_before(fault));
        let unsettled = writes().filter(|write| write.acknowledged_before(fault));
        let changed: u64 =
            missed.chain(unsettled.take(UNSETTLED_WRITES)).map(Request::footprint).sum();
        require!(
            resync.copied_bytes <= changed,
            "P8 resync copied more than had changed",
            "{:?} {resync:?} for {changed} bytes",
            copy.group
        );
    }
    Ok(())
}
