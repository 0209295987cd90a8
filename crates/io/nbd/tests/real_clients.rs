//! QEMU, libnbd and fio, over a real socket.
//!
//! These have a process to themselves. Until a child has started its program it holds every socket
//! of its parent, and so would keep alive one that a test of hang-ups has just closed.

use std::net::SocketAddr;
use std::process::Command;
use std::rc::Rc;

use rand::RngCore;
use serde_json::{Value, json};
use tempfile::TempDir;
use twinsite_nbd::Limits;
use twinsite_nbd::memory::Memory;
use twinsite_nbd::rig::serve;

struct Rig {
    address: SocketAddr,
    dir: TempDir,
}

impl Rig {
    /// The server lasts as long as the test process.
    fn start() -> Rig {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let address = listener.local_addr().unwrap();
        std::thread::spawn(move || {
            let memory =
                Memory::default().with_volume("disk", 64 << 20).with_volume("vast", 64 << 40);
            let runtime =
                tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            tokio::task::LocalSet::new().block_on(&runtime, async {
                let listener = tokio::net::TcpListener::from_std(listener).unwrap();
                serve(listener.into(), None, Rc::new(memory), Limits::default()).await
            })
        });
        Rig { address, dir: TempDir::new().unwrap() }
    }

    /// Runs a shell command, in which `$NBD` is the server, and returns what it prints.
    fn sh(&self, script: &str) -> String {
        let mut command = Command::new("sh");
        command.args(["-ec", script]).env("NBD", format!("nbd://{}", self.address));
        let output = command.current_dir(&self.dir).output().unwrap();
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|s| String::from_utf8(s).unwrap());
        assert!(output.status.success(), "{script}\n{stdout}\n{stderr}");
        stdout
    }

    fn json(&self, script: &str) -> Value {
        serde_json::from_str(&self.sh(script)).unwrap()
    }
}

#[test]
fn nbdinfo_sees_every_export_and_feature() {
    let report = Rig::start().json("nbdinfo --list --json $NBD");
    assert_eq!(report["structured"], true);
    assert_eq!(report["exports"][0]["export-name"], "disk");
    let vast = &report["exports"][1];
    assert_eq!(vast["export-size"], 64u64 << 40);
    assert_eq!(vast["contexts"], json!(["base:allocation"]));
    for feature in ["df", "fast_zero", "flush", "fua", "multi_conn", "trim", "zero"] {
        assert_eq!(vast[format!("can_{feature}")], true, "{feature}");
    }
    for (size, bytes) in [("minimum", 512), ("preferred", 4096), ("maximum", 32 << 20)] {
        assert_eq!(vast[format!("block_size_{size}")], bytes);
    }
}

#[test]
fn qemu_explains_an_unknown_export() {
    let said = Rig::start().sh("! qemu-img info $NBD/nope 2>&1");
    assert!(said.contains("no volume is called \"nope\""), "{said}");
}

#[test]
fn qemu_io_writes_zeroes_discards_and_reads() {
    Rig::start().sh("qemu-io -f raw -d unmap $NBD/vast \
        -c 'write -P 7 512 32M' -c 'read -P 7 512 32M' -c 'write -f -P 8 63T 4k' -c flush \
        -c 'write -z -n 1M 1M' -c 'discard 3M 1M' -c 'write -P 9 100 10' \
        -c 'read -P 0 1M 1M' -c 'read -P 7 2M 1M' -c 'read -P 0 3M 1M' -c 'read -P 8 63T 4k' \
        -c 'read -P 0 0 100' -c 'read -P 9 100 10'");
}

#[test]
fn both_families_map_the_holes() {
    let rig = Rig::start();
    rig.sh("qemu-io -f raw $NBD/disk -c 'write 1M 64k'");
    let column = |map: Value, key: &str| -> Value {
        map.as_array().unwrap().iter().map(|run| run[key].clone()).collect()
    };
    let offsets = json!([0, 1 << 20, (1 << 20) + (64 << 10)]);
    assert_eq!(column(rig.json("nbdinfo --map --json $NBD/disk"), "offset"), offsets);
    let map = rig.json("qemu-img map -f raw --output json $NBD/disk");
    assert_eq!(column(map.clone(), "start"), offsets);
    assert_eq!(column(map, "zero"), json!([true, false, true]));
}

#[test]
fn images_survive_a_round_trip() {
    let rig = Rig::start();
    for (name, data) in [("first", 0..40 << 20), ("second", 30 << 20..50 << 20)] {
        let mut image = vec![0; 64 << 20];
        rand::rng().fill_bytes(&mut image[data]);
        std::fs::write(rig.dir.path().join(name), image).unwrap();
    }
    rig.sh("nbdcopy --connections 4 --threads 4 first $NBD/disk
        qemu-img compare -f raw -F raw first $NBD/disk
        qemu-img convert -n -W -f raw -O raw second $NBD/disk
        nbdcopy $NBD/disk back
        cmp second back");
}

#[test]
fn fio_verifies_deep_queues_on_several_connections() {
    Rig::start().sh("fio --name verify --ioengine nbd --uri $NBD/disk --rw randwrite \
        --bsrange 512-256k --iodepth 64 --numjobs 4 --size 16M --offset_increment 16M \
        --verify crc32c --verify_fatal 1");
}
