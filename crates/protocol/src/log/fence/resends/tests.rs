use super::*;
use crate::log::fence::tests::{Shard, VOLUME, leave, local};
use crate::log::{Entry, Log, Place};
use crate::types::extent::{Content, Piece, SECTOR};
use crate::types::fence::{Access, FenceChange, GrantId};

const IN_DOUBT: Result<(), Failure> = Err(Failure::InDoubt);

impl Shard {
    fn resends(&self) -> &Resends {
        &self.log.fences()[&VOLUME].resends
    }

    fn reopen(&mut self, grant: GrantId) -> FencingToken {
        self.open(&local(), grant, true).unwrap()
    }

    fn overwrite(&mut self, sector: u64) {
        self.write(self.anonymous(&local()), sector, 99).unwrap();
    }

    fn read_all(&mut self, token: FencingToken, has_resent: bool) {
        let step = RepliesStep::Read { up_to: self.now(), has_resent };
        self.change(FenceChange::Replies { token, step }).unwrap();
    }
}

/// The first of more writes than there is room for is overwritten, and its host comes back.
fn behind_too_many() -> (Shard, FencingToken) {
    let mut shard = Shard::new(Access::Shared);
    let (grant, token) = shard.start(&local());
    (0..2 * ITEMS_MAX as u64).for_each(|nth| shard.write(token, 2 * nth, 1).unwrap());
    shard.overwrite(0);
    shard.resends().validate().unwrap();
    let token = shard.reopen(grant);
    (shard, token)
}

#[test]
fn what_there_is_no_room_for_is_refused_once_and_only_where_another_has_written() {
    let (mut shard, token) = behind_too_many();
    assert_eq!(
        [1, 2, 1, 3].map(|it| shard.write(token, 0, it)),
        [IN_DOUBT, IN_DOUBT, Ok(()), Ok(())]
    );
    assert_eq!(shard.write(token, 2, 1), Ok(()));
}

#[test]
#[cfg(debug_assertions)]
fn without_an_outline_such_a_repeat_lands() {
    mutants::plant(Some(Mutant::ForgetOutline));
    let (mut shard, token) = behind_too_many();
    assert_eq!(shard.write(token, 0, 1), Ok(()));
}

#[test]
fn a_doubt_ends_only_once_its_host_has_sent_its_repeats() {
    for (has_resent, expected) in [(false, IN_DOUBT), (true, Ok(()))] {
        let (mut shard, token) = behind_too_many();
        shard.read_all(token, has_resent);
        assert_eq!(shard.write(token, 0, 1), expected);
        assert_eq!(shard.resends().writers.values().all(|it| it.outlines.is_empty()), has_resent);
    }
}

#[test]
fn a_repeat_is_refused_however_many_grants_have_written_since() {
    for others in [300, WRITERS_MAX + 1] {
        let mut shard = Shard::new(Access::Shared);
        let (grant, token) = shard.start(&local());
        shard.write(token, 0, 1).unwrap();
        for _ in 0..others {
            let (_, other) = shard.start(&local());
            assert_eq!(shard.write(other, 0, 2), Ok(()));
        }
        shard.resends().validate().unwrap();
        let token = shard.reopen(grant);
        assert_eq!([(); 2].map(|()| shard.write(token, 0, 1)), [IN_DOUBT, Ok(())]);
    }
}

#[test]
fn a_write_from_before_the_volume_was_shared_is_in_doubt_unless_it_was_answered() {
    for (was_answered, expected) in [(false, IN_DOUBT), (true, Ok(()))] {
        let mut shard = Shard::new(Access::Auto);
        let (grant, token) = shard.start(&local());
        shard.take(token).unwrap();
        (0..2).for_each(|sector| shard.write(token, sector, 1).unwrap());
        shard.change(leave(token, token, was_answered)).unwrap();
        shard.set_access(Access::Shared);
        shard.overwrite(0);
        let token = shard.reopen(grant);
        assert_eq!([0, 1].map(|sector| shard.write(token, sector, 1)), [expected, Ok(())]);
    }
}

#[test]
fn a_volume_that_is_shared_between_two_repeats_refuses_the_second() {
    let mut shard = Shard::new(Access::Auto);
    let (grant, token) = shard.start(&local());
    shard.take(token).unwrap();
    (0..3).for_each(|sector| shard.write(token, sector, 1).unwrap());
    let token = shard.reopen(grant);
    (0..2).for_each(|sector| shard.write(token, sector, 1).unwrap());
    shard.set_access(Access::Shared);
    shard.overwrite(2);
    assert_eq!([(); 2].map(|()| shard.write(token, 2, 1)), [IN_DOUBT, Ok(())]);
}

#[test]
fn a_repeat_is_refused_however_late_it_comes() {
    let mut shard = Shard::new(Access::Shared);
    let (grant, token) = shard.start(&local());
    shard.write(token, 0, 1).unwrap();
    shard.overwrite(0);
    let token = shard.reopen(grant);
    (1..2000).for_each(|sector| shard.write(token, sector, 1).unwrap());
    shard.read_all(token, true);
    assert_eq!([(); 2].map(|()| shard.write(token, 0, 1)), [IN_DOUBT, Ok(())]);
}

#[test]
fn each_of_two_unanswered_writes_of_one_sector_is_refused() {
    let mut shard = Shard::new(Access::Shared);
    let (grant, token) = shard.start(&local());
    (1..=2).for_each(|value| shard.write(token, 0, value).unwrap());
    shard.overwrite(0);
    let token = shard.reopen(grant);
    assert_eq!([1, 2, 3].map(|value| shard.write(token, 0, value)), [IN_DOUBT, IN_DOUBT, Ok(())]);
}

/// The verdict on another host's write that is placed beneath the last entry.
fn write_beneath(shard: &mut Shard, sector: u64) -> Result<(), Failure> {
    let place = Some(Box::new(Place::Beneath { cover: shard.now(), kept: Vec::new() }));
    let write = Write { place, ..shard.request(shard.anonymous(&local()), sector, 99) };
    shard.commit(Entry::Write(write.into())).map(drop)
}

#[test]
fn a_write_that_may_be_a_repeat_covers_nothing_from_version_21_on() {
    for (version, expected) in
        [(Version::TAGGED, Ok(())), (Version::FACTS, Err(Failure::Uncovered))]
    {
        let mut shard = Shard::without_fences();
        shard.commit(Entry::Version(version)).unwrap();
        shard.set_access(Access::Shared);
        let (grant, token) = shard.start(&local());
        (0..2).for_each(|sector| shard.write(token, sector, 1).unwrap());
        let token = shard.reopen(grant);
        for (sector, value, expected) in [(0, 1, expected), (1, 2, Ok(()))] {
            shard.write(token, sector, value).unwrap();
            assert_eq!(write_beneath(&mut shard, sector), expected, "{version} {sector}");
        }
    }
}

#[test]
fn nor_does_one_of_which_only_an_outline_is_left() {
    let (mut shard, token) = behind_too_many();
    shard.write(token, 2, 1).unwrap();
    assert_eq!(write_beneath(&mut shard, 2), Err(Failure::Uncovered));
}

#[test]
fn a_write_that_has_left_only_a_trace_refuses_its_own_bytes_once_whichever_copy_judges_them() {
    let mut shard = Shard::new(Access::Shared);
    let (grant, token) = shard.start(&local());
    let mut passed = Log::default();
    for round in 0..3 {
        (0..3000).for_each(|it| shard.write(token, 3000 * round + it, 1).unwrap());
        let step =
            RepliesStep::Presumed { up_to: shard.now(), has_resent: false, expired: Index(0) };
        shard.change(FenceChange::Replies { token, step }).unwrap();
        let edits = shard.log.last_writes_beyond(&passed);
        edits.iter().for_each(|it| it.validate().unwrap());
        passed.edit_last_writes(&edits);
    }
    shard.log.take_last_writes_from(passed);
    (0..2).for_each(|sector| shard.overwrite(sector));
    let token = shard.reopen(grant);
    assert_eq!([(); 2].map(|()| shard.write(token, 0, 1)), [IN_DOUBT, Ok(())]);
    assert_eq!([shard.write(token, 1, 2), shard.write(token, 5000, 1)], [Ok(()); 2]);
    assert_eq!(write_beneath(&mut shard, 5000), Err(Failure::Uncovered));
    shard.read_all(token, true);
    assert_eq!(shard.resends().traces, Traces::default());
}

#[test]
fn a_trace_refuses_only_the_writes_that_another_has_overwritten() {
    let mut shard = Shard::new(Access::Shared);
    let (grant, token) = shard.start(&local());
    let trim = |shard: &mut Shard, token, sector: u64| {
        let piece = Piece { offset: sector * SECTOR, content: Content::Zero(200 * SECTOR) }.into();
        let write = Write { piece, ..shard.request(token, 0, 0) };
        shard.commit(Entry::Write(write.into())).map(drop)
    };
    [1000, 1200].into_iter().for_each(|sector| trim(&mut shard, token, sector).unwrap());
    (0..500).for_each(|it| shard.write(token, 2 * it, 1).unwrap());
    shard.overwrite(2);
    let step = RepliesStep::Presumed { up_to: shard.now(), has_resent: false, expired: Index(0) };
    shard.change(FenceChange::Replies { token, step }).unwrap();
    [5, 8, 1199].into_iter().for_each(|sector| shard.overwrite(sector));
    let token = shard.reopen(grant);
    let refused = (0..500).map(|it| 2 * it).filter(|it| shard.write(token, *it, 1).is_err());
    assert_eq!(Vec::from_iter(refused), [2, 8]);
    assert_eq!([1000, 1200].map(|sector| trim(&mut shard, token, sector)), [IN_DOUBT, Ok(())]);
}

#[test]
fn a_long_trim_is_found_from_any_of_its_sectors() {
    let mut shard = Shard::new(Access::Shared);
    let trim = |shard: &mut Shard, token| {
        let piece = Piece { offset: 0, content: Content::Zero(1000 * SECTOR) }.into();
        let write = Write { piece, ..shard.request(token, 0, 0) };
        shard.commit(Entry::Write(write.into())).map(drop)
    };
    for (sector, expected) in [(1000, Ok(())), (999, IN_DOUBT)] {
        let (grant, token) = shard.start(&local());
        trim(&mut shard, token).unwrap();
        shard.overwrite(sector);
        let token = shard.reopen(grant);
        assert_eq!(trim(&mut shard, token), expected);
    }
}

#[test]
fn a_host_that_reads_its_replies_leaves_only_its_last_requests() {
    let mut shard = Shard::new(Access::Shared);
    let (_, token) = shard.start(&local());
    (0..1000).for_each(|sector| shard.write(token, sector, 1).unwrap());
    shard.read_all(token, false);
    assert!(shard.resends().writers.values().map(Writer::items).eq([KEPT_WRITES_MAX]));
}

#[test]
fn what_version_19_has_kept_outlasts_the_upgrade_and_a_restart() {
    let mut shard = Shard::without_fences();
    shard.commit(Entry::Version(Version::SAFEGUARDS)).unwrap();
    shard.set_access(Access::Shared);
    let (grant, token) = shard.start(&local());
    (0..3).for_each(|sector| shard.write(token, sector, 1).unwrap());
    shard.overwrite(0);
    assert!(*shard.resends() == Resends::default());
    shard.commit(Entry::Version(Version::TAGGED)).unwrap();
    shard.log.fences.values_mut().for_each(|it| it.resends.lookup = None);
    shard.overwrite(1);
    let token = shard.reopen(grant);
    assert_eq!([0, 1, 2].map(|sector| shard.write(token, sector, 1)), [IN_DOUBT, IN_DOUBT, Ok(())]);
}
