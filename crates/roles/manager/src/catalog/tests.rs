//! Tests that every catalog must pass, and further tests of the one in etcd.

use std::collections::BTreeMap;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use tempfile::TempDir;
use twinsite_api::admin::AdminState;
use twinsite_etcd::{Client, Op};
use twinsite_protocol::types::ids::Site;

use super::*;

/// A cluster of one, with all of etcd's default limits.
struct Member {
    client: Client,
    process: Child,
    _folder: TempDir,
}

impl Member {
    fn start() -> Member {
        let (folder, [x, y]) = (TempDir::new().unwrap(), rand::random::<[u8; 2]>());
        let url = |port| format!("http://127.{x}.{y}.9:{port}");
        let process = Command::new("etcd")
            .current_dir(folder.path())
            .args(["--listen-client-urls", &url(2379), "--advertise-client-urls", &url(2379)])
            .args(["--listen-peer-urls", &url(2380)])
            .env("NO_PROXY", "*")
            .stderr(Stdio::null())
            .spawn()
            .expect("etcd is installed");
        let agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build();
        let client = Client::new(agent.into(), vec![url(2379)], Duration::from_secs(10));
        let (member, began) = (Member { client, process, _folder: folder }, Instant::now());
        while let Err(error) = member.client.get(LEADER_KEY) {
            assert!(began.elapsed() < Duration::from_secs(60), "{error}");
            std::thread::sleep(Duration::from_millis(20));
        }
        member
    }

    fn elect(&self, holder: &str) {
        assert!(self.client.transact(&[], &[Op::Put(LEADER_KEY, holder.as_bytes())]).unwrap());
    }

    fn open_as(&self, holder: &str) -> Etcd {
        self.elect(holder);
        Etcd::open(&self.client, holder.as_bytes()).unwrap()
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

fn put(id: u32, name: &str) -> Edit {
    let (id, name, admin_state) = (NodeId(id), name.to_owned(), AdminState::InService);
    Edit::Put(Record::Node(Node {
        id,
        name,
        site: Site::A,
        rack: None,
        host: None,
        admin_state,
        removal_revision: 0,
    }))
}

fn contents(catalog: &mut impl Catalog) -> BTreeMap<u32, String> {
    let entry = |record| match record {
        Record::Node(node) => (node.id.0, node.name),
        other => panic!("nobody wrote {other:?}"),
    };
    catalog.load().unwrap().into_iter().map(entry).collect()
}

/// Both the commits and the first record are larger than a transaction of etcd's may be.
fn keeps_what_is_committed<C: Catalog>(open: impl Fn() -> C) {
    let mut expected = BTreeMap::new();
    for round in 0..6 {
        let mut catalog = open();
        assert!(contents(&mut catalog) == expected, "after {round} rounds");
        let mut edits = Vec::new();
        for id in 0..300 {
            let name = format!("é \n{round}").repeat(if id == 0 { 300_000 } else { 100 });
            edits.push(put(id, &name));
            expected.insert(id, name);
        }
        edits.push(Edit::Remove(Key::Node(NodeId(round + 1))));
        expected.remove(&(round + 1));
        catalog.commit(&edits).unwrap();
        assert!(contents(&mut catalog) == expected, "in round {round}");
    }
}

#[test]
fn the_embedded_catalog_keeps_what_is_committed() {
    let folder = TempDir::new().unwrap();
    keeps_what_is_committed(|| Embedded::open(folder.path()).unwrap());
}

#[test]
fn etcd_keeps_what_is_committed_and_drops_what_is_superseded() {
    let etcd = Member::start();
    keeps_what_is_committed(|| etcd.open_as("one"));
    let chunks = etcd.client.range("twinsite/log/", "twinsite/log0", 1000).unwrap();
    let bytes: usize = chunks.iter().map(|chunk| chunk.value.len()).sum();
    assert!(bytes < 8 << 20, "the log has {bytes} bytes, for 2 MB of records");
}

#[test]
fn a_former_leader_changes_nothing_even_if_it_is_elected_again() {
    let etcd = Member::start();
    let mut first = etcd.open_as("first");
    first.commit(&[put(1, "kept")]).unwrap();
    etcd.elect("second");
    first.commit(&[put(2, "after losing leadership")]).unwrap_err();
    assert!(first.head_tracker().is_current(&etcd.client).unwrap());

    etcd.open_as("second").commit(&[put(3, "unknown to the first")]).unwrap();
    etcd.elect("first");
    assert!(!first.head_tracker().is_current(&etcd.client).unwrap());
    first.commit(&[put(4, "planned on an old state")]).unwrap_err();
    assert_eq!(Vec::from_iter(contents(&mut etcd.open_as("third")).into_keys()), [1, 3]);
}
