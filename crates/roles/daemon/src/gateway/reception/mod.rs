//! Answers the handshakes of NBD clients, on the main thread, and sends each client to its shard's lane.

mod announcements;
mod claims;
mod departures;
mod guests;
mod handshake;
mod keeper;
mod snapshots;

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use twinsite_formats::InForce;
use twinsite_nbd::{Bitmap, Caller, Client, Export, Exports, Refusal, Terms};
use twinsite_protocol::gateway::{Accepted, Identity, Owners};
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::outcome::Failure;

use self::snapshots::{NO_CLAIM, SnapshotExport};
use super::backend::{Berth, Inbox, Purpose, Target};
use super::directory::Volumes;
use super::listen::ExportAcl;
use super::readers::Readers;
use super::records::{Recorder, Records};

pub(super) struct Reception {
    pub(super) this: Weak<Reception>,
    pub(super) volumes: Volumes,
    pub(super) acl: ExportAcl,
    pub(super) allows_anonymous_writes: bool,
    /// A gateway has them if it listens on a Unix socket.
    pub(super) records: Option<Rc<Records>>,
    pub(super) readers: Arc<Readers>,
    pub(super) owners: RefCell<Owners>,
    pub(super) lanes: Vec<Inbox>,
    pub(super) in_force: InForce,
    pub(super) site: Site,
}

impl Reception {
    fn records(&self) -> &Rc<Records> {
        self.records.as_ref().expect("a gateway with a socket keeps records")
    }

    /// For work that outlasts the handshake which has begun it.
    fn shared(&self) -> Rc<Reception> {
        self.this.upgrade().expect("a reception that is called exists")
    }

    /// Finds a volume in the directory.
    async fn look_up(
        &self,
        volume: &str,
        Caller { host, origin }: Caller<'_>,
        purpose: Purpose,
    ) -> Option<Target> {
        let listing =
            self.volumes.find(volume, |it| self.acl.allows_for(purpose, it, host)).await?;
        let shard = (listing.address.group, listing.address.shard);
        Some(Target {
            name: volume.into(),
            address: listing.address,
            snapshot: None,
            lane: self.owners.borrow_mut().lane_of(shard, &listing.placements),
            host: host.map(Into::into),
            client_address: origin.address(),
            attachment: self.acl.attachment(&listing, host),
            purpose,
            reader: None,
        })
    }

    async fn connect(
        &self,
        target: &Target,
        identity: Identity,
        recorder: Option<Recorder>,
    ) -> Result<(Berth, Accepted), Failure> {
        self.lane_of(target).connect(target.clone(), identity, recorder).await
    }

    fn lane_of(&self, target: &Target) -> &Inbox {
        &self.lanes[usize::from(target.lane.0)]
    }

    /// Stops all lanes at once, and returns when their writes have been answered. The result says for how
    /// long anything that they have sent may still enter a log.
    pub(super) async fn stop(&self) -> Duration {
        let mut live_for = Duration::ZERO;
        for stopped in Vec::from_iter(self.lanes.iter().map(Inbox::stop)) {
            live_for = live_for.max(stopped.await);
        }
        live_for
    }
}

impl Exports for Reception {
    type Volume = Berth;

    fn list(&self, host: Option<&str>) -> Vec<String> {
        let directory = self.volumes.current();
        let allowed = directory.volumes.iter().filter(|(_, it)| self.acl.allows(it, host));
        allowed.map(|(name, _)| name.to_string()).collect()
    }

    async fn find(&self, name: &str, caller: Caller<'_>) -> Result<Export<Berth>, Refusal> {
        match SnapshotExport::parse(name) {
            Some(name) => self.describe_snapshot(name, caller).await,
            None => self.describe_export(name, caller).await,
        }
    }

    async fn check_name(&self, name: &str, caller: Caller<'_>) -> Result<Vec<Bitmap>, Refusal> {
        match SnapshotExport::parse(name) {
            Some(name) => self.older_snapshots(name, caller).await,
            None => self.resolve(name, caller).await.map(|_| Vec::new()),
        }
    }

    async fn open(&self, name: &str, caller: Caller<'_>) -> Result<Export<Berth>, Refusal> {
        match SnapshotExport::parse(name) {
            Some(name) => self.open_snapshot(name, caller).await,
            None => self.open_export(name, caller).await,
        }
    }

    async fn claim(&self, name: &str, caller: Caller<'_>, terms: Terms) -> Result<String, Refusal> {
        match SnapshotExport::parse(name) {
            Some(_) => Err(Refusal::Other(NO_CLAIM.into())),
            None => self.claim_export(name, caller, terms).await,
        }
    }

    async fn hear_of_guest(&self, data: &[u8], caller: Caller<'_>) -> Result<String, Refusal> {
        self.take_announcement(data, caller).await
    }

    fn hand_over(&self, berth: Berth, client: Client) {
        berth.take(client);
    }
}
