//! The black-box audit's scenarios, one test each, against the binary just built.
//!
//! They assert safety and the 10 s promise. The stall is printed but not held to its 2 s target;
//! `twinsite-audit run --strict-timing` does that.

use twinsite_audit::check::{Promise, Violation};
use twinsite_audit::history::Rule;
use twinsite_audit::scenarios::{ALL, Options, Scenario};

fn audit(name: &str) {
    let binary = env!("CARGO_BIN_EXE_twinsite").into();
    let options = Options { binary, seed: 1, strict_timing: false };
    let report = Scenario::named(name).expect("a scenario").run(&options).expect("a report");
    println!("{report}");
    let broken = || report.verdict.violations.iter().map(|violation| violation.promise);
    assert!(broken().all(|promise| promise == Promise::ShortStall), "a promise was broken");
    assert!(report.complaints.is_empty(), "the scenario did not run to its end");
    let is_at_neither = |it: &Violation| it.evidence.contains(&format!("{:?}", Rule::Serves(None)));
    assert!(!report.verdict.violations.iter().any(is_at_neither), "neither site took writes");
    assert!(broken().next().is_none(), "writes stalled, and no other promise was broken");
    assert!(report.passed());
}

macro_rules! scenarios {
    ($($(#[$attribute:meta])* $name:ident,)*) => {
        $(
            #[test]
            $(#[$attribute])*
            fn $name() {
                audit(stringify!($name));
            }
        )*

        #[test]
        fn no_scenario_is_left_out() {
            let all: Vec<_> = ALL.iter().map(|scenario| scenario.name).collect();
            assert_eq!(all, [$(stringify!($name)),*]);
        }
    };
}

scenarios! {
    link_cut,
    one_way_cut,
    partial_cut,
    flapping_link,
    site_isolation,
    events_name_winner_and_rule,
    manual_resume,
    site_loss,
    long_pause,
    node_power_loss,
    quick_restarts,
    total_power_loss,
    gateway_restart,
    manager_down,
    catalog_down,
    managers_succeed_one_another,
    two_copies_lose_each_node,
    two_copies_split,
    two_shards_move_together,
    witness_down,
    witness_and_link_down_link_returns,
    witness_and_link_down_witness_returns,
    survivor_loses_witness,
    witness_old_disk,
    witness_empty_disk,
    standby_witness,
    a_witness_for_each_site,
    node_old_disk,
    node_empty_disk,
    node_old_disk_alone,
    node_empty_disk_alone,
    every_node_old_disk,
    survivor_old_disk,
    frozen_loser_and_old_witness,
    every_disk_is_waited_for,
    hung_disk,
    slow_disk,
    full_disk,
    failed_sync,
    bit_rot_in_recent_writes,
    bit_rot_in_settled_data,
    bit_rot_in_every_copy,
    bit_rot_in_every_settled_copy,
    bit_rot_on_a_survivor,
    verify_repairs_bit_rot,
    verify_raises_no_false_alarm,
    resync_copies_only_changes,
    exposure_outlives_restarts,
    resync_interrupted,
    survivor_lost_mid_resync,
    survivor_lost_mid_resync_two_shards,
    ex_survivor_returns,
    site_destroyed_once_in_sync,
    each_site_loses_a_shard,
    each_site_loses_a_shard_and_goes_on,
    #[should_panic(expected = "writes stalled, and no other promise was broken")]
    crossed_shards_at_once,
    crossed_shards_on_empty_disks,
    crossed_shards_apart,
    crossed_shards_link_cut,
    crossed_shards_are_rebuilt,
    witness_restarts_as_node_fails,
    witness_down_node_restart,
    witness_then_node_lost,
    node_then_witness_lost,
    witness_and_node_lost_node_returns,
    // It is expected to fail: journal/bugs/L11-sites-disagree-after-a-rollback.md says why.
    #[should_panic(expected = "writes stalled, and no other promise was broken")]
    both_sites_dip_one_returns,
    both_sites_dip_one_returns_on_an_old_disk,
    fenced_writers_socket,
    fenced_writers_tcp,
    fenced_writers_two_copies_socket,
    fenced_writers_two_copies_tcp,
    fences_outlive_promotion_socket,
    fences_outlive_promotion_tcp,
    paths_break_under_shared_writes,
    snapshots_outlive_each_site,
    soak_with_snapshots,
    soak,
    soak_two_copies,
    soak_two_witnesses,
    soak_two_shards,
    soak_with_amnesia,
    overload,
    stampede_600_groups,
    stampede_12000_groups,
}
