//! Registers the hosts that use NVMe/TCP.

use std::collections::HashSet;

use twinsite_api::Name;
use twinsite_api::admin::{HostAccess, HostView, RegisterHost};
use twinsite_api::sync::{HostProof, RegisteredHost, Registration, portals_for};
use twinsite_nvme::Nqn;
use twinsite_nvme::auth::Secret;
use twinsite_protocol::types::fence::NameHash;
use twinsite_protocol::types::version::Version;

use super::record;
use super::volumes::{await_commit, await_gateways};
use crate::catalog::{Edit, Group, Record};
use crate::clock;
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::{admissions, nvme};
use crate::state::State;

/// Every gateway stores them all.
const HOSTS_MAX: usize = 16_384;
const ADDRESSES_MAX: usize = 16;

pub(crate) fn list(state: &State) -> Vec<HostView> {
    let all = state.registrations.iter();
    all.filter_map(|(name, it)| Some(view(name, it.host.as_ref()?))).collect()
}

fn view(name: &Name, RegisteredHost { nqn, site, proof }: &RegisteredHost) -> HostView {
    let from = if let HostProof::Addresses(it) = proof { it.clone() } else { Vec::new() };
    HostView { name: name.clone(), nqn: nqn.clone(), site: *site, from }
}

pub(crate) fn access(state: &State, name: &Name) -> Result<HostAccess, Error> {
    let host = nvme::host(state, name).ok_or_else(|| Error::NoSuchHost(name.clone()))?;
    let secret = if let HostProof::Secret(it) = &host.proof { Some(it.clone()) } else { None };
    let portals =
        portals_for(&state.portals, name, host.site).iter().map(|it| it.address).collect();
    Ok(HostAccess { host: view(name, host), secret, portals })
}

pub(crate) fn check(RegisteredHost { nqn, site: _, proof }: &RegisteredHost) -> Result<(), String> {
    if nqn.parse::<Nqn>().map_err(|why| why.to_string())?.is_discovery() {
        return Err(
            "that NQN is the discovery subsystem's; see /etc/nvme/hostnqn on the host".into()
        );
    }
    match proof {
        HostProof::Secret(it) => it.parse::<Secret>().map(drop).map_err(|why| why.to_string()),
        HostProof::Addresses(all) if all.len() > ADDRESSES_MAX => {
            Err(format!("a host has at most {ADDRESSES_MAX} addresses"))
        }
        HostProof::Addresses(all) => {
            match all.iter().find(|it| it.is_unspecified() || it.is_multicast()) {
                Some(address) => Err(format!("no host connects from {address}")),
                None => Ok(()),
            }
        }
    }
}

/// A repeat changes nothing, and returns the same secret.
pub(crate) async fn register(
    manager: Manager,
    name: Name,
    RegisterHost { nqn, site, from, new_secret }: RegisterHost,
) -> Result<HostAccess, Error> {
    manager.state().versions.require(Version::TAGGED, "NVMe/TCP")?;
    if new_secret && !from.is_empty() {
        return Err(Error::Malformed("a host that is known by its addresses has no secret".into()));
    }
    let (turn, obstacle) = manager.test_name(&name).await;
    let (planned, event) = (name.clone(), format!("host {name} registered at site {site}"));
    let plan = move |state: &State| {
        let (name, known) = (&planned, nvme::host(state, &planned));
        let proof = match known.map(|it| &it.proof) {
            _ if !from.is_empty() => {
                HostProof::Addresses(from.iter().map(|it| it.to_canonical()).collect())
            }
            Some(secret @ HostProof::Secret(_)) if !new_secret => secret.clone(),
            _ => HostProof::Secret(Secret::new(rand::random()).reveal()),
        };
        let host = RegisteredHost { nqn, site, proof };
        check(&host).map_err(Error::Malformed)?;
        let refusal = |why| Err(Error::CannotRegister { host: name.clone(), why });
        let others = Vec::from_iter(list(state).into_iter().filter(|it| it.name != *name));
        if let Some(other) = others.iter().find(|it| it.nqn == host.nqn) {
            return refusal(format!("host {} has that NQN", other.name));
        } else if let Some(why) =
            obstacle.filter(|_| known.is_none() || state.revoked.contains(name.as_str()))
        {
            return refusal(why.into());
        } else if others.len() >= HOSTS_MAX {
            return refusal(format!("{HOSTS_MAX} hosts are registered already"));
        }
        let is_news = known != Some(&host);
        Ok((
            Vec::from_iter(is_news.then(|| revised(state, name, Some(host)))),
            is_news.then_some(event),
        ))
    };
    commit(&manager, plan).await?;
    drop(turn);
    // Volumes may have been attached to the name beforehand, and their logs must end its earlier registrations.
    let complete = |state: &State| {
        Ok((
            state
                .wanted
                .groups()
                .filter_map(|it| nvme::completed(state, it))
                .map(Edit::from)
                .collect(),
            None,
        ))
    };
    commit(&manager, complete).await?;
    await_logs(&manager, &name).await?;
    access(&manager.state(), &name)
}

/// Until then, a gateway that is out of reach lets the host in by its old proof.
async fn await_logs(manager: &Manager, name: &Name) -> Result<(), Error> {
    let (mut groups, mut volumes, hash) = (Vec::new(), HashSet::new(), NameHash::of(name.as_str()));
    for group in manager.state().wanted.groups() {
        let mut told =
            group.live_volumes().filter(|it| it.fence.registrations.contains_key(&hash)).peekable();
        groups.extend(told.peek().map(|_| group.id));
        volumes.extend(told.map(|it| it.name.clone()));
    }
    let _fast_reports = manager.request_fast_reports();
    await_commit(manager, &groups, |it| volumes.contains(it)).await
}

/// A gateway that is out of reach would go on admitting the host. So it must have been detached, which
/// the logs enforce.
pub(crate) async fn unregister(manager: Manager, name: Name) -> Result<(), Error> {
    let event = format!("host {name} unregistered");
    let plan = move |state: &State| {
        nvme::host(state, &name).ok_or_else(|| Error::NoSuchHost(name.clone()))?;
        let mut volumes = state.wanted.groups().flat_map(Group::live_volumes);
        if let Some(set) = state.host_sets.values().find(|it| it.admitted().any(|it| *it == name)) {
            let how = format!("is in a set; run `twinsite hosts remove {} {name}`", set.name);
            return Err(Error::HostInUse { host: name, how });
        } else if let Some(volume) = volumes.find(|it| it.hosts.contains_key(&name)) {
            let how =
                format!("has volumes; run `twinsite volume detach {} --host {name}`", volume.name);
            return Err(Error::HostInUse { host: name, how });
        }
        Ok((vec![revised(state, &name, None)], Some(event)))
    };
    commit(&manager, plan).await
}

/// The revision follows the clock, so that it exceeds those which the catalog has lost.
fn revised(state: &State, name: &Name, host: Option<RegisteredHost>) -> Edit {
    let known = state.registrations.get(name).map(|it| it.revision);
    let logged = admissions::logged_revisions(state).remove(&NameHash::of(name.as_str()));
    let revision = known.max(logged).map_or(0, |it| it + 1).max(clock::wall_time().0);
    // A catalog that was lost may have had the host, and then the gateways have kept its attachments.
    let is_attached = || {
        state.wanted.groups().flat_map(Group::live_volumes).any(|it| it.hosts.contains_key(name))
    };
    let may_replace =
        state.versions.in_force.get() >= Version::FACTS && (known.is_some() || is_attached());
    Edit::Put(Record::Host(name.clone(), Registration { revision, host, may_replace }))
}

/// The plan also returns the event to record, if any.
async fn commit(
    manager: &Manager,
    plan: impl FnOnce(&State) -> Result<(Vec<Edit>, Option<String>), Error> + Send + 'static,
) -> Result<(), Error> {
    let _fast_reports = manager.request_fast_reports();
    if let Some(event) = manager.edit(plan).await? {
        record(manager, None, event);
    }
    await_gateways(manager).await;
    Ok(())
}
