//! A contender waits for a holder, whose gateway answers for it.

use super::grants::{DONE, NEW_PROCESS, refused, with_holder};
use super::*;
use crate::types::fence::{ClaimKind, Ending, Fenced, GuestId, PATIENCE, QUIET, Role, SiteRoll};

const GUEST: Option<GuestId> = Some(GuestId(1));

impl Fixture {
    fn write_patiently(&mut self, id: ConnectionId) -> Option<Result<(), Failure>> {
        let write = self.start_write(id);
        self.wait(PATIENCE + QUIET);
        self.deliver(write)
    }

    fn open_as(&mut self, role: Role, profile: Profile) -> ConnectionId {
        self.connect(Identity::NewProcess { seat: None, is_inherited: false, role, profile })
    }

    fn claim_start(&mut self) -> ConnectionId {
        let terms =
            ClaimTerms { kind: ClaimKind::Start, guest: GUEST, locks: true, ..Default::default() };
        self.connect(Identity::Claim { seat: None, terms, is_remote: false })
    }
}

#[test]
fn a_frozen_holder_keeps_its_disk_until_it_is_killed() {
    let (mut fixture, frozen) = with_holder();
    let new = fixture.connect(NEW_PROCESS);
    let write = fixture.start_write(new);
    fixture.wait(PATIENCE - TICK);
    assert_eq!(fixture.deliver(write), None);
    fixture.wait(QUIET / 2);
    assert_eq!(fixture.deliver(write), refused(Fenced::Locked));
    // The writes that have queued behind it do not wait again.
    assert_eq!(fixture.write(new), refused(Fenced::Locked));
    fixture.wait(2 * QUIET);
    let write = fixture.start_write(new);
    fixture.tell(frozen, HostEvent::Gone { answered: true });
    fixture.wait(4 * TICK);
    assert_eq!(fixture.deliver(write), DONE);
}

#[test]
fn a_gateway_that_restarts_answers_for_a_process_that_has_not_reconnected() {
    let (mut fixture, holder) = with_holder();
    let grant = fixture.socket(holder).record.unwrap().grant;
    fixture.restart();
    let stray = fixture.connect(NEW_PROCESS);
    let write = fixture.start_write(stray);
    fixture.wait(PATIENCE - QUIET);
    let idle = fixture.connect(Identity::Idle { seat: None, grant, guest: None });
    fixture.wait(2 * QUIET);
    assert_eq!(fixture.deliver(write), refused(Fenced::Locked));
    fixture.tell(idle, HostEvent::Gone { answered: true });
    fixture.wait(QUIET);
    assert_eq!(fixture.write_patiently(stray), DONE);
}

#[test]
fn a_gateway_that_has_not_heard_of_the_upgrade_outwaits_a_lost_holder() {
    let (mut fixture, _) = with_holder();
    fixture.hosts = Hosts::new(1, Site::A, Default::default());
    let new = fixture.connect(NEW_PROCESS);
    let write = fixture.start_write(new);
    // The driver goes on telling it the version that it last heard of from the manager.
    for _ in 0..(PATIENCE + QUIET).as_millis() / TICK.as_millis() {
        fixture.hosts.set_version(Version::OLDEST);
        fixture.wait(TICK);
    }
    assert_eq!(fixture.deliver(write), DONE);
}

#[test]
fn an_outage_does_not_count_as_the_silence_of_the_holders_gateway() {
    let (mut fixture, _) = with_holder();
    fixture.restart();
    let stray = fixture.connect(NEW_PROCESS);
    let write = fixture.start_write(stray);
    fixture.is_served = false;
    fixture.wait(PATIENCE + QUIET);
    fixture.is_served = true;
    fixture.wait(QUIET);
    assert_eq!(fixture.deliver(write), None);
}

#[test]
fn a_start_waits_for_another_writer_and_is_answered_in_time() {
    for has_left in [false, true] {
        let (mut fixture, holder) = with_holder();
        let start = fixture.claim_start();
        fixture.wait(QUIET);
        if has_left {
            fixture.tell(holder, HostEvent::Gone { answered: true });
        }
        fixture.wait(PATIENCE);
        let expected = if has_left { DONE } else { refused(Fenced::Locked) };
        assert_eq!(fixture.socket(start).greeting.map(|it| it.map(drop)), expected);
    }
}

#[test]
fn a_guest_locks_a_disk_by_opening_it_and_goes_on_under_the_claim_of_its_first_use() {
    let mut fixture = Fixture::new(Access::Auto);
    let guest = fixture.open_as(Role::Guest, Profile { guest: GUEST, ..Profile::PLAIN });
    let stray = fixture.connect(NEW_PROCESS);
    assert_eq!(fixture.write_patiently(stray), refused(Fenced::Locked));

    fixture.records = None;
    let write = fixture.start_write(guest);
    let start = fixture.claim_start();
    let grant = fixture.socket(start).greeting.unwrap().unwrap().grant.unwrap();
    let record = ProcessRecord::new(grant, false, Role::Claimed);
    (fixture.socket(guest).record, fixture.records) = (Some(record), Some(true));
    fixture.tell(guest, HostEvent::Recorded(Some(record)));
    assert_eq!(fixture.deliver(write), DONE);
    fixture.tell(guest, HostEvent::Gone { answered: true });
    let next = fixture.connect(NEW_PROCESS);
    assert_eq!(fixture.write(next), DONE);
}

#[test]
fn a_guests_read_only_disk_takes_no_lock_and_can_be_flushed_whoever_writes_it() {
    let mut fixture = Fixture::new(Access::Auto);
    let reader =
        fixture.open_as(Role::Guest, Profile { guest: GUEST, is_reader: true, ..Profile::PLAIN });
    let writer = fixture.connect(NEW_PROCESS);
    assert_eq!((fixture.write(writer), fixture.request(reader, HostRequest::Flush)), (DONE, DONE));
}

#[test]
fn a_destination_that_reads_a_header_early_follows_its_source() {
    let (mut fixture, source) = with_holder();
    let destination = fixture.open_as(Role::Plain, Profile { rereads: true, ..Profile::PLAIN });
    assert_eq!((fixture.request(destination, read_of(9)), fixture.write(source)), (DONE, DONE));
    fixture.tell(source, HostEvent::Gone { answered: true });
    assert_eq!(fixture.write(destination), DONE);
}

#[test]
fn at_version_20_a_member_outlasts_the_loss_of_its_site_only_if_its_path_has_not_lapsed() {
    for has_lapsed in [false, true] {
        let mut fixture = Fixture::of_version(Version::TAGGED, Access::Shared);
        let roll = |exits| Entry::Sites(SiteRoll { unclean_exits: [exits, 0] });
        fixture.apply(roll(0)).unwrap();
        let (seat, role, profile) = (Some("one".to_owned()), Role::Plain, Profile::PLAIN);
        let member =
            fixture.connect(Identity::NewProcess { seat, is_inherited: false, role, profile });
        assert_eq!(fixture.write(member), DONE);
        if has_lapsed {
            fixture.hosts.note_lapse(fixture.now, (ADDRESS.group, ADDRESS.shard));
        }
        fixture.apply(roll(1)).unwrap();
        let other = fixture.connect(Identity::Anonymous);
        assert_eq!(fixture.write(other), DONE);
        let write = fixture.start_write(member);
        for _ in 0..3 {
            fixture.deliver(write);
            if fixture.socket(member).check.is_some() {
                fixture.answer_check(member, true, 0);
            }
        }
        assert_eq!(fixture.deliver(write), if has_lapsed { refused(Fenced::CutOff) } else { DONE });
    }
}

#[test]
fn the_hook_is_answered_only_once_the_log_has_ended_its_guests_handovers() {
    let (mut fixture, source) = with_holder();
    let grant = fixture.socket(source).record.unwrap().grant;
    fixture.is_served = false;
    let word =
        fixture.connect(Identity::Ended { seat: None, grant, ending: Some(Ending::Stopped) });
    while fixture.socket(word).greeting.is_none() {
        let (tag, command) = fixture.unanswered.remove(0);
        let result = fixture.judge(command);
        fixture.finish(tag, result);
    }
    assert!(matches!(fixture.changes.last(), Some(FenceChange::EndHandovers { .. })));
    fixture.is_served = true;
    fixture.settle();
    assert!(matches!(fixture.changes.last(), Some(FenceChange::Leave { .. })));
}
