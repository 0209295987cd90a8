//! Which registered hosts may write, beside each other and beside processes.

use super::*;
use crate::types::fence::{
    AnswersStep, ClaimKind, GuestId, HostAttachment, MUSTER, Machine, MusterAnswer, Newcomer,
    Presence, Reach, SLOW_MUSTER, SeatRequest, SiteRoll,
};
use crate::types::ids::Site;

/// A registered host under one attachment.
#[derive(Clone, Copy)]
pub(super) struct Attached {
    name: &'static str,
    attached: HostAttachment,
    heard: Detachment,
}

/// One of its paths.
#[derive(Clone, Copy)]
pub(super) struct Path {
    name: &'static str,
    token: FencingToken,
    reach: Reach,
}

impl Attached {
    pub(super) fn now(shard: &Shard, name: &'static str) -> Attached {
        let (serial, era) = (AttachmentEpoch(shard.now().0), shard.log.end().view.era);
        let heard = shard.policy().revoked.last_detachment(NameHash::of(name));
        let status = shard.log.fences().get(&VOLUME).and_then(Fences::status).unwrap_or_default();
        let (lifts, machine) = (Some(status.last_fence), Some(machine(1, 1)));
        let attached =
            HostAttachment { lifts, machine, ..HostAttachment::new(Site::A, serial, era) };
        Attached { name, attached, heard }
    }

    /// The same admission, as another machine or registration shows it.
    fn shown_by(self, machine: Machine, registration: u64) -> Attached {
        let machine = Some(machine);
        Attached { attached: HostAttachment { machine, registration, ..self.attached }, ..self }
    }

    fn write(self, shard: &mut Shard) -> Result<(), Failure> {
        self.connect(shard)?.write(shard)
    }

    pub(super) fn connect(self, shard: &mut Shard) -> Result<Path, Failure> {
        let Attached { name, attached, heard } = self;
        let attachment = Attachment::Host(attached.serial, heard);
        let applicant = Applicant { attachment, host: Some(name.into()), seat: None };
        let opened =
            shard.change(FenceChange::Connect { applicant: applicant.clone(), attached })?;
        let authority = Authority::Host { path: opened.number, mark: opened.number };
        let token = applicant.token(opened, opened.number, WriterStamp::default());
        let reach = Reach { site: attached.site, served_since: Some(opened.number) };
        Ok(Path { name, token: FencingToken { authority, ..token }, reach })
    }
}

impl Path {
    pub(super) fn first(shard: &mut Shard, name: &'static str) -> Path {
        Attached::now(shard, name).connect(shard).unwrap()
    }

    /// The token of a write whose data is asked for now.
    pub(super) fn marked(self, shard: &Shard) -> FencingToken {
        let authority = Authority::Host { path: self.token.path(), mark: shard.now() };
        FencingToken { authority, ..self.token }
    }

    /// It has waited in full, and no gateway has answered meanwhile.
    pub(super) fn take_seat(self, shard: &mut Shard) -> Result<(), Failure> {
        let host = Some(self.name.to_owned());
        let newcomer = Newcomer { seat: host.clone(), host, locks: true, ..Default::default() };
        let (newcomer, waited_since, reach) = (Some(newcomer), Some(shard.now()), Some(self.reach));
        let request = SeatRequest { newcomer, was_quiet: true, waited_since, reach };
        match shard.change(FenceChange::Occupy { token: self.token, request }) {
            Ok(_) | Err(Failure::Shared) => Ok(()),
            Err(failure) => Err(failure),
        }
    }

    pub(super) fn write(self, shard: &mut Shard) -> Result<(), Failure> {
        self.take_seat(shard).and_then(|()| shard.write(self.marked(shard), 0, 1))
    }

    pub(super) fn read(self, shard: &Shard) -> Result<(), Failure> {
        shard.log.check_read(VOLUME, self.token)
    }
}

fn machine(id: u8, address: u8) -> Machine {
    Machine::new("nqn", [id; 16], [192, 0, 2, address].into())
}

fn refused(reason: Fenced) -> Result<(), Failure> {
    Err(reason.into())
}

fn detach(shard: &mut Shard, name: &str) {
    let mut policy = shard.policy();
    policy.revoked.add_detachment(NameHash::of(name));
    shard.follow(policy);
}

fn release(shard: &mut Shard) {
    let mut policy = shard.policy();
    let holders = shard.status().seats.into_iter().filter_map(|it| it.holder);
    policy.add_release(holders.map(|it| it.grant).collect());
    shard.follow(policy);
}

#[test]
fn a_host_keeps_a_volume_that_is_not_shared_until_it_is_detached() {
    let mut shard = Shard::new(Access::Auto);
    let one = Attached::now(&shard, "one");
    let paths = [(); 2].map(|()| one.connect(&mut shard).unwrap());
    paths.iter().for_each(|it| it.write(&mut shard).unwrap());
    let early = Path::first(&mut shard, "two");
    assert_eq!(early.write(&mut shard), refused(Fenced::Locked));
    assert_eq!(
        Process::start(&mut shard, GatewayId(1)).write(&mut shard, None),
        refused(Fenced::Locked)
    );
    let started = Process::claim(&mut shard, GatewayId(1), ClaimKind::Start, GuestId(1), None);
    assert_eq!(started.map(drop), refused(Fenced::Locked));
    assert_eq!(shard.write(shard.anonymous(&local()), 0, 1), refused(Fenced::NeedsGrant));
    let grant = shard.status().seats[0].holder.as_ref().unwrap().grant;
    let namesake = Applicant { host: Some("one".into()), ..local() };
    assert_eq!(shard.open(&namesake, grant, false).map(drop), refused(Fenced::Bound));
    paths[0].write(&mut shard).unwrap();

    let late = paths[1].marked(&shard);
    detach(&mut shard, "one");
    assert_eq!(
        [paths[0].read(&shard), one.connect(&mut shard).map(drop)],
        [refused(Fenced::Detached); 2]
    );
    assert_eq!(early.write(&mut shard), refused(Fenced::Outrun));
    let mut again = shard.clone();
    Path::first(&mut again, "one").write(&mut again).unwrap();
    assert_eq!(again.write(late, 0, 1), refused(Fenced::Detached));
    Path::first(&mut shard, "two").write(&mut shard).unwrap();
    assert_eq!(early.write(&mut shard), Err(Failure::Unavailable));
}

#[test]
fn a_host_takes_no_volume_from_a_guest_and_loses_its_own_to_a_claim() {
    let mut shard = Shard::new(Access::Auto);
    let mut guest =
        Process::claim(&mut shard, GatewayId(1), ClaimKind::Start, GuestId(1), None).unwrap();
    let one = Attached::now(&shard, "one");
    let path = one.connect(&mut shard).unwrap();
    assert_eq!(path.write(&mut shard), refused(Fenced::Locked));
    guest.leave(&mut shard);
    path.write(&mut shard).unwrap();
    assert_eq!(guest.write(&mut shard, None), refused(Fenced::Replaced));

    shard.claim(&local(), false).unwrap();
    assert_eq!(one.connect(&mut shard).unwrap().write(&mut shard), refused(Fenced::Replaced));
}

#[test]
fn no_host_comes_back_by_itself_after_a_promotion_or_a_rollback() {
    let end_all: fn(&mut Shard) = |shard| {
        let presence = Presence { serial: 1, named: Some(NameHash(1)) };
        shard.follow(FencePolicy { presence, ..shard.policy() });
    };
    for access in [Access::Auto, Access::Shared] {
        // The log that is promoted may never have heard of the host.
        for (end, is_known, reason) in [
            (Shard::begin_era as fn(&mut Shard), true, Fenced::Promoted),
            (Shard::begin_era, false, Fenced::Promoted),
            (end_all, true, Fenced::Ended),
        ] {
            let mut shard = Shard::new(access);
            let one = Attached::now(&shard, "one");
            if is_known {
                one.connect(&mut shard).unwrap().write(&mut shard).unwrap();
            }
            end(&mut shard);
            assert_eq!(one.connect(&mut shard).map(drop), refused(reason));
            Path::first(&mut shard, "one").write(&mut shard).unwrap();
        }
    }
}

#[test]
fn a_member_outlasts_a_muster_only_by_a_path_that_was_open_during_it() {
    for (is_open, is_used) in [(false, true), (true, false), (true, true)] {
        let mut shard = Shard::shared_by_two_sites();
        let one = Attached::now(&shard, "one");
        let token = one.connect(&mut shard).unwrap().token;
        let loss = shard.lose(Site::A);
        if is_open {
            let answer = MusterAnswer::PathOpen { token, is_slow: true };
            shard.change(FenceChange::Muster { loss, answer }).unwrap();
        }
        assert_eq!(shard.log.length_of_muster(), if is_open { SLOW_MUSTER } else { MUSTER });
        shard.end_muster();
        Path::first(&mut shard, "two").write(&mut shard).unwrap();
        let new = one.connect(&mut shard).unwrap();
        let answer = MusterAnswer::PathUsed { token: if is_used { token } else { new.token } };
        shard.change(FenceChange::Muster { loss, answer }).unwrap();
        let expected = if is_open && is_used { Ok(()) } else { refused(Fenced::CutOff) };
        assert_eq!(new.write(&mut shard), expected);
        Path::first(&mut shard, "one").write(&mut shard).unwrap();
    }
}

#[test]
fn one_attachment_lets_a_host_in_whose_open_path_was_never_heard_from() {
    let mut shard = Shard::shared_by_two_sites();
    let token = Path::first(&mut shard, "one").token;
    let (loss, answer) = (shard.lose(Site::A), MusterAnswer::PathOpen { token, is_slow: false });
    shard.change(FenceChange::Muster { loss, answer }).unwrap();
    shard.end_muster();
    Path::first(&mut shard, "two").write(&mut shard).unwrap();
    assert_eq!(Path::first(&mut shard, "one").write(&mut shard), Ok(()));
}

#[test]
fn at_version_20_a_member_outlasts_its_sites_loss_only_by_a_path_that_it_has_kept() {
    for has_kept_one in [false, true] {
        let mut shard = Shard::of_version(Version::TAGGED, Access::Shared);
        shard.commit(Entry::Sites(SiteRoll { unclean_exits: [0, 0] })).unwrap();
        let one = Attached::now(&shard, "one");
        shard.gateway = GatewayId(7);
        let far = one.connect(&mut shard).unwrap();
        let called = shard.commit(Entry::Sites(SiteRoll { unclean_exits: [1, 0] })).unwrap();
        let Some(Applied::RollCall(calls, _)) = called else { panic!("nobody is called") };
        assert_eq!((calls[0].0, calls[0].1.id.number), (GatewayId(7), far.token.path()));
        if has_kept_one {
            let Path { token, reach, .. } = far;
            shard.change(FenceChange::Present { token, guest: None, reach }).unwrap();
        }
        Path::first(&mut shard, "two").write(&mut shard).unwrap();
        let verdict = one.connect(&mut shard).unwrap().write(&mut shard);
        assert_eq!(verdict, if has_kept_one { Ok(()) } else { refused(Fenced::CutOff) });
    }
}

#[test]
fn to_attach_a_host_again_disturbs_none_of_its_paths_and_vouches_only_once() {
    for access in [Access::Auto, Access::Shared] {
        let mut shard = Shard::new(access);
        let first = Attached::now(&shard, "one");
        let old = first.connect(&mut shard).unwrap();
        old.write(&mut shard).unwrap();
        let second = Attached::now(&shard, "one");
        let paths = [second.connect(&mut shard).unwrap(), first.connect(&mut shard).unwrap(), old];
        assert_eq!(paths.map(|it| it.write(&mut shard)), [Ok(()); 3]);

        let mut policy = shard.policy();
        policy.add_release(vec![shard.status().seats[0].holder.as_ref().unwrap().grant]);
        shard.follow(policy);
        assert_eq!(
            second.connect(&mut shard).unwrap().write(&mut shard),
            refused(Fenced::Replaced)
        );
        Path::first(&mut shard, "one").write(&mut shard).unwrap();
        assert_eq!(old.write(&mut shard), Err(Failure::Unavailable));
        // A gateway that has missed the last admission serves its grant by a new path.
        assert_eq!(second.write(&mut shard), Ok(()));
    }
}

#[test]
fn a_released_host_stays_out_however_the_access_changes() {
    use Access::{Auto, Shared};
    for accesses in [
        [Auto, Auto, Shared],
        [Auto, Shared, Shared],
        [Shared, Shared, Auto],
        [Shared, Auto, Shared],
    ] {
        let mut shard = Shard::new(accesses[0]);
        let one = Attached::now(&shard, "one");
        let path = one.connect(&mut shard).unwrap();
        path.write(&mut shard).unwrap();
        shard.set_access(accesses[1]);
        release(&mut shard);
        shard.set_access(accesses[2]);
        assert_eq!(
            [path.write(&mut shard), one.write(&mut shard)],
            [refused(Fenced::Replaced); 2],
            "{accesses:?}"
        );
        Path::first(&mut shard, "one").write(&mut shard).unwrap();
    }
}

#[test]
fn an_admission_lifts_only_the_fences_that_it_names() {
    let mut shard = Shard::new(Access::Auto);
    Path::first(&mut shard, "one").write(&mut shard).unwrap();
    let early = Attached::now(&shard, "one");
    release(&mut shard);
    let now = Attached::now(&shard, "one");
    let pairing = Attached { attached: HostAttachment { lifts: None, ..now.attached }, ..now };
    assert_eq!(
        [early.write(&mut shard), pairing.write(&mut shard)],
        [refused(Fenced::Replaced); 2]
    );
    assert_eq!(now.write(&mut shard), Ok(()));
}

#[test]
fn a_machine_without_an_id_of_its_own_is_known_by_its_address() {
    let bound = refused(Fenced::Bound);
    // Each path has a gateway, a host id and an address. The verdict is the last one's.
    for (paths, verdict) in [
        (&[(1, 1, 1), (2, 2, 1), (3, 3, 1), (1, 4, 1)][..], Ok(())),
        (&[(1, 1, 1), (2, 1, 2)], Ok(())),
        (&[(1, 1, 1), (2, 2, 1), (3, 3, 2)], bound),
        (&[(1, 1, 1), (2, 1, 1), (3, 2, 1)], bound),
        (&[(1, 1, 1), (1, 2, 1)], bound),
        (&[(1, 1, 1), (2, 2, 2)], bound),
    ] {
        let mut shard = Shard::new(Access::Auto);
        let one = Attached::now(&shard, "one");
        let mut opened = Vec::from_iter(paths.iter().map(|&(gateway, id, address)| {
            shard.gateway = GatewayId(gateway);
            one.shown_by(machine(id, address), 0).connect(&mut shard)
        }));
        assert_eq!(opened.pop().unwrap().and_then(|it| it.write(&mut shard)), verdict, "{paths:?}");
        opened.into_iter().for_each(|it| it.unwrap().write(&mut shard).unwrap());
    }
}

#[test]
fn a_grant_serves_one_machine_at_a_time() {
    for access in [Access::Auto, Access::Shared] {
        let mut shard = Shard::new(access);
        let one = Attached::now(&shard, "one");
        let old = one.connect(&mut shard).unwrap();
        old.write(&mut shard).unwrap();
        assert_eq!(one.shown_by(machine(2, 1), 0).write(&mut shard), refused(Fenced::Bound));

        let mut policy = shard.policy();
        policy.end_registrations_before(NameHash::of("one"), 5);
        shard.follow(policy);
        assert_eq!(
            [old.write(&mut shard), old.read(&shard), one.write(&mut shard)],
            [Err(Failure::Unavailable); 3]
        );
        let new = one.shown_by(machine(2, 1), 5).connect(&mut shard).unwrap();
        new.write(&mut shard).unwrap();

        // The first machine has old caches, so no registration brings it back.
        assert_eq!(one.shown_by(machine(1, 1), 6).write(&mut shard), refused(Fenced::Bound));
        Attached::now(&shard, "one").shown_by(machine(1, 1), 6).write(&mut shard).unwrap();
        assert_eq!(new.write(&mut shard), Err(Failure::Unavailable));
    }
}

#[test]
fn a_repeat_is_refused_however_many_answers_are_unread_and_whichever_copy_judges_it() {
    // There is room for the first, and for the second without digests.
    for count in [100, 40_000, 70_000] {
        let mut shard = Shard::new(Access::Shared);
        let host = Attached::now(&shard, "one");
        let [lost, spare] = [(); 2].map(|()| host.connect(&mut shard).unwrap());
        let write = |shard: &mut Shard, path: Path, serial: u32, sector| {
            let (number, mark, unread) = (path.token.path(), shard.now(), serial);
            let authority =
                Authority::HostWrite { path: number, mark, serial: serial.into(), unread };
            shard.write(FencingToken { authority, ..path.token }, sector, 1)
        };
        (0..count).for_each(|it| write(&mut shard, lost, it, it.into()).unwrap());
        shard.write(shard.anonymous(&local()), 0, 2).unwrap();
        let (mut passed, edits) = (Log::default(), shard.log.last_writes_beyond(&Log::default()));
        edits.iter().for_each(|it| it.validate().unwrap());
        passed.edit_last_writes(&edits);
        shard.log.take_last_writes_from(passed);

        assert_eq!(write(&mut shard, spare, 0, 1), Ok(()));
        if let Err(Failure::Unsettled(asked)) = write(&mut shard.clone(), spare, 1, 0) {
            write(&mut shard, spare, 1, 0).unwrap_err();
            shard
                .change(FenceChange::Answers {
                    token: spare.token,
                    step: AnswersStep::GiveUp { asked },
                })
                .unwrap();
        }
        assert_eq!(
            [2, 3].map(|it| write(&mut shard, spare, it, 0)),
            [Err(Failure::InDoubt), Ok(())]
        );
    }
}

/// A host has written under version 20.
fn upgraded_host() -> (Shard, Attached) {
    let mut shard = Shard::of_version(Version::TAGGED, Access::Auto);
    let one = Attached::now(&shard, "one");
    let HostAttachment { site, serial, era, .. } = one.attached;
    Attached { attached: HostAttachment::new(site, serial, era), ..one }.write(&mut shard).unwrap();
    (shard, one)
}

#[test]
fn a_machine_that_is_named_before_the_log_has_reached_version_21_keeps_its_grant() {
    let (mut shard, one) = upgraded_host();
    one.write(&mut shard).unwrap();
    shard.commit(Entry::Version(Version::FACTS)).unwrap();
    assert_eq!(one.shown_by(machine(2, 2), 0).write(&mut shard), refused(Fenced::Bound));
    assert_eq!(one.write(&mut shard), Ok(()));
}

#[test]
fn an_upgraded_host_is_known_by_its_id_once_two_gateways_have_seen_the_same() {
    for (id_at_the_second, verdict) in [(1, refused(Fenced::Bound)), (2, Ok(()))] {
        let (mut shard, one) = upgraded_host();
        shard.commit(Entry::Version(Version::FACTS)).unwrap();
        for (gateway, id) in [(1, 1), (1, 1), (2, id_at_the_second)] {
            shard.gateway = GatewayId(gateway);
            one.shown_by(machine(id, 1), 0).write(&mut shard).unwrap();
        }
        assert_eq!(one.shown_by(machine(3, 1), 0).write(&mut shard), verdict);
    }
}

#[test]
#[should_panic = "the clone has written"]
fn known_issue_a_clone_with_the_same_host_id_writes_beside_its_original() {
    let mut shard = Shard::new(Access::Auto);
    let one = Attached::now(&shard, "one");
    let original = one.connect(&mut shard).unwrap();
    original.write(&mut shard).unwrap();
    let cloned = one.shown_by(machine(1, 2), 0).write(&mut shard);
    original.write(&mut shard).unwrap();
    assert!(cloned.is_err(), "the clone has written");
}
