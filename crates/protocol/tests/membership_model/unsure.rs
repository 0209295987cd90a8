//! A witness that has restarted waits until somebody vouches for it. In the other scenarios the operator
//! does so at once, which allows everything that any other voucher would.

use twinsite_protocol::mutants::Mutant;

use super::*;
use crate::action::WitnessDisk;
use crate::node::NodeDisk;
use crate::scenario::Start::After;
use crate::scenario::Waiting;
use crate::script::{Script, WITNESS};

const BOTH: &[u64] = &[0, 1];
const SOUND: Waiting = Waiting { loser_runs_on: false, members_restart: false };

fn both_disks_go_back(waiting: Waiting) -> Scenario {
    let bounds = "terms=2 health_checks=1 proposals=1 rollbacks=1 amnesias=1 restarts=1";
    Scenario { waiting: Some(waiting), ..Scenario::new(PAIR, 1, Serving, bounds) }
}

#[test]
fn the_only_members_old_disk_does_not_deceive_a_witness_that_waits() {
    is_safe(both_disks_go_back(SOUND), &[RollbackFound, UnderdogServes, Enacted(Inherited)]);
}

#[test]
fn a_split_is_forgotten_unless_the_witness_waits() {
    both_disks_go_back(SOUND).is_safe_but_for(Mutant::SkipRecallWait, |it| {
        it.back_up(0).go_on_with(WITNESS, &[0]).write();
        it.restart(&[0], NodeDisk::Old).restart(&[1], NodeDisk::Intact);
        it.restart_witness(WitnessDisk::Old { index: 0, has_decided: true });
        it.talk(WITNESS, BOTH).meet(BOTH);
    });
}

/// To the witness this is the same as if it and one member had merely restarted.
#[test]
fn a_running_member_that_has_not_heard_of_its_removal_vouches_wrongly() {
    fails(both_disks_go_back(Waiting { loser_runs_on: true, ..SOUND }), Violation::TwoWinners);
}

/// The member that vouches goes back before the new term has inherited the split that it had accepted.
#[test]
fn a_members_word_does_not_outlast_it_while_a_change_is_open() {
    both_disks_go_back(SOUND).is_safe_but_for(Mutant::SkipRecallWait, |it| {
        it.back_up(0).complain(WITNESS, &[0]).accept(WITNESS, &[0]).restart(&[1], NodeDisk::Intact);
        it.restart_witness(WitnessDisk::Old { index: 0, has_decided: true });
        it.report(WITNESS, &[0], 0).restart(&[0], NodeDisk::Old);
        it.talk(WITNESS, BOTH).meet(BOTH);
    });
}

#[test]
fn after_a_total_loss_of_power_a_group_needs_the_catalog() {
    let start = After(|it| {
        it.restart(BOTH, NodeDisk::Intact).restart_witness(WitnessDisk::Intact);
    });
    let mut script = Script::start(&Scenario {
        start,
        ..both_disks_go_back(Waiting { members_restart: true, ..SOUND })
    });
    assert!(!script.talk(WITNESS, BOTH).meet(BOTH).is_serving(BOTH));
    script.offer(action::Action::HearCatalog(WITNESS));
    assert!(script.talk(WITNESS, BOTH).meet(BOTH).is_serving(BOTH));
}
