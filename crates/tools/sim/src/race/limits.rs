//! Once the cut has healed, every group that fits returns to sync, with several lanes, under a cap and
//! on tight disks.

use std::num::NonZeroU64;
use std::time::Duration;

use twinsite_protocol::gateway::{GatewayInput, VolumeAddress};
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::extent::{BLOCK, Extent};
use twinsite_protocol::types::ids::{Lane, NodeId, Site};
use twinsite_protocol::types::layout::ResyncLimit;
use twinsite_protocol::types::status::ResyncState;
use twinsite_protocol::types::version::Version;

use super::{GATEWAY, MIB, Race, Shard, WRITE};
use crate::agenda::ms;
use crate::evidence::sector;
use crate::rng::Rng;
use crate::world::Input;

const LANES: u8 = 4;
const STEP: Duration = ms(25);

/// How long a freeze and the admission that ends it may take.
const FREEZE_MAX: Duration = ms(1000);

/// A group with a shard in each lane of the given nodes, which has missed `mib` in each.
fn group(group: u64, nodes: [u32; 2], mib: [u64; LANES as usize]) -> Vec<Shard> {
    (0..LANES).zip(mib).map(|(lane, mib)| Shard { group, nodes, lane: Lane(lane), mib }).collect()
}

/// A host that rewrites its volume from end to end, at a fixed rate.
struct Writer {
    address: VolumeAddress,
    size: u64,
    rate: u64,
    written: u64,
    due: u64,
}

impl Writer {
    fn write_what_is_due(&mut self, race: &mut Race) {
        while self.written + WRITE <= self.due {
            let extent = Extent { offset: self.written % self.size, len: WRITE };
            race.request(self.address, |tag| sector::fill(tag, extent, sector::Pattern::Plain));
            self.written += WRITE;
        }
    }
}

struct LimitedRace {
    race: Race,
    /// One for each shard.
    writers: Vec<Writer>,
    /// The bytes that each node of site b has for staging. An admission gives them back.
    room: u64,
    /// The limit on each volume's writes that a share of the link has set.
    write_limit: Option<NonZeroU64>,
}

impl LimitedRace {
    /// Each node of site a may send `cap` bytes a second.
    fn begin(seed: u64, shards: &[Shard], cap: Option<u64>, room: u64) -> LimitedRace {
        let mut writers = Vec::new();
        let race = Race::begin_with(seed, shards, |race, volumes| {
            let bytes_per_second = cap.map(|cap| cap / u64::from(LANES));
            for lane in race.world.topology.nodes() {
                race.tell(lane, NodeInput::InForce(Version::NEWEST));
                race.tell(
                    lane,
                    NodeInput::ResyncLimit(ResyncLimit {
                        paused: false,
                        bytes_per_second,
                        has_share: false,
                    }),
                );
                race.tell(lane, NodeInput::FreeSpace(room));
            }
            for &(address, size) in volumes {
                let mut writer = Writer { address, size, rate: 0, written: 0, due: 0 };
                while writer.due < size {
                    writer.due += MIB / 4;
                    writer.write_what_is_due(race);
                    race.run_for(STEP);
                }
                writers.push(writer);
            }
        });
        LimitedRace { race, writers, room, write_limit: None }
    }

    fn step(&mut self) {
        if let Some(rate) = self.write_limit {
            self.race.world.tell(GATEWAY, Input::Gateway(GatewayInput::LimitWrites(rate)));
        }
        for writer in &mut self.writers {
            writer.due += writer.rate * STEP.as_millis() as u64 / 1000;
            writer.write_what_is_due(&mut self.race);
        }
        for lane in self.race.world.topology.nodes_at(Site::B) {
            let here = self.race.staged.iter().filter(|((_, it), _)| it.shares_disk_with(lane));
            let staged: u64 = here.map(|(_, blocks)| blocks.len() as u64 * BLOCK).sum();
            self.race.tell(lane, NodeInput::FreeSpace(self.room.saturating_sub(staged)));
        }
        self.race.run_for(STEP);
    }

    fn finish(&mut self, group: u64) {
        let began = self.race.world.now;
        while !self.race.is_in_sync(group) {
            let (now, resyncs) = (self.race.world.now, &self.race.resyncs);
            assert!(now < began + ms(120_000), "group {group} never ended: {resyncs:?}");
            self.step();
        }
    }
}

#[test]
fn a_busy_lane_gets_the_part_of_the_cap_that_the_others_leave() {
    let (shards, cap) = (group(0, [0, 0], [16, 1, 1, 1]), 2 * MIB);
    for seed in 0..4 {
        let mut race = LimitedRace::begin(seed, &shards, Some(cap), u64::MAX);
        for (writer, sixteenths) in race.writers.iter_mut().zip([8, 1, 1, 1]) {
            writer.rate = cap / 16 * sixteenths;
        }
        let (began, mut excesses) = (race.race.world.now, Vec::new());
        while !race.race.is_in_sync(0) {
            race.step();
            let took = race.race.world.now - began;
            assert!(took < ms(120_000), "it never ended: {:?}", race.race.resyncs);
            let allowed = took.as_secs_f64() * cap as f64;
            excesses.push((took, race.race.copied(0).saturating_sub(allowed as u64)));
        }
        // A frozen shard does not heed the cap. It sends what it has left, which is at most 4 MiB.
        let left: u64 = shards.iter().map(|it| it.mib.min(4) * MIB).sum();
        let ended = race.race.world.now - began;
        for (at, excess) in excesses {
            let most = if at + FREEZE_MAX < ended { MIB / 4 } else { left };
            assert!(
                excess <= most,
                "seed {seed}: {excess} bytes over the cap at {at:?} of {ended:?}"
            );
        }
    }
}

/// The second gets its turn a second early, and lanes take from the cap in the order of their ticks.
#[test]
fn the_next_group_does_not_take_the_cap_from_one_that_ends_on_another_lane() {
    for (seed, lanes) in (0..3).flat_map(|seed| [(seed, [0, 1]), (seed, [1, 0])]) {
        let shard = |group, lane, mib| Shard { group, nodes: [0, 0], lane: Lane(lane), mib };
        let shards = [shard(0, lanes[0], 12), shard(1, lanes[1], 12)];
        let mut race = LimitedRace::begin(seed, &shards, Some(4 * MIB), u64::MAX);
        // Hosts' writes bear on the order for 8 s.
        for (paused, steps) in [(true, 400), (false, 0)] {
            let limit = ResyncLimit { paused, bytes_per_second: Some(2 * MIB), has_share: false };
            for lane in race.race.world.topology.nodes() {
                race.race.tell(lane, NodeInput::ResyncLimit(limit));
            }
            (0..steps).for_each(|_| race.step());
        }
        let began = race.race.world.now;
        while !race.race.is_in_sync(0) && !race.race.is_in_sync(1) {
            let copied = [0, 1].map(|group| race.race.copied(group));
            let (behind, ahead) = (copied[0].min(copied[1]), copied[0].max(copied[1]));
            assert!(behind < MIB || ahead > 11 * MIB, "seed {seed} on {lanes:?}: {copied:?}");
            assert!(race.race.world.now < began + ms(120_000), "neither ended");
            race.step();
        }
    }
}

/// In the second case no lane alone outwrites the cap.
#[test]
fn a_group_that_outwrites_the_cap_lets_the_others_pass() {
    for eighths in [[12, 0, 0, 0], [3; 4]] {
        let shards = [group(0, [0, 0], [8; 4]), group(1, [0, 0], [2; 4])].concat();
        let mut race = LimitedRace::begin(0, &shards, Some(MIB), u64::MAX);
        race.race.set_priority(0, 1);
        race.writers.iter_mut().zip(eighths).for_each(|(it, eighths)| it.rate = MIB / 8 * eighths);
        race.finish(1);
        race.writers.iter_mut().for_each(|writer| writer.rate = 0);
        race.finish(0);
    }
}

#[test]
fn groups_that_fit_one_at_a_time_all_return_and_one_that_does_not_stages_nothing() {
    let groups = [group(0, [0, 0], [4; 4]), group(1, [1, 0], [2; 4]), group(2, [2, 0], [2; 4])];
    let mut race = LimitedRace::begin(0, &groups.concat(), None, 9 * MIB);
    race.finish(1);
    race.finish(2);
    assert_eq!(race.race.copied(0), 0);
    let lacks_room =
        |state| matches!(state, ResyncState::NoRoom { needed, .. } if needed == 4 * MIB);
    assert!(race.race.resyncs(0).all(|it| lacks_room(it.state)), "{:?}", race.race.resyncs);
    race.room = 17 * MIB;
    race.finish(0);
}

/// Two groups that each need 4 MiB on two nodes of site b, from opposite nodes of site a.
fn crosswise() -> Vec<Shard> {
    let on_two =
        |id, [one, other]: [u32; 2]| [group(id, [one, 0], [1; 4]), group(id, [other, 1], [1; 4])];
    [on_two(0, [0, 1]), on_two(1, [1, 0])].concat().concat()
}

#[test]
fn two_tight_nodes_that_each_hear_another_group_first_block_neither() {
    let mut race = LimitedRace::begin(0, &crosswise(), None, 5 * MIB);
    for paused in [true, false] {
        let limit = ResyncLimit { paused, bytes_per_second: None, has_share: false };
        for lane in race.race.world.topology.lanes_of(NodeId(2)) {
            race.race.tell(lane, NodeInput::ResyncLimit(limit));
        }
        (0..400).for_each(|_| race.step());
    }
    race.finish(0);
    race.finish(1);
}

#[test]
fn groups_with_shards_on_the_same_two_tight_nodes_both_return() {
    let shards = crosswise();
    for seed in 0..3 {
        let mut race = LimitedRace::begin(seed, &shards, None, 5 * MIB);
        race.finish(0);
        race.finish(1);
    }
}

#[test]
fn every_group_that_fits_returns_to_sync() {
    for seed in 0..8 {
        let rng = &mut Rng::new(seed);
        let mut draw = |id| {
            let nodes = [rng.below(3) as u32, rng.below(2) as u32];
            group(id, nodes, [0; 4].map(|_| rng.one_of(&[1, 1, 2, 4])))
        };
        let groups = [0, 1, 2, 3].map(&mut draw);
        let (cap, room) = (rng.one_of(&[None, Some(MIB), Some(4 * MIB)]), rng.within(8..=14));
        let mut race = LimitedRace::begin(seed, &groups.concat(), cap, room * MIB);
        race.writers.iter_mut().for_each(|writer| writer.rate = rng.one_of(&[0, 0, WRITE]));
        // A group needs some room to spare, since a block that is written again is counted again.
        for shards in groups.iter().filter(|it| it.iter().map(|it| it.mib).sum::<u64>() + 2 <= room)
        {
            race.finish(shards[0].group);
        }
    }
}

/// Each group has shards on both nodes of site b. The first outwrites any cap, unless a share slows it.
#[test]
fn so_does_every_group_on_two_tight_nodes_beside_one_that_cannot_end() {
    for seed in 0..6 {
        let rng = &mut Rng::new(seed);
        let mut on_two = |id| {
            let from = rng.below(3) as u32;
            let halves = [[from, 0], [(from + 1) % 3, 1]];
            halves.map(|nodes| group(id, nodes, [0; 4].map(|_| rng.one_of(&[1, 1, 2])))).concat()
        };
        let groups = [0, 1, 2].map(&mut on_two);
        let cap = [None, Some(MIB), Some(MIB / 2)][seed as usize % 3];
        let mut race = LimitedRace::begin(seed, &groups.concat(), cap, 18 * MIB);
        race.race.set_priority(0, 1);
        race.writers[..8].iter_mut().for_each(|writer| writer.rate = MIB / 2);
        race.write_limit = NonZeroU64::new(WRITE).filter(|_| seed >= 3);
        race.finish(1);
        race.finish(2);
        if race.write_limit.is_none() {
            race.writers.iter_mut().for_each(|writer| writer.rate = 0);
        }
        race.finish(0);
    }
}

/// Less room is to them what more writes are.
#[test]
fn groups_that_have_each_staged_a_part_and_then_do_not_fit_together_both_return() {
    let shards = [group(0, [0, 0], [2; 4]), group(1, [1, 0], [2; 4])].concat();
    for seed in 0..2 {
        let mut race = LimitedRace::begin(seed, &shards, None, 1 << 40);
        while race.race.copied(0) + race.race.copied(1) < 6 * MIB {
            race.step();
        }
        race.room = 8 * MIB + MIB / 2;
        (0..400).for_each(|_| race.step());
        let lacks_room = |state| matches!(state, ResyncState::NoRoom { .. });
        let are_stuck = race.race.resyncs.values().all(|it| lacks_room(it.state));
        assert!(are_stuck, "seed {seed} has not staged it: {:?}", race.race.resyncs);
        race.finish(0);
        race.finish(1);
    }
}
