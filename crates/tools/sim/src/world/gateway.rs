//! A gateway's process: its folder, and which of its lanes gets each input.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU8;
use std::time::Duration;

use twinsite_protocol::Event;
use twinsite_protocol::gateway::{
    Commons, ConnectionId, Cuts, Gateway, GatewayInput, HostEvent, Owners, PointChanges, Saved,
};
use twinsite_protocol::types::ids::{GatewayId, GroupId, Lane, NodeId, Peer};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::time::Instant;

use super::program::Input;
use super::{Happening, World};
use crate::agenda::{ms, us};
use crate::topology::site_of_gateway;

/// What a gateway's main thread knows in one run.
pub(super) struct Run {
    owners: Owners,
    commons: Commons,
    /// What each lane has inherited, with its latest cuts. Any further lane stays idle.
    parts: Vec<Saved>,
    /// It outlives the run, as the cached directory does.
    placements: BTreeMap<GroupId, Vec<Placement>>,
    connections: BTreeMap<ConnectionId, Lane>,
    /// Each lane's saves, with the node whose commit has caused each, where that can be told.
    saves: BTreeMap<Lane, VecDeque<(PointChanges, Option<NodeId>)>>,
    /// For how long the last run's writes live, if it has said so, and likewise this one's.
    inherited: Option<Duration>,
    bequeathed: Option<Duration>,
}

impl World {
    fn run_of(&mut self, lane: GatewayId) -> &mut Run {
        self.gateway_runs.get_mut(&lane.process()).expect("the gateway has started")
    }

    /// Each run has its own number of lanes.
    fn start_gateway(&mut self, id: GatewayId) {
        let last = self.gateway_runs.remove(&id).map(|it| (it.placements, it.bequeathed));
        let (mut placements, inherited) = last.unwrap_or_default();
        // No promise may depend on a gateway's folder, so it is often empty.
        if self.rng.chance(0.5) {
            self.gateway_folders.remove(&id);
            placements.clear();
        }
        let count = match self.topology.lanes {
            1 => NonZeroU8::MIN,
            most => NonZeroU8::MIN.saturating_add(self.rng.within(0..=most - 1)),
        };
        let mut owners = Owners::new(site_of_gateway(id), count);
        let saved = self.gateway_folders.get(&id).cloned().unwrap_or_default();
        let parts = owners.deal(saved, |group| placements.get(&group).map_or(&[], Vec::as_slice));
        let (commons, connections, saves, bequeathed) = Default::default();
        self.gateway_runs.insert(
            id,
            Run { owners, commons, parts, placements, connections, saves, inherited, bequeathed },
        );
    }

    pub(super) fn boot_gateway(&mut self, id: GatewayId, seed: u64, now: Instant) -> Gateway {
        if id == id.process() {
            self.start_gateway(id);
        }
        let run = self.run_of(id);
        let saved = run.parts.get(usize::from(id.lane().0)).cloned().unwrap_or_default();
        let mut gateway =
            Gateway::new(id, site_of_gateway(id), seed, now, saved, run.commons.clone());
        run.inherited.inspect(|live_for| gateway.succeed(now, *live_for));
        gateway.set_local_reads(self.gateways_read_locally);
        gateway.set_version(self.in_force());
        gateway
    }

    /// Every other run says how long its writes live. A real one drains first, but that must hold at any moment.
    pub(super) fn seal_gateway(&mut self, id: GatewayId) {
        let (now, mut live_for) = (self.now, Vec::new());
        for lane in self.topology.process_of(Peer::Gateway(id)) {
            let Some(own) = self.process(lane).seal(now) else { return };
            live_for.push(own);
        }
        let is_heard = self.process(Peer::Gateway(id)).run % 4 == 1;
        self.run_of(id).bequeathed = live_for.into_iter().max().filter(|_| is_heard);
    }

    /// The lane that has a host's connection, or else the first.
    pub(crate) fn lane_with(&self, gateway: GatewayId, connection: ConnectionId) -> Peer {
        let lane = self.gateway_runs.get(&gateway).and_then(|it| it.connections.get(&connection));
        Peer::Gateway(gateway.with_lane(lane.copied().unwrap_or_default()))
    }

    pub(super) fn tell_gateway(&mut self, id: GatewayId, input: Input) {
        let Some(run) = self.gateway_runs.get_mut(&id) else { return };
        let connection = match &input {
            Input::Gateway(GatewayInput::Placements(group, placements)) => {
                run.placements.insert(*group, placements.clone());
                for lane in self.topology.process_of(Peer::Gateway(id)) {
                    let input = GatewayInput::Placements(*group, placements.clone());
                    self.deliver(lane, Event::Local(Input::Gateway(input)));
                }
                return;
            }
            &Input::Gateway(GatewayInput::LimitWrites(rate)) => {
                for lane in self.topology.process_of(Peer::Gateway(id)) {
                    self.deliver(
                        lane,
                        Event::Local(Input::Gateway(GatewayInput::LimitWrites(rate))),
                    );
                }
                return;
            }
            Input::Gateway(GatewayInput::Limits(limits)) => {
                for lane in self.topology.process_of(Peer::Gateway(id)) {
                    let input = GatewayInput::Limits(limits.clone());
                    self.deliver(lane, Event::Local(Input::Gateway(input)));
                }
                return;
            }
            Input::Gateway(GatewayInput::Host(connection, HostEvent::Connected(handshake))) => {
                let (group, shard) = (handshake.address.group, handshake.address.shard);
                let placements = run.placements.get(&group).map_or(&[][..], Vec::as_slice);
                run.connections.insert(*connection, run.owners.lane_of((group, shard), placements));
                *connection
            }
            Input::Gateway(GatewayInput::Host(connection, _))
            | Input::Request(connection, ..)
            | Input::Payload(connection, _) => *connection,
            _ => unreachable!("no actor tells a gateway that"),
        };
        self.deliver(self.lane_with(id, connection), Event::Local(input));
    }

    pub(super) fn save_cuts(&mut self, lane: GatewayId, cuts: Cuts) {
        let parts = &mut self.run_of(lane).parts;
        parts[usize::from(lane.lane().0)].cuts = cuts;
        let all = parts.iter().flat_map(|it| it.cuts.clone()).collect();
        self.gateway_folders.entry(lane.process()).or_default().cuts = all;
    }

    pub(super) fn begin_save(
        &mut self,
        lane: GatewayId,
        changes: PointChanges,
        cause: Option<NodeId>,
    ) {
        self.run_of(lane).saves.entry(lane.lane()).or_default().push_back((changes, cause));
        let (delay, run) = (self.rng.spread(us(50)..=ms(2)), self.process(Peer::Gateway(lane)).run);
        let delay = if self.turns.is_some() { super::turns::SYNC } else { delay };
        self.after(delay, Happening::SavePoints(lane, run));
    }

    /// Ends the lane's oldest save.
    pub(super) fn save_points(&mut self, lane: GatewayId) {
        let saves = self.run_of(lane).saves.entry(lane.lane()).or_default();
        let (changes, cause) = saves.pop_front().expect("a save has begun");
        self.gateway_folders.entry(lane.process()).or_default().change_points(changes);
        self.process(Peer::Gateway(lane)).saves_for = cause;
        self.deliver(Peer::Gateway(lane), Event::Local(Input::Gateway(GatewayInput::PointsSaved)));
    }
}
