//! A host that has a path at each site.

use std::io::{Read, Write};
use std::thread::sleep;

use bytes::Buf;
use rustix::process::{Pid, Signal, kill_process};
use twinsite_nvme::command::{Command, fabrics, io, property};
use twinsite_nvme::initiator::Queue;
use twinsite_nvme::reservation::{Change, Kind, Registrant, Report};

use super::*;

fn lab_with_host(site: &str, group_flags: &str) -> (Lab, Host) {
    let lab = Lab::up("");
    lab.admin(&format!("group create g --prefer a {group_flags}")).succeeds();
    lab.admin("volume create v --group g --size 1MiB").succeeds();
    let host = register(&lab, "db", site, "");
    attach(&lab, "v", "db");
    (lab, host)
}

/// A write whose gateway has asked for its data.
struct Asked {
    stream: TcpStream,
    queue: Queue,
}

impl Asked {
    fn new(io: Session<TcpStream>, id: u32, byte: u8) -> Asked {
        let (stream, mut queue) = io.into_parts();
        queue.submit(Command::blocks(io::WRITE, id, 0, BLOCK), block(byte));
        let mut write = Asked { stream, queue };
        write.send();
        while write.queue.link().unsent() == 0 {
            assert_eq!(write.receive(), None);
        }
        write
    }

    fn send(&mut self) {
        let len = self.queue.link().unsent();
        self.stream.write_all(&self.queue.link().output().copy_to_bytes(len)).unwrap();
    }

    fn receive(&mut self) -> Option<Status> {
        let mut buffer = [0; 256];
        let len = self.stream.read(&mut buffer).unwrap();
        assert_ne!(len, 0, "the gateway has hung up");
        self.queue.link().receive(&buffer[..len]);
        self.queue.poll().unwrap().map(|it| it.status)
    }
}

/// The gateway is frozen, so that no timer of its own ends the write.
#[test]
fn a_write_that_is_held_up_on_a_broken_path_never_lands_on_a_later_one() {
    let (lab, host) = lab_with_host("a", "");
    for (access, [broken, sound]) in [("auto", ["a", "b"]), ("shared", ["b", "a"])] {
        lab.admin(&format!("volume set v --access {access}")).succeeds();
        let [mut first, mut second] =
            [broken, sound].map(|site| Path::open(&lab, site, &host, "v"));
        assert_eq!([second.write(1), first.write(2)], [Status::SUCCESS; 2]);
        // Its gateway has then heard of both, so nothing but the later write stands in the way.
        assert_eq!(first.read(), 2);
        let mut held = Asked::new(first.io, first.id, 3);
        lab.control(&format!("pause {broken}-gateway-0")).succeeds();
        held.send();
        assert_eq!([second.write(3), second.write(4)], [Status::SUCCESS; 2]);
        lab.control(&format!("resume {broken}-gateway-0")).succeeds();
        let answer = std::iter::repeat_with(|| held.receive()).flatten().next();
        assert_eq!((second.read(), answer), (4, Some(Status::PATH_ERROR)));
    }
}

#[test]
fn a_repeat_never_undoes_another_hosts_write_and_a_new_write_of_the_same_bytes_lands() {
    let (lab, host) = lab_with_host("a", "");
    let rival = register(&lab, "rival", "b", "");
    lab.admin("volume set v --access shared").succeeds();
    attach(&lab, "v", "rival");
    let [mut first, mut second, mut third, mut spare] =
        ["a", "b", "a", "b"].map(|site| Path::open(&lab, site, &host, "v"));
    let mut other = Path::open(&lab, "b", &rival, "v");
    let mut overwrite = |byte| {
        eventually("the write has taken effect", || other.read() == byte);
        assert_eq!(other.write(9), Status::SUCCESS);
    };

    // The host has had its answer. That shows by the same path, or by that path's keep-alives.
    for _ in 0..2 {
        assert_eq!(first.write(1), Status::SUCCESS);
        overwrite(1);
    }
    eventually("the write is not bounced", || {
        first.admin.keep_alive().unwrap();
        status(second.io.write(second.id, 0, block(1))) == Status::SUCCESS
    });
    overwrite(1);

    // The path breaks before its gateway has an answer to send, so the host may have given the write up.
    assert_eq!((third.write(2), third.read()), (Status::SUCCESS, 2));
    let mut unanswered = Asked::new(third.io, third.id, 3);
    let far = Pid::from_raw(lab.process("b-node-0")["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(far, Signal::STOP).unwrap();
    unanswered.send();
    sleep(Duration::from_millis(200));
    drop(unanswered);
    sleep(Duration::from_millis(200));
    kill_process(far, Signal::CONT).unwrap();
    overwrite(3);
    assert_eq!((spare.write(3), spare.read()), (Status::INTERNAL_ERROR, 9));
    assert_eq!((spare.write(3), spare.read()), (Status::SUCCESS, 3));

    // Nobody knows any more whether the answer was sent. The repeat is cut differently, too.
    assert_eq!((first.write(4), first.read()), (Status::SUCCESS, 4));
    let mut unanswered = Asked::new(first.io, first.id, 5);
    unanswered.send();
    overwrite(5);
    lab.control("kill a-gateway-0").succeeds();
    let mut answer = Status::PATH_ERROR;
    eventually("the repeat is not bounced", || {
        answer = status(spare.io.write(spare.id, 512, block(5).slice(..1024)));
        answer != Status::PATH_ERROR
    });
    assert_eq!((answer, spare.read()), (Status::INTERNAL_ERROR, 9));
    assert_eq!((spare.write(5), spare.read()), (Status::INTERNAL_ERROR, 9));
    assert_eq!((spare.write(5), spare.read()), (Status::SUCCESS, 5));
}

#[test]
fn only_a_host_that_has_idled_and_shut_its_controller_down_leaves_no_write_in_doubt() {
    let (lab, host) = lab_with_host("a", "");
    let rival = register(&lab, "rival", "a", "");
    lab.admin("volume set v --access shared").succeeds();
    attach(&lab, "v", "rival");
    let mut other = Path::open(&lab, "a", &rival, "v");
    for (byte, keep_alives, is_shut_down, expected) in [
        (1, 2, true, Status::SUCCESS),
        (2, 1, true, Status::INTERNAL_ERROR),
        (3, 2, false, Status::INTERNAL_ERROR),
    ] {
        let mut old = Path::open(&lab, "a", &host, "v");
        assert_eq!(old.write(byte), Status::SUCCESS);
        (0..keep_alives).for_each(|_| old.admin.keep_alive().unwrap());
        if is_shut_down {
            let words = [0, property::CONFIGURATION, property::ENABLE | property::SHUT_DOWN];
            old.admin.ask(Command::fabrics(fabrics::SET_PROPERTY, &words)).unwrap();
        }
        drop(old);
        assert_eq!(other.write(9), Status::SUCCESS);
        assert_eq!(Path::open(&lab, "a", &host, "v").write(byte), expected, "{byte}");
    }
}

#[test]
fn the_losing_sites_path_is_inaccessible_until_it_serves_again() {
    let (lab, host) = lab_with_host("b", "");
    let [near, far] = &mut ["b", "a"].map(|site| Path::open(&lab, site, &host, "v"));
    assert_eq!(near.write(1), Status::SUCCESS);
    lab.split(&[("g", "a")]);
    assert_eq!(near.write(2), Status::PATH_INACCESSIBLE);
    assert!(near.is(Access::Inaccessible) && far.is(Access::NonOptimized));
    assert_eq!(far.write(3), Status::SUCCESS);
    lab.control("heal").succeeds();
    eventually("the path is back, though no command has come", || near.is(Access::Optimized));
    assert_eq!((near.read(), near.write(4), far.read()), (3, Status::SUCCESS, 4));

    // A script may attach a host again while it runs.
    attach(&lab, "v", "db");
    assert_eq!([near.write(5), far.write(6)], [Status::SUCCESS; 2]);
}

#[test]
fn a_host_that_may_have_old_caches_does_not_come_back_by_itself() {
    let (lab, host) = lab_with_host("b", "--resume manual");
    assert_eq!(Path::open(&lab, "b", &host, "v").write(1), Status::SUCCESS);
    lab.admin("snapshot create s --group g").succeeds();
    lab.split(&[("g", "a")]);
    lab.control("heal").succeeds();
    lab.wait_in_sync();
    let mut path = Path::open(&lab, "a", &host, "v");
    assert_eq!(path.write(2), Status::PATH_INACCESSIBLE);
    lab.admin("group resume g --site b").succeeds();
    eventually("the hold has ended", || path.is(Access::NonOptimized));
    assert_eq!(path.write(3), Status::SUCCESS);

    lab.admin("group rollback g --to s --yes").succeeds();
    assert_eq!(path.write(4), Status::RESERVATION_CONFLICT);
    assert_eq!(Path::open(&lab, "a", &host, "v").write(5), Status::RESERVATION_CONFLICT);
    attach(&lab, "v", "db");
    assert_eq!((path.read(), path.write(6)), (1, Status::SUCCESS));
}

#[test]
fn a_preempted_host_never_writes_again_whatever_it_had_in_flight() {
    let (lab, victim) = lab_with_host("b", "");
    let winner = register(&lab, "rival", "a", "");
    lab.admin("volume set v --access shared").succeeds();
    attach(&lab, "v", "rival");
    let change = |path: &mut Path, change: Change| {
        let (command, data) = change.encode(path.id);
        status(path.io.call(command, data.into()))
    };
    let (mut ours, mut theirs) =
        (Path::open(&lab, "a", &winner, "v"), Path::open(&lab, "b", &victim, "v"));
    let kind = Kind::WriteExclusiveRegistrantsOnly;
    assert_eq!(change(&mut theirs, Change::Register { new_key: 2 }), Status::SUCCESS);
    assert_eq!(change(&mut theirs, Change::Acquire { key: 2, kind }), Status::SUCCESS);
    assert_eq!([ours.write(1), theirs.write(2)], [Status::RESERVATION_CONFLICT, Status::SUCCESS]);
    assert_eq!(change(&mut ours, Change::Register { new_key: 1 }), Status::SUCCESS);

    let mut held = Asked::new(theirs.io, theirs.id, 3);
    lab.control("pause b-gateway-0").succeeds();
    held.send();
    assert_eq!(
        change(&mut ours, Change::Preempt { key: 1, victim: 2, kind, aborts: true }),
        Status::SUCCESS
    );
    let mut again = Path::open(&lab, "a", &victim, "v");
    assert_eq!(again.write(4), Status::RESERVATION_CONFLICT);
    assert_eq!(change(&mut again, Change::Register { new_key: 3 }), Status::SUCCESS);
    lab.control("resume b-gateway-0").succeeds();
    assert_ne!(std::iter::repeat_with(|| held.receive()).flatten().next(), Some(Status::SUCCESS));
    assert_eq!(ours.read(), 2);
    assert!(lab.connect("a", "v").write(0, &block(5)).is_err(), "NBD's clients are not registered");

    lab.control("power-loss a").succeeds();
    lab.wait_alone_at("g", "b");
    let Path { mut io, id, admin: _admin } = Path::open(&lab, "b", &victim, "v");
    let report = io.ask(Command::new(io::REPORT, id, &[1023, 1]).with_transfer(4096)).unwrap();
    let Report { kind: held, mut registrants, .. } = Report::decode(&report.data).unwrap();
    registrants.sort_by_key(|it| it.key);
    let registrant = |host: &Host, key| Registrant { host_id: host.id, key, is_holder: key == 1 };
    assert_eq!(
        (held, registrants),
        (Some(kind), vec![registrant(&winner, 1), registrant(&victim, 3)])
    );
}
