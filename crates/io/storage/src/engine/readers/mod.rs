//! Answers queries. A small read of what is in memory is answered on the caller's thread, and every other
//! query goes to a thread that may block.
//!
//! A query that meets a bad sector shares its wait with those that are queued behind it. With a wait
//! for each, a bad range would delay the whole queue by many seconds. That would fail other hosts'
//! reads and stop the journal, since no checkpoint is saved while a query needs an older one.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread::Builder;
use std::time::{Duration, Instant};

use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::types::store::{Answer, Asker, Digests, QueryId};

use super::lock;
use super::threads::{Context, Threads};
use crate::disk::{DiskError, ReadDisk};
use crate::store::PendingRead;

/// How many of the hosts' reads may wait for the disk at once.
const HOST_READERS: usize = 8;

/// The longest read, in bytes, that is tried on the caller's thread. A longer one would delay
/// writes even if it were in memory.
const AT_ONCE_MAX: u64 = 32 << 10;

/// How many reads of the disk the node's own queries keep in flight. They keep fewer until hosts have
/// been quiet for a while, so that the disk's queue stays short.
const DEPTH: usize = 64;
const DEPTH_BESIDE_HOSTS: usize = 8;
const HOSTS_QUIET_AFTER: Duration = Duration::from_secs(1);

/// How a pool's threads take their queries.
#[derive(Clone, Copy)]
struct Habits {
    /// Queued queries are read together until they cost this many bytes.
    batch_bytes: u64,
    /// How many queued queries share a wait.
    sharers_max: usize,
}

/// Fewer of the hosts' queries share a wait, because one thread then reads what several would have.
const FOR_HOSTS: Habits = Habits { batch_bytes: 0, sharers_max: 32 };
const FOR_NODE: Habits = Habits { batch_bytes: 2 << 20, sharers_max: 256 };

thread_local! {
    static IS_READER: Cell<bool> = const { Cell::new(false) };
}

/// Whether the caller is one of the threads that answer queries. It does not allocate, so an allocator may ask.
pub fn is_reader_thread() -> bool {
    IS_READER.get()
}

type Job = (QueryId, PendingRead);

/// The pools of reader threads. Dropping this ends them.
pub(super) struct Readers {
    for_hosts: Sender<Job>,
    /// The queue for the node's own queries, such as resync and scrub. It has one thread, so the
    /// answers stay in order and these queries never occupy a host's reader.
    for_node: Sender<Job>,
    hosts_seen: Arc<AtomicBool>,
    context: Context,
}

/// Chooses the depth for the node's own queries.
#[derive(Clone, Default)]
struct Deference {
    /// Set whenever a host reads or writes, and cleared here.
    hosts_seen: Arc<AtomicBool>,
    until: Option<Instant>,
}

impl Deference {
    fn depth(&mut self, now: Instant) -> usize {
        if self.hosts_seen.swap(false, Relaxed) {
            self.until = Some(now + HOSTS_QUIET_AFTER);
        }
        if self.until.is_some_and(|until| now < until) { DEPTH_BESIDE_HOSTS } else { DEPTH }
    }
}

fn start_pool(
    threads: &mut Threads,
    name: &'static str,
    size: usize,
    habits: Habits,
    depth: impl FnMut() -> usize + Clone + Send + 'static,
) -> Result<Sender<Job>, DiskError> {
    let (sender, jobs) = channel();
    threads.spawn(name, move |context| {
        Pool { name, context, jobs: Mutex::new(jobs), habits }.serve(size, depth);
        Ok(())
    })?;
    Ok(sender)
}

struct Pool {
    name: &'static str,
    context: Context,
    jobs: Mutex<Receiver<Job>>,
    habits: Habits,
}

impl Pool {
    /// Serves as the first of `size` threads. Each starts the next when it gets its first query, so a
    /// store that nobody reads has only one.
    fn serve(&self, size: usize, mut depth: impl FnMut() -> usize + Clone + Send) {
        IS_READER.set(true);
        std::thread::scope(|scope| {
            let mut owes_thread = size > 1;
            let begin_batch = || {
                if owes_thread {
                    let (next, depth) = (Builder::new().name(self.name.into()), depth.clone());
                    owes_thread =
                        next.spawn_scoped(scope, move || self.serve(size - 1, depth)).is_err();
                }
                depth()
            };
            let Pool { context, jobs, habits, .. } = self;
            let mut checker = context.clone();
            let deliver = |id, answer, asker| {
                // No pass ends without such a step, and the others may lead to repairs.
                let ends_image = matches!(&answer, Answer::Digest(it) if it.next == Digests::END);
                let answer = NodeInput::Answer(id, answer);
                if asker == Asker::Verify {
                    context.files.want_lap();
                }
                if !(matches!(asker, Asker::Scrub | Asker::Verify) && ends_image) {
                    return context.deliver(answer);
                }
                context.files.hold(answer);
                context.end(checker.check_files().map(drop));
            };
            context.end(run(&mut context.disk.clone(), jobs, *habits, begin_batch, deliver));
        });
    }
}

impl Readers {
    pub(super) fn start(threads: &mut Threads) -> Result<Readers, DiskError> {
        let (context, mut deference) = (threads.context(), Deference::default());
        let hosts_seen = deference.hosts_seen.clone();
        let depth = if context.disk.is_in_memory() { 1 } else { DEPTH };
        let for_hosts = start_pool(threads, "reader", HOST_READERS, FOR_HOSTS, move || depth)?;
        let depth = move || deference.depth(Instant::now());
        let for_node = start_pool(threads, "scanner", 1, FOR_NODE, depth)?;
        Ok(Readers { for_hosts, for_node, hosts_seen, context })
    }

    /// Makes the node's own queries give way for a while.
    pub(super) fn note_host(&self) {
        if !self.hosts_seen.load(Relaxed) {
            self.hosts_seen.store(true, Relaxed);
        }
    }

    /// Answers the query or queues it, without blocking.
    pub(super) fn answer(&self, id: QueryId, pending: PendingRead, asker: Asker) {
        if asker != Asker::Host {
            self.for_node.send((id, pending)).ok();
        } else if pending.reach() <= AT_ONCE_MAX
            && let Ok(answer) = pending.answer(&mut self.context.disk.cached())
        {
            self.context.deliver(NodeInput::Answer(id, answer));
        } else {
            self.note_host();
            self.for_hosts.send((id, pending)).ok();
        }
    }
}

/// Waits for a query, and adds those that are queued until they cost `bytes`. Returns that cost too.
fn next_batch(jobs: &Mutex<Receiver<Job>>, bytes: u64) -> Option<(VecDeque<Job>, u64)> {
    let jobs = lock(jobs);
    let (mut batch, mut cost) = (VecDeque::new(), 0);
    for job in [jobs.recv().ok()?].into_iter().chain(jobs.try_iter()) {
        cost += job.1.cost().max(BLOCK);
        batch.push_back(job);
        if cost >= bytes {
            break;
        }
    }
    Some((batch, cost))
}

fn run(
    disk: &mut impl ReadDisk,
    jobs: &Mutex<Receiver<Job>>,
    habits: Habits,
    mut depth: impl FnMut() -> usize,
    mut deliver: impl FnMut(QueryId, Answer, Asker),
) -> Result<(), DiskError> {
    while let Some((mut batch, cost)) = next_batch(jobs, habits.batch_bytes) {
        let depth = depth();
        let worth_planning = batch.iter().filter(|_| depth > 1 && cost > BLOCK).map(|it| &it.1);
        let fetched = &mut PendingRead::read_ahead(worth_planning, disk, depth);
        while let Some((id, pending)) = batch.front()
            && let Some(answer) = pending.try_answer(fetched)?
        {
            deliver(*id, answer, pending.asker());
            batch.pop_front();
        }
        if batch.is_empty() {
            continue;
        }
        // A thread that holds the lock may be waiting for a job.
        if let Ok(queued) = jobs.try_lock() {
            batch.extend(
                queued.try_iter().take((1 + habits.sharers_max).saturating_sub(batch.len())),
            );
        }
        let (ids, all): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let answers = PendingRead::answer_all(&all, disk)?;
        if answers.iter().any(|answer| matches!(answer, Answer::ReadInPart(_))) {
            tracing::warn!("cannot read some data that should be saved as diverged data");
        }
        for ((id, answer), pending) in ids.into_iter().zip(answers).zip(&all) {
            deliver(id, answer, pending.asker());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests;
