//! Fault injection. The [`Nemesis`], named as in Jepsen, decides which faults happen and when.

mod budget;
mod data_loss;
mod files;
mod multi_disk_loss;
mod network;
mod promotion;
mod script;
mod survivor_loss;
mod watermarks;

use std::time::Duration;

use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::ids::{NodeId, Peer, Site};

use self::budget::Budget;
use self::data_loss::Snapshots;
use self::promotion::Promotions;
use self::survivor_loss::SurvivorLoss;
use self::watermarks::Watermarks;
use crate::coverage::Mark;
use crate::event_queue::{EventQueue, NEVER, Time, ms, us};
use crate::evidence::Evidence;
use crate::scenario::{Fault, FaultProfile, Scenario};
use crate::script::{Action, Outage};
use crate::topology::{Name, site_of};
use crate::trace::trace;
use crate::world::{Death, DiskHealth, Input, Obstacle, Route, World};

/// The limit on targeted faults in one run. With more, the system is seldom healthy enough to reach
/// interesting states.
const TARGETED_FAULTS_MAX: u32 = 8;

pub(crate) struct Nemesis {
    queue: EventQueue<Step>,
    scenario: Scenario,
    budget: Budget,
    snapshots: Snapshots,
    watermarks: Watermarks,
    survivor_loss: Option<SurvivorLoss>,
    pub(crate) promotions: Promotions,
    targeted_faults: u32,
    /// The outages of a script that have begun and not ended.
    outages: Vec<Outage>,
}

enum Step {
    /// Time to plan the next fault.
    Plan,
    /// Inject a fault, aimed at this process if one is given.
    Inject(Fault, Option<Peer>),
    Obstruct(Vec<Route>, Obstacle),
    Clear(Vec<Route>, Obstacle),
    /// A site's hosts give up on their requests.
    AbandonRequests(Site),
    Start(Peer),
    /// Kill a node once it has handed its groups over, or at the first time at the latest. It stays
    /// off until the second time.
    FinishShutdown(NodeId, Time, Time),
    Resume(Peer),
    RestoreDisk(Peer),
    Snapshot,
    SurvivorLoss,
    PromoteUnavailable(Site),
    Scripted(Action),
}

/// One injection of a fault: its kind, its target, and when it ends.
#[derive(Clone, Copy)]
struct Injection {
    fault: Fault,
    aim: Option<Peer>,
    site: Site,
    until: Time,
}

impl Nemesis {
    pub(crate) fn new(world: &mut World, scenario: &Scenario) -> Nemesis {
        let mut queue = EventQueue::default();
        if let FaultProfile::Scripted(script) = &scenario.profile {
            script.actions.iter().for_each(|(at, it)| queue.add(*at, Step::Scripted(*it)));
            let site = world.rng.one_of(&Site::BOTH);
            queue.add(
                scenario.fault_window.end + multi_disk_loss::OPERATOR_DELAY,
                Step::PromoteUnavailable(site),
            );
        }
        queue.add(scenario.fault_window.start + world.rng.within(ms(0)..=ms(500)), Step::Plan);
        queue.add(world.rng.within(ms(0)..=ms(4000)), Step::Snapshot);
        Nemesis {
            queue,
            scenario: scenario.clone(),
            budget: Budget::default(),
            snapshots: Snapshots::default(),
            watermarks: Watermarks::default(),
            survivor_loss: None,
            promotions: Promotions::default(),
            targeted_faults: 0,
            outages: Vec::new(),
        }
    }

    pub(crate) fn next_at(&self) -> Time {
        self.queue.next_at()
    }

    pub(crate) fn is_done(&self) -> bool {
        self.next_at() == NEVER
    }

    /// Takes the next step. Returns whether the clients should send a burst of requests now.
    pub(crate) fn step(&mut self, world: &mut World, evidence: &mut Evidence) -> bool {
        let in_fault_window = world.now < self.scenario.fault_window.end;
        match self.queue.pop() {
            Some(Step::Plan) if in_fault_window => {
                self.plan_next(world);
                return true;
            }
            Some(Step::Inject(fault, aim)) if in_fault_window => {
                self.inject(world, evidence, fault, aim)
            }
            Some(Step::Obstruct(routes, obstacle)) => network::obstruct(world, &routes, obstacle),
            Some(Step::Clear(routes, obstacle)) => {
                network::clear(world, &routes, obstacle);
                return world.rng.chance(0.3);
            }
            Some(Step::AbandonRequests(site)) => network::abandon_requests(world, evidence, site),
            Some(Step::Start(peer)) if !self.keeps_off(peer) && !self.is_kept_down(peer) => {
                world.start(peer)
            }
            Some(Step::FinishShutdown(node, latest, until)) => {
                if world.has_handed_over(node) || world.now >= latest {
                    self.stop_together(
                        world,
                        [Peer::Node(node)],
                        Death::Kill,
                        until.max(world.now),
                    );
                } else {
                    self.queue.add(world.now + ms(25), Step::FinishShutdown(node, latest, until));
                }
            }
            Some(Step::Resume(peer)) => {
                trace!(world, "heal", "{} resumes", Name(peer));
                world.resume(peer);
            }
            Some(Step::RestoreDisk(peer)) => {
                trace!(world, "heal", "{} has a good disk again", Name(peer));
                world.set_disk_health(peer, DiskHealth::Good);
            }
            Some(Step::Snapshot) if in_fault_window => self.snapshot(world, evidence),
            Some(Step::Scripted(action)) => {
                self.act(world, evidence, action);
                return world.rng.chance(0.5);
            }
            Some(Step::SurvivorLoss) => self.step_survivor_loss(world, evidence),
            Some(Step::PromoteUnavailable(site)) => self.promote_unavailable(world, evidence, site),
            _ => {}
        }
        false
    }

    /// May schedule a fault within milliseconds of something that a process has just done. The
    /// rarer that event is, the likelier the fault. Returns whether one was scheduled.
    pub(crate) fn maybe_target(
        &mut self,
        world: &mut World,
        peer: Peer,
        mark: Mark,
        rarity: f64,
    ) -> bool {
        let FaultProfile::Random { faults, targeting, .. } = &self.scenario.profile else {
            return false;
        };
        if !self.scenario.fault_window.contains(&world.now)
            || self.targeted_faults == TARGETED_FAULTS_MAX
        {
            return false;
        }
        if !world.rng.chance(targeting * rarity) {
            return false;
        }
        self.targeted_faults += 1;
        let aim = world.rng.chance(0.6).then_some(peer);
        let at = world.now + world.rng.spread(us(10)..=ms(30));
        self.queue.add(at, Step::Inject(world.rng.one_of(faults), aim));
        trace!(world, "fault", "targeted fault on {mark} at {}", Name(peer));
        true
    }

    /// Tracks which writes the witness must have a watermark for. It must be called several times a
    /// second.
    pub(crate) fn watch(&mut self, world: &World, evidence: &Evidence) {
        self.watermarks.watch(world, evidence);
    }

    /// Restarts a node that has aborted, as a service manager would.
    pub(crate) fn on_abort(&mut self, world: &mut World, peer: Peer) {
        self.queue.add(world.now + world.rng.spread(ms(50)..=ms(3000)), Step::Start(peer));
    }

    fn plan_next(&mut self, world: &mut World) {
        let rng = &mut world.rng;
        let (fault, next) = match &self.scenario.profile {
            FaultProfile::Scripted(_) => return,
            FaultProfile::Clean(fault) => (*fault, None),
            FaultProfile::Benign(Fault::Blip) => (Fault::Blip, None),
            FaultProfile::Benign(fault) => (*fault, Some(rng.within(ms(1000)..=ms(5000)))),
            FaultProfile::Random { faults, gap, .. } => {
                // Faults come in clusters, so that a second strikes while the first is dealt with.
                let longest = if rng.chance(0.3) { ms(1500) } else { *gap * 3 };
                (rng.one_of(faults), Some(rng.within(ms(0)..=longest)))
            }
        };
        self.queue.add(world.now + rng.spread(us(500)..=ms(20)), Step::Inject(fault, None));
        if let Some(next) = next {
            self.queue.add(self.within_fault_window(world.now + next), Step::Plan);
        }
    }

    fn inject(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        fault: Fault,
        aim: Option<Peer>,
    ) {
        let until = self.within_fault_window(world.now + self.draw_length(world, fault));
        let site = aim.and_then(site_of).unwrap_or_else(|| world.rng.one_of(&Site::BOTH));
        let injection = Injection { fault, aim, site, until };
        trace!(world, "fault", "{fault:?} until {:.3}", until.as_secs_f64());
        evidence.first_fault.get_or_insert(world.now);
        let struck = match fault {
            Fault::BitRot
            | Fault::Decay
            | Fault::OldNodeDisk
            | Fault::EmptyNodeDisk
            | Fault::OldWitnessDisk
            | Fault::EmptyWitnessDisk => self.inject_data_loss(world, evidence, injection),
            Fault::BadFile => self.damage_file(world, evidence, injection),
            Fault::BadRedundantFile => self.damage_redundant_file(world, injection),
            Fault::MultiDiskLoss => self.lose_several_disks(world, evidence, injection),
            Fault::SurvivorLoss => self.begin_survivor_loss(world, evidence, injection),
            Fault::Shutdown => {
                let node = injection.node(world);
                trace!(world, "fault", "{} shuts down", Name::from(node));
                evidence.shutdowns.begin(node, evidence.groups());
                world.send_input(Peer::Node(node), Input::Node(NodeInput::Shutdown));
                self.queue.add(world.now, Step::FinishShutdown(node, world.now + ms(2000), until));
                true
            }
            _ => {
                self.inject_transient(world, injection);
                true
            }
        };
        if struck {
            world.coverage.count(Mark::of("fault", &fault));
        } else {
            trace!(world, "fault", "{fault:?} is called off");
        }
    }

    /// Injects a fault that destroys no data. Any number of these may overlap.
    fn inject_transient(&mut self, world: &mut World, injection: Injection) {
        let (topology, until) = (world.topology, injection.until);
        let is_node = |peer| matches!(peer, Peer::Node(_));
        let has_disk = |peer| !matches!(peer, Peer::Gateway(_));
        match injection.fault {
            Fault::NodeKill => self.stop_one(world, injection, Death::Kill, is_node),
            Fault::PowerLoss => self.stop_one(world, injection, Death::PowerLoss, has_disk),
            Fault::GatewayKill => {
                let death = world.rng.one_of(&[Death::Kill, Death::PowerLoss]);
                self.stop_one(world, injection, death, |peer| matches!(peer, Peer::Gateway(_)));
            }
            Fault::WitnessKill => {
                let death = world.rng.one_of(&[Death::Kill, Death::PowerLoss]);
                self.stop_one(world, injection, death, |peer| matches!(peer, Peer::Witness(_)));
            }
            Fault::SiteLoss => {
                let death = world.rng.one_of(&[Death::Kill, Death::PowerLoss]);
                self.stop_together(world, topology.peers_at(Some(injection.site)), death, until);
            }
            Fault::Blackout => self.stop_together(world, topology.peers(), Death::PowerLoss, until),
            Fault::Pause => {
                let (victim, before_poll) =
                    (injection.victim(world, |_| true), world.rng.chance(0.5));
                trace!(world, "fault", "{} pauses, before a poll: {before_poll}", Name(victim));
                world.pause(victim, before_poll);
                self.queue.add(until, Step::Resume(victim));
            }
            Fault::SlowDisk => {
                let longest = if self.scenario.has_random_faults() { ms(2000) } else { ms(300) };
                let health = DiskHealth::Slow(world.rng.spread(ms(20)..=longest));
                self.degrade_disk(world, injection, health);
            }
            Fault::HungDisk => self.degrade_disk(world, injection, DiskHealth::Hung),
            Fault::FullDisk => self.degrade_disk(world, injection, DiskHealth::Full),
            Fault::FailedSync => {
                let node = injection.node(world);
                trace!(world, "fault", "{} will fail a sync", Name::from(node));
                world.fail_next_sync(node, until);
            }
            Fault::WallClockJump => {
                world.wall_origin.0 = world.rng.within(0..=1 << 41);
            }
            _ => self.inject_network_fault(world, injection),
        }
    }

    fn stop_one(
        &mut self,
        world: &mut World,
        injection: Injection,
        death: Death,
        fits: fn(Peer) -> bool,
    ) {
        let victim = injection.victim(world, fits);
        self.stop_together(world, [victim], death, injection.until);
    }

    /// Stops processes together. They come back one by one.
    fn stop_together(
        &mut self,
        world: &mut World,
        peers: impl IntoIterator<Item = Peer>,
        death: Death,
        until: Time,
    ) {
        for peer in peers {
            world.stop(peer, death);
            self.queue.add(until + world.rng.spread(ms(1)..=ms(1000)), Step::Start(peer));
        }
    }

    fn degrade_disk(&mut self, world: &mut World, injection: Injection, health: DiskHealth) {
        let victim = injection.victim(world, |peer| !matches!(peer, Peer::Gateway(_)));
        trace!(world, "fault", "{} has a disk that is {health:?}", Name(victim));
        world.set_disk_health(victim, health);
        self.queue.add(injection.until, Step::RestoreDisk(victim));
    }

    /// Draws how long a fault lasts: too short to notice, about as long as a lease or an
    /// arbitration, or much longer.
    fn draw_length(&self, world: &mut World, fault: Fault) -> Duration {
        let rng = &mut world.rng;
        match rng.within(0..=9) {
            _ if fault == Fault::Blip => rng.within(ms(600)..=ms(1000)),
            _ if !self.scenario.has_random_faults() => rng.within(ms(3000)..=ms(9000)),
            0..2 => rng.spread(ms(5)..=ms(700)),
            2..6 => rng.within(ms(700)..=ms(2200)),
            6..9 => rng.within(ms(2200)..=ms(6000)),
            _ => rng.within(ms(6000)..=ms(13_000)),
        }
    }

    fn within_fault_window(&self, time: Time) -> Time {
        time.min(self.scenario.fault_window.end)
    }
}

impl Injection {
    /// The process aimed at if it fits, and otherwise any that does.
    fn victim(self, world: &mut World, fits: fn(Peer) -> bool) -> Peer {
        let any = world.rng.pick(world.topology.peers().filter(|peer| fits(*peer)));
        self.aim.filter(|peer| fits(*peer)).or(any).expect("every role has a process")
    }

    fn node(self, world: &mut World) -> NodeId {
        match self.victim(world, |peer| matches!(peer, Peer::Node(_))) {
            Peer::Node(node) => node,
            _ => unreachable!("only nodes fit"),
        }
    }
}
