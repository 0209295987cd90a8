//! Who answers a query: the caller if memory has the answer, and otherwise a thread that may wait.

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

/// A longer read would hold up the caller's writes, even with all of it in memory.
const AT_ONCE_MAX: u64 = 32 << 10;

type Job = (QueryId, PendingRead);

/// Dropping it ends its threads.
pub(super) struct Readers {
    for_hosts: Sender<Job>,
    /// One thread, so its answers keep their order, and a scrub never gets in a host's way.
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

    /// Never blocks.
    pub(super) fn answer(&self, id: QueryId, reading: PendingRead, asker: Asker) {
        if asker == Asker::Host
            && reading.reach() <= AT_ONCE_MAX
            && let Ok(answer) = reading.answer(&mut self.context.disk.cached())
        {
            return self.context.deliver(NodeInput::Answer(id, answer));
        }
        let pool = if asker == Asker::Host { &self.for_hosts } else { &self.for_node };
        pool.send((id, reading)).ok();
    }
}

fn run(mut context: Context, jobs: &Mutex<Receiver<Job>>) -> Result<(), DiskError> {
    let next = || lock(jobs).recv().ok();
    while let Some((id, reading)) = next() {
        let answer = reading.answer(&mut context.disk)?;
        context.deliver(NodeInput::Answer(id, answer));
    }
    Ok(())
}
