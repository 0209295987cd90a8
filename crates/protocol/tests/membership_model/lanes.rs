//! A pair of nodes with two lanes each. Site a has the copies 0 and 2, and site b has 1 and 3.

use twinsite_protocol::mutants::Mutant;
use twinsite_protocol::types::ids::ShardIndex;

use super::*;
use crate::action::Sequel;
use crate::node::NodeDisk;
use crate::scenario::Start;
use crate::script::{STANDBY, WITNESS};

const ALL: &[u64] = &[0, 1, 2, 3];
const SITE_A: &[u64] = &[0, 2];
const SITE_B: &[u64] = &[1, 3];

fn pair(witnesses: u8, start: Start, bounds: &str) -> Scenario {
    Scenario { lanes: 2, ..Scenario::new(PAIR, witnesses, start, bounds) }
}

fn leaving() -> Scenario {
    pair(1, Serving, "terms=1 health_checks=1 proposals=1")
}

fn returning() -> Scenario {
    let start = Start::After(|it| _ = it.go_on_with(WITNESS, SITE_A).talk(WITNESS, ALL));
    pair(1, start, "terms=1 health_checks=1 proposals=2 seals=2")
}

#[test]
fn lanes_leave_together() {
    is_safe(leaving(), &[Enacted(Preference), Enacted(Silence), UnderdogServes]);
}

#[test]
fn lanes_return_together() {
    is_safe(returning(), &[Enacted(Admission), ThawedTooSoon]);
}

#[test]
#[cfg(debug_assertions)]
fn each_rule_is_needed_to_keep_lanes_together() {
    for (scenario, bug) in
        [(leaving(), Mutant::RemoveLaneAlone), (returning(), Mutant::AdmitLaneAlone)]
    {
        let bounds =
            scenario.bounds.with(if bug == Mutant::AdmitLaneAlone { "wipes=1" } else { "" });
        fails(
            Scenario { flaw: Some(Flaw::Planted(bug)), bounds, ..scenario },
            Violation::PartedLanes,
        );
    }
}

#[test]
fn one_lane_or_both_go_back_and_there_is_a_standby() {
    let bounds = "terms=99 health_checks=99 proposals=99 seals=99 delays=99 cuts=99 reboots=50 \
        restarts=99 rollbacks=1";
    let scenario =
        Scenario { watermark_lags: true, spares_lone_member: true, ..pair(2, Serving, bounds) };
    found_nothing(walk::explore(scenario.overridden(), 0..3), &[StandbyRules, RollbackFound]);
}

/// Site b is admitted, goes on alone, and goes back to before all that. The standby must not take its
/// two lanes for two members that never accepted the admission.
#[test]
fn the_lanes_of_an_old_disk_deny_an_admission_with_one_voice() {
    pair(2, Serving, "").is_safe_but_for(Mutant::VoidOnOneDisk, |it| {
        it.go_on_with(WITNESS, SITE_A).talk(WITNESS, ALL).back_up(1).back_up(3);
        for (source, joiner) in [(0, 1), (2, 3)] {
            it.rule(WITNESS, &[source], Sequel::Seal(it.id(joiner)));
        }
        it.report(WITNESS, ALL, 0).accept(WITNESS, ALL).talk(WITNESS, SITE_B);
        assert!(it.go_on_with(WITNESS, SITE_B).write().is_serving(&[1]));
        it.restart(&[1], NodeDisk::Old).talk(STANDBY, ALL).talk(STANDBY, ALL);
        it.go_on_with(STANDBY, SITE_A);
    });
}

/// A shard has two copies on a disk while it moves between two lanes.
#[test]
fn two_copies_on_one_disk_are_not_two_a_site() {
    let mut config = world::World::founded(&leaving()).history.newest().clone();
    config.members.iter_mut().for_each(|it| it.shard = ShardIndex(0));
    assert!(!config.has_two_a_site(ShardIndex(0)));
}
