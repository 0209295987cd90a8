//! Who may displace whom, where the models do not reach.

use super::*;
use crate::types::fence::{
    ClaimKind, ClaimTerms, Ending, GuestId, Newcomer, Owner, Plug, RunId, SeatRequest,
};

const OURS: GuestId = GuestId(1);
const HERE: GatewayId = GatewayId(1);
const THERE: GatewayId = GatewayId(2);
const HANDOVER: ClaimKind = ClaimKind::Handover;
const RESTORE: ClaimKind = ClaimKind::Restore { saved_here: Some(true) };
const LOCKED: Result<(), Failure> = Err(Failure::Fenced(Fenced::Locked));

fn with_guest(mut shard: Shard) -> (Shard, Process) {
    let mut guest = Process::claim(&mut shard, HERE, ClaimKind::Start, OURS, None).unwrap();
    guest.write(&mut shard, None).unwrap();
    (shard, guest)
}

fn claim(shard: &mut Shard, at: GatewayId, kind: ClaimKind) -> Result<Process, Failure> {
    Process::claim(shard, at, kind, OURS, None)
}

#[test]
fn an_idle_process_is_displaced_only_once_its_gateway_is_silent() {
    let mut shard = Shard::new(Access::Auto);
    let mut holder = Process::start(&mut shard, HERE);
    holder.write(&mut shard, None).unwrap();
    let mut stray = Process::start(&mut shard, THERE);
    assert_eq!(stray.write(&mut shard, Some(holder)), LOCKED);
    assert_eq!(
        Process::claim(&mut shard, THERE, ClaimKind::Start, OURS, Some(holder)).map(drop),
        LOCKED
    );
    assert_eq!(stray.write(&mut shard, None), Ok(()));
    assert_eq!(holder.write(&mut shard, None), Err(Fenced::Replaced.into()));
}

#[test]
fn an_unattended_start_displaces_its_former_self_only_once_that_is_lost_at_its_own_machine() {
    let (mut shard, mut former) = with_guest(Shard::new(Access::Auto));
    let beside_it = Process::claim(&mut shard, THERE, ClaimKind::Unattended, OURS, Some(former));
    assert_eq!(beside_it.map(drop), LOCKED);
    former.write(&mut shard, None).unwrap();
    assert_eq!(claim(&mut shard, THERE, ClaimKind::Unattended).map(drop), LOCKED);
    claim(&mut shard, HERE, ClaimKind::Unattended).unwrap();
    assert_eq!(former.write(&mut shard, None), Err(Fenced::Replaced.into()));
}

#[test]
fn only_post_copy_writes_beside_its_source() {
    for (kind, verdict) in [(HANDOVER, LOCKED), (ClaimKind::PostCopy, Ok(()))] {
        let (mut shard, source) = with_guest(Shard::new(Access::Auto));
        assert_eq!(
            claim(&mut shard, THERE, kind).unwrap().write(&mut shard, Some(source)),
            verdict
        );
    }
}

#[test]
fn a_destination_that_was_refused_goes_on_after_its_source_unless_that_has_written_again() {
    for has_written in [false, true] {
        let (mut shard, mut source) = with_guest(Shard::new(Access::Auto));
        let mut destination = claim(&mut shard, THERE, HANDOVER).unwrap();
        assert_eq!(destination.write(&mut shard, Some(source)), LOCKED);
        if has_written {
            source.write(&mut shard, None).unwrap();
        }
        source.end(&mut shard, Ending::Stopped);
        assert_eq!(destination.write(&mut shard, None).is_ok(), !has_written);
    }
}

#[test]
fn a_migration_cannot_bring_another_guest_to_a_disk_that_is_in_use() {
    let (mut shard, guest) = with_guest(Shard::new(Access::Auto));
    for kind in [HANDOVER, ClaimKind::PostCopy] {
        let claimed = Process::claim(&mut shard, THERE, kind, GuestId(2), Some(guest));
        assert_eq!(claimed.map(drop), LOCKED);
    }
}

#[test]
fn a_claim_by_hand_ends_a_handover_whose_source_has_not_ended() {
    let (mut shard, mut source) = with_guest(Shard::new(Access::Auto));
    let mut destination = claim(&mut shard, THERE, HANDOVER).unwrap();
    shard.claim(&local(), true).unwrap();
    source.leave(&mut shard);
    assert_eq!(destination.write(&mut shard, None), Err(Fenced::Replaced.into()));
}

#[test]
fn memory_is_restored_after_a_foreign_write_or_a_promotion_only_on_the_operators_word() {
    for is_promoted in [false, true] {
        let (mut shard, guest) = with_guest(Shard::new(Access::Auto));
        guest.end(&mut shard, Ending::Saved);
        if is_promoted {
            shard.begin_era();
        } else {
            let mut tool = Process::start(&mut shard, HERE);
            tool.write(&mut shard, None).unwrap();
            tool.leave(&mut shard);
        }
        for _ in 0..2 {
            let mut opened = Process::plug(&mut shard, HERE, OURS);
            assert_eq!(claim(&mut shard, HERE, RESTORE).err(), Some(Fenced::Stale.into()));
            opened.leave(&mut shard);
        }
        let claimed = shard.claim(&local(), false).unwrap();
        assert_eq!(claim(&mut shard, HERE, RESTORE).err(), Some(Fenced::Stale.into()));
        release(&mut shard, &[claimed]);
        Process::plug(&mut shard, THERE, OURS);
        claim(&mut shard, THERE, RESTORE).unwrap();
    }
}

#[test]
fn memory_is_restored_elsewhere_only_if_the_last_run_was_saved_and_none_there() {
    for ending in [Ending::Saved, Ending::Stopped] {
        let (mut shard, guest) = with_guest(Shard::new(Access::Auto));
        guest.end(&mut shard, ending);
        assert_eq!(claim(&mut shard, THERE, RESTORE).err(), Some(Fenced::Stale.into()));
        let restored = claim(&mut shard, THERE, ClaimKind::Restore { saved_here: Some(false) });
        assert_eq!(restored.is_ok(), ending == Ending::Saved);
    }
}

#[test]
fn a_machine_that_has_forgotten_its_save_does_not_pass_it_for_a_later_one_elsewhere() {
    let (mut shard, first) = with_guest(Shard::new(Access::Auto));
    first.end(&mut shard, Ending::SavedWithMark);
    let mut second = claim(&mut shard, THERE, ClaimKind::Start).unwrap();
    second.write(&mut shard, None).unwrap();
    second.end(&mut shard, Ending::SavedWithMark);
    let kind = ClaimKind::Restore { saved_here: None };
    let restored = [(first, HERE), (second, THERE), (second, GatewayId(3))]
        .map(|(image, at)| image.successor(at).acquire(&mut shard.clone(), kind, None).is_ok());
    assert_eq!(restored, [false, true, true]);
}

#[test]
fn a_trial_changes_nothing() {
    let (mut shard, mut guest) = with_guest(Shard::new(Access::Auto));
    let terms = ClaimTerms { is_trial: true, ..Default::default() };
    let since = GrantId { number: shard.now(), ..guest.grant };
    shard
        .change(FenceChange::Acquire { applicant: local(), terms, since, waited_since: None })
        .unwrap();
    assert_eq!(guest.write(&mut shard, None), Ok(()));
}

#[test]
fn guests_keep_their_disks_and_locks_when_the_log_is_raised_in_mid_migration() {
    for completed in 0..=2 {
        let (mut shard, mut guest) = with_guest(Shard::of_version_19(Access::Auto));
        let mut destination = claim(&mut shard, THERE, HANDOVER).unwrap();
        for at in 0..completed {
            std::mem::replace(&mut guest, destination).leave(&mut shard);
            destination = claim(&mut shard, GatewayId(3 + at), HANDOVER).unwrap();
        }
        shard.raise();
        assert_eq!(Process::start(&mut shard, THERE).write(&mut shard, None), LOCKED);
        assert_eq!({ destination }.write(&mut shard.clone(), None), LOCKED);
        assert_eq!(guest.write(&mut shard, None), Ok(()));
        guest.answer(&mut shard);
        assert_eq!(shard.status().seats[0].holder.as_ref().unwrap().owner, Owner::Guest(OURS));
        guest.leave(&mut shard);
        assert_eq!(destination.write(&mut shard, None), Ok(()));
    }
}

#[test]
fn a_guest_keeps_its_seat_while_its_volume_is_not_shared() {
    let mut shard = Shard::new(Access::Shared);
    let [mut idle, mut guest] =
        [("one", 2), ("two", 1)].map(|it| Process::member(&mut shard, it.0, GuestId(it.1)));
    guest.write(&mut shard, None).unwrap();
    for access in [Access::Auto, Access::Shared, Access::Exclusive] {
        shard.set_access(access);
        guest.leave(&mut shard);
        assert_eq!(guest.write(&mut shard, None), Ok(()));
        assert!(idle.write(&mut shard, None).is_err());
    }
    assert_eq!(Process::start(&mut shard, THERE).write(&mut shard, None), LOCKED);
    claim(&mut shard, THERE, ClaimKind::Start).unwrap();
    assert_eq!(guest.write(&mut shard, None), Err(Fenced::Replaced.into()));
}

#[test]
fn the_seat_of_a_guest_that_has_ended_gives_way_when_the_table_is_full() {
    let mut shard = Shard::new(Access::Shared);
    let mut guest = Process::member(&mut shard, "guest", OURS);
    (1..SEATS_MAX).for_each(|it| _ = shard.claim(&seat(it), false).unwrap());
    assert_eq!(shard.claim(&seat("more"), false), Err(Failure::TooManySeats));
    guest.leave(&mut shard);
    shard.claim(&seat("more"), false).unwrap();
    assert_eq!(guest.write(&mut shard, None), Err(Fenced::Replaced.into()));
}

/// The log has the same entries if the migration has succeeded.
#[test]
#[should_panic(expected = "the destination has written")]
fn known_issue_an_abandoned_destination_follows_a_source_that_ends_without_a_word() {
    let (mut shard, mut source) = with_guest(Shard::new(Access::Auto));
    let mut destination = claim(&mut shard, THERE, HANDOVER).unwrap();
    source.write(&mut shard, None).unwrap();
    source.leave(&mut shard);
    assert!(destination.write(&mut shard, None).is_err(), "the destination has written");
}

#[test]
fn the_silence_of_a_lost_holder_does_not_count_against_its_successor() {
    let mut shard = Shard::new(Access::Auto);
    let [lost, first, second] = [(); 3].map(|()| shard.start(&local()).1);
    shard.take(lost).unwrap();
    let began = shard.now();
    let mut take = |token| {
        let newcomer = Some(Newcomer { first_use: began, ..Default::default() });
        let request =
            SeatRequest { newcomer, was_quiet: true, waited_since: Some(began), reach: None };
        shard.change(FenceChange::Occupy { token, request }).map(drop)
    };
    assert_eq!([take(first), take(second)], [Ok(()), LOCKED]);
}

fn release(shard: &mut Shard, grants: &[GrantId]) {
    let mut policy = shard.policy();
    policy.add_release(grants.to_vec());
    shard.follow(policy);
}

fn is_restored(shard: &Shard) -> bool {
    claim(&mut shard.clone(), HERE, RESTORE).is_ok()
}

#[test]
fn memory_is_restored_onto_an_unwritten_volume_only_if_its_guest_has_had_that() {
    let mut shard = Shard::new(Access::Auto);
    assert!(!is_restored(&shard), "it may be a clone");
    claim(&mut shard, HERE, ClaimKind::Start).unwrap().end(&mut shard, Ending::Saved);
    assert!(is_restored(&shard));
    shard.begin_era();
    assert!(!is_restored(&shard), "the promotion may have given up all its writes");
}

#[test]
fn a_release_vouches_for_memory_until_the_volume_changes_and_needs_no_holder() {
    let changes: [fn(&mut Shard); 2] =
        [Shard::begin_era, |it| it.write(it.anonymous(&local()), 0, 1).unwrap()];
    for change in changes {
        let (mut shard, guest) = with_guest(Shard::new(Access::Auto));
        guest.end(&mut shard, Ending::Stopped);
        release(&mut shard, &[guest.grant]);
        assert!(is_restored(&shard));
        change(&mut shard);
        assert!(!is_restored(&shard));
        release(&mut shard, &[]);
        assert!(is_restored(&shard));
    }
}

#[test]
fn a_disk_that_a_guest_has_only_opened_takes_no_new_anonymous_writer() {
    let mut shard = Shard::new(Access::Auto);
    let earlier = shard.anonymous(&local());
    let mut guest = Process::plug(&mut shard, HERE, OURS);
    let later = shard.anonymous(&local());
    let verdicts = [earlier, later].map(|it| shard.write(it, 0, 1));
    assert_eq!(verdicts, [Ok(()), Err(Fenced::NeedsGrant.into())]);
    guest.leave(&mut shard);
    assert_eq!(shard.write(later, 0, 1), Ok(()));
}

#[test]
fn a_start_fences_its_former_self_from_before_the_volume_was_shared() {
    let (mut shard, mut former) = with_guest(Shard::new(Access::Auto));
    shard.set_access(Access::Shared);
    Process::member(&mut shard, "another", GuestId(2));
    assert_eq!(former.write(&mut shard, None), Ok(()));
    Process::member(&mut shard, "ours", OURS);
    assert_eq!(former.write(&mut shard, None), Err(Fenced::Replaced.into()));
}

#[test]
fn a_saved_guest_is_restored_after_its_volume_has_ceased_to_be_shared() {
    let mut shard = Shard::new(Access::Shared);
    let mut guest = Process::member(&mut shard, "ours", OURS);
    guest.write(&mut shard, None).unwrap();
    guest.end(&mut shard, Ending::Saved);
    shard.set_access(Access::Auto);
    assert!(is_restored(&shard));
}

#[test]
fn a_migration_outlasts_the_end_of_its_volumes_sharing() {
    for changes in [&[Access::Auto][..], &[Access::Auto, Access::Shared]] {
        let mut shard = Shard::new(Access::Shared);
        let mut source = Process::member(&mut shard, "ours", OURS);
        let mut destination = source.twin(THERE).acquire(&mut shard, HANDOVER, None).unwrap();
        changes.iter().for_each(|it| shard.set_access(*it));
        assert_eq!(source.write(&mut shard, None), Ok(()));
        assert_eq!({ destination }.write(&mut shard.clone(), Some(source)), LOCKED);
        source.leave(&mut shard);
        assert_eq!(destination.write(&mut shard, None), Ok(()));
        assert_eq!(source.write(&mut shard, None), Err(Fenced::Replaced.into()));
    }
}

#[test]
fn the_older_of_two_saves_does_not_pass_for_the_last() {
    use Ending::{Saved, SavedWithMark};
    for endings @ [older, newer] in
        [[SavedWithMark; 2], [Saved, SavedWithMark], [SavedWithMark, Saved], [Saved; 2]]
    {
        let image =
            |it: Process, ending| if ending == Saved { it.twin(HERE) } else { it.successor(HERE) };
        let (mut shard, first) = with_guest(Shard::new(Access::Auto));
        first.end(&mut shard, older);
        let mut second = image(first, older).acquire(&mut shard, RESTORE, None).unwrap();
        second.write(&mut shard, None).unwrap();
        second.end(&mut shard, newer);
        let restored = [image(first, older), image(second, newer)]
            .map(|it| it.acquire(&mut shard.clone(), RESTORE, None).is_ok());
        assert_eq!(restored, [false, endings != [Saved; 2]], "{endings:?}");
    }
}

#[test]
fn a_start_that_has_failed_does_not_vouch_for_old_memory() {
    for ending in [Ending::Saved, Ending::SavedWithMark] {
        let (mut shard, first) = with_guest(Shard::new(Access::Auto));
        first.end(&mut shard, ending);
        let mut second = claim(&mut shard, THERE, ClaimKind::Start).unwrap();
        second.write(&mut shard, None).unwrap();
        second.leave(&mut shard);
        Process::plug(&mut shard, HERE, OURS).leave(&mut shard);
        let image = if ending == Ending::Saved { first.twin(HERE) } else { first.successor(HERE) };
        assert_eq!(image.acquire(&mut shard, RESTORE, None).err(), Some(Fenced::Stale.into()));
    }
}

#[test]
fn a_replaced_guest_is_not_migrated_although_it_sends_no_flush() {
    for (kind, is_by_hand) in [(HANDOVER, true), (HANDOVER, false), (ClaimKind::PostCopy, false)] {
        let (mut shard, replaced) = with_guest(Shard::new(Access::Auto));
        match is_by_hand {
            true => _ = shard.claim(&local(), false).unwrap(),
            false => _ = claim(&mut shard, THERE, ClaimKind::Start).unwrap(),
        }
        let moved = replaced.successor(THERE).acquire(&mut shard, kind, None);
        assert_eq!(moved.err(), Some(Fenced::Replaced.into()));
    }
}

#[test]
fn a_disk_that_has_been_plugged_in_again_moves_with_its_guest() {
    let (mut shard, guest) = with_guest(Shard::new(Access::Auto));
    let mut again = guest;
    again.replug(&mut shard);
    again.write(&mut shard, None).unwrap();
    guest.successor(THERE).acquire(&mut shard.clone(), HANDOVER, None).unwrap();
    again.end(&mut shard, Ending::SavedWithMark);
    guest.successor(THERE).acquire(&mut shard, RESTORE, None).unwrap();
}

/// Without libvirt's hook, the log has the same entries if a guest is started. QEMU sends a flush, whose failure
/// ends the migration.
#[test]
#[should_panic(expected = "the replaced guest has taken over")]
fn known_issue_a_replaced_guest_that_is_migrated_without_a_word_passes_for_a_start() {
    let (mut shard, _replaced) = with_guest(Shard::new(Access::Auto));
    shard.claim(&local(), false).unwrap();
    let moved = Process::start(&mut shard, THERE).write(&mut shard, None);
    assert!(moved.is_err(), "the replaced guest has taken over");
}

#[test]
fn a_lock_that_names_no_guest_yields_to_none_while_its_gateway_is_away() {
    for has_answered in [false, true] {
        let (mut shard, guest) = with_guest(Shard::of_version_19(Access::Auto));
        let raised = shard.commit(Entry::Version(Version::TAGGED)).unwrap();
        assert!(
            matches!(raised, Some(Applied::RollCall(calls, _)) if calls[0].1.id == guest.grant)
        );
        if has_answered {
            guest.answer(&mut shard);
        }
        let another = Process::claim(&mut shard, THERE, ClaimKind::Start, GuestId(2), None);
        assert_eq!(another.map(drop), LOCKED);
        assert_eq!(claim(&mut shard, THERE, ClaimKind::Start).is_ok(), has_answered);
    }
}

fn plug(shard: &mut Shard, at: GatewayId, run: u64, is_latest: bool) -> Process {
    Process::plug_into(shard, at, OURS, Plug { run: Some(RunId(run)), is_latest })
}

#[test]
fn a_refused_restore_leaves_the_lock_of_a_running_guest_at_any_machine() {
    for (at, is_trial) in [(HERE, true), (HERE, false), (THERE, true), (THERE, false)] {
        let mut shard = Shard::new(Access::Auto);
        let mut guest = plug(&mut shard, HERE, 1, true);
        let terms = ClaimTerms { kind: RESTORE, guest: Some(OURS), is_trial, ..Default::default() };
        let since = GrantId { number: shard.now(), ..guest.grant };
        shard.gateway = at;
        let restore = FenceChange::Acquire { applicant: local(), terms, since, waited_since: None };
        assert_eq!(shard.change(restore), Err(Fenced::Stale.into()));
        assert_eq!(Process::start(&mut shard, THERE).write(&mut shard, None), LOCKED);
        assert_eq!(guest.write(&mut shard, None), Ok(()));
    }
}

#[test]
fn only_the_latest_run_takes_a_plugged_disk_and_only_from_its_own_guest() {
    let (mut shard, mut former) = with_guest(Shard::new(Access::Auto));
    let latest = Plug { run: Some(RunId(1)), is_latest: true };
    let another = Process::plug_into(&mut shard, THERE, GuestId(2), latest);
    for mut refused in [another, plug(&mut shard, THERE, 2, false)] {
        assert_eq!(refused.write(&mut shard, Some(former)), LOCKED);
    }
    let mut guest = plug(&mut shard, THERE, 3, true);
    assert_eq!(former.write(&mut shard, None), Err(Fenced::Replaced.into()));
    assert_eq!(guest.write(&mut shard, None), Ok(()));
}

#[test]
fn a_claim_spoils_no_saved_memory_until_the_volume_changes() {
    let changes: [fn(&mut Shard); 2] =
        [Shard::begin_era, |it| Process::start(it, HERE).write(it, None).unwrap()];
    for change in changes {
        let (mut shard, guest) = with_guest(Shard::new(Access::Auto));
        guest.end(&mut shard, Ending::SavedWithMark);
        shard.claim(&local(), false).unwrap();
        let restore =
            |shard: &Shard| guest.successor(THERE).acquire(&mut shard.clone(), RESTORE, None);
        restore(&shard).unwrap();
        change(&mut shard);
        assert_eq!(restore(&shard).err(), Some(Fenced::Stale.into()));
    }
}

#[test]
fn at_version_20_a_claim_vouches_for_memory() {
    at_version(
        Version::TAGGED,
        &[|| {
            let (mut shard, guest) = with_guest(Shard::new(Access::Auto));
            guest.end(&mut shard, Ending::Stopped);
            shard.claim(&local(), false).unwrap();
            assert!(is_restored(&shard));
        }],
    );
}
