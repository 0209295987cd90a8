//! Processes on the gateway's machine, and hosts that show a grant.

use super::*;
use crate::types::fence::Role;
use crate::types::fence::{Fenced, PATIENCE, QUIET};

pub(super) const NEW_PROCESS: Identity = Identity::NewProcess {
    seat: None,
    is_inherited: false,
    role: Role::Plain,
    profile: Profile::PLAIN,
};
pub(super) const DONE: Option<Result<(), Failure>> = Some(Ok(()));

pub(super) fn refused(fenced: Fenced) -> Option<Result<(), Failure>> {
    Some(Err(fenced.into()))
}

pub(super) fn with_holder() -> (Fixture, ConnectionId) {
    let mut fixture = Fixture::new(Access::Auto);
    let holder = fixture.connect(NEW_PROCESS);
    assert_eq!(fixture.write(holder), DONE);
    (fixture, holder)
}

impl Fixture {
    pub(super) fn process_of(&mut self, id: ConnectionId) -> Identity {
        Identity::Process { seat: None, record: self.socket(id).record.unwrap() }
    }

    pub(super) fn claim(&mut self) -> Identity {
        self.claim_with(false, false)
    }

    pub(super) fn claim_with(&mut self, is_handover: bool, locks: bool) -> Identity {
        let id = self.connect(Identity::Claim {
            seat: None,
            terms: ClaimTerms::by_hand(is_handover, locks),
            is_remote: false,
        });
        self.tell(id, HostEvent::Gone { answered: true });
        let grant = self.socket(id).greeting.unwrap().unwrap().grant.unwrap();
        Identity::Token { seat: None, grant }
    }

    /// Whether each path that has been left had had all its replies.
    fn leaves(&self) -> Vec<bool> {
        Vec::from_iter(self.changes.iter().filter_map(|change| match change {
            FenceChange::Leave { was_answered, .. } => Some(*was_answered),
            _ => None,
        }))
    }
}

#[test]
fn a_handshake_ends_only_once_the_grant_has_been_recorded() {
    for has_succeeded in [true, false] {
        let mut fixture = Fixture::new(Access::Auto);
        fixture.records = None;
        let id = fixture.connect(NEW_PROCESS);
        assert_eq!(fixture.socket(id).greeting, None);
        let kept = fixture.socket(id).record.filter(|_| has_succeeded);
        fixture.tell(id, HostEvent::Recorded(kept));
        assert_eq!(fixture.socket(id).greeting.unwrap().is_ok(), has_succeeded);
    }
}

#[test]
fn a_volume_is_not_used_while_the_first_use_cannot_be_recorded() {
    let mut fixture = Fixture::new(Access::Auto);
    let id = fixture.connect(NEW_PROCESS);
    fixture.records = Some(false);
    assert_eq!(fixture.request(id, read_of(1)), Some(Err(Failure::Unrecorded)));
    fixture.records = Some(true);
    assert_eq!(fixture.request(id, read_of(1)), DONE);
}

#[test]
fn a_grant_does_not_open_the_volume_that_has_inherited_its_name() {
    let (mut fixture, holder) = with_holder();
    let heir = VolumeAddress { volume: VolumeId(2), ..ADDRESS };
    for identity in [fixture.process_of(holder), fixture.claim()] {
        let id = fixture.connect_to(heir, identity);
        assert_eq!(fixture.socket(id).greeting, Some(Err(Failure::OutOfRange)));
        fixture.tell(id, HostEvent::Gone { answered: false });
    }
}

#[test]
fn a_holder_whose_gateway_has_lost_it_is_replaced_after_a_wait_and_stays_so() {
    let (mut fixture, frozen) = with_holder();
    fixture.restart();
    let new = fixture.connect(NEW_PROCESS);
    let write = fixture.start_write(new);
    fixture.wait(PATIENCE - TICK);
    assert_eq!(fixture.deliver(write), None);
    fixture.wait(QUIET);
    assert_eq!(fixture.deliver(write), DONE);

    let identity = fixture.process_of(frozen);
    let again = fixture.connect(identity);
    assert_eq!(fixture.write(again), refused(Fenced::Replaced));
    assert_eq!(fixture.request(again, read_of(1)), DONE);
}

#[test]
fn a_second_guest_cannot_take_a_busy_disk() {
    let (mut fixture, holder) = with_holder();
    let second = fixture.connect(NEW_PROCESS);
    let stray = fixture.start_write(second);
    assert_eq!(fixture.write(holder), DONE);
    fixture.wait(4 * TICK);
    assert_eq!((fixture.deliver(stray), fixture.write(holder)), (refused(Fenced::Outrun), DONE));
}

#[test]
fn only_a_read_beyond_sector_0_lets_the_holder_outrun_a_newcomer_even_across_a_restart() {
    for (sector, expected) in [(0, DONE), (1, refused(Fenced::Outrun))] {
        let (mut fixture, source) = with_holder();
        let destination = fixture.connect(NEW_PROCESS);
        assert_eq!(fixture.request(destination, read_of(sector)), DONE);
        assert_eq!(fixture.write(source), DONE);
        fixture.tell(source, HostEvent::Gone { answered: true });
        fixture.restart();
        let identity = fixture.process_of(destination);
        let destination = fixture.connect(identity);
        assert_eq!(fixture.write(destination), expected);
    }
}

#[test]
fn a_process_has_one_first_use_whichever_connection_makes_it() {
    let (mut fixture, holder) = with_holder();
    let reader = fixture.connect(NEW_PROCESS);
    let identity = fixture.process_of(reader);
    let writer = fixture.connect(identity);
    assert_eq!((fixture.request(reader, read_of(1)), fixture.write(holder)), (DONE, DONE));
    assert_eq!(fixture.write(writer), refused(Fenced::Outrun));
}

#[test]
fn the_connections_of_a_process_share_a_path_which_the_last_one_leaves() {
    let (mut fixture, first) = with_holder();
    fixture.tell(first, HostEvent::Gone { answered: true });
    fixture.is_served = false;
    let identity = fixture.process_of(first);
    let [one, two] = [(); 2].map(|()| fixture.connect(identity.clone()));
    fixture.is_served = true;
    fixture.settle();
    assert_eq!((fixture.write(two), fixture.write(one)), (DONE, DONE));
    fixture.tell(one, HostEvent::Gone { answered: false });
    assert_eq!((fixture.write(two), fixture.leaves()), (DONE, vec![true]));
    fixture.tell(two, HostEvent::Gone { answered: true });
    assert_eq!(fixture.leaves(), [true, false]);
}

#[test]
fn a_tool_that_only_reads_costs_the_log_one_entry() {
    let mut fixture = Fixture::new(Access::Exclusive);
    let tool = fixture.connect(NEW_PROCESS);
    assert_eq!(fixture.request(tool, read_of(1)), DONE);
    fixture.tell(tool, HostEvent::Gone { answered: true });
    assert!(matches!(fixture.changes[..], [FenceChange::Issue { .. }]));
}

#[test]
fn a_shown_grant_needs_no_check_or_stamp_and_its_old_connection_cannot_follow_the_new() {
    let mut fixture = Fixture::new(Access::Auto);
    let token = fixture.claim();
    let old = fixture.connect(token.clone());
    let held = fixture.start_write(old);
    fixture.hold(held, Need::Check);
    assert_eq!((fixture.deliver(held), fixture.socket(old).checks), (DONE, 0));
    let new = fixture.connect(token);
    assert_eq!(fixture.write(new), DONE);
    let late = fixture.start_write(old);
    fixture.answer_check(old, true, 1);
    assert_eq!(fixture.deliver(late), refused(Fenced::OldPath));
    fixture.tell(old, HostEvent::Gone { answered: false });
    assert_eq!((fixture.write(new), fixture.socket(new).checks), (DONE, 0));
    assert!(!fixture.changes.iter().any(|it| matches!(it, FenceChange::StartWriting { .. })));
}

#[test]
fn a_write_that_is_under_way_when_its_host_reconnects_does_not_shut_the_host_out() {
    let mut fixture = Fixture::new(Access::Auto);
    let token = fixture.claim();
    let old = fixture.connect(token.clone());
    let late = fixture.start_write(old);
    let new = fixture.connect(token);
    assert_eq!(fixture.deliver(late), DONE);
    fixture.wait(TICK);
    assert_eq!(fixture.write(new), DONE);
}

#[test]
fn a_later_write_of_the_old_connection_shuts_the_new_one_out_only_if_its_host_is_there() {
    for is_there in [false, true] {
        let mut fixture = Fixture::new(Access::Auto);
        let token = fixture.claim();
        let [old, new] = [(); 2].map(|()| fixture.connect(token.clone()));
        let late = fixture.start_write(old);
        fixture.answer_check(old, is_there, 1);
        if is_there {
            assert_eq!((fixture.deliver(late), fixture.write(old)), (DONE, DONE));
            assert_eq!(
                (fixture.write(new), fixture.socket(old).checks),
                (refused(Fenced::OldPath), 1)
            );
        } else {
            assert_eq!(fixture.abandoned, [late]);
            fixture.finish(late, Err(Failure::Unavailable));
            assert_eq!(fixture.write(new), DONE);
        }
    }
}

#[test]
fn a_handshake_that_was_given_up_cannot_end_the_path_that_followed_it() {
    let mut fixture = Fixture::new(Access::Auto);
    let token = fixture.claim();
    fixture.is_served = false;
    let given_up = fixture.connect(token.clone());
    fixture.tell(given_up, HostEvent::Gone { answered: false });
    let new = fixture.connect(token);
    fixture.unanswered.reverse();
    fixture.is_served = true;
    fixture.settle();
    assert_eq!(fixture.write(new), DONE);
}

#[test]
fn a_connection_follows_a_change_of_access_in_either_direction() {
    let mut fixture = Fixture::new(Access::Shared);
    let id = fixture.connect(NEW_PROCESS);
    assert_eq!(fixture.write(id), DONE);
    fixture.set_access(Access::Exclusive);
    let write = fixture.start_write(id);
    assert_eq!((fixture.deliver(write), fixture.deliver(write)), (None, DONE));

    fixture.set_access(Access::Shared);
    let other = fixture.connect(Identity::Anonymous);
    assert_eq!(fixture.write(other), DONE);
    let write = fixture.start_write(id);
    assert_eq!(fixture.deliver(write), None);
    fixture.answer_check(id, true, 0);
    assert_eq!(fixture.deliver(write), DONE);
}

#[test]
fn a_write_is_in_doubt_after_a_stop_only_if_its_host_may_have_missed_a_reply() {
    for (has_read, expected) in [(true, DONE), (false, Some(Err(Failure::InDoubt)))] {
        let mut fixture = Fixture::new(Access::Shared);
        let id = fixture.connect(NEW_PROCESS);
        assert_eq!(fixture.write(id), DONE);
        fixture.hosts.stop();
        if has_read {
            fixture.tell(id, HostEvent::Settled);
        }
        fixture.tell(id, HostEvent::Gone { answered: false });
        fixture.restart();
        let (other, identity) = (fixture.connect(NEW_PROCESS), fixture.process_of(id));
        assert_eq!(fixture.write(other), DONE);
        let id = fixture.connect(identity);
        assert_eq!(fixture.write(id), expected);
    }
}

#[test]
fn a_lock_lasts_until_the_last_connection_of_its_name_has_gone_in_whichever_order() {
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let mut fixture = Fixture::new(Access::Auto);
        let name = fixture.claim_with(false, true);
        let connections = [(); 3].map(|()| fixture.connect(name.clone()));
        for at in order {
            let stray = fixture.connect(NEW_PROCESS);
            let write = fixture.start_write(stray);
            fixture.wait(PATIENCE + QUIET);
            assert_eq!(fixture.deliver(write), refused(Fenced::Locked), "{order:?}");
            fixture.tell(connections[at], HostEvent::Gone { answered: true });
        }
        let tool = fixture.connect(NEW_PROCESS);
        assert_eq!(fixture.write(tool), DONE, "{order:?}");
    }
}

#[test]
fn a_handover_waits_for_a_source_that_has_a_lock_and_fails_if_that_was_resumed() {
    for is_resumed in [false, true] {
        let mut fixture = Fixture::new(Access::Auto);
        fixture.claim_with(false, true);
        let source = fixture.connect(NEW_PROCESS);
        assert_eq!(fixture.write(source), DONE);
        let name = fixture.claim_with(true, true);
        let destination = fixture.connect(name);
        assert_eq!((fixture.request(destination, read_of(1)), fixture.write(source)), (DONE, DONE));
        let write = fixture.start_write(destination);
        if is_resumed {
            assert_eq!(fixture.write(source), DONE);
        }
        fixture.tell(source, HostEvent::Gone { answered: true });
        fixture.wait(4 * TICK);
        assert_eq!(fixture.deliver(write), if is_resumed { refused(Fenced::Outrun) } else { DONE });
    }
}

#[test]
fn a_tool_does_not_unlock_a_guest_that_has_yet_to_reconnect_to_its_restarted_gateway() {
    for has_written in [false, true] {
        let mut fixture = Fixture::new(Access::Auto);
        let name = fixture.claim_with(false, true);
        let guest = fixture.connect(name.clone());
        assert!(!has_written || fixture.write(guest) == DONE);
        fixture.restart();
        let tool = fixture.connect(name.clone());
        fixture.tell(tool, HostEvent::Gone { answered: true });

        let stray = fixture.connect(NEW_PROCESS);
        let write = fixture.start_write(stray);
        fixture.wait(PATIENCE + QUIET);
        assert_eq!(fixture.deliver(write), refused(Fenced::Locked));

        let guest = fixture.connect(name);
        assert_eq!(fixture.write(guest), DONE);
        fixture.tell(guest, HostEvent::Gone { answered: true });
        let next = fixture.connect(NEW_PROCESS);
        assert_eq!(fixture.write(next), DONE);
    }
}

#[test]
fn a_guest_with_a_seat_keeps_its_lock_when_its_gateway_stops() {
    let (mut fixture, seat) = (Fixture::new(Access::Shared), Some("db".to_owned()));
    let process = Identity::NewProcess {
        seat: seat.clone(),
        is_inherited: false,
        role: Role::Plain,
        profile: Profile::PLAIN,
    };
    fixture.connect(Identity::Claim {
        seat,
        terms: ClaimTerms::by_hand(false, true),
        is_remote: false,
    });
    let guest = fixture.connect(process.clone());
    assert_eq!(fixture.write(guest), DONE);
    fixture.hosts.stop();
    fixture.tell(guest, HostEvent::Settled);
    fixture.restart();

    let stray = fixture.connect(process);
    let write = fixture.start_write(stray);
    fixture.wait(PATIENCE + QUIET);
    assert_eq!(fixture.deliver(write), refused(Fenced::Locked));
}

#[test]
fn a_repeat_is_noticed_however_many_writes_its_host_had_queued() {
    let mut fixture = Fixture::new(Access::Shared);
    let host = fixture.connect(NEW_PROCESS);
    let content = Content::Data(vec![7; SECTOR as usize].into());
    let mut queue = (0..300).map(|it| Piece { offset: it * SECTOR, content: content.clone() });
    // This lifts the flow's window, which a long load would have widened.
    fixture.hosts.set_resuming(true);
    while fixture.socket(host).announced.is_none()
        && let Some(piece) = queue.next()
    {
        fixture.start(host, HostRequest::Write(piece));
    }
    // The gateway crashes before it has answered any.
    for write in std::mem::take(&mut fixture.sent).into_values() {
        fixture.judge(write).unwrap();
    }
    let identity = fixture.process_of(host);
    fixture.restart();
    let other = fixture.connect(NEW_PROCESS);
    assert_eq!(fixture.write(other), DONE);
    let host = fixture.connect(identity);
    assert_eq!(fixture.write(host), Some(Err(Failure::InDoubt)));
}
