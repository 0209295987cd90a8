//! The gateway's side of the state machine's lock: it sorts the answers by thread, and keeps the
//! metrics.

use std::io;
use std::sync::Arc;
use std::task::Context;

use smallvec::SmallVec;
use twinsite_net::{Environment, Network};
use twinsite_protocol::gateway::{Gateway, GatewayInput, GatewayOutput};
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::wire::message::Message;

use super::Shared;
use super::threads::{AnswerSender, ThreadIndex};
use crate::monitor::Monitor;

pub(super) struct GatewayEnvironment {
    shared: Arc<Shared>,
    monitor: Monitor,
    /// For each NBD thread, its channel and the answers of this turn.
    threads: Vec<(AnswerSender, Vec<GatewayOutput>)>,
}

impl GatewayEnvironment {
    pub(super) fn new(shared: Arc<Shared>, monitor: Monitor, threads: Vec<AnswerSender>) -> Self {
        let threads = threads.into_iter().map(|sender| (sender, Vec::new())).collect();
        GatewayEnvironment { shared, monitor, threads }
    }
}

impl Environment<Gateway> for GatewayEnvironment {
    type Error = io::Error;

    fn poll_inputs(
        &mut self,
        _: &mut Gateway,
        _: &mut Context<'_>,
        _: &mut Vec<GatewayInput>,
    ) -> io::Result<()> {
        Ok(())
    }

    fn tick(&mut self, _: &mut Vec<GatewayInput>) {
        self.monitor.copy_requests(&self.shared.requests.lock());
    }

    fn begin_turn(&mut self, now: Instant, gateway: &Gateway, network: &mut Network<Message>) {
        let resuming = gateway.is_resuming(now);
        if *self.shared.resuming.borrow() != resuming {
            self.shared.resuming.send_replace(resuming);
        }
        self.monitor.begin_turn(now, gateway, network);
    }

    fn first_inputs(&mut self) -> Vec<GatewayInput> {
        self.shared.placements.take_changes()
    }

    fn output(&mut self, output: GatewayOutput) {
        match output {
            GatewayOutput::Done(tag, _) => self.threads[ThreadIndex::of(tag).0].1.push(output),
            GatewayOutput::Timed(times) => self.monitor.metrics.write_stages.record(&times),
        }
    }

    fn end_turn(&mut self) -> impl FnOnce() + use<> {
        let due = self.threads.iter_mut().filter(|(_, answers)| !answers.is_empty());
        let batches: SmallVec<[_; 4]> =
            due.map(|(sender, answers)| (sender.clone(), std::mem::take(answers))).collect();
        // A send fails only while the process is exiting.
        move || batches.into_iter().for_each(|(sender, answers)| drop(sender.send(answers)))
    }
}
