//! Who may change and hold a volume's stamp, and which repeats are refused.

use super::*;
use crate::types::fence::StampHold::{Long, Short};
use crate::types::fence::{ConnectionNonce, StampHold};

const FIRST: WriterStamp = WriterStamp(0);
const REPLACED: Failure = Failure::Fenced(Fenced::Replaced);

fn start_writing(token: FencingToken, stamp: u32, waited: Option<StampHold>) -> FenceChange {
    let waited = waited.map(|hold| (FIRST, Some(hold)));
    FenceChange::StartWriting { token, known: Some(FIRST), stamp: WriterStamp(stamp), waited }
}

fn hold(token: FencingToken, connection: u64, hold: StampHold) -> FenceChange {
    FenceChange::HoldStamp { token, connection: ConnectionNonce(connection), hold }
}

/// Returns the former and the present holder of a seat too.
fn after_a_takeover() -> (Shard, [FencingToken; 2]) {
    let mut shard = Shard::new(Access::Shared);
    let tokens = [(); 2].map(|()| {
        let grant = shard.claim(&seat(1), false).unwrap();
        shard.open(&seat(1), grant, false).unwrap()
    });
    assert_eq!(shard.take(tokens[1]), Err(Failure::Shared));
    (shard, tokens)
}

#[test]
fn a_fenced_client_that_tries_to_write_leaves_the_stamp_alone() {
    let (mut shard, [old, new]) = after_a_takeover();
    assert_eq!(shard.change(start_writing(old, 1, None)), Err(REPLACED));
    assert_eq!(shard.write(new, 0, 1), Ok(()));
}

#[test]
fn a_fenced_client_cannot_hold_the_stamp() {
    let (mut shard, [old, new]) = after_a_takeover();
    assert_eq!(shard.change(hold(old, 0, Long)), Err(REPLACED));
    shard.change(start_writing(new, 1, None)).unwrap();
}

#[test]
fn the_repeat_of_a_refused_write_is_refused() {
    let (mut shard, [old, _]) = after_a_takeover();
    let entry = Entry::Write(shard.request(old, 0, 1).into());
    assert_eq!([entry.clone(), entry].map(|it| shard.commit(it).err()), [Some(REPLACED); 2]);
}

#[test]
fn a_held_stamp_changes_only_for_a_new_writer_that_has_waited_and_that_change_serves_all() {
    let mut shard = Shard::new(Access::Shared);
    let token = shard.anonymous(&local());
    let held = |length| Err(Failure::StampHeld(FIRST, length));
    assert_eq!(shard.change(hold(token, 0, Short)), Err(Failure::OldStamp(FIRST)));
    assert_eq!(shard.change(start_writing(token, 1, None)), held(Short));
    for length in [Long, Short] {
        assert_eq!(shard.change(hold(token, 0, length)), Err(Failure::OldStamp(FIRST)));
        assert_eq!(shard.change(start_writing(token, 1, Some(Short))), held(Long));
    }
    assert_eq!(shard.write(token, 0, 1), Ok(()));

    // The new writer's own client must be checked, and a second one does not wait for a second hold.
    let changed = Failure::OldStamp(WriterStamp(1));
    assert_eq!(shard.change(start_writing(token, 1, Some(Long))), Err(changed));
    assert_eq!(shard.write(token, 0, 1), Err(changed));
    assert_eq!(shard.change(hold(token, 0, Short)), Err(changed));
    assert_eq!(shard.change(start_writing(token, 2, Some(Long))), Err(changed));
}

#[test]
fn a_hold_ends_only_when_all_its_holders_have_released_it() {
    for (holders, is_released) in [(&[0][..], true), (&[1], false), (&[1, 0], false)] {
        let mut shard = Shard::new(Access::Shared);
        let token = shard.anonymous(&local());
        for holder in holders {
            assert_eq!(shard.change(hold(token, *holder, Long)), Err(Failure::OldStamp(FIRST)));
        }
        shard.change(FenceChange::ReleaseStamp { connection: ConnectionNonce(0) }).unwrap();
        assert_eq!(shard.change(start_writing(token, 7, None)).is_ok(), is_released);
        shard.change(FenceChange::ReleaseStamp { connection: ConnectionNonce(1) }).unwrap();
        assert!(is_released || shard.change(start_writing(token, 7, None)).is_ok());
    }
}

#[test]
fn a_write_in_doubt_is_refused_once_on_each_path_however_often_its_gateway_sends_it() {
    let mut shard = Shard::new(Access::Shared);
    let (grant, mut token) = shard.start(&local());
    shard.write(token, 0, 1).unwrap();
    shard.write(shard.anonymous(&local()), 0, 2).unwrap();
    for _ in 0..2 {
        token = shard.open(&local(), grant, true).unwrap();
        let entry = Entry::Write(shard.request(token, 0, 1).into());
        assert_eq!(
            [entry.clone(), entry].map(|it| shard.commit(it).err()),
            [Some(Failure::InDoubt); 2]
        );
    }
    assert_eq!(shard.write(token, 0, 1), Ok(()));
}
