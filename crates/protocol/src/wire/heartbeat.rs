//! The message that keeps a connection and its leases alive.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::types::ids::newtype;
use crate::types::time::Instant;

newtype! {
    /// Numbers a process's lease checks.
    LeaseCheck(u64)
}

/// The periodic message that shows a process to be alive and renews its peer's lease.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The sender's clock at the time of sending.
    pub(crate) clock: Instant,
    /// The latest reading of the receiver's clock that the sender has received.
    pub(crate) echo: Option<Instant>,
    /// How long ago the sender received that reading. It is used only to measure the round trip.
    pub(crate) echo_held: Duration,
    /// How many group messages the sender has sent on this connection.
    pub(crate) sent: u64,
    /// How many of the receiver's it has received.
    pub(crate) received: u64,
    /// How many of the sender's messages must have arrived for the echo to count as a lease.
    pub(crate) barrier: u64,
    /// The sender's latest lease check, and the receiver's latest that the sender has received.
    pub(crate) check: LeaseCheck,
    pub(crate) check_echo: LeaseCheck,
    /// What the sender has itself found of the path from the receiver.
    pub(crate) verdict: PathVerdict,
    /// Whether that path is to be tested, and has delivered all that it was given.
    pub(crate) wants_padding: bool,
    /// How much longer than usual the sender, being short of CPU time, asks to be waited for.
    pub(crate) plea: Duration,
    /// Whether the last connection between the two ended with a pause of the sender.
    pub(crate) follows_pause: bool,
    /// Whether it is routine, so that it need not wake its receiver. This and the next are not sent.
    #[serde(skip)]
    pub(crate) may_wait: bool,
    /// How long it has lain unread at its receiver. That only corrects measurements, and no lease rests on it.
    #[serde(skip)]
    pub(crate) waited_micros: u32,
}

/// What the pace of a path means for the copies at its ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PathVerdict {
    /// Whether either end has found that the path has failed, so that the two cannot be members
    /// together.
    pub(crate) has_failed: bool,
    /// Whether either end has found that, so lately that neither may be admitted beside the other.
    pub(crate) holds_out: bool,
}
