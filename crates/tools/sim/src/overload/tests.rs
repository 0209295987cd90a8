use twinsite_protocol::types::limit::{IoLimit, VolumeLimits};

use super::*;
use crate::world::{Obstacle, Route};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
const LINK: u64 = 12 * MIB;

/// Four groups each write a block every 10 ms. Returns their hosts, and their p99.
fn with_journals(seed: u64) -> (Overload, [usize; 4], Duration) {
    let mut run = Overload::new(seed, LINK);
    let journals = [40, 50, 60, 70].map(|it| run.start(it, 4 * KIB, Pace::Rate(400 * KIB)));
    run.run_for(ms(500));
    let quiet = run.run_for(ms(4000));
    let usual = run.p99(&journals, &quiet);
    (run, journals, usual)
}

/// This link often stands still for up to 15 ms, so only a queue as long would keep it full.
#[test]
fn a_flood_leaves_other_groups_their_latency_and_gets_most_of_the_link() {
    for seed in 0..3 {
        let (mut run, journals, usual) = with_journals(seed);
        let flood = [0, 1].map(|it| run.start(10 * seed + it, 8 * KIB, Pace::Depth(500)));
        run.run_for(ms(1000));
        let during = run.run_for(ms(4000));
        let carried = run.carried(&flood, &during) + run.carried(&journals, &during);
        let (used, p99) = (carried / LINK as f64, run.p99(&journals, &during));
        println!("seed {seed}: {used:.2} of the link, and a p99 of {p99:.0?} for {usual:.0?}");
        assert!(used > 0.7 && p99 < 2 * usual && run.errors(&flood) == 0);
    }
}

/// Returns the flood's writes a second. It must get no error, and at most double the others' p99.
fn flood_the_nodes_threads_from_both_sites() -> f64 {
    let mut run = Overload::calm(0);
    let at = |n: u64| Peer::Gateway(GatewayId(n % 2));
    let others =
        [4, 5, 6, 7].map(|n| run.start_at(at(n / 2), 10 * n, 4 * KIB, Pace::Rate(4 * MIB)));
    run.run_for(ms(200));
    let quiet = run.run_for(ms(500));
    let flood = [0, 1].map(|n| run.start_at(at(n), n, 4 * KIB, Pace::Depth(512)));
    let during = run.run_for(ms(1500));
    let [usual, p99] = [&quiet, &during].map(|it| run.p99(&others, it));
    let carried = run.carried(&flood, &during) / (4 * KIB) as f64;
    println!("beside {carried:.0} writes a second, a p99 of {p99:.1?} for {usual:.1?}");
    assert!(p99 < 2 * usual && run.errors(&flood) == 0);
    carried
}

#[test]
fn a_flood_that_fills_the_nodes_threads_from_both_sites_at_most_doubles_the_others_p99() {
    assert!(flood_the_nodes_threads_from_both_sites() > 35_000.0);
}

/// Short turns leave the threads idle at times, so the flood gets only over half of what they could carry.
#[test]
#[should_panic = "the threads are left idle"]
fn known_issue_a_flood_beside_other_groups_does_not_fill_its_lane() {
    assert!(flood_the_nodes_threads_from_both_sites() > 50_000.0, "the threads are left idle");
}

#[test]
fn the_busiest_group_of_a_nearly_full_lane_waits_little_longer_than_the_others() {
    let mut run = Overload::calm(0);
    let others = Vec::from_iter((1..20).map(|it| run.start(10 * it, 4 * KIB, Pace::Rate(8 * MIB))));
    run.run_for(ms(100));
    let busiest = [run.start(0, 4 * KIB, Pace::Rate(100 * MIB))];
    run.run_for(ms(100));
    let during = run.run_for(ms(600));
    let [busiest, others] = [&busiest[..], &others].map(|it| run.p99(it, &during));
    println!("the busiest group's p99 is {busiest:.1?}, and the others' {others:.1?}");
    assert!(busiest < 2 * others);
}

#[test]
fn the_backlogs_of_a_busy_lane_share_one_short_queue() {
    let mut run = Overload::calm(0);
    let light = Vec::from_iter((0..20).map(|it| run.start(10 * it, 4 * KIB, Pace::Rate(4 * MIB))));
    run.run_for(ms(100));
    (20..32).for_each(|group| _ = run.start(10 * group, 4 * KIB, Pace::Depth(512)));
    run.run_for(ms(1200));
    let during = run.run_for(ms(600));
    let p99 = run.p99(&light, &during);
    println!("beside 12 backlogs, a p99 of {p99:.1?}");
    assert!(p99 < ms(20));
}

/// The machines are idle, but others take their cores. That delays all requests alike.
#[test]
fn a_busy_group_on_a_disturbed_path_waits_little_longer_than_a_light_one() {
    for seed in 0..3 {
        let (mut run, mut rng) = (Overload::calm(seed), Rng::new(seed));
        let [busy, light] =
            [(0, 16 * MIB), (10, MIB)].map(|(it, rate)| [run.start(it, 4 * KIB, Pace::Rate(rate))]);
        let link = Route { from: Peer::Node(NodeId(0)), to: Peer::Node(NodeId(1)) };
        let during = run.world.now + ms(1000)..run.world.now + ms(6000);
        while run.world.now < during.end + ms(500) {
            let lag = Obstacle::Lag(rng.spread(ms(2)..=ms(100)));
            run.world.obstruct(link, lag);
            run.run_for(rng.spread(ms(10)..=ms(300)));
            run.world.clear(link, lag);
        }
        let [busy, light] = [busy, light].map(|it| run.p99(&it, &during));
        println!(
            "seed {seed}: the busy group's p99 is {busy:.0?}, and the light one's {light:.0?}"
        );
        assert!(busy < light * 2);
    }
}

/// It is at its limit from its first write, so it has no usual rate, and is taken for a flood.
#[test]
#[should_panic = "it is held back"]
fn known_issue_a_group_that_becomes_busy_on_a_disturbed_path_is_taken_for_a_flood() {
    let mut run = Overload::calm(0);
    let [busy, light] =
        [(0, 16 * MIB), (10, MIB)].map(|(it, rate)| [run.start(it, 4 * KIB, Pace::Rate(rate))]);
    let link = Route { from: Peer::Node(NodeId(0)), to: Peer::Node(NodeId(1)) };
    let [_, during, _] = [(15, 100), (60, 1000), (2, 1000)].map(|(lag, span)| {
        run.world.obstruct(link, Obstacle::Lag(ms(lag)));
        let during = run.run_for(ms(span));
        run.world.clear(link, Obstacle::Lag(ms(lag)));
        during
    });
    let [busy, light] = [busy, light].map(|it| run.p99(&it, &during));
    assert!(busy < light * 2, "it is held back: a p99 of {busy:.0?} beside {light:.0?}");
}

#[test]
fn groups_that_flood_get_like_shares_whatever_their_queues() {
    let mut run = Overload::new(0, LINK);
    let first = [0, 1, 2, 3].map(|it| run.start(it, 8 * KIB, Pace::Depth(500)));
    run.run_for(ms(2000));
    let second = [run.start(20, 8 * KIB, Pace::Depth(64))];
    run.run_for(ms(3000));
    let during = run.run_for(ms(3000));
    let ratio = run.carried(&first, &during) / run.carried(&second, &during);
    println!("the group with the long queue gets {ratio:.2} times as much");
    assert!((0.67..1.5).contains(&ratio));
}

/// With equal shares the long queue would take 12 s. All of them together take 2.2 s.
#[test]
fn a_long_queue_beside_short_ones_gets_no_error_while_all_can_be_carried_in_time() {
    let mut run = Overload::new(0, LINK);
    (1..6).for_each(|group| _ = run.start(10 * group, 8 * KIB, Pace::Depth(64)));
    (0..4).for_each(|volume| _ = run.start(volume, 8 * KIB, Pace::Depth(750)));
    run.run_for(ms(14_000));
    assert_eq!(run.errors(&Vec::from_iter(0..run.hosts.len())), 0);
}

#[test]
fn an_overload_keeps_the_link_full_and_leaves_nothing_behind() {
    for (size, times) in [(8 * KIB, 2), (8 * KIB, 5)] {
        let (mut run, journals, usual) = with_journals(times);
        let flood = [0, 10, 20, 30].map(|it| run.start(it, size, Pace::Rate(times * LINK / 4)));
        run.run_for(ms(1000));
        let during = run.run_for(ms(11_000));
        run.drain(&flood);
        run.run_for(ms(2000));
        let after = run.run_for(ms(2000));
        let carried = run.carried(&flood, &during) + run.carried(&journals, &during);
        let [p99, later] = [during, after].map(|it| run.p99(&journals, &it));
        let used = carried / LINK as f64;
        println!("{size} bytes, {times} times: {used:.2}; {usual:.0?}, {p99:.0?}, {later:.0?}");
        assert!(used > 0.9 && later < usual * 3 / 2 && run.errors(&journals) == 0);
    }
}

/// None of these groups has enough in flight to count as a flood.
#[test]
fn the_old_backlogs_of_many_groups_do_not_starve_a_group_that_has_none() {
    let (mut run, journals, _) = with_journals(0);
    run.drain(&journals);
    let light = [run.start(0, 4 * KIB, Pace::Rate(100 * KIB))];
    (8..GROUPS).for_each(|group| _ = run.start(10 * group, 8 * KIB, Pace::Depth(200)));
    run.run_for(ms(4000));
    let during = run.run_for(ms(4000));
    let p99 = run.p99(&light, &during);
    println!("beside 40 backlogs, a p99 of {p99:.0?}");
    assert!(p99 < ms(500) && run.errors(&Vec::from_iter(0..run.hosts.len())) == 0);
}

fn limit(requests: u64, bytes: u64) -> IoLimit {
    IoLimit {
        requests_per_second: requests.try_into().ok(),
        bytes_per_second: bytes.try_into().ok(),
    }
}

#[track_caller]
fn expect_about(carried: f64, expected: u64) {
    assert!((carried / expected as f64 - 1.0).abs() < 0.05, "{carried} for {expected}");
}

#[test]
fn a_groups_volumes_share_its_limit_and_each_keeps_to_its_own() {
    let mut run = Overload::new(0, LINK);
    let limits = |own| VolumeLimits { own: limit(own, 0), group: limit(0, 1800 * KIB) };
    let limited = [(0, 50), (1, 0), (2, 0)].map(|(it, own)| (address(it), limits(own)));
    run.tell(GatewayInput::Limits(limited.into()));
    let hosts = [(0, 16), (1, 16), (2, 500)].map(|(it, n)| run.start(it, 4 * KIB, Pace::Depth(n)));
    let free = run.start(10, 4 * KIB, Pace::Rate(2 * MIB));
    run.run_for(ms(1000));
    let during = run.run_for(ms(5000));
    for (host, kib) in hosts.into_iter().zip([200, 800, 800]).chain([(free, 2048)]) {
        expect_about(run.carried(&[host], &during), kib * KIB);
    }
}

#[test]
fn the_limit_for_resync_slows_only_busy_volumes_fails_no_write_and_lapses() {
    let mut run = Overload::new(0, LINK);
    let busy = [(0, 16), (1, 500)].map(|(it, n)| run.start(it, 4 * KIB, Pace::Depth(n)));
    let calm = [run.start(10, 4 * KIB, Pace::Rate(40 * KIB))];
    for second in 0..12 {
        run.tell(GatewayInput::LimitWrites((100 * KIB + second).try_into().unwrap()));
        let during = run.run_for(ms(1500));
        for (host, kib) in [(busy[0], 100), (busy[1], 100), (calm[0], 40)] {
            let carried = run.carried(&[host], &during) / (kib * KIB) as f64;
            assert!(second == 0 || (0.9..1.1).contains(&carried), "{carried} of {kib} KiB/s");
        }
    }
    run.run_for(ms(1000));
    let during = run.run_for(ms(1000));
    assert!(run.carried(&busy[..1], &during) > 400.0 * KIB as f64);
    assert_eq!(run.errors(&busy) + run.errors(&calm), 0);
}

#[test]
fn a_limit_fails_no_write_however_long_the_queue_and_nor_does_its_removal() {
    let mut run = Overload::new(0, LINK);
    let limits = VolumeLimits { own: limit(10, 0), ..VolumeLimits::default() };
    run.tell(GatewayInput::Limits(vec![(address(0), limits)]));
    let host = [run.start(0, 4 * KIB, Pace::Depth(500))];
    let during = run.run_for(ms(20_000));
    expect_about(run.carried(&host, &during), 40 * KIB);
    assert!(run.hosts[0].checks > 190, "a write that has waited is sent for an unchecked host");
    run.tell(GatewayInput::Limits(Vec::new()));
    run.drain(&host);
    assert_eq!(run.errors(&host), 0);
}
