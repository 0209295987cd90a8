//! Saves the large [parts](Part) of the durable state once, however many checkpoints refer to them.
//!
//! The parts are the bitmaps of the dirty maps, which grow for as long as a replica is absent. They
//! lie at the same offsets in two files. A checkpoint holds a **table** with the place and the
//! checksum of each. It writes the parts that the previous checkpoint did not have, and puts them
//! only where the previous table has none, so a crash leaves that checkpoint intact.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::types::store::Part;

use crate::checksum;
use crate::disk::{Disk, DiskError, FileId, Patience, STEP, salvage, try_read};
use crate::error::OpenError;
use crate::geometry::Shape;

const FILES: [FileId; 2] = [FileId::Parts(0), FileId::Parts(1)];

/// Seeds the checksums. It is the same in every format, since a part outlasts an upgrade.
const SEED: u64 = 12;

/// What a checkpoint file says of its state's parts.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PartTable {
    /// One for each distinct part.
    entries: Vec<Entry>,
    /// The index of each part's entry, in the order of the state's parts.
    order: Vec<usize>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Entry {
    /// The part itself, if it is too short to be worth a block of its own.
    Inline(Bytes),
    Filed(Place),
}

/// Where a part is in both files, in bytes. It starts at a whole block and is padded to one, so it
/// shares no physical sector with another.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Place {
    offset: u64,
    len: u64,
    sum: u64,
}

/// The parts that a checkpoint has in the files.
#[derive(Default)]
pub(crate) struct FiledParts {
    /// The places that the next checkpoint must not write to.
    used: Vec<Place>,
    /// Those of them that are good in both files, by their parts' [addresses](address). The weak
    /// reference keeps any other part from getting that address.
    reusable: BTreeMap<usize, (Weak<dyn Part>, Place)>,
}

/// Identifies a part. Addresses are only looked up, so nothing on the disk depends on their values.
fn address(part: &Arc<dyn Part>) -> usize {
    Arc::as_ptr(part).cast::<()>().addr()
}

impl FiledParts {
    /// Writes and syncs those of `parts` that are not in the files yet. The caller must sync the
    /// folder, in case files were created. What `self` refers to stays intact.
    pub(crate) fn save_next(
        &self,
        disk: &mut impl Disk,
        parts: &[Arc<dyn Part>],
        shape: Shape,
    ) -> Result<(PartTable, FiledParts), DiskError> {
        let (mut table, mut next) = (PartTable::default(), FiledParts::default());
        let (mut free, mut indexes, mut unsynced) =
            (FreeSpace::around(&self.used), BTreeMap::new(), 0);
        for part in parts {
            let index = *indexes.entry(address(part)).or_insert(table.entries.len());
            table.order.push(index);
            if index < table.entries.len() {
                continue;
            }
            let place = match self.reusable.get(&address(part)) {
                Some((_, place)) => *place,
                None => {
                    let mut encoded = part.encode();
                    if encoded.len() <= shape.inline_part_bytes() {
                        table.entries.push(Entry::Inline(encoded.into()));
                        continue;
                    }
                    let (len, sum) = (encoded.len() as u64, checksum::of_bytes(SEED, &encoded));
                    encoded.resize(encoded.len().next_multiple_of(BLOCK as usize), 0);
                    let offset = free.take(encoded.len() as u64);
                    FILES.into_iter().try_for_each(|file| disk.write_at(file, offset, &encoded))?;
                    unsynced += encoded.len();
                    if unsynced >= STEP {
                        FILES.into_iter().try_for_each(|file| disk.sync(file))?;
                        unsynced = 0;
                    }
                    Place { offset, len, sum }
                }
            };
            table.entries.push(Entry::Filed(place));
            next.used.push(place);
            next.reusable.insert(address(part), (Arc::downgrade(part), place));
        }
        if unsynced > 0 {
            FILES.into_iter().try_for_each(|file| disk.sync(file))?;
        }
        Ok((table, next))
    }

    /// Reads about `bytes` of the parts from an offset onwards. Returns the offsets of those that are bad
    /// in either file, and that of the next.
    pub(crate) fn scrub(
        &self,
        disk: &mut impl Disk,
        from: u64,
        bytes: u64,
    ) -> Result<(BTreeSet<u64>, Option<u64>), DiskError> {
        let mut bad = BTreeSet::new();
        for file in FILES {
            disk.forget_cached(file);
            for place in self.used.iter().filter(|it| (from..from + bytes).contains(&it.offset)) {
                if !matches!(place.read(disk, file, None)?, Found::Good(_)) {
                    bad.insert(place.offset);
                }
            }
        }
        Ok((bad, self.used.iter().map(|it| it.offset).filter(|it| *it >= from + bytes).min()))
    }

    /// The same, but the next checkpoint writes the parts at these offsets anew.
    pub(crate) fn without(&self, offsets: &BTreeSet<u64>) -> FiledParts {
        let mut reusable = self.reusable.clone();
        reusable.retain(|_, (_, place)| !offsets.contains(&place.offset));
        FiledParts { used: self.used.clone(), reusable }
    }

    /// The least length of each file, if they hold anything.
    pub(crate) fn lengths(&self) -> impl Iterator<Item = (FileId, u64)> {
        let end = self.used.iter().map(|place| place.offset + place.len).max();
        end.into_iter().flat_map(|end| FILES.map(|file| (file, end)))
    }

    /// Removes the files if they hold nothing. Both copies of the checkpoint must be durable.
    pub(crate) fn remove_unused_files(&self, disk: &mut impl Disk) -> Result<(), DiskError> {
        FILES.into_iter().filter(|_| self.used.is_empty()).try_for_each(|file| disk.remove(file))
    }
}

impl PartTable {
    /// Reads the parts, one at a time. One that is bad in either file is written anew, to another
    /// place, by the next checkpoint.
    pub(crate) fn load(
        &self,
        disk: &mut impl Disk,
        decode: impl Fn(&[u8]) -> Option<Arc<dyn Part>>,
    ) -> Result<(Vec<Arc<dyn Part>>, FiledParts), OpenError> {
        let decode = |encoded: &[u8]| decode(encoded).ok_or(OpenError::NoCheckpoint);
        let (mut distinct, mut filed) = (Vec::new(), FiledParts::default());
        for entry in &self.entries {
            distinct.push(match entry {
                Entry::Inline(encoded) => decode(encoded)?,
                Entry::Filed(place) => {
                    let (encoded, is_in_both) = place.load(disk)?;
                    let part = decode(&encoded)?;
                    filed.used.push(*place);
                    if is_in_both {
                        filed.reusable.insert(address(&part), (Arc::downgrade(&part), *place));
                    }
                    part
                }
            });
        }
        let parts: Option<_> = self.order.iter().map(|at| distinct.get(*at).cloned()).collect();
        Ok((parts.ok_or(OpenError::NoCheckpoint)?, filed))
    }
}

/// What one file has at a place.
enum Found {
    Good(Vec<u8>),
    Corrupt,
    Unreadable,
}

impl Place {
    fn padded(&self) -> Range<u64> {
        self.offset..(self.offset + self.len).next_multiple_of(BLOCK)
    }

    /// Returns the part, and whether both files have it.
    fn load(&self, disk: &mut impl Disk) -> Result<(Vec<u8>, bool), OpenError> {
        use Found::{Corrupt, Good};
        // Reads are retried only if neither file gives the part at once. Otherwise one unreadable
        // file would hold up recovery for seconds at each of thousands of parts.
        let mut found = [self.read(disk, FILES[0], None)?, self.read(disk, FILES[1], None)?];
        if !found.iter().any(|it| matches!(it, Good(_))) {
            let patience = Some(Patience::Normal);
            found = [self.read(disk, FILES[0], patience)?, self.read(disk, FILES[1], patience)?];
        }
        match found {
            [Good(encoded), Good(_)] => Ok((encoded, true)),
            [Good(encoded), _] | [_, Good(encoded)] => Ok((encoded, false)),
            [Corrupt, Corrupt] => Err(OpenError::CorruptCheckpoints),
            _ => Err(OpenError::UnreadableCheckpoint),
        }
    }

    fn read(
        &self,
        disk: &mut impl Disk,
        file: FileId,
        patience: Option<Patience>,
    ) -> Result<Found, DiskError> {
        if self.offset.saturating_add(self.len) > disk.size(file)?.unwrap_or(0) {
            return Ok(Found::Corrupt);
        }
        let mut encoded = vec![0; self.len as usize];
        let is_read = match patience {
            None => try_read(disk, file, self.offset, &mut encoded)?,
            Some(it) => salvage(disk, file, self.offset, &mut encoded, STEP, it)?.is_empty(),
        };
        Ok(match is_read {
            true if checksum::of_bytes(SEED, &encoded) == self.sum => Found::Good(encoded),
            true => Found::Corrupt,
            false => Found::Unreadable,
        })
    }
}

/// The space in the files that a table does not refer to.
struct FreeSpace {
    /// The length and the offset of each gap between two places, in bytes.
    gaps: BTreeSet<(u64, u64)>,
    end: u64,
}

impl FreeSpace {
    fn around(used: &[Place]) -> FreeSpace {
        let mut used: Vec<_> = used.iter().map(Place::padded).collect();
        used.sort_unstable_by_key(|range| range.start);
        let mut free = FreeSpace { gaps: BTreeSet::new(), end: 0 };
        for range in used {
            if range.start > free.end {
                free.gaps.insert((range.start - free.end, free.end));
            }
            free.end = free.end.max(range.end);
        }
        free
    }

    /// Takes `len` bytes from the shortest gap that has them, or else from the end, and returns
    /// their offset.
    fn take(&mut self, len: u64) -> u64 {
        let Some(&(gap, offset)) = self.gaps.range((len, 0)..).next() else {
            self.end += len;
            return self.end - len;
        };
        self.gaps.remove(&(gap, offset));
        if gap > len {
            self.gaps.insert((gap - len, offset + len));
        }
        offset
    }
}
