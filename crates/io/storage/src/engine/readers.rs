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
const HOST_READERS: usize = 8;

/// The longest read, in bytes, that is tried on the caller's thread. A longer one would delay
/// writes even if it were cached.
const AT_ONCE_MAX: u64 = 32 << 10;

type Job = (QueryId, PendingRead);

/// The pools of reader threads. Dropping this ends them.
pub(super) struct Readers {
    for_hosts: Sender<Job>,
    /// The queue for the node's own queries, such as resync and scrub. It has one thread, so the
    /// answers stay in order and these queries never occupy a host's reader.
    for_node: Sender<Job>,
    context: Context,
}

impl Readers {
    pub(super) fn start(threads: &mut Threads) -> Result<Readers, DiskError> {
        let mut pool = |name, size| {
            let (sender, jobs) = channel();
            let jobs = Arc::new(Mutex::new(jobs));
            for jobs in vec![jobs; size] {
                threads.spawn(name, move |context| run(context, &jobs))?;
            }
            Ok::<_, DiskError>(sender)
        };
        let (for_hosts, for_node) = (pool("reader", HOST_READERS)?, pool("scanner", 1)?);
        Ok(Readers { for_hosts, for_node, context: threads.context() })
    }

    /// Answers the query or queues it, without blocking.
    pub(super) fn answer(&self, id: QueryId, pending: PendingRead, asker: Asker) {
        if asker == Asker::Host
            && pending.reach() <= AT_ONCE_MAX
            && let Ok(answer) = pending.answer(&mut self.context.disk.cached())
        {
            return self.context.deliver(NodeInput::Answer(id, answer));
        }
        let pool = if asker == Asker::Host { &self.for_hosts } else { &self.for_node };
        pool.send((id, pending)).ok();
    }
}

fn run(mut context: Context, jobs: &Mutex<Receiver<Job>>) -> Result<(), DiskError> {
    let next = || lock(jobs).recv().ok();
    while let Some((id, pending)) = next() {
        let answer = pending.answer(&mut context.disk)?;
        context.deliver(NodeInput::Answer(id, answer));
    }
    Ok(())
}
