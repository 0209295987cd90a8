//! Crash recovery, which runs at every start.
//!
//! Recovery loads the last checkpoint, replays the journal, and saves a checkpoint that starts a
//! new incarnation of the journal. Until then it leaves the journal's batches untouched. That one
//! atomic step makes everything that was replayed durable, records any damage, and invalidates the
//! batches of earlier incarnations. A crash before it just repeats the same recovery.
//!
//! If any one file has been rolled back, lost or truncated, recovery either finds every durable
//! record or reports damage. It also reports a store file that is missing or too short, although it
//! does not read the store's blocks.
//!
//! The exception is a journal that has lost only its last batches, if a power loss has also taken
//! the file that says where it ends back to before them. That file is synced whenever the journal
//! is idle. The folder is then exactly as it was at an earlier moment, so only the witness or
//! another replica can detect the loss.
//!
//! A batch that cannot be read may yet be intact, and the other members may be lost before this node
//! has caught up. It ends the journal only if the operator has said so. Otherwise recovery fails, and the
//! next start tries again. The same holds for a record that passes its checksum and
//! [makes no sense](Senseless), unless every shard has another member.
//!
//! The same step upgrades a folder of [format 12](format_12). Its checkpoint and records are converted
//! as they are read. Once all have been, the marker is raised, and the new checkpoint is saved.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use twinsite_cipher::{Entropy, MasterKeys};
use twinsite_protocol::mutants::{self, Mutant};
use twinsite_protocol::node::{DurableState, Record};
use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::types::ids::{GroupId, Lsn, NodeId};
use twinsite_protocol::types::store::{Change, EncodedState, Part};
use twinsite_protocol::types::validate::Validity;
use twinsite_protocol::util::codec;

use crate::checkpoint::{Checkpoint, Saved};
use crate::disk::{Disk, FileId};
use crate::encryption::{Encryption, Sealer};
use crate::error::{OpenError, Senseless};
use crate::format::Format;
use crate::full_start::make_room;
use crate::geometry::Geometry;
use crate::journal::{Journal, Replay, ReplayPoint, Superblock};
use crate::owner::Owner;
use crate::store::{Store, resume_freeing};
use crate::{format_12, marker};

/// The result of recovery. Everything in it is durable.
pub struct Recovered<L = DurableState> {
    pub durable_state: L,
    /// The last record in the durable state.
    pub last: Lsn,
    /// Whether durable records or a store file may have been lost. If so, the last record is
    /// [`Fold::damaged`].
    pub damaged: bool,
    /// The [losses](Checkpoint::losses) of which the node may not have been told, and must be.
    pub losses: Vec<GroupId>,
    pub journal: Journal,
    pub store: Store,
}

/// State that is rebuilt by applying the journal's records in order.
pub trait Fold: Default + Serialize + DeserializeOwned {
    type Record: DeserializeOwned;

    /// The record that recovery appends in place of any that were lost.
    fn damaged() -> Self::Record;

    /// Checks that a record can be applied next.
    fn check(&self, _record: &Self::Record) -> Validity {
        Ok(())
    }

    fn apply(&mut self, record: &Self::Record, changes: &mut Vec<Change>);

    /// By default a state has no parts.
    fn encode(&self) -> EncodedState {
        codec::to_vec(self).into()
    }

    fn decode_part(_encoded: &[u8]) -> Option<Arc<dyn Part>> {
        None
    }

    /// Every part comes from [`decode_part`](Fold::decode_part).
    fn decode(encoded: EncodedState) -> postcard::Result<Self> {
        Ok(codec::take(&encoded.rest)?.0)
    }

    /// Whether the records that follow may hold writes that no other node has.
    fn has_lone_copy(&self) -> bool {
        false
    }
}

impl Fold for DurableState {
    type Record = Record;

    fn damaged() -> Record {
        Record::Damaged
    }

    fn check(&self, record: &Record) -> Validity {
        DurableState::check(self, record)
    }

    fn apply(&mut self, record: &Record, changes: &mut Vec<Change>) {
        DurableState::apply(self, record, changes);
    }

    fn encode(&self) -> EncodedState {
        DurableState::encode(self)
    }

    fn decode_part(encoded: &[u8]) -> Option<Arc<dyn Part>> {
        DurableState::decode_part(encoded)
    }

    fn decode(encoded: EncodedState) -> postcard::Result<DurableState> {
        DurableState::decode(encoded)
    }

    fn has_lone_copy(&self) -> bool {
        DurableState::has_lone_copy(self)
    }
}

/// Formats an empty folder, or recovers a used one. `seed` must be drawn at random for each call,
/// so that neither a host's data nor an old batch can be mistaken for a batch of the new
/// incarnation.
pub fn recover(
    disk: &mut impl Disk,
    geometry: Geometry,
    node: NodeId,
    seed: u64,
) -> Result<Recovered, OpenError> {
    recover_as(disk, geometry, node, seed)
}

/// [`recover`] for any kind of durable state.
pub fn recover_as<L: Fold>(
    disk: &mut impl Disk,
    geometry: Geometry,
    node: NodeId,
    seed: u64,
) -> Result<Recovered<L>, OpenError> {
    recover_with(disk, geometry, node, seed, None)
}

/// The same for a folder that is encrypted if `encryption` is given, and must not be otherwise.
pub fn recover_with<L: Fold>(
    disk: &mut impl Disk,
    geometry: Geometry,
    node: NodeId,
    seed: u64,
    encryption: Option<&Encryption>,
) -> Result<Recovered<L>, OpenError> {
    let masters = encryption.map(|it| &it.masters);
    let mut sealer = encryption
        .map(|it| Sealer { master: it.masters.current(), entropy: Entropy::new(it.seed) });
    assert!(geometry.is_valid(), "{geometry:?} is not valid");
    if marker::is_lost(disk, Owner::Node(node))? && Saved::exists_for(disk, node, masters)? {
        marker::write(disk, Owner::Node(node))?;
    }
    let marked = marker::check_or_format(disk, Owner::Node(node), |disk| {
        // An earlier try may have filled the disk with a larger journal.
        disk.shorten(FileId::Ring, Journal::file_len(geometry))?;
        Journal::reserve(disk, geometry)?;
        let mut store = Store::empty_with(geometry.store, sealer.as_mut().map(Sealer::fork));
        let mut point = ReplayPoint::first(geometry, node, seed);
        point.key = sealer.as_mut().map(|it| it.entropy.draw());
        let state = L::default().encode();
        Checkpoint::take_at_once(disk, point, &mut store, state, &mut BTreeSet::new())
    })?;
    recover_marked(disk, geometry, node, seed, marked, masters, sealer).map_err(|error| match error
    {
        // The caller would start with an empty disk, and an upgrade does this to every copy at once.
        OpenError::CorruptCheckpoints if marked != Format::CURRENT => {
            OpenError::NotUpgraded(error.into())
        }
        _ => error,
    })
}

/// Recovers a folder whose marker is `node`'s, and has the format `marked`.
fn recover_marked<L: Fold>(
    disk: &mut impl Disk,
    geometry: Geometry,
    node: NodeId,
    seed: u64,
    marked: Format,
    masters: Option<&MasterKeys>,
    mut sealer: Option<Sealer>,
) -> Result<Recovered<L>, OpenError> {
    // A process that was killed may have left writes that are readable but not yet durable.
    disk.sync_folder()?;
    disk.sync(FileId::Ring)?;
    disk.sync(FileId::Spill)?;

    let mut superblock = Superblock::read(disk)?;
    let Saved {
        mut point,
        root: (mut root, mut space),
        mut state,
        chain,
        mut losses,
        parts,
        format,
    } = Saved::load(disk, &superblock, node, masters)?;
    let (parts, filed_parts) = parts.load(disk, L::decode_part)?;
    let undecodable = |reason| OpenError::Undecodable { lsn: point.lsn, reason };
    if let Cow::Owned(upgraded) = format.upgraded(&state, &format_12::STATE).map_err(undecodable)? {
        state = upgraded.into();
    }
    let mut durable_state = L::decode(EncodedState { rest: state, parts }).map_err(undecodable)?;
    let short_files = space.short_files(&root, disk)?;
    resume_freeing(disk, &mut root, &mut space)?;
    let journal_key = sealer.as_mut().map(|it| it.entropy.draw());
    let mut store = Store::restore(root, space, chain).sealed_by(sealer);
    store.filed_parts = Arc::new(filed_parts);
    // A checkpoint here must neither hide damage nor upgrade the folder.
    if superblock.names(&point)
        && short_files.is_empty()
        && [marked, format] == [Format::CURRENT; 2]
    {
        let loaded = point.sequence;
        point = make_room(disk, point, &mut store, || durable_state.encode(), &mut losses)?;
        if point.sequence != loaded {
            superblock = Superblock::read(disk)?;
        }
    }
    let mut replay = Replay::new(point);
    while let Some(record) = replay.next_record(disk, |it| decode(it, format, &durable_state))? {
        apply(&record, &mut durable_state, &mut store);
    }
    let may_give_up = disk.size(FileId::GiveUpJournal)?.is_some();
    if let Some(obstacle) = replay.obstacle()
        && !may_give_up
        && (matches!(obstacle, OpenError::UnreadableJournal { .. })
            || format != Format::CURRENT
            || durable_state.has_lone_copy()
            || replay.rest_may_leave_alone(disk)?)
    {
        return Err(obstacle);
    }
    let unchecked = [Mutant::IgnoreSuperblock, Mutant::TrustFirstCheckpoint].map(mutants::active);
    let damaged = !(superblock.names(&point) || unchecked.contains(&true))
        || !short_files.is_empty()
        || replay.stopped_at_damage(disk, &superblock)?;
    if damaged {
        apply(&L::damaged(), &mut durable_state, &mut store);
    }
    let last = Lsn(replay.last().0 + u64::from(damaged));

    if marked != Format::CURRENT {
        marker::write(disk, Owner::Node(node))?;
    }
    // The files are about to be given their full lengths, so that the damage is reported only once.
    // If a crash interrupts that, the next recovery must still come to the same verdict.
    match damaged {
        true => Superblock::erase(disk)?,
        false => Superblock::record_completed(disk, &point)?,
    }
    Journal::reserve(disk, geometry)?;
    for (file, last_block) in short_files {
        disk.write_at(file, last_block, &[0; BLOCK as usize])?;
        disk.sync(file)?;
    }
    let mut point = point.next_incarnation(geometry, last, seed);
    point.key = journal_key;
    Checkpoint::take_at_once(disk, point, &mut store, durable_state.encode(), &mut losses)?;
    if may_give_up {
        // Starting the journal makes this durable.
        disk.remove(FileId::GiveUpJournal)?;
    }
    let journal = Journal::start(disk, point)?;
    Ok(Recovered { durable_state, last, damaged, losses: Vec::from_iter(losses), journal, store })
}

fn decode<L: Fold>(
    encoded: &[u8],
    format: Format,
    durable_state: &L,
) -> Result<L::Record, Senseless> {
    let record = codec::from_bytes(&format.upgraded(encoded, &format_12::RECORD)?)?;
    durable_state.check(&record)?;
    Ok(record)
}

fn apply<L: Fold>(record: &L::Record, durable_state: &mut L, store: &mut Store) {
    let mut changes = Vec::new();
    durable_state.apply(record, &mut changes);
    changes.into_iter().for_each(|change| store.apply(change));
}

#[test]
fn the_format_is_pinned() {
    format_12::CHECKPOINT.pin::<Saved>();
    format_12::STATE.pin::<DurableState>();
    format_12::RECORD.pin::<Record>();
    type Additions = Vec<(GroupId, twinsite_protocol::node::ReplicaAddition)>;
    twinsite_formats::pin_stored::<Additions>("node-state-additions");
}
