//! The life of a process: it starts, takes events, pauses and dies.

use std::collections::VecDeque;
use std::sync::Arc;

use twinsite_protocol::gateway::{GatewayInput, GatewayOutput};
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::config::TailLimit;
use twinsite_protocol::types::ids::{GroupId, NodeId, Peer, WitnessId};
use twinsite_protocol::types::outcome::Failure;
use twinsite_protocol::types::status::ReplicaStatus;
use twinsite_protocol::types::time::{TICK, WallTime};
use twinsite_protocol::wire::message::{
    self, Channel, Concern, GroupMessage, Message, Question, Refusal, Reply, ResyncMessage,
    SnapshotMessage, ViewMessage,
};
use twinsite_protocol::witness::{UnsureGroup, WitnessInput};
use twinsite_protocol::{Effect, Event};

use super::clock::Clock;
use super::program::{Input, Output, Program};
use super::server::Server;
use super::{Happening, Notice, Route, World};
use crate::agenda::{Time, ms, us};
use crate::coverage::Mark;
use crate::topology::Name;
use crate::trace::trace;

/// A process that only exchanges heartbeats is still asked for its status this often.
const TICKS_PER_STATUS: u32 = 8;

/// The share of turns that other groups have nearly used up, as they do in a stampede.
const CROWDED_TURNS: f64 = 0.05;

/// With this share of its ticks, a process is patient for about a quarter of the time.
const STARVED_TICKS: f64 = 0.001;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Death {
    /// Its sockets close and the kernel keeps what it wrote.
    Kill,
    /// Nobody is told, and unsynced writes are lost, torn or reordered.
    PowerLoss,
}

#[derive(Default)]
pub(super) struct Process {
    program: Option<Program>,
    /// Counts starts and deaths, so that one run's timers do not fire in another.
    pub(super) run: u32,
    clock: Clock,
    ticks: u32,
    pause: Pause,
    /// Whether its clock stands still during this pause, as that of a virtual machine can.
    stops_clock: bool,
    /// When it last resumed from a pause in which its clock stood still or its outputs were waiting.
    held_up_until: Time,
    /// What arrived while it was paused.
    inbox: VecDeque<Event<Input>>,
    batch: Batch,
    /// The node whose commit has made a gateway save its points, where that can be told.
    pub(super) saves_for: Option<NodeId>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Pause {
    #[default]
    No,
    /// It will stop once it has handled a message, before it polls.
    Soon,
    Yes,
}

/// The events handled since the last poll.
#[derive(Clone, Copy, Default)]
struct Batch {
    events: u32,
    /// Whether there was more than ticks and heartbeats.
    eventful: bool,
    last_sender: Option<NodeId>,
    ends_save: bool,
    /// Whether the last poll left work, so that the next is due even without an event.
    has_backlog: bool,
}

impl Process {
    /// Seals a gateway's lane that runs.
    pub(super) fn seal(&mut self, now: Time) -> Option<std::time::Duration> {
        let Some(Program::Gateway(server)) = &mut self.program else { return None };
        Some(server.gateway.seal(self.clock.read(now)))
    }
}

impl World {
    pub(super) fn wall_time(&self) -> WallTime {
        WallTime(self.wall_origin.0 + self.now.as_millis() as u64)
    }

    pub(super) fn process(&mut self, peer: Peer) -> &mut Process {
        &mut self.processes[self.topology.index(peer)]
    }

    pub(crate) fn is_up(&self, peer: Peer) -> bool {
        self.processes[self.topology.index(peer)].program.is_some()
    }

    pub(crate) fn is_awake(&self, peer: Peer) -> bool {
        self.is_up(peer) && self.processes[self.topology.index(peer)].pause != Pause::Yes
    }

    /// Whether an answer may have been held up since `time` where the process could not notice it.
    pub(crate) fn was_held_up_since(&self, peer: Peer, time: Time) -> bool {
        self.processes[self.topology.index(peer)].held_up_until > time
    }

    /// What a node would say of its copies at this very moment, even if it is paused.
    pub(crate) fn copies(&self, node: NodeId) -> Vec<ReplicaStatus> {
        let process = &self.processes[self.topology.index(Peer::Node(node))];
        match &process.program {
            Some(Program::Node(node)) => node.status(process.clock.read_for_status(self.now)),
            _ => Vec::new(),
        }
    }

    /// The groups that `twinsite witness` would list as waiting for somebody to vouch.
    pub(crate) fn unsure_groups(&self, witness: WitnessId) -> Vec<UnsureGroup> {
        match &self.processes[self.topology.index(Peer::Witness(witness))].program {
            Some(Program::Witness(witness)) => witness.unsure_groups(),
            _ => Vec::new(),
        }
    }

    pub(crate) fn has_handed_over(&self, node: NodeId) -> bool {
        let process = &self.processes[self.topology.index(Peer::Node(node))];
        matches!(&process.program, Some(Program::Node(node)) if node.has_handed_over())
    }

    /// Starts the whole process. A node's lanes take different times to recover.
    pub(crate) fn start(&mut self, peer: Peer) {
        let lanes = self.topology.process_of(peer);
        if lanes.iter().any(|lane| self.is_up(*lane)) {
            return;
        }
        self.choose_build(peer);
        let Peer::Node(node) = peer else {
            return lanes.into_iter().for_each(|lane| _ = self.boot(lane, None));
        };
        if lanes.iter().any(|lane| self.disk_health(*lane).is_stuck()) {
            return self.notices.push_back(Notice::Aborted(node));
        }
        let seed = self.boot(peer, None);
        self.node_seeds.insert(node.disk(), seed);
        for lane in self.topology.lanes_of(node).filter(|lane| *lane != node) {
            let delay = self.rng.spread(us(10)..=ms(100));
            self.after(delay, Happening::Boot(lane, seed));
        }
    }

    /// Returns the seed of the run.
    pub(super) fn boot(&mut self, peer: Peer, seed: Option<u64>) -> u64 {
        let clock = match peer {
            // A gateway's lanes keep a group's limit by one clock, as they do in a real process.
            Peer::Gateway(id) if self.has_limits && id != id.process() => {
                self.process(Peer::Gateway(id.process())).clock
            }
            _ => Clock::incarnation(&mut self.rng, self.now),
        };
        let (seed, now) = (seed.unwrap_or_else(|| self.rng.seed()), clock.read(self.now));
        trace!(self, "process", "{} starts at {now:?}", Name(peer));
        let program = match peer {
            Peer::Node(id) => Program::Node(Box::new(self.boot_node(id, seed, now))),
            Peer::Witness(id) => Program::Witness(Box::new(self.boot_witness(id, seed, now))),
            Peer::Gateway(id) => {
                Program::Gateway(Box::new(Server::new(self.boot_gateway(id, seed, now))))
            }
        };
        let run = self.process(peer).run + 1;
        *self.process(peer) = Process { program: Some(program), run, clock, ..Process::default() };
        self.after(us(1), Happening::Tick(peer, run));
        if let Peer::Node(node) = peer {
            self.tell_version_soon(node);
        }
        self.notices.push_back(Notice::Started(peer));
        seed
    }

    /// Ends the whole process.
    pub(crate) fn stop(&mut self, peer: Peer, death: Death) {
        if let (Peer::Gateway(id), Death::Kill) = (peer, death) {
            self.seal_gateway(id.process());
        }
        self.topology.process_of(peer).into_iter().for_each(|lane| self.stop_lane(lane, death));
    }

    fn stop_lane(&mut self, peer: Peer, death: Death) {
        match peer {
            Peer::Node(node) => {
                self.node_seeds.remove(&node.disk());
                self.crash_drive(node, death)
            }
            Peer::Witness(witness) => self.crash_cabinet(witness),
            Peer::Gateway(_) => {}
        }
        if self.is_up(peer) {
            trace!(self, "process", "{} stops: {death:?}", Name(peer));
            let run = self.process(peer).run + 1;
            *self.process(peer) = Process { run, ..Process::default() };
            self.unplug(peer, death == Death::Kill);
            self.notices.push_back(Notice::Stopped(peer));
        }
    }

    pub(crate) fn pause(&mut self, peer: Peer, before_poll: bool) {
        if self.is_awake(peer) {
            self.process(peer).pause = if before_poll { Pause::Soon } else { Pause::Yes };
            self.notices.push_back(Notice::Paused(peer));
        }
    }

    /// Pauses the process together with its clock.
    pub(crate) fn freeze(&mut self, peer: Peer, before_poll: bool) {
        self.pause(peer, before_poll);
        let now = self.now;
        let process = self.process(peer);
        process.stops_clock = process.pause != Pause::No;
        if process.pause == Pause::Yes {
            process.clock.stop(now);
        }
    }

    pub(crate) fn resume(&mut self, peer: Peer) {
        if std::mem::take(&mut self.process(peer).pause) == Pause::No {
            return;
        }
        let now = self.now;
        let process = self.process(peer);
        if std::mem::take(&mut process.stops_clock) || process.batch.events > 0 {
            process.held_up_until = now;
        }
        process.clock.resume(now);
        self.notices.push_back(Notice::Resumed(peer));
        self.unfreeze(peer);
        self.poll(peer);
        while let Some(event) = self.process(peer).inbox.pop_front() {
            self.deliver(peer, event);
        }
    }

    /// Gives a process an input from outside. A dead one misses it.
    pub(crate) fn tell(&mut self, peer: Peer, input: Input) {
        match peer {
            Peer::Gateway(id) => self.tell_gateway(id, input),
            _ => self.deliver(peer, Event::Local(input)),
        }
    }

    pub(super) fn tick(&mut self, peer: Peer) {
        let run = self.process(peer).run;
        let lateness = us(self.rng.within(0..=2000));
        self.after(TICK + lateness, Happening::Tick(peer, run));
        if !self.is_awake(peer) {
            return;
        }
        let process = self.process(peer);
        process.batch.eventful |= process.ticks.is_multiple_of(TICKS_PER_STATUS);
        process.ticks += 1;
        match peer {
            Peer::Node(node) => self.watch_drive(node),
            Peer::Witness(_) => {
                let (wall, in_force) = (self.wall_time(), self.in_force());
                let now = self.now;
                let process = self.process(peer);
                if let Some(program) = &mut process.program {
                    for input in [WitnessInput::WallTime(wall), WitnessInput::InForce(in_force)] {
                        program
                            .handle(process.clock.read(now), Event::Local(Input::Witness(input)));
                    }
                }
            }
            Peer::Gateway(_) => {}
        }
        let now = self.now;
        let process = self.process(peer);
        if process.program.as_ref().is_some_and(|it| it.rests(process.clock.read(now))) {
            return;
        }
        if now < self.starves_until && self.rng.chance(STARVED_TICKS) {
            let waited = self.rng.within(ms(100)..=ms(600));
            trace!(self, "process", "{} has waited {waited:?} for a core", Name(peer));
            self.coverage.count(Mark::new("process", "Starved"));
            self.handle(peer, Event::Starved(waited));
        }
        self.read_due_heartbeats(peer);
        self.report_long_messages(peer);
        self.pass_lane_news(peer);
        self.deliver(peer, Event::Tick);
    }

    fn read_due_heartbeats(&mut self, to: Peer) {
        let process = &mut self.processes[self.topology.index(to)];
        let Some(program) = &process.program else { return };
        for from in program.due_heartbeats(process.clock.read(self.now)) {
            for (arrived, mut message) in self.take_unread(Route { from, to }) {
                message.note_wait(self.now - arrived);
                let process = &mut self.processes[self.topology.index(to)];
                let program = process.program.as_mut().expect("it runs");
                program.handle(process.clock.read(self.now), Event::Message(from, message));
            }
        }
    }

    fn pass_lane_news(&mut self, to: Peer) {
        let news_of = |lane| match &self.processes[self.topology.index(lane)].program {
            Some(Program::Node(node)) if lane != to => Some(Arc::new(node.lane_news())),
            _ => None,
        };
        let news = Vec::from_iter(self.topology.process_of(to).into_iter().filter_map(news_of));
        let process = &mut self.processes[self.topology.index(to)];
        if let Some(program) = process.program.as_mut().filter(|_| !news.is_empty()) {
            let input = Input::Node(NodeInput::OtherLanes(news));
            program.handle(process.clock.read(self.now), Event::Local(input));
        }
    }

    /// These events belong to the batch of the tick that follows them.
    fn report_long_messages(&mut self, to: Peer) {
        for from in self.network.senders_of_data(to) {
            if let Some(bytes) = self.partly_arrived(Route { from, to })
                && let process = &mut self.processes[self.topology.index(to)]
                && let Some(program) = &mut process.program
            {
                program.handle(process.clock.read(self.now), Event::Receiving(from, bytes));
                self.coverage.count(Mark::new("net", "Receiving"));
            }
        }
    }

    pub(super) fn deliver(&mut self, peer: Peer, event: Event<Input>) {
        let process = &mut self.processes[self.topology.index(peer)];
        if process.program.is_none() {
            return;
        }
        if process.pause == Pause::Yes {
            return process.inbox.push_back(event);
        }
        if process.pause == Pause::Soon && matches!(event, Event::Message(..)) {
            process.pause = Pause::Yes;
            if process.stops_clock {
                process.clock.stop(self.now);
            }
        }
        if self.turns.is_some() && matches!(peer, Peer::Node(_)) {
            return self.deliver_in_turns(peer, event);
        }
        let (run, first) = (process.run, process.batch.events == 0);
        self.handle(peer, event);
        if self.turns.is_some() || self.rng.chance(0.85) {
            self.poll(peer);
        } else if first {
            let delay = self.rng.spread(us(5)..=ms(1));
            self.after(delay, Happening::Poll(peer, run));
        }
    }

    /// Adds the event to the batch that the next poll ends.
    pub(super) fn handle(&mut self, peer: Peer, event: Event<Input>) {
        let process = &mut self.processes[self.topology.index(peer)];
        if let Some(program) = &mut process.program {
            process.batch.add(&event);
            program.handle(process.clock.read(self.now), event);
        }
    }

    pub(super) fn poll(&mut self, peer: Peer) {
        let process = &mut self.processes[self.topology.index(peer)];
        let Some(program) = &mut process.program else { return };
        if process.pause == Pause::Yes || process.batch.events == 0 && !process.batch.has_backlog {
            return;
        }
        let batch = std::mem::take(&mut process.batch);
        let now = process.clock.read(self.now);
        let is_crowded = self.turns.is_none() && self.rng.chance(CROWDED_TURNS);
        let effects = program.poll(now, is_crowded.then(|| self.rng.within(0..=1)));
        process.batch.has_backlog = program.has_backlog();
        if batch.eventful || batch.has_backlog || effects.iter().any(is_eventful) {
            self.notices.extend(match (peer, &*program) {
                (Peer::Node(id), Program::Node(node)) => {
                    Some(Notice::Copies(id, node.status(process.clock.read_for_status(self.now))))
                }
                (Peer::Witness(id), Program::Witness(witness)) => {
                    Some(Notice::Groups(id, witness.status()))
                }
                _ => None,
            });
        }
        let cause = if batch.ends_save { self.process(peer).saves_for } else { batch.last_sender };
        for effect in effects {
            match (effect, peer) {
                (
                    Effect::Local(Output::Gateway(GatewayOutput::SavePoints(changes))),
                    Peer::Gateway(id),
                ) => {
                    self.begin_save(id, changes, batch.last_sender.filter(|_| batch.events == 1));
                }
                (effect, _) => self.carry_out(peer, effect, cause.filter(|_| batch.events == 1)),
            }
        }
        if self.process(peer).batch.has_backlog {
            self.poll_again(peer);
        }
    }

    /// As a real driver does, it leaves a backlog to the next turn. Events and faults may come first.
    fn poll_again(&mut self, peer: Peer) {
        if self.turns.is_some() && matches!(peer, Peer::Node(_)) {
            return;
        }
        let (run, delay) = (self.process(peer).run, self.rng.spread(us(5)..=ms(1)));
        self.after(delay, Happening::Poll(peer, run));
    }

    pub(super) fn has_backlog(&mut self, peer: Peer) -> bool {
        self.process(peer).batch.has_backlog
    }

    pub(super) fn note_tail_limit(&mut self, group: GroupId, limit: TailLimit) {
        if !self.tail_limits.contains(&(group, limit)) {
            self.tail_limits.push((group, limit));
        }
    }

    fn carry_out(&mut self, from: Peer, effect: Effect<Output>, cause: Option<NodeId>) {
        match (effect, from) {
            (Effect::Dial(to), _) => self.dial(Route { from, to }),
            (Effect::StopDialling(to), _) => self.stop_dialling(Route { from, to }),
            (Effect::Hurry(to, hurries), _) => self.hurry(Route { from, to }, hurries),
            (Effect::Close(to), _) => {
                self.process(from).inbox.retain(|event| !concerns(event, to));
                self.hang_up(Route { from, to }, true);
            }
            (Effect::Send(to, message), _) => {
                self.check_readable(to, &message);
                if message.channel() == Channel::Data {
                    trace!(self, "send", "{}>{} {message:?}", Name(from), Name(to));
                    self.notices.push_back(Notice::Did(from, Mark::of("message", &message)));
                }
                if let Message::Group(_, GroupMessage::Snapshot(.., SnapshotMessage::Held)) =
                    message
                {
                    self.notices.push_back(Notice::Held(Route { from, to }));
                }
                if let Message::Group(group, GroupMessage::Announcement(announcement, _)) = &message
                    && let Some(grant) = &announcement.proposal
                {
                    self.notices.push_back(Notice::Granted(*group, grant.clone()));
                }
                if let (Peer::Node(node), Peer::Gateway(gateway)) = (from, to)
                    && let Message::Group(group, GroupMessage::Reply(_, reply, _)) = &message
                    && matches!(reply, Reply::Done(_) | Reply::Committed(_))
                {
                    self.notices.push_back(Notice::Served(node, gateway.process(), *group));
                }
                if let (Peer::Node(node), Peer::Gateway(gateway)) = (from, to)
                    && let Message::Group(group, GroupMessage::Route(message::Route::Closed, ..)) =
                        &message
                {
                    self.notices.push_back(Notice::TurnedAway(node, gateway, *group));
                }
                if let Message::Group(group, GroupMessage::PeerStatus { peer_status, .. }) =
                    &message
                {
                    peer_status.tail_limits.iter().for_each(|it| self.note_tail_limit(*group, *it));
                }
                if let Message::Group(_, message) = &message
                    && let Some(name) = contention_in(message)
                {
                    self.coverage.count(Mark::new("write", name));
                }
                if let Message::Group(_, GroupMessage::Resync(_, resync)) = &message
                    && matches!(&**resync, ResyncMessage::Chunk { sums, .. } if !sums.is_empty())
                {
                    self.coverage.count(Mark::new("resync", "ChecksumsSent"));
                }
                self.send(Route { from, to }, message);
            }
            (Effect::Local(Output::Node(output)), Peer::Node(node)) => self.submit(node, output),
            (Effect::Local(Output::Witness(output)), Peer::Witness(witness)) => {
                self.file(witness, output);
            }
            (Effect::Local(Output::Gateway(output)), Peer::Gateway(id)) => match output {
                GatewayOutput::Host(connection, effect) => {
                    self.notices.push_back(Notice::Host { connection, effect, from: cause });
                }
                GatewayOutput::Timed(_) => {}
                GatewayOutput::SaveCuts(cuts) => self.save_cuts(id, cuts),
                GatewayOutput::SavePoints(_) => unreachable!("the save has begun already"),
            },
            (Effect::Local(_), _) => unreachable!("an output came from a process of another role"),
        }
    }
}

impl Batch {
    fn add(&mut self, event: &Event<Input>) {
        self.events += 1;
        self.eventful |= match event {
            Event::Tick | Event::Starved(_) => false,
            Event::Message(_, message) => message.channel() == Channel::Data,
            Event::Connected(_) | Event::Disconnected(_) | Event::Local(_) => true,
            Event::Receiving(..) => false,
        };
        self.last_sender = match event {
            Event::Message(Peer::Node(node), message) if message.channel() == Channel::Data => {
                Some(*node)
            }
            _ => None,
        };
        self.ends_save = matches!(event, Event::Local(Input::Gateway(GatewayInput::PointsSaved)));
    }
}

fn is_eventful(effect: &Effect<Output>) -> bool {
    !matches!(effect, Effect::Send(_, message) if message.channel() == Channel::Heartbeat)
}

fn concerns(event: &Event<Input>, peer: Peer) -> bool {
    matches!(event, Event::Connected(other) | Event::Disconnected(other) | Event::Message(other, _)
        if *other == peer)
}

/// What a message shows of writes that overlap.
fn contention_in(message: &GroupMessage) -> Option<&'static str> {
    match message {
        GroupMessage::InView(_, ViewMessage::Numbered(.., Some(_))) => Some("Beneath"),
        GroupMessage::InView(_, ViewMessage::Refused(_, Refusal::Overtaken)) => Some("Overtaken"),
        GroupMessage::Reply(_, Reply::Failed(Failure::Uncovered), _) => Some("Uncovered"),
        GroupMessage::Answer(Question { concern: Concern::Cover(_), .. }, false) => {
            Some("CoverDenied")
        }
        _ => None,
    }
}
