//! Says what stopping some processes would put at risk, and whether they are back.

use std::collections::BTreeMap;

use twinsite_api::admin::{FaultKind, MaintenanceRisk, RoleKind, RoleView, Roles};
use twinsite_api::words::some_of;
use twinsite_protocol::types::ids::{NodeId, Peer, Site};
use twinsite_protocol::types::layout::{Placement, WhenStale};

use super::health::GroupHealth;
use super::{faults, gateways, guests, takeover};
use crate::catalog::Group;
use crate::error::Error;
use crate::state::State;

pub(crate) type Processes = BTreeMap<String, RoleKind>;

fn all(roles: &Roles) -> impl Iterator<Item = (RoleKind, &RoleView)> {
    let Roles { nodes, gateways, witnesses, .. } = roles;
    [(RoleKind::Node, nodes), (RoleKind::Gateway, gateways), (RoleKind::Witness, witnesses)]
        .into_iter()
        .flat_map(|(kind, all)| all.iter().map(move |process| (kind, process)))
}

/// The processes that `target` names.
fn named(state: &State, roles: &Roles, target: &str) -> Processes {
    let hosted =
        Vec::from_iter(state.fleet.present().filter(|it| it.host.as_deref() == Some(target)));
    let is_meant = |(kind, process): &(RoleKind, &RoleView)| {
        process.name == target
            || process.site.is_some_and(|site| site.to_string() == target)
            || *kind == RoleKind::Witness && target == "witness"
            || hosted.iter().any(|node| node.name == process.name)
    };
    let known = all(roles).filter(is_meant).map(|(kind, process)| (process.name.clone(), kind));
    // A manager that has restarted does not list a witness that is down.
    let recorded = (state.maintenance.0.iter().map(|(name, it)| (name.clone(), it.role)))
        .filter(|(name, kind)| name == target || *kind == RoleKind::Witness && target == "witness");
    known.chain(recorded).collect()
}

pub(crate) fn resolve(
    state: &State,
    roles: &Roles,
    targets: &[String],
) -> Result<Processes, Error> {
    targets.iter().try_fold(Processes::new(), |mut all, target| {
        let found = Some(named(state, roles, target)).filter(|found| !found.is_empty());
        all.extend(found.ok_or_else(|| Error::NoSuchProcess(target.clone()))?);
        Ok(all)
    })
}

fn is_among(state: &State, processes: &Processes, node: NodeId) -> bool {
    state.fleet.get(node).is_some_and(|node| processes.contains_key(&node.name))
}

fn has_witness(processes: &Processes) -> bool {
    processes.values().any(|kind| *kind == RoleKind::Witness)
}

/// Open connections outlive a certificate, so a group can be in sync although nobody could return to it.
pub(crate) fn require_valid_certificates(state: &State) -> Result<(), Error> {
    let faults = faults::of(state);
    let expired = faults.iter().filter(|it| it.kind == FaultKind::CertificateExpired);
    match some_of(expired.map(|it| it.name.as_str())) {
        names if names.is_empty() => Ok(()),
        names => Err(Error::ExpiredBeforeMaintenance(names)),
    }
}

/// A process that is under maintenance already counts as stopped, even if it still runs.
pub(crate) fn risk(state: &State, processes: &Processes) -> MaintenanceRisk {
    let is_out = |node| is_among(state, processes, node) || state.is_under_maintenance(node);
    let witness_stays = |id| {
        let name = state.name_of(Peer::Witness(id));
        !processes.contains_key(&name) && !state.maintenance.covers(&name)
    };
    let mut witnesses = state.reports.witnesses(state.now);
    let mut risk = MaintenanceRisk {
        processes: processes.keys().cloned().collect(),
        leaves_no_witness: !witnesses.any(|(id, is_heard)| is_heard && witness_stays(id)),
        ..MaintenanceRisk::default()
    };
    let sites = gateways::sites(state);
    for group in state.wanted.groups().filter(|group| group.founded) {
        let health = GroupHealth::of(state, group);
        let left = Vec::from_iter(
            takeover::able_copies(state, group, &health).filter(|it| !is_out(it.node)),
        );
        // A move may end at any time, and then only the wanted placements are left.
        let keeps = |shard, site| {
            let is_there =
                |it: &Placement| (it.shard, it.site) == (shard, site) && !is_out(it.node);
            left.iter().copied().any(is_there) && group.placements.iter().any(is_there)
        };
        let open = group.volumes.iter().filter(|volume| {
            let is_refused_at = |site: &Site| {
                group.options.when_stale == WhenStale::Refuse && !keeps(volume.spec.shard, *site)
            };
            guests::open_at(state, volume).iter().any(|gateway| {
                processes.contains_key(gateway) || sites.get(gateway).is_some_and(is_refused_at)
            })
        });
        risk.open_volumes.extend(open.map(|volume| volume.name.clone()));

        let loses_a_copy = group.holders().any(|it| is_among(state, processes, it.node));
        if !loses_a_copy && !has_witness(processes) {
            continue;
        }
        let is_whole = |site: &Site| group.shards().all(|shard| keeps(shard, *site));
        let whole = Vec::from_iter(Site::BOTH.into_iter().filter(is_whole));
        let has_hosts = whole.iter().any(|site| !health.held_sites().contains(site));
        let can_arbitrate =
            state.reports.witnesses_by_rank(group.id, state.now).into_iter().any(|(id, status)| {
                witness_stays(id)
                    && status.is_some_and(|it| {
                        it.is_ready() && left.iter().all(|copy| it.heard.contains(&copy.node))
                    })
            });
        let list = match (whole.len(), can_arbitrate && has_hosts) {
            (2, _) if !group.holders().any(|it| is_out(it.node)) => continue,
            (_, false) => &mut risk.stopped_groups,
            _ if !loses_a_copy => continue,
            (1, true) => &mut risk.single_site_groups,
            _ => &mut risk.degraded_groups,
        };
        list.push(group.name.clone());
    }
    risk
}

/// Why the processes do not count as back yet, if they do not.
pub(crate) fn why_not_back(state: &State, roles: &Roles, processes: &Processes) -> Option<String> {
    let reports = |name: &String| all(roles).any(|(_, it)| it.name == *name && it.reachable);
    if let Some(silent) = processes.keys().find(|name| !reports(name)) {
        return Some(format!("{silent} does not report"));
    }
    let trouble = |group: &Group| {
        let health = GroupHealth::of(state, group);
        let mut theirs = group.placements.iter().filter(|it| is_among(state, processes, it.node));
        if !theirs.all(|copy| health.is_in_sync(*copy)) {
            return Some(format!("group {} is not in sync ({})", group.name, health.reason()));
        }
        (has_witness(processes) && !health.witness_is_ready())
            .then(|| format!("no witness is ready for group {}", group.name))
    };
    state.wanted.groups().filter(|group| group.founded).find_map(trouble)
}
