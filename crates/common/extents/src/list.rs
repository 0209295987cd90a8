//! The lines of the text file that lists the extents.

use std::path::Path;
use std::{fmt, fs};

use twinsite_protocol::types::extent::{Content, Extent, Piece, VOLUME_SIZE_MAX};

/// Far more than any piece carries. It keeps a senseless record from exhausting memory.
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

/// The number of whole, well-formed lines in a list. One that cannot be read has none.
pub(crate) fn count(path: &Path) -> u64 {
    let is_entry = |line: &&str| match Vec::from_iter(line.split([' ', '\n']))[..] {
        [offset, len, kind, ""] => {
            [offset, len].iter().all(|number| number.parse::<u64>().is_ok())
                && Kind::ALL.iter().any(|it| it.word() == kind)
        }
        _ => false,
    };
    let bytes = fs::read(path).unwrap_or_default();
    String::from_utf8_lossy(&bytes).split_inclusive('\n').filter(is_entry).count() as u64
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

    pub(crate) fn is_sane(&self) -> bool {
        self.extent.fits(VOLUME_SIZE_MAX)
            && (self.kind != Kind::Data || self.extent.len <= DATA_MAX)
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} {} {}", self.extent.offset, self.extent.len, self.kind.word())
    }
}

impl Kind {
    pub(crate) const ALL: [Kind; 3] = [Kind::Data, Kind::Zero, Kind::Lost];

    fn word(self) -> &'static str {
        match self {
            Kind::Data => "data",
            Kind::Zero => "zero",
            Kind::Lost => "lost",
        }
    }
}
