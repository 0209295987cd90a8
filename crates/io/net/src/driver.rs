//! Runs a machine.

use std::convert::Infallible;
use std::future::poll_fn;
use std::task::{Context, Poll};

use tokio::task::coop::unconstrained;
use tokio::time::{Interval, MissedTickBehavior};
use twinsite_protocol::types::time::{Instant, TICK};
use twinsite_protocol::wire::message::Message;
use twinsite_protocol::{Effect, Event, Machine};

use crate::{Arrival, Network, clock};

/// The rest of the process, as a machine's driver sees it. No method may block.
pub trait Environment<M: Machine> {
    /// What stops the process.
    type Error;

    /// Appends a bounded batch of inputs. If there are none, `cx` is woken when there may be.
    /// `machine` has taken all earlier inputs.
    fn poll_inputs(
        &mut self,
        machine: &mut M,
        cx: &mut Context<'_>,
        inputs: &mut Vec<M::Input>,
    ) -> Result<(), Self::Error>;

    /// Appends the inputs that come with every tick.
    fn tick(&mut self, _inputs: &mut Vec<M::Input>) {}

    /// Begins a turn, with the time that the machine will be told.
    fn begin_turn(&mut self, _now: Instant, _machine: &M, _network: &mut Network<Message>) {}

    fn output(&mut self, output: M::Output);

    /// The turn's outputs have been given. What starts now runs beside the sending of its messages.
    fn before_sending(&mut self) {}

    /// Ends a turn. Its messages are on their way.
    fn end_turn(&mut self) {}

    /// Whether to look for events again at once, having found none, instead of sleeping.
    fn should_busy_poll(&mut self) -> bool {
        false
    }
}

/// Runs `machine` until its host fails. It is meant for a task of a single-threaded runtime.
pub async fn drive<M: Machine, H: Environment<M>>(
    machine: M,
    network: Network<Message>,
    environment: H,
) -> Result<Infallible, H::Error> {
    let mut ticks = tokio::time::interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (inputs, events, effects) = Default::default();
    let mut driver = Driver { machine, network, environment, ticks, inputs, events, effects };
    // Turns are bounded already, and the runtime's own budget would only put off their writes.
    unconstrained(async move {
        loop {
            if poll_fn(|cx| driver.poll_events(cx)).await? {
                driver.take_turn();
            }
            // The runtime asks the kernel what is ready, so that the next turn misses no heartbeat.
            tokio::task::yield_now().await;
        }
    })
    .await
}

struct Driver<M: Machine, H> {
    machine: M,
    network: Network<Message>,
    environment: H,
    ticks: Interval,
    inputs: Vec<M::Input>,
    events: Vec<Event<M::Input>>,
    effects: Vec<Effect<M::Output>>,
}

impl<M: Machine, H: Environment<M>> Driver<M, H> {
    /// Whether there is anything for a turn to do.
    fn poll_events(&mut self, cx: &mut Context<'_>) -> Poll<Result<bool, H::Error>> {
        self.network.receive(cx, |arrival| self.events.push(event_of(arrival)));
        self.environment.poll_inputs(&mut self.machine, cx, &mut self.inputs)?;
        let ticked = self.ticks.poll_tick(cx).is_ready();
        if ticked {
            self.environment.tick(&mut self.inputs);
        }
        self.events.extend(self.inputs.drain(..).map(Event::Local));
        // The tick comes last, so that no peer is judged silent while its heartbeat is in the batch.
        self.events.extend(ticked.then_some(Event::Tick));
        if self.events.is_empty() && !self.machine.has_backlog() {
            self.network.flush();
            return if self.environment.should_busy_poll() {
                Poll::Ready(Ok(false))
            } else {
                Poll::Pending
            };
        }
        Poll::Ready(Ok(true))
    }

    fn take_turn(&mut self) {
        // Leases rely on the clock being read after the events arrived.
        let now = clock::now();
        self.environment.begin_turn(now, &self.machine, &mut self.network);
        for event in self.events.drain(..) {
            self.machine.handle(now, event);
        }
        self.machine.poll(now, &mut self.effects);
        for effect in self.effects.extract_if(.., |effect| matches!(effect, Effect::Local(_))) {
            if let Effect::Local(output) = effect {
                self.environment.output(output);
            }
        }
        self.environment.before_sending();
        for effect in self.effects.drain(..) {
            match effect {
                Effect::Dial(peer) => self.network.dial(peer),
                Effect::StopDialling(peer) => self.network.stop_dialling(peer),
                Effect::Close(peer) => self.network.close(peer),
                Effect::Send(peer, message) => self.network.send(peer, &message),
                Effect::Local(_) => unreachable!("the outputs have been given"),
            }
        }
        self.network.flush();
        self.environment.end_turn();
    }
}

fn event_of<Input>(arrival: Arrival<Message>) -> Event<Input> {
    match arrival {
        Arrival::Connected(peer) => Event::Connected(peer),
        Arrival::Disconnected(peer) => Event::Disconnected(peer),
        Arrival::Message(peer, message) => Event::Message(peer, message),
    }
}
