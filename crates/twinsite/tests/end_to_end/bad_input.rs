//! Bad input gets a clear error, harms no other client and loses nothing.

use std::fs;
use std::io::Write;

use crate::harness::nbd::{Connection, EINVAL, ENOSPC, Failure, READ, TRIM, WRITE};
use crate::harness::{Expect, Lab, Load, MIB, SITES, TWINSITE, noise};

/// Does `mischief` while a host at each site works on `v`, which has 64 MiB.
fn beside_bystanders(mischief: impl FnOnce(&Lab)) {
    let lab = Lab::with_volume("64MiB");
    let bystanders = SITES.map(|site| Load::start(&lab, site, "v"));
    bystanders.iter().for_each(Load::wait_for_writes);
    let processes = lab.manifest();
    mischief(&lab);
    for bystander in bystanders {
        bystander.wait_for_writes();
        assert_eq!((bystander.errors(), bystander.disconnections()), (0, 0));
        bystander.finish(&lab);
    }
    assert_eq!(lab.manifest(), processes);
    assert!(lab.connect("b", "v").read(32 * MIB, 32 * MIB).unwrap().iter().all(|byte| *byte == 0));
}

#[test]
fn malformed_nbd_ends_only_its_own_connection() {
    beside_bystanders(|lab| {
        let greeted = Connection::greeted(&lab.gateway("a")).unwrap();
        for mut connection in [greeted, lab.connect("a", "v")] {
            connection.socket.write_all(&noise(1, 256)).unwrap();
            connection.expect_hang_up();
        }
        let mut half_a_write = lab.connect("a", "v");
        half_a_write.send(WRITE, 40 * MIB, MIB, &noise(2, MIB / 2)).unwrap();
        drop(half_a_write);

        let mut deaf = lab.connect("a", "v");
        (0..64).for_each(|_| deaf.send(READ, 0, 8 * MIB, &[]).unwrap());
        lab.connect("a", "v").read(0, MIB).unwrap();
    });
}

#[test]
fn a_bad_request_gets_an_error_and_the_connection_carries_on() {
    beside_bystanders(|lab| {
        let mut connection = lab.connect("b", "v");
        let (end, data) = (connection.size, noise(1, 1024));
        for (kind, offset, len, error) in [
            (READ, end, 512, EINVAL),
            (READ, end - 512, 1024, EINVAL),
            (READ, u64::MAX - 511, 1024, EINVAL),
            (READ, 0, 32 * MIB + 512, EINVAL),
            (READ, 1, 512, EINVAL),
            (WRITE, end - 512, 1024, ENOSPC),
            (WRITE, 40 * MIB, 100, EINVAL),
            (TRIM, 0, end + 512, EINVAL),
            (77, 0, 512, EINVAL),
        ] {
            let payload = if kind == WRITE { &data[..len as usize] } else { &[] };
            let outcome = connection.call(kind, offset, len, payload);
            assert_eq!(outcome, Err(Failure::Refused(error)), "{kind} of {len} at {offset}");
            assert_eq!(connection.read(end - 512, 512).unwrap(), [0; 512]);
        }
    });
}

#[test]
fn bad_names_and_sizes_are_refused() {
    beside_bystanders(|lab| {
        let unknown = format!("info -f raw {}", lab.uri("a", "nonesuch"));
        lab.run("qemu-img", &unknown).fails_saying("nonesuch");
        let before = lab.report("volume list");
        for (args, words) in [
            ("group create g --prefer b", "exists"),
            ("group create h --prefer c", "a and b"),
            ("group delete g", "volume"),
            ("volume create v --group g --size 1GiB", "exists"),
            ("volume create w --group nonesuch --size 1GiB", "nonesuch"),
            ("volume create ../w --group g --size 1GiB", "name"),
            ("volume create w --group g --size 0", "size"),
            ("volume create w --group g --size 1000", "size"),
            ("volume create w --group g --size plenty", "size"),
            ("volume create w --group g --size 15EiB", "size"),
            ("volume grow v --size 1MiB", "shrink"),
            ("volume delete nonesuch", "nonesuch"),
        ] {
            lab.admin(args).fails_saying(words);
        }
        assert_eq!(lab.report("volume list"), before);
        assert_eq!(lab.group("g")["prefer"], "a");
    });
}

const DISK_OWNERS: [(&str, &str); 4] = [
    ("node", "a-node-0"),
    ("gateway", "a-gateway-0"),
    ("witness", "witness-0"),
    ("manager", "manager-0"),
];

#[test]
fn a_folder_that_another_process_holds_is_refused() {
    beside_bystanders(|lab| {
        for (role, name) in DISK_OWNERS {
            let twin = format!("{role} --config lab/config/{name}.toml");
            lab.run(TWINSITE, &twin).fails_saying("another process");
        }
    });
}

#[test]
fn a_folder_of_an_unknown_format_is_refused_and_left_alone() {
    let lab = Lab::with_volume("64MiB");
    lab.connect("a", "v").write(0, &noise(1, MIB)).unwrap();
    for (_, name) in DISK_OWNERS {
        let (disk, aside) = (lab.path(&format!("lab/{name}")), lab.path("aside"));
        lab.control(&format!("kill {name}")).succeeds();
        fs::rename(&disk, &aside).unwrap();
        fs::create_dir(&disk).unwrap();
        fs::write(disk.join("thesis.tex"), "precious").unwrap();

        lab.control(&format!("start {name}")).fails_saying(&format!("lab/{name}"));
        assert_eq!(fs::read_dir(&disk).unwrap().count(), 1, "{name} wrote in a foreign folder");
        assert_eq!(fs::read_to_string(disk.join("thesis.tex")).unwrap(), "precious");

        fs::remove_dir_all(&disk).unwrap();
        fs::rename(&aside, &disk).unwrap();
        lab.control(&format!("start {name}")).succeeds();
        lab.wait_in_sync();
    }
    for site in SITES {
        assert!(lab.connect(site, "v").read(0, MIB).unwrap() == noise(1, MIB));
    }
}

#[test]
fn files_are_read_as_windows_saves_them() {
    let lab = Lab::with_volume("1MiB");
    lab.admin("catalog backup lab/backup").succeeds();
    lab.control("kill a-gateway-0").succeeds();
    for file in
        ["backup", "credentials/token", "credentials/a-gateway-0.pem", "config/a-gateway-0.toml"]
    {
        let path = lab.path(&format!("lab/{file}"));
        let text = format!("\u{feff}{}", fs::read_to_string(&path).unwrap()).replace('\n', "\r\n");
        fs::write(path, Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))).unwrap();
    }
    lab.admin("catalog restore lab/backup").succeeds();
    lab.control("start a-gateway-0").succeeds();
    lab.fill("a", "v", 0, MIB);
}
