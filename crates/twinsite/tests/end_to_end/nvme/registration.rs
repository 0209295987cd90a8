//! Who may connect, and what a host sees.

use twinsite_nvme::command::{Command, admin, feature};

use super::*;
use crate::harness::MIB;

#[test]
fn a_host_proves_itself_and_sees_only_what_is_attached_to_it() {
    let lab = Lab::with_volume("1MiB");
    lab.add_volume("other", "h", "b", "1MiB");
    let host = register(&lab, "db", "b", "");
    lab.admin(&format!("hosts register twin --nqn {} --site a", host.name))
        .fails_saying("db has that NQN");
    lab.admin("hosts register a-gateway-0 --nqn nqn.x --site a")
        .fails_saying("a gateway has that name");
    lab.admin("hosts register x --nqn x --site a").fails_saying("begins with");
    attach(&lab, "v", "db");
    let ((subsystem, _), (hidden, _)) = (namespace(&lab, "v"), namespace(&lab, "other"));
    let connect = |host: &Host, subsystem: &Nqn| Session::admin(dial(&lab, "a"), host, subsystem);

    let listed = connect(&host, &Nqn::discovery()).unwrap().portals().unwrap();
    let listed = listed.into_iter().map(|it| (it.subsystem, it.address.to_string()));
    assert!(listed.eq(["b", "a"].map(|site| (subsystem.clone(), portal(&lab, site)))));
    assert_eq!(status(connect(&host, &hidden)), Status::CONNECT_INVALID_HOST);
    let [near, far] = &mut ["b", "a"].map(|site| Path::open(&lab, site, &host, "v"));
    assert!(near.is(Access::Optimized) && far.is(Access::NonOptimized));
    assert_eq!((near.write(1), far.read()), (Status::SUCCESS, 1));
    assert_eq!(lab.connect("a", "v").read(0, BLOCK as u64).unwrap(), block(1));

    let repeated = register(&lab, "db", "b", "");
    assert_eq!((near.read(), status(connect(&repeated, &subsystem))), (1, Status::SUCCESS));
    let renewed = register(&lab, "db", "b", "--new-secret");
    eventually("the old secret's connections have ended", || near.admin.keep_alive().is_err());
    assert!(matches!(connect(&host, &subsystem), Err(Error::Unproven(_))));
    assert_eq!(Path::open(&lab, "a", &renewed, "v").read(), 1);
    let secret = renewed.secrets.unwrap().host.reveal();
    assert!(lab.admin("hosts connect db").succeeds().contains(&secret));
    for report in ["hosts list", "audit", "events"] {
        assert!(!lab.admin(report).arg("--json").succeeds().contains(&secret), "{report}");
    }

    let elsewhere = register(&lab, "db", "b", "--from 192.0.2.1");
    assert_eq!(status(connect(&elsewhere, &subsystem)), Status::CONNECT_INVALID_HOST);
    let here = register(&lab, "db", "b", "--from 127.0.0.1");
    let mut path = Path::open(&lab, "a", &here, "v");
    assert_eq!(path.write(2), Status::SUCCESS);
    lab.admin("hosts unregister db").fails_saying("volume detach v");
    lab.admin("volume detach v --host db").succeeds();
    assert_ne!(path.write(3), Status::SUCCESS);
    lab.admin("hosts unregister db").succeeds();
    assert_eq!(status(connect(&here, &Nqn::discovery())), Status::CONNECT_INVALID_HOST);
    assert_eq!(lab.connect("a", "v").read(0, BLOCK as u64).unwrap(), block(2));
}

#[test]
fn namespaces_come_grow_and_go_and_keep_their_ids_when_the_catalog_is_lost() {
    let lab = Lab::up("--catalog embedded --lanes 1");
    lab.add_volume("v", "g", "a", "1MiB");
    let host = register(&lab, "db", "a", "");
    lab.admin("hosts add all db").succeeds();
    lab.admin("group attach g --hosts all").succeeds();
    lab.admin("catalog backup old").succeeds();
    let Path { mut admin, mut io, id } = Path::open(&lab, "a", &host, "v");
    admin.ask(Command::new(admin::SET_FEATURE, 0, &[feature::EVENTS.into(), !0])).unwrap();
    let mut sizes_after = |command: &str| {
        let event = admin.submit(Command::new(admin::AWAIT_EVENT, 0, &[]), Bytes::new());
        lab.admin(command).succeeds();
        assert_eq!((admin.wait(event).unwrap().result >> 16) as u8, log::CHANGED_NAMESPACES);
        admin.log::<[u8; 4096]>(log::CHANGED_NAMESPACES, 0).unwrap();
        let ids = admin.namespaces().unwrap().into_iter();
        Vec::from_iter(ids.map(|id| (id, admin.namespace(id).unwrap().unwrap().size / MIB)))
    };
    assert_eq!(sizes_after("volume grow v --size 2MiB"), [(1, 2)]);
    assert_eq!(sizes_after("volume create w --group g --size 3MiB"), [(1, 2), (2, 3)]);
    assert_eq!(sizes_after("volume create x --group g --size 4MiB"), [(1, 2), (2, 3), (3, 4)]);
    assert_eq!(sizes_after("volume delete x --yes --force --purge"), [(1, 2), (2, 3)]);

    io.write(id, MIB, [block(1), block(1), block(1)].concat().into()).unwrap();
    let ranges = [MIB, MIB + 2 * BLOCK as u64].map(|at| [8 << 32, at / 512].map(u64::to_le_bytes));
    let ranges = Bytes::from_iter(ranges.into_iter().flatten().flatten());
    let mut deallocate = |ranges: Bytes| {
        use twinsite_nvme::command::io::{DEALLOCATE, MANAGE_DATASET};
        let command = Command::new(MANAGE_DATASET, id, &[ranges.len() as u32 / 16 - 1, DEALLOCATE]);
        status(io.call(command.with_transfer(ranges.len()), ranges))
    };
    assert_eq!(deallocate(ranges.clone()), Status::SIZE_LIMIT_EXCEEDED);
    assert_eq!([ranges.slice(..16), ranges.slice(16..)].map(deallocate), [Status::SUCCESS; 2]);
    assert_eq!(io.read(id, MIB, 3 * BLOCK).unwrap(), [block(0), block(1), block(0)].concat());

    for verb in ["kill", "wipe", "start"] {
        lab.control(&format!("{verb} manager-0")).succeeds();
    }
    eventually("the manager answers", || {
        lab.admin("hosts list").output().unwrap().status.success()
    });
    lab.admin("catalog restore old").succeeds();
    lab.admin("catalog adopt").succeeds();
    lab.admin("volume create y --group g --size 1MiB").succeeds();
    assert_eq!(["v", "w", "y"].map(|it| namespace(&lab, it).1), [1, 2, 4]);
    assert_eq!(lab.report("hosts list")["hosts"][0]["name"], "db");

    // A gateway needs no manager to let the host in.
    for command in ["kill manager-0", "kill b-gateway-0", "start b-gateway-0"] {
        lab.control(command).succeeds();
    }
    let subsystem =
        admin.identify::<twinsite_nvme::pages::ControllerIdentity>(1, 0).unwrap().subsystem;
    let mut far =
        Session::admin(dial(&lab, "b"), &host, &Nqn::from_field(&subsystem).unwrap()).unwrap();
    assert_eq!(far.namespaces().unwrap(), [1, 2, 4]);
    io.write(id, 0, block(2)).unwrap();
}

#[test]
fn a_host_that_gets_every_new_volume_gets_a_copy_once_that_is_whole() {
    let lab = Lab::with_volume("1MiB");
    let host = register(&lab, "db", "a", "");
    lab.admin("hosts add all db").succeeds();
    lab.admin("group attach g --hosts all").succeeds();
    let mut path = Path::open(&lab, "a", &host, "v");
    assert_eq!(path.write(1), Status::SUCCESS);
    lab.admin("snapshot create s --group g").succeeds();
    lab.admin("volume copy v@s copy --group g").succeeds();
    lab.admin("volume clone v@s clone").succeeds();
    let gateway = lab.gateway("a");
    lab.admin(&format!("backup update kept --group g --gateway {gateway}")).succeeds();
    let restore =
        format!("backup restore kept --group g --volume v --suffix 2 --gateway {gateway}");
    lab.admin(&restore).succeeds();
    for volume in ["copy", "clone", "v2"] {
        let mut path = Path::open(&lab, "b", &host, volume);
        assert_eq!((path.read(), path.write(2)), (1, Status::SUCCESS), "{volume}");
    }
}

#[test]
fn a_host_is_not_offered_a_volume_that_is_being_restored() {
    // With one lane, all the volumes are in one subsystem.
    let lab = Lab::up("--lanes 1");
    lab.add_volume("v", "g", "a", "64MiB");
    lab.fill("a", "v", 0, 64 * MIB);
    let host = register(&lab, "db", "a", "");
    lab.admin("hosts add all db").succeeds();
    lab.admin("group attach g --hosts all").succeeds();
    let gateway = lab.gateway("a");
    lab.admin(&format!("backup update kept --group g --gateway {gateway}")).succeeds();
    lab.admin("group limit g --bandwidth 1MiB/s").succeeds();
    let restore = format!("backup restore kept --group g --suffix 2 --gateway {gateway}");
    let mut restore = lab.admin(&restore).spawn().unwrap();
    eventually("it has begun", || {
        let volumes = lab.report("volume list")["volumes"].as_array().unwrap().clone();
        volumes.iter().any(|it| it["name"] != "v" && it["pending"] == false)
    });
    lab.admin("volume create later --group g --size 1MiB").succeeds();
    let (subsystem, id) = namespace(&lab, "v");
    let mut admin = Session::admin(dial(&lab, "a"), &host, &subsystem).unwrap();
    eventually("it has the later one", || admin.namespaces().unwrap().contains(&(id + 2)));
    assert_eq!(admin.namespaces().unwrap(), [id, id + 2]);
    lab.admin("group limit g --bandwidth none").succeeds();
    assert!(restore.wait().unwrap().success());
    eventually("it has all three", || admin.namespaces().unwrap().len() == 3);
}

#[test]
fn a_gateway_that_has_missed_a_growth_names_the_present_size() {
    let lab = Lab::with_volume("1MiB");
    let host = register(&lab, "db", "a", "");
    attach(&lab, "v", "db");
    let [asking, writing] = &mut [(); 2].map(|()| Path::open(&lab, "b", &host, "v"));
    assert_eq!((asking.write(1), writing.write(2)), (Status::SUCCESS, Status::SUCCESS));
    lab.control("cut b-gateway-0 manager-0").succeeds();
    lab.admin("volume grow v --size 2MiB").succeeds();

    // A host sends a command again after any error of a path.
    let settled = |ask: &mut dyn FnMut() -> Status| {
        let mut last = Status::PATH_ERROR;
        eventually("a command is not bounced", || {
            last = ask();
            ![Status::PATH_ERROR, Status::PATH_INACCESSIBLE].contains(&last)
        });
        last
    };
    let mut size = 0;
    settled(&mut || status(asking.admin.namespace(asking.id).map(|it| size = it.unwrap().size)));
    assert_eq!(size, 2 * MIB);
    let mut write_at = |at| settled(&mut || status(writing.io.write(writing.id, at, block(3))));
    assert_eq!([write_at(MIB), write_at(2 * MIB)], [Status::SUCCESS, Status::OUT_OF_RANGE]);
}

#[test]
fn only_one_machine_writes_under_a_hosts_name() {
    let lab = Lab::with_volume("1MiB");
    let host = register(&lab, "db", "a", "");
    attach(&lab, "v", "db");
    let mut old = Path::open(&lab, "b", &host, "v");
    assert_eq!(old.write(1), Status::SUCCESS);
    let twin = Host { id: [7; 16], ..host };
    assert_eq!(Path::open(&lab, "a", &twin, "v").write(2), Status::RESERVATION_CONFLICT);

    lab.control("cut b-gateway-0 manager-0").succeeds();
    let successor = register(&lab, "db", "a", "--new-secret");
    assert_eq!(old.write(3), Status::PATH_INACCESSIBLE);
    let mut new = Path::open(&lab, "a", &successor, "v");
    assert_eq!((new.read(), new.write(4)), (1, Status::SUCCESS));
}
