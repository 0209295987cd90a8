//! Answers queries. A small read that is cached is answered on the caller's thread, and every other
//! query goes to a thread that may block.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};

use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::store::{Asker, QueryId};

use super::lock;
use super::threads::{Context, Threads};
use crate::disk::DiskError;
use crate::store::PendingRead;

/// How many of the hosts' reads may wait for the disk at once.
const HOST_READERS: usize = 16;

/// How many of the node's own queries are worked on at once. Each prefetches its blocks.
const SCANNERS: usize = 4;

/// The longest read, in bytes, that is tried on the caller's thread. A longer one would delay
/// writes even if it were cached.
const AT_ONCE_MAX: u64 = 32 << 10;

type Job = (QueryId, PendingRead);

/// The pools of reader threads. Dropping this ends them.
pub(super) struct Readers {
    for_hosts: Sender<Job>,
    /// The queue for the node's own queries, such as resync and scrub. It has threads of its own, so
    /// that these queries never occupy a host's reader.
    for_node: Sender<Job>,
    context: Context,
}

/// A pool's queue.
struct Queue {
    jobs: Receiver<Job>,
    /// If answers must stay in order, this is told once the last job that was taken has been
    /// answered.
    last_answered: Option<Receiver<()>>,
}

/// A job's place in the order of answers.
struct Turn {
    begins: Receiver<()>,
    ends: Sender<()>,
}

impl Readers {
    pub(super) fn start(threads: &mut Threads) -> Result<Readers, DiskError> {
        let mut pool = |name, size, last_answered| {
            let (sender, jobs) = channel();
            let jobs = Arc::new(Mutex::new(Queue { jobs, last_answered }));
            for jobs in vec![jobs; size] {
                threads.spawn(name, move |context| run(context, &jobs))?;
            }
            Ok::<_, DiskError>(sender)
        };
        let (nothing_to_answer, last_answered) = channel();
        nothing_to_answer.send(()).ok();
        let for_hosts = pool("reader", HOST_READERS, None)?;
        let for_node = pool("scanner", SCANNERS, Some(last_answered))?;
        Ok(Readers { for_hosts, for_node, context: threads.context() })
    }

    /// Answers the query or queues it, without blocking.
    pub(super) fn answer(
        &self,
        id: QueryId,
        pending: PendingRead,
        asker: Asker,
    ) -> Option<NodeInput> {
        if asker == Asker::Host
            && pending.reach() <= AT_ONCE_MAX
            && let Ok(answer) = pending.answer(&mut self.context.disk.cached())
        {
            return Some(NodeInput::Answer(id, answer));
        }
        let pool = if asker == Asker::Host { &self.for_hosts } else { &self.for_node };
        pool.send((id, pending)).ok();
        None
    }
}

impl Queue {
    /// Waits for a job, which has a turn if answers must stay in order.
    fn take(&mut self) -> Option<(Job, Option<Turn>)> {
        let job = self.jobs.recv().ok()?;
        let turn = self.last_answered.as_mut().map(|last| {
            let (ends, answered) = channel();
            Turn { begins: std::mem::replace(last, answered), ends }
        });
        Some((job, turn))
    }
}

fn run(mut context: Context, queue: &Mutex<Queue>) -> Result<(), DiskError> {
    let next = || lock(queue).take();
    while let Some(((id, pending), turn)) = next() {
        let answer = pending.answer(&mut context.disk)?;
        if turn.as_ref().is_some_and(|turn| turn.begins.recv().is_err()) {
            // An earlier query has failed, which stops the engine.
            break;
        }
        context.deliver(NodeInput::Answer(id, answer));
        if let Some(turn) = turn {
            turn.ends.send(()).ok();
        }
    }
    Ok(())
}
