//! All that one party needs for TLS, from one file.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustls::RootCertStore;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::sign::CertifiedKey;

use crate::{Anonymous, Error, Identity, Role, identity, secret, tls};

/// How long before its end a credential draws a warning.
const NOTICE: Duration = Duration::from_secs(60 * 24 * 3600);

/// It can exist only if its parts belong together and it had not expired when it was read.
#[derive(Clone)]
pub struct Credential {
    identity: Identity,
    expires: SystemTime,
    pub(crate) key: Arc<CertifiedKey>,
    pub(crate) authority: Arc<RootCertStore>,
}

/// The parts of a credential's file.
pub(crate) struct Pem {
    pub(crate) key: String,
    pub(crate) certificate: String,
    pub(crate) authority: String,
}

impl Pem {
    pub(crate) fn joined(self) -> String {
        self.key + &self.certificate + &self.authority
    }
}

impl Credential {
    pub fn load(path: &Path) -> Result<Credential, Error> {
        let parsed = Credential::parse(&secret::read(path)?);
        let credential = parsed.map_err(|error| error.in_file(path))?;
        if credential.expires < SystemTime::now() + NOTICE {
            let expires = humantime::format_rfc3339_seconds(credential.expires);
            tracing::warn!(%expires, "{} must be renewed soon", path.display());
        }
        Ok(credential)
    }

    /// Loads the credential of a process that knows what it is.
    pub fn load_as(path: &Path, expected: Role) -> Result<Credential, Error> {
        let credential = Credential::load(path)?;
        if credential.identity.role() != expected {
            return Err(Error::SomebodyElses { found: credential.identity, expected }.in_file(path));
        }
        Ok(credential)
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub(crate) fn parse(text: &str) -> Result<Credential, Error> {
        let mut certificates = CertificateDer::pem_slice_iter(text.as_bytes()).flatten();
        let certificate = certificates.next().ok_or(Error::Lacks("a certificate"))?;
        let key = PrivateKeyDer::from_pem_slice(text.as_bytes()).map_err(|_| Error::Lacks("a key"));
        let mut authority = RootCertStore::empty();
        authority.add(certificates.next().ok_or(Error::Lacks("the authority's certificate"))?)?;

        let (identity, expires) = terms_of(&certificate)?;
        if expires < SystemTime::now() {
            return Err(Error::Expired(expires));
        }
        let key = CertifiedKey::from_der(vec![certificate.clone()], key?, &tls::provider())?;
        let credential =
            Credential { identity, expires, key: key.into(), authority: authority.into() };
        let verifier = credential.client_verifier(Anonymous::Refused);
        verifier.verify_client_cert(&certificate, &[], UnixTime::now())?;
        Ok(credential)
    }
}

/// Whom a certificate names, and until when. It does not check who says so.
pub(crate) fn terms_of(certificate: &CertificateDer) -> Result<(Identity, SystemTime), Error> {
    let certificate = identity::parse(certificate)?;
    Ok((Identity::stated_in(&certificate)?, certificate.validity().not_after.to_datetime().into()))
}

impl std::fmt::Debug for Credential {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Credential").field(&self.identity).finish()
    }
}
