//! Every interleaving of the real membership code, within small bounds.
//!
//! [`Proposer`] and [`Acceptor`] are the real ones. Around them, data is reduced to whether a copy
//! holds every acknowledged write, timers may fire at any moment, and leases are taken to do their
//! job: once a member has accepted a proposal, its old configuration acknowledges nothing.
//! journal/checking-membership.md says what that leaves out, and has the results for larger bounds:
//!
//! ```text
//! MODEL_BOUNDS="terms=3 delays=1" cargo test -p twinsite-protocol --test membership_model \
//!     -- --nocapture --exact a_standby_takes_over
//! ```
//!
//! [`Proposer`]: twinsite_protocol::membership::Case
//! [`Acceptor`]: twinsite_protocol::membership::Acceptor

mod action;
mod both_restarted;
mod check;
mod former_witness;
mod in_flight;
mod lanes;
mod node;
mod scenario;
mod script;
mod search;
mod shared;
mod trace;
mod two_copies;
mod unsure;
mod view;
mod walk;
mod witness;
mod world;

use twinsite_protocol::types::ids::Site::{self, A, B};
use twinsite_protocol::types::status::Rule::*;

use crate::check::Landmark::{self, *};
use crate::check::Violation;
use crate::scenario::Start::{Founded, Serving, Without};
use crate::scenario::{Flaw, Scenario};

const PAIR: &[Site] = &[A, B];
const TWO_IN_A: &[Site] = &[A, A, B];
const TWO_IN_B: &[Site] = &[A, B, B];

#[track_caller]
fn is_safe(scenario: Scenario, landmarks: &[Landmark]) {
    found_nothing(search::explore(scenario.overridden()), landmarks);
}

#[track_caller]
fn found_nothing(findings: search::Findings, landmarks: &[Landmark]) {
    println!("{} states, up to {} steps deep", findings.states, findings.depth);
    if let Some((violation, trace)) = findings.violation {
        panic!("{violation:?} after:\n{trace}");
    }
    let missed: Vec<_> = landmarks.iter().filter(|it| !findings.landmarks.contains(it)).collect();
    assert!(missed.is_empty(), "the search never came to {missed:?}");
}

#[track_caller]
fn fails(scenario: Scenario, expected: Violation) {
    let findings = search::explore(scenario);
    let (violation, trace) = findings.violation.expect("the checks noticed nothing");
    println!(
        "{} states, and {violation:?} after {} steps:\n{trace}",
        findings.states, findings.depth
    );
    assert_eq!(violation, expected);
}

#[test]
fn a_group_is_founded_split_and_joined() {
    is_safe(
        Scenario::new(PAIR, 1, Founded, "terms=1 health_checks=2 proposals=3 seals=2"),
        &[Enacted(Preference), Enacted(Silence), UnderdogServes, ThawedTooSoon, JoinerServes],
    );
}

#[test]
fn messages_are_late_or_lost() {
    is_safe(
        Scenario::new(
            PAIR,
            1,
            Serving,
            "terms=1 health_checks=2 proposals=2 seals=1 delays=1 cuts=1",
        ),
        &[ProposalVoided, Enacted(Reissue), ThawedTooSoon, Enacted(Admission)],
    );
}

#[test]
fn the_witness_restarts_with_any_disk() {
    is_safe(
        Scenario::new(PAIR, 1, Serving, "terms=3 health_checks=1 proposals=2 seals=1 amnesias=2"),
        &[Enacted(Inherited), ProposalVoided, JoinerServes],
    );
}

#[test]
fn a_standby_takes_over() {
    is_safe(
        Scenario::new(PAIR, 2, Serving, "terms=3 health_checks=1 proposals=1"),
        &[StandbyRules, RivalProposals, Enacted(Inherited), UnderdogServes],
    );
}

#[test]
fn a_standby_loses_a_member_as_it_takes_over() {
    is_safe(
        Scenario::new(PAIR, 2, Serving, "terms=2 health_checks=1 proposals=1 cuts=1"),
        &[StandbyRules, WentBack],
    );
}

#[test]
fn a_standby_takes_over_an_admission() {
    is_safe(
        Scenario::new(PAIR, 2, Without(1), "terms=2 health_checks=2 proposals=2 seals=1"),
        &[StandbyRules, Enacted(Inherited), ThawedTooSoon, JoinerServes],
    );
}

#[test]
fn a_node_restarts() {
    is_safe(
        Scenario::new(PAIR, 1, Serving, "terms=1 health_checks=2 proposals=2 seals=1 restarts=1"),
        &[Enacted(Unfit), Enacted(Admission), ProposalVoided],
    );
}

#[test]
fn a_node_hands_over() {
    is_safe(
        Scenario::new(PAIR, 1, Serving, "terms=1 health_checks=1 proposals=2 seals=1 shutdowns=2"),
        &[Enacted(Handover), UnderdogServes],
    );
}

#[test]
fn a_node_returns_with_an_empty_disk() {
    is_safe(
        Scenario::new(
            PAIR,
            1,
            Serving,
            "terms=2 health_checks=1 proposals=2 seals=1 wipes=1 reboots=1",
        ),
        &[Enacted(Unfit), Enacted(Inherited), JoinerServes],
    );
}

#[test]
fn a_node_returns_with_an_old_disk() {
    is_safe(
        Scenario::new(PAIR, 1, Serving, "terms=1 health_checks=2 proposals=2 seals=1 rollbacks=1"),
        &[RollbackFound, RollbackRepaired, Enacted(Unfit), JoinerServes],
    );
}

#[test]
fn a_node_and_the_witness_both_lose_their_disks() {
    let bounds = "terms=2 health_checks=1 proposals=1 rollbacks=1 amnesias=1";
    is_safe(
        Scenario { spares_lone_member: true, ..Scenario::new(PAIR, 1, Serving, bounds) },
        &[RollbackRepaired, Enacted(Inherited)],
    );
}

/// Only the joiner and the witness knew that the admission was active. The source had accepted it,
/// so it served nobody meanwhile.
#[test]
fn a_joiner_and_the_witness_that_both_forget_an_admission_drop_it_harmlessly() {
    for loss in ["wipes=1", "rollbacks=1"] {
        let bounds = format!("terms=2 health_checks=1 proposals=2 seals=1 amnesias=1 {loss}");
        let scenario =
            Scenario { spares_lone_member: true, ..Scenario::new(PAIR, 1, Serving, &bounds) };
        fails(scenario, Violation::Fork);
        is_safe(Scenario { overlooks_forks: true, ..scenario }, &[JoinerServes]);
    }
}

#[test]
fn three_nodes_fall_out() {
    is_safe(
        Scenario::new(TWO_IN_A, 1, Serving, "terms=1 health_checks=1 proposals=1"),
        &[Enacted(LocalCut), Enacted(Preference), UnderdogServes],
    );
}

#[test]
fn a_third_node_joins() {
    is_safe(
        Scenario::new(TWO_IN_B, 1, Without(1), "terms=1 health_checks=2 proposals=2 seals=1"),
        &[Enacted(Admission), ThawedTooSoon, UnderdogServes],
    );
}

#[test]
fn two_nodes_join_at_once() {
    is_safe(
        Scenario::new(TWO_IN_B, 1, Without(2), "terms=1 health_checks=2 proposals=2 seals=2"),
        &[Enacted(Admission), ThawedTooSoon],
    );
}

#[test]
fn a_standby_takes_over_two_of_three_nodes() {
    is_safe(
        Scenario::new(TWO_IN_A, 2, Without(1), "terms=2 health_checks=1 proposals=1"),
        &[StandbyRules, Enacted(LocalCut)],
    );
}

/// There are too many states to visit them all, so this takes random walks.
#[test]
fn one_of_a_pair_returns_with_an_old_disk_and_there_is_a_standby() {
    let bounds = "terms=99 health_checks=99 proposals=99 seals=99 delays=99 cuts=99 reboots=50 \
        restarts=99 rollbacks=1";
    let scenario = Scenario::new(PAIR, 2, Serving, bounds);
    let scenario = Scenario { watermark_lags: true, spares_lone_member: true, ..scenario };
    found_nothing(walk::explore(scenario.overridden(), 0..3), &[StandbyRules, RollbackFound]);
}

/// Nobody within reach knows of the newest configuration, so an older one carries on.
#[test]
fn the_only_members_old_disk_deceives_a_witness_that_knows_no_better() {
    let bounds = "terms=2 health_checks=1 proposals=1 rollbacks=1 amnesias=1";
    fails(Scenario::new(PAIR, 1, Serving, bounds), Violation::TwoWinners);
}

/// Each rule is needed, and each check can fail.
mod without_a_rule {
    use super::*;

    fn with(flaw: Flaw, witnesses: u8, start: scenario::Start, bounds: &str) -> Scenario {
        Scenario { flaw: Some(flaw), ..Scenario::new(PAIR, witnesses, start, bounds) }
    }

    #[test]
    #[cfg(debug_assertions)]
    fn a_term_decides_without_every_promise() {
        let flaw = Flaw::Planted(twinsite_protocol::mutants::Mutant::SkipPromises);
        fails(with(flaw, 2, Serving, "terms=2 health_checks=1 proposals=1"), Violation::Fork);
    }

    #[test]
    fn a_copy_accepts_from_an_older_term() {
        fails(
            with(Flaw::FollowOlderTerm, 2, Serving, "terms=2 health_checks=1 proposals=1"),
            Violation::Fork,
        );
    }

    #[test]
    fn a_member_serves_on_after_accepting() {
        let scenario =
            with(Flaw::ServeAfterAccepting, 1, Serving, "terms=1 health_checks=1 proposals=1");
        fails(scenario, Violation::TwoWinners);
    }

    #[test]
    fn a_source_admits_without_peer_status_still() {
        let bounds = "terms=1 health_checks=1 proposals=2 seals=1";
        fails(with(Flaw::AdmitAfterThaw, 1, Without(1), bounds), Violation::LostWrite);
    }

    #[test]
    fn a_restarted_node_does_not_wait_for_a_witness() {
        let bounds = "terms=1 health_checks=1 proposals=1 rollbacks=1";
        fails(with(Flaw::ServeUnconfirmed, 1, Serving, bounds), Violation::TwoWinners);
    }

    #[test]
    fn a_restarted_node_trusts_its_own_disk() {
        let bounds = "terms=1 health_checks=1 proposals=1 rollbacks=1";
        fails(with(Flaw::TrustOwnDisk, 1, Serving, bounds), Violation::LostWrite);
    }
}
