//! `group verify` and the background scrub repair what they find, and say how far they have got.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::harness::nbd::WRITE;
use crate::harness::{Expect, Lab, MIB, eventually, noise};

/// Stops b-node-0 with all its data in its store, `harm`s the files of these names, and starts it again.
fn harm_site_b(lab: &Lab, names: &[&str], harm: impl Fn(&Path)) {
    // Recovery ends with a checkpoint, after which the journal can restore nothing.
    lab.control("kill b-node-0").succeeds();
    lab.control("start b-node-0").succeeds();
    lab.wait_in_sync();
    lab.control("kill b-node-0").succeeds();
    names.iter().flat_map(|name| lab.files("b-node-0", name)).for_each(|file| harm(&file));
    lab.control("start b-node-0").succeeds();
    lab.wait_in_sync();
}

/// Ruins b-node-0's index, in such a way that its recovery has no reason to read it.
fn ruin_the_index_at_site_b(lab: &Lab) {
    // The commit of the last write is recorded lazily. If a kill lost that record, the next recovery
    // but one would apply the write, find the rot and have it repaired. A pass writes the record.
    lab.admin("group verify g").succeeds();
    harm_site_b(lab, &["index.0", "index-copy.0"], overwrite);
}

fn await_report_of_lost_file(lab: &Lab, node: &str) {
    let log = lab.path(lab.process(node)["log"].as_str().unwrap());
    let has_noticed = || fs::read_to_string(&log).unwrap().contains("has been deleted or replaced");
    eventually("the node has noticed", has_noticed);
}

fn overwrite(path: &Path) {
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&vec![1; file.metadata().unwrap().len() as usize], 0).unwrap();
}

/// A page of the index takes the holes between its blocks with it, so this is a repair of 1 GiB.
#[test]
fn verify_repairs_all_that_a_rotten_index_has_lost() {
    let lab = Lab::with_volume("1GiB");
    let offsets = || (0..250).map(|block| block * 1021 * 4096);
    let mut host = lab.connect("a", "v");
    offsets().for_each(|offset| host.write(offset, &noise(offset, 4096)).unwrap());
    ruin_the_index_at_site_b(&lab);

    let found = lab.report("group verify g");
    assert!(found["blocks_repaired"].as_u64().unwrap() > 1 << 17, "{found}");
    lab.control("kill a-node-0").succeeds();
    lab.wait_alone_at("g", "b");
    let mut host = lab.await_connection("b", "v");
    eventually("site b serves", || host.read(1023 * MIB, 4096).is_ok());
    for offset in offsets() {
        assert!(host.read(offset, 4096).is_ok_and(|read| read == noise(offset, 4096)), "{offset}");
    }
}

#[test]
fn the_scrub_follows_its_period_and_keeps_its_place_when_its_node_is_lost() {
    let lab = Lab::with_volume("64MiB");
    let data = lab.fill("a", "v", 0, 64 * MIB);
    let scrub = |field: &str| lab.group("g")["scrub"][field].as_u64().unwrap();
    assert_eq!(scrub("period_seconds"), 14 * 24 * 3600);
    assert!(!lab.admin("group set g --scrub-period 0s").output().unwrap().status.success());

    lab.admin("group set g --scrub-period 2m").succeeds();
    eventually("the scrub has begun", || scrub("scrubbed_bytes") >= 2 * MIB);
    lab.admin("group set g --scrub-period 5years").succeeds();
    let (reached, passes) = (scrub("scrubbed_bytes"), scrub("passes"));
    lab.control("kill a-node-0").succeeds();
    lab.wait_alone_at("g", "b");
    eventually("site b has the scrub's place", || scrub("scrubbed_bytes") >= reached);
    lab.control("start a-node-0").succeeds();
    lab.wait_in_sync();
    let kept = scrub("scrubbed_bytes");
    assert!(kept >= reached);
    lab.admin("group set g --scrub-period 2m").succeeds();
    eventually("the scrub goes on", || scrub("scrubbed_bytes") != kept);
    assert!(scrub("scrubbed_bytes") > kept);
    lab.admin("group set g --scrub-period 5years").succeeds();

    // Recovery does not notice this rot, so only a background pass can repair it.
    harm_site_b(&lab, &["data.0"], overwrite);
    lab.admin("group set g --scrub-period 2s").succeeds();
    eventually("a whole pass has ended", || scrub("passes") > passes + 1);
    assert!(lab.admin("group show g").succeeds().contains("every 2s"));
    lab.control("kill a-node-0").succeeds();
    lab.wait_alone_at("g", "b");
    lab.expect_contents("b", "v", &data);
}

#[test]
fn a_node_that_has_lost_its_data_file_is_repaired_without_being_asked() {
    let lab = Lab::with_volume("64MiB");
    let data = lab.fill("a", "v", 0, 8 * MIB);
    let passes = || lab.group("g")["scrub"]["passes"].as_u64().unwrap();
    let before = passes();
    harm_site_b(&lab, &["data.0"], |file| fs::remove_file(file).unwrap());
    eventually("a pass has ended", || passes() > before);
    lab.control("kill a-node-0").succeeds();
    lab.wait_alone_at("g", "b");
    lab.expect_contents("b", "v", &data);
}

/// Recovery does not notice this rot. A checkpoint does, when it rewrites the page for a write.
#[test]
fn blocks_that_a_checkpoint_finds_lost_are_repaired_without_being_asked() {
    let lab = Lab::with_volume("64MiB");
    let data = lab.fill("a", "v", 0, 4 * MIB);
    ruin_the_index_at_site_b(&lab);
    let passes = || lab.group("g")["scrub"]["passes"].as_u64().unwrap();
    let before = passes();
    let mut host = lab.await_connection("a", "v");
    eventually("site a serves", || host.write(0, &data[..4096]).is_ok());
    eventually("a pass has ended", || passes() > before);
    lab.control("kill a-node-0").succeeds();
    lab.wait_alone_at("g", "b");
    lab.expect_contents("b", "v", &data);
}

#[test]
fn verify_passes_only_on_files_that_a_restart_would_find() {
    let lab = Lab::with_volume("64MiB");
    let data = lab.fill("a", "v", 0, MIB);
    eventually("the data is in the store", || lab.stored_bytes("b-node-0") >= MIB);
    let delete =
        |name| lab.files("b-node-0", name).into_iter().for_each(|it| fs::remove_file(it).unwrap());
    delete("data.0");
    lab.admin("group verify g").fails_saying("not all the copies");
    await_report_of_lost_file(&lab, "b-node-0");
    lab.control("kill b-node-0").succeeds();
    lab.control("start b-node-0").succeeds();
    lab.wait_in_sync();

    let copies = ["checkpoint.0", "checkpoint.1"];
    eventually("the repair is in the store", || lab.stored_bytes("b-node-0") >= MIB);
    copies.into_iter().for_each(delete);
    lab.admin("group verify g").succeeds();
    let data_file = lab.files("b-node-0", "data.0").remove(0);
    assert!(copies.iter().all(|name| data_file.with_file_name(name).exists()));
    lab.expect_mirrored("g", "v", &data);
}

#[test]
fn a_data_file_that_is_deleted_at_both_sites_is_refilled_at_one_after_the_other() {
    let (lab, nodes) = (Lab::with_volume("64MiB"), ["b-node-0", "a-node-0"]);
    let data = lab.fill("a", "v", 0, 32 * MIB);
    for node in nodes {
        eventually("the data is in the store", || lab.stored_bytes(node) >= 32 * MIB);
    }
    nodes.iter().flat_map(|it| lab.files(it, "data.0")).for_each(|it| fs::remove_file(it).unwrap());
    lab.admin("group set g --scrub-period 2s").succeeds();
    for node in nodes {
        await_report_of_lost_file(&lab, node);
        lab.control(&format!("kill {node}")).succeeds();
        lab.control(&format!("start {node}")).succeeds();
        eventually("it is refilled", || lab.stored_bytes(node) >= 32 * MIB);
        eventually("it is in sync", || {
            let is_it = |copy: &serde_json::Value| copy["node"] == node && copy["in_sync"] == true;
            lab.group("g")["copies"].as_array().unwrap().iter().any(is_it)
        });
    }
    lab.expect_mirrored("g", "v", &data);
}

#[test]
fn verify_has_files_mended_that_were_overwritten_in_place() {
    let lab = Lab::with_volume("64MiB");
    let data = lab.fill("a", "v", 0, MIB);
    eventually("the data is in the store", || lab.stored_bytes("b-node-0") >= MIB);
    let file = |name| lab.files("b-node-0", "data.0")[0].with_file_name(name);
    for name in ["checkpoint.0", "journal"] {
        let harmed = fs::File::options().write(true).open(file(name)).unwrap();
        harmed.write_all_at(&[1; 8192], 0).and_then(|()| harmed.sync_all()).unwrap();
        lab.admin("group verify g").succeeds();
        assert!(!fs::read(file(name)).unwrap().starts_with(&[1; 8192]), "{name}");
    }
    fs::File::create(file("journal")).unwrap();
    lab.admin("group set g --scrub-period 2s").output().unwrap();
    await_report_of_lost_file(&lab, "b-node-0");
    lab.control("kill b-node-0").succeeds();
    lab.control("start b-node-0").succeeds();
    lab.expect_mirrored("g", "v", &data);
}

#[test]
fn verify_has_maps_mended_that_were_overwritten_in_place() {
    let lab = Lab::unstarted();
    lab.control("up --detach --lanes 1 --journal-size 16MiB").succeeds();
    lab.add_volume("v", "g", "a", "1024GiB");
    let data = lab.fill("a", "v", 0, 4096);
    let maps = || {
        let files = fs::read_dir(&lab.lanes("a-node-0")[0]).unwrap().map(|it| it.unwrap().path());
        let maps = files.filter(|it| it.file_name().unwrap().to_str().unwrap().starts_with("map-"));
        Vec::from_iter(maps.filter(|it| it.metadata().is_ok_and(|it| it.len() > 0)))
    };
    let (mut host, mut blocks) = (lab.connect("a", "v"), 1..1_u64 << 17);
    while maps().is_empty() {
        for _ in 0..256 {
            let block =
                1 + blocks.next().expect("no map is written") * 0x9e37_79b9 % ((1 << 28) - 1);
            host.send(WRITE, block * 4096, 4096, &data).unwrap();
        }
        (0..256).for_each(|_| assert_eq!(host.reply().unwrap().1, 0));
    }
    // A start ends with a checkpoint, and leaves none to come that would write the maps anyway.
    lab.control("stop a-node-0").succeeds();
    lab.control("start a-node-0").succeeds();
    lab.wait_in_sync();
    maps().iter().for_each(|it| overwrite(it));
    lab.admin("group verify g").succeeds();
    for command in
        ["kill a-node-0", "kill b-node-0", "wipe b-node-0", "start a-node-0", "start b-node-0"]
    {
        lab.control(command).succeeds();
    }
    eventually("the data is there", || {
        lab.try_connect("a", "v").and_then(|mut it| it.read(0, 4096)).is_ok_and(|it| it == data)
    });
}

#[test]
fn a_copy_whose_file_is_away_repairs_the_other_but_does_not_count_until_the_file_is_back() {
    let lab = Lab::with_volume("64MiB");
    lab.admin("volume create w --group g --size 1MiB").succeeds();
    let data = ["v", "w"].map(|volume| (volume, lab.fill("a", volume, 0, MIB)));
    eventually("the data is in the store", || lab.stored_bytes("a-node-0") >= 2 * MIB);
    harm_site_b(&lab, &["data.0"], overwrite);
    let files = lab.files("a-node-0", "data.0");
    files.iter().for_each(|it| fs::rename(it, it.with_file_name("away")).unwrap());
    lab.admin("group verify g").fails_saying("not all the copies");
    eventually("the copy does not count", || lab.group("g")["state"] == "degraded");

    files.iter().for_each(|it| fs::rename(it.with_file_name("away"), it).unwrap());
    lab.wait_in_sync();
    lab.control("kill a-node-0").succeeds();
    lab.wait_alone_at("g", "b");
    data.iter().for_each(|(volume, data)| lab.expect_contents("b", volume, data));
}
