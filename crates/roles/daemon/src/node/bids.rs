//! Passes the lanes' bids and other news to each other, so that a node's resyncs run in one order, and
//! its limits are counted once.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Waker};

use twinsite_protocol::node::{LaneNews, Node, NodeInput, ResyncBid};
use twinsite_protocol::types::ids::Lane;
use twinsite_protocol::util::tables::Map;

#[derive(Default)]
pub(super) struct Bids {
    /// It rises with each change of a bid, so that a turn between ticks takes no lock otherwise.
    version: AtomicU64,
    lanes: Mutex<Map<Lane, Post>>,
}

struct Post {
    bid: Option<ResyncBid>,
    news: Arc<LaneNews>,
    waker: Waker,
}

/// One lane's part in the [`Bids`]. It must always be polled by the same task.
pub(super) struct Bidder {
    bids: Arc<Bids>,
    lane: Lane,
    /// The version that it last saw, and its own bid then.
    seen: Option<(u64, Option<ResyncBid>)>,
    has_ticked: bool,
}

impl Bidder {
    pub(super) fn new(bids: Arc<Bids>, lane: Lane) -> Bidder {
        Bidder { bids, lane, seen: None, has_ticked: false }
    }

    pub(super) fn note_tick(&mut self) {
        self.has_ticked = true;
    }

    pub(super) fn poll(&mut self, cx: &Context<'_>, node: &Node) -> Option<NodeInput> {
        let (Bids { version, lanes }, own) = (&*self.bids, node.resync_bid());
        let has_ticked = std::mem::take(&mut self.has_ticked);
        if !has_ticked && self.seen == Some((version.load(Ordering::Acquire), own)) {
            return None;
        }
        let post = Post { bid: own, news: Arc::new(node.lane_news()), waker: cx.waker().clone() };
        let mut lanes = lanes.lock().expect("nothing panics while it holds the bids");
        lanes.insert(self.lane, post);
        let others = || lanes.iter().filter(|(lane, _)| **lane != self.lane).map(|(_, it)| it);
        if self.seen.is_none_or(|(_, before)| before != own) {
            version.fetch_add(1, Ordering::Release);
            others().filter(|it| it.bid.is_some()).for_each(|it| it.waker.wake_by_ref());
        }
        self.seen = Some((version.load(Ordering::Acquire), own));
        (lanes.len() > 1)
            .then(|| NodeInput::OtherLanes(others().map(|it| it.news.clone()).collect()))
    }
}
