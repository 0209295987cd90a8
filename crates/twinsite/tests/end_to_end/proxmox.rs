//! The preview of a plugin for Proxmox, with stubs in Proxmox's place.

use crate::harness::{Expect, Lab};

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../platforms/proxmox/tests/plugin.t");

#[test]
fn the_plugins_calls_work_on_a_lab() {
    let lab = Lab::up("--catalog embedded");
    lab.admin("credential issue pve --role operator --groups pve-* --out pve.pem").succeeds();
    let api = lab.manifest()["tls_api"].as_str().unwrap().to_owned();
    lab.run("perl", "").args([SCRIPT, &api, "pve.pem", &lab.socket("a"), "a-gateway-0"]).succeeds();
}
