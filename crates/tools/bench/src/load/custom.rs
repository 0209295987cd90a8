//! The load that is described by flags instead of a profile. It isolates one case on a few volumes.

use std::num::NonZero;
use std::ops::Range;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;

use super::{BLOCK, Class, Job, Mix, Op, Requests, THREAD_RATE, scatter};
use crate::args::{BenchArgs, LoadArgs};
use crate::check::Place;
use crate::target::{Site, Volumes};

/// In a closed loop, one thread keeps this many requests in flight.
const THREAD_DEPTH: usize = 32;

/// The jobs of all sites.
pub(crate) fn custom(
    bench: &BenchArgs,
    rate: u32,
    sites: &[Site],
    volumes: &Volumes,
    mix: Mix,
) -> Vec<Job> {
    let mut seeds = SmallRng::seed_from_u64(bench.run.seed);
    let args = &bench.load;
    let mut jobs = Vec::new();
    for (index, site) in sites.iter().enumerate() {
        let own = Stream::ordinary(args, rate, volumes.home_of(index, sites.len()), sites.len());
        let journal = volumes.journal.map(|volume| Stream::journal(args, volume, sites.len()));
        for stream in [Some(own), journal].into_iter().flatten() {
            let mut seeds = SmallRng::from_rng(&mut seeds);
            if let Some(stream) = stream.mixed(mix) {
                jobs.extend(stream.jobs(site, bench.run.threads, &mut seeds));
            }
        }
    }
    jobs
}

/// Endless writes of one block each, with the same skew among volumes as among their blocks.
pub(crate) fn block_writes(
    volumes: Vec<u32>,
    blocks: u64,
    skew: f64,
    seed: u64,
) -> impl Iterator<Item = Op> {
    let shape = Shape {
        write: Class::Write,
        read: Class::Read,
        reads: 0.0,
        sizes: vec![BLOCK],
        size_choice: WeightedIndex::new([1]).expect("the weight is positive"),
        cell: BLOCK,
        blocks,
        block_skew: skew,
    };
    let weights = (1..=volumes.len()).map(|rank| (rank as f64).powf(-skew)).collect();
    shape.ops(volumes, weights, SmallRng::seed_from_u64(seed))
}

/// One kind of traffic from one site.
struct Stream {
    /// Each volume, with the part of `0..1` that is its share of the requests.
    volumes: Vec<(u32, Range<f64>)>,
    shape: Shape,
    per_second: f64,
    /// If this is present, the rate is ignored.
    depth: Option<usize>,
}

/// What the requests to any one volume look like.
#[derive(Clone)]
struct Shape {
    write: Class,
    read: Class,
    reads: f64,
    sizes: Vec<u32>,
    size_choice: WeightedIndex<u64>,
    cell: u32,
    blocks: u64,
    block_skew: f64,
}

impl Stream {
    fn ordinary(args: &LoadArgs, rate: u32, volumes: Vec<u32>, sites: usize) -> Stream {
        let weights = args.sizes.iter().map(|size| u64::from(size.weight.get()));
        Stream {
            volumes: shares(volumes, args.volume_skew),
            shape: Shape {
                write: Class::Write,
                read: Class::Read,
                reads: args.reads,
                sizes: args.sizes.iter().map(|size| size.bytes).collect(),
                size_choice: WeightedIndex::new(weights).expect("weights are positive"),
                cell: args.cell(),
                blocks: args.volume_size / u64::from(BLOCK),
                block_skew: args.block_skew,
            },
            per_second: f64::from(rate) / sites as f64,
            depth: args.depth.map(NonZero::get),
        }
    }

    fn journal(args: &LoadArgs, volume: u32, sites: usize) -> Stream {
        Stream {
            volumes: vec![(volume, 0.0..1.0)],
            shape: Shape {
                write: Class::JournalWrite,
                read: Class::JournalRead,
                reads: args.journal_reads,
                sizes: vec![BLOCK],
                size_choice: WeightedIndex::new([1]).expect("the weight is positive"),
                cell: BLOCK,
                blocks: args.journal_blocks.into(),
                block_skew: 0.0,
            },
            per_second: f64::from(args.journal_rate) / sites as f64,
            depth: None,
        }
    }

    /// Returns nothing if no request is left.
    fn mixed(mut self, mix: Mix) -> Option<Stream> {
        if mix == Mix::WritesOnly {
            self.per_second *= 1.0 - std::mem::take(&mut self.shape.reads);
        }
        (self.per_second > 0.0).then_some(self)
    }

    /// Cuts `0..1` into equal slices, one for each thread. So threads carry equal loads however
    /// hot a volume is, and only a volume that straddles a cut needs a second connection.
    fn jobs(&self, site: &Site, threads: Option<NonZero<usize>>, seeds: &mut SmallRng) -> Vec<Job> {
        let threads = self.threads(threads);
        let job = |thread: usize| {
            let slice = thread as f64 / threads as f64..(thread + 1) as f64 / threads as f64;
            let overlap =
                |share: &Range<f64>| share.end.min(slice.end) - share.start.max(slice.start);
            let (volumes, weights): (Vec<u32>, Vec<f64>) = (self.volumes.iter())
                .map(|(volume, share)| (*volume, overlap(share)))
                .filter(|(_, weight)| *weight > 0.0)
                .unzip();
            let ops = self.shape.clone().ops(volumes.clone(), weights, SmallRng::from_rng(seeds));
            let requests = match self.depth {
                Some(depth) => Requests::closed((depth + thread) / threads, ops),
                None => Requests::poisson(self.per_second / threads as f64, seeds.random(), ops),
            };
            site.job(thread, volumes, requests)
        };
        (0..threads).map(job).collect()
    }

    fn threads(&self, asked: Option<NonZero<usize>>) -> usize {
        let needed = match self.depth {
            Some(depth) => depth.div_ceil(THREAD_DEPTH),
            None => (self.per_second / THREAD_RATE).ceil() as usize,
        };
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let threads = asked.map_or(needed.min(cores.div_ceil(4)), NonZero::get);
        threads.min(self.depth.unwrap_or(usize::MAX))
    }
}

/// Zipf's law: the share of the nth volume is in proportion to `n` to the power of `-skew`.
fn shares(volumes: Vec<u32>, skew: f64) -> Vec<(u32, Range<f64>)> {
    let weights = (1..=volumes.len()).map(|rank| (rank as f64).powf(-skew));
    let total: f64 = weights.clone().sum();
    let ranges = weights.scan(0.0, |end, weight| {
        let start = *end;
        *end += weight / total;
        Some(start..*end)
    });
    volumes.into_iter().zip(ranges).collect()
}

impl Shape {
    fn ops(
        self,
        volumes: Vec<u32>,
        weights: Vec<f64>,
        mut rng: SmallRng,
    ) -> impl Iterator<Item = Op> {
        let volume_choice = WeightedIndex::new(weights).expect("every slice meets a volume");
        let ranks = Zipf::new(self.blocks as f64, self.block_skew).expect("both were checked");
        std::iter::repeat_with(move || {
            let class = if rng.random_bool(self.reads) { self.read } else { self.write };
            let volume = volumes[rng.sample(&volume_choice)];
            let len = self.sizes[rng.sample(&self.size_choice)];
            let offset = self.offset(rng.sample(ranks) as u64, len, &mut rng);
            Op::new(class, Place { volume, offset }, len)
        })
    }

    fn offset(&self, rank: u64, len: u32, rng: &mut SmallRng) -> u64 {
        let block = scatter(rank, self.blocks);
        let within = rng.random_range(0..=BLOCK.saturating_sub(len) / self.cell) * self.cell;
        let last = self.blocks * u64::from(BLOCK) - u64::from(len);
        last.min(block * u64::from(BLOCK) + u64::from(within))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        args: BenchArgs,
    }

    /// 20,000 requests from each thread of one site with eight volumes of 256 blocks.
    fn sample(flags: &str) -> Vec<Op> {
        let line = format!("bench --volume-size 1MiB --threads 4 {flags}");
        let args = Line::parse_from(line.split_whitespace()).args;
        let site = Site { name: "a".into(), addresses: vec![String::new()] };
        let volumes = Volumes::new(vec![String::new(); 8], None, &args.load);
        let jobs = custom(&args, 10_000, &[site], &volumes, Mix::Everything);
        assert!(jobs.iter().map(|job| job.connections.len()).sum::<usize>() < 8 + 4);
        let ops = |job: Job| match job.requests {
            Requests::Open(requests) => requests.take(20_000).map(|(_, op)| op),
            Requests::Closed { .. } => unreachable!(),
        };
        jobs.into_iter().flat_map(ops).collect()
    }

    /// How many keys occur, and the share of the commonest.
    fn spread(ops: &[Op], key: fn(&Op) -> u64) -> (usize, f64) {
        let mut counts = HashMap::<u64, u32>::new();
        ops.iter().for_each(|op| *counts.entry(key(op)).or_default() += 1);
        (counts.len(), f64::from(*counts.values().max().unwrap()) / ops.len() as f64)
    }

    #[test]
    fn skew_follows_zipf_across_threads_and_reaches_every_block() {
        for (skew, volume_share, block_share) in [(0, 1.0 / 8.0, 1.0 / 256.0), (1, 0.368, 0.163)] {
            let ops = sample(&format!("--volume-skew {skew} --block-skew {skew}"));
            let (volumes, hottest) = spread(&ops, |op| op.place.volume.into());
            assert!(volumes == 8 && (hottest - volume_share).abs() < 0.01, "{hottest}");
            let (blocks, hottest) = spread(&ops, |op| op.place.offset);
            assert!(blocks == 256 && (hottest - block_share).abs() < 0.01, "{hottest}");
        }
    }

    #[test]
    fn mixed_sizes_keep_their_weights_and_stay_inside_the_volume() {
        let ops = sample("--size 1KiB:3,256KiB");
        assert!((spread(&ops, |op| op.len.into()).1 - 0.75).abs() < 0.01);
        for Op { place, len, .. } in ops {
            assert!(place.offset.is_multiple_of(1024) && place.offset + u64::from(len) <= 1 << 20);
        }
    }
}
