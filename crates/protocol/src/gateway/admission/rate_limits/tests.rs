use super::super::Admission;
use super::*;
use crate::gateway::interface::{Demand, HostRequest};
use crate::types::extent::{BLOCK, Extent};
use crate::types::ids::{Lane, ShardIndex};
use crate::types::limit::IoLimit;
use crate::types::time::TICK;

const MIB: u64 = 1 << 20;
const RATE: u64 = 4 * MIB;

fn at(millis: u64) -> Instant {
    Instant(millis * 1000)
}

fn address(volume: usize) -> VolumeAddress {
    VolumeAddress { group: GroupId(0), shard: ShardIndex(0), volume: VolumeId(volume as u64) }
}

fn read(len: u64, since: Instant) -> Demand {
    HostRequest::Read(Extent { offset: 0, len }).demand(since)
}

fn lane(volume: usize, buckets: &GroupBuckets) -> Admission {
    let mut admission = Admission::new(Lane(0), Default::default(), buckets.clone());
    let group = IoLimit { bytes_per_second: RATE.try_into().ok(), requests_per_second: None };
    let limits = VolumeLimits { group, ..Default::default() };
    admission.set_limits(at(0), vec![(address(volume), limits)]);
    admission
}

/// Each host has a volume and a lane of its own, and an endless queue of reads of its size. It announces one
/// in the tick after the last was admitted. Returns how many bytes each has read after so many `seconds`.
fn share(sizes: &[u64], seconds: u64) -> Vec<u64> {
    let (buckets, id, mut now) = (GroupBuckets::default(), ConnectionId(0), at(0));
    let mut lanes = Vec::from_iter((0..sizes.len()).map(|it| (lane(it, &buckets), false)));
    let mut bytes = vec![0; sizes.len()];
    while now < at(1000 * seconds) {
        now = now + TICK;
        for (host, (admission, waits)) in lanes.iter_mut().enumerate() {
            let (demand, mut permits) = (read(sizes[host], at(0)), Vec::new());
            admission.tick(now);
            admission.advance(now, &mut permits);
            if !*waits {
                let permit = admission.ask(now, id, address(host), demand, now);
                permits.extend(permit.map(|it| (id, it)));
            }
            *waits = permits.is_empty();
            assert!(sizes[host] < MIB || !admission.is_overdue(now, address(host), demand));
            for (_, permit) in permits {
                bytes[host] += sizes[host];
                admission.release(now, permit, None);
            }
        }
        let ahead = bytes.iter().sum::<u64>().saturating_sub(RATE * now.0 / 1_000_000);
        assert!(ahead <= std::collections::BTreeSet::from_iter(sizes).into_iter().sum());
    }
    bytes
}

#[test]
fn small_requests_do_not_wait_for_a_large_one_of_each_host() {
    for hosts in [vec![32 * MIB], vec![4 * MIB; 3], vec![MIB; 24]] {
        let bytes = share(&[&hosts[..], &[BLOCK]].concat(), 20);
        assert!(bytes[hosts.len()] / BLOCK > 400, "{bytes:?}");
    }
}

#[test]
fn connections_share_a_limit_by_bytes_and_use_all_of_it() {
    let small = MIB / 4;
    for sizes in [&[4 * MIB, 4 * MIB, 4 * MIB, small][..], &[32 * MIB, small, small], &[MIB; 24]] {
        let (bytes, all) = (share(sizes, 300), 300 * RATE);
        assert!(bytes.iter().sum::<u64>() > all - RATE, "{bytes:?}");
        assert!(bytes.iter().all(|it| *it > all / sizes.len() as u64 / 2), "{bytes:?}");
    }
}

/// The request has waited for 3 s when the limit holds it back for 20 ms.
#[test]
fn a_short_hold_does_not_excuse_the_outage_before_it() {
    let (mut admission, mut permits) = (lane(0, &GroupBuckets::default()), Vec::new());
    let [first, second] = [RATE * 120 / 1000, BLOCK].map(|len| {
        admission.ask(at(20_000), ConnectionId(0), address(0), read(len, at(17_000)), at(0))
    });
    assert!(second.is_none());
    admission.release(at(20_000), first.unwrap(), None);
    admission.advance(at(20_020), &mut permits);
    let later = admission.rate_limits.excuse(at(25_000), VolumeId(0), at(17_000));
    assert_eq!([permits[0].1.since(), later], [at(17_020); 2]);
}

#[test]
fn the_failovers_that_a_long_queue_meets_do_not_add_up() {
    let mut holds = Holds::default();
    for start in (0..1_000_000).step_by(10_000) {
        holds.add(at(start + 4000), at(start + 10_000));
        assert_eq!(holds.excuse(at(start + 10_000), at(0)), at(start + 9000));
    }
}

/// A host asks for 80 blocks a second. A share allows it 20 for a minute, and the link then 100.
#[test]
fn a_host_works_off_what_a_share_has_queued_without_an_error_but_an_outage_still_fails_it() {
    let (mut admission, id) = (Admission::default(), ConnectionId(0));
    let write = |nth: u64| Demand { writes: true, ..read(BLOCK, Instant(nth * 12_500)) };
    let (mut now, mut sent, mut waits) = (at(0), 0, false);
    while now < at(150_000) {
        now = now + Duration::from_millis(10);
        if now < at(60_000) {
            admission.limit_writes(now, NonZeroU64::new(20 * BLOCK).unwrap());
        }
        let mut permits = Vec::new();
        admission.tick(now);
        admission.advance(now, &mut permits);
        if !waits && write(sent).since <= now {
            permits.extend(admission.ask(now, id, address(0), write(sent), now).map(|it| (id, it)));
            waits = true;
        }
        assert!(!admission.is_overdue(now, address(0), write(sent)), "{now:?}");
        for (_, permit) in permits {
            (sent, waits) = (sent + 1, false);
            admission.release(now, permit, None);
        }
    }
    assert!(now.since(write(sent).since) > Duration::from_secs(20), "the queue has not lasted");
    assert!(admission.is_overdue(now + Duration::from_secs(8), address(0), write(sent)));
}
