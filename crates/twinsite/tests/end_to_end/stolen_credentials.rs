//! What the holder of a node's credential can do to groups that do not concern that node.
//!
//! The thief speaks the wire protocol with the project's own encoders, so a change of format cannot
//! make these tests pass for the wrong reason.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;

use rustls::{ClientConnection, StreamOwned};
use serde_json::Value;
use twinsite_identity::{Credential, server_name};
use twinsite_net::wire::{ConnectionId, Hello, Outbox};
use twinsite_protocol::config::{Config, Roster};
use twinsite_protocol::ids::{GroupId, GroupKey, NodeId, Peer, ShardIndex, Site, WitnessId};
use twinsite_protocol::layout::Seat;
use twinsite_protocol::message::{Lane, Message, Note};

use crate::harness::*;

const WITNESS: &str = "witness-0";

fn setting(lab: &Lab, process: &str, key: &str) -> toml::Value {
    let text = std::fs::read_to_string(lab.path(&format!("lab/config/{process}.toml"))).unwrap();
    text.parse::<toml::Table>().unwrap()[key].clone()
}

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
    lanes: [StreamOwned<ClientConnection, TcpStream>; 2],
}

impl Thief {
    fn connect(lab: &Lab, stolen_from: &str, target: &str) -> io::Result<Thief> {
        let (from, to) = (peer(lab, stolen_from), peer(lab, target));
        let connection = ConnectionId(rand::random());
        let open = |lane| {
            let socket = TcpStream::connect(setting(lab, target, "listen").as_str().unwrap())?;
            socket.set_read_timeout(Some(PATIENCE))?;
            let tls = ClientConnection::new(credential(lab, stolen_from).client(), server_name());
            let mut stream = StreamOwned::new(tls.unwrap(), socket);
            stream.write_all(&Hello { from, to, lane, connection, compress: false }.encode())?;
            stream.read_exact(&mut [0; Hello::LEN])?;
            stream.write_all(b"!")?;
            io::Result::Ok(stream)
        };
        Ok(Thief { lanes: [open(Lane::Beat)?, open(Lane::Data)?] })
    }

    fn send(&mut self, message: &Message) -> io::Result<()> {
        let mut outbox = Outbox::default();
        outbox.push(message);
        let stream = &mut self.lanes[usize::from(message.lane() == Lane::Data)];
        outbox.chunks().try_for_each(|chunk| stream.write_all(chunk))
    }

    fn wait_until_closed(mut self) {
        let end = io::copy(&mut self.lanes[1], &mut io::sink());
        assert!(!end.is_err_and(|error| error.kind() == ErrorKind::WouldBlock));
    }
}

/// Says that a far later configuration is in force, in which the real members are out.
fn forged_note(record: &Value, thief: NodeId, key: GroupKey) -> Message {
    let mut layout = serde_json::from_value::<Vec<Seat>>(record["seats"].clone()).unwrap();
    layout.sort();
    let member = Seat { shard: ShardIndex(0), site: Site::B, node: thief };
    let mut config = Config::from(Roster {
        id: Default::default(),
        prefer: Site::B,
        lot: 0,
        members: [member].into_iter().collect(),
        absent: layout.into_iter().collect(),
        leavers: Default::default(),
        fallback: Default::default(),
        admissions: Default::default(),
        losses: [0; 2],
        last_defeat: [0; 2],
        exposed_since: None,
    });
    config.id.era.promotions = 9;
    let group = GroupId(record["id"].as_u64().unwrap());
    Message::Note(group, Note::InForce { key, config, sworn: None })
}

#[test]
fn the_witness_believes_only_nodes_that_have_been_given_a_seat() {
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
    for site in SITES {
        eventually("the volume is served", || {
            lab.connect(site, "v").read(0, 4 * KIB).is_ok_and(|read| read == data)
        });
    }
    lab.control("start manager").succeeds();
    lab.wait_in_sync();

    // The same note does stop the group if it bears the key, so only the key was in its way.
    attack(serde_json::from_value(record["key"].clone()).unwrap());
    eventually("the forged configuration is believed", || lab.group("g")["state"] != "in-sync");
}
