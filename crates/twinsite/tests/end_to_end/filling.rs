//! Copies that move because their disks, of 256 MiB each, fill.

use crate::harness::{Expect, Lab, MIB, eventually, noise};

fn lab_with_small_disks(lanes: u8) -> Lab {
    let lab = Lab::unstarted();
    lab.control(&format!("up --detach --nodes-per-site 3 --lanes {lanes} --journal-size 8MiB"))
        .succeeds();
    for node in
        ["a", "b"].into_iter().flat_map(|site| (0..3).map(move |it| format!("{site}-node-{it}")))
    {
        lab.control(&format!("disk-fault {node} small")).succeeds();
    }
    lab
}

fn nodes_at(lab: &Lab, site: &str) -> Vec<String> {
    let copies = lab.group("g")["copies"].as_array().unwrap().clone();
    let mut nodes = Vec::from_iter(
        copies.iter().filter(|it| it["site"] == site).map(|it| it["node"].to_string()),
    );
    nodes.sort();
    nodes.dedup();
    nodes
}

#[test]
fn a_group_that_outgrows_its_disks_spreads_over_more_and_no_write_fails() {
    let lab = lab_with_small_disks(2);
    lab.add_volume("v0", "g", "a", "128MiB");
    lab.admin("volume create v1 --group g --size 128MiB").succeeds();
    let mut hosts = ["v0", "v1"].map(|volume| lab.connect("a", volume));
    let mut write = |range: std::ops::Range<u64>| {
        for at in range {
            (0..)
                .zip(&mut hosts)
                .for_each(|(seed, it)| it.write(at * MIB, &noise(2 * at + seed, MIB)).unwrap());
        }
    };
    write(0..85);
    eventually("it has spread", || ["a", "b"].iter().all(|it| nodes_at(&lab, it).len() == 2));
    lab.admin("wait settled --timeout 60s").succeeds();
    write(85..128);
    assert_eq!(lab.report("capacity")["groups"][0]["volumes"], 2);
    eventually("growth is forecast", || {
        lab.report("capacity")["sites"][0]["full_in_seconds"].is_u64()
    });
    lab.control("kill a").succeeds();
    lab.wait_alone_at("g", "b");
    for (seed, volume) in (0..).zip(["v0", "v1"]) {
        let expected = Vec::from_iter((0..128).flat_map(|at| noise(2 * at + seed, MIB)));
        lab.expect_contents("b", volume, &expected);
    }
}

#[test]
fn a_returning_copy_with_no_room_is_rebuilt_elsewhere() {
    let lab = lab_with_small_disks(1);
    lab.add_volume("v", "g", "a", "144MiB");
    eventually("the disks are known", || {
        lab.report("capacity")["sites"][1]["capacity_bytes"] == 768 * MIB
    });
    let created = lab.admin("volume create large --group g --size 300MiB").output().unwrap();
    assert!(
        created.status.success()
            && String::from_utf8_lossy(&created.stderr).contains("larger than any node")
    );
    let mut expected = lab.fill("a", "v", 0, 144 * MIB);
    let before = nodes_at(&lab, "b");
    lab.split(&[("g", "a")]);
    let mut host = lab.connect("a", "v");
    for (at, part) in (0..100).zip(expected.chunks_mut(MIB as usize)) {
        part.copy_from_slice(&noise(1000 + at, MIB));
        host.write(at * MIB, part).unwrap();
    }
    lab.control("heal").succeeds();
    lab.admin("wait settled --timeout 90s").succeeds();
    assert_ne!(nodes_at(&lab, "b"), before);
    lab.expect_mirrored("g", "v", &expected);
}
