//! The window on a model of the link, in which acknowledgements queue behind the other direction's data.
//! Times are in microseconds.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use super::*;

const SECOND: u64 = 1_000_000;
const HEARTBEAT: u64 = 100_000;

/// Lanes that always have bulk to send. They start one after another within the first five seconds.
#[derive(Clone, Copy)]
struct Model {
    /// How many send in each direction.
    lanes: [usize; 2],
    bytes_per_us: u64,
    /// The longest queue on the link itself. The rest waits in sockets, where heartbeats pass it.
    buffer: u64,
    /// The time that the far disk takes for a write that arrives now.
    disk: fn(u64) -> u64,
    /// What the far lane can take.
    lane_bytes_per_us: u64,
    has_common_clock: bool,
    has_small_writes: bool,
}

/// The figures of the last ten seconds of twenty.
#[derive(Debug)]
struct Outcome {
    /// The share of the link that is used, in the worse of the directions that have lanes.
    used: f64,
    /// The least that a lane gets, over an equal share of its direction.
    fairness: f64,
    /// The p99 of the two queues together, which is what a small write meets.
    queue: u64,
    /// The longest that either has been.
    longest: u64,
    /// The most bytes that a lane has in flight at the end.
    in_flight: u64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Durable { outbound: u64 },
    Acknowledged { queued: [u64; 2] },
}

fn link(lanes: [usize; 2], bytes_per_us: u64) -> Model {
    Model {
        lanes,
        bytes_per_us,
        buffer: u64::MAX,
        disk: |_| 500,
        lane_bytes_per_us: u64::MAX,
        has_common_clock: true,
        has_small_writes: true,
    }
}

impl Model {
    fn run(self) -> Outcome {
        const ONE_WAY: u64 = 750;
        let ways = Vec::from_iter((0..2).flat_map(|way| std::iter::repeat_n(way, self.lanes[way])));
        let mut windows = Vec::from_iter(ways.iter().map(|_| BulkWindow::new()));
        let mut events = BinaryHeap::<Reverse<(u64, usize, u64, Stage)>>::new();
        let (mut busy_until, mut carried, mut queues) = ([0u64; 2], vec![0; ways.len()], vec![]);
        let mut lane_busy_until = vec![0; ways.len()];
        for now in (0..20 * SECOND).step_by(20) {
            let queued = busy_until.map(|until| until.saturating_sub(now));
            queues.push(queued);
            while events.peek().is_some_and(|Reverse((due, ..))| *due <= now) {
                let Reverse((_, lane, sent, stage)) = events.pop().unwrap();
                match stage {
                    Stage::Acknowledged { queued } => {
                        let [outbound, inbound] = queued.map(Duration::from_micros);
                        let queueing = Queueing { outbound, inbound, ..Queueing::default() };
                        windows[lane].complete(Instant(now), BULK_PART, Instant(sent), queueing);
                    }
                    Stage::Durable { outbound } => {
                        let inbound = queued[1 - ways[lane]];
                        let stage = Stage::Acknowledged { queued: [outbound, inbound] };
                        events.push(Reverse((now + inbound + ONE_WAY, lane, sent, stage)));
                    }
                }
            }
            let started = 1 + now as usize * ways.len() / (5 * SECOND as usize);
            for (lane, window) in windows.iter_mut().enumerate().take(started) {
                if now % 25_000 == 0 {
                    let next = Instant((now + 1).next_multiple_of(1_010_000));
                    window.tick(Instant(now), self.has_common_clock.then_some(next), |_| {
                        busy_until.iter().all(|until| until + 2 * ONE_WAY < now)
                    });
                }
                if self.has_small_writes {
                    window.note_small_write(Instant(now), 0, true);
                }
                window.begin_turn();
                let outbound = busy_until[ways[lane]].saturating_sub(now).min(self.buffer);
                while window.has_room(Instant(now)) {
                    window.take(Instant(now), BULK_PART);
                    let until = &mut busy_until[ways[lane]];
                    *until = now.max(*until) + BULK_PART / self.bytes_per_us;
                    let arrives = (*until + ONE_WAY).max(lane_busy_until[lane])
                        + BULK_PART / self.lane_bytes_per_us;
                    lane_busy_until[lane] = arrives;
                    events.push(Reverse((
                        arrives + (self.disk)(arrives),
                        lane,
                        now,
                        Stage::Durable { outbound },
                    )));
                    carried[lane] += if now > 10 * SECOND { BULK_PART } else { 0 };
                }
            }
        }
        let total = |way| (0..ways.len()).filter(|it| ways[*it] == way).map(|it| carried[it]).sum();
        let totals: [u64; 2] = [0, 1].map(total);
        let least = |figure: &dyn Fn(usize) -> f64| (0..ways.len()).map(figure).fold(9.0, f64::min);
        let at = |time: u64| queues[time as usize / 20];
        let both = |time| at(time)[0] + at((time + at(time)[0] + 1250).min(19_999_999))[1];
        let longest = *queues[queues.len() / 2..].iter().flatten().max().unwrap();
        let mut queues = Vec::from_iter((10 * SECOND..20 * SECOND).step_by(500).map(both));
        queues.sort_unstable();
        let outcome = Outcome {
            used: least(&|it| totals[ways[it]] as f64 / (10 * SECOND * self.bytes_per_us) as f64),
            fairness: least(&|it| {
                (carried[it] * self.lanes[ways[it]] as u64) as f64 / totals[ways[it]] as f64
            }),
            queue: queues[queues.len() * 99 / 100],
            longest,
            in_flight: windows.iter().map(|it| it.in_flight).max().unwrap(),
        };
        println!("{:?} at {}: {outcome:.2?}", self.lanes, self.bytes_per_us);
        outcome
    }
}

#[test]
fn lanes_that_start_late_share_a_full_link_and_keep_its_queue_short() {
    let models = [link([1, 0], 1250), link([1, 0], 125), link([4, 0], 125), link([16, 0], 1250)];
    for Outcome { used, fairness, longest, .. } in models.map(Model::run) {
        assert!(used > 0.95 && fairness > 0.6 && longest < 3000);
    }
}

#[test]
fn both_directions_are_filled_however_many_lanes_each_has() {
    let models = [link([1, 1], 312), link([4, 4], 125), link([1, 4], 312), link([16, 2], 1250)];
    for Outcome { used, fairness, queue, .. } in models.map(Model::run) {
        assert!(used > 0.85 && fairness > 0.2 && queue < 6000);
    }
}

#[test]
fn lanes_without_small_writes_keep_the_links_queue_short_too() {
    for model in [link([1, 0], 1250), link([4, 0], 125), link([4, 4], 312), link([16, 2], 1250)] {
        let Outcome { used, fairness, queue, .. } =
            Model { has_small_writes: false, ..model }.run();
        assert!(
            used > 0.85 && fairness > 0.4 && queue < if model.lanes[1] > 0 { 6000 } else { 3000 }
        );
    }
}

#[test]
fn it_needs_no_common_clock_on_one_node() {
    let Outcome { used, queue, .. } = Model { has_common_clock: false, ..link([4, 4], 312) }.run();
    assert!(used > 0.85 && queue < 5000);
}

/// One write in about four is up to 15 ms late.
fn noisy(now: u64) -> u64 {
    let rng = now.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    500 + if rng.is_multiple_of(4) { rng / 16 % 15_000 } else { 0 }
}

#[test]
fn noise_does_not_close_the_window() {
    assert!(Model { disk: noisy, ..link([1, 0], 250) }.run().used > 0.7);
}

#[test]
fn a_disk_that_syncs_in_batches_is_not_taken_for_a_queue() {
    let disk = |now: u64| now.next_multiple_of(3000) + 3000 - now;
    assert!(Model { disk, ..link([1, 0], 1250) }.run().used > 0.9);
}

/// For a third of the time, as in a checkpoint, a sync takes 8 ms.
#[test]
fn bulk_that_is_alone_fills_the_link_although_its_disk_is_uneven() {
    let disk = |now| if now / 20_000 % 3 == 0 { 8000 } else { 500 };
    let model = Model { disk, has_small_writes: false, ..link([1, 0], 1250) };
    assert!(model.run().used > 0.7);
}

/// A batch of 1 MiB for each sync would fill this link of 100 Mb/s.
#[test]
fn bulk_that_is_alone_fills_a_narrow_link_although_its_disk_has_become_slower() {
    let disk = |now| if now < SECOND { 500 } else { 60_000 };
    let outcome = Model { disk, has_small_writes: false, ..link([1, 0], 12) }.run();
    assert!(outcome.used > 0.7, "{outcome:?}");
}

/// The link has 400 Mb/s. A write waits for the sync that is under way, and then for its own.
#[test]
fn disks_that_are_slow_to_sync_do_not_leave_the_link_unused() {
    fn syncs<const TIME: u64>(now: u64) -> u64 {
        if now < 9 * SECOND { 500 } else { now.next_multiple_of(TIME) + TIME - now }
    }
    for disk in [syncs::<5000>, syncs::<10_000>, syncs::<20_000>, syncs::<40_000>] {
        let outcome = Model { disk, has_small_writes: false, ..link([1, 0], 50) }.run();
        assert!(outcome.used > 0.8, "{outcome:?}");
    }
}

#[test]
fn a_full_lane_has_a_long_queue_only_if_it_has_no_small_writes() {
    let model = Model { lane_bytes_per_us: 300, ..link([1, 0], 1250) };
    let [beside, alone] =
        [true, false].map(|has_small_writes| Model { has_small_writes, ..model }.run());
    assert!(beside.used > 0.23 && beside.in_flight < 300 * 4000);
    assert!((300 * 15_000..300 * 25_000).contains(&alone.in_flight));
}

#[test]
fn a_lane_that_starts_on_a_narrow_link_sends_little_while_it_waits() {
    let mut window = BulkWindow::new();
    for now in (0..SECOND / 10).step_by(25_000).map(Instant) {
        window.tick(now, None, |_| true);
        while window.has_room(now) {
            window.take(now, BULK_PART);
            window.begin_turn();
        }
    }
    assert!(window.in_flight <= 256 << 10, "{}", window.in_flight);
}

#[test]
fn the_queue_is_short_again_after_noise() {
    let disk = |now| if now < 6 * SECOND { noisy(now) } else { 500 };
    for model in [link([1, 0], 125), link([2, 0], 125), link([4, 0], 125), link([16, 0], 1250)] {
        let Outcome { used, longest, .. } = Model { disk, ..model }.run();
        assert!(used > 0.95 && longest < 3000);
    }
}

#[test]
fn the_queue_is_short_again_after_a_disk_has_stalled() {
    let disk = |now| if (6 * SECOND..8 * SECOND).contains(&now) { 60_000 } else { 500 };
    let model = Model { disk, buffer: 20_000, has_small_writes: false, ..link([2, 0], 50) };
    let Outcome { used, queue, .. } = model.run();
    assert!(used > 0.95 && queue < 10_000);
}

/// The link has 50 Mb/s, so the least limits of four lanes alone make a queue of 40 ms.
#[test]
fn its_own_queue_on_a_narrow_link_is_not_put_down_to_disks_or_other_lanes() {
    let model = Model { disk: noisy, buffer: 20_000, has_small_writes: false, ..link([4, 0], 6) };
    let Outcome { used, queue, .. } = model.run();
    assert!(used > 0.95 && queue < 70_000);
}

/// Whether this `limit` shrinks for a late write, when a queue of 20 ms has become part of the round trip.
fn shrinks_behind_a_lasting_queue(limit: u64) -> bool {
    let mut window = BulkWindow { limit, ..BulkWindow::new() };
    window.observe(Duration::from_millis(2));
    window.take(Instant(SECOND), limit);
    let queueing = Queueing { round_trip: Duration::from_millis(22), ..Queueing::default() };
    window.complete(Instant(SECOND + 150_000), BULK_PART, Instant(SECOND), queueing);
    window.limit < limit
}

#[test]
fn nor_is_a_queue_that_has_lasted_so_long_that_it_is_part_of_the_round_trip() {
    assert!(shrinks_behind_a_lasting_queue(LIMIT_BATCH));
}

#[test]
#[should_panic(expected = "the queue stays")]
fn known_issue_a_small_window_does_not_shrink_for_a_queue_that_no_drain_empties() {
    assert!(shrinks_behind_a_lasting_queue(LIMIT_FIRST), "the queue stays");
}

#[test]
fn it_recovers_when_the_path_becomes_slower() {
    let disk = |now| if now < 6 * SECOND { 500 } else { 6500 };
    assert!(Model { disk, ..link([1, 0], 1250) }.run().used > 0.9);
}

#[test]
fn no_write_expires_in_the_queue_of_a_narrow_link() {
    for lanes in [[1, 0], [4, 0], [1, 1], [4, 4]] {
        let Outcome { used, queue, .. } = link(lanes, 2).run();
        assert!(used > 0.8 && queue < SECOND);
    }
}

/// Returns the bytes that one lane completes in that many seconds, once a quick write has shown the base.
/// `latency` is given the bytes in flight.
fn carried_in(seconds: u64, small: u64, latency: impl Fn(u64) -> u64) -> u64 {
    let (mut window, mut in_flight, mut carried) = (BulkWindow::new(), VecDeque::new(), 0);
    window.observe(Duration::from_millis(2));
    for now in (0..seconds * SECOND).step_by(1000) {
        window.tick(Instant(now), Some(Instant((now + 1).next_multiple_of(SECOND))), |_| {
            small == 0 && now % HEARTBEAT == 0
        });
        while let Some((_, sent)) = in_flight.pop_front_if(|(due, _)| *due <= now) {
            let queued = Instant(now).since(sent).saturating_sub(Duration::from_millis(2));
            let outbound = if small > 0 { queued } else { Duration::ZERO };
            let queueing = Queueing { outbound, ..Queueing::default() };
            window.complete(Instant(now), BULK_PART, sent, queueing);
            carried += BULK_PART;
        }
        if small > 0 {
            window.note_small_write(Instant(now), small * 1000 / latency(window.in_flight), true);
        }
        while window.has_room(Instant(now)) {
            window.take(Instant(now), BULK_PART);
            window.begin_turn();
            in_flight.push_back((now + latency(window.in_flight), Instant(now)));
        }
    }
    carried
}

/// The link carries 10 bytes in a microsecond, and small writes keep 4 MiB queued on it.
#[test]
fn a_flood_of_small_writes_does_not_starve_it() {
    let carried = carried_in(7, 4 << 20, |in_flight| ((4 << 20) + in_flight) / 10);
    assert!(carried > 70_000_000 / 3, "{carried}");
}

/// The link carries 125 bytes in a microsecond, and small writes keep 4 or 17 ms queued on it.
#[test]
fn nor_do_small_writes_that_keep_a_short_queue() {
    for (small, one_in) in [(512 << 10, 6), (2 << 20, 3)] {
        let carried = carried_in(2, small, |in_flight| (small + in_flight) / 125);
        assert!(carried > 250_000_000 / one_in, "{small}: {carried}");
    }
}

/// The link carries 125 bytes in a microsecond, and other lanes keep 12 ms queued on it.
#[test]
fn nor_do_the_small_writes_of_other_lanes() {
    let (mut window, mut in_flight, mut carried) = (BulkWindow::new(), VecDeque::new(), 0);
    window.observe(Duration::from_millis(2));
    for now in (0..8 * SECOND).step_by(100) {
        window.tick(Instant(now), Some(Instant((now + 1).next_multiple_of(SECOND))), |_| false);
        while let Some((due, sent)) = in_flight.pop_front_if(|(due, _)| *due <= now) {
            let outbound = Duration::from_micros(due - sent - 2000);
            let queueing = Queueing { outbound, ..Queueing::default() };
            window.complete(Instant(now), BULK_PART, Instant(sent), queueing);
            carried += BULK_PART;
        }
        window.begin_turn();
        while window.has_room(Instant(now)) {
            window.take(Instant(now), BULK_PART);
            in_flight.push_back((now + 14_000 + window.in_flight / 125, now));
        }
    }
    assert!(carried > 8 * (12 << 20), "{carried}");
}

#[test]
fn a_disk_that_turns_slow_still_gets_megabytes_a_second() {
    let carried = carried_in(2, 0, |_| 200_000);
    assert!(carried > 6 << 20, "{carried}");
}

/// The bytes that other shards carry in each second, while a stalled one holds a window with this first `limit`.
fn carried_beside_a_stall(limit: u64) -> [u64; 3] {
    let (mut window, mut carried) = (BulkWindow { limit, ..BulkWindow::new() }, [0; 3]);
    window.take(Instant(0), 6 << 20);
    window.begin_turn();
    for now in (0..3 * SECOND).step_by(2000) {
        window.tick(Instant(now), None, |_| now % HEARTBEAT == 0);
        while window.has_room(Instant(now)) {
            window.take(Instant(now), BULK_PART);
            window.begin_turn();
            window.complete(Instant(now + 2000), BULK_PART, Instant(now), Queueing::default());
            carried[(now / SECOND) as usize] += BULK_PART;
        }
    }
    println!("from {limit}: {carried:?}");
    carried
}

#[test]
fn a_stalled_shard_that_holds_the_window_does_not_stop_the_others() {
    assert!(carried_beside_a_stall(LIMIT_BATCH / 2)[0] > 4 << 20);
    for limit in [LIMIT_FIRST, LIMIT_MIN] {
        let [first, _, third] = carried_beside_a_stall(limit);
        assert!(first >= 8 * limit && third > 4 << 20);
    }
}

#[test]
fn a_survivor_is_not_held_to_the_limit_of_a_link_that_it_has_lost() {
    let mut window = BulkWindow { limit: LIMIT_MIN, ..BulkWindow::new() };
    let now = Instant(0) + 2 * LINK_MEMORY;
    window.take(now, LIMIT_BATCH / 2);
    window.complete_local(now, BULK_PART);
    window.begin_turn();
    assert!(window.has_room(now));
}
