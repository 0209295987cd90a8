//! Finds what is wrong with processes that report, and that the states of the groups do not show.

use std::time::SystemTime;

use twinsite_api::admin::{FaultKind, ProcessFault};
use twinsite_protocol::types::ids::{Peer, Site};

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
    for (peer, process) in state.metrics.processes().filter(|(_, it)| it.is_fresh(state.now)) {
        let certificate = state.reports.certificates.get(&peer);
        let kinds = [
            (FaultKind::RequestsFail, process.fails_requests(state.now)),
            (FaultKind::UnknownNode, process.latest.misses_unknown_node),
            (FaultKind::CertificateExpired, certificate.is_some_and(|it| it.expires <= today)),
        ];
        let kinds = kinds.into_iter().filter(|(_, holds)| *holds);
        faults.extend(kinds.map(|(kind, _)| ProcessFault { name: state.name_of(peer), kind }));
    }
    faults
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use twinsite_identity::{Identity, Role};
    use twinsite_protocol::types::ids::WitnessId;

    use super::*;
    use crate::state::Certificate;

    #[test]
    fn an_expired_certificate_is_a_fault() {
        let (mut state, id) = (State::new(Vec::new(), Vec::new()), WitnessId(0));
        state.metrics.hear(state.now, Peer::Witness(id), state.run, Default::default());
        let mut faults_if_it_ends_at = |expires| {
            let holder = Identity::new("witness", Role::Witness(id)).unwrap();
            let certificate = Certificate { holder, expires, shown_at: state.now };
            state.reports.certificates.insert(Peer::Witness(id), certificate);
            Vec::from_iter(of(&state).into_iter().map(|fault| fault.kind))
        };
        assert_eq!(faults_if_it_ends_at(SystemTime::now() + Duration::from_secs(86_400)), []);
        assert_eq!(faults_if_it_ends_at(SystemTime::UNIX_EPOCH), [FaultKind::CertificateExpired]);
    }
}
