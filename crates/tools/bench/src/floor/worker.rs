//! One thread of the floor server, with its own connections and its own file.
//!
//! The thread that reads the sockets also waits for the disk, so a write is never handed from
//! thread to thread. Whatever arrives during one commit makes up the next.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;
use tokio::net::TcpStream;
use tokio::sync::{Notify, mpsc};
use twinsite_nbd::{
    Answer, Backend, Caller, Command, Export, Failure, Limits, Refusal, Reply, RequestInfo,
    serve_connection,
};

use super::ring::Ring;

/// Every name is an export of this size.
const EXPORT_SIZE: u64 = 1 << 60;

#[derive(Default)]
struct Worker {
    /// The writes for the next commit. Each connection's limits bound their number.
    waiting: RefCell<Vec<(Bytes, Reply)>>,
    arrived: Notify,
}

/// Serves the connections that it is sent, until their channel closes.
pub(super) async fn run(ring: Ring, mut connections: mpsc::Receiver<std::net::TcpStream>) {
    let worker = Rc::new(Worker::default());
    tokio::task::spawn_local(worker.clone().commit_for_ever(ring));
    while let Some(stream) = connections.recv().await {
        let worker = worker.clone();
        tokio::task::spawn_local(async move {
            if let Err(error) = worker.serve(stream).await {
                tracing::debug!(%error, "a connection to the floor ended");
            }
        });
    }
}

impl Worker {
    async fn serve(&self, stream: std::net::TcpStream) -> anyhow::Result<()> {
        stream.set_nodelay(true)?;
        let mut stream = TcpStream::from_std(stream)?;
        let (reader, writer) = stream.split();
        // The worker never looks at a request's connection, so all connections share one id.
        Ok(serve_connection(reader, writer, self, Limits::default()).await?)
    }

    async fn commit_for_ever(self: Rc<Self>, mut ring: Ring) {
        loop {
            self.arrived.notified().await;
            // Yielding lets the last replies be sent, and adds all that has arrived to this commit.
            tokio::task::yield_now().await;
            let mut waiting = self.waiting.borrow_mut();
            let result = ring.commit(waiting.iter().map(|(data, _)| &data[..])).map_err(|error| {
                tracing::error!(%error, "the floor cannot write");
                Failure::Io("the disk failed")
            });
            for (_, reply) in waiting.drain(..) {
                reply.send(result.map(|()| Answer::Written));
            }
        }
    }
}

impl Backend for Worker {
    type Volume = ();
    type Permit = ();

    fn list(&self, _: Option<&str>) -> Vec<String> {
        vec!["floor".to_owned()]
    }

    async fn find(&self, _: &str, _: Caller<'_>) -> Result<Export<()>, Refusal> {
        Ok(Export::new(EXPORT_SIZE, ()))
    }

    async fn permit(&self, _: &(), _: RequestInfo) {}

    fn submit(&self, (): &(), command: Command, reply: Reply, (): ()) {
        let Command::Write { data, .. } = command else {
            return reply.send(Err(Failure::Invalid("the floor takes only writes")));
        };
        self.waiting.borrow_mut().push((data, reply));
        self.arrived.notify_one();
    }
}
