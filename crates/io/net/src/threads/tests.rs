use std::cell::Cell;
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::{Duration, Instant};

use twinsite_busy_poll::errands::{self, Errand};

use super::balance::{Load, Meter, Verdict};
use super::*;

const US: Duration = Duration::from_micros(1);

/// The verdicts on half a second of rounds that follow each other, after a first one that takes `first`.
fn verdicts(first: Duration, round: Duration, requests: usize) -> Vec<Verdict> {
    let began = Instant::now();
    let (mut meter, mut now) = (Meter::new(began), began + first);
    let mut all = Vec::from_iter(meter.note_round(now, first, requests));
    while now < began + 500_000 * US {
        now += round;
        all.extend(meter.note_round(now, round, requests));
    }
    all
}

fn load(round: u32, requests: usize) -> Load {
    let steady = |it| if let Verdict::Steady(load) = it { Some(load) } else { None };
    verdicts(round * US, round * US, requests).into_iter().find_map(steady).unwrap()
}

/// A board whose first thread has all of four lanes.
fn gathered(now: Instant) -> Board<usize> {
    let mut board = Board::default();
    (0..4).for_each(|door| assert_eq!(board.add(door), door));
    for giver in 1..4 {
        assert_eq!(board.merge(now, 0, giver, load(20, 0)), []);
        assert_eq!(board.merge(now, giver, 1, load(20, 0)), [Some(0)]);
    }
    board
}

#[test]
fn lanes_spread_if_many_requests_wait_or_rounds_are_long_but_not_after_one_stall() {
    let moves = |first, round, requests| {
        let (now, heats) = (Instant::now(), [1, 9, 2, 3].map(|it| it * US));
        verdicts(first * US, round * US, requests).into_iter().find_map(|verdict| {
            let Verdict::Waiting(waiting) = verdict else { return None };
            Some(gathered(now).split(now, 0, &heats, waiting)).filter(|it| !it.is_empty())
        })
    };
    assert_eq!(moves(50, 50, 2), None, "always busy, with few requests");
    assert_eq!(moves(100_000, 50, 2), None);
    assert_eq!(moves(1, 600, 40), Some(vec![Some(1), None, Some(1), Some(1)]));
    assert_eq!(moves(1, 2000, 200), Some(vec![Some(3), None, Some(2), Some(1)]));
    assert!(moves(1, 50_000, 0).is_some());
    let (now, one_is_hot) = (Instant::now(), [1, 900, 2, 3].map(|it| it * US));
    assert_eq!(gathered(now).split(now, 0, &one_is_hot, 500.0), []);
}

#[test]
fn lanes_join_a_busier_thread_only_if_it_has_room_and_is_known_to_be_steady() {
    let (quiet, warm, now, mut board) =
        (load(20, 0), load(100, 5), Instant::now(), Board::default());
    assert_eq!([0, 1, 2].map(|door| board.add(door)), [0, 1, 2]);
    assert_eq!([0, 1].map(|thread| board.merge(now, thread, 1, warm)), [[], []]);
    assert_eq!(board.merge(now, 2, 1, quiet), [Some(0)]);
    assert_eq!(board.merge(now, 0, 1, quiet), [], "a lane is on its way to it");
    assert_eq!(board.merge(now, 1, 1, quiet), []);
}

#[test]
fn lanes_that_bursts_keep_spreading_stay_apart_for_ever_longer() {
    let (mut now, quiet, second) = (Instant::now(), load(20, 0), Duration::from_secs(1));
    let mut board = gathered(now);
    let holds = [0, 0, 0, 0, 0, 60].map(|calm| {
        now += calm * second;
        assert_eq!(board.split(now, 0, &[US; 4], 40.0), [None, Some(1), None, Some(1)]);
        (1..20).find(|_| {
            now += second;
            board.merge(now, 0, 2, quiet).is_empty() && !board.merge(now, 1, 2, quiet).is_empty()
        })
    });
    assert_eq!(holds, [2, 4, 8, 16, 16, 1].map(Some));
}

/// Each lane has a second task that shares a cell with it, and waits for a timer of the runtime.
#[tokio::test]
#[allow(unsafe_code)]
async fn lanes_spread_under_load_and_gather_again_with_their_tasks() {
    let (threads, is_loaded) = (Threads::new(false), Arc::new(AtomicBool::new(false)));
    let places = Arc::new(Mutex::new([None; 4]));
    for lane in 0..4 {
        let (is_loaded, places) = (is_loaded.clone(), places.clone());
        let run = async move || {
            let polled_on = Rc::new(Cell::new(None));
            let (seen, waker) =
                (polled_on.clone(), poll_fn(|cx| Poll::Ready(cx.waker().clone())).await);
            here::spawn_on_lane(async move {
                loop {
                    tokio::time::sleep(1000 * US).await;
                    places.lock().unwrap()[lane] =
                        seen.get().filter(|it| Some(*it) == here::thread());
                    waker.wake_by_ref();
                }
            });
            poll_fn(|cx| {
                polled_on.set(here::thread());
                if is_loaded.load(Relaxed) {
                    std::thread::sleep(1000 * US);
                    here::count_requests(100);
                    cx.waker().wake_by_ref();
                }
                Poll::<()>::Pending
            })
            .await;
        };
        // SAFETY: its `Rc` stays among its own tasks.
        drop(unsafe { threads.start(run) }.unwrap());
    }
    for (load, wanted) in [(false, 1), (true, 4), (false, 1)] {
        is_loaded.store(load, Relaxed);
        let in_use = || places.lock().unwrap().into_iter().collect::<Option<BTreeSet<_>>>();
        let deadline = Instant::now() + Duration::from_secs(60);
        while in_use().is_none_or(|it| it.len() != wanted) {
            assert!(Instant::now() < deadline, "{:?} under load {load}", in_use());
            tokio::time::sleep(5000 * US).await;
        }
    }
}

/// It ends when it is given the word, and says on which thread it ran.
struct Hang(Mutex<mpsc::Receiver<()>>, Mutex<Option<std::thread::ThreadId>>);

impl Errand for Hang {
    fn run(&self) {
        *self.1.lock().unwrap() = Some(std::thread::current().id());
        self.0.lock().unwrap().blocking_recv();
    }
}

#[tokio::test]
#[allow(unsafe_code)]
async fn a_lane_keeps_its_timers_while_its_errands_hang() {
    let run = async || {
        let mut hanging = Vec::new();
        for _ in 0..3 {
            let (word, heard) = mpsc::channel(1);
            let (hang, before) =
                (Arc::new(Hang(heard.into(), None.into())), std::thread::current().id());
            assert!(errands::offer(&hang, Duration::ZERO));
            while hang.1.lock().unwrap().is_none() {
                tokio::time::sleep(1000 * US).await;
            }
            assert_eq!(*hang.1.lock().unwrap(), Some(before));
            assert_ne!(std::thread::current().id(), before);
            hanging.push((word, hang));
        }
        // A thread that comes back must leave the lane to its successor.
        let (last, hangs) = (std::thread::current().id(), hanging.into_iter().map(|it| it.1));
        for hang in Vec::from_iter(hangs) {
            while Arc::strong_count(&hang) > 1 {
                tokio::time::sleep(1000 * US).await;
            }
        }
        for _ in 0..20 {
            tokio::time::sleep(1000 * US).await;
            assert_eq!(std::thread::current().id(), last);
        }
    };
    let threads = Threads::new(false);
    // SAFETY: it holds nothing that belongs to a thread.
    let ended = unsafe { threads.start(run) }.unwrap();
    tokio::time::timeout(Duration::from_secs(60), ended).await.unwrap();
}
