//! A running process takes up a new credential from its file. Open connections are left alone,
//! unless their peer is no longer [trusted](crate::PeerCertificate).

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Weak;
use std::time::{Duration, Instant};

use crate::credential::{CredentialVersion, Current};
use crate::{Error, secret};

const POLL: Duration = Duration::from_secs(1);
const REMINDER: Duration = Duration::from_secs(24 * 3600);

/// On a thread of its own, so that a slow disk holds up no handshake. It ends with the credential.
pub(crate) fn follow(path: PathBuf, text: String, current: Weak<Current>) -> io::Result<()> {
    let watch = move || {
        let (mut seen, mut reminded) = (Ok(text), Instant::now());
        loop {
            std::thread::sleep(POLL);
            let Some(current) = current.upgrade() else { return };
            let found = secret::read(&path).map_err(|error| error.to_string());
            if found != seen {
                let taken = found.clone().and_then(|text| {
                    take_up(&current, &path, &text).map_err(|it| it.in_file(&path).to_string())
                });
                if let Err(error) = taken {
                    tracing::warn!("keeping the old credential: {error}");
                }
                seen = found;
            }
            if reminded.elapsed() > REMINDER {
                current.get().warn_if_ending(&path);
                reminded = Instant::now();
            }
        }
    };
    std::thread::Builder::new().name("credential".into()).spawn(watch).map(drop)
}

fn take_up(current: &Current, path: &Path, text: &str) -> Result<(), Error> {
    let (old, new) = (current.get(), CredentialVersion::parse(text)?);
    if new.identity != old.identity {
        return Err(Error::SomebodyElses { found: new.identity, expected: old.identity.role() });
    }
    new.warn_if_ending(path);
    let expires = humantime::format_rfc3339_seconds(new.expires);
    current.set(new);
    tracing::info!(%expires, "using the new credential in {}", path.display());
    Ok(())
}
