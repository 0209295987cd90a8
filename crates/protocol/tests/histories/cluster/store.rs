//! A model of a store with one volume, in which every byte of a sector has the same value.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece, SECTOR};
use twinsite_protocol::types::store::{Answer, Change, Digests, KeptId, LostSum, Query, block_sum};

const SECTORS_PER_BLOCK: u64 = BLOCK / SECTOR;

/// The value of each sector that is not zero, or `None` if it is lost.
pub(crate) type Sectors = BTreeMap<u64, Option<u8>>;

#[derive(Default)]
pub(crate) struct Store {
    pub(crate) image: Sectors,
    pub(crate) staged: Vec<Piece>,
    pub(crate) set_aside: Vec<Piece>,
    pub(crate) kept: BTreeMap<KeptId, Sectors>,
    /// The checksum of the block that each lost sector was part of, where the index still has that,
    /// and what is left of that block.
    pub(crate) sums: BTreeMap<u64, (u64, Vec<u8>)>,
}

fn sectors(extent: Extent) -> Range<u64> {
    extent.offset / SECTOR..extent.end() / SECTOR
}

pub(crate) fn write(image: &mut Sectors, piece: &Piece) {
    let range = sectors(piece.extent());
    image.extract_if(range.clone(), |_, _| true).for_each(drop);
    match &piece.content {
        Content::Zero(_) => {}
        Content::Lost(_) => image.extend(range.map(|sector| (sector, None))),
        Content::Data(data) => {
            image.extend(range.zip(data.chunks(SECTOR as usize).map(|bytes| Some(bytes[0]))))
        }
    }
}

impl Store {
    pub(crate) fn apply(&mut self, change: Change) {
        match change {
            Change::Write { piece, .. } => self.write(&piece),
            Change::DropVolume { .. } => {
                *self = Store { kept: std::mem::take(&mut self.kept), ..Store::default() }
            }
            Change::Keep { id, staged, extents, .. } => {
                let mut kept = if staged { self.layer() } else { self.image.clone() };
                kept.retain(|sector, _| extents.iter().any(|it| sectors(*it).contains(sector)));
                self.kept.insert(id, kept);
            }
            Change::Release { id, .. } => _ = self.kept.remove(&id),
            Change::Stage { pieces, .. } => self.staged.extend(pieces),
            Change::AdmitStaged { .. } => {
                self.set_aside.clear();
                std::mem::take(&mut self.staged).iter().for_each(|piece| self.write(piece))
            }
            Change::DiscardStaged { .. } => (self.staged, self.set_aside) = Default::default(),
            Change::SetStagedAside { .. } => self.set_aside.append(&mut self.staged),
            // No history reads a snapshot.
            Change::Pin { .. } | Change::Unpin { .. } => {}
            Change::PinStaged { .. }
            | Change::UnpinStaged { .. }
            | Change::Restore { .. }
            | Change::Rebase { .. }
            | Change::StageSnapshot { .. } => {
                unreachable!("no history resyncs or restores a snapshot")
            }
        }
    }

    fn write(&mut self, piece: &Piece) {
        self.sums.extract_if(sectors(piece.extent()), |_, _| true).for_each(drop);
        write(&mut self.image, piece);
    }

    /// Loses a sound block, but not its checksum. `spoilt` has a bit for each sector that changes.
    pub(crate) fn rot_data(&mut self, block: u64, spoilt: u8) {
        let (all, mut bytes) = (sectors(Extent::of_blocks(block..block + 1)), [0; BLOCK as usize]);
        for (sector, bytes) in all.clone().zip(bytes.chunks_mut(SECTOR as usize)) {
            bytes.fill(self.image.insert(sector, None).map_or(0, Option::unwrap));
        }
        let sum = block_sum(&bytes);
        for (sector, bytes) in bytes.chunks_mut(SECTOR as usize).enumerate() {
            bytes[0] ^= spoilt >> sector & 1;
        }
        self.sums.extend(all.map(|sector| (sector, (sum, bytes.to_vec()))));
    }

    /// Adds the checksums to a read of the image, and ends it after a chunk's worth of them.
    pub(crate) fn with_sums(&self, mut pieces: Vec<Piece>) -> Answer {
        let mut sums = Vec::from_iter(pieces.iter().filter(|it| it.is_lost()).filter_map(|it| {
            let (sum, rotten) = self.sums.get(&(it.offset / SECTOR))?.clone();
            Some(LostSum { extent: it.extent(), sum, rotten: rotten.into() })
        }));
        if let Some(end) = sums.get(64).map(|excess| excess.extent.offset / BLOCK * BLOCK) {
            pieces.retain(|it| it.offset < end);
            sums.retain(|it| it.extent.offset < end);
        }
        if sums.is_empty() { Answer::Read(pieces) } else { Answer::ReadWithSums(pieces, sums) }
    }

    fn layer(&self) -> Sectors {
        let mut layer = Sectors::new();
        self.set_aside.iter().chain(&self.staged).for_each(|piece| write(&mut layer, piece));
        layer
    }

    pub(crate) fn answer(&self, query: Query) -> Answer {
        match query {
            Query::Read { extents, .. } => {
                Answer::Read(extents.into_iter().flat_map(|extent| self.read(extent)).collect())
            }
            Query::ReadStaged { volume, extents, budget } => {
                let layer = Store { image: self.layer(), ..Store::default() };
                layer.answer(Query::Read { volume, extents, budget })
            }
            Query::ReadKept { volume, id, extents, budget } => {
                let kept = Store { image: self.kept[&id].clone(), ..Store::default() };
                kept.answer(Query::Read { volume, extents, budget })
            }
            Query::Digest { from, limit, .. } | Query::Inventory { from, limit, .. } => {
                Answer::Digest(self.digests(from, limit as usize))
            }
            Query::Map { .. } => unreachable!("no host asks for a map"),
            Query::DigestWritten { .. } | Query::Written { .. } | Query::SplitsShared { .. } => {
                unreachable!("no history takes a snapshot")
            }
        }
    }

    fn read(&self, extent: Extent) -> Vec<Piece> {
        let (mut pieces, mut next) = (Vec::new(), extent.offset);
        let zeros = |offset, end| {
            (offset < end).then(|| Piece { offset, content: Content::Zero(end - offset) })
        };
        for (sector, value) in self.image.range(sectors(extent)) {
            let offset = sector * SECTOR;
            let data = |value| Content::Data(vec![value; SECTOR as usize].into());
            pieces.extend(zeros(next, offset));
            pieces.push(Piece { offset, content: value.map_or(Content::Lost(SECTOR), data) });
            next = offset + SECTOR;
        }
        pieces.extend(zeros(next, extent.end()));
        pieces
    }

    fn digests(&self, from: u64, limit: usize) -> Digests {
        let held = self.image.range(from * SECTORS_PER_BLOCK..);
        let held = BTreeSet::from_iter(held.map(|(sector, _)| sector / SECTORS_PER_BLOCK));
        let digest = |block: &u64| {
            let mut fingerprint = Some([0; 16]);
            for (sector, value) in self.image.range(sectors(Extent::of_blocks(*block..block + 1))) {
                fingerprint = fingerprint.zip(*value).map(|(mut bytes, value)| {
                    bytes[(sector % SECTORS_PER_BLOCK) as usize] = value;
                    bytes
                });
            }
            (*block, fingerprint)
        };
        let next = held.iter().nth(limit).copied().unwrap_or(Digests::END);
        Digests { blocks: held.iter().take(limit).map(digest).collect(), next }
    }
}
