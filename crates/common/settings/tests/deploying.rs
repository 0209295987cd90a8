//! The files that the pages on installing show are valid, and each mistake in them is named.

use serde::de::DeserializeOwned;
use twinsite_settings::*;

const PAGE: &str = concat!(
    include_str!("../../../../docs/deploying.md"),
    include_str!("../../../../docs/dev/install-by-hand.md")
);

/// Loads the page's file for a role, after one replacement.
fn edited<T: Check + DeserializeOwned>(role: &str, from: &str, to: &str) -> Result<T, String> {
    let block = |title: &str| {
        let (_, rest) = PAGE.split_once(&format!("```toml\n# {title}")).unwrap();
        format!("#{}", rest.split_once("```").unwrap().0)
    };
    let mut text = block(&format!("{role}.toml"));
    if role != "witness" {
        text += &block("the nodes");
    }
    assert!(text.contains(from), "{from}");
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text.replacen(from, to, 1)).unwrap();
    load(file.path()).map_err(|error| error.to_string())
}

#[track_caller]
fn assert_says<T: std::fmt::Debug>(result: Result<T, String>, words: &str) {
    let said = result.unwrap_err();
    assert!(said.contains(words), "{said}");
}

#[test]
fn the_files_are_valid_as_shown() {
    edited::<NodeSettings>("node-1", "", "").unwrap();
    edited::<WitnessSettings>("witness", "", "").unwrap();
    edited::<ManagerSettings>("manager", "", "").unwrap();
    let gateway = edited::<GatewaySettings>("gateway", "", "").unwrap();
    assert_eq!(gateway.nbd_addresses(), [NbdAddress::Unix("/run/twinsite/nbd".as_ref())]);
    assert!(!gateway.serve_unattached);
}

#[test]
fn mistakes_are_named() {
    let node = |from, to| edited::<NodeSettings>("node-1", from, to);
    assert_says(node("listen", "lisen"), "unknown field `lisen`");
    assert_says(node("id = 2", "id = 1"), "two of its `nodes` have the id 1");
    assert_says(node("\"b-node-2\"", "\"a-node-1\""), "have the name a-node-1");
    assert_says(node("id = 1", "id = 9"), "must include this node");
    for bad in ["", "w.example", "w.example:0", "https://w.example:1", "10.0.0.256:1", "::1:7"] {
        assert_says(node("w.example:7400", bad), "is not an address");
    }
    node("w.example:7400", "[2001:db8::1]:7400").unwrap();
}

#[test]
fn nothing_plain_is_opened_to_the_network_by_accident() {
    let gateway = |to| edited::<GatewaySettings>("gateway", "dir", &format!("{to}\ndir"));
    let (tcp, unix) = (NbdAddress::Tcp("[::1]:1"), NbdAddress::Unix("/s".as_ref()));
    assert_eq!(gateway("nbd = '[::1]:1'").unwrap().nbd_addresses(), [tcp]);
    assert_eq!(gateway("nbd = '/s'").unwrap().nbd_addresses(), [unix]);
    assert_eq!(gateway("nbd = '[::1]:1'\nnbd_socket = '/s'").unwrap().nbd_addresses(), [unix, tcp]);
    assert_says(gateway("nbd_socket = 's'"), "not an absolute path");
    for open in ["nbd = '0.0.0.0:1'", "nbd = '[::]:1'", "nbd = 'g.example:1'"] {
        assert_says(gateway(open), "nbd_beyond_loopback");
    }
    gateway("nbd = '0.0.0.0:1'\nnbd_beyond_loopback = true").unwrap();
    let local = "local = { listen = '0.0.0.0:1', token_file = 't' }\ndir";
    assert_says(edited::<ManagerSettings>("manager", "dir", local), "beyond loopback");
}

#[test]
fn the_settings_for_etcd_are_valid_as_shown() {
    let (_, rest) = PAGE.split_once("```toml\n# etcd\n").unwrap();
    let etcd = format!("{}dir", rest.split_once("```").unwrap().0);
    let manager = |etcd: &str| edited::<ManagerSettings>("manager", "dir", etcd);
    assert_eq!(manager(&etcd).unwrap().etcd.unwrap().members.len(), 5);
    assert_says(manager(&etcd.replace("a1.example:2379", "a1.example")), "is not an address");
    edited::<NodeSettings>("node-1", "w.example:7400", "w.example:7400,a1.example:7400").unwrap();
}
