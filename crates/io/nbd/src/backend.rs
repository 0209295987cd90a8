//! What the server asks of whatever holds the data.

use bytes::Bytes;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::Reply;

/// The store behind the server. It lives on the server's thread, so it need not be `Send`.
pub trait Backend {
    /// Whatever the backend needs to find an export's data again.
    type Volume;

    /// Room for one request, which dropping it gives back.
    type Permit;

    /// The names of the exports that a client may use. `host` is the name in its certificate.
    fn list(&self, host: Option<&str>) -> Vec<String>;

    /// Looks an export up during the handshake, which may wait a few seconds for the answer.
    fn find(
        &self,
        name: &str,
        host: Option<&str>,
    ) -> impl Future<Output = Option<Export<Self::Volume>>>;

    /// The client has chosen the export, and its handshake completes when this does. The error is
    /// the reason that the client is given for a refusal.
    fn open(&self, _: &Self::Volume) -> impl Future<Output = Result<(), &'static str>> {
        std::future::ready(Ok(()))
    }

    /// The connection has ended, and not because its client said goodbye or closed it. So the
    /// client may reconnect by itself, and send its unanswered writes again.
    fn lost(&self, _: &Self::Volume) {}

    /// The client has ended the connection, after a request or a goodbye. One that leaves without
    /// either may have given up on the handshake, and be about to try again.
    fn closed(&self, _: &Self::Volume) {}

    /// Waits until there is room for a request. Those behind it wait too.
    fn permit(
        &self,
        volume: &Self::Volume,
        info: RequestInfo,
    ) -> impl Future<Output = Self::Permit>;

    /// Whether a request that is still waiting for room should fail instead, so that it is answered
    /// in time. It is asked again and again.
    fn is_overdue(&self, _: &Self::Volume, _: RequestInfo) -> bool {
        false
    }

    /// A request has failed unsubmitted, because it or one before it was overdue.
    fn refused(&self, _: RequestInfo) {}

    /// Starts a command, which is aligned, not empty and inside the export. The reply may be sent
    /// at once or later, in any order.
    fn submit(&self, volume: &Self::Volume, command: Command, reply: Reply, permit: Self::Permit);

    /// The connection has ended while the backend still holds some of its replies, which nobody
    /// will read. See [`Reply::connection`].
    fn abandon(&self, connection: ConnectionId);

    /// True for a while after the process has been paused. A client that has hung up may then have
    /// done so long ago, so its requests are abandoned even if it said goodbye.
    fn resuming(&self) -> Option<watch::Receiver<bool>> {
        None
    }
}

#[derive(Clone, Debug)]
pub struct Export<V> {
    /// In bytes. A connection keeps the size that it was told at first.
    pub size: u64,
    pub volume: V,
}

/// What is known of a request before its payload is read.
#[derive(Clone, Copy, Debug)]
pub struct RequestInfo {
    /// The data that it reads or writes.
    pub bytes: u64,
    pub writes: bool,
    /// Since when it has waited, as in [`Reply::waited`].
    pub since: Instant,
}

/// Names a connection among all that one server has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    /// Answered by [`Answer::Read`].
    Read { offset: u64, len: u64 },
    /// Answered by [`Answer::Written`].
    Write { offset: u64, data: Bytes },
    /// Trim or write-zeroes, of up to 4 GiB. Answered by [`Answer::Written`].
    Zero { offset: u64, len: u64 },
    /// Block status, of up to 4 GiB. Answered by [`Answer::Map`].
    Map { offset: u64, len: u64 },
}

#[derive(Clone, Debug)]
pub enum Answer {
    /// Covers the range exactly, in order.
    Read(Vec<Chunk>),
    /// The change is durable.
    Written,
    /// Covers a prefix of the range, which is not empty.
    Map(Vec<Run>),
}

impl Answer {
    /// The bytes of data that it keeps in memory.
    pub(crate) fn data_len(&self) -> u64 {
        let Answer::Read(chunks) = self else { return 0 };
        chunks.iter().filter(|chunk| matches!(chunk, Chunk::Data(_))).map(Chunk::len).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Chunk {
    Data(Bytes),
    /// This many bytes of zeros.
    Zero(u64),
}

impl Chunk {
    pub(crate) fn len(&self) -> u64 {
        match self {
            Chunk::Data(data) => data.len() as u64,
            Chunk::Zero(len) => *len,
        }
    }
}

/// A stretch that is either a hole, which reads as zeros, or may hold data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    pub len: u64,
    pub hole: bool,
}

/// Why a request failed. The connection stays open. Clients that use structured replies are also
/// given the text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// `EIO`
    Io(&'static str),
    /// `EINVAL`
    Invalid(&'static str),
    /// `ENOSPC`
    NoSpace(&'static str),
    /// `EOVERFLOW`
    TooLong(&'static str),
}
