//! Admission control: decides when a request's payload may be read and sent to the
//! router.
//!
//! Requests are divided into flows by [`FlowKey`]. A request waits for its [`Permit`] while any of
//! these is true:
//!
//! - The operator's [`RateLimits`] hold it back.
//! - The [`MemoryBudget`] or the flow's [`InflightLimit`] is full.
//! - The request alone would fill the flow's limit, and the flow has a much older request
//!   ([`Aging`]).
//! - The request is a write, and its volume has abandoned writes.
//!
//! An **abandoned write** is still in the router although its connection has dropped, or may
//! have. The host will reconnect and write the same blocks again. Holding new writes back until
//! every abandoned one has been answered ensures that old data never overwrites new.
//!
//! A write whose host is slow to answer a check is **set aside**. It counts against neither limit
//! meanwhile, so a host that has died does not keep the others out.
//!
//! A request that waits for longer than its flow's [`QueueTimeout`] fails.

mod aging;
mod inflight_limit;
mod memory_budget;
mod queue_limit;
mod queue_timeout;
mod rate_limits;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::num::NonZeroU64;
use std::time::Duration;

use self::aging::Aging;
use self::inflight_limit::{AdmissionStamp, InflightLimit};
pub(super) use self::memory_budget::Pool;
use self::memory_budget::{FOREMOST_WAITERS, MemoryBudget};
use self::queue_limit::Surroundings;
use self::queue_timeout::QueueTimeout;
pub(super) use self::rate_limits::GroupBuckets;
use self::rate_limits::RateLimits;
use super::interface::{ConnectionId, Demand};
use super::{VolumeAddress, haste};
use crate::types::class::Class;
use crate::types::extent::BLOCK;
use crate::types::ids::{GroupId, Lane, ShardIndex, VolumeId};
use crate::types::limit::VolumeLimits;
use crate::types::time::Instant;
use crate::util::ready_queue::ReadyQueue;
use crate::util::tables::Map;

/// A tick has about so many of the waiting flows try again, in turn.
const FLOWS_PER_TICK: usize = 256;

/// The requests that wait for a permit, and the resources that admitted requests hold.
#[derive(Default)]
pub(super) struct Admission {
    rate_limits: RateLimits<Waiter>,
    /// The volume of each snapshot's image that is open. The two share that volume's limits.
    images: Map<VolumeId, VolumeId>,
    memory_budget: MemoryBudget,
    flows: Map<FlowKey, FlowState>,
    resuming: bool,
    ticks: usize,
    /// How far the clock that all gateways can read is ahead of this one's, in microseconds. It wraps.
    common_offset: u64,
    recent_groups: RecentGroups,
    /// The bytes of the permits whose flows were within their limits.
    unhindered: u64,
    /// Those of the volumes that have any.
    abandoned_writes: Map<VolumeId, AbandonedWrites>,
    /// Each is ordered by when its requests reached the heads of their connections. A connection has at
    /// most one request here, so connections are served in round robin.
    queues: Map<usize, VecDeque<Waiter>>,
    /// The flows whose queues may have room that they lacked at the last turn.
    stirred: ReadyQueue<usize>,
    /// The flows that have been refused memory, by their requests' places in the queue.
    /// Another lane may free some at any time. But if all tried in every turn, thousands would stop the lane.
    short_of_memory: BTreeSet<(Instant, usize)>,
    /// It is empty between turns, and is kept for its capacity.
    due: BinaryHeap<Reverse<(Instant, usize)>>,
}

/// The group that was last served, and until when the one before it counts as active.
#[derive(Default)]
struct RecentGroups {
    last: Option<(GroupId, Instant)>,
    shared_until: Instant,
}

impl RecentGroups {
    const ACTIVE_FOR: Duration = Duration::from_secs(2);

    /// Notes that the group has been served, and returns whether no other is active.
    fn is_alone(&mut self, now: Instant, group: GroupId) -> bool {
        if let Some((_, at)) = self.last.replace((group, now)).filter(|it| it.0 != group) {
            self.shared_until = at + Self::ACTIVE_FOR;
        }
        now >= self.shared_until
    }
}

#[derive(Default)]
struct AbandonedWrites {
    count: usize,
    /// The writes that wait for them. They are in no queue, so that they delay no other volume.
    blocked: Vec<Waiter>,
}

#[derive(Clone, Copy)]
struct Waiter {
    connection: ConnectionId,
    request: Request,
    at_head: Instant,
}

/// The admission state of one flow.
struct FlowState {
    inflight_limit: InflightLimit,
    queue_timeout: QueueTimeout,
    aging: Aging,
    /// Its part of [`Admission::unhindered`].
    unhindered: u64,
}

impl FlowState {
    fn new(key: &FlowKey) -> FlowState {
        let (queue_timeout, aging) = Default::default();
        FlowState {
            inflight_limit: InflightLimit::new(key.writes && key.class == Class::Bulk),
            queue_timeout,
            aging,
            unhindered: 0,
        }
    }

    fn has_room(&self, now: Instant, request: Request) -> bool {
        let overtakes = || self.aging.has_much_older(now, request.since);
        self.has_any_room(now) && !(self.inflight_limit.is_filled_by(request.bytes) && overtakes())
    }

    fn has_any_room(&self, now: Instant) -> bool {
        let shares = || haste::shares(self.aging.longest_wait(now));
        self.inflight_limit.has_room(now) || self.inflight_limit.has_room_in_haste(now, shares())
    }
}

#[derive(Clone, Copy)]
struct Request {
    address: VolumeAddress,
    bytes: u64,
    writes: bool,
    since: Instant,
    /// Its flow's place in the table, from which none is removed.
    flow: usize,
}

/// Identifies a flow: the requests that can be expected to complete at a similar rate.
#[derive(PartialEq, Eq, Hash)]
struct FlowKey {
    group: GroupId,
    shard: ShardIndex,
    class: Class,
    writes: bool,
}

impl FlowKey {
    fn of(VolumeAddress { group, shard, .. }: VolumeAddress, demand: Demand) -> FlowKey {
        FlowKey { group, shard, class: Class::of(charge(demand)), writes: demand.writes }
    }
}

/// A request counts as at least one block, so that a limit on bytes also limits the number of requests.
fn charge(demand: Demand) -> u64 {
    demand.bytes.max(BLOCK)
}

/// An admitted request's share of the memory budget and of its flow's limit, until it is
/// [released](Admission::release).
#[must_use]
pub(super) struct Permit {
    request: Request,
    admitted: AdmissionStamp,
    abandoned: bool,
    is_set_aside: bool,
    was_unhindered: bool,
}

impl Permit {
    pub(super) fn volume(&self) -> VolumeId {
        self.request.address.volume
    }

    pub(super) fn bytes(&self) -> u64 {
        self.request.bytes
    }

    pub(super) fn writes(&self) -> bool {
        self.request.writes
    }

    pub(super) fn since(&self) -> Instant {
        self.request.since
    }
}

impl Admission {
    pub(super) fn new(lane: Lane, pool: Pool, buckets: GroupBuckets) -> Admission {
        Admission {
            rate_limits: RateLimits::new(buckets),
            memory_budget: MemoryBudget::new(lane, pool),
            ..Admission::default()
        }
    }

    pub(super) fn set_common_time(&mut self, now: Instant, common: Instant) {
        self.common_offset = common.0.wrapping_sub(now.0);
    }

    pub(super) fn set_limits(&mut self, now: Instant, limited: Vec<(VolumeAddress, VolumeLimits)>) {
        self.rate_limits.set(now, limited);
    }

    pub(super) fn limit_writes(&mut self, now: Instant, rate: NonZeroU64) {
        self.rate_limits.limit_writes(now, rate);
    }

    pub(super) fn open_image(&mut self, image: VolumeId, of: VolumeId) {
        self.images.insert(image, of);
    }

    pub(super) fn close_image(&mut self, image: VolumeId) {
        self.images.swap_remove(&image);
    }

    /// The volume whose limits apply.
    fn payer(&self, volume: VolumeId) -> VolumeId {
        self.images.get(&volume).copied().unwrap_or(volume)
    }

    /// Returns a permit, or else queues the request for one. `last_admitted` is when its connection
    /// last got one.
    pub(super) fn ask(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        address: VolumeAddress,
        demand: Demand,
        last_admitted: Instant,
    ) -> Option<Permit> {
        let entry = self.flows.entry(FlowKey::of(address, demand));
        let (flow, Demand { writes, since, .. }) = (entry.index(), demand);
        entry.or_insert_with_key(FlowState::new);
        let payer = (self.payer(address.volume), connection);
        let since = self.rate_limits.excuse(now, payer.0, since);
        let request = Request { address, bytes: charge(demand), writes, since, flow };
        let at_head = if demand.is_exempt { Instant(0) } else { last_admitted.max(request.since) };
        if !(self.resuming || demand.is_exempt)
            && let Some(until) = self.rate_limits.charge(now, payer, demand.bytes, writes)
        {
            let request = Request { since: demand.since, ..request };
            self.rate_limits.hold(now, until, payer, Waiter { connection, request, at_head });
            return None;
        }
        if self.allows(now, request)
            && let Some(permit) = self.issue(now, request, at_head)
        {
            return Some(permit);
        }
        self.enqueue(now, Waiter { connection, request, at_head });
        None
    }

    fn enqueue(&mut self, now: Instant, waiter: Waiter) {
        let request = waiter.request;
        if self.is_blocked(request) {
            return self.abandoned_writes[&request.address.volume].blocked.push(waiter);
        }
        self.flow_of(request).aging.see(now, request.since);
        let queue = self.queues.entry(request.flow).or_default();
        queue.insert(queue.partition_point(|other| other.at_head <= waiter.at_head), waiter);
        self.stirred.push(request.flow);
    }

    /// Gives back what a request that will not be sent has used of the operator's limits.
    pub(super) fn refund(&mut self, id: ConnectionId, address: VolumeAddress, demand: Demand) {
        if !demand.is_exempt {
            self.rate_limits.refund((self.payer(address.volume), id), demand.bytes, demand.writes);
        }
    }

    /// Charges the operator's limits for a request that has passed them earlier.
    pub(super) fn charge(&mut self, now: Instant, id: ConnectionId, volume: VolumeId, bytes: u64) {
        self.rate_limits.charge(now, (volume, id), bytes, true);
    }

    pub(super) fn is_limited(&self, volume: VolumeId) -> bool {
        self.rate_limits.has(volume)
    }

    pub(super) fn leave(
        &mut self,
        connection: ConnectionId,
        address: VolumeAddress,
        demand: Demand,
    ) {
        self.rate_limits.leave(connection);
        if let Some(queue) = self
            .flows
            .get_index_of(&FlowKey::of(address, demand))
            .and_then(|flow| self.queues.get_mut(&flow))
        {
            queue.retain(|waiter| waiter.connection != connection);
        }
        if let Some(abandoned) = self.abandoned_writes.get_mut(&address.volume) {
            abandoned.blocked.retain(|waiter| waiter.connection != connection);
        }
    }

    pub(super) fn tick(&mut self, now: Instant) {
        self.rate_limits.tick(now);
        self.queues.retain(|flow, queue| {
            let oldest = queue.iter().map(|waiter| waiter.request.since).min();
            oldest.inspect(|since| self.flows[*flow].aging.see(now, *since)).is_some()
        });
        self.ticks = self.ticks.wrapping_add(1);
        let period = self.queues.len().div_ceil(FLOWS_PER_TICK).next_power_of_two();
        let is_due = |flow: &usize| flow % period == self.ticks % period;
        self.short_of_memory.retain(|(_, flow)| !is_due(flow));
        self.stirred.extend(self.queues.keys().copied().filter(is_due));
    }

    pub(super) fn is_overdue(&self, now: Instant, address: VolumeAddress, demand: Demand) -> bool {
        let flow = self.flows.get(&FlowKey::of(address, demand));
        let since = self.rate_limits.excuse(now, self.payer(address.volume), demand.since);
        flow.map(|it| it.queue_timeout).unwrap_or_default().has_expired(now, since)
    }

    /// Suspends all limits but that on memory while the gateway resumes from a pause. It must then read its
    /// sockets to the end, to find out which hosts have hung up.
    pub(super) fn set_resuming(&mut self, resuming: bool) {
        if !std::mem::replace(&mut self.resuming, resuming) && resuming {
            self.stirred.extend(self.queues.keys().copied());
        }
    }

    /// Appends permits for the waiting requests that can now be admitted. A flow that is still
    /// full costs nothing.
    pub(super) fn advance(&mut self, now: Instant, permits: &mut Vec<(ConnectionId, Permit)>) {
        while let Some(Waiter { connection, mut request, .. }) =
            self.rate_limits.pop_due(now, self.resuming)
        {
            request.since =
                self.rate_limits.excuse(now, self.payer(request.address.volume), request.since);
            self.enqueue(now, Waiter { connection, request, at_head: now });
        }
        while let Some(flow) = self.stirred.pop() {
            self.queues.get_index_of(&flow).into_iter().for_each(|it| self.offer_next(now, it));
        }
        let mut refused = BTreeSet::new();
        while let Some(queue) = self.next_due(now, refused.len() < FOREMOST_WAITERS) {
            let Some(place) = self.next_in(now, queue) else { continue };
            let waiter @ Waiter { connection, request, at_head } = self.queues[queue][place];
            if self.is_blocked(request) {
                self.enqueue(now, waiter);
            } else {
                let Some(permit) = self.issue(now, request, at_head) else {
                    refused.insert((at_head, request.flow));
                    continue;
                };
                permits.push((connection, permit));
            }
            self.queues[queue].remove(place);
            self.offer_next(now, queue);
        }
        self.short_of_memory.extend(refused);
        self.memory_budget.post_waiters();
    }

    /// The queue with the oldest request that its flow has room for.
    fn next_due(&mut self, now: Instant, may_be_short_of_memory: bool) -> Option<usize> {
        while may_be_short_of_memory
            && let Some(&(at_head, flow)) = self.short_of_memory.first()
            && self.due.peek().is_none_or(|Reverse((first, _))| at_head < *first)
        {
            self.short_of_memory.pop_first();
            self.queues.get_index_of(&flow).into_iter().for_each(|it| self.offer_next(now, it));
        }
        self.due.pop().map(|Reverse((_, queue))| queue)
    }

    fn offer_next(&mut self, now: Instant, queue: usize) {
        if let Some(place) = self.next_in(now, queue) {
            self.due.push(Reverse((self.queues[queue][place].at_head, queue)));
        }
    }

    /// The place of the request whose turn it is, if its flow has room for it.
    fn next_in(&self, now: Instant, queue: usize) -> Option<usize> {
        let (flow, queue) = self.queues.get_index(queue)?;
        let flow = Some(&self.flows[*flow]).filter(|it| self.resuming || it.has_any_room(now))?;
        queue.iter().position(|it| self.resuming || flow.has_room(now, it.request))
    }

    fn stir(&mut self, request: Request) {
        if self.queues.contains_key(&request.flow) {
            self.stirred.push(request.flow);
        }
    }

    fn flow_of(&mut self, request: Request) -> &mut FlowState {
        &mut self.flows[request.flow]
    }

    fn is_blocked(&self, request: Request) -> bool {
        request.writes && self.abandoned_writes.contains_key(&request.address.volume)
    }

    fn allows(&self, now: Instant, request: Request) -> bool {
        !self.is_blocked(request)
            && (self.resuming || self.flows[request.flow].has_room(now, request))
    }

    /// Returns none if there is no memory for the request.
    fn issue(&mut self, now: Instant, request: Request, at_head: Instant) -> Option<Permit> {
        if !self.memory_budget.try_take(request.address.group, request.bytes, at_head) {
            return None;
        }
        self.rate_limits.note_admitted(now, request.address.volume, request.since);
        let flow = self.flow_of(request);
        let admitted = flow.inflight_limit.take(now, request.bytes);
        flow.aging.see(now, request.since);
        let was_unhindered = flow.inflight_limit.is_unhindered();
        if was_unhindered {
            flow.unhindered += request.bytes;
            self.unhindered += request.bytes;
        }
        Some(Permit { request, admitted, abandoned: false, is_set_aside: false, was_unhindered })
    }

    /// Lets other requests have this one's share of the limits, unless too much is set aside already.
    pub(super) fn set_aside(&mut self, permit: &mut Permit) {
        let request = permit.request;
        if !permit.is_set_aside
            && self.memory_budget.try_set_aside(request.address.group, request.bytes)
        {
            permit.is_set_aside = true;
            self.flow_of(request).inflight_limit.set_aside(request.bytes);
            self.stir(request);
        }
    }

    /// Undoes [`Admission::set_aside`]. The limits may then be exceeded, until enough has been answered.
    pub(super) fn take_back(&mut self, permit: &mut Permit) {
        let request = permit.request;
        if std::mem::take(&mut permit.is_set_aside) {
            self.memory_budget.take_back(request.address.group, request.bytes);
            self.flow_of(request).inflight_limit.take_back(request.bytes);
        }
    }

    /// Marks the request as abandoned. If it is a write, new writes to its volume wait until it has
    /// been answered.
    pub(super) fn mark_abandoned(&mut self, permit: &mut Permit) {
        if permit.request.writes && !std::mem::replace(&mut permit.abandoned, true) {
            self.abandoned_writes.entry(permit.volume()).or_default().count += 1;
        }
    }

    /// A request that was served has a `peer_wait`: the part of its time that was not spent in any queue.
    pub(super) fn release(&mut self, now: Instant, permit: Permit, peer_wait: Option<Duration>) {
        let Permit { request, mut admitted, abandoned, is_set_aside, was_unhindered } = permit;
        if was_unhindered {
            self.flow_of(request).unhindered -= request.bytes;
            self.unhindered -= request.bytes;
        }
        admitted.peer_wait = peer_wait.unwrap_or_default();
        if is_set_aside {
            self.memory_budget.drop_set_aside(request.bytes);
        } else {
            self.memory_budget.release(request.address.group, request.bytes);
            let FlowState { inflight_limit, queue_timeout, unhindered, .. } =
                &mut self.flows[request.flow];
            let surroundings = peer_wait.map(|_| Surroundings {
                common_time: Instant(now.0.wrapping_add(self.common_offset)),
                is_alone: self.recent_groups.is_alone(now, request.address.group),
                unhindered: self.unhindered - *unhindered,
                waiting_flows: self.queues.len() as u64,
            });
            inflight_limit.release(now, surroundings, request.bytes, admitted);
            queue_timeout.learn(now, request.since, admitted.at);
            self.stir(request);
        }
        if abandoned {
            let volume = request.address.volume;
            self.abandoned_writes[&volume].count -= 1;
            if self.abandoned_writes[&volume].count == 0 {
                let ended = self.abandoned_writes.swap_remove(&volume).unwrap_or_default();
                ended.blocked.into_iter().for_each(|waiter| self.enqueue(now, waiter));
            }
        }
    }
}
