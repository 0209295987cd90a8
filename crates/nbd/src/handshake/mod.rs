//! The first phase: the client learns about the exports, and picks one.

mod negotiation;
mod options;

use std::time::Duration;

use bytes::BufMut;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use self::negotiation::{Negotiation, Step};
use crate::wire::{handshake_flag, magic};
use crate::{Backend, ConnectionError};

/// Far more than any honest option needs: a name is at most 4 KiB.
const OPTION_MAX: u32 = 64 << 10;

/// What the client chose.
pub(crate) struct Session<V> {
    pub(crate) name: String,
    pub(crate) volume: V,
    pub(crate) terms: Terms,
}

/// What requests are checked against.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Terms {
    pub(crate) size: u64,
    pub(crate) structured: bool,
    pub(crate) block_status: bool,
}

/// Returns nothing if the client leaves in good order. Reads no byte beyond the last option.
pub(crate) async fn run<B: Backend>(
    reader: &mut (impl AsyncRead + Unpin),
    writer: &mut (impl AsyncWrite + Unpin),
    backend: &B,
    timeout: Duration,
) -> Result<Option<Session<B::Volume>>, ConnectionError> {
    let flags = within(timeout, greet(reader, writer)).await?;
    let mut negotiation = Negotiation::new(backend, flags & handshake_flag::NO_ZEROES == 0);
    loop {
        let exchange = async {
            let (code, data) = read_option(reader).await?;
            let (replies, step) = negotiation.handle(code, &data).await?;
            send(writer, &replies).await?;
            Ok(step)
        };
        match within(timeout, exchange).await? {
            Step::Continue => {}
            Step::Leave => return Ok(None),
            Step::Transmit(session) => return Ok(Some(session)),
        }
    }
}

async fn within<T>(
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
) -> Result<(u32, Vec<u8>), ConnectionError> {
    let start = reader.read_u64().await?;
    if start != magic::OPTION {
        return Err(ConnectionError::OptionMagic(start));
    }
    let code = reader.read_u32().await?;
    let len = reader.read_u32().await?;
    if len > OPTION_MAX {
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
