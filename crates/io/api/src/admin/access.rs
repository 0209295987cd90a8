//! An operator's credential for the admin API.

use std::net::IpAddr;
use std::path::Path;

use twinsite_identity::{Credential, secret};
use ureq::http::Uri;

/// How a client proves its identity to the manager.
#[derive(Clone)]
pub enum Access {
    /// An admin's, an operator's or a viewer's certificate and key, for an `https://` URL.
    Credential(Credential),
    /// A bearer token, for the manager's plain listener on loopback.
    Token(String),
}

/// Why a URL and a credential file cannot be used together.
#[derive(Debug, thiserror::Error)]
pub enum AccessError {
    #[error(transparent)]
    File(#[from] twinsite_identity::Error),
    #[error("{0} is not the URL of a manager: write https://HOST:PORT")]
    BadUrl(String),
    #[error("{0} would carry a token in the clear: plain HTTP is for loopback addresses only")]
    Exposed(String),
    #[error("{0} takes a token, and this file holds none; a certificate needs https://")]
    NotAToken(String),
}

impl Access {
    /// Reads a certificate or a token from `file`, according to the URL's scheme. Also returns the
    /// URL's `HOST:PORT`.
    pub fn load(url: &str, file: &Path) -> Result<(String, Access), AccessError> {
        let bad = || AccessError::BadUrl(url.into());
        let uri: Uri = url.parse().map_err(|_| bad())?;
        let address = uri.authority().filter(|_| matches!(uri.path(), "" | "/")).ok_or_else(bad)?;
        let access = match uri.scheme_str() {
            None | Some("https") => Access::Credential(Credential::load(file)?),
            Some("http") if !is_loopback(address.host()) => {
                return Err(AccessError::Exposed(url.into()));
            }
            Some("http") => match secret::read(file)?.trim() {
                text if text.contains('\n') => return Err(AccessError::NotAToken(url.into())),
                token => Access::Token(token.into()),
            },
            Some(_) => return Err(bad()),
        };
        Ok((address.to_string(), access))
    }
}

fn is_loopback(host: &str) -> bool {
    host == "localhost"
        || host.trim_matches(['[', ']']).parse().is_ok_and(|ip| IpAddr::is_loopback(&ip))
}
