//! What operators do with guests under a real libvirt that has the packaged hook.

mod hypervisor;
mod unattended;

use std::fs;

use self::hypervisor::Hypervisor;
use crate::harness::{Expect, Host, Lab, Way, eventually, noise};

/// One with the volumes `v` and `w`, if hypervisors can run here.
fn lab_for_hypervisors(options_of_group: &str) -> Option<Lab> {
    if !Hypervisor::can_run() {
        eprintln!("SKIPPED: this test needs libvirtd, and the right to make namespaces");
        return None;
    }
    let lab = Lab::up("");
    lab.admin(&format!("group create g --prefer a {options_of_group}")).succeeds();
    for volume in ["v", "w"] {
        lab.admin(&format!("volume create {volume} --group g --size 8MiB")).succeeds();
    }
    lab.wait_in_sync();
    Some(lab)
}

/// Runs a test with a hypervisor at each site.
fn with_hypervisors(test: impl FnOnce(&Lab, &Hypervisor, &Hypervisor)) {
    let Some(lab) = lab_for_hypervisors("") else { return };
    describe(&lab, &(disk("v") + &disk("w")));
    test(&lab, &Hypervisor::start(&lab, "a"), &Hypervisor::start(&lab, "b"));
}

/// A SCSI disk can be unplugged without the guest's help.
fn disk(export: &str) -> String {
    let volume = &export[..1];
    format!(
        "<disk type='network'><driver name='qemu' type='raw' cache='none'/>
        <source protocol='nbd' name='{export}'><host transport='unix' socket='/run/twinsite/nbd'/></source>
        <target dev='sd{volume}' bus='scsi'/><alias name='ua-{volume}'/>
        <address type='drive' unit='{}'/></disk>",
        u8::from(volume == "w")
    )
}

fn describe(lab: &Lab, disks: &str) {
    let xml = format!(
        "<domain type='qemu'><name>vm</name><uuid>1b4e28ba-2fa1-41d2-883f-0016d3cca427</uuid>
        <memory unit='MiB'>32</memory><os><type arch='x86_64' machine='pc'>hvm</type></os>
        <devices><emulator>{}</emulator><controller type='scsi' model='virtio-scsi'/>{disks}
        <controller type='usb' model='none'/><memballoon model='none'/></devices></domain>",
        lab.path("qemu").display()
    );
    fs::write(lab.path("vm.xml"), xml).unwrap();
}

fn tool_writes(lab: &Lab, site: &str, volume: &str) -> bool {
    Host::start(lab, Way::Process, site, volume).connect().write(0, &noise(1, 4096)).is_ok()
}

#[track_caller]
fn expect_locks(lab: &Lab) {
    assert!(!tool_writes(lab, "a", "v") && !tool_writes(lab, "b", "w"), "a stray write has landed");
}

#[test]
fn a_start_from_a_copied_definition_fences_the_old_guest_before_the_new_one_reads() {
    with_hypervisors(|lab, a, b| {
        a.virsh("define vm.xml").succeeds();
        a.virsh("start vm").succeeds();
        assert_eq!(a.writes(), [true; 2]);
        a.virsh(&format!("migrate --offline --persistent vm {}", b.uri())).succeeds();
        b.virsh("start vm").succeeds();
        assert_eq!(a.writes(), [false; 2]);
        assert!(!b.virsh("dumpxml --inactive vm").succeeds().contains('~'));
        expect_locks(lab);
        assert_eq!(b.writes(), [true; 2]);
    });
}

#[test]
fn a_grant_that_is_left_in_a_definition_neither_stops_its_guest_nor_spares_the_old_one() {
    with_hypervisors(|lab, a, b| {
        let name = |volume| lab.claim("b", &format!("{volume} --lock --handover")).succeeds();
        let dead = name("v");
        a.virsh("create vm.xml").succeeds();
        describe(lab, &(disk(dead.trim()) + &disk(name("w").trim())));
        b.virsh("create vm.xml").succeeds();
        assert_eq!((a.writes(), b.writes()), ([false; 2], [true; 2]));
    });
}

#[test]
fn a_guest_that_never_writes_keeps_its_disks_through_migrations_and_a_restore() {
    with_hypervisors(|lab, a, b| {
        a.virsh("create vm.xml").succeeds();
        expect_locks(lab);
        a.migration(b).succeeds();
        // The destination starts, and the source cannot reach it.
        let nowhere = format!("migrate --live vm {} --migrateuri unix:///run/other", a.uri());
        b.virsh(&nowhere).fails_saying("/run/other");
        expect_locks(lab);
        assert!(b.io("write", "v"));
        b.virsh("save vm memory").succeeds();
        a.virsh("restore memory").succeeds();
        expect_locks(lab);
        assert_eq!(a.writes(), [true; 2]);
    });
}

#[test]
fn a_migrated_guest_moves_on_with_an_overlay_and_commits_that() {
    with_hypervisors(|lab, a, b| {
        a.virsh("create vm.xml").succeeds();
        a.migration(b).succeeds();
        let overlay = lab.path("overlay");
        let disks = format!("--diskspec sdv,file={} --diskspec sdw,snapshot=no", overlay.display());
        b.virsh(&format!("snapshot-create-as vm --disk-only --no-metadata {disks}")).succeeds();
        assert_eq!(b.writes(), [true; 2]);
        b.migration(a).succeeds();
        a.virsh("blockcommit vm sdv --active --pivot").succeeds();
        assert_eq!(a.writes(), [true; 2]);
        expect_locks(lab);
    });
}

#[test]
fn a_disk_that_is_plugged_in_is_locked_until_it_is_unplugged_and_may_then_return() {
    with_hypervisors(|lab, a, _| {
        describe(lab, "");
        fs::write(lab.path("disk.xml"), disk("v")).unwrap();
        a.virsh("create vm.xml").succeeds();
        for _ in 0..2 {
            a.virsh("attach-device vm disk.xml").succeeds();
            assert!(!tool_writes(lab, "b", "v"));
            assert!(a.io("write", "v"));
            a.virsh("detach-device vm disk.xml").succeeds();
            eventually("the lock has ended", || tool_writes(lab, "b", "v"));
            eventually("libvirt knows", || !a.virsh("dumpxml vm").succeeds().contains("sdv"));
        }
    });
}

#[test]
fn neither_a_copy_under_another_uuid_nor_a_start_that_fails_disturbs_the_guest() {
    with_hypervisors(|lab, a, b| {
        // QEMU has opened the volumes by the time that it finds this file locked.
        fs::write(lab.path("file"), [0; 4096]).unwrap();
        let file = format!("<source file='{}'/><target dev='vda'/>", lab.path("file").display());
        describe(lab, &format!("{}{}<disk type='file'>{file}</disk>", disk("v"), disk("w")));
        a.virsh("create vm.xml").succeeds();
        let xml = fs::read_to_string(lab.path("vm.xml")).unwrap();
        fs::write(lab.path("copy.xml"), xml.replace("1b4e28ba", "00000000")).unwrap();
        b.virsh("create copy.xml").fails_saying("twinsite claim");
        b.virsh("create vm.xml").fails_saying("another process using the image");
        assert_eq!(a.writes(), [true; 2]);
    });
}

#[test]
fn saved_memory_is_restored_only_if_its_disks_have_not_been_written_since() {
    with_hypervisors(|lab, a, b| {
        a.virsh("define vm.xml").succeeds();
        a.virsh("start vm").succeeds();
        a.virsh("managedsave vm").succeeds();
        b.virsh("create vm.xml").succeeds();
        assert_eq!(b.writes(), [true; 2]);
        a.virsh("start vm").fails_saying("cannot have its disks");
        assert_eq!(b.writes(), [true; 2]);
        b.virsh("save vm memory").succeeds();
        a.virsh("start vm").fails_saying("cannot have its disks");

        b.virsh("restore memory").succeeds();
        assert_eq!(b.writes(), [true; 2]);
        b.virsh("destroy vm").succeeds();
        b.virsh("restore memory").fails_saying("volume release");
        for volume in ["v", "w"] {
            lab.admin(&format!("volume release {volume} --yes")).succeeds();
        }
        a.virsh("restore memory").succeeds();
        assert_eq!(a.writes(), [true; 2]);
    });
}

#[test]
fn a_guest_migrates_after_its_read_only_disk_has_had_a_new_writer() {
    with_hypervisors(|lab, a, b| {
        describe(lab, &(disk("v") + &disk("w").replace("</disk>", "<readonly/></disk>")));
        a.virsh("create vm.xml").succeeds();
        assert!(a.io("read", "w") && tool_writes(lab, "b", "w"));
        a.migration(b).succeeds();
        assert!(b.io("write", "v") && b.io("read", "w"));
    });
}

#[test]
fn memory_names_its_run_so_neither_an_older_image_nor_a_fenced_guest_goes_on() {
    with_hypervisors(|lab, a, b| {
        for (begin, image) in [("create vm.xml", "1"), ("create vm.xml", "2"), ("restore 2", "3")] {
            a.virsh(begin).succeeds();
            a.await_mark();
            assert_eq!(a.writes(), [true; 2]);
            a.virsh(&format!("save vm {image}")).succeeds();
        }
        for older in ["restore 1", "restore 2"] {
            a.virsh(older).fails_saying("volume release");
        }
        a.virsh("restore 3").succeeds();
        a.await_mark();
        a.migration(b).succeeds();
        b.await_mark();
        lab.claim("a", "w").succeeds();
        b.migration(a).fails_saying("another writer has taken the volume");
    });
}

#[test]
fn a_disk_that_has_been_plugged_in_since_the_mark_matches_only_the_memory_of_its_own_run() {
    with_hypervisors(|lab, a, b| {
        describe(lab, &disk("v"));
        a.virsh("create vm.xml").succeeds();
        a.await_mark();
        a.virsh("save vm older").succeeds();
        a.virsh("restore older").succeeds();
        a.await_mark();
        let change = |verb: &str, volume| {
            fs::write(lab.path("disk.xml"), disk(volume)).unwrap();
            a.virsh(&format!("{verb}-device vm disk.xml")).succeeds();
            let has_it = || a.virsh("dumpxml vm").succeeds().contains(&format!("sd{volume}"));
            eventually("libvirt knows", || has_it() == (verb == "attach"));
        };
        change("detach", "v");
        change("attach", "v");
        assert!(a.io("write", "v"));
        a.virsh("save vm last").succeeds();
        b.virsh("restore older").fails_saying("volume release");

        a.virsh("restore last").succeeds();
        a.await_mark();
        change("attach", "w");
        change("detach", "v");
        assert!(a.io("write", "w"));
        a.virsh("save vm other-disk").succeeds();
        b.virsh("restore other-disk").succeeds();
        assert!(b.io("write", "w"));
    });
}

#[test]
fn an_old_mark_in_a_definition_stops_no_start_after_an_offline_migration() {
    with_hypervisors(|lab, a, b| {
        a.virsh("create vm.xml").succeeds();
        a.await_mark();
        fs::write(lab.path("copy.xml"), a.virsh("dumpxml vm").succeeds()).unwrap();
        for command in ["destroy vm", "define copy.xml", "start vm", "destroy vm"] {
            a.virsh(command).succeeds();
        }
        a.virsh(&format!("migrate --offline --persistent vm {}", b.uri())).succeeds();
        b.virsh("start vm").succeeds();
        assert_eq!(b.writes(), [true; 2]);
    });
}
