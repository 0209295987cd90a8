//! Checkpoints: a root of the store, the node's durable state, and the point in the journal
//! from which recovery replays.
//!
//! A checkpoint is stored in two files, which are replaced atomically, one after the other. No
//! block or journal space that the previous checkpoint needs is reused until both have been
//! replaced. Whichever copy survives a crash, everything that it refers to is therefore intact.
//!
//! A faulty disk may roll either copy back, so recovery takes the one that the journal's
//! [superblock](Superblock) names.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinsite_cipher::{Locked, MasterKeys};
use twinsite_protocol::mutants::{self, Mutant};
use twinsite_protocol::types::ids::{GroupId, Lsn, NodeId};
use twinsite_protocol::types::store::EncodedState;
use twinsite_protocol::util::codec;

use crate::chain::Chain;
use crate::checksum;
use crate::disk::{Disk, DiskError, FileId, read_in_steps, try_read, write_in_steps};
use crate::encryption::{Protection, Secrets, unseal};
use crate::error::OpenError;
use crate::format::Format;
use crate::format_12;
use crate::journal::{Journal, ReplayPoint, Superblock};
use crate::parts::{FiledParts, PartTable};
use crate::store::{FrozenStore, NewRoot, Root, SavedRoot, Space, Store};

/// A checkpoint in progress. It is taken in three steps, `begin`, `save` and `finish`, between
/// which the journal and the store keep working. Only one may be in progress at a time.
pub struct Checkpoint {
    point: ReplayPoint,
    frozen: FrozenStore,
    state: EncodedState,
    pub(crate) losses: BTreeSet<GroupId>,
    /// The results of the parts of `save` that have succeeded, which a retry does not repeat.
    new_root: Option<NewRoot>,
    chain: Option<Chain>,
    parts: Option<(PartTable, Arc<FiledParts>)>,
}

/// The contents of a checkpoint file.
#[derive(Serialize, Deserialize)]
pub(crate) struct Saved<S = SavedRoot> {
    pub(crate) point: ReplayPoint,
    pub(crate) root: S,
    /// The durable state without its parts.
    pub(crate) state: Bytes,
    /// Where the root's map is, if the root has been saved without it.
    pub(crate) chain: Option<Chain>,
    /// The groups with lost blocks that `state` does not know of. The node is told before the next
    /// checkpoint is due, so that one's state does know.
    pub(crate) losses: BTreeSet<GroupId>,
    pub(crate) parts: PartTable,
    /// That of `state`, and of the journal's records after `point`. It seeds the file's checksum.
    #[serde(skip)]
    pub(crate) format: Format,
}

impl Checkpoint {
    /// Captures the store. Call this when `StoreOp::Checkpoint` is reached in the stream of store
    /// operations.
    pub fn begin(
        journal: &mut Journal,
        store: &mut Store,
        lsn: Lsn,
        state: EncodedState,
    ) -> Checkpoint {
        Checkpoint::new(journal.begin_checkpoint(lsn), store.begin_checkpoint(), state)
    }

    pub(crate) fn new(point: ReplayPoint, frozen: FrozenStore, state: EncodedState) -> Checkpoint {
        Checkpoint {
            point,
            frozen,
            state,
            losses: BTreeSet::new(),
            new_root: None,
            chain: None,
            parts: None,
        }
    }

    /// Takes a whole checkpoint during a recovery. It records the earlier `losses`, and adds its own.
    pub(crate) fn take_at_once(
        disk: &mut impl Disk,
        point: ReplayPoint,
        store: &mut Store,
        state: EncodedState,
        losses: &mut BTreeSet<GroupId>,
    ) -> Result<(), DiskError> {
        let mut checkpoint = Checkpoint::new(point, store.begin_checkpoint(), state);
        checkpoint.losses = std::mem::take(losses);
        checkpoint.save(disk)?;
        checkpoint.finish_store(store);
        *losses = checkpoint.losses;
        Ok(())
    }

    /// Writes the checkpoint to disk. It must not be called while the store [has stale
    /// reads](Store::has_stale_reads). It may be retried if the disk is full.
    pub fn save(&mut self, disk: &mut impl Disk) -> Result<(), DiskError> {
        let new_root = match self.new_root.take() {
            Some(written) => written,
            None => self.frozen.save(disk, self.point.geometry().buffered_entries())?,
        };
        self.losses.extend(&new_root.losses);
        let root = &*self.new_root.insert(new_root).root;
        let map = self.frozen.map_of(root);
        if self.chain.is_none() && !root.is_small() {
            let FrozenStore { chain: last, root: old, .. } = &self.frozen;
            self.chain = Some(Chain::save(disk, *last, old, map)?);
        }
        let (table, filed) = match &self.parts {
            Some(written) => written,
            None => {
                let last = &self.frozen.filed_parts;
                let (table, filed) = last.save_next(disk, &self.state.parts, root.shape())?;
                self.parts.insert((table, Arc::new(filed)))
            }
        };
        map.save_note(disk, &self.frozen.root)?;
        disk.sync_folder()?;
        let (point, state, chain) = (self.point, self.state.rest.clone(), self.chain);
        let secrets = root.keys.clone().zip(point.key);
        let root = if chain.is_some() { SavedRoot::without_map(root) } else { SavedRoot::of(map) };
        let losses = self.losses.clone();
        let (parts, format) = (table.clone(), Format::CURRENT);
        let mut encoded = Saved { point, root, state, chain, losses, parts, format }.encode();
        if let Some(sealer) = &mut self.frozen.sealer {
            let (store, journal) = secrets.expect("all is encrypted, or nothing");
            encoded = sealer.seal(&Secrets { store, journal }, &encoded);
        }
        Superblock::record_begun(disk, &point)?;
        write_copy(disk, 0, &encoded)?;
        write_copy(disk, 1, &encoded)?;
        Superblock::record_completed(disk, &point)?;
        filed.remove_unused_files(disk)?;
        Chain::remove_all_but(disk, chain)
    }

    /// After a successful [`save`](Checkpoint::save), the groups in which it has recorded blocks as
    /// lost. The node must be told `BlocksLost` before it is next told `CheckpointDue`.
    pub fn losses(&self) -> Vec<GroupId> {
        self.losses.iter().copied().collect()
    }

    /// After a successful [`save`](Checkpoint::save), frees what only the previous checkpoint
    /// needed.
    pub fn finish(
        mut self,
        journal: &mut Journal,
        store: &mut Store,
        disk: &mut impl Disk,
    ) -> Result<(), DiskError> {
        self.finish_store(store);
        journal.finish_checkpoint(disk)
    }

    pub(crate) fn finish_store(&mut self, store: &mut Store) {
        let new_root = self.new_root.as_ref().expect("the checkpoint has been saved");
        store.finish_checkpoint(&mut self.frozen, new_root, self.chain);
        store.filed_parts = self.parts.as_ref().expect("the checkpoint has been saved").1.clone();
    }
}

impl Saved {
    fn encode(&self) -> Vec<u8> {
        // The state is most of it, and may hold megabytes of writes that have yet to be committed.
        let mut encoded = Vec::with_capacity(self.state.len() + self.state.len() / 4);
        codec::append(self, &mut encoded);
        encoded.extend(checksum::of_bytes(self.format.0.into(), &encoded).to_le_bytes());
        encoded
    }

    /// Whether the folder holds a checkpoint that `node` wrote in a known format.
    pub(crate) fn exists_for(
        disk: &mut impl Disk,
        node: NodeId,
        masters: Option<&MasterKeys>,
    ) -> Result<bool, DiskError> {
        let copies = [read_copy(disk, 0)?, read_copy(disk, 1)?];
        Ok(copies
            .iter()
            .flatten()
            .filter_map(|copy| Saved::decode(copy, masters))
            .any(|it| it.point.node == node))
    }

    /// Loads the best copy, with its map.
    pub(crate) fn load(
        disk: &mut impl Disk,
        superblock: &Superblock,
        node: NodeId,
        masters: Option<&MasterKeys>,
    ) -> Result<Saved<(Root, Space)>, OpenError> {
        let Saved { point, root, state, mut chain, losses, parts, format } =
            Saved::choose(disk, superblock, node, masters)?;
        let root = match &mut chain {
            Some(chain) => chain.load(disk, &root)?,
            None => root.open().ok_or(OpenError::NoCheckpoint)?,
        };
        Ok(Saved { point, root, state, chain, losses, parts, format })
    }

    /// Picks the better of the two copies, and overwrites the other with it.
    ///
    /// A copy that the superblock names or precedes is preferred, and then the later one. The
    /// sequence number alone is not enough, because a copy from before the folder was restored or
    /// formatted may have a higher one. A copy that another node wrote counts as corrupt, since it
    /// holds that node's placements.
    ///
    /// The other copy is overwritten even if it looks bad. It may have been unreadable only
    /// temporarily, and must not reappear after its blocks have been reused. For the same reason,
    /// an unreadable copy is given up only for one that the superblock names or precedes. So is one
    /// whose key has not been given. One whose key has been retired counts as corrupt beside any other.
    fn choose(
        disk: &mut impl Disk,
        superblock: &Superblock,
        node: NodeId,
        masters: Option<&MasterKeys>,
    ) -> Result<Saved, OpenError> {
        let is_current =
            |point: &ReplayPoint| superblock.names(point) || superblock.precedes(point);
        let copies = [read_copy(disk, 0)?, read_copy(disk, 1)?];
        let protections = copies.iter().flatten().filter_map(|copy| Protection::of(copy));
        let (retired, locked): (Vec<_>, Vec<_>) = protections
            .filter_map(|it| it.check(masters).err())
            .partition(|it| matches!(it, Locked::Retired(_)));
        if copies.contains(&None) || !locked.is_empty() {
            let mut others =
                copies.iter().flatten().filter_map(|copy| Saved::decode(copy, masters));
            if !others.any(|it| it.point.node == node && is_current(&it.point)) {
                return Err(locked
                    .first()
                    .map_or(OpenError::UnreadableCheckpoint, |it| (*it).into()));
            }
        }
        let copies = copies.map(Option::unwrap_or_default);
        let formats = copies.each_ref().map(|copy| Some(intact(copy)?.0));
        let is_later = |format: &Format| !format.is_known() && *format != Format::SEALED;
        if let Some(Format(later)) = formats.into_iter().flatten().find(is_later) {
            return Err(OpenError::UnknownFormat {
                found: format!("a checkpoint of format {later}"),
            });
        }
        if formats == [None, None] {
            return Err(OpenError::CorruptCheckpoints);
        }
        let differ = copies[0] != copies[1];
        let distinct = (0..=u8::from(differ)).zip(&copies);
        let decoded =
            distinct.filter_map(|(copy, bytes)| Some((copy, Saved::decode(bytes, masters)?)));
        let mut decoded = decoded.peekable();
        decoded.peek().ok_or(retired.first().map_or(OpenError::NoCheckpoint, |it| (*it).into()))?;
        let mut own = decoded.filter(|(_, it)| it.point.node == node);
        let rank = |point: &ReplayPoint| (is_current(point), point.sequence);
        let best = match mutants::active(Mutant::TrustFirstCheckpoint) {
            true => own.next(),
            false => own.max_by_key(|(_, it)| rank(&it.point)),
        };
        let (copy, saved) = best.ok_or(OpenError::CorruptCheckpoints)?;
        if differ {
            write_copy(disk, 1 - copy, &copies[usize::from(copy)])?;
        }
        Ok(saved)
    }

    fn decode(encoded: &[u8], masters: Option<&MasterKeys>) -> Option<Saved> {
        let (format, body) = intact(encoded)?;
        if format == Format::SEALED {
            let (Secrets { store, journal }, plain) = unseal(body, masters)?;
            let mut saved = Saved::decode(&plain, None)?;
            (saved.root.keys, saved.point.key) = (Some(store), Some(journal));
            return Some(saved);
        }
        (format.is_known() && masters.is_none()).then_some(())?;
        let body = format.upgraded(body, &format_12::CHECKPOINT).ok()?;
        let checkpoint: Saved = Saved { format, ..codec::from_bytes(&body).ok()? };
        (checkpoint.point.is_valid() && checkpoint.root.clone().open().is_some())
            .then_some(checkpoint)
    }
}

/// The format and the body of a copy that passes its checksum.
pub(crate) fn intact(encoded: &[u8]) -> Option<(Format, &[u8])> {
    let (body, sum) = encoded.split_last_chunk()?;
    let passes = |Format(seed)| checksum::of_bytes(seed.into(), body) == u64::from_le_bytes(*sum);
    Some((Format::find(passes)?, body))
}

/// Whether both copies can be read at the first try, are alike, and pass their checksum.
pub(crate) fn has_two_copies(disk: &mut impl Disk) -> Result<bool, DiskError> {
    let mut read = |file| {
        disk.forget_cached(file);
        let mut bytes = vec![0; disk.size(file)?.unwrap_or(0) as usize];
        try_read(disk, file, 0, &mut bytes).map(|is_read| is_read.then_some(bytes))
    };
    let (first, second) = (read(FileId::Checkpoint(0))?, read(FileId::Checkpoint(1))?);
    Ok(first == second && first.is_some_and(|it| intact(&it).is_some()))
}

fn write_copy(disk: &mut impl Disk, copy: u8, encoded: &[u8]) -> Result<(), DiskError> {
    disk.remove(FileId::CheckpointDraft)?;
    write_in_steps(disk, FileId::CheckpointDraft, 0, encoded)?;
    disk.rename(FileId::CheckpointDraft, FileId::Checkpoint(copy))?;
    disk.sync_folder()
}

/// A copy that is missing comes back empty, and one that is unreadable as `None`.
pub(crate) fn read_copy(disk: &mut impl Disk, copy: u8) -> Result<Option<Vec<u8>>, DiskError> {
    let file = FileId::Checkpoint(copy);
    let len = disk.size(file)?.unwrap_or(0);
    read_in_steps(disk, file, len)
}
