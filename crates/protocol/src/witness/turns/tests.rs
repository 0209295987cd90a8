//! The plan against sources that copy and write at even rates, on one link.

use super::*;
use crate::types::ids::{ShardIndex, Site};

const MIB: u64 = 1 << 20;
const TICK: Duration = Duration::from_millis(100);

struct Fleet {
    turns: Turns,
    now: Instant,
    /// Each group's source, and what that needs.
    behind: BTreeMap<GroupId, (NodeId, Need)>,
    /// The bytes a second of the link, of each source, and of the groups that are in sync.
    link: u64,
    disk: u64,
    mirrored: u64,
    is_capped: bool,
    ended: Vec<u64>,
}

fn need(left: u64, write_rate: u64) -> Need {
    Need {
        joiner: NodeId(1000),
        shard: ShardIndex(0),
        shards: 1,
        way: Way::Across(Site::A),
        importance: Importance::default(),
        left,
        copied: 0,
        protects: 1 << 40,
        room: left,
        free: u64::MAX,
        staged: 0,
        write_rate,
        is_comparing: false,
        is_idle: false,
        is_ending: false,
        is_capped: false,
        turn: None,
    }
}

impl Fleet {
    /// Each group has a source of its own. It is given by the MiB that it has left and writes each second.
    fn of(groups: &[(u64, u64)], link: u64, disk: u64) -> Fleet {
        let group = |(id, (left, rate)): (u64, &(u64, u64))| {
            (GroupId(id.into()), (NodeId(id), need(left * MIB, rate * MIB)))
        };
        let (turns, now, mirrored, is_capped, ended) = Default::default();
        let (behind, link, disk) = ((0..).zip(groups).map(group).collect(), link * MIB, disk * MIB);
        Fleet { turns, now, behind, link, disk, mirrored, is_capped, ended }
    }

    /// Runs until `count` groups have ended, and returns the seconds since the start.
    fn finish(&mut self, count: usize) -> u64 {
        while self.ended.len() < count {
            assert!(
                self.now.since(Instant(0)).as_secs() < 2000,
                "only {:?} have ended",
                self.ended
            );
            self.now = self.now + TICK;
            let going = self.behind.values().filter(|it| it.1.turn == Some(Turn::Go)).count();
            let each = self.disk.min((self.link - self.mirrored) / going.max(1) as u64) / 10;
            self.behind.retain(|id, (node, need)| {
                let copied = if need.turn == Some(Turn::Go) { each } else { 0 };
                need.left = (need.left + need.write_rate / 10).saturating_sub(copied);
                (need.copied, need.is_capped) = (need.copied + copied, self.is_capped);
                let needs = Vec::from_iter((need.left > 0).then_some(*need));
                self.turns.hear(self.now, *id, *node, needs);
                if need.left == 0 {
                    self.ended.push(id.0 as u64);
                    self.mirrored += if self.is_capped { 0 } else { need.write_rate };
                }
                need.left > 0
            });
            for (_, group, _, turn) in self.turns.tick(self.now) {
                self.behind.get_mut(&group).unwrap().1.turn = Some(turn);
            }
        }
        self.now.since(Instant(0)).as_secs()
    }
}

#[test]
fn under_load_a_node_first_sends_the_group_that_has_missed_the_most_and_otherwise_the_least() {
    for (rate, order) in [(2, [1, 2, 0]), (0, [0, 2, 1])] {
        let mut fleet = Fleet::of(&[(100, rate), (4000, 2 * rate), (600, 2 * rate)], 20, 1000);
        fleet.behind.values_mut().for_each(|(node, _)| *node = NodeId(0));
        fleet.finish(3);
        assert_eq!(fleet.ended, order);
    }
}

#[test]
fn sources_that_cannot_fill_the_link_alone_go_on_side_by_side() {
    let took = Fleet::of(&[(4000, 5); 8], 1000, 20).finish(8);
    assert!(took < 4000 / (20 - 5) * 11 / 10, "{took} s");
}

#[test]
fn groups_that_each_write_over_half_the_cap_end_one_after_another() {
    Fleet { is_capped: true, ..Fleet::of(&[(900, 60); 2], 100, 1000) }.finish(2);
}

#[test]
fn groups_that_outrun_the_cap_keep_no_other_from_its_end() {
    let groups = [(9000, 12), (9000, 11), (9000, 20), (100, 6), (40, 0)];
    let mut fleet = Fleet { is_capped: true, ..Fleet::of(&groups, 10, 1000) };
    assert!(fleet.finish(2) < 300);
}

#[test]
fn a_group_that_seems_not_to_fit_keeps_its_room_until_it_has_stopped_and_said_so() {
    let (mut turns, mut now) = (Turns::default(), Instant(0));
    let mut needs = [need(11 * MIB, 0), need(4 * MIB, 0)];
    needs[1].importance.priority = Reverse(-1);
    let mut hear = |free, stops: bool| {
        now = now + GATHERING;
        for (id, need) in (0..).zip(&mut needs) {
            need.free = free * MIB;
            turns.hear(now, GroupId(id.into()), NodeId(id), vec![*need]);
        }
        let mut told = needs.map(|it| it.turn);
        turns.tick(now).into_iter().for_each(|it| told[it.1.0 as usize] = Some(it.3));
        needs.iter_mut().zip(told).filter(|_| stops).for_each(|(need, turn)| need.turn = turn);
        told.map(Option::unwrap)
    };
    assert_eq!(hear(12, true), [Turn::Wait, Turn::Wait]);
    assert_eq!(hear(12, true), [Turn::Go, Turn::Wait]);
    (0..10).for_each(|_| assert_eq!(hear(10, false), [Turn::Wait, Turn::Wait]));
    assert_eq!(hear(11, true), [Turn::Go, Turn::Wait]);
    assert_eq!(hear(10, true), [Turn::Wait, Turn::Wait]);
    assert_eq!(hear(10, true), [Turn::NoRoom, Turn::Go]);
}

#[test]
fn a_move_within_one_site_gets_its_turn_whatever_the_other_site_lacks() {
    let far = Need { shards: 2, free: 200 * MIB, ..need(100 * MIB, 0) };
    let near = Need { joiner: NodeId(7), shards: 1, way: Way::Within(Site::A), ..far };
    let other_shard = Need { joiner: NodeId(1001), shard: ShardIndex(1), free: MIB, ..far };
    for others in [vec![], vec![other_shard]] {
        let (mut turns, mut told) = (Turns::default(), BTreeMap::new());
        turns.hear(Instant(0), GroupId(1), NodeId(0), vec![far, near]);
        turns.hear(Instant(0), GroupId(1), NodeId(1), others);
        told.extend(turns.tick(Instant(0) + GATHERING).into_iter().map(|it| (it.2, it.3)));
        assert_eq!([told[&near.joiner], told[&far.joiner]], [Turn::Go, Turn::Wait]);
    }
}
