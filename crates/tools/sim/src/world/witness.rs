//! A witness's process: its lanes, which share one disk, and the mail between them.

use std::collections::{BTreeMap, VecDeque};

use twinsite_protocol::types::ids::{Lane, Peer};
use twinsite_protocol::types::status::GroupStatus;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::witness::{
    Mail, SaveId, UnsureGroup, Witness, WitnessInput, WitnessLanes, WitnessOutput,
};
use twinsite_protocol::{Effect, Event, Machine, Rejection};

use crate::rng::Rng;

/// How often mail wakes its lane. Otherwise it waits, at the longest for the lane's next event.
const PROMPT_MAIL: f64 = 0.8;

pub(super) struct WitnessProcess {
    count: WitnessLanes,
    lanes: Vec<(Witness, Vec<Mail>)>,
    rng: Rng,
    /// The saves that follow the `durable` ones, each with the id that its lane knows it by.
    unsaved: VecDeque<(Lane, SaveId)>,
    durable: u64,
}

impl WitnessProcess {
    pub(super) fn new(count: WitnessLanes, seed: u64, start: impl Fn(Lane) -> Witness) -> Self {
        let lanes = count.all().map(|lane| (start(lane), Vec::new())).collect();
        WitnessProcess { count, lanes, rng: Rng::new(seed), unsaved: VecDeque::new(), durable: 0 }
    }

    pub(super) fn status(&self) -> Vec<GroupStatus> {
        self.lanes.iter().flat_map(|(it, _)| it.status()).collect()
    }

    pub(super) fn unsure_groups(&self) -> Vec<UnsureGroup> {
        self.lanes.iter().flat_map(|(it, _)| it.unsure_groups()).collect()
    }

    fn give(&mut self, now: Instant, lane: Lane, event: Event<WitnessInput>) {
        let (witness, inbox) = &mut self.lanes[usize::from(lane.0)];
        inbox.drain(..).for_each(|mail| witness.receive(now, mail));
        witness.handle(now, event);
    }

    fn handle_saved(&mut self, now: Instant, SaveId(last): SaveId) {
        let count = last - std::mem::replace(&mut self.durable, last);
        let saved = BTreeMap::from_iter(self.unsaved.drain(..count as usize));
        for lane in self.count.all() {
            let input = saved.get(&lane).copied().map(WitnessInput::Saved);
            self.give(now, lane, Event::Local(input.unwrap_or(WitnessInput::SaveBegun)));
        }
    }
}

impl Machine for WitnessProcess {
    type Input = WitnessInput;
    type Output = WitnessOutput;

    fn handle(&mut self, now: Instant, event: Event<WitnessInput>) {
        match event {
            Event::Connected(peer)
            | Event::Disconnected(peer)
            | Event::Message(peer, _)
            | Event::Receiving(peer, _) => self.give(now, self.count.of_peer(peer), event),
            Event::Starved(waited) => {
                self.count.all().for_each(|lane| self.give(now, lane, Event::Starved(waited)))
            }
            Event::Tick => self.count.all().for_each(|lane| self.give(now, lane, Event::Tick)),
            Event::Local(WitnessInput::Saved(last)) => self.handle_saved(now, last),
            Event::Local(input) => {
                for (lane, part) in input.among(self.count) {
                    self.give(now, lane, Event::Local(part));
                }
            }
        }
    }

    fn due_heartbeats(&self, now: Instant, peers: &mut Vec<Peer>) {
        self.lanes.iter().for_each(|(it, _)| it.due_heartbeats(now, peers));
    }

    fn poll(&mut self, now: Instant, effects: &mut Vec<Effect<WitnessOutput>>) {
        self.poll_groups(now, usize::MAX, effects);
    }

    fn poll_groups(&mut self, now: Instant, most: usize, effects: &mut Vec<Effect<WitnessOutput>>) {
        let (mut due, mut made) = (VecDeque::from_iter(self.count.all()), Vec::new());
        while let Some(lane) = due.pop_front() {
            let (witness, inbox) = &mut self.lanes[usize::from(lane.0)];
            if self.rng.chance(PROMPT_MAIL) {
                inbox.drain(..).for_each(|mail| witness.receive(now, mail));
            }
            witness.poll_groups(now, most, &mut made);
            for effect in made.drain(..) {
                match effect {
                    Effect::Local(WitnessOutput::Post(all)) => {
                        for (to, mail) in all {
                            self.lanes[usize::from(to.0)].1.push(mail);
                            due.push_back(to);
                        }
                    }
                    Effect::Local(WitnessOutput::Save(id, group, change)) => {
                        self.unsaved.push_back((lane, id));
                        let id = SaveId(self.durable + self.unsaved.len() as u64);
                        effects.push(Effect::Local(WitnessOutput::Save(id, group, change)));
                    }
                    other => effects.push(other),
                }
            }
        }
    }

    fn has_backlog(&self) -> bool {
        self.lanes.iter().any(|(it, _)| it.has_backlog())
    }

    fn take_rejections(&mut self) -> BTreeMap<Peer, Rejection> {
        self.lanes.iter_mut().flat_map(|(it, _)| it.take_rejections()).collect()
    }
}
