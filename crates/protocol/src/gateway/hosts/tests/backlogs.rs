//! A write that a limit holds back does not change who wins a seat.

use super::super::backlog::WAIT_MAX;
use super::grants::{DONE, NEW_PROCESS, refused};
use super::*;
use crate::types::fence::{Fenced, QUIET};
use crate::types::limit::{IoLimit, VolumeLimits};

const MIB: u64 = 1 << 20;

/// A writer whose next request has to wait for 30 s.
fn with_limited(identity: Identity) -> (Fixture, ConnectionId) {
    // From version 20 on, a holder that is connected wins however quiet it is.
    let version = if identity == NEW_PROCESS { Version::SAFEGUARDS } else { Version::NEWEST };
    let mut fixture = Fixture::of_version(version, Access::Auto);
    let own = IoLimit { bytes_per_second: MIB.try_into().ok(), requests_per_second: None };
    let limits = VolumeLimits { own, ..Default::default() };
    fixture.hosts.admission().set_limits(fixture.now, vec![(ADDRESS, limits)]);
    let holder = fixture.connect(identity);
    assert_eq!(fixture.request(holder, write_of(30 * MIB)), DONE);
    (fixture, holder)
}

impl Fixture {
    /// The log takes every address for its one volume, so this stands for another gateway.
    fn connect_elsewhere(&mut self) -> ConnectionId {
        self.connect_to(VolumeAddress { volume: VolumeId(2), ..ADDRESS }, NEW_PROCESS)
    }

    /// Runs a newcomer's request beside a holder that has `queued` writes from that time, or else
    /// always one new write. Returns the answer, and how many of the holder's writes landed.
    fn race(
        &mut self,
        (id, request): (ConnectionId, HostRequest),
        holder: ConnectionId,
        queued: &mut Option<(usize, Instant)>,
    ) -> (Option<Result<(), Failure>>, usize) {
        let (tag, end, mut landed) = (self.start(id, request), self.now + WAIT_MAX, 0);
        while !self.answers.contains_key(&tag) && self.now < end {
            for sent in Vec::from_iter(self.sent.keys().copied()) {
                landed += usize::from(self.deliver(sent) == DONE && sent != tag);
            }
            if self.socket(holder).announced.is_none() {
                match queued {
                    Some((0, _)) => {}
                    Some((left, since)) => {
                        *left -= 1;
                        self.start_since(holder, write_of(SECTOR), *since);
                    }
                    None => _ = self.start_since(holder, write_of(SECTOR), self.now + TICK),
                }
            }
            self.wait(TICK);
        }
        (self.answers.get(&tag).copied(), landed)
    }
}

#[test]
fn a_writer_that_waits_for_a_limit_keeps_its_disk_and_its_limit() {
    for identity in [NEW_PROCESS, Identity::Anonymous] {
        for head_start in [Duration::ZERO, 2 * QUIET] {
            let (mut fixture, holder) = with_limited(identity.clone());
            fixture.start_write(holder);
            fixture.wait(head_start);
            let second = fixture.connect_elsewhere();
            let (answer, landed) = fixture.race((second, write_of(SECTOR)), holder, &mut None);
            assert_eq!(answer, refused(Fenced::Outrun));
            assert!((1..=2).contains(&landed), "{landed} writes have passed the limit");
        }
    }
}

#[test]
fn a_limited_holder_keeps_its_disk_however_much_it_reads_between_its_writes() {
    let expected = refused(Fenced::Outrun);
    for reads in [3, usize::MAX] {
        let (mut fixture, holder) = with_limited(NEW_PROCESS);
        let mut requests = (0..reads).map(|_| read_of(1)).chain([write_of(SECTOR)]).cycle();
        fixture.start(holder, requests.next().unwrap());
        fixture.wait(QUIET);
        let second = fixture.connect_elsewhere();
        let (tag, end) = (fixture.start(second, write_of(SECTOR)), fixture.now + 2 * WAIT_MAX);
        while !fixture.answers.contains_key(&tag) && fixture.now < end {
            for sent in Vec::from_iter(fixture.sent.keys().copied()) {
                fixture.deliver(sent);
            }
            if fixture.socket(holder).announced.is_none() {
                fixture.start_since(holder, requests.next().unwrap(), fixture.now + TICK);
            }
            fixture.wait(TICK);
        }
        assert_eq!(fixture.answers.get(&tag).copied(), expected, "{reads} reads");
    }
}

/// Each of the holder's reads waits for 0.1 s, and it always has `depth` of them queued.
#[test]
fn newcomers_take_neither_the_disk_nor_the_limit_from_a_holder_whose_waits_are_short() {
    for depth in [1, 8] {
        let (mut fixture, holder) = with_limited(NEW_PROCESS);
        let own = IoLimit { bytes_per_second: None, requests_per_second: 10.try_into().ok() };
        let limits = VolumeLimits { own, ..Default::default() };
        fixture.hosts.admission().set_limits(fixture.now, vec![(ADDRESS, limits)]);
        let (mut arrivals, end) = (vec![fixture.now; depth], fixture.now + 30 * QUIET);
        let (mut passed, mut newcomer, mut refusals) = (0, None, 0);
        while fixture.now < end {
            for sent in Vec::from_iter(fixture.sent.keys().copied()) {
                fixture.deliver(sent);
            }
            if fixture.socket(holder).announced.is_none() {
                arrivals.push(fixture.now + TICK);
                passed += 1;
                fixture.start_since(holder, read_of(1), arrivals[passed]);
            }
            let write = *newcomer.get_or_insert_with(|| {
                let id = fixture.connect_elsewhere();
                fixture.start_write(id)
            });
            if let Some(answer) = fixture.answers.get(&write) {
                assert_eq!(Some(*answer), refused(Fenced::Outrun));
                (newcomer, refusals) = (None, refusals + 1);
            }
            fixture.wait(TICK);
        }
        assert!(refusals > 10 && passed <= 305 + depth, "{refusals} refused, {passed} passed");
    }
}

/// Two new processes read in turn, each while the holder has 20 writes queued. Returns each, with how many
/// of those landed.
fn read_twice(fixture: &mut Fixture, holder: ConnectionId) -> [(ConnectionId, usize); 2] {
    [(); 2].map(|()| {
        fixture.start_write(holder);
        let queued = &mut Some((19, fixture.now));
        fixture.wait(2 * QUIET);
        let reader = fixture.connect_elsewhere();
        let (answer, landed) = fixture.race((reader, read_of(1)), holder, queued);
        assert_eq!(answer, DONE);
        (reader, landed)
    })
}

#[test]
#[should_panic(expected = "over one queue has passed")]
fn known_issue_a_stream_of_newcomers_lets_a_holder_run_ahead_of_its_limit() {
    let (mut fixture, holder) = with_limited(NEW_PROCESS);
    let [(_, first), (_, second)] = read_twice(&mut fixture, holder);
    assert!(first + second <= 20, "over one queue has passed");
}

#[test]
fn a_writer_that_freezes_while_it_owes_a_loan_is_succeeded() {
    let (mut fixture, holder) = with_limited(NEW_PROCESS);
    let [_, (successor, landed)] = read_twice(&mut fixture, holder);
    assert_eq!(landed, 20);
    let queued = &mut Some((0, fixture.now));
    assert_eq!(fixture.race((successor, write_of(SECTOR)), holder, queued), (DONE, 0));
}

#[test]
fn a_frozen_writers_backlog_lands_before_its_successor_reads() {
    for identity in [NEW_PROCESS, Identity::Anonymous] {
        let (mut fixture, holder) = with_limited(identity);
        fixture.start_write(holder);
        let queued = &mut Some((19, fixture.now));
        fixture.wait(2 * QUIET);
        let successor = fixture.connect_elsewhere();
        assert_eq!(fixture.race((successor, read_of(1)), holder, queued), (DONE, 20));
        assert_eq!(fixture.race((successor, write_of(SECTOR)), holder, queued), (DONE, 0));
    }
}

#[test]
fn the_backlog_of_a_dead_gateway_is_waited_for_once() {
    let (mut fixture, holder) = with_limited(NEW_PROCESS);
    fixture.start_write(holder);
    fixture.wait(QUIET);
    fixture.restart();
    let successor = fixture.connect(NEW_PROCESS);
    let write = fixture.start_write(successor);
    fixture.wait(WAIT_MAX + QUIET + 8 * TICK);
    assert_eq!(fixture.deliver(write), DONE);
}

#[test]
fn a_flush_passes_a_limit() {
    let (mut fixture, holder) = with_limited(NEW_PROCESS);
    assert_eq!(fixture.request(holder, HostRequest::Flush), DONE);
}

#[test]
fn a_read_of_a_snapshot_waits_for_the_limit_of_its_volume() {
    let (mut fixture, _) = with_limited(NEW_PROCESS);
    let image = VolumeAddress { volume: VolumeId(2), ..ADDRESS };
    let reader = fixture.connect_to(image, Identity::Anonymous);
    fixture.tell(reader, HostEvent::ReadsSnapshotOf(VOLUME));
    let read = HostRequest::Read(Extent { offset: 0, len: 30 * MIB });
    let (demand, read) = (read.demand(fixture.now), fixture.start(reader, read));
    fixture.wait(29 * QUIET);
    assert_eq!(fixture.deliver(read), None);
    assert!(!fixture.hosts.is_overdue(fixture.now, reader, demand));
    fixture.wait(2 * QUIET);
    assert_eq!(fixture.deliver(read), DONE);
}

#[test]
fn a_write_that_has_waited_for_the_holders_queue_is_refused_if_the_holder_has_added_to_that() {
    for (has_added, expected) in [(true, refused(Fenced::Outrun)), (false, DONE)] {
        let (mut fixture, holder) = with_limited(NEW_PROCESS);
        let (stray, arrived) = (fixture.connect(NEW_PROCESS), fixture.now);
        fixture.wait(40 * QUIET);
        let since = if has_added { arrived + TICK } else { arrived };
        let last = fixture.start_since(holder, write_of(SECTOR), since);
        assert_eq!(fixture.deliver(last), DONE);
        let write = fixture.start_since(stray, write_of(SECTOR), arrived);
        fixture.wait(2 * QUIET);
        assert_eq!(fixture.deliver(write), expected);
    }
}

#[test]
fn a_read_by_a_replaced_process_does_not_fence_a_newcomer_whose_first_write_is_held_up() {
    let mut fixture = Fixture::of_version(Version::SAFEGUARDS, Access::Auto);
    let [replaced, source] = [(); 2].map(|()| {
        let id = fixture.connect(NEW_PROCESS);
        let write = fixture.start_write(id);
        fixture.wait(2 * QUIET);
        assert_eq!(fixture.deliver(write), DONE);
        id
    });
    let destination = fixture.connect(NEW_PROCESS);
    assert_eq!(fixture.write(source), DONE);
    let arrived = fixture.now + TICK;
    fixture.wait(QUIET);
    fixture.request(replaced, read_of(1));
    let write = fixture.start_since(destination, write_of(SECTOR), arrived);
    fixture.wait(2 * QUIET);
    assert_eq!(fixture.deliver(write), DONE);
}
