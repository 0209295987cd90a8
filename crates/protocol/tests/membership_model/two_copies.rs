//! Two copies a site: nodes 0 and 1 are in site a, and 2 and 3 in site b. journal/two-faults.md
//! explains the rules and names the counterexamples.

use twinsite_protocol::mutants::Mutant;
use twinsite_protocol::types::ids::{NodeId, WitnessId};

use super::*;
use crate::action::{Action, Sequel, WitnessDisk};
use crate::node::NodeDisk;
use crate::scenario::Restriction;
use crate::scenario::Start::{self, After};
use crate::script::{STANDBY, Script, WITNESS};

const ALL: &[u64] = &[0, 1, 2, 3];
const SITE_A: &[u64] = &[0, 1];
const SITE_B: &[u64] = &[2, 3];

/// The watermark lags, so the disk of the only member is spared.
fn four(witnesses: u8, start: Start, bounds: &str) -> Scenario {
    let scenario = Scenario::new(&[A, A, B, B], witnesses, start, bounds);
    Scenario { watermark_lags: true, spares_lone_member: true, ..scenario }
}

/// Searches that run to the end. Node 1 complains of site b, and nobody else of anybody. Any other
/// node can still be left out, by staying silent.
mod every_interleaving {
    use super::*;

    const MAY_OMIT: Start = After(|it| _ = it.allow_omission());

    fn reduced(start: Start, bounds: &str) -> Scenario {
        let bounds = format!("health_checks=1 proposals=1 {bounds}");
        let restriction = Some(Restriction { suspects: [0, 0b1100, 0, 0], omittable: NodeId(0) });
        Scenario { restriction, ..four(1, start, &bounds) }
    }

    #[test]
    fn the_members_omit_one_while_the_witness_decides() {
        is_safe(reduced(MAY_OMIT, "terms=1"), &[Omission, Readmission, OmittedRemoved]);
    }

    #[test]
    fn the_witness_forgets_a_proposal_that_it_has_made_active() {
        let start = After(|it| {
            it.allow_omission().complain(WITNESS, SITE_A).accept(WITNESS, SITE_A);
            it.restart_witness(WitnessDisk::Old { index: 0, has_decided: true });
        });
        is_safe(reduced(start, "terms=2"), &[Enacted(Inherited)]);
    }
}

/// Any number of restarts, cuts and delays, and one old or empty disk.
mod random_walks {
    use super::*;

    fn with(witnesses: u8, disk: &str) -> Scenario {
        let ample = "terms=99 health_checks=99 proposals=99 seals=99 delays=99 cuts=99 reboots=50 restarts=99";
        four(witnesses, Serving, &format!("{ample} {disk}"))
    }

    #[track_caller]
    fn find_nothing(scenario: Scenario) {
        let landmarks = [Omission, OmittedRemoved, JoinerServes, ProposalVoided, Outlasted];
        found_nothing(walk::explore(scenario.overridden(), 0..3), &landmarks);
    }

    #[test]
    fn a_node_has_an_old_disk() {
        find_nothing(with(1, "rollbacks=1"));
    }

    #[test]
    fn even_the_only_member_has_an_old_disk_but_the_watermark_is_exact() {
        let scenario = with(1, "rollbacks=1");
        find_nothing(Scenario { watermark_lags: false, spares_lone_member: false, ..scenario });
    }

    #[test]
    fn a_node_has_an_old_disk_and_there_is_a_standby() {
        find_nothing(with(2, "rollbacks=1"));
    }

    #[test]
    fn a_node_has_an_empty_disk_and_there_is_a_standby() {
        find_nothing(with(2, "wipes=1"));
    }

    #[test]
    fn a_node_has_an_empty_disk() {
        find_nothing(Scenario { spares_lone_member: false, ..with(1, "wipes=1") });
    }

    #[test]
    fn the_witness_has_an_old_or_empty_disk() {
        find_nothing(with(1, "amnesias=1"));
    }

    #[test]
    fn a_standby_takes_part() {
        find_nothing(with(2, ""));
    }

    #[test]
    #[cfg(debug_assertions)]
    fn find_planted_bugs() {
        for (bug, scenario) in [
            (Mutant::KeepOmitted, with(1, "")),
            (Mutant::LoneSurvivorOfFour, with(1, "amnesias=1")),
            (Mutant::TrustOmitted, with(1, "rollbacks=1")),
        ] {
            let scenario = Scenario { flaw: Some(Flaw::Planted(bug)), ..scenario };
            assert!(walk::explore(scenario, 0..20).violation.is_some(), "no walk found {bug:?}");
        }
    }
}

/// Each history ends with the given nodes serving.
mod goes_on {
    use super::*;

    #[track_caller]
    fn ends_with(nodes: &[u64], history: fn(&mut Script)) {
        let scenario = four(1, After(history), "");
        let outcome = scenario.run(|| {
            let script = Script::start(&scenario);
            (script.violation, script.is_serving(nodes))
        });
        assert_eq!(outcome, (None, true));
    }

    #[test]
    fn a_node_dies_as_the_witness_restarts() {
        ends_with(&[0, 1, 2], |it| {
            it.restart_witness(WitnessDisk::Intact).talk(WITNESS, &[0, 1, 2]);
            it.go_on_with(WITNESS, &[0, 1, 2]);
        });
    }

    #[test]
    fn a_node_restarts_and_another_dies_while_there_is_no_witness() {
        ends_with(&[0, 1, 2], |it| {
            it.allow_omission().write_without(0).restart(&[0], NodeDisk::Intact);
            it.confirm(0).meet(ALL).write_without(3);
        });
    }

    #[test]
    fn the_witness_dies_before_it_announces_a_removal() {
        ends_with(ALL, |it| {
            it.complain(WITNESS, &[0, 1, 2]).accept(WITNESS, &[0, 1, 2]).set_aside(ALL).write();
        });
    }

    #[test]
    fn a_site_is_lost_before_the_witness_returns() {
        ends_with(SITE_A, |it| _ = it.allow_omission().go_on_with(WITNESS, SITE_A));
    }
}

/// Each history is safe, and gives a wrong answer if one rule is dropped.
mod counterexamples {
    use super::*;

    #[track_caller]
    fn is_safe_but_for(bug: Mutant, witnesses: u8, history: fn(&mut Script)) {
        four(witnesses, Serving, "").is_safe_but_for(bug, history);
    }

    /// Counterexample A.
    #[test]
    fn the_witness_forgets_a_lone_survivor() {
        is_safe_but_for(Mutant::LoneSurvivorOfFour, 1, |it| {
            it.go_on_with(WITNESS, &[2]).write();
            it.restart_witness(WitnessDisk::Old { index: 0, has_decided: true });
            it.talk(WITNESS, &[0, 1, 3]).go_on_with(WITNESS, &[0, 1, 3]);
        });
    }

    /// Only the first witness knows that its proposal is active, and one of its members has forgotten it.
    #[test]
    fn two_witnesses_disagree_about_a_forgotten_proposal() {
        is_safe_but_for(Mutant::StandbyVoidsOnOneWord, 2, |it| {
            it.back_up(0)
                .complain(WITNESS, SITE_A)
                .accept(WITNESS, SITE_A)
                .restart(&[0], NodeDisk::Old);
            it.talk(STANDBY, ALL).complain(STANDBY, SITE_B).accept(STANDBY, SITE_B);
            it.talk(STANDBY, SITE_B).talk(WITNESS, SITE_A);
            it.go_on_with(WITNESS, &[1]);
        });
    }

    /// The standby inherits the first witness's proposal, and tells no member that it is active.
    /// One of those members then forgets the proposal, and the first witness returns.
    #[test]
    fn a_witness_voids_its_own_proposal_after_the_standby_has_inherited_it() {
        is_safe_but_for(Mutant::InheritUnrecorded, 2, |it| {
            it.back_up(0).complain(WITNESS, SITE_A).rule(WITNESS, SITE_A, Sequel::Accept);
            it.inherit(STANDBY, ALL);
            it.restart(&[0], NodeDisk::Old).restart_witness(WitnessDisk::Intact);
            it.talk(WITNESS, ALL).go_on_with(WITNESS, SITE_B);
        });
    }

    /// Node 2 promises the standby, forgets that, and then accepts the first witness's proposal. The
    /// standby still holds its earlier report, which denies the proposal. Two rules each prevent a
    /// fork: the denial is from another incarnation, and node 2 has not answered the health check.
    #[test]
    fn a_denial_is_older_than_the_proposal() {
        fn history(it: &mut Script) {
            it.back_up(2).allow_omission().talk(STANDBY, &[2]).restart(&[2], NodeDisk::Old);
            it.talk(WITNESS, &[2]).complain(WITNESS, &[0, 2, 3]).accept(WITNESS, &[0, 2, 3]);
            it.talk(STANDBY, &[0, 1, 3]).stop_waiting(STANDBY).accept(STANDBY, &[0, 1, 3]);
        }
        is_safe_but_for(Mutant::VoidOnEarlyDenial, 2, history);
        for bug in [Mutant::StandbyVoidsOnOneWord, Mutant::RelyOnEarlyPromise] {
            let flaw = Some(Flaw::Planted(bug));
            let scenario = Scenario { flaw, ..four(2, After(history), "") };
            assert_eq!(scenario.run(|| Script::start(&scenario).violation), None);
        }
    }

    /// Node 2 promises the standby and forgets that. Node 3 vouches for it without hearing from it,
    /// and the first witness leaves the group to it. Only then do the others promise the standby.
    #[test]
    fn a_member_forgets_its_promise_before_the_others_make_theirs() {
        is_safe_but_for(Mutant::RelyOnEarlyPromise, 2, |it| {
            it.go_on_with(WITNESS, &[1, 2, 3]).back_up(2).talk(STANDBY, &[2]);
            it.restart(&[2], NodeDisk::Old).talk(WITNESS, &[2]);
            it.offer(Action::PeerStatus { from: NodeId(3), to: NodeId(2) });
            it.go_on_with(WITNESS, &[2]).talk(STANDBY, &[1, 3]).go_on_with(STANDBY, &[1]);
        });
    }

    /// The first witness has a promise from node 3 when the standby takes over. Node 2 then returns
    /// on a disk with a proposal that the first witness had given up, and makes the other promise.
    #[test]
    fn an_old_disk_brings_back_an_abandoned_proposal() {
        is_safe_but_for(Mutant::InheritOnEarlyPromise, 2, |it| {
            it.go_on_with(WITNESS, &[1, 2, 3]).go_on_with(WITNESS, &[2, 3]);
            it.complain(WITNESS, &[2]).rule(WITNESS, &[2], Sequel::Accept).back_up(2);
            it.stop_waiting(WITNESS).complain(WITNESS, &[2, 3]).rule(WITNESS, &[2], Sequel::Accept);
            it.restart_witness(WitnessDisk::Intact).talk(WITNESS, &[3]);
            it.talk(STANDBY, &[2, 3]).go_on_with(STANDBY, &[3]).write();
            it.restart(&[2], NodeDisk::Old).talk(WITNESS, &[2]);
        });
    }

    /// Node 3 promises the standby, forgets that, and has the first witness leave the group to it.
    /// Its second promise shows that proposal, but arrives after node 2's has made a quorum.
    #[test]
    fn a_second_promise_shows_a_proposal_that_the_first_did_not() {
        is_safe_but_for(Mutant::RelyOnEarlyPromise, 2, |it| {
            it.go_on_with(WITNESS, &[1, 2, 3]).go_on_with(WITNESS, &[2, 3]);
            it.back_up(3).talk(STANDBY, &[3]).restart(&[3], NodeDisk::Old);
            it.talk(WITNESS, &[3]).meet(&[2, 3]).complain(WITNESS, &[3]).accept(WITNESS, &[3]);
            it.talk(STANDBY, &[2]).talk(STANDBY, &[2, 3]).accept(STANDBY, &[2, 3]);
        });
    }

    /// The first witness gives up three proposals, and one of the witnesses then inherits the first.
    /// Node 2 is rolled back to the second, and the other witness takes over.
    #[test]
    fn an_old_disk_holds_a_later_proposal_than_the_one_that_was_inherited() {
        fn history(it: &mut Script, inheritor: WitnessId, successor: WitnessId) {
            it.go_on_with(WITNESS, &[1, 2, 3]).go_on_with(WITNESS, &[2, 3]);
            it.complain(WITNESS, &[3]).rule(WITNESS, &[3], Sequel::Accept).stop_waiting(WITNESS);
            it.complain(WITNESS, &[2]).rule(WITNESS, &[2], Sequel::Accept).stop_waiting(WITNESS);
            it.back_up(2).complain(WITNESS, &[2, 3]).rule(WITNESS, &[2], Sequel::Accept);
            it.restart_witness(WitnessDisk::Intact);
            it.inherit(inheritor, &[2, 3]).restart(&[2], NodeDisk::Old);
            it.talk(successor, &[2, 3]).talk(successor, &[2, 3]);
        }
        is_safe_but_for(Mutant::PreferLaterEpoch, 2, |it| history(it, STANDBY, WITNESS));
        is_safe_but_for(Mutant::PreferLaterEpoch, 2, |it| history(it, WITNESS, STANDBY));
    }

    /// Node 3 promises the standby, forgets that, and has the first witness leave the group to it.
    /// Node 2 holds an abandoned proposal of the same term, and must not be asked to accept it again.
    #[test]
    fn an_early_promise_leads_to_the_reacceptance_of_an_abandoned_proposal() {
        is_safe_but_for(Mutant::InheritOnEarlyPromise, 2, |it| {
            it.go_on_with(WITNESS, &[1, 2, 3]).go_on_with(WITNESS, &[2, 3]);
            it.complain(WITNESS, &[2]).rule(WITNESS, &[2], Sequel::Accept).stop_waiting(WITNESS);
            it.back_up(3).talk(STANDBY, &[3]).restart(&[3], NodeDisk::Old);
            it.talk(WITNESS, &[3]).meet(&[2, 3]).complain(WITNESS, &[3]).accept(WITNESS, &[3]);
            assert_eq!(it.world.history.newest().members.len(), 1);
            it.talk(STANDBY, &[2]).talk(STANDBY, &[2, 3]).talk(STANDBY, &[2, 3]);
        });
    }

    /// Node 0 is rolled back to an abandoned proposal, which the first witness inherits without
    /// hearing node 2. That node holds a void proposal of a later term, which the standby then sees.
    #[test]
    fn a_void_proposal_is_of_a_later_term_than_the_one_that_was_inherited() {
        is_safe_but_for(Mutant::PreferLaterEpoch, 2, |it| {
            it.complain(WITNESS, SITE_A).rule(WITNESS, SITE_A, Sequel::Accept).back_up(0);
            it.stop_waiting(WITNESS).complain(WITNESS, &[0, 3]).rule(WITNESS, &[0], Sequel::Accept);
            it.restart_witness(WitnessDisk::Intact).talk(WITNESS, ALL).stop_waiting(WITNESS);
            it.complain(WITNESS, SITE_B).rule(WITNESS, &[2], Sequel::Accept);
            it.restart(&[0], NodeDisk::Old).talk(WITNESS, &[0]);
            it.restart_witness(WitnessDisk::Intact);
            it.inherit(WITNESS, &[0, 1, 3]);
            it.talk(STANDBY, ALL).talk(STANDBY, ALL).go_on_with(STANDBY, SITE_B);
        });
    }

    /// Site a cannot tell this from a history in which it restarted while site b stayed away.
    #[test]
    fn the_winners_set_a_split_aside_and_forget_what_they_then_wrote() {
        is_safe_but_for(Mutant::SetAsideSplit, 1, |it| {
            it.go_on_with(WITNESS, &[0, 1, 2]).go_on_with(WITNESS, &[0, 2]);
            it.complain(WITNESS, &[0]).accept(WITNESS, &[0]).back_up(0).set_aside(ALL).write();
            it.restart(&[0], NodeDisk::Old).talk(WITNESS, &[0]).meet(&[0]);
        });
    }

    /// The witness gives up a proposal of node 0 alone, and inherits it when an old disk brings it back.
    #[test]
    fn an_old_disk_holds_the_proposal_before_the_one_that_was_set_aside() {
        is_safe_but_for(Mutant::SetAsideSecond, 1, |it| {
            it.go_on_with(WITNESS, &[0, 1, 2]).go_on_with(WITNESS, &[0, 2]);
            it.complain(WITNESS, &[0]).rule(WITNESS, &[0], Sequel::Accept).back_up(0);
            it.stop_waiting(WITNESS).complain(WITNESS, &[0, 2]).rule(WITNESS, &[0], Sequel::Accept);
            it.set_aside(ALL).write().restart(&[0], NodeDisk::Old);
            it.restart_witness(WitnessDisk::Intact)
                .talk(WITNESS, &[0, 2])
                .talk(WITNESS, &[0])
                .meet(&[0]);
        });
    }

    /// Node 0 forgets the proposal, and hears node 2 before that accepts it.
    #[test]
    fn the_members_set_aside_a_proposal_of_two_and_then_omit_one_of_those() {
        is_safe_but_for(Mutant::SetAsidePair, 1, |it| {
            it.back_up(0).complain(WITNESS, &[0, 2]).accept(WITNESS, &[0]);
            it.restart(&[0], NodeDisk::Old).confirm(0).meet(ALL).accept(WITNESS, &[2]);
            it.set_aside(ALL).allow_omission();
        });
    }

    #[test]
    fn the_members_write_while_a_joiner_is_still_sealed() {
        is_safe_but_for(Mutant::SetAsideSealed, 1, |it| {
            it.go_on_with(WITNESS, &[0, 1, 2]).talk(WITNESS, ALL);
            it.rule(WITNESS, &[2], Sequel::Seal(NodeId(3))).report(WITNESS, &[2], 0);
            it.accept(WITNESS, ALL).set_aside(ALL).write().talk(WITNESS, ALL);
        });
    }

    /// The joiner alone hears that it was admitted, goes on by itself, and forgets it all.
    #[test]
    fn a_joiner_with_an_old_disk_gives_up_a_seal_that_it_has_used() {
        is_safe_but_for(Mutant::SetAsideForgotten, 1, |it| {
            it.go_on_with(WITNESS, &[0, 2]).disconnect(WITNESS, &[3]);
            it.talk(WITNESS, &[0, 1, 2]).back_up(1);
            it.rule(WITNESS, &[0], Sequel::Seal(NodeId(1))).report(WITNESS, &[0], 0);
            it.accept(WITNESS, &[0, 1, 2]).talk(WITNESS, &[1]).go_on_with(WITNESS, &[1]).write();
            it.restart(&[1], NodeDisk::Old).set_aside(&[0, 2]).meet(&[0, 2]);
        });
    }

    /// Node 0 alone hears that the proposal is active, goes on by itself, and forgets it all.
    #[test]
    fn members_that_have_set_a_proposal_aside_confirm_an_old_disk() {
        is_safe_but_for(Mutant::ConfirmBesideProposal, 1, |it| {
            it.back_up(0).complain(WITNESS, &[0, 1, 2]).accept(WITNESS, &[0, 1, 2]).set_aside(ALL);
            it.talk(WITNESS, &[0]).go_on_with(WITNESS, &[0]).write();
            it.restart(&[0], NodeDisk::Old).confirm(0).meet(ALL);
        });
    }

    /// Counterexample B.
    #[test]
    fn a_node_returns_alone_on_an_old_disk() {
        is_safe_but_for(Mutant::TrustLoneDisk, 1, |it| {
            it.back_up(0).write().restart(&[0], NodeDisk::Old).talk(WITNESS, &[0]).meet(&[0]);
        });
    }

    /// To the site and the witness, this looks the same as a return on sound disks.
    #[test]
    fn a_site_returns_alone_with_both_disks_old() {
        is_safe_but_for(Mutant::TrustSibling, 1, |it| {
            it.back_up(0).back_up(1).write().restart(SITE_A, NodeDisk::Old);
            it.talk(WITNESS, SITE_A).meet(SITE_A).go_on_with(WITNESS, SITE_A);
        });
    }

    /// Counterexample C.
    #[test]
    fn a_site_returns_with_an_omitted_member_and_an_old_disk() {
        is_safe_but_for(Mutant::OmitWithoutConsent, 1, |it| {
            it.back_up(1).write_without(0).restart(&[0], NodeDisk::Intact);
            it.restart(&[1], NodeDisk::Old).talk(WITNESS, SITE_A).meet(SITE_A);
            it.go_on_with(WITNESS, SITE_A);
        });
    }

    /// Counterexample C, with a standby in the place of the three members.
    #[test]
    fn the_witness_returns_to_the_member_that_a_standby_did_without() {
        is_safe_but_for(Mutant::StandbySkipsMember, 2, |it| {
            it.back_up(1).talk(STANDBY, &[1, 2, 3]).go_on_with(STANDBY, &[1, 2, 3]).write();
            it.restart(&[1], NodeDisk::Old).talk(WITNESS, SITE_A).meet(SITE_A);
            it.go_on_with(WITNESS, SITE_A);
        });
    }

    #[test]
    fn the_witness_keeps_an_omitted_member_and_an_old_disk() {
        is_safe_but_for(Mutant::KeepOmitted, 1, |it| {
            it.allow_omission().back_up(1).write_without(0).restart(&[1], NodeDisk::Old);
            it.talk(WITNESS, SITE_A).go_on_with(WITNESS, SITE_A);
        });
    }

    #[test]
    fn an_omitted_member_vouches_for_an_old_disk() {
        is_safe_but_for(Mutant::TrustOmitted, 1, |it| {
            it.allow_omission().back_up(1).write_without(0).restart(&[1], NodeDisk::Old);
            it.talk(WITNESS, SITE_A).meet(SITE_A).go_on_with(WITNESS, SITE_A);
        });
    }

    #[test]
    fn the_loser_confirms_a_winners_old_disk() {
        is_safe_but_for(Mutant::ConfirmByOnePeer, 1, |it| {
            it.go_on_with(WITNESS, SITE_A).back_up(0).go_on_with(WITNESS, &[0]).write();
            it.restart(&[0], NodeDisk::Old).confirm(0).meet(SITE_A);
        });
    }

    fn with_old_confirmations() -> Scenario {
        Scenario { also_planted: Some(Mutant::KeepOldConfirmation), ..four(2, Serving, "") }
    }

    #[test]
    fn a_replaced_witness_confirms_a_winners_old_disk() {
        with_old_confirmations().is_safe_but_for(Mutant::OmitUnheard, |it| {
            it.allow_omission().back_up(0).talk(STANDBY, ALL).go_on_with(STANDBY, SITE_A).write();
            it.restart(&[0], NodeDisk::Old).talk(WITNESS, &[0]).meet(&[0, 2, 3]);
        });
    }

    /// Only the first witness knows that its proposal is active, and it may yet say so.
    #[test]
    fn a_replaced_witness_confirms_a_winner_that_has_forgotten() {
        with_old_confirmations().is_safe_but_for(Mutant::OmitUnheard, |it| {
            it.allow_omission().back_up(0).talk(STANDBY, ALL);
            it.complain(STANDBY, SITE_A).accept(STANDBY, SITE_A).talk(STANDBY, &[1]);
            it.restart(&[0], NodeDisk::Old).talk(WITNESS, &[0]).meet(&[0, 2, 3]);
        });
    }

    #[test]
    fn a_proposal_reaches_one_winner_after_the_other_has_forgotten_it() {
        is_safe_but_for(Mutant::AcceptForgottenProposal, 1, |it| {
            it.allow_omission().back_up(0).complain(WITNESS, SITE_A).accept(WITNESS, &[0]);
            it.restart(&[0], NodeDisk::Old).confirm(0).meet(&[0, 2, 3]).accept(WITNESS, &[1]);
        });
    }

    /// Node 0 answers the health check while it cannot be omitted. It is omitted before node 1 answers.
    #[test]
    fn an_answer_is_older_than_the_rollback_of_the_other_winner() {
        is_safe_but_for(Mutant::PollAcrossRestart, 1, |it| {
            it.report(WITNESS, &[0], 0b1100).rule(WITNESS, &[0], Sequel::Nothing);
            it.report(WITNESS, &[0], 0b1100).back_up(1).allow_omission().write_without(0);
            it.restart(&[1], NodeDisk::Old).talk(WITNESS, &[1]).stop_waiting(WITNESS);
            it.accept(WITNESS, SITE_A).talk(WITNESS, SITE_A);
        });
    }
}
