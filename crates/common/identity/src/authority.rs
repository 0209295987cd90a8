//! The cluster's certificate authority. Its key is kept off the cluster's machines, or else by the
//! manager, so that machines can [join](crate::joining).

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, PublicKeyData, SanType,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::credential::Pem;
use crate::tls::SERVER_NAME;
use crate::{Credential, Error, Identity, identity, secret};

pub(crate) const CERTIFICATE_START: &str = "-----BEGIN CERTIFICATE";
const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

/// A certificate authority, which issues credentials.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    /// Its own certificate, and during a rotation that of the other authority too.
    pub(crate) trusted: String,
    /// Its key as certified by its predecessor, that one's likewise, and so on, or nothing. Holders
    /// show these with their own certificates, so that an etcd which still trusts only an earlier
    /// authority accepts them.
    cross_certificates: String,
}

/// A certificate is valid from the distant past, so that a slow clock refuses nobody.
#[derive(Clone, Debug)]
pub struct Terms {
    pub expires: SystemTime,
    /// Host names and IP addresses, for the sake of clients that are not twinsite.
    pub addresses: Vec<String>,
}

impl Default for Terms {
    fn default() -> Terms {
        Terms { expires: SystemTime::now() + 10 * YEAR, addresses: Vec::new() }
    }
}

impl Authority {
    /// What its file is called, in a folder of credentials.
    pub const FILE: &str = "authority.key";

    pub fn generate() -> Result<Authority, Error> {
        Authority::parse(&generate_pem()?)
    }

    /// Makes the file if there is none.
    pub fn open_or_create(path: &Path) -> Result<Authority, Error> {
        if !path.try_exists().map_err(|error| Error::from(error).in_file(path))? {
            secret::write(path, &generate_pem()?)?;
        }
        Authority::load(path)
    }

    /// During a rotation it trusts the other authority too.
    pub fn load(path: &Path) -> Result<Authority, Error> {
        let mut authority = Authority::open(path)?;
        for other in [Authority::next(path), Authority::old(path)] {
            if other.exists() {
                authority.trusted += &Authority::open(&other)?.trusted;
            }
        }
        Ok(authority)
    }

    /// Where a rotation keeps the authority that does not sign yet.
    pub(crate) fn next(path: &Path) -> PathBuf {
        path.with_extension("next.key")
    }

    /// Where it keeps the one that signs no longer.
    pub(crate) fn old(path: &Path) -> PathBuf {
        path.with_extension("old.key")
    }

    pub(crate) fn open(path: &Path) -> Result<Authority, Error> {
        Authority::parse(&secret::read(path)?).map_err(|error| error.in_file(path))
    }

    fn parse(text: &str) -> Result<Authority, Error> {
        let start = text.find(CERTIFICATE_START).ok_or(Error::Lacks("a certificate"))?;
        let (key, certificate) = text.split_at(start);
        let key = KeyPair::from_pem(key).map_err(|_| Error::Lacks("a key"))?;
        let issuer = Issuer::from_ca_cert_pem(certificate, key)?;
        let second = certificate.match_indices(CERTIFICATE_START).nth(1);
        let (own, cross) = certificate.split_at(second.map_or(certificate.len(), |it| it.0));
        Ok(Authority { issuer, trusted: own.into(), cross_certificates: cross.into() })
    }

    /// Returns the file of a new authority for the same deployment, which this one may certify.
    pub(crate) fn generate_successor_pem(&self, is_certified: bool) -> Result<String, Error> {
        let (mut params, key) = generate()?;
        let certificate = CertificateDer::from_pem_slice(self.trusted.as_bytes());
        let deployment = certificate.ok().as_ref().and_then(deployment_of);
        let deployment = deployment.ok_or(Error::Lacks("a name"))?;
        params.distinguished_name.push(DnType::OrganizationName, deployment);
        let own = params.self_signed(&key)?.pem();
        if !is_certified {
            return Ok(key.serialize_pem() + &own);
        }
        params.use_authority_key_identifier_extension = true;
        let cross = params.signed_by(&key, &self.issuer)?.pem();
        Ok(key.serialize_pem() + &own + &cross + &self.cross_certificates)
    }

    /// Writes the file that [`Credential::load`] reads.
    pub fn issue_to(&self, path: &Path, identity: &Identity, terms: &Terms) -> Result<(), Error> {
        secret::write(path, &self.sign(identity, terms)?.joined())
    }

    /// Writes a folder as QEMU and libnbd expect one. It suits etcd too.
    pub fn issue_to_folder(
        &self,
        dir: &Path,
        holder: &Identity,
        terms: &Terms,
    ) -> Result<(), Error> {
        let Pem { key, certificate, authority } = self.sign(holder, terms)?;
        let end = if holder.role().serves() { "server" } else { "client" };
        std::fs::create_dir_all(dir).map_err(|error| Error::from(error).in_file(dir))?;
        secret::write(&dir.join(format!("{end}-key.pem")), &key)?;
        secret::write(&dir.join(format!("{end}-cert.pem")), &certificate)?;
        secret::write(&dir.join("ca-cert.pem"), &authority)
    }

    /// Creates an authority that exists only in memory.
    pub fn issue(&self, identity: &Identity, terms: &Terms) -> Result<Credential, Error> {
        Credential::parse(&self.sign(identity, terms)?.joined())
    }

    pub(crate) fn sign(&self, identity: &Identity, terms: &Terms) -> Result<Pem, Error> {
        let key = generate_key()?;
        let certificate = self.sign_key(&key, identity, terms)?;
        Ok(Pem { key: key.serialize_pem(), certificate, authority: self.trusted.clone() })
    }

    pub(crate) fn sign_key(
        &self,
        key: &impl PublicKeyData,
        identity: &Identity,
        terms: &Terms,
    ) -> Result<String, Error> {
        let mut params = CertificateParams::default();
        if identity.role().serves() {
            params =
                CertificateParams::new([&terms.addresses[..], &[SERVER_NAME.into()]].concat())?;
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        params.subject_alt_names.push(SanType::URI(identity.uri().try_into()?));
        params.distinguished_name = subject(identity.name());
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        // The authority's own end, two thousand years off, is also the latest that can be asked for.
        params.not_after = terms.expires.min(params.not_after.into()).into();
        Ok(params.signed_by(key, &self.issuer)?.pem() + &self.cross_certificates)
    }
}

/// A deployment has the name of its first authority, which the later ones state as their organization.
pub(crate) fn deployment_of(authority: &CertificateDer) -> Option<String> {
    let certificate = identity::parse(authority).ok()?;
    let subject = certificate.subject();
    let name = subject.iter_organization().chain(subject.iter_common_name()).next()?;
    name.as_str().ok().map(str::to_owned)
}

/// P-256 is as strong as the sessions' own keys, and far cheaper to check than P-384, which is also
/// accepted. See `journal/a-lab-of-a-thousand.md`.
pub(crate) fn generate_key() -> Result<KeyPair, Error> {
    Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}

fn generate_pem() -> Result<String, Error> {
    let (params, key) = generate()?;
    Ok(key.serialize_pem() + &params.self_signed(&key)?.pem())
}

fn generate() -> Result<(CertificateParams, KeyPair), Error> {
    let (mut params, key) = (CertificateParams::default(), generate_key()?);
    // With a name of its own, another cluster's certificate is unknown rather than forged.
    let tail = key.public_key_raw().last_chunk().expect("a key is longer than 8 bytes");
    params.distinguished_name = subject(&format!("twinsite {:016x}", u64::from_be_bytes(*tail)));
    // The only authorities that stand below it are its successors.
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    Ok((params, key))
}

fn subject(name: &str) -> DistinguishedName {
    let mut subject = DistinguishedName::new();
    subject.push(DnType::CommonName, name);
    subject
}

#[test]
fn an_authority_on_p_384_certifies_new_keys_on_p_256() {
    let (params, _) = generate().unwrap();
    let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P384_SHA384).unwrap();
    let old = Authority::parse(&(key.serialize_pem() + &params.self_signed(&key).unwrap().pem()));
    let identity = Identity::new("manager", crate::Role::Manager).unwrap();
    let holder = old.unwrap().issue(&identity, &Terms::default()).unwrap();
    let (certificate, signature) = holder.sign(b"one");
    assert!(holder.signer_of(b"one", &certificate, &signature).is_some());
    let parsed = identity::parse(&certificate).unwrap();
    assert_eq!(parsed.public_key().subject_public_key.data.len(), 1 + 2 * 32);
}
