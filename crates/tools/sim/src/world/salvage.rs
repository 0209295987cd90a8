//! Reading a copy of a node's disk, with no node running on it.

use twinsite_protocol::log::snapshots::Snapshots;
use twinsite_protocol::membership::AcceptorStep;
use twinsite_protocol::node::{Node, NodeOptions, Record, Step};
use twinsite_protocol::types::config::{Config, TailLimit};
use twinsite_protocol::types::extent::{Extent, Piece, Run, VOLUME_SIZE_MAX};
use twinsite_protocol::types::fence::FencePolicy;
use twinsite_protocol::types::ids::{GroupId, NodeId, VolumeId};
use twinsite_protocol::types::position::Index;
use twinsite_protocol::types::snapshot::{Bitmaps, SnapshotOrder};
use twinsite_protocol::types::store::{Answer, Change, ImageId, Query};
use twinsite_protocol::types::time::Instant;
use twinsite_storage::{DiskError, Recovered, SimDisk, Store};

use super::drive::{Setup, recover_or_format};

pub(crate) struct Salvage {
    node: NodeId,
    disk: SimDisk,
    recovered: Recovered,
}

impl Salvage {
    pub(super) fn new(mut disk: SimDisk, setup: Setup, node: NodeId) -> Salvage {
        let recovered = recover_or_format(&mut disk, setup, node, 0);
        Salvage { node, disk, recovered }
    }

    pub(crate) fn is_damaged(&self) -> bool {
        self.recovered.damaged
    }

    pub(super) fn log_end(&self, group: GroupId) -> Option<Index> {
        self.recovered.durable_state.log_end(group)
    }

    pub(crate) fn may_be_omitted(&self, group: GroupId) -> bool {
        self.recovered.durable_state.may_be_omitted(group)
    }

    /// The fences that a copy would put into its log.
    pub(crate) fn wanted_fences(&self, group: GroupId, volume: VolumeId) -> FencePolicy {
        self.recovered.durable_state.wanted_fences(group, volume).cloned().unwrap_or_default()
    }

    /// The groups of which a node would find volumes on the disk.
    pub(crate) fn into_groups(self) -> Vec<GroupId> {
        let Recovered { durable_state, last, .. } = self.recovered;
        let (id, now) = (self.node, Instant(0));
        let options = NodeOptions { id, witnesses: Vec::new(), seed: 0 };
        let copies = Node::new(options, durable_state, last, now).status(now);
        copies.iter().filter(|copy| !copy.volumes.is_empty()).map(|copy| copy.group).collect()
    }

    pub(crate) fn volumes(&self, group: GroupId) -> Vec<VolumeId> {
        self.recovered.durable_state.volumes(group)
    }

    pub(crate) fn snapshots(&self, group: GroupId) -> Snapshots {
        self.recovered.durable_state.snapshots(group)
    }

    pub(crate) fn prepared_rollback(&self, group: GroupId) -> Option<SnapshotOrder> {
        self.recovered.durable_state.prepared_rollback(group)
    }

    /// The blocks that an image does not share with an older one.
    pub(crate) fn written(&mut self, volume: ImageId, since: VolumeId) -> Vec<u64> {
        let (extent, bitmaps) = (Extent { offset: 0, len: VOLUME_SIZE_MAX }, Bitmaps::since(since));
        let query = self.recovered.store.read(Query::Written { volume, extent, bitmaps });
        let Ok(Answer::Map(runs)) = query.answer(&mut self.disk) else {
            panic!("the disk is sound")
        };
        let (mut blocks, mut offset) = (Vec::new(), 0);
        for Run { len, written, .. } in runs {
            if written != 0 {
                blocks.extend(Extent { offset, len }.blocks());
            }
            offset += len;
        }
        blocks
    }

    pub(super) fn limit_tail(&mut self, group: GroupId, limit: TailLimit) {
        let record = Record::Step(group, Step::Truncate(limit));
        self.recovered.durable_state.apply(&record, &mut Vec::new());
    }

    /// Makes the store hold a copy's whole image, by applying its unsettled log.
    pub(crate) fn settle(&mut self, group: GroupId) {
        for change in self.recovered.durable_state.unapplied(group) {
            self.recovered.store.apply(change);
        }
    }

    /// What the entries that came with a copy's seal write, if `config` admits that seal and the copy has yet
    /// to hear so.
    pub(crate) fn sealed_writes(
        self,
        group: GroupId,
        config: &Config,
    ) -> Option<Vec<(VolumeId, Piece)>> {
        let (mut state, mut changes) = (self.recovered.durable_state, Vec::new());
        let step = Step::Acceptor(AcceptorStep::Active(config.clone()).into());
        state.apply(&Record::Step(group, step), &mut changes);
        let is_admitted = changes.iter().any(|it| matches!(it, Change::AdmitStaged { .. }));
        let writes = state.unapplied(group).into_iter().filter_map(|change| match change {
            Change::Write { volume, piece } => Some((volume.volume, Piece::clone(&piece))),
            _ => None,
        });
        is_admitted.then(|| writes.collect())
    }

    pub(crate) fn read(&mut self, volume: ImageId, extent: Extent) -> Vec<Piece> {
        read(&self.recovered.store, &mut self.disk, volume, extent).expect("the disk is sound")
    }

    /// What has not been staged reads as zeros.
    pub(crate) fn read_staged(&mut self, volume: ImageId, extent: Extent) -> Vec<Piece> {
        let query = Query::ReadStaged { volume, extents: vec![extent], budget: u64::MAX };
        match self.recovered.store.read(query).answer(&mut self.disk) {
            Ok(Answer::Read(pieces)) => pieces,
            other => panic!("a read of a sound disk was answered with {other:?}"),
        }
    }

    pub(crate) fn has_lost_staged(&mut self, volume: ImageId, extent: Extent) -> bool {
        has_lost_staged(&self.recovered.store, &mut self.disk, volume, extent)
    }
}

/// Whether the staged layer has some of `extent`, and cannot read it.
pub(super) fn has_lost_staged(
    store: &Store,
    disk: &mut SimDisk,
    volume: ImageId,
    extent: Extent,
) -> bool {
    let query = Query::ReadStaged { volume, extents: vec![extent], budget: u64::MAX };
    let answer = store.read(query).answer(disk);
    matches!(answer, Ok(Answer::Read(pieces)) if pieces.iter().any(Piece::is_lost))
}

pub(super) fn read(
    store: &Store,
    disk: &mut SimDisk,
    volume: ImageId,
    extent: Extent,
) -> Result<Vec<Piece>, DiskError> {
    match store
        .read(Query::Read { volume, extents: vec![extent], budget: u64::MAX })
        .answer(disk)?
    {
        Answer::Read(pieces) => Ok(pieces),
        other => panic!("a read was answered with {other:?}"),
    }
}
