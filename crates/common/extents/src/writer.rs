//! Adds extents, durably, and counts each byte once.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use roaring::RoaringTreemap;
use twinsite_protocol::types::extent::{Extent, Piece, SECTOR};

use crate::list::{self, Entry};
use crate::{Place, image, sync_folder};

/// [`Place::read`] takes whole lines, so this is how far it may overshoot its budget.
const LINE_DATA_MAX: u64 = 1 << 20;

/// Appends extents to one volume's files. It holds no file open, because a node may have thousands
/// of writers.
pub struct Writer {
    place: Place,
    sectors: RoaringTreemap,
    totals: Totals,
    /// Where the last durable line ends.
    end: u64,
}

/// The amount that a [`Writer`] has stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub bytes: u64,
    /// The number of lines in the list.
    pub extents: u64,
}

impl Writer {
    /// Opens a volume's files, and keeps any extents that they hold already. The folder must exist.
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

        let entries = list::merge(new.into_iter().map(Entry::of), LINE_DATA_MAX);
        let lines: String = entries.iter().map(Entry::to_string).collect();
        let file = image::open(self.place.list())?;
        file.set_len(self.end)?;
        file.write_all_at(lines.as_bytes(), self.end)?;
        file.sync_data()?;
        self.end += lines.len() as u64;
        entries.iter().for_each(|entry| self.count(entry.extent));
        Ok(())
    }

    /// Rewrites the list in order of offset, and as short as it can be. Positions in it change, so
    /// nobody must be part of the way through reading it.
    pub fn finish(self) -> io::Result<Totals> {
        let lines = list::read(File::open(self.place.list())?, 0)?;
        let mut entries = lines.map(|line| Ok(line?.0)).collect::<io::Result<Vec<_>>>()?;
        entries.sort_by_key(|entry| entry.extent.offset);
        let entries = list::merge(entries, list::DATA_MAX);

        let draft = self.place.list().with_extension("draft");
        let mut file = File::create(&draft)?;
        file.write_all(entries.iter().map(Entry::to_string).collect::<String>().as_bytes())?;
        file.sync_data()?;
        fs::rename(draft, self.place.list())?;
        sync_folder(&self.place.folder)?;
        Ok(Totals { extents: entries.len() as u64, ..self.totals })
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
