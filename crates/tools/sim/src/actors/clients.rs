//! The hosts at both sites. They are mostly idle, and busy whenever something is going on.

use twinsite_protocol::gateway::{ConnectionId, HostRequest, Tag};
use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece, SECTOR};
use twinsite_protocol::types::ids::{GatewayId, Peer, VolumeId};

use super::{Failovers, sockets};
use crate::agenda::{Agenda, Time, ms, us};
use crate::evidence::{Evidence, Guest, Request, Verb, sector};
use crate::rng::Rng;
use crate::scenario::Load;
use crate::trace::trace;
use crate::world::{Input, World};

/// By then the gateways of a quiet start have begun to send writes.
const OPENING_TIME: Time = ms(2000);

const OPEN_REQUESTS_MAX: usize = 64;

/// Writes at least this long are meant to be split by the gateway.
const LARGE: u64 = 272 << 10;

/// Only zeros are ever longer.
const DATA_MAX: u64 = 2 << 20;

pub(crate) struct Clients {
    agenda: Agenda<Urge>,
    closing_time: Time,
    large_writes_left: u32,
    pub(crate) failovers: Failovers,
}

enum Urge {
    /// The background load, which comes round again.
    Idle,
    Anything,
    /// A request aimed at the same sectors as an earlier one.
    Revisit(Tag, Verb),
    /// One of a volley, for the hot sectors of a volume.
    Contend(VolumeId),
    Abandon(Tag),
    FailOver(Tag),
}

impl Clients {
    pub(crate) fn new(closing_time: Time, load: Load) -> Clients {
        let mut agenda = Agenda::default();
        agenda.add(OPENING_TIME, Urge::Idle);
        let large_writes_left = if load == Load::Bulk { 24 } else { 4 };
        Clients { agenda, closing_time, large_writes_left, failovers: Failovers::default() }
    }

    pub(crate) fn next_at(&self) -> Time {
        self.agenda.next_at()
    }

    /// The hosts go back to work from `now` until `closing_time`.
    pub(crate) fn reopen(&mut self, now: Time, closing_time: Time) {
        (self.agenda, self.closing_time) = (Agenda::default(), closing_time);
        self.agenda.add(now, Urge::Idle);
    }

    pub(crate) fn step(&mut self, world: &mut World, evidence: &mut Evidence) {
        let urge = self.agenda.pop().filter(|_| world.now < self.closing_time);
        match urge {
            Some(Urge::Idle) => {
                let longest = if evidence.scenario.is_stormy() { ms(600) } else { ms(200) };
                self.agenda.add(world.now + world.rng.within(ms(10)..=longest), Urge::Idle);
                self.improvise(world, evidence);
            }
            Some(Urge::Anything) => self.improvise(world, evidence),
            Some(Urge::Revisit(tag, verb)) => {
                let Request { address, extent, .. } = *evidence.history.request(tag);
                let extent = Extent { len: extent.len.min(2 * BLOCK), ..extent };
                self.issue_anywhere(world, evidence, address.volume, verb, extent);
            }
            Some(Urge::Contend(volume)) => {
                let verb = if world.rng.chance(0.75) { Verb::Write } else { Verb::Read };
                let extent = draw_hot_extent(&mut world.rng);
                if evidence
                    .history
                    .live_volumes()
                    .any(|it| it.address.volume == volume && extent.fits(it.size))
                {
                    self.issue_anywhere(world, evidence, volume, verb, extent);
                }
            }
            Some(Urge::Abandon(tag)) if evidence.history.open.contains(&tag) => {
                trace!(world, "request", "{tag:?} is abandoned");
                sockets::close(world, evidence, evidence.history.request(tag).connection);
            }
            Some(Urge::FailOver(tag)) if evidence.history.open.contains(&tag) => {
                self.failovers.begin(world, evidence, tag)
            }
            Some(Urge::Abandon(_) | Urge::FailOver(_)) | None => {}
        }
    }

    /// A few requests close together, beginning at `start`.
    pub(crate) fn burst(&mut self, rng: &mut Rng, start: Time) {
        if start >= OPENING_TIME {
            let length = rng.spread(ms(2)..=ms(150));
            for _ in 0..rng.within(1..=7) {
                self.agenda.add(start + rng.within(ms(0)..=length), Urge::Anything);
            }
        }
    }

    /// Follows an answer with the request that is likeliest to show it up.
    pub(crate) fn react(&mut self, world: &mut World, request: &Request, succeeded: bool) {
        let urge = match (request.is_write(), succeeded, world.rng.within(0..=9)) {
            (true, true, 0..3) | (false, true, 0) => Urge::Revisit(request.tag, Verb::Read),
            (true, true, 3) | (true, false, 0..5) => Urge::Revisit(request.tag, Verb::Write),
            (true, true, 4..6) => Urge::Anything,
            _ => return,
        };
        self.agenda.add(world.now + world.rng.spread(us(1)..=ms(2)), urge);
    }

    pub(crate) fn rewrite(&mut self, now: Time, write: Tag) {
        self.agenda.add(now + us(1), Urge::Revisit(write, Verb::Write));
    }

    fn improvise(&mut self, world: &mut World, evidence: &mut Evidence) {
        let rng = &mut world.rng;
        let Some(volume) = rng.pick(evidence.history.live_volumes()) else { return };
        if evidence.scenario.hot_blocks && rng.chance(0.15) {
            let length = rng.spread(us(500)..=ms(20));
            for _ in 0..rng.within(4..=24) {
                let at = world.now + rng.within(ms(0)..=length);
                self.agenda.add(at, Urge::Contend(volume.address.volume));
            }
        }
        let verb = match rng.within(0..=99) {
            0..58 => Verb::Write,
            58..63 => Verb::Zero,
            63..98 => Verb::Read,
            _ => Verb::Map,
        };
        // Bulk is saved for when it makes work for a resync.
        let missed = !evidence.membership(volume.address.group).newest().absent.is_empty();
        let share = if missed && evidence.scenario.load == Load::Bulk { 0.8 } else { 0.1 };
        let large = volume.size > LARGE && self.large_writes_left > 0 && rng.chance(share);
        self.large_writes_left -= u32::from(large && verb == Verb::Write);
        let longest = if verb == Verb::Zero { volume.size } else { volume.size.min(DATA_MAX) };
        let extent = draw_extent(rng, volume.size, large.then_some(longest));
        self.issue_anywhere(world, evidence, volume.address.volume, verb, extent);
    }

    fn issue_anywhere(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        volume: VolumeId,
        verb: Verb,
        extent: Extent,
    ) {
        let gateway = GatewayId(world.rng.within(0..=world.topology.gateways - 1).into());
        if world.is_up(Peer::Gateway(gateway)) && evidence.history.open.len() < OPEN_REQUESTS_MAX {
            let verb = evidence.connections.permitted(volume, verb);
            let connection = sockets::ordinary(world, evidence, (gateway, volume));
            let tag = Clients::issue(world, evidence, connection, verb, extent);
            if evidence.scenario.is_stormy() && world.rng.chance(0.03) {
                let patience = world.rng.spread(us(100)..=ms(2000));
                self.agenda.add(world.now + patience, Urge::Abandon(tag));
            }
            if evidence.scenario.hot_blocks
                && evidence.scenario.is_stormy()
                && world.rng.chance(0.1)
            {
                self.agenda.add(world.now + world.rng.spread(us(10)..=ms(2)), Urge::Abandon(tag));
            }
            if evidence.scenario.failovers && verb == Verb::Write && world.rng.chance(0.3) {
                let patience = world.rng.spread(us(100)..=ms(1000));
                self.agenda.add(world.now + patience, Urge::FailOver(tag));
            }
        }
    }

    pub(crate) fn issue(
        world: &mut World,
        evidence: &mut Evidence,
        connection: ConnectionId,
        verb: Verb,
        extent: Extent,
    ) -> Tag {
        let tag = Tag(evidence.history.requests.len() as u64);
        let Guest { gateway, volume, .. } = *evidence.connections.guest(connection);
        let address = evidence.history.volume(volume).address;
        let zeros = Piece { offset: extent.offset, content: Content::Zero(extent.len) };
        let pattern = evidence.scenario.pattern;
        let pattern = pattern.unwrap_or_else(|| world.rng.one_of(&sector::Pattern::ALL));
        let command = match verb {
            Verb::Read => HostRequest::Read(extent),
            Verb::Write => HostRequest::Write(sector::fill(tag, extent, pattern)),
            // A host may also write zeros as ordinary data.
            Verb::Zero if extent.len < LARGE && world.rng.chance(0.3) => {
                let content = Content::Data(vec![0; extent.len as usize].into());
                HostRequest::Write(Piece { content, ..zeros })
            }
            Verb::Zero => HostRequest::Write(zeros),
            Verb::Map => HostRequest::Map(extent),
        };
        let has_payload =
            matches!(command, HostRequest::Write(Piece { content: Content::Data(_), .. }));
        let issued = world.now;
        let request = Request {
            tag,
            gateway,
            connection,
            address,
            verb,
            has_payload,
            extent,
            issued,
            answer: None,
        };
        trace!(world, "request", "{request}");
        evidence.history.issue(request);
        world.tell(Peer::Gateway(gateway), Input::Request(connection, tag, command));
        tag
    }
}

/// The hot sectors straddle the end of the first block.
pub(super) fn draw_hot_extent(rng: &mut Rng) -> Extent {
    let first = rng.within(BLOCK / SECTOR - 2..=BLOCK / SECTOR);
    Extent { offset: first * SECTOR, len: rng.within(1..=3) * SECTOR }
}

/// Half the requests go to a few hot sectors. A large one is given the greatest length that it may have.
fn draw_extent(rng: &mut Rng, size: u64, large: Option<u64>) -> Extent {
    let (sectors, per_block) = (size / SECTOR, BLOCK / SECTOR);
    let (first, count) = match (large, rng.within(0..=9)) {
        (Some(longest), _) => {
            let count = rng.within(LARGE / SECTOR..=longest / SECTOR);
            (rng.within(0..=sectors - count), count)
        }
        (_, 0..5) => {
            let Extent { offset, len } = draw_hot_extent(rng);
            (offset / SECTOR, len / SECTOR)
        }
        (_, 5..8) => (rng.within(0..=(sectors - 1) / per_block) * per_block, per_block),
        _ => (rng.within(0..=sectors - 1), rng.within(1..=3 * per_block)),
    };
    Extent { offset: first * SECTOR, len: count.min(sectors - first) * SECTOR }
}
