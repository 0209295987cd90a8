//! The NBD threads. Each serves its own volumes, and runs the state machine with their requests.

use std::io;
use std::rc::Rc;
use std::sync::Arc;

use tokio::runtime::{Builder, LocalOptions};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio::task::{spawn_local, yield_now};
use tokio::time::{MissedTickBehavior, interval};
use twinsite_busy_poll::BusyPoll;
use twinsite_nbd::{Limits, ServerPart, Tls};
use twinsite_net::{Driver, clock};
use twinsite_protocol::gateway::{Gateway, GatewayInput, GatewayOutput, Tag};
use twinsite_protocol::types::time::LEASE;

use super::Shared;
use super::backend::NbdBackend;
use super::environment::GatewayEnvironment;

/// Carries a thread's answers. It is bounded by the requests that the thread has outstanding.
pub(super) type AnswerSender = UnboundedSender<Vec<GatewayOutput>>;

/// Identifies an NBD thread. It is the top bits of each tag that the thread makes.
#[derive(Clone, Copy)]
pub(super) struct ThreadIndex(pub(super) usize);

impl ThreadIndex {
    const SHIFT: u32 = 52;

    pub(super) fn of(tag: Tag) -> ThreadIndex {
        ThreadIndex((tag.0 >> ThreadIndex::SHIFT) as usize)
    }

    pub(super) fn first_tag(self) -> Tag {
        Tag((self.0 as u64) << ThreadIndex::SHIFT)
    }
}

/// Everything that one NBD thread starts with.
pub(super) struct NbdThread {
    pub(super) index: ThreadIndex,
    pub(super) part: ServerPart,
    pub(super) tls: Tls,
    pub(super) limits: Limits,
    pub(super) answers: UnboundedReceiver<Vec<GatewayOutput>>,
    pub(super) shared: Arc<Shared>,
    pub(super) driver: Arc<Driver<Gateway, GatewayEnvironment>>,
    pub(super) busy_poll: BusyPoll,
}

impl NbdThread {
    pub(super) fn spawn(self) -> io::Result<()> {
        let run = move || {
            let runtime = Builder::new_current_thread()
                .enable_all()
                .build_local(LocalOptions::default())
                .expect("a process that is starting can create a runtime");
            // It runs as a task, because waking the `block_on` future would cost a system call.
            runtime.block_on(runtime.spawn_local(self.run())).expect("a panic aborts the process");
        };
        std::thread::Builder::new().name("nbd".into()).spawn(run).map(drop)
    }

    async fn run(self) {
        let NbdThread { index, part, tls, limits, mut answers, shared, driver, mut busy_poll } =
            self;
        let backend = Rc::new(NbdBackend::new(shared.clone(), index));
        spawn_local(backend.clone().follow_directory());
        spawn_local(twinsite_nbd::serve(part, Some(tls), backend.clone(), limits));

        let (mut inputs, mut next_report) = (Vec::new(), clock::now());
        let mut stay_awake = interval(LEASE / 4);
        stay_awake.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                Some(batch) = answers.recv() => {
                    backend.handle_answers(batch);
                    busy_poll.worked();
                }
                () = backend.has_inputs() => busy_poll.worked(),
                _ = stay_awake.tick() => {}
                () = yield_now(), if busy_poll.should_poll() => {}
            }
            backend.take_inputs(&mut inputs);
            // The state machine runs on other threads too. Without these reports it would go on sending
            // writes while this thread is stalled, and cannot see that their hosts have left.
            let now = clock::now();
            if now >= next_report {
                next_report = now + LEASE / 8;
                inputs.push(GatewayInput::Awake(index.0, now));
            }
            if !inputs.is_empty() {
                let next = Vec::with_capacity(inputs.len());
                driver.submit(std::mem::replace(&mut inputs, next));
            }
        }
    }
}
