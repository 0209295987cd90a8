//! The limits on values that come from a peer or a disk, and the checks of the shared types.
//!
//! Every match and every pattern in a check names all variants and fields. Whoever adds one must
//! decide what values it may have, and bind it to `_` only if every value is harmless.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::types::config::{
    Config, ConfigInner, ExposedShard, LogPoint, RemovedReplica, TailLimit,
};
use crate::types::extent::{BLOCK, Extent, VOLUME_SIZE_MAX};
use crate::types::fence::SEAT_NAME_MAX;
use crate::types::ids::ShardIndex;
use crate::types::layout::{PLACEMENTS_MAX, Placement, SHARDS_MAX, VolumeSpec};
use crate::types::position::{Index, Position, View};
use crate::types::scrub::LostSectors;
use crate::types::status::{Exposure, VerifyStatus};
use crate::types::store::Digests;
use crate::util::budget::{MESSAGE_MEMORY_MAX, UNMETERED_LEN_MAX};
use crate::util::codec;
use crate::util::tables::SmallVec;

/// The most data that one request or one resync chunk carries.
pub const PART_MAX: u64 = 256 << 10;

/// No encoded message or journal record is longer than this.
pub(crate) const RECORD_LEN_MAX: usize = 48 << 20;

/// The most members of one shard. It has at most four, and as many again while they are replaced.
pub(crate) const SHARD_MEMBERS_MAX: usize = 16;

/// The most volumes that one shard has or has deleted.
pub(crate) const VOLUMES_MAX: usize = 1 << 21;

/// The most bytes that one write or one chunk covers. A request of NBD covers at most 4 GiB.
pub const SPAN_MAX: u64 = 64 << 30;

/// The most pieces in one chunk, and the most blocks or runs in one answer of a store.
pub(crate) const ITEMS_MAX: usize = 1 << 16;

/// The most checksums of lost sectors in one chunk. A source's read has about half as many at most.
pub(crate) const SUMS_MAX: usize = 2 * (PART_MAX / BLOCK) as usize;

/// The most attachments or names that one fence policy lists.
pub(crate) const FENCE_ITEMS_MAX: usize = 1 << 16;

/// The most bytes in the encoding of a tail or a sealed state. The rest of [`RECORD_LEN_MAX`] is for
/// the message or the journal record that holds it.
const ENCODED_LEN_MAX: usize = RECORD_LEN_MAX - (1 << 20);

/// The highest value of a counter.
pub(crate) const COUNTER_MAX: u64 = (1 << 62) - 1;

/// Why a message is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Invalid(pub &'static str);

pub type Validity = Result<(), Invalid>;

/// A value that can come from a peer.
pub trait Validate {
    /// Checks what the rest of the code assumes of the value, in time that is about linear in its size.
    fn validate(&self) -> Validity;
}

pub(crate) const HOST_NAME_MAX: usize = 255;

pub(crate) fn host_name(name: &Option<String>) -> Validity {
    require(name.as_ref().is_none_or(|it| it.len() <= HOST_NAME_MAX), "a host's name is too long")
}

pub(crate) fn seat_name(name: &Option<String>) -> Validity {
    require(name.as_ref().is_none_or(|it| it.len() <= SEAT_NAME_MAX), "a seat's name is too long")
}

pub fn require(holds: bool, otherwise: &'static str) -> Validity {
    if holds { Ok(()) } else { Err(Invalid(otherwise)) }
}

pub fn at_most(len: usize, max: usize) -> Validity {
    require(len <= max, "a list is too long")
}

/// Requires that counters have room to rise, and to be added up.
pub fn counters<const N: usize>(values: [u64; N]) -> Validity {
    require(values.iter().all(|value| *value <= COUNTER_MAX), "a counter is out of range")
}

pub(crate) fn small_counter(value: u32) -> Validity {
    require(value < 1 << 31, "a counter is out of range")
}

pub(crate) fn block_or_end(block: u64) -> Validity {
    require(block <= VOLUME_SIZE_MAX / BLOCK || block == Digests::END, "a block is out of range")
}

pub fn volume_size(size: u64) -> Validity {
    require(VolumeSpec::is_valid_size(size), "no volume can have this size")
}

/// Requires that a value fits in a message and in a journal record, and that a peer can decode it.
pub(crate) fn encodable<T: Serialize + DeserializeOwned>(value: &T) -> Validity {
    let is_short =
        postcard::experimental::serialized_size(value).is_ok_and(|it| it <= UNMETERED_LEN_MAX);
    let is_decodable = || {
        let bytes = codec::to_vec(value);
        bytes.len() <= ENCODED_LEN_MAX
            && codec::take_within::<T>(&bytes, MESSAGE_MEMORY_MAX - (1 << 20)).is_ok()
    };
    require(is_short || is_decodable(), "a log is too long")
}

/// Requires ascending extents that do not overlap, and that cover at most `bytes_max` in all.
pub(crate) fn extents(all: impl IntoIterator<Item = Extent>, bytes_max: u64) -> Validity {
    let (mut end, mut bytes) = (0, 0);
    for extent in all {
        require(extent.fits(VOLUME_SIZE_MAX), "an extent is unaligned or out of range")?;
        require(extent.offset >= end, "extents are out of order")?;
        (end, bytes) = (extent.end(), bytes + extent.len);
    }
    require(bytes <= bytes_max, "extents cover too much")
}

pub(crate) fn in_range(extents: impl IntoIterator<Item = Extent>) -> Validity {
    let all_fit = extents.into_iter().all(|extent| extent.fits(VOLUME_SIZE_MAX));
    require(all_fit, "an extent is unaligned or out of range")
}

/// Requires a list with at most one item for each copy of a group.
pub fn per_copy<T>(items: &[T]) -> Validity {
    at_most(items.len(), PLACEMENTS_MAX)
}

pub fn tail_limits(all: &[TailLimit]) -> Validity {
    per_copy(all)?;
    all.iter().try_for_each(|TailLimit { node: _, timeline: _, view, index }| {
        view.validate().and(index.validate())
    })
}

/// Requires valid placements, with no node in two of them.
pub fn placements(all: impl IntoIterator<Item = Placement>) -> Validity {
    let nodes = all.into_iter().map(|placement| placement.validate().map(|()| placement.node));
    let mut nodes = nodes.collect::<Result<SmallVec<_, 8>, _>>()?;
    nodes.sort_unstable();
    require(nodes.is_sorted_by(|one, next| one < next), "a node has two copies of a group")
}

impl<T: Validate> Validate for Option<T> {
    fn validate(&self) -> Validity {
        self.as_ref().map_or(Ok(()), T::validate)
    }
}

impl Validate for LostSectors {
    fn validate(&self) -> Validity {
        let LostSectors::Listed(runs) = self else { return Ok(()) };
        at_most(runs.len(), LostSectors::RUNS_MAX)?;
        let mut volumes = runs.chunk_by(|one, next| one.0 == next.0);
        volumes.try_for_each(|runs| extents(runs.iter().map(|(_, run)| *run), VOLUME_SIZE_MAX))
    }
}

impl Validate for Config {
    fn validate(&self) -> Validity {
        let ConfigInner {
            id: _,
            prefer: _,
            leader_seed: _,
            members,
            proposed_to,
            absent,
            removed_replicas,
            fallback,
            complements,
            admissions,
            losses,
            last_unclean_exit: _,
            exposed,
            started_empty,
            restarts,
            era: _,
            order_lost_at: _,
        } = &**self;
        per_copy(proposed_to)?;
        per_copy(members).and(per_copy(absent)).and(per_copy(removed_replicas))?;
        per_copy(fallback).and(per_copy(admissions)).and(per_copy(started_empty))?;
        per_copy(exposed).and(per_copy(restarts)).and(per_copy(complements))?;
        require(!members.is_empty(), "a configuration has no members")?;
        require(members.is_sorted() && absent.is_sorted(), "a configuration is out of order")?;
        let mut shards = members.chunk_by(|one, next| one.shard == next.shard);
        shards.try_for_each(|shard| at_most(shard.len(), SHARD_MEMBERS_MAX))?;
        placements(self.placements())?;
        for RemovedReplica { node: _, at: _, log_point, omitted: _, passed_over: _, deposed: _ } in
            removed_replicas
        {
            log_point.validate()?;
        }
        for ExposedShard { shard, site: _, since: _, began: _ } in exposed {
            shard.validate()?;
        }
        losses.iter().try_for_each(|losses| small_counter(*losses))
    }
}

impl Validate for Placement {
    fn validate(&self) -> Validity {
        let Placement { shard, site: _, node: _ } = self;
        shard.validate()
    }
}

impl Validate for ShardIndex {
    fn validate(&self) -> Validity {
        require(self.0 < SHARDS_MAX, "a shard is out of range")
    }
}

impl Validate for Digests {
    fn validate(&self) -> Validity {
        let Digests { blocks, next } = self;
        at_most(blocks.len(), ITEMS_MAX).and(block_or_end(*next))?;
        let is_in_order = blocks.is_sorted_by(|(one, _), (next, _)| one < next);
        let is_in_range = blocks.last().is_none_or(|(last, _)| *last < VOLUME_SIZE_MAX / BLOCK);
        require(is_in_order && is_in_range, "blocks are out of order or out of range")
    }
}

impl Validate for VerifyStatus {
    fn validate(&self) -> Validity {
        let VerifyStatus {
            request: _,
            done: _,
            copies: _,
            blocks_compared,
            blocks_repaired,
            blocks_unrepaired,
            blocks_lost,
            blocks_different,
        } = *self;
        counters([blocks_compared, blocks_repaired, blocks_unrepaired, blocks_lost])?;
        counters([blocks_different])
    }
}

impl Validate for Exposure {
    fn validate(&self) -> Validity {
        let Exposure { writes, bytes } = *self;
        counters([writes, bytes])
    }
}

impl Validate for LogPoint {
    fn validate(&self) -> Validity {
        let LogPoint { timeline: _, index } = self;
        index.validate()
    }
}

impl Validate for Position {
    fn validate(&self) -> Validity {
        let Position { view, index } = self;
        view.validate().and(index.validate())
    }
}

impl Validate for View {
    fn validate(&self) -> Validity {
        let View { number, nonce: _, era: _ } = *self;
        small_counter(number)
    }
}

impl Validate for Index {
    fn validate(&self) -> Validity {
        counters([self.0])
    }
}
