//! The text file that lists the extents.

use std::fmt;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};

use twinsite_protocol::types::extent::{Content, Extent, Piece, VOLUME_SIZE_MAX};

/// Far more than any piece carries. It keeps a damaged line from exhausting memory.
pub(crate) const DATA_MAX: u64 = 64 << 20;

#[derive(Clone, Copy)]
pub(crate) struct Entry {
    pub extent: Extent,
    pub kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Data,
    Zero,
    Lost,
}

/// Each entry from a position on, with the position after it. A last line that is unfinished is
/// being written or was torn by a crash, and does not count. Nor does any with a hole in it.
pub(crate) fn read(
    mut file: File,
    mut position: u64,
) -> io::Result<impl Iterator<Item = io::Result<(Entry, u64)>>> {
    file.seek(SeekFrom::Start(position))?;
    let (mut reader, mut line) = (BufReader::new(file), Vec::new());
    let mut next = move || {
        line.clear();
        position += reader.read_until(b'\n', &mut line)? as u64;
        let Some(text) = line.strip_suffix(b"\n").filter(|text| !text.contains(&0)) else {
            return Ok(None);
        };
        let damaged = || io::Error::other(format!("the list is damaged before byte {position}"));
        Ok(Some((Entry::parse(text).ok_or_else(damaged)?, position)))
    };
    Ok(std::iter::from_fn(move || next().transpose()))
}

/// Joins each entry to the one before if it carries on from it, up to `data_max` bytes of data.
pub(crate) fn merge(entries: impl IntoIterator<Item = Entry>, data_max: u64) -> Vec<Entry> {
    let mut merged: Vec<Entry> = Vec::new();
    for Entry { extent, kind } in entries {
        let joined_len = |last: &Entry| last.extent.end().max(extent.end()) - last.extent.offset;
        let takes = |last: &&mut Entry| {
            last.kind == kind
                && (last.extent.offset..=last.extent.end()).contains(&extent.offset)
                && (kind != Kind::Data || joined_len(last) <= data_max)
        };
        match merged.last_mut().filter(takes) {
            Some(last) => last.extent.len = joined_len(last),
            None => merged.push(Entry { extent, kind }),
        }
    }
    merged
}

impl Entry {
    pub(crate) fn of(piece: &Piece) -> Entry {
        let kind = match piece.content {
            Content::Data(_) => Kind::Data,
            Content::Zero(_) => Kind::Zero,
            Content::Lost(_) => Kind::Lost,
        };
        Entry { extent: piece.extent(), kind }
    }

    fn parse(line: &[u8]) -> Option<Entry> {
        let (offset, rest) = str::from_utf8(line).ok()?.split_once(' ')?;
        let (len, word) = rest.split_once(' ')?;
        let extent = Extent { offset: offset.parse().ok()?, len: len.parse().ok()? };
        let kind = [Kind::Data, Kind::Zero, Kind::Lost].into_iter().find(|it| it.word() == word)?;
        let sane = extent.fits(VOLUME_SIZE_MAX) && (kind != Kind::Data || extent.len <= DATA_MAX);
        sane.then_some(Entry { extent, kind })
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} {} {}", self.extent.offset, self.extent.len, self.kind.word())
    }
}

impl Kind {
    fn word(self) -> &'static str {
        match self {
            Kind::Data => "data",
            Kind::Zero => "zero",
            Kind::Lost => "lost",
        }
    }
}
