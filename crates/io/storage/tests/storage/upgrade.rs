//! The nodes' folders that release 0.3 wrote, on the simulated disk.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;
use twinsite_protocol::types::extent::{Content, Extent, Piece};
use twinsite_protocol::types::ids::{GroupId, NodeId, VolumeId};
use twinsite_protocol::types::store::{Answer, Change, ImageId, Query};
use twinsite_storage::{Disk, FileId, Geometry, OpenError, ReadDisk, Recovered, SimDisk};
use twox_hash::XxHash3_64;

use crate::rig::rng;

const A: NodeId = NodeId(1000);
const B: NodeId = NodeId(2000);
const CHECKPOINTS: [FileId; 2] = [FileId::Checkpoint(0), FileId::Checkpoint(1)];

fn file_named(name: &str) -> Option<FileId> {
    use FileId::*;
    let copies =
        |copy| [Checkpoint(copy), Parts(copy), Map { slot: false, copy }, Map { slot: true, copy }];
    let heaps = (0..1000).flat_map(|it| [Data(it), Index(it), IndexCopy(it)]);
    let single = [Marker, MarkerDraft, Ring, Spill, JournalEnd, GiveUpJournal, CheckpointDraft];
    single.into_iter().chain((0..2).flat_map(copies)).chain(heaps).find(|it| it.to_string() == name)
}

fn unpack(name: &str) -> TempDir {
    let root = tempfile::tempdir().unwrap();
    let archive = format!("{}/../../../fixtures/0.3/{name}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let tar = Command::new("tar").args(["xf", &archive]).current_dir(&root).status();
    assert!(tar.unwrap().success());
    root
}

struct Fixture {
    root: TempDir,
    /// What 0.3 had acknowledged.
    images: BTreeMap<ImageId, Vec<u8>>,
}

impl Fixture {
    fn unpack(name: &str) -> Fixture {
        let root = unpack(name);
        let read = |path: &str| fs::read(root.path().join(path)).unwrap();
        let backup: Value = serde_json::from_slice(&read("backup.json")).unwrap();
        let (mut images, number) = (BTreeMap::new(), |it: &Value| it.as_u64().unwrap());
        for record in backup["records"].as_array().unwrap().iter().filter_map(|it| it.get("group"))
        {
            let group = GroupId::from_halves((number(&record["id_high"]), number(&record["id"])));
            for it in record["volumes"].as_array().unwrap() {
                let id = ImageId { group, volume: VolumeId(number(&it["spec"]["id"])) };
                images.insert(id, read(&format!("expected/{}.raw", it["name"].as_str().unwrap())));
            }
        }
        assert_eq!(images.len(), 6);
        Fixture { root, images }
    }

    fn disk(&self, node: NodeId) -> SimDisk {
        let folder = self.root.path().join(if node == A { "lab/a-node-0" } else { "lab/b-node-0" });
        let mut disk = SimDisk::new();
        for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
            if let Some(file) = file_named(entry.file_name().to_str().unwrap()) {
                put(&mut disk, file, &fs::read(entry.path()).unwrap());
            }
        }
        disk
    }

    fn images_in(&self, node: &Recovered, disk: &mut SimDisk) -> BTreeMap<ImageId, Vec<u8>> {
        let read = |(&volume, expected): (&ImageId, &Vec<u8>)| {
            let mut image = vec![0; expected.len()];
            let extents = vec![Extent { offset: 0, len: image.len() as u64 }];
            let read = node.store.read(Query::Read { volume, extents, budget: u64::MAX });
            let Ok(Answer::Read(pieces)) = read.answer(disk) else { panic!("a read failed") };
            for piece in pieces {
                match &piece.content {
                    Content::Data(it) => {
                        image[piece.offset as usize..][..it.len()].copy_from_slice(it)
                    }
                    other => assert!(matches!(other, Content::Zero(_))),
                }
            }
            (volume, image)
        };
        self.images.iter().map(read).collect()
    }

    /// Everything that a recovery finds: the state, its dirty maps, the images and what is staged.
    fn outcome(&self, disk: &mut SimDisk, id: NodeId) -> Vec<Vec<u8>> {
        let mut node = recover(disk, id).unwrap();
        assert!(!node.damaged && node.losses.is_empty());
        let state = node.durable_state.encode();
        let mut all = vec![state.rest.to_vec(), contents(disk, FileId::Marker)];
        all.extend(state.parts.iter().map(|part| part.encode()));
        all.extend(self.images_in(&node, disk).into_values());
        self.images.keys().for_each(|it| node.store.apply(Change::AdmitStaged { group: it.group }));
        all.extend(self.images_in(&node, disk).into_values());
        all
    }
}

fn recover(disk: &mut SimDisk, node: NodeId) -> Result<Recovered, OpenError> {
    let seed = disk.operations();
    twinsite_storage::recover(disk, Geometry::PRODUCTION.with_journal_bytes(16 << 20), node, seed)
}

fn contents(disk: &mut SimDisk, file: FileId) -> Vec<u8> {
    let mut bytes = vec![0; disk.size(file).unwrap().unwrap_or(0) as usize];
    disk.read_at(file, 0, &mut bytes).unwrap();
    bytes
}

fn put(disk: &mut SimDisk, file: FileId, bytes: &[u8]) {
    disk.write_at(file, 0, bytes).and(disk.sync(file)).and(disk.sync_folder()).unwrap();
}

/// Returns why recovery refuses, having changed nothing.
fn refusal(mut disk: SimDisk) -> OpenError {
    let before = disk.bytes_written();
    let error = recover(&mut disk, A).err().unwrap();
    assert_eq!(disk.bytes_written(), before);
    error
}

#[test]
fn every_member_holds_what_0_3_had_acknowledged_and_no_write_that_it_had_fenced() {
    for (name, members) in [("stopped", &[A, B][..]), ("power-loss", &[A, B]), ("mid-resync", &[A])]
    {
        let fixture = Fixture::unpack(name);
        for &id in members {
            let mut disk = fixture.disk(id);
            let mut node = recover(&mut disk, id).unwrap();
            let tails = fixture.images.keys().flat_map(|it| node.durable_state.unapplied(it.group));
            tails.for_each(|change| node.store.apply(change));
            assert!(fixture.images_in(&node, &mut disk) == fixture.images, "{name}, {id:?}");
        }
    }
}

fn survives_a_power_loss_at_every_operation(name: &str, node: NodeId) {
    let fixture = Fixture::unpack(name);
    let (mut old, mut whole) = (fixture.disk(node), fixture.disk(node));
    recover(&mut whole, node).unwrap();
    let expected = fixture.outcome(&mut old.clone(), node);
    for after in 0..=whole.operations() - old.operations() {
        let mut killed = old.clone();
        killed.fail_after(after);
        assert!(matches!(recover(&mut killed, node), Ok(_) | Err(OpenError::Disk(_))));
        killed.revive();
        let (mut unsynced_lost, mut torn) = (killed.clone(), killed.clone());
        unsynced_lost.power_loss(|_| 0);
        torn.power_loss(rng(after));
        for mut disk in [killed, unsynced_lost, torn] {
            let mut is_old = |file| contents(&mut disk, file) == contents(&mut old, file);
            let is_safe = !is_old(FileId::Marker) || CHECKPOINTS.into_iter().all(is_old);
            assert!(is_safe, "after {after} operations, 0.3 would find its checkpoint corrupt");
            assert!(fixture.outcome(&mut disk, node) == expected, "after {after} operations");
        }
    }
}

#[test]
fn the_upgrade_of_a_member_with_an_uncommitted_tail_survives_a_power_loss() {
    survives_a_power_loss_at_every_operation("power-loss", A);
}

#[test]
fn the_upgrade_of_the_source_of_a_resync_survives_a_power_loss() {
    survives_a_power_loss_at_every_operation("mid-resync", A);
}

#[test]
fn the_upgrade_of_a_joiner_survives_a_power_loss() {
    survives_a_power_loss_at_every_operation("mid-resync", B);
}

#[test]
fn an_upgrade_never_asks_for_an_empty_disk() {
    let mut disk = Fixture::unpack("power-loss").disk(A);
    CHECKPOINTS.into_iter().for_each(|file| disk.flip(file, 300, 0));
    assert!(matches!(refusal(disk), OpenError::NotUpgraded(_)));
}

#[test]
fn a_checkpoint_of_a_later_format_is_not_taken_for_a_corrupt_one() {
    let mut disk = Fixture::unpack("power-loss").disk(A);
    recover(&mut disk, A).unwrap();
    for file in CHECKPOINTS {
        let mut bytes = contents(&mut disk, file);
        let (body, sum) = bytes.split_last_chunk_mut().unwrap();
        *sum = XxHash3_64::oneshot_with_seed(14, body).to_le_bytes();
        put(&mut disk, file, &bytes);
        assert!(matches!(refusal(disk.clone()), OpenError::UnknownFormat { .. }));
    }
}

/// A disk that 0.3's simulator had at a restart, before and after 0.3 recovered it.
#[derive(Deserialize)]
struct Restart {
    node: NodeId,
    geometry: Geometry,
    volumes: Vec<(GroupId, VolumeId)>,
    disks: [Vec<(String, Vec<u8>)>; 2],
}

impl Restart {
    fn upgraded(&self, files: &[(String, Vec<u8>)]) -> impl PartialEq + use<> {
        let mut disk = SimDisk::new();
        files.iter().for_each(|(name, bytes)| put(&mut disk, file_named(name).unwrap(), bytes));
        let node = twinsite_storage::recover(&mut disk, self.geometry, self.node, 1).unwrap();
        let sectors = |&(group, volume)| {
            let (volume, extents) =
                (ImageId { group, volume }, vec![Extent { offset: 0, len: 1 << 30 }]);
            let read = node.store.read(Query::Read { volume, extents, budget: u64::MAX });
            let Ok(Answer::Read(pieces)) = read.answer(&mut disk) else { panic!("a read failed") };
            let mut sectors = BTreeMap::new();
            for Piece { offset, content } in pieces {
                let Content::Data(data) = content else { continue };
                let all = (offset..).step_by(512).zip(data.chunks(512).map(Vec::from));
                sectors.extend(all.filter(|(_, sector)| *sector != [0; 512]));
            }
            sectors
        };
        let (images, state) =
            (Vec::from_iter(self.volumes.iter().map(sectors)), node.durable_state.encode());
        (images, state.rest, Vec::from_iter(state.parts.iter().map(|part| part.encode())))
    }
}

/// So members agree, however much of their common log each had applied under 0.3.
#[test]
fn a_journal_gives_the_same_state_and_images_whichever_release_replays_it() {
    let (cases, mut count) = (unpack("simulated"), 0);
    for path in fs::read_dir(&cases).unwrap().map(|entry| entry.unwrap().path()) {
        let restart: Restart = postcard::from_bytes(&fs::read(&path).unwrap()).unwrap();
        let [before, after] = &restart.disks;
        assert!(restart.upgraded(before) == restart.upgraded(after), "{path:?}");
        count += 1;
    }
    assert!(count >= 40);
}

/// Outside an upgrade it would, since the other member has the records. That may fail in the same way.
#[test]
fn an_upgrade_gives_up_no_record_that_it_cannot_decode() {
    #[derive(Default, serde::Serialize, Deserialize)]
    struct Misfit;
    impl twinsite_storage::Fold for Misfit {
        type Record = bool;
        fn damaged() -> bool {
            true
        }
        fn apply(&mut self, _: &bool, _: &mut Vec<Change>) {}
    }
    let (mut disk, geometry) = (Fixture::unpack("stopped").disk(B), Geometry::TINY);
    let outcome = twinsite_storage::recover_as::<Misfit>(&mut disk, geometry, B, 1);
    assert!(matches!(outcome, Err(OpenError::SenselessJournal { .. })));
    assert!(contents(&mut disk, FileId::Marker).starts_with(b"twinsite format 12 "));
}
