//! P8: a replica that is not a member serves no request and never wins an arbitration, and its
//! resync sends only what it missed.

use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{GroupId, NodeId};
use twinsite_protocol::types::status::ReplicaStatus;

use super::{Verdict, require};
use crate::evidence::{Evidence, Request};
use crate::scenario::FaultProfile;

/// The number of recent writes whose commit a replica may not have recorded when it goes down. A
/// resync may send these again.
const UNSETTLED_WRITES: usize = 8;

pub(crate) fn on_success(evidence: &Evidence, request: &Request, server: NodeId) -> Verdict {
    let mut configs = evidence.membership(request.address.group).since(request.issued);
    require!(
        configs.any(|config| config.has(server)),
        "P8 a copy that is out served a request",
        "{server:?}: {request}"
    );
    Ok(())
}

/// Checks that each shard keeps at least one of its old members, unless the change is a promotion.
pub(crate) fn on_config_change(group: GroupId, old: &Config, new: &Config) -> Verdict {
    let carried = |shard| new.members_of(shard).any(|placement| old.has(placement.node));
    require!(
        new.id.timeline != old.id.timeline
            || old.members.iter().all(|placement| carried(placement.shard)),
        "P8 a copy that was out won",
        "{group:?} {new:?} after {old:?}"
    );
    Ok(())
}

/// Checks that, after one clean fault, a resync copies no more bytes than were written.
pub(crate) fn on_replica_status(evidence: &Evidence, replica: &ReplicaStatus) -> Verdict {
    let (FaultProfile::Clean(_), Some(fault)) = (&evidence.scenario.profile, evidence.first_fault)
    else {
        return Ok(());
    };
    for resync in replica.resyncs.iter().filter(|resync| resync.copied_bytes > 0) {
        let writes = || {
            let writes = evidence.history.writes(replica.group).rev();
            writes.filter(|write| write.address.shard == replica.placement.shard)
        };
        let missed = writes().filter(|write| !write.acknowledged_before(fault));
        let unsettled = writes().filter(|write| write.acknowledged_before(fault));
        let changed: u64 =
            missed.chain(unsettled.take(UNSETTLED_WRITES)).map(Request::footprint).sum();
        require!(
            resync.copied_bytes <= changed,
            "P8 resync copied more than had changed",
            "{:?} {resync:?} for {changed} bytes",
            replica.group
        );
    }
    Ok(())
}
