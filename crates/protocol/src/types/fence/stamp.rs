//! Keeps the write of a host that has gone from landing on those of the connection that replaced it.
//!
//! Before a connection's first write, its gateway gives the volume a new [`WriterStamp`] in the log.
//! Every write carries a stamp that was current before its client was last known to be there, and
//! the log refuses it unless that stamp is still current. The gateway then checks that the client
//! still waits for the write, and only if so sends it again with the current stamp.
//!
//! So a write that lands after a new connection's first write was still awaited after that
//! connection had begun to write, and the two are concurrent. Unlike a fence, this shuts no live
//! host out. It applies wherever no seat keeps the writers apart: to shared volumes and anonymous clients.
//!
//! A client can be checked only a few times for each reply. So a connection whose writes keep being
//! refused puts a [`StampHold`] on the stamp, and new writers then wait before they change it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::types::ids::newtype;

newtype! {
    /// A random number. Stamps are only compared for equality, so a log that has gone back in a
    /// promotion does not take a later one for current.
    WriterStamp(u32)
}

newtype! {
    /// A random number by which the log knows the connection that has asked for a hold.
    ConnectionNonce(u64)
}

/// How long a new writer must wait before it changes the stamp. Such a change ends the hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StampHold {
    Short,
    Medium,
    Long,
}

impl StampHold {
    /// The longest leaves a new writer half of the time that its first write may wait.
    pub fn duration(self) -> Duration {
        Duration::from_millis(match self {
            StampHold::Short => 250,
            StampHold::Medium => 1500,
            StampHold::Long => 4000,
        })
    }
}
