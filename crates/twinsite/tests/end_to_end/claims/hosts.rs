//! Hosts that write each block once, and remember which writes were acknowledged.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crate::harness::nbd::Connection;
use crate::harness::{Lab, MIB, SITES, eventually, noise};

const BLOCK: u64 = 4096;
/// The size of each site's part of a volume, in blocks.
const BLOCKS: u64 = 8192;
pub(super) const VOLUME_BYTES: u64 = 2 * BLOCKS * BLOCK + MIB;
const WRITE_GAP: Duration = Duration::from_millis(100);

/// The hosts of one volume.
pub(super) struct Hosts {
    pub(super) volume: &'static str,
    acknowledged: Arc<Mutex<Vec<(u64, Instant)>>>,
    stop: Arc<AtomicBool>,
}

impl Hosts {
    /// Starts a host at each of the sites, and waits for their first writes.
    pub(super) fn start(lab: &Lab, volume: &'static str, sites: &[&str]) -> Hosts {
        let hosts = Hosts { volume, acknowledged: Arc::default(), stop: Arc::default() };
        for site in sites {
            let first = u64::from(*site == SITES[1]) * BLOCKS;
            let (gateway, acknowledged) = (lab.gateway(site), hosts.acknowledged.clone());
            let stop = hosts.stop.clone();
            std::thread::spawn(move || {
                let mut connection = None;
                for block in (first..first + BLOCKS).take_while(|_| !stop.load(SeqCst)) {
                    connection = connection.or_else(|| Connection::open(&gateway, volume).ok());
                    connection.take_if(|it| {
                        let written = it.write(block * BLOCK, &noise(block, BLOCK));
                        let note = |()| acknowledged.lock().unwrap().push((block, Instant::now()));
                        written.map(note).is_err()
                    });
                    std::thread::sleep(WRITE_GAP);
                }
            });
            eventually("a host writes", || hosts.acknowledged().iter().any(|it| *it >= first));
        }
        hosts
    }

    /// The blocks whose writes have been acknowledged so far.
    pub(super) fn acknowledged(&self) -> Vec<u64> {
        self.acknowledged_by(Instant::now())
    }

    pub(super) fn acknowledged_by(&self, moment: Instant) -> Vec<u64> {
        let all = self.acknowledged.lock().unwrap();
        all.iter().filter(|(_, at)| *at <= moment).map(|(block, _)| *block).collect()
    }

    /// Whether a new host at the site can write, and read the block that was acknowledged last.
    pub(super) fn is_served_at(&self, lab: &Lab, site: &str) -> bool {
        let last = *self.acknowledged().last().unwrap();
        Connection::open(&lab.gateway(site), self.volume).is_ok_and(|mut host| {
            host.write(2 * BLOCKS * BLOCK, &noise(0, BLOCK)).is_ok()
                && host.read(last * BLOCK, BLOCK).is_ok()
        })
    }

    /// Those of the blocks that do not hold their write, as the site reads them.
    pub(super) fn missing_at(&self, lab: &Lab, site: &str, mut blocks: Vec<u64>) -> Vec<u64> {
        const RUN: u64 = 64;
        blocks.sort_unstable();
        let (mut missing, mut data) = (Vec::new(), Vec::new());
        for run in blocks.chunk_by(|one, other| one / RUN == other / RUN) {
            eventually("a read is served", || {
                let host = Connection::open(&lab.gateway(site), self.volume);
                let read = host.and_then(|mut it| it.read(run[0] / RUN * RUN * BLOCK, RUN * BLOCK));
                read.map(|bytes| data = bytes).is_ok()
            });
            let stored = |block: u64| &data[(block % RUN * BLOCK) as usize..][..BLOCK as usize];
            missing.extend(run.iter().filter(|block| stored(**block) != noise(**block, BLOCK)));
        }
        missing
    }
}

impl Drop for Hosts {
    fn drop(&mut self) {
        self.stop.store(true, SeqCst);
    }
}
