//! Overwrites with zeros what a purged volume has left in the part of the ring that is no longer in use.
//!
//! A **pass** goes from the tail backwards until it meets the head, so only its last step can be in a
//! batch's way. Places here are cursors plus the ring's size, so that the lap before the first stands for
//! what earlier incarnations wrote. The head has overwritten every place below its own cursor.

use super::Journal;
use super::format::{Cursor, Incarnation, JournalFile};
use crate::disk::{Disk, DiskError, Patience, salvage};

const STEP_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct Erasure {
    /// Nothing is left below this place, and nothing is to be left below `wanted`.
    done: u64,
    wanted: u64,
    /// Where the current pass began, and how far down it has come.
    pass: Option<(u64, u64)>,
    /// Where the step begins that is being written.
    claimed: Option<u64>,
}

/// A part of the ring to which no batch is written until [`Journal::end_erasure_step`].
pub(crate) struct ErasureStep {
    incarnation: Incarnation,
    start: u64,
    len: usize,
}

impl Erasure {
    /// Whether a batch that ends at this cursor would meet the step that is being written.
    pub(super) fn is_before(&self, end: u64) -> bool {
        self.claimed.is_some_and(|start| start < end)
    }
}

impl Journal {
    /// Asks for all to be erased that the last checkpoint has made obsolete.
    pub(crate) fn want_erasure(&mut self) {
        self.erasure.wanted = self.tail.ring + self.incarnation.geometry.journal_bytes;
    }

    /// Returns `None` once nothing is left to erase. The step is empty while a batch is in flight.
    pub(crate) fn begin_erasure_step(&mut self) -> Option<ErasureStep> {
        let Erasure { done, wanted, pass, claimed } = &mut self.erasure;
        let floor = self.head.ring.max(*done);
        if let Some((top, _)) = pass.take_if(|(_, reached)| *reached <= floor) {
            *done = top;
        }
        let floor = floor.max(*done);
        if pass.is_none() && *wanted <= floor {
            return None;
        }
        let (_, reached) = pass.get_or_insert((*wanted, *wanted));
        let len = if self.batch_in_flight { 0 } else { STEP_BYTES.min(*reached - floor) };
        *reached -= len;
        *claimed = Some(*reached);
        Some(ErasureStep { incarnation: self.incarnation, start: *reached, len: len as usize })
    }

    pub(crate) fn end_erasure_step(&mut self) {
        self.erasure.claimed = None;
    }
}

impl ErasureStep {
    /// It reads first, since much of a ring may never have been written.
    pub(crate) fn write(&self, disk: &mut impl Disk) -> Result<(), DiskError> {
        let unit = self.incarnation.geometry.journal_align as usize;
        let start = Cursor { ring: self.start, spill: 0 };
        for (file, offset, part) in self.incarnation.locate(JournalFile::Ring, start, self.len) {
            let (mut found, zeros) = (vec![0; part.len()], vec![0; part.len()]);
            let lost = salvage(disk, file, offset, &mut found, unit, Patience::Brief)?;
            if !lost.is_empty() || found != zeros {
                disk.write_at(file, offset, &zeros)?;
                disk.sync(file)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use twinsite_protocol::types::ids::{Lsn, NodeId};

    use super::super::superblock::SUPERBLOCK_LEN;
    use super::super::{Replay, ReplayPoint};
    use super::*;
    use crate::disk::{FileId, ReadDisk};
    use crate::{Geometry, SimDisk};

    fn write_all(journal: &mut Journal, disk: &mut SimDisk) {
        while let Some(batch) = journal.next_batch() {
            batch.write(disk).and_then(|()| batch.sync(disk)).unwrap();
            journal.synced(batch);
        }
    }

    #[test]
    fn erasure_leaves_no_obsolete_record_and_every_other_wherever_the_ring_stands() {
        let geometry = Geometry::TINY;
        let (secret, kept) = ([0xab_u8; 32], [0xcd_u8; 32]);
        for obsolete in 1..=3 * geometry.journal_bytes / geometry.journal_align {
            let disk = &mut SimDisk::new();
            Journal::reserve(disk, geometry).unwrap();
            let earlier = secret.repeat(geometry.journal_bytes as usize / secret.len());
            disk.write_at(FileId::Ring, SUPERBLOCK_LEN, &earlier).unwrap();
            let mut point = ReplayPoint::first(geometry, NodeId(0), 1);
            let journal = &mut Journal::start(disk, point).unwrap();
            for lsn in (1..=obsolete).map(Lsn) {
                journal.append_any(lsn, &secret, None, false);
                write_all(journal, disk);
                point = journal.begin_checkpoint(lsn);
                journal.finish_checkpoint(disk).unwrap();
            }
            journal.want_erasure();
            let mut last = obsolete;
            while let Some(step) = journal.begin_erasure_step() {
                last += 1;
                journal.append_any(Lsn(last), &kept, None, false);
                write_all(journal, disk);
                step.write(disk).unwrap();
                journal.end_erasure_step();
                write_all(journal, disk);
            }

            let mut ring = vec![0; geometry.journal_bytes as usize];
            disk.read_at(FileId::Ring, SUPERBLOCK_LEN, &mut ring).unwrap();
            assert!(!ring.windows(secret.len()).any(|it| it == secret));
            let mut replay = Replay::new(point);
            while replay.next_record(disk, |_| Ok(())).unwrap().is_some() {}
            assert_eq!(replay.last(), Lsn(last));
        }
    }
}
