//! Checks the order in which the model's writes take effect against what their hosts have seen.
//!
//! Every commit could be read at once, so the log fixes the order. A write that leaves a sector out
//! counts as made just before the one that the sector then holds.

use super::Op;
use crate::log::Write;
use crate::types::extent::{Extent, SECTOR};
use crate::types::ids::GatewayId;

pub(super) const SECTORS: usize = 3;

pub(super) const ON_A_LATER: &str = "a write has landed on one that was issued after it had ended";
pub(super) const BENEATH_AN_EARLIER: &str =
    "a write has given way to one that had ended, or could be read, before it was issued";
pub(super) const BENEATH_THE_FENCED: &str = "a holder's write has given way to a former holder's";

/// Times count the writes that have been issued.
#[derive(Clone, Copy, Default)]
struct Life {
    ended: Option<Op>,
    /// When its host left it, unknown to its gateway. It may then still land on a later write, but only by
    /// being logged after it.
    left: Option<Op>,
    applied: Option<Op>,
    gateway: GatewayId,
}

#[derive(Clone, Copy, Default)]
struct Sector {
    holds: Op,
    /// Of all that have taken effect here, the write that was issued last.
    newest: Op,
}

pub(super) struct Judge {
    is_exclusive: bool,
    /// The first stands for the zeros of a new volume.
    writes: Vec<Life>,
    sectors: [Sector; SECTORS],
    pub(super) left_out: u64,
    pub(super) violation: Option<&'static str>,
}

impl Judge {
    pub(super) fn new(is_exclusive: bool) -> Judge {
        let zeros = Life { ended: Some(0), applied: Some(0), ..Life::default() };
        let (sectors, left_out, violation) = Default::default();
        Judge { is_exclusive, writes: vec![zeros], sectors, left_out, violation }
    }

    fn now(&self) -> Op {
        self.writes.len() as Op - 1
    }

    pub(super) fn require(&mut self, holds: bool, violation: &'static str) {
        self.violation = self.violation.or((!holds).then_some(violation));
    }

    pub(super) fn issue(&mut self) -> Op {
        self.writes.push(Life::default());
        self.now()
    }

    pub(super) fn end(&mut self, op: Op) {
        self.writes[op as usize].ended = Some(self.now());
    }

    pub(super) fn leave(&mut self, op: Op) {
        let now = self.now();
        self.writes[op as usize].left.get_or_insert(now);
    }

    /// What a check of its host finds.
    pub(super) fn is_awaited(&self, op: Op) -> bool {
        self.writes[op as usize].left.is_none()
    }

    pub(super) fn acknowledge(&mut self, op: Op) {
        self.require(
            self.writes[op as usize].applied.is_some(),
            "an acknowledged write is missing",
        );
        self.end(op);
    }

    pub(super) fn apply(&mut self, write: &Write, kept: Option<&[Extent]>) {
        let (op, gateway, extent) = (write.origin.id.0, write.origin.gateway, write.piece.extent());
        let life = self.writes[op as usize];
        self.require(life.applied.is_none(), "a write is applied twice");
        self.writes[op as usize] = Life { applied: Some(self.now()), gateway, ..life };
        for at in (extent.offset / SECTOR..extent.end() / SECTOR).map(|it| it as usize) {
            let Sector { holds, newest } = self.sectors[at];
            let sector = Extent { offset: at as u64 * SECTOR, len: SECTOR };
            let is_written = kept.is_none_or(|all| all.iter().any(|it| it.overlaps(sector)));
            if is_written {
                self.require(life.ended.is_none_or(|it| it >= newest), ON_A_LATER);
            } else {
                let Life { ended, left, applied, gateway: other } = self.writes[holds as usize];
                self.require(
                    ended.into_iter().chain(left).chain(applied).all(|it| it >= op),
                    BENEATH_AN_EARLIER,
                );
                self.require(!self.is_exclusive || other == gateway, BENEATH_THE_FENCED);
                self.left_out += 1;
            }
            let holds = if is_written { op } else { holds };
            self.sectors[at] = Sector { holds, newest: newest.max(op) };
        }
    }
}
