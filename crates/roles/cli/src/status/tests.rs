use twinsite_api::admin::Condition::{self, *};
use twinsite_api::admin::GroupState::{self, *};
use twinsite_api::admin::{AtRisk, CopyView, GroupView, RoleView};
use twinsite_protocol::types::ids::Site;

use super::*;

/// A group with one copy at each site, in these conditions.
pub(crate) fn group(number: usize, state: GroupState, conditions: [Condition; 2]) -> GroupView {
    let copy = |site: Site| CopyView {
        node: format!("{site}-node-{}", number % 50),
        site,
        shard: 0,
        in_sync: conditions[site.index()] == Serving,
        condition: conditions[site.index()],
        heard_by_witness: matches!(conditions[site.index()], Serving | Waiting),
        missing: false,
        too_slow: false,
        is_new: false,
        leaving: false,
        repaired_bytes: 0,
        possible_loss: false,
        scrub: None,
    };
    let copies = Site::BOTH.map(copy);
    let serving = Vec::from_iter(copies.iter().filter(|it| it.in_sync).map(|it| it.site));
    let silent = copies.iter().filter(|it| it.condition == Silent && state == Unavailable);
    let at_risk = (state == SingleSite).then(|| AtRisk {
        since: "2020-01-01T00:00:00.000Z".into(),
        writes: 10,
        bytes: 4096,
        site: Some(serving[0]),
    });
    GroupView {
        name: format!("group-{number}").parse().unwrap(),
        state,
        at_risk_by_site: Vec::from_iter(at_risk.clone()),
        at_risk,
        needs_both_sites: false,
        promotions: Vec::new(),
        serving_sites: serving,
        served_volumes: None,
        waiting_for: silent.map(|it| it.node.clone()).collect(),
        waited_seconds: 0,
        copies: copies.into(),
        resync: None,
        reason: (state != InSync).then(|| "a reason that is long ".repeat(9)),
        witness_ready: true,
        witness_decides: true,
        witness_disk_is_slow: false,
        unordered: false,
        held_sites: Vec::new(),
        fenced_volumes: Vec::new(),
        warnings: Vec::new(),
        diverged_bytes: 0,
        priority: 0,
        reads: Default::default(),
        resync_paused: false,
        limit: Default::default(),
        scrub: Default::default(),
        prefer: Site::A,
        prefer_auto: false,
        written_elsewhere: false,
        encrypted: false,
        encryption_unknown_at: Vec::new(),
        options: Default::default(),
        volumes: 1,
        size_bytes: 1 << 30,
    }
}

pub(crate) fn deployment(groups: impl IntoIterator<Item = GroupView>) -> Report {
    let role = |site| RoleView { name: "process".into(), site, reachable: true };
    let both = Site::BOTH.map(|site| role(Some(site)));
    let status = json!({
        "groups": Vec::from_iter(groups),
        "resync": {"paused": false},
        "full_nodes": [],
        "nodes": both,
        "gateways": both,
        "witnesses": [role(None)],
        "catalog": "up",
    });
    Report::new(serde_json::from_value(status).unwrap(), None)
}

fn split(number: usize) -> GroupView {
    group(
        number,
        SingleSite,
        if number.is_multiple_of(3) { [CutOff, Serving] } else { [Serving, CutOff] },
    )
}

#[test]
fn a_split_of_every_group_is_summed_up_and_has_one_cause() {
    let report = deployment((0..12_000).map(split));
    assert_eq!(report.summary.advice.len(), 1);
    let screen = screen::draw(&report, TermSize { rows: 24, columns: None });
    for words in [
        "12000 single-site",
        "site a alone for 8000 groups; site b alone for 4000 groups",
        "80000+ writes (31.2 MiB) only at site a",
        "40000+ writes (15.6 MiB) only at site b",
        "1. Mend the link",
    ] {
        assert!(screen.contains(words), "no {words:?} in\n{screen}");
    }
}

#[test]
fn it_fits_any_screen_however_much_is_wrong_and_the_worst_comes_first() {
    let mut groups = Vec::from_iter((0..12_000).map(split));
    groups[1].warnings.push("rot".into());
    groups[2].held_sites.push(Site::B);
    groups[3].diverged_bytes = 1;
    groups[4].resync_paused = true;
    groups[5] = group(5, SingleSite, [Serving, Stalled]);
    groups[9999] = group(9999, Unavailable, [Silent, Behind]);
    let report = deployment(groups);
    for (rows, columns) in [(10, 40), (24, 80), (25, 80), (26, 80), (50, 132)] {
        let screen = screen::draw(&report, TermSize { rows, columns: Some(columns) });
        assert!(screen.lines().count() < rows, "{screen}");
        assert!(
            screen.lines().all(|line| console::measure_text_width(line) <= columns),
            "{screen}"
        );
        assert!(rows < 24 || screen.contains("1. Bring back a-node-49"), "{screen}");
        assert!(rows < 50 || screen.contains("NOTES\ngroup-9999"), "{screen}");
    }
}

#[test]
fn promotion_is_not_suggested_for_a_site_that_has_never_been_in_sync() {
    let mut lost = group(0, Unavailable, [Silent, Behind]);
    lost.copies[1].is_new = true;
    let advice = deployment([lost]).summary.advice;
    assert!(advice.len() == 1 && advice[0].contains("nothing to promote"), "{advice:?}");
}

#[test]
fn promotion_is_not_suggested_while_the_witness_hears_the_survivor() {
    let mut lost = group(0, Unavailable, [Silent, Behind]);
    assert!(deployment([lost.clone()]).summary.advice[0].contains("promote group-0 --site b"));
    lost.copies[0].heard_by_witness = true;
    let advice = deployment([lost]).summary.advice;
    assert!(advice.len() == 1 && advice[0].ends_with("Do not promote."), "{advice:?}");
}

#[test]
fn the_link_is_not_blamed_while_other_groups_work_across_it() {
    let advice = deployment([split(1), group(2, InSync, [Serving; 2])]).summary.advice;
    assert!(advice.len() == 1 && advice[0].contains("network of b-node-1"), "{advice:?}");
}

#[test]
fn an_arbitration_that_is_under_way_is_not_taken_for_a_lost_survivor() {
    let mut deciding = group(0, Unavailable, [Waiting, Behind]);
    deciding.waiting_for.push("b-node-0".into());
    let advice = deployment([deciding]).summary.advice;
    assert!(advice.len() == 1 && advice[0].starts_with("Wait"), "{advice:?}");
}

#[test]
fn a_group_that_is_in_sync_but_held_at_both_sites_is_down() {
    let mut held = group(0, InSync, [Serving; 2]);
    held.held_sites = std::mem::take(&mut held.serving_sites);
    assert_eq!(deployment([held]).summary.health, summary::Health::Down);
}

#[test]
fn the_promotion_of_a_copy_that_has_lost_its_blocks_is_not_suggested_beside_a_whole_one() {
    let mut down = group(0, Unavailable, [OldDisk, CutOff]);
    down.waiting_for = vec!["operator".into()];
    let plan = |site, kind, lacks_blocks| {
        let image = json!({"node": "n", "site": site, "kind": kind, "lacks_blocks": lacks_blocks});
        json!({"site": site, "shards": [{"shard": 0, "volumes": [], "image": image}]})
    };
    let plans = json!([plan("a", "older", true), plan("b", "from-split", false)]);
    down.promotions = serde_json::from_value(plans).unwrap();
    assert!(down.promotions[0].consequences().iter().any(|it| it.contains("may be gone")));
    let advice = deployment([down]).summary.advice;
    assert!(advice[0].contains("promote group-0 --site b"), "{advice:?}");
    assert!(advice.iter().all(|it| !it.contains("Mend the link")), "{advice:?}");
}

#[test]
fn a_witness_that_cannot_save_is_named_and_not_waited_for() {
    for (state, condition) in [(InSync, Serving), (Unavailable, Waiting)] {
        let mut group = group(0, state, [condition; 2]);
        (group.witness_ready, group.witness_disk_is_slow) = (false, true);
        let advice = deployment([group]).summary.advice;
        assert!(
            advice.len() == 1 && advice[0].starts_with("Mend the witness's disk"),
            "{advice:?}"
        );
    }
}

#[test]
fn nobody_is_told_to_wait_for_an_arbitration_that_has_lasted() {
    let advice = |waited_seconds| {
        let mut group = group(0, Unavailable, [Waiting, Silent]);
        (group.waiting_for, group.waited_seconds) = (vec!["witness".into()], waited_seconds);
        deployment([group]).summary.advice.join(" ")
    };
    assert!(advice(3).contains("Wait a few seconds"), "{}", advice(3));
    let late = advice(30);
    assert!(!late.contains("Wait a few"), "{late}");
    assert!(
        late.contains("reach b-node-0") && late.contains("group promote group-0 --site a"),
        "{late}"
    );
}

#[test]
fn a_fixed_preference_for_the_idle_site_is_a_warning() {
    let written_at_b = GroupView { written_elsewhere: true, ..group(0, InSync, [Serving; 2]) };
    let advice = deployment([written_at_b.clone()]).summary.advice;
    assert!(advice[0].starts_with("Only site b writes group group-0"), "{advice:?}");
    assert!(
        deployment([GroupView { prefer_auto: true, ..written_at_b }]).summary.advice.is_empty()
    );
}
