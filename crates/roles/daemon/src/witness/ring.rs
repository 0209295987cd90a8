//! The file to which a witness appends its changes, so that a save costs one write and one sync.
//!
//! Each batch begins a sector, so a torn append spoils no other. It starts with the salt of its run, and is
//! numbered. The database names the last batch that it has taken in, so a ring that is missing or too old
//! is noticed, and so is any batch but the last that has rotted.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use twinsite_protocol::util::codec;

use crate::checksummed::{self, Unknown};

pub(super) const FILE: &str = "group-changes";

/// It holds over two seconds of 250,000 positions a second.
pub(super) const LEN: u64 = 32 << 20;

const SECTOR: usize = 512;

/// The salt of a run, and the number of one of its batches.
pub(super) type Mark = (u64, u64);

pub(super) struct Ring {
    file: File,
    /// The last batch, and its end. Offsets count on from one lap to the next.
    last: Mark,
    end: u64,
}

/// A batch that is ready to be written.
pub(super) struct Append {
    bytes: Vec<u8>,
    offset: u64,
}

impl Append {
    pub(super) fn len(&self) -> u64 {
        self.bytes.len() as u64
    }

    pub(super) fn end(&self) -> u64 {
        self.offset + self.len()
    }
}

impl Ring {
    /// Begins a run with an empty batch. A new file is written in full, so that no append has to allocate.
    pub(super) fn begin(dir: &Path) -> io::Result<Ring> {
        let path = dir.join(FILE);
        let file =
            File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
        if file.metadata()?.len() != LEN {
            file.set_len(0)?;
            let zeros = vec![0; 1 << 16];
            (0..LEN).step_by(zeros.len()).try_for_each(|at| file.write_all_at(&zeros, at))?;
        }
        let mut ring = Ring { file, last: (rand::random(), 0), end: 0 };
        ring.append(ring.prepare::<()>(&[]))?;
        File::open(dir)?.sync_all()?;
        Ok(ring)
    }

    pub(super) fn last(&self) -> Mark {
        self.last
    }

    pub(super) fn end(&self) -> u64 {
        self.end
    }

    pub(super) fn prepare<T: Serialize>(&self, items: &[T]) -> Append {
        let (salt, last) = self.last;
        let body = checksummed::encode(&(last + 1, items));
        let mut bytes =
            [&salt.to_le_bytes(), &(body.len() as u64).to_le_bytes(), &body[..]].concat();
        bytes.resize(bytes.len().next_multiple_of(SECTOR), 0);
        let fits = self.end % LEN + bytes.len() as u64 <= LEN;
        Append { bytes, offset: if fits { self.end } else { self.end.next_multiple_of(LEN) } }
    }

    /// The batch is durable when this returns. The caller must no longer need what it overwrites.
    pub(super) fn append(&mut self, append: Append) -> io::Result<()> {
        self.file.write_all_at(&append.bytes, append.offset % LEN)?;
        (self.last.1, self.end) = (self.last.1 + 1, append.end());
        self.file.sync_data()
    }
}

/// The items of the batches after `folded`, in order. An error of the kind `InvalidData` means damage.
pub(super) fn replay<T: DeserializeOwned>(dir: &Path, folded: Mark) -> io::Result<Vec<T>> {
    let ((salt, folded), path) = (folded, dir.join(FILE));
    let damage = |what| io::Error::new(ErrorKind::InvalidData, format!("{FILE} {what}"));
    let ring = match checksummed::with_retries(|| std::fs::read(&path)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Err(damage("is missing")),
        Ok(ring) if ring.len() as u64 != LEN => return Err(damage("has the wrong length")),
        ring => ring?,
    };
    let unknown = |error| Unknown::Encoding(error).at(&path);
    let mut batches = BTreeMap::new();
    for bytes in (0..ring.len()).step_by(SECTOR).filter_map(|at| batch_at(&ring[at..], salt)) {
        if let Some((_, body)) = checksummed::intact(bytes).map_err(|it| it.at(&path))? {
            let (number, items) = codec::from_bytes::<(u64, Vec<T>)>(body).map_err(unknown)?;
            batches.insert(number, items);
        }
    }
    let last = batches.keys().next_back().copied().filter(|last| *last >= folded);
    let mut all = Vec::new();
    for number in folded + 1..=last.ok_or_else(|| damage("is not of the same age"))? {
        let items = batches.remove(&number).ok_or_else(|| damage("lacks a batch"))?;
        all.extend(items);
    }
    Ok(all)
}

fn batch_at(bytes: &[u8], salt: u64) -> Option<&[u8]> {
    let (len, rest) = bytes.strip_prefix(&salt.to_le_bytes())?.split_first_chunk()?;
    rest.get(..usize::try_from(u64::from_le_bytes(*len)).ok()?)
}

#[test]
fn the_format_is_pinned() {
    use twinsite_protocol::types::ids::GroupId;
    use twinsite_protocol::witness::RecordChange;
    twinsite_formats::pin_stored::<(u64, Vec<(GroupId, RecordChange)>)>("witness-ring");
}
