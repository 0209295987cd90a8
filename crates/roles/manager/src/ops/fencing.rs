//! Shuts a host out of whole groups in one commit, and lets it back in, as a cluster's fence agent does.

use std::collections::BTreeSet;

use twinsite_api::Name;
use twinsite_api::admin::{Bulk, FenceHost, FencedVolumes};
use twinsite_api::words::some_of;
use twinsite_protocol::types::ids::GroupId;

use super::hosts::await_attachments;
use super::record;
use super::volumes::await_commit;
use crate::catalog::{Edit, Record, Volume};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::{attachments, fences, gateways, nvme};
use crate::state::State;

/// It succeeds once every volume's log refuses the host, however often it has been asked.
pub(crate) async fn fence(manager: Manager, bulk: Bulk<FenceHost>) -> Result<FencedVolumes, Error> {
    let (host, event) = (bulk.request.host.clone(), describe(&bulk, "shut out of"));
    if bulk.request.dry_run {
        return Ok(plan_fence(&manager.state(), &bulk)?.1.1);
    }
    let _fast_reports = manager.request_fast_reports();
    let (groups, count) = manager.edit(move |state| plan_fence(state, &bulk)).await?;
    record(&manager, None, event);
    let committed = await_commit(&manager, &groups, |_| true).await;
    committed.map_err(|error| error.of_detachment(host.to_string())).map(|()| count)
}

/// The clients that the host had stay fenced.
pub(crate) async fn unfence(
    manager: Manager,
    bulk: Bulk<FenceHost>,
) -> Result<FencedVolumes, Error> {
    if bulk.request.dry_run {
        return Ok(plan_unfence(&manager.state(), &bulk)?.1.1);
    }
    let (event, _fast_reports) = (describe(&bulk, "let into"), manager.request_fast_reports());
    let plan = move |state: &State| {
        require_known(state, &bulk)?;
        plan_unfence(state, &bulk)
    };
    let (groups, count) = manager.edit(plan).await?;
    record(&manager, None, event);
    await_attachments(&manager, &groups, |_| true).await.map(|()| count)
}

type Plan = (Vec<Edit>, (Vec<GroupId>, FencedVolumes));

fn plan_fence(state: &State, bulk: &Bulk<FenceHost>) -> Result<Plan, Error> {
    require_known(state, bulk)?;
    let (host, gateways) = (&bulk.request.host, gateways::sites(state));
    let note = |fenced: &mut BTreeSet<Name>| _ = fenced.insert(host.clone());
    plan(state, &bulk.names, note, |volume| attachments::fence(state, &gateways, volume, host))
}

fn plan_unfence(state: &State, bulk: &Bulk<FenceHost>) -> Result<Plan, Error> {
    let host = &bulk.request.host;
    let note = |fenced: &mut BTreeSet<Name>| _ = fenced.remove(host);
    let (mut edits, effect) = plan(state, &bulk.names, note, |volume| {
        let was_attached = volume.hosts.contains_key(host);
        attachments::attach(state, volume, host);
        !was_attached
    })?;
    // A set has taken the fence for a removal if it covers no other group.
    for set in state.host_sets.values() {
        let mut covered = state.wanted.groups().filter(|it| set.covers(it.id)).peekable();
        let is_within = covered.peek().is_some() && covered.all(|it| effect.0.contains(&it.id));
        let mut set = attachments::current(state, set);
        if is_within && set.shut_out.remove(host) {
            edits.push(Edit::Put(Record::HostSet(set)));
        }
    }
    Ok((edits, effect))
}

/// `note` changes a group's fenced hosts, and `change` says whether a volume counts.
fn plan(
    state: &State,
    names: &[Name],
    note: impl Fn(&mut BTreeSet<Name>),
    change: impl Fn(&mut Volume) -> bool,
) -> Result<Plan, Error> {
    let (mut edits, mut groups, mut count) = (Vec::from_iter(gateways::edit(state)), Vec::new(), 0);
    for name in BTreeSet::from_iter(names) {
        let group = state.wanted.group(name)?;
        let mut edited = fences::edited(state, group, |volumes| {
            let live = volumes.iter_mut().filter(|it| it.deleted.is_none());
            count += live.map(|it| u64::from(change(it))).sum::<u64>();
            Ok::<_, Error>(())
        })?;
        note(&mut edited.fenced_hosts);
        groups.push(group.id);
        edits.extend((edited != *group).then(|| edited.into()));
    }
    Ok((edits, (groups, FencedVolumes { volumes: count })))
}

/// A misspelt name must not pass for a host that has been shut out.
fn require_known(state: &State, Bulk { names, request }: &Bulk<FenceHost>) -> Result<(), Error> {
    let host = &request.host;
    let mut groups = names.iter().filter_map(|it| state.wanted.find(it));
    let mut volumes = groups.clone().flat_map(|it| it.live_volumes());
    let is_known = gateways::sites(state).contains_key(host.as_str())
        || nvme::host(state, host).is_some()
        || groups.any(|it| it.fenced_hosts.contains(host))
        || volumes.any(|it| it.hosts.contains_key(host) || it.was_ever_detached_from(host));
    if is_known { Ok(()) } else { Err(Error::NothingToFence(host.clone())) }
}

fn describe(Bulk { names, request }: &Bulk<FenceHost>, deed: &str) -> String {
    format!("{} {deed} {}", request.host, some_of(names.iter().map(Name::as_str)))
}
