//! The dirty map of the long cut at full size: what it takes in memory, to save and to load.
//!
//!     cargo run --release -p twinsite-bench --example dirty_map -- [--skew 0.9] [--unit 1MiB]
//!
//! Memory is the growth of the process's resident set, so it includes the allocator's waste. Freed
//! memory would hide some of that, which is why a run measures only one pattern.

use std::num::NonZero;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::{Parser, ValueEnum, value_parser};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use twinsite_protocol::dirty::DirtyMap;
use twinsite_protocol::types::extent::{BLOCK, Extent};
use twinsite_protocol::types::ids::VolumeId;

const WRITES: f64 = 2.7e9;
const VOLUMES: u64 = 12_000;
const VOLUME_BLOCKS: u64 = 800_000_000_000_000 / VOLUMES / BLOCK;
const MIB_PER_TB_MAX: f64 = 64.0;

/// A prime larger than a volume's count of blocks, so multiplying by it shuffles them.
const SCATTER: u64 = 2_654_435_761;

/// The patterns that are the same in every volume use only this many.
const WORST_CASE_VOLUMES: u64 = 15;

#[derive(Parser)]
struct Args {
    #[arg(value_enum, default_value = "long-cut")]
    pattern: Pattern,
    /// The Zipf exponent of the choice of volume, and of block. 0 is uniform.
    #[arg(long, default_value_t = 0.0)]
    skew: f64,
    /// Track regions of this size instead of blocks.
    #[arg(long, default_value = "4KiB")]
    unit: ByteSize,
    /// Fewer volumes, with as many writes to each on average, make a quicker run.
    #[arg(long, default_value_t = VOLUMES, value_parser = value_parser!(u64).range(1..))]
    volumes: u64,
    /// The surviving site's nodes, to which the volumes are dealt in turn.
    #[arg(long, default_value = "50")]
    nodes: NonZero<u64>,
    #[arg(long, default_value = "8")]
    threads: NonZero<usize>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Pattern {
    /// 2.7 billion writes of 4 KiB to 12,000 volumes of 800 TB in all.
    LongCut,
    /// No writes.
    Clean,
    /// Every other block.
    Comb,
    /// The same after one write of 16 KiB to every 256 MiB, which starts a list of runs there.
    RunsThenComb,
    /// 12 KiB of every 16.
    ShortRuns,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let unit = args.unit.as_u64();
    ensure!(unit > 0 && unit.is_multiple_of(BLOCK), "--unit is a multiple of 4KiB");
    let ranks = Zipf::new(VOLUME_BLOCKS as f64, args.skew).context("--skew is 0 or more")?;
    let (nodes, volumes) = match args.pattern {
        Pattern::LongCut | Pattern::Clean => (args.nodes.get(), args.volumes),
        _ => (1, WORST_CASE_VOLUMES),
    };
    let cut = Cut { args: &args, ranks, nodes, volumes };

    let before = resident_bytes()?;
    let maps = cut.build();
    let mib = resident_bytes()?.saturating_sub(before) as f64 / f64::from(1 << 20);
    let mib_per_tb = mib / terabytes(volumes * VOLUME_BLOCKS * BLOCK);
    let dirty = maps.iter().flatten().map(DirtyMap::bytes).sum::<u64>() * (unit / BLOCK);
    let busiest = maps.iter().max_by_key(|maps| encoded_len(maps)).context("no nodes")?;
    let (encoded, encode, decode) = save_and_load(busiest)?;
    println!(
        "{:?}, skew {}, unit {}: {} {mib_per_tb:.3} MiB per TB, {mib:.0} MiB in all; \
         {:.2} TB to copy; the fullest of {nodes} nodes saves {} in {encode:.1?}, loads in {decode:.1?}",
        args.pattern,
        args.skew,
        args.unit,
        if mib_per_tb <= MIB_PER_TB_MAX { "met," } else { "MISSED," },
        terabytes(dirty),
        ByteSize(encoded),
    );
    Ok(())
}

struct Cut<'a> {
    args: &'a Args,
    ranks: Zipf<f64>,
    nodes: u64,
    volumes: u64,
}

impl Cut<'_> {
    /// Each node's maps. A volume is taken to be a group of its own, which costs the most.
    fn build(&self) -> Vec<Vec<DirtyMap>> {
        let weight = |volume: u64| (volume as f64 + 1.0).powf(-self.args.skew);
        let mean = (0..self.volumes).map(weight).sum::<f64>() / self.volumes as f64;
        let writes = |volume| (WRITES / VOLUMES as f64 * weight(volume) / mean) as u64;
        let node = |first: u64| -> Vec<DirtyMap> {
            let volumes = (first..self.volumes).step_by(self.nodes as usize);
            volumes.map(|volume| self.map(volume, writes(volume))).collect()
        };
        let threads = self.args.threads.get();
        let share = |first| (first..self.nodes).step_by(threads).map(node).collect::<Vec<_>>();
        thread::scope(|scope| {
            let workers: Vec<_> =
                (0..threads as u64).map(|first| scope.spawn(move || share(first))).collect();
            workers.into_iter().flat_map(|it| it.join().expect("no worker panics")).collect()
        })
    }

    fn map(&self, volume: u64, writes: u64) -> DirtyMap {
        let (mut map, unit) = (DirtyMap::default(), self.args.unit.as_u64() / BLOCK);
        let mut write = |blocks: Range<u64>| {
            let units = blocks.start / unit..blocks.end.div_ceil(unit);
            map.insert(VolumeId(volume), Extent::of_blocks(units));
        };
        let stripes = |len, step| (0..VOLUME_BLOCKS).step_by(step).map(move |at| at..at + len);
        match self.args.pattern {
            Pattern::LongCut => {
                let ranks = SmallRng::seed_from_u64(volume).sample_iter(self.ranks);
                let blocks = ranks.map(|rank| rank as u64 * SCATTER % VOLUME_BLOCKS);
                blocks.take(writes as usize).for_each(|block| write(block..block + 1));
            }
            Pattern::Clean => {}
            Pattern::Comb => stripes(1, 2).for_each(write),
            Pattern::RunsThenComb => stripes(4, 1 << 16).chain(stripes(1, 2)).for_each(write),
            Pattern::ShortRuns => stripes(3, 4).for_each(write),
        }
        map
    }
}

/// All of the maps at once. A restart loads them so, but a checkpoint saves only what has changed.
fn save_and_load(maps: &[DirtyMap]) -> anyhow::Result<(u64, Duration, Duration)> {
    let began = Instant::now();
    let bytes = postcard::to_stdvec(maps)?;
    let (encode, began) = (began.elapsed(), Instant::now());
    let loaded: Vec<DirtyMap> = postcard::from_bytes(&bytes)?;
    let decode = began.elapsed();
    ensure!(encoded_len(&loaded) == encoded_len(maps), "the maps did not come back");
    Ok((bytes.len() as u64, encode, decode))
}

fn encoded_len(maps: &[DirtyMap]) -> usize {
    maps.iter().map(DirtyMap::encoded_len).sum()
}

fn terabytes(bytes: u64) -> f64 {
    bytes as f64 / 1e12
}

fn resident_bytes() -> anyhow::Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"));
    let kib = line.and_then(|line| line.split_whitespace().next()).context("no RssAnon")?;
    Ok(kib.parse::<u64>()? << 10)
}
