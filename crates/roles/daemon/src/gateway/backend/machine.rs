//! The gateway's state machine, which the front ends share with the event loop.
//!
//! A connection gives it each event at once, and so learns without a turn of the loop that a request
//! is admitted. Only the loop polls it. A save that ends at once releases its writes in the same poll.

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeMap;
use std::task::{Context, Waker};
use std::time::Duration;

use twinsite_net::clock;
use twinsite_protocol::gateway::{
    ConnectionId, Gateway, GatewayInput, GatewayOutput, HostEvent, PointChanges,
};
use twinsite_protocol::machine::Rejection;
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::types::version::Version;
use twinsite_protocol::{Effect, Event, Machine};

use crate::gateway::points::Saves;

pub(in crate::gateway) struct SharedMachine {
    gateway: RefCell<Gateway>,
    pub(in crate::gateway) saves: Saves,
    /// Whether it has had an input since it was last polled.
    is_stirred: Cell<bool>,
    event_loop: Cell<Option<Waker>>,
}

impl SharedMachine {
    pub(super) fn new(gateway: Gateway, saves: Saves) -> SharedMachine {
        let (is_stirred, event_loop) = Default::default();
        SharedMachine { gateway: gateway.into(), saves, is_stirred, event_loop }
    }

    pub(super) fn get(&self) -> Ref<'_, Gateway> {
        self.gateway.borrow()
    }

    pub(super) fn set_version(&self, in_force: Version) {
        self.gateway.borrow_mut().set_version(in_force);
    }

    pub(super) fn seal(&self) -> Duration {
        self.gateway.borrow_mut().seal(clock::now())
    }

    pub(super) fn tell(&self, input: GatewayInput) {
        self.tell_at(clock::now(), input);
    }

    /// `now` must have been read since the caller last awaited anything.
    pub(super) fn tell_of_host(&self, now: Instant, connection: ConnectionId, event: HostEvent) {
        self.tell_at(now, GatewayInput::Host(connection, event));
    }

    fn tell_at(&self, now: Instant, input: GatewayInput) {
        self.gateway.borrow_mut().handle(now, Event::Local(input));
        self.stir();
    }

    /// Gives the event loop another turn.
    pub(super) fn stir(&self) {
        self.is_stirred.set(true);
        if let Some(event_loop) = self.event_loop.take() {
            event_loop.wake();
        }
    }

    /// Runs a step of the event loop that gives inputs. The next input after those wakes the loop.
    pub(super) fn take_inputs(&self, cx: &mut Context<'_>, step: impl FnOnce(&mut Context<'_>)) {
        self.event_loop.take();
        step(cx);
        self.event_loop.set(Some(cx.waker().clone()));
    }
}

/// A poll asks for one at most.
fn take_save(effects: &mut Vec<Effect<GatewayOutput>>) -> Option<PointChanges> {
    let is_save = |it: &mut _| matches!(it, Effect::Local(GatewayOutput::SavePoints(_)));
    match effects.extract_if(.., is_save).next()? {
        Effect::Local(GatewayOutput::SavePoints(changes)) => Some(changes),
        _ => None,
    }
}

impl Machine for &SharedMachine {
    type Input = GatewayInput;
    type Output = GatewayOutput;

    fn handle(&mut self, now: Instant, event: Event<GatewayInput>) {
        self.gateway.borrow_mut().handle(now, event);
    }

    fn poll(&mut self, now: Instant, effects: &mut Vec<Effect<GatewayOutput>>) {
        self.is_stirred.set(false);
        let mut gateway = self.gateway.borrow_mut();
        gateway.poll(now, effects);
        while let Some(changes) = take_save(effects)
            && self.saves.begin(&changes)
        {
            let now = clock::now();
            gateway.handle(now, Event::Local(GatewayInput::PointsSaved));
            gateway.poll(now, effects);
        }
    }

    fn has_backlog(&self) -> bool {
        self.is_stirred.get()
    }

    fn due_heartbeats(&self, now: Instant, peers: &mut Vec<Peer>) {
        self.get().due_heartbeats(now, peers);
    }

    fn take_rejections(&mut self) -> BTreeMap<Peer, Rejection> {
        self.gateway.borrow_mut().take_rejections()
    }

    fn round_trip(&self, peer: Peer) -> Option<Duration> {
        self.get().round_trip(peer)
    }
}
