//! Turns any bytes into edits of a real checkpoint, and gives the result a good checksum.

use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece};
use twinsite_protocol::types::ids::{GroupId, NodeId, VolumeId};
use twinsite_protocol::types::store::{Change, ImageId, KeptId, Query};
use twinsite_storage::{
    Checkpoint, Disk, FileId, Geometry, OpenError, ReadDisk, Recovered, SimDisk,
};

const GEOMETRY: Geometry = Geometry { journal_bytes: 4096, ..Geometry::TINY };
/// The version of the disk format, which seeds the checksum.
const FORMAT: u64 = 13;
/// A checkpoint begins with the salts of earlier runs. Any bytes will do for those, so none is edited.
const SALTS_LEN: usize = 32 * 8;
const GROUP: GroupId = GroupId(1);
const VOLUME: ImageId = ImageId { group: GROUP, volume: VolumeId(2) };

/// Recovery may refuse. If it does not, the store can be used.
pub(crate) fn recover_from(input: &[u8]) -> Result<(), OpenError> {
    thread_local!(static GENUINE: SimDisk = genuine());
    let mut disk = GENUINE.with(SimDisk::clone);
    forge(&mut disk, input);
    let mut recovered = recover(&mut disk)?;
    use_all_of(&mut recovered, &mut disk);
    Ok(())
}

fn recover(disk: &mut SimDisk) -> Result<Recovered, OpenError> {
    twinsite_storage::recover(disk, GEOMETRY, NodeId(1), 7)
}

fn data(block: u64) -> Piece {
    Piece { offset: block * BLOCK, content: Content::Data(vec![1; BLOCK as usize].into()) }
}

fn zeros(block: u64) -> Piece {
    Piece { offset: block * BLOCK, content: Content::Zero(2 * BLOCK) }
}

/// They leave an image that has been folded, and a staged layer.
fn changes() -> [Change; 5] {
    let (group, volume) = (GROUP, VOLUME);
    [
        Change::Write { volume, piece: data(0).into() },
        Change::Write { volume, piece: data(5).into() },
        Change::Stage { volume, pieces: vec![data(1), zeros(4)] },
        Change::AdmitStaged { group },
        Change::Stage { volume, pieces: vec![data(2), zeros(8)] },
    ]
}

fn genuine() -> SimDisk {
    let mut disk = SimDisk::new();
    let mut recovered = recover(&mut disk).unwrap();
    change_and_save(&mut recovered, &mut disk, changes());
    let extents = vec![Extent::of_blocks(0..3)];
    let keep = Change::Keep { volume: VOLUME, id: KeptId(0), staged: false, extents };
    change_and_save(&mut recovered, &mut disk, [keep]);
    disk
}

fn change_and_save(
    Recovered { journal, store, durable_state, last, .. }: &mut Recovered,
    disk: &mut SimDisk,
    changes: impl IntoIterator<Item = Change>,
) {
    changes.into_iter().for_each(|change| store.apply(change));
    let state = postcard::to_stdvec(&durable_state).unwrap().into();
    let mut checkpoint = Checkpoint::begin(journal, store, *last, state);
    checkpoint.save(disk).unwrap();
    checkpoint.finish(journal, store, disk).unwrap();
}

/// An edit is a place, how many bytes to cut there, how many to insert, and those.
fn forge(disk: &mut SimDisk, mut edits: &[u8]) {
    let len = disk.size(FileId::Checkpoint(0)).unwrap().unwrap() as usize;
    let mut body = vec![0; len - size_of::<u64>()];
    disk.read_at(FileId::Checkpoint(0), 0, &mut body).unwrap();
    while let [at, cut, len, rest @ ..] = edits {
        let inserted;
        (inserted, edits) = rest.split_at(rest.len().min(usize::from(len % 16)));
        let at = SALTS_LEN + usize::from(*at) % (body.len() - SALTS_LEN + 1);
        body.splice(at..body.len().min(at + usize::from(cut % 4)), inserted.iter().copied());
    }
    body.extend(twox_hash::XxHash3_64::oneshot_with_seed(FORMAT, &body).to_le_bytes());
    for file in [0, 1].map(FileId::Checkpoint) {
        disk.remove(file).unwrap();
        disk.write_at(file, 0, &body).unwrap();
    }
}

fn use_all_of(recovered: &mut Recovered, disk: &mut SimDisk) {
    let (volume, extent) = (VOLUME, Extent::of_blocks(0..12));
    let queries = [
        Query::Read { volume, extents: vec![extent], budget: u64::MAX },
        Query::ReadKept { volume, id: KeptId(0), extents: vec![extent], budget: u64::MAX },
        Query::Map { volume, extent },
        Query::Digest { volume, from: 0, limit: 16 },
    ];
    for query in queries {
        recovered.store.read(query).answer(disk).unwrap();
    }
    change_and_save(recovered, disk, changes());
    change_and_save(recovered, disk, [Change::DropVolume { volume }]);
    while let Some(hole) = recovered.store.take_hole() {
        hole.punch(disk).unwrap();
    }
}
