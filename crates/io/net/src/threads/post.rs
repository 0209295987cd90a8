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
use std::thread;
use std::time::Duration;

use tokio::runtime::Runtime;
use twinsite_busy_poll::errands::{self, Errand};

use super::here;
use super::tripwire::{ERRANDS_MAX, Tripwire};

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

/// Watches a process's posts, on a thread that sleeps for as long as errands are few and quick.
#[derive(Default)]
pub(super) struct Watch {
    /// Each post, and its `trips` at the last look.
    posts: Mutex<Vec<(Arc<Post>, u64)>>,
    /// It is set once the thread runs.
    wire: OnceLock<Arc<Tripwire>>,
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
        if self.wire.get().is_none() {
            let wire = Arc::new(Tripwire::new(LOOK_PERIOD)?);
            let (this, its_wire) = (self.clone(), wire.clone());
            thread::Builder::new().name("errands".into()).spawn(move || this.run(&its_wire))?;
            self.wire.get_or_init(|| wire);
        }
        post.staff(1)?;
        posts.push((post, 0));
        Ok(())
    }

    fn run(&self, wire: &Tripwire) {
        loop {
            let mut has_errands = self.look();
            if !has_errands {
                self.is_asleep.store(true, SeqCst);
                // An errand that began meanwhile may have missed that.
                has_errands = self.look();
                if !has_errands {
                    wire.wait();
                }
                self.is_asleep.store(false, SeqCst);
            }
            if has_errands {
                thread::sleep(LOOK_PERIOD);
            }
        }
    }

    /// Returns whether any post is on an errand, or they have had many since the last look.
    fn look(&self) -> bool {
        let (mut has_errands, mut steps) = (false, 0);
        for (post, seen) in &mut *self.posts.lock().expect("nothing panics under this lock") {
            let trips = post.trips.load(SeqCst);
            let (is_away, new_steps) = (trips % 2 == 1, trips - std::mem::replace(seen, trips));
            if is_away && new_steps == 0 {
                // If no thread can be started, the next look tries again.
                _ = post.staff(trips);
            }
            (has_errands, steps) = (has_errands || is_away, steps + new_steps);
        }
        has_errands || steps / 2 >= u64::from(ERRANDS_MAX / 2)
    }

    /// Runs an errand whose trip has been counted.
    fn guard(&self, errand: &dyn Errand) {
        let wire = self.wire.get().expect("it was started before any post");
        let armed = self.is_asleep.load(SeqCst).then(|| wire.arm());
        errand.run();
        armed.into_iter().for_each(|it| wire.disarm(it));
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
                post.watch.guard(&*errand);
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
