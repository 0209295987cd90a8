//! The interface between the NBD server and the storage that it serves.

use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use crate::wire::option;
use crate::{Client, ConnectionError, Process, Ticket};

/// No request is [overdue](Backend::is_overdue) before it has waited this long.
pub const OVERDUE_MIN: Duration = Duration::from_secs(3);

/// What a handshake asks of the storage. It lives on the accepting thread, so it need not be `Send`.
pub trait Exports {
    /// The handle for one connection's export. It is dropped if the handshake goes no further.
    type Volume;

    /// The names of the exports that a client may use. `host` is the name in its certificate.
    fn list(&self, host: Option<&str>) -> Vec<String>;

    /// Looks an export up for a client that only asks about it. This may take some seconds.
    fn find(
        &self,
        name: &str,
        caller: Caller<'_>,
    ) -> impl Future<Output = Result<Export<Self::Volume>, Refusal>>;

    /// The same, for an option whose answer does not include the size. Returns the export's bitmaps.
    fn check_name(
        &self,
        name: &str,
        caller: Caller<'_>,
    ) -> impl Future<Output = Result<Vec<Bitmap>, Refusal>> {
        async move { self.find(name, caller).await.map(|_| Vec::new()) }
    }

    /// The same, for a client that has chosen the export. The handshake completes when this future does.
    fn open(
        &self,
        name: &str,
        caller: Caller<'_>,
    ) -> impl Future<Output = Result<Export<Self::Volume>, Refusal>> {
        self.find(name, caller)
    }

    /// Answers [`option::CLAIM`](crate::wire::option::CLAIM) with a name that carries a grant.
    fn claim(
        &self,
        _name: &str,
        _: Caller<'_>,
        _: Terms,
    ) -> impl Future<Output = Result<String, Refusal>> {
        async { Err(Refusal::Other("this server has no grants".into())) }
    }

    /// Answers [`option::GUEST`](crate::wire::option::GUEST).
    fn hear_of_guest(
        &self,
        _data: &[u8],
        _: Caller<'_>,
    ) -> impl Future<Output = Result<String, Refusal>> {
        async { Err(Refusal::Other("this server has no grants".into())) }
    }

    /// Takes a connection whose handshake is complete, to put it in a [`Table`](crate::Table). All the
    /// connections to one volume must go to the same table.
    fn hand_over(&self, volume: Self::Volume, client: Client);
}

/// What a [`Table`](crate::Table) tells the storage. No method may block.
///
/// Each of a connection's requests is announced, admitted and submitted, before the next is announced.
/// The defaults suit a backend that admits everything.
pub trait Backend {
    /// The backend's handle for one connection.
    type Volume;

    /// A request has begun to arrive. The client has had `checks` checks since its last reply.
    fn announce(&mut self, _: &Self::Volume, _: RequestInfo, _checks: usize) {}

    /// Whether the announced request may be submitted. If that changes, the backend must
    /// [wake](crate::Table::wake) the connection.
    fn is_admitted(&self, _: &Self::Volume) -> bool {
        true
    }

    /// The announced request gives up its place or its admission. It may be announced again.
    fn withdraw(&mut self, _: &Self::Volume) {}

    /// Whether a request that has not been submitted yet should fail now, so that the client gets
    /// an answer in time. The server asks this periodically after [`OVERDUE_MIN`].
    fn is_overdue(&self, _: &Self::Volume, _: RequestInfo) -> bool {
        false
    }

    /// The wait at which a request usually becomes overdue. One that does so sooner may fail half a second late.
    fn deadline(&self) -> Duration {
        OVERDUE_MIN
    }

    /// A request has failed without being submitted, because it or an earlier one was overdue.
    fn refused(&mut self, _: RequestInfo) {}

    /// Starts a command, which is aligned, not empty and inside the export. Replies may come in any order.
    fn submit(&mut self, volume: &Self::Volume, command: Command, ticket: Ticket);

    /// Answers a [check](crate::Table::check). `checks` is as above.
    fn seen(&mut self, _: &Self::Volume, _check: u64, _is_there: bool, _checks: usize) {}

    /// The connection has ended, which withdraws its announced request and drops its checks.
    ///
    /// It `is_answered` if the client itself ended it and has no write to send again: it has had every
    /// reply, and its last write succeeded. Over TCP that takes `NBD_CMD_DISC`, since a proxy may close.
    fn gone(&mut self, _: Self::Volume, _is_answered: bool, _: Result<(), ConnectionError>) {}
}

/// What a check of a client must show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    /// That its socket is open at some moment after the check was asked for. It fails within seconds.
    Fresh,
    /// That its socket has been open within the last moments. If its machine is silent this waits,
    /// unless a newer connection to the export may be waiting for this one.
    Recent,
    /// The same as `Fresh`, if the kernel knows that without sending anything. So over TCP it fails.
    Immediate,
}

/// What is known of a client in its handshake.
#[derive(Clone, Copy, Debug)]
pub struct Caller<'a> {
    /// The name in its certificate.
    pub host: Option<&'a str>,
    pub origin: Origin,
}

/// Where a connection comes from.
#[derive(Clone, Copy, Debug)]
pub enum Origin {
    Tcp(IpAddr),
    /// It has no process if that has ended, or is hidden from the server.
    Unix(Option<Process>),
    /// A stream that was given to [`serve_connection`](crate::rig::serve_connection).
    Stream,
}

impl Origin {
    pub fn address(self) -> Option<IpAddr> {
        if let Origin::Tcp(address) = self { Some(address) } else { None }
    }
}

/// Why a client does not get an export or a grant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The client may use no export of this name.
    Unknown,
    /// The export cannot have a holder, so there is nothing to claim. The text is for the user.
    NothingToClaim(&'static str),
    /// A claim has waited for so long that its caller has to show that it is still there, by making it again.
    Overdue,
    /// The text tells the user what to do.
    Other(String),
}

/// A volume that a client has looked up by name.
#[derive(Clone, Debug)]
pub struct Export<V> {
    /// The size in bytes. A connection keeps the size that it was given in the handshake.
    pub size: u64,
    pub volume: V,
    /// The volume's own name, if the client's name for it may differ.
    pub alias_of: Option<String>,
    /// Whether the client may use several connections at once.
    pub allows_several_connections: bool,
    /// Whether the backend itself stops the late writes of a client that has gone. If not, the server
    /// takes a write only from a client that it has just seen.
    pub fences_late_writes: bool,
    /// Whether the caller may be a proxy, so that what it has read need not have reached the client. Over TCP any may.
    pub may_be_relayed: bool,
    pub is_read_only: bool,
}

impl<V> Export<V> {
    pub fn new(size: u64, volume: V) -> Export<V> {
        Export {
            size,
            volume,
            alias_of: None,
            allows_several_connections: true,
            fences_late_writes: false,
            may_be_relayed: false,
            is_read_only: false,
        }
    }

    pub(crate) fn without_volume(self) -> Export<()> {
        let Export {
            size,
            alias_of,
            allows_several_connections,
            fences_late_writes,
            may_be_relayed,
            is_read_only,
            ..
        } = self;
        Export {
            size,
            volume: (),
            alias_of,
            allows_several_connections,
            fences_late_writes,
            may_be_relayed,
            is_read_only,
        }
    }
}

/// An earlier state of an export, which it offers as the context `qemu:dirty-bitmap:NAME`.
#[derive(Clone, Debug)]
pub struct Bitmap {
    pub name: String,
    /// The backend's own.
    pub id: u64,
}

/// What a claim asks for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Terms {
    pub is_handover: bool,
    /// It counts only for a handover.
    pub is_post_copy: bool,
    pub locks: bool,
}

impl Terms {
    /// The option of the handshake that says so.
    pub fn option(self) -> u32 {
        match (self.is_handover, self.is_post_copy, self.locks) {
            (false, _, false) => option::CLAIM,
            (true, false, false) => option::CLAIM_HANDOVER,
            (true, true, false) => option::CLAIM_POST_COPY,
            (false, _, true) => option::LOCK,
            (true, false, true) => option::LOCK_HANDOVER,
            (true, true, true) => option::LOCK_POST_COPY,
        }
    }

    pub(crate) fn of_option(code: u32) -> Option<Terms> {
        let terms = |bits| Terms {
            is_handover: bits & 1 != 0,
            is_post_copy: bits & 2 != 0,
            locks: bits & 4 != 0,
        };
        (0..8).map(terms).find(|it| it.option() == code)
    }
}

/// What is known of a request before its payload is read.
#[derive(Clone, Copy, Debug)]
pub struct RequestInfo {
    /// The number of data bytes that the request reads or writes, or that its block status may take.
    pub bytes: u64,
    pub writes: bool,
    /// Whether it only looks at the first sector, if at any.
    pub is_glance: bool,
    pub is_flush: bool,
    /// Whether it is a first write whose client has not just been seen. The backend must then make a
    /// [`Proof::Fresh`] check before it admits it.
    pub is_unseen: bool,
    /// When the request began to wait for the server. See [`Ticket::waited`].
    pub since: Instant,
}

/// A validated request for the backend. Offsets and lengths are in bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    /// Answered by [`Answer::Read`].
    Read { offset: u64, len: u64 },
    /// Answered by [`Answer::Written`].
    Write { offset: u64, data: Bytes },
    /// Trim, or write-zeroes that may leave a hole, of up to 4 GiB. Answered by [`Answer::Written`].
    Zero { offset: u64, len: u64 },
    /// Block status, of up to 4 GiB. Answered by [`Answer::Map`].
    Map { offset: u64, len: u64 },
    /// Answered by [`Answer::Written`], unless the client may have been fenced. Acknowledged writes are
    /// durable already, but QEMU flushes before it migrates or saves a guest.
    Flush,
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
    /// A bit for each of the client's [bitmaps](Client::bitmaps) in which the run is dirty.
    pub written: u8,
}

/// Why a request failed. The connection stays open. Clients that use structured replies are also
/// given the text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// `EIO`
    Io(&'static str),
    /// `EIO`. After a write's, every flush gets it too, until a write succeeds.
    Fenced(&'static str),
    /// `EINVAL`
    Invalid(&'static str),
    /// `ENOSPC`
    NoSpace(&'static str),
    /// `EOVERFLOW`
    TooLong(&'static str),
    /// `EPERM`
    ReadOnly,
}
