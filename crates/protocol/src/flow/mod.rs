//! Flow control: which request goes next, and which must wait or fail.
//!
//! It has four aims. Small writes, which databases wait for, are never queued while there is
//! capacity, and overtake bulk. An overloaded link or disk stays busy. One group's flood or stall
//! is felt by that group. And every request is answered within 10 s. All its constants are in
//! [`tuning`].
//!
//! # Where a write can wait
//!
//! | Place | It waits for | What bounds the queue | Order |
//! |---|---|---|---|
//! | The host's socket | Room in the [`Budget`] | The host | A group's connections in turn |
//! | Its lane at the gateway | The operator's [`IoLimit`], and the lane's `Window` | The budget | `FairQueue` |
//! | The leader | Leases, and for bulk the `Window` of `Admission` | The gateways' windows | Groups in turn, then `FairQueue` |
//! | The link and the journals | Their speed | The leaders' windows | First in, first out |
//!
//! The last row cannot reorder anything, so it is kept nearly empty. The leader's queue is where
//! groups compete, and is kept just long enough for that. The backlog of an overload gathers in the
//! gateway, where each request's age is known and failing it costs nothing. Only beyond the budget
//! does it stay in the sockets. A read takes the first two steps, and then goes to the store.
//!
//! Two things slow writes down for other reasons: a resync that they outrun (auto-converge, in the
//! node's `resync` module), and a checkpoint that falls behind (in the storage engine).
//!
//! # The two feedback algorithms
//!
//! A `Window` scales its limit by the target latency over the measured one. A gateway's aims at
//! 400 ms and a leader's at a queue of about 1 ms, so they do not fight: the leader's sets the
//! rate, and the gateway's only decides how much of the backlog waits at the leader. A third paces
//! the disks during a resync.
//!
//! The `Throttle` gives resync what live writes leave of the link. It must yield to a queue a tenth
//! as long, so it times receipts that no disk has delayed, and is a separate algorithm.
//!
//! # How the 10 s are spent
//!
//! | Age | What happens |
//! |---|---|
//! | 0 | The gateway reads the request's header, which it does at once while the budget has room. |
//! | 2 s | The request is urgent. Urgent requests get half of their lane, the oldest first. |
//! | 8 s | If it has not been started, it fails. If its connection is waiting for the budget, so does all that is queued behind it, which may be just as old. |
//! | 8.7 s | No more of it is sent. If it was started late, the older half of its lane's queue fails too, so that the rest have time to finish. |
//! | 9.2 s | Its parts have expired and can no longer land, so it fails. |
//!
//! # Write barriers
//!
//! Three more waits exist for correctness, and no tuning may remove them. Each keeps a write that
//! its host has given up on from landing on top of the host's later writes.
//!
//! - **Abandoned writes.** A volume's writes wait for those that were sent for a connection that
//!   has closed. See the gateway's `write_barriers` module.
//! - **Prior connections.** A connection's first write waits until each earlier connection has
//!   ended or is known to be alive, which the NBD server finds out. It then waits in the gateway
//!   for the writes that those connections have submitted.
//! - **Resuming.** A gateway that starts sends no write until its earlier ones have expired. One
//!   that was paused first looks for hosts that have left. See [`crate::gateway`].

mod admission;
mod budget;
mod fair_queue;
mod probe_rtt;
mod rtt;
mod throttle;
mod token_bucket;
pub mod tuning;
mod window;

pub(crate) use self::admission::{Admission, Ticket};
pub use self::budget::{Account, Budget, Permit};
pub(crate) use self::fair_queue::{FairQueue, Queued};
pub(crate) use self::probe_rtt::ProbeRtt;
pub(crate) use self::throttle::{Throttle, Urgency};
pub use self::token_bucket::IoLimit;
pub(crate) use self::token_bucket::TokenBucket;
pub(crate) use self::window::Window;

/// The bytes that a request with this payload counts for in queues and windows.
pub(crate) fn cost(payload: u64) -> u64 {
    payload + tuning::REQUEST_OVERHEAD
}
