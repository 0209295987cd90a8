//! A shared volume's members under version 20, through every order of a split, its heal, their writes and the operator's word.

use self::Op::*;
use super::*;
use crate::types::fence::{ClaimKind, GuestId, Release, SiteRoll};
use crate::types::ids::Site;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Op {
    /// Site b's node fails, and its member is forwarded.
    LoseNode,
    /// The link is cut. The member at site b need not notice.
    Cut,
    /// The link and the node are back.
    Heal,
    SurvivorWrites,
    LoserWrites,
    Resume,
    /// The gateway at site b forgets all but an unreported cut.
    Restart,
}

#[derive(Clone)]
struct World {
    shard: Shard,
    roll: SiteRoll,
    survivor: Process,
    loser: Process,
    is_cut: bool,
    is_absent: bool,
    /// Whether that gateway has a cut to report.
    has_cut: bool,
    /// Whether the loser has been cut off since it last wrote, and whether the survivor has written since.
    was_cut: bool,
    may_be_dead: bool,
    /// Whether the survivor's write is the last. If site b had no members, the log cannot date the cut.
    may_be_refused: bool,
}

impl World {
    fn new() -> World {
        let (mut shard, roll) = (
            Shard::of_version(Version::TAGGED, Access::Shared),
            SiteRoll { unclean_exits: [3, 5] },
        );
        shard.commit(Entry::Sites(roll)).unwrap();
        let [survivor, mut loser] =
            [("one", 1), ("two", 2)].map(|it| Process::member(&mut shard, it.0, GuestId(it.1)));
        loser.reach.site = Site::B;
        let (is_cut, is_absent, has_cut, was_cut, may_be_dead, may_be_refused) = Default::default();
        World {
            shard,
            roll,
            survivor,
            loser,
            is_cut,
            is_absent,
            has_cut,
            was_cut,
            may_be_dead,
            may_be_refused,
        }
    }

    fn step(&mut self, op: Op) -> Result<(), &'static str> {
        let shard = &mut self.shard;
        match op {
            LoseNode | Cut => {
                self.has_cut |= op == Cut && self.is_absent;
                if !std::mem::replace(&mut self.is_absent, true) {
                    self.roll.unclean_exits[1] += 1;
                    shard.commit(Entry::Sites(self.roll)).unwrap();
                    if op == LoseNode {
                        self.loser.answer(shard);
                    }
                }
                if op == Cut {
                    (self.is_cut, self.was_cut) = (true, true);
                    self.loser.reach.served_since = None;
                }
            }
            Heal => {
                (self.is_cut, self.is_absent) = (false, false);
                if std::mem::take(&mut self.has_cut) {
                    shard.commit(Entry::Cut(Site::B)).unwrap();
                }
            }
            Restart if self.is_cut => {}
            Restart => {
                self.loser.leave(shard);
                self.loser.reach.served_since = Some(self.loser.connect(shard).path());
            }
            SurvivorWrites => {
                self.survivor.write(shard, None).map_err(|_| "the survivor is refused")?;
                (self.may_be_dead, self.may_be_refused) = (self.may_be_dead || self.was_cut, true);
            }
            LoserWrites | Resume if self.is_cut => {}
            LoserWrites => match self.loser.write(shard, None) {
                Ok(()) if self.may_be_dead => return Err("the loser overwrites the survivor"),
                Ok(()) => {
                    (self.was_cut, self.may_be_refused) = Default::default();
                    self.loser.reach.served_since = Some(Index(0));
                }
                Err(Failure::Fenced(Fenced::CutOff)) if self.was_cut && self.may_be_refused => {}
                Err(_) => return Err("the loser is refused for nothing"),
            },
            Resume => {
                let mut policy = shard.policy();
                let serial = policy.resumed.serial + 1;
                policy.resumed = Release { serial, grants: vec![self.loser.grant] };
                shard.follow(policy);
                (self.was_cut, self.may_be_dead, self.may_be_refused) = Default::default();
                self.loser.reach.served_since = Some(shard.now());
            }
        }
        Ok(())
    }

    fn explore(&self, depth: usize) -> Result<(), String> {
        let ops = [LoseNode, Cut, Heal, SurvivorWrites, LoserWrites, Resume, Restart];
        ops.into_iter().filter(|_| depth > 0).try_for_each(|op| {
            let mut next = self.clone();
            let explored =
                next.step(op).map_err(String::from).and_then(|()| next.explore(depth - 1));
            explored.map_err(|rest| format!("{op:?}, {rest}"))
        })
    }
}

#[test]
fn a_member_stays_out_only_if_it_was_cut_off_and_another_has_written() {
    (1..=6).try_for_each(|depth| World::new().explore(depth)).unwrap();
}

#[test]
fn a_write_that_was_on_its_way_before_the_split_does_not_land_after_it() {
    let mut world = World::new();
    world.step(LoserWrites).unwrap();
    let token = world.loser.connect(&mut world.shard);
    [Cut, SurvivorWrites, Heal].into_iter().try_for_each(|op| world.step(op)).unwrap();
    assert_eq!(world.shard.write(token, 0, 1), Err(Failure::NotSeated));
}

#[test]
fn a_member_that_answered_after_its_sites_loss_outlasts_a_later_restart_of_its_gateway() {
    for has_answered in [false, true] {
        let mut world = World::new();
        world.shard.commit(Entry::Sites(SiteRoll { unclean_exits: [3, 6] })).unwrap();
        world.step(SurvivorWrites).unwrap();
        if has_answered {
            world.loser.answer(&mut world.shard);
        }
        world.loser.reach.served_since = Some(world.shard.now());
        assert_eq!(world.loser.write(&mut world.shard, None).is_ok(), has_answered);
    }
}

#[test]
#[cfg(debug_assertions)]
fn the_planted_bug_is_caught() {
    mutants::plant(Some(Mutant::IgnoreSplit));
    assert!(World::new().explore(4).unwrap_err().ends_with("the loser overwrites the survivor"));
}

#[test]
fn a_member_that_was_cut_off_may_be_started_anew_but_not_migrated() {
    let mut world = World::new();
    [LoserWrites, Cut, SurvivorWrites, Heal].into_iter().try_for_each(|op| world.step(op)).unwrap();
    let mut claim = |kind| world.loser.acquire(&mut world.shard, kind, None).map(drop);
    assert_eq!(claim(ClaimKind::Handover), Err(Fenced::CutOff.into()));
    assert_eq!(claim(ClaimKind::Start), Ok(()));
}

#[test]
fn an_idle_member_of_an_absent_site_stays_out_whatever_its_gateway_has_forgotten() {
    for last in [&[][..], &[Restart], &[Restart, LoseNode]] {
        let mut world = World::new();
        let ops = [LoseNode, LoserWrites, Cut, SurvivorWrites, Heal];
        ops.iter().chain(last).try_for_each(|op| world.step(*op)).unwrap();
        assert_eq!(world.loser.write(&mut world.shard, None), Err(Fenced::CutOff.into()));
    }
}
