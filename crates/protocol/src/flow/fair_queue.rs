//! A shard's waiting requests, served by deficit round robin over their volumes.
//!
//! Fair shares alone would let a volume with a long queue miss its deadlines while there was still
//! time to serve everyone. So requests that have waited for [`URGENT_AFTER`] get half of the bytes,
//! the oldest first. The other half is always shared equally, which protects the quiet volumes.

use std::collections::VecDeque;

use super::tuning::{QUANTUM, URGENT_AFTER};
use crate::types::ids::VolumeId;
use crate::types::time::Instant;

/// What the queue must know of a request.
pub(crate) trait Queued {
    fn volume(&self) -> VolumeId;
    fn arrived(&self) -> Instant;
    /// The request's [cost](super::cost) in bytes.
    fn cost(&self) -> u64;
}

pub(crate) struct FairQueue<T> {
    /// The volumes that have requests waiting, in the order of their turns.
    flows: VecDeque<Flow<T>>,
    len: usize,
    /// The bytes that urgent requests may take before the turns go on.
    urgent_credit: i64,
    /// The memory of the flow that emptied last, which saves the next one an allocation.
    spare: VecDeque<T>,
}

/// One volume's requests, in order of arrival. It is never empty.
struct Flow<T> {
    volume: VolumeId,
    requests: VecDeque<T>,
    /// The bytes that the volume may send. A long request saves up over several turns.
    deficit: i64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> FairQueue<T> {
        FairQueue { flows: VecDeque::new(), len: 0, urgent_credit: 0, spare: VecDeque::new() }
    }
}

impl<T: Queued> FairQueue<T> {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub(crate) fn push(&mut self, request: T) {
        let volume = request.volume();
        let index = self.flows.iter().position(|flow| flow.volume == volume).unwrap_or_else(|| {
            let requests = std::mem::take(&mut self.spare);
            self.flows.push_back(Flow { volume, requests, deficit: QUANTUM as i64 });
            self.flows.len() - 1
        });
        self.flows[index].requests.push_back(request);
        self.len += 1;
    }

    /// Takes the next request. A volume is passed over while its first request may not go.
    pub(crate) fn pop(&mut self, now: Instant, may_go: impl Fn(&T) -> bool) -> Option<T> {
        let ready = self.flows.iter().enumerate().filter(|(_, flow)| may_go(&flow.requests[0]));
        let (arrived, oldest) = ready.map(|(at, flow)| (flow.requests[0].arrived(), at)).min()?;
        let is_urgent = self.urgent_credit > 0 && now.since(arrived) > URGENT_AFTER;
        let index = if is_urgent { oldest } else { self.advance_turns(may_go) };

        let flow = &mut self.flows[index];
        let request = flow.requests.pop_front()?;
        let (cost, credit) = (request.cost() as i64, self.urgent_credit);
        if is_urgent {
            self.urgent_credit -= cost;
        } else {
            flow.deficit -= cost;
            // The credit does not build up beyond the cost of one request.
            self.urgent_credit = (credit + cost).min(credit.max(cost));
        }
        if flow.requests.is_empty() {
            self.spare = self.flows.remove(index)?.requests;
            self.spare.shrink_to(4);
        }
        self.len -= 1;
        if self.is_empty() {
            self.urgent_credit = 0;
        }
        Some(request)
    }

    /// Rotates the flows until the first may send, and returns its index.
    fn advance_turns(&mut self, may_go: impl Fn(&T) -> bool) -> usize {
        loop {
            let flow = &mut self.flows[0];
            match may_go(&flow.requests[0]) {
                true if flow.deficit >= flow.requests[0].cost() as i64 => return 0,
                true => flow.deficit += QUANTUM as i64,
                false => {}
            }
            self.flows.rotate_left(1);
        }
    }

    /// Removes the requests for which `keep` returns false, as when their deadlines have passed.
    pub(crate) fn retain(&mut self, mut keep: impl FnMut(&T) -> bool) {
        self.flows.iter_mut().for_each(|flow| flow.requests.retain(&mut keep));
        self.flows.retain(|flow| !flow.requests.is_empty());
        self.len = self.flows.iter().map(|flow| flow.requests.len()).sum();
    }

    /// Removes the first requests of each volume for as long as `is_due` holds. This takes no time
    /// for the requests that stay.
    pub(crate) fn drop_first(&mut self, mut is_due: impl FnMut(&T) -> bool) {
        self.flows.retain_mut(|flow| {
            while flow.requests.pop_front_if(|request| is_due(request)).is_some() {
                self.len -= 1;
            }
            !flow.requests.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A request's volume, its time of arrival in seconds, and its cost in quanta.
    impl Queued for (u64, u64, u64) {
        fn volume(&self) -> VolumeId {
            VolumeId(self.0)
        }

        fn arrived(&self) -> Instant {
            Instant(self.1 * 1_000_000)
        }

        fn cost(&self) -> u64 {
            self.2 * QUANTUM
        }
    }

    /// The volumes of the requests, in the order in which they are served at `seconds`.
    fn order(requests: &[(u64, u64, u64)], seconds: u64, blocked: u64) -> Vec<u64> {
        let mut queue = FairQueue::default();
        requests.iter().for_each(|request| queue.push(*request));
        let pop = || queue.pop(Instant(seconds * 1_000_000), |request| request.0 != blocked);
        std::iter::from_fn(pop).map(|request| request.0).collect()
    }

    #[test]
    fn a_long_queue_does_not_delay_a_short_one() {
        let requests = [1, 1, 1, 1, 2, 2, 3].map(|volume| (volume, 0, 1));
        assert_eq!(order(&requests, 0, 0), [1, 2, 3, 1, 2, 1, 1]);
    }

    #[test]
    fn volumes_get_equal_bytes_whatever_the_size_of_their_requests() {
        let requests = [[(1, 0, 3); 2].as_slice(), &[(2, 0, 1); 4]].concat();
        assert_eq!(order(&requests, 0, 0), [2, 2, 1, 2, 2, 1]);
    }

    #[test]
    fn old_requests_get_half_of_the_bytes_and_no_more() {
        let requests = [[(1, 0, 1); 5].as_slice(), &[(2, 5, 1), (3, 5, 1)]].concat();
        assert_eq!(order(&requests, 5, 0), [1, 1, 2, 1, 3, 1, 1]);
    }

    #[test]
    fn a_large_request_that_is_old_need_not_save_up_its_turns() {
        let requests = [&[(1, 0, 64)], [(2, 5, 1); 4].as_slice()].concat();
        assert_eq!(order(&requests, 5, 0), [2, 1, 2, 2, 2]);
    }

    /// Volume 1 has a long queue, and volume 2 makes each request when its last has been served.
    #[test]
    fn a_volume_gains_nothing_by_letting_its_queue_empty() {
        let mut queue = FairQueue::default();
        [1; 20].into_iter().chain([2]).for_each(|volume| queue.push((volume, 0, 32)));
        for _ in 0..20 {
            let request = queue.pop(Instant(0), |_| true).unwrap();
            if request.0 == 2 {
                queue.push(request);
            }
        }
        assert!(queue.len() <= 12, "{} are left", queue.len());
    }

    #[test]
    fn a_blocked_volume_delays_only_itself() {
        assert_eq!(order(&[(1, 0, 1), (2, 5, 1), (2, 5, 1)], 5, 1), [2, 2]);
    }
}
