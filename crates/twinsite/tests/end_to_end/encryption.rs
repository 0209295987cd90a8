//! With encryption at rest, no file shows what hosts wrote, and no trouble with a key costs data.

use std::fs;
use std::os::unix::fs::FileExt;

use serde_json::json;

use crate::harness::{Expect, Lab, Load, MIB, TWINSITE, eventually};

const MARKER: &str = "card=4111111111111111;fare=2.80;";

fn marked(byte: u8, len: u64) -> Vec<u8> {
    let unit = [MARKER.as_bytes(), &[byte; 32]].concat();
    unit.repeat(len as usize / unit.len())
}

fn write(lab: &Lab, site: &str, image: &mut [u8], offset: u64, data: &[u8]) {
    let mut host = lab.await_connection(site, "v");
    eventually("a write is taken", || host.write(offset, data).is_ok());
    image[offset as usize..][..data.len()].copy_from_slice(data);
}

/// The files under `folder` that have the marker.
fn showing(lab: &Lab, folder: &str) -> String {
    let found = lab.run("grep", &format!("-rlF -D skip {MARKER} {folder}")).output().unwrap();
    String::from_utf8(found.stdout).unwrap()
}

/// The name, length and checksum of every file in a node's folder.
fn listing(lab: &Lab, node: &str) -> String {
    lab.run("find", &format!("lab/{node} -type f -exec cksum {{}} +")).succeeds()
}

fn rotate(lab: &Lab, node: &str) {
    lab.run(TWINSITE, &format!("key rotate --config lab/config/{node}.toml")).succeeds();
}

#[test]
fn no_file_has_what_hosts_wrote_after_a_cut_a_resync_a_snapshot_and_a_promotion() {
    let (lab, image) = (Lab::up("--encrypt"), &mut vec![0; 4 << 20]);
    lab.add_volume("v", "g", "a", "4MiB");
    write(&lab, "a", image, 0, &marked(1, 2 * MIB));
    lab.admin("snapshot create s --group g").succeeds();
    lab.split(&[("g", "a")]);
    write(&lab, "a", image, MIB + 512, &marked(2, 2 * MIB));
    assert_eq!(showing(&lab, "lab"), "");
    lab.control("heal").succeeds();
    lab.expect_mirrored("g", "v", image);

    lab.split(&[("g", "a")]);
    let given_up = marked(3, MIB);
    write(&lab, "a", &mut image.clone(), MIB, &given_up);
    lab.control("kill a-node-0").succeeds();
    lab.control("heal").succeeds();
    eventually("b is promoted", || {
        let promote = lab.admin("group promote g --site b --accept-data-loss").output();
        promote.unwrap().status.success()
    });
    lab.control("start a-node-0").succeeds();
    lab.expect_mirrored("g", "v", image);
    // While folders stand in their place, the files of the diverged data's key cannot be read.
    let key_files = lab.run("find", "lab/a-node-0 -name *.sealed-key*").succeeds();
    let key_files = Vec::from_iter(key_files.lines().map(|it| lab.path(it)));
    let under_old_key = Vec::from_iter(key_files.iter().map(|it| fs::read(it).unwrap()));
    let key =
        |words: &str| lab.run(TWINSITE, &format!("key {words} --config lab/config/a-node-0.toml"));
    lab.control("kill a-node-0").succeeds();
    key("rotate --timeout 0s").fails_saying("both keys stay");
    key_files.iter().for_each(|it| fs::remove_file(it).and(fs::create_dir(it)).unwrap());
    lab.control("start a-node-0").succeeds();
    lab.wait_in_sync();
    key("rotate --timeout 0s").fails_saying("both keys stay: a file cannot be read");
    key("check").fails_saying("a file cannot be read");
    for (file, bytes) in key_files.iter().zip(&under_old_key) {
        fs::remove_dir(file).and(fs::write(file, bytes)).unwrap();
    }
    rotate(&lab, "a-node-0");

    // One copy goes back to a key that is neither listed nor retired.
    lab.control("kill a-node-0").succeeds();
    fs::write(&key_files[0], &under_old_key[0]).unwrap();
    lab.run("sed", "-i /^retired/d lab/keys/a-node-0.key").succeeds();
    lab.control("start a-node-0").succeeds();
    lab.expect_mirrored("g", "v", image);

    lab.admin("group diverged g --export given-up").succeeds();
    let exported = showing(&lab, "given-up");
    let mut found = vec![0; given_up.len()];
    fs::File::open(lab.path(exported.trim())).unwrap().read_exact_at(&mut found, MIB).unwrap();
    assert!(found == given_up);
    assert_eq!(showing(&lab, "lab"), "");
}

#[test]
fn a_node_that_returns_empty_and_without_its_key_gets_no_copy_of_an_encrypted_group() {
    let (lab, image) = (Lab::up("--encrypt"), &mut vec![0; 4 << 20]);
    lab.add_volume("v", "g", "a", "4MiB");
    write(&lab, "a", image, 0, &marked(1, MIB));
    let path = lab.path("lab/config/b-node-0.toml");
    let settings = fs::read_to_string(&path).unwrap();
    let return_empty = |settings: &str| {
        lab.control("kill b-node-0").succeeds();
        lab.control("wipe b-node-0").succeeds();
        fs::write(&path, settings).unwrap();
        lab.control("start b-node-0").succeeds();
    };
    return_empty(&settings.replace("master_key_file", "#"));
    eventually("the group says why", || {
        lab.group("g")["warnings"].to_string().contains("b-node-0 gets no copy")
    });
    // A later order reaches the node, so it has had all that it is going to get.
    lab.admin("group create plain --prefer a").succeeds();
    eventually("that group is in sync", || lab.group("plain")["state"] == "in-sync");
    lab.wait_alone_at("g", "a");
    assert_eq!(showing(&lab, "lab"), "");
    return_empty(&settings);
    lab.expect_mirrored("g", "v", image);
}

/// Whoever has renamed the file may have yet to sync that.
#[test]
fn a_key_is_not_used_unless_its_file_and_its_name_have_been_synced() {
    let lab = Lab::up("--encrypt");
    lab.control("kill b-node-0").succeeds();
    let before = listing(&lab, "b-node-0");
    for synced in ["lab/keys/b-node-0.key", "lab/keys"] {
        let path = lab.path(synced).canonicalize().unwrap();
        lab.run("strace", "-f -qq -o /dev/null -e trace=fsync -e inject=fsync:error=EIO -P")
            .arg(path)
            .args(["timeout", "60", TWINSITE, "node", "--config", "lab/config/b-node-0.toml"])
            .fails_saying("cannot sync");
    }
    assert_eq!(listing(&lab, "b-node-0"), before);
}

#[test]
fn a_node_without_its_key_changes_nothing_and_an_old_or_empty_folder_is_refilled() {
    let lab = Lab::up("--encrypt --lanes 2");
    lab.add_volume("v", "g", "a", "4MiB");
    lab.add_volume("w", "h", "a", "4MiB");
    let image = lab.fill("a", "v", 0, 4 * MIB);
    lab.control("kill b-node-0").succeeds();
    let (key, before) = (lab.path("lab/keys/b-node-0.key"), listing(&lab, "b-node-0"));
    let start = || lab.run(TWINSITE, "node --config lab/config/b-node-0.toml");
    fs::rename(&key, lab.path("right.key")).unwrap();
    start().fails_saying("cannot get the master key");
    fs::copy(lab.path("lab/keys/a-node-0.key"), &key).unwrap();
    start().fails_saying("not among those given");
    let settings = fs::read_to_string(lab.path("lab/config/b-node-0.toml")).unwrap();
    fs::write(lab.path("keyless.toml"), settings.replace("master_key_file", "#")).unwrap();
    lab.run(TWINSITE, "node --config keyless.toml").fails_saying("no key has been given");
    assert_eq!(listing(&lab, "b-node-0"), before);
    fs::rename(lab.path("right.key"), &key).unwrap();
    lab.run("cp", "-a lab/b-node-0 old").succeeds();

    // The rotation cannot end while the node is down, so both keys stay.
    lab.run(TWINSITE, "key rotate --config lab/config/b-node-0.toml --timeout 0s")
        .fails_saying("both keys stay");
    lab.control("start b-node-0").succeeds();
    lab.wait_in_sync();
    let load = Load::start(&lab, "a", "w");
    (0..2).for_each(|_| rotate(&lab, "b-node-0"));
    load.wait_for_writes();
    assert_eq!(load.errors(), 0);
    load.finish(&lab);

    for is_old in [true, false] {
        lab.control("kill b-node-0").succeeds();
        lab.control("wipe b-node-0").succeeds();
        if is_old {
            lab.run("cp", "-a old/. lab/b-node-0").succeeds();
        }
        lab.control("start b-node-0").succeeds();
        lab.expect_mirrored("g", "v", &image);
        assert_eq!(lab.path("lab/b-node-0/quarantine-1/checkpoint.0").exists(), is_old);
    }
}

#[test]
fn a_backup_is_encrypted_although_the_manager_has_heard_no_node_when_it_begins() {
    let lab = Lab::up("--encrypt");
    lab.add_volume("v", "g", "a", "4MiB");
    write(&lab, "a", &mut vec![0; 4 << 20], 0, &marked(1, MIB));
    for step in ["cut manager-0 a", "cut manager-0 b", "stop manager-0", "start manager-0"] {
        lab.control(step).succeeds();
    }
    let mut backup =
        lab.admin(&format!("backup update kept --group g --gateway {}", lab.gateway("a")));
    let mut backup = backup.env("XDG_CONFIG_HOME", lab.path("home")).spawn().unwrap();
    eventually("it has begun", || lab.path("kept/1").exists());
    lab.control("heal").succeeds();
    assert!(backup.wait().unwrap().success());
    assert_eq!(showing(&lab, "kept"), "");
}

#[test]
fn a_deployment_is_encrypted_node_by_node_and_its_backups_then_need_their_own_key() {
    let (lab, image) = (Lab::with_volume("4MiB"), &mut vec![0; 4 << 20]);
    write(&lab, "a", image, 512, &marked(1, MIB));
    let backup = |lab: &Lab, args: &str| {
        let mut command = lab.admin(&format!("backup {args} --gateway {}", lab.gateway("a")));
        command.env("XDG_CONFIG_HOME", lab.path("home"));
        command
    };
    backup(&lab, "update early --group g").succeeds();
    lab.control("down").succeeds();
    lab.control("up --detach --encrypt").succeeds();
    for (node, plain) in [("a-node-0", json!(["b-node-0"])), ("b-node-0", json!([]))] {
        assert_ne!(showing(&lab, &format!("lab/{node}")), "");
        lab.wait_in_sync();
        for step in ["kill", "wipe", "start"] {
            lab.control(&format!("{step} {node}")).succeeds();
        }
        eventually("the node encrypts", || lab.report("status")["plain_nodes"] == plain);
        lab.expect_mirrored("g", "v", image);
    }
    lab.expect_status_says(&["encrypted on 2 nodes"]);

    backup(&lab, "update early --group g").fails_saying("--plain");
    backup(&lab, "update early --group g --plain").succeeds();
    backup(&lab, "update early --group g").succeeds();
    backup(&lab, "update kept --group g").succeeds();
    write(&lab, "a", image, 3 * MIB, &marked(2, 512));
    backup(&lab, "update kept --group g").succeeds();
    assert_eq!(showing(&lab, "lab kept"), "");
    assert_ne!(showing(&lab, "early"), "");
    lab.run("qemu-img", "convert kept/2/v.qcow2 v.raw").fails_saying("encryption");
    let away = tempfile::tempdir().unwrap();
    let key = fs::read_dir(lab.path("home/twinsite/backup-keys")).unwrap().next().unwrap();
    fs::copy(key.unwrap().path(), away.path().join("key")).unwrap();
    let away = away.path().display();
    lab.run("mv", &format!("kept {away}")).succeeds();
    drop(lab);

    let other = Lab::up("--encrypt");
    other.run(TWINSITE, &format!("backup prune {away}/kept --keep 1")).succeeds();
    other.run(TWINSITE, &format!("backup verify {away}/kept")).succeeds();
    other.admin("group create h --prefer a").succeeds();
    let restore = |key: &str| backup(&other, &format!("restore {away}/kept --group h {key}"));
    restore("").fails_saying("--key-file");
    restore("--key-file lab/keys/a-node-0.key").fails_saying("not among those given");
    restore(&format!("--key-file {away}/key")).succeeds();
    other.expect_contents("b", "v", image);
}
