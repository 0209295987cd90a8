//! What the manager tells a gateway that cannot reach a volume's shard, so that a host can connect.

use twinsite_protocol::gateway::{VolumeAddress, Voucher};
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::fence::GrantId;
use twinsite_protocol::types::ids::VolumeId;
use twinsite_protocol::types::layout::VolumeSpec;
use twinsite_protocol::types::position::Index;
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};

use crate::catalog::Group;
use crate::state::{Moment, State};

/// The catalog may have gone back to before a growth, so it does not count by itself. This manager must
/// have heard the shard serve, or must have heard one of its members.
///
/// A member may not know that the others have gone on without it, nor a manager that it has a successor.
/// A witness would know of the first, and would call the second. So one must be heard in either case.
pub(crate) fn vouch(state: &State, address: VolumeAddress, now: Moment) -> Option<Voucher> {
    let VolumeAddress { group: group_id, shard, volume: id } = address;
    let (group, config) = (state.wanted.get(group_id)?, state.config(group_id)?);
    let volume = group.live_volumes().find(|it| it.spec.id == id && it.spec.shard == shard)?;
    let copies = state.reports.copies(group).map(|copy| copy.status);
    let copies = Vec::from_iter(copies.filter(|it| it.placement.shard == shard));
    let mut current = copies.iter().filter(|copy| is_current(copy, config));
    let is_sure = state.orders.is_listed(group_id, shard);
    if !is_sure && !current.any(|it| config.members.contains(&it.placement)) {
        return None;
    }
    let is_witnessed = matches!(state.reports.witness_in_charge(group_id, now), Some((_, Some(_))));
    if (!is_sure || state.catalog_health.is_leadership_unconfirmed) && !is_witnessed {
        return None;
    }
    let sizes = copies.iter().flat_map(|it| &it.volumes).filter(|it| it.0 == id);
    let size = sizes.map(|it| it.1).fold(volume.spec.size, Ord::max);
    Some(Voucher { size, is_sure, last_fence: last_fence(group, config, &copies, id) })
}

/// The last entry that is known to have fenced a writer of the volume, in its group's present era.
pub(super) fn last_fence_of(state: &State, group: &Group, volume: VolumeSpec) -> Index {
    let copies = state.reports.copies(group).map(|copy| copy.status);
    let copies = Vec::from_iter(copies.filter(|it| it.placement.shard == volume.shard));
    state.config(group.id).map_or(Index(0), |it| last_fence(group, it, &copies, volume.id).number)
}

fn is_current(copy: &ReplicaStatus, config: &Config) -> bool {
    copy.state != ReplicaState::Out && copy.config.as_ref().is_some_and(|it| it.era == config.era)
}

/// A copy that is out may have a log that has diverged, whose indexes mean nothing. One that has
/// committed a rollback of this timeline cannot, and it may be the only one to have reported that.
fn last_fence(group: &Group, config: &Config, copies: &[&ReplicaStatus], id: VolumeId) -> GrantId {
    let rollback = group.last_rollback.as_ref().map(|it| &it.order);
    let kept = rollback.filter(|it| it.config.timeline == config.id.timeline).map(|it| it.keeps);
    let counted = copies.iter().filter(|copy| {
        is_current(copy, config) || copy.snapshots.iter().any(|it| Some(it.order) == kept)
    });
    let fences = counted.flat_map(|it| &it.fences).filter(|it| it.0 == id);
    GrantId { era: config.era, number: fences.map(|it| it.1.last_fence).max().unwrap_or_default() }
}

#[cfg(test)]
mod tests {
    use twinsite_protocol::types::fence::FenceStatus;
    use twinsite_protocol::types::ids::{NodeId, ShardIndex, Site};
    use twinsite_protocol::types::layout::Placement;
    use twinsite_protocol::types::snapshot::{
        RollbackOrder, SnapshotId, SnapshotMark, SnapshotOrder,
    };

    use super::*;
    use crate::catalog::Rollback;
    use crate::rules::health::tests::copy;

    const ROLLBACK: Index = Index(9);

    /// Only site a's copy has reported a rollback. Returns a guest's date after `change` to that report.
    fn date_after(change: impl FnOnce(&mut ReplicaStatus, &mut Config)) -> Index {
        let place = |site: Site| Placement {
            shard: ShardIndex(0),
            site,
            node: NodeId(site.index() as u64),
        };
        let placements = Site::BOTH.map(place);
        let mut group =
            Group::new("g".parse().unwrap(), Site::A, Default::default(), placements.to_vec());
        let (mut config, volume) = (Config::first(&group.layout()), VolumeId(1));
        let [to, kept] =
            [1, 2].map(|it| SnapshotMark { order: SnapshotOrder(it), id: SnapshotId(it) });
        let order = RollbackOrder {
            dates: Vec::new(),
            keeps: kept.order,
            to,
            shards: group.shards().collect(),
            holders: group.shards().collect(),
            spared: Default::default(),
            revision: group.revision,
            config: config.id,
        };
        group.last_rollback = Some(
            Rollback {
                order,
                withdrawn_in: None,
                is_awaited: true,
                command: None,
                is_given_up: false,
                is_in_doubt: false,
                earlier: Vec::new(),
            }
            .into(),
        );
        let [mut a, b] = placements.map(|it| copy(&group, &config, it.node, ReplicaState::Serving));
        a.snapshots.push(kept);
        a.fences.push((volume, FenceStatus { last_fence: ROLLBACK, ..Default::default() }));
        change(&mut a, &mut config);
        last_fence(&group, &config, &[&a, &b], volume).number
    }

    #[test]
    fn a_guest_is_newer_than_a_rollback_even_if_the_copy_that_reported_it_has_left() {
        assert_eq!(date_after(|copy, _| copy.state = ReplicaState::Out), ROLLBACK);
    }

    #[test]
    fn a_copy_that_a_promotion_has_left_out_dates_no_guest() {
        let date = date_after(|copy, config| {
            copy.state = ReplicaState::Out;
            config.id.timeline.promotions += 1;
        });
        assert_eq!(date, Index::default());
    }

    #[test]
    #[should_panic = "the guest counts as older"]
    fn known_issue_a_guest_is_older_than_a_rollback_that_no_latest_report_has() {
        let date = date_after(|copy, _| (copy.snapshots, copy.fences) = Default::default());
        assert_eq!(date, ROLLBACK, "the guest counts as older");
    }
}
