//! What is said about who may write. The rules are in [`crate::log::fence`].
//!
//! - `policy` is the part that the manager also keeps: revoked attachments and the access mode.
//! - `stamp` is the check on hosts that have gone without being fenced.

mod policy;
mod stamp;

use serde::{Deserialize, Serialize};

pub use self::policy::{
    Access, AccessEpoch, Attachment, AttachmentEpoch, Detachment, FencePolicy, NameHash,
    Revocations, Takeover, TakeoverNumber, Writer,
};
pub use self::stamp::{StampHold, WriterStamp};
use crate::types::ids::{GatewayId, Incarnation, newtype};
use crate::types::position::Origin;

/// Says on what authority a write is made. All but the stamp is fixed when the host connects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FencingToken {
    pub attachment: Attachment,
    /// The name in the client's certificate, or else its address. See [`Writer::host`].
    pub host: Option<NameHash>,
    pub connection: Connection,
    pub stamp: WriterStamp,
}

/// How the log knows the connection that a write came by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Connection {
    /// It was made in this epoch, in which the volume was shared, so it needed no session.
    Sessionless(AccessEpoch),
    /// Its session was opened in the log before its handshake completed.
    Session(SessionNumber),
}

impl Default for Connection {
    fn default() -> Connection {
        Connection::Sessionless(AccessEpoch::default())
    }
}

/// Why a connection may not write any more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Fenced {
    #[error("the volume has been detached from this host")]
    Detached,
    #[error("another connection has taken over as the volume's exclusive writer")]
    Replaced,
    #[error("this host lost a connection that was fenced, and may be reconnecting by itself")]
    Reconnected,
}

/// What a node tells the manager about one volume's fences.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FenceStatus {
    pub policy: FencePolicy,
    /// The clients that have a fenced session which they have not closed.
    pub fenced: Vec<Client>,
    /// Whether one of them is known to have lost it, so that its new connections are fenced too.
    pub bars_a_client: bool,
}

newtype! {
    /// Counts the sessions of one run of a gateway.
    SessionNumber(u64)
}

/// The gateway chooses it, so it names the same connection before and after a promotion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionId {
    pub gateway: GatewayId,
    pub incarnation: Incarnation,
    pub number: SessionNumber,
}

impl SessionId {
    pub(crate) fn of(origin: Origin, number: SessionNumber) -> SessionId {
        SessionId { gateway: origin.gateway, incarnation: origin.incarnation, number }
    }
}

/// All that tells one client from another.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Client {
    pub gateway: GatewayId,
    /// The name in its certificate, or else its address. See [`Writer::host`].
    pub host: Option<String>,
}
