//! Runs a worker's [errands](twinsite_busy_poll::errands), and gives the worker a new thread if one hangs.
//!
//! The worker and its runtime belong to a **post**, and not to a thread. The post's thread lets go of both
//! for each errand, so its successor carries on from the very same place, with every socket and timer.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::mem::ManuallyDrop;
use std::pin::Pin;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, OnceLock};
use std::task::Poll;
use std::thread::{self, Thread};
use std::time::Duration;

use tokio::runtime::Runtime;
use twinsite_busy_poll::errands::{self, Errand};

use super::here;

/// The size of a thread's stack, which is that of a main thread's.
const STACK: usize = 8 << 20;

/// A thread is replaced if two looks, this far apart, find it on the same errand.
const LOOK_PERIOD: Duration = Duration::from_millis(10);

type Work = Pin<Box<dyn Future<Output = Infallible> + Send>>;

pub(super) struct Post {
    name: String,
    polls: bool,
    /// Its destructor could wait for a disk that has hung.
    runtime: ManuallyDrop<Runtime>,
    work: Mutex<Work>,
    /// It is odd during an errand. Whoever makes it even again has the post.
    trips: AtomicU64,
    watch: Arc<Watch>,
}

/// Watches a process's posts, on a thread that sleeps for as long as no errands are run.
#[derive(Default)]
pub(super) struct Watch {
    /// Each post, and its `trips` at the last look.
    posts: Mutex<Vec<(Arc<Post>, u64)>>,
    thread: OnceLock<Thread>,
    is_asleep: AtomicBool,
}

impl Watch {
    /// Starts a thread for `work`, which must yield whenever it has accepted an errand.
    pub(super) fn start(
        self: &Arc<Self>,
        name: String,
        polls: bool,
        runtime: Runtime,
        work: Work,
    ) -> io::Result<()> {
        let (runtime, watch) = (ManuallyDrop::new(runtime), self.clone());
        let post =
            Arc::new(Post { name, polls, runtime, work: work.into(), trips: 1.into(), watch });
        let mut posts = self.posts.lock().expect("nothing panics under this lock");
        if self.thread.get().is_none() {
            let this = self.clone();
            let started =
                thread::Builder::new().name("errands".into()).spawn(move || this.run())?;
            self.thread.get_or_init(|| started.thread().clone());
        }
        post.staff(1)?;
        posts.push((post, 0));
        Ok(())
    }

    fn run(&self) {
        loop {
            if !self.look() {
                self.is_asleep.store(true, SeqCst);
                // An errand that began meanwhile may have missed that.
                if !self.look() {
                    thread::park();
                }
                self.is_asleep.store(false, SeqCst);
            }
            thread::sleep(LOOK_PERIOD);
        }
    }

    /// Returns whether any post has been on an errand since the last look.
    fn look(&self) -> bool {
        let mut has_errands = false;
        for (post, seen) in &mut *self.posts.lock().expect("nothing panics under this lock") {
            let trips = post.trips.load(SeqCst);
            let (is_away, is_same) = (trips % 2 == 1, std::mem::replace(seen, trips) == trips);
            if is_away && is_same {
                // If no thread can be started, the next look tries again.
                _ = post.staff(trips);
            }
            has_errands |= is_away || !is_same;
        }
        has_errands
    }

    fn wake(&self) {
        if self.is_asleep.load(SeqCst) {
            self.thread.get().expect("it was started before any post").unpark();
        }
    }
}

impl Post {
    /// Starts a thread, which takes the post unless another has done so since `trip` began.
    fn staff(self: &Arc<Self>, mut trip: u64) -> io::Result<()> {
        let post = self.clone();
        let serve = move || {
            twinsite_busy_poll::wake_promptly();
            here::begin(post.polls);
            errands::accept();
            while post.trips.compare_exchange(trip, trip + 1, SeqCst, SeqCst).is_ok() {
                let errand = post.work_until_errand();
                trip = post.trips.fetch_add(1, SeqCst) + 1;
                post.watch.wake();
                errand.run();
            }
        };
        thread::Builder::new().name(self.name.clone()).stack_size(STACK).spawn(serve).map(drop)
    }

    fn work_until_errand(&self) -> Arc<dyn Errand> {
        let mut work = self.work.lock().expect("a panic ends the process");
        self.runtime.block_on(poll_fn(|cx| {
            let Poll::Pending = work.as_mut().poll(cx);
            errands::take().map_or(Poll::Pending, Poll::Ready)
        }))
    }
}

/// Has the thread run the errand that it has accepted. Another thread may be the one to go on.
pub(super) async fn run_errand() {
    poll_fn(|_| if errands::is_pending() { Poll::Pending } else { Poll::Ready(()) }).await;
}
