//! Toy machines, each in a lane of its own, that play ping-pong.

mod common;

use std::task::Context;

use twinsite_net::{Compression, Environment, Network, Options, Threads, clock, drive};
use twinsite_protocol::types::ids::{GatewayId, NodeId, Peer};
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::wire::message::Message;
use twinsite_protocol::{Effect, Event, Machine};

const SERVER: Peer = Peer::Node(NodeId(1));
const RETURNER: Peer = Peer::Node(NodeId(2));
const ROUNDS: usize = 20_000;

/// Returns every message. The server starts the rally, and reports when each message came.
struct Player {
    serves: bool,
    effects: Vec<Effect<Instant>>,
}

impl Machine for Player {
    /// When the input was made.
    type Input = Instant;
    type Output = Instant;

    fn handle(&mut self, now: Instant, event: Event<Instant>) {
        match event {
            Event::Tick if self.serves => self.effects.push(Effect::Dial(RETURNER)),
            Event::Connected(peer) if self.serves => self.effects.push(Effect::Send(peer, ball())),
            Event::Message(peer, message) => {
                self.effects.extend([Effect::Send(peer, message), Effect::Local(now)]);
            }
            Event::Local(made) => assert!(made <= now, "the clock was read too early"),
            _ => {}
        }
    }

    fn due_heartbeats(&self, _: Instant, _: &mut Vec<Peer>) {}

    fn poll(&mut self, _now: Instant, effects: &mut Vec<Effect<Instant>>) {
        effects.append(&mut self.effects);
    }
}

/// Any message will do, so this is the one that is all zeros.
fn ball() -> Message {
    postcard::from_bytes(&[0; 256]).unwrap()
}

/// Stops the game after enough rounds, with the time of each.
struct Umpire {
    rounds: usize,
    hits: Vec<Instant>,
}

impl Environment<Player> for Umpire {
    type Error = Vec<Instant>;

    fn poll_inputs(
        &mut self,
        _: &mut Player,
        _: &mut Context<'_>,
        _: &mut Vec<Instant>,
    ) -> Result<(), Vec<Instant>> {
        if self.hits.len() < self.rounds { Ok(()) } else { Err(std::mem::take(&mut self.hits)) }
    }

    fn tick(&mut self, inputs: &mut Vec<Instant>) {
        inputs.push(clock::now());
    }

    fn output(&mut self, hit: Instant) {
        self.hits.push(hit);
    }
}

#[allow(unsafe_code)]
fn play(me: Peer, listener: Option<std::net::TcpListener>, address: &str) -> Vec<Instant> {
    let address = address.to_owned();
    // SAFETY: the future is `Send`.
    let lane = unsafe { Threads::new(false).start(move || rally(me, listener, address)) };
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(lane.unwrap())
}

async fn rally(me: Peer, listener: Option<std::net::TcpListener>, address: String) -> Vec<Instant> {
    let listener = listener.map(|listener| tokio::net::TcpListener::from_std(listener).unwrap());
    let addresses = [(RETURNER, address)].into();
    let network = Network::start(Options {
        credential: common::credential(me),
        listener,
        addresses,
        cuts_file: None,
        compression: Compression::Off,
        revocations: Default::default(),
        in_force: Default::default(),
    })
    .unwrap();
    let player = Player { serves: me != RETURNER, effects: Vec::new() };
    let rounds = if me != RETURNER { ROUNDS } else { usize::MAX };
    let umpire = Umpire { rounds, hits: Vec::new() };
    let Err(hits) = drive(player, network, umpire).await;
    hits
}

#[test]
fn machines_dial_tick_and_talk() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(|| play(RETURNER, Some(listener), ""));
    // The returner reads this one's messages later in its turns.
    let same_address = address.clone();
    let gateway =
        std::thread::spawn(move || play(Peer::Gateway(GatewayId(1)), None, &same_address));
    let hits = play(SERVER, None, &address);
    assert!(hits.is_sorted() && gateway.join().unwrap().is_sorted());
    let mut trips: Vec<_> = hits.windows(2).map(|pair| pair[1].since(pair[0])).collect();
    trips.sort();
    println!("round trip: p50 {:?}, p99 {:?}", trips[ROUNDS / 2], trips[ROUNDS * 99 / 100]);
}
