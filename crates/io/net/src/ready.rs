//! Tracks which streams are ready, so that idle ones cost nothing in a turn of the event loop.

use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Wake, Waker};

use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::wire::message::Channel;

#[derive(Clone, Default)]
pub(crate) struct Ready(Arc<Mutex<Woken>>);

#[derive(Default)]
struct Woken {
    heartbeat: Vec<Peer>,
    data: Vec<Peer>,
    owner: Option<Waker>,
}

impl Ready {
    /// A waker that marks one stream as ready and wakes the owner.
    pub(crate) fn waker(&self, peer: Peer, channel: Channel) -> Waker {
        Arc::new(StreamWaker { ready: self.clone(), peer, channel }).into()
    }

    /// Wakes `owner` when the next stream becomes ready.
    pub(crate) fn register(&self, owner: &Waker) {
        self.lock().owner = Some(owner.clone());
    }

    /// Replaces `peers` with those whose stream on `channel` is ready.
    pub(crate) fn take(&self, channel: Channel, peers: &mut Vec<Peer>) {
        peers.clear();
        std::mem::swap(self.lock().on(channel), peers);
        peers.sort_unstable();
        peers.dedup();
    }

    fn lock(&self) -> MutexGuard<'_, Woken> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Woken {
    fn on(&mut self, channel: Channel) -> &mut Vec<Peer> {
        match channel {
            Channel::Heartbeat => &mut self.heartbeat,
            Channel::Data => &mut self.data,
        }
    }
}

struct StreamWaker {
    ready: Ready,
    peer: Peer,
    channel: Channel,
}

impl Wake for StreamWaker {
    fn wake(self: Arc<Self>) {
        let mut woken = self.ready.lock();
        woken.on(self.channel).push(self.peer);
        let owner = woken.owner.take();
        drop(woken);
        if let Some(owner) = owner {
            owner.wake();
        }
    }
}
