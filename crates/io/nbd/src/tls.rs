//! What follows `NBD_OPT_STARTTLS`.

use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use twinsite_identity::{Anonymous, Credential, Identity, Role};

use crate::ConnectionError;

/// Left to itself, rustls would read 4 KiB with each system call.
const READ_AHEAD: usize = 64 << 10;

#[derive(Clone)]
pub struct Tls {
    acceptor: TlsAcceptor,
    pub(crate) required: bool,
}

impl Tls {
    /// A client may use it or not, and may show a host's certificate or none.
    pub fn offered(credential: &Credential) -> Tls {
        Tls { acceptor: credential.server(Anonymous::Admitted).into(), required: false }
    }

    /// A client learns nothing until it has shown a host's certificate.
    pub fn required(credential: &Credential) -> Tls {
        Tls { acceptor: credential.server(Anonymous::Refused).into(), required: true }
    }

    /// Also returns the host's name, if it proved one.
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
