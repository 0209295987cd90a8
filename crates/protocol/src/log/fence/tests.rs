//! A log with one volume, and the rules that the model does not reach.

mod detachments;
mod hosts;
mod musters;
mod owners;
mod paths;
mod process;
mod remainders;
mod reservations;
mod sharing;
mod splits;
mod stamps;

use std::cell::Cell;

use serde::Serialize;

pub(super) use self::process::Process;
use super::*;
use crate::log::{Applied, Entry, FenceUpdate, Log, Place};
use crate::types::extent::{Content, Extent, Piece, SECTOR};
use crate::types::fence::{Attachment, AttachmentEpoch, Detachment, SEATS_MAX, Source, Taker};
use crate::types::ids::{Incarnation, VolumeId};
use crate::types::position::{Origin, RequestId, View};

pub(in crate::log) const VOLUME: VolumeId = VolumeId(1);

thread_local! {
    /// That of the logs which this test makes.
    static VERSION: Cell<Version> = const { Cell::new(Version::NEWEST) };
}

/// Runs tests under the rules that hold until an upgrade is finalised.
pub(super) fn at_older_versions(tests: &[fn()]) {
    [Version::SNAPSHOTS, Version::SAFEGUARDS].into_iter().for_each(|it| at_version(it, tests));
}

pub(super) fn at_version(version: Version, tests: &[fn()]) {
    let newest = VERSION.replace(version);
    tests.iter().for_each(|test| test());
    VERSION.set(newest);
}

#[derive(Clone, Default, Serialize)]
pub(in crate::log) struct Shard {
    pub(in crate::log) log: Log,
    /// The one that sends the next request.
    pub(in crate::log) gateway: GatewayId,
    requests: u64,
}

/// The end of `newest`'s path, and of those from `oldest`'s on.
pub(super) fn leave(oldest: FencingToken, newest: FencingToken, was_answered: bool) -> FenceChange {
    let Authority::Granted { path: oldest, .. } = oldest.authority else {
        panic!("it has no path")
    };
    FenceChange::Leave { token: newest, was_answered, oldest }
}

fn taker(who: &Applicant, first_use: Index, has_waited: bool) -> Taker {
    late_taker(who, first_use, has_waited, None)
}

pub(super) fn late_taker(
    who: &Applicant,
    first_use: Index,
    has_waited: bool,
    born: Option<Index>,
) -> Taker {
    let Applicant { host, seat, .. } = who.clone();
    Taker::Process { host, seat, first_use, has_waited, is_inherited: false, born }
}

impl Shard {
    pub(in crate::log) fn without_fences() -> Shard {
        let mut shard = Shard::default();
        shard.commit(Entry::Resize { volume: VOLUME, size: 1 << 30 }).unwrap();
        shard
    }

    pub(super) fn new(access: Access) -> Shard {
        Shard::of_version(VERSION.get(), access)
    }

    pub(super) fn of_version(version: Version, access: Access) -> Shard {
        let mut shard = Shard::without_fences();
        shard.commit(Entry::Version(version)).unwrap();
        shard.set_access(access);
        shard
    }

    pub(super) fn of_version_19(access: Access) -> Shard {
        let mut shard = Shard::without_fences();
        shard.commit(Entry::Version(Version::SAFEGUARDS)).unwrap();
        shard.set_access(access);
        shard
    }

    pub(super) fn raise(&mut self) {
        self.commit(Entry::Version(Version::TAGGED)).unwrap();
    }

    pub(super) fn has_owners(&self) -> bool {
        self.log.version() >= Version::TAGGED
    }

    pub(in crate::log) fn commit(&mut self, entry: Entry) -> Result<Option<Applied>, Failure> {
        self.log.append(entry);
        match self.log.apply_next() {
            Some(
                Applied::Refused(failure)
                | Applied::RollCall(_, Some(failure))
                | Applied::Inquiry(_, failure),
            ) => Err(failure),
            applied => Ok(applied),
        }
    }

    pub(in crate::log) fn origin(&mut self) -> Origin {
        self.requests += 1;
        let (incarnation, low_water, fingerprint) = Default::default();
        let (gateway, id) = (self.gateway, RequestId(self.requests));
        Origin { gateway, incarnation, id, low_water, fingerprint }
    }

    pub(in crate::log) fn now(&self) -> Index {
        self.log.describe(VOLUME).unwrap().now
    }

    pub(in crate::log) fn policy(&self) -> FencePolicy {
        self.log.fences().get(&VOLUME).map(|it| it.policy.clone()).unwrap_or_default()
    }

    pub(in crate::log) fn follow(&mut self, policy: FencePolicy) {
        self.commit(Entry::Fence { volume: VOLUME, policy: policy.into() }).unwrap();
    }

    pub(in crate::log) fn set_access(&mut self, access: Access) {
        self.follow(FencePolicy {
            access: self.policy().access.changed_to(access),
            ..self.policy()
        });
    }

    pub(super) fn begin_era(&mut self) {
        let (View { number, nonce, era }, tail) = (self.log.end().view, self.log.tail().clone());
        self.log.enter(View { number: number + 1, nonce, era: Era(era.0 + 1) }, &tail);
    }

    /// Returns the era and the index that the answer names, if any. A taker that has waited has done so in full,
    /// and no gateway has answered meanwhile.
    pub(in crate::log) fn change(&mut self, mut change: FenceChange) -> Result<GrantId, Failure> {
        if self.has_owners() && matches!(change, FenceChange::Take { .. }) {
            change = change.for_version_20(GrantId::default());
            if let FenceChange::Occupy { request, .. } = &mut change {
                request.waited_since = request.was_quiet.then(|| self.now());
            }
        }
        let update = FenceUpdate { origin: self.origin(), volume: VOLUME, change };
        self.commit(Entry::Change(update.into())).map(named)
    }

    pub(in crate::log) fn anonymous(&self, who: &Applicant) -> FencingToken {
        let is_certified = who.host.as_deref().is_some_and(|it| !is_address(it));
        let authority = Authority::Anonymous { since: self.now(), is_certified };
        let token = who.token(GrantId::default(), Index(0), WriterStamp::default());
        FencingToken { authority, era: self.log.end().view.era, ..token }
    }

    pub(in crate::log) fn start(&mut self, who: &Applicant) -> (GrantId, FencingToken) {
        let grant = self.change(FenceChange::Issue { applicant: who.clone(), born: None }).unwrap();
        (grant, who.token(grant, grant.number, WriterStamp::default()))
    }

    /// A claim with a lock, which is a handover if it has a `source`.
    pub(super) fn lock(&mut self, source: Option<Source>) -> GrantId {
        let since = GrantId { era: self.log.describe(VOLUME).unwrap().era, number: self.now() };
        let claim = match source {
            Some(source) => {
                FenceChange::Migration { applicant: local(), locks: true, since, source }
            }
            None => FenceChange::Claim { applicant: local(), is_handover: false, locks: true },
        };
        self.change(claim).unwrap()
    }

    pub(super) fn claim(&mut self, who: &Applicant, is_handover: bool) -> Result<GrantId, Failure> {
        self.change(FenceChange::Claim { applicant: who.clone(), is_handover, locks: false })
    }

    pub(super) fn open(
        &mut self,
        who: &Applicant,
        grant: GrantId,
        is_process: bool,
    ) -> Result<FencingToken, Failure> {
        let path = self.change(match is_process {
            true => FenceChange::Reopen { applicant: who.clone(), grant },
            false => FenceChange::Show { applicant: who.clone(), grant },
        })?;
        Ok(who.token(grant, path.number, WriterStamp::default()))
    }

    /// Asks for the seat as a process does that has read nothing, and has waited.
    pub(in crate::log) fn take(&mut self, token: FencingToken) -> Result<(), Failure> {
        let taker = taker(&Applicant::default(), self.now(), true);
        self.change(FenceChange::Take { token, taker }).map(drop)
    }

    pub(in crate::log) fn request(&mut self, token: FencingToken, sector: u64, value: u8) -> Write {
        let content = Content::Data(vec![value; SECTOR as usize].into());
        let (origin, piece) = (self.origin(), Piece { offset: sector * SECTOR, content });
        Write { origin, volume: VOLUME, token, piece: piece.into(), first: true, place: None }
    }

    pub(in crate::log) fn write(
        &mut self,
        token: FencingToken,
        sector: u64,
        value: u8,
    ) -> Result<(), Failure> {
        let write = self.request(token, sector, value);
        self.commit(Entry::Write(write.into()))
            .map(|it| assert!(matches!(it, Some(Applied::Write(..)))))
    }

    pub(super) fn status(&self) -> FenceStatus {
        self.log.fences()[&VOLUME].status().unwrap()
    }
}

fn named(applied: Option<Applied>) -> GrantId {
    match applied {
        Some(Applied::Described(it)) => GrantId { era: it.era, number: it.now },
        _ => GrantId::default(),
    }
}

pub(in crate::log) fn local() -> Applicant {
    Applicant::default()
}

pub(in crate::log) fn host(name: &str) -> Applicant {
    Applicant { host: Some(name.into()), ..local() }
}

fn seat(name: impl ToString) -> Applicant {
    Applicant { seat: Some(name.to_string()), ..local() }
}

#[test]
fn a_claim_that_is_logged_twice_issues_one_grant() {
    let mut shard = Shard::new(Access::Auto);
    let change = FenceChange::Claim { applicant: local(), is_handover: false, locks: false };
    let claim =
        Entry::Change(FenceUpdate { origin: shard.origin(), volume: VOLUME, change }.into());
    let grant = shard.commit(claim.clone()).map(named).unwrap();
    let token = shard.open(&local(), grant, false).unwrap();
    assert_eq!(shard.commit(claim).map(named), Ok(grant));
    assert_eq!(shard.write(token, 0, 1), Ok(()));
}

#[test]
fn a_write_is_applied_once_although_dead_runs_of_its_gateway_come_in_between() {
    let mut shard = Shard::new(Access::Shared);
    let token = shard.anonymous(&local());
    let write = Entry::Write(shard.request(token, 0, 1).into());
    assert!(matches!(shard.commit(write.clone()), Ok(Some(Applied::Write(..)))));
    for run in 1..100 {
        let mut late = shard.request(token, 9, 2);
        late.origin.incarnation = Incarnation(run);
        shard.commit(Entry::Write(late.into())).unwrap();
        if run % 7 == 0 {
            assert!(matches!(shard.commit(write.clone()), Ok(Some(Applied::Repeat(..)))));
        }
    }
    assert!(crate::util::codec::len(&shard.log.request_histories) < 100);
}

#[test]
fn a_change_never_gets_the_verdict_of_another_kind_that_has_taken_its_id() {
    let mut shard = Shard::new(Access::Auto);
    let (origin, connection) = (shard.origin(), Default::default());
    let entry = |change| Entry::Change(FenceUpdate { origin, volume: VOLUME, change }.into());
    shard.commit(entry(FenceChange::ReleaseStamp { connection })).unwrap();
    assert_eq!(
        shard
            .commit(entry(FenceChange::Issue { applicant: local(), born: Default::default() }))
            .err(),
        Some(Failure::IdReused)
    );
}

#[test]
fn the_first_write_of_a_new_holder_never_has_a_place_before_the_last_of_the_former() {
    let mut shard = Shard::new(Access::Auto);
    let [old, new] = [(); 2].map(|()| shard.start(&local()).1);
    shard.take(old).unwrap();
    let mut write = shard.request(new, 0, 2);
    shard.write(old, 0, 1).unwrap();
    write.place = Some(Box::new(Place::Beneath { cover: shard.now(), kept: Vec::new() }));
    assert_eq!(shard.commit(Entry::Write(write.clone().into())).err(), Some(Failure::NotSeated));
    shard.take(new).unwrap();
    assert_eq!(shard.commit(Entry::Write(write.into())).err(), Some(Failure::Uncovered));
}

#[test]
fn a_guest_goes_on_when_its_volume_ceases_to_be_shared_and_shuts_the_others_out() {
    let mut shard = Shard::new(Access::Shared);
    let (anonymous, seated) = (shard.anonymous(&local()), shard.start(&seat("one")).1);
    assert_eq!(shard.take(seated), Err(Failure::Shared));
    let token = shard.start(&local()).1;
    let taker = taker(&local(), shard.now(), false);
    assert_eq!([anonymous, seated, token].map(|it| shard.write(it, 0, 1)), [Ok(()); 3]);
    shard.set_access(Access::Auto);
    assert_eq!(shard.write(token, 0, 2), Err(Failure::NotSeated));
    shard.change(FenceChange::Take { token, taker }).unwrap();
    assert_eq!(shard.write(token, 0, 2), Ok(()));
    assert_eq!(shard.write(seated, 0, 3), Err(Fenced::NoSeats.into()));
    assert_eq!(shard.write(anonymous, 0, 3), Err(Fenced::NeedsGrant.into()));
}

#[test]
fn sharing_a_volume_revives_no_writer_that_had_been_replaced() {
    let mut shard = Shard::new(Access::Auto);
    let anonymous = shard.anonymous(&local());
    let [old, new] = [(); 2].map(|()| shard.start(&local()).1);
    shard.take(new).unwrap();
    shard.set_access(Access::Shared);
    let replaced = Err(Fenced::Replaced.into());
    let tokens = [anonymous, old, new, shard.anonymous(&local())];
    assert_eq!(tokens.map(|it| shard.write(it, 0, 1)), [replaced, replaced, Ok(()), Ok(())]);
}

#[test]
fn only_the_holder_of_a_volume_that_is_not_shared_writes_without_the_stamp() {
    let stale = Err(Failure::OldStamp(WriterStamp(0)));
    for (access, who, verdict) in
        [(Access::Auto, local(), Ok(())), (Access::Shared, seat(1), stale)]
    {
        let mut shard = Shard::new(access);
        let with_old_stamp = |token| FencingToken { stamp: WriterStamp(9), ..token };
        assert_eq!(shard.write(with_old_stamp(shard.anonymous(&local())), 0, 1), stale);
        let grant = shard.claim(&who, false).unwrap();
        let token = shard.open(&who, grant, false).unwrap();
        assert_eq!(shard.write(with_old_stamp(token), 0, 1), verdict);
    }
}

#[test]
fn seats_are_bounded_and_one_that_is_dropped_revives_no_grant() {
    let mut shard = Shard::new(Access::Shared);
    let old = shard.start(&seat(0)).1;
    let most = if shard.has_owners() { SEATS_MAX } else { 64 };
    let grants = Vec::from_iter((0..most).map(|it| shard.claim(&seat(it), false).unwrap()));
    assert_eq!(shard.claim(&seat("more"), false), Err(Failure::TooManySeats));
    let mut policy = shard.policy();
    policy.add_release(grants[..2].to_vec());
    shard.follow(policy);
    shard.claim(&seat("more"), false).unwrap();
    assert_eq!(shard.take(old), Err(Fenced::Replaced.into()));
    assert_eq!((shard.status().seats.len(), shard.log.validate()), (most - 1, Ok(())));
}

#[test]
fn a_second_handover_or_a_claim_ends_the_first() {
    for is_handover in [false, true] {
        let mut shard = Shard::new(Access::Auto);
        let aborted = shard.claim(&local(), true).unwrap();
        let token = shard.open(&local(), aborted, false).unwrap();
        shard.claim(&local(), is_handover).unwrap();
        let take = FenceChange::Take { token, taker: Taker::Claimed { has_waited: false } };
        assert_eq!(shard.change(take), Err(Fenced::Replaced.into()));
    }
}

#[test]
fn a_process_waits_for_the_holder_only_until_that_leaves() {
    let mut shard = Shard::new(Access::Auto);
    let [old, token] = [(); 2].map(|()| shard.start(&local()).1);
    shard.take(old).unwrap();
    let take = FenceChange::Take { token, taker: taker(&local(), shard.now(), false) };
    assert!(matches!(shard.change(take.clone()), Err(Failure::Held | Failure::Occupied(_))));
    shard.change(leave(old, old, true)).unwrap();
    assert!(shard.change(take).is_ok());
}

#[test]
fn the_status_names_a_fenced_writer_and_says_when_it_has_left() {
    let mut shard = Shard::new(Access::Auto);
    let [old, new] = [(); 2].map(|()| shard.start(&local()).1);
    shard.take(new).unwrap();
    assert_eq!(shard.status().refused, None);
    shard.write(old, 0, 1).unwrap_err();
    let refusal = Refusal { gateway: shard.gateway, reason: Fenced::Replaced, is_connected: true };
    assert_eq!(shard.status().refused, Some(refusal));
    shard.change(leave(old, old, true)).unwrap();
    assert_eq!(shard.status().refused, Some(Refusal { is_connected: false, ..refusal }));
}

#[test]
fn a_detached_host_cannot_come_back_without_its_certificate() {
    let mut shard = Shard::new(Access::Auto);
    shard.follow(FencePolicy { has_detached_host: true, ..shard.policy() });
    let refused = Failure::Fenced(Fenced::NeedsCertificate);
    assert_eq!(shard.write(shard.anonymous(&host("10.0.0.1")), 0, 1), Err(refused));
    assert_eq!(shard.claim(&host("10.0.0.1"), false), Err(refused));
    assert_eq!(shard.write(shard.anonymous(&host("other")), 0, 1), Ok(()));
}

#[test]
fn an_attachment_counts_only_once_the_log_has_the_detachment_before_it() {
    let mut shard = Shard::new(Access::Shared);
    let after = |number| {
        let attachment = Attachment::Host(AttachmentEpoch(30), Detachment(number));
        Applicant { attachment, ..host("one") }
    };
    assert_eq!(shard.write(shard.anonymous(&after(1)), 0, 1), Err(Failure::Unavailable));
    let mut policy = shard.policy();
    policy.revoked.add_detachment(NameHash::of("one"));
    shard.follow(policy);
    assert_eq!(shard.write(shard.anonymous(&after(1)), 0, 1), Ok(()));
    assert_eq!(shard.write(shard.anonymous(&after(20)), 0, 1), Err(Failure::Unavailable));
}

#[test]
fn reads_wait_for_a_detachment_and_descriptions_for_all_that_another_member_may_have_answered() {
    let mut shard = Shard::new(Access::Auto);
    let (origin, change) = (shard.origin(), FenceChange::Issue { applicant: local(), born: None });
    let write = Entry::Write(shard.request(FencingToken::default(), 99, 1).into());
    shard.log.append(Entry::Fence { volume: VOLUME, policy: Box::default() });
    let policy = shard.log.end().index;
    for entry in [write, Entry::Change(FenceUpdate { origin, volume: VOLUME, change }.into())] {
        shard.log.append(entry);
        assert_eq!(shard.log.barrier(VOLUME, &[Extent { offset: 0, len: SECTOR }]), policy);
        assert_eq!(shard.log.barrier_of_description(VOLUME, true), shard.log.end().index);
    }
}

#[test]
fn a_guest_that_was_replaced_while_its_volume_was_shared_cannot_take_it_afterwards() {
    let mut shard = Shard::new(Access::Shared);
    let [old, new] = [1, 2].map(|value| {
        let (token, first_use) = (shard.start(&local()).1, shard.now());
        shard.write(token, 0, value).unwrap();
        FenceChange::Take { token, taker: taker(&local(), first_use, false) }
    });
    shard.set_access(Access::Exclusive);
    assert_eq!(shard.change(old), Err(Fenced::Outrun.into()));
    assert!(shard.change(new).is_ok());
}

#[test]
fn a_process_gives_an_anonymous_writer_time_to_show_that_it_is_at_work() {
    let mut shard = Shard::new(Access::Auto);
    shard.write(shard.anonymous(&local()), 0, 1).unwrap();
    let (token, first_use) = (shard.start(&local()).1, shard.now());
    let take = FenceChange::Take { token, taker: taker(&local(), first_use, false) };
    assert_eq!(shard.change(take), Err(Failure::Held));
    assert_eq!(shard.take(token), Ok(()));
}

#[test]
fn a_process_from_before_the_upgrade_that_returns_after_a_detachment_cannot_write() {
    let mut shard = Shard::new(Access::Shared);
    let (name, mut policy) = (NameHash::of("gateway"), shard.policy());
    policy.revoked.add_detachment(name);
    shard.follow(policy);
    let attachment = Attachment::Gateway(AttachmentEpoch(2), name, Detachment(1));
    for (is_inherited, verdict) in [(true, Fenced::Detached.into()), (false, Failure::Shared)] {
        let (token, first_use) = (shard.start(&Applicant { attachment, ..local() }).1, shard.now());
        let taker = Taker::Process {
            host: None,
            seat: None,
            first_use,
            has_waited: true,
            is_inherited,
            born: None,
        };
        assert_eq!(shard.change(FenceChange::Take { token, taker }), Err(verdict));
    }
}

#[test]
fn these_also_hold_before_an_upgrade_is_finalised() {
    at_older_versions(&[
        a_claim_that_is_logged_twice_issues_one_grant,
        a_write_is_applied_once_although_dead_runs_of_its_gateway_come_in_between,
        a_change_never_gets_the_verdict_of_another_kind_that_has_taken_its_id,
        the_first_write_of_a_new_holder_never_has_a_place_before_the_last_of_the_former,
        a_guest_goes_on_when_its_volume_ceases_to_be_shared_and_shuts_the_others_out,
        sharing_a_volume_revives_no_writer_that_had_been_replaced,
        only_the_holder_of_a_volume_that_is_not_shared_writes_without_the_stamp,
        seats_are_bounded_and_one_that_is_dropped_revives_no_grant,
        a_second_handover_or_a_claim_ends_the_first,
        a_process_waits_for_the_holder_only_until_that_leaves,
        the_status_names_a_fenced_writer_and_says_when_it_has_left,
        a_detached_host_cannot_come_back_without_its_certificate,
        an_attachment_counts_only_once_the_log_has_the_detachment_before_it,
        reads_wait_for_a_detachment_and_descriptions_for_all_that_another_member_may_have_answered,
        a_guest_that_was_replaced_while_its_volume_was_shared_cannot_take_it_afterwards,
        a_process_gives_an_anonymous_writer_time_to_show_that_it_is_at_work,
        a_process_from_before_the_upgrade_that_returns_after_a_detachment_cannot_write,
    ]);
}
