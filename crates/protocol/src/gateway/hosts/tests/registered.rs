//! A registered host's paths, with their marks and roll calls.

use super::grants::{DONE, refused};
use super::*;
use crate::types::fence::ReservationChange::{self, *};
use crate::types::fence::{Fenced, HostAttachment, PATIENCE, QUIET, ReservationKind, SiteRoll};

const BOUNCED: Option<Result<(), Failure>> = Some(Err(Failure::Bounced));

impl Fixture {
    fn open_path(&mut self, host: u8, site: Site) -> ConnectionId {
        let attached = HostAttachment { site, serial: Default::default(), era: Default::default() };
        self.connect(Identity::Host { attached, host_id: [host; 16] })
    }

    /// The payload that the host has been asked for arrives, and the log judges it.
    fn send_payload(&mut self, id: ConnectionId) -> Option<Result<(), Failure>> {
        let (tag, request) = self.socket(id).fetched.take().expect("it has been asked for");
        self.tell(id, HostEvent::Sent(tag, request, Duration::ZERO));
        let Some(command) = self.sent.get(&tag).cloned() else { return self.deliver(tag) };
        let result = self.judge(command);
        if result.is_ok() {
            self.hosts.note_commit(tag, self.log.committed().index);
        }
        self.finish(tag, result);
        self.answers.get(&tag).copied()
    }

    fn put(&mut self, id: ConnectionId) -> Option<Result<(), Failure>> {
        self.start_write(id);
        self.send_payload(id)
    }

    fn reserve(&mut self, id: ConnectionId, change: ReservationChange) {
        self.start(id, HostRequest::Reserve(change));
        assert_eq!(self.send_payload(id), DONE, "{change:?}");
    }
}

#[test]
fn a_write_keeps_the_mark_from_before_its_payload_and_its_retry_gets_a_newer_one() {
    for access in [Access::Auto, Access::Shared] {
        let mut fixture = Fixture::new(access);
        let [old, new] = [(); 2].map(|()| fixture.open_path(1, Site::A));
        fixture.start_write(old);
        assert_eq!(fixture.put(new), DONE);
        assert_eq!([fixture.send_payload(old), fixture.put(old)], [BOUNCED, DONE]);
    }
}

#[test]
fn a_new_writer_of_a_shared_volume_has_the_others_writes_bounced() {
    let mut fixture = Fixture::new(Access::Shared);
    let path = fixture.open_path(1, Site::A);
    fixture.start_write(path);
    let other = fixture.connect(Identity::Anonymous);
    fixture.write(other);
    assert_eq!([fixture.send_payload(path), fixture.put(path)], [BOUNCED, DONE]);
}

#[test]
fn a_host_that_registers_again_loses_only_the_write_that_was_aborted_whatever_path_it_takes() {
    let mut fixture = Fixture::new(Access::Shared);
    let [busy, idle, third] = [(); 3].map(|()| fixture.open_path(1, Site::A));
    let other = fixture.open_path(2, Site::B);
    assert_eq!(fixture.put(third), DONE);
    let kind = ReservationKind::WriteExclusiveRegistrantsOnly;
    fixture.reserve(busy, Register { new_key: 1 });
    fixture.reserve(idle, Acquire { key: 1, kind });
    fixture.reserve(other, Register { new_key: 2 });
    fixture.start_write(busy);
    fixture.reserve(other, Preempt { key: 2, victim: 1, kind, aborts: true });
    fixture.reserve(idle, Register { new_key: 1 });
    assert_eq!(fixture.send_payload(busy), refused(Fenced::Reserved));
    assert_eq!([third, busy].map(|it| fixture.put(it)), [DONE; 2]);
}

#[test]
fn an_idle_host_answers_a_roll_call_only_by_what_it_sends_afterwards() {
    for is_heard in [false, true] {
        let mut fixture = Fixture::new(Access::Shared);
        let roll = |exits| Entry::Sites(SiteRoll { unclean_exits: [0, exits] });
        fixture.apply(roll(0)).unwrap();
        let far = fixture.open_path(1, Site::B);
        fixture.apply(roll(1)).unwrap();
        fixture.settle();
        let other = fixture.open_path(2, Site::A);
        assert_eq!(fixture.put(other), DONE);
        let new = fixture.open_path(1, Site::B);
        fixture.start_write(new);
        fixture.wait(QUIET);
        if is_heard {
            fixture.answer_check(far, true, 0);
        }
        fixture.wait(PATIENCE);
        assert_eq!(
            fixture.send_payload(new),
            if is_heard { DONE } else { refused(Fenced::CutOff) }
        );
    }
}

#[test]
fn no_path_opens_before_an_upgrade_is_finalised() {
    let mut fixture = Fixture::of_version(Version::OLDEST, Access::Auto);
    let path = fixture.open_path(1, Site::A);
    assert_eq!(fixture.socket(path).greeting, Some(Err(Failure::Unavailable)));
    assert!(fixture.changes.is_empty());
}
