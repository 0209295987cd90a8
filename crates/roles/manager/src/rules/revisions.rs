//! Keeps a stale catalog from overriding the nodes.
//!
//! A node accepts the layout with the highest revision. The catalog may have been rolled back or
//! restored from a backup, so raising the revision of one of its records could undo later changes.
//! Only the nodes can reveal that a record is stale. Hence two rules:
//! - A group gets a new revision only after a member of every shard has reported, and no node has
//!   reported a newer layout.
//! - If a node reports a newer layout, the record takes that layout's settings and revision, and
//!   its volumes become unconfirmed until a serving copy lists them.

use twinsite_api::admin::ResumeMode;
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::fence::NameHash;
use twinsite_protocol::types::ids::ShardIndex;
use twinsite_protocol::types::layout::LayoutSettings;
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};

use super::health::GroupHealth;
use super::{fences, restores, snapshots, volumes};
use crate::catalog::Group;
use crate::clock;
use crate::error::Error;
use crate::state::State;

/// Returns the group's current record with a new revision, for a command to change and commit.
pub(crate) fn next(state: &State, group: &Group) -> Result<Group, Error> {
    current(state, group).map(|group| raised(&group))
}

/// Returns the group's record, updated from the nodes' reports. Fails if the members have not yet
/// confirmed that it is current.
pub(crate) fn current(state: &State, group: &Group) -> Result<Group, Error> {
    let group = refreshed(state, group).unwrap_or_else(|| group.clone());
    if !is_current(state, &group) {
        return Err(Error::MembersUnheard(group.name));
    }
    Ok(volumes::confirm_pending(state, &group).unwrap_or(group))
}

/// As [`next`], for a change that erases data. The record also has the deletions, undeletions and locks
/// that the logs have, so the group must serve.
pub(crate) fn next_for_erasing(state: &State, group: &Group) -> Result<Group, Error> {
    let group = current(state, group)?;
    let health = GroupHealth::of(state, &group);
    if !health.serves() {
        return Err(Error::Unavailable { group: group.name.clone(), reason: health.reason() });
    }
    let group = fences::follow(state, &group).unwrap_or(group);
    let group = restores::follow(state, &group).unwrap_or(group);
    Ok(raised(&snapshots::follow(state, &group).unwrap_or(group)))
}

/// As [`next`], for a group that has no image of the `lost` shards. No member of those can report,
/// so a copy of each other shard is enough. It need not be current, because a promotion may find no
/// better one. The volumes need not be confirmed either, since only a copy in service could do that.
pub(crate) fn next_without(
    state: &State,
    group: &Group,
    lost: &[ShardIndex],
) -> Result<Group, Error> {
    let has_reported =
        |shard| state.reports.copies(group).any(|it| it.status.placement.shard == shard);
    let is_known = !group.is_restored()
        && group.shards().all(|shard| lost.contains(&shard) || has_reported(shard))
        && newer_layout(state, group).is_none();
    if is_known { Ok(raised(group)) } else { Err(Error::MembersUnheard(group.name.clone())) }
}

/// Whether a member of every shard has reported since this manager started, and no node has
/// reported a newer layout.
pub(super) fn is_current(state: &State, group: &Group) -> bool {
    let Some(config) = state.config(group.id) else { return false };
    let has_reported = |shard| {
        state.reports.all_copies(group.id).any(|(node, copy)| {
            copy.placement.shard == shard && config.has(node) && copy.state != ReplicaState::Out
        })
    };
    !group.is_restored()
        && config.members.iter().all(|member| has_reported(member.shard))
        && newer_layout(state, group).is_none()
}

/// Returns the group with a higher revision. The revision is at least the wall-clock time in
/// milliseconds, so that it also exceeds that of a layout that only silent nodes hold.
pub(super) fn raised(group: &Group) -> Group {
    Group { revision: (group.revision + 1).max(clock::wall_time().0), ..group.clone() }
}

/// Rebuilds the record from a node's layout, if that is newer than the catalog's. The record takes
/// exactly that revision, so that a still newer layout is recognised when another node reports it.
pub(super) fn refreshed(state: &State, group: &Group) -> Option<Group> {
    with_layout_of(group, newer_layout(state, group)?, state.config(group.id)?)
}

/// Returns the record with the revision and settings of `copy`'s layout, unless those are invalid.
pub(super) fn with_layout_of(
    group: &Group,
    copy: &ReplicaStatus,
    config: &Config,
) -> Option<Group> {
    let LayoutSettings {
        prefer,
        when_stale,
        resume,
        placements,
        vacating,
        verify,
        scrub_period,
        resync,
        reads,
        schedules,
    } = copy.settings.clone();
    let mut group = Group {
        revision: copy.layout_revision,
        prefer,
        placements: placements.into_vec(),
        vacating: vacating.into_vec(),
        verify,
        reads,
        priority: resync.priority,
        resync_paused: resync.paused,
        ..group.clone()
    };
    if group.scrub_period() != scrub_period {
        group.scrub_period_seconds = Some(scrub_period.as_secs());
    }
    group.schedules.retain(|name, it| {
        let is_removed =
            schedules.as_ref().is_some_and(|all| !all.contains(&NameHash::of(name.as_str())));
        !is_removed || it.set_in > copy.layout_revision
    });
    group.options.when_stale = when_stale;
    group.options.resume = if resume.is_manual() { ResumeMode::Manual } else { ResumeMode::Auto };
    group.acknowledged = resume.acknowledged();
    let first_shard = group.placements.iter().filter(|placement| placement.shard == ShardIndex(0));
    group.options.copies_per_site = u8::try_from(first_shard.count() / 2).ok()?;
    let in_force =
        group.placements.iter().map(|placement| placement.shard).filter(|it| config.has_shard(*it));
    let last_shard = in_force.max()?;
    group.options.shards = last_shard.0.checked_add(1)?;
    for volume in &mut group.volumes {
        volume.mark_unconfirmed();
        volume.spec.shard = volume.spec.shard.min(last_shard);
    }
    group.mark_snapshots_unconfirmed();
    let is_under_way = group.rollback_under_way().is_some();
    group.last_rollback.iter_mut().for_each(|it| it.is_in_doubt |= is_under_way);
    group.withdraw_rollback();
    group.note_missed_restores(config);
    group.check().is_ok().then_some(group)
}

/// Returns the report with the highest layout revision above the catalog's. Nodes that neither have
/// a placement nor are needed by the configuration are ignored. A restored record has no layout that
/// could be sent, so for it any absent copy counts too: that may be the group's last image.
fn newer_layout<'a>(state: &'a State, group: &Group) -> Option<&'a ReplicaStatus> {
    let counts = |config: &Config, node| {
        config.has(node)
            || config.falls_back_on(node)
            || group.is_restored() && config.absent.iter().any(|it| it.node == node)
    };
    let has_placement = |node| {
        group.holders().any(|placement| placement.node == node)
            || state.config(group.id).is_some_and(|config| counts(config, node))
    };
    let copies = state.reports.all_copies(group.id);
    let newer =
        copies.filter(|(node, it)| it.layout_revision > group.revision && has_placement(*node));
    let listed = newer.map(|(_, copy)| copy).max_by_key(|copy| copy.layout_revision);
    // The copies may all have moved since the backup, in a timeline that its promotion has ended.
    let is_stranded = |copy: &&ReplicaStatus| {
        group.is_restored()
            && copy.state == ReplicaState::Out
            && !copy.volumes.is_empty()
            && state.config(group.id).is_some_and(|it| it.id.timeline.promotions > 0)
    };
    let stranded = state.reports.all_copies(group.id).map(|(_, copy)| copy).filter(is_stranded);
    listed.or_else(|| stranded.max_by_key(|copy| copy.layout_revision))
}
