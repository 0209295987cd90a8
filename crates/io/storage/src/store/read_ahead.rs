//! Fetches what several queries will read, with many reads in flight. Blocks that were written at
//! different times lie apart on the disk, so a query would otherwise wait once for each.
//!
//! It works in rounds. Each looks up as much as it can with the pages that it has, and then reads all
//! the pages and blocks that were missing. The queries are answered afterwards in the usual way, so
//! whatever is not fetched here, or fails here, only takes longer.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use bytes::Bytes;
use twinsite_protocol::types::extent::{BLOCK, Extent};

use super::lookup::Lookup;
use crate::disk::{DiskError, FileId, ReadDisk, Wanted};

/// The most blocks that are fetched for one batch of queries.
const BLOCKS_MAX: usize = 4096;

/// Adjacent blocks are read together, up to this many bytes.
const RUN_MAX: usize = 256 << 10;

/// What remains to be looked up of one query.
pub(super) struct Plan<'a> {
    pub(super) lookup: Lookup<'a>,
    pub(super) extents: Vec<Extent>,
    /// The bytes of data after which the query ends.
    pub(super) budget: u64,
    /// Whether the query reads the second copies of the index's pages too.
    pub(super) checks_copies: bool,
}

/// Runs of whole blocks, by where they start.
#[derive(Default)]
struct Runs(BTreeMap<(FileId, u64), Bytes>);

/// A disk that answers from what has been fetched, if it can.
pub(crate) struct ReadAhead<'a, D> {
    disk: &'a mut D,
    runs: Runs,
}

/// A disk that has only what has been fetched. Any other read fails, and is noted for the next round.
struct Survey<'a> {
    runs: &'a Runs,
    missing: BTreeSet<(FileId, u64)>,
    /// How many blocks may be missing.
    room: usize,
}

impl<'a, D: ReadDisk> ReadAhead<'a, D> {
    pub(super) fn fetch(disk: &'a mut D, mut plans: Vec<Plan>, depth: usize) -> ReadAhead<'a, D> {
        let (mut runs, mut room, mut has_failed) = (Runs::default(), BLOCKS_MAX, false);
        while !plans.is_empty() && room > 0 && !has_failed {
            let mut survey = Survey { runs: &runs, missing: BTreeSet::new(), room };
            plans.retain_mut(|plan| plan.advance(&mut survey));
            room -= survey.missing.len();
            let wanted = join(survey.missing);
            if wanted.is_empty() {
                break;
            }
            for (wanted, bytes) in wanted.iter().zip(disk.read_all(&wanted, depth)) {
                has_failed |= bytes.is_none();
                runs.0.extend(bytes.map(|bytes| ((wanted.file, wanted.offset), bytes)));
            }
        }
        ReadAhead { disk, runs }
    }
}

impl Plan<'_> {
    /// Looks up each extent as far as a page that is missing. Returns whether any is unfinished.
    fn advance(&mut self, survey: &mut Survey) -> bool {
        let Plan { lookup, extents, budget, checks_copies } = self;
        extents.retain_mut(|extent| {
            while extent.len > 0 && *budget > 0 {
                let Ok(span) = lookup.span(survey, extent.offset..extent.end()) else {
                    return true;
                };
                if *checks_copies {
                    lookup.check_copies(survey).ok();
                }
                let len = span.bytes.end - extent.offset;
                if let Some((file, offset)) = lookup.locate(&span) {
                    let blocks = Extent { offset: extent.offset, len: len.min(*budget) }.blocks();
                    survey.want(file, offset, (blocks.end - blocks.start) * BLOCK);
                }
                if !span.is_hole() {
                    *budget = budget.saturating_sub(len);
                }
                *extent = Extent { offset: span.bytes.end, len: extent.len - len };
            }
            false
        });
        !extents.is_empty()
    }
}

fn join(blocks: BTreeSet<(FileId, u64)>) -> Vec<Wanted> {
    let mut runs: Vec<Wanted> = Vec::new();
    static SCATTER: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var_os("SCATTER").is_some());
    if *SCATTER {
        runs.extend(blocks.into_iter().map(|(file, offset)| Wanted { file, offset, len: BLOCK as usize }));
        runs.sort_by_key(|it| (it.offset / BLOCK).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        return runs;
    }
    for (file, offset) in blocks {
        let adjoins = |run: &Wanted| (run.file, run.offset + run.len as u64) == (file, offset);
        match runs.last_mut().filter(|run| adjoins(run) && run.len < RUN_MAX) {
            Some(run) => run.len += BLOCK as usize,
            None => runs.push(Wanted { file, offset, len: BLOCK as usize }),
        }
    }
    runs
}

impl Runs {
    /// What has been fetched from `offset` on, as far as the end of its run.
    fn from(&self, file: FileId, offset: u64) -> Option<&[u8]> {
        let ((_, start), bytes) = self.0.range((file, 0)..=(file, offset)).next_back()?;
        bytes.get((offset - start) as usize..).filter(|rest| !rest.is_empty())
    }

    /// Returns whether it had all of `buffer`.
    fn copy(&self, file: FileId, mut offset: u64, mut buffer: &mut [u8]) -> bool {
        while !buffer.is_empty() {
            let Some(bytes) = self.from(file, offset) else { return false };
            let (part, rest) = buffer.split_at_mut(bytes.len().min(buffer.len()));
            part.copy_from_slice(&bytes[..part.len()]);
            (offset, buffer) = (offset + part.len() as u64, rest);
        }
        true
    }
}

impl Survey<'_> {
    fn want(&mut self, file: FileId, offset: u64, len: u64) {
        for offset in (offset..offset + len).step_by(BLOCK as usize) {
            if self.missing.len() < self.room && self.runs.from(file, offset).is_none() {
                self.missing.insert((file, offset));
            }
        }
    }
}

impl ReadDisk for Survey<'_> {
    fn read_at(&mut self, file: FileId, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        if self.runs.copy(file, offset, buffer) {
            return Ok(());
        }
        self.want(file, offset, buffer.len() as u64);
        let reason = io::ErrorKind::WouldBlock.into();
        Err(DiskError::Failed { action: "read", name: String::new(), reason })
    }

    /// A read that fails here is never retried here.
    fn pause(&mut self, _: Duration) {}
}

impl<D: ReadDisk> ReadDisk for ReadAhead<'_, D> {
    fn read_at(&mut self, file: FileId, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        match self.runs.copy(file, offset, buffer) {
            true => Ok(()),
            false => self.disk.read_at(file, offset, buffer),
        }
    }

    fn pause(&mut self, length: Duration) {
        self.disk.pause(length);
    }

    fn failed_reads(&self) -> u64 {
        self.disk.failed_reads()
    }
}
