//! A node and a clone of it run at once.

use std::fs;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use twinsite_protocol::types::ids::{NodeId, Peer, WitnessId};
use twinsite_settings::Cuts;

use super::{BLOCK, back_up, control, lab, serves};
use crate::harness::{Expect, Lab, TWINSITE, eventually};

const WITNESS: Peer = Peer::Witness(WitnessId(0));
const B_NODE: Peer = Peer::Node(NodeId(2000));

/// A second process of `a-node-0`, which the lab's cuts do not reach.
struct SecondRun(Child);

impl SecondRun {
    /// It starts on the backup, and dials its peers at their own addresses.
    fn start(lab: &Lab) -> SecondRun {
        let text = fs::read_to_string(lab.path("lab/config/a-node-0.toml")).unwrap();
        let mut settings: toml::Table = text.parse().unwrap();
        settings["dir"] = lab.path("a-node-0.old").to_str().unwrap().into();
        settings["cuts_file"] = lab.path("clone.cuts").to_str().unwrap().into();
        settings["listen"] = "127.0.0.1:0".into();
        settings["nodes"][1]["address"] = lab.setting("b-node-0", "listen").into();
        settings["witnesses"][0]["address"] = lab.setting("witness-0", "listen").into();
        settings.remove("metrics");
        fs::write(lab.path("clone.toml"), settings.to_string()).unwrap();
        let log = fs::File::create(lab.path("clone.log")).unwrap();
        let mut command = Command::new(TWINSITE);
        command.args(["node", "--config"]).arg(lab.path("clone.toml"));
        let run = SecondRun(command.stderr(log).spawn().unwrap());
        eventually("the clone is up", || SecondRun::log(lab).contains("the node is up"));
        run
    }

    fn log(lab: &Lab) -> String {
        fs::read_to_string(lab.path("clone.log")).unwrap()
    }

    fn cut_from(lab: &Lab, peers: &[Peer]) {
        let cuts = serde_json::to_vec(&Cuts { muted: peers.to_vec() }).unwrap();
        fs::write(lab.path("clone.draft"), cuts).unwrap();
        fs::rename(lab.path("clone.draft"), lab.path("clone.cuts")).unwrap();
    }
}

impl Drop for SecondRun {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn write(lab: &Lab, site: &str, count: u64) -> bool {
    let block = count.to_le_bytes().repeat(BLOCK as usize / size_of::<u64>());
    lab.try_connect(site, "v").is_ok_and(|mut host| host.write(0, &block).is_ok())
}

fn read(lab: &Lab, site: &str) -> Option<u64> {
    let block = lab.try_connect(site, "v").and_then(|mut host| host.read(0, BLOCK)).ok()?;
    block.first_chunk().copied().map(u64::from_le_bytes)
}

/// The clone takes the node's place. A cut then leaves it with site b, and the node with the witness.
#[test]
fn a_node_does_not_go_on_alone_while_its_clone_serves_with_the_other_site() {
    let lab = lab();
    assert!(write(&lab, "a", 0));
    control(&lab, "pause", &["witness-0"]);
    back_up(&lab, &["a-node-0"]);
    eventually("a read is served", || serves(&lab, "a"));
    control(&lab, "resume", &["witness-0"]);
    lab.wait_in_sync();
    SecondRun::cut_from(&lab, &[WITNESS, B_NODE]);
    let clone = SecondRun::start(&lab);
    control(&lab, "cut", &["a witness", "a b"]);
    SecondRun::cut_from(&lab, &[]);
    eventually("site b serves", || serves(&lab, "b"));
    SecondRun::cut_from(&lab, &[WITNESS]);
    control(&lab, "cut", &["b witness"]);
    eventually("the clone has lost the witness", || {
        let log = SecondRun::log(&lab);
        log.rfind("the connection peer=Witness") >= log.rfind("connected peer=Witness")
    });
    control(&lab, "heal", &["a witness"]);
    let (start, mut acknowledged) = (Instant::now(), 0);
    // This is longer than any arbitration may take.
    while start.elapsed() < Duration::from_secs(12) {
        acknowledged += u64::from(write(&lab, "b", acknowledged + 1));
        if let Some(count) = read(&lab, "a") {
            assert!(count >= acknowledged, "site a serves write {count} of {acknowledged}");
        }
    }
    drop(clone);
    lab.control("heal").succeeds();
    lab.wait_in_sync();
    eventually("site a has the last write", || read(&lab, "a") >= Some(acknowledged));
}
