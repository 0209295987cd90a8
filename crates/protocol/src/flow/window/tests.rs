//! The windows on models of a path. `--nocapture` shows the figures.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use super::*;
use crate::flow::tuning::{GATEWAY_WINDOW, UNCOMMITTED_MAX};
use crate::flow::{Admission, ProbeRtt, Ticket, cost};
use crate::types::class::{BULK_PART, Class};
use crate::types::time::REQUEST_LIFE;
use crate::util::rng::Rng;

const SMALL: u64 = 4096;

/// Leaders that always have writes of one class for one group, and share a link for 20 s. `delay`
/// gives the round trip without queueing, in microseconds. Returns the utilisation of the link and
/// its longest queue in microseconds, both over the second half.
fn share(class: Class, senders: usize, bytes_per_us: u64, delay: fn(u64) -> u64) -> (f64, u64) {
    let bytes = [SMALL, BULK_PART][class];
    let mut leaders = Vec::from_iter((0..senders).map(|_| (Admission::default(), 0)));
    for (leader, _) in &mut leaders {
        let ticket = leader.admit(Instant(0), Class::Small, SMALL, SMALL);
        leader.commit(Instant(delay(0)), ticket);
    }
    let mut in_flight = VecDeque::<(u64, usize, Ticket)>::new();
    let (mut busy_until_ns, mut carried, mut longest) = (0, 0, 0);
    for now in (delay(0)..20_000_000).step_by(20) {
        while let Some((_, who, ticket)) = in_flight.pop_front_if(|(due, ..)| *due <= now) {
            leaders[who].0.commit(Instant(now), ticket);
            leaders[who].1 -= bytes;
        }
        for (who, (leader, held)) in leaders.iter_mut().enumerate() {
            leader.follow(Instant(now), ProbeRtt::default());
            while *held < UNCOMMITTED_MAX[class] && leader.has_room(Instant(now), class, *held) {
                *held += bytes;
                let ticket = leader.admit(Instant(now), class, bytes, *held);
                busy_until_ns = (now * 1000).max(busy_until_ns) + bytes * 1000 / bytes_per_us;
                in_flight.push_back((busy_until_ns / 1000 + delay(now), who, ticket));
                if now > 10_000_000 {
                    (carried, longest) = (carried + bytes, longest.max(busy_until_ns / 1000 - now));
                }
            }
        }
    }
    let used = carried as f64 / (10e6 * bytes_per_us as f64);
    println!("{class:?}, {senders} at {bytes_per_us} MB/s: {used:.2} used, {longest} us of queue");
    (used, longest)
}

#[test]
fn bulk_fills_the_link_and_keeps_its_queue_short() {
    for (senders, bytes_per_us) in [(1, 1250), (1, 125), (4, 125), (16, 1250)] {
        let (used, queue) = share(Class::Bulk, senders, bytes_per_us, |_| 2000);
        assert!(used > 0.95 && queue < 3000);
    }
}

#[test]
fn so_does_a_flood_of_small_writes() {
    for (senders, bytes_per_us) in [(1, 125), (4, 125), (16, 1250)] {
        let (used, queue) = share(Class::Small, senders, bytes_per_us, |_| 2000);
        assert!(used > 0.95 && queue < 3000);
    }
}

/// One trip in about four is up to 15 ms late.
fn noisy_delay(now: u64) -> u64 {
    let rng = now.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    2000 + if rng.is_multiple_of(4) { rng / 16 % 15_000 } else { 0 }
}

#[test]
fn noise_does_not_close_the_window() {
    assert!(share(Class::Bulk, 1, 250, noisy_delay).0 > 0.2);
}

#[test]
fn the_queue_is_short_again_after_noise() {
    for (senders, bytes_per_us) in [(1, 125), (2, 125), (16, 1250)] {
        let delay = |now| if now < 4_000_000 { noisy_delay(now) } else { 2000 };
        let (used, queue) = share(Class::Bulk, senders, bytes_per_us, delay);
        assert!(used > 0.95 && queue < 3000);
    }
}

#[test]
fn bulk_recovers_when_the_path_becomes_slower() {
    let (used, _) = share(Class::Bulk, 1, 500, |now| if now < 4_000_000 { 2000 } else { 8000 });
    assert!(used > 0.9);
}

#[test]
fn a_disk_that_turns_slow_still_gets_megabytes_a_second() {
    let (mut leader, mut in_flight, mut carried) = (Admission::default(), VecDeque::new(), 0);
    let ticket = leader.admit(Instant(0), Class::Bulk, BULK_PART, BULK_PART);
    leader.commit(Instant(2000), ticket);
    for now in (2000..5_000_000).step_by(1000) {
        assert!(now != 2_000_000 || carried > 6 << 20, "{carried} in the first 2 s");
        while let Some((_, ticket)) = in_flight.pop_front_if(|(due, _)| *due <= now) {
            leader.commit(Instant(now), ticket);
            carried += BULK_PART;
        }
        leader.follow(Instant(now), ProbeRtt::default());
        let mut held = in_flight.len() as u64 * BULK_PART;
        while held < UNCOMMITTED_MAX[1] && leader.has_room(Instant(now), Class::Bulk, held) {
            held += BULK_PART;
            let ticket = leader.admit(Instant(now), Class::Bulk, BULK_PART, held);
            in_flight.push_back((now + 200_000, ticket));
        }
    }
    assert!(carried > 15 << 20, "{carried}");
}

/// One leader takes 400,000 writes a second for eight groups, at times four times as many. Its
/// commits take 2 to 15 ms, and once a second they all stall for 100 ms.
#[test]
fn no_window_holds_small_writes_back_while_there_is_capacity() {
    let (mut leader, mut in_flight) = (Admission::default(), VecDeque::<(u64, Ticket)>::new());
    for now in (0..5_000_000).step_by(10) {
        while let Some((_, ticket)) = in_flight.pop_front_if(|(due, _)| *due <= now) {
            leader.commit(Instant(now), ticket);
        }
        let latency = if now % 1_000_000 == 500_000 { 100_000 } else { 2000 + now / 50 % 13_000 };
        for _ in 0..if now % 100_000 < 5000 { 16 } else { 4 } {
            let held = in_flight.len() as u64 * cost(SMALL) / 8;
            assert!(leader.has_room(Instant(now), Class::Small, held), "at {now} us");
            let ticket = leader.admit(Instant(now), Class::Small, cost(SMALL), held);
            in_flight.push_back((now + latency, ticket));
        }
    }
}

/// A gateway's lane to the busiest group takes 50,000 writes a second, from its first moment.
#[test]
fn nor_does_the_window_of_a_gateway() {
    let (mut window, mut in_flight) = (Window::new(&GATEWAY_WINDOW), VecDeque::new());
    for now in (0..5_000_000).step_by(20) {
        while let Some((_, sent)) = in_flight.pop_front_if(|(due, _)| *due <= now) {
            window.complete(Instant(now), cost(SMALL), Duration::from_micros(now - sent));
        }
        assert!(window.has_room(0), "at {now} us");
        window.take(cost(SMALL));
        in_flight.push_back((now + 15_000 - now / 50 % 13_000, now));
    }
}

/// The leader serves one request each millisecond. One volume fills the window, but gets only
/// every tenth turn. Its writes that expire are resent, the oldest first.
#[test]
fn quick_answers_to_others_do_not_make_a_busy_volume_s_writes_expire_for_ever() {
    let (mut window, mut queue) = (Window::new(&GATEWAY_WINDOW), VecDeque::new());
    let mut expired = BinaryHeap::new();
    for now in 0..30_000 {
        while window.has_room(0) {
            window.take(BULK_PART);
            queue.push_back((expired.pop().map_or(now, |Reverse(first)| first), now));
        }
        if now % 10 > 0 {
            window.take(BULK_PART);
            window.complete(Instant(now * 1000), BULK_PART, Duration::from_millis(1));
            continue;
        }
        while let Some((first, sent)) = queue.pop_front() {
            assert!(now - first < 7500, "one that was first sent at {first} ms has failed");
            let took = Duration::from_millis(now - sent);
            window.complete(Instant(now * 1000), BULK_PART, took);
            if took < REQUEST_LIFE {
                break;
            }
            expired.push(Reverse(first));
        }
    }
}

#[test]
fn a_gateway_s_window_grows_again_after_a_stall() {
    let (mut window, mut now) = (Window::new(&GATEWAY_WINDOW), Instant(0));
    for took in [2000].into_iter().chain([2; 500]).map(Duration::from_millis) {
        while window.has_room(0) {
            window.take(BULK_PART);
        }
        now = now + took;
        for _ in 0..window.in_flight() / BULK_PART {
            window.complete(now, BULK_PART, took);
        }
    }
    assert_eq!(window.limit, GATEWAY_WINDOW.max);
}

/// Eight groups fill half of a link with writes of 64 KiB to 1 MiB at random times, and twice
/// overfill it for 0.3 s. A journal writes every millisecond. Returns the p99 in microseconds of
/// the journal and of the other writes, with or without a window.
fn mixed(bytes_per_us: u64, has_window: bool) -> [u64; 2] {
    let (mut leader, mut rng) = (Admission::default(), Rng::new(1));
    // Each group's bytes in flight, and its waiting parts. The last part of a write has its time.
    let mut groups: [(u64, VecDeque<Option<u64>>); 8] = Default::default();
    let mut in_flight = VecDeque::<(u64, Option<usize>, Option<u64>, Ticket)>::new();
    let (mut busy_until, mut latencies) = (0, [Vec::new(), Vec::new()]);
    for now in (0..20_000_000).step_by(20) {
        while let Some((_, group, issued, ticket)) = in_flight.pop_front_if(|it| it.0 <= now) {
            leader.commit(Instant(now), ticket);
            group.inspect(|group| groups[*group].0 -= BULK_PART);
            latencies[usize::from(group.is_some())].extend(issued.map(|issued| now - issued));
        }
        let percent = if now % 10_000_000 / 300_000 == 20 { 130 } else { 50 };
        if u64::from(rng.next_u32()) % (100 * 12 * BULK_PART) < 20 * bytes_per_us * percent {
            let parts = 2 << (rng.next_u32() % 5);
            let waiting = &mut groups[rng.next_u32() as usize % 8].1;
            waiting.extend((1..=parts).map(|part| (part == parts).then_some(now)));
        }
        leader.follow(Instant(now), ProbeRtt::default());
        let mut carry = |bytes: u64| {
            busy_until = now.max(busy_until) + bytes / bytes_per_us;
            busy_until + 2000 + u64::from(rng.next_u32() % 500)
        };
        if now % 1000 == 0 {
            let ticket = leader.admit(Instant(now), Class::Small, SMALL, SMALL);
            in_flight.push_back((carry(SMALL), None, Some(now), ticket));
        }
        for group in (0..8).map(|turn| (now as usize / 20 + turn) % 8) {
            let (held, waiting) = &mut groups[group];
            if (!has_window || leader.has_room(Instant(now), Class::Bulk, *held))
                && let Some(issued) = waiting.pop_front()
            {
                *held += BULK_PART;
                let ticket = leader.admit(Instant(now), Class::Bulk, BULK_PART, *held);
                in_flight.push_back((carry(BULK_PART), Some(group), issued, ticket));
            }
        }
    }
    latencies.map(|mut times| {
        let index = times.len() * 99 / 100;
        *times.select_nth_unstable(index).1
    })
}

#[test]
fn a_journal_overtakes_bursts_of_bulk_at_little_cost_to_them() {
    for bytes_per_us in [62, 312, 1250] {
        let [with, without] = [true, false].map(|has_window| mixed(bytes_per_us, has_window));
        println!("{bytes_per_us} MB/s: p99 of {with:?} us with a window, and {without:?} without");
        assert!(with[0] < without[0] / 4 && with[1] < 3 * without[1]);
    }
}

#[test]
fn shards_that_have_stalled_do_not_keep_the_window_from_the_others() {
    let (mut leader, mut stalled) = (Admission::default(), Vec::new());
    while leader.has_room(Instant(0), Class::Bulk, 0) {
        stalled.push(leader.admit(Instant(0), Class::Bulk, BULK_PART, BULK_PART));
    }
    let (mut tickets, mut carried) = (Vec::new(), 0);
    for now in (0..500_000).step_by(2000).map(Instant) {
        tickets.drain(..).for_each(|ticket| leader.commit(now, ticket));
        tickets.push(leader.admit(now, Class::Small, SMALL, SMALL));
        let mut held = 0;
        while held < 1 << 20 && leader.has_room(now, Class::Bulk, held) {
            (held, carried) = (held + BULK_PART, carried + BULK_PART);
            tickets.push(leader.admit(now, Class::Bulk, BULK_PART, held));
        }
    }
    assert!(carried > 100 << 20, "{carried}");
}
