//! Adds extents, durably, and counts each byte once.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use roaring::RoaringTreemap;
use twinsite_protocol::types::extent::{Content, Extent, Piece, SECTOR};

use crate::list::{self, Entry, Kind};
use crate::sums::{self, Record};
use crate::{Place, image, sync_folder};

/// [`Place::read`] takes whole lines, so this is how far it may overshoot its budget.
const LINE_DATA_MAX: u64 = 1 << 20;

/// Appends extents to one volume's files. It holds no file open, because a node may have thousands
/// of writers.
pub struct Writer {
    place: Place,
    sectors: RoaringTreemap,
    totals: Totals,
    /// Where the last line of the list ends.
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
    /// If the file of checksums is damaged or missing, this fails and changes nothing.
    pub fn open(place: Place) -> io::Result<Writer> {
        if !place.sums().try_exists()? && !place.list().try_exists()? {
            sums::create(&place)?;
        }
        let mut writer =
            Writer { place, sectors: RoaringTreemap::new(), totals: Totals::default(), end: 0 };
        let entries = writer.entries()?;
        entries.iter().for_each(|entry| writer.count(entry.extent));
        // The last writer may have died before its sync, and what it wrote is about to be relied on.
        File::open(writer.place.sums())?.sync_data()?;
        let lines = lines_of(&entries);
        if !fs::read(writer.place.list()).is_ok_and(|found| found == lines.as_bytes()) {
            writer.replace_list(&lines)?;
        }
        writer.end = lines.len() as u64;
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
        let (mut batch, mut new) = (RoaringTreemap::new(), Vec::new());
        for piece in pieces {
            match piece.content {
                // Data is never overwritten, since that could break an earlier checksum.
                Content::Data(_) => new.extend(self.new_parts(piece, &mut batch)),
                _ if self.has(piece.extent()) => {}
                _ if batch.insert_range(sectors(piece.extent())) == 0 => {}
                _ => new.push(piece.clone()),
            }
        }
        if new.is_empty() {
            return Ok(());
        }
        image::write(&self.place, &new)?;
        sync_folder(&self.place.folder)?;

        let entries = list::merge(new.iter().map(Entry::of), LINE_DATA_MAX);
        sums::append(&self.place, self.totals.extents, &records_of(&entries, &new))?;
        let lines = lines_of(&entries);
        let file = image::open(&self.place.list())?;
        file.set_len(self.end)?;
        file.write_all_at(lines.as_bytes(), self.end)?;
        self.end += lines.len() as u64;
        entries.iter().for_each(|entry| self.count(entry.extent));
        Ok(())
    }

    /// Ends an export. It rewrites the list in order of offset, and as short as it can be, and
    /// removes the checksums. Only ordinary tools can read the files after that.
    pub fn finish(self) -> io::Result<Totals> {
        let mut entries = self.entries()?;
        entries.sort_by_key(|entry| entry.extent.offset);
        let entries = list::merge(entries, list::DATA_MAX);
        self.replace_list(&lines_of(&entries))?;
        fs::remove_file(self.place.sums())?;
        Ok(Totals { extents: entries.len() as u64, ..self.totals })
    }

    fn entries(&self) -> io::Result<Vec<Entry>> {
        sums::read(&self.place, 0)?.map(|record| Ok(record?.0.entry)).collect()
    }

    fn replace_list(&self, lines: &str) -> io::Result<()> {
        let draft = self.place.list().with_added_extension("draft");
        let mut file = image::open(&draft)?;
        file.set_len(0)?;
        file.write_all(lines.as_bytes())?;
        file.sync_data()?;
        fs::rename(draft, self.place.list())?;
        sync_folder(&self.place.folder)
    }

    /// The parts of `piece` that are neither stored nor in `batch`. They are added to `batch`.
    fn new_parts(&self, piece: &Piece, batch: &mut RoaringTreemap) -> Vec<Piece> {
        let is_new = |sector: &u64| !self.sectors.contains(*sector) && batch.insert(*sector);
        let new: Vec<u64> = sectors(piece.extent()).filter(is_new).collect();
        let runs = new.chunk_by(|one, next| one + 1 == *next);
        let extent =
            |run: &[u64]| Extent { offset: run[0] * SECTOR, len: run.len() as u64 * SECTOR };
        runs.filter_map(|run| piece.clip(extent(run))).collect()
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

fn lines_of(entries: &[Entry]) -> String {
    entries.iter().map(Entry::to_string).collect()
}

/// `entries` are the result of merging `pieces`, whose data does not overlap.
fn records_of(entries: &[Entry], pieces: &[Piece]) -> Vec<Record> {
    let mut parts = pieces.iter().filter_map(|piece| match &piece.content {
        Content::Data(data) => Some(data),
        _ => None,
    });
    let record = |entry: &Entry| {
        let mut data = Vec::new();
        while entry.kind == Kind::Data && (data.len() as u64) < entry.extent.len {
            data.extend_from_slice(parts.next().expect("the entry was made of the pieces"));
        }
        Record { entry: *entry, sum: sums::checksum(&data) }
    };
    entries.iter().map(record).collect()
}
