//! The gateway's copy of the manager's directory of volumes.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::{Semaphore, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout, timeout_at};
use twinsite_api::TroubledGuest;
use twinsite_api::sync::{
    self, Changed, Contact, Directory, GatewayStatus, Introducer, Listing, SyncThread, Vouchers,
};
use twinsite_protocol::gateway::{ConnectionId, VolumeAddress, Voucher};
use twinsite_protocol::types::ids::VolumeId;
use twinsite_protocol::types::snapshot::SnapshotId;
use twinsite_protocol::types::version::Version;
use twinsite_settings::GatewaySettings;

use super::cache::Cache;
use super::latencies::Latencies;

/// For this long after start-up, a lookup waits for the manager's first answer before it uses the cached
/// directory.
const CACHE_REFRESH_WAIT: Duration = Duration::from_millis(500);

/// How long a lookup waits for an unknown name. The manager does not wait for a gateway that it
/// has not heard from, such as one that has only just started or been reconnected.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a handshake waits for the manager's voucher, and how many threads wait for one at a time.
const VOUCHER_TIMEOUT: Duration = Duration::from_secs(2);
static VOUCHER_THREADS: Semaphore = Semaphore::const_new(16);

/// For so long after its last word, what the keeper has said of guests is reported. It may be waiting for libvirt.
const GUESTS_VALID_FOR: Duration = Duration::from_secs(120);

/// Blocks until the manager has answered.
pub(super) type Vouch = Arc<dyn Fn(VolumeAddress) -> Option<Voucher> + Send + Sync>;

/// A handle on the current directory.
#[derive(Clone)]
pub(super) struct Volumes {
    directory: watch::Receiver<Directory>,
    refresh_wait_until: Instant,
    vouch: Vouch,
    /// How many reports have been gathered. Each follows an answer of the manager.
    reports: watch::Sender<u64>,
    /// The limit on each volume's writes at this site, each time that the manager repeats it.
    pub(super) write_limit: watch::Sender<Option<std::num::NonZeroU64>>,
    /// The volume of each connection, which the thread reports to the manager.
    open: Arc<Mutex<HashMap<ConnectionId, VolumeId>>>,
    latencies: Arc<Mutex<Latencies>>,
    /// What the keeper of this machine's guests has last said, and when.
    pub(super) guests: watch::Sender<(Instant, Vec<TroubledGuest>)>,
}

impl Volumes {
    /// Loads the cached directory, and starts the thread that updates both it and the cache.
    pub(super) fn follow(
        settings: &GatewaySettings,
        manager: &Contact,
        introducer: Introducer,
    ) -> io::Result<(Volumes, SyncThread)> {
        let (cache, cached) = Cache::open(&settings.dir)?;
        let (publisher, directory) = watch::channel(cached.clone());
        let publish = move |directory: &Directory, changed: Changed| {
            if changed.volumes {
                publisher.send_replace(directory.clone());
            } else {
                // This wakes no lane, which would then look at each of its connections.
                let mut snapshots = directory.snapshots.clone();
                publisher.send_if_modified(|published| {
                    std::mem::swap(&mut published.snapshots, &mut snapshots);
                    false
                });
            }
            cache.save(directory, changed);
        };
        let vouchers = Vouchers::new(manager);
        let volumes = Volumes::new(directory, Arc::new(move |volume| vouchers.ask(volume)));
        let (has_socket, serves_unattached) =
            (settings.socket().is_some(), settings.serve_unattached);
        let (reported, nvme, in_force) =
            (volumes.clone(), settings.nvme_address(), manager.in_force.clone());
        let status = move || {
            reported.reports.send_modify(|count| *count += 1);
            let open = reported.open().values().copied().collect();
            let latencies = reported.latencies().collect(std::time::Instant::now());
            let nvme = nvme.filter(|_| in_force.get() >= Version::TAGGED);
            let (heard, mut guests) = reported.guests.borrow().clone();
            if heard.elapsed() > GUESTS_VALID_FOR || in_force.get() < Version::FACTS {
                guests.clear();
            }
            Some(GatewayStatus { open, latencies, has_socket, serves_unattached, nvme, guests })
        };
        let (write_limit, site) = (volumes.write_limit.clone(), settings.site);
        let limit = move |limits: [_; 2]| _ = write_limit.send_replace(limits[site.index()]);
        Ok((
            volumes,
            sync::gateway(manager, settings.id, cached, introducer, publish, limit, status),
        ))
    }

    pub(super) fn new(directory: watch::Receiver<Directory>, vouch: Vouch) -> Volumes {
        Volumes {
            directory,
            vouch,
            refresh_wait_until: Instant::now() + CACHE_REFRESH_WAIT,
            reports: watch::Sender::new(0),
            write_limit: watch::Sender::new(None),
            open: Arc::default(),
            latencies: Arc::default(),
            guests: watch::Sender::new((Instant::now(), Vec::new())),
        }
    }

    pub(super) fn open(&self) -> MutexGuard<'_, HashMap<ConnectionId, VolumeId>> {
        self.open.lock().expect("no thread panics with the lock")
    }

    pub(super) fn latencies(&self) -> MutexGuard<'_, Latencies> {
        self.latencies.lock().expect("no thread panics with the lock")
    }

    /// A view of the directory that counts as changed.
    pub(super) fn unseen(&self) -> watch::Receiver<Directory> {
        let mut directory = self.directory.clone();
        directory.mark_changed();
        directory
    }

    pub(super) fn current(&self) -> watch::Ref<'_, Directory> {
        self.directory.borrow()
    }

    /// Looks up a volume. One that is not `allowed` takes as long to refuse as one that does not
    /// exist, so the delay does not reveal its existence.
    pub(super) async fn find(
        &self,
        name: &str,
        allowed: impl Fn(&Listing) -> bool,
    ) -> Option<Listing> {
        let mut directory = self.directory.clone();
        if Instant::now() < self.refresh_wait_until {
            let mut reports = self.reports.subscribe();
            tokio::select! {
                _ = timeout_at(self.refresh_wait_until, directory.changed()) => {}
                _ = reports.wait_for(|count| *count > 0) => {}
            }
        }
        let listed = async {
            let is_listed = |it: &Directory| it.volumes.get(name).is_some_and(&allowed);
            timeout(LOOKUP_TIMEOUT, directory.wait_for(is_listed))
                .await
                .ok()?
                .ok()?
                .volumes
                .get(name)
                .cloned()
        };
        // The manager has then answered a call that began after the lookup.
        let refreshed = async {
            let mut reports = self.reports.subscribe();
            let enough = *reports.borrow() + 2;
            drop(reports.wait_for(|count| *count >= enough).await);
        };
        tokio::select! {
            biased;
            listing = listed => listing,
            () = refreshed => None,
        }
    }

    /// With an `id`, it finds no other snapshot of that name.
    pub(super) async fn find_snapshot(
        &self,
        of: VolumeAddress,
        name: &str,
        id: Option<SnapshotId>,
    ) -> Option<SnapshotId> {
        let find = |directory: &Directory| {
            let found = directory.snapshots_of(of.group).iter().find(|it| it.0.as_str() == name)?.1;
            id.is_none_or(|id| id == found).then_some(found)
        };
        let mut reports = self.reports.subscribe();
        drop(timeout(LOOKUP_TIMEOUT, reports.wait_for(|_| find(&self.current()).is_some())).await);
        find(&self.current())
    }

    pub(super) async fn voucher(&self, volume: VolumeAddress) -> Option<Voucher> {
        let ask = async {
            let (thread, vouch) = (VOUCHER_THREADS.acquire().await.ok()?, self.vouch.clone());
            spawn_blocking(move || (vouch(volume), thread).0).await.ok()?
        };
        timeout(VOUCHER_TIMEOUT, ask).await.ok()?
    }

    /// Waits for the next change. Returns false if there will be none.
    pub(super) async fn changed(&mut self) -> bool {
        self.directory.changed().await.is_ok()
    }
}

#[cfg(test)]
pub(super) mod tests {
    use twinsite_protocol::types::ids::{GroupId, ShardIndex, VolumeId};

    use super::*;

    /// From names, ids and sizes, all in one group.
    pub(in crate::gateway) fn directory_of(volumes: &[(&str, u64)]) -> Directory {
        let listed = |&(name, id): &(&str, u64)| {
            let address =
                VolumeAddress { group: GroupId(1), shard: ShardIndex(0), volume: VolumeId(id) };
            (
                name.parse().unwrap(),
                Listing {
                    address,
                    placements: Vec::new(),
                    revision: 1,
                    hosts: [].into(),
                    revoked: Default::default(),
                    limits: Default::default(),
                    logged_name: None,
                    namespace: None,
                    admissions: [].into(),
                    pass: None,
                },
            )
        };
        Directory { volumes: volumes.iter().map(listed).collect(), ..Directory::default() }
    }

    #[tokio::test(start_paused = true)]
    async fn a_lookup_gives_the_manager_a_moment_but_works_without_it() {
        let (publisher, directory) = watch::channel(directory_of(&[("v", 1)]));
        let volumes = Volumes::new(directory, Arc::new(|_| None));
        let id_after = async |name, news| {
            let publish = async {
                tokio::time::sleep(Duration::from_millis(50)).await;
                publisher.send_replace(directory_of(news));
            };
            tokio::join!(volumes.find(name, |_| true), publish)
                .0
                .map(|listing| listing.address.volume.0)
        };
        assert_eq!(id_after("v", &[("v", 2)]).await, Some(2));
        assert_eq!(id_after("w", &[("w", 3)]).await, Some(3));
        assert_eq!(volumes.find("v", |_| true).await, None);

        let began = Instant::now();
        let exchange = async { volumes.reports.send_modify(|count| *count += 2) };
        assert_eq!(tokio::join!(volumes.find("v", |_| true), exchange).0, None);
        assert_eq!(began.elapsed(), Duration::ZERO, "the manager has been asked since");

        let (_silent, cached) = watch::channel(directory_of(&[("v", 1)]));
        assert!(Volumes::new(cached, Arc::new(|_| None)).find("v", |_| true).await.is_some());

        let (_unchanged, cached) = watch::channel(directory_of(&[("v", 1)]));
        let (volumes, began) = (Volumes::new(cached, Arc::new(|_| None)), Instant::now());
        let answer = async { volumes.reports.send_modify(|count| *count += 1) };
        assert!(tokio::join!(volumes.find("v", |_| true), answer).0.is_some());
        assert_eq!(began.elapsed(), Duration::ZERO, "the manager has found nothing to change");
    }
}
