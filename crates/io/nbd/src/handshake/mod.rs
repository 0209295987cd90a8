//! The first phase: the client learns about the exports, and picks one.

mod listing;
mod lookout;
mod negotiation;
mod options;
mod pace;

use std::time::Duration;

use bytes::BufMut;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use self::lookout::Lookout;
use self::negotiation::Negotiation;
pub(crate) use self::pace::Pace;
use crate::wire::{handshake_flag, magic, option};
use crate::{ConnectionError, Exports, Origin};

/// The longest option that is accepted, in bytes. Valid options are shorter, because a name is at
/// most 4 KiB.
const OPTION_MAX: u32 = 8 << 10;

/// The same for [`option::GUEST`] on a Unix socket, which lists all the disks of a guest.
const GUEST_OPTION_MAX: u32 = 256 << 10;

/// The export that the client chose, and the features that it negotiated.
pub(crate) struct Session {
    /// The volume's own name.
    pub(crate) name: String,
    pub(crate) fences_late_writes: bool,
    pub(crate) may_be_relayed: bool,
    pub(crate) negotiated: Negotiated,
    pub(crate) bitmaps: Vec<u64>,
}

/// The export's size in bytes and the negotiated features, against which requests are validated.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Negotiated {
    pub(crate) is_read_only: bool,
    pub(crate) size: u64,
    pub(crate) structured: bool,
    pub(crate) contexts: Selected,
}

/// The contexts for which block status is answered.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Selected {
    pub(crate) allocation: bool,
    pub(crate) bitmaps: u8,
}

impl Selected {
    pub(crate) fn count(self) -> u64 {
        u64::from(self.allocation) + u64::from(self.bitmaps)
    }
}

/// Whether TLS is available, required or already started on a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Security<'a> {
    Unavailable,
    Offered,
    Required,
    Started { host: Option<&'a str> },
}

impl<'a> Security<'a> {
    fn host(self) -> Option<&'a str> {
        if let Security::Started { host } = self { host } else { None }
    }
}

/// How a round of option negotiation ended.
pub(crate) enum Ending<V> {
    /// The client sent `NBD_OPT_ABORT`.
    Leave,
    /// Negotiation begins afresh inside TLS, and nothing agreed so far counts.
    StartTls,
    Transmit(V, Session),
}

/// A connection on which the initial greeting and flags have been exchanged.
pub(crate) struct Handshake {
    padded: bool,
    pub(crate) origin: Origin,
    timeout: Duration,
}

impl Handshake {
    pub(crate) async fn begin(
        reader: &mut (impl AsyncRead + Unpin),
        writer: &mut (impl AsyncWrite + Unpin),
        origin: Origin,
        timeout: Duration,
    ) -> Result<Handshake, ConnectionError> {
        let flags = within(timeout, greet(reader, writer)).await?;
        Ok(Handshake { padded: flags & handshake_flag::NO_ZEROES == 0, origin, timeout })
    }

    /// Handles options until one ends the negotiation. It reads no byte beyond that option, so that
    /// plaintext cannot be injected into the TLS stream that may follow.
    pub(crate) async fn negotiate<B: Exports>(
        &self,
        reader: &mut (impl AsyncRead + Unpin),
        writer: &mut (impl AsyncWrite + Unpin),
        backend: &B,
        security: Security<'_>,
    ) -> Result<Ending<B::Volume>, ConnectionError> {
        let mut negotiation = Negotiation::new(backend, self.padded, self.origin, security);
        let reader = &mut Lookout::new(reader);
        loop {
            let (code, data) = within(self.timeout, read_option(reader, self.origin)).await?;
            let (replies, ending) = tokio::select! {
                biased;
                error = reader.hang_up(), if lookout::is_needed_for(code) => return Err(error),
                handled = negotiation.handle(code, &data) => handled?,
            };
            if reader.is_ahead() && matches!(ending, Some(Ending::StartTls | Ending::Transmit(..)))
            {
                return Err(ConnectionError::Refused("it did not wait for its claim".into()));
            }
            within(self.timeout, async { Ok(send(writer, &replies).await?) }).await?;
            if let Some(ending) = ending {
                return Ok(ending);
            }
            // Each option is a step of its own, however many have arrived. See `pace.rs`.
            tokio::task::yield_now().await;
        }
    }
}

pub(crate) async fn within<T>(
    timeout: Duration,
    step: impl Future<Output = Result<T, ConnectionError>>,
) -> Result<T, ConnectionError> {
    tokio::time::timeout(timeout, step).await.map_err(|_| ConnectionError::HandshakeTimeout)?
}

/// Returns the client's flags.
async fn greet(
    reader: &mut (impl AsyncRead + Unpin),
    writer: &mut (impl AsyncWrite + Unpin),
) -> Result<u16, ConnectionError> {
    const OFFERED: u16 = handshake_flag::FIXED_NEWSTYLE | handshake_flag::NO_ZEROES;
    let mut greeting = Vec::new();
    greeting.put_u64(magic::GREETING);
    greeting.put_u64(magic::OPTION);
    greeting.put_u16(OFFERED);
    send(writer, &greeting).await?;

    let flags = reader.read_u32().await?;
    u16::try_from(flags)
        .ok()
        .filter(|flags| flags | handshake_flag::NO_ZEROES == OFFERED)
        .ok_or(ConnectionError::ClientFlags(flags))
}

async fn read_option(
    reader: &mut (impl AsyncRead + Unpin),
    origin: Origin,
) -> Result<(u32, Vec<u8>), ConnectionError> {
    let start = reader.read_u64().await?;
    if start != magic::OPTION {
        return Err(ConnectionError::OptionMagic(start));
    }
    let code = reader.read_u32().await?;
    let len = reader.read_u32().await?;
    let lists_disks = code == option::GUEST && matches!(origin, Origin::Unix(_));
    if len > if lists_disks { GUEST_OPTION_MAX } else { OPTION_MAX } {
        return Err(ConnectionError::OptionTooLong(len));
    }
    let mut data = vec![0; len as usize];
    reader.read_exact(&mut data).await?;
    Ok((code, data))
}

async fn send(writer: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> std::io::Result<()> {
    writer.write_all(bytes).await?;
    writer.flush().await
}
