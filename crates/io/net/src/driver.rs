//! The event loop that runs a state machine.
//!
//! One pass of the loop is a **turn**. It collects a bounded batch of messages and local inputs,
//! reads the clock once, and passes the events to the state machine. It then gives the local
//! outputs to the [`Environment`], and writes the outgoing messages with one flush for each peer.

use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::LazyLock;
use std::task::{Context, Poll};
use std::time::Duration;

use twinsite_busy_poll::{Relayed, Rhythm, errands};
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::wire::message::{GroupMessage, Message, ViewMessage};
use twinsite_protocol::{Effect, Event, Machine};

use crate::run_queue::RunQueue;
use crate::threads::here;
use crate::ticks::Ticks;
use crate::{Arrival, Network, clock};

/// How often invalid messages are logged, so that a peer cannot fill the log with them.
const REJECTION_LOG_PERIOD: Duration = Duration::from_secs(1);

/// The state machine's local inputs and outputs, such as the disk or the NBD server. No method may
/// block.
pub trait Environment<M: Machine> {
    /// A fatal error, which ends the event loop.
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

    /// Called at the start of a turn, with the time that the state machine will be given.
    fn begin_turn(&mut self, _now: Instant, _machine: &M, _network: &mut Network<Message>) {}

    fn output(&mut self, output: M::Output);

    /// Called after the turn's outputs and before its messages are sent. Work started here overlaps
    /// the sending. The messages of a lone request go first, since it waits longer for the link than for that.
    fn before_sending(&mut self) {}

    /// Appends the results of that work, if any are there already, as those of a quick [errand](errands) are.
    /// The state machine takes them in the same turn, so what it then sends shares the turn's system calls.
    fn take_completions(&mut self, _inputs: &mut Vec<M::Input>) -> Result<(), Self::Error> {
        Ok(())
    }

    /// Called at the end of a turn, after its messages have been flushed.
    fn end_turn(&mut self) {}

    /// Called when there is nothing for a turn. Returns how soon to look again without being woken, which
    /// must be well under a millisecond.
    fn idle(&mut self) -> Option<Duration> {
        None
    }

    /// Whether the lane's work is a reason for its thread to poll for more instead of sleeping.
    fn gains_by_polling(&self) -> bool {
        true
    }

    /// Called when the lane has come to another thread, whose runtime should now watch its descriptors.
    /// Those that it leaves with the old one still work, but each of their events wakes both threads.
    fn moved(&mut self) {}
}

/// Runs `machine` until its environment fails. It must be a lane of some [`Threads`](crate::Threads).
pub async fn drive<M: Machine, H: Environment<M>>(
    machine: M,
    network: Network<Message>,
    environment: H,
) -> Result<Infallible, H::Error> {
    let (inputs, events, effects) = Default::default();
    let mut driver = Driver {
        machine,
        network,
        environment,
        thread: None,
        awaits_errand: false,
        is_in_view: false,
        ticks: Ticks::default(),
        due_peers: Vec::new(),
        relayed: Relayed::default(),
        next_rejection_log: Instant(0),
        run_queue: RunQueue::of_this_thread(),
        inputs,
        events,
        effects,
    };
    assert!(here::thread().is_some(), "only a lane drives a machine");
    poll_fn(|cx| {
        if std::mem::take(&mut driver.awaits_errand) {
            driver.end_turn(cx)?;
        } else if driver.follow_lane() {
            cx.waker().wake_by_ref();
        } else if driver.poll_events(cx)? {
            driver.begin_turn();
            driver.awaits_errand = errands::is_quick();
            if driver.awaits_errand { here::await_errand() } else { driver.end_turn(cx)? }
        } else {
            driver.rest(cx);
        }
        Poll::Pending
    })
    .await
}

struct Driver<M: Machine, H> {
    machine: M,
    network: Network<Message>,
    environment: H,
    thread: Option<usize>,
    /// Whether a turn has begun, and ends once the thread has run an errand.
    awaits_errand: bool,
    /// Whether this turn has brought a message of a view.
    is_in_view: bool,
    ticks: Ticks,
    /// It is empty between ticks, and is kept for its capacity.
    due_peers: Vec<Peer>,
    relayed: Relayed,
    next_rejection_log: Instant,
    run_queue: RunQueue,
    inputs: Vec<M::Input>,
    events: Vec<Event<M::Input>>,
    effects: Vec<Effect<M::Output>>,
}

impl<M: Machine, H: Environment<M>> Driver<M, H> {
    /// Returns whether the lane has come to another thread, which has then yet to ask the kernel about it.
    fn follow_lane(&mut self) -> bool {
        let has_moved = std::mem::replace(&mut self.thread, here::thread()) != self.thread;
        if has_moved {
            self.network.move_here();
            self.ticks.forget_alarm();
            self.run_queue = RunQueue::of_this_thread();
            self.environment.moved();
        }
        has_moved
    }

    /// Collects events, and returns whether there is work for a turn.
    fn poll_events(&mut self, cx: &mut Context<'_>) -> Result<bool, H::Error> {
        self.network.receive(cx, |arrival| self.events.push(event_of(arrival)));
        self.environment.poll_inputs(&mut self.machine, cx, &mut self.inputs)?;
        let ticked = self.ticks.take_if_due(self.machine.rests_until());
        if ticked {
            self.machine.due_heartbeats(clock::now(), &mut self.due_peers);
            for peer in self.due_peers.drain(..) {
                self.network.receive_hushed(peer, |arrival| self.events.push(event_of(arrival)));
            }
            self.network.close_untrusted(|arrival| self.events.push(event_of(arrival)));
            self.environment.tick(&mut self.inputs);
            let receiving = self.network.receiving();
            self.events.extend(receiving.map(|(peer, bytes)| Event::Receiving(peer, bytes)));
            self.events.extend(self.run_queue.long_wait().map(Event::Starved));
        }
        self.events.extend(self.inputs.drain(..).map(Event::Local));
        // The tick comes last, so that no peer is judged silent while its heartbeat is in the batch.
        self.events.extend(ticked.then_some(Event::Tick));
        Ok(!self.events.is_empty() || self.machine.has_backlog())
    }

    fn rest(&mut self, cx: &mut Context<'_>) {
        self.network.flush();
        if let Some(delay) = self.environment.idle() {
            here::put_off(delay);
        }
        if self.ticks.wake(cx, self.machine.rests_until()).is_err() {
            cx.waker().wake_by_ref();
        }
    }

    fn begin_turn(&mut self) {
        static RHYTHM: LazyLock<Rhythm> = LazyLock::new(Rhythm::default);
        let messages = || self.events.iter().filter_map(group_message);
        self.is_in_view = messages().any(|it| matches!(it, GroupMessage::InView(..)));
        here::count_requests(messages().filter(|it| is_step_of_request(it)).count());
        if messages().any(brings_request) {
            here::with_busy_poll(|it| it.arrived(&RHYTHM));
        }
        // Leases rely on the clock being read after the events arrived.
        let now = clock::now();
        self.environment.begin_turn(now, &self.machine, &mut self.network);
        self.run_machine(now);
        self.log_rejections(now);
    }

    fn end_turn(&mut self, cx: &mut Context<'_>) -> Result<(), H::Error> {
        self.environment.take_completions(&mut self.inputs)?;
        if !self.inputs.is_empty() {
            self.events.extend(self.inputs.drain(..).map(Event::Local));
            self.run_machine(clock::now());
        }
        let relayed = std::mem::take(&mut self.relayed);
        if (self.is_in_view || relayed != Relayed::default()) && self.environment.gains_by_polling()
        {
            here::with_busy_poll(|it| it.relayed(relayed));
        }
        self.network.flush();
        self.environment.end_turn();
        // The thread asks the kernel first, so the next turn sees every heartbeat that has arrived.
        cx.waker().wake_by_ref();
        Ok(())
    }

    fn run_machine(&mut self, now: Instant) {
        let is_lone_request = matches!(
            self.events[..],
            [Event::Message(_, Message::Group(_, GroupMessage::Request(..)))]
        );
        self.machine.expect(&self.events);
        for event in self.events.drain(..) {
            if let Event::Message(_, message) = &event {
                note_relayed(&mut self.relayed, message);
            }
            self.machine.handle(now, event);
        }
        self.machine.poll(now, &mut self.effects);
        // A witness's leases rely on the outputs being given before any message is sent.
        for effect in self.effects.extract_if(.., |effect| matches!(effect, Effect::Local(_))) {
            if let Effect::Local(output) = effect {
                self.environment.output(output);
            }
        }
        if is_lone_request {
            self.pass_to_network();
            self.network.flush();
        }
        self.environment.before_sending();
        self.pass_to_network();
    }

    fn pass_to_network(&mut self) {
        for effect in &self.effects {
            match *effect {
                Effect::Dial(peer) => self.network.dial(peer),
                Effect::StopDialling(peer) => self.network.stop_dialling(peer),
                Effect::Hurry(peer, hurries) => self.network.hurry(peer, hurries),
                Effect::Close(peer) => self.network.close(peer),
                Effect::Send(peer, ref message) => {
                    note_relayed(&mut self.relayed, message);
                    self.network.send(peer, message);
                }
                Effect::Local(_) => unreachable!("the outputs have been given"),
            }
        }
        self.effects.clear();
    }

    fn log_rejections(&mut self, now: Instant) {
        if now >= self.next_rejection_log {
            self.next_rejection_log = now + REJECTION_LOG_PERIOD;
            for (peer, rejection) in self.machine.take_rejections() {
                tracing::warn!(?peer, ?rejection, "a message was invalid");
            }
        }
    }
}

fn group_message<Input>(event: &Event<Input>) -> Option<&GroupMessage> {
    let Event::Message(_, Message::Group(_, message)) = event else { return None };
    Some(message)
}

/// A request brings each process on its way one such message, however its turns are batched.
fn is_step_of_request(message: &GroupMessage) -> bool {
    brings_request(message)
        || matches!(message, GroupMessage::Reply(..) | GroupMessage::RaiseFurther(_))
}

fn brings_request(message: &GroupMessage) -> bool {
    matches!(
        message,
        GroupMessage::Request(..)
            | GroupMessage::InView(_, ViewMessage::Append(..) | ViewMessage::Forward(_))
    )
}

fn note_relayed(relayed: &mut Relayed, message: &Message) {
    relayed.request |= matches!(message, Message::Group(_, GroupMessage::Request(..)));
    relayed.reply |= matches!(message, Message::Group(_, GroupMessage::Reply(..)));
}

fn event_of<Input>(arrival: Arrival<Message>) -> Event<Input> {
    match arrival {
        Arrival::Connected(peer) => Event::Connected(peer),
        Arrival::Disconnected(peer) => Event::Disconnected(peer),
        Arrival::Message(peer, message) => Event::Message(peer, message),
    }
}
