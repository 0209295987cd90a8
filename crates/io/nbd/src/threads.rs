//! Divides a server's exports among threads.
//!
//! One thread serves all the connections to an export. The rules that order a reconnected client's
//! writes after its old ones therefore need no locks. A connection starts on the thread that accepted
//! it, and moves when its client chooses an export.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use tokio::net::TcpListener;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::Listener;
use crate::server::Connection;
use crate::transmission::SlowClientBuffer;

/// One thread's part of a server. A listener by itself converts to the whole server.
pub struct ServerPart {
    pub(crate) listener: Option<Listener>,
    /// The connections that other threads hand over. The server's limit on connections bounds it.
    pub(crate) handed_over: UnboundedReceiver<Connection>,
    pub(crate) router: Router,
    pub(crate) slow_buffer: Arc<SlowClientBuffer>,
}

/// Knows which thread serves each export.
pub(crate) struct Router {
    threads: Arc<[UnboundedSender<Connection>]>,
    /// This thread's index, unless it only accepts connections.
    here: Option<usize>,
}

impl ServerPart {
    /// Returns a part that accepts connections and runs their handshakes, and `count` parts that
    /// serve the exports. Each is meant for a thread of its own.
    pub fn divide(listener: Listener, count: usize) -> (ServerPart, Vec<ServerPart>) {
        assert!(count > 0, "some thread must serve the exports");
        let (senders, receivers): (Vec<_>, Vec<_>) =
            (0..count).map(|_| unbounded_channel()).unzip();
        let threads = Arc::<[_]>::from(senders);
        let slow_buffer = Arc::<SlowClientBuffer>::default();
        let part = |listener, handed_over, here| ServerPart {
            listener,
            handed_over,
            router: Router { threads: threads.clone(), here },
            slow_buffer: slow_buffer.clone(),
        };
        let serving = (0..).zip(receivers).map(|(index, it)| part(None, it, Some(index)));
        (part(Some(listener), unbounded_channel().1, None), serving.collect())
    }
}

impl From<TcpListener> for ServerPart {
    fn from(listener: TcpListener) -> ServerPart {
        let (accepting, mut serving) = ServerPart::divide(Listener::Tcp(listener), 1);
        ServerPart { listener: accepting.listener, ..serving.remove(0) }
    }
}

impl Router {
    pub(crate) fn is_served_here(&self, export: &str) -> bool {
        self.here == Some(self.thread_of(export))
    }

    pub(crate) fn hand_over(&self, export: &str, connection: Connection) {
        // It fails only while the process is exiting.
        let _ = self.threads[self.thread_of(export)].send(connection);
    }

    fn thread_of(&self, export: &str) -> usize {
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(export);
        (hash % self.threads.len() as u64) as usize
    }
}
