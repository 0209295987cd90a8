//! Both sites restart and cannot reach each other, so the witness compares their logs.

use twinsite_protocol::mutants::Mutant;

use super::*;
use crate::action::Sequel;
use crate::node::NodeDisk;
use crate::scenario::Start::{self, After};
use crate::script::{Script, WITNESS};

const BOTH: &[u64] = &[0, 1];

fn group(sites: &'static [Site], witnesses: u8, start: Start) -> Scenario {
    let bounds = "terms=99 health_checks=99 proposals=99 seals=99 delays=99 cuts=99 reboots=50 \
        restarts=99 rollbacks=1";
    let scenario = Scenario::new(sites, witnesses, start, bounds);
    Scenario { counts_writes: true, watermark_lags: true, spares_lone_member: true, ..scenario }
}

/// Each complains of the other, and both accept whatever the witness proposes.
fn split(it: &mut Script) {
    it.talk(WITNESS, BOTH);
    for _ in 0..3 {
        it.report(WITNESS, &[0], 0b10).report(WITNESS, &[1], 0b01);
        it.rule(WITNESS, BOTH, Sequel::Nothing).rule(WITNESS, BOTH, Sequel::Accept);
    }
    it.talk(WITNESS, BOTH).meet(&[0]).meet(&[1]);
}

#[test]
fn the_preferred_site_goes_on_if_the_logs_are_equal() {
    let history = After(|it| split(it.write().restart(BOTH, NodeDisk::Intact)));
    assert!(Script::start(&group(PAIR, 1, history)).is_serving(&[0]));
}

#[test]
fn the_other_site_goes_on_if_the_preferred_one_has_an_old_disk() {
    let history = After(|it| {
        split(it.back_up(0).write().restart(&[0], NodeDisk::Old).restart(&[1], NodeDisk::Intact));
    });
    let script = Script::start(&group(PAIR, 1, history));
    assert!(script.is_serving(&[1]) && script.violation.is_none());
}

/// Node 1 answers a health check. The two then meet and write, and node 0 returns on an old disk.
#[test]
fn a_log_is_compared_with_an_answer_from_before_its_restart() {
    group(PAIR, 1, Serving).is_safe_but_for(Mutant::PollAcrossRestart, |it| {
        it.restart(BOTH, NodeDisk::Intact).talk(WITNESS, BOTH);
        it.report(WITNESS, &[0], 0b10).report(WITNESS, &[1], 0b01);
        it.rule(WITNESS, &[1], Sequel::Nothing).report(WITNESS, &[1], 0b01);
        it.meet(BOTH).back_up(0).write().restart(&[0], NodeDisk::Old);
        it.rule(WITNESS, &[0], Sequel::Nothing).report(WITNESS, &[0], 0b10);
        it.rule(WITNESS, &[0], Sequel::Nothing).report(WITNESS, &[0], 0b10);
        it.accept(WITNESS, &[0]).talk(WITNESS, &[0]).meet(&[0]);
    });
}

#[test]
fn random_walks_find_nothing() {
    for (sites, witnesses) in [(PAIR, 1), (PAIR, 2), (&[A, A, B, B], 1)] {
        let scenario = group(sites, witnesses, Serving).overridden();
        found_nothing(walk::explore(scenario, 0..1), &[]);
    }
}
