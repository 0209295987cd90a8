//! Makes room at a start on a disk that has none.
//!
//! A recovery ends with a checkpoint, which needs space for all that the journal holds. A disk of its own
//! has no other file to delete. So before the replay, the store gives back whatever it can do without.

use std::collections::BTreeSet;

use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::types::store::EncodedState;

use crate::checkpoint::Checkpoint;
use crate::disk::{Disk, DiskError, FileId};
use crate::journal::{Journal, ReplayPoint};
use crate::store::Store;

/// Frees space until the disk has enough for a checkpoint, or there is nothing more to free. `point` is
/// that of the current checkpoint, and `store` is as that has saved it. It may save further checkpoints
/// of the same records, which add to `losses`. Returns the point of the last.
pub(crate) fn make_room<D: Disk>(
    disk: &mut D,
    mut point: ReplayPoint,
    store: &mut Store,
    state: impl Fn() -> EncodedState,
    losses: &mut BTreeSet<GroupId>,
) -> Result<ReplayPoint, DiskError> {
    let map_bytes = store.map_bytes_max();
    let is_bloated = store.chain.as_mut().is_some_and(|chain| chain.end_if_bloated(map_bytes));
    let wanted = point.geometry().journal_bytes.saturating_add(map_bytes).saturating_mul(3);
    let is_short = |disk: &mut D| disk.room().map(|room| room < wanted);
    if !is_short(disk)? {
        return Ok(point);
    }
    disk.shorten(FileId::Ring, Journal::file_len(point.geometry()))?;
    store.remove_leftovers(disk)?;
    if let Some(chain) = store.chain.as_mut().filter(|_| is_bloated)
        && is_short(disk)?
    {
        chain.remove_second_copy(disk)?;
    }
    store.set_short(true);
    while is_short(disk)? {
        match store.take_hole() {
            Some(hole) => hole.punch(disk)?,
            None if store.can_free_blocks() => {
                point.sequence += 1;
                Checkpoint::take_at_once(disk, point, store, state(), losses)?;
            }
            None => break,
        }
    }
    Ok(point)
}
