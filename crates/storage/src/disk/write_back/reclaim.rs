//! Gives space back to the file system, at leisure.
//!
//! Punching a hole costs a discard for every extent in it, so freeing a gigabyte that was written
//! at random can take a minute. No answer depends on it, and so no checkpoint waits for it.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use super::Generation;
use super::dirty::Patch;
use crate::disk::{Disk, DiskError, FileId};
use crate::ranges::Ranges;

/// A file takes no writes while it is being punched, so each punch is short.
const PUNCH_STEP: u64 = 1 << 20;

/// The most holes of one file that are remembered. Beyond that the flusher punches them itself.
const HOLES_MAX: usize = 1 << 18;

/// The ranges that are yet to be punched. Each is punched under the lock, so that none can be
/// punched after it has been written again.
#[derive(Default)]
pub(super) struct Holes(Mutex<BTreeMap<FileId, Ranges>>);

impl Holes {
    /// Takes on a generation's holes, and forgets those that its data is about to fill.
    pub(super) fn update(
        &self,
        disk: &mut impl Disk,
        generation: &Generation,
    ) -> Result<(), DiskError> {
        let mut files = self.lock();
        for (file, dirty) in generation {
            let holes = files.entry(*file).or_default();
            for (start, patch) in dirty.iter() {
                match patch {
                    Patch::Hole(len) => holes.insert(start..start + len),
                    Patch::Data(_) => drop(holes.remove(start..start + patch.len())),
                }
            }
            while holes.runs() > HOLES_MAX {
                punch_first(disk, *file, holes)?;
            }
        }
        Ok(())
    }

    /// Returns whether there was anything to punch.
    pub(super) fn punch_some(&self, disk: &mut impl Disk) -> Result<bool, DiskError> {
        let mut files = self.lock();
        let Some((file, holes)) = files.iter_mut().find(|(_, holes)| !holes.is_empty()) else {
            return Ok(false);
        };
        punch_first(disk, *file, holes).map(|()| true)
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<FileId, Ranges>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

fn punch_first(disk: &mut impl Disk, file: FileId, holes: &mut Ranges) -> Result<(), DiskError> {
    let Some(hole) = holes.first() else { return Ok(()) };
    // Steps end on a boundary, because a page that is punched in two parts is never freed.
    let end = hole.end.min((hole.start + 1).next_multiple_of(PUNCH_STEP));
    holes.remove(hole.start..end);
    disk.punch(file, hole.start, end - hole.start)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::FileDisk;

    #[test]
    fn a_hole_that_has_been_written_again_is_spared() {
        const FILE: FileId = FileId::Data(0);
        let dir = tempfile::tempdir().unwrap();
        let (mut disk, holes) = (FileDisk::new(dir.path()), Holes::default());
        disk.write_at(FILE, 0, &vec![1; 3 << 20]).unwrap();
        for (offset, patch) in [(0, Patch::Hole(3 << 20)), (8192, Patch::Data(vec![1; 512].into()))]
        {
            let mut generation = Generation::default();
            generation.entry(FILE).or_default().insert(offset, patch);
            holes.update(&mut disk, &generation).unwrap();
        }
        while holes.punch_some(&mut disk).unwrap() {}

        let (mut found, mut expected) = (vec![2; 3 << 20], vec![0; 3 << 20]);
        disk.read_at(FILE, 0, &mut found).unwrap();
        expected[8192..][..512].fill(1);
        assert!(found == expected);
    }
}
