use std::cell::Cell;
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::{Duration, Instant};

use super::balance::{Meter, Verdict, deal};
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

#[test]
fn a_thread_is_overloaded_by_many_waiting_requests_or_long_rounds_but_not_by_one_stall() {
    let is_steady = |all: Vec<Verdict>| all.iter().all(|it| matches!(it, Verdict::Steady(_)));
    assert!(is_steady(verdicts(50 * US, 50 * US, 2)), "always busy, with few requests");
    assert!(is_steady(verdicts(100_000 * US, 50 * US, 2)));
    assert_eq!(verdicts(US, 400 * US, 24)[0], Verdict::Overloaded(2));
    assert!(matches!(verdicts(US, 2000 * US, 200)[0], Verdict::Overloaded(8..)));
    assert!(matches!(verdicts(US, 50_000 * US, 0)[0], Verdict::Overloaded(2..)));
}

#[test]
fn lanes_are_dealt_by_their_heat_and_no_part_is_empty() {
    let deal = |heats: &[u32], parts| deal(heats.iter().map(|it| *it * US).collect(), parts);
    assert_eq!(deal(&[1, 9, 2, 3], 2), [1, 0, 1, 1]);
    assert_eq!(deal(&[5, 5, 5, 5], 2), [0, 1, 0, 1]);
    assert_eq!(deal(&[0, 0, 0], 9), [0, 1, 2]);
}

#[test]
fn lanes_join_a_busier_thread_only_if_it_has_room_and_is_known_to_be_steady() {
    let load = |round, requests| match verdicts(round * US, round * US, requests)[0] {
        Verdict::Steady(load) => load,
        other => panic!("{other:?}"),
    };
    let (quiet, warm, mut board) = (load(20, 0), load(100, 5), Board::default());
    assert_eq!([0, 1, 2].map(|door| board.add(door)), [0, 1, 2]);
    assert_eq!([0, 1].map(|thread| board.merge(thread, 1, warm)), [[], []]);
    assert_eq!(board.merge(2, 1, quiet), [Some(0)]);
    assert_eq!(board.merge(0, 1, quiet), [], "a lane is on its way to it");
    assert_eq!(board.split(0, &[1, 0]), [Some(2), None]);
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
