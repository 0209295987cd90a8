//! Decides whether data that could not be read is gone. Every read of the core goes through here.
//!
//! A read may fail because a sector is bad, but also because a path to the disk is failing over or a
//! controller is being reset. Data counts as lost only if it fails again and again, with growing
//! pauses, while other places on the same disk can be read. If those fail too, the error says nothing
//! about the data, and if that lasts, the node stops.

use std::collections::BTreeSet;
use std::time::Duration;

use twinsite_protocol::mutants::{self, Mutant};

use super::{DIRECT_ALIGN, DiskError, FileId, ReadDisk};

/// The pause before the first retry. Each later pause is twice as long as the one before.
const FIRST_PAUSE: Duration = Duration::from_millis(8);

/// While the disk fails other reads too, it is tried at this interval, at most this many times.
/// Together they stay below the time after which a disk counts as stalled.
const OUTAGE_PAUSE: Duration = Duration::from_millis(250);
const OUTAGE_PAUSES_MAX: u32 = 12;

/// The offsets that are read to see whether the disk works. The journal is read with direct I/O, so
/// no cache answers for it. They lie apart, so that one damaged range does not look like an outage.
const JOURNAL_PROBES: [u64; 3] = [0, 8 << 10, 4 << 20];
const STORE_PROBES: [u64; 3] = [0, 1 << 20, 1 << 30];

/// How long a read must go on failing before its data counts as lost. The value is the number of
/// retries.
#[derive(Clone, Copy)]
pub(crate) enum Patience {
    /// A quarter of a second, for a host's read. Another copy can answer that, and nothing is given
    /// up because of it.
    Brief = 5,
    /// Two seconds.
    Normal = 8,
    /// Sixteen seconds, for a batch of the journal, since every later record is lost with it.
    Long = 11,
}

/// Fills `buffer`, and returns the indexes of the parts of `unit` bytes that are lost. Those are
/// filled with zeros.
pub(crate) fn salvage(
    disk: &mut impl ReadDisk,
    file: FileId,
    offset: u64,
    buffer: &mut [u8],
    unit: usize,
    patience: Patience,
) -> Result<Vec<usize>, DiskError> {
    if try_read(disk, file, offset, buffer)? {
        return Ok(Vec::new());
    }
    let mut failing: Vec<(usize, &mut [u8])> = buffer.chunks_mut(unit).enumerate().collect();
    retry(disk, patience, |disk| {
        for (index, part) in std::mem::take(&mut failing) {
            if !try_read(disk, file, offset + (index * unit) as u64, part)? {
                part.fill(0);
                failing.push((index, part));
            }
        }
        Ok(failing.first().map(|_| file).into_iter().collect())
    })?;
    Ok(failing.into_iter().map(|(index, _)| index).collect())
}

/// Repeats `round` until nothing fails in it, or what still fails counts as lost. A round reads
/// again whatever has failed so far, and returns the files in which anything still does.
pub(super) fn retry<D: ReadDisk>(
    disk: &mut D,
    patience: Patience,
    mut round: impl FnMut(&mut D) -> Result<BTreeSet<FileId>, DiskError>,
) -> Result<(), DiskError> {
    if mutants::active(Mutant::GiveUpReadAtOnce) {
        return round(disk).map(drop);
    }
    let (mut retries, mut outage_pauses) = (0, 0);
    loop {
        let files = round(disk)?;
        if files.is_empty() {
            return Ok(());
        }
        let mut out = None;
        for file in files {
            out = out.or((!works(disk, file)?).then_some(file));
        }
        if let Some(file) = out {
            if outage_pauses == OUTAGE_PAUSES_MAX {
                let reason = std::io::Error::other("the disk fails other reads too");
                return Err(DiskError::Failed { action: "read", name: file.to_string(), reason });
            }
            disk.pause(OUTAGE_PAUSE);
            (retries, outage_pauses) = (0, outage_pauses + 1);
        } else if retries < patience as u32 {
            disk.pause(FIRST_PAUSE * (1 << retries));
            retries += 1;
        } else {
            return Ok(());
        }
    }
}

/// Whether anything can be read from the journal and, if `file` is part of the store, from that.
fn works(disk: &mut impl ReadDisk, file: FileId) -> Result<bool, DiskError> {
    Ok(reads_any(disk, FileId::Ring, JOURNAL_PROBES)?
        && (!file.is_heap() || reads_any(disk, file, STORE_PROBES)?))
}

fn reads_any(disk: &mut impl ReadDisk, file: FileId, offsets: [u64; 3]) -> Result<bool, DiskError> {
    for offset in offsets {
        if try_read(disk, file, offset, &mut [0; DIRECT_ALIGN])? {
            return Ok(true);
        }
    }
    Ok(false)
}

pub(crate) fn try_read(
    disk: &mut impl ReadDisk,
    file: FileId,
    offset: u64,
    buffer: &mut [u8],
) -> Result<bool, DiskError> {
    match disk.read_at(file, offset, buffer) {
        Err(DiskError::Unreadable(_)) => Ok(false),
        other => other.map(|()| true),
    }
}
