//! Answers queries. A small read that is cached is answered on the caller's thread, and every other
//! query goes to a thread that may block.
//!
//! A query that meets a bad sector shares its wait with those that are queued behind it. With a wait
//! for each, a bad range would delay the whole queue by many seconds. That would fail other hosts'
//! reads and stop the journal, since no checkpoint is saved while a query needs an older one.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};

use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::store::{Answer, Asker, QueryId};

use super::lock;
use super::threads::{Context, Threads};
use crate::disk::{DiskError, ReadDisk};
use crate::store::PendingRead;

/// How many of the hosts' reads may wait for the disk at once.
const HOST_READERS: usize = 8;

/// The longest read, in bytes, that is tried on the caller's thread. A longer one would delay
/// writes even if it were cached.
const AT_ONCE_MAX: u64 = 32 << 10;

/// How many queued queries share a wait. Those of hosts are fewer, because one thread then reads
/// what several would have.
const HOST_SHARERS_MAX: usize = 32;
const NODE_SHARERS_MAX: usize = 256;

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
        let mut pool = |name, size, sharers_max| {
            let (sender, jobs) = channel();
            let jobs = Arc::new(Mutex::new(jobs));
            for jobs in vec![jobs; size] {
                threads.spawn(name, move |context| {
                    let deliver = |id, answer| context.deliver(NodeInput::Answer(id, answer));
                    run(&mut context.disk.clone(), &jobs, sharers_max, deliver)
                })?;
            }
            Ok::<_, DiskError>(sender)
        };
        let for_hosts = pool("reader", HOST_READERS, HOST_SHARERS_MAX)?;
        let for_node = pool("scanner", 1, NODE_SHARERS_MAX)?;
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

fn run(
    disk: &mut impl ReadDisk,
    jobs: &Mutex<Receiver<Job>>,
    sharers_max: usize,
    mut deliver: impl FnMut(QueryId, Answer),
) -> Result<(), DiskError> {
    let next = || lock(jobs).recv().ok();
    while let Some((id, pending)) = next() {
        if let Some(answer) = pending.try_answer(disk)? {
            deliver(id, answer);
            continue;
        }
        let mut sharers = vec![(id, pending)];
        // A thread that holds the lock may be waiting for a job.
        if let Ok(queued) = jobs.try_lock() {
            sharers.extend(queued.try_iter().take(sharers_max));
        }
        let (ids, all): (Vec<_>, Vec<_>) = sharers.into_iter().unzip();
        let answers = PendingRead::answer_all(&all, disk)?;
        if answers.iter().any(|answer| matches!(answer, Answer::ReadInPart(_))) {
            tracing::warn!("cannot read some data that should be saved as diverged data");
        }
        ids.into_iter().zip(answers).for_each(|(id, answer)| deliver(id, answer));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece};
    use twinsite_protocol::types::ids::{GroupId, Lsn, NodeId, VolumeId};
    use twinsite_protocol::types::store::{Change, ImageId, Query};

    use super::*;
    use crate::{Checkpoint, FileId, Geometry, Recovered, SimDisk, recover};

    /// Queues a read of each of `blocks` blocks, of which the even ones are bad. Returns for how long
    /// one thread waits in all.
    fn wait_for_queued_reads(blocks: u64, asker: Asker, sharers_max: usize) -> Duration {
        let (disk, geometry) =
            (&mut SimDisk::new(), Geometry::PRODUCTION.with_journal_bytes(1 << 20));
        let Recovered { mut journal, mut store, .. } =
            recover(disk, geometry, NodeId(0), 0).unwrap();
        let volume = ImageId { group: GroupId(0), volume: VolumeId(0) };
        let data = |block| Content::Data(vec![1 + block as u8; BLOCK as usize].into());
        let piece = |block, content| Piece { offset: block * BLOCK, content };
        (0..blocks).for_each(|at| {
            store.apply(Change::Write { volume, piece: piece(at, data(at)).into() })
        });
        let mut checkpoint = Checkpoint::begin(&mut journal, &mut store, Lsn(0), Vec::new().into());
        checkpoint.save(disk).unwrap();
        checkpoint.finish(&mut journal, &mut store, disk).unwrap();

        let ((sender, jobs), mut answered) = (channel(), 0);
        for block in 0..blocks {
            disk.set_unreadable(FileId::Data(0), block * BLOCK, block % 2 == 0);
            let extents = vec![Extent::of_blocks(block..block + 1)];
            let pending = store.read(Query::Read { volume, extents, budget: BLOCK });
            sender.send((QueryId(block), pending.asked_by(asker))).unwrap();
        }
        drop(sender);
        let check = |id, answer| {
            let content = if answered % 2 == 0 { Content::Lost(BLOCK) } else { data(answered) };
            assert_eq!(id, QueryId(answered));
            assert!(matches!(answer, Answer::Read(read) if read == [piece(answered, content)]));
            answered += 1;
        };
        run(disk, &Mutex::new(jobs), sharers_max, check).unwrap();
        assert_eq!(answered, blocks);
        disk.paused()
    }

    #[test]
    fn queued_queries_that_meet_bad_sectors_share_their_waits() {
        assert_eq!(wait_for_queued_reads(200, Asker::Node, NODE_SHARERS_MAX).as_secs(), 2);
        assert_eq!(wait_for_queued_reads(200, Asker::Host, HOST_SHARERS_MAX).as_secs(), 1);
    }
}
