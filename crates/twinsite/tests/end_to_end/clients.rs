//! Real NBD clients work, and what they write at one site is read at the other.

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::harness::{Expect, KIB, Lab, MIB, SITES, noise};

const DIRECTIONS: [(&str, &str); 2] = [("a", "b"), ("b", "a")];

fn qemu_io(lab: &Lab, site: &str, script: &[&str]) -> Command {
    let mut command = lab.run("qemu-io", &format!("-f raw -d unmap {}", lab.uri(site, "v")));
    command.args(script.iter().flat_map(|line| ["-c", line]));
    command
}

/// Data with a hole in it, of which the edges are not aligned to 4 KiB.
fn image(seed: u64) -> Vec<u8> {
    let mut image = noise(seed, 24 * MIB);
    image[(3 * MIB + 512) as usize..(17 * MIB - 1024) as usize].fill(0);
    image
}

#[test]
fn nbdinfo_lists_describes_and_maps() {
    let lab = Lab::with_volume("64MiB");
    lab.add_volume("w", "h", "b", "1GiB");
    lab.connect("a", "v").write(8 * MIB, &noise(1, MIB)).unwrap();
    let nbdinfo = |args: String| -> Value {
        serde_json::from_str(&lab.run("nbdinfo", &args).arg("--json").succeeds()).unwrap()
    };
    for site in SITES {
        let exports = &nbdinfo(format!("--list {}", lab.uri(site, "")))["exports"];
        let sizes = exports.as_array().unwrap().iter().map(|export| export["export-size"].as_u64());
        assert_eq!(sizes.flatten().sum::<u64>(), 64 * MIB + 1024 * MIB);

        let info = nbdinfo(lab.uri(site, "v"));
        let export = &info["exports"][0];
        assert_eq!(
            (&info["protocol"], &info["structured"]),
            (&"newstyle-fixed".into(), &true.into())
        );
        for ability in ["can_flush", "can_fua", "can_trim", "can_zero", "can_multi_conn"] {
            assert_eq!(export[ability], true, "{ability}");
        }
        let limits =
            ["minimum", "preferred", "maximum"].map(|it| &export[format!("block_size_{it}")]);
        assert_eq!(limits, [512, 4 * KIB, 32 * MIB]);

        let map = nbdinfo(format!("--map {}", lab.uri(site, "v")));
        let data = map.as_array().unwrap().iter().filter(|extent| extent["type"] == 0);
        let data: Vec<_> = data.map(|extent| [&extent["offset"], &extent["length"]]).collect();
        assert_eq!(data, [[8 * MIB, MIB]]);
    }
}

#[test]
fn qemu_io_writes_zeroes_and_discards() {
    for (here, there) in DIRECTIONS {
        let lab = Lab::with_volume("64MiB");
        let writes = [
            "write -P 1 512 32M",
            "write -f -P 2 4608 512",
            "aio_write -P 3 40M 1M",
            "aio_write -P 4 41M 3584",
            "aio_flush",
            "write -z 1049088 1M",
            "discard 8M 4M",
            "flush",
        ];
        qemu_io(&lab, here, &writes).succeeds();
        let reads = [
            "read -P 0 0 512",
            "read -P 1 512 4096",
            "read -P 2 4608 512",
            "read -P 1 5120 1043968",
            "read -P 0 1049088 1M",
            "read -P 1 2097664 6290944",
            "read -P 0 8M 4M",
            "read -P 1 12M 20972032",
            "read -P 3 40M 1M",
            "read -P 4 41M 3584",
            "read -P 0 42M 22M",
        ];
        qemu_io(&lab, there, &reads).succeeds();
        assert!(!qemu_io(&lab, there, &["read -P 9 0 512"]).output().unwrap().status.success());
    }
}

#[test]
fn qemu_img_converts_and_compares() {
    let lab = Lab::with_volume("24MiB");
    for (seed, (here, there)) in (0..).zip(DIRECTIONS) {
        let (here, there) = (lab.uri(here, "v"), lab.uri(there, "v"));
        let qemu_img = |args: String| lab.run("qemu-img", &args).succeeds();
        fs::write(lab.path("in.raw"), image(seed)).unwrap();
        qemu_img(format!("convert -n -W -f raw -O raw in.raw {here}"));
        qemu_img(format!("compare -f raw -F raw in.raw {there}"));
        qemu_img(format!("convert -f raw -O raw {there} out.raw"));
        assert!(fs::read(lab.path("out.raw")).unwrap() == image(seed));
    }
}

#[test]
fn nbdcopy_copies_in_and_out_over_several_connections() {
    let lab = Lab::with_volume("24MiB");
    for (seed, (here, there)) in (0..).zip(DIRECTIONS) {
        let nbdcopy = |args: String| lab.run("nbdcopy", &format!("-C 4 -T 4 {args}")).succeeds();
        fs::write(lab.path("in.raw"), image(seed)).unwrap();
        nbdcopy(format!("--flush in.raw {}", lab.uri(here, "v")));
        nbdcopy(format!("{} out.raw", lab.uri(there, "v")));
        assert!(fs::read(lab.path("out.raw")).unwrap() == image(seed));
    }
}

#[test]
fn fio_verifies_deep_queues_from_both_sites_at_once() {
    let lab = Lab::with_volume("96MiB");
    let fio = |mode: &str, sites: [&str; 2]| {
        let common = "--ioengine=nbd --rw=randwrite --bsrange=512-128k --iodepth=32 --size=48M";
        let verify = "--verify=crc32c --verify_fatal=1 --verify_state_save=0";
        let [first, second] = sites.map(|site| lab.uri(site, "v"));
        let jobs = format!("--name=low --uri={first} --name=high --uri={second} --offset=48M");
        lab.run("fio", &format!("{common} {verify} {mode} {jobs}")).succeeds()
    };
    fio("--do_verify=1", ["a", "b"]);
    assert!(fio("--verify_only", ["b", "a"]).contains("READ:"));
}
