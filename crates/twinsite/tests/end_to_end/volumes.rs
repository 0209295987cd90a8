//! Volumes are created, grown and deleted online.

use crate::harness::nbd::{Connection, Failure};
use crate::harness::{Expect, KIB, Lab, Load, MIB, SITES, TWINSITE, eventually, noise};

const TIB: u64 = 1 << 40;

#[test]
fn a_volume_of_64_tib_takes_no_room_and_reads_as_zeros() {
    let lab = Lab::with_volume("1MiB");
    let used = || {
        let du = lab.run("du", "-s -B1 lab/a-node-0").succeeds();
        du.split_whitespace().next().unwrap().parse::<u64>().unwrap()
    };
    let before = used();
    lab.admin("volume create huge --group g --size 64TiB").succeeds();
    let [mut at_a, mut at_b] = SITES.map(|site| lab.connect(site, "huge"));
    assert_eq!((at_a.size, at_b.size), (64 * TIB, 64 * TIB));
    for offset in [0, 17 * TIB - 512, 64 * TIB - 4 * KIB] {
        assert_eq!(at_a.read(offset, 4 * KIB).unwrap(), [0; 4096]);
        at_b.write(offset, &noise(offset, 4 * KIB)).unwrap();
        assert_eq!(at_a.read(offset, 4 * KIB).unwrap(), noise(offset, 4 * KIB));
    }
    assert!(used() < before + 256 * MIB);
}

#[test]
fn a_volume_grows_under_load() {
    let lab = Lab::with_volume("8MiB");
    let hosts = SITES.map(|site| Load::start(&lab, site, "v"));
    hosts.iter().for_each(Load::wait_for_writes);
    lab.admin("volume grow v --size 1GiB").succeeds();
    let [mut at_a, mut at_b] = SITES.map(|site| lab.connect(site, "v"));
    assert_eq!((at_a.size, at_b.size), (1024 * MIB, 1024 * MIB));
    assert_eq!(at_b.read(8 * MIB, 512).unwrap(), [0; 512]);
    at_b.write(1023 * MIB, &noise(1, MIB)).unwrap();
    assert!(at_a.read(1023 * MIB, MIB).unwrap() == noise(1, MIB));
    for host in hosts {
        host.wait_for_writes();
        assert_eq!((host.errors(), host.disconnections()), (0, 0));
        host.finish(&lab);
    }
}

#[test]
fn a_deleted_volume_is_gone_even_if_its_name_comes_back() {
    let lab = Lab::with_volume("8MiB");
    lab.admin("volume create keep --group g --size 8MiB").succeeds();
    lab.connect("a", "keep").write(0, &noise(1, MIB)).unwrap();
    let mut old = lab.connect("b", "v");
    old.write(0, &noise(2, MIB)).unwrap();

    lab.admin("volume delete v").fails_saying("has it open at b-gateway-0; add --force");
    lab.admin("volume delete v --force").succeeds();
    assert!(old.read(0, 512).is_err());
    for site in SITES {
        eventually("the export is gone", || {
            matches!(Connection::open(&lab.gateway(site), "v"), Err(Failure::Refused(_)))
        });
    }
    lab.admin("volume create v --group g --size 8MiB").succeeds();
    assert!(old.write(0, &noise(3, 512)).is_err());
    for site in SITES {
        assert!(lab.connect(site, "v").read(0, MIB).unwrap().iter().all(|byte| *byte == 0));
        assert!(lab.connect(site, "keep").read(0, MIB).unwrap() == noise(1, MIB));
    }

    for args in ["volume delete v", "volume delete keep", "group delete g"] {
        lab.admin(args).succeeds();
    }
    assert_eq!(lab.report("status")["groups"], serde_json::json!([]));
}

#[test]
fn an_import_creates_groups_and_volumes_across_several_nodes() {
    let lab = Lab::up("--nodes-per-site 2 --gateways-per-site 2 --witnesses 2");
    let rows = (0..24).map(|n| format!("g{},v{n},{MIB},{}\n", n % 6, SITES[n % 2]));
    let csv = format!("group,volume,size_bytes,prefer_site\n{}", rows.collect::<String>());
    std::fs::write(lab.path("volumes.csv"), csv).unwrap();
    lab.admin("volume import volumes.csv --copies-per-site 2").succeeds();
    lab.wait_in_sync();
    assert_eq!(lab.group("g5")["copies"].as_array().unwrap().len(), 4);
    let second_gateway = lab.process("b-gateway-1")["nbd"].as_str().unwrap().to_owned();
    for n in 0..24 {
        let (volume, data) = (format!("v{n}"), noise(n, 8 * KIB));
        Connection::open(&second_gateway, &volume).unwrap().write(512, &data).unwrap();
        assert_eq!(lab.connect("a", &volume).read(512, 8 * KIB).unwrap(), data);
    }
}

#[test]
fn a_volume_is_auto_unless_a_flag_or_a_column_says_otherwise() {
    let lab = Lab::with_volume("1MiB");
    let csv = "group,volume,size_bytes,prefer_site,access\ng,w,512,a,shared\ng,x,512,a,\n";
    std::fs::write(lab.path("flag.csv"), csv).unwrap();
    lab.admin("volume import flag.csv --access exclusive").succeeds();
    std::fs::write(lab.path("plain.csv"), "group,volume,size_bytes,prefer_site\ng,y,512,a")
        .unwrap();
    lab.admin("volume import plain.csv").succeeds();
    let list = lab.report("volume list");
    let found = list["volumes"].as_array().unwrap().iter().map(|it| it["access"].as_str().unwrap());
    assert_eq!(Vec::from_iter(found), ["auto", "shared", "exclusive", "auto"]);
}

#[test]
fn a_release_ends_one_holder_s_writes_and_opens_an_auto_volume() {
    let lab = Lab::with_volume("1MiB");
    lab.admin("volume create journal --group g --size 1MiB --access shared").succeeds();
    let mut guests = ["v", "journal/db1", "journal/db2"].map(|seat| {
        let claim = format!("claim {seat} --gateway {}", lab.gateway("a"));
        lab.connect("a", lab.run(TWINSITE, &claim).succeeds().trim())
    });
    let mut can_write = || guests.each_mut().map(|guest| guest.write(0, &[1; 512]).is_ok());
    assert_eq!(can_write(), [true, true, true]);
    eventually("it is listed", || lab.admin("volume list").succeeds().contains("seat db2 held"));

    assert!(lab.connect("b", "v").write(0, &[2; 512]).is_err());
    eventually("status tells of it", || lab.group("g")["fenced_volumes"][0] == "v");
    lab.admin("volume set v --access auto").succeeds();
    eventually("the warning has ended", || lab.group("g")["fenced_volumes"][0].is_null());

    lab.admin("volume release journal/db3").fails_saying("nobody holds a seat");
    lab.admin("volume release journal/db1").succeeds();
    assert_eq!(can_write(), [true, false, true]);
    lab.admin("volume release v").succeeds();
    assert_eq!(can_write(), [false, false, true]);
    lab.connect("b", "v").write(0, &[2; 512]).unwrap();
}
