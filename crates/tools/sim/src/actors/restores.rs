//! An operator who rolls groups back and clones volumes, and the manager's part in that.

use std::collections::BTreeSet;

use twinsite_protocol::gateway::Tag;
use twinsite_protocol::types::extent::{BLOCK, SECTOR};
use twinsite_protocol::types::ids::{GroupId, ShardIndex, VolumeId};
use twinsite_protocol::types::restores::Made;
use twinsite_protocol::types::snapshot::{
    LogDate, PauseId, RollbackOrder, SnapshotMark, SnapshotOrder,
};
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};

use super::manager::create_volume;
use super::snapshots::serving;
use crate::agenda::ms;
use crate::coverage::Mark;
use crate::evidence::sector::Value;
use crate::evidence::{Evidence, Reliance, Rollback};
use crate::script::Operator;
use crate::world::World;
use twinsite_protocol::types::version::Version;

const VOLUMES_MAX: usize = 6;

/// May turn the snapshot that has just been ordered into a rollback, or else order a clone.
pub(super) fn chore(world: &mut World, evidence: &mut Evidence, group: GroupId) {
    let orders = &evidence.layout(group).snapshots;
    let kept = evidence
        .snapshots
        .ordered
        .iter()
        .filter(|(order, it)| it.group == group && !orders.deleted.contains(order));
    let marks = kept.filter_map(|(&order, it)| Some(SnapshotMark { order, id: it.taken?.1 }));
    let known = Vec::from_iter(marks.filter_map(|mark| Some((mark, contents(evidence, mark)?))));
    let is_new = orders.take.is_some_and(|it| evidence.snapshots.ordered[&it].at == world.now);
    let Some((mark, contents)) = world.rng.pick(known) else { return };
    if is_new && world.now < evidence.scenario.storm.end && world.rng.chance(0.3) {
        roll_back(world, evidence, group, mark, contents);
    } else if evidence.layout(group).volumes.len() < VOLUMES_MAX
        && world.rng.chance(0.1)
        && let Some((of, values)) = world.rng.pick(contents)
    {
        let (shard, size) =
            (evidence.history.volume(of).address.shard, values.len() as u64 * SECTOR);
        let clone = create_volume(evidence, group, shard, size);
        evidence.layouts[group.0 as usize].snapshots.clones.insert(clone, mark.id.image_of(of));
        evidence.history.order_restore(clone, tag_of(clone), values, world.now);
        note_origin(world, evidence, (clone, mark, of));
        record(evidence, group, mark, Made::Clone { volume: clone, of }, [shard].into());
    } else if evidence.scenario.operator() == Operator::Restores && world.rng.chance(0.2) {
        let is_live = |volume| !evidence.history.volume(volume).deleted;
        let origins = evidence.snapshots.origins.iter();
        let cloned =
            origins.filter(|&&(clone, _, of)| clone != of && is_live(clone) && is_live(of));
        if let Some(&(.., of)) = world.rng.pick(cloned) {
            purge(world, evidence, group, of);
        }
    }
}

fn note_origin(world: &World, evidence: &mut Evidence, origin: (VolumeId, SnapshotMark, VolumeId)) {
    let (volume, mark, of) = origin;
    evidence.snapshots.origins.push(origin);
    evidence.snapshots.reliances.push(Reliance {
        volume,
        mark,
        of,
        since: world.now,
        owed_in: None,
    });
}

fn record(
    evidence: &mut Evidence,
    group: GroupId,
    from: SnapshotMark,
    made: Made,
    shards: BTreeSet<ShardIndex>,
) {
    let era = evidence.membership(group).newest().era;
    evidence.snapshots.restores.entry(group).or_default().add(from, made, shards, era);
}

/// Whether a deletion goes into the layout. The operator gives up the data that it `erases` by insisting
/// on it, or by ordering it after a promotion.
fn goes_ahead(
    world: &mut World,
    evidence: &mut Evidence,
    is_deferred: bool,
    erases: impl Fn(&Reliance) -> bool,
) -> bool {
    let insists = is_deferred && world.now < evidence.scenario.storm.end && world.rng.chance(0.4);
    evidence.snapshots.reliances.retain(|it| !(erases(it) && (insists || it.owed_in.is_some())));
    insists || !is_deferred
}

pub(super) fn may_delete(
    world: &mut World,
    evidence: &mut Evidence,
    group: GroupId,
    order: SnapshotOrder,
) -> bool {
    let is_deferred =
        evidence.snapshots.restores.get(&group).is_some_and(|it| it.defer_deletion(order));
    goes_ahead(world, evidence, is_deferred, |it| it.mark.order == order)
}

pub(super) fn purge(world: &mut World, evidence: &mut Evidence, group: GroupId, volume: VolumeId) {
    let is_deferred =
        evidence.snapshots.restores.get(&group).is_some_and(|it| it.defer_purge(volume));
    if goes_ahead(world, evidence, is_deferred, |it| it.of == volume) {
        erase(evidence, group, volume);
    }
}

fn erase(evidence: &mut Evidence, group: GroupId, volume: VolumeId) {
    let layout = &mut evidence.layouts[group.0 as usize];
    layout.volumes.retain(|it| it.id != volume);
    layout.deleted_volumes.push(volume);
    evidence.history.volume_mut(volume).deleted = true;
    evidence.snapshots.restores.entry(group).or_default().forget(|it| it.involves(volume));
}

fn follow(evidence: &mut Evidence, group: GroupId) {
    let Some(mut restores) = evidence.snapshots.restores.remove(&group) else { return };
    let (serving, layout) = (Vec::from_iter(serving(evidence, group)), evidence.layout(group));
    let ended_by = layout.snapshots.wanted_rollback().is_none().then_some(layout.revision);
    for restore in restores.clone().iter() {
        restore.fate(&serving, ended_by).into_iter().for_each(|fate| restores.note(restore, fate));
    }
    evidence.snapshots.restores.insert(group, restores);
}

/// Those of the snapshot's volumes that are left, if every sector of them is known.
fn contents(evidence: &Evidence, mark: SnapshotMark) -> Option<Vec<(VolumeId, Vec<Value>)>> {
    let ordered = &evidence.snapshots.ordered[&mark.order];
    let volumes =
        ordered.volumes.iter().copied().filter(|it| !evidence.history.volume(*it).deleted);
    let read = |volume| {
        let seen = evidence.snapshots.seen.get(&mark.id.image_of(volume))?;
        (!seen.contains(&Value::Lost)).then(|| (volume, seen.clone()))
    };
    volumes.map(read).collect()
}

/// No request has such a tag.
fn tag_of(clone: VolumeId) -> Tag {
    Tag(u64::MAX - clone.0)
}

fn roll_back(
    world: &mut World,
    evidence: &mut Evidence,
    group: GroupId,
    to: SnapshotMark,
    contents: Vec<(VolumeId, Vec<Value>)>,
) {
    let (layout, held) = (evidence.layout(group), &evidence.snapshots.ordered[&to.order].volumes);
    let pause = (world.in_force() >= Version::TAGGED).then(|| PauseId(world.rng.seed()));
    // No shard has this date, so the order waits until `date` has given it the real ones.
    let unknown = |pause| LogDate { shard: ShardIndex(0), pause, end: Default::default() };
    let order = RollbackOrder {
        dates: Vec::from_iter(pause.map(unknown)),
        keeps: layout.snapshots.take.expect("it has just been ordered"),
        to,
        shards: layout.volumes.iter().map(|volume| volume.shard).collect(),
        holders: held.iter().map(|it| evidence.history.volume(*it).address.shard).collect(),
        spared: layout.volumes.iter().map(|it| it.id).filter(|it| !held.contains(it)).collect(),
        revision: layout.revision + 1,
        config: evidence.membership(group).newest().id,
    };
    evidence.layouts[group.0 as usize].snapshots.rollback = Some(Box::new(order.clone()));
    evidence.layouts[group.0 as usize].snapshots.pause = pause;
    let tag = Rollback::tag_of(order.keeps);
    let volumes = contents.iter().map(|(volume, _)| *volume).collect();
    for (volume, values) in contents {
        evidence.history.order_restore(volume, tag, values, world.now);
        note_origin(world, evidence, (volume, to, volume));
    }
    record(evidence, group, to, Made::Rollback { keeps: order.keeps }, order.shards.clone());
    let rollback = Rollback {
        group,
        order,
        tag,
        volumes,
        asked: None,
        began: None,
        ended: None,
        commits: Default::default(),
    };
    evidence.snapshots.rollbacks.insert(rollback.order.keeps, rollback);
}

/// Tells the caller of the wanted rollback the logs' dates, and takes in its request, which may be late.
/// Returns whether that has changed the layout.
pub(super) fn date(world: &mut World, evidence: &mut Evidence, group: GroupId) -> bool {
    let orders = &evidence.layout(group).snapshots;
    let (Some(sent), Some(pause)) = (orders.wanted_rollback().cloned(), orders.pause) else {
        return false;
    };
    let date_of = |shard: &ShardIndex| {
        let mut dates = serving(evidence, group).filter_map(|copy| copy.date);
        dates.find(|it| (it.shard, it.pause) == (*shard, pause))
    };
    let dates: Option<Vec<_>> = sent.shards.iter().map(date_of).collect();
    let rollback = evidence.snapshots.rollbacks.get_mut(&sent.keeps).expect("it has been ordered");
    if let (None, Some(dates)) = (rollback.asked, dates) {
        let delay =
            if world.rng.chance(0.2) { world.rng.within(ms(1500)..=ms(3000)) } else { ms(0) };
        (rollback.asked, rollback.order.dates) = (Some((world.now, world.now + delay)), dates);
    }
    let arrives = rollback.asked.is_some_and(|(_, at)| at <= world.now) && rollback.order != sent;
    if arrives {
        evidence.layouts[group.0 as usize].snapshots.rollback = Some(rollback.order.clone().into());
    }
    arrives
}

/// Notes the clones that a copy has, and replaces those whose origin has gone before they were made.
/// Returns whether that has changed the layout.
pub(super) fn on_copy(world: &mut World, evidence: &mut Evidence, copy: &ReplicaStatus) -> bool {
    let has = |volume| copy.volumes.iter().any(|it| it.0 == volume);
    let mut has_changed = date(world, evidence, copy.group);
    follow(evidence, copy.group);
    for (clone, mark, of) in evidence.snapshots.origins.clone() {
        let (volume, shard) = (evidence.history.volume(clone), copy.placement.shard);
        if clone == of || (volume.address.group, volume.address.shard) != (copy.group, shard) {
            continue;
        } else if has(clone) {
            world.coverage.count(Mark::new("snapshot", "Cloned"));
            evidence.history.confirm_restore(clone, tag_of(clone), world.now);
        } else if copy.state == ReplicaState::Serving
            && !volume.deleted
            && !(has(of) && copy.snapshots.contains(&mark))
        {
            erase(evidence, copy.group, clone);
            create_volume(evidence, copy.group, shard, 4 * BLOCK);
            has_changed = true;
        }
    }
    has_changed
}
