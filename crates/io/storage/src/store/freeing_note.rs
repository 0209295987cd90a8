//! A note of the space that a checkpoint has yet to give back, so that a restart goes on with that.
//!
//! Its first byte says whether a fold has hidden blocks. Then comes a bit for each segment of each
//! heap that has holes to punch. It only says where to look, and the map says what is free there. So a
//! note that is old, torn or missing does no harm to data, and it needs neither a checksum nor a version.

use std::sync::Arc;

use super::allocator::Space;
use super::root::Root;
use super::schedule::Backlog;
use super::steps::Map;
use crate::disk::{Disk, DiskError, FileId, try_read, write_in_steps};

/// The byte and the bit that stand for a segment of the data heap (0) or the index heap (1).
fn place(heap: usize, segment: usize) -> (usize, u8) {
    (1 + segment / 4, 1 << (2 * (segment % 4) + heap))
}

fn blank(space: &Space) -> Vec<u8> {
    let segments = space.data.bitmap().used.len().max(space.index.bitmap().used.len());
    vec![0; place(0, segments).0 + 1]
}

impl Map<'_> {
    /// Until this checkpoint is durable, the note must also serve the one whose root is `old`.
    pub(crate) fn save_note(&self, disk: &mut impl Disk, old: &Root) -> Result<(), DiskError> {
        let hides_dropped = old.backlog.hides_dropped || self.root.backlog.hides_dropped;
        if !hides_dropped && self.space.holes() == 0 {
            return disk.remove(FileId::FreeingNote);
        }
        let mut note = blank(self.space);
        note[0] = hides_dropped.into();
        for (heap, allocator) in [&self.space.data, &self.space.index].into_iter().enumerate() {
            let places = allocator.to_punch().iter().map(|segment| place(heap, *segment));
            places.for_each(|(byte, bit)| note[byte] |= bit);
        }
        write_in_steps(disk, FileId::FreeingNote, 0, &note)
    }
}

/// Takes up the work that the note has for a root which has just been loaded.
pub(crate) fn resume_freeing(
    disk: &mut impl Disk,
    root: &mut Root,
    space: &mut Space,
) -> Result<(), DiskError> {
    let mut note = blank(space);
    if disk.size(FileId::FreeingNote)?.is_none()
        || !try_read(disk, FileId::FreeingNote, 0, &mut note)?
    {
        return Ok(());
    }
    for (heap, allocator) in [&mut space.data, &mut space.index].into_iter().enumerate() {
        allocator.punch_later(|segment| {
            let (byte, bit) = place(heap, segment);
            note[byte] & bit != 0
        });
    }
    if note[0] != 0 {
        let zones = root.layers.values_mut().flat_map(|layer| &mut Arc::make_mut(layer).zones);
        zones.for_each(|zone| zone.hides_dropped = zone.may_hide_blocks());
        root.backlog = Backlog::of(&root.layers, root.shape());
    }
    Ok(())
}
