//! Follows the [rollbacks and clones that one site may lack](twinsite_protocol::types::restores), and
//! says what a promotion does to them.

use twinsite_api::Name;
use twinsite_api::words::some_of;
use twinsite_protocol::types::restores::{Fate, Made, Restore};
use twinsite_protocol::types::scrub::Completeness;
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};

use super::{revisions, snapshots};
use crate::catalog::{Group, Origin, Volume};
use crate::error::Error;
use crate::state::State;

/// Returns the group's next record, if the reports call for one.
pub(super) fn follow(state: &State, group: &Group) -> Option<Group> {
    let unrecorded = unrecorded(state, group);
    if group.restores.is_empty() && group.missed_restores.is_none() && unrecorded.is_empty()
        || !revisions::is_current(state, group)
    {
        return None;
    }
    if !unrecorded.is_empty() {
        let mut next = group.clone();
        unrecorded
            .into_iter()
            .for_each(|it| next.restores.add(it.from, it.made, it.shards, it.era));
        return Some(next);
    }
    let config = state.config(group.id)?;
    if group.missed_restores.is_some_and(|it| it.era != config.era || config.exposed.is_empty()) {
        return Some(Group { missed_restores: None, ..group.clone() });
    }
    let serving = snapshots::serving(state, group);
    let ended_by = group.rollback_under_way().is_none().then_some(group.revision);
    // The origin may have the last good copy of a block that the resync could not bring.
    let lacks_blocks = |restore: &Restore| {
        let copies = state.reports.serving_copies(group.id);
        copies
            .filter(|it| restore.shards.contains(&it.placement.shard))
            .any(|it| it.lost_blocks > 0 || it.completeness != Completeness::Whole)
    };
    let news = group.restores.iter().filter_map(|it| match it.fate(&serving, ended_by)? {
        Fate::Mirrored if group.has_deferred_for(it) && lacks_blocks(it) => None,
        fate => Some((it, fate)),
    });
    let mut next = None;
    for (restore, fate) in news {
        let next = next.get_or_insert_with(|| revisions::raised(group));
        next.restores.note(restore, fate);
        if fate == Fate::Undone {
            let has_snapshot = serving.iter().any(|it| it.snapshots.contains(&restore.from));
            next.keep_origin(restore, has_snapshot);
        }
    }
    next
}

/// An earlier release's manager keeps no records. So during a split, each clone and the last rollback
/// get one, unless a report shows that the other site has them.
fn unrecorded(state: &State, group: &Group) -> Vec<Restore> {
    let config =
        state.config(group.id).filter(|it| !it.exposed.is_empty() && !group.snapshots.is_empty());
    let Some(config) = config else { return Vec::new() };
    let restore =
        |from, made, shards| Restore { from, made, shards, era: config.era, is_undone: false };
    let clones = group.volumes.iter().filter(|it| !it.is_being_deleted()).filter_map(|clone| {
        let (of, snapshot) = group.origin_of(clone).filter(|it| !it.0.is_being_deleted())?;
        let made = Made::Clone { volume: clone.spec.id, of: of.spec.id };
        Some(restore(
            snapshot.mark().filter(|_| !snapshot.is_given_up)?,
            made,
            [clone.spec.shard].into(),
        ))
    });
    let is_ready = |order| {
        group.snapshots.iter().any(|it| it.order == order && it.mark().is_some() && !it.is_given_up)
    };
    let rollback = group.last_rollback.iter().map(|it| &it.order);
    let rollback = rollback.filter(|it| is_ready(it.keeps) && is_ready(it.to.order));
    let rollback =
        rollback.map(|it| restore(it.to, Made::Rollback { keeps: it.keeps }, it.shards.clone()));
    let serving = snapshots::serving(state, group);
    let may_be_lacked = |restore: &Restore| {
        let mut exposed = config.exposed.iter().filter(|it| restore.shards.contains(&it.shard));
        exposed.any(|exposed| {
            let copies = state.reports.copies(group).map(|copy| copy.status);
            !copies
                .filter(|it| {
                    it.placement.shard == exposed.shard && it.placement.site != exposed.site
                })
                .any(|it| restore.is_listed_by(it))
        }) && restore.fate(&serving, None).is_none()
    };
    let is_recorded = |restore: &Restore| group.restores.iter().any(|it| it.made == restore.made);
    clones.chain(rollback).filter(|it| !is_recorded(it) && may_be_lacked(it)).collect()
}

/// Whether the volume is a clone that those of the `copies` which are its shard's lack, and cannot make.
fn is_lost_clone(volume: &Volume, copies: &[&ReplicaStatus]) -> bool {
    let Some(origin) = volume.origin.filter(|_| !volume.is_being_deleted()) else { return false };
    let mut copies = copies.iter().filter(|it| it.placement.shard == volume.spec.shard).peekable();
    copies.peek().is_some()
        && !copies.any(|copy| {
            let has = |id| copy.volumes.iter().any(|it| it.0 == id);
            has(volume.spec.id) || has(origin.volume) && copy.snapshots.contains(&origin.snapshot)
        })
}

/// Whether the volume is a clone that a promotion has given up.
pub(crate) fn is_given_up(state: &State, group: &Group, volume: &Volume) -> bool {
    volume.origin.is_some() && {
        let mut copies = snapshots::serving(state, group);
        copies.retain(|it| it.layout_revision >= volume.created_in);
        is_lost_clone(volume, &copies)
    }
}

pub(crate) fn require_not_given_up(
    state: &State,
    group: &Group,
    volume: &Volume,
) -> Result<(), Error> {
    match is_given_up(state, group, volume) {
        true => Err(Error::VolumeGivenUp(volume.name.clone())),
        false => Ok(()),
    }
}

/// The clones that would be given up if these copies were promoted.
pub(super) fn clones_lacking_from(group: &Group, copies: &[&ReplicaStatus]) -> Vec<Name> {
    group.volumes.iter().filter(|it| is_lost_clone(it, copies)).map(|it| it.name.clone()).collect()
}

/// The same for rollbacks, each by the snapshot to which it returned. One that an earlier release
/// ordered is known only by the snapshot that it keeps.
pub(super) fn rollbacks_lacking_from(group: &Group, copies: &[&ReplicaStatus]) -> Vec<Name> {
    let lacked = snapshots::lacking_from(group, copies);
    let lacked = group.kept_snapshots().filter(|it| lacked.contains(&it.name));
    let mut names = Vec::from_iter(lacked.filter_map(|it| it.before_rollback_to.clone()));
    let goes_back = copies.iter().any(|it| it.state == ReplicaState::Out);
    for restore in group.restores.iter().filter(|it| goes_back && !it.is_undone) {
        if let Made::Rollback { keeps } = restore.made
            && group.kept_snapshots().all(|it| it.order != keeps || it.mark().is_none())
            && let Some(target) = group.snapshots.iter().find(|it| it.order == restore.from.order)
            && !names.contains(&target.name)
        {
            names.push(target.name.clone());
        }
    }
    names
}

pub(super) fn warnings(state: &State, group: &Group) -> impl Iterator<Item = String> {
    let lost = group.live_volumes().filter(|it| is_given_up(state, group, it)).map(|clone| {
        if clone.origin == Some(Origin::unknown(clone.spec.id)) {
            return format!(
                "a promotion has given up volume {}, which may have been a clone; delete it",
                clone.name
            );
        }
        let is_origin =
            |it: &Volume| clone.origin.is_some_and(|origin| origin.volume == it.spec.id);
        let origin = group.kept_volumes().find(|(it, _)| is_origin(it));
        let advice = origin.map_or(String::new(), |(_, it)| {
            format!(
                ". `twinsite volume undelete {}` brings back what it was made from",
                it.former_name
            )
        });
        format!(
            "a promotion has given up clone {} with its snapshot; delete them both{advice}",
            clone.name
        )
    });
    let undone = group.restores.iter().filter(|it| it.is_undone);
    lost.chain(undone.filter_map(|it| undone_rollback(group, it))).chain(deferrals(group))
}

fn undone_rollback(group: &Group, restore: &Restore) -> Option<String> {
    let Made::Rollback { keeps } = restore.made else { return None };
    let find = |order| group.kept_snapshots().find(|it| it.order == order);
    let target = &find(restore.from.order).filter(|it| !it.is_given_up)?.name;
    let spare = find(keeps).map_or(target, |it| &it.name);
    Some(format!(
        "a promotion has undone the rollback to snapshot {target}; roll back again, or delete snapshot {spare} \
         to leave it at that"
    ))
}

fn deferrals(group: &Group) -> impl Iterator<Item = String> {
    let snapshots = group.deferred_snapshots().map(|it| it.name.as_str());
    let volumes = group.kept_volumes().filter(|(it, _)| it.is_purge_deferred);
    let volumes = volumes.map(|(_, it)| it.former_name.as_str());
    let both = [("snapshot", "delete", some_of(snapshots)), ("volume", "purge", some_of(volumes))];
    both.into_iter().filter(|(.., names)| !names.is_empty()).map(|(kind, verb, names)| {
        format!(
            "the deleted {kind}(s) {names} will be erased only once both sites have all of the rollbacks and \
             clones made from them. If their space is needed sooner, `twinsite {kind} {verb} --accept-data-loss` \
             erases them now, and a promotion may then lose data from before the split"
        )
    })
}
