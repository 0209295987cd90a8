//! The gateway, which takes a host's requests to a copy that can serve them.

use serde::{Deserialize, Serialize};

use crate::extent::{Extent, Piece, Run};
use crate::ids::{GatewayId, GroupId, ShardIndex, Site, VolumeId, newtype};
use crate::layout::Seat;
use crate::time::Instant;
use crate::{Effect, Event, Machine};

newtype! {
    /// The driver's name for a request, unique among those not yet answered.
    Tag(u64)
}

/// Where a volume lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeAddress {
    pub group: GroupId,
    pub shard: ShardIndex,
    pub volume: VolumeId,
}

/// A host's request, of any size. The gateway cuts it into parts.
#[derive(Clone, Debug)]
pub enum Command {
    Read(Extent),
    /// Data or zeros.
    Write(Piece),
    Map(Extent),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    /// Data and zeros that cover the extent, in order.
    Read(Vec<Piece>),
    /// The write is durable at every member.
    Written,
    /// Covers a prefix of the extent.
    Map(Vec<Run>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    #[error("no current copy serves this site")]
    Unavailable,
    #[error("the data failed its checksum and no other copy has it")]
    Lost,
    #[error("the volume has been deleted, or the request lies outside it")]
    OutOfRange,
}

#[derive(Debug)]
pub enum GatewayInput {
    /// Where a group's copies are. It comes before the group's first request.
    Seats(GroupId, Vec<Seat>),
    /// Answered by one [`GatewayOutput::Done`] within 10 seconds. The driver bounds how many are
    /// outstanding.
    Request(Tag, VolumeAddress, Command),
    /// The host has gone, so the request is not sent again. It is still answered, once it can no
    /// longer land on top of a later write.
    Abandon(Tag),
}

#[derive(Debug)]
pub enum GatewayOutput {
    Done(Tag, Result<Outcome, Failure>),
}

pub struct Gateway {}

impl Gateway {
    /// `seed` is fresh at every start. A gateway keeps nothing on disk, so it sends no write
    /// until those of its last run have expired: see [`Gateway::ready_at`].
    pub fn new(_id: GatewayId, _site: Site, _seed: u64, _now: Instant) -> Gateway {
        Gateway {}
    }

    /// When it starts to send writes.
    pub fn ready_at(&self) -> Instant {
        Instant(0)
    }
}

impl Machine for Gateway {
    type Input = GatewayInput;
    type Output = GatewayOutput;

    fn handle(&mut self, _now: Instant, _event: Event<GatewayInput>) {}

    fn poll(&mut self, _now: Instant, _effects: &mut Vec<Effect<GatewayOutput>>) {}
}
