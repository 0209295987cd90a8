//! Tokens, and certificates for keys that never leave their machines. See `journal/joining.md`.

use std::io;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use rcgen::SubjectPublicKeyInfo;
use rustls::RootCertStore;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;

use crate::authority::CERTIFICATE_START;
use crate::command::addresses_in;
use crate::credential::terms_of;
use crate::{Authority, Credential, Error, Identity, Role, Terms, identity, tls};

const TOKEN_START: &str = "twinsite-join";

/// The manager's address, and a short-lived credential that may only join. So a joining machine and
/// the manager know each other by mutual TLS, like any other two ends.
#[derive(Clone, Debug)]
pub struct Token {
    pub manager: String,
    pub credential: Credential,
}

impl Token {
    /// The file that has the name of the tokens that count. Another name withdraws them all, whatever
    /// becomes of the catalog or the clock.
    pub fn name_file(authority: &Path) -> PathBuf {
        authority.with_file_name("token-name")
    }

    pub fn current_name(authority: &Path) -> io::Result<String> {
        match std::fs::read_to_string(Token::name_file(authority)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok("token".into()),
            name => Ok(name?.trim().into()),
        }
    }
}

impl FromStr for Token {
    type Err = Error;

    fn from_str(text: &str) -> Result<Token, Error> {
        let [TOKEN_START, manager, key, ref certificates @ ..] =
            Vec::from_iter(text.trim().split(','))[..]
        else {
            return Err(Error::BadToken);
        };
        let block = |kind, body| format!("-----BEGIN {kind}-----\n{body}\n-----END {kind}-----\n");
        let certificates =
            String::from_iter(certificates.iter().map(|it| block("CERTIFICATE", *it)));
        match Credential::parse(&(block("PRIVATE KEY", key) + &certificates)) {
            Ok(credential) => Ok(Token { manager: manager.into(), credential }),
            Err(Error::Expired(_)) => Err(Error::TokenExpired),
            Err(_) => Err(Error::BadToken),
        }
    }
}

/// A credential's file, in its secret part and its public one.
pub struct Parts {
    key: String,
    /// The holder's certificate, and then the authorities that it trusts.
    pub certificates: String,
}

impl Parts {
    /// Also returns the public key, for which the certificates have yet to be issued.
    pub fn generate() -> Result<(Parts, String), Error> {
        let key = crate::authority::generate_key()?;
        Ok((Parts { key: key.serialize_pem(), certificates: String::new() }, key.public_key_pem()))
    }

    pub fn split(file: &str) -> Result<Parts, Error> {
        let start = file.find(CERTIFICATE_START).ok_or(Error::Lacks("a certificate"))?;
        match file.split_at(start) {
            (_, rest) if rest.contains("PRIVATE KEY") => Err(Error::Lacks("a key at its start")),
            (key, rest) => Ok(Parts { key: key.into(), certificates: rest.into() }),
        }
    }

    /// The file with other certificates, if those fit the key, and its credential.
    pub fn with(&self, certificates: &str) -> Result<(String, Credential), Error> {
        let file = self.key.clone() + certificates;
        Credential::parse(&file).map(|credential| (file, credential))
    }
}

/// Whose certificates may be renewed during a rotation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Issuers {
    /// So a stolen credential cannot follow the deployment to its next authority.
    Signing,
    Trusted,
}

impl Authority {
    pub fn token(&self, name: &str, manager: &str, valid_for: Duration) -> Result<String, Error> {
        let longest = Terms::default();
        let expires = SystemTime::now().checked_add(valid_for).unwrap_or(longest.expires);
        let holder = Identity::new(name, Role::Joiner)?;
        let pem = self.sign(&holder, &Terms { expires, ..longest })?.joined();
        let lines = pem.lines().filter(|line| !line.starts_with("-----END"));
        let bodies = lines.map(|line| if line.starts_with("-----BEGIN") { "," } else { line });
        Ok(format!("{TOKEN_START},{manager}{}", String::from_iter(bodies)))
    }

    /// Returns [`Parts::certificates`] for the holder of `public_key`.
    pub fn certify(
        &self,
        public_key: &str,
        holder: &Identity,
        terms: &Terms,
    ) -> Result<String, Error> {
        let key = SubjectPublicKeyInfo::from_pem(public_key)?;
        Ok(self.sign_key(&key, holder, terms)? + &self.trusted)
    }

    /// Returns [`Parts::certificates`] with a new end, even if they have expired, and whom they name.
    pub fn renew(
        &self,
        certificates: &str,
        issuers: Issuers,
        expires: SystemTime,
    ) -> Result<(String, Identity), Error> {
        let old = CertificateDer::from_pem_slice(certificates.as_bytes());
        let old = old.map_err(|_| Error::Lacks("a certificate"))?;
        let (holder, expired) = terms_of(&old)?;
        self.has_issued(&old, issuers, expired).ok_or(Error::OtherAuthority)?;
        let key = SubjectPublicKeyInfo::from_der(identity::parse(&old)?.public_key().raw)?;
        let terms = Terms { expires, addresses: addresses_in(&old).unwrap_or_default() };
        Ok((self.sign_key(&key, &holder, &terms)? + &self.trusted, holder))
    }

    /// Whether the authority that signs now has issued the certificate, and not one that is only trusted.
    pub fn has_signed(&self, certificate: &[u8]) -> bool {
        self.has_issued(&certificate.into(), Issuers::Signing, SystemTime::now()).is_some()
    }

    fn has_issued(
        &self,
        certificate: &CertificateDer,
        issuers: Issuers,
        at: SystemTime,
    ) -> Option<()> {
        let count = if issuers == Issuers::Signing { 1 } else { usize::MAX };
        let trusted = CertificateDer::pem_slice_iter(self.trusted.as_bytes()).flatten();
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(trusted.take(count));
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), tls::provider());
        let at = UnixTime::since_unix_epoch(at.duration_since(SystemTime::UNIX_EPOCH).ok()?);
        verifier.build().ok()?.verify_client_cert(certificate, &[], at).ok().map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rotation::Step;

    #[test]
    fn a_token_is_read_only_whole() {
        let token =
            Authority::generate().unwrap().token("token", "w:1", Duration::from_secs(60)).unwrap();
        let Token { manager, credential } = token.parse().unwrap();
        assert_eq!((&*manager, credential.identity().role()), ("w:1", Role::Joiner));
        for len in (0..token.len() - 4).step_by(7) {
            assert!(matches!(token[..len].parse::<Token>(), Err(Error::BadToken)), "{len}");
        }
    }

    #[test]
    fn an_expired_certificate_is_renewed_but_crosses_a_rotation_only_with_a_token() {
        let dir = tempfile::tempdir().unwrap();
        let file = dir.path().join(Authority::FILE);
        let first = Authority::open_or_create(&file).unwrap();
        let (parts, public_key) = Parts::generate().unwrap();
        let holder = Identity::new("a1", "node/a/1".parse().unwrap()).unwrap();
        let past = Terms { expires: SystemTime::now() - Duration::from_secs(9), addresses: vec![] };
        let old = first.certify(&public_key, &holder, &past).unwrap();
        let renews = |authority: Authority| {
            [Issuers::Signing, Issuers::Trusted].map(|issuers| {
                let renewed = authority.renew(&old, issuers, Terms::default().expires);
                renewed.is_ok_and(|(new, _)| *parts.with(&new).unwrap().1.identity() == holder)
            })
        };
        assert_eq!(renews(first), [true, true]);
        assert_eq!(renews(Authority::generate().unwrap()), [false, false]);
        assert_eq!(renews(Step::Begin.take(&file, false).unwrap()), [true, true]);
        assert_eq!(renews(Step::Switch.take(&file, false).unwrap()), [false, true]);
        assert_eq!(renews(Step::Finish.take(&file, false).unwrap()), [false, false]);
    }
}
