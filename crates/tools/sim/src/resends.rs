//! Hosts with grants that write one shared volume, leave replies unread, lose their connections, and send
//! the unanswered writes again.
//!
//! The seeds with a referee cannot do that, since they tell writes apart by their bytes. `paths` and `aborts` have registered hosts, and
//! `crossings` the repeats that meet another host's write on the link.

mod aborts;
mod crossings;
mod paths;

use std::collections::VecDeque;

use twinsite_protocol::gateway::{
    ConnectionId, GatewayInput, Handshake, HostEffect, HostEvent, HostRequest, Identity, Tag,
    VolumeAddress,
};
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::extent::{Content, Piece, SECTOR};
use twinsite_protocol::types::fence::{Access, FencePolicy, ProcessRecord};
use twinsite_protocol::types::ids::{GatewayId, GroupId, NodeId, Peer, ShardIndex, Site, VolumeId};
use twinsite_protocol::types::layout::{Placement, VolumeSpec};
use twinsite_protocol::types::outcome::Failure;
use twinsite_protocol::types::version::Version;

use crate::agenda::{Time, ms};
use crate::rng::Rng;
use crate::scenario::plain_layout;
use crate::topology::Topology;
use crate::trace::Trace;
use crate::world::{Death, Input, Medium, Notice, World};

const ADDRESS: VolumeAddress =
    VolumeAddress { group: GroupId(0), shard: ShardIndex(0), volume: VolumeId(0) };
const SECTORS: u64 = 512;
const PROCESSES: usize = 3;
const DEPTH: usize = 8;

/// Its index is what it writes.
struct Write {
    process: usize,
    sector: u64,
    /// Whether a request for it has succeeded, and whether another process has since overwritten it.
    has_landed: bool,
    is_overwritten: bool,
}

/// Its index is its tag.
struct Request {
    write: usize,
    is_repeat: bool,
    must_fail: bool,
    /// The other processes' writes of its sector that had landed when it was sent.
    beneath: Vec<usize>,
}

/// Its index is its id.
struct Connection {
    process: usize,
    is_open: bool,
    /// The writes whose replies the host has not read. Those that have one come first, in its order.
    unread: VecDeque<usize>,
    running: Vec<usize>,
    reads_from: Time,
}

#[derive(Default)]
struct Process {
    record: Option<ProcessRecord>,
    to_resend: Vec<usize>,
}

struct Run {
    world: World,
    processes: [Process; PROCESSES],
    connections: Vec<Connection>,
    writes: Vec<Write>,
    requests: Vec<Request>,
    /// For each sector, the writes that have landed and that nobody has overwritten.
    intact: Vec<Vec<usize>>,
    refused: usize,
}

type Verdict = Result<(), &'static str>;

fn gateway_of(process: usize) -> Peer {
    Peer::Gateway(GatewayId(process as u64 % 2))
}

/// A deployment with one shared volume.
fn found(seed: u64, gateways: u32) -> World {
    let topology = Topology { nodes: 2, lanes: 1, gateways, witnesses: 1 };
    let mut world = World::new(topology, Medium::Bytes, true, Rng::new(seed), Trace::new(false));
    topology.peers().for_each(|peer| world.start(peer));
    for founded in [false, true] {
        topology.peers().for_each(|peer| publish(&mut world, peer, founded));
        let end = world.now + ms(1500);
        assert!(next_effect(&mut world, end).is_none(), "no host has connected yet");
    }
    world
}

/// Runs until a gateway has something for a connection, or until `end`.
fn next_effect(world: &mut World, end: Time) -> Option<(usize, HostEffect)> {
    loop {
        while let Some(notice) = world.notices.pop_front() {
            if let Notice::Host { connection, effect, .. } = notice {
                return Some((connection.0 as usize, effect));
            }
        }
        if world.next_at() > end {
            world.advance(end);
            return None;
        }
        world.advance(world.next_at());
        world.step();
    }
}

fn publish(world: &mut World, to: Peer, founded: bool) {
    let (mut layout, VolumeAddress { shard, volume, .. }) = (plain_layout(ADDRESS.group), ADDRESS);
    let place = |site: Site| Placement { shard, site, node: NodeId(site.index() as u64) };
    layout.placements.extend(Site::BOTH.map(place));
    if founded {
        (layout.founded, layout.revision) = (true, layout.revision + 1);
        layout.volumes.push(VolumeSpec { id: volume, shard, size: 1 << 30 });
        let mut policy = FencePolicy::default();
        policy.access = policy.access.changed_to(Access::Shared);
        layout.fences.push((volume, policy));
    }
    match to {
        Peer::Node(_) => {
            world.tell(to, Input::Node(NodeInput::InForce(Version::NEWEST)));
            world.tell(to, Input::Node(NodeInput::Layout(layout.into())));
        }
        Peer::Gateway(_) => {
            let placements = GatewayInput::Placements(layout.group, layout.placements);
            world.tell(to, Input::Gateway(placements));
        }
        Peer::Witness(_) => {}
    }
}

impl Run {
    fn new(seed: u64) -> Run {
        let (processes, connections, writes, requests, refused) = Default::default();
        let intact = vec![Vec::new(); SECTORS as usize];
        Run { world: found(seed, 2), processes, connections, writes, requests, intact, refused }
    }

    fn tell(&mut self, id: usize, event: HostEvent) {
        let input = GatewayInput::Host(ConnectionId(id as u64), event);
        self.world.tell(gateway_of(self.connections[id].process), Input::Gateway(input));
    }

    fn open_connections(&self, of: impl Fn(usize) -> bool) -> Vec<usize> {
        let is_meant =
            |id: &usize| self.connections[*id].is_open && of(self.connections[*id].process);
        (0..self.connections.len()).filter(is_meant).collect()
    }

    /// The process with the index n has n + 1 connections.
    fn connect(&mut self, process: usize) {
        let (open, record) =
            (self.open_connections(|it| it == process).len(), self.processes[process].record);
        let identity = match record {
            _ if open > process => return,
            Some(record) => Identity::Process { seat: None, record },
            None if open > 0 => return,
            None => {
                let (seat, is_inherited, role, profile) = Default::default();
                Identity::NewProcess { seat, is_inherited, role, profile }
            }
        };
        let (host, is_certified, attachment) = Default::default();
        let handshake = Handshake { address: ADDRESS, host, is_certified, attachment, identity };
        let (unread, running, reads_from) = Default::default();
        self.connections.push(Connection { process, is_open: true, unread, running, reads_from });
        self.tell(self.connections.len() - 1, HostEvent::Connected(handshake.into()));
    }

    fn lose(&mut self, id: usize) {
        let Connection { process, is_open, unread, running, .. } = &mut self.connections[id];
        self.processes[*process].to_resend.extend(unread.drain(..).chain(running.drain(..)));
        if std::mem::take(is_open) {
            self.tell(id, HostEvent::Gone { answered: false });
        }
    }

    fn send(&mut self, id: usize) {
        let process = self.connections[id].process;
        let repeat = self.processes[process].to_resend.pop();
        let write = repeat.unwrap_or_else(|| {
            let sector = self.world.rng.within(0..=SECTORS - 1);
            self.writes.push(Write { process, sector, has_landed: false, is_overwritten: false });
            self.writes.len() - 1
        });
        let Write { sector, is_overwritten, .. } = self.writes[write];
        let others =
            self.intact[sector as usize].iter().filter(|it| self.writes[**it].process != process);
        let (tag, beneath) = (Tag(self.requests.len() as u64), others.copied().collect());
        self.requests.push(Request {
            write,
            is_repeat: repeat.is_some(),
            must_fail: is_overwritten,
            beneath,
        });
        self.connections[id].running.push(write);
        let content =
            Content::Data((write as u64).to_le_bytes().repeat(SECTOR as usize / 8).into());
        let request = HostRequest::Write(Piece { offset: sector * SECTOR, content });
        self.world.tell(gateway_of(process), Input::Request(ConnectionId(id as u64), tag, request));
    }

    fn take_reply(&mut self, id: usize, tag: Tag, result: Result<(), Failure>) -> Verdict {
        let Request { write, is_repeat, must_fail, ref beneath } = self.requests[tag.0 as usize];
        match result {
            Ok(()) if must_fail => return Err("a repeat has landed on another host's write"),
            Err(Failure::InDoubt) if !is_repeat => {
                return Err("a new write was taken for a repeat");
            }
            Ok(()) => {
                let intact = &mut self.intact[self.writes[write].sector as usize];
                beneath.iter().for_each(|it| self.writes[*it].is_overwritten = true);
                intact.retain(|it| !beneath.contains(it));
                if !std::mem::replace(&mut self.writes[write].has_landed, true) {
                    intact.push(write);
                }
            }
            Err(failure) => self.refused += usize::from(failure == Failure::InDoubt && must_fail),
        }
        let Connection { unread, running, .. } = &mut self.connections[id];
        unread.extend(running.extract_if(.., |it| *it == write));
        Ok(())
    }

    fn take(&mut self, id: usize, effect: HostEffect) -> Verdict {
        match effect {
            HostEffect::Greet(Err(_)) => self.lose(id),
            HostEffect::Record(record) => {
                let kept = &mut self.processes[self.connections[id].process].record;
                let record = kept.map_or(Some(record), |it| it.updated(record));
                *kept = record.or(*kept);
                self.tell(id, HostEvent::Recorded(record));
            }
            HostEffect::AskManager => self.tell(id, HostEvent::Vouched(None)),
            HostEffect::Check(check, _) => {
                let is_there = self.connections[id].is_open;
                self.tell(id, HostEvent::Seen { check, is_there, checks: 0 });
            }
            HostEffect::CountUnread { of } if self.connections[id].is_open => {
                let at_most = self.connections[id].unread.len() as u64;
                self.tell(id, HostEvent::Unread { of, at_most });
            }
            HostEffect::Done { tag, result, .. } => self.take_reply(id, tag, result.map(drop))?,
            _ => {}
        }
        Ok(())
    }

    fn run_for(&mut self, span: Time) -> Verdict {
        let end = self.world.now + span;
        while let Some((id, effect)) = next_effect(&mut self.world, end) {
            self.take(id, effect)?;
        }
        Ok(())
    }

    /// One step of the hosts, and now and then a fault.
    fn step(&mut self) -> Verdict {
        (0..PROCESSES).for_each(|process| self.connect(process));
        let open = self.open_connections(|_| true);
        for &id in &open {
            if self.connections[id].reads_from <= self.world.now {
                self.connections[id].unread.clear();
            }
            (self.connections[id].running.len()..DEPTH).for_each(|_| self.send(id));
        }
        let id = self.world.rng.pick(open).expect("each process has connected");
        match self.world.rng.within(0..=999) {
            0..20 => {
                self.connections[id].reads_from =
                    self.world.now + self.world.rng.spread(ms(10)..=ms(3000))
            }
            20..30 => self.lose(id),
            30 => {
                let peer = self.world.rng.one_of(&[
                    gateway_of(0),
                    gateway_of(1),
                    Peer::Node(NodeId(0)),
                    Peer::Node(NodeId(1)),
                ]);
                self.world.stop(peer, Death::Kill);
                self.run_for(ms(1))?;
                self.open_connections(|it| gateway_of(it) == peer)
                    .into_iter()
                    .for_each(|it| self.lose(it));
                self.world.start(peer);
                self.run_for(ms(200))?;
                publish(&mut self.world, peer, true);
            }
            _ => {}
        }
        self.run_for(ms(5))
    }
}

/// Returns how many repeats had to be refused, and were.
fn run(seed: u64) -> Result<usize, &'static str> {
    let mut run = Run::new(seed);
    (0..6000).try_for_each(|_| run.step())?;
    Ok(run.refused)
}

#[test]
fn no_repeat_lands_on_another_hosts_write_and_no_new_write_is_refused() {
    let refused = (0..4).map(|seed| run(seed).unwrap_or_else(|it| panic!("seed {seed}: {it}")));
    let refused = refused.sum::<usize>();
    assert!(refused > 1000, "only {refused} repeats were refused");
}

#[test]
#[cfg(debug_assertions)]
fn every_planted_bug_lets_a_repeat_land() {
    use twinsite_protocol::mutants::{Mutant, plant};

    for bug in [Mutant::ApplyResend, Mutant::ForgetUnread, Mutant::HideLostConnection] {
        plant(Some(bug));
        let finding = (0..4).find_map(|seed| run(seed).err());
        assert_eq!(finding, Some("a repeat has landed on another host's write"), "{bug:?}");
    }
}
