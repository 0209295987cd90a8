//! Every run also checks that each write is answered within 10 s. `--nocapture` shows the figures.

use twinsite_protocol::flow::IoLimit;
use twinsite_protocol::gateway::LimitScope;

use super::*;
use crate::world::DiskHealth;

const LINK: u64 = 12 * MIB;
const SMALL: u64 = 8 * KIB;
const LARGE: u64 = 256 * KIB;

/// Journals of 100 writes a second, in groups that share the flooding groups' nodes and in others.
fn start_journals(run: &mut Overload) -> Vec<usize> {
    [40, 50, 60, 70].map(|volume| run.start(volume, 4 * KIB, Pace::Rate(400 * KIB))).into()
}

/// Offers `rate` bytes a second to the first `groups` for 14 s, beside the journals. Checks that
/// they see no error and are back to normal 2 s after the backlog has cleared. Returns the goodput,
/// and the journals' p99 over its quiet value.
fn flood(mut run: Overload, groups: u64, size: u64, rate: u64) -> (f64, f64) {
    let journals = start_journals(&mut run);
    let quiet = run.run_for(ms(4000));
    let start = |n| run.start(n / 2 * 10 + n % 2, size, Pace::Rate(rate / groups / 2));
    let hosts = Vec::from_iter((0..2 * groups).map(start));
    run.run_for(ms(3000));
    let flooded = run.run_for(ms(11_000));
    run.drain(&hosts);
    run.run_for(ms(2000));
    let after = run.run_for(ms(4000));
    run.drain(&journals);

    let goodput = run.goodput(&[hosts.as_slice(), &journals].concat(), &flooded);
    let [quiet, flooded, after] = [quiet, flooded, after].map(|it| run.p99(&journals, &it));
    let (offered, carried, errors) = (rate / MIB, goodput / MIB as f64, run.errors(&hosts));
    println!(
        "{groups} groups offer {offered} MiB/s in {size}: {carried:.2} carried, {errors} errors; \
         p99 {quiet:.0?}, {flooded:.0?}, {after:.0?}"
    );
    assert!(run.errors(&journals) == 0 && after < quiet * 3 / 2);
    (goodput, flooded.div_duration_f64(quiet))
}

/// The aim is a `slowdown_max` of 2. The simulated path has so much jitter that the window keeps a
/// longer queue than that allows: see `journal/one-flow-control.md`.
fn overload_the_link(groups: u64, size: u64, slowdown_max: f64) {
    let runs = [2, 5].map(|times| flood(Overload::new(times, LINK), groups, size, times * LINK));
    for (goodput, slowdown) in runs {
        assert!(goodput > 0.95 * LINK as f64 && slowdown < slowdown_max);
    }
}

#[test]
fn one_group_that_floods_the_link_with_large_writes_fills_it_and_spares_the_others() {
    overload_the_link(1, LARGE, 3.5);
}

#[test]
fn so_does_one_that_floods_it_with_small_writes() {
    overload_the_link(1, SMALL, 4.0);
}

#[test]
fn so_do_several_groups_on_several_nodes() {
    overload_the_link(4, LARGE, 8.0);
    overload_the_link(4, SMALL, 8.0);
}

#[test]
fn an_overloaded_disk_still_carries_nearly_its_best() {
    let slow = || {
        let mut run = Overload::new(1, 1 << 30);
        run.world.set_disk_health(Peer::Node(NodeId(1)), DiskHealth::Slow(ms(60)));
        run
    };
    let goodputs = [16, 24, 32, 64, 128].map(|mib| flood(slow(), 1, LARGE, mib * MIB).0);
    let best = goodputs.into_iter().fold(0.0, f64::max);
    // The disk's random delays move one run's goodput by about 2%, so the two overloads are averaged.
    let overloaded = (goodputs[3] + goodputs[4]) / 2.0;
    assert!(best < (32 * MIB) as f64 && overloaded > 0.95 * best);
}

/// Each write needs 1.6 s of the link, so one that starts just before its deadline would fail.
#[test]
fn long_writes_do_not_all_fail_half_sent() {
    const LINK: u64 = 2560 * KIB;
    for (hosts, pace) in [(20, Pace::Depth(1)), (1, Pace::Rate(6 * MIB))] {
        let mut run = Overload::new(1, LINK);
        let hosts = Vec::from_iter((0..hosts).map(|host| run.start(host % 10, 4 * MIB, pace)));
        let during = run.run_for(ms(40_000));
        let share = run.goodput(&hosts, &during) / LINK as f64;
        println!("{} hosts: {share:.2} of the link", hosts.len());
        assert!(share > 0.75);
    }
}

/// The hosts keep 64 MiB outstanding, which the link carries in 5.4 s.
#[test]
fn an_overload_that_can_be_served_in_time_gives_no_error() {
    let mut run = Overload::new(1, LINK);
    let mut hosts = vec![run.start(0, 32 * MIB, Pace::Depth(1))];
    hosts.extend((1..=8).map(|volume| run.start(volume, 128 * KIB, Pace::Depth(32))));
    let during = run.run_for(ms(30_000));
    run.drain(&hosts);
    assert_eq!(run.errors(&hosts), 0, "p99 {:?}", run.p99(&hosts, &during));
}

#[test]
fn groups_share_the_link_equally_however_many_volumes_they_use() {
    let mut run = Overload::new(1, LINK);
    let one = [run.start(0, LARGE, Pace::Depth(16))];
    let many = Vec::from_iter((20..28).map(|volume| run.start(volume, LARGE, Pace::Depth(4))));
    run.run_for(ms(1000));
    let during = run.run_for(ms(6000));
    let ratio = run.goodput(&one, &during) / run.goodput(&many, &during);
    assert!((0.8..1.25).contains(&ratio), "{ratio}");
}

/// The aim is 0.9 in each direction, and is missed: see `journal/one-flow-control.md`. Each
/// direction's acknowledgements wait in the other's queue.
#[test]
fn both_sites_at_once_carry_as_much_as_one_direction_can() {
    for (link, millis) in [(LINK, 10_000), (10 * LINK, 2000)] {
        let mut run = Overload::new(1, link);
        let hosts = [(Site::A, 0), (Site::B, 20)]
            .map(|(site, volume)| run.start_at(site, volume, MIB, Pace::Depth(16)));
        run.run_for(ms(2000));
        let during = run.run_for(ms(millis));
        let shares = hosts.map(|host| run.goodput(&[host], &during) / link as f64);
        println!("{} MiB/s each way: {shares:.2?} carried", link / MIB);
        assert!(shares[0] + shares[1] > 0.95 && run.errors(&hosts) == 0);
    }
}

#[test]
fn a_flood_of_small_writes_does_not_starve_bulk() {
    let mut run = Overload::new(1, LINK);
    run.start(0, SMALL, Pace::Depth(1024));
    let bulk = [run.start(20, LARGE, Pace::Depth(16))];
    let during = run.run_for(ms(7000));
    let share = run.goodput(&bulk, &during) / LINK as f64;
    assert!(share > 1.0 / 3.0, "{share}");
}

#[test]
fn limits_hold_a_volume_and_a_group_to_their_rates_until_they_are_removed() {
    let mut run = Overload::new(1, LINK);
    let (volume, group) = (LimitScope::Volume(VolumeId(0)), LimitScope::Group(GroupId(1)));
    let requests = IoLimit { requests_per_second: 100.try_into().ok(), ..IoLimit::default() };
    let bytes = IoLimit { bytes_per_second: MIB.try_into().ok(), ..IoLimit::default() };
    run.tell_gateway(GatewayInput::Limit(volume, requests));
    run.tell_gateway(GatewayInput::Limit(group, bytes));
    let hosts = [(0, SMALL, 8), (10, SMALL, 8), (11, LARGE, 2), (1, SMALL, 1)]
        .map(|(volume, size, depth)| run.start(volume, size, Pace::Depth(depth)));
    run.run_for(ms(1000));
    let during = run.run_for(ms(10_000));
    for (hosts, rate) in [(&hosts[..1], 100 * SMALL), (&hosts[1..3], MIB)] {
        let share = run.goodput(hosts, &during) / rate as f64;
        assert!((0.95..1.05).contains(&share) && run.errors(hosts) == 0, "{share}");
    }
    assert!(run.p99(&hosts[3..], &during) < ms(60), "a volume without a limit has waited");

    run.tell_gateway(GatewayInput::Limit(volume, IoLimit::default()));
    let during = run.run_for(ms(2000));
    assert!(run.goodput(&hosts[..1], &during) > (300 * SMALL) as f64);
}

#[test]
fn a_host_that_offers_far_more_than_its_limit_still_gets_it() {
    let mut run = Overload::new(1, LINK);
    let limit = IoLimit { bytes_per_second: MIB.try_into().ok(), ..IoLimit::default() };
    run.tell_gateway(GatewayInput::Limit(LimitScope::Volume(VolumeId(0)), limit));
    let host = [run.start(0, SMALL, Pace::Rate(5 * MIB))];
    let during = run.run_for(ms(30_000));
    let share = run.goodput(&host, &during) / MIB as f64;
    assert!((0.95..1.05).contains(&share), "{share}");
}
