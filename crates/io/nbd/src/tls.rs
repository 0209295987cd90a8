//! The TLS handshake that follows `NBD_OPT_STARTTLS`.

use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use twinsite_identity::{Anonymous, Credential, Identity, Role};

use crate::ConnectionError;

/// The size of the read buffer in bytes. Without it, rustls reads only 4 KiB per system call.
const READ_AHEAD: usize = 64 << 10;

/// The server's TLS configuration.
#[derive(Clone)]
pub struct Tls {
    acceptor: TlsAcceptor,
    pub(crate) required: bool,
}

impl Tls {
    /// TLS is optional, and so is a host certificate.
    pub fn offered(credential: &Credential) -> Tls {
        Tls { acceptor: credential.server(Anonymous::Admitted).into(), required: false }
    }

    /// A client must start TLS with a host certificate before it can list or open exports.
    pub fn required(credential: &Credential) -> Tls {
        Tls { acceptor: credential.server(Anonymous::Refused).into(), required: true }
    }

    /// Runs the TLS handshake. Returns the stream, and the host's name if it showed a certificate.
    pub(crate) async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        plain: S,
    ) -> Result<(TlsStream<BufReader<S>>, Option<String>), ConnectionError> {
        let stream = self.acceptor.accept(BufReader::with_capacity(READ_AHEAD, plain)).await?;
        let (_, connection) = stream.get_ref();
        let host = match connection.peer_certificates().map(|_| Identity::of_peer(connection)) {
            None => None,
            Some(Ok(host)) if host.role() == Role::Host => Some(host.name().to_owned()),
            Some(_) => return Err(ConnectionError::NotAHost),
        };
        Ok((stream, host))
    }
}
