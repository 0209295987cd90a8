//! Runs a state machine on several threads.
//!
//! One pass of the state machine is a **turn**. It reads the clock once, handles a batch of events,
//! gives the local outputs to the [`Environment`], and queues the outgoing messages. Everything that
//! costs in proportion to a payload happens on other threads, before or after the turn.
//!
//! Each **reader thread** reads some of the data lanes, and any other thread may
//! [`submit`](Driver::submit) inputs. Their turns are a [`Stage`]. An idle process thus handles a
//! message on one thread from socket to socket, while in a busy one the state machine stays on its own
//! thread and in that core's cache.
//!
//! The **control thread** reads the heartbeat lanes, and passes on ticks, new connections and the
//! environment's polled inputs. It runs its turns itself, so they wait for at most one other turn.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;
use twinsite_busy_poll::BusyPoll;
use twinsite_protocol::types::time::{Instant, TICK};
use twinsite_protocol::wire::message::Message;
use twinsite_protocol::{Effect, Event, Machine};
use twinsite_stage::Stage;

use crate::{Arrival, Network, Poller, Received, clock};

/// A reader stops while this many events wait for the state machine. That bounds both their memory
/// and the length of a turn.
const EVENTS_QUEUED_MAX: usize = 1024;

/// The state machine's local inputs and outputs, such as the disk or the NBD server. Every method is
/// called with the machine locked, so none may block.
pub trait Environment<M: Machine>: Send + 'static {
    /// A fatal error, which ends [`Driver::run`].
    type Error: From<io::Error> + Send;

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

    /// Called at the start of a turn, with the time that the state machine will be given.
    fn begin_turn(&mut self, _now: Instant, _machine: &M, _network: &mut Network<Message>) {}

    /// Returns the inputs that must come before all others of the turn.
    fn first_inputs(&mut self) -> Vec<M::Input> {
        Vec::new()
    }

    /// Called with each input, before the state machine gets it.
    fn observe(&mut self, _input: &M::Input) {}

    fn output(&mut self, output: M::Output);

    /// Called after the turn's outputs. The work that it returns is done without the lock, once the
    /// turn's messages are on their way.
    fn end_turn(&mut self) -> impl FnOnce() + use<Self, M>;
}

/// A state machine with its network and environment, which any thread may run.
pub struct Driver<M: Machine, E> {
    locked: Arc<Locked<M, E>>,
    turns: Stage<Batch<M::Input>>,
}

/// The events that one thread passes to the state machine at a time.
enum Batch<Input> {
    Received(Vec<Received<Message>>),
    Inputs(Vec<Input>),
}

struct Locked<M: Machine, E> {
    core: Mutex<Core<M, E>>,
    control_thread: Waker,
}

struct Core<M: Machine, E> {
    machine: M,
    network: Network<Message>,
    environment: E,
    effects: Vec<Effect<M::Output>>,
}

/// A turn that has begun, and must be passed to [`Locked::finish`].
struct Turn<'a, M: Machine, E> {
    core: MutexGuard<'a, Core<M, E>>,
    now: Instant,
}

impl<M, E> Driver<M, E>
where
    M: Machine<Input: Send, Output: Send> + Send + 'static,
    E: Environment<M>,
{
    pub fn new(machine: M, network: Network<Message>, environment: E) -> io::Result<Arc<Self>> {
        let control_thread = network.control_waker().clone();
        let core = Mutex::new(Core { machine, network, environment, effects: Vec::new() });
        let locked = Arc::new(Locked { core, control_thread });
        let for_turns = locked.clone();
        let turns = Stage::start("machine", move |batches| for_turns.handle_batches(batches))?;
        Ok(Arc::new(Driver { locked, turns }))
    }

    /// Starts the control thread and the reader threads, and waits until the environment fails.
    pub async fn run(self: Arc<Self>, busy_poll: BusyPoll) -> Result<Infallible, E::Error> {
        let (control, readers) = self.locked.core.lock().network.take_pollers();
        let named = |name: &str| std::thread::Builder::new().name(name.into());
        for poller in readers {
            let driver = self.clone();
            named("net-reader").spawn(move || driver.run_reader(poller, busy_poll))?;
        }
        let (report, failed) = oneshot::channel();
        named("control").spawn(move || drop(report.send(self.locked.run_control(control))))?;
        failed.await.expect("the control thread has panicked")
    }

    /// Passes inputs to the state machine, in order. The caller must bound their number.
    pub fn submit(&self, inputs: Vec<M::Input>) {
        let events = inputs.len();
        self.turns.push([Batch::Inputs(inputs)], events);
        self.turns.run();
    }

    fn run_reader(&self, mut poller: Poller<Message>, mut busy_poll: BusyPoll) {
        loop {
            let batch = poller.receive(busy_poll.should_poll().then_some(Duration::ZERO));
            if !batch.is_empty() {
                let events = batch.iter().map(|received| received.messages.len().max(1)).sum();
                self.turns.push([Batch::Received(batch)], events);
                self.turns.run();
                self.turns.wait_for_room(EVENTS_QUEUED_MAX);
                busy_poll.worked();
            }
        }
    }
}

impl<M: Machine, E: Environment<M>> Locked<M, E> {
    fn handle_batches(&self, batches: &mut Vec<Batch<M::Input>>) {
        let mut turn = Turn::begin(self.core.lock());
        for batch in batches.drain(..) {
            match batch {
                Batch::Received(received) => turn.handle_received(received),
                Batch::Inputs(inputs) => turn.handle_inputs(inputs),
            }
        }
        self.finish(turn);
    }

    fn run_control(&self, mut poller: Poller<Message>) -> Result<Infallible, E::Error> {
        let (mut inputs, mut next_tick) = (Vec::new(), clock::now());
        let cx = &mut Context::from_waker(&self.control_thread);
        let mut is_idle = false;
        loop {
            let timeout = if is_idle { next_tick.since(clock::now()) } else { Duration::ZERO };
            let batch = poller.receive(Some(timeout));
            let mut core = self.core.lock();
            let Core { machine, environment, .. } = &mut *core;
            environment.poll_inputs(machine, cx, &mut inputs)?;
            // A batch of inputs may have been cut short.
            is_idle = inputs.is_empty();
            let ticks = clock::now() >= next_tick;
            if ticks {
                environment.tick(&mut inputs);
            }

            let mut turn = Turn::begin(core);
            let (now, Core { machine, network, .. }) = (turn.now, &mut *turn.core);
            network.poll_changes(cx, |arrival| machine.handle(now, event_of(arrival)));
            turn.handle_received(batch);
            turn.handle_inputs(inputs.drain(..));
            // The tick comes last, so that no peer is judged silent while its heartbeat is in the batch.
            if ticks {
                next_tick = now + TICK;
                turn.core.machine.handle(now, Event::Tick);
            }
            self.finish(turn);
        }
    }

    fn finish(&self, Turn { mut core, now }: Turn<'_, M, E>) {
        let Core { machine, network, environment, effects } = &mut *core;
        machine.poll(now, effects);
        for effect in effects.drain(..) {
            match effect {
                Effect::Dial(peer) => network.dial(peer),
                Effect::StopDialling(peer) => network.stop_dialling(peer),
                Effect::Close(peer) => network.close(peer),
                Effect::Send(peer, message) => network.send(peer, message),
                Effect::Local(output) => environment.output(output),
            }
        }
        let (local_work, write) = (environment.end_turn(), network.flush());
        let has_backlog = machine.has_backlog();
        drop(core);
        write();
        local_work();
        if has_backlog {
            self.control_thread.wake_by_ref();
        }
    }
}

impl<'a, M: Machine, E: Environment<M>> Turn<'a, M, E> {
    fn begin(mut core: MutexGuard<'a, Core<M, E>>) -> Self {
        // Leases rely on the clock being read after the events arrived. Reading it under the lock
        // also keeps it from going back between two turns.
        let now = clock::now();
        let Core { machine, network, environment, .. } = &mut *core;
        environment.begin_turn(now, machine, network);
        let inputs = environment.first_inputs();
        let mut turn = Turn { core, now };
        turn.handle_inputs(inputs);
        turn
    }

    fn handle_received(&mut self, batch: Vec<Received<Message>>) {
        let Core { machine, network, .. } = &mut *self.core;
        for received in batch {
            network.deliver(received, |arrival| machine.handle(self.now, event_of(arrival)));
        }
    }

    fn handle_inputs(&mut self, inputs: impl IntoIterator<Item = M::Input>) {
        for input in inputs {
            self.core.environment.observe(&input);
            self.core.machine.handle(self.now, Event::Local(input));
        }
    }
}

fn event_of<Input>(arrival: Arrival<Message>) -> Event<Input> {
    match arrival {
        Arrival::Connected(peer) => Event::Connected(peer),
        Arrival::Disconnected(peer) => Event::Disconnected(peer),
        Arrival::Message(peer, message) => Event::Message(peer, message),
    }
}
