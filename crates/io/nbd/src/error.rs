//! The errors that end a connection.

/// Why a connection ended other than by `NBD_CMD_DISC`.
#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    #[error("the client went away")]
    Gone,
    /// Anything on the way can cause that, so the client may be about to reconnect.
    #[error("the TCP connection was reset")]
    Reset,
    #[error("the client stalled in the handshake")]
    HandshakeTimeout,
    #[error("the client does not speak fixed newstyle NBD (its flags are {0:#x})")]
    ClientFlags(u32),
    #[error("an option starts with {0:#x}, which is not NBD")]
    OptionMagic(u64),
    #[error("an option of {0} bytes is too long")]
    OptionTooLong(u32),
    #[error("the client sent too many options that name no volume")]
    TooManyOptions,
    #[error("no volume is called {0:?}, or it is not attached to this host")]
    UnknownExport(String),
    #[error("{0}")]
    Refused(String),
    #[error("the client asked for a volume without TLS, which is required")]
    TlsRequired,
    #[error("the client's certificate is not a host's")]
    NotAHost,
    #[error("a request starts with {0:#x}, which is not NBD")]
    RequestMagic(u32),
    #[error("the client stalled while it held memory that others were waiting for")]
    SlowClient,
    #[error(transparent)]
    Socket(std::io::Error),
}

impl From<std::io::Error> for ConnectionError {
    fn from(error: std::io::Error) -> ConnectionError {
        use std::io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        match error.kind() {
            BrokenPipe | ConnectionReset | UnexpectedEof => ConnectionError::Gone,
            _ => ConnectionError::Socket(error),
        }
    }
}
