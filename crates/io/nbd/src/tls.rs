//! The TLS handshake that follows `NBD_OPT_STARTTLS`.

use std::net::IpAddr;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use twinsite_identity::{Anonymous, Credential, Identity, Role};

use crate::ConnectionError;

/// The server's TLS configuration.
#[derive(Clone)]
pub struct Tls {
    /// For clients on a Unix socket or on loopback.
    local: Terms,
    remote: Terms,
}

impl Tls {
    /// TLS is optional, and so is a host certificate.
    pub fn offered(credential: &Credential) -> Tls {
        Tls { local: Terms::new(credential, false), remote: Terms::new(credential, false) }
    }

    /// A client must start TLS with a host certificate before it can list or open exports.
    pub fn required(credential: &Credential) -> Tls {
        Tls { local: Terms::new(credential, true), remote: Terms::new(credential, true) }
    }

    /// Required of clients on other machines, and offered to the rest.
    pub fn required_beyond_loopback(credential: &Credential) -> Tls {
        Tls { local: Terms::new(credential, false), remote: Terms::new(credential, true) }
    }

    pub(crate) fn terms(&self, address: Option<IpAddr>) -> &Terms {
        let is_local = address.is_none_or(|address| address.to_canonical().is_loopback());
        if is_local { &self.local } else { &self.remote }
    }
}

/// What is asked of one client.
#[derive(Clone)]
pub(crate) struct Terms {
    acceptor: TlsAcceptor,
    pub(crate) required: bool,
}

impl Terms {
    fn new(credential: &Credential, required: bool) -> Terms {
        let anonymous = if required { Anonymous::Refused } else { Anonymous::Admitted };
        Terms { acceptor: credential.server_for_hosts(anonymous).into(), required }
    }

    /// Runs the TLS handshake. Returns the stream, and the host's name if it showed a certificate.
    pub(crate) async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        plain: S,
    ) -> Result<(TlsStream<S>, Option<String>), ConnectionError> {
        let stream = self.acceptor.accept(plain).await?;
        let (_, connection) = stream.get_ref();
        let host = match connection.peer_certificates().map(|_| Identity::of_peer(connection)) {
            None => None,
            Some(Ok(host)) if host.role() == Role::Host => Some(host.name().to_owned()),
            Some(_) => return Err(ConnectionError::NotAHost),
        };
        Ok((stream, host))
    }
}
