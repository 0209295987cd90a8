//! When a version may be put in force.

use std::collections::BTreeSet;
use std::time::Duration;

use twinsite_api::admin::{ProcessBuild, UpgradeStatus};
use twinsite_api::sync::Build;
use twinsite_api::words::some_of;
use twinsite_protocol::types::ids::{Peer, Site};
use twinsite_protocol::types::version::{ROUTE, Version};

use super::{encryption, gateways, scopes};
use crate::catalog::{Edit, Node, Record, Roster};
use crate::error::Error;
use crate::state::{KnownVersions, Moment, REPORT_TTL, State};

/// A manager that has run this long without a call from one site takes that site to be down.
const WAIT_FOR_BOTH_SITES: Duration = Duration::from_secs(6);

/// Only calls since `since` count as recent.
pub(crate) fn status(state: &State, since: Moment) -> UpgradeStatus {
    let KnownVersions { in_force, recorded, .. } = &state.versions;
    let in_force = in_force.known().or(*recorded).unwrap_or(Version::OLDEST);
    let processes = processes(state, since);
    let newest = known_to(&processes).max().unwrap_or_default();
    let behind = state.wanted.groups().filter(|group| {
        let mut copies = state.reports.serving_copies(group.id);
        copies.any(|it| it.version < in_force && state.reports.hears(it.placement.node, state.now))
    });
    let obstacle = obstacle(&processes, newest);
    let obstacle = obstacle.filter(|_| newest > in_force);
    UpgradeStatus { in_force, newest, obstacle, processes, groups_behind: behind.count() }
}

/// Every process that the deployment is known to have.
pub(crate) fn processes(state: &State, since: Moment) -> Vec<ProcessBuild> {
    let KnownVersions { in_force, own_name, calls, other_managers, .. } = &state.versions;
    let is_heard = |peer: &Peer| {
        calls.get(peer).is_some_and(|it| it.at >= since && state.now < it.at + REPORT_TTL)
    };
    let heard = |name: &String, build| ProcessBuild {
        name: name.clone(),
        reachable: true,
        build: Some(build),
    };
    let unheard = |name| ProcessBuild { name, reachable: false, build: None };
    let Roster { witnesses, mut managers, .. } = roster(state);

    let nodes = state.fleet.present().map(|node| Peer::Node(node.id));
    let gateways = state.reports.gateways(state.now).map(|(id, _)| Peer::Gateway(id));
    let refused = calls.keys().copied().filter(|it| matches!(it, Peer::Gateway(_)) && is_heard(it));
    let peers =
        nodes.chain(gateways).chain(refused).chain(witnesses.keys().copied().map(Peer::Witness));
    let mut all = Vec::from_iter(BTreeSet::from_iter(peers).into_iter().map(|peer| {
        let name = match (peer, calls.get(&peer)) {
            (Peer::Witness(id), _) => witnesses[&id].clone(),
            (Peer::Gateway(_), Some(call)) => call.name.clone(),
            _ => state.name_of(peer),
        };
        let build = calls.get(&peer).map(|it| it.build.clone());
        ProcessBuild { name, reachable: is_heard(&peer), build }
    }));
    let missing = gateways::missing(state).filter(|it| all.iter().all(|one| one.name != it.name));
    all.extend(Vec::from_iter(missing.map(|it| unheard(it.name))));
    for (name, build) in
        [&(own_name.clone(), Build::own(in_force))].into_iter().chain(other_managers)
    {
        managers.remove(name);
        all.push(heard(name, build.clone()));
    }
    all.extend(managers.into_iter().map(unheard));
    all.extend(witnesses.is_empty().then(|| unheard("witness".to_owned())));
    all
}

/// The names of the witnesses that the deployment is known to have, and that are not heard.
pub(crate) fn silent_witnesses(state: &State) -> impl Iterator<Item = String> {
    let is_heard = |id| state.reports.witnesses(state.now).any(|it| it == (id, true));
    roster(state).witnesses.into_iter().filter(move |(id, _)| !is_heard(*id)).map(|(_, name)| name)
}

/// The catalog's roster, and those who have been heard since.
fn roster(state: &State) -> Roster {
    let KnownVersions { own_name, roster, calls, other_managers, .. } = &state.versions;
    let mut roster = roster.clone();
    for (peer, call) in calls {
        if let Peer::Witness(id) = peer {
            roster.witnesses.insert(*id, call.name.clone());
        }
    }
    roster.revoked.extend(state.revoked.names());
    roster.scopes = scopes::to_save(state);
    // A lone manager is left out, so that it can be given another name.
    roster.managers.extend(other_managers.iter().flat_map(|it| [it.0.clone(), own_name.clone()]));
    state.failure_detector.once_lost().into_iter().for_each(|it| roster.lost_nodes.clone_from(it));
    roster
}

/// The newest version of each process that is heard.
fn known_to(processes: &[ProcessBuild]) -> impl Iterator<Item = Version> {
    processes.iter().filter_map(newest_of)
}

fn newest_of(process: &ProcessBuild) -> Option<Version> {
    Some(process.build.as_ref().filter(|_| process.reachable)?.versions.newest)
}

fn runs_behind(process: &ProcessBuild) -> bool {
    process.reachable && process.build.as_ref().is_some_and(Build::is_behind)
}

/// Why `version` cannot be put in force, if it cannot.
fn obstacle(processes: &[ProcessBuild], version: Version) -> Option<String> {
    let names = |pick: &dyn Fn(Option<Version>) -> bool| {
        let picked = processes.iter().filter(|it| pick(newest_of(it)));
        Some(some_of(picked.map(|it| &*it.name))).filter(|names| !names.is_empty())
    };
    let route =
        if processes.iter().any(runs_behind) { format!(" ({ROUTE})") } else { String::new() };
    let older = names(&|newest| newest.is_some_and(|it| it < version))
        .map(|names| format!("an older build still runs on {names}{route}"));
    let unheard =
        names(&|newest| newest.is_none()).map(|names| format!("nothing is heard from {names}"));
    [older, unheard].into_iter().flatten().reduce(|one, other| format!("{one}, and {other}"))
}

/// Plans to put the newest version in force, and returns that unless it is already.
pub(crate) fn finalize(
    state: &State,
    since: Moment,
    without: &[String],
) -> Result<(Vec<Edit>, Option<Version>), Error> {
    let refusal = |why| Error::Upgrade(format!("nothing was finalised: {why}"));
    let mut processes = processes(state, since);
    let is_unheard = |name| processes.iter().any(|it| it.name == name && !it.reachable);
    if let Some(name) = without.iter().find(|name| !is_unheard(name.as_str())) {
        return Err(refusal(format!("no process called {name:?} is unheard")));
    }
    processes.retain(|it| it.reachable || !without.contains(&it.name));
    let newest = known_to(&processes).max().unwrap_or_default();
    if state.versions.recorded >= Some(newest) {
        return Ok((Vec::new(), None));
    }
    if let Some(why) = obstacle(&processes, newest) {
        let advice = match processes.iter().all(|it| it.reachable) {
            true => "upgrade every process first",
            false => "start each on the new build, or name one that stays down with --without",
        };
        return Err(refusal(format!("{why}; {advice}")));
    }
    let mut roster = roster(state);
    roster.witnesses.retain(|_, name| !without.contains(name));
    roster.managers.retain(|name| !without.contains(name));
    if state.versions.recorded < Some(Version::FACTS) && newest >= Version::FACTS {
        roster.scopes.merge(&scopes::inherited(state));
    }
    let mut records = vec![Record::Version(newest), Record::Roster(roster)];
    records.extend((newest >= Version::FACTS).then(|| encryption::record(state)));
    Ok((records.into_iter().map(Edit::Put).collect(), Some(newest)))
}

/// A backup proves that its version has been in force, whatever the catalog now says.
pub(crate) fn restore(state: &State, version: Version) -> Result<Option<Edit>, Error> {
    if state.versions.recorded >= Some(version) || version < Version::OLDEST {
        return Ok(None);
    }
    let mut heard = processes(state, Moment::ZERO);
    heard.retain(|it| it.reachable);
    match obstacle(&heard, version) {
        None => Ok(Some(Edit::Put(Record::Version(version)))),
        Some(why) => Err(Error::Upgrade(format!(
            "nothing was restored: the backup needs version {version}, and {why}"
        ))),
    }
}

/// Keeps the roster, and gives a version to a catalog that is new or has forgotten it.
pub(crate) fn edits(state: &State) -> impl Iterator<Item = Edit> {
    let roster = Some(roster(state)).filter(|it| *it != state.versions.roster);
    let version = evident(state).filter(|it| Some(*it) > state.versions.recorded);
    roster.map(Record::Roster).into_iter().chain(version.map(Record::Version)).map(Edit::Put)
}

/// The version that is in force with no word from the operator.
///
/// That is the latest with which two nodes or witnesses have marked their folders, so that one stolen
/// credential changes nothing. If neither a folder nor the catalog has a past, the deployment is new.
/// A lone mark counts only where there is no other evidence.
fn evident(state: &State) -> Option<Version> {
    let KnownVersions { in_force, recorded, had_groups, calls, .. } = &state.versions;
    if *recorded == Some(in_force.versions().newest) {
        return None;
    }
    let keepers = calls.iter().filter(|(peer, _)| !matches!(peer, Peer::Gateway(_)));
    let mut marks = Vec::from_iter(keepers.filter_map(|(_, call)| call.build.marked));
    marks.sort();
    let has_past = recorded.is_some() || *had_groups || in_force.is_behind() || !marks.is_empty();
    if has_past && in_force.known().is_none() && marks.iter().all(|it| *it < Version::OLDEST) {
        return has_been_stopped(state).then_some(Version::OLDEST);
    }
    if marks.len() < 2 && !has_heard_enough_nodes(state) {
        return in_force.known();
    }
    let common =
        known_to(&processes(state, Moment::ZERO)).filter(|it| *it >= Version::OLDEST).min()?;
    let marked = match marks[..] {
        [] if in_force.known().is_none() => common,
        [only] if in_force.known().is_none() => only,
        [.., second, _] => second,
        _ => Version::OLDEST,
    };
    Some(marked.min(common).max(in_force.get()))
}

/// Whether a deployment from before [`Version::OLDEST`] has been stopped and started on this release,
/// so that no way back need be kept. If only the manager has, the old nodes are still calling.
fn has_been_stopped(state: &State) -> bool {
    let calls = state.fleet.present().filter_map(|it| state.versions.calls.get(&Peer::Node(it.id)));
    let (old, new): (Vec<_>, Vec<_>) = calls.partition(|it| it.build.is_behind());
    let is_quiet = old.iter().all(|it| state.now >= it.at + WAIT_FOR_BOTH_SITES);
    2 * new.len() > state.fleet.present().count()
        || !new.is_empty() && is_quiet && state.now >= WAIT_FOR_BOTH_SITES
}

/// Whether most nodes have called, or else all those of one site.
fn has_heard_enough_nodes(state: &State) -> bool {
    let is_heard = |node: &&Node| state.versions.calls.contains_key(&Peer::Node(node.id));
    let (heard, unheard): (Vec<_>, Vec<_>) = state.fleet.present().partition(is_heard);
    let has_any = |nodes: &[&Node], site| nodes.iter().any(|it| it.site == site);
    let is_whole = |site| has_any(&heard, site) && !has_any(&unheard, site);
    heard.len() > unheard.len()
        || state.now >= WAIT_FOR_BOTH_SITES && Site::BOTH.into_iter().any(is_whole)
}

#[test]
fn an_old_catalog_goes_to_the_oldest_version_only_once_its_nodes_have_left_that_release() {
    use twinsite_protocol::types::ids::NodeId;
    use twinsite_protocol::types::version::Versions;

    let old = Versions::only(Version::SNAPSHOTS);
    let unfinalised = Versions { newest: Version::OLDEST, ..old };
    let version_after = |seconds, builds: &[Versions]| {
        let node = |id| twinsite_settings::NodeEntry {
            id: NodeId(id),
            name: String::new(),
            site: Site::BOTH[id as usize],
            address: String::new(),
            rack: None,
            host: None,
        };
        let mut state = State::new((0..2).map(node).collect(), vec![Record::Version(old.newest)]);
        state.now = Duration::from_secs(seconds);
        for (id, versions) in (0..).zip(builds.iter().copied()) {
            let build = Build { release: String::new(), versions, marked: Some(old.newest) };
            let call = crate::state::VersionCall { at: state.now, name: String::new(), build };
            state.versions.calls.insert(Peer::Node(NodeId(id)), call);
        }
        evident(&state)
    };
    for builds in [&[][..], &[old, old], &[Versions::ALL, old], &[unfinalised, unfinalised]] {
        assert_eq!(version_after(60, builds), None, "{builds:?}");
    }
    assert_eq!(version_after(0, &[Versions::ALL]), None);
    assert_eq!(version_after(60, &[Versions::ALL]), Some(Version::OLDEST));
    assert_eq!(version_after(0, &[Versions::ALL; 2]), Some(Version::OLDEST));
}
