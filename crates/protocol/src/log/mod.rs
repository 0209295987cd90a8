//! A shard's replicated log: a tail of uncommitted entries, on top of the state that the committed
//! entries have built.

mod authors;
pub mod fence;
pub mod format_12;
pub mod history;
mod locks;
mod musters;
#[doc(hidden)]
pub mod rig;
pub mod rollback;
pub(crate) mod scrub_order;
pub mod snapshots;
mod version;
mod version_18;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::log::fence::{Called, Fences, Now, Splits};
use crate::log::history::{RequestHistories, Verdict};
use crate::log::rollback::{RollbackStep, Rollbacks};
use crate::log::snapshots::{Move, Snapshots};
use crate::mutants::{self, Mutant};
use crate::types::config::{TailLimit, Timeline};
use crate::types::extent::{BLOCK, Content, Extent, Piece};
use crate::types::fence::{
    Authority, FenceChange, FencePolicy, Fenced, FencingToken, Grant, ReservationReport, SiteRoll,
};
use crate::types::ids::{GatewayId, NodeId, Site, VolumeId};
use crate::types::outcome::{Description, Failure};
use crate::types::position::{Index, Origin, Position, View};
use crate::types::scrub::ScrubState;
use crate::types::snapshot::{
    Locks, Shards, SnapshotMark, SnapshotOrder, SnapshotOrders, snapshots_max,
};
use crate::types::summed::Summed;
use crate::types::time::WallTime;
use crate::types::validate::{self, RECORD_LEN_MAX, VOLUMES_MAX, Validate, Validity, at_most};
use crate::types::version::Version;
use crate::util::codec;
use crate::util::prefetch::{prefetch_front, prefetch_keys, rewind};
use crate::util::since_20;

pub use self::version::LogVersion;

/// Far more entries than the members' windows let a tail have.
const TAIL_ENTRIES_MAX: usize = 1 << 17;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    /// The log, the journal and the messages to the other members share it.
    Write(#[serde(deserialize_with = "codec::shared")] Arc<Write>),
    /// Creates a volume or grows it.
    Resize {
        volume: VolumeId,
        size: u64,
    },
    Delete {
        volume: VolumeId,
    },
    /// Every member fingerprints the volume from block `from`, as it is at this very entry.
    Compare {
        volume: VolumeId,
        from: u64,
    },
    /// Records how far the scrub has got.
    Scrubbed(Box<ScrubState>),
    /// Merges the layout's policy into the volume's fence state.
    Fence {
        volume: VolumeId,
        policy: Box<FencePolicy>,
    },
    Change(Box<FenceUpdate>),
    /// Restarts the scrub at full speed, because this member has found damage.
    Rescrub(NodeId),
    /// Changes how many members a view needs.
    Quorum(Quorum),
    /// A change of fences or a reservation that release 0.3 had logged.
    Format12(VolumeId, format_12::Update),
    /// The entries after this one are applied by the rules of this version.
    Version(Version),
    /// Takes a snapshot of every volume, unless the log has one for the same order.
    Snapshot(SnapshotMark),
    LockSnapshot(SnapshotOrder, WallTime),
    DeleteSnapshot(SnapshotOrder),
    /// Like [`Entry::Compare`], but each member fingerprints only what it has in the image's layer.
    CompareLayer {
        image: VolumeId,
        parent: VolumeId,
        from: u64,
    },
    Rollback(RollbackStep),
    /// Like [`Entry::Resize`], but a new volume begins as a snapshot's image.
    Clone {
        volume: VolumeId,
        origin: VolumeId,
        size: u64,
    },
    /// A site has dropped out, or has returned.
    Sites(SiteRoll),
    /// A [`Snapshot`](Entry::Snapshot) that names all the shards that are to take it.
    GroupSnapshot(SnapshotMark, Shards),
    /// A gateway of this site has been cut off while the site had no members.
    Cut(Site),
    /// The members of shared volumes have had their time to answer the loss at this entry.
    EndMuster(Index),
}

/// How many of a shard's members a view needs. See `node/replica/omission.rs`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Quorum {
    #[default]
    All,
    AllButOne,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub origin: Origin,
    pub volume: VolumeId,
    pub token: FencingToken,
    pub piece: Summed,
    /// Whether it is the first part of what the host sent, so that the host's write counts once.
    pub first: bool,
    /// Where it counts as made, unless that is at its own index.
    pub place: Option<Box<Place>>,
}

impl Write {
    /// Whether it can be the first or the last part of a write that its gateway has cut.
    pub(crate) fn may_end_a_long_one(&self) -> bool {
        !self.first || self.piece.extent().end().is_multiple_of(crate::types::class::BULK_PART)
    }
}

/// The most writes that one can go beneath.
pub(crate) const COVERS_MAX: usize = 8;

/// A place in the order of writes that lies before the write's own entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Place {
    /// Just before its **covers**: earlier entries that were issued while it was under way. It leaves
    /// their sectors out. Only the sequencer gives this place (`node/view/order`).
    Beneath {
        /// The index of the oldest.
        cover: Index,
        /// The sectors that it does write.
        kept: Vec<Extent>,
    },
    /// At a reservation that release 0.3 had logged.
    Reserved(Index),
}

impl Place {
    pub(crate) fn kept(&self) -> Option<&[Extent]> {
        if let Place::Beneath { kept, .. } = self { Some(kept) } else { None }
    }
}

/// A gateway's request to change a volume's fences.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FenceUpdate {
    pub origin: Origin,
    pub volume: VolumeId,
    pub change: FenceChange,
}

impl Entry {
    /// Whether applying it could change what a read of `extent` returns.
    pub fn affects(&self, target: VolumeId, extent: Extent) -> bool {
        match self {
            Entry::Write(write) => write.volume == target && write.piece.extent().overlaps(extent),
            Entry::Resize { volume, .. }
            | Entry::Delete { volume }
            | Entry::Fence { volume, .. }
            | Entry::Clone { volume, .. }
            | Entry::Format12(volume, _) => *volume == target,
            Entry::Change(update) => update.volume == target && update.change.affects_reads(),
            Entry::Rollback(_) => true,
            Entry::Snapshot(_)
            | Entry::GroupSnapshot(..)
            | Entry::LockSnapshot(..)
            | Entry::DeleteSnapshot(_)
            | Entry::CompareLayer { .. }
            | Entry::Compare { .. }
            | Entry::Rescrub(_)
            | Entry::Quorum(_)
            | Entry::Sites(_)
            | Entry::Cut(_)
            | Entry::EndMuster(_)
            | Entry::Version(_)
            | Entry::Scrubbed(_) => false,
        }
    }

    /// Whether it may change who writes.
    fn changes_fences(&self) -> bool {
        match self {
            Entry::Change(update) => {
                !matches!(update.change, FenceChange::Replies { .. } | FenceChange::Answers { .. })
            }
            _ => matches!(self, Entry::Fence { .. }),
        }
    }

    /// The bytes of a host's data that it carries.
    pub(crate) fn payload(&self) -> u64 {
        if let Entry::Write(write) = self { write.piece.payload() } else { 0 }
    }
}

/// The result of applying an entry.
pub(crate) enum Applied {
    /// If the write has a [`Place`], it changes only these of its sectors.
    Write(View, Arc<Write>, Option<Vec<Extent>>),
    /// A write that was sent again, and that changes nothing.
    Repeat(View, Arc<Write>),
    Created(VolumeId),
    /// A volume has grown over the rest of its last block. Rot takes whole blocks, so the store may
    /// have lost these sectors, and they are written as zeros.
    Grown(VolumeId, Summed),
    /// With the images that snapshots had of it.
    Deleted(VolumeId, Vec<VolumeId>),
    /// A snapshot has been taken or deleted.
    Moved(Vec<Move>),
    /// Each of these volumes has been given the contents of an image.
    RolledBack(Vec<(VolumeId, VolumeId)>),
    /// So has this new one.
    Cloned(VolumeId, VolumeId),
    /// The gateway that sent it is to be given this error.
    Refused(Failure),
    /// Or this description, which names a new grant or path.
    Described(Description),
    /// The scrub has been restarted for this member.
    Rescrub(NodeId),
    /// These gateways are to be asked whether they still have these grants' clients. A contender for their
    /// seat is to be given the error.
    RollCall(Vec<(GatewayId, Grant)>, Option<Failure>),
    /// These gateways are to answer for these volumes that they have outlasted the loss of a site.
    Muster(Vec<(GatewayId, VolumeId)>),
    /// These gateways are to be asked whether a registered host still has these paths. Its write is to be given the error.
    Inquiry(Vec<(GatewayId, Grant)>, Failure),
    /// These gateways are to hear that the commands of the hosts with these paths have been aborted.
    Aborted(Vec<(GatewayId, Grant)>),
}

impl Applied {
    /// What it writes to the store.
    pub(crate) fn pieces(&self) -> impl Iterator<Item = (VolumeId, Summed)> {
        let (written, parts) = match self {
            Applied::Write(_, write, parts) => (Some((write.volume, &write.piece)), parts.as_ref()),
            Applied::Grown(volume, piece) => (Some((*volume, piece)), None),
            _ => (None, None),
        };
        written.into_iter().flat_map(move |(volume, piece)| {
            let whole = parts.is_none().then(|| piece.clone());
            let parts = parts.into_iter().flatten().filter_map(|part| piece.part(*part));
            whole.into_iter().chain(parts).map(move |piece| (volume, piece))
        })
    }
}

/// The uncommitted end of a log, which is all that the opener of a view sends to the other members.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tail {
    /// The last committed entry.
    pub base: Position,
    /// The entries after it, each with the view that numbered it.
    pub entries: VecDeque<(View, Entry)>,
}

impl Tail {
    /// The bytes of hosts' data that it holds.
    pub(crate) fn payload(&self) -> u64 {
        self.entries.iter().map(|(_, entry)| entry.payload()).sum()
    }

    fn last(&self) -> Index {
        Index(self.base.index.0 + self.entries.len() as u64)
    }

    /// Whether it is longer than the members' windows let it become, so that it could not be sent.
    pub(crate) fn is_overlong(&self) -> bool {
        codec::len(self) > RECORD_LEN_MAX && codec::to_vec(self).len() > RECORD_LEN_MAX
            || self.entries.len() > TAIL_ENTRIES_MAX
    }

    /// Whether the log passes through `position`. Committed entries are the same everywhere.
    fn contains(&self, position: Position) -> bool {
        match position.index.0.checked_sub(self.base.index.0) {
            None => true,
            Some(0) => position == self.base,
            Some(n) => self.entries.get(n as usize - 1).is_some_and(|e| e.0 == position.view),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Log {
    /// The last view that this copy entered.
    view: View,
    tail: Tail,
    volumes: BTreeMap<VolumeId, u64>,
    /// Kept so that an old catalog cannot bring a volume back as zeros.
    deleted: BTreeSet<VolumeId>,
    /// Those of `deleted` for which this log has no entry. See [`Log::delete_early`].
    deleted_early: BTreeSet<VolumeId>,
    request_histories: RequestHistories,
    scrub: Box<ScrubState>,
    fences: BTreeMap<VolumeId, Fences>,
    quorum: Quorum,
    /// One for each copy that is absent, or is omitted from the last view.
    tail_limits: Vec<TailLimit>,
    reservations: format_12::Reservations,
    /// The last entry that changed any fences, or was a whole write and yet changed nothing. No write
    /// goes beneath an entry up to there, which may not have taken effect, or be a former holder's.
    last_void: Index,
    locks: Locks,
    version: LogVersion,
    snapshots: Snapshots,
    rollbacks: Rollbacks,
    #[serde(default, with = "since_20")]
    splits: Splits,
    #[serde(default, with = "crate::util::since_21")]
    #[serde(skip_serializing_if = "crate::util::since_21::is_unused")]
    musters: musters::Musters,
}

impl Log {
    pub(crate) fn end(&self) -> Position {
        Position { view: self.view, index: self.tail.last() }
    }

    /// Starts to load what a write needs next, once the log itself is in the cache.
    #[inline]
    pub(crate) fn prefetch_maps(&self) {
        prefetch_front(&self.tail.entries);
        prefetch_keys(&self.fences);
        prefetch_keys(&self.volumes);
        self.request_histories.prefetch();
    }

    pub(crate) fn committed(&self) -> Position {
        self.tail.base
    }

    /// The committed quorum, and then those that the tail sets, in order.
    pub(crate) fn quorums(&self) -> impl Iterator<Item = Quorum> {
        let pending = self.tail.entries.iter().filter_map(|(_, entry)| match entry {
            Entry::Quorum(quorum) => Some(*quorum),
            _ => None,
        });
        std::iter::once(self.quorum).chain(pending)
    }

    pub(crate) fn tail(&self) -> &Tail {
        &self.tail
    }

    pub(crate) fn contains(&self, position: Position) -> bool {
        self.tail.contains(position)
    }

    pub(crate) fn last_entry(&self) -> Position {
        self.unapplied().next_back().map_or(self.tail.base, |(position, _)| position)
    }

    /// The position of the entry at `index`, or of the last committed one if that is later.
    pub(crate) fn position_at(&self, index: Index) -> Position {
        let offset = index.0.checked_sub(self.tail.base.index.0 + 1);
        let entry = offset.and_then(|offset| self.tail.entries.get(offset as usize));
        entry.map_or(self.tail.base, |(view, _)| Position { view: *view, index })
    }

    /// Our tail, without the entries that a log which ends with `last_entry` is known to have.
    pub(crate) fn suffix_after(&self, last_entry: Position) -> Tail {
        let is_shared = last_entry.index > self.tail.base.index && self.contains(last_entry);
        let base = if is_shared { last_entry } else { self.tail.base };
        let shared = (base.index.0 - self.tail.base.index.0) as usize;
        Tail { base, entries: self.tail.entries.iter().skip(shared).cloned().collect() }
    }

    /// Undoes [`Log::suffix_after`] with our own entries, for a log that is `committed` so far. It fails
    /// if this log has changed, so that it lacks the entries that were left out.
    pub(crate) fn complete_tail(&self, committed: Position, suffix: Tail) -> Option<Tail> {
        if suffix.base == committed {
            return Some(suffix);
        }
        let base = std::cmp::max_by_key(self.tail.base, committed, |position| position.index);
        if suffix.base.index < base.index || !self.contains(suffix.base) {
            return None;
        }
        let offset = |position: Position| (position.index.0 - self.tail.base.index.0) as usize;
        let shared = self.tail.entries.range(offset(base)..offset(suffix.base)).cloned();
        Some(Tail { base, entries: shared.chain(suffix.entries).collect() })
    }

    /// Whether `tail` keeps everything that is committed here.
    pub(crate) fn is_kept_by(&self, tail: &Tail) -> bool {
        tail.contains(self.committed())
    }

    /// The committed volumes and their sizes.
    pub(crate) fn volumes(&self) -> &BTreeMap<VolumeId, u64> {
        &self.volumes
    }

    pub(crate) fn snapshots(&self) -> &Snapshots {
        &self.snapshots
    }

    pub(crate) fn release_snapshot(&mut self, order: SnapshotOrder) -> Applied {
        Applied::Moved(self.snapshots.release(order))
    }

    /// After a promotion, another member may have such an image until the log deletes its snapshot.
    pub(crate) fn has_released(&self, image: VolumeId) -> bool {
        self.snapshots.released().any(|mark| self.volumes.contains_key(&mark.id.volume_of(image)))
    }

    /// The size of a committed volume, or of a snapshot's image of one.
    fn size_of(&self, image: VolumeId) -> Option<u64> {
        self.volumes.get(&image).copied().or_else(|| Some(self.snapshots.find(image)?.2))
    }

    pub(crate) fn has_image(&self, image: VolumeId) -> bool {
        self.size_of(image).is_some()
    }

    /// Whether the tail deletes the image's snapshot, which another member may have done already.
    pub(crate) fn is_deleting(&self, image: VolumeId) -> bool {
        self.snapshots.find(image).is_some_and(|(mark, volume, _)| {
            self.unapplied().any(|(_, entry)| match entry {
                Entry::DeleteSnapshot(order) => *order == mark.order,
                Entry::Delete { volume: deleted } => *deleted == volume,
                _ => false,
            })
        })
    }

    pub(crate) fn has_data_that_can_give_way(&self, orders: &SnapshotOrders) -> bool {
        self.snapshots.marks().next().is_some() && !orders.none_gives_way
            || self.fences.values().any(|it| it.policy().presence.is_deleted())
    }

    pub(crate) fn has_place_for_snapshot(&self) -> bool {
        self.snapshots.len() < snapshots_max(self.version())
    }

    fn apply_snapshot(&mut self, mark: SnapshotMark, shards: Shards) -> Option<Applied> {
        Some(Applied::Moved(match self.has_place_for_snapshot() {
            true => self.snapshots.take(self.tail.base.index, mark, shards, &self.volumes),
            false => Vec::new(),
        }))
    }

    pub(crate) fn locks(&self) -> &Locks {
        &self.locks
    }

    /// Whether a snapshot for `order` has been committed, or is in the tail.
    pub(crate) fn has_snapshot(&self, order: SnapshotOrder) -> bool {
        let takes = |entry: &Entry| matches!(entry, Entry::Snapshot(mark) | Entry::GroupSnapshot(mark, _) if mark.order == order);
        self.snapshots.has(order) || self.unapplied().any(|(_, entry)| takes(entry))
    }

    pub(crate) fn describe(&self, volume: VolumeId) -> Option<Description> {
        Some(Description {
            size: self.size_of(volume)?,
            stamp: self.fences.get(&volume).map(Fences::stamp).unwrap_or_default(),
            era: self.view.era,
            now: self.tail.base.index,
        })
    }

    /// The verdict on a read whose barrier has committed.
    pub(crate) fn check_read(&self, volume: VolumeId, token: FencingToken) -> Result<(), Failure> {
        let now = Now { era: self.view.era, index: self.tail.last() };
        let is_volume = self.volumes.contains_key(&volume);
        let volume = if is_volume { volume } else { self.snapshots.volume_of(volume) };
        match self.fences.get(&volume) {
            _ if mutants::active(Mutant::ReadUnchecked) || self.is_deleted(volume) => Ok(()),
            _ if is_volume && self.rollbacks.closes_volumes() => Err(Failure::Unavailable),
            // A rollback changes no snapshot, so its readers go on.
            Some(fences) if !is_volume => fences.check_attachment(now, token),
            Some(fences) => fences.check_reader(now, token),
            None => Fences::default().check_reader(now, token),
        }
    }

    /// A reservation does not keep a host from its report.
    pub(crate) fn report_reservations(
        &self,
        volume: VolumeId,
        token: FencingToken,
    ) -> Result<ReservationReport, Failure> {
        self.volumes.get(&volume).ok_or(Failure::OutOfRange)?;
        match self.check_read(volume, token) {
            Ok(()) | Err(Failure::Fenced(Fenced::Reserved)) => {
                Ok(self.fences.get(&volume).map(Fences::reservations).unwrap_or_default())
            }
            Err(failure) => Err(failure),
        }
    }

    /// The verdict on a flush, once the changes of fences before it have committed.
    pub(crate) fn check_flush(&self, volume: VolumeId, token: FencingToken) -> Result<(), Failure> {
        self.check_read(volume, token)?;
        self.size_of(volume).ok_or(Failure::OutOfRange)?;
        self.fences.get(&volume).map_or(Ok(()), |it| it.check_unfenced(token))
    }

    /// The sum of the committed volumes' sizes.
    pub(crate) fn size(&self) -> u64 {
        self.volumes.values().fold(0, |sum, size| size.saturating_add(sum))
    }

    pub(crate) fn scrub(&self) -> &ScrubState {
        &self.scrub
    }

    /// The committed fence state of those volumes that have any.
    pub(crate) fn fences(&self) -> &BTreeMap<VolumeId, Fences> {
        &self.fences
    }

    /// No fence has changed after this entry.
    pub(crate) fn fences_changed_by(&self) -> Index {
        self.last_void
    }

    fn fences_of(&mut self, volume: VolumeId) -> &mut Fences {
        Fences::of(&mut self.fences, volume, (self.version.number(), &self.splits))
    }

    fn raise_fences(&mut self) {
        if self.version() >= Version::TAGGED {
            self.fences.values_mut().for_each(|it| it.raise(self.splits));
        }
    }

    fn roll_call(
        &self,
        volume: VolumeId,
        called: Called,
    ) -> impl Iterator<Item = (GatewayId, Grant)> {
        let connected =
            self.fences.get(&volume).into_iter().flat_map(move |it| it.connected(called));
        connected.map(move |(gateway, id)| (gateway, Grant { volume, id }))
    }

    /// Calls those of every volume.
    fn general_roll_call(&self, called: Called) -> Applied {
        let calls = self.fences.keys().flat_map(|it| self.roll_call(*it, called));
        Applied::RollCall(calls.collect(), None)
    }

    /// What the log says of the sites once its tail has been applied.
    pub(crate) fn site_roll(&self) -> Option<SiteRoll> {
        let pending = self.unapplied().rev().find_map(|(_, entry)| match entry {
            Entry::Sites(roll) => Some(*roll),
            _ => None,
        });
        pending.or(self.splits.roll)
    }

    pub(crate) fn is_deleted(&self, volume: VolumeId) -> bool {
        self.deleted.contains(&volume)
    }

    pub(crate) fn deleted(&self) -> &BTreeSet<VolumeId> {
        &self.deleted
    }

    /// Deletes a volume whose deletion the members have committed while this copy was out. If this
    /// copy is then promoted, it has the deletion logged, so that the other members follow.
    pub(crate) fn delete_early(&mut self, volume: VolumeId) {
        self.volumes.remove(&volume);
        self.snapshots.remove_volume(volume);
        self.fences.remove(&volume);
        if self.deleted.insert(volume) {
            self.deleted_early.insert(volume);
        }
    }

    pub(crate) fn deleted_early(&self) -> &BTreeSet<VolumeId> {
        &self.deleted_early
    }

    pub(crate) fn holds(&self, volume: VolumeId, extent: Extent) -> bool {
        self.size_of(volume).is_some_and(|size| extent.fits(size))
    }

    /// Whether the volume will hold `extent` once the tail has been applied, unless it is deleted.
    /// A snapshot's image takes no writes, so it does not count.
    pub(crate) fn will_hold(&self, target: VolumeId, extent: Extent) -> bool {
        self.volumes.get(&target).is_some_and(|size| extent.fits(*size))
            || self.unapplied().any(|(_, entry)| {
                matches!(entry, Entry::Resize { volume, size } if *volume == target && extent.fits(*size))
            })
    }

    pub(crate) fn unapplied(&self) -> impl DoubleEndedIterator<Item = (Position, &Entry)> {
        let first = self.tail.base.index.0 + 1;
        self.tail.entries.iter().enumerate().map(move |(n, (view, entry))| {
            (Position { view: *view, index: Index(first + n as u64) }, entry)
        })
    }

    /// Whether an earlier view may have committed a change to the volumes, their fences or the snapshots,
    /// which this copy has yet to apply.
    pub(crate) fn has_inherited_changes(&self) -> bool {
        let mut inherited = self.tail.entries.iter().take_while(|(view, _)| *view != self.view);
        inherited.any(|(_, entry)| !matches!(entry, Entry::Write(_)))
    }

    /// The entry that must commit before `extents` can be read.
    pub(crate) fn barrier(&self, volume: VolumeId, extents: &[Extent]) -> Index {
        self.last_that(|entry| match entry {
            Entry::Snapshot(_) | Entry::GroupSnapshot(..) => !self.has_image(volume),
            _ => extents.iter().any(|extent| entry.affects(volume, *extent)),
        })
    }

    /// The entry that must commit before a description follows all that hosts may have been told of
    /// the volume's size and fences, and perhaps of its writes.
    pub(crate) fn barrier_of_description(&self, volume: VolumeId, follows_writes: bool) -> Index {
        self.last_that(|entry| match entry {
            Entry::Change(update) => update.volume == volume,
            Entry::Snapshot(_) | Entry::GroupSnapshot(..) => !self.has_image(volume),
            Entry::Write(write) => follows_writes && write.volume == volume,
            _ => entry.affects(volume, Extent { offset: 0, len: 0 }),
        })
    }

    fn last_that(&self, matters: impl Fn(&Entry) -> bool) -> Index {
        let last = self.unapplied().rev().find(|(_, entry)| matters(entry));
        last.map_or(self.tail.base.index, |(position, _)| position.index)
    }

    pub(crate) fn append(&mut self, entry: Entry) {
        self.tail.entries.push_back((self.view, entry));
    }

    /// Enters `view` with the log that ends in `tail`. Either log may have committed further: we
    /// keep our own entries up to its base, and skip those of its entries that have been applied
    /// here.
    pub(crate) fn enter(&mut self, view: View, tail: &Tail) {
        assert!(self.contains(tail.base) && self.is_kept_by(tail), "the logs do not meet");
        let (ours, theirs) = (self.tail.base.index.0, tail.base.index.0);
        self.tail.entries.truncate(theirs.saturating_sub(ours) as usize);
        let unknown = tail.entries.iter().skip(ours.saturating_sub(theirs) as usize);
        self.tail.entries.extend(unknown.cloned());
        self.view = view;
    }

    pub(crate) fn tail_limits(&self) -> &[TailLimit] {
        &self.tail_limits
    }

    /// Notes which copies take no part in the view that has just been entered.
    pub(crate) fn go_on_without(&mut self, nodes: &[NodeId], timeline: Timeline) {
        let Position { view, index } = self.end();
        let limit = |&node| {
            // The view of an earlier limit may have come to nothing.
            let earlier = self.tail_limits.iter().find(|it| it.node == node && !self.exceeds(**it));
            earlier.copied().unwrap_or(TailLimit { node, timeline, view, index })
        };
        self.tail_limits = nodes.iter().map(limit).collect();
    }

    /// Whether the tail goes on beyond `limit`. That of a copy which has caught up since never does.
    pub(crate) fn exceeds(&self, limit: TailLimit) -> bool {
        self.unapplied().any(|(at, _)| at.index == limit.index.next() && at.view < limit.view)
    }

    /// Discards the uncommitted entries after `index`.
    pub(crate) fn truncate(&mut self, index: Index) {
        self.tail.entries.truncate(index.0.saturating_sub(self.tail.base.index.0) as usize);
    }

    /// Commits the next entry. Every member reaches the same verdict on it, so repeats, fenced
    /// writes and writes to deleted volumes are dropped here and the sequencer need check nothing.
    pub(crate) fn apply_next(&mut self) -> Option<Applied> {
        let (view, entry) = self.tail.entries.pop_front().expect("committed beyond the log");
        rewind(&mut self.tail.entries);
        if view.era != self.tail.base.view.era {
            self.fences.values_mut().for_each(Fences::note_new_era);
        }
        self.tail.base = Position { view, index: self.tail.base.index.next() };
        self.note_author(&entry);
        if self.tail.base.index.0.is_multiple_of(fence::LISTED_FOR) {
            self.fences.values_mut().for_each(|it| it.forget_old_writes(self.tail.base.index));
        }
        match entry {
            Entry::Write(write) if !matches!(write.token.authority, Authority::Format12(_)) => {
                let is_whole = write.place.is_none();
                let applied =
                    self.apply_write(view, write).unwrap_or_else(|it| Some(Applied::Refused(it)));
                let is_void = is_whole && !matches!(applied, Some(Applied::Write(..)));
                if is_void && !mutants::active(Mutant::IgnoreVoidCover) {
                    self.last_void = self.tail.base.index;
                }
                applied
            }
            entry => self.apply_rare(view, entry),
        }
    }

    #[inline(never)]
    fn apply_rare(&mut self, view: View, entry: Entry) -> Option<Applied> {
        if entry.changes_fences() {
            // No entry of release 0.3 can follow.
            self.reservations = Default::default();
            if !mutants::active(Mutant::LeaveOutAcrossTakeover) {
                self.last_void = self.tail.base.index;
            }
        }
        let refused = |failure| Some(Applied::Refused(failure));
        match entry {
            Entry::Write(write) => self.apply_write_of_format_12(view, write),
            Entry::Format12(volume, update) => {
                self.apply_update_of_format_12(view, volume, update);
                None
            }
            Entry::Change(update) => match self.apply_change(view, &update) {
                Err(failure @ Failure::Occupied(_)) => {
                    let calls = self.roll_call(update.volume, Called::Seat(update.change.seat()));
                    Some(Applied::RollCall(calls.collect(), Some(failure)))
                }
                Ok(None) if update.change.is_reservation() => {
                    let calls =
                        self.roll_call(update.volume, Called::Aborted(self.tail.base.index));
                    Some(match self.version() >= Version::FACTS {
                        true => Applied::Aborted(calls.collect()),
                        false => Applied::RollCall(calls.collect(), None),
                    })
                }
                verdict => verdict.map_or_else(refused, |it| it.map(Applied::Described)),
            },
            Entry::Sites(roll) if self.version() >= Version::FACTS => self.muster_for_sites(roll),
            Entry::Cut(site) if self.version() >= Version::FACTS => self.muster_for_cut(site),
            Entry::EndMuster(loss) => {
                self.end_muster(loss);
                None
            }
            Entry::Sites(roll) => {
                let is_lost = self.splits.follow(self.tail.base.index, roll);
                self.raise_fences();
                is_lost.then(|| self.general_roll_call(Called::Members))
            }
            Entry::Cut(site) => {
                self.splits.note_cut(self.tail.base.index, site);
                self.raise_fences();
                Some(self.general_roll_call(Called::Members))
            }
            Entry::Resize { volume, .. }
            | Entry::Clone { volume, .. }
            | Entry::Fence { volume, .. }
                if self.is_deleted(volume) =>
            {
                None
            }
            Entry::Fence { volume, policy } => {
                let (now, version) = (self.tail.base.index, self.version());
                self.fences_of(volume).follow(now, version, &policy);
                None
            }
            Entry::Clone { volume, origin, size } if !self.volumes.contains_key(&volume) => {
                self.apply_clone(volume, origin, size)
            }
            Entry::Resize { volume, size } | Entry::Clone { volume, size, .. } => {
                let before = self.volumes.get(&volume).copied();
                self.volumes.insert(volume, size.max(before.unwrap_or(0)));
                let Some(offset) = before else { return Some(Applied::Created(volume)) };
                let len = offset.next_multiple_of(BLOCK) - offset;
                let zeros = Piece { offset, content: Content::Zero(len) };
                (size > offset && len > 0).then_some(Applied::Grown(volume, zeros.into()))
            }
            Entry::Delete { volume } => {
                self.deleted.insert(volume);
                self.fences.remove(&volume);
                self.deleted_early.remove(&volume);
                let images = self.snapshots.delete_volume(self.tail.base.index, volume);
                self.volumes.remove(&volume).map(|_| Applied::Deleted(volume, images))
            }
            Entry::Snapshot(mark) => self.apply_snapshot(mark, Shards::new()),
            Entry::GroupSnapshot(mark, shards) => self.apply_snapshot(mark, shards),
            Entry::LockSnapshot(order, until) => {
                if self.snapshots.has(order) && self.locks.get(&order) < Some(&until) {
                    self.locks.insert(order, until);
                }
                None
            }
            Entry::Rollback(step) => self.apply_rollback(step),
            // The sequencer logs it again after the rollback.
            Entry::DeleteSnapshot(order) if self.rollbacks.need(order) => None,
            Entry::DeleteSnapshot(order) => {
                self.locks.remove(&order);
                Some(Applied::Moved(self.snapshots.delete(self.tail.base.index, order)))
            }
            Entry::Compare { .. } | Entry::CompareLayer { .. } => None,
            Entry::Rescrub(node) => {
                self.scrub.restart_after_damage();
                Some(Applied::Rescrub(node))
            }
            Entry::Quorum(quorum) => {
                self.quorum = quorum;
                None
            }
            Entry::Version(version) => {
                let gets_owners = self.version() < Version::TAGGED && version >= Version::TAGGED;
                self.raise_version(version);
                gets_owners.then(|| self.general_roll_call(Called::NamelessLocks))
            }
            Entry::Scrubbed(state) => {
                self.scrub = state;
                None
            }
        }
    }

    /// Applies the entry of `source` that follows our last. We must be a copy of it that has no tail.
    pub(crate) fn apply_from(&mut self, source: &Log) -> Option<Applied> {
        let offset = self.tail.last().0 - source.tail.base.index.0;
        self.tail.entries.push_back(source.tail.entries[offset as usize].clone());
        self.apply_next()
    }

    /// The token is checked before repeats are dropped, or the repeat of a refused write would be
    /// reported as a success. The seat, the stamp and the covers are checked afterwards, and a write that they refuse
    /// keeps its id free, so a write is applied once however often it is sent again.
    fn apply_write(&mut self, view: View, write: Arc<Write>) -> Result<Option<Applied>, Failure> {
        let Write { origin, volume, token, .. } = *write;
        let (now, extent) =
            (Now { era: view.era, index: self.tail.base.index }, write.piece.extent());
        let Some(size) = self.volumes.get(&volume) else { return Ok(None) };
        if self.rollbacks.closes_volumes() {
            return Err(Failure::Unavailable);
        }
        let (fits, version) = (extent.fits(*size), self.version());
        let fences = Fences::of(&mut self.fences, volume, (version, &self.splits));
        let is_seated = fences.check_writer(now, origin.gateway, token)?;
        let history = self.request_histories.of(origin);
        let new = match history.is_new(origin) {
            _ if mutants::active(Mutant::ApplyRetryTwice) => true,
            verdict => verdict?,
        };
        if new && !is_seated {
            return Err(Failure::NotSeated);
        }
        fences.check_muster()?;
        let (mut inquiries, mut may_cover) = (Vec::new(), true);
        if !new {
            history.verdict(origin).transpose()?;
        } else if let Err(failure) = fences
            .check_new_write(now.index, &write)
            .and_then(|()| fences.check_resend(now.index, version, &write, &mut inquiries))
            .map(|it| may_cover = it)
        {
            // The host's own retry will land, so the gateway's repeat must not pass for that. Nor may it
            // land once a reservation or an inquiry has ended.
            if let Failure::InDoubt | Failure::Unsettled(_) | Failure::Fenced(Fenced::Reserved) =
                failure
            {
                _ = history.once(origin, || Err(failure));
            }
            return if inquiries.is_empty() {
                Err(failure)
            } else {
                Ok(Some(Applied::Inquiry(inquiries, failure)))
            };
        }
        let parts = match write.place.as_deref().filter(|_| new) {
            None => None,
            Some(Place::Beneath { cover, kept }) if *cover > self.last_void => Some(kept.clone()),
            Some(_) => return Err(Failure::Uncovered),
        };
        history.note(origin);
        if !(new && fits) {
            return Ok(fits.then_some(Applied::Repeat(view, write)));
        }
        if !may_cover {
            self.last_void = now.index;
        }
        fences.note_write(now.index, &write);
        fences.note_member(version, &write);
        fences.note_for_resends(now.index, version, &write, parts.as_deref());
        Ok(Some(Applied::Write(view, write, parts)))
    }

    fn apply_change(&mut self, view: View, update: &FenceUpdate) -> Verdict {
        let FenceUpdate { origin, volume, ref change } = *update;
        let size = *self.volumes.get(&volume).ok_or(Failure::OutOfRange)?;
        let now = Now { era: view.era, index: self.tail.base.index };
        let version = self.version();
        let fences = Fences::of(&mut self.fences, volume, (version, &self.splits));
        let verdict = self.request_histories.of(origin).once(origin, || {
            fences.change_with_roll(now, version, origin.gateway, change)?;
            let described =
                Description { size, stamp: fences.stamp(), era: now.era, now: now.index };
            Ok(change.is_described().then_some(described))
        })?;
        // A forged change may have taken its id, and a gateway drops a node whose reply does not fit.
        if verdict.is_some() == change.is_described() {
            Ok(verdict)
        } else {
            Err(Failure::IdReused)
        }
    }
}

impl Validate for Log {
    fn validate(&self) -> Validity {
        let Log {
            view,
            tail,
            volumes,
            deleted,
            deleted_early,
            request_histories: _,
            scrub,
            fences,
            quorum: _,
            tail_limits,
            reservations,
            last_void: _,
            locks: _,
            snapshots,
            version,
            rollbacks,
            splits: _,
            musters: _,
        } = self;
        version.validate()?;
        snapshots.validate()?;
        rollbacks.prepared().map_or(Ok(()), Validate::validate)?;
        reservations.validate()?;
        validate::tail_limits(tail_limits)?;
        view.validate().and(tail.validate()).and(scrub.validate())?;
        at_most(volumes.len() + deleted.len().max(deleted_early.len()), VOLUMES_MAX)?;
        volumes.values().try_for_each(|size| validate::volume_size(*size))?;
        fences.values().try_for_each(Fences::validate)
    }
}
