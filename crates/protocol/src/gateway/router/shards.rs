//! The shards that a gateway has had requests for. It follows the routes of no other shard.

use super::ShardId;
use super::shard::Shard;
use crate::types::ids::{GroupId, ShardIndex};
use crate::util::prefetch::prefetch;
use crate::util::tables::{Map, SmallMap};

#[derive(Default)]
pub(super) struct Shards(Map<GroupId, SmallMap<ShardIndex, Shard, 1>>);

impl Shards {
    pub(super) fn get_mut(&mut self, (group, index): ShardId) -> Option<&mut Shard> {
        self.0.get_mut(&group)?.get_mut(index)
    }

    pub(super) fn get_or_insert_with(
        &mut self,
        (group, index): ShardId,
        new: impl FnOnce() -> Shard,
    ) -> &mut Shard {
        let shards = self.0.entry(group).or_default();
        prefetch(shards);
        shards.get_or_insert_with(index, new)
    }

    pub(super) fn of(&mut self, group: GroupId) -> impl Iterator<Item = (ShardId, &mut Shard)> {
        let shards = self.0.get_mut(&group).inspect(|it| prefetch(&**it));
        shards.into_iter().flat_map(move |shards| with_ids(group, shards))
    }

    pub(super) fn all(&mut self) -> impl Iterator<Item = (ShardId, &mut Shard)> {
        self.0.iter_mut().flat_map(|(group, shards)| with_ids(*group, shards))
    }
}

fn with_ids(
    group: GroupId,
    shards: &mut SmallMap<ShardIndex, Shard, 1>,
) -> impl Iterator<Item = (ShardId, &mut Shard)> {
    shards.iter_mut().map(move |(index, shard)| ((group, index), shard))
}
