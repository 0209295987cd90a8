//! Writes saved sectors back where every member has lost its own.
//!
//! It is a [repair](super::repair) whose last source is the operator, and no entry of the log. So it
//! fences nobody, and a write that races with it wins: one that is applied first takes its sectors out
//! of the repair, and one that is applied later lands on top.
//!
//! The extents are read in order. Sectors that turn out to be lost are asked of the other members, and
//! only those that stay lost and unwritten throughout get saved data. Then they are read again.

use serde::{Deserialize, Serialize};

use super::{OpenView, ViewQuery};
use crate::node::NodeOutput;
use crate::node::replica::Purpose;
use crate::node::shared::{Cx, Written};
use crate::types::extent::{Extent, Piece};
use crate::types::extent_set::ExtentSet;
use crate::types::ids::VolumeId;
use crate::types::store::Query;
use crate::types::validate::{self, PART_MAX};

/// The most runs in one read of the store. Each read that finds lost sectors costs a round trip.
const RUNS_AT_ONCE: usize = 64;

/// An order to make `extents` readable at one member. With nothing `saved`, it only repairs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteBack {
    /// Matches the order with its answer.
    pub id: u64,
    /// A volume, or a snapshot's image of one.
    pub volume: VolumeId,
    pub extents: Vec<Extent>,
    pub saved: Vec<Piece>,
}

/// Why a [`WriteBack`] did not reach the end of its extents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteBackRefused {
    #[error("the order is malformed")]
    Malformed,
    #[error("its copy is not in service, or the members have changed")]
    NoView,
    #[error("a copy is away, and may have the lost sectors")]
    CopyAway,
    #[error("another write-back of this shard is under way")]
    Busy,
    #[error("the volume has been deleted")]
    NoVolume,
}

/// The order under way. It always has one query or one repair pending.
pub(super) struct WritingBack {
    id: u64,
    volume: VolumeId,
    /// The sectors that have yet to be settled.
    unread: ExtentSet,
    /// Each is used at most once, so that a disk which loses it again cannot keep the order going.
    saved: Vec<Piece>,
    lost: ExtentSet,
}

impl OpenView {
    pub(in crate::node) fn write_back(&mut self, cx: &mut Cx, order: WriteBack) {
        let WriteBack { id, volume, extents, saved } = order;
        let all = extents.iter().copied().chain(saved.iter().map(Piece::extent));
        let refusal = match &self.writing_back {
            Some(under_way) if under_way.id == id => return,
            Some(_) => WriteBackRefused::Busy,
            None if !self.established => WriteBackRefused::NoView,
            None if validate::in_range(all).is_err() || saved.iter().any(Piece::is_lost) => {
                WriteBackRefused::Malformed
            }
            None => {
                let (mut unread, lost) = (ExtentSet::default(), ExtentSet::default());
                let size = cx.durable.log.describe(volume).map_or(0, |it| it.size);
                for extent in extents.into_iter().filter(|it| it.offset < size) {
                    unread.insert(
                        volume,
                        Extent { len: extent.len.min(size - extent.offset), ..extent },
                    );
                }
                self.writing_back = Some(Box::new(WritingBack { id, volume, unread, saved, lost }));
                return self.read_for_write_back(cx);
            }
        };
        cx.shared.outputs.push(NodeOutput::WrittenBack(id, Err(refusal)));
    }

    fn read_for_write_back(&mut self, cx: &mut Cx) {
        let Some(order) = &self.writing_back else { return };
        let volume = order.volume;
        let extents = Vec::from_iter(order.unread.iter().take(RUNS_AT_ONCE).map(|(_, run)| run));
        match self.check_write_back(cx, volume) {
            Ok(()) if !extents.is_empty() => {
                let query = Query::Read { volume, extents, budget: PART_MAX };
                cx.query(query, Purpose::View(self.id, ViewQuery::WriteBack));
            }
            verdict => self.end_write_back(cx, verdict),
        }
    }

    fn check_write_back(&self, cx: &Cx, volume: VolumeId) -> Result<(), WriteBackRefused> {
        let mut copies = cx.durable.layout.placements_in(cx.durable.placement.shard);
        if !copies.all(|it| it.node == cx.shared.id || self.others.contains(&it.node)) {
            Err(WriteBackRefused::CopyAway)
        } else if !cx.durable.log.has_image(volume) || cx.durable.log.is_deleting(volume) {
            Err(WriteBackRefused::NoVolume)
        } else {
            Ok(())
        }
    }

    pub(super) fn end_write_back(&mut self, cx: &mut Cx, verdict: Result<(), WriteBackRefused>) {
        if let Some(order) = self.writing_back.take() {
            let lost = verdict.map(|()| order.lost.iter().map(|(_, run)| run).collect());
            cx.shared.outputs.push(NodeOutput::WrittenBack(order.id, lost));
        }
    }

    /// Takes the store's answer, and has its first lost sectors repaired.
    pub(super) fn handle_write_back_read(
        &mut self,
        cx: &mut Cx,
        pieces: &[Piece],
        written: &Written,
    ) {
        let Some(order) = &mut self.writing_back else { return };
        let volume = order.volume;
        let (lost, readable): (Vec<_>, Vec<_>) = pieces.iter().partition(|it| it.is_lost());
        readable.iter().for_each(|it| order.unread.remove(volume, it.extent()));
        let mut room = PART_MAX;
        let lost = lost.iter().flat_map(|it| written.sectors.gaps(volume, it.extent()));
        let lost = Vec::from_iter(lost.map_while(|run| {
            let len = run.len.min(room);
            room -= len;
            (len > 0).then_some(Extent { len, ..run })
        }));
        match written.is_complete && !lost.is_empty() {
            true => self.repair_for_write_back(cx, (volume, lost)),
            false => self.read_for_write_back(cx),
        }
    }

    /// No other member has the `lost` sectors. Returns whether that is final for them all.
    pub(super) fn finish_write_back_repair(
        &mut self,
        cx: &mut Cx,
        lost: &[Extent],
        has_changed: bool,
    ) -> bool {
        let Some(volume) = self.writing_back.as_ref().map(|it| it.volume) else { return true };
        let may_write = !has_changed && self.check_write_back(cx, volume).is_ok();
        let order = self.writing_back.as_mut().expect("it has just been seen");
        let mut pieces = Vec::new();
        if may_write {
            // Saved pieces may overlap, and then the first counts.
            let mut taken = ExtentSet::default();
            for piece in
                lost.iter().flat_map(|it| order.saved.iter().filter_map(|saved| saved.clip(*it)))
            {
                pieces.extend(
                    taken.gaps(volume, piece.extent()).into_iter().filter_map(|it| piece.clip(it)),
                );
                taken.insert(volume, piece.extent());
            }
            pieces.sort_by_key(|it| it.offset);
            let unused = |saved: &Piece| {
                Vec::from_iter(
                    taken.gaps(volume, saved.extent()).into_iter().filter_map(|it| saved.clip(it)),
                )
            };
            order.saved = order.saved.iter().flat_map(unused).collect();
            for extent in lost.iter().flat_map(|it| taken.gaps(volume, *it)) {
                order.unread.remove(volume, extent);
                order.lost.insert(volume, extent);
            }
        }
        let is_final = pieces.is_empty();
        self.record_repair(cx, volume, pieces);
        self.read_for_write_back(cx);
        is_final
    }
}
