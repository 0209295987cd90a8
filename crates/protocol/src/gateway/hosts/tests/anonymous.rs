//! Connections that have no grant, and what all connections have in common.

use super::super::checks::SEPARATE_CHECKS_MAX;
use super::super::running::SLOW_CHECK;
use super::*;
use crate::types::fence::{Fenced, StampHold};

const NEEDS: [Need; 2] = [Need::Check, Need::Stamp(WriterStamp(7))];

/// A connection with a write of `len` bytes under way.
fn writing(len: u64) -> (Fixture, ConnectionId, Tag) {
    let mut fixture = Fixture::new(Access::Shared);
    let id = fixture.connect(Identity::Anonymous);
    let tag = fixture.start(id, write_of(len));
    assert!(fixture.sent.contains_key(&tag));
    (fixture, id, tag)
}

#[test]
fn without_the_manager_a_handshake_names_the_shards_size_or_none() {
    let mut fixture = Fixture::new(Access::Shared);
    fixture.is_served = false;
    let [refused, patient] = [(); 2].map(|()| fixture.connect(Identity::Anonymous));
    let (tag, _) = fixture.unanswered.remove(0);
    fixture.finish(tag, Err(Failure::Unavailable));
    assert_eq!(fixture.socket(refused).greeting, Some(Err(Failure::Unavailable)));
    fixture.wait(Duration::from_secs(5));
    assert_eq!(fixture.socket(patient).greeting, None);

    fixture.apply(Entry::Resize { volume: VOLUME, size: 1 << 30 }).unwrap();
    fixture.is_served = true;
    fixture.settle();
    assert_eq!(fixture.socket(patient).greeting, Some(Ok(Accepted { size: 1 << 30, grant: None })));
}

#[test]
fn a_rewrite_waits_for_the_write_of_the_dropped_connection() {
    let (mut fixture, old, abandoned) = writing(SECTOR);
    fixture.tell(old, HostEvent::Gone { answered: false });
    assert_eq!(fixture.abandoned, [abandoned]);
    let new = fixture.connect(Identity::Anonymous);
    let rewrite = fixture.start_write(new);
    fixture.wait(Duration::from_secs(1));
    assert_eq!(fixture.deliver(rewrite), None, "it has overtaken the abandoned write");
    fixture.finish(abandoned, Err(Failure::Unavailable));
    assert_eq!(fixture.deliver(rewrite), Some(Ok(())));
}

#[test]
fn only_the_first_write_waits_for_a_connection_whose_close_never_arrived() {
    let (mut fixture, old, earlier) = writing(SECTOR);
    let new = fixture.connect(Identity::Anonymous);
    let first = fixture.start_write(new);
    fixture.wait(Duration::from_secs(1));
    assert!(!fixture.sent.contains_key(&first), "it has overtaken the earlier write");
    fixture.finish(earlier, Ok(Outcome::Written));
    let second = fixture.start_write(old);
    fixture.answer_check(old, true, 1);
    let third = fixture.start_write(new);
    assert!(fixture.sent.keys().eq(&[first, second, third]));
}

#[test]
fn a_first_write_whose_host_the_driver_has_not_seen_is_admitted_only_after_a_probe() {
    let mut fixture = Fixture::new(Access::Shared);
    let id = fixture.connect(Identity::Anonymous);
    let demand = Demand { is_unseen: true, ..write_of(SECTOR).demand(fixture.now) };
    fixture.socket(id).announced = Some((Tag(1), write_of(SECTOR)));
    fixture.tell(id, HostEvent::Announced { demand, checks: 1 });
    assert!(fixture.sent.is_empty() && !fixture.hosts.is_admitted(id));
    fixture.answer_check(id, true, 2);
    assert_eq!(fixture.deliver(Tag(1)), Some(Ok(())));
}

#[test]
fn an_abandoned_request_counts_as_unserved_only_if_its_host_had_waited() {
    for (patience, unserved) in [(0, 0), (3, 1)] {
        let (mut fixture, id, tag) = writing(SECTOR);
        fixture.wait(Duration::from_secs(patience));
        fixture.tell(id, HostEvent::Gone { answered: false });
        fixture.finish(tag, Err(Failure::Unavailable));
        assert_eq!(fixture.unserved, unserved);
    }
}

#[test]
fn a_request_that_fails_before_it_is_sent_counts_as_unserved_unless_it_is_fenced() {
    for (failure, unserved) in [(Failure::Unavailable, 1), (Fenced::Detached.into(), 0)] {
        let mut fixture = Fixture::new(Access::Shared);
        let id = fixture.connect(Identity::Anonymous);
        fixture.is_served = false;
        let write = fixture.start_write(id);
        let (change, _) = fixture.unanswered.remove(0);
        fixture.finish(change, Err(failure));
        assert_eq!((fixture.answers[&write], fixture.unserved), (Err(failure), unserved));
    }
}

#[test]
fn a_clean_stop_answers_the_writes_under_way_and_starts_no_others() {
    let (mut fixture, id, under_way) = writing(SECTOR);
    fixture.hosts.stop();
    let late = fixture.start_write(id);
    assert!(fixture.hosts.has_writes_under_way());
    assert_eq!((fixture.deliver(under_way), fixture.deliver(late)), (Some(Ok(())), None));
    assert!(!fixture.hosts.has_writes_under_way());
}

#[test]
fn a_write_with_an_old_stamp_is_sent_again_only_while_its_client_is_there() {
    let (mut fixture, id, tag) = writing(SECTOR);
    fixture.hold(tag, Need::Stamp(WriterStamp(7)));
    fixture.answer_check(id, true, 1);
    assert!(fixture.abandoned.is_empty());
    fixture.hold(tag, Need::Stamp(WriterStamp(8)));
    fixture.answer_check(id, false, 2);
    assert_eq!(std::mem::take(&mut fixture.abandoned), [tag]);
    fixture.tell(id, HostEvent::Gone { answered: false });
    fixture.hold(tag, Need::Stamp(WriterStamp(9)));
    assert_eq!(fixture.abandoned, [tag; 2]);
    assert!(matches!(fixture.sent[&tag], Command::Write(_, it) if it.stamp == WriterStamp(7)));
}

/// Refuses a write for one stamp after another, and returns the holds that the gateway asks for.
fn refuse(fixture: &mut Fixture, (id, write): (ConnectionId, Tag), times: u32) -> Vec<StampHold> {
    let mut holds = Vec::new();
    fixture.is_served = false;
    for stamp in (1..=times).map(WriterStamp) {
        fixture.hold(write, Need::Stamp(stamp));
        if let Some((tag, Command::Change(change))) = fixture.unanswered.pop() {
            let FenceChange::HoldStamp { hold, .. } = *change else { panic!("{change:?}") };
            holds.push(hold);
            fixture.finish(tag, Err(Failure::OldStamp(stamp)));
        }
        fixture.answer_check(id, true, 0);
    }
    fixture.is_served = true;
    holds
}

#[test]
fn a_write_that_is_refused_again_and_again_holds_the_stamp_for_longer_each_time() {
    use StampHold::{Long, Medium, Short};
    let (mut fixture, id, write) = writing(SECTOR);
    assert_eq!(refuse(&mut fixture, (id, write), 5), [Short, Medium, Long]);
}

#[test]
fn a_large_write_holds_the_stamp_from_its_first_refusal_until_it_is_answered() {
    let (mut fixture, id, write) = writing(8 << 20);
    assert_eq!(refuse(&mut fixture, (id, write), 2), [StampHold::Long; 2]);
    fixture.finish(write, Ok(Outcome::Written));
    assert!(matches!(fixture.changes.last(), Some(FenceChange::ReleaseStamp { .. })));
}

#[test]
fn a_new_writer_waits_for_a_hold_until_that_is_released_or_has_ended() {
    for is_released in [true, false] {
        let mut fixture = Fixture::new(Access::Shared);
        let (token, connection, hold) =
            (FencingToken::default(), Default::default(), StampHold::Short);
        fixture.judge(FenceChange::HoldStamp { token, connection, hold }.into()).unwrap_err();
        let id = fixture.connect(Identity::Anonymous);
        fixture.start_write(id);
        if is_released {
            fixture.judge(FenceChange::ReleaseStamp { connection }.into()).unwrap();
        } else {
            fixture.wait(hold.duration() - TICK);
        }
        assert_eq!(fixture.socket(id).check, None);
        fixture.wait(TICK);
        assert!(fixture.socket(id).check.is_some() && fixture.changes.len() < 8);
    }
}

#[test]
fn a_check_that_its_write_no_longer_needs_is_dropped() {
    for need in NEEDS {
        let (mut fixture, id, write) = writing(SECTOR);
        fixture.hold(write, need);
        assert!(fixture.socket(id).check.is_some());
        fixture.finish(write, Err(Failure::Unavailable));
        assert_eq!(fixture.socket(id).check, None, "it would use a byte of the next reply");
    }
}

/// Nothing commits, and one write is overtaken again and again while the other stays under way.
#[test]
fn a_connection_keeps_its_last_checks_until_all_its_writes_need_one() {
    let (mut fixture, id, first) = writing(SECTOR);
    let second = fixture.start_write(id);
    for checks in 1..=SEPARATE_CHECKS_MAX {
        fixture.hold(first, Need::Check);
        fixture.answer_check(id, true, checks);
        fixture.wait(Duration::from_millis(150));
    }
    fixture.hold(first, Need::Check);
    fixture.wait(Duration::from_millis(100));
    assert_eq!(fixture.socket(id).check, None, "a check is used for one write of two");
    fixture.hold(second, Need::Check);
    assert_eq!(fixture.socket(id).checks, SEPARATE_CHECKS_MAX + 1);
}

#[test]
fn all_the_writes_that_have_waited_share_one_check() {
    let (mut fixture, id, _) = writing(SECTOR);
    for _ in 0..20 {
        let write = fixture.start_write(id);
        fixture.hold(write, Need::Check);
    }
    fixture.wait(Duration::from_secs(1));
    assert_eq!(fixture.socket(id).checks, 1);
}

#[test]
fn a_write_whose_host_answers_no_check_does_not_keep_other_writes_out() {
    for need in NEEDS {
        let (mut fixture, _, write) = writing(1 << 20);
        let other = VolumeAddress { volume: VolumeId(2), ..ADDRESS };
        let other = fixture.connect_to(other, Identity::Anonymous);
        let waiting = fixture.start(other, write_of(1 << 20));
        fixture.hold(write, need);
        assert!(!fixture.sent.contains_key(&waiting));
        fixture.wait(SLOW_CHECK);
        assert!(fixture.sent.contains_key(&waiting), "the write still has its share of the limit");
    }
}
