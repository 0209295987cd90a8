//! A gateway with a stand-in for its NBD server, which holds what each host has sent until the state
//! machine admits it. A registered host is then asked for a write's payload, by a [`HostEffect::Admitted`].

use std::collections::{BTreeMap, VecDeque};

use twinsite_protocol::gateway::{
    ConnectionId, Demand, Gateway, GatewayInput, GatewayOutput, HostEffect, HostEvent, HostRequest,
    Identity, Tag,
};
use twinsite_protocol::machine::Rejection;
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::outcome::Failure;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::{Effect, Event, Machine};

pub(super) enum ServerInput {
    Gateway(GatewayInput),
    /// It is answered even if its connection ends first, once it can no longer take effect.
    Request(ConnectionId, Tag, HostRequest),
    Payload(ConnectionId, Tag),
}

pub(super) struct Server {
    pub(super) gateway: Gateway,
    sockets: BTreeMap<ConnectionId, Socket>,
    /// The answers to requests that the state machine never had, and the requests for payloads.
    refusals: Vec<GatewayOutput>,
}

#[derive(Default)]
struct Socket {
    is_accepted: bool,
    unread: VecDeque<(Tag, HostRequest, Demand)>,
    /// Whether the first of those has been announced.
    has_announced: bool,
    /// How many checks the host has passed since its last reply.
    checks: usize,
    /// The writes whose payloads have been asked for. Only a registered host has the list.
    fetching: Option<Vec<(Tag, HostRequest, Demand)>>,
}

impl Server {
    pub(super) fn new(gateway: Gateway) -> Server {
        Server { gateway, sockets: BTreeMap::new(), refusals: Vec::new() }
    }

    fn refuse(&mut self, id: ConnectionId, tag: Tag, failure: Failure) {
        let done = HostEffect::Done { tag, result: Err(failure), is_unserved: false };
        self.refusals.push(GatewayOutput::Host(id, done));
    }

    fn take_event(&mut self, now: Instant, id: ConnectionId, mut event: HostEvent) {
        match (&mut event, self.sockets.get_mut(&id)) {
            (HostEvent::Connected(handshake), _) => {
                let fetching = matches!(handshake.identity, Identity::Host { .. }).then(Vec::new);
                self.sockets.insert(id, Socket { fetching, ..Socket::default() });
            }
            (_, None) => return,
            (HostEvent::Gone { answered }, _) => {
                return self.close(now, id, *answered, Failure::Unavailable);
            }
            (HostEvent::Seen { checks, .. }, Some(socket)) => {
                socket.checks += 1;
                *checks = socket.checks;
            }
            _ => {}
        }
        tell(&mut self.gateway, now, id, event);
    }

    fn close(&mut self, now: Instant, id: ConnectionId, answered: bool, failure: Failure) {
        if let Some(socket) = self.sockets.remove(&id) {
            socket
                .fetching
                .into_iter()
                .flatten()
                .chain(socket.unread)
                .for_each(|(tag, ..)| self.refuse(id, tag, failure));
            tell(&mut self.gateway, now, id, HostEvent::Gone { answered });
        }
    }

    /// Passes on as many requests as are admitted. Returns whether the state machine has had news.
    fn read_sockets(&mut self, now: Instant) -> bool {
        let mut has_news = false;
        for (&id, socket) in self.sockets.iter_mut().filter(|(_, it)| it.is_accepted) {
            while let Some(&(_, _, demand)) = socket.unread.front() {
                let event = if !socket.has_announced {
                    HostEvent::Announced { demand, checks: socket.checks }
                } else if self.gateway.is_admitted(id) {
                    let (tag, request, _) = socket.unread.pop_front().expect("it was announced");
                    match socket.fetching.as_mut().filter(|_| demand.writes) {
                        None => HostEvent::Sent(tag, request, now.since(demand.since)),
                        Some(fetching) => {
                            fetching.push((tag, request, demand));
                            self.refusals.push(GatewayOutput::Host(id, HostEffect::Admitted));
                            HostEvent::Fetching(tag)
                        }
                    }
                } else {
                    break;
                };
                (socket.has_announced, has_news) = (!socket.has_announced, true);
                tell(&mut self.gateway, now, id, event);
            }
        }
        has_news
    }

    fn shed_overdue(&mut self, now: Instant) {
        let mut overdue = Vec::new();
        for (&id, socket) in &mut self.sockets {
            let is_overdue = |it: &mut (_, _, Demand)| self.gateway.is_overdue(now, id, it.2);
            let unfetched =
                socket.fetching.as_mut().map(|it| Vec::from_iter(it.extract_if(.., is_overdue)));
            for (tag, ..) in unfetched.unwrap_or_default() {
                overdue.push((id, tag));
                tell(&mut self.gateway, now, id, HostEvent::Unfetched(tag));
            }
            while let Some((tag, ..)) =
                socket.unread.pop_front_if(|it| self.gateway.is_overdue(now, id, it.2))
            {
                overdue.push((id, tag));
                if std::mem::take(&mut socket.has_announced) {
                    tell(&mut self.gateway, now, id, HostEvent::Withdrawn);
                }
            }
        }
        overdue.into_iter().for_each(|(id, tag)| self.refuse(id, tag, Failure::Unavailable));
    }
}

fn tell(gateway: &mut Gateway, now: Instant, id: ConnectionId, event: HostEvent) {
    gateway.handle(now, Event::Local(GatewayInput::Host(id, event)));
}

impl Machine for Server {
    type Input = ServerInput;
    type Output = GatewayOutput;

    fn handle(&mut self, now: Instant, event: Event<ServerInput>) {
        match event {
            Event::Local(ServerInput::Request(id, tag, request)) => {
                let demand = request.demand(now);
                match self.sockets.get_mut(&id) {
                    Some(socket) => socket.unread.push_back((tag, request, demand)),
                    None => self.refuse(id, tag, Failure::Unavailable),
                }
            }
            Event::Local(ServerInput::Payload(id, tag)) => {
                let fetching = self.sockets.get_mut(&id).and_then(|it| it.fetching.as_mut());
                if let Some((_, request, demand)) =
                    fetching.and_then(|it| it.extract_if(.., |it| it.0 == tag).next())
                {
                    tell(
                        &mut self.gateway,
                        now,
                        id,
                        HostEvent::Sent(tag, request, now.since(demand.since)),
                    );
                }
            }
            Event::Local(ServerInput::Gateway(GatewayInput::Host(id, event))) => {
                self.take_event(now, id, event);
            }
            Event::Local(ServerInput::Gateway(it)) => self.gateway.handle(now, Event::Local(it)),
            Event::Tick => {
                self.gateway.handle(now, Event::Tick);
                self.shed_overdue(now);
            }
            event => self.gateway.handle(now, super::program::common(event)),
        }
    }

    fn due_heartbeats(&self, now: Instant, peers: &mut Vec<Peer>) {
        self.gateway.due_heartbeats(now, peers);
    }

    fn poll(&mut self, now: Instant, effects: &mut Vec<Effect<GatewayOutput>>) {
        self.read_sockets(now);
        loop {
            let (first, sockets) = (effects.len(), self.sockets.len());
            self.gateway.poll(now, effects);
            for effect in &effects[first..] {
                let Effect::Local(GatewayOutput::Host(id, effect)) = effect else { continue };
                match (effect, self.sockets.get_mut(id)) {
                    (HostEffect::Greet(Ok(_)), Some(socket)) => socket.is_accepted = true,
                    (HostEffect::Greet(Err(failure)), _) => self.close(now, *id, false, *failure),
                    (HostEffect::Done { .. }, Some(socket)) => socket.checks = 0,
                    _ => {}
                }
            }
            if !self.read_sockets(now) && self.sockets.len() == sockets {
                effects.retain(|it| {
                    !matches!(it, Effect::Local(GatewayOutput::Host(_, HostEffect::Admitted)))
                });
                return effects.extend(self.refusals.drain(..).map(Effect::Local));
            }
        }
    }

    fn take_rejections(&mut self) -> BTreeMap<Peer, Rejection> {
        self.gateway.take_rejections()
    }
}
