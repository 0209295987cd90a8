//! Simulated clients at both sites. They send a light background load, and a burst of requests
//! whenever a fault or a change of configuration happens.

use std::time::Duration;

use twinsite_protocol::gateway::{Command, GatewayInput, Tag};
use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece, SECTOR};
use twinsite_protocol::types::fence::FencingToken;
use twinsite_protocol::types::ids::{GatewayId, Peer, VolumeId};

use crate::event_queue::{EventQueue, Time, ms, us};
use crate::evidence::{Evidence, Request, Verb, sector};
use crate::rng::Rng;
use crate::scenario::Load;
use crate::trace::trace;
use crate::world::{Input, World};

/// The time of the first request. In a run without early faults, the gateways accept writes by
/// then.
const START_TIME: Time = ms(2000);

const OPEN_REQUESTS_MAX: usize = 64;

/// The length, in bytes, from which a write is long enough for the gateway to split it.
const LARGE: u64 = 272 << 10;

/// The greatest length, in bytes, of any request other than a write of zeros.
const DATA_MAX: u64 = 2 << 20;

pub(crate) struct Clients {
    queue: EventQueue<NextRequest>,
    stop_at: Time,
    large_writes_left: u32,
}

enum NextRequest {
    /// A request of the background load, which schedules the next one.
    Idle,
    Anything,
    /// A request aimed at the same sectors as an earlier one.
    Revisit(Tag, Verb),
    /// The host gives up on a request and reconnects to the same gateway.
    Abandon(Tag),
    /// The host writes the last sectors of that request again, which are the last to be sent.
    Rewrite(Tag),
}

impl Clients {
    pub(crate) fn new(stop_at: Time, load: Load) -> Clients {
        let mut queue = EventQueue::default();
        queue.add(START_TIME, NextRequest::Idle);
        let large_writes_left = if load == Load::Bulk { 24 } else { 4 };
        Clients { queue, stop_at, large_writes_left }
    }

    pub(crate) fn next_at(&self) -> Time {
        self.queue.next_at()
    }

    pub(crate) fn step(&mut self, world: &mut World, evidence: &mut Evidence) {
        let next = self.queue.pop().filter(|_| world.now < self.stop_at);
        match next {
            Some(NextRequest::Idle) => {
                let longest = if evidence.scenario.has_random_faults() { ms(600) } else { ms(200) };
                self.queue.add(world.now + world.rng.within(ms(10)..=longest), NextRequest::Idle);
                self.issue_random(world, evidence);
            }
            Some(NextRequest::Anything) => self.issue_random(world, evidence),
            Some(NextRequest::Revisit(tag, verb)) => {
                let Request { address, extent, .. } = *evidence.history.request(tag);
                let extent = Extent { len: extent.len.min(2 * BLOCK), ..extent };
                self.issue_anywhere(world, evidence, address.volume, verb, extent);
            }
            Some(NextRequest::Abandon(tag)) if evidence.history.open.contains(&tag) => {
                let Request { gateway, address, .. } = *evidence.history.request(tag);
                // The gateway may see only the new connection, and not that the old one has closed.
                let input = match world.rng.chance(0.5) {
                    true => GatewayInput::Abandon(tag),
                    false => GatewayInput::Barrier(address.volume),
                };
                trace!(world, "request", "{tag:?} is abandoned: {input:?}");
                world.send_input(Peer::Gateway(gateway), Input::Gateway(input));
                evidence.history.give_up(tag, world.now);
                self.queue.add(world.now + us(1), NextRequest::Rewrite(tag));
            }
            Some(NextRequest::Rewrite(tag)) => {
                let Request { gateway, address, extent, .. } = *evidence.history.request(tag);
                let len = extent.len.min(2 * BLOCK);
                let extent = Extent { offset: extent.end() - len, len };
                self.issue_at(world, evidence, gateway, address.volume, Verb::Write, extent);
            }
            Some(NextRequest::Abandon(_)) | None => {}
        }
    }

    /// Schedules a few requests close together, beginning at `start`.
    pub(crate) fn burst(&mut self, rng: &mut Rng, start: Time) {
        if start >= START_TIME {
            let length = rng.spread(ms(2)..=ms(150));
            for _ in 0..rng.within(1..=7) {
                self.queue.add(start + rng.within(ms(0)..=length), NextRequest::Anything);
            }
        }
    }

    /// Follows an answer with the request that is most likely to expose a bug in it, such as a read
    /// of the sectors that were just written.
    pub(crate) fn react(&mut self, world: &mut World, request: &Request, succeeded: bool) {
        let next = match (request.is_write(), succeeded, world.rng.within(0..=9)) {
            (true, true, 0..3) | (false, true, 0) => NextRequest::Revisit(request.tag, Verb::Read),
            (true, true, 3) | (true, false, 0..5) => NextRequest::Revisit(request.tag, Verb::Write),
            (true, true, 4..6) => NextRequest::Anything,
            _ => return,
        };
        self.queue.add(world.now + world.rng.spread(us(1)..=ms(2)), next);
    }

    fn issue_random(&mut self, world: &mut World, evidence: &mut Evidence) {
        let rng = &mut world.rng;
        let Some(volume) = rng.pick(evidence.history.live_volumes()) else { return };
        let verb = match rng.within(0..=99) {
            0..58 => Verb::Write,
            58..63 => Verb::Zero,
            63..98 => Verb::Read,
            _ => Verb::Map,
        };
        // Large writes are limited in number, so most are sent while a replica is absent, when they
        // make work for a resync.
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
        let gateway = GatewayId(world.rng.within(0..=world.topology.gateways - 1));
        self.issue_at(world, evidence, gateway, volume, verb, extent);
    }

    fn issue_at(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        gateway: GatewayId,
        volume: VolumeId,
        verb: Verb,
        extent: Extent,
    ) {
        if world.is_up(Peer::Gateway(gateway)) && evidence.history.open.len() < OPEN_REQUESTS_MAX {
            let verb = evidence.connections.permitted(volume, verb);
            let tag = Clients::issue(
                world,
                evidence,
                (gateway, FencingToken::default()),
                volume,
                verb,
                extent,
            );
            // A later write overtakes a large one most easily, so those are abandoned more often.
            let share = if extent.len >= LARGE { 0.3 } else { 0.03 };
            if evidence.scenario.has_random_faults() && world.rng.chance(share) {
                let timeout = world.rng.spread(us(100)..=ms(2000));
                self.queue.add(world.now + timeout, NextRequest::Abandon(tag));
            }
        }
    }

    pub(crate) fn issue(
        world: &mut World,
        evidence: &mut Evidence,
        (gateway, token): (GatewayId, FencingToken),
        volume: VolumeId,
        verb: Verb,
        extent: Extent,
    ) -> Tag {
        let tag = Tag(evidence.history.requests.len() as u64);
        let address = evidence.history.volume(volume).address;
        let zeros = Piece { offset: extent.offset, content: Content::Zero(extent.len) };
        let pattern = evidence.scenario.pattern;
        let pattern = pattern.unwrap_or_else(|| world.rng.one_of(&sector::Pattern::ALL));
        let command = match verb {
            Verb::Read => Command::Read(extent),
            Verb::Write => Command::Write(sector::fill(tag, extent, pattern), token),
            // A host may also write zeros as ordinary data.
            Verb::Zero if extent.len < LARGE && world.rng.chance(0.3) => {
                let content = Content::Data(vec![0; extent.len as usize].into());
                Command::Write(Piece { content, ..zeros }, token)
            }
            Verb::Zero => Command::Write(zeros, token),
            Verb::Map => Command::Map(extent),
        };
        let has_payload =
            matches!(command, Command::Write(Piece { content: Content::Data(_), .. }, _));
        let issued = world.now;
        let request =
            Request { tag, gateway, address, verb, has_payload, extent, issued, answer: None };
        trace!(world, "request", "{request}");
        evidence.history.issue(request);
        let input = GatewayInput::Request(tag, address, command, Duration::ZERO);
        world.send_input(Peer::Gateway(gateway), Input::Gateway(input));
        tag
    }
}

/// Draws the extent of a request. Half of the small requests go to a few hot sectors, which
/// straddle the end of the first block. For a large request, `large` is its greatest length in
/// bytes.
fn draw_extent(rng: &mut Rng, size: u64, large: Option<u64>) -> Extent {
    let (sectors, per_block) = (size / SECTOR, BLOCK / SECTOR);
    let (first, count) = match (large, rng.within(0..=9)) {
        (Some(longest), _) => {
            let count = rng.within(LARGE / SECTOR..=longest / SECTOR);
            (rng.within(0..=sectors - count), count)
        }
        (_, 0..5) => (rng.within(per_block - 2..=per_block), rng.within(1..=3)),
        (_, 5..8) => (rng.within(0..=(sectors - 1) / per_block) * per_block, per_block),
        _ => (rng.within(0..=sectors - 1), rng.within(1..=3 * per_block)),
    };
    Extent { offset: first * SECTOR, len: count.min(sectors - first) * SECTOR }
}
