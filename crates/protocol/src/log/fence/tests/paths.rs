//! Every history of a few writes of one host, on three paths, against the real log.
//!
//! The host writes two sectors, each one write at a time, by any path that it has. It may give a path up, and
//! then sends again what that had under way. What the path has sent arrives at any later time, in any order.

use super::hosts::{Attached, Path};
use super::*;

const SENDS_MAX: usize = 4;

#[derive(Clone, Copy, Debug)]
enum Op {
    Send { sector: usize, path: usize },
    GiveUp(usize),
    Deliver(usize),
}

#[derive(Clone, Copy)]
struct Flying {
    sector: usize,
    path: usize,
    value: u8,
    token: FencingToken,
}

#[derive(Clone)]
struct World {
    shard: Shard,
    paths: [Option<Path>; 3],
    /// How many paths have been used. The others are all alike.
    used: usize,
    sends: usize,
    /// For each sector, the path on which the host awaits an answer, and what the last write has left there.
    awaited: [Option<usize>; 2],
    disk: [u8; 2],
    flying: Vec<Flying>,
}

impl World {
    fn ops(&self) -> Vec<Op> {
        let mut ops = Vec::from_iter((0..self.flying.len()).map(Op::Deliver));
        for path in (0..=self.used.min(2)).filter(|it| self.paths[*it].is_some()) {
            let free = (0..2).filter(|it| self.awaited[*it].is_none() && self.sends < SENDS_MAX);
            ops.extend(free.map(|sector| Op::Send { sector, path }));
            ops.extend(self.awaited.contains(&Some(path)).then_some(Op::GiveUp(path)));
        }
        ops
    }

    fn step(&mut self, op: Op) -> Result<(), &'static str> {
        match op {
            Op::Send { sector, path } => {
                let token = self.paths[path].expect("it has that path").marked(&self.shard);
                (self.sends, self.used) = (self.sends + 1, self.used.max(path + 1));
                self.awaited[sector] = Some(path);
                self.flying.push(Flying { sector, path, value: self.sends as u8, token });
            }
            Op::GiveUp(path) => {
                self.paths[path] = None;
                self.awaited.iter_mut().for_each(|it| _ = it.take_if(|it| *it == path));
            }
            Op::Deliver(at) => {
                let Flying { sector, path, value, token } = self.flying.remove(at);
                let Authority::Host { mark, .. } = token.authority else { unreachable!() };
                let is_fresh = mark == self.shard.now();
                self.awaited[sector].take_if(|it| *it == path);
                match self.shard.write(token, sector as u64, value) {
                    Ok(()) if value < self.disk[sector] => return Err("a later write is lost"),
                    Ok(()) => self.disk[sector] = value,
                    Err(Failure::Late(_)) if !is_fresh => {}
                    Err(_) => return Err("a write is refused for nothing"),
                }
            }
        }
        Ok(())
    }

    /// Returns the number of steps that have been tried.
    fn explore(&self) -> Result<usize, String> {
        self.ops().into_iter().try_fold(0, |count, op| {
            let mut next = self.clone();
            let explored = next.step(op).map_err(String::from).and_then(|()| next.explore());
            Ok(count + 1 + explored.map_err(|rest| format!("{op:?}, {rest}"))?)
        })
    }
}

fn world(access: Access) -> World {
    let mut shard = Shard::new(access);
    let host = Attached::now(&shard, "one");
    let paths = [(); 3].map(|()| host.connect(&mut shard).ok());
    paths[0].unwrap().take_seat(&mut shard).unwrap();
    let (used, sends, awaited, disk, flying) = Default::default();
    World { shard, paths, used, sends, awaited, disk, flying }
}

#[test]
fn no_write_of_a_path_that_has_been_given_up_lands_on_a_later_one() {
    for access in [Access::Auto, Access::Shared] {
        println!("{} steps", world(access).explore().unwrap_or_else(|it| panic!("{it}")));
    }
}

#[test]
#[cfg(debug_assertions)]
fn the_planted_bugs_are_caught() {
    for bug in [Mutant::IgnoreMark, Mutant::ForgetWithoutFloor] {
        mutants::plant(Some(bug));
        let history = world(Access::Auto).explore().unwrap_err();
        assert!(history.ends_with("a later write is lost"), "{bug:?}: {history}");
    }
}

#[test]
fn round_robin_over_different_sectors_is_bounced_only_as_it_begins() {
    let World { mut shard, paths, .. } = world(Access::Auto);
    let bounced = (0..8).map(|_| {
        let tokens = [0, 1].map(|at| (at as u64, paths[at].unwrap().marked(&shard)));
        tokens.iter().filter(|(sector, token)| shard.write(*token, *sector, 1).is_err()).count()
    });
    assert_eq!(Vec::from_iter(bounced), [1, 0, 0, 0, 0, 0, 0, 0]);
}

#[test]
fn a_write_that_has_grown_too_old_to_be_listed_still_counts() {
    let World { mut shard, paths, .. } = world(Access::Auto);
    let [held_up, one, two] = paths.map(Option::unwrap);
    shard.write(one.marked(&shard), 0, 1).unwrap();
    let token = held_up.marked(&shard);
    [(two, 1), (one, 2)].iter().for_each(|it| shard.write(it.0.marked(&shard), it.1, 1).unwrap());
    shard.clone().write(token, 3, 1).unwrap();
    (0..2 * LISTED_FOR).for_each(|_| _ = shard.commit(Entry::Quorum(Default::default())));
    assert!(matches!(shard.write(token, 3, 1), Err(Failure::Late(_))));
}
