//! The key and certificates that one process or client needs for TLS, loaded from one file.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, RwLock};
use std::time::{Duration, SystemTime};

use rustls::RootCertStore;
use rustls::client::WebPkiServerVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::CertifiedKey;

use crate::authority::deployment_of;
use crate::{Error, Identity, Revoked, Role, identity, renewal, secret, tls};

/// A warning is logged this long before a credential expires.
const NOTICE: Duration = Duration::from_secs(60 * 24 * 3600);

/// A TLS credential. Its identity is fixed, but its key, its certificate and the authorities that
/// it trusts can be replaced while it is in use.
#[derive(Clone)]
pub struct Credential {
    identity: Identity,
    pub(crate) current: Arc<Current>,
}

/// The version that the next handshake will use, and whom it refuses.
#[derive(Debug)]
pub(crate) struct Current(RwLock<Arc<CredentialVersion>>, Revoked);

/// One version of the file. It can exist only if its parts belong together and it had not expired
/// when it was read.
#[derive(Debug)]
pub(crate) struct CredentialVersion {
    pub(crate) identity: Identity,
    pub(crate) expires: SystemTime,
    pub(crate) key: Arc<CertifiedKey>,
    authorities: Vec<Vec<u8>>,
    deployment: BTreeSet<String>,
    pub(crate) clients: Arc<dyn ClientCertVerifier>,
    pub(crate) servers: Arc<WebPkiServerVerifier>,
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
        Credential::from_file(path, &secret::read(path)?)
    }

    /// Loads a host's credential from a folder as QEMU and libnbd expect one.
    pub fn load_folder(dir: &Path) -> Result<Credential, Error> {
        let public = |name| {
            let path = dir.join(name);
            std::fs::read_to_string(&path).map_err(|error| Error::from(error).in_file(&path))
        };
        let key = secret::read(&dir.join("client-key.pem"))?;
        Credential::from_file(
            dir,
            &[key, public("client-cert.pem")?, public("ca-cert.pem")?].join("\n"),
        )
    }

    /// Loads a credential that must be for the given role, and reloads it whenever the file
    /// changes.
    pub fn load_as(path: &Path, expected: Role) -> Result<Credential, Error> {
        let text = secret::read(path)?;
        let credential = Credential::from_file(path, &text)?;
        if credential.identity.role() != expected {
            return Err(Error::SomebodyElses { found: credential.identity, expected }.in_file(path));
        }
        renewal::follow(path.into(), text, Arc::downgrade(&credential.current))?;
        Ok(credential)
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// A name that is added to these gets no handshake, and is no longer [trusted](crate::PeerCertificate).
    pub fn revoked(&self) -> &Revoked {
        self.current.revoked()
    }

    /// When the current certificate expires.
    pub fn expires(&self) -> SystemTime {
        self.current.get().expires
    }

    /// The public keys of the authorities that it trusts now, which tell one cluster from another.
    pub fn authorities(&self) -> Vec<Vec<u8>> {
        self.current.get().authorities.clone()
    }

    /// The name of its deployment, which outlasts a rotation. There are two during one that 0.3 began.
    pub fn deployment(&self) -> BTreeSet<String> {
        self.current.get().deployment.clone()
    }

    fn from_file(path: &Path, text: &str) -> Result<Credential, Error> {
        let credential = Credential::parse(text).map_err(|error| error.in_file(path))?;
        credential.current.get().warn_if_ending(path);
        Ok(credential)
    }

    pub(crate) fn parse(text: &str) -> Result<Credential, Error> {
        let version = CredentialVersion::parse(text)?;
        let identity = version.identity.clone();
        let current = Current(RwLock::new(version.into()), Revoked::default()).into();
        Ok(Credential { identity, current })
    }
}

impl Current {
    pub(crate) fn revoked(&self) -> &Revoked {
        &self.1
    }

    pub(crate) fn get(&self) -> Arc<CredentialVersion> {
        self.0.read().expect("no holder of the lock can panic").clone()
    }

    pub(crate) fn set(&self, version: CredentialVersion) {
        *self.0.write().expect("no holder of the lock can panic") = version.into();
    }
}

impl CredentialVersion {
    /// The first certificate is the holder's, and the others are the authorities that it trusts. One
    /// that another authority has signed is not trusted, but is shown with the holder's.
    pub(crate) fn parse(text: &str) -> Result<CredentialVersion, Error> {
        let mut certificates = CertificateDer::pem_slice_iter(text.as_bytes()).flatten();
        let certificate = certificates.next().ok_or(Error::Lacks("a certificate"))?;
        let key = PrivateKeyDer::from_pem_slice(text.as_bytes()).map_err(|_| Error::Lacks("a key"));
        let mut trusted = RootCertStore::empty();
        let (chain, roots): (Vec<_>, Vec<_>) = certificates.partition(is_cross_certificate);
        let deployment = roots.iter().filter_map(deployment_of).collect();
        roots.into_iter().try_for_each(|authority| trusted.add(authority))?;
        let authorities =
            trusted.roots.iter().map(|root| root.subject_public_key_info.to_vec()).collect();
        let trusted = Arc::new(trusted);
        let clients = WebPkiClientVerifier::builder_with_provider(trusted.clone(), tls::provider());
        let servers = WebPkiServerVerifier::builder_with_provider(trusted, tls::provider());
        let (Ok(clients), Ok(servers)) = (clients.build(), servers.build()) else {
            return Err(Error::Lacks("the authority's certificate"));
        };

        let (identity, expires) = terms_of(&certificate)?;
        if expires < SystemTime::now() {
            return Err(Error::Expired(expires));
        }
        let key = CertifiedKey::from_der(
            [vec![certificate.clone()], chain].concat(),
            key?,
            &tls::provider(),
        )?;
        clients.verify_client_cert(&certificate, &[], UnixTime::now())?;
        Ok(CredentialVersion {
            identity,
            expires,
            key: key.into(),
            authorities,
            deployment,
            clients,
            servers,
        })
    }

    pub(crate) fn warn_if_ending(&self, path: &Path) {
        if self.expires < SystemTime::now() + NOTICE {
            let expires = humantime::format_rfc3339_seconds(self.expires);
            tracing::warn!(%expires, "{} must be renewed soon", path.display());
        }
    }
}

fn is_cross_certificate(certificate: &CertificateDer) -> bool {
    identity::parse(certificate).is_ok_and(|it| it.issuer() != it.subject())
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
