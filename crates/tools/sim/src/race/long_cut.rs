//! The way back from a long cut, on a link that hosts fill to 82%. See `journal/the-long-cut.md`.
//!
//! The load is like the benchmark's `survivor`. A run takes minutes and gigabytes, so it is only a measurement:
//!
//! ```text
//! SEED=1 cargo test -p twinsite-sim --lib long_cut -- --ignored --nocapture
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinsite_protocol::gateway::{Tag, VolumeAddress};
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::extent::{BLOCK, Extent};
use twinsite_protocol::types::ids::{Lane, VolumeId};
use twinsite_protocol::types::version::Version;

use super::{LINK, Race, Shard, TOPOLOGY};
use crate::agenda::{Time, ms, us};
use crate::evidence::sector;
use crate::rng::Rng;
use crate::topology::Topology;
use crate::trace::Trace;
use crate::world::{Medium, World};

const GROUPS: u64 = 31;
const LANES: u8 = 2;
const VOLUME_BLOCKS: u64 = 1 << 20;
const CUT: Duration = ms(24_000);
const HEAT_PERIOD: Duration = ms(12_000);
const WRITES_A_SECOND: f64 = 0.82 * (LINK / BLOCK) as f64;

/// With this exponent the busiest group makes 40% of the writes.
const SKEW: f64 = 1.4;

struct Hosts {
    rng: Rng,
    volumes: Vec<VolumeAddress>,
    /// The sum of the weights up to each rank.
    weights: Vec<f64>,
    /// Which group has each rank now.
    ranked: Vec<usize>,
    next_shift: Time,
    journal_ends: BTreeMap<VolumeId, u64>,
    /// The bytes that have been written to each group since the cut.
    written: Vec<u64>,
    /// The writes to groups that were in sync, until they are answered.
    mirrored: BTreeMap<Tag, Time>,
    mirrored_bytes: u64,
}

impl Hosts {
    fn fraction(&mut self) -> f64 {
        self.rng.within(f64::MIN_POSITIVE..=1.0)
    }

    /// Waits until the next write is due, and sends it. Returns its block.
    fn write(&mut self, race: &mut Race) -> (VolumeId, u64) {
        race.run_until(race.world.now + us((-self.fraction().ln() * 1e6 / WRITES_A_SECOND) as u64));
        if race.world.now >= self.next_shift {
            self.next_shift = race.world.now + HEAT_PERIOD;
            self.ranked.rotate_left(self.rng.within(7..=14));
        }
        let drawn = self.fraction() * self.weights[self.weights.len() - 1];
        let group = self.ranked[self.weights.partition_point(|sum| *sum < drawn)];
        let lane = self.rng.below(LANES.into()) as usize;
        let address = self.volumes[group * usize::from(LANES) + lane];
        let block = if self.rng.chance(0.25) {
            let end = self.journal_ends.entry(address.volume).or_default();
            *end += u64::from(self.rng.chance(0.5));
            VOLUME_BLOCKS / 2 + *end
        } else if self.rng.chance(0.6) {
            self.rng.below(VOLUME_BLOCKS / 2)
        } else {
            // Each of the benchmark's ten volumes on a lane has its own hot blocks.
            let rank = ((1 << 24) as f64).powf(self.fraction()) as u64;
            (rank * 10 + self.rng.below(10)) % (VOLUME_BLOCKS / 2)
        };
        let extent = Extent::of_blocks(block..block + 1);
        let tag = race.request(address, |tag| sector::fill(tag, extent, sector::Pattern::Plain));
        self.written[group] += BLOCK;
        if !race.exposed.contains(&address.group) {
            self.mirrored.insert(tag, race.world.now);
            self.mirrored_bytes += BLOCK;
        }
        (address.volume, block)
    }
}

#[test]
#[ignore = "it is a measurement"]
fn the_way_back_from_a_long_cut() {
    let seed = std::env::var("SEED").map_or(0, |it| it.parse().expect("SEED is a number"));
    let topology = Topology { lanes: LANES, ..TOPOLOGY };
    let mut world =
        World::new(topology, Medium::Narrow(LINK), true, Rng::new(seed), Trace::new(false));
    world.turns = Some(Default::default());
    world.use_real_disks();
    let shards = (0..GROUPS).flat_map(|group| {
        let (nodes, mib) =
            ([group as u32 % 3, group as u32 / 3 % 3], (VOLUME_BLOCKS * BLOCK) >> 20);
        (0..LANES).map(move |lane| Shard { group, nodes, lane: Lane(lane), mib })
    });
    let weights = (1..=GROUPS).scan(0.0, |sum, rank| {
        *sum += (rank as f64).powf(-SKEW);
        Some(*sum)
    });
    let mut hosts = Hosts {
        rng: Rng::new(seed),
        volumes: Vec::new(),
        weights: weights.collect(),
        ranked: (0..GROUPS as usize).collect(),
        next_shift: Time::ZERO,
        journal_ends: BTreeMap::new(),
        written: vec![0; GROUPS as usize],
        mirrored: BTreeMap::new(),
        mirrored_bytes: 0,
    };
    let mut missed = BTreeSet::new();
    let mut race = Race::begin_in(world, &Vec::from_iter(shards), |race, volumes| {
        topology.nodes().for_each(|it| race.tell(it, NodeInput::InForce(Version::NEWEST)));
        hosts.volumes = volumes.iter().map(|it| it.0).collect();
        let end = race.world.now + CUT;
        while race.world.now < end {
            missed.insert(hosts.write(race));
        }
    });

    let (healed, backlog) = (race.world.now, (missed.len() as u64 * BLOCK) as f64);
    let least = backlog / (LINK as f64 - backlog / CUT.as_secs_f64());
    let (mut risk, mut latencies, mut crossed) = (0.0, Vec::new(), 0);
    for second in 1.. {
        while race.world.now < healed + ms(1000) * second {
            hosts.write(&mut race);
        }
        for (tag, at) in std::mem::take(&mut race.answered) {
            latencies.extend(hosts.mirrored.remove(&tag).map(|sent| at - sent));
        }
        let at_risk: u64 = race.exposed.iter().map(|it| hosts.written[it.0 as usize]).sum();
        risk += at_risk as f64;
        let copied: u64 = (0..GROUPS).map(|it| race.copied(it)).sum();
        if second % 10 == 0 || race.exposed.is_empty() {
            let carried = copied + hosts.mirrored_bytes;
            let used = (carried - std::mem::replace(&mut crossed, carried)) * 10 / LINK;
            let (out, at_risk) = (race.exposed.len(), at_risk >> 20);
            println!("{second} s: {out} groups out, {at_risk} MiB at risk, {used}% of the link");
        }
        if race.exposed.is_empty() {
            latencies.sort();
            let [p50, p99] = [50, 99].map(|it| latencies[latencies.len() * it / 100]);
            let (times, used) =
                (f64::from(second) / least, crossed * 100 / LINK / u64::from(second));
            return println!(
                "{second} s, {times:.2} times the least; {:.1} GB-seconds at risk; {used}% of the link; \
                 mirrored writes {p50:?}, {p99:?}",
                risk / 1e9
            );
        }
        assert!(f64::from(second) < 4.0 * least, "it has taken four times the least");
    }
}
