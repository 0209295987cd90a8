//! A member that has restarted may have forgotten that it went on alone under another witness.

use twinsite_protocol::mutants::Mutant;
use twinsite_protocol::types::ids::NodeId;

use super::*;
use crate::action::{Sequel, WitnessDisk};
use crate::node::NodeDisk;
use crate::scenario::Start::{self, After};
use crate::script::{STANDBY, Script, WITNESS};

const BOTH: &[u64] = &[0, 1];

fn pair(start: Start, bounds: &str) -> Scenario {
    let scenario = Scenario::new(PAIR, 2, start, bounds);
    Scenario { asks_witnesses: true, watermark_lags: true, spares_lone_member: true, ..scenario }
}

#[test]
fn random_walks_find_nothing() {
    let bounds = "terms=99 health_checks=99 proposals=99 seals=99 delays=99 cuts=99 reboots=50 \
        restarts=99 rollbacks=1";
    let findings = walk::explore(pair(Serving, bounds).overridden(), 0..3);
    found_nothing(findings, &[StandbyRules, RollbackFound]);
}

#[test]
fn only_the_member_that_has_restarted_needs_to_ask() {
    let history = After(|it| {
        it.restart(&[0], NodeDisk::Intact).ask(WITNESS, &[0]).talk(STANDBY, BOTH).meet(BOTH);
    });
    assert!(Script::start(&pair(history, "")).is_serving(BOTH));
}

#[test]
fn the_standby_does_not_wait_for_the_witness_of_a_forgotten_split() {
    pair(Serving, "").is_safe_but_for(Mutant::IgnoreFormerWitness, |it| {
        it.back_up(0).go_on_with(WITNESS, &[0]).write().restart(&[0], NodeDisk::Old);
        it.talk(STANDBY, BOTH).meet(BOTH);
    });
}

/// The witness inherits an admission. The source accepts it again, forgets it, and asks that witness.
#[test]
fn a_witness_makes_a_forgotten_proposal_active_after_its_answer() {
    pair(Serving, "").is_safe_but_for(Mutant::KeepOldAcceptance, |it| {
        it.go_on_with(WITNESS, &[0]).talk(WITNESS, BOTH).back_up(0);
        it.rule(WITNESS, &[0], Sequel::Seal(NodeId(1))).report(WITNESS, &[0], 0);
        it.rule(WITNESS, BOTH, Sequel::Accept).restart_witness(WitnessDisk::Intact);
        it.report(WITNESS, BOTH, 0).rule(WITNESS, BOTH, Sequel::Nothing).report(WITNESS, BOTH, 0);
        it.rule(WITNESS, BOTH, Sequel::Nothing).report(WITNESS, &[0], 0);
        it.restart(&[0], NodeDisk::Old).ask(WITNESS, &[0]).report(WITNESS, &[1], 0);
        it.talk(STANDBY, &[0]).meet(&[0]);
    });
}

/// The standby inherits an admission, and leaves the group to the joiner, which then forgets it all.
#[test]
fn the_joiner_of_an_inherited_admission_has_forgotten_that_it_went_on_alone() {
    pair(Serving, "").is_safe_but_for(Mutant::IgnoreForgetfulJoiner, |it| {
        it.back_up(1).go_on_with(WITNESS, &[0]).talk(WITNESS, BOTH);
        it.rule(WITNESS, &[0], Sequel::Seal(NodeId(1))).report(WITNESS, &[0], 0);
        it.rule(WITNESS, BOTH, Sequel::Accept).inherit(STANDBY, BOTH);
        it.talk(STANDBY, &[1]).go_on_with(STANDBY, &[1]).write().restart(&[1], NodeDisk::Old);
        it.talk(WITNESS, BOTH).talk(WITNESS, BOTH).go_on_with(WITNESS, &[0]);
    });
}

/// Only site a hears that both its nodes were admitted. It goes on alone, and both forget it all.
#[test]
fn two_joiners_deny_an_admission_under_which_they_went_on_alone() {
    let scenario = Scenario { sites: TWO_IN_A, ..pair(Serving, "") };
    scenario.is_safe_but_for(Mutant::IgnoreDeniedProposal, |it| {
        it.go_on_with(WITNESS, &[2]).talk(WITNESS, &[0, 1, 2]).back_up(0).back_up(1);
        it.rule(WITNESS, &[2], Sequel::Seal(NodeId(0))).rule(
            WITNESS,
            &[2],
            Sequel::Seal(NodeId(1)),
        );
        it.report(WITNESS, &[2], 0).accept(WITNESS, &[0, 1, 2]).talk(WITNESS, &[0, 1]);
        it.go_on_with(WITNESS, &[0, 1]).write().restart(&[0, 1], NodeDisk::Old);
        it.talk(STANDBY, &[0, 1, 2]).talk(STANDBY, &[0, 1, 2]).go_on_with(STANDBY, &[2]);
    });
}

/// Node 1 promises the standby, and forgets that. The first witness removes it and admits it again, and
/// the standby still has its report from before.
#[test]
fn a_joiner_denies_an_admission_before_it_is_proposed() {
    pair(Serving, "").is_safe_but_for(Mutant::VoidOnJoinersEarlyDenial, |it| {
        it.back_up(1).talk(STANDBY, &[1]).ask(WITNESS, &[1]).report(STANDBY, &[1], 0);
        it.restart(&[1], NodeDisk::Old).go_on_with(WITNESS, &[0]).talk(WITNESS, BOTH);
        it.rule(WITNESS, &[0], Sequel::Seal(NodeId(1))).report(WITNESS, &[0], 0);
        it.accept(WITNESS, BOTH).talk(STANDBY, &[0]).talk(STANDBY, &[0]).accept(STANDBY, &[0]);
    });
}

/// The same with both nodes of site a, which then go on alone.
#[test]
fn two_joiners_deny_an_admission_before_it_is_proposed() {
    let scenario = Scenario { sites: TWO_IN_A, ..pair(Serving, "") };
    scenario.is_safe_but_for(Mutant::VoidOnJoinersEarlyDenial, |it| {
        it.back_up(0).back_up(1).talk(STANDBY, &[0, 1]).restart(&[0, 1], NodeDisk::Old);
        it.go_on_with(WITNESS, &[2]).talk(WITNESS, &[0, 1, 2]);
        for joiner in [0, 1] {
            it.rule(WITNESS, &[2], Sequel::Seal(NodeId(joiner)));
        }
        it.report(WITNESS, &[2], 0).accept(WITNESS, &[0, 1, 2]).talk(WITNESS, &[0, 1]);
        it.go_on_with(WITNESS, &[0, 1]).write();
        it.talk(STANDBY, &[2]).talk(STANDBY, &[2]).accept(STANDBY, &[2]);
    });
}

/// Both nodes of site a are admitted, go on alone, and lose their disks, as does the first witness.
#[test]
fn a_standby_does_not_believe_two_empty_joiners() {
    let scenario = Scenario { sites: TWO_IN_A, ..pair(Serving, "") };
    scenario.is_safe_but_for(Mutant::BelieveEmptyJoiner, |it| {
        it.go_on_with(WITNESS, &[2]).talk(WITNESS, &[0, 1, 2]);
        for joiner in [0, 1] {
            it.rule(WITNESS, &[2], Sequel::Seal(NodeId(joiner)));
        }
        it.report(WITNESS, &[2], 0).accept(WITNESS, &[0, 1, 2]).talk(WITNESS, &[0, 1]);
        it.go_on_with(WITNESS, &[0, 1]).write().restart(&[0, 1], NodeDisk::Empty);
        it.restart_witness(WitnessDisk::Empty).talk(STANDBY, &[0, 1, 2]);
        for _ in 0..2 {
            it.ask(WITNESS, &[2]).talk(STANDBY, &[0, 1, 2]);
        }
        it.ask(WITNESS, &[2]).report(STANDBY, &[2], 0).go_on_with(STANDBY, &[2]);
    });
}

/// The standby has left the group to node 1, and then loses it. Node 0 knows nothing of that.
#[test]
fn a_member_goes_back_from_a_term_that_has_decided() {
    pair(Serving, "").is_safe_but_for(Mutant::AbandonUsedTerm, |it| {
        for _ in 0..2 {
            it.report(STANDBY, BOTH, 0).rule(STANDBY, BOTH, Sequel::Nothing);
        }
        it.report(STANDBY, BOTH, 0).complain(STANDBY, &[1]).accept(STANDBY, &[1]);
        it.disconnect(STANDBY, &[1]).rule(STANDBY, &[0], Sequel::Nothing);
        it.go_on_with(WITNESS, &[0]);
    });
}

/// Node 1 restarts before it has accepted the standby's proposal, and the standby says that nothing is active.
#[test]
fn a_denial_counts_once_the_author_of_the_proposal_has_answered_the_member() {
    let goes_on = |history| {
        let start = After(history);
        let scenario = Scenario { sites: TWO_IN_A, ..pair(start, "") };
        let mut script = Script::start(&scenario);
        script.talk(WITNESS, &[0, 1, 2]).ask(STANDBY, &[0, 2]);
        script.talk(WITNESS, &[0, 1, 2]).meet(&[0, 1, 2]);
        assert_eq!(script.violation, None);
        script.world.witnesses[0].proposer.decides()
    };
    fn interrupt(it: &mut Script) {
        it.talk(STANDBY, &[0, 1, 2]).complain(STANDBY, &[0, 1]).accept(STANDBY, &[0]);
        it.restart(&[1], NodeDisk::Intact);
    }
    assert!(!goes_on(interrupt));
    assert!(goes_on(|it| {
        interrupt(it);
        it.ask(STANDBY, &[1]);
    }));
}

/// A walk with a proposal of two members, of which one may deny it.
#[test]
fn random_walks_of_three_nodes_find_nothing() {
    let bounds = "terms=99 health_checks=99 proposals=99 seals=99 delays=99 cuts=99 reboots=50 \
        restarts=99 rollbacks=1";
    let scenario = Scenario { sites: TWO_IN_A, ..pair(Serving, bounds) };
    found_nothing(walk::explore(scenario.overridden(), 0..2), &[StandbyRules]);
}
