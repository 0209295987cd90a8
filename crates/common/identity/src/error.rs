//! What can be wrong with a credential, or with a request for one.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use crate::{Identity, Role};

/// Why a credential could not be issued, loaded or accepted.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use {}: {reason}", path.display())]
    File { path: PathBuf, reason: Box<Error> },
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("it holds a secret that other users can reach; run chmod 600 on it")]
    Exposed,
    #[error("it lacks {0}; `twinsite certificates` makes such files")]
    Lacks(&'static str),
    #[error("its key, its certificate and its authority do not belong together ({0})")]
    Mismatched(#[from] rustls::Error),
    #[error(
        "it expired at {}; `twinsite certificates --renew` issues another",
        humantime::format_rfc3339_seconds(*.0)
    )]
    Expired(SystemTime),
    #[error("it belongs to {found}, but this process is {expected}")]
    SomebodyElses { found: Identity, expected: Role },
    #[error("the certificate states no twinsite identity")]
    NoIdentity,
    #[error(
        "{0:?} is not a valid name: use 1 to 64 letters, digits and _ - . and begin with a letter or a digit"
    )]
    BadName(String),
    #[error(
        "{0:?} is not a role: use node/SITE/ID, gateway/SITE/ID, witness/ID, manager, catalog, \
         admin, operator, viewer, operator/GROUPS, viewer/GROUPS or host, where SITE is a or b"
    )]
    BadRole(String),
    #[error(
        "{0:?} is not a list of patterns for groups: use up to 1024 letters, digits and _ - . : with * ? and [...], and commas between patterns"
    )]
    BadPatterns(String),
    #[error("only an operator or a viewer can be limited to some groups")]
    CannotBeLimited,
    #[error("that is not a whole token; `twinsite token` prints one on the manager's machine")]
    BadToken,
    #[error("the token has expired; `twinsite token` prints another on the manager's machine")]
    TokenExpired,
    #[error("the certificate is not from this deployment's present authority")]
    OtherAuthority,
    #[error("cannot make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
}

impl Error {
    pub(crate) fn in_file(self, path: &Path) -> Error {
        Error::File { path: path.into(), reason: Box::new(self) }
    }
}
