//! Issues the credentials of people and of their tools.

use std::io::ErrorKind;
use std::path::Path;
use std::time::{Duration, SystemTime};

use twinsite_api::admin::{CredentialRole, IssueCredential, IssuedCredential};
use twinsite_identity::{Authority, Identity, Role, Terms, names};

use super::record;
use crate::clock;
use crate::error::Error;
use crate::manager::{Manager, joined};

pub(crate) async fn issue(
    manager: Manager,
    request: IssueCredential,
) -> Result<IssuedCredential, Error> {
    let IssueCredential { name, role, groups, public_key, valid_for_seconds } = request;
    let role = match role {
        CredentialRole::Admin => Role::Admin,
        CredentialRole::Operator => Role::Operator,
        CredentialRole::Viewer => Role::Viewer,
    };
    let holder = Identity::new(name.as_str(), role).and_then(|holder| match groups {
        Some(groups) => holder.limited_to(groups.parse()?),
        None => Ok(holder),
    });
    let holder = holder.map_err(|error| Error::Malformed(error.to_string()))?;
    if valid_for_seconds == 0 {
        return Err(Error::Malformed("a credential is valid for at least a second".into()));
    }
    let file = manager.authority().map(Path::to_owned).ok_or_else(|| {
        Error::Joining(format!(
            "this manager cannot sign, since its settings have no `joining`; where the authority is \
             kept, run `twinsite certificates --dir DIR '{name}={}'`",
            holder.rights()
        ))
    })?;
    let expires = SystemTime::now() + Duration::from_secs(valid_for_seconds.into());
    let (signer, signed) = (file.clone(), holder.clone());
    let sign = move || {
        let authority = Authority::load(&signer)
            .map_err(|error| Error::Joining(format!("the manager cannot sign: {error}")))?;
        let terms = Terms { expires, addresses: Vec::new() };
        let certified = authority.certify(&public_key, &signed, &terms);
        certified.map_err(|error| Error::Malformed(error.to_string()))
    };
    let certificates = joined(tokio::task::spawn_blocking(sign)).await?;
    let folder = file.with_file_name(".");
    if names::is_issued(&folder, name.as_str()) || names::record(&folder, name.as_str()).exists() {
        return Err(name_is_taken(&holder));
    }
    manager.begin_change().await?;
    let taker = holder.clone();
    match joined(tokio::task::spawn_blocking(move || names::take(&folder, &taker))).await {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            return Err(name_is_taken(&holder));
        }
        Err(error) => {
            let why = format!("the manager cannot note the name beside its authority: {error}");
            return Err(Error::Joining(why));
        }
        Ok(()) => {}
    }
    let expires = clock::rfc3339(clock::wall_time_of(expires));
    record(&manager, None, format!("a credential was issued to {holder}, until {expires}"));
    Ok(IssuedCredential { certificates, expires })
}

fn name_is_taken(holder: &Identity) -> Error {
    Error::Joining(format!("the name {} has a credential already; choose another", holder.name()))
}
