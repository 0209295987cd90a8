//! Adds extents, durably, and counts each byte once.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use roaring::RoaringTreemap;
use twinsite_protocol::types::extent::{Content, Extent, Piece, SECTOR};

use crate::list::{self, Entry, Kind};
use crate::sums::{self, Record};
use crate::{Place, create_private_folder, image, sync_folder};

/// [`Place::read`] takes whole lines, so this is how far it may overshoot its budget.
const LINE_DATA_MAX: u64 = 1 << 20;

/// Appends extents to one volume's files. It holds no file open, because a node may have thousands
/// of writers.
pub struct Writer {
    place: Place,
    /// The sectors that are stored as data or zeros.
    sectors: RoaringTreemap,
    /// Those that are listed only as lost. A later read of them may succeed.
    lost: RoaringTreemap,
    totals: Totals,
    /// Where the last line of the list ends.
    end: u64,
    data_bytes: u64,
    has_copy: bool,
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
        if place.is_new()? {
            sums::create(&place)?;
        }
        let (sectors, lost, totals) = Default::default();
        let has_copy = place.copy().folder.try_exists()?;
        let mut writer = Writer { place, sectors, lost, totals, end: 0, data_bytes: 0, has_copy };
        let entries = writer.entries()?;
        entries.iter().for_each(|entry| writer.count(entry));
        // The last writer may have died before its sync, and what it wrote is about to be relied on.
        File::open(writer.place.sums())?.sync_data()?;
        let lines = lines_of(&entries);
        if !fs::read(writer.place.list()).is_ok_and(|found| found == lines.as_bytes()) {
            writer.replace_list(&lines)?;
        }
        writer.end = lines.len() as u64;
        Ok(writer)
    }

    /// The same, but if the files are new, everything will be stored twice.
    pub fn open_with_copy(place: Place) -> io::Result<Writer> {
        let copy = place.copy();
        if place.is_new()? {
            create_private_folder(&copy.folder)?;
            sums::create(&place)?;
            sums::create(&copy)?;
            copy.folder.ancestors().skip(1).take(2).try_for_each(sync_folder)?;
        }
        Writer::open(place)
    }

    /// About the space that [`drop_copy`](Writer::drop_copy) would free.
    pub fn copy_bytes(&self) -> u64 {
        if self.has_copy { self.data_bytes } else { 0 }
    }

    /// From now on everything is stored only once.
    pub fn drop_copy(&mut self) -> io::Result<()> {
        let folder = self.place.copy().folder;
        if self.has_copy && folder.try_exists()? {
            fs::remove_dir_all(&folder)?;
            folder.parent().map_or(Ok(()), sync_folder)?;
        }
        self.has_copy = false;
        Ok(())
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
        let mut lost_in_batch = RoaringTreemap::new();
        for piece in pieces {
            match piece.content {
                // Data is never overwritten, since that could break an earlier checksum.
                Content::Data(_) => new.extend(self.new_parts(piece, &mut batch)),
                _ if self.has(piece) => {}
                Content::Zero(_) if batch.insert_range(sectors(piece.extent())) == 0 => {}
                Content::Lost(_) if lost_in_batch.insert_range(sectors(piece.extent())) == 0 => {}
                _ => new.push(piece.clone()),
            }
        }
        if new.is_empty() {
            return Ok(());
        }
        let entries = list::merge(new.iter().map(Entry::of), LINE_DATA_MAX);
        let (count, records) = (self.totals.extents, records_of(&entries, &new));
        let store = |place: &Place| {
            image::write(place, &new)?;
            sync_folder(&place.folder)?;
            sums::append(place, count, &records)
        };
        if self.has_copy && store(&self.place.copy()).is_err() {
            self.drop_copy()?;
        }
        store(&self.place)?;
        let lines = lines_of(&entries);
        let file = image::open(&self.place.list())?;
        file.set_len(self.end)?;
        file.write_all_at(lines.as_bytes(), self.end)?;
        self.end += lines.len() as u64;
        entries.iter().for_each(|entry| self.count(entry));
        Ok(())
    }

    /// Whether it has something else for a sector of these data, so that adding would leave them out.
    pub fn contradicts<'a>(&self, pieces: impl IntoIterator<Item = &'a Piece>) -> bool {
        pieces.into_iter().filter(|piece| piece.payload() > 0).any(|piece| {
            let mut stored = RoaringTreemap::new();
            stored.insert_range(sectors(piece.extent()));
            stored &= &self.sectors;
            runs(&stored).filter_map(|run| piece.clip(run)).any(|part| {
                let found = image::read(&self.place, part.extent());
                !found.is_ok_and(|found| Content::Data(found.into()) == part.content)
            })
        })
    }

    /// Ends an export. It rewrites the list in order of offset, and as short as it can be, and
    /// removes the checksums. Only ordinary tools can read the files after that.
    pub fn finish(self) -> io::Result<Totals> {
        let mut entries = self.entries()?;
        entries.retain(|entry| entry.kind != Kind::Lost);
        entries.extend(runs(&self.lost).map(|extent| Entry { extent, kind: Kind::Lost }));
        entries.sort_by_key(|entry| entry.extent.offset);
        let entries = list::merge(entries, list::DATA_MAX);
        self.replace_list(&lines_of(&entries))?;
        fs::remove_file(self.place.sums())?;
        Ok(Totals { extents: entries.len() as u64, ..self.totals })
    }

    fn entries(&self) -> io::Result<Vec<Entry>> {
        sums::read(&self.place, &self.place.list(), 0)?.map(|record| Ok(record?.0.entry)).collect()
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

    fn has(&self, piece: &Piece) -> bool {
        let count = |set: &RoaringTreemap| set.range_cardinality(sectors(piece.extent()));
        let lost = if piece.is_lost() { count(&self.lost) } else { 0 };
        (count(&self.sectors) + lost) * SECTOR == piece.extent().len
    }

    fn count(&mut self, entry: &Entry) {
        let range = sectors(entry.extent);
        let added = if entry.kind == Kind::Lost {
            let mut new = RoaringTreemap::new();
            new.insert_range(range);
            new -= &self.sectors;
            new -= &self.lost;
            self.lost |= &new;
            new.len()
        } else {
            self.sectors.insert_range(range.clone()) - self.lost.remove_range(range)
        };
        self.totals.bytes += added * SECTOR;
        self.totals.extents += 1;
        self.data_bytes += if entry.kind == Kind::Data { entry.extent.len } else { 0 };
    }
}

fn runs(sectors: &RoaringTreemap) -> impl Iterator<Item = Extent> {
    sectors.bitmaps().flat_map(|(high, bitmap)| {
        let offset = move |low: &u32| (u64::from(high) << u32::BITS | u64::from(*low)) * SECTOR;
        let mut sectors = bitmap.iter();
        std::iter::from_fn(move || sectors.next_range()).map(move |run| {
            let (first, last) = (offset(run.start()), offset(run.end()));
            Extent { offset: first, len: last + SECTOR - first }
        })
    })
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
