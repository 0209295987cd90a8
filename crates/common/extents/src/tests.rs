use std::fs;
use std::os::unix::fs::MetadataExt;

use tempfile::TempDir;
use twinsite_protocol::types::extent::VOLUME_SIZE_MAX;

use super::*;

fn place() -> (Place, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    (Place { folder: folder.path().into(), name: "v".into() }, folder)
}

fn data(offset: u64, len: usize) -> Piece {
    let bytes: Vec<u8> = (0..len).map(|index| (index % 251) as u8).collect();
    Piece { offset, content: Content::Data(bytes.into()) }
}

fn read_all(place: &Place) -> Vec<Piece> {
    let (mut all, mut position) = (Vec::new(), Some(0));
    while let Some(from) = position {
        let (pieces, next) = place.read(from, 4096).unwrap();
        all.extend(pieces);
        position = next;
    }
    all
}

#[test]
fn ordinary_tools_find_each_extent_at_its_offset() {
    let (place, folder) = place();
    let zero = Piece { offset: 0, content: Content::Zero(4096) };
    let lost = Piece { offset: 4096, content: Content::Lost(512) };
    let pieces = [data(8192, 512), zero, lost];
    Writer::open(place.clone()).unwrap().add(&pieces).unwrap();
    let list = fs::read_to_string(folder.path().join("v.extents")).unwrap();
    assert_eq!(list, "8192 512 data\n0 4096 zero\n4096 512 lost\n");
    let raw = fs::read(folder.path().join("v.raw")).unwrap();
    assert_eq!(Content::Data(raw[8192..].to_vec().into()), pieces[0].content);
    assert_eq!(read_all(&place), pieces);
}

#[test]
fn neighbours_of_one_kind_share_a_line() {
    let (place, _folder) = place();
    let mut writer = Writer::open(place.clone()).unwrap();
    let blocks: Vec<_> = (1..=300).map(|block| data(block * 4096, 4096)).collect();
    writer.add(&blocks).unwrap();
    assert_eq!(writer.totals().extents, 2);
    let zero = Piece { offset: 301 * 4096, content: Content::Zero(512) };
    writer.add(&[data(2 << 20, 512), zero, data(0, 8192)]).unwrap();

    let totals = writer.finish().unwrap();
    let list = fs::read_to_string(place.list()).unwrap();
    assert_eq!(list, "0 1232896 data\n1232896 512 zero\n2097152 512 data\n");
    assert_eq!(totals, Totals { bytes: 1_232_896 + 2 * 512, extents: 3 });
}

#[test]
fn the_largest_volume_fits() {
    let (place, folder) = place();
    let pieces = [data(image::SEGMENT - 4096, 8192), data(VOLUME_SIZE_MAX - 4096, 4096)];
    Writer::open(place.clone()).unwrap().add(&pieces).unwrap();
    assert_eq!(read_all(&place), pieces);
    assert_eq!(fs::metadata(folder.path().join("v+8TiB.raw")).unwrap().len(), 4096);
}

#[test]
fn what_comes_twice_counts_once_even_across_a_restart() {
    let (place, _folder) = place();
    let mut writer = Writer::open(place.clone()).unwrap();
    writer.add(&[data(0, 4096), data(0, 4096)]).unwrap();
    let mut writer = Writer::open(place).unwrap();
    writer.add(&[data(0, 4096)]).unwrap();
    assert_eq!(writer.totals(), Totals { bytes: 4096, extents: 1 });
    writer.add(&[data(0, 8192)]).unwrap();
    assert_eq!(writer.totals(), Totals { bytes: 8192, extents: 2 });
}

#[test]
fn a_torn_tail_is_dropped() {
    let (place, _folder) = place();
    Writer::open(place.clone()).unwrap().add(&[data(0, 512)]).unwrap();
    for (file, tail) in [(place.list(), "4096\0\0\0 zero\n8192 40"), (place.sums(), "torn")] {
        fs::write(&file, [fs::read(&file).unwrap(), tail.into()].concat()).unwrap();
    }
    Writer::open(place.clone()).unwrap().add(&[data(1024, 512)]).unwrap();
    assert_eq!(fs::read_to_string(place.list()).unwrap(), "0 512 data\n1024 512 data\n");
    assert_eq!(read_all(&place), [data(0, 512), data(1024, 512)]);
}

/// Each file in turn has a bit flipped in each byte that it uses, is cut short there, or is lost.
#[test]
fn damage_to_any_file_gives_every_extent_or_an_error() {
    let (place, folder) = place();
    let pieces =
        [data(0, 512), Piece { offset: 512, content: Content::Zero(512) }, data(1024, 512)];
    Writer::open(place.clone()).unwrap().add(&pieces).unwrap();
    let list = fs::read(place.list()).unwrap();
    for file in [place.list(), place.sums(), folder.path().join("v.raw")] {
        let good = fs::read(&file).unwrap();
        let flipped = |at: usize| [&good[..at], &[good[at] ^ 0x20], &good[at + 1..]].concat();
        let used =
            (0..good.len()).filter(|at| good[*at] != 0 && (good.len() != 1536 || at % 64 == 1));
        let versions = used.flat_map(|at| [Some(flipped(at)), Some(good[..at].to_vec())]);
        for version in versions.chain([None]) {
            match &version {
                Some(bytes) => fs::write(&file, bytes).unwrap(),
                None => fs::remove_file(&file).unwrap(),
            }
            let opened = Writer::open(place.clone()).is_ok();
            match place.read(0, u64::MAX) {
                Ok((found, _)) => assert!(opened && found == pieces),
                Err(_) => assert!(file != place.list() && fs::read(&file).ok() == version),
            }
            assert_eq!(fs::read(place.list()).unwrap(), list);
        }
        fs::write(&file, good).unwrap();
    }
}

#[test]
fn an_old_file_of_checksums_is_damage_and_the_list_is_kept() {
    let (place, _folder) = place();
    let mut writer = Writer::open(place.clone()).unwrap();
    writer.add(&[data(0, 512)]).unwrap();
    let old = fs::read(place.sums()).unwrap();
    writer.add(&[data(1024, 512)]).unwrap();
    fs::write(place.sums(), old).unwrap();
    assert!(Writer::open(place.clone()).is_err());
    assert!(place.read(0, u64::MAX).is_err());
    assert_eq!(fs::read_to_string(place.list()).unwrap(), "0 512 data\n1024 512 data\n");
}

#[test]
fn data_that_comes_again_with_more_keeps_its_checksum() {
    let (place, _folder) = place();
    let mut writer = Writer::open(place.clone()).unwrap();
    writer.add(&[data(512, 512)]).unwrap();
    let wider = data(0, 1536);
    writer.add([&wider]).unwrap();
    let part = |offset| wider.clip(Extent { offset, len: 512 }).unwrap();
    assert_eq!(read_all(&place), [data(512, 512), part(0), part(1024)]);
}

#[test]
fn pieces_that_could_not_be_written_are_not_taken_for_saved() {
    let (place, folder) = place();
    let (mut writer, obstacle) =
        (Writer::open(place.clone()).unwrap(), folder.path().join("v.raw"));
    fs::create_dir(&obstacle).unwrap();
    assert!(writer.add(&[data(0, 512)]).is_err());
    assert_eq!(read_all(&place), []);
    fs::remove_dir(obstacle).unwrap();
    writer.add(&[data(0, 512)]).unwrap();
    assert_eq!(read_all(&place), [data(0, 512)]);
}

#[test]
fn only_the_owner_may_read_what_is_written() {
    let (_, parent) = place();
    let place = Place { folder: parent.path().join("new"), name: "v".into() };
    create_private_folder(&place.folder).unwrap();
    let mut writer = Writer::open(place.clone()).unwrap();
    writer.add(&[data(0, 512)]).unwrap();
    let files = fs::read_dir(&place.folder).unwrap().map(|entry| entry.unwrap().path());
    for path in files.chain([place.folder.clone()]) {
        assert_eq!(fs::metadata(&path).unwrap().mode() & 0o077, 0, "{path:?}");
    }
}

#[test]
fn what_was_listed_as_lost_is_saved_when_it_comes_again_and_is_not_lost_again() {
    let lost = |offset, len| Piece { offset, content: Content::Lost(len) };
    let zero = Piece { offset: 1024, content: Content::Zero(512) };
    let pieces = [lost(0, 2048), data(512, 512), zero, lost(0, 4096)];
    for at_once in [1, pieces.len()] {
        let (place, _folder) = place();
        for batch in pieces.chunks(at_once) {
            Writer::open(place.clone()).unwrap().add(batch).unwrap();
        }
        assert!(read_all(&place).contains(&pieces[1]));
        let totals = Writer::open(place.clone()).unwrap().finish().unwrap();
        let list = fs::read_to_string(place.list()).unwrap();
        assert_eq!(list, "0 512 lost\n512 512 data\n1024 512 zero\n1536 2560 lost\n");
        assert_eq!(totals, Totals { bytes: 4096, extents: 4 });
    }
}

/// A replaced copy that cannot read a sector saves its whole image again and again, holes included.
#[test]
fn a_large_hole_that_comes_again_is_not_looked_up_sector_by_sector() {
    let (done, is_done) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let ((place, _folder), len) = (place(), 16 << 40);
        let mut writer = Writer::open(place).unwrap();
        for content in [Content::Zero(len), Content::Zero(len), Content::Lost(len)] {
            writer.add([&Piece { offset: 0, content }]).unwrap();
        }
        done.send(writer.totals()).unwrap();
    });
    let totals = is_done.recv_timeout(std::time::Duration::from_secs(120)).unwrap();
    assert_eq!(totals, Totals { bytes: 16 << 40, extents: 1 });
}

#[test]
fn with_a_copy_no_damage_to_one_file_loses_anything() {
    let folder = tempfile::tempdir().unwrap();
    let place = Place { folder: folder.path().into(), name: "v".into() };
    let piece = |at: u8| Piece {
        offset: u64::from(at) << 13,
        content: Content::Data(vec![at; 512].into()),
    };
    let (mut writer, pieces) =
        (Writer::open_with_copy(place.clone()).unwrap(), [1, 2, 3].map(piece));
    let files =
        [place.clone(), place.copy()].map(|it| [it.sums(), it.folder.join("v.raw")]).concat();
    writer.add(&pieces[..1]).unwrap();
    let old = Vec::from_iter(files.iter().map(|file| fs::read(file).unwrap()));
    writer = Writer::open_with_copy(place.clone()).unwrap();
    writer.add(&pieces[1..2]).unwrap();
    for (file, old) in files.iter().zip(old) {
        let good = fs::read(file).unwrap();
        let mut flipped = good.clone();
        *flipped.last_mut().unwrap() ^= 1;
        for damaged in [Some(flipped), Some(old), None] {
            damaged.map_or_else(|| fs::remove_file(file), |it| fs::write(file, it)).unwrap();
            assert_eq!(place.read(0, u64::MAX).unwrap().0, pieces[..2], "{file:?}");
        }
        fs::write(file, good).unwrap();
    }

    // A copy that cannot be written goes, so it is never read in place of a longer original.
    assert_eq!(writer.copy_bytes(), 1024);
    fs::remove_file(place.copy().sums()).unwrap();
    writer.add(&pieces[2..]).unwrap();
    assert_eq!((writer.copy_bytes(), place.copy().folder.exists()), (0, false));
    assert_eq!(place.read(0, u64::MAX).unwrap().0, pieces);
}
