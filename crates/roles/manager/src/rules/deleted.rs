//! Follows the shards' logs as to which volumes are deleted, and says when one is purged.

use twinsite_api::Name;
use twinsite_api::admin::DeletedVolume;
use twinsite_protocol::types::fence::{NameHash, Presence};
use twinsite_protocol::types::ids::VolumeId;
use twinsite_protocol::types::layout::VolumeSpec;

use super::{erasure, revisions, room, snapshots, unlisted};
use crate::catalog::{Deleted, Group, Volume};
use crate::clock;
use crate::error::Error;
use crate::state::State;

/// The most that a group keeps, which bounds its record and its layout.
const KEPT_MAX: usize = 1000;

/// Takes in the presence that the volume's log has.
pub(super) fn follow(state: &State, group: &Group, volume: &mut Volume, logged: Presence) {
    if logged <= volume.fence.presence {
        return;
    }
    volume.ordered_deletion.take_if(|ordered| logged.is_deleted() || *ordered <= logged);
    let Some(hash) = logged.named else {
        return volume.note_deletion(group.revision, state.time());
    };
    // The catalog has missed that, and the name that it has may be another volume's by now.
    let former = volume.deleted.take().map(|it| it.former_name);
    let name = former.filter(|it| state.wanted.volume(it).is_err()).unwrap_or(volume.name.clone());
    let is_right = NameHash::of(name.as_str()) == hash;
    if !is_right {
        volume.make_whole(group);
    }
    volume.name = if is_right { name } else { unlisted::volume_name(volume.spec.id) };
}

/// Lists the volumes that a backup has as deleted and their logs do not, as after a promotion.
pub(super) fn list_survivors(state: &State, group: &Group) -> Option<Group> {
    let has_survived = |volume: &Volume| {
        volume.deleted.is_some()
            && !(volume.unconfirmed || volume.fence.presence.is_deleted())
            && state
                .reports
                .serving_copies(group.id)
                .any(|it| it.placement.shard == volume.spec.shard)
    };
    let mut next = group.volumes.iter().any(has_survived).then(|| group.clone())?;
    for volume in next.volumes.iter_mut().filter(|it| has_survived(it)) {
        (volume.name, volume.deleted) = (unlisted::volume_name(volume.spec.id), None);
        volume.name_is_given_up = true;
        volume.make_whole(group);
    }
    Some(next)
}

/// Lists the volumes as deleted that the record has as purged, and that a shard keeps for a lock. Only a
/// catalog that has been tampered with says so, since a purge is recorded once the shard has carried it out.
pub(super) fn list_locked(state: &State, group: &Group) -> Option<Group> {
    let (mut next, now) = (None::<Group>, state.agreed_date());
    let present = state.config(group.id).map(|it| it.id.timeline);
    for copy in state.reports.serving_copies(group.id).filter(|it| !it.locks.is_empty()) {
        // The last report of a lost survivor has the locks that its promotion has given up.
        if copy.config.as_ref().is_some_and(|it| Some(it.id.timeline) < present) {
            continue;
        }
        let ids = group.deleted_volumes.iter().map(|it| it.0);
        let locked = ids.filter(|id| copy.lock_of_volume(*id) > Some(now));
        for &(id, size) in locked.filter_map(|id| copy.volumes.iter().find(|it| it.0 == id)) {
            let purged = &next.as_ref().unwrap_or(group).deleted_volumes;
            let Some(at) = purged.iter().position(|it| it.0 == id) else { continue };
            if group.given_up.contains(&id) || !revisions::is_current(state, group) {
                continue;
            }
            let next = next.get_or_insert_with(|| revisions::raised(group));
            let spec = VolumeSpec { id, shard: copy.placement.shard, size };
            let mut volume = Volume::new(next.deleted_volumes.remove(at).1, spec);
            copy.fences
                .iter()
                .filter(|it| it.0 == id)
                .for_each(|it| volume.fence.merge(&it.1.policy));
            volume.committed = Some(size);
            volume.delete_at_once(next.revision, state.time());
            next.volumes.push(volume);
        }
    }
    next.filter(|it| it.check().is_ok())
}

/// Finds a deleted volume by its former name, or by its handle.
pub(crate) fn find<'a>(state: &'a State, name: &Name) -> Result<(&'a Group, &'a Volume), Error> {
    let mut found = state.wanted.groups().flat_map(|group| {
        let is_meant =
            |(volume, it): &(&Volume, &Deleted)| [&volume.name, &it.former_name].contains(&name);
        group.kept_volumes().filter(is_meant).map(move |(volume, _)| (group, volume))
    });
    match (found.next(), found.count()) {
        (Some(only), 0) => Ok(only),
        (Some(_), others) => Err(Error::SeveralDeleted { name: name.clone(), count: others + 1 }),
        (None, _) => Err(Error::NoSuchDeletedVolume(name.clone())),
    }
}

pub(crate) fn views(state: &State, group: &Group) -> impl Iterator<Item = DeletedVolume> {
    group.kept_volumes().map(|(volume, deleted)| {
        let locks = group
            .snapshots
            .iter()
            .filter(|it| it.locked_until.is_some() && snapshots::may_have(state, group, it, volume))
            .filter_map(|it| snapshots::lock(state, group, it));
        DeletedVolume {
            name: deleted.former_name.clone(),
            handle: volume.name.clone(),
            group: group.name.clone(),
            size_bytes: volume.spec.size,
            used_bytes: state.used_by_volume(group, volume),
            deleted: clock::rfc3339(deleted.at),
            kept_until: clock::rfc3339(locks.fold(deleted.kept_until(group).wall, Ord::max)),
        }
    })
}

/// The volumes that are to be purged now, each with the event that says why.
pub(crate) fn due(state: &State, group: &Group, needed: &room::Needed) -> Vec<(VolumeId, String)> {
    let mut kept = Vec::from_iter(
        group.kept_volumes().filter(|(it, _)| erasure::may_purge_unasked(state, group, it)),
    );
    kept.sort_by_key(|(_, deleted)| deleted.kept_until(group).counted);
    let (surplus, now) = (kept.len().saturating_sub(KEPT_MAX), state.time());
    let judge = |(age, (volume, deleted)): (usize, (&Volume, &Deleted))| {
        let why = match needed.volumes.get(&volume.spec.id) {
            _ if volume.is_purge_deferred => "both sites now have its clones".to_owned(),
            _ if now.has_reached(deleted.kept_until(group)) => "its day had passed".to_owned(),
            _ if deleted.is_unconfirmed => return None,
            Some(node) => format!("{node} needed its space"),
            None if age < surplus => format!("a group keeps {KEPT_MAX} at most"),
            None => return None,
        };
        Some((
            volume.spec.id,
            format!("deleted volume {} purged, because {why}", deleted.former_name),
        ))
    };
    kept.into_iter().enumerate().filter_map(judge).collect()
}

#[cfg(test)]
mod tests {
    use twinsite_protocol::types::ids::{ShardIndex, Site};

    use super::*;

    #[test]
    fn a_deletion_that_only_the_log_has_told_of_is_not_purged_for_its_space() {
        let name: Name = "v".parse().unwrap();
        let mut group = Group::new(name.clone(), Site::A, Default::default(), Vec::new());
        let state = State::new(Vec::new(), Vec::new());
        let mut volume = group.add_volume(name, ShardIndex(0), 512).clone();
        let logged = Presence { serial: 1, named: None };
        follow(&state, &group, &mut volume, logged);
        volume.fence.presence = logged;
        let volumes = [(volume.spec.id, "a-node-0".to_owned())].into();
        let needed = room::Needed { volumes, ..Default::default() };
        group.volumes = vec![volume];
        assert_eq!(due(&state, &group, &needed), []);
        group.volumes[0].deleted.as_mut().unwrap().is_unconfirmed = false;
        assert_eq!(due(&state, &group, &needed).len(), 1);
    }

    #[test]
    fn a_volume_is_purged_after_a_day_or_when_a_thousand_have_followed() {
        let name: Name = "v".parse().unwrap();
        let mut group = Group::new(name.clone(), Site::A, Default::default(), Vec::new());
        let state = State::new(Vec::new(), Vec::new());
        let mut delete = |hours_ago: u64| {
            let volume = group.add_volume(name.clone(), ShardIndex(0), 512);
            volume.fence.presence.serial = 1;
            let mut then = state.time();
            then.wall.0 -= hours_ago * 3_600_000;
            then.counted.0 -= hours_ago * 3_600_000;
            volume.note_deletion(1, then);
            volume.deleted.as_mut().unwrap().is_unconfirmed = false;
            let id = volume.spec.id;
            (
                id,
                Vec::from_iter(due(&state, &group, &Default::default()).into_iter().map(|it| it.0)),
            )
        };
        let ((young, none), (old, expired)) = (delete(23), delete(24));
        assert_eq!((none, expired), (vec![], vec![old]));
        (1..KEPT_MAX).for_each(|_| assert_eq!(delete(0).1, [old]));
        assert_eq!(delete(0).1, [old, young]);
    }
}
