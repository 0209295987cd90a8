//! A step of a pipeline that gets a thread of its own only under load.
//!
//! Passing work to another thread costs a wake-up, and that thread starts with cold caches. Together
//! that is as much as a dozen writes cost. So a [`Stage`] runs small batches on the thread that has
//! queued them, and passes only large ones to its own thread. Batches grow by themselves when the
//! thread that makes them falls behind. A process therefore uses few threads and has low latency under
//! light load, and spreads over more cores as the load grows. `journal/using-all-cores.md` has the
//! measurements.

use std::io;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex, MutexGuard};

/// The weight from which a batch is large.
const LARGE: usize = 8;

/// The number of batches over which their weight is averaged.
const AVERAGED_OVER: usize = 16;

/// A queue of jobs that are run in batches, in order, by one thread at a time.
///
/// Queueing and running are separate calls. A caller can therefore [`push`](Stage::push) while it
/// holds a lock that orders the jobs, and [`run`](Stage::run) them after it has released that lock.
/// The caller must bound the number of jobs. The stage's thread lasts as long as the process.
pub struct Stage<Job>(Arc<Shared<Job>>);

/// Runs a batch. Any jobs that it leaves in the vector start the next batch.
type Work<Job> = Box<dyn FnMut(&mut Vec<Job>) + Send>;

struct Shared<Job> {
    queue: Mutex<Queue<Job>>,
    handed_over: Condvar,
    /// Notified when the queued jobs become a batch.
    taken: Condvar,
    work: Mutex<Work<Job>>,
}

struct Queue<Job> {
    jobs: Vec<Job>,
    weight: usize,
    /// An empty vector, kept for its capacity.
    spare: Vec<Job>,
    runner: Runner,
    /// The moving average of the batches' weights, times [`AVERAGED_OVER`]. While it is large, even a
    /// small batch goes to the stage's thread, whose cache holds the stage's state.
    recent_weight: usize,
}

/// Who is responsible for running the queued jobs.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Runner {
    Nobody,
    Caller,
    OwnThread,
}

impl<Job> Clone for Stage<Job> {
    fn clone(&self) -> Self {
        Stage(self.0.clone())
    }
}

impl<Job: Send + 'static> Stage<Job> {
    pub fn start(
        name: &str,
        work: impl FnMut(&mut Vec<Job>) + Send + 'static,
    ) -> io::Result<Stage<Job>> {
        let (jobs, weight, spare, recent_weight) = Default::default();
        let shared = Arc::new(Shared {
            queue: Mutex::new(Queue { jobs, weight, spare, runner: Runner::Nobody, recent_weight }),
            handed_over: Condvar::new(),
            taken: Condvar::new(),
            work: Mutex::new(Box::new(work)),
        });
        let stage = Stage(shared.clone());
        std::thread::Builder::new().name(name.into()).spawn(move || shared.run_thread())?;
        Ok(stage)
    }

    /// Queues jobs. `weight` is how many messages or operations they hold together. A call of
    /// [`Stage::run`] must follow.
    pub fn push(&self, jobs: impl IntoIterator<Item = Job>, weight: usize) {
        let mut queue = self.0.queue.lock();
        queue.jobs.extend(jobs);
        queue.weight += weight;
    }

    /// Makes sure that the queued jobs run, and runs them itself as long as they are few. It never
    /// waits for a batch that another thread is running, so a job may call it.
    pub fn run(&self) {
        let mut queue = self.0.queue.lock();
        if queue.runner != Runner::Nobody {
            return;
        }
        queue.runner = Runner::Caller;
        let mut weight = 0;
        while !queue.jobs.is_empty() {
            weight += queue.weight.max(1);
            if weight.max(queue.recent_weight / AVERAGED_OVER) >= LARGE {
                queue.runner = Runner::OwnThread;
                drop(queue);
                self.0.handed_over.notify_one();
                return;
            }
            self.0.run_batch(&mut queue);
        }
        queue.runner = Runner::Nobody;
    }

    /// Waits until the queued jobs weigh less than `limit`. They must have been [run](Stage::run).
    pub fn wait_for_room(&self, limit: usize) {
        self.0.taken.wait_while(&mut self.0.queue.lock(), |queue| queue.weight >= limit);
    }
}

impl<Job> Shared<Job> {
    fn run_thread(&self) {
        let mut queue = self.queue.lock();
        loop {
            self.handed_over.wait_while(&mut queue, |queue| queue.runner != Runner::OwnThread);
            while !queue.jobs.is_empty() {
                self.run_batch(&mut queue);
            }
            queue.runner = Runner::Nobody;
        }
    }

    fn run_batch(&self, queue: &mut MutexGuard<Queue<Job>>) {
        let (spare, weight) = (std::mem::take(&mut queue.spare), std::mem::take(&mut queue.weight));
        let mut batch = std::mem::replace(&mut queue.jobs, spare);
        queue.recent_weight -= queue.recent_weight / AVERAGED_OVER;
        queue.recent_weight += weight;
        self.taken.notify_all();
        MutexGuard::unlocked(queue, || self.work.lock()(&mut batch));
        if !batch.is_empty() {
            queue.jobs.splice(..0, batch.drain(..));
            queue.weight += LARGE;
        }
        queue.spare = batch;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;
    use std::thread;

    use super::*;

    #[test]
    fn a_small_batch_runs_on_the_callers_thread_and_a_large_one_does_not() {
        let (sender, ran_on) = channel();
        let work = move |jobs: &mut Vec<()>| {
            jobs.drain(..).for_each(|()| sender.send(thread::current().id()).unwrap());
        };
        let stage = Stage::start("test", work).unwrap();
        for (weight, is_inline) in [(1, true), (LARGE, false)] {
            stage.push([()], weight);
            stage.run();
            assert_eq!(ran_on.recv().unwrap() == thread::current().id(), is_inline);
        }
    }

    #[test]
    fn jobs_from_many_threads_run_in_order_even_if_batches_are_left_unfinished() {
        const JOBS: u32 = 40_000;
        let (sender, done) = channel();
        let work = move |jobs: &mut Vec<u32>| {
            jobs.drain(..jobs.len().div_ceil(2)).for_each(|job| sender.send(job).unwrap());
        };
        let (stage, numbers) = (Stage::start("test", work).unwrap(), Mutex::new(0..JOBS));
        let push_next = || {
            let mut numbers = numbers.lock();
            numbers.next().map(|number| stage.push([number], 1))
        };
        thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| std::iter::from_fn(push_next).for_each(|()| stage.run()));
            }
        });
        assert!(done.iter().take(JOBS as usize).eq(0..JOBS));
    }
}
