//! The interface between the NBD server and the storage that it serves.

use std::net::IpAddr;

use bytes::Bytes;
use tokio::time::Instant;

use crate::{ClientProbe, Reply};

/// The store behind the server. It lives on the server's thread, so it need not be `Send`.
pub trait Backend {
    /// The backend's handle for one connection's export.
    type Volume;

    /// The backend's capacity for one request. Dropping the permit releases that capacity.
    type Permit;

    /// The names of the exports that a client may use. `host` is the name in its certificate.
    fn list(&self, host: Option<&str>) -> Vec<String>;

    /// Looks an export up during the handshake, which may wait a few seconds for the answer.
    fn find(
        &self,
        name: &str,
        host: Option<&str>,
    ) -> impl Future<Output = Option<Export<Self::Volume>>>;

    /// The same, for a backend that also wants the client's `address`, which is known over TCP.
    fn find_from(
        &self,
        _address: Option<IpAddr>,
        name: &str,
        host: Option<&str>,
    ) -> impl Future<Output = Option<Export<Self::Volume>>> {
        self.find(name, host)
    }

    /// Fails, with the reason, if the size of an export that has been found must not be told.
    fn check_size(&self, _: &Self::Volume) -> Result<(), &'static str> {
        Ok(())
    }

    /// Called when the client has chosen the export. The handshake completes when this future does.
    /// An error refuses the client, with the given reason.
    fn open(&self, _: &Self::Volume) -> impl Future<Output = Result<(), &'static str>> {
        std::future::ready(Ok(()))
    }

    /// Called when the handshake is complete, before the first request is read.
    fn connected(&self, _: &Self::Volume, _: ClientProbe) {}

    /// Called when the connection ends in a way that may make the client reconnect and send a write
    /// again: it failed or was reset, a request was unanswered or its reply had not arrived, or the
    /// last write got an error.
    fn lost(&self, _: &Self::Volume) {}

    /// Called when the connection ends in any other way, provided that the client has sent a request
    /// or `NBD_CMD_DISC`. A client that sent neither may have timed out in the handshake and be about
    /// to try again. `by_client` is false for a TCP close without `NBD_CMD_DISC`, which a proxy may
    /// have made.
    fn closed(&self, _: &Self::Volume, _by_client: bool) {}

    /// Waits until the backend has capacity for a request. The connection's later requests wait
    /// behind it.
    fn permit(
        &self,
        volume: &Self::Volume,
        info: RequestInfo,
    ) -> impl Future<Output = Self::Permit>;

    /// Whether a request that has not been submitted yet should fail now, so that the client gets
    /// an answer in time. The server asks this periodically while the request waits.
    fn is_overdue(&self, _: &Self::Volume, _: RequestInfo) -> bool {
        false
    }

    /// Called when a request fails without being submitted, because it or an earlier one was
    /// overdue.
    fn refused(&self, _: RequestInfo) {}

    /// Starts a command, which is aligned, not empty and inside the export. The reply may be sent
    /// at once or later, in any order.
    fn submit(&self, volume: &Self::Volume, command: Command, reply: Reply, permit: Self::Permit);

    /// The connection has ended while the backend still holds some of its replies, which nobody
    /// will read. See [`Reply::connection`].
    fn abandon(&self, connection: ConnectionId);
}

/// A volume that a client has looked up by name.
#[derive(Clone, Debug)]
pub struct Export<V> {
    /// The size in bytes. A connection keeps the size that it was given in the handshake.
    pub size: u64,
    pub volume: V,
}

/// What is known of a request before its payload is read.
#[derive(Clone, Copy, Debug)]
pub struct RequestInfo {
    /// The number of data bytes that the request reads or writes, or that its block status may take.
    pub bytes: u64,
    pub writes: bool,
    /// Whether it only looks at the first sector.
    pub is_glance: bool,
    /// When the request began to wait for the server. See [`Reply::waited`].
    pub since: Instant,
}

/// Identifies a connection. A server never reuses an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// A validated request for the backend. Offsets and lengths are in bytes.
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

/// The successful result of a [`Command`].
#[derive(Clone, Debug)]
pub enum Answer {
    /// Covers the range exactly, in order.
    Read(Vec<Chunk>),
    /// The change is durable.
    Written,
    /// Covers a prefix of the range, which is not empty.
    Map(Vec<Run>),
}

/// One part of the result of a read.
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

/// An extent of `len` bytes that either is a hole, which reads as zeros, or may hold data.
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
