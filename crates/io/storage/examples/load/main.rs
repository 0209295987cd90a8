//! Drives one [`Engine`](twinsite_storage::Engine) with random 4 KiB writes and reads, as a node
//! would, and checks every answer.
//!
//! `MIMALLOC_PURGE_DELAY=-1 cargo run --release -p twinsite-storage --example load -- NEW_FOLDER`
//!
//! The variable makes the allocator keep its memory, as a node's does. The program fills the store
//! and ages it as fast as it can, and then offers requests on a schedule. A latency is counted from
//! the time at which its request was due, so a stall cannot hide.

mod driver;
mod traffic;
mod usage;

use std::error::Error;
use std::path::PathBuf;
use std::time::Instant;

use bytesize::ByteSize;
use clap::Parser;
use twinsite_protocol::types::ids::NodeId;
use twinsite_storage::EngineOptions;

use self::driver::{Driver, Outcome, Phase};
use self::traffic::{Pattern, Traffic};
use self::usage::Usage;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    /// A folder that does not exist yet. It is deleted at the end.
    dir: PathBuf,
    /// How much data the volumes hold together.
    #[arg(long, default_value = "2GiB")]
    data: ByteSize,
    #[arg(long, default_value_t = 750)]
    volumes: u64,
    /// The size of each volume, over all of which its data is spread.
    #[arg(long, default_value = "67GiB")]
    volume_size: ByteSize,
    /// 1 is uniform. With 5, the busiest 1% of the volumes get 40% of the requests.
    #[arg(long, default_value_t = 5)]
    skew: i32,
    /// How many times the data is overwritten, uniformly at random, before the measurement.
    #[arg(long, default_value_t = 0.0)]
    age: f64,
    /// Writes a second. Each rate that is given is measured in turn, and 0 is as fast as possible.
    #[arg(long, default_value = "100000", value_delimiter = ',')]
    writes: Vec<u64>,
    #[arg(long, default_value_t = 0.15)]
    reads_per_write: f64,
    /// How long each rate is measured.
    #[arg(long, default_value_t = 20.0)]
    seconds: f64,
    /// The default is that of one lane of four.
    #[arg(long, default_value = "128MiB")]
    journal: ByteSize,
}

fn main() -> Result<(), Box<dyn Error>> {
    let args = Args::parse();
    std::fs::create_dir(&args.dir)?;
    let traffic = Traffic::new(args.data.0, args.volumes, args.volume_size.0);
    let blocks = traffic.blocks();
    let options = EngineOptions {
        dir: args.dir.clone(),
        node: NodeId(1),
        journal_bytes: Some(args.journal.0),
        disk_faults_file: None,
        master_keys: None,
    };
    let mut driver = Driver::open(options, traffic)?;
    let fill =
        Phase { pattern: Pattern::InOrder, writes: blocks, seconds: f64::MAX, rate: 0, reads: 0.0 };
    measure("fill", &mut driver, fill, &args)?;
    if args.age > 0.0 {
        let writes = (args.age * blocks as f64) as u64;
        measure("age", &mut driver, Phase { pattern: Pattern::Skewed(1), writes, ..fill }, &args)?;
    }
    for &rate in &args.writes {
        let (pattern, reads) = (Pattern::Skewed(args.skew), args.reads_per_write);
        let phase = Phase { pattern, writes: u64::MAX, seconds: args.seconds, rate, reads };
        measure(&format!("offered {rate}"), &mut driver, phase, &args)?;
    }
    drop(driver);
    Ok(std::fs::remove_dir_all(&args.dir)?)
}

fn measure(name: &str, driver: &mut Driver, phase: Phase, args: &Args) -> std::io::Result<()> {
    let (before, began) = (Usage::now()?, Instant::now());
    let Outcome { writes, reads, appending, performing, checkpoints } = driver.run(phase);
    let (used, took, count) =
        (Usage::now()?.since(&before), began.elapsed(), writes.count() as f64);
    println!("{name}: {:.0} writes/s for {took:.1?}", count / took.as_secs_f64());
    for (what, latencies) in [("commits", writes), ("reads", reads)] {
        if let [Some(p50), Some(p99), Some(p999), Some(max)] =
            [0.5, 0.99, 0.999, 1.0].map(|share| latencies.quantile(share))
        {
            println!("  {what}: p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}, most {max:.2?}");
        }
    }
    let threads = used.cpu.iter().map(|(name, time)| (name.as_str(), *time));
    let cpu: Vec<_> = [("append", appending), ("perform", performing)]
        .into_iter()
        .chain(threads)
        .map(|(name, time)| (name, time.as_secs_f64() * 1e6 / count))
        .filter(|(_, micros)| *micros >= 0.005)
        .map(|(name, micros)| format!("{name} {micros:.2}"))
        .collect();
    println!("  µs a write: {}", cpu.join(", "));
    println!(
        "  {:.2} bytes written for each byte; {checkpoints} checkpoints; files {}; memory {}",
        used.bytes_written as f64 / count / 4096.0,
        ByteSize(usage::space(&args.dir)?),
        ByteSize(usage::peak_memory()?),
    );
    Ok(())
}
