//! The background clients. Each group gets the same set at both sites.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::host::Host;
use super::{Client, MIB, Recorder, Request};
use crate::history::{GroupId, Site, VolumeId};

/// The ordinary load stays below this sector, which leaves the rest of a volume cold.
pub const BUSY_SECTORS: u64 = 2 * MIB;

const HOT: Range<u64> = 0..16;
const CHAINS: Range<u64> = 16..1024;
const BURST_DEPTH: usize = 16;
const DEEP_DEPTH: usize = 32;
const THINK_TIME: Duration = Duration::from_millis(4);
const BACK_OFF: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, Debug)]
pub enum Pattern {
    /// Two blocks that both sites fight over, whole or in part.
    Hot,
    /// 512 B to 1 MiB at any alignment, zeros included.
    Mixed,
    /// A database's habit: each write follows the last one's acknowledgement, on the next volume.
    Chain,
    /// 4 MiB writes with no pause, anywhere in the volume.
    Flood,
    /// 4 KiB to 256 KiB with no pause, anywhere in the volume, so that most of it lies untouched
    /// for longer than a journal remembers.
    Scatter,
    /// Likewise, but from 512 B, with trims, and so slowly that a lost write is not soon replaced.
    Roam,
    /// Many small requests at once on one connection, which overlap each other and the chains.
    Burst,
    /// Many whole blocks at once with no pause, anywhere in the volume, so that lanes are full.
    Deep,
}

impl Pattern {
    pub const ORDINARY: [Pattern; 4] = [Pattern::Hot, Pattern::Hot, Pattern::Mixed, Pattern::Chain];
}

/// Running clients. Dropping it stops them, once their last requests are answered.
pub struct Load {
    stop: Arc<AtomicBool>,
    workers: Vec<JoinHandle<()>>,
}

impl Load {
    pub fn start(
        recorder: &Arc<Recorder>,
        groups: &[GroupId],
        patterns: &[Pattern],
        seed: u64,
    ) -> Load {
        let mut seeds = StdRng::seed_from_u64(seed);
        let mut load = Load { stop: Arc::default(), workers: Vec::new() };
        for &group in groups {
            for site in Site::BOTH {
                for (host, &pattern) in patterns.iter().enumerate() {
                    let rng = StdRng::from_rng(&mut seeds);
                    let worker = Worker { pattern, site, host, step: 0, rng };
                    let (recorder, stop) = (recorder.clone(), load.stop.clone());
                    load.workers.push(thread::spawn(move || worker.run(&recorder, group, &stop)));
                }
            }
        }
        load
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        for worker in self.workers.drain(..) {
            worker.join().expect("a client panicked, so the record is incomplete");
        }
    }
}

/// Sends requests to one volume, and returns whether all succeeded.
type Asker<'r> = Box<dyn FnMut(Vec<(Request, Range<u64>)>) -> bool + 'r>;

struct Worker {
    pattern: Pattern,
    site: Site,
    /// Which of its site's hosts it is, if the load uses NVMe.
    host: usize,
    /// Requests that have succeeded.
    step: u64,
    rng: StdRng,
}

impl Worker {
    fn run(mut self, recorder: &Arc<Recorder>, group: GroupId, stop: &AtomicBool) {
        let volumes = &recorder.group(group).volumes;
        let mut askers: Vec<_> = volumes.iter().map(|&it| self.asker(recorder, it)).collect();
        while !stop.load(Ordering::Relaxed) {
            let index = match self.pattern {
                Pattern::Chain => self.step as usize % volumes.len(),
                _ => self.rng.random_range(0..volumes.len()),
            };
            let sectors = recorder.volume(volumes[index]).sectors;
            let depth = match self.pattern {
                Pattern::Burst => BURST_DEPTH,
                Pattern::Deep => DEEP_DEPTH,
                _ => 1,
            };
            if !askers[index]((0..depth).map(|_| self.choose(sectors)).collect()) {
                thread::sleep(BACK_OFF);
                continue;
            }
            self.step += 1;
            let think_time = match self.pattern {
                Pattern::Flood | Pattern::Scatter | Pattern::Deep => continue,
                Pattern::Roam => 5 * THINK_TIME,
                Pattern::Burst => 25 * THINK_TIME,
                Pattern::Hot | Pattern::Mixed | Pattern::Chain => THINK_TIME,
            };
            thread::sleep(think_time.mul_f64(self.rng.random_range(0.0..2.0)));
        }
    }

    fn asker<'r>(&self, recorder: &'r Arc<Recorder>, volume: VolumeId) -> Asker<'r> {
        if recorder.has_fabric() {
            let mut host = Host::new(recorder, self.site, self.host, volume);
            Box::new(move |all| all.into_iter().all(|(it, sectors)| host.ask(it, sectors)))
        } else {
            let mut client = Client::new(recorder, self.site, volume);
            Box::new(move |all| client.ask_at_once(all))
        }
    }

    fn choose(&mut self, volume_sectors: u64) -> (Request, Range<u64>) {
        match self.pattern {
            Pattern::Hot if self.rng.random_bool(0.7) => {
                let start = HOT.start + 8 * self.rng.random_range(0..2);
                (self.any_request(), start..start + 8)
            }
            Pattern::Hot => {
                let length = self.rng.random_range(1..=HOT.end);
                (self.any_request(), self.somewhere(HOT, length))
            }
            Pattern::Mixed => {
                let longest = match self.rng.random_range(0..100) {
                    0 => MIB,
                    1..10 => MIB / 4,
                    10..40 => 64,
                    _ => 8,
                };
                let length = self.rng.random_range(1..=longest);
                (self.any_request(), self.somewhere(CHAINS.end..BUSY_SECTORS, length))
            }
            Pattern::Chain => {
                // An odd number of slots, so that with two volumes each slot is used on both.
                let slots = (CHAINS.end - CHAINS.start) / 16;
                let start = CHAINS.start + self.step % slots * 16 + self.site as u64 * 8;
                (Request::Write, start..start + 8)
            }
            Pattern::Flood => (Request::Write, self.somewhere(0..volume_sectors, 4 * MIB)),
            Pattern::Scatter => {
                let length = 8 << self.rng.random_range(0..=6);
                (self.any_request(), self.somewhere(0..volume_sectors, length))
            }
            Pattern::Burst => {
                let length = self.rng.random_range(1..=24);
                (self.any_request(), self.somewhere(0..128, length))
            }
            Pattern::Deep => {
                let start = 8 * self.rng.random_range(0..volume_sectors / 8);
                let is_write = self.rng.random_bool(0.7);
                (if is_write { Request::Write } else { Request::Read }, start..start + 8)
            }
            Pattern::Roam => {
                let length = 1 << self.rng.random_range(0..=9);
                let trim = self.rng.random_bool(0.05);
                let request = if trim { Request::Trim } else { self.any_request() };
                (request, self.somewhere(0..volume_sectors, length))
            }
        }
    }

    fn any_request(&mut self) -> Request {
        match self.rng.random_range(0..20) {
            0 => Request::Zero,
            1..10 => Request::Write,
            _ => Request::Read,
        }
    }

    fn somewhere(&mut self, area: Range<u64>, length: u64) -> Range<u64> {
        let start = self.rng.random_range(area.start..=area.end - length);
        start..start + length
    }
}
