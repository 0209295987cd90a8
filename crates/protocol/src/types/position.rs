//! Names for the places in a shard's log, and for the requests that its entries come from.

use serde::{Deserialize, Serialize};

use crate::types::ids::{GatewayId, Incarnation, newtype};

newtype! {
    /// An entry's number. The first is 1.
    Index(u64)
}

newtype! {
    /// Counts one gateway's requests to one shard.
    RequestId(u64)
}

impl From<RequestId> for u64 {
    fn from(RequestId(number): RequestId) -> u64 {
        number
    }
}

newtype! {
    /// A hash of a request and of a node's clock when it was first sent. A gateway whose memory has
    /// gone back uses its ids again, and this tells such a request from a repeat.
    Fingerprint(u32)
}

newtype! {
    /// A period in which a group has given up no write. A promotion that may lose some begins another,
    /// and that ends every grant and connection. Eras are only compared for equality.
    Era(u32)
}

impl Index {
    pub fn next(self) -> Index {
        Index(self.0 + 1)
    }
}

/// A period in which a shard's members work together without interruption, as in Viewstamped
/// Replication. The nonce keeps a disk that was rolled back from giving two views one name.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct View {
    pub number: u32,
    pub nonce: u32,
    /// That of the configuration in which it was opened.
    pub era: Era,
}

/// An index with a view. Two logs that have an entry at the same position are equal up to there,
/// and of two logs the one that ends at the greater position is the newer.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    pub view: View,
    pub index: Index,
}

/// Identifies a gateway's request, so that a write that was sent again is applied only once.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Origin {
    pub gateway: GatewayId,
    pub incarnation: Incarnation,
    pub id: RequestId,
    /// The gateway has answered every request with a lower id than this.
    pub low_water: RequestId,
    pub fingerprint: Fingerprint,
}
