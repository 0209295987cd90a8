//! The server's side. Each socket is one queue, and a controller has an admin queue and one I/O queue.
//!
//! 1. A new socket has a [`Greeting`], until its Connect command names a host and a subsystem.
//! 2. The driver moves it to the thread of that [`Subsystem`], and says what the host must prove and may see.
//! 3. The subsystem answers all but the I/O commands, which it passes on as [`Event`]s.
//!
//! An I/O command never has data in its capsule. The driver [fetches](Subsystem::fetch) that when it has
//! room, so a namespace that stalls never blocks the socket, and the data shows that the host was still
//! there after it was asked.
//!
//! A queue's memory is bounded by its link's input, [`OUTPUT_MAX`], and the data of the commands that the
//! driver has fetched or answered, of which there are at most [`QUEUE_SIZE_MAX`] beyond that.

mod controller;
mod events;
mod greeting;
mod identify;
mod logs;
mod requests;
mod subsystem;
mod view;
mod wire;

use std::time::Duration;

use bytes::Bytes;

pub use self::greeting::{Connect, Greeting, Refusal};
pub use self::subsystem::{Admission, Association, Subsystem};
pub use self::view::{Access, Namespace, Portal, View};
use crate::pdu::Violation;
use crate::{Status, auth, reservation};

/// The most commands that a host may have in flight on a queue.
pub const QUEUE_SIZE_MAX: u16 = 256;

/// A queue reads no PDU while it has more bytes than this to send.
pub const OUTPUT_MAX: usize = 1 << 20;

/// The most namespaces in a [`View`]. A host keeps 4 bytes for each, whether or not they exist.
pub const NAMESPACES_MAX: usize = 4096;
pub const LAST_NAMESPACE: u32 = 0xffff_fff0;

/// The most controllers that one host may have in a subsystem.
pub const CONTROLLERS_MAX: usize = 32;

/// The most queues of a subsystem that have yet to prove a secret. One more ends the oldest.
pub const UNPROVEN_MAX: usize = 64;

/// How long a caller has to connect, and then to prove its secret.
pub const GREETING_TIME: Duration = Duration::from_secs(10);

/// How long a host has to send data that it is asked for, or to read an excess of output.
pub const TRANSFER_TIME: Duration = Duration::from_secs(30);

/// How often the driver should call [`Subsystem::tick`], and poll a silent [`Greeting`].
pub const TICK: Duration = Duration::from_millis(250);

/// Names a socket in a subsystem. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QueueId(u64);

/// Names an I/O command until it has been completed, or has [failed](Event::Failed).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ticket {
    pub queue: QueueId,
    command: u16,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    /// The driver must complete it, after a fetch if it [has a payload](Request::has_payload).
    Request { ticket: Ticket, controller: u16, namespace: u32, request: Request },
    /// What was fetched.
    Payload(Ticket, Payload),
    /// What was fetched is damaged or invalid. The host is told, so the driver must not complete it.
    Failed(Ticket),
    /// A command would tell the host a namespace's size, or seems to lie beyond it. The driver finds out the
    /// present size, puts that into the view, and [says so](Subsystem::confirm_size).
    SizeNeeded { ticket: Ticket, namespace: u32 },
    /// The queue's tickets mean nothing any more. The driver sends what it can of the output, closes the
    /// socket, and [removes](Subsystem::remove) the queue.
    Ended(Ending),
}

/// A range of a namespace, in bytes. It is not empty, has whole blocks, and lay inside when its command came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub offset: u64,
    pub len: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    /// Answered by [`Answer::Data`].
    Read(Extent),
    Write(Extent),
    Flush,
    /// Its range must read as zeros afterwards.
    Deallocate,
    ChangeReservation,
    /// Answered by [`Answer::Report`].
    ReportReservation,
}

impl Request {
    pub fn has_payload(self) -> bool {
        matches!(self, Request::Write(_) | Request::Deallocate | Request::ChangeReservation)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Payload {
    Write {
        offset: u64,
        data: Bytes,
    },
    /// It has at most [`DEALLOCATION_MAX`](crate::DEALLOCATION_MAX) bytes, and perhaps none.
    Deallocate(Extent),
    Reservation(reservation::Change),
}

#[derive(Clone, Debug)]
pub enum Answer {
    /// A change is durable, since no controller admits to a cache.
    Done,
    /// The parts cover the extent exactly, in order.
    Data(Vec<Bytes>),
    Report(reservation::Report),
}

/// So many zeros, up to [`TRANSFER_MAX`](crate::TRANSFER_MAX), without an allocation.
pub fn zeros(len: usize) -> Bytes {
    static ZEROS: [u8; crate::TRANSFER_MAX] = [0; _];
    Bytes::from_static(&ZEROS[..len])
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Ending {
    #[error("the host has broken the protocol: {0}")]
    Violation(Violation),
    #[error("the host has ended the connection: {0}")]
    Terminated(Violation),
    #[error("the connection was refused with the status {0:?}")]
    Refused(Status),
    #[error("authentication has failed: {0}")]
    Unproven(auth::Failure),
    #[error("the host has taken too long to connect, or has had to make room for other callers")]
    SlowGreeting,
    #[error("the host has taken too long to send or read data")]
    SlowTransfer,
    #[error("the host has sent no keep-alive in time")]
    Silent,
    #[error("the controller has been reset, shut down or closed")]
    ControllerEnded,
}

impl From<Violation> for Ending {
    fn from(violation: Violation) -> Ending {
        Ending::Violation(violation)
    }
}
