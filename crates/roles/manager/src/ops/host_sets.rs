//! Changes sets of hosts, and with them the attachments of whole groups, in one commit.

use std::collections::BTreeSet;

use twinsite_api::Name;
use twinsite_api::admin::{AttachmentCounts, ChangeHostSet, HostSetChange, HostSetView};
use twinsite_api::words::some_of;
use twinsite_protocol::types::ids::GroupId;

use super::hosts::await_attachments;
use super::record;
use super::volumes::await_commit;
use crate::catalog::{Edit, Group, HostSet, Key, Record};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::{attachments, fences, gateways, nvme};
use crate::state::State;

/// Each host is stored with each of its volumes.
pub(crate) const HOSTS_MAX: usize = 256;

pub(crate) fn list(state: &State) -> Vec<HostSetView> {
    let view = |set: &HostSet| HostSetView {
        name: set.name.clone(),
        hosts: set.hosts.iter().cloned().collect(),
        shut_out: attachments::current(state, set).shut_out.into_iter().collect(),
        groups: covered(state, set).map(|group| group.name.clone()).collect(),
        gets_new_groups: set.covers_by_default,
    };
    state.host_sets.values().map(view).collect()
}

pub(crate) async fn change(
    manager: Manager,
    name: Name,
    ChangeHostSet { change, dry_run }: ChangeHostSet,
) -> Result<AttachmentCounts, Error> {
    if dry_run {
        return Ok(plan(&manager.state(), &name, &change)?.1.counts);
    }
    let (event, attaches) = (describe(&name, &change), attaches(&change));
    let _fast_reports = manager.request_fast_reports();
    let planned = name.clone();
    let Effect { groups, counts } = manager.edit(move |it| plan(it, &planned, &change)).await?;
    record(&manager, None, event);
    if attaches {
        await_attachments(&manager, &groups, |_| true).await?;
    } else {
        let committed = await_commit(&manager, &groups, |_| true).await;
        committed.map_err(|error| error.of_detachment(format!("hosts of {name}")))?;
    }
    Ok(counts)
}

/// Deletes a set that lets nobody in.
pub(crate) async fn delete(manager: Manager, name: Name) -> Result<(), Error> {
    let event = format!("host set {name} deleted");
    let plan = move |state: &State| {
        let set = state.host_sets.get(&name).ok_or_else(|| Error::NoSuchHostSet(name.clone()))?;
        if !set.hosts.is_empty() && covered(state, set).next().is_some() {
            return Err(Error::HostSetInUse(name));
        }
        Ok((vec![Edit::Remove(Key::HostSet(name))], ()))
    };
    manager.edit(plan).await?;
    record(&manager, None, event);
    Ok(())
}

#[derive(Default)]
struct Effect {
    /// The groups that the command has to wait for.
    groups: Vec<GroupId>,
    counts: AttachmentCounts,
}

fn plan(state: &State, name: &Name, change: &HostSetChange) -> Result<(Vec<Edit>, Effect), Error> {
    let before = match (state.host_sets.get(name), change) {
        (Some(set), _) => attachments::current(state, set),
        (None, HostSetChange::Add { .. }) => HostSet::new(name.clone()),
        (None, _) => return Err(Error::NoSuchHostSet(name.clone())),
    };
    let (after, named) = apply(state, &before, change)?;
    let others = state.host_sets.values().filter(|set| set.name != *name);
    let (gateways, mut edits, mut effect) = (gateways::sites(state), Vec::new(), Effect::default());
    for group in covered(state, &named) {
        let given = attachments::hosts_of_sets(others.clone().chain([&after]), group.id);
        let edited = fences::edited(state, group, |volumes| {
            for volume in volumes.iter_mut().filter(|it| it.deleted.is_none()) {
                for host in &named.hosts {
                    let is_attached = volume.hosts.contains_key(host);
                    if attaches(change) {
                        attachments::pair(state, group.id, volume, host);
                        effect.counts.made += u64::from(!is_attached);
                    } else if before.covers(group.id)
                        && before.hosts.contains(host)
                        && !given.contains(host)
                    {
                        attachments::detach(state, &gateways, volume, host);
                        effect.counts.ended += u64::from(is_attached);
                    }
                }
            }
            Ok::<_, Error>(())
        })?;
        if attaches(change) || named.hosts.iter().any(|host| is_detaching(&edited, host)) {
            effect.groups.push(group.id);
        }
        edits.extend((edited != *group).then(|| edited.into()));
    }
    edits.extend(gateways::edit(state));
    edits.push(Edit::Put(Record::HostSet(after)));
    Ok((edits, effect))
}

/// Returns the set after the change, and the hosts and groups that the change is about.
fn apply(
    state: &State,
    before: &HostSet,
    change: &HostSetChange,
) -> Result<(HostSet, HostSet), Error> {
    let (mut after, mut named) = (before.clone(), before.clone());
    match change {
        HostSetChange::Add { hosts, unheard } => {
            let gateways = gateways::sites(state);
            let is_new = |it: &&Name| {
                !gateways.contains_key(it.as_str())
                    && !before.hosts.contains(*it)
                    && nvme::host(state, it).is_none()
            };
            if let Some(host) = hosts.iter().find(is_new).filter(|_| !unheard) {
                return Err(Error::UnheardHost(host.clone()));
            }
            after.hosts.extend(hosts.iter().cloned());
            named.hosts = hosts.iter().cloned().collect();
            if after.hosts.len() > HOSTS_MAX {
                return Err(Error::TooManyHosts);
            }
        }
        HostSetChange::Remove { hosts } => {
            // A removal that is not yet in force may be repeated, to wait for it.
            let is_known = |host| {
                before.hosts.contains(host)
                    || covered(state, before).any(|it| is_detaching(it, host))
            };
            if let Some(host) = hosts.iter().find(|host| !is_known(*host)) {
                return Err(Error::NotInHostSet { set: before.name.clone(), host: host.clone() });
            }
            after.hosts.retain(|host| !hosts.contains(host));
            named.hosts = hosts.iter().cloned().collect();
        }
        HostSetChange::Attach { groups } | HostSetChange::Detach { groups } => {
            let id = |name| Ok(state.wanted.group(name)?.id);
            let ids =
                groups.as_ref().map(|it| it.iter().map(id).collect::<Result<BTreeSet<_>, Error>>());
            let ids = ids.transpose()?;
            after.set_cover(ids.as_ref(), attaches(change));
            named.set_cover(None, false);
            named.set_cover(ids.as_ref(), true);
        }
    }
    match change {
        HostSetChange::Add { hosts, .. } | HostSetChange::Remove { hosts } => {
            after.shut_out.retain(|host| !hosts.contains(host));
        }
        HostSetChange::Attach { .. } => named.hosts = before.admitted().cloned().collect(),
        HostSetChange::Detach { .. } => {}
    }
    Ok((after, named))
}

fn attaches(change: &HostSetChange) -> bool {
    matches!(change, HostSetChange::Add { .. } | HostSetChange::Attach { .. })
}

fn is_detaching(group: &Group, host: &Name) -> bool {
    group.volumes.iter().any(|volume| volume.detaching.contains(host))
}

fn covered<'a>(state: &'a State, set: &'a HostSet) -> impl Iterator<Item = &'a Group> {
    state.wanted.groups().filter(|group| set.covers(group.id))
}

fn describe(set: &Name, change: &HostSetChange) -> String {
    let some = |names: &Vec<Name>| some_of(names.iter().map(Name::as_str));
    let groups = |groups: &Option<_>| groups.as_ref().map_or("every group".to_owned(), some);
    match change {
        HostSetChange::Add { hosts, .. } => format!("{} added to host set {set}", some(hosts)),
        HostSetChange::Remove { hosts } => format!("{} removed from host set {set}", some(hosts)),
        HostSetChange::Attach { groups: it } => {
            format!("{} attached to host set {set}", groups(it))
        }
        HostSetChange::Detach { groups: it } => {
            format!("{} detached from host set {set}", groups(it))
        }
    }
}
