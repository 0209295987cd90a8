//! Why a connection closed, or never opened.

use std::io;

use twinsite_identity::Identity;
use twinsite_protocol::types::ids::{GroupId, Peer, Site};
use twinsite_protocol::types::version::Version;

use crate::wire::{FrameError, HelloError};

/// Why a connection failed or was refused.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("TLS failed: {0}")]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Certificate(#[from] twinsite_identity::Error),
    #[error("{0} takes no part in I/O")]
    NotAPeer(Identity),
    #[error("{0:?} may not connect to this process")]
    NotAllowed(Peer),
    #[error("{0:?} has been removed")]
    Revoked(Peer),
    #[error("{proven:?} claims to be {claimed:?}")]
    WrongIdentity { proven: Peer, claimed: Peer },
    #[error("the peer claims to be in site {0}, which its certificate does not say")]
    FalseSite(Site),
    #[error("the peer reports on {0:?} without that group's key")]
    WrongGroupKey(GroupId),
    /// Peers send no TLS `close_notify`, because a truncated frame is never delivered anyway.
    #[error("the peer closed the connection")]
    Closed,
    #[error("the handshake timed out")]
    TimedOut,
    #[error(transparent)]
    Evicted(#[from] twinsite_handshakes::Evicted),
    #[error(transparent)]
    Hello(#[from] HelloError),
    #[error("the peer knows no version after {0}, and a later one is now in force; upgrade it")]
    LeftBehind(Version),
    #[error("{expected:?} was dialled, but {found:?} is at that address")]
    Misdirected { expected: Peer, found: Peer },
    #[error("{0:?} was dialled, but this process does not run that lane")]
    NoSuchLane(Peer),
    #[error("the peer did not follow the handshake")]
    Handshake,
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("the peer let {0} bytes pile up unread")]
    Backlog(usize),
}

impl Error {
    /// Whether a crash, a partition or overload explains the error, rather than a bug or a wrong
    /// setting.
    pub fn is_routine(&self) -> bool {
        matches!(self, Error::Io(_) | Error::Closed | Error::TimedOut | Error::Evicted(_))
    }
}
