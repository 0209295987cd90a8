//! Checks again, whenever the credential has changed, that the peer of an open connection is trusted.

use std::sync::{Arc, Weak};

use rustls::pki_types::{CertificateDer, UnixTime};

use crate::credential::{CredentialVersion, Current};
use crate::{Credential, Identity};

/// The certificate with which the other end of a connection authenticated.
pub struct PeerCertificate {
    certificate: Option<CertificateDer<'static>>,
    name: Option<Box<str>>,
    /// When the connection opened. Only a revocation or a change of authority ends it, and not the passing of time.
    shown_at: UnixTime,
    current: Arc<Current>,
    /// The version of the credential that last accepted the certificate.
    accepted_by: Weak<CredentialVersion>,
}

impl Credential {
    /// The certificate of the other end of a handshake that is complete.
    pub fn peer_certificate(&self, connection: &rustls::CommonState) -> PeerCertificate {
        PeerCertificate {
            certificate: connection.peer_certificates().and_then(<[_]>::first).cloned(),
            name: Identity::of_peer(connection).ok().map(|it| it.name().into()),
            shown_at: UnixTime::now(),
            current: self.current.clone(),
            accepted_by: Weak::new(),
        }
    }
}

impl PeerCertificate {
    /// Whether an authority that is trusted now has signed it, and its name has not been revoked.
    /// This is cheap unless the credential
    /// has changed since the last call.
    pub fn is_trusted(&mut self) -> bool {
        if self.name.as_ref().is_some_and(|name| self.current.revoked().contains(name)) {
            return false;
        }
        let version = self.current.get();
        let is_signed = |it| version.clients.verify_client_cert(it, &[], self.shown_at).is_ok();
        let is_trusted = std::ptr::eq(self.accepted_by.as_ptr(), Arc::as_ptr(&version))
            || self.certificate.as_ref().is_some_and(is_signed);
        if is_trusted {
            self.accepted_by = Arc::downgrade(&version);
        }
        is_trusted
    }
}
