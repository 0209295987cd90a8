//! Why a connection closed, or never opened.

use twinsite_protocol::ids::Peer;

use crate::wire::{FrameError, HelloError};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("the peer closed the connection")]
    Closed,
    #[error("the handshake timed out")]
    TimedOut,
    #[error(transparent)]
    Hello(#[from] HelloError),
    #[error("{expected:?} was dialled, but {found:?} is at that address")]
    Misdirected { expected: Peer, found: Peer },
    #[error("the peer did not follow the handshake")]
    Handshake,
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("the peer let {0} bytes pile up unread")]
    Backlog(usize),
}

impl Error {
    /// Whether a crash or a cut explains it, as opposed to a bug or a wrong setting.
    pub fn is_routine(&self) -> bool {
        matches!(self, Error::Io(_) | Error::Closed | Error::TimedOut)
    }
}
