//! A host that writes fresh data to its own part of a volume and checks all that it reads back.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::JoinHandle;
use std::time::Duration;

use super::nbd::{Connection, EIO, Failure};
use super::{Lab, SITES, eventually, noise};

const BLOCK: u64 = 4096;
const BLOCKS: u64 = 1024;

pub(crate) struct Load {
    name: String,
    counts: Arc<Counts>,
    thread: Option<JoinHandle<Model>>,
}

#[derive(Default)]
struct Counts {
    writes: AtomicU64,
    reads: AtomicU64,
    errors: AtomicU64,
    disconnections: AtomicU64,
    stop: AtomicBool,
}

impl Load {
    /// Starts a host that reads and writes `volume` at `site`. Site a's host uses the first 4 MiB
    /// of the volume, and site b's the second.
    pub(crate) fn start(lab: &Lab, site: &str, volume: &str) -> Load {
        let model = Model {
            volume: volume.to_owned(),
            start: u64::from(site == "b") * BLOCKS * BLOCK,
            candidates: vec![vec![None]; BLOCKS as usize],
        };
        let counts = Arc::<Counts>::default();
        let host = Host { gateway: lab.gateway(site), model, counts: counts.clone() };
        let thread = Some(std::thread::spawn(|| host.run()));
        Load { name: format!("{volume} at {site}"), counts, thread }
    }

    /// How many reads and writes have succeeded.
    pub(crate) fn served(&self) -> u64 {
        self.counts.reads.load(SeqCst) + self.counts.writes.load(SeqCst)
    }

    pub(crate) fn errors(&self) -> u64 {
        self.counts.errors.load(SeqCst)
    }

    pub(crate) fn disconnections(&self) -> u64 {
        self.counts.disconnections.load(SeqCst)
    }

    #[track_caller]
    pub(crate) fn wait_for_writes(&self) {
        self.wait_for("writes", &self.counts.writes, 200);
    }

    /// Waits for two more errors, so that both a write and a read have failed.
    #[track_caller]
    pub(crate) fn wait_for_errors(&self) {
        self.wait_for("gets EIO", &self.counts.errors, 2);
    }

    #[track_caller]
    fn wait_for(&self, what: &str, count: &AtomicU64, more: u64) {
        let goal = count.load(SeqCst) + more;
        eventually(&format!("{} {what}", self.name), || {
            assert!(!self.thread.as_ref().unwrap().is_finished(), "{} went wrong", self.name);
            count.load(SeqCst) >= goal
        });
    }

    /// Stops the host, and checks that both sites have the same data, with every acknowledged write
    /// in it.
    pub(crate) fn finish(mut self, lab: &Lab) {
        self.counts.stop.store(true, SeqCst);
        let model = self.thread.take().unwrap().join().expect("the host got no wrong answer");
        let read = |site| lab.connect(site, &model.volume).read(model.start, BLOCKS * BLOCK);
        let [at_a, at_b] = SITES.map(|site| read(site).unwrap());
        assert!(at_a == at_b, "the sites differ in what {} wrote", self.name);
        (0..).zip(at_a.chunks(BLOCK as usize)).for_each(|(block, data)| model.check(block, data));
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.counts.stop.store(true, SeqCst);
    }
}

struct Model {
    volume: String,
    start: u64,
    /// For each block, the seeds of its last acknowledged write and of the failed ones since.
    /// None stands for never written.
    candidates: Vec<Vec<Option<u64>>>,
}

impl Model {
    fn check(&self, block: u64, data: &[u8]) {
        let contents =
            |seed: &Option<u64>| seed.map_or(vec![0; data.len()], |seed| noise(seed, BLOCK));
        let allowed = self.candidates[block as usize].iter().any(|seed| contents(seed) == data);
        assert!(allowed, "{} is wrong at byte {}", self.volume, self.start + block * BLOCK);
    }
}

struct Host {
    gateway: String,
    model: Model,
    counts: Arc<Counts>,
}

impl Host {
    fn run(mut self) -> Model {
        while !self.counts.stop.load(SeqCst) {
            let connection = Connection::open(&self.gateway, &self.model.volume);
            match connection.and_then(|connection| self.work(connection)) {
                Ok(()) => {}
                Err(Failure::Refused(error)) => panic!("{} got error {error}", self.model.volume),
                Err(Failure::Disconnected) => {
                    self.counts.disconnections.fetch_add(1, SeqCst);
                    std::thread::sleep(Duration::from_millis(20));
                }
            }
        }
        self.model
    }

    fn work(&mut self, mut connection: Connection) -> Result<(), Failure> {
        while !self.counts.stop.load(SeqCst) {
            let written = self.write(&mut connection, rand::random_range(0..BLOCKS));
            self.count(written, &self.counts.writes)?;
            let block = rand::random_range(0..BLOCKS);
            let read = connection.read(self.model.start + block * BLOCK, BLOCK);
            self.count(read.map(|data| self.model.check(block, &data)), &self.counts.reads)?;
        }
        Ok(())
    }

    fn write(&mut self, connection: &mut Connection, block: u64) -> Result<(), Failure> {
        let (seed, candidates) = (rand::random(), &mut self.model.candidates[block as usize]);
        candidates.push(Some(seed));
        connection.write(self.model.start + block * BLOCK, &noise(seed, BLOCK))?;
        *candidates = vec![Some(seed)];
        Ok(())
    }

    fn count(&self, outcome: Result<(), Failure>, successes: &AtomicU64) -> Result<(), Failure> {
        match outcome {
            Ok(()) => successes.fetch_add(1, SeqCst),
            Err(Failure::Refused(EIO)) => {
                std::thread::sleep(Duration::from_millis(5));
                self.counts.errors.fetch_add(1, SeqCst)
            }
            Err(other) => return Err(other),
        };
        Ok(())
    }
}
