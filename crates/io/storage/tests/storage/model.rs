//! What a store should hold, sector by sector, and the changes that tests make to it.

use std::collections::BTreeMap;
use std::ops::Range;

use proptest::prelude::*;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece, SECTOR};
use twinsite_protocol::types::ids::{GroupId, VolumeId};
use twinsite_protocol::types::store::{Answer, Change, ImageId, KeptId, Query};
use twinsite_storage::{Disk, Store};

pub(crate) const VOLUMES: u64 = 3;
pub(crate) const SECTORS: u64 = 14 * BLOCK_SECTORS;
pub(crate) const BLOCK_SECTORS: u64 = BLOCK / SECTOR;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Sector {
    Zero,
    Lost,
    /// Filled with this byte, which is not 0.
    Data(u8),
}

/// A journal record. Volume `v` is in group `v % 2`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Op {
    Write {
        volume: u64,
        sectors: Range<u64>,
        value: Sector,
    },
    /// Two pieces, which meet at `cut`.
    Stage {
        volume: u64,
        sectors: Range<u64>,
        cut: u64,
        values: [Sector; 2],
    },
    Admit {
        group: u64,
    },
    Discard {
        group: u64,
    },
    SetAside {
        group: u64,
    },
    Drop {
        volume: u64,
    },
    Filler(Vec<u8>),
    Damaged,
    Keep {
        volume: u64,
        id: u64,
        staged: bool,
        sectors: Range<u64>,
    },
    Release {
        volume: u64,
        id: u64,
    },
}

/// Sectors by (volume, sector).
pub(crate) type Sectors = BTreeMap<(u64, u64), Sector>;

#[derive(Clone, Default)]
pub(crate) struct Model {
    pub(crate) image: Sectors,
    pub(crate) staged: Sectors,
}

pub(crate) fn image_id(volume: u64) -> ImageId {
    ImageId { group: GroupId((volume % 2).into()), volume: VolumeId(volume) }
}

impl Op {
    pub(crate) fn change(&self) -> Option<Change> {
        Some(match *self {
            Op::Write { volume, ref sectors, value } => Change::Write {
                volume: image_id(volume),
                piece: piece(sectors.clone(), value).into(),
            },
            Op::Stage { volume, ref sectors, cut, values } => Change::Stage {
                volume: image_id(volume),
                pieces: [sectors.start..cut, cut..sectors.end]
                    .into_iter()
                    .zip(values)
                    .filter(|(sectors, _)| !sectors.is_empty())
                    .map(|(sectors, value)| piece(sectors, value))
                    .collect(),
            },
            Op::Admit { group } => Change::AdmitStaged { group: GroupId(group.into()) },
            Op::Discard { group } => Change::DiscardStaged { group: GroupId(group.into()) },
            Op::SetAside { group } => Change::SetStagedAside { group: GroupId(group.into()) },
            Op::Drop { volume } => Change::DropVolume { volume: image_id(volume) },
            Op::Keep { volume, id, staged, ref sectors } => {
                let extents = vec![piece(sectors.clone(), Sector::Zero).extent()];
                Change::Keep { volume: image_id(volume), id: KeptId(id), staged, extents }
            }
            Op::Release { volume, id } => {
                Change::Release { volume: image_id(volume), id: KeptId(id) }
            }
            Op::Filler(_) | Op::Damaged => return None,
        })
    }

    /// Whether the store may see it before it is durable.
    pub(crate) fn may_be_early(&self) -> bool {
        !matches!(
            self,
            Op::Admit { .. } | Op::Discard { .. } | Op::SetAside { .. } | Op::Drop { .. }
        )
    }
}

impl Model {
    pub(crate) fn of(ops: &[Op]) -> Model {
        let mut model = Model::default();
        ops.iter().for_each(|op| model.apply(op));
        model.image.retain(|_, value| *value != Sector::Zero);
        model
    }

    fn apply(&mut self, op: &Op) {
        match *op {
            Op::Write { volume, ref sectors, value } => {
                self.image.extend(sectors.clone().map(|sector| ((volume, sector), value)));
            }
            Op::Stage { volume, ref sectors, cut, values } => {
                let value = |sector| values[usize::from(sector >= cut)];
                self.staged.extend(sectors.clone().map(|sector| ((volume, sector), value(sector))));
            }
            Op::Admit { group } => {
                self.image
                    .extend(self.staged.iter().filter(|((volume, _), _)| volume % 2 == group));
                self.apply(&Op::Discard { group });
            }
            Op::Discard { group } | Op::SetAside { group } => {
                self.staged.retain(|(volume, _), _| volume % 2 != group)
            }
            Op::Drop { volume } => {
                self.image.retain(|key, _| key.0 != volume);
                self.staged.retain(|key, _| key.0 != volume);
            }
            Op::Filler(_) | Op::Damaged | Op::Keep { .. } | Op::Release { .. } => {}
        }
    }
}

pub(crate) fn piece(sectors: Range<u64>, value: Sector) -> Piece {
    let len = (sectors.end - sectors.start) * SECTOR;
    let content = match value {
        Sector::Zero => Content::Zero(len),
        Sector::Lost => Content::Lost(len),
        Sector::Data(byte) => Content::Data(vec![byte; len as usize].into()),
    };
    Piece { offset: sectors.start * SECTOR, content }
}

pub(crate) fn read(
    store: &Store,
    disk: &mut impl Disk,
    volume: u64,
    extents: &[Extent],
    budget: u64,
) -> Vec<Piece> {
    let query = Query::Read { volume: image_id(volume), extents: extents.to_vec(), budget };
    match store.read(query).answer(disk).unwrap() {
        Answer::Read(pieces) => pieces,
        other => panic!("a read was answered with {other:?}"),
    }
}

/// Every sector of the image that is not zeros.
pub(crate) fn read_image(store: &Store, disk: &mut impl Disk) -> Sectors {
    let mut image = Sectors::new();
    for volume in 0..VOLUMES {
        let whole = Extent { offset: 0, len: SECTORS * SECTOR };
        let sectors = sectors_of(&read(store, disk, volume, &[whole], u64::MAX));
        assert!(sectors.iter().map(|(sector, _)| *sector).eq(0..SECTORS));
        let held = sectors.into_iter().filter(|(_, value)| *value != Sector::Zero);
        image.extend(held.map(|(sector, value)| ((volume, sector), value)));
    }
    image
}

pub(crate) fn sectors_of(pieces: &[Piece]) -> Vec<(u64, Sector)> {
    let value = |piece: &Piece, index: u64| match &piece.content {
        Content::Zero(_) => Sector::Zero,
        Content::Lost(_) => Sector::Lost,
        Content::Data(data) => {
            let bytes = &data[(index * SECTOR) as usize..][..SECTOR as usize];
            assert!(*bytes == [bytes[0]; SECTOR as usize], "a sector holds what was never written");
            if bytes[0] == 0 { Sector::Zero } else { Sector::Data(bytes[0]) }
        }
    };
    let sectors = pieces.iter().flat_map(|piece| {
        let indices = 0..piece.extent().len / SECTOR;
        indices.map(move |index| (piece.offset / SECTOR + index, value(piece, index)))
    });
    sectors.collect()
}

pub(crate) fn any_sectors() -> impl Strategy<Value = Range<u64>> {
    let len = prop_oneof![3 => 1..12u64, 1 => 1..SECTORS];
    (0..SECTORS, len).prop_map(|(start, len)| start..SECTORS.min(start + len))
}

pub(crate) fn any_op() -> impl Strategy<Value = Op> {
    let value = || {
        prop_oneof![
            6 => (1..=255u8).prop_map(Sector::Data),
            3 => Just(Sector::Zero),
            1 => Just(Sector::Lost),
        ]
    };
    let write = (0..VOLUMES, any_sectors(), value())
        .prop_map(|(volume, sectors, value)| Op::Write { volume, sectors, value });
    let stage =
        (0..VOLUMES, any_sectors(), [value(), value()]).prop_map(|(volume, some, values)| {
            let start = some.start - some.start % BLOCK_SECTORS;
            let sectors = start..some.end.next_multiple_of(BLOCK_SECTORS);
            Op::Stage { volume, sectors, cut: some.start, values }
        });
    prop_oneof![
        14 => write,
        12 => stage,
        4 => (0..2u64).prop_map(|group| Op::Admit { group }),
        1 => (0..2u64).prop_map(|group| Op::Discard { group }),
        1 => (0..2u64).prop_map(|group| Op::SetAside { group }),
        1 => (0..VOLUMES).prop_map(|volume| Op::Drop { volume }),
        4 => (0..6000usize, any::<u8>()).prop_map(|(len, byte)| Op::Filler(vec![byte; len])),
    ]
}
