//! The sparse files that hold the data.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use twinsite_protocol::types::extent::{Content, Extent, Piece};

use crate::Place;

pub(crate) const SEGMENT: u64 = 8 << 40;

/// Makes the data among the pieces durable, though not the names of new files.
pub(crate) fn write(place: &Place, pieces: &[Piece]) -> io::Result<()> {
    let mut files = BTreeMap::new();
    for piece in pieces {
        let Content::Data(data) = &piece.content else { continue };
        for (offset, part) in parts(piece.extent()) {
            let file = match files.entry(offset / SEGMENT) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(open(&path(place, offset))?),
            };
            file.write_all_at(&data[part], offset % SEGMENT)?;
        }
    }
    files.values().try_for_each(File::sync_data)
}

pub(crate) fn read(place: &Place, extent: Extent) -> io::Result<Vec<u8>> {
    let mut data = vec![0; extent.len as usize];
    for (offset, part) in parts(extent) {
        File::open(path(place, offset))?.read_exact_at(&mut data[part], offset % SEGMENT)?;
    }
    Ok(data)
}

/// A file that this creates can be read only by its owner, since it holds a volume's data.
pub(crate) fn open(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).mode(0o600).open(path)
}

fn path(place: &Place, offset: u64) -> PathBuf {
    place.folder.join(match (offset - offset % SEGMENT) >> 40 {
        0 => format!("{}.raw", place.name),
        start => format!("{}+{start}TiB.raw", place.name),
    })
}

/// For each segment that an extent touches, where it enters it and which of its bytes lie there.
fn parts(extent: Extent) -> impl Iterator<Item = (u64, Range<usize>)> {
    (extent.offset / SEGMENT..extent.end().div_ceil(SEGMENT)).map(move |segment| {
        let start = extent.offset.max(segment * SEGMENT);
        let end = extent.end().min((segment + 1) * SEGMENT);
        (start, (start - extent.offset) as usize..(end - extent.offset) as usize)
    })
}
