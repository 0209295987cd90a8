//! A disk in memory that fails in every way that the format is meant to survive.
//!
//! # Fault model
//!
//! - **Kill.** Drop the journal and the store and keep the disk: unsynced changes are still
//!   visible, and still unsynced.
//! - **Power loss.** Each 512-byte sector changed since its file's last sync ends up, on its own,
//!   as one of the versions that it has had since. So writes and punches are lost, torn and
//!   reordered, but a sector is never torn and its neighbours are never harmed. A file's length is
//!   the old one or the new. Each creation, rename and removal since the folder's last sync is kept
//!   or lost on its own, and a rename is atomic.
//! - **Crash inside a step.** After [`SimDisk::fail_after`] operations, every one fails and does
//!   nothing, until [`SimDisk::revive`] or a power loss.
//! - **Failed sync.** It reports the failure once, and the file's unsynced changes are gone, as on
//!   Linux. A second sync would succeed, and so must never be tried.
//! - **Full disk.** A write fails, doing nothing, if it needs a page that the file does not have.
//! - **Rot.** A bit flips, or a sector becomes unreadable until it is next written.
//! - **Passing read error.** One sector fails a few reads, or every read fails for a while, and
//!   nothing is damaged. These are the [`ReadFault`]s.
//! - **Old disk.** A clone is a snapshot, and shares its pages.
//! - **One file rolled back, lost or truncated**, while the rest of the folder is current. The old
//!   version may be from any earlier moment, even from before the folder was restored or formatted.
//! - **Dropped write.** A run of sectors holds what it held earlier, although the write and its sync
//!   succeeded.
//! - **Misplaced write.** The same, and what was written has replaced other sectors of the file.
//!
//! The last three are the [`FileFault`]s. Hosts choose what blocks hold, so the format must also
//! withstand blocks that contain their own CRC, or that look like its own batches and pages.
//!
//! # What the format does about them
//!
//! | The fault strikes | Outcome |
//! |---|---|
//! | A read, in passing | Nothing is lost. The read is retried, and if the whole disk goes on failing, the node stops. |
//! | One copy of the checkpoint, of the map or of the dirty maps | Nothing is lost, and recovery rewrites the copy. |
//! | The marker | Nothing is lost, and recovery rewrites it. |
//! | Both copies of the checkpoint | Recovery reports damage, or the node starts with an empty disk. If a copy is unreadable, the node does not start. |
//! | A data or index file | The blocks concerned read as lost, and never as other data. Recovery reports damage if the file is missing or too short. |
//! | The journal or its spill file | Recovery finds every record, or a prefix and reports damage. |
//! | The file that says where the journal ends | Nothing is lost, and recovery rewrites it. |
//!
//! One loss cannot be seen from within the folder: the journal's last batches vanish and leave no
//! later header, and the power fails before the journal has been sealed. That is the same as an old
//! disk.
//!
//! Not modelled: a read that returns wrong bytes only once, which the checksums treat as rot, and a
//! write that lands in another file.

mod file_fault;
mod read_fault;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub use self::file_fault::FileFault;
use self::read_fault::PendingReadFault;
pub use self::read_fault::ReadFault;
use super::{Disk, DiskError, FileId, FileKind, ReadDisk};

const PAGE: usize = 4096;
const SECTOR: usize = 512;

/// The most versions of a page that are remembered between syncs, the durable one included.
const VERSIONS_MAX: usize = 4;

type Page = Arc<[u8; PAGE]>;
type Inode = u64;

/// A simulated disk in memory. Wherever a method takes `random`, `random(n)` must return a number
/// below `n`.
#[derive(Clone, Default)]
pub struct SimDisk {
    files: BTreeMap<Inode, Arc<File>>,
    names: BTreeMap<FileId, Inode>,
    durable_names: BTreeMap<FileId, Inode>,
    unsynced_names: Vec<NameChange>,
    operations: u64,
    bytes_written: u64,
    dead_from: Option<u64>,
    full: bool,
    capacity: Option<u64>,
    sync_fails: bool,
    read_fault: Option<PendingReadFault>,
    paused: Duration,
}

#[derive(Clone, Copy)]
struct NameChange {
    removed: Option<FileId>,
    added: Option<(FileId, Inode)>,
}

#[derive(Clone, Default)]
struct File {
    len: u64,
    durable_len: u64,
    /// Below this, writes need no space.
    reserved: u64,
    pages: BTreeMap<u64, Page>,
    /// The earlier versions of each unsynced page, the durable one first. `None` is a hole.
    earlier: BTreeMap<u64, Vec<Option<Page>>>,
    unreadable_sectors: BTreeSet<u64>,
}

impl SimDisk {
    pub fn new() -> SimDisk {
        SimDisk::default()
    }

    /// Cuts the power and turns it on again.
    pub fn power_loss(&mut self, mut random: impl FnMut(u64) -> u64) {
        for change in std::mem::take(&mut self.unsynced_names) {
            if random(2) == 1 {
                change.apply(&mut self.durable_names);
            }
        }
        self.names = self.durable_names.clone();
        self.forget_nameless_files();
        for file in self.files.values_mut().filter(|file| file.is_unsynced()) {
            Arc::make_mut(file).power_loss(&mut random);
        }
        self.revive();
    }

    /// Lets `operations` more succeed, and fails all that follow.
    pub fn fail_after(&mut self, operations: u64) {
        self.dead_from = Some(self.operations + operations);
    }

    pub fn fail_next_sync(&mut self) {
        self.sync_fails = true;
    }

    /// Undoes [`fail_after`](SimDisk::fail_after) and [`fail_next_sync`](SimDisk::fail_next_sync).
    pub fn revive(&mut self) {
        self.dead_from = None;
        self.sync_fails = false;
    }

    pub fn set_full(&mut self, full: bool) {
        self.full = full;
    }

    /// Makes the disk full whenever its files would take more than `bytes`.
    pub fn set_capacity(&mut self, bytes: u64) {
        self.capacity = Some(bytes);
    }

    /// The space that all files take, with what has been reserved for them.
    pub fn bytes_taken(&self) -> u64 {
        let files = self.names.values().map(|inode| &self.files[inode]);
        files.map(|file| file.reserved.max((file.pages.len() * PAGE) as u64)).sum()
    }

    fn free_bytes(&self) -> u64 {
        self.capacity.map_or(u64::MAX, |capacity| capacity.saturating_sub(self.bytes_taken()))
    }

    fn check_room_for(&self, bytes: u64) -> Result<(), DiskError> {
        let fits = bytes == 0 || !self.full && bytes <= self.free_bytes();
        if fits { Ok(()) } else { Err(DiskError::Full) }
    }

    /// Flips a bit in a file of that kind, and names the file, unless none holds anything.
    /// Recovery survives rot in one checkpoint copy, and renews both.
    pub fn rot(&mut self, kind: FileKind, mut random: impl FnMut(u64) -> u64) -> Option<FileId> {
        let (name, offset) = self.pick_byte(kind, &mut random)?;
        self.flip(name, offset, random(8) as u8);
        Some(name)
    }

    /// Flips one bit of the byte at `offset`, unless that lies in a hole.
    pub fn flip(&mut self, name: FileId, offset: u64, bit: u8) {
        let number = offset / PAGE as u64;
        if let Some(page) = self.file_mut(name).and_then(|file| file.pages.get_mut(&number)) {
            Arc::make_mut(page)[offset as usize % PAGE] ^= 1 << bit;
        }
    }

    /// Like [`rot`](SimDisk::rot), but reads of the sector fail.
    pub fn ruin(&mut self, kind: FileKind, mut random: impl FnMut(u64) -> u64) -> Option<FileId> {
        let (name, offset) = self.pick_byte(kind, &mut random)?;
        self.file_mut(name)?.unreadable_sectors.insert(offset / SECTOR as u64);
        Some(name)
    }

    /// How many operations have succeeded or been refused for lack of space.
    pub fn operations(&self) -> u64 {
        self.operations
    }

    /// How many bytes all the writes that succeeded have had.
    pub fn bytes_written(&self) -> u64 {
        self.bytes_written
    }

    /// The space that the files of that kind take.
    pub fn bytes_used(&self, kind: FileKind) -> u64 {
        self.files_of(kind).map(|(_, file)| (file.pages.len() * PAGE) as u64).sum()
    }

    fn files_of(&self, kind: FileKind) -> impl Iterator<Item = (FileId, &File)> {
        let names = self.names.iter().filter(move |(name, _)| name.kind() == kind);
        names.map(|(name, inode)| (*name, &*self.files[inode]))
    }

    /// Prefers bytes that are not zero, since padding and unused checksums guard nothing.
    fn pick_byte(
        &self,
        kind: FileKind,
        random: &mut impl FnMut(u64) -> u64,
    ) -> Option<(FileId, u64)> {
        let pages: Vec<_> = self
            .files_of(kind)
            .flat_map(|(name, file)| file.pages.iter().map(move |page| (name, page)))
            .collect();
        let (name, (number, page)) = *pages.get(random(pages.len().max(1) as u64) as usize)?;
        let used = page.iter().rposition(|byte| *byte != 0).unwrap_or(0) + 1;
        Some((name, number * PAGE as u64 + random(used as u64)))
    }

    fn file(&self, name: FileId) -> Option<&File> {
        self.names.get(&name).map(|inode| &*self.files[inode])
    }

    fn file_mut(&mut self, name: FileId) -> Option<&mut File> {
        self.files.get_mut(self.names.get(&name)?).map(Arc::make_mut)
    }

    fn create(&mut self, name: FileId) -> &mut File {
        if !self.names.contains_key(&name) {
            // No two operations have the same count, so it makes a fresh inode number.
            self.files.insert(self.operations, Arc::default());
            self.change_names(NameChange { removed: None, added: Some((name, self.operations)) });
        }
        self.file_mut(name).expect("the file was just created")
    }

    fn change_names(&mut self, change: NameChange) {
        change.apply(&mut self.names);
        self.unsynced_names.push(change);
    }

    fn forget_nameless_files(&mut self) {
        let mut named = Vec::from_iter(self.names.values().copied());
        named.sort_unstable();
        self.files.retain(|inode, _| named.binary_search(inode).is_ok());
    }

    fn begin(&mut self, action: &'static str) -> Result<(), DiskError> {
        if self.dead_from.is_some_and(|dead_from| self.operations >= dead_from) {
            return Err(failure(action));
        }
        self.operations += 1;
        Ok(())
    }
}

impl ReadDisk for SimDisk {
    fn read_at(&mut self, name: FileId, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        self.begin("read")?;
        let sectors =
            offset / SECTOR as u64..(offset + buffer.len() as u64).div_ceil(SECTOR as u64);
        if self.read_fault.as_mut().is_some_and(|fault| fault.strikes(name, &sectors)) {
            return Err(DiskError::Unreadable(name));
        }
        let file = self.file(name);
        if file.is_some_and(|file| file.unreadable_sectors.range(sectors).next().is_some()) {
            return Err(DiskError::Unreadable(name));
        }
        match file {
            Some(file) => file.read(offset, buffer),
            None => buffer.fill(0),
        }
        Ok(())
    }

    fn pause(&mut self, length: Duration) {
        self.paused += length;
        if let Some(fault) = &mut self.read_fault {
            fault.pause(length);
        }
    }
}

impl Disk for SimDisk {
    fn write_at(&mut self, name: FileId, offset: u64, data: &[u8]) -> Result<(), DiskError> {
        self.begin("write")?;
        if self.full || self.capacity.is_some() {
            let whole = data.len().max(1).next_multiple_of(PAGE) as u64;
            self.check_room_for(self.file(name).map_or(whole, |it| it.lacks(offset, data.len())))?;
        }
        self.create(name).write(offset, data);
        self.bytes_written += data.len() as u64;
        Ok(())
    }

    fn punch(&mut self, name: FileId, offset: u64, len: u64) -> Result<(), DiskError> {
        self.begin("punch")?;
        if let Some(file) = self.file_mut(name) {
            file.punch(offset..offset + len);
        }
        Ok(())
    }

    fn reserve(&mut self, name: FileId, len: u64) -> Result<(), DiskError> {
        self.begin("reserve")?;
        self.check_room_for(len.saturating_sub(self.file(name).map_or(0, |file| file.len)))?;
        let file = self.create(name);
        file.len = file.len.max(len);
        file.reserved = file.len;
        Ok(())
    }

    fn shorten(&mut self, name: FileId, len: u64) -> Result<(), DiskError> {
        self.begin("shorten")?;
        if let Some(file) = self.file_mut(name).filter(|file| file.len > len) {
            file.punch(len..file.len);
            (file.len, file.reserved) = (len, file.reserved.min(len));
        }
        Ok(())
    }

    fn room(&mut self) -> Result<u64, DiskError> {
        Ok(self.free_bytes())
    }

    fn sync(&mut self, name: FileId) -> Result<(), DiskError> {
        self.begin("sync")?;
        let fails = std::mem::take(&mut self.sync_fails);
        if self.file(name).is_some_and(File::is_unsynced) {
            let file = self.create(name);
            if fails {
                file.power_loss(&mut |_| 0);
            }
            file.earlier.clear();
            file.durable_len = file.len;
        }
        if fails { Err(failure("sync")) } else { Ok(()) }
    }

    fn size(&mut self, name: FileId) -> Result<Option<u64>, DiskError> {
        self.begin("measure")?;
        Ok(self.file(name).map(|file| file.len))
    }

    fn rename(&mut self, from: FileId, to: FileId) -> Result<(), DiskError> {
        self.begin("rename")?;
        let inode = *self.names.get(&from).ok_or_else(|| failure("rename"))?;
        self.change_names(NameChange { removed: Some(from), added: Some((to, inode)) });
        Ok(())
    }

    fn remove(&mut self, name: FileId) -> Result<(), DiskError> {
        self.begin("remove")?;
        if self.names.contains_key(&name) {
            self.change_names(NameChange { removed: Some(name), added: None });
        }
        Ok(())
    }

    fn sync_folder(&mut self) -> Result<(), DiskError> {
        self.begin("sync")?;
        if !self.unsynced_names.is_empty() {
            self.unsynced_names.clear();
            self.durable_names = self.names.clone();
            self.forget_nameless_files();
        }
        Ok(())
    }

    fn any_name(&mut self) -> Result<Option<String>, DiskError> {
        self.begin("list")?;
        Ok(self.names.keys().next().map(FileId::to_string))
    }
}

impl NameChange {
    fn apply(self, names: &mut BTreeMap<FileId, Inode>) {
        if let Some(name) = self.removed {
            names.remove(&name);
        }
        names.extend(self.added);
    }
}

impl File {
    fn is_unsynced(&self) -> bool {
        !self.earlier.is_empty() || self.len != self.durable_len
    }

    /// The bytes of new space that a write needs.
    fn lacks(&self, offset: u64, len: usize) -> u64 {
        let new = split(offset, len).filter(|(number, ..)| !self.pages.contains_key(number));
        if offset + len as u64 <= self.reserved { 0 } else { (new.count() * PAGE) as u64 }
    }

    fn remember(&mut self, number: u64) {
        let versions = self.earlier.entry(number).or_default();
        if versions.len() == VERSIONS_MAX {
            versions.remove(1);
        }
        versions.push(self.pages.get(&number).cloned());
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) {
        for (number, in_page, in_buffer) in split(offset, buffer.len()) {
            match self.pages.get(&number) {
                Some(page) => buffer[in_buffer].copy_from_slice(&page[in_page]),
                None => buffer[in_buffer].fill(0),
            }
        }
    }

    fn write(&mut self, offset: u64, data: &[u8]) {
        for (number, in_page, in_data) in split(offset, data.len()) {
            self.remember(number);
            let page = self.pages.entry(number).or_insert_with(|| Arc::new([0; PAGE]));
            Arc::make_mut(page)[in_page].copy_from_slice(&data[in_data]);
        }
        let end = offset + data.len() as u64;
        let sectors = offset / SECTOR as u64..end.div_ceil(SECTOR as u64);
        self.unreadable_sectors.retain(|sector| !sectors.contains(sector));
        self.len = self.len.max(end);
    }

    fn punch(&mut self, range: Range<u64>) {
        let touched = range.start / PAGE as u64..range.end.div_ceil(PAGE as u64);
        for number in self.pages.range(touched).map(|(number, _)| *number).collect::<Vec<_>>() {
            self.remember(number);
            let base = number * PAGE as u64;
            let start = range.start.saturating_sub(base) as usize;
            let end = (range.end - base).min(PAGE as u64) as usize;
            let mut page = self.pages.remove(&number).expect("the page was just listed");
            Arc::make_mut(&mut page)[start..end].fill(0);
            if page.iter().any(|byte| *byte != 0) {
                self.pages.insert(number, page);
            }
        }
    }

    /// With a `random` that always gives 0, everything unsynced is lost.
    fn power_loss(&mut self, random: &mut impl FnMut(u64) -> u64) {
        // Independent choices alone would hardly ever lose or keep a long write whole.
        let fate = random(4);
        for (number, mut versions) in std::mem::take(&mut self.earlier) {
            versions.push(self.pages.remove(&number));
            let survivor = match fate {
                0 => versions.swap_remove(0),
                1 => versions.pop().flatten(),
                2 => versions.swap_remove(random(versions.len() as u64) as usize),
                _ => Some(tear(&versions, random)),
            };
            self.pages.extend(survivor.map(|page| (number, page)));
        }
        if self.len > self.durable_len && (fate == 0 || random(4) == 0) {
            self.punch(self.durable_len..self.len);
            self.earlier.clear();
            self.len = self.durable_len;
            self.reserved = self.reserved.min(self.len);
        }
        self.durable_len = self.len;
    }
}

fn tear(versions: &[Option<Page>], random: &mut impl FnMut(u64) -> u64) -> Page {
    let mut torn = [0; PAGE];
    for start in (0..PAGE).step_by(SECTOR) {
        if let Some(version) = &versions[random(versions.len() as u64) as usize] {
            torn[start..start + SECTOR].copy_from_slice(&version[start..start + SECTOR]);
        }
    }
    Arc::new(torn)
}

/// Splits a range of a file into (page number, range in the page, range in the caller's buffer).
fn split(offset: u64, len: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let at = offset + done as u64;
        let start = (at % PAGE as u64) as usize;
        let step = (PAGE - start).min(len - done);
        done += step;
        (step > 0).then(|| (at / PAGE as u64, start..start + step, done - step..done))
    })
}

fn failure(action: &'static str) -> DiskError {
    let reason = std::io::ErrorKind::Other.into();
    DiskError::Failed { action, name: "the simulated disk".into(), reason }
}
