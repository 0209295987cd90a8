//! A guest that writes files to ext4 on a volume, whatever happens beneath it.

use serde_json::json;

use super::guest::Guest;
use crate::harness::{Expect, Lab, eventually};

const FORMAT: &str = "mke2fs -q -t ext4 -E lazy_itable_init=1,lazy_journal_init=1";

fn start_writing(guest: &mut Guest, device: &str) {
    guest.run(&format!("{FORMAT} {device}; mount {device} /mnt; touch /run/sums"));
    guest.run("(scribe /mnt || touch /run/failed) >/dev/console 2>&1 &");
    wait_for_files(guest);
}

#[track_caller]
fn wait_for_files(guest: &mut Guest) {
    let mut count = || guest.run("test ! -e /run/failed; wc -l </run/sums").parse::<u32>().unwrap();
    let goal = count() + 5;
    eventually("the guest has written more files", || count() >= goal);
}

/// Syncs the guest and kills it. A new guest at each site must then find every file, in a
/// consistent ext4.
fn stop_and_verify(lab: &Lab, mut guest: Guest) {
    guest.run(
        "touch /run/stop; until [ -e /run/stopped ]; do test ! -e /run/failed; sleep 0.1; done",
    );
    guest.run("sync");
    guest.expect_no_error_in_kernel_log();
    let sums = guest.run("cat /run/sums");
    drop(guest);

    lab.wait_in_sync();
    lab.admin("group verify g").succeeds();
    for site in ["a", "b"] {
        let mut guest = Guest::boot(lab, site, &["v"]);
        guest.run("mount /dev/vdb /mnt");
        assert_eq!(guest.run(&format!("cd /mnt; md5sum $(seq {})", sums.lines().count())), sums);
        guest.run("umount /mnt; e2fsck -fn /dev/vdb");
    }
}

#[test]
fn a_guest_writes_through_a_cut_a_kill_and_a_migration_to_the_other_site() {
    let lab = Lab::with_volume("2GiB");
    let mut guest = Guest::boot(&lab, "a", &["v"]);
    start_writing(&mut guest, "/dev/vdb");

    lab.split(&[("g", "a")]);
    wait_for_files(&mut guest);
    lab.control("heal").succeeds();
    lab.wait_in_sync();

    // This is the only node of the guest's own site, so the guest's gateway has to forward to site
    // b.
    lab.control("kill a-node-0").succeeds();
    lab.wait_alone_at("g", "b");
    wait_for_files(&mut guest);
    lab.control("start a-node-0").succeeds();
    lab.wait_in_sync();

    guest.migrate(&lab, "b", wait_for_files);
    lab.control("kill a-gateway-0").succeeds();
    wait_for_files(&mut guest);
    assert_eq!(guest.monitor.disk_errors(), 0);
    lab.control("start a-gateway-0").succeeds();
    stop_and_verify(&lab, guest);
}

#[test]
fn a_guest_with_an_exclusive_volume_migrates_there_and_back_and_outlasts_its_gateway() {
    let lab = Lab::with_volume("2GiB");
    lab.admin("volume set v --access exclusive").succeeds();
    let mut guest = Guest::boot(&lab, "a", &["v"]);
    start_writing(&mut guest, "/dev/vdb");

    for site in ["b", "a"] {
        let gateway = format!("{site}-gateway-0");
        guest.migrate(&lab, site, wait_for_files);
        wait_for_files(&mut guest);
        eventually("the writer has moved", || {
            let volume = &lab.report("volume list")["volumes"][0];
            volume["writer"] == gateway && volume["fenced"] == json!([])
        });
        lab.control(&format!("kill {gateway}")).succeeds();
        lab.control(&format!("start {gateway}")).succeeds();
        wait_for_files(&mut guest);
        assert_eq!(guest.monitor.disk_errors(), 0);
    }
    stop_and_verify(&lab, guest);
}

#[test]
fn a_guest_outlasts_its_gateway_and_is_paused_while_its_site_is_fenced() {
    let lab = Lab::with_volume("2GiB");
    let mut guest = Guest::boot(&lab, "b", &["v"]);
    start_writing(&mut guest, "/dev/vdb");

    lab.control("kill b-gateway-0").succeeds();
    lab.control("start b-gateway-0").succeeds();
    wait_for_files(&mut guest);
    assert_eq!(guest.monitor.disk_errors(), 0);

    lab.split(&[("g", "a")]);
    eventually("the guest is paused", || guest.monitor.state() == "io-error");
    lab.control("heal").succeeds();
    lab.wait_in_sync();
    guest.monitor.call("cont", json!({}));
    wait_for_files(&mut guest);
    stop_and_verify(&lab, guest);
}

/// Tests the kernel's NBD client, which the guest has even if this machine does not.
#[test]
fn nbd_client_writes_through_a_cut_and_a_kill() {
    let lab = Lab::with_volume("2GiB");
    let mut guest = Guest::boot(&lab, "a", &[]);
    let gateway = lab.gateway("a");
    let (_, port) = gateway.rsplit_once(':').unwrap();
    guest.run(&format!("nbd-client -name v -timeout 30 10.0.2.2 {port} /dev/nbd0"));
    start_writing(&mut guest, "/dev/nbd0");

    lab.split(&[("g", "a")]);
    wait_for_files(&mut guest);
    lab.control("heal").succeeds();
    lab.wait_in_sync();
    lab.control("kill a-node-0").succeeds();
    wait_for_files(&mut guest);
    lab.control("start a-node-0").succeeds();
    stop_and_verify(&lab, guest);
}
