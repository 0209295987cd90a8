//! Each connection's link to the state machine.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::rc::Rc;
use std::sync::Arc;

use tokio::sync::oneshot;
use twinsite_net::{clock, spawn_on_lane};
use twinsite_protocol::gateway::{
    Accepted, ConnectionId, FormerPaths, Handshake, HostEvent, Identity, VolumeAddress,
};
use twinsite_protocol::types::fence::{Attachment, ProcessRecord};
use twinsite_protocol::types::ids::{Lane, VolumeId};
use twinsite_protocol::types::outcome::Failure;
use twinsite_protocol::types::snapshot::SnapshotId;

use super::Backend;
use super::listings::listing_of;
use super::machine::SharedMachine;
use crate::gateway::directory::Volumes;
use crate::gateway::readers::Reader;
use crate::gateway::records::{Key, Recorder};

/// The connections that the state machine knows of.
pub(super) type Connections = Rc<RefCell<HashMap<ConnectionId, Rc<Connection>>>>;

/// A volume that the directory lets a client use.
#[derive(Clone)]
pub(in crate::gateway) struct Target {
    pub name: String,
    pub address: VolumeAddress,
    /// Set if the client reads the volume as it is in a snapshot.
    pub snapshot: Option<SnapshotId>,
    /// The lane that owns its shard.
    pub lane: Lane,
    /// The name in the client's certificate.
    pub host: Option<String>,
    pub client_address: Option<IpAddr>,
    pub attachment: Attachment,
    pub purpose: Purpose,
    /// Set if only its address keeps the client from a later snapshot of the same name.
    pub reader: Option<Arc<Reader>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(in crate::gateway) enum Purpose {
    Use,
    /// The gateway tells the log that a process has ended or is idle, which needs no attachment.
    Departure,
    /// The gateway asks for the volume's size, on behalf of a host that cannot be told later that it was wrong.
    Size,
}

/// What the state machine's effects on a connection need.
pub(super) struct Connection {
    pub(super) id: ConnectionId,
    pub(super) target: Target,
    machine: Rc<SharedMachine>,
    recorder: Option<Recorder>,
    greeting: Cell<Option<oneshot::Sender<Result<Accepted, Failure>>>>,
    /// Whether its client has closed it after having had every reply.
    was_answered: Cell<bool>,
    has_been_fenced: Cell<bool>,
}

/// A host's handle on a volume. Dropping it tells the state machine that the host has gone.
pub(in crate::gateway) struct Handle {
    /// These two are the connection's, which a request then need not touch.
    pub(in crate::gateway) id: ConnectionId,
    pub(super) image: VolumeId,
    connection: Rc<Connection>,
    all: Connections,
    volumes: Volumes,
}

/// Clients on the gateway's own machine get none, so that they are one client by whatever socket.
fn name_of_address(address: IpAddr) -> Option<String> {
    let address = address.to_canonical();
    (address != Ipv4Addr::LOCALHOST && address != Ipv6Addr::LOCALHOST).then(|| address.to_string())
}

impl Backend {
    /// Makes a connection to the volume's shard. A process needs a `recorder`. The future is safe to cancel.
    pub(in crate::gateway) async fn connect(
        &self,
        target: &Target,
        identity: Identity,
        recorder: Option<Recorder>,
    ) -> Result<(Handle, Accepted), Failure> {
        assert_eq!(target.lane, self.lane, "two lanes would share a shard");
        // The directory may change while the caller waits, and while the shard is asked.
        let is_listed = || self.bar(target, &self.volumes.current()).map_or(Ok(()), Err);
        is_listed()?;
        self.follow_passes();
        self.placement(listing_of(target, &self.volumes.current()).ok_or(Failure::OutOfRange)?);
        let (id, (greeting, greeted)) = (ConnectionId(self.new_number()), oneshot::channel());
        let (was_answered, has_been_fenced) = Default::default();
        let connection = Rc::new(Connection {
            id,
            target: target.clone(),
            machine: self.machine.clone(),
            recorder,
            greeting: Cell::new(Some(greeting)),
            was_answered,
            has_been_fenced,
        });
        self.connections.borrow_mut().insert(id, connection.clone());
        if target.purpose == Purpose::Use {
            self.volumes.open().insert(id, target.address.volume);
        }
        let Target { mut address, snapshot, attachment, client_address, .. } = *target;
        address.volume = snapshot.map_or(address.volume, |it| it.image_of(address.volume));
        let host = target.host.clone().or_else(|| client_address.and_then(name_of_address));
        let handshake =
            Handshake { address, host, is_certified: target.host.is_some(), attachment, identity };
        connection.tell(HostEvent::Connected(Box::new(handshake)));
        let handle = Handle {
            id,
            image: address.volume,
            connection,
            all: self.connections.clone(),
            volumes: self.volumes.clone(),
        };
        let accepted = greeted.await.expect("every handshake is answered")?;
        if snapshot.is_some() {
            handle.connection.tell(HostEvent::ReadsSnapshotOf(target.address.volume));
        }
        is_listed().map(|()| (handle, accepted))
    }

    /// Those that a local process has made to one export.
    pub(in crate::gateway) fn connections_of(&self, key: &Key) -> Vec<ConnectionId> {
        let is_its = |it: &&Rc<Connection>| it.recorder.as_ref().is_some_and(|it| it.key() == key);
        self.connections.borrow().values().filter(is_its).map(|it| it.id).collect()
    }
}

impl Connection {
    fn tell(&self, event: HostEvent) {
        self.machine.tell_of_host(clock::now(), self.id, event);
    }

    pub(super) fn greet(&self, greeting: Result<Accepted, Failure>) {
        let _ = self.greeting.take().expect("a handshake is answered once").send(greeting);
    }

    pub(super) fn record(self: &Rc<Self>, record: ProcessRecord) {
        let (this, saving) =
            (self.clone(), self.recorder.as_ref().expect("a process has one").save(record));
        spawn_on_lane(async move {
            let saved = saving.await.inspect_err(|error| {
                tracing::error!(%error, "cannot record a grant for volume {}", this.target.name);
            });
            this.tell(HostEvent::Recorded(saved.ok()));
        });
    }

    pub(super) fn ask_manager(self: &Rc<Self>, volumes: &Volumes) {
        let (this, volumes) = (self.clone(), volumes.clone());
        spawn_on_lane(async move {
            // The manager does not know what size a volume had in a snapshot.
            let voucher = match this.target.snapshot {
                None => volumes.voucher(this.target.address).await,
                Some(_) => None,
            };
            let voucher = voucher.filter(|it| it.is_sure || this.target.purpose != Purpose::Size);
            this.tell(HostEvent::Vouched(voucher));
        });
    }

    /// Most clients show only the error's number, so the first refusal goes into the gateway's log.
    pub(super) fn note_failure(&self, failure: Failure) {
        if failure == Failure::OutOfRange {
            self.target.reader.iter().for_each(|it| it.end());
        }
        if matches!(
            failure,
            Failure::Fenced(_) | Failure::InDoubt | Failure::Outgrown | Failure::OutOfScope
        ) && !self.has_been_fenced.replace(true)
        {
            self.recorder.iter().for_each(Recorder::note_refused);
            let Target { name, host, client_address, .. } = &self.target;
            let address = client_address.map(tracing::field::display);
            tracing::warn!(host, address, "refused a request for volume {name}: {failure}");
        }
    }
}

impl Handle {
    /// What a registered host's handle leaves to the next one for the same socket.
    pub(in crate::gateway) fn paths(&self) -> FormerPaths {
        self.connection.machine.get().paths_of(self.id)
    }

    pub(in crate::gateway) fn follow(&self, paths: FormerPaths) {
        self.connection.tell(HostEvent::Follows(paths));
    }

    /// Its host has had every reply, and has no write to send again.
    pub(in crate::gateway) fn note_answered(&self) {
        self.connection.was_answered.set(true);
    }

    /// Its host has closed it. See [`Recorder::note_closed`].
    pub(in crate::gateway) fn note_closed(&self, is_farewell: bool) {
        self.connection.recorder.iter().for_each(|it| it.note_closed(is_farewell));
        let Target { reader: Some(reader), address, snapshot, .. } = &self.connection.target else {
            return;
        };
        // One that is cut off after its snapshot has gone may be about to reconnect.
        let is_listed = || {
            self.volumes
                .current()
                .snapshots_of(address.group)
                .iter()
                .any(|it| Some(it.1) == *snapshot)
        };
        if is_farewell || is_listed() {
            reader.end();
        }
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        let connection = &self.connection;
        self.all.borrow_mut().remove(&connection.id);
        self.volumes.open().remove(&connection.id);
        connection.tell(HostEvent::Gone { answered: connection.was_answered.get() });
    }
}
