//! The commands of a script, and the deployment that they act on.

use std::collections::BTreeMap;
use std::time::Duration;

use twinsite_protocol::gateway::{Command, GatewayInput, Tag, VolumeAddress};
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece};
use twinsite_protocol::types::ids::{
    GatewayId, GroupId, NodeId, Peer, ShardIndex, Site, VolumeId, WitnessId,
};
use twinsite_protocol::types::layout::{Layout, VolumeSpec};
use twinsite_protocol::witness::{Promotion, WitnessInput};

use crate::cluster::{Cluster, Disk};
use crate::common::layout;
use crate::describe;
use crate::recorder::Recorder;

const NODES: [Peer; 2] = [Peer::Node(NodeId(0)), Peer::Node(NodeId(1))];
const GATEWAYS: [Peer; 2] = [Peer::Gateway(GatewayId(0)), Peer::Gateway(GatewayId(1))];
const WITNESS: Peer = Peer::Witness(WitnessId(0));
const SITE_A: &[Peer] = &[NODES[0], GATEWAYS[0]];
const SITE_B: &[Peer] = &[NODES[1], GATEWAYS[1]];
const VOLUME: VolumeAddress =
    VolumeAddress { group: GroupId(0), shard: ShardIndex(0), volume: VolumeId(0) };

/// How long the cluster runs after each block of commands, in simulated milliseconds. It is longer
/// than a gateway may take to answer a request.
const SETTLE_MILLIS: u64 = 12_000;

/// Runs the commands of one script.
pub(crate) struct Runner {
    cluster: Cluster,
    recorder: Recorder,
    backups: BTreeMap<Peer, Disk>,
    last_tag: u64,
    /// The output that an `until` has left for the next `continue`.
    unshown: String,
}

impl Runner {
    /// Starts a group that is in sync, with one empty volume that both gateways have read from.
    pub(crate) fn new() -> Runner {
        let cluster = Cluster::new(&layout(), 1, &Site::BOTH);
        let mut runner = Runner {
            cluster,
            recorder: Recorder::default(),
            backups: BTreeMap::new(),
            last_tag: 0,
            unshown: String::new(),
        };
        runner.run(&[]);
        let volume = VolumeSpec { id: VOLUME.volume, shard: VOLUME.shard, size: 16 * BLOCK };
        let layout = Layout { revision: 2, founded: true, volumes: vec![volume], ..layout() };
        for (node, gateway) in NODES.into_iter().zip(GATEWAYS) {
            let placements = GatewayInput::Placements(layout.group, layout.placements.clone());
            runner.cluster.tell_node(node, NodeInput::Layout(layout.clone()));
            runner.cluster.tell_gateway(gateway, placements);
        }
        runner.run(&[]);
        runner.run(&["read gateway-a 0", "read gateway-b 0"]);
        runner
    }

    /// Runs one block of a script, and returns the output to write under it.
    pub(crate) fn run_block(&mut self, lines: &[&str]) -> String {
        let until = lines.last().and_then(|line| line.strip_prefix("until "));
        let commands = &lines[..lines.len() - usize::from(until.is_some())];
        if commands == ["quietly continue"] {
            self.unshown.clear();
        } else if commands != ["continue"] {
            assert!(self.unshown.is_empty(), "continue before {lines:?}:\n{}", self.unshown);
            self.unshown = self.run(commands);
        }
        let end = until.map_or(self.unshown.len(), |text| {
            let found = self.unshown.find(text);
            let found = found.unwrap_or_else(|| panic!("no line has {text:?}:\n{}", self.unshown));
            found + self.unshown[found..].find('\n').expect("every line ends") + 1
        });
        self.unshown.drain(..end).collect()
    }

    /// Gives the commands at one instant, lets the cluster settle, and returns what it did.
    fn run(&mut self, commands: &[&str]) -> String {
        let start = self.cluster.now();
        let output: String = commands.iter().filter_map(|line| self.command(line)).collect();
        self.cluster.run_for(SETTLE_MILLIS);
        output + &self.recorder.describe(start, self.cluster.take_actions())
    }

    /// Carries out one command, and returns its own output if it has any.
    fn command(&mut self, line: &str) -> Option<String> {
        match line.split_whitespace().collect::<Vec<_>>()[..] {
            ["quietly", ..] => _ = self.run(&[&line["quietly ".len()..]]),
            ["write", gateway, block, word] => {
                let mut data = word.as_bytes().to_vec();
                data.resize(BLOCK as usize, 0);
                let piece =
                    Piece { offset: extent(block).offset, content: Content::Data(data.into()) };
                self.request(gateway, Command::Write(piece, Default::default()));
            }
            ["read", gateway, block] => self.request(gateway, Command::Read(extent(block))),
            ["cut", "link"] => self.cluster.cut(SITE_A, SITE_B),
            ["heal", "link"] => self.cluster.heal(SITE_A, SITE_B),
            ["stop", node] => self.cluster.stop(peer(node)),
            ["restart", node] => self.restart(peer(node), self.cluster.disk(peer(node))),
            ["back-up", node] => _ = self.backups.insert(peer(node), self.cluster.disk(peer(node))),
            ["restart", node, "from-backup"] => {
                self.restart(peer(node), self.backups[&peer(node)].clone());
            }
            ["promote", site] => {
                let promotion = Promotion {
                    site: site.parse().expect("a site is a or b"),
                    known: self.cluster.newest_config().id.timeline,
                    accept_older: false,
                    emptied: Vec::new(),
                };
                self.cluster.tell_witness(WITNESS, WitnessInput::Promote(VOLUME.group, promotion));
            }
            ["status"] => return Some(NODES.map(|node| self.status(node)).concat()),
            _ => panic!("unknown command: {line}"),
        }
        None
    }

    fn request(&mut self, gateway: &str, command: Command) {
        self.last_tag += 1;
        let request = GatewayInput::Request(Tag(self.last_tag), VOLUME, command, Duration::ZERO);
        self.cluster.tell_gateway(peer(gateway), request);
    }

    fn restart(&mut self, node: Peer, disk: Disk) {
        self.recorder.forget(node);
        self.cluster.restart(node, disk);
    }

    fn status(&self, node: Peer) -> String {
        let status = self.cluster.status(node);
        let state = status.as_ref().map_or("stopped".to_owned(), describe::replica_status);
        let image = describe::pieces(self.cluster.store(node).image.values());
        format!("{}: {state}; its image has {image}\n", describe::name(node))
    }
}

fn peer(name: &str) -> Peer {
    let mut peers = NODES.into_iter().chain(GATEWAYS);
    peers.find(|peer| describe::name(*peer) == name).unwrap_or_else(|| panic!("who is {name}?"))
}

fn extent(block: &str) -> Extent {
    let block = block.parse().expect("a block is a number");
    Extent::of_blocks(block..block + 1)
}
