//! Persistent reservations on a shared volume.

use super::hosts::{Attached, Path};
use super::*;
use crate::types::fence::ReservationChange::{self, *};
use crate::types::fence::ReservationKind::{self, *};

const CONFLICT: Result<(), Failure> = Err(Failure::Fenced(Fenced::Reserved));
const BAD: Result<(), Failure> = Err(Failure::BadReservation);

fn reserve(shard: &mut Shard, path: Path, change: ReservationChange) -> Result<(), Failure> {
    let token = path.marked(shard);
    shard.change(FenceChange::Reserve { token, host_id: [7; 16], change }).map(drop)
}

/// The first holds it with the key 1, the second is registered with 2, and the third is not.
fn cluster(kind: ReservationKind) -> (Shard, [Path; 3]) {
    let mut shard = Shard::new(Access::Shared);
    let hosts = ["one", "two", "three"].map(|it| Path::first(&mut shard, it));
    reserve(&mut shard, hosts[0], Register { new_key: 1 }).unwrap();
    reserve(&mut shard, hosts[1], Register { new_key: 2 }).unwrap();
    reserve(&mut shard, hosts[0], Acquire { key: 1, kind }).unwrap();
    (shard, hosts)
}

/// The generation, the kind, and each registrant's key with whether it is a holder.
fn report(shard: &Shard, path: Path) -> (u32, Option<ReservationKind>, Vec<(u64, bool)>) {
    let report = shard.log.report_reservations(VOLUME, path.marked(shard)).unwrap();
    let registrants = report.registrants.iter().map(|it| (it.key, it.is_holder));
    (report.generation, report.kind, registrants.collect())
}

#[test]
fn each_kind_lets_in_whom_it_should_and_binds_the_clients_of_nbd_too() {
    // How many of the three may read, and how many may write and hold it.
    for (kind, readers, writers, holders) in [
        (WriteExclusive, 3, 1, 1),
        (ExclusiveAccess, 1, 1, 1),
        (WriteExclusiveRegistrantsOnly, 3, 2, 1),
        (ExclusiveAccessRegistrantsOnly, 2, 2, 1),
        (WriteExclusiveAllRegistrants, 3, 2, 2),
        (ExclusiveAccessAllRegistrants, 2, 2, 2),
    ] {
        let (mut shard, hosts) = cluster(kind);
        let first = |count| [0, 1, 2].map(|at| if at < count { Ok(()) } else { CONFLICT });
        assert_eq!(hosts.map(|it| it.read(&shard)), first(readers), "{kind:?}");
        assert_eq!(hosts.map(|it| it.write(&mut shard)), first(writers), "{kind:?}");
        assert_eq!(report(&shard, hosts[2]), (2, Some(kind), vec![(1, true), (2, holders == 2)]));
        let namesake = Applicant { host: Some("one".into()), ..local() };
        for token in [shard.anonymous(&namesake), shard.start(&namesake).1] {
            assert_eq!(shard.log.check_read(VOLUME, token), first(readers)[2]);
            assert_eq!(shard.write(token, 0, 1), CONFLICT);
        }
        reserve(&mut shard, hosts[0], Unregister { key: Some(1) }).unwrap();
        assert_eq!(hosts[2].write(&mut shard), if holders == 2 { CONFLICT } else { Ok(()) });
    }
}

#[test]
fn a_change_needs_the_right_key_and_changes_nothing_if_it_fails() {
    let (mut shard, hosts) = cluster(WriteExclusive);
    let (before, kind) = (report(&shard, hosts[0]), WriteExclusive);
    let preempt = |key, victim| Preempt { key, victim, kind, aborts: true };
    for (host, change, verdict) in [
        (0, Register { new_key: 9 }, CONFLICT),
        (2, Register { new_key: 0 }, BAD),
        (0, Replace { key: Some(2), new_key: 9 }, CONFLICT),
        (2, Replace { key: None, new_key: 9 }, CONFLICT),
        (2, Unregister { key: None }, CONFLICT),
        (1, Acquire { key: 2, kind }, CONFLICT),
        (0, Acquire { key: 1, kind: ExclusiveAccess }, CONFLICT),
        (0, Acquire { key: 1, kind }, Ok(())),
        (0, Release { key: 1, kind: ExclusiveAccess }, BAD),
        (1, Release { key: 2, kind }, Ok(())),
        (1, Release { key: 1, kind }, CONFLICT),
        (2, Clear { key: 1 }, CONFLICT),
        (2, preempt(0, 1), CONFLICT),
        (1, preempt(2, 0), BAD),
        (1, preempt(2, 9), CONFLICT),
    ] {
        assert_eq!(reserve(&mut shard, hosts[host], change), verdict, "{change:?}");
        assert_eq!(report(&shard, hosts[0]), before, "{change:?}");
    }
}

#[test]
fn each_change_has_its_effect() {
    let (new, all) = (ExclusiveAccess, WriteExclusiveAllRegistrants);
    let preempt = |key, victim| Preempt { key, victim, kind: new, aborts: false };
    let one = WriteExclusive;
    for (kind, host, change, expected) in [
        (one, 0, Replace { key: None, new_key: 9 }, (3, Some(one), vec![(9, true), (2, false)])),
        (one, 0, Replace { key: Some(1), new_key: 0 }, (3, None, vec![(2, false)])),
        (one, 0, Release { key: 1, kind: one }, (2, None, vec![(1, false), (2, false)])),
        (all, 1, Release { key: 2, kind: all }, (2, None, vec![(1, false), (2, false)])),
        (one, 1, Clear { key: 2 }, (3, None, vec![])),
        (one, 1, preempt(2, 1), (3, Some(new), vec![(2, true)])),
        (one, 0, preempt(1, 1), (3, Some(new), vec![(1, true), (2, false)])),
        (one, 0, preempt(1, 2), (3, Some(one), vec![(1, true)])),
        (all, 1, preempt(2, 1), (3, Some(all), vec![(2, true)])),
        (all, 1, preempt(2, 0), (3, Some(new), vec![(2, true)])),
    ] {
        let (mut shard, hosts) = cluster(kind);
        reserve(&mut shard, hosts[host], change).unwrap();
        assert_eq!(report(&shard, hosts[2]), expected, "{change:?}");
    }
}

/// A write is on its way while its host is preempted, and registers again.
fn write_after_preemption(aborts: bool) -> Result<(), Failure> {
    let kind = WriteExclusiveRegistrantsOnly;
    let (mut shard, [victim, other, _]) = cluster(kind);
    let under_way = victim.marked(&shard);
    reserve(&mut shard, other, Preempt { key: 2, victim: 1, kind, aborts }).unwrap();
    assert_eq!(victim.write(&mut shard), CONFLICT);
    reserve(&mut shard, victim, Register { new_key: 1 }).unwrap();
    victim.write(&mut shard.clone()).unwrap();
    shard.write(under_way, 0, 1)
}

#[test]
fn an_abort_ends_the_writes_that_are_under_way_for_good() {
    assert_eq!([true, false].map(write_after_preemption), [CONFLICT, Ok(())]);
    #[cfg(debug_assertions)]
    {
        mutants::plant(Some(Mutant::AbortWithoutFloor));
        assert_eq!(write_after_preemption(true), Ok(()));
    }
}

#[test]
fn a_write_that_has_met_a_conflict_does_not_land_when_its_gateway_repeats_it() {
    let (mut shard, [holder, other, _]) = cluster(WriteExclusive);
    let write = Entry::Write(shard.request(other.marked(&shard), 0, 1).into());
    assert_eq!(shard.commit(write.clone()).map(drop), CONFLICT);
    reserve(&mut shard, holder, Clear { key: 1 }).unwrap();
    assert_eq!(shard.commit(write).map(drop), CONFLICT);
}

#[test]
fn a_change_that_was_held_up_does_not_undo_a_later_one_by_another_path() {
    let mut shard = Shard::new(Access::Shared);
    let host = Attached::now(&shard, "one");
    let [old, new] = [(); 2].map(|()| host.connect(&mut shard).unwrap());
    let (token, change) = (old.marked(&shard), Register { new_key: 1 });
    reserve(&mut shard, new, change).unwrap();
    reserve(&mut shard, new, Unregister { key: None }).unwrap();
    let verdict = shard.change(FenceChange::Reserve { token, host_id: [7; 16], change });
    assert!(matches!(verdict, Err(Failure::Late(_))), "{verdict:?}");
}

#[test]
fn they_outlast_a_promotion_and_end_with_the_release_of_the_last_host() {
    let (mut shard, _) = cluster(WriteExclusive);
    shard.begin_era();
    assert_eq!(Path::first(&mut shard, "two").write(&mut shard), CONFLICT);
    Path::first(&mut shard, "one").write(&mut shard).unwrap();
    let seats = shard.status().seats;
    for (at, seat) in seats.iter().enumerate() {
        let mut policy = shard.policy();
        policy.add_release(vec![seat.holder.as_ref().unwrap().grant]);
        shard.follow(policy);
        assert_eq!(shard.write(shard.anonymous(&local()), 0, 1).is_ok(), at + 1 == seats.len());
    }
}
