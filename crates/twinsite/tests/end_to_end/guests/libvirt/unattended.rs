//! What becomes of guests while nobody is there: the keeper resumes, starts and resizes them.
//!
//! A guest is paused only by a request of its own, so these boot a sector that counts on its disk.

use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::json;

use super::*;

/// Adds one to the number at 0x7e00, has the BIOS write that to sector 8, waits for the next tick, and repeats.
const COUNTER: [u8; 48] = [
    0x31, 0xc0, 0x8e, 0xd8, // xor ax, ax; mov ds, ax
    0x66, 0xff, 0x06, 0x00, 0x7e, // inc dword [0x7e00]
    0xbe, 0x20, 0x7c, 0xb8, 0x00, 0x43, 0xb2,
    0x80, // mov si, request; mov ax, WRITE; mov dl, DISK
    0xcd, 0x13, 0xfb, 0xf4, 0xeb, 0xed, // int 0x13; sti; hlt; jmp back to inc
    0, 0, 0, 0, 0, 0, 0, 0, 0, // up to the request
    16, 0, 1, 0, 0x00, 0x7e, 0, 0, 8, 0, 0, 0, 0, 0, 0, 0,
];

const PAUSED: &str = "paused (I/O error)";
const DRIVER: &str = "<driver type='raw' cache='none' error_policy='stop' rerror_policy='stop'/>";

fn boot_sector() -> Vec<u8> {
    [&COUNTER[..], &[0; 462], &[0x55, 0xaa]].concat()
}

fn source(volume: &str) -> String {
    format!(
        "<source protocol='nbd' name='{volume}'><host transport='unix' socket='/run/twinsite/nbd'/></source>"
    )
}

/// The guest boots from `v`, and has `w` too. The group prefers site a.
fn counting_lab(options_of_group: &str) -> Option<Lab> {
    let lab = lab_for_hypervisors(options_of_group)?;
    lab.connect("a", "v").write(0, &boot_sector()).unwrap();
    let first = format!("<disk type='network'>{DRIVER}{}<target dev='vda'/></disk>", source("v"));
    describe(&lab, &(first + &disk("w")));
    Some(lab)
}

fn count(lab: &Lab) -> u32 {
    let sector = lab.await_connection("a", "v").read(4096, 512).unwrap_or(vec![0; 4]);
    u32::from_le_bytes(sector[..4].try_into().unwrap())
}

#[track_caller]
fn await_counting(lab: &Lab) {
    eventually("the guest counts", || {
        let before = count(lab);
        sleep(Duration::from_millis(300));
        before > 0 && count(lab) > before
    });
}

#[track_caller]
fn await_trouble(lab: &Lab, site: &str, trouble: &str) {
    eventually(&format!("the guest is listed as {trouble}"), || {
        let guests = &lab.report("guests")["guests"];
        let found = ["name", "gateway", "trouble"].map(|key| &guests[0][key]);
        found == [&json!("vm"), &json!(format!("{site}-gateway-0")), &json!(trouble)]
    });
}

fn resumptions(hypervisor: &Hypervisor) -> usize {
    hypervisor.keepers_log().matches("resumed guest").count()
}

#[test]
fn a_paused_guest_is_resumed_after_an_outage_unless_it_has_been_replaced() {
    let Some(lab) = &counting_lab("") else { return };
    let [a, b] = ["a", "b"].map(|site| Hypervisor::start(lab, site));
    b.virsh("create vm.xml").succeeds();
    await_counting(lab);
    lab.control("cut a b").succeeds();
    await_trouble(lab, "b", "paused");
    assert!(lab.admin("status").succeeds().contains("vm at b-gateway-0"));
    lab.control("heal").succeeds();
    await_counting(lab);
    for step in ["kill b-gateway-0", "start b-gateway-0"] {
        lab.control(step).succeeds();
    }
    await_counting(lab);
    lab.wait_in_sync();
    eventually("all is well", || lab.report("status")["summary"]["health"] == "ok");

    lab.control("cut a b").succeeds();
    await_trouble(lab, "b", "paused");
    let before = resumptions(&b);
    a.virsh("create vm.xml").succeeds();
    lab.control("heal").succeeds();
    await_trouble(lab, "b", "fenced");
    assert_eq!((b.state(), resumptions(&b)), (PAUSED.into(), before));
    await_counting(lab);
    b.virsh("destroy vm").succeeds();
    eventually("no guest is listed", || lab.report("guests")["guests"] == json!([]));
}

#[test]
fn a_guest_stays_paused_while_it_is_held_or_has_a_shared_disk_or_has_lost_an_idle_one() {
    let Some(lab) = &counting_lab("--resume manual") else { return };
    let b = Hypervisor::start(lab, "b");
    b.virsh("create vm.xml").succeeds();
    await_counting(lab);
    lab.control("cut a b").succeeds();
    await_trouble(lab, "b", "paused");
    lab.control("heal").succeeds();
    lab.wait_in_sync();
    sleep(Duration::from_secs(3));
    assert_eq!((b.state(), resumptions(&b)), (PAUSED.into(), 0));

    lab.admin("volume set w --access shared").succeeds();
    lab.admin("group resume g --site b").succeeds();
    await_trouble(lab, "b", "shared");
    for command in ["attach", "detach", "attach"] {
        lab.admin(&format!("volume {command} v --host b-gateway-0")).succeeds();
    }
    await_trouble(lab, "b", "fenced");
    assert_eq!((b.state(), resumptions(&b)), (PAUSED.into(), 0));
}

#[test]
fn a_member_of_a_shared_volume_is_listed_as_fenced_only_once_it_has_lost_its_seat() {
    let Some(lab) = &counting_lab("") else { return };
    lab.admin("volume set v --access shared").succeeds();
    let b = Hypervisor::start(lab, "b");
    b.virsh("create vm.xml").succeeds();
    await_counting(lab);
    for step in ["kill b-gateway-0", "start b-gateway-0"] {
        lab.control(step).succeeds();
    }
    await_trouble(lab, "b", "shared");
    eventually("it goes on once it has reconnected", || {
        let _ = b.virsh("resume vm").output();
        let before = count(lab);
        sleep(Duration::from_millis(300));
        count(lab) > before + 1
    });
    lab.admin("volume release v --yes").succeeds();
    await_trouble(lab, "b", "fenced");
    assert_eq!(resumptions(&b), 0);
}

#[test]
fn a_guest_starts_after_a_power_cut_once_the_nodes_are_back_unless_it_runs_elsewhere() {
    let Some(lab) = &counting_lab("") else { return };
    let a = Hypervisor::start(lab, "a");
    for command in ["define vm.xml", "autostart vm", "start vm"] {
        a.virsh(command).succeeds();
    }
    await_counting(lab);
    for step in ["power-loss a", "power-loss b"] {
        lab.control(step).succeeds();
    }
    drop(a);
    let a = Hypervisor::start(lab, "a");
    lab.control("start a-gateway-0").succeeds();
    await_trouble(lab, "a", "unstarted");
    assert!(a.state().starts_with("shut off"));
    for site in ["a", "b"] {
        lab.control(&format!("start {site}")).succeeds();
    }
    await_counting(lab);

    drop(a);
    let b = Hypervisor::start(lab, "b");
    b.virsh("create vm.xml").succeeds();
    let a = Hypervisor::start(lab, "a");
    eventually("the start is given up", || a.keepers_log().contains("runs elsewhere"));
    await_counting(lab);
    assert_eq!((b.state(), a.state()), ("running (booted)".into(), "shut off (failed)".into()));
}

#[test]
fn a_migration_is_not_taken_for_a_start_at_boot_that_the_keeper_has_missed() {
    let Some(lab) = &lab_for_hypervisors("") else { return };
    describe(lab, &(disk("v") + &disk("w")));
    let a = Hypervisor::start(lab, "a");
    for command in ["define vm.xml", "autostart vm"] {
        a.virsh(command).succeeds();
    }
    drop(a);
    let [a, b] = ["a", "b"].map(|site| Hypervisor::start(lab, site));
    a.await_mark();
    fs::remove_file(lab.path("a/run/twinsite-libvirt/vm.tried")).unwrap();
    a.migration(&b).succeeds();
    b.await_mark();
    b.migration(&a).succeeds();
    assert_eq!(a.writes(), [true; 2]);
}

#[test]
fn a_paused_guest_is_resumed_although_it_reads_a_disk_that_another_holds() {
    let Some(lab) = &lab_for_hypervisors("") else { return };
    lab.connect("a", "v").write(0, &boot_sector()).unwrap();
    describe(
        lab,
        &format!("<disk type='network'>{DRIVER}{}<target dev='vda'/></disk>", source("v")),
    );
    let holder = Host::start(lab, Way::Process, "a", "w");
    let mut connection = holder.connect();
    connection.write(0, &noise(1, 4096)).unwrap();
    let b = Hypervisor::start(lab, "b");
    b.virsh("create vm.xml").succeeds();
    fs::write(lab.path("disk.xml"), disk("w").replace("</disk>", "<readonly/></disk>")).unwrap();
    b.virsh("attach-device vm disk.xml").succeeds();
    await_counting(lab);
    lab.control("cut a b").succeeds();
    await_trouble(lab, "b", "paused");
    lab.control("heal").succeeds();
    await_counting(lab);
}

#[test]
fn a_running_guest_sees_its_disks_grow_and_has_no_error() {
    let Some(lab) = &counting_lab("") else { return };
    lab.admin("volume create other --group g --size 8MiB").succeeds();
    let neighbour = Host::start(lab, Way::Process, "a", "other");
    let mut connection = neighbour.connect();
    let a = Hypervisor::start(lab, "a");
    a.virsh("create vm.xml").succeeds();
    await_counting(lab);
    for volume in ["v", "w", "other"] {
        lab.admin(&format!("volume grow {volume} --size 16MiB")).succeeds();
    }
    for target in ["vda", "sdw"] {
        let capacity = || a.virsh(&format!("domblkinfo vm {target}")).succeeds();
        eventually("it has grown", || capacity().lines().next().unwrap().ends_with(" 16777216"));
    }
    await_counting(lab);
    assert!(a.io_at("write", "w", "12M"));
    assert_eq!(resumptions(&a), 0);
    connection.write(0, &noise(1, 4096)).unwrap();
    expect_locks(lab);
}

#[test]
fn a_running_guest_moves_in_from_a_file_at_the_rate_that_it_is_given() {
    let Some(lab) = &lab_for_hypervisors("") else { return };
    let data = noise(7, 7 << 20);
    let image = [boot_sector(), vec![0; (1 << 20) - 512], data.clone()].concat();
    fs::write(lab.path("old.img"), image).unwrap();
    let file = format!("<source file='{}'/><target dev='vda'/>", lab.path("old.img").display());
    describe(lab, &format!("<disk type='file'>{DRIVER}{file}</disk>"));
    fs::write(
        lab.path("to.xml"),
        format!("<disk type='network'><driver type='raw'/>{}</disk>", source("v")),
    )
    .unwrap();
    let a = Hypervisor::start(lab, "a");
    for command in ["define vm.xml", "start vm"] {
        a.virsh(command).succeeds();
    }

    let began = Instant::now();
    let flags = "--reuse-external --transient-job --bandwidth 2 --wait --pivot";
    a.virsh(&format!("blockcopy vm vda --xml to.xml {flags}")).succeeds();
    assert!(began.elapsed() > Duration::from_secs(2));
    await_counting(lab);
    assert!(lab.connect("b", "v").read(1 << 20, 7 << 20).unwrap() == data);
    assert!(!tool_writes(lab, "b", "v"));

    fs::remove_file(lab.path("old.img")).unwrap();
    for command in ["destroy vm", "start vm"] {
        a.virsh(command).succeeds();
    }
    await_counting(lab);
}
