//! Makes a [`History`]. Needs two NBD addresses and some volumes, and knows nothing of labs.

mod client;
mod guest;
mod host;
mod load;
mod nbd;
mod nvme;
mod path;
mod route;
mod sector;
mod snapshot;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, Weak};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail};

pub use self::client::{Client, InFlight, Request};
pub use self::guest::Guest;
pub use self::host::{Fabric, host_names};
pub use self::load::{BUSY_SECTORS, Load, Pattern};
pub use self::route::Route;
use self::sector::Place;
pub use self::sector::SECTOR;
pub use self::snapshot::Snapshot;
use crate::history::{
    Group, GroupId, History, Image, Op, Run, Site, Time, Values, Volume, VolumeId, WriteId,
};

/// Sectors in a mebibyte.
pub const MIB: u64 = 2048;

/// How long to wait for something that is owed but has no deadline. Only a hang should reach it.
pub const PATIENCE: Duration = Duration::from_secs(90);

/// Polls until `probe` succeeds. After [`PATIENCE`], fails with the probe's last complaint.
pub fn eventually<T>(what: &str, mut probe: impl FnMut() -> Result<T>) -> Result<T> {
    let began = Instant::now();
    loop {
        match probe() {
            Ok(found) => return Ok(found),
            Err(why) if began.elapsed() > PATIENCE => bail!("gave up waiting for {what}: {why:#}"),
            Err(_) => thread::sleep(Duration::from_millis(100)),
        }
    }
}

/// The clock and the notebook that all clients of a run share.
pub struct Recorder {
    run: u64,
    began: Instant,
    groups: Vec<Group>,
    volumes: Vec<Volume>,
    writes: AtomicU64,
    gateways: Mutex<[SocketAddr; 2]>,
    /// If there is one, the load comes from hosts that use NVMe.
    fabric: Mutex<Option<Fabric>>,
    paths: Mutex<Vec<Weak<path::Path>>>,
    history: Mutex<History>,
    /// When the newest acknowledged write was issued.
    progress: Mutex<HashMap<(VolumeId, Site), Time>>,
}

impl Recorder {
    /// `history` names the volumes, and may hold a record to go on with. `gateways` are those of
    /// sites a and b.
    pub fn new(mut history: History, gateways: [SocketAddr; 2]) -> Recorder {
        let run = *history.run.get_or_insert(Run { id: rand::random(), began: SystemTime::now() });
        // A wall clock that was set back must not put what follows before what went before.
        let last = history.ops.iter().map(|op| op.end).max().unwrap_or_default();
        Recorder {
            run: run.id,
            began: Instant::now() - run.began.elapsed().unwrap_or_default().max(last),
            groups: history.groups.clone(),
            volumes: history.volumes.clone(),
            writes: AtomicU64::new(history.ops.len() as u64 + 1),
            gateways: Mutex::new(gateways),
            fabric: Mutex::default(),
            paths: Mutex::default(),
            history: Mutex::new(history),
            progress: Mutex::default(),
        }
    }

    pub fn now(&self) -> Time {
        self.began.elapsed()
    }

    pub fn history(&self) -> MutexGuard<'_, History> {
        lock(&self.history)
    }

    pub fn group_ids(&self) -> Vec<GroupId> {
        (0..self.groups.len()).map(GroupId).collect()
    }

    pub fn group(&self, id: GroupId) -> &Group {
        &self.groups[id.0]
    }

    pub fn volume(&self, id: VolumeId) -> &Volume {
        &self.volumes[id.0]
    }

    pub fn move_gateways(&self, gateways: [SocketAddr; 2]) {
        *lock(&self.gateways) = gateways;
    }

    pub fn use_fabric(&self, fabric: Fabric) {
        *lock(&self.fabric) = Some(fabric);
    }

    pub fn move_portals(&self, portals: Vec<(Site, SocketAddr)>) {
        if let Some(fabric) = &mut *lock(&self.fabric) {
            fabric.portals = portals;
        }
    }

    /// How many of the hosts' NVMe paths are lost or inaccessible.
    pub fn paths_down(&self) -> usize {
        lock(&self.paths).iter().filter_map(Weak::upgrade).filter(|it| !it.serves()).count()
    }

    /// Whether a write issued at `site` after `time` has been acknowledged.
    pub fn wrote_since(&self, volume: VolumeId, site: Site, time: Time) -> bool {
        lock(&self.progress).get(&(volume, site)).is_some_and(|&issued| issued > time)
    }

    /// The bytes that begin whatever this run writes to a sector, for finding it in a file.
    pub fn fingerprint(&self, volume: VolumeId, sector: u64) -> Vec<u8> {
        self.place(volume, sector).header().to_vec()
    }

    /// Covers `sectors` a mebibyte at a time, repeating each request until it succeeds.
    pub fn sweep(
        &self,
        site: Site,
        volume: VolumeId,
        request: Request,
        sectors: Range<u64>,
    ) -> Result<Values> {
        let what = format!("{request:?} of {} at {site}", self.volume(volume).name);
        let mut client = Client::new(self, site, volume);
        let mut parts = Vec::new();
        for start in sectors.clone().step_by(MIB as usize) {
            let part = start..sectors.end.min(start + MIB);
            parts.push(eventually(&what, || {
                match client.send(request, part.clone())?.collect() {
                    Some(values) => Ok(values),
                    None => bail!("sectors {part:?} keep failing"),
                }
            })?);
        }
        Ok(parts.iter().flat_map(Values::iter).collect())
    }

    /// Reads whole groups at each of `sites`. Nobody may be writing.
    pub fn take_images(&self, groups: &[GroupId], sites: &[Site]) -> Result<()> {
        const READERS: usize = 16;
        let quiet_since = self.now();
        let read_share = |share: &[GroupId]| {
            share.iter().try_for_each(|&group| {
                sites.iter().try_for_each(|&site| self.take_image(group, site, quiet_since))
            })
        };
        thread::scope(|scope| {
            let shares = groups.chunks(groups.len().div_ceil(READERS).max(1));
            let readers: Vec<_> = shares.map(|share| scope.spawn(|| read_share(share))).collect();
            readers.into_iter().try_for_each(|reader| reader.join().expect("a reader panicked"))
        })
    }

    fn take_image(&self, group: GroupId, site: Site, quiet_since: Time) -> Result<()> {
        let read = |&id| self.sweep(site, id, Request::Read, 0..self.volume(id).sectors);
        let volumes = self.group(group).volumes.iter().map(read).collect::<Result<_>>()?;
        self.history().images.push(Image { group, site, quiet_since, volumes });
        Ok(())
    }

    fn gateway(&self, site: Site) -> SocketAddr {
        lock(&self.gateways)[site as usize]
    }

    fn has_fabric(&self) -> bool {
        lock(&self.fabric).is_some()
    }

    fn with_fabric<T>(&self, look: impl FnOnce(&Fabric) -> T) -> T {
        look(lock(&self.fabric).as_ref().expect("only hosts ask"))
    }

    fn place(&self, volume: VolumeId, sector: u64) -> Place {
        Place { run: self.run, volume, sector, compressible: self.volume(volume).compressible }
    }

    fn next_write(&self) -> WriteId {
        WriteId(self.writes.fetch_add(1, Ordering::Relaxed))
    }

    fn add(&self, op: Op) {
        if op.is_acknowledged_write() {
            let mut progress = lock(&self.progress);
            let newest = progress.entry((op.volume, op.site)).or_default();
            *newest = op.start.max(*newest);
        }
        self.history().ops.push(op);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a client panicked")
}
