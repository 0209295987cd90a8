//! Passes the lanes' bids to each other, so that a node's resyncs run in one order.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Waker};

use twinsite_protocol::node::{NodeInput, ResyncBid};
use twinsite_protocol::types::ids::Lane;
use twinsite_protocol::util::tables::Map;

#[derive(Default)]
pub(super) struct Bids {
    /// It rises with each change, so that a turn takes no lock while nothing changes.
    version: AtomicU64,
    lanes: Mutex<Map<Lane, (Option<ResyncBid>, Waker)>>,
}

/// One lane's part in the [`Bids`]. It must always be polled by the same task.
pub(super) struct Bidder {
    bids: Arc<Bids>,
    lane: Lane,
    /// The version that it last saw, and its own bid then.
    seen: Option<(u64, Option<ResyncBid>)>,
}

impl Bidder {
    pub(super) fn new(bids: Arc<Bids>, lane: Lane) -> Bidder {
        Bidder { bids, lane, seen: None }
    }

    pub(super) fn poll(&mut self, cx: &Context<'_>, own: Option<ResyncBid>) -> Option<NodeInput> {
        let Bids { version, lanes } = &*self.bids;
        if self.seen == Some((version.load(Ordering::Acquire), own)) {
            return None;
        }
        let mut lanes = lanes.lock().expect("nothing panics while it holds the bids");
        if self.seen.is_none_or(|(_, before)| before != own) {
            version.fetch_add(1, Ordering::Release);
            lanes.insert(self.lane, (own, cx.waker().clone()));
            let waiting =
                lanes.iter().filter(|(lane, (bid, _))| **lane != self.lane && bid.is_some());
            waiting.for_each(|(_, (_, waker))| waker.wake_by_ref());
        }
        self.seen = Some((version.load(Ordering::Acquire), own));
        let others = lanes.iter().filter(|(lane, _)| **lane != self.lane);
        (lanes.len() > 1).then(|| NodeInput::RivalResync(others.filter_map(|(_, it)| it.0).min()))
    }
}
