//! Tests that every catalog must pass, and further tests of the one in etcd.

use std::collections::BTreeMap;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use redb::StorageBackend;
use redb::backends::FileBackend;
use tempfile::TempDir;
use twinsite_api::admin::AdminState;
use twinsite_etcd::{Client, Op};
use twinsite_protocol::types::ids::ShardIndex;
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::layout::Placement;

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
        Etcd::open(&self.client, holder.as_bytes(), &mut Download::default()).unwrap()
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

fn put(id: u64, name: &str) -> Edit {
    let (id, name, duty) = (NodeId(id), name.to_owned(), AdminState::InService);
    Edit::Put(Record::Node(Node {
        id,
        name,
        site: Site::A,
        rack: None,
        host: None,
        duty,
        removal_revision: 0,
    }))
}

fn contents(catalog: &mut impl Catalog) -> BTreeMap<u64, String> {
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
fn a_change_to_one_volume_costs_etcd_little_once_version_19_is_in_force() {
    let (etcd, name) = (Member::start(), |text: &str| text.parse::<Name>().unwrap());
    let logged = || -> usize {
        let chunks = etcd.client.range("twinsite/log/", "twinsite/log0", 1000).unwrap();
        chunks.iter().map(|chunk| chunk.value.len()).sum()
    };
    let mut group = Group::new(name("g"), Site::A, Default::default(), Vec::new());
    (0..300).for_each(|it| _ = group.add_volume(name(&format!("v{it}")), ShardIndex(0), 512));
    etcd.open_as("first").commit(&[group.clone().into()]).unwrap();
    let whole = logged();
    let mut cost_of_attaching = |at: usize| {
        let before = logged();
        group.volumes[at].attach(name("h"));
        group.revision += 1;
        etcd.open_as("one").commit(&[group.clone().into()]).unwrap();
        let loaded = etcd.open_as("other").load().unwrap();
        assert!(loaded.iter().any(|it| matches!(it, Record::Group(it) if *it == group)));
        logged() - before
    };
    assert!(cost_of_attaching(7) > whole, "version 18 reads no patch");
    etcd.open_as("one").commit(&[Edit::Put(Record::Version(Version::SAFEGUARDS))]).unwrap();
    for at in [0, 150, 299] {
        assert!(cost_of_attaching(at) < whole / 20);
    }
}

#[test]
fn a_former_leader_changes_nothing_even_if_it_is_elected_again() {
    let etcd = Member::start();
    let mut first = etcd.open_as("first");
    first.commit(&[put(1, "kept")]).unwrap();
    etcd.elect("second");
    let refusal = first.commit(&[put(2, "after losing leadership")]).unwrap_err();
    assert!(matches!(refusal.into(), crate::error::Error::Superseded), "callers are not sent on");
    assert!(first.head_tracker().is_current(&etcd.client).unwrap());

    etcd.open_as("second").commit(&[put(3, "unknown to the first")]).unwrap();
    etcd.elect("first");
    assert!(!first.head_tracker().is_current(&etcd.client).unwrap());
    first.commit(&[put(4, "planned on an old state")]).unwrap_err();
    assert_eq!(Vec::from_iter(contents(&mut etcd.open_as("third")).into_keys()), [1, 3]);
}

/// Turns every `db-1` into `db-3`, which is one bit.
fn flip_a_bit(bytes: &mut [u8]) {
    let places = Vec::from_iter((0..bytes.len()).filter(|at| bytes[*at..].starts_with(b"db-1")));
    assert!(!places.is_empty());
    places.into_iter().for_each(|at| bytes[at + 3] ^= 2);
}

#[test]
fn an_embedded_catalog_with_a_flipped_bit_is_refused() {
    let folder = TempDir::new().unwrap();
    Embedded::open(folder.path()).unwrap().commit(&[put(1, "db-1")]).unwrap();
    let path = folder.path().join("catalog.redb");
    let mut file = std::fs::read(&path).unwrap();
    flip_a_bit(&mut file);
    std::fs::write(&path, file).unwrap();
    let error = Embedded::open(folder.path()).map(drop).unwrap_err();
    assert!(error.to_string().contains("move it aside"), "{error}");
}

#[test]
fn a_catalog_in_etcd_from_when_names_had_shorter_hashes_is_refused() {
    let (etcd, key) = (Member::start(), "twinsite/head");
    etcd.open_as("one").commit(&[put(1, "db-1")]).unwrap();
    let head = etcd.client.get(key).unwrap().unwrap().value;
    let mut head: serde_json::Value = serde_json::from_slice(&head).unwrap();
    head["format"] = 3.into();
    let head = head.to_string().into_bytes();
    assert!(etcd.client.transact(&[], &[Op::Put(key, &head)]).unwrap());
    let error = Etcd::open(&etcd.client, b"one", &mut Download::default()).map(drop).unwrap_err();
    assert!(error.to_string().contains("a catalog of format 3"), "{error}");
    assert_eq!(etcd.client.get(key).unwrap().unwrap().value, head);
}

#[test]
fn a_catalog_of_0_3_in_etcd_is_converted_whole_even_after_an_interrupted_attempt() {
    use serde_json::{Value, json};
    let backup = include_str!("../../tests/manager/backup-0.3.json");
    let backup: Value = serde_json::from_str(backup).unwrap();
    let (mut old, mut expected) = (records::Records::default(), BTreeMap::new());
    for record in backup["records"].as_array().unwrap() {
        let mut new = record.clone();
        let volumes = new.pointer_mut("/group/volumes").and_then(Value::as_array_mut);
        for volume in volumes.into_iter().flatten().filter(|it| it.get("fence").is_some()) {
            let (access, barred) = match volume["name"] == "detached" {
                true => ("shared", json!([])),
                false => ("exclusive", json!([{"gateway": 1000, "host": null}])),
            };
            let last = &volume["fence"]["takeover"]["number"];
            let takeover = ["promotions", "view", "count"].map(|it| last[it].as_u64().unwrap_or(0));
            volume["fence"] = json!({
                "revoked": volume["fence"]["revoked"],
                "access": {"epoch": volume["fence"]["access"], "access": access},
                "has_detached_host": false,
                "release": {"serial": 0, "grants": []},
                "barred": barred,
                "barred_as_of": {"takeover": takeover, "is_from_log": false},
            });
        }
        let new: Record = serde_json::from_value(new).unwrap();
        old.set(new.key().to_string(), Some(record.to_string()));
        expected.insert(new.key().to_string(), json!(new));
    }
    let log = String::from_iter(old.iter().map(|(key, json)| format!("{key} {json}\n")));
    for format in [4, 5] {
        let head =
            json!({"format": format, "first": 0, "end": 1, "checksum": old.checksum(), "nonce": 0});
        let (etcd, head) = (Member::start(), head.to_string());
        let chunk = Op::Put("twinsite/log/0000000000000000", log.as_bytes());
        assert!(
            etcd.client.transact(&[], &[chunk, Op::Put("twinsite/head", head.as_bytes())]).unwrap()
        );
        for _opened_again in 0..2 {
            let found = etcd.open_as("one").load().unwrap();
            let found = found.iter().map(|record| (record.key().to_string(), json!(record)));
            assert_eq!(BTreeMap::from_iter(found), expected);
            let head = etcd.client.get("twinsite/head").unwrap().unwrap().value;
            let head: Value = serde_json::from_slice(&head).unwrap();
            assert_eq!([&head["format"], &head["end"]], [5, 2], "it is rewritten once");
        }
    }
}

#[test]
fn a_catalog_in_etcd_with_a_flipped_bit_is_refused() {
    let etcd = Member::start();
    etcd.open_as("one").commit(&[put(1, "db-1")]).unwrap();
    let key = "twinsite/log/0000000000000000";
    let mut chunk = etcd.client.get(key).unwrap().unwrap().value;
    flip_a_bit(&mut chunk);
    assert!(etcd.client.transact(&[], &[Op::Put(key, &chunk)]).unwrap());
    let error = Etcd::open(&etcd.client, b"one", &mut Download::default()).map(drop).unwrap_err();
    assert!(error.to_string().contains("damaged"), "{error}");
}

/// A file whose next syncs fail, although what was written before them stays in it.
#[derive(Debug)]
struct FailingSyncs(FileBackend, Arc<Syncs>);

/// How many syncs succeed from now on, and how many fail after those.
#[derive(Debug, Default)]
struct Syncs {
    passing: AtomicUsize,
    failing: AtomicUsize,
}

impl Syncs {
    fn fail(&self, passing: usize, failing: usize) {
        self.passing.store(passing, Ordering::SeqCst);
        self.failing.store(failing, Ordering::SeqCst);
    }
}

impl StorageBackend for FailingSyncs {
    fn len(&self) -> std::io::Result<u64> {
        self.0.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> std::io::Result<()> {
        self.0.read(offset, out)
    }

    fn set_len(&self, len: u64) -> std::io::Result<()> {
        self.0.set_len(len)
    }

    fn sync_data(&self) -> std::io::Result<()> {
        let take = |count: &AtomicUsize| {
            let left = count.load(Ordering::SeqCst);
            count.store(left.saturating_sub(1), Ordering::SeqCst);
            left > 0
        };
        if take(&self.1.passing) || !take(&self.1.failing) {
            return self.0.sync_data();
        }
        Err(std::io::Error::other("the sync failed"))
    }

    fn write(&self, offset: u64, data: &[u8]) -> std::io::Result<()> {
        self.0.write(offset, data)
    }

    fn close(&self) -> std::io::Result<()> {
        self.0.close()
    }
}

fn open_with_failing_syncs(folder: &TempDir, syncs: Arc<Syncs>) -> Embedded {
    let open_database =
        move |file| embedded::open_checked(FailingSyncs(FileBackend::new(file)?, syncs.clone()));
    Embedded::open_with(folder.path(), Box::new(open_database)).unwrap()
}

#[test]
fn a_commit_that_failed_does_not_appear_after_a_restart() {
    for (passing_syncs, failing_syncs) in [(0, 1), (0, 2), (1, 1), (1, 2)] {
        let (folder, syncs) = (TempDir::new().unwrap(), Arc::<Syncs>::default());
        let mut catalog = open_with_failing_syncs(&folder, syncs.clone());
        catalog.commit(&[put(1, "kept")]).unwrap();
        syncs.fail(passing_syncs, failing_syncs);
        let error = catalog.commit(&[Edit::Remove(Key::Node(NodeId(1)))]).unwrap_err();
        assert_eq!(
            error.to_string().contains("Nothing was changed"),
            failing_syncs == 1,
            "{error}"
        );
        if failing_syncs > 1 {
            catalog.commit(&[]).unwrap();
        }
        drop(catalog);
        let mut catalog = Embedded::open(folder.path()).unwrap();
        assert_eq!(Vec::from_iter(contents(&mut catalog).into_values()), ["kept"]);
    }
}

fn fail_for_good_after(passing_syncs: usize) {
    let (folder, syncs) = (TempDir::new().unwrap(), Arc::<Syncs>::default());
    let mut catalog = open_with_failing_syncs(&folder, syncs.clone());
    catalog.commit(&[put(1, "kept")]).unwrap();
    syncs.fail(passing_syncs, usize::MAX);
    catalog.commit(&[Edit::Remove(Key::Node(NodeId(1)))]).unwrap_err();
    drop(catalog);
    let mut catalog = Embedded::open(folder.path()).unwrap();
    assert!(!contents(&mut catalog).is_empty(), "the change that failed has taken effect");
}

#[test]
fn nor_does_one_on_a_disk_that_fails_until_the_restart() {
    fail_for_good_after(0);
}

#[test]
#[should_panic = "the change that failed has taken effect"]
fn known_issue_a_commit_that_fails_for_good_between_its_syncs_takes_effect() {
    fail_for_good_after(1);
}

#[test]
fn a_deletion_whose_commit_failed_between_its_syncs_is_not_ordered_after_a_restart() {
    let (folder, syncs) = (TempDir::new().unwrap(), Arc::<Syncs>::default());
    let mut catalog = open_with_failing_syncs(&folder, syncs.clone());
    let place =
        |site: Site| Placement { shard: ShardIndex(0), site, node: NodeId(site.index() as u64) };
    let placements = Site::BOTH.map(place).to_vec();
    let mut group = Group::new("g".parse().unwrap(), Site::A, Default::default(), placements);
    group.founded = true;
    group.add_volume("v".parse().unwrap(), ShardIndex(0), 512).committed = Some(512);
    catalog.commit(&[group.clone().into()]).unwrap();
    let kept = group.layout();

    group.volumes[0].deleted_in = Some(group.revision);
    syncs.fail(1, usize::MAX);
    catalog.commit(&[group.clone().into()]).unwrap_err();
    drop(catalog);
    let records = Embedded::open(folder.path()).unwrap().load().unwrap();
    assert!(matches!(&records[..], [Record::Group(saved)] if *saved == group), "it is in the file");
    let state = crate::state::State::new(Vec::new(), records);
    assert_eq!(state.wanted.get(group.id).unwrap().layout(), kept);
}

#[test]
fn a_change_is_kept_if_only_the_commit_that_repeats_it_fails() {
    for passing_syncs in [2, 3] {
        let (folder, syncs) = (TempDir::new().unwrap(), Arc::<Syncs>::default());
        let mut catalog = open_with_failing_syncs(&folder, syncs.clone());
        syncs.fail(passing_syncs, usize::MAX);
        catalog.commit(&[put(1, "kept")]).unwrap();
        catalog.commit(&[put(2, "refused")]).unwrap_err();
        drop(catalog);
        let mut catalog = Embedded::open(folder.path()).unwrap();
        assert_eq!(Vec::from_iter(contents(&mut catalog).into_values()), ["kept"]);
    }
}

/// The bits are in the headers of the file and its pages, after a clean stop and after a crash.
#[test]
fn a_flipped_bit_in_an_embedded_catalog_is_harmless_or_refused_with_the_file_untouched() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("catalog.redb");
    let mut catalog = Embedded::open(folder.path()).unwrap();
    catalog.commit(&[put(1, "db-1")]).unwrap();
    let unclosed = std::fs::read(&path).unwrap();
    drop(catalog);
    for file in [std::fs::read(&path).unwrap(), unclosed] {
        let pages = (0..file.len()).step_by(4096).filter(|at| file[*at] != 0);
        let places = (0..320).step_by(9).chain(pages);
        for (at, bit) in places.flat_map(|at| [(at, 1), (at, 4)]) {
            let mut damaged = file.clone();
            damaged[at] ^= bit;
            std::fs::write(&path, &damaged).unwrap();
            match Embedded::open(folder.path()) {
                Ok(mut catalog) => {
                    assert!(contents(&mut catalog).len() == 1, "a change is lost: {bit} at {at}");
                }
                Err(error) => {
                    assert!(error.to_string().contains("move it aside"), "{bit} at {at}: {error}");
                    assert!(std::fs::read(&path).unwrap() == damaged, "{bit} at {at}");
                }
            }
        }
    }
}

#[test]
fn a_volume_that_was_given_up_is_never_ordered_to_be_deleted() {
    let mut group = Group::new("g".parse().unwrap(), Site::A, Default::default(), Vec::new());
    let volume = group.add_volume("v".parse().unwrap(), Default::default(), 512);
    volume.deleted_in = Some(1);
    let (id, name) = (volume.spec.id, volume.name.clone());
    group.given_up.insert(id);
    let committed =
        Group { volumes: Vec::new(), deleted_volumes: vec![(id, name)], ..group.clone() };
    for layout in [group.layout(), committed.layout()] {
        assert_eq!((layout.deleted_volumes, layout.given_up_volumes), (vec![], vec![id]));
        assert_eq!(layout.volumes, []);
    }
}

#[test]
fn a_commit_that_took_too_long_is_undone() {
    let folder = TempDir::new().unwrap();
    let mut catalog = Embedded::open(folder.path()).unwrap();
    catalog.commit_timeout = Duration::ZERO;
    catalog.commit(&[put(1, "late")]).unwrap_err();
    drop(catalog);
    assert!(contents(&mut Embedded::open(folder.path()).unwrap()).is_empty());
}

#[test]
fn the_format_is_pinned() {
    use serde_json::json;
    use twinsite_api::admin::GroupOptions;
    type Parts =
        (Volume, GroupOptions, Disregard, LastKnown, Event, ResyncControl, Node, LoadBalancing);
    twinsite_formats::pin_json::<(Parts, super::Roster)>("catalog");

    // These two have a flattened field, so no schema describes them.
    let copies = json!([{"node": 1, "shard": 0, "site": "a"}]);
    let group = json!({"group": {
        "id": 1, "id_high": 2, "key": vec![3; 16], "name": "g", "revision": 4, "prefer": "b",
        "options": {"copies_per_site": 1, "resume": "auto", "shards": 1, "when_stale": "forward"},
        "placements": copies, "vacating": copies, "cancelled": copies, "founded": true,
        "volumes": [], "deleted_volumes": [[5, "v"]], "given_up": [6], "ignored": [7],
        "acknowledged": [8, 9], "verify": 10, "priority": -1, "resync_paused": true,
        "scrub_period_seconds": 600, "prefer_auto": true,
    }});
    let tombstone = json!({"tombstone": {"id": 1, "id_high": 2, "placements": copies, "deleted_volumes": [[5, "v"]]}});
    for record in [group, tombstone] {
        assert_eq!(json!(Record::deserialize(&record).unwrap()), record);
    }
}
