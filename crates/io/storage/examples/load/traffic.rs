//! Chooses the blocks that are written and read, and what they hold.

use bytes::{Bytes, BytesMut};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use twinsite_protocol::types::extent::{BLOCK, Extent};
use twinsite_protocol::types::ids::{GroupId, VolumeId};
use twinsite_protocol::types::store::ImageId;

/// A node decodes small writes into slabs of this many bytes.
const SLAB_LEN: usize = 128 << 10;

#[derive(Clone, Copy)]
pub(crate) enum Pattern {
    InOrder,
    /// A uniform fraction of the data, raised to this power.
    Skewed(i32),
}

/// The blocks that hold data are numbered from 0, one volume after another.
pub(crate) struct Traffic {
    volumes: u64,
    held_per_volume: u64,
    /// The distance in blocks between a volume's blocks that hold data.
    stride: u64,
    next_in_order: u64,
    slab: BytesMut,
    rng: SmallRng,
}

impl Traffic {
    pub(crate) fn new(data_bytes: u64, volumes: u64, volume_bytes: u64) -> Traffic {
        let held_per_volume = (data_bytes / BLOCK / volumes).max(1);
        let stride = (volume_bytes / BLOCK / held_per_volume).max(1);
        let (slab, rng) = (BytesMut::new(), SmallRng::from_os_rng());
        Traffic { volumes, held_per_volume, stride, next_in_order: 0, slab, rng }
    }

    pub(crate) fn blocks(&self) -> u64 {
        self.volumes * self.held_per_volume
    }

    pub(crate) fn pick(&mut self, pattern: Pattern) -> u64 {
        let Pattern::Skewed(power) = pattern else {
            self.next_in_order += 1;
            return self.next_in_order - 1;
        };
        (self.rng.random::<f64>().powi(power) * self.blocks() as f64) as u64
    }

    pub(crate) fn place(&self, number: u64) -> (ImageId, Extent) {
        let block = number % self.held_per_volume * self.stride;
        let volume = VolumeId(number / self.held_per_volume);
        (ImageId { group: GroupId(1), volume }, Extent::of_blocks(block..block + 1))
    }

    /// A block that begins and ends with `stamp`.
    pub(crate) fn data(&mut self, stamp: u64) -> Bytes {
        if self.slab.capacity() < BLOCK as usize {
            self.slab = BytesMut::with_capacity(SLAB_LEN);
        }
        self.slab.extend_from_slice(&stamp.to_le_bytes());
        self.slab.resize(BLOCK as usize - size_of::<u64>(), stamp as u8);
        self.slab.extend_from_slice(&stamp.to_le_bytes());
        self.slab.split().freeze()
    }
}

pub(crate) fn has_stamp(data: &[u8], stamp: u64) -> bool {
    let stamp = stamp.to_le_bytes();
    data.len() as u64 == BLOCK && data.starts_with(&stamp) && data.ends_with(&stamp)
}
