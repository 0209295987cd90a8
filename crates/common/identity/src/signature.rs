//! Signs what must be believed later, when somebody else passes it on.

use std::time::Duration;

use rustls::SignatureScheme;
use rustls::pki_types::{CertificateDer, UnixTime};

use crate::{Credential, Identity, identity, tls};

/// What TLS signs begins with spaces, so that no handshake yields a signature of this kind.
const PREFIX: &[u8] = b"twinsite statement\0";

const SCHEMES: [SignatureScheme; 3] = [
    SignatureScheme::ECDSA_NISTP384_SHA384,
    SignatureScheme::ECDSA_NISTP256_SHA256,
    SignatureScheme::ED25519,
];

impl Credential {
    /// The holder's current certificate.
    pub fn certificate(&self) -> Vec<u8> {
        self.current.get().key.cert[0].to_vec()
    }

    /// Returns the current certificate, and its holder's signature of `statement`. The signature is
    /// empty if the key is not of the kind that an [`Authority`](crate::Authority) issues.
    pub fn sign(&self, statement: &[u8]) -> (Vec<u8>, Vec<u8>) {
        let key = &self.current.get().key;
        let signer = key.key.choose_scheme(&SCHEMES);
        let signature = signer.and_then(|it| it.sign(&[PREFIX, statement].concat()).ok());
        (key.cert[0].to_vec(), signature.unwrap_or_default())
    }

    /// Who has signed `statement`, if an authority that is trusted now has issued `certificate`. A
    /// signature outlasts the certificate's expiry.
    pub fn signer_of(
        &self,
        statement: &[u8],
        certificate: &[u8],
        signature: &[u8],
    ) -> Option<Identity> {
        let parsed = identity::parse(certificate).ok()?;
        let expires = u64::try_from(parsed.validity().not_after.timestamp()).ok()?;
        let last_valid = UnixTime::since_unix_epoch(Duration::from_secs(expires));
        let verifier = &self.current.get().clients;
        verifier.verify_client_cert(&CertificateDer::from(certificate), &[], last_valid).ok()?;
        let key = &parsed.public_key().subject_public_key.data;
        let (message, all) =
            ([PREFIX, statement].concat(), tls::provider().signature_verification_algorithms);
        let known = all.mapping.iter().filter(|(scheme, _)| SCHEMES.contains(scheme));
        let mut algorithms = known.filter_map(|(_, algorithms)| algorithms.first());
        let is_signed = algorithms.any(|it| it.verify_signature(key, &message, signature).is_ok());
        Identity::stated_in(&parsed)
            .ok()
            .filter(|it| is_signed && !self.revoked().contains(it.name()))
    }
}

#[cfg(test)]
mod tests {
    use crate::{Authority, Identity, Role, Terms};

    #[test]
    fn a_signature_holds_for_one_statement_and_one_authority() {
        let identity = Identity::new("manager", Role::Manager).unwrap();
        let issue = |authority: &Authority| authority.issue(&identity, &Terms::default()).unwrap();
        let (ours, theirs) = (Authority::generate().unwrap(), Authority::generate().unwrap());
        let (reader, (certificate, signature)) = (issue(&ours), issue(&ours).sign(b"one"));
        let signer = reader.signer_of(b"one", &certificate, &signature);
        assert_eq!(signer.map(|it| it.role()), Some(Role::Manager));
        assert!(reader.signer_of(b"two", &certificate, &signature).is_none());
        assert!(reader.signer_of(b"one", &reader.certificate(), &signature).is_none());
        assert!(issue(&theirs).signer_of(b"one", &certificate, &signature).is_none());
    }
}
