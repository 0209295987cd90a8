//! The nemesis, who decides what goes wrong and when.

mod aftershocks;
mod budget;
mod calamity;
mod files;
mod harm;
mod network;
mod promotion;
mod script;
mod siege;

use std::time::Duration;

use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::ids::{NodeId, Peer, Site};

use self::budget::Budget;
use self::harm::{Capture, Captures};
use self::promotion::Promotions;
use self::siege::Siege;
use crate::agenda::{Agenda, NEVER, Time, ms, us};
use crate::coverage::Mark;
use crate::evidence::Evidence;
use crate::rng::Rng;
use crate::scenario::{Fault, Scenario, Weather};
use crate::script::{Action, Outage};
use crate::topology::{Name, site_of};
use crate::trace::trace;
use crate::world::{Death, DiskHealth, Input, Obstacle, Route, World};

/// More than this in one run, and the system is never well enough to be worth ambushing.
const AMBUSHES_MAX: u32 = 8;

pub(crate) struct Nemesis {
    agenda: Agenda<Step>,
    scenario: Scenario,
    budget: Budget,
    captures: Captures,
    /// The latest one that was taken while some harm was being repaired.
    during_repair: Option<Capture>,
    siege: Option<Siege>,
    pub(crate) promotions: Promotions,
    ambushes: u32,
    /// The outages of a script that have begun and not ended, each with its parts for single lanes.
    outages: Vec<(Outage, Vec<Outage>)>,
    /// The outages of each aftershock.
    aftershocks: Vec<Vec<Outage>>,
}

enum Step {
    /// Time to plan the next fault.
    Plot,
    /// The process, if any, is the one to aim at.
    Strike(Fault, Option<Peer>),
    Obstruct(Vec<Route>, Obstacle),
    Clear(Vec<Route>, Obstacle),
    /// A site's hosts give up on their requests.
    Desert(Site),
    Start(Peer),
    /// Ends a node once it has handed over, or at the first time. It is off until the second.
    SeeOff(NodeId, Time, Time),
    Resume(Peer),
    Cure(Peer),
    Capture,
    /// Harms what has been written since the capture with this index.
    Undo(Blow, usize),
    Besiege,
    Rescue(Site),
    /// The operator looks whether the disks of a node and a witness have both been harmed.
    Review,
    Scripted(Action),
}

/// One fault as it strikes.
#[derive(Clone, Copy)]
struct Blow {
    fault: Fault,
    aim: Option<Peer>,
    site: Site,
    until: Time,
}

impl Nemesis {
    pub(crate) fn new(world: &mut World, scenario: &Scenario) -> Nemesis {
        let mut agenda = Agenda::default();
        if let Weather::Scripted(script) = &scenario.weather {
            script.actions.iter().for_each(|(at, it)| agenda.add(*at, Step::Scripted(*it)));
            let site = world.rng.one_of(&Site::BOTH);
            agenda.add(scenario.storm.end + calamity::PATIENCE, Step::Rescue(site));
        }
        if scenario.recalls && scenario.is_stormy() {
            agenda.add(scenario.storm.end, Step::Review);
        }
        agenda.add(scenario.storm.start + world.rng.within(ms(0)..=ms(500)), Step::Plot);
        agenda.add(world.rng.within(ms(0)..=ms(4000)), Step::Capture);
        Nemesis {
            agenda,
            scenario: scenario.clone(),
            budget: Budget::default(),
            captures: Captures::default(),
            during_repair: None,
            siege: None,
            promotions: Promotions::default(),
            ambushes: 0,
            outages: Vec::new(),
            aftershocks: Vec::new(),
        }
    }

    pub(crate) fn next_at(&self) -> Time {
        self.agenda.next_at()
    }

    pub(crate) fn is_done(&self) -> bool {
        self.next_at() == NEVER
    }

    /// Whether the operator keeps a site off, or is about to.
    pub(crate) fn has_siege(&self) -> bool {
        self.siege.is_some()
    }

    /// Takes one step, and says whether clients should be busy just now.
    pub(crate) fn step(&mut self, world: &mut World, evidence: &mut Evidence) -> bool {
        let stormy = world.now < self.scenario.storm.end;
        match self.agenda.pop() {
            Some(Step::Plot) if stormy => {
                self.plot(world);
                return true;
            }
            Some(Step::Strike(fault, aim)) if stormy => self.strike(world, evidence, fault, aim),
            Some(Step::Obstruct(routes, obstacle)) => network::obstruct(world, &routes, obstacle),
            Some(Step::Clear(routes, obstacle)) => {
                network::clear(world, &routes, obstacle);
                return world.rng.chance(0.3);
            }
            Some(Step::Desert(site)) => network::desert(world, evidence, site),
            Some(Step::Start(peer)) if !self.holds_off(peer) && !self.is_kept_down(peer) => {
                world.start(peer)
            }
            Some(Step::SeeOff(node, latest, until)) => {
                if world.topology.lanes_of(node).all(|it| world.has_handed_over(it))
                    || world.now >= latest
                {
                    self.fell(world, [Peer::Node(node)], Death::Kill, until.max(world.now));
                } else {
                    self.agenda.add(world.now + ms(25), Step::SeeOff(node, latest, until));
                }
            }
            Some(Step::Resume(peer)) => {
                trace!(world, "heal", "{} resumes", Name(peer));
                world.resume(peer);
            }
            Some(Step::Cure(peer)) => {
                trace!(world, "heal", "{} has a good disk again", Name(peer));
                world.set_disk_health(peer, DiskHealth::Good);
            }
            Some(Step::Capture) if stormy => self.capture(world, evidence),
            Some(Step::Undo(blow, capture)) if stormy => self.undo(world, evidence, blow, capture),
            Some(Step::Scripted(action)) => {
                self.act(world, evidence, action);
                return world.rng.chance(0.5);
            }
            Some(Step::Besiege) => self.besiege(world, evidence),
            Some(Step::Review) => {
                if let Some(site) =
                    self.budget.harmed_with_witness().and_then(|it| site_of(Peer::Node(it)))
                {
                    self.agenda.add(world.now + calamity::PATIENCE, Step::Rescue(site.other()));
                }
            }
            Some(Step::Rescue(site)) => self.rescue(world, evidence, site),
            _ => {}
        }
        false
    }

    /// A process did something. The rarer that is, the likelier a fault within milliseconds.
    pub(crate) fn ambush(
        &mut self,
        world: &mut World,
        peer: Peer,
        mark: Mark,
        rarity: f64,
    ) -> bool {
        let Weather::Stormy { faults, ambush, .. } = &self.scenario.weather else { return false };
        if !self.scenario.storm.contains(&world.now) || self.ambushes == AMBUSHES_MAX {
            return false;
        }
        if !world.rng.chance(ambush * rarity) {
            return false;
        }
        self.ambushes += 1;
        let aim = world.rng.chance(0.6).then_some(peer);
        let at = world.now + world.rng.spread(us(10)..=ms(30));
        self.agenda.add(at, Step::Strike(world.rng.one_of(faults), aim));
        trace!(world, "fault", "ambush on {mark} at {}", Name(peer));
        true
    }

    /// Whoever runs the nodes starts one again that has stopped itself.
    pub(crate) fn on_abort(&mut self, world: &mut World, peer: Peer) {
        self.agenda.add(world.now + world.rng.spread(ms(50)..=ms(3000)), Step::Start(peer));
    }

    fn plot(&mut self, world: &mut World) {
        let rng = &mut world.rng;
        let (fault, next) = match &self.scenario.weather {
            Weather::Scripted(_) => return,
            Weather::Clean(fault) => (*fault, None),
            Weather::Benign(Fault::Blip) => (Fault::Blip, None),
            Weather::Benign(fault) => (*fault, Some(rng.within(ms(1000)..=ms(5000)))),
            Weather::Stormy { faults, gap, .. } => {
                // Faults come in clusters, so that a second strikes while the first is dealt with.
                let longest = if rng.chance(0.3) { ms(1500) } else { *gap * 3 };
                (rng.one_of(faults), Some(rng.within(ms(0)..=longest)))
            }
        };
        self.agenda.add(world.now + rng.spread(us(500)..=ms(20)), Step::Strike(fault, None));
        if let Some(next) = next {
            self.agenda.add(self.within_storm(world.now + next), Step::Plot);
        }
    }

    fn strike(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        fault: Fault,
        aim: Option<Peer>,
    ) {
        let until = self.within_storm(world.now + self.draw_length(world, fault));
        let site = aim.and_then(site_of).unwrap_or_else(|| world.rng.one_of(&Site::BOTH));
        let blow = Blow { fault, aim, site, until };
        trace!(world, "fault", "{fault:?} until {:.3}", until.as_secs_f64());
        evidence.first_fault.get_or_insert(world.now);
        let struck = match fault {
            Fault::BitRot
            | Fault::Decay
            | Fault::OldNodeDisk
            | Fault::EmptyNodeDisk
            | Fault::OldWitnessDisk
            | Fault::EmptyWitnessDisk => self.harm(world, evidence, blow),
            Fault::ShortRollback | Fault::LastBatchRot => {
                self.prepare_undoing(world, evidence, blow)
            }
            Fault::StoppedClock => {
                self.stop_clock(world, evidence, blow);
                true
            }
            Fault::BadFile => self.damage_file(world, evidence, blow),
            Fault::BadRedundantFile => self.damage_redundant_file(world, blow),
            Fault::Calamity => self.bring_calamity(world, evidence, blow),
            Fault::SurvivorLoss => self.lay_siege(world, evidence, blow, None),
            Fault::Departure => {
                let node = blow.node(world);
                trace!(world, "fault", "{} departs", Name::from(node));
                self.shut_down(world, evidence, node, until);
                true
            }
            _ => {
                self.disturb(world, blow);
                true
            }
        };
        if struck {
            world.coverage.count(Mark::of("fault", &fault));
        } else {
            trace!(world, "fault", "{fault:?} is called off");
        }
    }

    fn shut_down(&mut self, world: &mut World, evidence: &mut Evidence, node: NodeId, until: Time) {
        for lane in world.topology.lanes_of(node) {
            evidence.departures.begin(lane, evidence.groups());
            world.tell(Peer::Node(lane), Input::Node(NodeInput::Shutdown));
        }
        self.agenda.add(world.now, Step::SeeOff(node, world.now + ms(2000), until));
    }

    /// The lanes that a fault of `node` takes: all of them, or any one. A script that demands service
    /// builds one fault of several outages, so there the choice is the same each time.
    fn struck_lanes(&self, world: &mut World, node: NodeId) -> Vec<NodeId> {
        let lanes = world.topology.lanes_of(node);
        let Some(seed) = self.scenario.lone_lanes else { return lanes.collect() };
        let rng = match &self.scenario.weather {
            Weather::Scripted(it) if !it.demands.is_empty() => &mut Rng::new(seed ^ node.disk().0),
            _ => &mut world.rng,
        };
        if rng.chance(0.6) {
            world.coverage.count(Mark::new("fault", "OneLane"));
            return Vec::from_iter(rng.pick(lanes));
        }
        lanes.collect()
    }

    fn struck(&self, world: &mut World, peer: Peer) -> Vec<Peer> {
        match peer {
            Peer::Node(node) => {
                self.struck_lanes(world, node).into_iter().map(Peer::Node).collect()
            }
            _ => world.topology.process_of(peer),
        }
    }

    fn struck_routes(&self, world: &mut World, route: Route) -> Vec<Route> {
        let ends = world.topology.process_of(route.to);
        let from_one = |from| ends.iter().map(move |to| Route { from, to: *to });
        let routes = self.struck(world, route.from).into_iter().flat_map(from_one);
        routes.filter(|it| it.from != it.to).collect()
    }

    /// The faults that destroy nothing, of which there may be any number.
    fn disturb(&mut self, world: &mut World, blow: Blow) {
        let (topology, until) = (world.topology, blow.until);
        let is_node = |peer| matches!(peer, Peer::Node(_));
        let has_disk = |peer| !matches!(peer, Peer::Gateway(_));
        match blow.fault {
            Fault::NodeKill => self.fell_one(world, blow, Death::Kill, is_node),
            Fault::PowerLoss => self.fell_one(world, blow, Death::PowerLoss, has_disk),
            Fault::GatewayKill => {
                let death = world.rng.one_of(&[Death::Kill, Death::PowerLoss]);
                self.fell_one(world, blow, death, |peer| matches!(peer, Peer::Gateway(_)));
            }
            Fault::WitnessKill => {
                let death = world.rng.one_of(&[Death::Kill, Death::PowerLoss]);
                self.fell_one(world, blow, death, |peer| matches!(peer, Peer::Witness(_)));
            }
            Fault::SiteLoss => {
                let death = world.rng.one_of(&[Death::Kill, Death::PowerLoss]);
                self.fell(world, topology.peers_at(Some(blow.site)), death, until);
            }
            Fault::Blackout => self.fell(world, topology.peers(), Death::PowerLoss, until),
            Fault::Pause => {
                let (victim, before_poll) = (blow.victim(world, |_| true), world.rng.chance(0.5));
                for victim in self.struck(world, victim) {
                    trace!(world, "fault", "{} pauses, before a poll: {before_poll}", Name(victim));
                    world.pause(victim, before_poll);
                    self.agenda.add(until, Step::Resume(victim));
                }
            }
            Fault::SlowDisk => {
                let longest = if self.scenario.is_stormy() { ms(2000) } else { ms(300) };
                let health = DiskHealth::Slow(world.rng.spread(ms(20)..=longest));
                self.sicken(world, blow, health);
            }
            Fault::HungDisk => self.sicken(world, blow, DiskHealth::Hung),
            Fault::FullDisk => self.sicken(world, blow, DiskHealth::Full),
            Fault::FailedSync => {
                let node = blow.node(world);
                trace!(world, "fault", "{} will fail a sync", Name::from(node));
                world.fail_next_sync(node, until);
            }
            Fault::WallClockJump => {
                world.wall_origin.0 = world.rng.within(0..=1 << 41);
            }
            _ => self.disturb_network(world, blow),
        }
    }

    fn stop_clock(&mut self, world: &mut World, evidence: &mut Evidence, blow: Blow) {
        let victim = blow.victim(world, |_| true);
        // Now and then the whole site stands still, as when its machines share a host.
        let victims: Vec<_> = match world.rng.chance(0.3) {
            true => world.topology.peers_at(site_of(victim)).collect(),
            false => world.topology.process_of(victim),
        };
        for peer in victims {
            freeze(world, evidence, peer);
            self.agenda.add(blow.until, Step::Resume(peer));
        }
    }

    fn fell_one(&mut self, world: &mut World, blow: Blow, death: Death, fits: fn(Peer) -> bool) {
        let victim = blow.victim(world, fits);
        self.fell(world, [victim], death, blow.until);
    }

    /// Stops processes together. They come back one by one.
    fn fell(
        &mut self,
        world: &mut World,
        peers: impl IntoIterator<Item = Peer>,
        death: Death,
        until: Time,
    ) {
        let mut peers = Vec::from_iter(peers);
        peers.dedup_by_key(|peer| peer.process());
        for peer in peers {
            world.stop(peer, death);
            self.agenda.add(until + world.rng.spread(ms(1)..=ms(1000)), Step::Start(peer));
        }
    }

    fn sicken(&mut self, world: &mut World, blow: Blow, health: DiskHealth) {
        let victim = blow.victim(world, |peer| !matches!(peer, Peer::Gateway(_)));
        for victim in self.struck(world, victim) {
            trace!(world, "fault", "{} has a disk that is {health:?}", Name(victim));
            world.set_disk_health(victim, health);
            self.agenda.add(blow.until, Step::Cure(victim));
        }
    }

    /// Too short to notice, about as long as a lease or an arbitration, or long.
    fn draw_length(&self, world: &mut World, fault: Fault) -> Duration {
        let rng = &mut world.rng;
        match rng.within(0..=9) {
            _ if fault == Fault::Blip => rng.within(ms(600)..=ms(1000)),
            _ if !self.scenario.is_stormy() => rng.within(ms(3000)..=ms(9000)),
            0..2 => rng.spread(ms(5)..=ms(700)),
            2..6 => rng.within(ms(700)..=ms(2200)),
            6..9 => rng.within(ms(2200)..=ms(6000)),
            _ => rng.within(ms(6000)..=ms(13_000)),
        }
    }

    fn within_storm(&self, time: Time) -> Time {
        time.min(self.scenario.storm.end)
    }
}

/// Pauses a process and its clock.
fn freeze(world: &mut World, evidence: &mut Evidence, peer: Peer) {
    let before_poll = world.rng.chance(0.5);
    let shares_clock = world.has_limits && world.topology.lanes > 1;
    if (world.has_local_reads || shares_clock) && matches!(peer, Peer::Gateway(_)) {
        trace!(world, "fault", "{} is paused, before a poll: {before_poll}", Name(peer));
        return world.pause(peer, before_poll);
    }
    trace!(world, "fault", "{} and its clock stop, before a poll: {before_poll}", Name(peer));
    world.freeze(peer, before_poll);
    if let Peer::Node(node) = peer
        && !evidence.is_strict
    {
        evidence.history.on_clock_stop(node);
    }
}

impl Blow {
    /// The process aimed at if it fits, and otherwise any that does.
    fn victim(self, world: &mut World, fits: fn(Peer) -> bool) -> Peer {
        let processes = world.topology.peers().filter(|peer| *peer == peer.process());
        let mut any = world.rng.pick(processes.filter(|peer| fits(*peer)));
        if let Some(process) = any.filter(|_| world.topology.lanes > 1) {
            any = world.rng.pick(world.topology.process_of(process));
        }
        self.aim.filter(|peer| fits(*peer)).or(any).expect("every role has a process")
    }

    fn node(self, world: &mut World) -> NodeId {
        match self.victim(world, |peer| matches!(peer, Peer::Node(_))) {
            Peer::Node(node) => node,
            _ => unreachable!("only nodes fit"),
        }
    }
}
