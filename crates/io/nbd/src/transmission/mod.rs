//! The transmission phase: a [`Table`] of connections, each a small state machine.
//!
//! A request takes these steps, and usually the first three at once:
//!
//! 1. `table` learns from epoll that a socket is readable, and `inbox` reads it into the table's buffer.
//! 2. `request` validates the header, and `receiver` takes it past each limit and to the backend.
//! 3. The payload is copied out of the buffer, and the request is submitted.
//! 4. The backend answers, `outbox` encodes the answer, and the table's next flush sends it.
//!
//! `connection` notices a hang-up, `probe` finds out whether a client still waits for its replies, and
//! `sightings` when it last did. `receipts` says which of them it has read. The remaining modules handle overload and slow clients: `payload`
//! awaits one that comes in pieces, `shed` fails requests that are overdue, and `slow_buffer` bounds
//! the memory that slow clients hold.

mod client_socket;
mod connection;
mod encode;
mod frames;
mod inbox;
mod outbox;
mod payload;
mod probe;
mod receipts;
mod receiver;
mod request;
mod shed;
mod sightings;
mod slow_buffer;
mod stream;
mod table;
mod turn;

use std::sync::Arc;
use std::sync::atomic::AtomicIsize;

pub use self::receipts::UNSEEN_REPLIES;
use self::slow_buffer::SlowClientBuffer;
pub(crate) use self::stream::Transport;
pub use self::table::{Key, Table, Ticket};
use crate::Limits;

/// The memory that [`Limits`] allow to all connections together. Clones share it, on any thread.
#[derive(Clone)]
pub struct Budgets {
    pub(crate) limits: Limits,
    slow_buffer: Arc<SlowClientBuffer>,
    /// How many bytes may still be read ahead.
    read_ahead: Arc<AtomicIsize>,
}

impl From<Limits> for Budgets {
    fn from(limits: Limits) -> Budgets {
        let slow_buffer = SlowClientBuffer::new(limits.slow_client_bytes);
        let read_ahead = Arc::new(AtomicIsize::new(limits.read_ahead_bytes as isize));
        Budgets { limits, slow_buffer, read_ahead }
    }
}
