//! Finds what is wrong with processes that report, and that the states of the groups do not show.

use std::time::SystemTime;

use twinsite_api::Name;
use twinsite_api::admin::{FaultKind, ProcessFault, RENEW_SOON};
use twinsite_protocol::types::ids::{Peer, Site};
use twinsite_protocol::types::status::PathTrouble;

use super::health::GroupHealth;
use crate::state::State;

/// Looks into the requests that `peer` has failed since the last time, if it has failed any.
pub(crate) fn examine_failures(state: &mut State, peer: Peer) {
    if state.metrics.has_new_failures(state.now, peer) {
        let serves_all_hosts = |health: GroupHealth| {
            Site::BOTH.into_iter().all(|site| health.serves_at(site))
                && health.held_sites().is_empty()
        };
        let is_well = state.wanted.groups().all(|it| serves_all_hosts(GroupHealth::of(state, it)));
        state.metrics.note_failures(state.now, peer, !is_well);
    }
}

pub(crate) fn of(state: &State) -> Vec<ProcessFault> {
    let (mut faults, today) = (Vec::new(), SystemTime::now());
    // A node that is silent or stalled has advice of its own.
    let is_working = |node| {
        state
            .metrics
            .of(Peer::Node(node))
            .is_some_and(|it| it.is_fresh(state.now) && !it.latest.disk_stalled)
    };
    let all_work = Site::BOTH
        .map(|site| state.fleet.present().filter(|it| it.site == site).all(|it| is_working(it.id)));
    let statuses = state.reports.gateway_statuses(state.now);
    let serves_unattached =
        Vec::from_iter(statuses.filter(|it| it.1.status.serves_unattached).map(|it| it.0));
    for (peer, process) in state.metrics.processes().filter(|(_, it)| it.is_fresh(state.now)) {
        let is_cut_off = matches!(peer, Peer::Gateway(_))
            && process.misses_own_site()
            && process.latest.site.is_some_and(|site| all_work[site.index()]);
        let has_slow_disk = matches!(peer, Peer::Node(node)
            if is_working(node) && state.reports.disk(node).is_some_and(|disk| disk.is_slow));
        let certificate = state.reports.certificates.get(&peer);
        let is_out_of_scope = matches!(peer, Peer::Gateway(id) if serves_unattached.contains(&id)
            && !super::scopes::Bearer::new(state, id).is_unlimited());
        let kinds = [
            (FaultKind::BeyondScope, is_out_of_scope),
            (FaultKind::RequestsFail, process.fails_requests(state.now)),
            // While a node is down, that may be the one that has never been reached.
            (FaultKind::UnknownNode, process.latest.misses_unknown_node && all_work == [true; 2]),
            (FaultKind::CertificateExpired, certificate.is_some_and(|it| it.expires <= today)),
            (FaultKind::OwnSiteUnreachable, is_cut_off),
            (FaultKind::SlowDisk, has_slow_disk),
            (FaultKind::PeerUnreachable, process.misses_a_peer()),
            (FaultKind::RunsTwice, state.reports.twins.has_twin(state.now, peer)),
        ];
        let kinds = kinds.into_iter().filter(|(_, holds)| *holds);
        faults.extend(kinds.map(|(kind, _)| ProcessFault {
            name: state.name_of(peer),
            kind,
            peer: None,
        }));
        faults.extend(process.latest.troubled_paths.iter().map(|(other, trouble)| {
            let kind = match trouble {
                PathTrouble::FailsRehearsal => FaultKind::PathWouldFail,
                PathTrouble::LosesPackets => FaultKind::PathLosesPackets,
            };
            ProcessFault { name: state.name_of(peer), kind, peer: Some(state.name_of(*other)) }
        }));
    }
    if state.own_certificate_ends.is_some_and(|at| at <= today) {
        let name = state.versions.own_name.clone();
        faults.push(ProcessFault { name, kind: FaultKind::CertificateExpired, peer: None });
    }
    faults.extend(state.catalog_health.faults.iter().cloned());
    faults
}

/// A short certificate that renews itself counts only once its renewal is long overdue.
pub(crate) fn expiring_certificates(state: &State) -> Vec<String> {
    let today = SystemTime::now();
    let ends_within = |span, at: SystemTime| today < at && at < today + span;
    let notice = state.certificate_lifetime.map_or(RENEW_SOON, |it| RENEW_SOON.min(it / 2));
    let running = state.metrics.processes().filter(|(_, it)| it.is_fresh(state.now));
    let others = running.map(|(peer, _)| peer).filter(|peer| {
        state.reports.certificates.get(peer).is_some_and(|it| ends_within(notice, it.expires))
    });
    let own = state.own_certificate_ends.filter(|at| ends_within(RENEW_SOON, *at));
    let own = own.map(|_| state.versions.own_name.clone());
    others.map(|peer| state.name_of(peer)).chain(own).collect()
}

/// The attached volumes that have no gateway at some site: those that have no other host, and those
/// that have one whose site is unknown. An attachment needs the manager and its catalog, which may be
/// lost with the same site.
pub(crate) fn attached_at_one_site(state: &State) -> (Vec<Name>, Vec<Name>) {
    let sites = super::gateways::sites(state);
    let (mut certain, mut unknown) = (Vec::new(), Vec::new());
    for volume in state.wanted.groups().flat_map(|group| &group.volumes) {
        // A registered host has paths to both sites.
        let hosts = volume.hosts.keys().filter(|it| super::nvme::host(state, it).is_none());
        let at = Vec::from_iter(hosts.map(|it| sites.get(it.as_str()).copied()));
        if !at.is_empty() && Site::BOTH.into_iter().any(|site| !at.contains(&Some(site))) {
            let list = if at.contains(&None) { &mut unknown } else { &mut certain };
            list.push(volume.name.clone());
        }
    }
    (certain, unknown)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use twinsite_identity::{Identity, Role};
    use twinsite_protocol::types::ids::WitnessId;

    use super::*;
    use crate::state::Certificate;

    #[test]
    fn a_certificate_is_named_before_it_ends_and_is_a_fault_afterwards() {
        let (mut state, id) = (State::new(Vec::new(), Vec::new()), WitnessId(0));
        state.metrics.hear(state.now, Peer::Witness(id), state.run, Default::default());
        let mut faults_if_it_ends_at = |expires| {
            let holder = Identity::new("witness", Role::Witness(id)).unwrap();
            let certificate = Certificate { holder, expires, shown_at: state.now };
            state.reports.certificates.insert(Peer::Witness(id), certificate);
            let faults = Vec::from_iter(of(&state).into_iter().map(|fault| fault.kind));
            (expiring_certificates(&state).len(), faults)
        };
        let in_days = |days: u64| SystemTime::now() + Duration::from_secs(days * 86_400);
        assert_eq!(faults_if_it_ends_at(in_days(61)), (0, vec![]));
        assert_eq!(faults_if_it_ends_at(in_days(59)), (1, vec![]));
        assert_eq!(faults_if_it_ends_at(in_days(0)), (0, vec![FaultKind::CertificateExpired]));
    }
}
