//! Decides how many bundles a group needs, and which shard takes a new volume.

use twinsite_protocol::types::ids::{NodeId, ShardIndex};
use twinsite_protocol::types::layout::SHARDS_MAX;

use crate::catalog::Group;

/// A group gets another bundle once its bundles hold more than either of these on average.
const SHARD_VOLUMES: u64 = 64;
const SHARD_BYTES: u64 = 4 << 40;

/// The bytes that each volume weighs on top of its size, since its traffic is unknown when it is
/// placed. The value makes the two limits above weigh the same.
const VOLUME_WEIGHT: f64 = (SHARD_BYTES / SHARD_VOLUMES) as f64;

/// The number and total size of a set of volumes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct VolumeTotals {
    pub volumes: u64,
    bytes: u64,
}

impl VolumeTotals {
    pub(crate) fn of(group: &Group) -> VolumeTotals {
        group
            .live_volumes()
            .fold(VolumeTotals::default(), |totals, volume| totals.with(volume.spec.size))
    }

    /// Adds one volume of `size` bytes.
    pub(crate) fn with(self, size: u64) -> VolumeTotals {
        self.and(VolumeTotals { volumes: 1, bytes: size })
    }

    pub(crate) fn and(self, other: VolumeTotals) -> VolumeTotals {
        VolumeTotals {
            volumes: self.volumes + other.volumes,
            bytes: self.bytes.saturating_add(other.bytes),
        }
    }

    /// The weight of each of `shards` equal shards. An empty shard weighs as much as one empty
    /// volume, since it will soon be given one.
    pub(crate) fn weight_per(self, shards: u16) -> f64 {
        (self.weight() / f64::from(shards)).max(VOLUME_WEIGHT)
    }

    /// The number of bundles that these volumes need, if the smaller site has `nodes` nodes. A node
    /// holds at most one bundle of a group, so one node is kept free for rebuilding a lost copy.
    pub(crate) fn bundles(self, copies_per_site: u8, nodes: usize) -> u16 {
        let by_totals = self.volumes.div_ceil(SHARD_VOLUMES).max(self.bytes.div_ceil(SHARD_BYTES));
        let by_nodes = nodes.saturating_sub(1) as u64 / u64::from(copies_per_site);
        by_totals.min(self.volumes).min(by_nodes).clamp(1, SHARDS_MAX.into()) as u16
    }

    fn weight(self) -> f64 {
        self.bytes as f64 + self.volumes as f64 * VOLUME_WEIGHT
    }
}

/// Returns the active shard that takes the group's next volume. Nodes are filled by weight. A node's
/// lanes share its disk, so among them sizes do not matter, and volumes are dealt in turn.
pub(crate) fn next_shard(group: &Group) -> ShardIndex {
    let (totals, bundles) = (shard_totals(group), group.bundles());
    let of_shard = |shard: ShardIndex| totals[usize::from(shard.0)];
    let weight = |bundle: &u16| bundles.shards_in(*bundle).map(|it| of_shard(it).weight()).sum();
    let active = 0..bundles.among_first(group.options.shards);
    let lightest = active.min_by(|one, other| f64::total_cmp(&weight(one), &weight(other)));
    let shards = group.shards().filter(|shard| Some(bundles.of(*shard)) == lightest);
    shards.min_by_key(|shard| of_shard(*shard).volumes).expect("a group has a shard")
}

/// What a group weighs on each of its nodes.
pub(super) struct Weights<'a> {
    group: &'a Group,
    shard_totals: Vec<VolumeTotals>,
}

impl<'a> Weights<'a> {
    pub(super) fn of(group: &'a Group) -> Self {
        Weights { group, shard_totals: shard_totals(group) }
    }

    pub(super) fn on(&self, node: NodeId) -> f64 {
        let shards = self.group.placements_on(node).map(|it| usize::from(it.shard.0));
        let totals = shards.map(|shard| self.shard_totals[shard]);
        totals.fold(VolumeTotals::default(), VolumeTotals::and).weight_per(1)
    }
}

fn shard_totals(group: &Group) -> Vec<VolumeTotals> {
    let mut shard_totals = vec![VolumeTotals::default(); group.shards_placed().into()];
    for volume in &group.volumes {
        let totals = &mut shard_totals[usize::from(volume.spec.shard.0)];
        *totals = totals.with(volume.spec.size);
    }
    shard_totals
}
