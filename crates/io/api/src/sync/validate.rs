//! Checks a call before the manager merges any of it. See [`twinsite_protocol::types::validate`].

use std::time::{Duration, SystemTime};

use twinsite_protocol::types::fence::{FencePolicy, FenceStatus};
use twinsite_protocol::types::layout::LayoutSettings;
use twinsite_protocol::types::layout::SHARDS_MAX;
use twinsite_protocol::types::snapshot::{SNAPSHOTS_MAX, SnapshotContents};
use twinsite_protocol::types::status::{
    Arbitration, GroupStatus, ReplicaState, ReplicaStatus, Wait,
};
use twinsite_protocol::types::validate::{self, Validate, Validity, at_most, per_copy, require};

use super::wire::{Call, GatewayReport, LaneReport, NodeReport, Notice, WitnessReport};
use super::{DivergedSetStatus, DivergedStatus, Removals, SignedRemovals};

/// The most nodes that a list of removals names.
const REMOVALS_MAX: usize = 1 << 13;

/// The longest path, explanation or certificate, in bytes.
const TEXT_LEN_MAX: usize = 8 << 10;

/// No certificate lasts beyond the year 9999.
const EXPIRY_MAX: Duration = Duration::from_secs(253_402_300_799);

/// The body of a report.
pub trait ValidateBody {
    fn validate_body(&self) -> Validity;
}

impl<Id, Body: ValidateBody> Validate for Call<Id, Body> {
    fn validate(&self) -> Validity {
        let Call { id: _, run: _, applied: _, report, metrics: _, certificate_expires, removals } =
            self;
        let expires_in_time = *certificate_expires <= SystemTime::UNIX_EPOCH + EXPIRY_MAX;
        require(expires_in_time, "no certificate lasts so long")?;
        removals.validate()?;
        report.as_ref().map_or(Ok(()), |report| report.body.validate_body())
    }
}

impl Validate for Removals {
    fn validate(&self) -> Validity {
        at_most(self.iter().count(), REMOVALS_MAX)?;
        self.iter().try_for_each(|(_, removal)| validate::counters([removal.revision]))
    }
}

impl Validate for SignedRemovals {
    fn validate(&self) -> Validity {
        at_most(self.revoked.len(), super::REVOKED_MAX).and(self.scopes.validate())?;
        at_most(self.certificate.len(), TEXT_LEN_MAX).and(self.removals.validate())
    }
}

impl ValidateBody for NodeReport {
    fn validate_body(&self) -> Validity {
        // A copy's status is validated by itself. A hostile peer can lead an honest node into an
        // invalid one, which must not silence the node's other groups.
        let NodeReport { lanes, disk: _ } = self;
        require((1..=u8::MAX.into()).contains(&lanes.len()), "no node has that many lanes")?;
        let diverged = lanes
            .iter()
            .flat_map(|LaneReport { copies: _, diverged, traffic: _, usage: _ }| &diverged.changed);
        for DivergedStatus { group: _, key: _, sets, revision: _, trouble } in diverged {
            let paths = sets
                .iter()
                .map(|DivergedSetStatus { set: _, bytes: _, extents: _, path, exported: _ }| path);
            paths.chain(trouble).try_for_each(|text| at_most(text.len(), TEXT_LEN_MAX))?;
        }
        Ok(())
    }
}

/// The manager keeps one report for each gateway, and adopts only names, hosts and detachments from it.
impl ValidateBody for GatewayReport {
    fn validate_body(&self) -> Validity {
        let is_bounded = crate::TroubledGuest::are_within_limits(&self.status.guests);
        require(is_bounded, "no gateway reports so many guests, or so long a name")
    }
}

/// Each status and notice is validated by itself, as a node's are.
impl ValidateBody for WitnessReport {
    fn validate_body(&self) -> Validity {
        let WitnessReport { groups: _, notices: _ } = self;
        Ok(())
    }
}

/// Checks the lists whose length decides how much work a status causes, and the numbers that the
/// manager adopts. The other numbers are only shown.
pub fn validate_copy(status: &ReplicaStatus) -> Validity {
    let ReplicaStatus { placement, layout_revision, settings, config, state, .. } = status;
    let ReplicaStatus { volumes, omitted, resyncs, .. } = status;
    let LayoutSettings { placements, vacating, verify, .. } = settings;
    placement.validate().and(config.validate())?;
    at_most(status.locks.len(), SNAPSHOTS_MAX + volumes.len())?;
    let SnapshotContents { shards, created_after, volume_locks, kept_until: _ } = &status.contents;
    at_most(shards.len(), SNAPSHOTS_MAX)?;
    shards.iter().try_for_each(|(_, shards)| at_most(shards.len(), SHARDS_MAX.into()))?;
    at_most(created_after.len().max(volume_locks.len()), volumes.len())?;
    at_most(settings.schedules.as_ref().map_or(0, |it| it.len()), SNAPSHOTS_MAX)?;
    validate::counters([*layout_revision, *verify])?;
    per_copy(placements).and(per_copy(vacating)).and(per_copy(omitted)).and(per_copy(resyncs))?;
    validate::placements(placements.iter().chain(vacating).copied())?;
    if let ReplicaState::Waiting(Wait::Members(members)) = state {
        per_copy(members)?;
    }
    volumes.iter().try_for_each(|(_, size)| validate::volume_size(*size))
}

/// The catalog takes these counters, and a backup in which one cannot rise is not restored.
///
/// Each fence of a status is validated by itself. A hostile member can put an invalid one into the
/// log for good, which must not hide the honest copies of its group.
pub fn validate_fence(status: &FenceStatus) -> Validity {
    let FencePolicy {
        revoked,
        access,
        has_detached_host: _,
        release,
        barred: _,
        barred_as_of: _,
        presence,
        resumed,
        registrations,
        namespace,
        resumed_all,
    } = &status.policy;
    validate::counters([
        revoked.bound().0,
        access.epoch.0,
        release.serial,
        presence.serial,
        resumed.serial.max(*resumed_all),
    ])?;
    registrations.values().try_for_each(|it| validate::counters([*it]))?;
    require(namespace.is_none_or(|it| it < 1 << 30), "the id of a namespace has no room to rise")?;
    status.validate()
}

pub fn validate_group(status: &GroupStatus) -> Validity {
    let GroupStatus { config, waiting_for, heard, promoted_images, watermarks, .. } = status;
    per_copy(watermarks).and(validate::tail_limits(&status.tail_limits))?;
    watermarks.iter().try_for_each(|(shard, index)| shard.validate().and(index.validate()))?;
    config.validate().and(per_copy(waiting_for)).and(per_copy(heard))?;
    promoted_images.iter().try_for_each(|images| per_copy(images))
}

pub fn validate_notice(notice: &Notice) -> Validity {
    match notice {
        Notice::Arbitration(Arbitration { group: _, at: _, config, rule: _ }) => config.validate(),
        Notice::Promotion(..) => Ok(()),
    }
}
