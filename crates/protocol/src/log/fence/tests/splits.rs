//! A shared volume's members, through every order of a split, its heal, their writes and the operator's word.

use self::Op::*;
use super::*;
use crate::types::fence::{ClaimKind, GuestId, Release, SiteRoll};
use crate::types::ids::Site;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Op {
    /// Site b's node fails, and its member is forwarded.
    LoseNode,
    /// The link is cut, and a write of the member at site b fails.
    Cut,
    /// The link and the node are back.
    Heal,
    SurvivorWrites,
    LoserWrites,
    Resume,
}

#[derive(Clone)]
struct World {
    shard: Shard,
    roll: SiteRoll,
    survivor: Process,
    loser: Process,
    is_cut: bool,
    /// Whether the loser has been cut off since it last wrote, and whether the survivor has written since.
    was_cut: bool,
    may_be_dead: bool,
    /// Whether the survivor's write is the last. If site b had no members, the log cannot date the cut.
    may_be_refused: bool,
    is_resumed: bool,
}

impl World {
    fn new() -> World {
        let (mut shard, roll) =
            (Shard::new(Access::Shared), SiteRoll { unclean_exits: [3, 5], absent: None });
        shard.commit(Entry::Sites(roll)).unwrap();
        let [survivor, mut loser] =
            [("one", 1), ("two", 2)].map(|it| Process::member(&mut shard, it.0, GuestId(it.1)));
        loser.reach.site = Site::B;
        let (is_cut, was_cut, may_be_dead, may_be_refused, is_resumed) = Default::default();
        World {
            shard,
            roll,
            survivor,
            loser,
            is_cut,
            was_cut,
            may_be_dead,
            may_be_refused,
            is_resumed,
        }
    }

    fn step(&mut self, op: Op) -> Result<(), &'static str> {
        let shard = &mut self.shard;
        match op {
            // Its gateway knows only of its last write, so the operator's word covers all until the next.
            LoseNode | Cut if self.is_resumed => {}
            LoseNode | Cut => {
                if self.roll.absent.replace(Site::B).is_none() {
                    self.roll.unclean_exits[1] += 1;
                    shard.commit(Entry::Sites(self.roll)).ok();
                }
                if op == Cut {
                    (self.is_cut, self.was_cut) = (true, true);
                    (self.loser.reach.served_since, self.loser.reach.was_refused) = (None, true);
                }
            }
            Heal => {
                (self.is_cut, self.roll.absent) = (false, None);
                shard.commit(Entry::Sites(self.roll)).unwrap();
            }
            SurvivorWrites => {
                self.survivor.write(shard, None).map_err(|_| "the survivor is refused")?;
                (self.may_be_dead, self.may_be_refused) = (self.may_be_dead || self.was_cut, true);
            }
            LoserWrites | Resume if self.is_cut => {}
            LoserWrites => match self.loser.write(shard, None) {
                Ok(()) if self.may_be_dead => return Err("the loser overwrites the survivor"),
                Ok(()) => {
                    (self.was_cut, self.may_be_refused, self.is_resumed) = Default::default();
                    self.loser.reach.served_since = Some(Index(0));
                    self.loser.reach.was_refused = false;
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
                self.is_resumed = true;
            }
        }
        Ok(())
    }

    fn explore(&self, depth: usize) -> Result<(), String> {
        let ops = [LoseNode, Cut, Heal, SurvivorWrites, LoserWrites, Resume];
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
        [LoseNode, SurvivorWrites].into_iter().try_for_each(|op| world.step(op)).unwrap();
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
    assert_eq!(claim(ClaimKind::Handover { source: None }), Err(Fenced::CutOff.into()));
    assert_eq!(claim(ClaimKind::Start), Ok(()));
}

#[test]
#[should_panic(expected = "the loser overwrites the survivor")]
fn known_issue_a_member_of_an_absent_site_goes_on_if_its_gateway_knows_of_no_failure() {
    let mut world = World::new();
    let ops = [LoseNode, LoserWrites, Cut, SurvivorWrites, Heal];
    ops.into_iter().try_for_each(|op| world.step(op)).unwrap();
    world.loser.reach.was_refused = false;
    world.step(LoserWrites).unwrap();
}
