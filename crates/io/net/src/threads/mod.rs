//! Runs a process's lanes on as few threads as their load allows. See `journal/lanes-share-threads.md`.
//!
//! Each lane brings a thread, and begins on it. Threads that have little to do give their lanes to one
//! another and sleep, and one whose lanes keep requests waiting deals them out to those that sleep.
//!
//! - `lane` is what moves: a lane's tasks.
//! - `worker` is a thread's loop.
//! - `post` runs a worker on a thread, and on another if that hangs in an errand.
//! - `balance` decides the moves.
//! - [`here`] is what a lane tells the thread that it is on.

mod balance;
pub(crate) mod here;
mod lane;
mod post;
#[cfg(test)]
mod tests;
mod tripwire;
mod worker;

use std::io;
use std::sync::{Arc, Mutex};

use tokio::runtime::Builder;
use tokio::sync::{mpsc, oneshot};
use tokio::task::coop::unconstrained;

use self::balance::Board;
use self::lane::Lane;
use self::post::Watch;
use self::worker::Worker;

/// The threads that one process's lanes share.
pub struct Threads {
    board: Arc<Mutex<Board<mpsc::UnboundedSender<Lane>>>>,
    watch: Arc<Watch>,
    polls: bool,
}

impl Threads {
    /// If it `polls`, a thread with steady work looks for more instead of sleeping.
    pub fn new(polls: bool) -> Threads {
        Threads { board: Arc::default(), watch: Arc::default(), polls }
    }

    /// Starts a lane, and returns a future for its output. The lane's other tasks must be started with
    /// [`spawn_on_lane`](here::spawn_on_lane).
    ///
    /// # Safety
    /// The lane moves between threads whenever it waits, though it need not be `Send`. So across an
    /// `await` it must hold nothing that belongs to its thread, such as a lock's guard or `rand::rng()`,
    /// and it must leave no `Rc` of its own in a thread-local variable.
    #[allow(unsafe_code)]
    pub unsafe fn start<F: Future<Output: Send> + 'static, S: FnOnce() -> F + Send + 'static>(
        &self,
        start: S,
    ) -> io::Result<impl Future<Output = F::Output> + use<F, S>> {
        let (end, ended) = oneshot::channel();
        // SAFETY: the caller has promised it, and all that the future begins with is `Send`.
        let lane = unsafe { Lane::new(async move { _ = end.send(start().await) }) };
        let runtime = Builder::new_current_thread().enable_all().build()?;
        // No more lanes can be on their way to a thread than the process has.
        let (door, arrivals) = mpsc::unbounded_channel();
        let number = self.board.lock().expect("nothing panics under this lock").add(door);
        let worker = Worker::new(number, self.board.clone(), arrivals, lane);
        // Each turn is bounded already, and tokio's cooperative budget would only delay its writes.
        let work = Box::pin(unconstrained(worker.run()));
        self.watch.start(format!("lane-{number}"), self.polls, runtime, work)?;
        Ok(async { ended.await.expect("a panic ends the process") })
    }
}
