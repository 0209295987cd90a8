//! Admission control: decides when a request's payload may be read and submitted to the state
//! machine.
//!
//! Requests are divided into flows by [`FlowKey`]. A request waits for its [`Permit`] while any of
//! these is true:
//!
//! - The [`MemoryBudget`] or the flow's [`InflightLimit`] is full.
//! - The request alone would fill the flow's limit, and the flow has a much older request
//!   ([`Aging`]).
//! - The request is a write, and its volume has abandoned writes.
//!
//! An **abandoned write** is still in the state machine although its connection has dropped, or may
//! have. The host will reconnect and write the same blocks again. Holding new writes back until
//! every abandoned one has been answered ensures that old data never overwrites new.
//!
//! A write whose host is slow to answer a check is **set aside**. It counts against neither limit
//! meanwhile, so a host that has died does not keep the others out.
//!
//! A request that waits for longer than its flow's [`QueueTimeout`] fails.

use std::cell::{Cell, LazyCell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use tokio::sync::oneshot;
use twinsite_nbd::RequestInfo;
use twinsite_protocol::gateway::VolumeAddress;
use twinsite_protocol::types::class::Class;
use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::types::ids::{GroupId, ShardIndex, VolumeId};

use super::aging::Aging;
use super::inflight_limit::{AdmissionStamp, InflightLimit};
use super::memory_budget::MemoryBudget;
use super::queue_timeout::QueueTimeout;

/// The most bytes that may be set aside. It is more than the [`MemoryBudget`] lends at one time.
const SET_ASIDE_MAX: u64 = 128 << 20;

/// The requests that wait for a permit, and the accounting for those that have one.
#[derive(Default)]
pub(super) struct AdmissionQueue {
    accounts: Rc<RefCell<Accounts>>,
    /// Ordered by when each request reached the head of its connection. A connection has at most
    /// one request here, so connections are served in round robin.
    waiting: RefCell<Vec<Waiter>>,
}

struct Waiter {
    request: Request,
    at_head: Instant,
    permit_sender: oneshot::Sender<Permit>,
}

/// The resources that admitted requests hold. Each [`Permit`] shares it, to release its part.
#[derive(Default)]
struct Accounts {
    memory_budget: MemoryBudget,
    flows: HashMap<FlowKey, FlowState>,
    /// The bytes of the writes that are set aside.
    set_aside: u64,
    resuming: bool,
    /// The number of abandoned writes of each volume that has any.
    abandoned_writes: HashMap<VolumeId, usize>,
}

impl Accounts {
    fn flow_of(&mut self, admitted: Request) -> &mut FlowState {
        self.flows.get_mut(&admitted.flow_key()).expect("a flow is never removed")
    }

    fn is_blocked(&self, request: Request) -> bool {
        request.writes && self.abandoned_writes.contains_key(&request.address.volume)
    }
}

/// The admission state of one flow.
#[derive(Default)]
struct FlowState {
    inflight_limit: InflightLimit,
    queue_timeout: QueueTimeout,
    aging: Aging,
}

impl FlowState {
    fn has_room(&self, request: Request) -> bool {
        let overtakes = || self.aging.has_much_older(Instant::now(), request.since);
        self.inflight_limit.has_room()
            && !(self.inflight_limit.is_filled_by(request.bytes) && overtakes())
    }
}

#[derive(Clone, Copy)]
struct Request {
    address: VolumeAddress,
    bytes: u64,
    writes: bool,
    since: Instant,
}

/// Identifies a flow: the requests that can be expected to complete at a similar rate.
#[derive(PartialEq, Eq, Hash)]
struct FlowKey {
    group: GroupId,
    shard: ShardIndex,
    class: Class,
    writes: bool,
}

impl Request {
    fn new(address: VolumeAddress, RequestInfo { bytes, writes, since }: RequestInfo) -> Request {
        // A request counts as at least one block, so that a limit on bytes also limits the number
        // of requests.
        Request { address, bytes: bytes.max(BLOCK), writes, since: since.into_std() }
    }

    fn flow_key(self) -> FlowKey {
        let VolumeAddress { group, shard, .. } = self.address;
        FlowKey { group, shard, class: Class::of(self.bytes), writes: self.writes }
    }
}

/// An admitted request's share of the memory budget and of its flow's limit. Dropping the permit
/// releases both.
pub(super) struct Permit {
    accounts: Rc<RefCell<Accounts>>,
    request: Request,
    admitted: AdmissionStamp,
    abandoned: bool,
    is_set_aside: bool,
}

impl AdmissionQueue {
    /// Waits for a permit. `last_admitted` is when the request's connection last got one.
    pub(super) async fn admit(
        &self,
        address: VolumeAddress,
        info: RequestInfo,
        last_admitted: &Cell<Option<Instant>>,
    ) -> Permit {
        let request = Request::new(address, info);
        let permit = match self.allows(request) {
            true => self.issue(request),
            false => {
                let at_head =
                    last_admitted.get().map_or(request.since, |last| last.max(request.since));
                self.queue(request, at_head)
                    .await
                    .expect("a waiter is dropped only once it has left")
            }
        };
        last_admitted.set(Some(permit.admitted.at));
        permit
    }

    fn queue(&self, request: Request, at_head: Instant) -> oneshot::Receiver<Permit> {
        let ((permit_sender, granted), mut waiting) =
            (oneshot::channel(), self.waiting.borrow_mut());
        let place = waiting.partition_point(|other| other.at_head <= at_head);
        waiting.insert(place, Waiter { request, at_head, permit_sender });
        granted
    }

    pub(super) fn is_overdue(&self, address: VolumeAddress, info: RequestInfo) -> bool {
        let (accounts, request) = (self.accounts.borrow(), Request::new(address, info));
        let queue_timeout = accounts.flows.get(&request.flow_key()).map(|flow| flow.queue_timeout);
        queue_timeout
            .unwrap_or_default()
            .has_expired(tokio::time::Instant::now().into_std(), request.since)
    }

    /// Suspends the in-flight limits while the gateway resumes from a pause. It must then read its
    /// sockets to the end, to find out which hosts have hung up.
    pub(super) fn set_resuming(&self, resuming: bool) {
        self.accounts.borrow_mut().resuming = resuming;
    }

    /// Issues permits to the waiting requests that can now be admitted.
    pub(super) fn advance(&self) {
        let mut waiting = self.waiting.borrow_mut();
        // A permit for a cancelled waiter would be released at once, and inflate the flow's
        // throughput.
        waiting.retain(|waiter| !waiter.permit_sender.is_closed());
        self.note_ages(&waiting);
        let due = waiting.extract_if(.., |waiter| self.allows(waiter.request));
        due.for_each(|Waiter { request, permit_sender, .. }| {
            drop(permit_sender.send(self.issue(request)))
        });
    }

    /// Tells each flow's [`Aging`] about its waiting requests. Those that are blocked by an
    /// abandoned write are left out, so that they do not delay other volumes.
    fn note_ages(&self, waiting: &[Waiter]) {
        let (accounts, now) = (&mut *self.accounts.borrow_mut(), LazyCell::new(Instant::now));
        for Waiter { request, .. } in waiting {
            if !accounts.is_blocked(*request) {
                accounts
                    .flows
                    .entry(request.flow_key())
                    .or_default()
                    .aging
                    .see(*now, request.since);
            }
        }
    }

    fn allows(&self, request @ Request { address, bytes, .. }: Request) -> bool {
        let accounts = self.accounts.borrow();
        !accounts.is_blocked(request)
            && accounts.memory_budget.has_room(address.group, bytes)
            && (accounts.resuming
                || accounts.flows.get(&request.flow_key()).is_none_or(|it| it.has_room(request)))
    }

    fn issue(&self, request: Request) -> Permit {
        let mut accounts = self.accounts.borrow_mut();
        accounts.memory_budget.take(request.address.group, request.bytes);
        let flow = accounts.flows.entry(request.flow_key()).or_default();
        let admitted = flow.inflight_limit.take(Instant::now(), request.bytes);
        flow.aging.see(admitted.at, request.since);
        Permit {
            accounts: self.accounts.clone(),
            request,
            admitted,
            abandoned: false,
            is_set_aside: false,
        }
    }
}

impl Permit {
    pub(super) fn volume(&self) -> VolumeId {
        self.request.address.volume
    }

    pub(super) fn note_peer_wait(&mut self, wait: Duration) {
        self.admitted.peer_wait = wait;
    }

    /// Lets other requests have this one's share of the limits, unless too much is set aside already.
    pub(super) fn set_aside(&mut self) {
        let (mut accounts, request) = (self.accounts.borrow_mut(), self.request);
        if !self.is_set_aside && accounts.set_aside + request.bytes <= SET_ASIDE_MAX {
            self.is_set_aside = true;
            accounts.set_aside += request.bytes;
            accounts.memory_budget.release(request.address.group, request.bytes);
            accounts.flow_of(request).inflight_limit.set_aside(request.bytes);
        }
    }

    /// Undoes [`Permit::set_aside`]. The limits may then be exceeded, until enough has been answered.
    pub(super) fn take_back(&mut self) {
        if std::mem::take(&mut self.is_set_aside) {
            let (mut accounts, request) = (self.accounts.borrow_mut(), self.request);
            accounts.set_aside -= request.bytes;
            accounts.memory_budget.take(request.address.group, request.bytes);
            accounts.flow_of(request).inflight_limit.take_back(request.bytes);
        }
    }

    /// Marks the request as abandoned. If it is a write, new writes to its volume wait until it has
    /// been answered.
    pub(super) fn mark_abandoned(&mut self) {
        if self.request.writes && !std::mem::replace(&mut self.abandoned, true) {
            *self
                .accounts
                .borrow_mut()
                .abandoned_writes
                .entry(self.request.address.volume)
                .or_default() += 1;
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let (mut accounts, address) = (self.accounts.borrow_mut(), self.request.address);
        if self.is_set_aside {
            accounts.set_aside -= self.request.bytes;
        } else {
            accounts.memory_budget.release(address.group, self.request.bytes);
            let FlowState { inflight_limit, queue_timeout, .. } = accounts.flow_of(self.request);
            let now = Instant::now();
            inflight_limit.release(now, self.request.bytes, self.admitted);
            queue_timeout.learn(now, self.request.since, self.admitted.at);
        }
        if self.abandoned {
            match accounts
                .abandoned_writes
                .remove(&address.volume)
                .expect("every abandoned write is counted")
            {
                1 => {}
                count => _ = accounts.abandoned_writes.insert(address.volume, count - 1),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;
    use std::task::{Context, Poll, Waker};

    use super::*;

    /// Bytes, and whether it writes.
    type Kind = (u64, bool);

    const WRITE: Kind = (BLOCK, true);
    const READ: Kind = (BLOCK, false);
    const PART: Kind = (128 << 10, false);
    const LARGE: Kind = (32 << 20, false);

    struct Asker<'a>(Pin<Box<dyn Future<Output = Permit> + 'a>>);

    impl Asker<'_> {
        fn permit(&mut self) -> Option<Permit> {
            match self.0.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(permit) => Some(permit),
                Poll::Pending => None,
            }
        }
    }

    /// Volume 23 is in group 2.
    fn ask(admission_queue: &AdmissionQueue, volume: u64, kind: Kind) -> Asker<'_> {
        ask_aged(admission_queue, volume, kind, 0, None)
    }

    fn ask_aged(
        admission_queue: &AdmissionQueue,
        volume: u64,
        (bytes, writes): Kind,
        seconds: u64,
        last_admitted: Option<Instant>,
    ) -> Asker<'_> {
        let since = tokio::time::Instant::now() - Duration::from_secs(seconds);
        let (group, volume) = (GroupId((volume / 10).into()), VolumeId(volume));
        let address = VolumeAddress { group, shard: ShardIndex(0), volume };
        let (info, last_admitted) =
            (RequestInfo { bytes, writes, since }, Cell::new(last_admitted));
        Asker(Box::pin(async move { admission_queue.admit(address, info, &last_admitted).await }))
    }

    /// Both find the flow full. Says which of them goes once there is room for one.
    fn first_to_go(askers: [(Kind, u64, Option<Instant>); 2]) -> usize {
        let admission_queue = AdmissionQueue::default();
        let mut full =
            Vec::from_iter(std::iter::from_fn(|| ask(&admission_queue, 10, PART).permit()));
        let mut askers =
            askers.map(|(kind, age, last)| ask_aged(&admission_queue, 10, kind, age, last));
        assert!(askers.iter_mut().all(|asker| asker.permit().is_none()));
        // A fresh in-flight limit, with room for one.
        let mut inflight_limit = InflightLimit::default();
        inflight_limit.take(Instant::now(), PART.0);
        admission_queue
            .accounts
            .borrow_mut()
            .flows
            .get_mut(&full[0].request.flow_key())
            .unwrap()
            .inflight_limit = inflight_limit;
        full.drain(..).for_each(std::mem::forget);
        admission_queue.advance();
        askers.iter_mut().position(|asker| asker.permit().is_some()).unwrap()
    }

    #[test]
    fn a_host_with_a_long_queue_is_admitted_as_often_as_any_other() {
        let (light, heavy) = ((PART, 1, None), (PART, 5, Some(Instant::now())));
        assert_eq!(first_to_go([heavy, light]), 1);
    }

    #[test]
    fn a_request_that_was_held_up_elsewhere_keeps_its_place() {
        assert_eq!(first_to_go([(PART, 0, None), (PART, 3, None)]), 1);
    }

    #[test]
    fn a_request_that_would_fill_the_limit_does_not_overtake_a_much_older_one() {
        assert_eq!(first_to_go([(LARGE, 1, None), (PART, 5, Some(Instant::now()))]), 1);
    }

    #[test]
    fn writes_wait_until_every_abandoned_write_of_their_volume_is_answered() {
        let admission_queue = AdmissionQueue::default();
        let mut abandoned_writes =
            [WRITE, WRITE, READ].map(|info| ask(&admission_queue, 10, info).permit().unwrap());
        abandoned_writes.iter_mut().for_each(Permit::mark_abandoned);
        assert!(ask(&admission_queue, 10, READ).permit().is_some());
        assert!(ask(&admission_queue, 11, WRITE).permit().is_some());

        let ([first, second, _read], mut rewrite) =
            (abandoned_writes, ask(&admission_queue, 10, WRITE));
        for abandoned in [first, second] {
            assert!(rewrite.permit().is_none());
            drop(abandoned);
            admission_queue.advance();
        }
        assert!(rewrite.permit().is_some());
    }

    #[test]
    fn writes_that_have_used_up_their_limit_do_not_hold_up_reads() {
        let (admission_queue, write) = (AdmissionQueue::default(), (1 << 20, true));
        let _held = ask(&admission_queue, 10, write).permit().unwrap();
        assert!(ask(&admission_queue, 11, write).permit().is_none());
        assert!(ask(&admission_queue, 11, (1 << 20, false)).permit().is_some());
    }

    #[test]
    fn a_write_that_is_set_aside_leaves_its_room_to_others_up_to_a_bound() {
        let admission_queue = AdmissionQueue::default();
        let mut permits = vec![ask(&admission_queue, 10, (32 << 20, true)).permit().unwrap()];
        let request = permits[0].request;
        permits[0].set_aside();
        permits[0].take_back();
        assert!(!admission_queue.allows(request));
        permits[0].set_aside();
        while admission_queue.allows(request) {
            permits.push(admission_queue.issue(request));
            permits.iter_mut().for_each(Permit::set_aside);
        }
        assert_eq!(permits.len() as u64, SET_ASIDE_MAX / request.bytes + 1);
        permits.clear();
        assert!(
            admission_queue.allows(request) && admission_queue.accounts.borrow().set_aside == 0
        );
    }

    #[test]
    fn a_stalled_group_delays_only_itself_and_its_waiters_go_in_order() {
        let admission_queue = AdmissionQueue::default();
        // The in-flight limit then does not apply.
        drop(ask(&admission_queue, 10, (1 << 40, false)).permit().unwrap());
        let [first, _second] = [10, 10].map(|v| ask(&admission_queue, v, LARGE).permit().unwrap());
        let mut waiters = [10, 10, 11].map(|volume| ask(&admission_queue, volume, LARGE));
        assert!(waiters.iter_mut().all(|waiter| waiter.permit().is_none()));
        assert!(ask(&admission_queue, 20, LARGE).permit().is_some());

        let [leaver, mut next, mut last] = waiters;
        drop((leaver, first));
        admission_queue.advance();
        assert!(last.permit().is_none());
        assert!(next.permit().is_some());
        admission_queue.advance();
        assert!(last.permit().is_some());
    }
}
