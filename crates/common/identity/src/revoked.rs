//! The names whose certificates a process refuses.

use std::collections::BTreeSet;
use std::sync::{Arc, RwLock};

use rustls::CertificateError;
use rustls::pki_types::CertificateDer;

use crate::credential::terms_of;

/// A set that only grows, and that its clones share. It has names and not serial numbers, so that no
/// renewal or new authority brings a holder back.
#[derive(Clone, Debug, Default)]
pub struct Revoked(Arc<RwLock<BTreeSet<String>>>);

impl Revoked {
    pub fn add(&self, names: &BTreeSet<String>) {
        self.0.write().expect("no holder of the lock can panic").extend(names.iter().cloned());
    }

    pub fn contains(&self, name: &str) -> bool {
        self.0.read().expect("no holder of the lock can panic").contains(name)
    }

    pub fn names(&self) -> BTreeSet<String> {
        self.0.read().expect("no holder of the lock can panic").clone()
    }

    pub(crate) fn check(&self, certificate: &CertificateDer) -> Result<(), rustls::Error> {
        match terms_of(certificate) {
            Ok((holder, _)) if self.contains(holder.name()) => {
                Err(CertificateError::Revoked.into())
            }
            _ => Ok(()),
        }
    }
}
