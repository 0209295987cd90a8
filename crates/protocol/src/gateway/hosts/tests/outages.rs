//! Hosts that connect while the shard does not serve their site.

use super::super::handshakes::ANONYMOUS_WAIT;
use super::grants::{DONE, NEW_PROCESS, refused, with_holder};
use super::*;
use crate::types::fence::Fenced;

const SIZE: u64 = 64 << 20;

impl Fixture {
    fn begin_outage(&mut self) {
        let number = self.log.fences()[&VOLUME].status().unwrap_or_default().last_fence;
        let last_fence = GrantId { era: Default::default(), number };
        (self.is_served, self.voucher) =
            (false, Some(Voucher { size: SIZE, is_sure: true, last_fence }));
    }

    fn fail_questions(&mut self) {
        for (tag, _) in std::mem::take(&mut self.unanswered) {
            self.finish(tag, Err(Failure::Unavailable));
        }
    }

    fn connect_in_outage(&mut self, identity: Identity) -> ConnectionId {
        self.begin_outage();
        let id = self.connect(identity);
        self.fail_questions();
        assert_eq!(self.socket(id).greeting.unwrap().unwrap().size, SIZE);
        self.is_served = true;
        id
    }
}

#[test]
fn every_kind_of_host_gets_errors_and_is_then_served_by_the_same_connection() {
    for kind in 0..3 {
        let (mut fixture, holder) = with_holder();
        fixture.tell(holder, HostEvent::Gone { answered: true });
        let identity = match kind {
            0 => NEW_PROCESS,
            1 => fixture.process_of(holder),
            _ => fixture.claim(),
        };
        let id = fixture.connect_in_outage(identity);
        fixture.is_served = false;
        for request in [read_of(0), write_of(SECTOR)] {
            let tag = fixture.start(id, request);
            fixture.fail_questions();
            assert_eq!(fixture.answers[&tag], Err(Failure::Unavailable));
        }
        fixture.is_served = true;
        assert_eq!((fixture.request(id, read_of(1)), fixture.write(id)), (DONE, DONE));
    }
}

#[test]
fn an_anonymous_host_waits_only_briefly_and_is_checked_before_its_first_write() {
    let mut fixture = Fixture::new(Access::Auto);
    fixture.begin_outage();
    let id = fixture.connect(Identity::Anonymous);
    fixture.wait(ANONYMOUS_WAIT);
    assert_eq!(fixture.socket(id).greeting, Some(Ok(Accepted { size: SIZE, grant: None })));
    let write = fixture.start_write(id);
    fixture.is_served = true;
    fixture.settle();
    assert_eq!(fixture.deliver(write), None);
    fixture.answer_check(id, true, 1);
    assert_eq!(fixture.deliver(write), DONE);
}

#[test]
fn a_manager_that_was_away_at_first_is_asked_again_before_a_handshake_is_refused() {
    for has_returned in [true, false] {
        let mut fixture = Fixture::new(Access::Auto);
        fixture.begin_outage();
        let voucher = fixture.voucher.take();
        let id = fixture.connect(Identity::Anonymous);
        fixture.wait(ANONYMOUS_WAIT);
        fixture.voucher = voucher.filter(|_| has_returned);
        fixture.fail_questions();
        assert_eq!(fixture.socket(id).greeting.unwrap().is_ok(), has_returned);
    }
}

#[test]
fn a_claim_needs_the_shard() {
    let mut fixture = Fixture::new(Access::Auto);
    fixture.begin_outage();
    let id = fixture.connect(Identity::Claim {
        seat: None,
        terms: ClaimTerms::by_hand(false, false),
        is_remote: false,
    });
    fixture.fail_questions();
    assert_eq!(fixture.socket(id).greeting, Some(Err(Failure::Unavailable)));
}

#[test]
fn a_size_that_may_have_been_too_small_from_the_start_is_never_served() {
    for (is_sure, expected) in [(true, DONE), (false, Some(Err(Failure::Outgrown)))] {
        let mut fixture = Fixture::new(Access::Auto);
        fixture.begin_outage();
        fixture.voucher.as_mut().unwrap().is_sure = is_sure;
        let id = fixture.connect(Identity::Anonymous);
        fixture.fail_questions();
        fixture.apply(Entry::Resize { volume: VOLUME, size: 2 * SIZE }).unwrap();
        fixture.is_served = true;
        assert_eq!([(); 2].map(|()| fixture.request(id, read_of(0))), [expected; 2]);
    }
}

#[test]
fn a_process_that_is_replaced_before_it_has_a_grant_stays_so_across_a_restart() {
    let mut fixture = Fixture::new(Access::Auto);
    let old = fixture.connect_in_outage(NEW_PROCESS);
    let new = fixture.connect(NEW_PROCESS);
    assert_eq!(fixture.write(new), DONE);
    fixture.tell(new, HostEvent::Gone { answered: true });
    let identity = fixture.process_of(old);
    assert_eq!(fixture.write(old), refused(Fenced::Replaced));
    fixture.restart();
    let again = fixture.connect(identity);
    assert_eq!(fixture.write(again), refused(Fenced::Replaced));
    assert_eq!(fixture.request(again, read_of(1)), DONE);
}

/// The manager has not heard of the last takeover when a process connects during an outage.
fn write_after_unreported_takeover(is_same_gateway: bool) {
    let mut fixture = Fixture::new(Access::Auto);
    fixture.begin_outage();
    fixture.is_served = true;
    let old = fixture.connect(NEW_PROCESS);
    assert_eq!(fixture.write(old), DONE);
    fixture.tell(old, HostEvent::Gone { answered: true });
    if !is_same_gateway {
        fixture.restart();
    }
    fixture.is_served = false;
    let new = fixture.connect(NEW_PROCESS);
    fixture.fail_questions();
    fixture.is_served = true;
    assert_eq!(fixture.write(new), DONE, "the newer guest is refused");
}

#[test]
fn a_process_is_newer_than_all_that_its_gateway_has_greeted_before_an_outage() {
    write_after_unreported_takeover(true);
}

#[test]
#[should_panic(expected = "the newer guest is refused")]
fn known_issue_a_newer_guest_at_another_gateway_is_refused_after_an_outage() {
    write_after_unreported_takeover(false);
}

#[test]
fn the_connections_of_a_process_end_up_with_one_grant() {
    let mut fixture = Fixture::new(Access::Auto);
    let one = fixture.connect_in_outage(NEW_PROCESS);
    let identity = fixture.process_of(one);
    let two = fixture.connect_in_outage(identity);
    assert_eq!(fixture.write(one), DONE);
    fixture.socket(two).record = fixture.socket(one).record;
    assert_eq!((fixture.write(two), fixture.write(one)), (DONE, DONE));
}

#[test]
fn the_connections_of_a_claimed_grant_keep_their_order() {
    let mut fixture = Fixture::new(Access::Auto);
    let token = fixture.claim();
    let [old, new] = [(); 2].map(|()| fixture.connect_in_outage(token.clone()));
    assert_eq!(fixture.write(new), DONE);
    assert_eq!(fixture.write(old), refused(Fenced::OldPath));
    assert_eq!(fixture.write(new), DONE);
}
