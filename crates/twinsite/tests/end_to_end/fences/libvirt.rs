//! The packaged hook, called as libvirt calls it, with the disk that the documentation shows.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use super::*;
use crate::harness::nbd::FLUSH;
use crate::harness::{SITES, TWINSITE};

const HOOK: &str = include_str!("../../../../../packaging/libvirt/hook");
const PAGE: &str = include_str!("../../../../../docs/attaching.md");

const DISKS: [&str; 4] = ["v", "w", "journal/db1", "journal"];

/// A guest's definition at one site. Its name is also its uuid.
#[derive(Clone)]
struct Domain<'a> {
    lab: &'a Lab,
    site: &'a str,
    name: &'a str,
    exports: &'a [&'a str],
    xml: String,
}

/// Stands for a guest's QEMU.
struct Qemu {
    process: Host,
    disks: Vec<Connection>,
}

impl<'a> Domain<'a> {
    fn new(lab: &'a Lab, site: &'a str, name: &'a str, exports: &'a [&'a str]) -> Domain<'a> {
        let (disk, _) = PAGE.split_once("```xml").unwrap().1.split_once("```").unwrap();
        let disks =
            String::from_iter(exports.iter().map(|it| disk.replace("'data'", &format!("'{it}'"))));
        let disks = disks.replace("/run/twinsite/nbd", &lab.socket(site));
        let xml =
            format!("<domain><uuid>{name}</uuid><devices><emulator/>{disks}</devices></domain>");
        Domain { lab, site, name, exports, xml }
    }

    fn with(&self, text: &str, replacement: &str) -> Domain<'a> {
        Domain { xml: self.xml.replace(text, replacement), ..self.clone() }
    }

    fn hook(&self, words: &str) -> Command {
        let Domain { lab, site, name, .. } = self;
        let script = HOOK
            .replace("/usr/bin/twinsite", TWINSITE)
            .replace("/run/twinsite/nbd", &lab.socket(site));
        let input = lab.path(&format!("guest-{site}.xml"));
        fs::write(lab.path(&format!("hook-{site}")), script).unwrap();
        fs::write(&input, &self.xml).unwrap();
        let mut command = lab.run("sh", &format!("hook-{site} {name} {words}"));
        command.stdin(File::open(input).unwrap());
        command
    }

    /// Its QEMU opens every disk, and looks at its first sector.
    fn launch(&self, options: &str) -> Qemu {
        let arguments = format!("-name guest={0} -uuid {0} {options}", self.name);
        let process = Host::with_arguments(self.lab, self.site, &arguments);
        let mut qemu = Qemu { process, disks: Vec::new() };
        self.exports.iter().for_each(|export| qemu.plug(export));
        qemu
    }

    fn prepare(&self) -> Qemu {
        self.hook("prepare begin -").succeeds();
        self.launch("")
    }

    fn start(&self) -> Qemu {
        let qemu = self.prepare();
        self.hook("started begin -").succeeds();
        qemu
    }

    fn migrate(&self) -> Qemu {
        assert_eq!(self.hook("migrate begin -").succeeds(), self.xml);
        self.hook("prepare begin -").succeeds();
        let qemu = self.launch("-incoming defer");
        self.hook("started begin -").succeeds();
        qemu
    }

    fn end(&self, mut qemu: Qemu, reason: &str) {
        qemu.disks.drain(..).for_each(disconnect);
        drop(qemu);
        self.hook(&format!("release end {reason}")).succeeds();
    }
}

impl Qemu {
    fn plug(&mut self, export: &str) {
        self.process.export = export.into();
        let mut disk = self.process.connect();
        disk.read(0, 512).unwrap();
        self.disks.push(disk);
    }

    /// Writes all disks at once, since a refusal may take seconds.
    fn writes(&mut self) -> Vec<bool> {
        std::thread::scope(|scope| {
            let writes =
                self.disks.iter_mut().map(|it| scope.spawn(|| write(it, rand::random()).is_ok()));
            Vec::from_iter(writes).into_iter().map(|it| it.join().unwrap()).collect()
        })
    }
}

fn lab_with_disks() -> Lab {
    let lab = Lab::with_volume("8MiB");
    lab.admin("volume create w --group g --size 8MiB --access exclusive").succeeds();
    lab.admin("volume create journal --group g --size 8MiB --access shared").succeeds();
    lab
}

fn at_both_sites<'a>(lab: &'a Lab, exports: &'a [&'a str]) -> [Domain<'a>; 2] {
    SITES.map(|site| Domain::new(lab, site, "db", exports))
}

/// Which of the disks that are not open to everybody a stray process can write.
fn tool_writes(lab: &Lab) -> Vec<bool> {
    Domain::new(lab, "a", "tool", &DISKS[..3]).launch("").writes()
}

#[test]
fn a_start_fences_the_old_guest_on_all_its_disks_once_it_really_begins_and_no_sooner() {
    let lab = lab_with_disks();
    let [a, b] = at_both_sites(&lab, &DISKS);
    let mut old = a.start();
    b.end(b.prepare(), "failed");
    drop(b.with("</disk>", "<readonly/></disk>").start());
    // For all that this hook knows, that socket is another program's.
    Domain { site: "a", ..b.clone() }.hook("started begin -").succeeds();
    let mut new = b.prepare();
    assert_eq!(old.writes(), [true; 4]);

    new.disks[1].read(0, BLOCK).unwrap();
    assert_eq!((old.writes(), new.writes()), (vec![false; 4], vec![true; 4]));
    let mut idle = a.start();
    assert_eq!(new.writes(), [false; 4]);
    idle.disks.iter_mut().for_each(|it| it.call(FLUSH, 0, 0, &[]).unwrap());
    assert_eq!(idle.writes(), [true; 4]);
}

#[test]
fn another_guest_gets_no_locked_disk_and_its_own_seat_on_a_shared_one() {
    let lab = lab_with_disks();
    let mut first = Domain::new(&lab, "a", "db", &["w", "journal"]).start();
    let (_tool, mut other) = writer(&lab, Way::Process, "a", 1);
    Domain::new(&lab, "b", "copy", &["w"]).hook("prepare begin -").fails_saying("twinsite claim");
    Domain::new(&lab, "b", "db", &["v", "w"])
        .hook("prepare begin -")
        .fails_saying("twinsite claim");
    let member =
        Domain::new(&lab, "b", "member", &["journal"]).with("</disk>", "<shareable/></disk>");
    let mut old = member.start();
    let mut second = member.start();
    second.plug("w");
    assert_eq!((old.writes(), second.writes()), (vec![false], vec![true, false]));
    assert_eq!(first.writes(), [true; 2]);
    write(&mut other, 2).unwrap();
}

#[test]
fn a_guest_has_its_locks_from_when_it_opens_its_disks() {
    let lab = lab_with_disks();
    let mut guest = Domain::new(&lab, "b", "db", &DISKS[..2]).prepare();
    guest.plug(DISKS[2]);
    assert_eq!((tool_writes(&lab), guest.writes()), (vec![false; 3], vec![true; 3]));
}

#[test]
fn a_destination_writes_only_once_its_source_has_been_migrated() {
    let lab = lab_with_disks();
    let [a, b] = at_both_sites(&lab, &DISKS);
    let mut source = a.start();
    let mut aborted = b.migrate();
    assert_eq!((aborted.writes(), source.writes()), (vec![false; 4], vec![true; 4]));
    b.end(aborted, "failed");
    let mut destination = b.migrate();
    a.end(source, "migrated");
    assert_eq!((tool_writes(&lab), destination.writes()), (vec![false; 3], vec![true; 4]));

    let mut frozen = a.migrate();
    assert_eq!(destination.writes(), [true; 4]);
    b.end(destination, "shutdown");
    assert_eq!(frozen.writes(), [false; 4]);
}

#[test]
fn a_post_copy_destination_writes_beside_its_source() {
    let lab = lab_with_disks();
    let [a, b] = at_both_sites(&lab, &DISKS);
    let mut source = a.start();
    let mark = "<metadata><t:post-copy xmlns:t='urn:twinsite'/></metadata><devices>";
    let mut destination = b.with("<devices>", mark).migrate();
    assert_eq!(source.writes(), [true; 4]);
    assert_eq!((destination.writes(), source.writes()), (vec![true; 4], vec![false; 4]));

    let claimed = lab.claim("a", "v --handover --post-copy").succeeds();
    write(&mut Host::start(&lab, Way::Anonymous, "a", claimed.trim()).connect(), 1).unwrap();
}

#[test]
fn a_guest_whose_disks_cannot_be_claimed_is_not_started() {
    let lab = Lab::with_volume("8MiB");
    let link = lab.path("link");
    std::os::unix::fs::symlink(Path::new(&lab.socket("a")).parent().unwrap(), link).unwrap();
    let domain = |exports| Domain::new(&lab, "a", "db", exports).with(&lab.socket("a"), "link/nbd");
    for operation in ["prepare", "migrate"] {
        domain(&["w"]).hook(operation).fails_saying("no volume is called");
        domain(&["v"]).with("</domain>", "").hook(operation).fails_saying("XML is not valid");
    }
    lab.control("kill a-gateway-0").succeeds();
    domain(&["v"]).hook("prepare").fails_saying("no gateway can be reached");
    domain(&["v"]).hook("release").succeeds();
    domain(&[]).hook("prepare").succeeds();
}

#[test]
fn a_start_waits_for_its_nodes_and_outlasts_a_restart_of_its_gateway() {
    let lab = Lab::with_volume("8MiB");
    let domain = Domain::new(&lab, "a", "db", &["v"]);
    let nodes = |verb| SITES.map(|site| lab.control(&format!("{verb} {site}-node-0")).succeeds());
    nodes("kill");
    let mut hook = domain.hook("prepare begin -").spawn().unwrap();
    // One attempt takes up to 10 s.
    std::thread::sleep(std::time::Duration::from_secs(11));
    nodes("start");
    assert!(hook.wait().unwrap().success());

    let mut guest = domain.launch("");
    lab.control("kill a-gateway-0").succeeds();
    let mut hook = domain.hook("started begin -").spawn().unwrap();
    lab.control("start a-gateway-0").succeeds();
    assert!(hook.wait().unwrap().success());
    guest.disks.clear();
    guest.plug("v");
    assert_eq!(guest.writes(), [true]);
}

/// libvirt kills a running guest if its hook fails at one of these.
#[test]
fn a_broken_program_fails_no_step_of_a_running_guest() {
    let script = HOOK.replace("/usr/bin/twinsite", "/bin/false");
    for (step, succeeds) in [("reconnect", true), ("attach", true), ("prepare", false)] {
        let mut hook = Command::new("sh");
        hook.args(["-c", &script, "hook", "db", step, "begin", "-"]);
        assert_eq!(hook.output().unwrap().status.success(), succeeds, "{step}");
    }
}

#[test]
fn of_two_starts_at_once_one_has_every_disk_and_the_other_none() {
    let lab = lab_with_disks();
    let mut former = Vec::new();
    for _ in 0..8 {
        let mut guests = at_both_sites(&lab, &DISKS).map(|it| it.prepare());
        std::thread::scope(|scope| {
            for (disk, guest) in guests.iter_mut().enumerate() {
                scope.spawn(move || drop(guest.disks[disk].read(0, BLOCK)));
            }
        });
        let mut writes = guests.each_mut().map(Qemu::writes);
        writes.sort();
        assert_eq!(writes, [[false; 4], [true; 4]]);
        former.splice(.., guests);
    }
}

#[test]
fn claims_and_locks_outlast_restarts_of_the_gateway_and_end_with_their_guest() {
    let lab = lab_with_disks();
    let [a, b] = at_both_sites(&lab, &DISKS);
    let mut source = a.start();
    b.hook("migrate begin -").succeeds();
    let restart = || {
        restart_gateway(&lab, "b");
        lab.await_connection("b", "v");
    };
    restart();
    // This is the end of an earlier attempt.
    b.hook("release end -").succeeds();
    b.hook("prepare begin -").succeeds();
    restart();
    let guest = b.launch("-incoming defer");
    assert_eq!(source.writes(), [true; 4]);
    drop(source);
    restart();
    assert_eq!(tool_writes(&lab), [false; 3]);
    drop(guest);
    eventually("the locks have ended", || tool_writes(&lab) == [true; 3]);
}

#[test]
fn a_guest_whose_process_cannot_be_recognised_has_its_disks_claimed_beforehand() {
    let lab = lab_with_disks();
    let [a, b] = at_both_sites(&lab, &DISKS[..3]);
    let mut old = a.start();
    let mut new = b.with("<emulator/>", "").prepare();
    assert_eq!((old.writes(), new.writes()), (vec![false; 3], vec![true; 3]));
}

#[test]
fn a_restored_guest_has_plain_names() {
    let lab = Lab::with_volume("8MiB");
    let [saved, plain] =
        [&["v~0000000000000007-0-1"], &["v"]].map(|it| Domain::new(&lab, "a", "db", it));
    plain.end(plain.start(), "saved");
    assert_eq!(saved.hook("restore begin -").succeeds(), plain.xml);
}

#[test]
fn guests_start_and_migrate_before_an_upgrade_is_finalised_and_are_known_after_it() {
    let lab = super::anonymous::lab_in_mid_upgrade();
    lab.admin("volume create w --group g --size 8MiB").succeeds();
    let [a, b] = at_both_sites(&lab, &DISKS[..2]);
    let mut old = b.start();
    a.end(a.prepare(), "failed");
    assert_eq!(old.writes(), [true; 2]);
    let source = a.start();
    assert_eq!(old.writes(), [false; 2]);
    b.end(old, "destroyed");
    let mut migrated = b.migrate();
    a.end(source, "migrated");
    write(&mut migrated.disks[0], 1).unwrap();

    lab.admin("upgrade finalize --yes").succeeds();
    Domain::new(&lab, "a", "copy", &["w"]).hook("prepare begin -").fails_saying("twinsite claim");
    assert_eq!(migrated.writes(), [true; 2]);
    assert_eq!((a.start().writes(), migrated.writes()), (vec![true; 2], vec![false; 2]));
}

#[test]
fn without_the_hook_only_a_destination_may_read_a_header_while_its_source_writes() {
    let lab = Lab::with_volume("8MiB");
    let [a, b] = at_both_sites(&lab, &["v"]);
    let mut source = a.launch("");
    let [mut second, mut destination] =
        ["", "-incoming defer"].map(|it| b.launch(&format!("-drive format=luks {it}")));
    for guest in [&mut second, &mut destination] {
        guest.disks[0].read(0, BLOCK).unwrap();
    }
    assert_eq!(source.writes(), [true]);
    drop(source);
    assert_eq!((second.writes(), destination.writes()), (vec![false], vec![true]));
}

#[test]
fn a_second_start_takes_a_shareable_disk_whose_volume_is_not_shared() {
    let lab = lab_with_disks();
    let [a, b] =
        at_both_sites(&lab, &DISKS[..2]).map(|it| it.with("</disk>", "<shareable/></disk>"));
    let mut old = a.start();
    assert_eq!(old.writes(), [true; 2]);
    let mut new = b.start();
    assert_eq!((old.writes(), new.writes()), (vec![false; 2], vec![true; 2]));
}

#[test]
fn a_plugged_disk_goes_to_the_latest_run_and_an_older_one_cannot_take_it_back() {
    let lab = lab_with_disks();
    let [a, b] = at_both_sites(&lab, &DISKS[..1]);
    let mut old = a.start();
    old.plug("w");
    assert_eq!(old.writes(), [true; 2]);
    let mut new = b.start();
    new.plug("w");
    assert_eq!((old.writes(), new.writes()), (vec![false; 2], vec![true; 2]));

    old.disks.drain(..).for_each(disconnect);
    DISKS[..2].iter().for_each(|it| old.plug(it));
    assert_eq!((new.writes(), old.writes()), (vec![true; 2], vec![false; 2]));
}

#[test]
fn an_older_run_cannot_take_a_disk_back_on_the_strength_of_one_that_the_latest_lacks() {
    let lab = lab_with_disks();
    let [a, _] = at_both_sites(&lab, &DISKS[..2]);
    let [_, b] = at_both_sites(&lab, &DISKS[..1]);
    let mut old = a.start();
    assert_eq!(old.writes(), [true; 2]);
    let mut new = b.start();
    // A refused write of the old run would keep it out by itself.
    assert_eq!(new.writes(), [true]);

    disconnect(old.disks.remove(0));
    old.plug(DISKS[0]);
    assert_eq!((new.writes(), old.writes()), (vec![true], vec![true, false]));
}

#[test]
#[should_panic(expected = "the latest run is to have the disk")]
fn known_issue_an_older_run_that_began_with_no_volume_keeps_a_plugged_disk() {
    let lab = lab_with_disks();
    let [a, b] = at_both_sites(&lab, &[]);
    let mut old = a.start();
    old.plug("w");
    assert_eq!(old.writes(), [true]);
    let mut new = b.start();
    new.plug("w");
    let writes = (old.writes(), new.writes());
    assert_eq!(writes, (vec![false], vec![true]), "the latest run is to have the disk");
}
