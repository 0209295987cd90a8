//! A write that has landed unanswered is still known to the log when its host sends it again.

use super::grants::{DONE, NEW_PROCESS};
use super::*;
use crate::gateway::UNREAD_PRESUMED;

fn write_at(sector: u64) -> HostRequest {
    let content = Content::Data(vec![7; SECTOR as usize].into());
    HostRequest::Write(Piece { offset: sector * SECTOR, content })
}

/// One process with so many connections to a shared volume, whose log has yet to be raised.
fn process(connections: usize) -> (Fixture, Vec<ConnectionId>) {
    let mut fixture = Fixture::of_version(Version::SAFEGUARDS, Access::Shared);
    fixture.hosts.set_version(Version::NEWEST);
    let mut all = vec![fixture.connect(NEW_PROCESS)];
    assert_eq!(fixture.request(all[0], write_at(5000)), DONE);
    for _ in 1..connections {
        let identity = fixture.process_of(all[0]);
        all.push(fixture.connect(identity));
        assert_eq!(fixture.request(all[all.len() - 1], write_at(5000)), DONE);
    }
    for id in &all {
        let write = fixture.start(*id, write_at(5000));
        if fixture.socket(*id).check.is_some() {
            fixture.answer_check(*id, true, 0);
        }
        assert_eq!(fixture.deliver(write), DONE);
    }
    // This lifts the flow's window, which a long load would have widened.
    fixture.hosts.set_resuming(true);
    (fixture, all)
}

impl Fixture {
    /// Starts a write by the first of the connections that has none waiting.
    fn start_by_any(&mut self, all: &[ConnectionId], sector: u64) -> Option<Tag> {
        let mut in_turn = all.iter().cycle().skip(sector as usize).take(all.len());
        let id = in_turn.find(|id| self.socket(**id).announced.is_none())?;
        Some(self.start(*id, write_at(sector)))
    }

    /// The gateway crashes, another host overwrites sector 0, and the process sends its write again.
    fn expect_repeat_to_be_noticed(mut self, id: ConnectionId) {
        let identity = self.process_of(id);
        self.restart();
        let other = self.connect(NEW_PROCESS);
        assert_eq!(self.write(other), DONE);
        let id = self.connect(identity);
        assert_eq!(self.write(id), Some(Err(Failure::InDoubt)));
    }
}

#[test]
fn a_repeat_is_noticed_however_many_connections_its_process_has() {
    let (mut fixture, all) = process(8);
    for sector in 0..400 {
        fixture.start_by_any(&all, sector);
    }
    for write in std::mem::take(&mut fixture.sent).into_values() {
        fixture.judge(write).unwrap();
    }
    fixture.expect_repeat_to_be_noticed(all[0]);
}

/// Small writes overtake the later parts of a large one.
#[test]
fn a_repeat_is_noticed_however_many_later_writes_could_be_answered_first() {
    let (mut fixture, all) = process(1);
    let long = fixture.start_write(all[0]);
    fixture.judge(fixture.sent[&long].clone()).unwrap();
    for sector in 1..400 {
        if let Some(write) = fixture.start_by_any(&all, sector) {
            fixture.deliver(write);
        }
    }
    fixture.expect_repeat_to_be_noticed(all[0]);
}

#[test]
fn every_write_that_waits_for_those_of_other_connections_gets_its_turn() {
    let (mut fixture, all) = process(100);
    let stuck = Vec::from_iter((0..).map_while(|it| fixture.start_by_any(&all[..1], it)).take(65));
    let writes = Vec::from_iter(all[1..].iter().map(|id| fixture.start_write(*id)));
    fixture.tell(all[0], HostEvent::Gone { answered: false });
    for write in &stuck[..64] {
        fixture.finish(*write, Err(Failure::Unavailable));
    }
    for write in writes {
        assert_eq!(fixture.deliver(write), DONE);
    }
}

/// The process has not been told that its volume is shared, or has a connection that no front end settles.
#[test]
fn an_orderly_stop_leaves_no_answered_write_in_doubt() {
    for access in [Access::Auto, Access::Shared] {
        let mut fixture = Fixture::new(access);
        let id = fixture.connect(NEW_PROCESS);
        assert_eq!(fixture.write(id), DONE);
        let identity = fixture.process_of(id);
        match access {
            Access::Shared => _ = fixture.connect(identity.clone()),
            _ => fixture.set_access(Access::Shared),
        }
        assert_eq!(fixture.write(id), DONE);
        fixture.hosts.stop();
        fixture.tell(id, HostEvent::Settled);
        fixture.restart();
        for identity in [NEW_PROCESS, identity] {
            let id = fixture.connect(identity);
            assert_eq!(fixture.write(id), DONE, "{access:?}");
        }
    }
}

#[test]
fn a_write_whose_payload_is_being_fetched_has_a_place_in_its_paths_window_until_it_is_dropped() {
    let (mut fixture, all) = process(1);
    let (id, now, hosts) = (all[0], fixture.now, &mut fixture.hosts);
    let mut fetched = Vec::new();
    for tag in (1000..2000).map(Tag) {
        hosts.handle(now, id, HostEvent::Announced { demand: write_at(0).demand(now), checks: 0 });
        if !hosts.is_admitted(id) {
            break;
        }
        hosts.handle(now, id, HostEvent::Fetching(tag));
        fetched.push(tag);
    }
    assert_eq!(fetched.len(), crate::types::fence::KEPT_WRITES_MAX / 2);
    hosts.handle(now, id, HostEvent::Sent(fetched[1], write_at(0), Duration::ZERO));
    hosts.admit_waiting(now);
    assert!(!hosts.is_admitted(id));
    hosts.handle(now, id, HostEvent::Unfetched(fetched[0]));
    hosts.admit_waiting(now);
    assert!(hosts.is_admitted(id));
}

/// The same with a log that has the newest version, and has said so.
fn process_without_window(connections: usize) -> (Fixture, Vec<ConnectionId>) {
    let (mut fixture, all) = process(connections);
    fixture.apply(Entry::Version(Version::NEWEST)).unwrap();
    for _ in 0..256 {
        assert_eq!(fixture.request(all[0], write_at(5000)), DONE);
    }
    (fixture, all)
}

#[test]
fn no_write_waits_for_one_that_is_far_before_it() {
    let (mut fixture, all) = process_without_window(1);
    let slow = fixture.start_write(all[0]);
    fixture.judge(fixture.sent[&slow].clone()).unwrap();
    for sector in 1..2000 {
        assert_eq!(fixture.request(all[0], write_at(sector)), DONE);
    }
    fixture.expect_repeat_to_be_noticed(all[0]);
}

#[test]
fn a_repeat_is_noticed_however_many_replies_its_host_has_left_unread() {
    let (mut fixture, all) = process_without_window(1);
    for sector in 0..2000 {
        fixture.socket(all[0]).unread += 1;
        assert_eq!(fixture.request(all[0], write_at(sector)), DONE);
    }
    fixture.expect_repeat_to_be_noticed(all[0]);
}

/// The driver says of each of 20,000 writes what it says over TCP, with a `pause` after each thousand.
fn behind_unseen_replies(pause: Duration) -> (Fixture, ConnectionId) {
    let (mut fixture, all) = process_without_window(1);
    fixture.socket(all[0]).unread = UNREAD_PRESUMED;
    for sector in 0..20_000 {
        assert_eq!(fixture.request(all[0], write_at(sector)), DONE);
        if sector % 1000 == 0 {
            fixture.wait(pause);
        }
    }
    (fixture, all[0])
}

#[test]
fn a_repeat_is_noticed_behind_more_unread_replies_than_the_driver_presumes() {
    let (fixture, id) = behind_unseen_replies(Duration::ZERO);
    fixture.expect_repeat_to_be_noticed(id);
}

#[test]
#[should_panic = "right: Some(Err(InDoubt))"]
fn known_issue_a_repeat_is_noticed_although_its_reply_has_been_unread_for_minutes() {
    let (fixture, id) = behind_unseen_replies(Duration::from_secs(30));
    fixture.expect_repeat_to_be_noticed(id);
}

#[test]
fn a_repeat_by_a_surviving_connection_waits_until_the_log_has_heard_of_the_loss() {
    let (mut fixture, all) = process_without_window(2);
    fixture.socket(all[1]).unread = 1;
    assert_eq!(fixture.write(all[1]), DONE);
    let other = fixture.connect(NEW_PROCESS);
    assert_eq!(fixture.write(other), DONE);
    let write = fixture.start(all[0], write_at(5000));
    fixture.answer_check(all[0], true, 0);
    assert_eq!(fixture.deliver(write), DONE);
    fixture.is_served = false;
    fixture.tell(all[1], HostEvent::Gone { answered: false });
    let repeat = fixture.start_write(all[0]);
    assert!(fixture.socket(all[0]).check.is_none(), "the repeat is about to go on");
    fixture.is_served = true;
    fixture.settle();
    fixture.answer_check(all[0], true, 0);
    assert_eq!(fixture.deliver(repeat), Some(Err(Failure::InDoubt)));
}
