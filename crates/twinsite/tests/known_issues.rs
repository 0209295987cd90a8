//! One test for each known issue of `docs/known-issues.md`. Each is expected to fail.
//!
//! A test runs a script of `checks/known-issues/`, which stages the bug on real processes, and exits
//! with 1 if the bug showed, with 0 if it did not, and with 2 if it could not be staged. Known issues
//! that need no processes are `#[should_panic]` tests beside the code, which that page names too.

use std::process::Command;

use twinsite_audit::cores::{Cores, PER_LAB};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

#[derive(PartialEq)]
enum Shows {
    /// The test fails if the bug does not show, so that a fix is noticed.
    Always,
    /// The bug depends on a race or on the machine's speed, so the outcome is only printed.
    ByTiming,
    /// The bug has been fixed, and the test fails if it shows.
    Never,
}

fn expect_failure(name: &str, shows: Shows) {
    let script = format!("{ROOT}/checks/known-issues/{name}.py");
    assert!(std::fs::exists(&script).unwrap(), "there is no {script}");
    let (_cores, labs) = (Cores::take(PER_LAB).unwrap(), tempfile::tempdir().unwrap());
    let output = Command::new("timeout")
        .args(["300", "python3", "-B", &script, env!("CARGO_BIN_EXE_twinsite")])
        .env("LAB_ROOT", labs.path())
        .env_remove("CONTROL")
        .output()
        .unwrap();
    // Python also exits with 1 if it cannot load the script.
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(!output.stdout.is_empty(), "{name} gave no verdict: {errors}");
    let verdict = match output.status.code() {
        Some(1) => "failed as expected",
        Some(0) => "did not show its bug",
        _ => "could not be staged",
    };
    let said = String::from_utf8_lossy(&output.stdout);
    // The test harness would hide what `println!` prints for a test that passes.
    let line = format!("known issue {name} {verdict}: {}\n", said.lines().last().unwrap_or(""));
    std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes()).unwrap();
    assert!(output.status.success() || shows != Shows::Never, "{said}");
    assert!(
        !(output.status.success() && shows == Shows::Always),
        "the bug is gone: give it an ordinary test, and take it out of docs/known-issues.md"
    );
}

macro_rules! expected_to_fail {
    ($($name:ident: $shows:ident,)*) => {
        $(
            #[test]
            fn $name() {
                expect_failure(stringify!($name), Shows::$shows);
            }
        )*

        #[test]
        fn the_page_names_every_test() {
            let page = std::fs::read_to_string(format!("{ROOT}/docs/known-issues.md")).unwrap();
            for name in [$(stringify!($name)),*] {
                assert!(page.contains(&format!("`{name}`")), "{name} is not listed");
            }
        }
    };
}

expected_to_fail! {
    frozen_host_writes_late: ByTiming,
    resent_write_applied_twice: ByTiming,
    restart_leaves_a_tcp_seats_write_in_doubt: ByTiming,
    borrowed_image_breaks_write_order: Always,
    survivor_and_witness_both_go_back: Always,
    both_sites_lose_their_last_writes: ByTiming,
    promotion_beside_a_hidden_survivor: ByTiming,
    restore_revives_an_abandoned_promotion: ByTiming,
    new_authority_and_lost_catalog_forget_a_removal: ByTiming,
    overload_gives_eio: ByTiming,
    small_writes_fail_behind_slow_ones_on_a_shared_volume: ByTiming,
    inherited_guest_reconnects_to_a_namesake: Always,
    rolling_restart_fails_a_long_write: ByTiming,
    both_sites_dip_one_returns: Always,
    site_returns_while_witness_down: ByTiming,
    survivor_loses_witness_then_site_returns: Always,
    node_outgrows_its_memory: ByTiming,
    no_hole_is_ignored: Always,
    tombstones_are_never_dropped: Always,
    one_cut_pair_keeps_a_site_out: ByTiming,
    shard_lost_in_a_rollback_fails_the_group: ByTiming,
    unseen_unplugging_keeps_the_lock: ByTiming,
    gateway_reaches_every_volume: ByTiming,
    failed_command_is_carried_out: ByTiming,
    snapshot_reader_reconnects_to_a_namesake: ByTiming,
    replugged_disk_is_fenced: ByTiming,
    lock_outlasts_a_guest_with_a_claimed_name: ByTiming,
    half_a_snapshot_is_ready: ByTiming,
    edited_backup_hides_a_locked_volume: ByTiming,
    two_clocks_that_are_ahead_shorten_a_lock: ByTiming,
    schedule_removed_unheard_comes_back: ByTiming,
    diverged_data_is_lost_with_its_disk: ByTiming,
    split_stops_the_schedule_of_a_full_group: ByTiming,
    resync_waits_beside_a_deleted_volume: ByTiming,
    restart_then_lost_witness_stops_the_group: ByTiming,
    forwarding_site_is_called_down: ByTiming,
    idle_site_wins_a_cut: ByTiming,
    clones_of_a_purged_volume_are_rebuilt_whole: ByTiming,
    qemu_zeroes_a_volume_slowly: ByTiming,
    qemu_copies_scattered_data_slowly: ByTiming,
    disk_within_its_limit_fails_large_writes: ByTiming,
    clone_from_a_found_snapshot_stays_pending: ByTiming,
    old_catalog_names_an_old_size: ByTiming,
    node_fills_beside_another_lanes_snapshots: ByTiming,
}

macro_rules! fixed {
    ($($name:ident,)*) => {
        $(
            #[test]
            fn $name() {
                expect_failure(stringify!($name), Shows::Never);
            }
        )*
    };
}

fixed! {
    rolling_restart_on_a_full_link,
    purge_that_cannot_make_room,
    certified_process_keeps_its_lock,
    guest_with_a_hwuuid_has_its_lock,
}

/// This bug has been fixed. The slow copy rightly stays if the machine's own disk is slow too, so the
/// outcome is only printed.
#[test]
fn slow_disk_fails_hosts() {
    expect_failure("slow_disk_fails_hosts", Shows::ByTiming);
}
