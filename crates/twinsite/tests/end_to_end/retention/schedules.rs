//! What a schedule leaves during a split, and after its catalog has gone back.

use super::{column, lab_with_own_catalog};
use crate::harness::{Expect, Lab, MIB, eventually};

fn ready(lab: &Lab) -> Vec<String> {
    let report = lab.report("snapshot list --group g");
    let all = report["snapshots"].as_array().unwrap().iter().filter(|it| it["state"] == "ready");
    all.map(|it| it["name"].as_str().unwrap().to_owned()).collect()
}

fn await_turns(lab: &Lab, count: usize) {
    for _ in 0..count {
        let before = ready(lab).pop();
        eventually("the schedule has had a turn", || ready(lab).pop() != before);
    }
}

#[test]
fn a_schedule_prunes_during_a_split_but_leaves_the_absent_site_a_snapshot() {
    let lab = lab_with_own_catalog();
    let data = lab.fill("a", "v", 0, MIB);
    lab.admin("snapshot schedule set often --group g --every 1s --keep 2").succeeds();
    await_turns(&lab, 1);
    lab.control("kill b-node-0").succeeds();
    lab.wait_alone_at("g", "a");
    lab.control("kill manager-0").succeeds();
    lab.control("start manager-0").succeeds();
    await_turns(&lab, 5);
    eventually("it keeps one more than two", || column(&lab, "snapshot list", "name").len() <= 3);

    lab.admin("snapshot schedule remove often --group g").succeeds();
    lab.control("kill a-node-0").succeeds();
    lab.control("start b-node-0").succeeds();
    eventually("site b is promoted", || {
        lab.admin("group promote g --site b --accept-data-loss").output().unwrap().status.success()
    });
    lab.expect_contents("b", &format!("v@{}", column(&lab, "snapshot list", "name")[0]), &data);
}
