//! Accepts sockets, finds out which host calls for which subsystem, and sends each to its lane.

use std::cell::Cell;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};
use twinsite_api::sync::{HostProof, shard_of_subsystem};
use twinsite_handshakes::{Handshakes, Slot};
use twinsite_identity::Revoked;
use twinsite_nvme::auth::Secrets;
use twinsite_nvme::pdu::Link;
use twinsite_nvme::target::{Connect, Greeting, Refusal, TICK};
use twinsite_protocol::types::ids::{GatewayId, Site};

use super::attendant::{self, Caller};
use super::exposure::{Exposure, Namespaces};
use super::front_end::Arrival;
use super::{discovery, sockets};
use crate::gateway::reception::Reception;

/// The pause after `accept` fails, as it does when file descriptors run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// So many callers may be unproven at once. A host opens all its controllers together.
const CALLERS_MAX: usize = 4096;

/// Anybody can cause a refusal, so one is logged in this time.
const WARNING_PERIOD: Duration = Duration::from_secs(1);

/// The controllers' ids are divided into so many ranges, each of this length.
const ID_RANGES: u16 = 63;
const IDS_IN_RANGE: u16 = 1 << 10;

pub(in crate::gateway) struct Listener {
    reception: Rc<Reception>,
    revoked: Revoked,
    id: GatewayId,
    site: Site,
    exposure: watch::Sender<Arc<Exposure>>,
    warned_at: Cell<Option<Instant>>,
}

enum Destination {
    Discovery,
    Lane(Caller, Option<Secrets>, Namespaces),
}

impl Listener {
    pub(in crate::gateway) fn start(
        socket: TcpListener,
        reception: Rc<Reception>,
        revoked: Revoked,
        (id, site): (GatewayId, Site),
    ) {
        let exposure = watch::Sender::new(Arc::new(Exposure::of(&reception.volumes.current())));
        let warned_at = Cell::default();
        let listener = Rc::new(Listener { reception, revoked, id, site, exposure, warned_at });
        spawn_local(listener.clone().follow_directory());
        spawn_local(listener.accept(socket));
    }

    async fn follow_directory(self: Rc<Self>) {
        let mut volumes = self.reception.volumes.clone();
        while volumes.changed().await {
            let new = Arc::new(Exposure::of(&volumes.current()));
            self.exposure.send_if_modified(|old| std::mem::replace(old, new) != *old);
        }
    }

    async fn accept(self: Rc<Self>, socket: TcpListener) {
        let slots = Handshakes::for_up_to(CALLERS_MAX);
        loop {
            let (stream, peer) = match socket.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an NVMe connection");
                    sleep(ACCEPT_PAUSE).await;
                    continue;
                }
            };
            let (this, slot) = (self.clone(), Arc::new(slots.admit(Some(peer.ip()))));
            spawn_local(async move {
                let greeted = slot.run(this.greet(stream, peer, slot.clone())).await;
                if let Err(error) = greeted.map_err(io::Error::other).flatten() {
                    tracing::debug!(%peer, %error, "closed an NVMe connection");
                }
            });
        }
    }

    async fn greet(
        &self,
        mut stream: TcpStream,
        peer: SocketAddr,
        slot: Arc<Slot>,
    ) -> io::Result<()> {
        sockets::tune(&stream)?;
        let (began, mut greeting) = (Instant::now(), Greeting::new(Duration::ZERO));
        let connect = loop {
            match greeting.poll(began.elapsed()) {
                Ok(Some(connect)) => break connect.clone(),
                Ok(None) => {}
                Err(ending) => {
                    return part(stream, greeting.link()).await.and(Err(io::Error::other(ending)));
                }
            }
            if exchange(&mut stream, greeting.link()).await? {
                slot.mark_started();
            }
        };
        let (refusal, why) = match self.direct(&connect, peer) {
            Ok(Destination::Discovery) => {
                return discovery::serve(stream, greeting, connect.host, self.exposure.subscribe())
                    .await;
            }
            Ok(Destination::Lane(caller, secrets, namespaces)) => {
                let controller_ids = self.controller_ids(stream.local_addr()?);
                let stream = stream.into_std()?;
                let arrival = Arrival { stream, greeting, connect, secrets, slot, controller_ids };
                let exposure = self.exposure.subscribe();
                self.reception.lanes[usize::from(caller.lane.0)].spawn(move |backend| {
                    attendant::attend(backend, arrival, (caller, namespaces), exposure)
                });
                return Ok(());
            }
            Err(refusal) => refusal,
        };
        if self.warned_at.get().is_none_or(|it| it.elapsed() >= WARNING_PERIOD) {
            self.warned_at.set(Some(Instant::now()));
            let Connect { host, subsystem, .. } = connect;
            tracing::warn!(%peer, %host, %subsystem, "refused an NVMe host: {why}");
        }
        greeting.refuse(refusal);
        part(stream, greeting.link()).await
    }

    /// Linux gives a path up for good at any refusal but `Busy`. So that is the answer wherever this
    /// gateway may only have yet to hear from the manager.
    fn direct(
        &self,
        connect: &Connect,
        peer: SocketAddr,
    ) -> Result<Destination, (Refusal, &'static str)> {
        let (exposure, directory) = (self.exposure.borrow(), self.reception.volumes.current());
        let Some(host) = exposure.hosts.get(&connect.host) else {
            let is_blank = directory.volumes.is_empty() && directory.nvme.portals.is_empty();
            let refusal = if is_blank { Refusal::Busy } else { Refusal::UnknownHost };
            return Err((refusal, "no registered host has that NQN; see `twinsite hosts list`"));
        };
        if !host.may_call_from(peer.ip()) {
            return Err((Refusal::UnknownHost, "it is registered with other addresses"));
        } else if self.revoked.contains(host.name.as_str()) {
            return Err((Refusal::UnknownHost, "its name has been revoked"));
        } else if connect.subsystem.is_discovery() {
            return Ok(Destination::Discovery);
        }
        let shard = shard_of_subsystem(connect.subsystem.as_str());
        let shard = shard.ok_or((Refusal::UnknownSubsystem, "there is no such subsystem"))?;
        let Some(namespaces) = host.subsystems.get(&shard).cloned() else {
            let is_known = directory.nvme.ids.contains_key(&shard.0);
            let refusal = if is_known { Refusal::UnknownHost } else { Refusal::Busy };
            return Err((refusal, "no volume of that subsystem is attached to it"));
        };
        let mut listings =
            namespaces.values().filter_map(|it| directory.volumes.get(&it.entitlement.volume));
        let lane = match listings.next() {
            Some(it) => self.reception.owners.borrow_mut().lane_of(shard, &it.placements),
            None => return Err((Refusal::Busy, "its volumes have just changed")),
        };
        let secrets = match &host.registered.proof {
            HostProof::Addresses(_) => None,
            HostProof::Secret(secret) => {
                let host =
                    secret.parse().map_err(|_| (Refusal::UnknownHost, "its secret is damaged"))?;
                Some(Secrets { host, controller: None })
            }
        };
        let (name, registered) = (host.name.clone(), host.registered.clone());
        let caller =
            Caller { name, is_near: registered.site == self.site, registered, peer, shard, lane };
        Ok(Destination::Lane(caller, secrets, namespaces))
    }

    /// Linux refuses a path whose controller has the id of another in the subsystem.
    fn controller_ids(&self, own: SocketAddr) -> std::ops::Range<u16> {
        let number = self
            .exposure
            .borrow()
            .portals
            .values()
            .find(|it| it.address == own)
            .map(|it| it.number);
        let first = number.unwrap_or(self.id.0 as u16) % ID_RANGES * IDS_IN_RANGE;
        first..first + IDS_IN_RANGE
    }
}

/// Sends some output, or else receives some input, but waits for a tick at most. Returns whether any came.
pub(super) async fn exchange(stream: &mut TcpStream, link: &mut Link) -> io::Result<bool> {
    if link.unsent() > 0 {
        return timeout(TICK, stream.write_buf(link.output()))
            .await
            .unwrap_or(Ok(0))
            .map(|_| false);
    }
    let mut buffer = [0; 2048];
    let room = link.room().min(buffer.len());
    let Ok(len) = timeout(TICK, stream.read(&mut buffer[..room])).await else { return Ok(false) };
    match len? {
        0 => return Err(io::ErrorKind::UnexpectedEof.into()),
        len => link.receive(&buffer[..len]),
    }
    Ok(true)
}

/// Sends the last output. To close a socket with unread input would reset it, and the caller might lose that.
pub(super) async fn part(mut stream: TcpStream, link: &mut Link) -> io::Result<()> {
    let parting = async {
        stream.write_all_buf(link.output()).await?;
        stream.shutdown().await?;
        tokio::io::copy(&mut stream.take(1 << 20), &mut tokio::io::sink()).await.map(drop)
    };
    timeout(TICK, parting).await.unwrap_or(Ok(()))
}
