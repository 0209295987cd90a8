//! One test for each known issue of `docs/dev/known-issues.md`, and for cases of the fault model and of
//! a group that stops on purpose. Each must show what its page says.
//!
//! A test runs a script of `checks/known-issues/`, which stages the bug on real processes, and exits
//! with 1 if the bug showed, with 0 if it did not, and with 2 if it could not be staged. Known issues
//! that need no processes are `#[should_panic]` tests beside the code, which those pages name too.

use std::process::Command;

use twinsite_audit::cores::Cores;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Some bugs need a race to go one way, so a script may stage its bug this often.
const STAGINGS_MAX: usize = 4;

#[derive(Debug, PartialEq)]
enum Verdict {
    Absent,
    Showed,
    NotStaged,
}

/// Returns the script's verdict, and all that it printed.
fn stage(name: &str) -> (Verdict, String) {
    let script = format!("{ROOT}/checks/known-issues/{name}.py");
    let (_cores, labs) = (Cores::take_for_story().unwrap(), tempfile::tempdir().unwrap());
    let output = Command::new("timeout")
        .args(["300", "python3", "-B", &script, env!("CARGO_BIN_EXE_twinsite")])
        .env("LAB_ROOT", labs.path())
        .env_remove("CONTROL")
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    // Python also exits with 1 if it cannot load the script.
    assert!(!output.stdout.is_empty(), "{name} gave no verdict: {said}");
    let verdict = match output.status.code() {
        Some(0) => Verdict::Absent,
        Some(1) => Verdict::Showed,
        _ => Verdict::NotStaged,
    };
    (verdict, said.into_owned())
}

fn expect_failure(name: &str) {
    for _ in 0..STAGINGS_MAX {
        let (verdict, said) = stage(name);
        println!("{verdict:?}: {said}");
        if verdict == Verdict::Showed {
            return;
        }
    }
    panic!(
        "the bug did not show. If it is gone, give it an ordinary test, and take it out of \
         the page that names it"
    );
}

macro_rules! expected_to_fail {
    ($($name:ident,)*) => {
        $(
            #[test]
            fn $name() {
                expect_failure(stringify!($name));
            }
        )*

        #[test]
        fn a_page_names_every_test() {
            let read = |name| std::fs::read_to_string(format!("{ROOT}/docs/dev/{name}.md")).unwrap();
            let pages = ["known-issues", "fault-model", "availability"].map(read).concat();
            for name in [$(stringify!($name)),*] {
                assert!(pages.contains(&format!("`{name}`")), "{name} is not listed");
            }
        }
    };
}

expected_to_fail! {
    frozen_host_writes_late,
    resent_write_applied_twice,
    restart_leaves_a_tcp_seats_write_in_doubt,
    survivor_and_witness_both_go_back,
    both_sites_lose_their_last_writes,
    promotion_beside_a_hidden_survivor,
    restore_revives_an_abandoned_promotion,
    new_authority_and_lost_catalog_forget_a_removal,
    overload_gives_eio,
    both_sites_dip_one_returns,
    site_returns_while_witness_down,
    survivor_loses_witness_then_site_returns,
    no_hole_is_ignored,
    tombstones_are_never_dropped,
    one_cut_pair_keeps_a_site_out,
    shard_lost_in_a_rollback_fails_the_group,
    unseen_unplugging_keeps_the_lock,
    replugged_disk_is_fenced,
    lock_outlasts_a_guest_with_a_claimed_name,
    diverged_data_is_lost_with_its_disk,
    resync_waits_beside_a_deleted_volume,
    restart_then_lost_witness_stops_the_group,
    idle_site_wins_a_cut,
    clones_of_a_purged_volume_are_rebuilt_whole,
    qemu_zeroes_a_volume_slowly,
    qemu_copies_scattered_data_slowly,
    disk_within_its_limit_fails_large_writes,
    node_fills_beside_another_lanes_snapshots,
}

macro_rules! fixed {
    ($($name:ident,)*) => {
        $(
            #[test]
            fn $name() {
                let (verdict, said) = stage(stringify!($name));
                assert_eq!(verdict, Verdict::Absent, "{said}");
            }
        )*
    };
}

fixed! {
    slow_disk_fails_hosts,
    node_outgrows_its_memory,
    rolling_restart_on_a_full_link,
    purge_that_cannot_make_room,
    certified_process_keeps_its_lock,
    guest_with_a_hwuuid_has_its_lock,
}
