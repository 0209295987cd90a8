//! Adds extents, durably, and counts each byte once.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use roaring::RoaringTreemap;
use twinsite_protocol::extent::{Extent, Piece, SECTOR};

use crate::list::{self, Entry};
use crate::{Place, image, sync_folder};

/// It holds no file open, because a node may have thousands.
pub struct Writer {
    place: Place,
    sectors: RoaringTreemap,
    totals: Totals,
    /// Where the last durable line ends.
    end: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub bytes: u64,
    /// The lines of the list.
    pub extents: u64,
}

impl Writer {
    /// Carries on from whatever is there. The folder must exist.
    pub fn open(place: Place) -> io::Result<Writer> {
        let file = image::open(place.list())?;
        let mut writer =
            Writer { place, sectors: RoaringTreemap::new(), totals: Totals::default(), end: 0 };
        for line in list::read(File::open(writer.place.list())?, 0)? {
            let (entry, end) = line?;
            writer.count(entry.extent);
            writer.end = end;
        }
        // The last writer may have died before its sync, and what it wrote is about to be relied on.
        file.set_len(writer.end)?;
        file.sync_data()?;
        Ok(writer)
    }

    pub fn place(&self) -> &Place {
        &self.place
    }

    pub fn totals(&self) -> Totals {
        self.totals
    }

    /// Makes the pieces durable, leaving out those that it has. After an error it may be called
    /// again, and then writes everything afresh.
    pub fn add<'a>(&mut self, pieces: impl IntoIterator<Item = &'a Piece>) -> io::Result<()> {
        let mut batch = RoaringTreemap::new();
        let is_new = |piece: &&Piece| {
            !self.has(piece.extent()) && batch.insert_range(sectors(piece.extent())) > 0
        };
        let new: Vec<_> = pieces.into_iter().filter(is_new).collect();
        if new.is_empty() {
            return Ok(());
        }
        image::write(&self.place, &new)?;
        sync_folder(&self.place.folder)?;

        let lines: String = new.iter().map(|piece| Entry::of(piece).to_string()).collect();
        let file = image::open(self.place.list())?;
        file.set_len(self.end)?;
        file.write_all_at(lines.as_bytes(), self.end)?;
        file.sync_data()?;
        self.end += lines.len() as u64;
        new.iter().for_each(|piece| self.count(piece.extent()));
        Ok(())
    }

    fn has(&self, extent: Extent) -> bool {
        sectors(extent).all(|sector| self.sectors.contains(sector))
    }

    fn count(&mut self, extent: Extent) {
        self.totals.bytes += self.sectors.insert_range(sectors(extent)) * SECTOR;
        self.totals.extents += 1;
    }
}

fn sectors(extent: Extent) -> Range<u64> {
    extent.offset / SECTOR..extent.end() / SECTOR
}
