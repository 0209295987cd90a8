//! Writes a qcow2 image in ascending order, so that it can go on after a crash, and reads it back.
//!
//! The header and the L1 table come first, then each L2 table before its data, and the reference
//! counts last. Every cluster is used once.

mod frame;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use self::frame::Frame;

/// The flag of an entry whose cluster has a reference count of one.
const COPIED: u64 = 1 << 63;
/// The L2 entry of a cluster that reads as zeros, whatever the backing file has.
const ZEROS: u64 = 1;
const L1_ENTRIES_MAX: u64 = 4 << 20;
/// Clusters are written and read in runs of about this many bytes.
const RUN_BYTES: usize = 256 << 10;

/// How much of an image has been written.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Extent {
    /// That of the volume.
    pub size_bytes: u64,
    /// Where in the volume the last cluster ends.
    pub end: u64,
    pub file_bytes: u64,
    /// The sum of a hash of each cluster with its place.
    checksum: u64,
}

impl Extent {
    pub(super) fn empty(size_bytes: u64) -> Extent {
        let empty = Extent { size_bytes, end: 0, file_bytes: 0, checksum: 0 };
        Extent {
            file_bytes: empty.cluster() + (8 * empty.tables()).next_multiple_of(empty.cluster()),
            ..empty
        }
    }

    /// The smallest size from 4 KiB with which QEMU accepts the L1 table.
    pub(super) fn cluster(&self) -> u64 {
        let fits =
            |cluster: &u64| self.size_bytes.div_ceil(cluster / 8 * cluster) <= L1_ENTRIES_MAX;
        (12..).map(|bits| 1 << bits).find(fits).expect("one is large enough")
    }

    /// The bytes of the volume that one L2 table maps.
    fn span(&self) -> u64 {
        self.cluster() / 8 * self.cluster()
    }

    fn tables(&self) -> u64 {
        self.size_bytes.div_ceil(self.span())
    }
}

fn hash(offset: u64, data: Option<&[u8]>) -> u64 {
    XxHash3_64::oneshot_with_seed(offset, data.unwrap_or_default())
}

fn read_table(file: &File, at: u64, entries: u64) -> io::Result<Vec<u64>> {
    let mut bytes = vec![0; 8 * entries as usize];
    file.read_exact_at(&mut bytes, at & !COPIED)?;
    Ok(bytes.as_chunks().0.iter().map(|entry| u64::from_be_bytes(*entry)).collect())
}

fn write_table(file: &File, at: u64, entries: &[u64]) -> io::Result<()> {
    file.write_all_at(&Vec::from_iter(entries.iter().flat_map(|it| it.to_be_bytes())), at & !COPIED)
}

pub(super) struct Writer {
    file: File,
    pub extent: Extent,
    /// The L2 table of the last cluster, and where in the file it belongs.
    table: Option<(u64, Vec<u64>)>,
    /// The last clusters, which have yet to be written to the end of the file.
    run: Vec<u8>,
}

impl Writer {
    /// Forgets whatever the file has beyond `extent`, which is empty or comes from [`Writer::sync`].
    pub(super) fn open(path: &Path, extent: Extent) -> io::Result<Writer> {
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(extent.end == 0)
            .open(path)?;
        file.set_len(extent.file_bytes)?;
        let (cluster, used) = (extent.cluster(), extent.end.div_ceil(extent.span()));
        let Some(last) = used.checked_sub(1) else {
            return Ok(Writer { file, extent, table: None, run: Vec::new() });
        };
        let mut tables = read_table(&file, cluster + 8 * last, extent.tables() - last)?;
        tables[1..].fill(0);
        write_table(&file, cluster + 8 * last, &tables)?;
        let mut table =
            read_table(&file, tables[0], (extent.end - last * extent.span()) / cluster)?;
        table.resize(cluster as usize / 8, 0);
        Ok(Writer { file, extent, table: Some((tables[0], table)), run: Vec::new() })
    }

    /// Adds one cluster beyond all the others. Without `data` it reads as zeros.
    pub(super) fn add(&mut self, offset: u64, data: Option<&[u8]>) -> io::Result<()> {
        let (cluster, span) = (self.extent.cluster(), self.extent.span());
        assert!(offset >= self.extent.end && data.is_none_or(|it| it.len() as u64 == cluster));
        if offset >= self.extent.end.next_multiple_of(span) {
            self.write_run()?;
            self.save_table()?;
            let at = self.allocate(cluster);
            write_table(&self.file, cluster + offset / span * 8, &[at | COPIED])?;
            self.table = Some((at, vec![0; cluster as usize / 8]));
        }
        let mut entry = ZEROS;
        if let Some(data) = data {
            entry = self.allocate(cluster) | COPIED;
            self.run.extend(data);
        }
        self.table.as_mut().expect("it has been begun").1[(offset % span / cluster) as usize] =
            entry;
        self.extent.end = offset + cluster;
        self.extent.checksum = self.extent.checksum.wrapping_add(hash(offset, data));
        if self.run.len() >= RUN_BYTES { self.write_run() } else { Ok(()) }
    }

    fn write_run(&mut self) -> io::Result<()> {
        self.file.write_all_at(&self.run, self.extent.file_bytes - self.run.len() as u64)?;
        self.run.clear();
        Ok(())
    }

    fn allocate(&mut self, bytes: u64) -> u64 {
        let at = self.extent.file_bytes;
        self.extent.file_bytes += bytes;
        at
    }

    fn save_table(&self) -> io::Result<()> {
        self.table.iter().try_for_each(|(at, entries)| write_table(&self.file, *at, entries))
    }

    pub(super) fn sync(&mut self) -> io::Result<Extent> {
        self.write_run()?;
        self.save_table()?;
        self.file.sync_all().map(|()| self.extent)
    }

    /// Only now does the file get a header, so no tool takes a part of an image for the whole.
    pub(super) fn finish(
        mut self,
        backing: Option<&str>,
        is_encrypted: bool,
    ) -> io::Result<Extent> {
        self.write_run()?;
        let frame = Frame { extent: self.extent, backing, is_encrypted };
        self.extent.file_bytes = frame.file_bytes();
        frame.clusters().try_for_each(|(at, bytes)| self.file.write_all_at(&bytes, at))?;
        self.sync()
    }
}

/// Reads back all that was added, in order. Only its end says whether that was right.
pub(super) struct Reader {
    file: File,
    extent: Extent,
    /// The L2 tables that remain, and the clusters that remain of the last: offsets in the volume, with
    /// their entries. The next comes last.
    tables: Vec<(u64, u64)>,
    clusters: Vec<(u64, u64)>,
    checksum: u64,
    /// Clusters that have been read ahead, and where in the file they begin.
    run: (u64, Vec<u8>),
}

impl Reader {
    pub(super) fn open(file: File, extent: Extent) -> Result<Reader> {
        ensure!(file.metadata()?.len() == extent.file_bytes, "its length is wrong");
        let tables = used(read_table(&file, extent.cluster(), extent.tables())?, 0, extent.span());
        Ok(Reader { file, extent, tables, clusters: Vec::new(), checksum: 0, run: (0, Vec::new()) })
    }

    /// The offset of the next cluster, if there is one.
    pub(super) fn peek(&mut self) -> Result<Option<u64>> {
        let cluster = self.extent.cluster();
        while self.clusters.is_empty() {
            let Some((start, at)) = self.tables.pop() else {
                ensure!(self.checksum == self.extent.checksum, "its checksum is wrong");
                return Ok(None);
            };
            self.clusters = used(read_table(&self.file, at, cluster / 8)?, start, cluster);
        }
        let offset = self.clusters.last().map(|(offset, _)| *offset);
        ensure!(offset < Some(self.extent.size_bytes), "it has a block beyond the volume's end");
        Ok(offset)
    }

    /// Puts the cluster that [`Reader::peek`] has found at the start of `buffer`.
    pub(super) fn read(&mut self, buffer: &mut [u8]) -> Result<()> {
        let (offset, entry) = self.clusters.pop().expect("one has been found");
        let buffer = &mut buffer[..self.extent.cluster() as usize];
        match entry {
            ZEROS => buffer.fill(0),
            _ => buffer.copy_from_slice(self.cluster_at(entry & !COPIED)?),
        }
        self.checksum =
            self.checksum.wrapping_add(hash(offset, (entry != ZEROS).then_some(buffer)));
        Ok(())
    }

    fn cluster_at(&mut self, at: u64) -> io::Result<&[u8]> {
        let (cluster, (start, run)) = (self.extent.cluster() as usize, &mut self.run);
        if at < *start || at - *start + cluster as u64 > run.len() as u64 {
            // An entry that points beyond the end makes this read fail.
            let left = self.extent.file_bytes.saturating_sub(at).min(RUN_BYTES as u64) as usize;
            run.resize(left.max(cluster), 0);
            self.file.read_exact_at(run, at).inspect_err(|_| run.clear())?;
            *start = at;
        }
        Ok(&run[(at - *start) as usize..][..cluster])
    }
}

/// Checks every byte that a [`Reader`] does not depend on, but QEMU may. All of those follow from which
/// clusters the image has.
pub(super) fn check_layout(
    file: &File,
    extent: Extent,
    backing: Option<&str>,
    is_encrypted: bool,
) -> Result<()> {
    let (cluster, mut end) = (extent.cluster(), Extent::empty(extent.size_bytes).file_bytes);
    let tables = read_table(file, cluster, (end - cluster) / 8)?;
    let mut expect_next = |entry: u64| {
        ensure!(entry == end | COPIED, "one of its tables is wrong");
        end += cluster;
        Ok(())
    };
    for at in tables.into_iter().filter(|entry| *entry != 0) {
        expect_next(at)?;
        let entries = read_table(file, at, cluster / 8)?.into_iter();
        entries.filter(|entry| ![0, ZEROS].contains(entry)).try_for_each(&mut expect_next)?;
    }
    let frame = Frame { extent: Extent { file_bytes: end, ..extent }, backing, is_encrypted };
    ensure!(frame.file_bytes() == extent.file_bytes, "one of its tables is wrong");
    let mut found = vec![0; cluster as usize];
    frame.clusters().try_for_each(|(at, expected)| {
        file.read_exact_at(&mut found, at)?;
        ensure!(found == expected, "its header or its reference counts are wrong");
        Ok(())
    })
}

fn used(table: Vec<u64>, start: u64, step: u64) -> Vec<(u64, u64)> {
    let entries = table.into_iter().enumerate().rev().filter(|(_, entry)| *entry != 0);
    entries.map(|(index, entry)| (start + index as u64 * step, entry)).collect()
}
