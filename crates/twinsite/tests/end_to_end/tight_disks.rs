//! A seeded mix of all that takes space, on disks of 256 MiB that it keeps nearly full.

use std::fs;
use std::os::unix::fs::MetadataExt;

use crate::harness::nbd::{ENOSPC, Failure, TRIM};
use crate::harness::{Expect, Lab, MIB, eventually, noise};

const CAPACITY: u64 = 256 * MIB;
const VOLUME: u64 = 128 * MIB;
const NODES: [&str; 2] = ["a-node-0", "b-node-0"];

fn taken_bytes(lab: &Lab, node: &str) -> u64 {
    let files = lab.lanes(node).into_iter().flat_map(|lane| fs::read_dir(lane).unwrap());
    files.filter_map(|file| file.ok()?.metadata().ok()).map(|it| it.blocks() * 512).sum()
}

/// Writes and then trims at any sector, until a request fails for another reason than space. Returns
/// whether a write was refused.
fn churn(lab: &Lab, volume: &str, random: &mut impl FnMut(u64) -> u64) -> Result<bool, Failure> {
    let (mut host, data) = (lab.try_connect("a", volume)?, noise(random(1 << 30), MIB));
    let lacks_room = |result| match result {
        Err(Failure::Refused(ENOSPC)) => Ok(true),
        other => other.map(|()| false),
    };
    let (first, mut was_refused) = (random(VOLUME / MIB), false);
    for at in first..first + 80 {
        was_refused = was_refused || lacks_room(host.write(at * MIB % VOLUME, &data))?;
    }
    for _ in 0..20 {
        for _ in 0..200 {
            let (offset, len) = (512 * random(VOLUME / 512 - 8), 512 * (1 + random(8)));
            host.send(TRIM, offset, len, &[])?;
        }
        for _ in 0..200 {
            let (_, error) = host.reply()?;
            lacks_room(if error == 0 { Ok(()) } else { Err(Failure::Refused(error)) })?;
        }
        for node in NODES {
            assert!(taken_bytes(lab, node) < CAPACITY, "{node} has used up its reserve");
        }
    }
    Ok(was_refused)
}

#[test]
fn the_reserve_holds_through_trims_snapshots_clones_and_resyncs_and_all_space_returns() {
    let lab = Lab::unstarted();
    lab.control("up --detach --lanes 2 --journal-size 16MiB").succeeds();
    let mut seed = 49 << 32;
    let mut random = move |bound: u64| {
        seed += 1;
        u64::from_le_bytes(noise(seed, 64)[56..].try_into().unwrap()) % bound
    };
    let groups = ["g0", "g1"];
    for (node, group) in NODES.into_iter().zip(groups) {
        lab.add_volume(&format!("{group}-v"), group, "a", "128MiB");
        lab.control(&format!("disk-fault {node} small")).succeeds();
    }
    // Groups lose copies meanwhile, so a command may be refused.
    let attempt = |command: String| lab.admin(&command).output().unwrap().status.success();
    let (mut round, mut full_rounds) = (0, 0);
    while full_rounds < 6 {
        round += 1;
        assert!(round < 100, "the disks do not fill");
        let (group, is_cut) = (groups[round % 2], random(4) == 0);
        let mut volume = format!("{group}-v");
        if random(2) == 0
            && attempt(format!("snapshot create s{round} --group {group}"))
            && random(2) == 0
            && attempt(format!("volume clone {volume}@s{round} c{round}"))
        {
            volume = format!("c{round}");
        }
        if is_cut {
            lab.control("cut a b").succeeds();
        }
        let outcome = churn(&lab, &volume, &mut random);
        println!("round {round}: {volume}, cut: {is_cut}, refused: {outcome:?}");
        full_rounds += u32::from(outcome == Ok(true));
        lab.control("heal").succeeds();
    }
    eventually("every volume is purged", || {
        let listed = lab.report("volume list");
        let names = listed["volumes"].as_array().unwrap().iter();
        names
            .map(|it| it["name"].as_str().unwrap())
            .all(|it| attempt(format!("volume delete {it} --force --purge")))
    });
    lab.wait_in_sync();
    eventually("the space is back", || NODES.iter().all(|it| taken_bytes(&lab, it) < 24 * MIB));
}

#[test]
fn an_empty_node_is_refilled_while_its_neighbour_is_down() {
    let lab = Lab::unstarted();
    lab.control("up --detach --nodes-per-site 2 --lanes 1 --journal-size 16MiB").succeeds();
    lab.admin("group create g --prefer a --shards 2").succeeds();
    // Each shard needs over a quarter of the small disk.
    for volume in ["v", "w"] {
        lab.admin(&format!("volume create {volume} --group g --size 80MiB")).succeeds();
        lab.fill("a", volume, 0, 80 * MIB);
    }
    lab.wait_in_sync();
    for step in ["kill b-node-0", "kill b-node-1"] {
        lab.control(step).succeeds();
    }
    lab.wait_alone_at("g", "a");
    for step in ["wipe b-node-0", "disk-fault b-node-0 small", "start b-node-0"] {
        lab.control(step).succeeds();
    }
    eventually("its copy is in sync", || {
        let copies = lab.group("g")["copies"].take();
        copies
            .as_array()
            .unwrap()
            .iter()
            .any(|it| it["node"] == "b-node-0" && it["in_sync"] == true)
    });
}
