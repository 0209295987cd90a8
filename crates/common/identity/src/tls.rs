//! The one way in which twinsite speaks TLS: version 1.3, by ring, with no resumption.

use std::sync::Arc;

use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self, cipher_suite};
use rustls::pki_types::ServerName;
use rustls::version::TLS13;
use rustls::{CipherSuite, ClientConfig, ServerConfig};

use crate::Credential;
use crate::verifier::Clients;

pub(crate) const SERVER_NAME: &str = "twinsite.invalid";

/// What every server's certificate is valid for. So the handshake shows only that a server is of
/// this cluster, and a client must go on to check [`Identity::of_peer`](crate::Identity::of_peer).
pub fn server_name() -> ServerName<'static> {
    SERVER_NAME.try_into().expect("it is a valid name")
}

/// What becomes of a client with no certificate. One with a bad certificate is always refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Anonymous {
    Refused,
    Admitted,
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange: see journal/mutual-tls.md")]
pub(crate) fn provider() -> Arc<CryptoProvider> {
    // The cheapest first.
    let cipher_suites = vec![
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    Arc::new(CryptoProvider { cipher_suites, ..ring::default_provider() })
}

impl Credential {
    pub fn client(&self) -> Arc<ClientConfig> {
        let mut config = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has suites of TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(self.current.clone())
            .with_client_cert_resolver(self.current.clone());
        config.resumption = Resumption::disabled();
        config.into()
    }

    pub fn server(&self, anonymous: Anonymous) -> Arc<ServerConfig> {
        self.server_with(provider(), anonymous)
    }

    /// A server for NBD clients. It offers only ChaCha20-Poly1305, whose keys never wear out.
    ///
    /// With AES-GCM, rustls asks for a key update after 2^24 records. If that finds GnuTLS in an
    /// interrupted send, it sends a record twice, which shifts the payload of one of QEMU's writes.
    pub fn server_for_hosts(&self, anonymous: Anonymous) -> Arc<ServerConfig> {
        let mut provider = Arc::unwrap_or_clone(provider());
        provider
            .cipher_suites
            .retain(|it| it.suite() == CipherSuite::TLS13_CHACHA20_POLY1305_SHA256);
        self.server_with(provider.into(), anonymous)
    }

    fn server_with(
        &self,
        provider: Arc<CryptoProvider>,
        anonymous: Anonymous,
    ) -> Arc<ServerConfig> {
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has suites of TLS 1.3")
            .with_client_cert_verifier(Arc::new(Clients {
                current: self.current.clone(),
                anonymous,
            }))
            .with_cert_resolver(self.current.clone());
        config.send_tls13_tickets = 0;
        config.ignore_client_order = true;
        config.into()
    }
}
