//! Two copies a site: nodes 0 and 1 are in site a, and 2 and 3 in site b. A second shard has nodes 4
//! to 7 in the same way. journal/two-faults.md explains the rules and names the counterexamples.

use twinsite_protocol::config::ProposerId;
use twinsite_protocol::ids::{NodeId, WitnessId};

use super::*;
use crate::action::{Action, Sequel, WitnessDisk};
use crate::node::NodeDisk;
use crate::scenario::Start::{self, After};
use crate::script::{Script, WITNESS, member};

const ALL: &[u32] = &[0, 1, 2, 3];
const BOTH_SHARDS: &[u32] = &[0, 1, 2, 3, 4, 5, 6, 7];
const TAKEN_OVER: Start = After(|it| _ = it.talk(member(2), ALL));
const FIRST_DISK: WitnessDisk = WitnessDisk::Old { index: 0, familiar: true };

/// The watermark lags, so the disk of a shard's only member is spared. A fork counts once it is used.
fn four(start: Start, bounds: &str) -> Scenario {
    Scenario {
        proposing_members: &[0, 2],
        watermark_lags: true,
        spares_lone_member: true,
        overlooks_forks: true,
        ..Scenario::new(&[A, A, B, B], 1, start, bounds)
    }
}

fn one_shard(history: fn(&mut Script)) -> Scenario {
    four(After(history), "")
}

fn two_shards(history: fn(&mut Script)) -> Scenario {
    Scenario { shards: 2, ..one_shard(history) }
}

/// Searches that run to the end. A node answers each ruling in the same step, and only node 1
/// complains, of node 0. Any other node can still be left out, by staying silent.
mod every_interleaving {
    use super::*;

    fn reduced(start: Start, bounds: &str) -> Scenario {
        let bounds = format!("polls=1 grants=1 unanswered=0 {bounds}");
        Scenario { proposing_members: &[2], suspicions: Some(&[(1, 1)]), ..four(start, &bounds) }
    }

    #[test]
    fn the_members_take_over_while_the_witness_decides() {
        let scenario = Scenario { overlooks_forks: false, ..reduced(Serving, "terms=2") };
        is_safe(scenario, &[MembersGrantServes, UnderdogServes]);
    }

    #[test]
    fn the_witness_returns_while_the_members_decide() {
        let scenario = Scenario { overlooks_forks: false, ..reduced(TAKEN_OVER, "terms=3") };
        is_safe(scenario, &[MembersGrantServes, Enacted(Inherited)]);
    }

    #[test]
    fn a_sibling_returns_with_an_old_disk() {
        let scenario = reduced(Serving, "terms=1 rollbacks=1");
        is_safe(
            Scenario { proposing_members: &[], failing: 1 << 1, ..scenario },
            &[RollbackMended],
        );
    }
}

/// Any number of restarts, cuts and delays, and one old or empty disk.
mod random_walks {
    use super::*;

    const LANDMARKS: &[Landmark] =
        &[MembersGrantServes, WitnessFollowsMember, UnderdogServes, JoinerServes, GrantVoided];

    fn with(disk: &str) -> Scenario {
        let ample = "terms=99 polls=99 grants=99 seals=99 delays=99 cuts=99 reboots=50 restarts=99";
        four(Serving, &format!("{ample} {disk}"))
    }

    #[track_caller]
    fn find_nothing(scenario: Scenario) {
        found_nothing(walk::explore(scenario.overridden(), 0..3), LANDMARKS);
    }

    #[test]
    fn a_node_has_an_old_disk() {
        find_nothing(with("rollbacks=1"));
    }

    #[test]
    fn even_the_only_member_has_an_old_disk_but_the_watermark_is_exact() {
        let scenario = with("rollbacks=1");
        find_nothing(Scenario { watermark_lags: false, spares_lone_member: false, ..scenario });
    }

    #[test]
    fn the_same_once_the_members_have_taken_over() {
        let scenario = Scenario { start: TAKEN_OVER, ..with("rollbacks=1") };
        find_nothing(Scenario { watermark_lags: false, spares_lone_member: false, ..scenario });
    }

    #[test]
    fn a_node_has_an_empty_disk() {
        find_nothing(Scenario { spares_lone_member: false, ..with("wipes=1") });
    }

    #[test]
    fn the_witness_has_an_old_or_empty_disk() {
        find_nothing(Scenario { overlooks_forks: false, ..with("amnesias=1") });
    }

    #[test]
    fn a_node_of_two_shards_has_an_old_disk() {
        find_nothing(Scenario { shards: 2, ..with("rollbacks=1") });
    }

    /// Counterexamples F to I all begin in this way, so the walks go on from there.
    #[test]
    fn a_node_has_forgotten_a_members_grant_that_nobody_else_knows_to_be_in_force() {
        let start = After(|it| {
            let all: Vec<_> = it.world.nodes().map(|node| node.id().0).collect();
            let kept = &all[..all.len() - 1];
            it.talk(member(2), &all).back_up(1).write().complain(member(2), kept);
            it.adopt(member(2), kept).restart(&[1], NodeDisk::Old);
        });
        for shards in [1, 2] {
            find_nothing(Scenario { start, shards, ..with("") });
        }
    }

    #[test]
    fn a_standby_takes_part() {
        find_nothing(Scenario { witnesses: 2, overlooks_forks: false, ..with("") });
    }

    #[test]
    #[cfg(debug_assertions)]
    fn find_a_planted_bug() {
        let flaw = Some(Flaw::Planted(twinsite_protocol::sabotage::Bug::SkipTakeover));
        let findings = walk::explore(Scenario { flaw, ..with("rollbacks=1") }, 0..100);
        assert!(findings.violation.is_some());
    }
}

/// Each history ends with these members acknowledging writes.
mod goes_on {
    use super::*;

    #[track_caller]
    fn with(members: &[u32], scenario: Scenario) {
        let script = Script::start(&scenario);
        let state = trace::describe(&script.world);
        assert_eq!(script.violation, None, "{state}");
        assert!(script.is_serving(members), "{state}");
    }

    #[test]
    fn a_member_removes_a_node_while_the_witness_is_down() {
        let history = |it: &mut Script| {
            it.talk(member(0), ALL).restart(&[0], NodeDisk::Intact);
            it.talk(member(2), &[1, 2, 3]).go_on_with(member(2), &[1, 2, 3]);
        };
        with(&[1, 2, 3], one_shard(history));
    }

    #[test]
    fn a_member_removes_a_node_of_the_other_shard() {
        let history = |it: &mut Script| {
            it.talk(member(0), BOTH_SHARDS).go_on_with(member(0), &BOTH_SHARDS[..7]);
        };
        with(&BOTH_SHARDS[..7], two_shards(history));
    }

    #[test]
    fn a_member_confirms_a_node_that_restarts_while_the_witness_is_down() {
        let history = |it: &mut Script| {
            it.talk(member(0), ALL).restart(&[3], NodeDisk::Intact).talk(member(0), ALL).meet(ALL);
        };
        with(ALL, one_shard(history));
    }

    #[test]
    fn a_restarted_witness_decides_without_one_member() {
        let history = |it: &mut Script| {
            it.restart_witness(WitnessDisk::Intact).cut(WITNESS, &[3]);
            it.talk(WITNESS, &[0, 1, 2]).go_on_with(WITNESS, &[0, 1, 2]);
        };
        with(&[0, 1, 2], one_shard(history));
    }

    #[test]
    fn one_site_returns_after_both_have_restarted() {
        let history = |it: &mut Script| {
            it.write().restart(ALL, NodeDisk::Intact).cut(WITNESS, &[0, 1]);
            it.talk(WITNESS, &[2, 3]).meet(&[2, 3]).meet(&[2, 3]).go_on_with(WITNESS, &[2, 3]);
        };
        with(&[2, 3], one_shard(history));
    }

    #[test]
    fn the_witness_takes_the_group_back_from_one_site() {
        let history = |it: &mut Script| {
            it.talk(member(0), ALL).write().cut(WITNESS, &[0, 1]);
            it.talk(WITNESS, &[2, 3]).go_on_with(WITNESS, &[2, 3]);
        };
        with(&[2, 3], one_shard(history));
    }

    #[test]
    fn the_witness_takes_the_group_back_from_an_unfinished_takeover() {
        let history = |it: &mut Script| {
            it.report(member(0), ALL, 0).talk(member(0), &[2, 3]).cut(WITNESS, &[0, 1]);
            it.talk(WITNESS, &[2, 3]).go_on_with(WITNESS, &[2, 3]);
        };
        with(&[2, 3], one_shard(history));
    }

    #[test]
    fn the_witness_settles_a_grant_that_the_members_had_to_leave_open() {
        let history = |it: &mut Script| {
            it.complain(WITNESS, &[0, 1, 2])
                .rule(WITNESS, &[0], Sequel::Adopt)
                .talk(member(0), ALL);
            it.talk(WITNESS, ALL).go_on_with(WITNESS, ALL);
        };
        with(ALL, one_shard(history));
    }

    #[test]
    fn the_witness_inherits_a_members_grant() {
        let history = |it: &mut Script| {
            it.talk(member(0), ALL).complain(member(0), &[0, 1, 2]).adopt(member(0), &[0, 1, 2]);
            it.talk(WITNESS, &[0, 1, 2]);
        };
        with(&[0, 1, 2], one_shard(history));
    }
}

/// Each history gives a wrong answer if one rule is dropped, and none if it is kept.
#[cfg(debug_assertions)]
mod needs_its_rule {
    use twinsite_protocol::sabotage::Bug;

    use super::*;

    #[track_caller]
    fn fails_with(bug: Bug, scenario: Scenario) {
        fails_only_with(Flaw::Planted(bug), scenario);
    }

    #[track_caller]
    fn fails_only_with(flaw: Flaw, scenario: Scenario) {
        for flaw in [None, Some(flaw)] {
            let scenario = Scenario { flaw, ..scenario };
            let (violation, state) = scenario.run(|| {
                let script = Script::start(&scenario);
                (script.violation, trace::describe(&script.world))
            });
            assert_eq!(violation.is_some(), flaw.is_some(), "{violation:?} with {flaw:?}: {state}");
        }
    }

    #[test]
    fn a_one_of_four_goes_on_alone() {
        let history = |it: &mut Script| {
            it.go_on_with(WITNESS, &[2]).write().restart_witness(FIRST_DISK);
            it.talk(WITNESS, &[0, 1, 3]).go_on_with(WITNESS, &[0, 1, 3]);
        };
        fails_with(Bug::LoneSurvivorOfFour, one_shard(history));
    }

    #[test]
    fn b_a_node_with_no_sibling_believes_a_watermark_that_lags() {
        let history = |it: &mut Script| {
            it.back_up(0).write().restart(&[0], NodeDisk::Old).restart(&[1], NodeDisk::Intact);
            it.talk(WITNESS, &[0]).offer(Action::Trust(NodeId(0))).go_on_with(WITNESS, &[0]);
        };
        let scenario = Scenario { sites: PAIR, proposing_members: &[], ..one_shard(history) };
        fails_only_with(Flaw::TrustLoneDisk, scenario);
    }

    #[test]
    fn c_the_members_remove_a_node_that_is_still_in_the_witnesss_term() {
        let history = |it: &mut Script| {
            it.back_up(1).talk(member(2), &[1, 2, 3]).go_on_with(member(2), &[1, 2, 3]).write();
            it.restart(&[0], NodeDisk::Intact).restart(&[1], NodeDisk::Old);
            it.talk(WITNESS, &[0, 1]).meet(&[0, 1]).go_on_with(WITNESS, &[0, 1]);
        };
        fails_with(Bug::SkipTakeover, one_shard(history));
    }

    #[test]
    fn d_a_member_voids_a_witnesss_grant() {
        let history = |it: &mut Script| {
            it.back_up(0).report(member(2), ALL, 0).talk(member(2), &[0, 2, 3]);
            it.restart(&[0], NodeDisk::Old).talk(WITNESS, &[0]).meet(&[0, 1]);
            it.complain(WITNESS, &[0, 1]).adopt(WITNESS, &[0, 1]);
            it.talk(member(2), &[1, 2, 3]).go_on_with(member(2), &[1, 2, 3]).write();
            it.talk(WITNESS, &[0]).go_on_with(WITNESS, &[0]);
        };
        fails_with(Bug::MemberSettlesWitnessGrant, one_shard(history));
    }

    #[test]
    fn e_a_member_inherits_a_witnesss_grant() {
        let history = |it: &mut Script| {
            it.back_up(1).complain(WITNESS, &[1, 2]).rule(WITNESS, &[1, 2], Sequel::Adopt);
            it.report(member(2), ALL, 0).rule(member(2), ALL, Sequel::Nothing);
            it.report(member(2), ALL, 0).talk(member(2), &[1, 2]).write();
            it.restart(&[1], NodeDisk::Old).restart_witness(WitnessDisk::Intact);
            it.talk(WITNESS, &[0, 1, 3]).meet(&[0, 1, 3]).go_on_with(WITNESS, &[0, 1, 3]);
        };
        fails_with(Bug::MemberSettlesWitnessGrant, one_shard(history));
    }

    /// Node 0 forgets a member's grant that removed node 7. The first shard then adopts another grant, so
    /// the witness's next term, which hears of the second shard only from node 7, knows nothing of it.
    fn lose_sight_of_a_members_grant(it: &mut Script) {
        let kept = &BOTH_SHARDS[..7];
        it.talk(member(2), BOTH_SHARDS).back_up(0).complain(member(2), kept);
        it.adopt(member(2), kept).restart(&[0], NodeDisk::Old).talk(WITNESS, BOTH_SHARDS);
        it.meet(ALL).adopt(WITNESS, ALL).restart_witness(WitnessDisk::Intact);
        it.talk(WITNESS, &[0, 1, 2, 3, 7]).cut(WITNESS, &[0, 1, 2]);
    }

    #[test]
    fn f_a_shard_serves_under_a_grant_that_a_later_term_has_voided() {
        let history = |it: &mut Script| {
            lose_sight_of_a_members_grant(it);
            it.talk(member(2), &[4, 5, 6]).write().go_on_with(WITNESS, &[3, 7]);
        };
        fails_with(Bug::ServeOnHearsay, two_shards(history));
    }

    #[test]
    fn g_a_voided_grant_makes_the_good_copies_stale() {
        let history = |it: &mut Script| {
            it.talk(member(2), ALL).back_up(0).write().complain(member(2), &[0, 1, 2]);
            it.adopt(member(2), &[0, 1, 2]).restart(&[0], NodeDisk::Old);
            it.talk(WITNESS, ALL).adopt(WITNESS, ALL).talk(member(2), &[1, 2, 3]);
            it.talk(WITNESS, ALL).meet(ALL).offer(Action::Trust(NodeId(0)));
        };
        fails_with(Bug::StaleOnHearsay, one_shard(history));
    }

    #[test]
    fn h_the_witness_inherits_a_grant_that_it_made_before_it_heard_of_a_members() {
        let history = |it: &mut Script| {
            lose_sight_of_a_members_grant(it);
            it.complain(WITNESS, &[3, 7]).rule(WITNESS, &[3, 7], Sequel::Adopt);
            it.talk(member(2), &[4]).restart_witness(WitnessDisk::Intact).report(WITNESS, &[4], 0);
            it.talk(WITNESS, &[0, 1, 4, 5, 6]).write();
            it.restart_witness(WitnessDisk::Intact).talk(WITNESS, BOTH_SHARDS);
        };
        fails_with(Bug::InheritOtherBranch, two_shards(history));
    }

    #[test]
    fn i_one_node_hands_the_witness_a_grant_that_a_later_term_has_voided() {
        let history = |it: &mut Script| {
            it.talk(member(2), ALL).back_up(1).complain(member(2), &[1, 2, 3]);
            it.adopt(member(2), &[1, 2, 3]).restart(&[1], NodeDisk::Old);
            it.talk(member(0), ALL).meet(ALL).talk(member(2), &[3]);
            it.go_on_with(member(0), &[0, 1, 2]).write();
            it.talk(WITNESS, &[3]).go_on_with(WITNESS, &[3]);
        };
        fails_with(Bug::LoneSurvivorOfMembersGrant, one_shard(history));
    }

    #[test]
    fn j_the_only_node_that_knows_of_a_members_grant_goes_on_alone() {
        let history = |it: &mut Script| {
            it.talk(member(2), ALL).back_up(0).complain(member(2), &[0, 1, 2]);
            it.adopt(member(2), &[0, 1, 2]).talk(member(2), &[0]);
            it.talk(WITNESS, &[0]).go_on_with(WITNESS, &[0]).write().restart(&[0], NodeDisk::Old);
            it.talk(member(0), ALL).adopt(member(0), ALL).talk(member(0), ALL).meet(ALL);
        };
        fails_with(Bug::LoneSurvivorOfMembersGrant, one_shard(history));
    }

    #[test]
    fn k_an_old_disk_swears_to_the_witnesss_term_after_the_members_have_decided() {
        let history = |it: &mut Script| {
            it.back_up(3).report(member(0), ALL, 0).talk(member(0), &[1]);
            it.talk(member(0), &[0, 2, 3]).go_on_with(member(0), &[0, 2, 3]).write();
            it.restart(&[3], NodeDisk::Old).report(WITNESS, &[3], 0);
            it.talk(WITNESS, &[1, 3]).meet(&[1, 3]).go_on_with(WITNESS, &[1, 3]);
        };
        fails_with(Bug::ContinueUntrusted, one_shard(history));
    }

    #[test]
    fn l_a_grant_is_voided_on_oaths_that_a_later_term_has_overtaken() {
        let history = |it: &mut Script| {
            it.talk(member(2), ALL).back_up(0).complain(member(2), &[0, 2, 3]);
            it.adopt(member(2), &[0, 2, 3])
                .talk(member(2), &[0])
                .restart_witness(WitnessDisk::Intact);
            it.talk(WITNESS, &[2, 3]).talk(member(2), &[0, 2, 3]).write();
            it.restart(&[0], NodeDisk::Old).talk(WITNESS, &[0, 1]).meet(&[0, 1]);
            it.go_on_with(WITNESS, &[0, 1]);
        };
        fails_with(Bug::DropEveryAdopter, one_shard(history));
    }

    #[test]
    fn a_members_grant_is_voided_while_a_shard_is_unheard() {
        let history = |it: &mut Script| {
            let kept = &BOTH_SHARDS[..7];
            it.talk(member(2), BOTH_SHARDS).back_up(0).complain(member(2), kept);
            it.adopt(member(2), kept).talk(member(2), &[4, 5, 6]).write();
            it.restart(&[0], NodeDisk::Old).talk(WITNESS, &[0, 1, 2, 3, 7]);
            it.cut(WITNESS, &[0, 1, 3]).go_on_with(WITNESS, &[2, 7]);
        };
        fails_with(Bug::VoidUnheard, two_shards(history));
    }

    #[test]
    fn the_members_decide_a_split_and_the_witness_decides_it_the_other_way() {
        let history = |it: &mut Script| {
            it.talk(member(2), ALL).go_on_with(member(2), &[2, 3]).write();
            it.talk(WITNESS, &[0, 1]).go_on_with(WITNESS, &[0, 1]);
        };
        fails_with(Bug::MembersDecideSplit, one_shard(history));
    }

    #[test]
    fn a_members_old_term_confirms_an_old_disk() {
        let history = |it: &mut Script| {
            it.talk(member(0), ALL).back_up(1);
            it.talk(member(2), &[1, 2, 3]).go_on_with(member(2), &[1, 2, 3]).write();
            it.restart(&[1], NodeDisk::Old).talk(member(0), &[1]).meet(&[0, 1]);
            it.talk(WITNESS, &[0, 1]).go_on_with(WITNESS, &[0, 1]);
        };
        fails_with(Bug::KeepTermAcrossRuns, one_shard(history));
    }

    #[test]
    fn a_witness_with_an_old_disk_takes_the_group_back_from_the_other_site() {
        let history = |it: &mut Script| {
            it.talk(member(0), ALL).talk(WITNESS, &[2, 3]).go_on_with(WITNESS, &[2, 3]).write();
            it.restart_witness(FIRST_DISK).talk(WITNESS, &[0, 1]).go_on_with(WITNESS, &[0, 1]);
        };
        fails_with(Bug::ReturnFromAnyTerm, one_shard(history));
    }

    #[test]
    fn a_standby_that_never_decided_takes_the_group_back_from_the_other_site() {
        let history = |it: &mut Script| {
            let standby = ProposerId::Witness(WitnessId(1));
            it.talk(standby, &[0, 1]).talk(member(0), ALL);
            it.talk(WITNESS, &[2, 3]).go_on_with(WITNESS, &[2, 3]).write();
            it.talk(standby, &[0, 1]).go_on_with(standby, &[0, 1]);
        };
        fails_with(Bug::ReturnFromUndecidedTerm, Scenario { witnesses: 2, ..one_shard(history) });
    }
}
