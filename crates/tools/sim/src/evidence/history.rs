//! Every request that a client made, and what came of it.

use std::collections::BTreeSet;
use std::fmt;

use twinsite_protocol::gateway::{ConnectionId, Tag, VolumeAddress};
use twinsite_protocol::types::extent::{BLOCK, Extent};
use twinsite_protocol::types::ids::{GatewayId, GroupId, NodeId, Peer, ShardIndex, Site, VolumeId};
use twinsite_protocol::types::outcome::Failure;

use super::register::Register;
use super::sector::{Value, sectors};
use crate::agenda::Time;
use crate::topology::{Name, site_of_gateway};

#[derive(Clone, Default)]
pub(crate) struct History {
    /// Indexed by tag.
    pub(crate) requests: Vec<Request>,
    /// Indexed by id.
    pub(crate) volumes: Vec<Volume>,
    /// The requests that a living gateway has yet to answer, oldest first.
    pub(crate) open: Vec<Tag>,
    /// The nodes whose clocks have stood still.
    stopped_clocks: BTreeSet<NodeId>,
    restores: Vec<Restore>,
}

/// A rollback or a clone that is not known to have taken effect. It counts as a write of every sector.
#[derive(Clone)]
struct Restore {
    volume: VolumeId,
    tag: Tag,
    ordered: Time,
    values: Vec<Value>,
}

impl Restore {
    fn issue(&self, registers: &mut [Register], first: usize) {
        for (sector, register) in registers.iter_mut().enumerate().skip(first) {
            let value = self.values.get(sector).copied().unwrap_or(Value::Zero);
            register.issue(self.tag, value, GatewayId(u64::MAX), self.ordered);
        }
    }
}

#[derive(Clone)]
pub(crate) struct Volume {
    pub(crate) address: VolumeAddress,
    /// The size that some copy has reported. Clients keep within it.
    pub(crate) size: u64,
    pub(crate) deleted: bool,
    pub(crate) registers: Vec<Register>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verb {
    Read,
    Write,
    Zero,
    Map,
}

#[derive(Clone, Copy)]
pub(crate) struct Request {
    pub(crate) tag: Tag,
    pub(crate) gateway: GatewayId,
    pub(crate) connection: ConnectionId,
    pub(crate) address: VolumeAddress,
    pub(crate) verb: Verb,
    /// Whether it sends data. Zeros may be sent as data or as a trim.
    pub(crate) has_payload: bool,
    pub(crate) extent: Extent,
    pub(crate) issued: Time,
    pub(crate) answer: Option<(Time, Result<(), Failure>)>,
}

impl Volume {
    pub(crate) fn whole(&self) -> Extent {
        Extent { offset: 0, len: self.size }
    }
}

impl Request {
    pub(crate) fn site(&self) -> Site {
        site_of_gateway(self.gateway)
    }

    pub(crate) fn is_write(&self) -> bool {
        matches!(self.verb, Verb::Write | Verb::Zero)
    }

    /// Whether it is a write that was acknowledged before `time`.
    pub(crate) fn acknowledged_before(&self, time: Time) -> bool {
        self.is_write() && matches!(self.answer, Some((at, Ok(()))) if at < time)
    }

    /// The size of the blocks that it touches.
    pub(crate) fn footprint(&self) -> u64 {
        self.extent.blocks().count() as u64 * BLOCK
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Request { tag, gateway, connection, address, verb, extent, .. } = *self;
        let (gateway, group, volume) =
            (Name(Peer::Gateway(gateway)), address.group, address.volume);
        write!(f, "{tag:?} {gateway} {connection:?} {verb:?} G{} V{} ", group.0, volume.0)?;
        write!(f, "sectors {:?}", sectors(extent))
    }
}

impl History {
    pub(crate) fn request(&self, tag: Tag) -> &Request {
        &self.requests[tag.0 as usize]
    }

    pub(crate) fn volume(&self, id: VolumeId) -> &Volume {
        &self.volumes[id.0 as usize]
    }

    pub(crate) fn volume_mut(&mut self, id: VolumeId) -> &mut Volume {
        &mut self.volumes[id.0 as usize]
    }

    /// The volumes that clients can use.
    pub(crate) fn live_volumes(&self) -> impl Iterator<Item = &Volume> {
        self.volumes.iter().filter(|volume| volume.size > 0 && !volume.deleted)
    }

    pub(crate) fn writes(&self, group: GroupId) -> impl DoubleEndedIterator<Item = &Request> {
        self.requests.iter().filter(move |write| write.is_write() && write.address.group == group)
    }

    pub(crate) fn grow(&mut self, id: VolumeId, size: u64) {
        let volume = &mut self.volumes[id.0 as usize];
        if size > volume.size {
            volume.size = size;
            let count = sectors(Extent { offset: 0, len: size }).len();
            let known = volume.registers.len();
            volume.registers.resize_with(count, Register::new);
            for restore in self.restores.iter().filter(|it| it.volume == id) {
                restore.issue(&mut volume.registers, known);
            }
        }
    }

    pub(crate) fn order_restore(
        &mut self,
        volume: VolumeId,
        tag: Tag,
        values: Vec<Value>,
        now: Time,
    ) {
        let restore = Restore { volume, tag, ordered: now, values };
        restore.issue(&mut self.volume_mut(volume).registers, 0);
        self.restores.push(restore);
    }

    /// The restore had taken effect `by` then.
    pub(crate) fn confirm_restore(&mut self, volume: VolumeId, tag: Tag, by: Time) {
        if self.restores.extract_if(.., |it| (it.volume, it.tag) == (volume, tag)).count() > 0 {
            self.volume_mut(volume).registers.iter_mut().for_each(|it| it.acknowledge(tag, by));
        }
    }

    pub(crate) fn issue(&mut self, request: Request) {
        self.requests.push(request);
        self.open.push(request.tag);
        let zeros = request.verb == Verb::Zero;
        let value = if zeros { Value::Zero } else { Value::Written(request.tag) };
        for register in self.written_by(request) {
            register.issue(request.tag, value, request.gateway, request.issued);
        }
    }

    pub(crate) fn on_clock_stop(&mut self, node: NodeId) {
        self.stopped_clocks.insert(node);
    }

    pub(crate) fn has_stopped_clock(&self, node: NodeId) -> bool {
        self.stopped_clocks.contains(&node)
    }

    /// Notes an answer. The acknowledgement of a write that spans a promotion proves nothing.
    pub(crate) fn answer(
        &mut self,
        tag: Tag,
        result: Result<(), Failure>,
        now: Time,
        spans_promotion: bool,
    ) {
        self.open.retain(|open| *open != tag);
        self.requests[tag.0 as usize].answer = Some((now, result));
        let request = *self.request(tag);
        for register in self.written_by(request) {
            if result.is_ok() && !spans_promotion {
                register.acknowledge(tag, now);
            } else {
                register.fence(tag, now);
            }
        }
    }

    /// A gateway has seen a host close, so its open writes may land on no later one.
    pub(crate) fn abandon(&mut self, connection: ConnectionId, now: Time) {
        for tag in self.open.clone() {
            let request = *self.request(tag);
            if request.connection == connection {
                self.written_by(request).iter_mut().for_each(|register| register.fence(tag, now));
            }
        }
    }

    /// The write's connection has been fenced since this time, or if it is `NEVER` is no longer.
    pub(crate) fn revoke(&mut self, tag: Tag, since: Time) {
        let request = *self.request(tag);
        self.written_by(request).iter_mut().for_each(|register| register.revoke(tag, since));
    }

    /// The write's host has left it, and has made `next` on a new connection.
    pub(crate) fn follow(&mut self, tag: Tag, next: Tag) {
        let request = *self.request(tag);
        self.written_by(request).iter_mut().for_each(|register| register.follow(tag, next));
    }

    /// A gateway died, so its open requests will never be answered.
    pub(crate) fn orphan(&mut self, gateway: GatewayId, now: Time) {
        for tag in std::mem::take(&mut self.open) {
            let request = *self.request(tag);
            if request.gateway == gateway {
                self.written_by(request).iter_mut().for_each(|register| register.orphan(tag, now));
            } else {
                self.open.push(tag);
            }
        }
    }

    pub(crate) fn forfeit(&mut self, group: GroupId, shard: ShardIndex, split: Time, now: Time) {
        let is_in_shard = |it: &&mut Volume| (it.address.group, it.address.shard) == (group, shard);
        for volume in self.volumes.iter_mut().filter(is_in_shard) {
            volume.registers.iter_mut().for_each(|register| register.forfeit(split, now));
        }
    }

    fn written_by(&mut self, request: Request) -> &mut [Register] {
        let range = if request.is_write() { sectors(request.extent) } else { 0..0 };
        &mut self.volume_mut(request.address.volume).registers[range]
    }
}
