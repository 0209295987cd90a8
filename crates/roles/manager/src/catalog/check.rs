//! Validates group records that come from a backup or from disk, and so may be damaged.

use std::collections::HashSet;

use twinsite_api::Name;
use twinsite_identity::group_id_of;
use twinsite_protocol::types::layout::{InvalidLayout, Layout};

use super::{Group, SCRUB_SECONDS, check_rule};

/// The reason why a group's record is not one that the manager could have written.
#[derive(Debug, thiserror::Error)]
pub(crate) enum InvalidGroup {
    #[error("its key does not match its id")]
    Key,
    #[error("its copies do not match its numbers of shards and of copies per site")]
    Shape,
    #[error("its revision is out of range")]
    Revision,
    #[error("its scrub period is out of range")]
    ScrubPeriod,
    #[error("a schedule is out of range")]
    Schedule,
    #[error("it has two volumes called {0}")]
    RepeatedName(Name),
    #[error("volume {0} is recorded as larger than it was ever made")]
    CommittedSize(Name),
    #[error(transparent)]
    Layout(#[from] InvalidLayout),
}

impl Group {
    pub(crate) fn check(&self) -> Result<(), InvalidGroup> {
        if group_id_of(self.key) != self.id {
            return Err(InvalidGroup::Key);
        }
        // Revisions are times in milliseconds, and there must always be a higher one.
        if i64::try_from(self.revision).is_err() {
            return Err(InvalidGroup::Revision);
        }
        if self.scrub_period_seconds.is_some_and(|seconds| !SCRUB_SECONDS.contains(&seconds)) {
            return Err(InvalidGroup::ScrubPeriod);
        }
        if self.schedules.values().any(|schedule| check_rule(schedule.rule).is_err()) {
            return Err(InvalidGroup::Schedule);
        }
        let volumes = self.volumes.iter().map(|volume| volume.spec).collect();
        let deleted_volumes = self.deleted_volumes.iter().map(|(id, _)| *id).collect();
        Layout { volumes, deleted_volumes, given_up_volumes: Vec::new(), ..self.layout() }
            .check()?;

        let is_placed = |shard| self.placements.iter().any(|placement| placement.shard.0 == shard);
        let last_shard = self.options.shards.checked_sub(1);
        if !(1..=2).contains(&self.options.copies_per_site) || !last_shard.is_some_and(is_placed) {
            return Err(InvalidGroup::Shape);
        }
        let mut names = HashSet::new();
        for volume in &self.volumes {
            if volume.deleted.is_none() && !names.insert(&volume.name) {
                return Err(InvalidGroup::RepeatedName(volume.name.clone()));
            } else if volume.committed > Some(volume.spec.size) {
                return Err(InvalidGroup::CommittedSize(volume.name.clone()));
            }
        }
        Ok(())
    }
}
