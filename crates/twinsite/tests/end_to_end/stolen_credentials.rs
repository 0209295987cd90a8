//! What the holder of a node's credential can do to groups that do not concern that node, and after
//! the node has been removed, and what a gateway's reaches.
//!
//! The thief speaks the wire protocol with the project's own encoders, so a change of format cannot
//! make these tests pass for the wrong reason.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;

use rustls::{ClientConnection, StreamOwned};
use serde_json::Value;
use twinsite_api::sync::wire::{self, Call, NodeReport, RunId};
use twinsite_identity::{Credential, server_name};
use twinsite_net::wire::{ConnectionId, Hello, Outbox};
use twinsite_protocol::types::config::{Config, ConfigInner};
use twinsite_protocol::types::ids::{GroupId, GroupKey, NodeId, Peer, ShardIndex, Site, WitnessId};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::version::Versions;
use twinsite_protocol::wire::message::{Channel, GroupMessage, Message};

use crate::harness::*;

const WITNESS: &str = "witness-0";

fn credential(lab: &Lab, process: &str) -> Credential {
    Credential::load(&lab.path(&format!("lab/credentials/{process}.pem"))).unwrap()
}

fn peer(lab: &Lab, process: &str) -> Peer {
    credential(lab, process).identity().role().peer().unwrap()
}

/// A node at site b that holds no copy of the group `g`.
fn spare_node(lab: &Lab) -> &'static str {
    let copies = lab.group("g")["copies"].take();
    let holds = |node: &str| copies.as_array().unwrap().iter().any(|copy| copy["node"] == node);
    ["b-node-0", "b-node-1"].into_iter().find(|node| !holds(node)).unwrap()
}

/// The catalog's record of the only group.
fn group_record(lab: &Lab) -> Value {
    lab.admin("catalog backup backup.json").succeeds();
    let backup: Value =
        serde_json::from_slice(&std::fs::read(lab.path("backup.json")).unwrap()).unwrap();
    backup["records"].as_array().unwrap().iter().find_map(|it| it.get("group")).unwrap().clone()
}

/// A connection made with somebody else's credential.
struct Thief {
    channels: [StreamOwned<ClientConnection, TcpStream>; 2],
}

impl Thief {
    fn connect(lab: &Lab, stolen_from: &str, target: &str) -> io::Result<Thief> {
        let (from, to) = (peer(lab, stolen_from), peer(lab, target));
        let connection = ConnectionId(rand::random());
        let open = |channel| {
            let socket = TcpStream::connect(lab.setting(target, "listen"))?;
            socket.set_read_timeout(Some(PATIENCE))?;
            let tls = ClientConnection::new(credential(lab, stolen_from).client(), server_name());
            let mut stream = StreamOwned::new(tls.unwrap(), socket);
            let versions = Versions::ALL;
            let hello = Hello { versions, from, to, channel, connection, compress: false };
            stream.write_all(&hello.encode())?;
            stream.read_exact(&mut [0; Hello::LEN])?;
            stream.write_all(b"!")?;
            io::Result::Ok(stream)
        };
        Ok(Thief { channels: [open(Channel::Heartbeat)?, open(Channel::Data)?] })
    }

    fn send(&mut self, message: &Message) -> io::Result<()> {
        let mut outbox = Outbox::default();
        outbox.push(message);
        let stream = &mut self.channels[usize::from(message.channel() == Channel::Data)];
        outbox.chunks().try_for_each(|chunk| stream.write_all(chunk))
    }

    fn wait_until_closed(mut self) {
        let end = io::copy(&mut self.channels[1], &mut io::sink());
        assert!(!end.is_err_and(|error| error.kind() == ErrorKind::WouldBlock));
    }
}

/// Says that a far later configuration is active, in which the real members are out.
fn forged_note(record: &Value, thief: NodeId, key: GroupKey) -> Message {
    let mut layout =
        serde_json::from_value::<Vec<Placement>>(record["placements"].clone()).unwrap();
    layout.sort();
    let member = Placement { shard: ShardIndex(0), site: Site::B, node: thief };
    let mut config = Config::from(ConfigInner {
        id: Default::default(),
        prefer: Site::B,
        leader_seed: 0,
        members: [member].into_iter().collect(),
        absent: layout.into_iter().collect(),
        removed_replicas: Default::default(),
        fallback: Default::default(),
        complements: Default::default(),
        admissions: Default::default(),
        losses: [0; 2],
        last_unclean_exit: [0; 2],
        order_lost_at: [0; 2],
        exposed: Default::default(),
        era: Default::default(),
        started_empty: Default::default(),
        restarts: Default::default(),
        proposed_to: Default::default(),
    });
    config.id.timeline.promotions = 9;
    let half = |name: &str| record[name].as_u64().unwrap();
    let group = GroupId::from_halves((half("id_high"), half("id")));
    Message::Group(group, GroupMessage::Active { key, config, promised: None })
}

#[test]
fn the_witness_believes_only_nodes_that_have_been_given_a_placement() {
    let lab = Lab::up("--nodes-per-site 2");
    lab.add_volume("v", "g", "a", "1MiB");
    let (spare, record, data) = (spare_node(&lab), group_record(&lab), noise(1, 4 * KIB));
    let Peer::Node(id) = peer(&lab, spare) else { unreachable!() };
    assert_eq!(peer(&lab, WITNESS), Peer::Witness(WitnessId(0)));
    lab.connect("a", "v").write(0, &data).unwrap();
    lab.control(&format!("kill {spare}")).succeeds();
    let attack = |key| {
        let mut thief = None;
        eventually("the witness listens", || {
            thief = Thief::connect(&lab, spare, WITNESS).ok();
            thief.is_some()
        });
        let mut thief = thief.unwrap();
        thief.send(&forged_note(&record, id, key)).unwrap();
        thief.wait_until_closed();
    };

    attack(GroupKey::default());

    // A witness with an empty disk and no manager hears from the thief first.
    let holders = lab.group("g")["copies"].take();
    let holders = Vec::from_iter(holders.as_array().unwrap().iter().map(|it| &it["node"]));
    let to_holders = |verb: &str| {
        for node in &holders {
            lab.control(&format!("{verb} {}", node.as_str().unwrap())).succeeds();
        }
    };
    to_holders("kill");
    for step in ["kill manager", "kill witness-0", "wipe witness-0", "start witness-0"] {
        lab.control(step).succeeds();
    }
    attack(GroupKey::default());
    to_holders("start");
    crate::catalog::vouch(&lab);
    for site in SITES {
        eventually("the volume is served", || {
            lab.try_connect(site, "v")
                .and_then(|mut it| it.read(0, 4 * KIB))
                .is_ok_and(|read| read == data)
        });
    }
    lab.control("start manager").succeeds();
    lab.wait_in_sync();

    // The same note does stop the group if it bears the key, so only the key was in its way.
    attack(serde_json::from_value(record["key"].clone()).unwrap());
    eventually("the forged configuration is believed", || lab.group("g")["state"] != "in-sync");
}

/// Whether `target` completes a handshake with the holder of the node's credential.
fn accepts(lab: &Lab, target: &str, node: &str) -> bool {
    match Thief::connect(lab, node, target) {
        Ok(_) => true,
        Err(error) => {
            assert_ne!(error.kind(), ErrorKind::ConnectionRefused, "{target} is not listening");
            false
        }
    }
}

/// Whether the manager answers a well-formed call in the node's name, or says that it is removed.
fn manager_accepts(lab: &Lab, node: &str) -> bool {
    let Peer::Node(id) = peer(lab, node) else { unreachable!() };
    let call = postcard::to_stdvec(&Call::<_, NodeReport> {
        id,
        run: RunId(1),
        applied: None,
        report: None,
        metrics: None,
        certificate_expires: std::time::SystemTime::now(),
        removals: Default::default(),
    })
    .unwrap();
    let socket = TcpStream::connect(lab.setting("manager-0", "listen")).unwrap();
    let tls = ClientConnection::new(credential(lab, node).client(), server_name()).unwrap();
    let (mut stream, mut answer) = (StreamOwned::new(tls, socket), Vec::new());
    let (path, len) = (wire::NODE_PATH, call.len());
    write!(stream, "POST {path} HTTP/1.1\r\nconnection: close\r\ncontent-length: {len}\r\n\r\n")
        .and_then(|()| stream.write_all(&call))
        .unwrap();
    // The answer is whole even if TLS is not closed in good order.
    let _ = stream.read_to_end(&mut answer);
    let answer = String::from_utf8_lossy(&answer);
    let accepted = answer.starts_with("HTTP/1.1 200");
    assert!(accepted || answer.contains("has been removed"), "{answer}");
    accepted
}

#[test]
fn a_removed_node_is_refused_everywhere_until_it_is_added_again() {
    let lab = Lab::up("--nodes-per-site 2");
    lab.add_volume("v", "g", "a", "1MiB");
    let spare = spare_node(&lab);
    let Peer::Node(id) = peer(&lab, spare) else { unreachable!() };
    let listeners = [WITNESS, "a-node-0", "a-node-1"];
    let verdicts = || listeners.map(|target| accepts(&lab, target, spare));
    let control = |steps: &[&str]| steps.iter().for_each(|it| drop(lab.control(it).succeeds()));
    control(&[&format!("kill {spare}")]);
    assert_eq!((verdicts(), manager_accepts(&lab, spare)), ([true; 3], true));
    lab.admin("catalog backup old.json").succeeds();

    lab.admin(&format!("node remove {spare}")).succeeds();
    assert!(!manager_accepts(&lab, spare));
    eventually("all refuse it", || verdicts() == [false; 3]);

    // With the manager down, processes that restart go by their own disks.
    control(&["kill manager-0", "kill a", "kill witness-0", "start a", "start witness-0"]);
    assert_eq!(verdicts(), [false; 3]);

    // An old catalog does not let the node back in. The manager learns of the removal again, and
    // tells a process that has lost its disk.
    control(&["wipe manager-0", "start manager-0"]);
    lab.admin("catalog restore old.json").succeeds();
    eventually("the manager refuses it", || !manager_accepts(&lab, spare));
    eventually("it is unlisted", || !lab.report("node list").to_string().contains(spare));
    assert_eq!(verdicts(), [false; 3]);
    control(&["kill witness-0", "wipe witness-0", "start witness-0"]);
    eventually("the new witness refuses it", || !accepts(&lab, WITNESS, spare));

    lab.admin(&format!("node add {spare} --id {} --site b", id.0)).succeeds();
    eventually("all accept it", || verdicts() == [true; 3] && manager_accepts(&lab, spare));
    control(&[&format!("start {spare}")]);
    let other = if spare == "b-node-0" { "b-node-1" } else { "b-node-0" };
    lab.admin(&format!("node drain {other}")).succeeds();
    lab.admin(&format!("wait settled --timeout {}s", PATIENCE.as_secs())).succeeds();
    assert_eq!(spare_node(&lab), other);
    lab.connect("b", "v").write(0, &noise(1, 4 * KIB)).unwrap();
}

/// The node runs, leads its site and has every connection open. Only the manager cannot hear it.
#[test]
fn removing_a_node_closes_its_connections_to_nodes_witnesses_and_gateways() {
    let lab = Lab::up("--nodes-per-site 2 --repair-after 1s");
    lab.add_volume("v", "g", "a", "1MiB");
    let victim = if spare_node(&lab) == "b-node-0" { "b-node-1" } else { "b-node-0" };
    let (mut host, data) = (lab.connect("b", "v"), noise(1, 4 * KIB));
    host.write(0, &data).unwrap();
    lab.control(&format!("cut {victim} manager")).succeeds();
    eventually("it counts as lost", || lab.report("node list").to_string().contains("\"lost\""));
    lab.admin(&format!("node remove {victim}")).succeeds();

    let copies = lab.group("g")["copies"].take();
    let mate = copies.as_array().unwrap().iter().find(|copy| copy["site"] == "a").unwrap();
    let closed = format!("dropped the connection peer={:?}", peer(&lab, victim));
    for process in [WITNESS, "b-gateway-0", mate["node"].as_str().unwrap()] {
        eventually(&format!("{process} closes its connection"), || {
            let log = std::fs::read_to_string(lab.path(&format!("lab/logs/{process}.log")));
            log.unwrap().lines().any(|it| it.contains(&closed) && it.contains("has been removed"))
        });
    }
    lab.admin(&format!("wait settled --timeout {}s", PATIENCE.as_secs())).succeeds();
    assert_eq!(spare_node(&lab), victim);
    assert_eq!(host.read(0, 4 * KIB).unwrap(), data);
}

/// Both gateways have `serve_unattached`, so only the nodes stand in their way. The simulator's test `hostile` tries each message.
#[test]
fn a_gateway_reaches_only_what_is_attached_to_it_and_needs_no_manager_for_that() {
    let lab = Lab::with_volume("4MiB");
    lab.add_volume("private", "other", "a", "1MiB");
    let (data, secret) = (lab.fill("a", "v", 0, 4 * KIB), lab.fill("b", "private", 0, 4 * KIB));
    let reads = |site, volume, expected: &[u8]| {
        let read = lab.try_connect(site, volume).and_then(|mut it| it.read(0, 4 * KIB));
        read.inspect(|it| assert_eq!(it, expected)).is_ok()
    };
    lab.admin("volume attach v --host a-gateway-0").succeeds();
    lab.admin("volume attach private --host b-gateway-0").succeeds();
    lab.admin("snapshot create s --group other").succeeds();
    let mut open = lab.connect("a", "private");
    let settings = lab.path("lab/config/manager-0.toml");
    let text = std::fs::read_to_string(&settings).unwrap();
    std::fs::write(settings, format!("trust_gateways = false\n{text}")).unwrap();
    for step in ["kill manager", "start manager"] {
        lab.control(step).succeeds();
    }
    eventually("the nodes refuse an open connection", || open.read(0, 4 * KIB).is_err());
    // Each group takes the new rule in its own log.
    eventually("the other group has it too", || !reads("b", "v", &data));
    assert!(reads("a", "v", &data) && reads("b", "private@s", &secret));
    assert!(!reads("b", "v", &data) && !reads("a", "private@s", &secret));
    lab.claim("a", "private").fails_saying("credential allow");
    lab.expect_status_says(&["serve_unattached"]);
    assert!(Thief::connect(&lab, "a-gateway-0", WITNESS).is_err());

    // A host's volumes are open to the gateways that an admin names, and only until that is taken back.
    lab.admin("hosts register db-1 --nqn nqn.2027-01.test:db --site a").succeeds();
    lab.admin("volume attach private --host db-1").succeeds();
    lab.admin("hosts connect db-1").fails_saying("credential allow");
    lab.admin("credential allow a-gateway-0 --hosts db*1").fails_saying("neither");
    lab.admin("credential allow a-gateway-0 --hosts db-*").succeeds();
    assert_eq!(lab.admin("hosts connect db-1").succeeds().matches("nvme connect-all").count(), 1);
    assert!(reads("a", "private", &secret));
    lab.admin("credential allow a-gateway-0").succeeds();
    assert!(!reads("a", "private", &secret));

    // A migration, a copy and a backup.
    lab.claim("a", "v").succeeds();
    lab.admin("volume attach v --host b-gateway-0").succeeds();
    let name = lab.claim("b", "v --handover").succeeds();
    lab.admin("volume detach v --host a-gateway-0").succeeds();
    assert!(!reads("a", "v", &data));
    lab.connect("b", name.trim()).write(0, &secret).unwrap();
    let gateway = format!("--gateway {}", lab.gateway("b"));
    lab.admin("hosts add movers b-gateway-0").succeeds();
    lab.admin("group attach other --hosts movers").succeeds();
    lab.admin(&format!("volume copy private@s copy --group other {gateway}")).succeeds();
    lab.admin(&format!("backup update kept --group other {gateway}")).succeeds();
    assert!(reads("b", "copy", &secret));

    // The survivor and its gateway have restarted, and both sites' gateways are judged as before.
    lab.admin("credential allow a-gateway-0 --hosts db-1").succeeds();
    for step in
        ["kill manager", "kill b-node-0", "kill b-gateway-0", "start b-node-0", "start b-gateway-0"]
    {
        lab.control(step).succeeds();
    }
    eventually("the gateway serves", || reads("b", "v", &secret));
    lab.control("kill a-node-0").succeeds();
    eventually("the survivor serves", || {
        reads("b", "v", &secret) && reads("a", "private", &secret)
    });
    assert!(!reads("a", "v", &secret));

    // The nodes bring back to an empty catalog what has been allowed.
    for step in ["wipe manager", "start manager"] {
        lab.control(step).succeeds();
    }
    eventually("the manager knows it", || {
        lab.admin("credential list").succeeds().contains("those of db-1")
    });
}
