//! How far locks and the search for repeats reach, and the histories that the log cannot tell from sound ones.

use super::*;

/// A process that holds the volume, or writes a shared one.
fn writer(shard: &mut Shard) -> (GrantId, FencingToken) {
    let (grant, token) = shard.start(&local());
    assert!(matches!(shard.take(token), Ok(()) | Err(Failure::Shared)));
    shard.write(token, 0, 1).unwrap();
    (grant, token)
}

fn lock(shard: &mut Shard, is_handover: bool) -> GrantId {
    shard.lock(is_handover.then_some(Source::Announced))
}

fn take_by_claim(shard: &mut Shard, token: FencingToken) -> Result<(), Failure> {
    shard.change(FenceChange::Take { token, taker: Taker::Claimed { has_waited: true } }).map(drop)
}

fn take_as_stray(shard: &mut Shard) -> Result<(), Failure> {
    let (_, stray) = shard.start(&local());
    shard.take(stray)
}

#[test]
fn a_lock_keeps_processes_out_while_its_guest_is_connected_and_ends_with_that_guest() {
    let mut shard = Shard::new(Access::Auto);
    lock(&mut shard, false);
    let (grant, _) = writer(&mut shard);
    assert_eq!(take_as_stray(&mut shard), Err(Fenced::Locked.into()));
    let guest = shard.open(&local(), grant, true).unwrap();
    assert_eq!(take_as_stray(&mut shard), Err(Fenced::Locked.into()));
    shard.write(guest, 0, 2).unwrap();

    let heir = lock(&mut shard, true);
    let token = shard.open(&local(), heir, false).unwrap();
    if shard.has_owners() {
        assert_eq!(take_by_claim(&mut shard, token), Err(Fenced::Locked.into()));
        shard.change(leave(guest, guest, true)).unwrap();
    }
    take_by_claim(&mut shard, token).unwrap();
    assert_eq!(take_as_stray(&mut shard), Err(Fenced::Locked.into()));

    shard.change(leave(token, token, true)).unwrap();
    assert_eq!([(); 2].map(|()| take_as_stray(&mut shard)), [Ok(()); 2]);
}

#[test]
fn a_lock_holds_for_a_migrated_guest_that_has_yet_to_write() {
    for has_ended in [false, true] {
        let mut shard = Shard::new(Access::Auto);
        let ((_, source), heir) = (writer(&mut shard), lock(&mut shard, true));
        let token = shard.open(&local(), heir, false).unwrap();
        shard.change(leave(source, source, true)).unwrap();
        assert_eq!(take_as_stray(&mut shard), Err(Fenced::Locked.into()));
        if has_ended {
            shard.change(leave(token, token, true)).unwrap();
            take_as_stray(&mut shard).unwrap();
        } else {
            take_by_claim(&mut shard, token).unwrap();
        }
    }
}

#[test]
fn a_claimed_name_that_is_shown_again_has_its_lock_before_it_writes() {
    let mut shard = Shard::new(Access::Auto);
    let grant = lock(&mut shard, false);
    let token = shard.open(&local(), grant, false).unwrap();
    shard.change(leave(token, token, true)).unwrap();
    shard.open(&local(), grant, false).unwrap();
    assert!(take_as_stray(&mut shard).is_err(), "the stray writer has taken over");
}

/// The source has been resumed, after the operator has ended the handover if `is_ended`.
fn wake_destination(is_ended: bool) -> Result<(), Failure> {
    let mut shard = Shard::new(Access::Auto);
    let ((_, source), heir) = (writer(&mut shard), lock(&mut shard, true));
    let destination = shard.open(&local(), heir, false).unwrap();
    if is_ended {
        shard.claim(&local(), true).unwrap();
    }
    shard.write(source, 0, 2).unwrap();
    take_by_claim(&mut shard, destination)
}

#[test]
fn another_handover_ends_an_aborted_migration_and_leaves_its_source_alone() {
    assert_eq!(wake_destination(true), Err(Fenced::Replaced.into()));
}

#[test]
#[should_panic(expected = "the old write has landed")]
fn known_issue_a_replaced_guest_without_a_seat_writes_a_shared_volume() {
    let mut shard = Shard::new(Access::Shared);
    let [(_, old), _] = [(); 2].map(|()| writer(&mut shard));
    assert!(shard.write(old, 0, 2).is_err(), "the old write has landed");
}

/// A write is followed by so many `requests` of its host with so many `parts`, and by as many requests
/// of so many `others`, which overwrite it. Its host then sends it again.
fn repeat_after(requests: u64, parts: u64, others: u64) -> Result<(), Failure> {
    let mut shard = Shard::new(Access::Shared);
    let (grant, token) = writer(&mut shard);
    for part in 0..requests * parts {
        let write = Write { first: part % parts == 0, ..shard.request(token, 1 + part, 1) };
        shard.commit(Entry::Write(write.into())).unwrap();
    }
    for _ in 0..others {
        let (_, other) = writer(&mut shard);
        (1..=2 * requests).for_each(|sector| shard.write(other, sector, 2).unwrap());
    }
    shard.log.fences()[&VOLUME].validate().unwrap();
    let token = shard.open(&local(), grant, true).unwrap();
    shard.write(token, 0, 1)
}

#[test]
fn a_repeat_is_noticed_behind_the_largest_requests_of_qemu_and_among_many_grants() {
    for (requests, parts, others) in [(15, 128, 15), (15, 1, 255), (127, 1, 1)] {
        assert_eq!(repeat_after(requests, parts, others), Err(Failure::InDoubt));
    }
}

#[test]
fn a_repeat_is_noticed_behind_any_number_of_requests_and_parts() {
    for (requests, parts, others) in [(128, 1, 1), (40, 1024, 2)] {
        assert_eq!(repeat_after(requests, parts, others), Err(Failure::InDoubt));
    }
}

#[test]
fn a_source_may_begin_to_write_beside_its_locked_destination() {
    let mut shard = Shard::new(Access::Auto);
    lock(&mut shard, false);
    let ((_, source), heir) = (shard.start(&local()), lock(&mut shard, true));
    shard.open(&local(), heir, false).unwrap();
    shard.take(source).expect("the source is refused");
}

#[test]
fn a_dead_destination_does_not_pass_for_the_guest_of_a_disk_that_was_locked_by_hand() {
    let mut shard = Shard::new(Access::Auto);
    lock(&mut shard, false);
    let (_, source) = shard.start(&local());
    for gateway in [1, 2] {
        shard.gateway = GatewayId(gateway);
        let heir = lock(&mut shard, true);
        shard.open(&local(), heir, false).unwrap();
    }
    shard.take(source).expect("the source is refused");
}

fn another_handover_ends_the_last_unless_it_is_claimed_by_that_guests_name() {
    for (names_heir, names_source) in [(false, false), (true, false), (false, true)] {
        let mut shard = Shard::new(Access::Auto);
        let ((grant, source), heir) = (writer(&mut shard), lock(&mut shard, true));
        let destination = shard.open(&local(), heir, false).unwrap();
        shard.change(leave(source, source, true)).unwrap();
        let by_hand = FenceChange::Claim { applicant: local(), is_handover: true, locks: true };
        match names_heir.then_some(heir).or(names_source.then_some(grant)) {
            Some(named) => shard.lock(Some(Source::Named(named))),
            None => shard.change(by_hand).unwrap(),
        };
        // A tool that shows the name of a source which is known to have gone fences nobody.
        assert!(!names_heir || shard.open(&local(), grant, false).is_err());
        assert_eq!(take_by_claim(&mut shard, destination).is_ok(), names_heir);
    }
}

/// A source's connection ends beside its destination. The hook announces another migration, and the operator
/// ends that one. The first destination then writes. It may be the running guest, or be left from an abort.
fn write_after_the_next_handover_is_ended() -> Result<(), Failure> {
    let mut shard = Shard::new(Access::Auto);
    let ((_, source), heir) = (writer(&mut shard), lock(&mut shard, true));
    let destination = shard.open(&local(), heir, false).unwrap();
    shard.change(leave(source, source, true)).unwrap();
    lock(&mut shard, true);
    shard.claim(&local(), true).unwrap();
    take_by_claim(&mut shard, destination)
}

#[test]
fn ending_a_second_migration_leaves_alone_a_source_that_has_not_written_since_the_first() {
    write_after_the_next_handover_is_ended().unwrap();
}

#[test]
fn an_announced_migration_ends_the_last_only_if_its_source_returns() {
    for returns in [false, true] {
        let mut shard = Shard::new(Access::Auto);
        let ((grant, source), heir) = (writer(&mut shard), shard.claim(&local(), true).unwrap());
        let destination = shard.open(&local(), heir, false).unwrap();
        shard.change(leave(source, source, true)).unwrap();
        lock(&mut shard, true);
        let source = returns.then(|| shard.open(&local(), grant, true).unwrap());
        assert_eq!(take_by_claim(&mut shard, destination).is_err(), returns);
        shard.write(source.unwrap_or(destination), 0, 2).unwrap();
    }
}

#[test]
#[should_panic(expected = "the reader's flush fails")]
fn known_issue_the_flush_of_a_reader_fails_after_a_takeover() {
    let mut shard = Shard::new(Access::Auto);
    let (_, reader) = shard.start(&local());
    writer(&mut shard);
    shard.log.check_flush(VOLUME, reader).expect("the reader's flush fails");
}

fn the_lock_of_a_disk_that_was_plugged_in_yields_only_to_the_next_guest_that_is_given_it() {
    let mut shard = Shard::new(Access::Auto);
    let plug = |shard: &mut Shard| {
        let (token, first_use) = (shard.start(&local()).1, shard.now());
        let taker =
            Taker::Guest { host: None, seat: None, first_use, has_waited: true, born: None };
        shard.change(FenceChange::Take { token, taker }).and_then(|_| shard.write(token, 0, 1))
    };
    for has_failed_to_migrate in [false, true, false] {
        plug(&mut shard).unwrap();
        assert_eq!(take_as_stray(&mut shard), Err(Fenced::Locked.into()));
        if has_failed_to_migrate {
            lock(&mut shard, true);
        }
    }
    let heir = lock(&mut shard, true);
    let migrated = shard.open(&local(), heir, true).unwrap();
    take_by_claim(&mut shard, migrated).unwrap();
    assert_eq!(plug(&mut shard), Err(Fenced::Locked.into()));
}

#[test]
fn version_19_guesses_as_it_did() {
    at_version(
        Version::SAFEGUARDS,
        &[
            another_handover_ends_the_last_unless_it_is_claimed_by_that_guests_name,
            the_lock_of_a_disk_that_was_plugged_in_yields_only_to_the_next_guest_that_is_given_it,
            ending_a_second_migration_leaves_alone_a_source_that_has_not_written_since_the_first,
            an_announced_migration_ends_the_last_only_if_its_source_returns,
            a_source_may_begin_to_write_beside_its_locked_destination,
        ],
    );
}

#[test]
fn these_also_hold_before_an_upgrade_is_finalised() {
    at_older_versions(&[
        a_lock_keeps_processes_out_while_its_guest_is_connected_and_ends_with_that_guest,
        a_lock_holds_for_a_migrated_guest_that_has_yet_to_write,
        a_claimed_name_that_is_shown_again_has_its_lock_before_it_writes,
        another_handover_ends_an_aborted_migration_and_leaves_its_source_alone,
        a_repeat_is_noticed_behind_the_largest_requests_of_qemu_and_among_many_grants,
    ]);
}

#[test]
fn a_guest_that_was_once_given_the_disk_does_not_hinder_a_later_handover() {
    let mut shard = Shard::new(Access::Auto);
    let (token, first_use) = (shard.start(&local()).1, shard.now());
    let taker = Taker::Guest { host: None, seat: None, first_use, has_waited: true, born: None };
    shard.change(FenceChange::Take { token, taker }).unwrap();
    shard.change(leave(token, token, true)).unwrap();
    let (source, heir) = (shard.start(&local()).1, shard.claim(&local(), true).unwrap());
    shard.take(source).and_then(|()| shard.write(source, 0, 1)).unwrap();
    let destination = shard.open(&local(), heir, false).unwrap();
    take_by_claim(&mut shard, destination).unwrap();
}

/// A guest is given the disk, and first writes it after a destination has connected with a lock.
fn write_plugged_disk_beside_an_heir() -> Result<GrantId, Failure> {
    let mut shard = Shard::new(Access::Auto);
    let (token, heir) = (shard.start(&local()).1, lock(&mut shard, true));
    shard.open(&local(), heir, true).unwrap();
    let first_use = shard.now();
    let taker = Taker::Guest { host: None, seat: None, first_use, has_waited: true, born: None };
    shard.change(FenceChange::Take { token, taker })
}

#[test]
fn no_other_guest_writes_through_the_lock_that_a_migration_has_given_a_plugged_disk() {
    assert_eq!(write_plugged_disk_beside_an_heir(), Err(Fenced::Locked.into()));
}

/// The log has the same entries if the first guest still runs, and the second is a stray tool.
#[test]
#[should_panic(expected = "the successor is refused")]
fn known_issue_the_lock_of_a_lost_guests_plugged_disk_keeps_out_an_unannounced_guest() {
    let mut shard = Shard::new(Access::Auto);
    let (token, first_use) = (shard.start(&local()).1, shard.now());
    let taker = Taker::Guest { host: None, seat: None, first_use, has_waited: true, born: None };
    shard.change(FenceChange::Take { token, taker }).unwrap();
    take_as_stray(&mut shard).expect("the successor is refused");
}
