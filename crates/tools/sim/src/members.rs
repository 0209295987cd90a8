//! A cluster of two shares a journal and a data volume, while site b is cut off or stands still for every length
//! of time from 0.5 to 3 s.
//!
//! The member at site a goes on writing the journal. Once it has done so alone, the other must write neither volume.

use std::collections::BTreeMap;

use twinsite_protocol::gateway::{
    Accepted, CheckId, ConnectionId, GatewayInput, Handshake, HostEffect, HostEvent, HostRequest,
    Identity, Tag, VolumeAddress,
};
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::extent::{Content, Piece, SECTOR};
use twinsite_protocol::types::fence::{
    Access, Attachment, AttachmentEpoch, ClaimKind, ClaimTerms, FencePolicy, Fenced, GuestId,
    HostAttachment,
};
use twinsite_protocol::types::ids::{GatewayId, GroupId, NodeId, Peer, ShardIndex, Site, VolumeId};
use twinsite_protocol::types::layout::{Placement, VolumeSpec};
use twinsite_protocol::types::outcome::Failure;
use twinsite_protocol::types::version::Version;

use crate::agenda::{Time, ms};
use crate::rng::Rng;
use crate::scenario::plain_layout;
use crate::topology::Topology;
use crate::trace::Trace;
use crate::world::{Death, Input, Medium, Notice, Obstacle, Route, World};

const TOPOLOGY: Topology = Topology { nodes: 2, lanes: 1, gateways: 2, witnesses: 1 };
const VOLUMES: [VolumeId; 2] = [VolumeId(0), VolumeId(1)];

/// A registered host sends keep-alives twice in this time, and loses a path that is silent for all of it.
const KEEP_ALIVE: Time = ms(2000);

const OVERWRITES: &str = "the loser has written after the winner";
const FENCED: &str = "a member that kept its path was refused";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Seated,
    /// It has a write under way as the fault begins.
    Busy,
    /// It has opened the volumes, and written nothing.
    Unwritten,
    Seatless,
    /// It is being migrated to the other site, and arrives after the fault.
    Migrating,
    Registered,
}

const KINDS: [Kind; 6] =
    [Kind::Seated, Kind::Busy, Kind::Unwritten, Kind::Seatless, Kind::Migrating, Kind::Registered];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Link,
    LinkAndWitness,
    Freeze,
    /// Only site b's node is lost, so its members keep their paths.
    Node,
}

/// Its index is its id.
struct Connection {
    /// Where its client runs, and where its gateway does.
    sites: (Site, Site),
    greeting: Option<Result<Accepted, Failure>>,
    /// Only a registered host's path has it.
    last_heard: Option<Time>,
    is_gone: bool,
    checks: Vec<CheckId>,
    unfetched: Vec<Tag>,
}

/// A member's connections to each volume, and those of its destination.
struct Member {
    kind: Kind,
    site: Site,
    connections: [usize; 2],
    heirs: Option<[usize; 2]>,
}

struct Run {
    world: World,
    fault: Option<Fault>,
    connections: Vec<Connection>,
    requests: u64,
    answers: BTreeMap<Tag, Result<(), Failure>>,
}

fn gateway_at(site: Site) -> Peer {
    Peer::Gateway(GatewayId(site.index() as u64))
}

impl Run {
    fn new(seed: u64) -> Run {
        let world = World::new(TOPOLOGY, Medium::Bytes, true, Rng::new(seed), Trace::new(false));
        let (fault, connections, requests, answers) = Default::default();
        let mut run = Run { world, fault, connections, requests, answers };
        TOPOLOGY.peers().for_each(|peer| run.world.start(peer));
        for founded in [false, true] {
            run.publish(founded);
            run.run_for(ms(1500));
        }
        run
    }

    fn publish(&mut self, founded: bool) {
        let (mut layout, shard) = (plain_layout(GroupId(0)), ShardIndex(0));
        let place = |site: Site| Placement { shard, site, node: NodeId(site.index() as u64) };
        layout.placements.extend(Site::BOTH.map(place));
        (layout.founded, layout.revision) = (founded, layout.revision + u64::from(founded));
        for id in VOLUMES.into_iter().filter(|_| founded) {
            layout.volumes.push(VolumeSpec { id, shard, size: 1 << 20 });
            let access = FencePolicy::default().access.changed_to(Access::Shared);
            layout.fences.push((id, FencePolicy { access, ..FencePolicy::default() }));
        }
        for site in Site::BOTH {
            let node = Peer::Node(place(site).node);
            self.world.tell(node, Input::Node(NodeInput::InForce(Version::NEWEST)));
            self.world.tell(node, Input::Node(NodeInput::Layout(layout.clone().into())));
            let placements = GatewayInput::Placements(layout.group, layout.placements.clone());
            self.world.tell(gateway_at(site), Input::Gateway(placements));
        }
    }

    fn tell(&mut self, id: usize, event: HostEvent) {
        let input = GatewayInput::Host(ConnectionId(id as u64), event);
        self.world.tell(gateway_at(self.connections[id].sites.1), Input::Gateway(input));
    }

    fn take(&mut self, id: usize, effect: HostEffect) {
        let connection = &mut self.connections[id];
        match effect {
            HostEffect::Greet(greeting) => connection.greeting = Some(greeting),
            HostEffect::Record(record) => self.tell(id, HostEvent::Recorded(Some(record))),
            HostEffect::AskManager => self.tell(id, HostEvent::Vouched(None)),
            HostEffect::Check(check, _) if connection.last_heard.is_some() => {
                connection.checks.push(check)
            }
            HostEffect::Check(check, _) => {
                self.tell(id, HostEvent::Seen { check, is_there: true, checks: 0 })
            }
            HostEffect::Admitted => {
                if let Some(tag) = connection.unfetched.pop() {
                    let gateway = gateway_at(connection.sites.1);
                    self.world.tell(gateway, Input::Payload(ConnectionId(id as u64), tag));
                }
            }
            HostEffect::Done { tag, result, .. } => _ = self.answers.insert(tag, result.map(drop)),
            _ => {}
        }
    }

    /// Sends the registered hosts' keep-alives that are due and can arrive.
    fn keep_alive(&mut self) {
        for id in 0..self.connections.len() {
            let Connection { sites, last_heard, is_gone, checks, .. } = &mut self.connections[id];
            let Some(heard) = last_heard.as_mut().filter(|_| !*is_gone) else { continue };
            let is_held_up = match self.fault {
                Some(Fault::Link | Fault::LinkAndWitness) => sites.0 != sites.1,
                Some(Fault::Freeze) => *sites != (Site::A, Site::A),
                Some(Fault::Node) | None => false,
            };
            if self.world.now >= *heard + KEEP_ALIVE {
                self.close(id);
            } else if self.world.now >= *heard + KEEP_ALIVE / 2 && !is_held_up {
                *heard = self.world.now;
                for check in std::mem::take(checks) {
                    self.tell(id, HostEvent::Seen { check, is_there: true, checks: 0 });
                }
            }
        }
    }

    fn run_for(&mut self, span: Time) {
        let end = self.world.now + span;
        loop {
            while let Some(notice) = self.world.notices.pop_front() {
                if let Notice::Host { connection, effect, .. } = notice {
                    self.take(connection.0 as usize, effect);
                }
            }
            if self.world.next_at() > end {
                return self.world.advance(end);
            }
            self.world.advance(self.world.next_at());
            self.world.step();
            self.keep_alive();
        }
    }

    fn wait_for<T>(&mut self, found: impl Fn(&Run) -> Option<T>) -> T {
        let end = self.world.now + ms(20_000);
        loop {
            match found(self) {
                Some(it) => return it,
                None => self.run_for(ms(1)),
            }
            assert!(self.world.now < end, "a gateway does not answer");
        }
    }

    fn connect(
        &mut self,
        sites: (Site, Site),
        volume: VolumeId,
        identity: Identity,
    ) -> (usize, Accepted) {
        let is_host = matches!(identity, Identity::Host { .. });
        let (id, address) = (
            self.connections.len(),
            VolumeAddress { group: GroupId(0), shard: ShardIndex(0), volume },
        );
        let (greeting, is_gone, checks, unfetched) = Default::default();
        let last_heard = is_host.then_some(self.world.now);
        self.connections.push(Connection {
            sites,
            greeting,
            last_heard,
            is_gone,
            checks,
            unfetched,
        });
        let attachment = match is_host {
            true => Attachment::Host(AttachmentEpoch(u64::MAX), Default::default()),
            false => Attachment::default(),
        };
        let host = is_host.then(|| format!("host-{}", sites.0));
        let handshake = Handshake { address, host, is_certified: false, attachment, identity };
        self.tell(id, HostEvent::Connected(handshake.into()));
        (id, self.wait_for(|it| it.connections[id].greeting).expect("the shard serves"))
    }

    fn close(&mut self, id: usize) {
        if !std::mem::replace(&mut self.connections[id].is_gone, true) {
            self.tell(id, HostEvent::Gone { answered: true });
        }
    }

    /// Connects the guest of `site` by a grant that it claims at the gateway of `to`.
    fn claim(&mut self, (site, to): (Site, Site), volume: VolumeId, kind: ClaimKind) -> usize {
        let (seat, guest) = (Some(site.to_string()), Some(GuestId(site.index() as u64)));
        let terms = ClaimTerms { kind, guest, locks: true, ..ClaimTerms::default() };
        let claim = Identity::Claim { seat: seat.clone(), terms, is_remote: false };
        let (id, accepted) = self.connect((to, to), volume, claim);
        self.close(id);
        let grant = accepted.grant.expect("it has claimed one");
        self.connect((to, to), volume, Identity::Token { seat, grant }).0
    }

    /// Opens a path of the host of `site` at each gateway, and returns the near one.
    fn open_paths(&mut self, site: Site, volume: VolumeId) -> usize {
        let attached = HostAttachment::new(site, Default::default(), Default::default());
        let host_id = [site.index() as u8; 16];
        let host = Identity::Host { attached, host_id, keep_alive: KEEP_ALIVE };
        self.connect((site, site.other()), volume, host.clone());
        self.connect((site, site), volume, host).0
    }

    fn start(&mut self, kind: Kind, site: Site) -> Member {
        let connections = VOLUMES.map(|volume| match kind {
            Kind::Migrating => self.claim((site, site), volume, ClaimKind::Start),
            Kind::Registered => self.open_paths(site, volume),
            _ => {
                let seat = (kind != Kind::Seatless).then(|| site.to_string());
                let (is_inherited, role, profile) = Default::default();
                let process = Identity::NewProcess { seat, is_inherited, role, profile };
                self.connect((site, site), volume, process).0
            }
        });
        for id in connections.into_iter().filter(|_| kind != Kind::Unwritten) {
            self.write(id).expect("there has been no fault");
        }
        let heir = |volume| self.claim((site, site.other()), volume, ClaimKind::Handover);
        let heirs = (kind == Kind::Migrating).then(|| VOLUMES.map(heir));
        Member { kind, site, connections, heirs }
    }

    /// No two writes have the same bytes or sector, so none can pass for a repeat.
    fn send(&mut self, id: usize) -> Tag {
        self.requests += 1;
        let (tag, connection) = (Tag(self.requests), &mut self.connections[id]);
        let content = Content::Data(tag.0.to_le_bytes().repeat(SECTOR as usize / 8).into());
        let request = HostRequest::Write(Piece { offset: tag.0 * SECTOR, content });
        connection.unfetched = Vec::from_iter(connection.last_heard.map(|_| tag));
        let gateway = gateway_at(connection.sites.1);
        self.world.tell(gateway, Input::Request(ConnectionId(id as u64), tag, request));
        tag
    }

    fn write(&mut self, id: usize) -> Result<(), Failure> {
        loop {
            let tag = self.send(id);
            match self.wait_for(|it| it.answers.get(&tag).copied()) {
                Err(Failure::Bounced) => {}
                answer => return answer,
            }
        }
    }

    /// Writes the data volume and then the journal, once the member has arrived or has found its paths again.
    fn go_on(
        &mut self,
        Member { kind, site, mut connections, heirs }: Member,
    ) -> [Result<(), Failure>; 2] {
        if let Some(heirs) = heirs {
            std::mem::replace(&mut connections, heirs).into_iter().for_each(|id| self.close(id));
        }
        if kind == Kind::Registered && self.connections[connections[0]].is_gone {
            connections = VOLUMES.map(|volume| self.open_paths(site, volume));
        }
        [connections[1], connections[0]].map(|id| self.write(id))
    }

    fn set_fault(&mut self, fault: Fault, begins: bool) {
        self.fault = begins.then_some(fault);
        let at = |site| Vec::from_iter(TOPOLOGY.peers_at(site));
        for peer in at(Some(Site::B)) {
            let mut others = at(Some(Site::A));
            match fault {
                Fault::Freeze if begins => self.world.pause(peer, false),
                Fault::Freeze => self.world.resume(peer),
                Fault::Node if begins && matches!(peer, Peer::Node(_)) => {
                    self.world.stop(peer, Death::PowerLoss)
                }
                Fault::Node => {}
                Fault::Link | Fault::LinkAndWitness => {
                    others.extend(at(None).into_iter().filter(|_| fault != Fault::Link));
                    let routes = others.into_iter().map(|to| Route { from: peer, to });
                    for route in routes.flat_map(|it| [it, it.back()]) {
                        match begins {
                            true => self.world.obstruct(route, Obstacle::Cut),
                            false => self.world.clear(route, Obstacle::Cut),
                        }
                    }
                }
            }
        }
    }
}

/// Says whether the winner has written alone.
fn run(kind: Kind, fault: Fault, millis: u64) -> Result<bool, &'static str> {
    let mut run = Run::new(millis);
    let loser = run.start(kind, Site::B);
    let winner = run.start(if kind == Kind::Unwritten { Kind::Seated } else { kind }, Site::A);
    let phase = run.world.rng.spread(ms(1)..=ms(1000));
    run.run_for(phase);
    if kind == Kind::Busy {
        run.write(loser.connections[0]).map_err(|_| FENCED)?;
        run.send(loser.connections[0]);
        run.run_for(ms(1));
    }

    run.set_fault(fault, true);
    let (end, mut write, mut has_written) = (run.world.now + ms(millis), None, false);
    while run.world.now < end {
        let tag = *write.get_or_insert_with(|| run.send(winner.connections[0]));
        run.run_for(ms(10));
        match run.answers.get(&tag) {
            Some(Err(Failure::Bounced)) => write = None,
            Some(Err(_)) => return Err(FENCED),
            Some(Ok(())) => (write, has_written) = (None, true),
            None => {}
        }
    }
    run.set_fault(fault, false);
    run.run_for(ms(if millis.is_multiple_of(100) { 1000 } else { 3000 }));

    let answers = run.go_on(loser);
    match answers.map(|it| it == Err(Fenced::CutOff.into())) {
        _ if fault == Fault::Node && answers != [Ok(()); 2] => return Err(FENCED),
        [true, true] => {}
        _ if has_written && fault != Fault::Node => return Err(OVERWRITES),
        _ if answers != [Ok(()); 2] => return Err("the loser is neither in nor out"),
        _ => {}
    }
    if run.go_on(winner) == [Ok(()); 2] { Ok(has_written) } else { Err(FENCED) }
}

/// Returns the lengths that go wrong.
fn sweep(kind: Kind, fault: Fault) -> Vec<(u64, &'static str)> {
    let runs = (500..=3000).step_by(50).map(|millis| (millis, run(kind, fault, millis)));
    let runs = Vec::from_iter(runs);
    let is_telling = runs.iter().filter(|it| it.1 != Ok(false)).count() >= 5;
    assert!(is_telling, "the winner seldom writes alone: {kind:?}, {fault:?}");
    runs.into_iter().filter_map(|(millis, verdict)| Some((millis, verdict.err()?))).collect()
}

fn sweep_all(fault: Fault) {
    let findings = KINDS.map(|kind| (kind, sweep(kind, fault)));
    assert!(findings.iter().all(|it| it.1.is_empty()), "{findings:?}");
}

#[test]
fn no_loser_writes_after_the_winner_however_long_the_link_is_cut() {
    sweep_all(Fault::Link);
}

#[test]
fn nor_if_its_site_loses_the_witness_too() {
    sweep_all(Fault::LinkAndWitness);
}

#[test]
fn nor_if_its_site_stands_still() {
    sweep_all(Fault::Freeze);
}

#[test]
fn a_member_goes_on_if_only_its_sites_node_is_lost() {
    sweep_all(Fault::Node);
}

#[test]
#[cfg(debug_assertions)]
fn the_planted_bugs_are_caught() {
    use twinsite_protocol::mutants::{Mutant, plant};

    for (bug, finding) in [(Mutant::IgnoreSplit, OVERWRITES), (Mutant::DoubtWinner, FENCED)] {
        plant(Some(bug));
        for kind in KINDS {
            assert_eq!(run(kind, Fault::Link, 3000), Err(finding), "{bug:?}, {kind:?}");
        }
    }
}
