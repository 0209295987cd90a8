//! With default settings, a guest that should not be running harms nothing, and one that should needs no
//! command.

use rustix::process::Signal;
use serde_json::json;

use super::guest::Guest;
use crate::harness::{Expect, Host, KIB, Lab, MIB, SITES, Way, eventually};

/// The block that stands for a database's journal. It lies beyond sector 0.
const JOURNAL: &str = "of=/dev/vdb bs=4k seek=256 conv=sync,fsync oflag=direct status=none";
const READ: &str = "dd if=/dev/vdb bs=4k skip=256 count=1 iflag=direct status=none | tr -d '\\0'";

fn commit(guest: &mut Guest, text: &str) {
    guest.run(&format!("printf {text} | dd {JOURNAL}"));
}

/// Has the guest run a command that QEMU must answer by pausing it, and again when it is resumed.
#[track_caller]
fn expect_paused_by(guest: &mut Guest, command: &str) {
    guest.begin(command);
    expect_paused(guest);
}

#[track_caller]
fn expect_paused(guest: &mut Guest) {
    eventually("the guest is paused", || guest.monitor.state() == "io-error");
    let errors = guest.monitor.disk_errors();
    guest.monitor.call("cont", json!({}));
    eventually("the guest is paused again", || {
        guest.monitor.disk_errors() > errors && guest.monitor.state() == "io-error"
    });
}

#[track_caller]
fn expect_journal(lab: &Lab, text: &str) {
    for site in SITES {
        let block =
            Host::start(lab, Way::Anonymous, site, "v").connect().read(MIB, 4 * KIB).unwrap();
        assert_eq!(String::from_utf8_lossy(&block).trim_end_matches('\0'), text);
    }
}

fn restart_gateway(lab: &Lab, site: &str) {
    for verb in ["kill", "start"] {
        lab.control(&format!("{verb} {site}-gateway-0")).succeeds();
    }
}

#[test]
fn a_guest_that_is_started_twice_is_paused_and_the_first_goes_on() {
    let lab = Lab::with_volume("64MiB");
    let mut first = Guest::boot(&lab, "a", &["v"]);
    commit(&mut first, "first");
    let busy = "dd if=/dev/zero of=/dev/vdb bs=4k seek=512 count=1 oflag=direct status=none";
    first.run(&format!("while {busy}; do sleep 0.1; done >/dev/console 2>&1 &"));
    for site in SITES {
        let mut second = Guest::boot(&lab, site, &["v"]);
        assert_eq!(second.run(READ), "first");
        first.run(busy);
        expect_paused_by(&mut second, &format!("printf second | dd {JOURNAL}"));
    }
    expect_journal(&lab, "first");
    commit(&mut first, "later");
    assert_eq!(first.monitor.disk_errors(), 0);
}

#[test]
fn a_guest_that_was_frozen_and_replaced_is_paused_when_it_wakes() {
    let lab = Lab::with_volume("64MiB");
    let mut old = Guest::boot(&lab, "a", &["v"]);
    for site in SITES {
        commit(&mut old, "old");
        old.run(&format!("while printf old | dd {JOURNAL}; do :; done >/dev/console 2>&1 &"));
        old.signal(Signal::STOP);
        // So it wakes to a closed connection, makes a new one, and sends its write again.
        restart_gateway(&lab, "a");
        expect_journal(&lab, "old");
        lab.claim(site, "v").succeeds();
        let mut new = Guest::boot(&lab, site, &["v"]);
        assert_eq!(new.run(READ), "old");
        commit(&mut new, "new");

        old.signal(Signal::CONT);
        expect_paused(&mut old);
        expect_journal(&lab, "new");
        assert_eq!(new.monitor.disk_errors(), 0);
        old = new;
    }
}

#[test]
fn a_guest_that_has_been_fenced_cannot_be_migrated_or_saved() {
    let lab = Lab::with_volume("64MiB");
    let mut old = Guest::boot(&lab, "a", &["v"]);
    commit(&mut old, "old");
    old.monitor.call("migrate-set-parameters", json!({"max-bandwidth": 1u64 << 40}));
    let save = |guest: &mut Guest| {
        guest.monitor.call("migrate", json!({"uri": "exec:cat >/dev/null"}));
        let mut status = json!(null);
        eventually("the migration has ended", || {
            status = guest.monitor.call("query-migrate", json!({}))["status"].take();
            status == "failed" || status == "completed"
        });
        status
    };
    assert_eq!(save(&mut old), "completed");
    eventually("QEMU is done with it", || old.monitor.state() == "postmigrate");
    old.monitor.call("cont", json!({}));
    lab.claim("b", "v").succeeds();
    expect_paused_by(&mut old, &format!("printf late | dd {JOURNAL}"));
    assert_eq!(save(&mut old), "failed");
}

#[test]
fn a_guest_whose_volume_was_deleted_does_not_reach_the_next_of_that_name() {
    let lab = Lab::with_volume("64MiB");
    let mut old = Guest::boot(&lab, "a", &["v"]);
    commit(&mut old, "old");
    lab.admin("volume delete v --yes").fails_saying("--force");
    lab.admin("volume delete v --yes --force").succeeds();
    lab.admin("volume create v --group g --size 64MiB").succeeds();
    let mut owner = Guest::boot(&lab, "b", &["v"]);
    commit(&mut owner, "owner");

    restart_gateway(&lab, "a");
    old.begin(&format!("printf old | dd {JOURNAL}"));
    // QEMU tries to connect for all of its `reconnect-delay`.
    eventually("the guest is paused", || old.monitor.state() == "io-error");
    expect_journal(&lab, "owner");
    commit(&mut owner, "later");
    assert_eq!(owner.monitor.disk_errors(), 0);
}

#[test]
fn a_guest_that_ran_through_a_promotion_neither_reads_old_data_nor_writes() {
    let lab = Lab::with_volume("64MiB");
    lab.admin("volume create w --group g --size 64MiB").succeeds();
    let [mut writer, mut reader] = ["v", "w"].map(|volume| Guest::boot(&lab, "a", &[volume]));
    [&mut writer, &mut reader].into_iter().for_each(|guest| commit(guest, "mirrored"));
    lab.wait_in_sync();
    lab.control("kill b-node-0").succeeds();
    lab.wait_alone_at("g", "a");
    [&mut writer, &mut reader].into_iter().for_each(|guest| commit(guest, "lost"));
    lab.control("kill a-node-0").succeeds();
    lab.control("start b-node-0").succeeds();
    eventually("site b is promoted", || {
        lab.admin("group promote g --site b --accept-data-loss").output().unwrap();
        lab.group("g")["serving_sites"] == json!(["b"])
    });
    expect_journal(&lab, "mirrored");

    expect_paused_by(&mut reader, READ);
    expect_paused_by(&mut writer, &format!("printf stale | dd {JOURNAL}"));
    let mut restarted = Guest::boot(&lab, "a", &["v"]);
    assert_eq!(restarted.run(READ), "mirrored");
    commit(&mut restarted, "recovered");
}

#[test]
fn a_guest_fails_over_fails_back_and_migrates_both_ways_with_the_manager_down() {
    let lab = Lab::up("--catalog embedded");
    lab.add_volume("v", "g", "a", "64MiB");
    let mut guest = Guest::boot(&lab, "a", &["v"]);
    commit(&mut guest, "a");
    lab.wait_in_sync();
    expect_journal(&lab, "a");
    lab.control("kill manager-0").succeeds();

    for (from, to) in [("a", "b"), ("b", "a")] {
        // The whole hypervisor dies, so nobody tells the log that the guest has gone.
        lab.control(&format!("kill {from}-gateway-0")).succeeds();
        drop(guest);
        guest = Guest::boot(&lab, to, &["v"]);
        assert_eq!(guest.run(READ), from);
        commit(&mut guest, to);
        lab.control(&format!("start {from}-gateway-0")).succeeds();
        expect_journal(&lab, to);
    }
    for site in ["b", "a"] {
        guest.migrate(&lab, site, |source| commit(source, "moving"));
        assert_eq!(guest.run(READ), "moving");
        commit(&mut guest, site);
    }
    assert_eq!(guest.monitor.disk_errors(), 0);
    expect_journal(&lab, "a");
}

#[test]
fn over_tcp_a_guest_with_a_grant_outlasts_its_gateway_migrates_and_is_fenced_by_a_claim() {
    let lab = Lab::with_volume("64MiB");
    let mut guest = Guest::boot_by(Way::Grant, &lab, "a", &["v"]);
    for site in ["b", "a"] {
        guest.migrate(&lab, site, |source| commit(source, "moving"));
        commit(&mut guest, "moved");
        restart_gateway(&lab, site);
        commit(&mut guest, site);
    }
    assert_eq!(guest.monitor.disk_errors(), 0);

    let mut replacement = Guest::boot_by(Way::Grant, &lab, "b", &["v"]);
    expect_paused_by(&mut guest, &format!("printf stale | dd {JOURNAL}"));
    assert_eq!(replacement.run(READ), "a");
    commit(&mut replacement, "new");
}
