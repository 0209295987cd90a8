//! Decides which copies move, and tracks each move to its end.
//!
//! A move replaces a placement in the group's record, and lists the old one as *vacating*. The
//! nodes resync the new copy, and the witness then admits it and retires the old one. [`follow`]
//! drops the vacating placement only when the configuration no longer needs it.
//!
//! The placements on the lanes of one node move in one revision, and to one node.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::Duration;

use twinsite_api::admin::AdminState;
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{NodeId, ShardIndex, Site};
use twinsite_protocol::types::layout::Placement;

use super::health::GroupHealth;
use super::placement::moves::{Move, MoveReason};
use super::placement::{NodeInfo, Placer};
use super::{capacity, encryption, revisions};
use crate::catalog::Group;
use crate::clock;
use crate::state::{REPORT_TTL, State};

/// A node with less than this fraction (one in so many) of its disk free is ranked as short of
/// space.
const FREE_PARTS_MIN: u64 = 10;

/// Returns a placer that is loaded with the placements of every group.
pub(crate) fn placer(state: &State) -> Placer {
    placer_without(state, None)
}

/// The same for new groups, which may be placed on all the nodes of a site that is `down`.
pub(crate) fn placer_without(state: &State, down: Option<Site>) -> Placer {
    let claims = capacity::claims(state);
    let infos = state.fleet.nodes().iter().map(|node| {
        let disk = state.reports.disk(node.id).unwrap_or_default();
        NodeInfo {
            node: node.id,
            site: node.site,
            rack: node.rack.as_deref(),
            host: node.host.as_deref(),
            lanes: state.lanes_for_new_groups(node.id, down),
            capacity_bytes: disk.capacity_bytes,
            free_bytes: disk
                .free_bytes
                .saturating_sub(claims.get(&node.id).map_or(0, |it| it.resync_bytes)),
            used_bytes: claims.get(&node.id).map_or(0, |it| it.used_bytes),
            short_of_room: disk.free_bytes < disk.capacity_bytes / FREE_PARTS_MIN,
            encrypts: encryption::surely_encrypts(state, node.id),
            unreached: state.is_unreached(node.id),
            open: state.is_open(node.id)
                || down == Some(node.site) && node.duty == AdminState::InService,
        }
    });
    let mut placer = Placer::new(infos.collect(), state.loads());
    placer.encrypts_new_shards = Site::BOTH.map(|site| encryption::is_used_at(state, site));
    for group in state.wanted.groups() {
        placer.encrypted.extend(encryption::is_required(state, group).then_some(group.id));
        let config = state.config(group.id);
        let has_been_in =
            |placement| config.is_none_or(|config| config.placements().any(|it| it == placement));
        placer.count(group, |placement| !has_been_in(placement));
    }
    placer
}

/// Returns the group's next revision, if `config` changes its placements, its vacating placements
/// or its number of active shards.
pub(crate) fn follow(group: &Group, config: &Config) -> Option<Group> {
    let mut placements = group.placements.clone();
    keep_unplanned_members(&mut placements, group, config);
    let vacating = vacating(&placements, &group.vacating, config);
    let in_force = config.members.iter().map(|placement| placement.shard.0 + 1).max();
    let mut options = group.options;
    options.shards = options.shards.max(in_force.unwrap_or_default());
    ((&placements, &vacating, options) != (&group.placements, &group.vacating, group.options))
        .then(|| Group { placements, vacating, options, ..revisions::raised(group) })
}

/// Handles a copy that was admitted just as its move was cancelled. If the copy that it replaced
/// has been retired, the new copy gets the placement after all.
fn keep_unplanned_members(placements: &mut [Placement], group: &Group, config: &Config) {
    for unplanned in
        vacating(placements, &[], config).into_iter().filter(|it| !group.vacating.contains(it))
    {
        let is_outdated = |placement: &&mut Placement| {
            same_shard_and_site(placement, &unplanned) && !is_needed(config, placement)
        };
        if let Some(placement) = placements.iter_mut().find(is_outdated) {
            *placement = unplanned;
            placements.sort();
        }
    }
}

fn is_needed(config: &Config, placement: &Placement) -> bool {
    config.has(placement.node) || config.falls_back_on(placement.node)
}

/// Whether the copy is needed, or was the last to leave its shard at its site in a crossed group.
fn has_last_image(config: &Config, placement: Placement) -> bool {
    let left_at = |it: &Placement| config.removed_replica(it.node).map(|removed| removed.at);
    let mut others = config.absent.iter().filter(|it| same_shard_and_site(it, &placement));
    is_needed(config, &placement)
        || config.may_need_for_promotion(placement)
            && others.all(|other| left_at(other) <= left_at(&placement))
}

/// The copies that the group still has a use for, though they are not among `placements`.
///
/// One that was vacating `before` also stays, as a member would, until all its replacements are members.
/// Their resyncs may be the first to read a block that only it still has, or a promotion may need its image.
fn vacating(placements: &[Placement], before: &[Placement], config: &Config) -> Vec<Placement> {
    let needed = config.placements().filter(|placement| is_needed(config, placement));
    let awaits_replacement = |old: &Placement| {
        !is_needed(config, old)
            && placements.iter().any(|it| same_shard_and_site(it, old) && !config.has(it.node))
    };
    let unwanted =
        |placement: &Placement| placements.iter().all(|wanted| wanted.node != placement.node);
    let waiting = before.iter().copied().filter(awaits_replacement);
    let mut vacating: Vec<_> = needed.chain(waiting).filter(unwanted).collect();
    vacating.sort();
    vacating
}

/// Plans the moves to start now. Returns the next revision of each affected group, with its moves.
pub(crate) fn moves(state: &State) -> Vec<(Group, Vec<Move>)> {
    let mut move_candidates = move_candidates(state);
    if move_candidates.is_empty() {
        return Vec::new();
    }
    move_candidates.sort_by_key(|(reason, group, placement)| {
        (*reason, Reverse(group.priority), placement.node)
    });
    let mut placer = placer(state);
    let mut moved: HashMap<_, (Group, Vec<Move>)> = HashMap::new();
    for (reason, original, placement) in move_candidates {
        let group = moved.get(&original.id).map_or(original, |(group, _)| group);
        let former: Vec<_> = state.reports.former(original).collect();
        // A node whose placement moved earlier in this pass still holds its copy, so exclude it
        // too.
        let mut former =
            [former, original.placements.iter().map(|placement| placement.node).collect()].concat();
        let kept_out = state.kept_out_by(original, placement.node);
        former.extend(kept_out.into_iter().flat_map(|it| state.cut_pairs.cut_from(it)));
        let back = group.placements_on(placement.node).find_map(|it| predecessor(state, group, it));
        let step = match (back.filter(|_| reason != MoveReason::Balance), reason) {
            (Some(to), _) if !has_lanes_for(state, group, placement.node, to) => None,
            (Some(to), _) => {
                placer.give_back(group, placement, to);
                Some(Move { from: placement, to, reason })
            }
            (None, MoveReason::LostBlocks) => None,
            (None, MoveReason::NoRoom) => {
                match room_wanted(state, &GroupHealth::of(state, original), original, placement) {
                    Some(bytes) => placer.relocate_for_room(group, placement, bytes, &former),
                    None => {
                        let bytes = state.used_by_placements(group, placement.node);
                        placer.rebuild(group, placement, bytes, &former)
                    }
                }
            }
            (None, _) => {
                let bytes = state.used_by_placements(group, placement.node);
                placer.relocate(group, placement, reason, bytes, &former)
            }
        };
        let Some(step) = step else { continue };
        let (group, steps) =
            moved.entry(original.id).or_insert((revisions::raised(original), Vec::new()));
        let config = state.config(group.id).expect("only a group with members has moves");
        start_move(group, config, step.from.node, step.to);
        steps.push(step);
    }
    moved.into_values().collect()
}

/// Gives the placements on node `from` to node `to`. A copy that has been a member may have data, and is
/// kept.
pub(super) fn start_move(group: &mut Group, config: &Config, from: NodeId, to: NodeId) {
    for from in Vec::from_iter(group.placements_on(from)) {
        move_placement(group, config, from, lane_for(group, from, to));
    }
}

pub(super) fn move_placement(group: &mut Group, config: &Config, from: Placement, to: NodeId) {
    group.replace_placement(from, to);
    vacate(group, config, from);
}

/// Ends a placement. Its copy is kept for as long as the configuration needs it.
pub(super) fn vacate(group: &mut Group, config: &Config, from: Placement) {
    group.placements.retain(|placement| *placement != from);
    group.vacating.extend(config.absent.iter().filter(|it| **it == from));
    group.vacating = vacating(&group.placements, &group.vacating, config);
    group.cancelled.retain(|it| it.node != from.node);
    group.cancelled.extend((!group.has_holder(from.node)).then_some(from));
}

/// The lane of node `to` that would take the placement: one that is vacating its shard, or else the
/// same lane as it has now.
fn lane_for(group: &Group, from: Placement, to: NodeId) -> NodeId {
    let mut olds = group.vacating.iter().filter(|old| old.node.shares_disk_with(to));
    olds.find(|old| old.shard == from.shard).map_or(to.with_lane(from.node.lane()), |old| old.node)
}

/// Whether node `to` can take back all the placements on node `from`: each lane must be vacating that
/// very shard, or have dropped its copy.
fn has_lanes_for(state: &State, group: &Group, from: NodeId, to: NodeId) -> bool {
    group.placements_on(from).all(|placement| {
        let node = lane_for(group, placement, to);
        group.vacating.contains(&Placement { node, ..placement })
            || !group.has_holder(node) && state.reports.former(group).all(|it| it != node)
    })
}

/// Returns the group without the cancelled placements whose copies can no longer be admitted unheard. A
/// node drops its copy only once the witness has said that no configuration or proposal has it.
pub(crate) fn forget_cancelled(state: &State, group: &Group) -> Option<Group> {
    let is_settled = |placement: &Placement| {
        let node = placement.node;
        // A revision is no earlier than its change. An older report may be from before the copy was made.
        let age = Duration::from_millis(clock::wall_time().0.saturating_sub(group.revision));
        let has_no_copy = age > REPORT_TTL * 2
            && state.reports.hears(node, state.now)
            && state.reports.all_copies(group.id).all(|(holder, _)| holder != node);
        let is_gone = state.fleet.get(node).is_none_or(|it| it.duty == AdminState::Removed);
        has_no_copy || is_gone || group.has_holder(node)
    };
    let cancelled = Vec::from_iter(group.cancelled.iter().copied().filter(|it| !is_settled(it)));
    (cancelled != group.cancelled).then(|| Group { cancelled, ..group.clone() })
}

/// Returns the group's next revision, in which `node` gets back the placements that it is vacating.
/// `None` if it is vacating none, or if any of its replacement's has already been admitted.
pub(crate) fn cancel_move(state: &State, group: &Group, node: NodeId) -> Option<Group> {
    let old = group.vacating.iter().find(|placement| placement.node.shares_disk_with(node))?;
    let config = state.config(group.id)?;
    let unfilled = group.placements.iter().filter(|new| {
        same_shard_and_site(new, old)
            && group.placements_on(new.node).all(|it| !is_needed(config, &it))
            && has_lanes_for(state, group, new.node, node)
    });
    // With two copies a site, the other placement may be a former member's that is only catching up.
    let replacement =
        unfilled.min_by_key(|placement| config.placements().any(|known| known == **placement))?;
    let mut group = revisions::is_current(state, group).then(|| revisions::raised(group))?;
    start_move(&mut group, config, replacement.node, node);
    Some(group)
}

/// The node that `placement` is meant to replace, if it could take the placement back. That node
/// still has a copy, so it is a better choice than any other, and may be the only one.
fn predecessor(state: &State, group: &Group, placement: Placement) -> Option<NodeId> {
    let config = state.config(group.id).filter(|config| !config.has(placement.node))?;
    let may_return = |old: &&Placement| {
        // Any other copy takes over only from a node that leaves, or two full nodes could swap for ever.
        let is_last_image = has_last_image(config, **old);
        match state.fleet.duty(old.node) {
            AdminState::InService => is_last_image || is_leaving(state, placement.node),
            // Getting its site back in sync comes before the drain, which then starts again.
            AdminState::Draining => is_last_image && is_site_out(config, placement),
            AdminState::Removed => false,
        }
    };
    let olds = group.vacating.iter().filter(|old| same_shard_and_site(old, &placement));
    olds.filter(may_return)
        .filter(|old| GroupHealth::of(state, group).is_up_with_working_disk(old.node))
        .min_by_key(|old| !is_needed(config, old))
        .map(|old| old.node)
}

fn is_leaving(state: &State, node: NodeId) -> bool {
    state.fleet.duty(node) != AdminState::InService || state.failure_detector.is_lost(node)
}

/// Whether the placement's site has no current copy of its shard. The site may still have current
/// copies of other shards.
fn is_site_out(config: &Config, placement: Placement) -> bool {
    config.site_leader(placement.shard, placement.site).is_none()
}

/// Returns the group with one placement of `shard`, and those beside it, moved to a reporting node,
/// at `site` if possible.
/// Automatic repair never does this for a shard that does not serve, since a lost node
/// may have its last image.
pub(crate) fn relocate_lost_shard(
    state: &State,
    mut group: Group,
    shard: ShardIndex,
    site: Site,
) -> Option<Group> {
    let mut placements: Vec<_> =
        group.placements.iter().copied().filter(|it| it.shard == shard).collect();
    placements.sort_by_key(|placement| placement.site != site);
    let (mut placer, former) = (placer(state), Vec::from_iter(state.reports.former(&group)));
    let step = placements
        .iter()
        .find_map(|it| placer.relocate(&group, *it, MoveReason::Repair, 0, &former))?;
    let config = state.config(group.id)?;
    group.replace_placement(step.from, lane_for(&group, step.from, step.to));
    group.vacating = vacating(&group.placements, &group.vacating, config);
    start_move(&mut group, config, step.from.node, step.to);
    Some(group)
}

/// Whether two placements are for the same shard in the same site.
fn same_shard_and_site(one: &Placement, other: &Placement) -> bool {
    (one.shard, one.site) == (other.shard, other.site)
}

/// Lists the first placement on each node from which a group should move, with the reason.
fn move_candidates(state: &State) -> Vec<(MoveReason, &Group, Placement)> {
    let mut move_candidates = Vec::new();
    let any_is_leaving = state.fleet.nodes().iter().any(|node| is_leaving(state, node.id));
    let may_move = |group: &&Group| {
        state.rebalancing
            || group.is_moving()
            || group.placements.iter().any(|it| state.growth.is_starved(state.now, it.node))
            || group.placements.iter().any(|it| state.cut_pairs.has_source(it.node))
            || group.placements.iter().any(|placement| shares_host(state, group, *placement))
            || any_is_leaving && group.placements.iter().any(|it| is_leaving(state, it.node))
    };
    for group in state.wanted.groups().filter(|group| group.founded).filter(may_move) {
        let Some(config) = state.config(group.id) else { continue };
        // A new copy is built from one that serves. If none does, the lost node may hold the only
        // data.
        let health = GroupHealth::of(state, group);
        if health.serves() && revisions::is_current(state, group) {
            let balance =
                (state.rebalancing && health.is_fully_in_sync()).then_some(MoveReason::Balance);
            let reason = |placement: Placement| {
                let must_go = forced_move_reason(state, config, &health, placement);
                let would_lose = would_lose_blocks(config, &health, placement)
                    && predecessor(state, group, placement)
                        .is_some_and(|node| config.fallback.contains(&node));
                let must_go = must_go.or(would_lose.then_some(MoveReason::LostBlocks));
                let is_stuck = (blocks_its_site(config, &health, placement)
                    && predecessor(state, group, placement).is_some())
                    || (room_wanted(state, &health, group, placement).is_some()
                        && predecessor(state, group, placement).is_none())
                    || should_give_up(state, config, &health, group, placement);
                let shared_host = (shares_host(state, group, placement)
                    && health.is_fully_in_sync())
                .then_some(MoveReason::SharedHost);
                let cut_off = state.kept_out_by(group, placement.node).map(|_| MoveReason::CutOff);
                must_go
                    .or(is_stuck.then_some(MoveReason::NoRoom))
                    .or(cut_off)
                    .or(balance)
                    .or(shared_host)
            };
            move_candidates.extend(group.first_placements().filter_map(|first| {
                // A shard that is still being added says nothing of the members beside it.
                let counts = |it: &Placement| *it == first || config.has_shard(it.shard);
                let reasons = group.placements_on(first.node).filter(counts).filter_map(reason);
                Some((reasons.min()?, group, first))
            }));
        }
    }
    move_candidates
}

/// Whether the site's other copy of the shard is on the same machine, as repair may have had to put
/// it while no other machine was up.
fn shares_host(state: &State, group: &Group, placement: Placement) -> bool {
    let host = |placement: &Placement| state.fleet.get(placement.node)?.host.as_deref();
    let mut others = group.placements.iter().filter(|it| **it != placement);
    group.options.copies_per_site > 1
        && host(&placement).is_some()
        && others.any(|it| same_shard_and_site(it, &placement) && host(it) == host(&placement))
}

/// Says why a placement must leave its node regardless of balance, if it must.
fn forced_move_reason(
    state: &State,
    config: &Config,
    health: &GroupHealth,
    placement: Placement,
) -> Option<MoveReason> {
    let node = placement.node;
    // A node that is still a member is alive, even if the manager cannot hear it.
    if state.failure_detector.is_lost(node) && !config.has(node) {
        return Some(MoveReason::Repair);
    }
    // If the site is out of sync, let the draining node catch up first. It needs only the missed
    // writes, and the move can then copy within the site.
    let awaits_its_site = is_site_out(config, placement)
        && health.is_up_with_working_disk(node)
        && !blocks_its_site(config, health, placement);
    (state.fleet.duty(node) != AdminState::InService && !awaits_its_site)
        .then_some(MoveReason::Drain)
}

/// Whether `placement` is a new copy in a site that is out of sync, and is being built from members
/// that have lost blocks. The copy that it replaces may have those, and needs only the missed writes.
fn would_lose_blocks(config: &Config, health: &GroupHealth, placement: Placement) -> bool {
    is_site_out(config, placement)
        && !is_needed(config, &placement)
        && health.has_lost_blocks(placement.shard)
}

/// Whether `placement` is a new copy with no room for its data, in a site that is out of sync. A copy
/// with the site's last image never counts, or two full nodes would swap the placement for ever.
fn blocks_its_site(config: &Config, health: &GroupHealth, placement: Placement) -> bool {
    is_site_out(config, placement)
        && !has_last_image(config, placement)
        && health.has_no_room(placement.node)
}

/// Whether the copy has waited for room in vain, and would do better elsewhere. A new one goes back to the
/// member that it was to replace. A returning one is rebuilt, unless it may have blocks that the members have lost.
fn should_give_up(
    state: &State,
    config: &Config,
    health: &GroupHealth,
    group: &Group,
    placement: Placement,
) -> bool {
    state.growth.is_starved(state.now, placement.node)
        && health.room_wanted_on(placement.node).is_some()
        && match predecessor(state, group, placement) {
            Some(old) => config.has(old),
            None => !group.shards().any(|shard| health.has_lost_blocks(shard)),
        }
}

/// The bytes that the copies on `placement`'s node need, if they lack room there and have never been
/// members, so that nothing is lost if they start again elsewhere.
fn room_wanted(
    state: &State,
    health: &GroupHealth,
    group: &Group,
    placement: Placement,
) -> Option<u64> {
    let mut known = state.config(group.id)?.placements();
    let bytes = health.room_wanted_on(placement.node)?;
    known.all(|it| !it.node.shares_disk_with(placement.node)).then_some(bytes)
}

#[cfg(test)]
mod tests {
    use twinsite_api::admin::GroupOptions;

    use super::*;

    #[test]
    fn a_vacating_copy_stays_while_it_is_the_last_of_its_shard_at_its_site() {
        let placement =
            |shard, site, node| Placement { shard: ShardIndex(shard), site, node: NodeId(node) };
        let (a0, a1) = (placement(0, Site::A, 0), placement(1, Site::A, 1));
        let (old, new, b1) =
            (placement(0, Site::B, 2), placement(0, Site::B, 3), placement(1, Site::B, 4));
        let options = GroupOptions { shards: 2, ..GroupOptions::default() };
        let mut group = Group::new("g".parse().unwrap(), Site::A, options, vec![a0, new, a1, b1]);
        group.vacating = vec![old];
        let mut config = Config::first(&group.layout());
        config.absent = [old, a1].into_iter().collect();
        config.members = [a0, b1].into_iter().collect();
        assert!(follow(&group, &config).is_none());

        config.members.insert(1, new);
        assert_eq!(follow(&group, &config).unwrap().vacating, []);
    }

    #[test]
    fn a_vacating_copy_whose_sibling_is_a_member_stays_until_its_replacement_is_one() {
        let placement = |site, node| Placement { shard: ShardIndex(0), site, node: NodeId(node) };
        let [a0, a1] = [0, 1].map(|node| placement(Site::A, node));
        let [sibling, new, old] = [2, 3, 4].map(|node| placement(Site::B, node));
        let options = GroupOptions { copies_per_site: 2, ..GroupOptions::default() };
        let placements = vec![a0, a1, sibling, new];
        let mut group = Group::new("g".parse().unwrap(), Site::A, options, placements);
        group.vacating = vec![old];
        let mut config = Config::first(&group.layout());
        config.members.retain(|member| *member != new);
        assert!(follow(&group, &config).is_none());

        config.members.push(new);
        assert_eq!(follow(&group, &config).unwrap().vacating, []);
    }
}
