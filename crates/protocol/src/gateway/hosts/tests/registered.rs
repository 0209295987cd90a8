//! A registered host's paths, with their marks and roll calls.

use super::grants::{DONE, refused};
use super::*;
use crate::types::fence::ReservationChange::{self, *};
use crate::types::fence::{Fenced, HostAttachment, PATIENCE, QUIET, ReservationKind, SiteRoll};
use crate::types::fence::{Grant, GrantId, SLOW_MUSTER};

const BOUNCED: Option<Result<(), Failure>> = Some(Err(Failure::Bounced));

impl Fixture {
    fn open_path(&mut self, host: u8, site: Site) -> ConnectionId {
        self.open_path_with(host, site, Duration::from_secs(2))
    }

    fn open_path_with(&mut self, host: u8, site: Site, keep_alive: Duration) -> ConnectionId {
        let attached = HostAttachment::new(site, Default::default(), Default::default());
        self.connect(Identity::Host { attached, host_id: [host; 16], keep_alive })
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

/// Three writes wait in the driver through an abort, and their host registers again by another path.
fn write_what_has_waited_through_an_abort(version: Version) -> (Fixture, ConnectionId) {
    let mut fixture = Fixture::of_version(version, Access::Shared);
    let [spare, busy, other] = [1, 1, 2].map(|host| fixture.open_path(host, Site::A));
    let kind = ReservationKind::WriteExclusiveRegistrantsOnly;
    fixture.reserve(busy, Register { new_key: 1 });
    fixture.reserve(other, Register { new_key: 2 });
    fixture.reserve(other, Acquire { key: 2, kind });
    assert_eq!(fixture.put(busy), DONE);
    let arrived = fixture.now;
    fixture.wait(TICK);
    fixture.reserve(other, Preempt { key: 2, victim: 1, kind, aborts: true });
    fixture.reserve(spare, Register { new_key: 1 });
    for _ in 0..3 {
        fixture.start_since(busy, write_of(SECTOR), arrived);
        fixture.send_payload(busy);
    }
    (fixture, busy)
}

#[test]
fn an_abort_ends_the_writes_that_wait_for_admission_and_no_later_one() {
    for version in [Version::OLDEST, Version::NEWEST] {
        let (mut fixture, path) = write_what_has_waited_through_an_abort(version);
        let last = fixture.answers.values().rev().take(3);
        assert!(last.eq(&[Err(Fenced::Reserved.into()); 3]), "{:?}", fixture.answers);
        assert_eq!(fixture.put(path), DONE);
    }
}

#[test]
#[cfg(debug_assertions)]
fn a_gateway_that_renews_the_marks_of_waiting_writes_is_caught() {
    crate::mutants::plant(Some(crate::mutants::Mutant::RenewWaitingMark));
    let (fixture, _) = write_what_has_waited_through_an_abort(Version::NEWEST);
    assert_eq!(fixture.answers.values().last().copied(), DONE);
}

#[test]
fn an_idle_host_answers_a_roll_call_only_by_what_it_sends_afterwards() {
    let versions = [Version::TAGGED, Version::FACTS];
    for (version, is_heard) in versions.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut fixture = Fixture::of_version(version, Access::Shared);
        let roll = |exits| Entry::Sites(SiteRoll { unclean_exits: [0, exits] });
        fixture.apply(roll(0)).unwrap();
        let far = fixture.open_path(1, Site::B);
        fixture.apply(roll(1)).unwrap();
        fixture.settle();
        if let Some(loss) = fixture.log.open_muster() {
            fixture.apply(Entry::EndMuster(loss)).unwrap();
            fixture.wait(SLOW_MUSTER);
        }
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
fn a_path_that_has_lapsed_is_replaced_unless_a_write_lands_on_it() {
    let mut fixture = Fixture::new(Access::Shared);
    let [idle, used] = [(); 2].map(|()| fixture.open_path(1, Site::A));
    let client = fixture.connect(Identity::Anonymous);
    fixture.hosts.note_lapse(fixture.now, (ADDRESS.group, ADDRESS.shard));
    let new = fixture.open_path(1, Site::A);
    assert_eq!(fixture.put(used), DONE);
    fixture.wait(QUIET);
    let lapsed = [idle, used, client, new].map(|it| fixture.socket(it).has_lapsed);
    assert_eq!(lapsed, [true, false, false, false]);
}

#[test]
fn a_path_that_names_no_machine_is_replaced_between_writes_once_version_21_is_in_force() {
    let mut fixture = Fixture::of_version(Version::TAGGED, Access::Auto);
    let [idle, busy] = [(); 2].map(|()| fixture.open_path(1, Site::A));
    fixture.wait(QUIET);
    assert!(!fixture.socket(idle).has_lapsed);

    fixture.start_write(busy);
    let (tag, request) = fixture.socket(busy).fetched.take().unwrap();
    fixture.tell(busy, HostEvent::Sent(tag, request, Duration::ZERO));
    fixture.hosts.set_version(Version::FACTS);
    let new = fixture.open_path(1, Site::A);
    fixture.wait(QUIET);
    assert_eq!([idle, busy, new].map(|it| fixture.socket(it).has_lapsed), [true, false, false]);

    assert_eq!(fixture.deliver(tag), DONE);
    fixture.wait(QUIET);
    assert_eq!([busy, new].map(|it| fixture.socket(it).has_lapsed), [true, false]);
}

/// A write lands, and then fails or loses its path. Returns the answers to the same bytes after a rival's write.
fn rewrite_after_a_rival(has_failed: bool, is_closed: bool) -> Vec<Option<Result<(), Failure>>> {
    let mut fixture = Fixture::new(Access::Shared);
    let [old, spare, rival] = [1, 1, 2].map(|host| fixture.open_path(host, Site::A));
    fixture.start_write(old);
    let (tag, request) = fixture.socket(old).fetched.take().unwrap();
    fixture.tell(old, HostEvent::Sent(tag, request, Duration::ZERO));
    let outcome = fixture.judge(fixture.sent[&tag].clone()).unwrap();

    fixture.is_served = !is_closed;
    if has_failed {
        fixture.finish(tag, Err(Failure::Unavailable));
    }
    if is_closed {
        fixture.tell(old, HostEvent::Gone { answered: false });
    }
    if !has_failed {
        fixture.finish(tag, Ok(outcome));
    }
    for (call, _) in std::mem::take(&mut fixture.unanswered) {
        fixture.finish(call, Err(Failure::Unavailable));
    }
    fixture.is_served = true;
    fixture.wait(QUIET);

    assert_eq!(fixture.put(rival), DONE);
    let answers = std::iter::repeat_with(|| fixture.put(spare)).take(4);
    answers.filter(|it| *it != BOUNCED).take(2).collect()
}

const REFUSED_ONCE: [Option<Result<(), Failure>>; 2] = [Some(Err(Failure::InDoubt)), DONE];

#[test]
fn a_write_that_its_host_may_have_given_up_never_stands_in_for_a_later_one() {
    for (has_failed, is_closed) in [(true, true), (true, false), (false, true)] {
        let answers = rewrite_after_a_rival(has_failed, is_closed);
        assert_eq!(answers, REFUSED_ONCE, "{has_failed} {is_closed}");
    }
}

#[test]
#[cfg(debug_assertions)]
fn a_gateway_that_hides_a_failed_write_is_caught() {
    crate::mutants::plant(Some(crate::mutants::Mutant::HideFailedWrite));
    assert_ne!(rewrite_after_a_rival(true, false), REFUSED_ONCE);
}

/// A host has had its answer by one path, a rival has overwritten that, and the same bytes come by another.
fn alike_by_another_path() -> (Fixture, [ConnectionId; 2]) {
    let mut fixture = Fixture::new(Access::Shared);
    let keep_alive = Duration::from_secs(30);
    let [old, spare, rival] = [1, 1, 2].map(|it| fixture.open_path_with(it, Site::A, keep_alive));
    for id in [old, rival] {
        assert_eq!(fixture.put_until(id, PATIENCE), DONE);
    }
    (fixture, [old, spare])
}

impl Fixture {
    /// Sends a write again while it is bounced, for so long at most.
    fn put_until(&mut self, id: ConnectionId, span: Duration) -> Option<Result<(), Failure>> {
        let end = self.now + span;
        loop {
            match self.put(id) {
                BOUNCED if self.now < end => self.wait(TICK),
                answer => return answer,
            }
        }
    }
}

#[test]
fn a_new_write_gets_no_error_however_rare_the_keep_alives_of_the_other_path_are() {
    let (mut fixture, [old, spare]) = alike_by_another_path();
    assert_eq!(fixture.put_until(spare, Duration::from_secs(30)), BOUNCED);
    fixture.answer_check(old, true, 0);
    assert_eq!(fixture.put(spare), DONE);
}

#[test]
fn a_new_write_gets_no_error_because_the_gateway_has_opened_the_other_path_anew() {
    let (mut fixture, [mut old, spare]) = alike_by_another_path();
    for _ in 0..20 {
        let paths = fixture.hosts.paths_of(old);
        fixture.tell(old, HostEvent::Gone { answered: false });
        old = fixture.open_path(1, Site::A);
        fixture.tell(old, HostEvent::Follows(paths));
    }
    assert_eq!(fixture.put_until(spare, PATIENCE), BOUNCED);
    fixture.answer_check(old, true, 0);
    assert_eq!(fixture.put(spare), DONE);
}

#[test]
fn a_write_that_a_former_path_cannot_answer_for_is_not_awaited_for_ever() {
    let (mut fixture, [old, spare]) = alike_by_another_path();
    let mut paths = fixture.hosts.paths_of(old);
    // An earlier write was still running when it closed.
    paths.0[0].1 = 0;
    fixture.tell(old, HostEvent::Gone { answered: false });
    let new = fixture.open_path(1, Site::A);
    fixture.tell(new, HostEvent::Follows(paths));
    assert_eq!([(); 2].map(|()| fixture.put_until(spare, PATIENCE)), REFUSED_ONCE);
}

#[test]
fn an_abort_ends_a_registration_that_waits_on_an_older_path_at_the_same_gateway() {
    let mut fixture = Fixture::new(Access::Shared);
    let [older, _newer, other] = [1, 1, 2].map(|host| fixture.open_path(host, Site::A));
    let kind = ReservationKind::WriteExclusiveRegistrantsOnly;
    fixture.reserve(older, Register { new_key: 1 });
    fixture.reserve(other, Register { new_key: 2 });
    let arrived = fixture.now;
    fixture.wait(TICK);
    fixture.reserve(other, Preempt { key: 2, victim: 1, kind, aborts: true });
    fixture.start_since(older, HostRequest::Reserve(Register { new_key: 1 }), arrived);
    assert_eq!(fixture.send_payload(older), refused(Fenced::Reserved));
}

/// A victim has two paths and a key, and a rival holds the reservation.
fn before_an_abort() -> (Fixture, [ConnectionId; 3]) {
    let mut fixture = Fixture::new(Access::Shared);
    let [spare, busy, rival] = [1, 1, 2].map(|host| fixture.open_path(host, Site::A));
    fixture.reserve(busy, Register { new_key: 1 });
    fixture.reserve(rival, Register { new_key: 2 });
    fixture.reserve(rival, Acquire { key: 2, kind: KIND });
    assert_eq!(fixture.put(busy), DONE);
    (fixture, [spare, busy, rival])
}

const KIND: ReservationKind = ReservationKind::WriteExclusiveRegistrantsOnly;
const ABORT: ReservationChange = Preempt { key: 2, victim: 1, kind: KIND, aborts: true };

#[test]
fn an_abort_ends_the_commands_that_wait_for_a_mark_and_no_later_one() {
    let (mut fixture, [spare, busy, rival]) = before_an_abort();
    fixture.start(rival, HostRequest::Reserve(ABORT));
    fixture.is_served = false;
    let arrived = fixture.now;
    fixture.start(busy, HostRequest::Reserve(Register { new_key: 1 }));
    fixture.wait(TICK);
    assert_eq!(fixture.send_payload(rival), DONE);
    fixture.is_served = true;
    fixture.wait(TICK);
    assert_eq!(fixture.send_payload(busy), refused(Fenced::Reserved));
    fixture.reserve(spare, Register { new_key: 1 });
    fixture.start_since(busy, write_of(SECTOR), arrived);
    assert_eq!([fixture.send_payload(busy), fixture.put(busy)], [refused(Fenced::Reserved), DONE]);
}

#[test]
fn an_abort_ends_the_writes_that_wait_for_a_path_to_open_and_no_later_one() {
    for is_call_lost in [false, true] {
        let (mut fixture, [spare, busy, rival]) = before_an_abort();
        let (paths, arrived) = (fixture.hosts.paths_of(busy), fixture.now);
        fixture.tell(busy, HostEvent::Gone { answered: false });
        fixture.wait(TICK);
        fixture.reserve(rival, ABORT);
        fixture.reserve(spare, Register { new_key: 1 });
        if is_call_lost {
            fixture.hosts = Hosts::new(1, Site::A, Default::default());
            fixture.hosts.set_version(Version::NEWEST);
            fixture.hosts.note_lapse(fixture.now, (ADDRESS.group, ADDRESS.shard));
        }
        let (path, later) = (fixture.open_path(1, Site::A), fixture.now);
        fixture.tell(path, HostEvent::Follows(paths));
        let answers = [arrived, later].map(|since| {
            fixture.start_since(path, write_of(SECTOR), since);
            fixture.send_payload(path)
        });
        assert_eq!(answers, [refused(Fenced::Reserved), DONE], "{is_call_lost}");
    }
}

#[test]
fn a_command_that_follows_an_abort_gets_no_conflict_from_a_second_word_of_it_or_a_roll_call() {
    let (mut fixture, [_, busy, rival]) = before_an_abort();
    let token = fixture.hosts.paths_of(busy).0[0].0;
    let path = Grant { volume: VOLUME, id: GrantId { era: token.era, number: token.path() } };
    fixture.reserve(rival, ABORT);
    let (at, arrived) = (fixture.log.committed().index, fixture.now);
    fixture.wait(TICK);
    fixture.hosts.note_abort(fixture.now, path, at);
    fixture.hosts.answer_roll_call(fixture.now, path);
    for request in [HostRequest::Reserve(Register { new_key: 1 }), write_of(SECTOR)] {
        fixture.start_since(busy, request, arrived);
        assert_eq!(fixture.send_payload(busy), DONE);
    }
}

#[test]
fn a_command_that_has_waited_through_a_lapse_gets_no_mark_from_after_an_abort() {
    let (mut fixture, [_, busy, rival]) = before_an_abort();
    fixture.start(rival, HostRequest::Reserve(ABORT));
    let (tag, request) = fixture.socket(rival).fetched.take().unwrap();
    fixture.tell(rival, HostEvent::Sent(tag, request, Duration::ZERO));
    let arrived = fixture.now;
    fixture.wait(TICK);
    // The word of the abort goes to a gateway that has no paths.
    let hosts = std::mem::replace(&mut fixture.hosts, Hosts::new(1, Site::A, Default::default()));
    fixture.judge(fixture.sent[&tag].clone()).unwrap();
    fixture.hosts = hosts;
    fixture.hosts.note_lapse(fixture.now, (ADDRESS.group, ADDRESS.shard));
    fixture.start_since(busy, HostRequest::Reserve(Register { new_key: 1 }), arrived);
    assert_eq!(fixture.send_payload(busy), refused(Fenced::Reserved));
}

/// A host's first path by a socket follows none, so there is no older mark to give to what has waited for it.
#[test]
#[should_panic(expected = "the aborted write has landed")]
fn known_issue_a_write_that_waits_for_a_first_path_outlives_an_abort() {
    let (mut fixture, [spare, _, rival]) = before_an_abort();
    let arrived = fixture.now;
    fixture.wait(TICK);
    fixture.reserve(rival, ABORT);
    fixture.reserve(spare, Register { new_key: 1 });
    let path = fixture.open_path(1, Site::A);
    fixture.tell(path, HostEvent::Follows(Default::default()));
    fixture.start_since(path, write_of(SECTOR), arrived);
    assert_ne!(fixture.send_payload(path), DONE, "the aborted write has landed");
}

#[test]
fn a_discard_is_in_doubt_only_where_another_host_has_written() {
    let mut fixture = Fixture::new(Access::Shared);
    let [old, spare, rival] = [1, 1, 2].map(|host| fixture.open_path(host, Site::A));
    let zero = |fixture: &mut Fixture, id, offset, len| {
        let attempt = || {
            fixture.start(id, HostRequest::Write(Piece { offset, content: Content::Zero(len) }));
            Some(fixture.send_payload(id)).filter(|it| *it != BOUNCED).or_else(|| {
                fixture.wait(TICK);
                None
            })
        };
        std::iter::repeat_with(attempt).take(1000).flatten().next().flatten()
    };
    assert_eq!(zero(&mut fixture, old, 0, 32 << 20), DONE);
    fixture.tell(old, HostEvent::Gone { answered: false });
    assert_eq!(fixture.put_until(rival, PATIENCE), DONE);
    assert_eq!(zero(&mut fixture, spare, SECTOR, 1 << 20), DONE);
    assert_eq!([(); 2].map(|()| zero(&mut fixture, spare, 0, 32 << 20)), REFUSED_ONCE);
}

#[test]
fn a_write_that_nobody_can_tell_from_a_repeat_has_its_one_error_within_three_seconds() {
    let (mut fixture, [old, spare]) = alike_by_another_path();
    fixture.tell(old, HostEvent::Gone { answered: false });
    assert_eq!([(); 2].map(|()| fixture.put_until(spare, Duration::from_secs(3))), REFUSED_ONCE);
}

#[test]
fn the_wait_for_a_silent_gateway_ends_although_each_path_is_short_lived() {
    let (mut fixture, [old, _]) = alike_by_another_path();
    fixture.tell(old, HostEvent::Gone { answered: false });
    let attempt = || {
        let path = fixture.open_path(1, Site::A);
        let answer = fixture.put_until(path, Duration::from_millis(500));
        fixture.tell(path, HostEvent::Gone { answered: false });
        answer
    };
    let answer = std::iter::repeat_with(attempt).take(6).find(|it| *it != BOUNCED);
    assert_eq!(answer, Some(REFUSED_ONCE[0]));
}

#[test]
fn a_path_sends_nothing_of_version_21_before_it_is_in_force_and_then_goes_on() {
    let mut fixture = Fixture::of_version(Version::TAGGED, Access::Shared);
    let [path, closed] = [(); 2].map(|()| fixture.open_path(1, Site::A));
    for id in [path, closed] {
        fixture.start_write(id);
        let (tag, request) = fixture.socket(id).fetched.take().unwrap();
        fixture.tell(id, HostEvent::Sent(tag, request, Duration::ZERO));
        let Command::Write(_, token) = fixture.sent[&tag] else { panic!("it is a write") };
        assert!(matches!(token.authority, Authority::Host { .. }));
        fixture.finish(tag, Err(Failure::Unavailable));
    }
    fixture.tell(closed, HostEvent::Gone { answered: false });
    assert_eq!(fixture.put_until(path, PATIENCE), DONE);
    assert!(!fixture.changes.iter().any(|it| matches!(it, FenceChange::Answers { .. })));

    // The gateway hears of the version between a write's mark and its payload, and before the log.
    fixture.start_write(path);
    fixture.hosts.set_version(Version::FACTS);
    assert_eq!(fixture.send_payload(path), DONE);
    fixture.apply(Entry::Version(Version::FACTS)).unwrap();
    assert_eq!(fixture.put(path), DONE);
}

#[test]
fn a_repeat_is_refused_by_way_of_a_gateway_that_has_missed_the_finalising() {
    let (mut fixture, _) = alike_by_another_path();
    fixture.hosts = Hosts::new(1, Site::A, Default::default());
    fixture.hosts.set_version(Version::TAGGED);
    let path = fixture.open_path(1, Site::A);
    assert_eq!([(); 2].map(|()| fixture.put_until(path, PATIENCE)), REFUSED_ONCE);
}

/// A host with one write in flight is silent throughout a failover, after which that write is sent again.
fn hold_up_a_write(access: Access, keep_alive: u64) -> (Fixture, ConnectionId, Tag) {
    let mut fixture = Fixture::new(access);
    let path = fixture.open_path_with(1, Site::A, Duration::from_secs(keep_alive));
    assert_eq!(fixture.put(path), DONE);
    fixture.start_write(path);
    let (tag, request) = fixture.socket(path).fetched.take().expect("it has been asked for");
    fixture.tell(path, HostEvent::Sent(tag, request, Duration::ZERO));
    fixture.wait(Duration::from_millis(1500));
    fixture.hold(tag, Need::Check);
    (fixture, path, tag)
}

#[test]
fn a_held_up_write_to_a_shared_volume_waits_for_its_silent_host_and_is_not_bounced() {
    for is_there in [true, false] {
        let (mut fixture, path, tag) = hold_up_a_write(Access::Shared, 2);
        assert_eq!(fixture.abandoned, []);
        fixture.answer_check(path, is_there, 0);
        assert_eq!(fixture.abandoned.contains(&tag), !is_there);
    }
}

#[test]
fn a_held_up_write_is_bounced_at_once_if_it_has_no_rivals_or_no_keep_alive_would_come_in_time() {
    for (access, keep_alive) in [(Access::Auto, 2), (Access::Shared, 0), (Access::Shared, 120)] {
        let (fixture, _, tag) = hold_up_a_write(access, keep_alive);
        assert_eq!(fixture.abandoned, [tag], "{access:?} {keep_alive}");
    }
}
