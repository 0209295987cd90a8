//! The packaged hook, called as libvirt calls it, with the disk that the documentation shows.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use super::*;
use crate::harness::{SITES, TWINSITE};

const HOOK: &str = include_str!("../../../../../packaging/libvirt/hook");
const PAGE: &str = include_str!("../../../../../docs/attaching.md");

fn guest_xml(socket: &str, exports: &[impl AsRef<str>]) -> String {
    let (disk, _) = PAGE.split_once("```xml").unwrap().1.split_once("```").unwrap();
    let disk = |export: &str| disk.replace("'data'", &format!("'{export}'"));
    let disks = String::from_iter(exports.iter().map(|export| disk(export.as_ref())));
    format!("<domain><devices>{}</devices></domain>", disks.replace("/run/twinsite/nbd", socket))
}

fn exports(xml: &str) -> Vec<String> {
    xml.split("'nbd' name='").skip(1).map(|rest| rest.split_once('\'').unwrap().0.into()).collect()
}

fn hook(lab: &Lab, site: &str, operation: &str, xml: &str) -> Command {
    let script =
        HOOK.replace("/usr/bin/twinsite", TWINSITE).replace("/run/twinsite/nbd", &lab.socket(site));
    let input = lab.path(&format!("guest-{site}.xml"));
    fs::write(lab.path(&format!("hook-{site}")), script).unwrap();
    fs::write(&input, xml).unwrap();
    let mut command = lab.run("sh", &format!("hook-{site} db {operation} begin -"));
    command.stdin(File::open(input).unwrap());
    command
}

const DISKS: [&str; 4] = ["v", "w", "journal/db1", "journal"];

/// A guest that has written to each of its disks at site a.
fn lab_with_guest() -> (Lab, [(Host, Connection); 4]) {
    let lab = Lab::with_volume("8MiB");
    lab.admin("volume create w --group g --size 8MiB --access exclusive").succeeds();
    lab.admin("volume create journal --group g --size 8MiB --access shared").succeeds();
    let mut guest = start(&lab, "a", DISKS.map(String::from));
    assert_eq!(writable(&mut guest), [true; 4]);
    (lab, guest)
}

/// It reads beyond sector 0, as a boot does, or the destination of a migration with qcow2.
fn start(lab: &Lab, site: &str, exports: [String; 4]) -> [(Host, Connection); 4] {
    exports.map(|export| {
        let host = Host::start(lab, Way::Process, site, &export);
        let mut connection = host.connect();
        connection.read(0, BLOCK).unwrap();
        (host, connection)
    })
}

fn writable(guest: &mut [(Host, Connection); 4]) -> [bool; 4] {
    guest.each_mut().map(|(_, connection)| write(connection, rand::random()).is_ok())
}

const FENCED: [bool; 4] = [false, false, false, true];

#[test]
fn a_cold_start_fences_the_old_guest_on_all_its_disks_before_the_new_one_reads() {
    let (lab, mut old) = lab_with_guest();
    let xml = guest_xml(&lab.socket("b"), &DISKS);
    for operation in ["start", "started", "stopped", "release", "reconnect", "restore"] {
        assert_eq!(hook(&lab, "b", operation, &xml).succeeds(), "");
    }
    hook(&lab, "b", "prepare", &xml.replace("</disk>", "<readonly/></disk>")).succeeds();
    // For all that this hook knows, that socket is another program's.
    hook(&lab, "a", "prepare", &xml).succeeds();
    assert_eq!(writable(&mut old), [true; 4]);

    hook(&lab, "b", "prepare", &xml).succeeds();
    assert_eq!(writable(&mut old), FENCED);
    assert_eq!(writable(&mut start(&lab, "b", DISKS.map(String::from))), [true; 4]);
}

#[test]
fn a_migration_leaves_the_source_alone_until_the_destination_writes() {
    let (lab, mut source) = lab_with_guest();
    let mut names = DISKS.map(String::from);
    for site in ["b", "a"] {
        let xml = hook(&lab, site, "migrate", &guest_xml(&lab.socket(site), &names)).succeeds();
        names = exports(&xml).try_into().unwrap();
        assert_eq!(xml, guest_xml(&lab.socket(site), &names));
        hook(&lab, site, "prepare", &xml).succeeds();
        let mut destination = start(&lab, site, names.clone());
        assert_eq!(writable(&mut source), [true; 4]);
        assert_eq!(writable(&mut destination), [true; 4]);
        assert_eq!(writable(&mut source), FENCED);
        source = destination;
    }
}

#[test]
fn no_stray_writer_takes_the_disks_of_an_idle_guest_that_the_hook_has_started_or_migrated() {
    let (lab, _) = lab_with_guest();
    for is_migrated in [false, true] {
        let mut xml = guest_xml(&lab.socket("b"), &DISKS);
        if is_migrated {
            xml = hook(&lab, "b", "migrate", &xml).succeeds();
        }
        hook(&lab, "b", "prepare", &xml).succeeds();
        let names = exports(&xml).try_into().unwrap();
        let mut guest = start(&lab, "b", names);
        assert_eq!(writable(&mut guest), [true; 4]);
        assert_eq!(writable(&mut start(&lab, "a", DISKS.map(String::from))), FENCED);
        assert_eq!(writable(&mut guest), [true; 4]);
    }
}

#[test]
fn a_guest_whose_disks_cannot_be_claimed_is_not_started() {
    let lab = Lab::with_volume("8MiB");
    let link = lab.path("link");
    std::os::unix::fs::symlink(Path::new(&lab.socket("a")).parent().unwrap(), link).unwrap();
    for operation in ["prepare", "migrate"] {
        hook(&lab, "a", operation, &guest_xml("link/nbd", &["w"]))
            .fails_saying("no volume is called");
        hook(&lab, "a", operation, "<domain>").fails_saying("XML is not valid");
    }
    lab.control("kill a-gateway-0").succeeds();
    hook(&lab, "a", "prepare", &guest_xml("link/nbd", &["v"]))
        .fails_saying("no gateway can be reached");
}

#[test]
fn of_two_starts_at_once_one_has_every_disk_and_the_other_none() {
    let (lab, _) = lab_with_guest();
    for _ in 0..8 {
        let hooks = SITES.map(|it| hook(&lab, it, "prepare", &guest_xml(&lab.socket(it), &DISKS)));
        std::thread::scope(|scope| _ = hooks.map(|mut it| scope.spawn(move || it.succeeds())));
        let [mut a, mut b] = SITES.map(|site| start(&lab, site, DISKS.map(String::from)));
        let first = [write(&mut a[0].1, 1).is_ok(), write(&mut b[1].1, 2).is_ok()];
        assert_ne!(first[0], first[1]);
        let expected = first.map(|has_won| if has_won { [true; 4] } else { FENCED });
        assert_eq!([writable(&mut a), writable(&mut b)], expected);
    }
}

#[test]
fn claims_and_locks_outlast_restarts_of_the_gateway_and_end_with_their_guest() {
    let (lab, mut source) = lab_with_guest();
    let xml = hook(&lab, "b", "migrate", &guest_xml(&lab.socket("b"), &DISKS)).succeeds();
    let restart = || {
        restart_gateway(&lab, "b");
        lab.await_connection("b", "v");
    };
    restart();
    // This is the end of an earlier attempt.
    hook(&lab, "b", "release", &xml).succeeds();
    hook(&lab, "b", "prepare", &xml).succeeds();
    restart();
    let guest = start(&lab, "b", exports(&xml).try_into().unwrap());
    assert_eq!(writable(&mut source), [true; 4]);
    drop(source);
    restart();
    let tool = || writable(&mut start(&lab, "a", DISKS.map(String::from)));
    assert_eq!(tool(), FENCED);
    drop(guest);
    eventually("the locks have ended", || tool() == [true; 4]);
}

#[test]
fn a_restored_guest_has_plain_names() {
    let lab = Lab::with_volume("8MiB");
    let xml = |name: &str| guest_xml(&lab.socket("a"), &[name]);
    let saved = xml("v~0000000000000007-0-1");
    assert_eq!(hook(&lab, "a", "restore", &saved).succeeds(), xml("v"));
}
