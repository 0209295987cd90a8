//! Issues the credentials of people and of their tools, and lists and revokes anybody's.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;
use std::time::{Duration, SystemTime};

use twinsite_api::Name;
use twinsite_api::admin::{
    CredentialRole, CredentialView, IssueCredential, IssuedCredential, Revocation, RevokeCredential,
};
use twinsite_api::sync::REVOKED_MAX;
use twinsite_identity::{Authority, Identity, Role, Terms, names};
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::version::Version;

use super::{inspect, record};
use crate::catalog::{Edit, Record};
use crate::clock;
use crate::error::Error;
use crate::manager::{Manager, joined};
use crate::rules::scopes;
use crate::state::State;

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
    let (_turn, obstacle) = manager.test_name(&name).await;
    if let Some(why) = obstacle {
        return Err(Error::Joining(format!(
            "no credential was issued to {name}: {why}; choose another"
        )));
    }
    manager.begin_change().await?;
    let taker = holder.clone();
    match joined(tokio::task::spawn_blocking(move || names::take(&folder, &taker, Some(expires))))
        .await
    {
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

/// What the authority's folder records, what the processes have shown, and what has been revoked.
pub(crate) async fn list(manager: &Manager) -> Vec<CredentialView> {
    let folder = manager.authority().map(|it| it.with_file_name("."));
    let read = move || folder.map(|it| names::holders(&it)).unwrap_or_default();
    let mut holders = joined(tokio::task::spawn_blocking(read)).await;
    let (state, own) = (manager.state(), manager.credential());
    let shown = state.reports.certificates.values().map(|it| (it.holder.clone(), Some(it.expires)));
    holders.extend(shown.chain([(own.identity().clone(), Some(own.expires()))]));
    let heard = state.reports.gateways(state.now).map(|it| it.0);
    let scopes = BTreeMap::from_iter(
        heard.map(|it| (state.name_of(Peer::Gateway(it)), scopes::of(&state, it))),
    );
    let view = |name: &str, rights, expires: Option<SystemTime>| {
        let expires = expires.map(|at| clock::rfc3339(clock::wall_time_of(at)));
        let (revoked, reaches) =
            (state.revoked.contains(name), scopes.get(name).map(ToString::to_string));
        (
            name.to_owned(),
            CredentialView { name: name.to_owned(), rights, expires, revoked, reaches },
        )
    };
    let gateways = state.saved_gateways.keys().map(ToString::to_string);
    let named = state.revoked.names().into_iter().chain(gateways).map(|it| view(&it, None, None));
    let known = holders.iter().map(|(it, expires)| view(it.name(), Some(it.rights()), *expires));
    BTreeMap::from_iter(named.chain(known)).into_values().collect()
}

/// Returns once every process in reach has saved the revocation. The others learn it from their next call.
pub(crate) async fn revoke(
    manager: Manager,
    name: Name,
    RevokeCredential { unlisted }: RevokeCredential,
) -> Result<Revocation, Error> {
    manager.state().versions.require(Version::TAGGED, "revoking a certificate")?;
    let refusal = |why: &str| Err(Error::Joining(format!("{name} was not revoked: {why}")));
    Identity::new(name.as_str(), Role::Viewer).map_err(|it| Error::Malformed(it.to_string()))?;
    if manager.operator() == Some(name.as_str()) {
        return refusal("it is the credential that asks; use another admin's");
    } else if manager.credential().identity().name() == name.as_str() {
        return refusal("it is this manager's own; first run the manager under another name");
    } else if !unlisted && list(&manager).await.iter().all(|it| it.name != name.as_str()) {
        return refusal(
            "`twinsite credential list` has no such name; if the manager cannot know of it, add --unlisted",
        );
    }
    let revoked = name.to_string();
    let plan = move |state: &State| {
        let mut roster = state.versions.roster.clone();
        let is_new = roster.revoked.insert(revoked);
        if roster.revoked.len() > REVOKED_MAX {
            let limit =
                format!("at most {REVOKED_MAX} names can be revoked; replace the authority");
            return Err(Error::Joining(limit));
        }
        Ok((Vec::from_iter(is_new.then_some(Edit::Put(Record::Roster(roster)))), is_new))
    };
    if manager.edit(plan).await? {
        record(&manager, None, format!("the certificates of {name} were revoked"));
    }
    let _fast_reports = manager.request_fast_reports();
    let count = manager.credential().revoked().names().len();
    let all_refuse = |state: &State| state.reports.all_refuse(count, state.now).then_some(());
    let is_enforced = manager.wait_until(manager.command_timeout(), all_refuse).await.is_some();
    let roles = inspect::roles(&manager.state());
    let all = [roles.nodes, roles.gateways, roles.witnesses].into_iter().flatten();
    let silent =
        all.filter(|it| !it.reachable && !manager.credential().revoked().contains(&it.name));
    Ok(Revocation { is_enforced, unheard: silent.map(|it| it.name).collect() })
}
