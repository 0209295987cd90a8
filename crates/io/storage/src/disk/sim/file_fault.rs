//! Faults that strike one file of a simulated disk, and leave the others as they are.

use std::sync::Arc;

use super::{File, PAGE, SECTOR, SimDisk};
use crate::disk::{FileId, FileKind};

/// The longest write that is dropped or misplaced, in units of that file's writes.
const WRITE_UNITS_MAX: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub enum FileFault {
    RolledBack,
    Lost,
    Truncated,
    DroppedWrite,
    MisplacedWrite,
}

impl FileFault {
    pub const ALL: [FileFault; 5] = [
        FileFault::RolledBack,
        FileFault::Lost,
        FileFault::Truncated,
        FileFault::DroppedWrite,
        FileFault::MisplacedWrite,
    ];

    /// Whether it concerns one write, rather than the file as a whole.
    pub fn is_in_one_write(self) -> bool {
        matches!(self, FileFault::DroppedWrite | FileFault::MisplacedWrite)
    }
}

impl SimDisk {
    /// The names of the files of that kind.
    pub fn names_of(&self, kind: FileKind) -> Vec<FileId> {
        self.files_of(kind).map(|(name, _)| name).collect()
    }

    /// Damages one file, durably. `old` is an earlier clone of the disk: a file is rolled back to
    /// what it is there, and the write that is dropped or misplaced is one that was made since.
    pub fn inject(
        &mut self,
        name: FileId,
        fault: FileFault,
        old: &SimDisk,
        mut random: impl FnMut(u64) -> u64,
    ) {
        let Some(file) = self.file_mut(name) else { return };
        // The store writes whole blocks. The other files may be written by the sector.
        let is_heap = matches!(name.kind(), FileKind::Data | FileKind::Index);
        let unit = if is_heap { PAGE } else { SECTOR };
        match (fault, old.file(name)) {
            (FileFault::RolledBack, Some(old)) => *file = old.clone(),
            (FileFault::RolledBack | FileFault::Lost, _) => {
                self.names.remove(&name);
                self.durable_names.remove(&name);
                self.unsynced_names.retain(|it| it.added.is_none_or(|(added, _)| added != name));
                return;
            }
            (FileFault::Truncated, _) => file.truncate(random(file.len.max(1))),
            (FileFault::DroppedWrite | FileFault::MisplacedWrite, old) => {
                let written = file.undo_write(old.unwrap_or(&File::default()), unit, &mut random);
                if fault == FileFault::MisplacedWrite {
                    let places = (file.len - written.len() as u64) / unit as u64 + 1;
                    file.write(random(places) * unit as u64, &written);
                }
            }
        }
        file.earlier.clear();
        file.durable_len = file.len;
    }
}

impl File {
    fn truncate(&mut self, len: u64) {
        self.punch(len..self.len.next_multiple_of(PAGE as u64));
        (self.len, self.reserved) = (len, self.reserved.min(len));
    }

    /// Puts the contents of `old` back in a few units, from one that has changed since. Returns
    /// what they held.
    fn undo_write(
        &mut self,
        old: &File,
        unit: usize,
        random: &mut impl FnMut(u64) -> u64,
    ) -> Vec<u8> {
        let is_shared =
            |number, page| old.pages.get(number).is_some_and(|it| Arc::ptr_eq(it, page));
        let pages = self.pages.iter().filter(|(number, page)| !is_shared(*number, *page));
        let changed: Vec<u64> = pages
            .flat_map(|(number, _)| (number * PAGE as u64..).step_by(unit).take(PAGE / unit))
            .filter(|at| *at < self.len && self.bytes(*at, unit) != old.bytes(*at, unit))
            .collect();
        let Some(&offset) = changed.get(random(changed.len().max(1) as u64) as usize) else {
            return Vec::new();
        };
        let len = ((1 + random(WRITE_UNITS_MAX)) * unit as u64).min(self.len - offset) as usize;
        let written = self.bytes(offset, len);
        self.write(offset, &old.bytes(offset, len));
        written
    }

    fn bytes(&self, offset: u64, len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        self.read(offset, &mut bytes);
        bytes
    }
}
