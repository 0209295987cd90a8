//! The task that looks after one controller. It opens the paths, and passes on what the directory says.

use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::sync::watch;
use tokio::time::sleep;
use twinsite_api::Name;
use twinsite_api::sync::RegisteredHost;
use twinsite_nvme::target::{Connect, Ticket};
use twinsite_protocol::gateway::Identity;
use twinsite_protocol::types::fence::{HostAttachment, Machine};
use twinsite_protocol::types::ids::Lane;

use super::ShardId;
use super::controller::Controller;
use super::exposure::{Entitlement, Exposure, Namespaces};
use super::front_end::{Arrival, Nvme};
use super::sockets::SocketId;
use crate::gateway::backend::{Backend, Purpose, Target};

/// How often a shard that does not serve is asked again.
const PROBE_PERIOD: Duration = Duration::from_millis(250);

/// The host that a Connect has named, and the shard that it wants.
#[derive(Clone)]
pub(super) struct Caller {
    pub(super) name: Name,
    pub(super) registered: RegisteredHost,
    pub(super) peer: SocketAddr,
    /// Whether it is in this gateway's site.
    pub(super) is_near: bool,
    pub(super) shard: ShardId,
    pub(super) lane: Lane,
}

impl Caller {
    fn target(&self, Entitlement { volume, address, attachment, .. }: &Entitlement) -> Target {
        Target {
            name: volume.to_string(),
            address: *address,
            snapshot: None,
            lane: self.lane,
            host: Some(self.name.to_string()),
            client_address: Some(self.peer.ip()),
            attachment: *attachment,
            purpose: Purpose::Use,
            reader: None,
        }
    }
}

/// It returns at once for an I/O queue, and otherwise when the controller has ended.
pub(super) async fn attend(
    backend: Rc<Backend>,
    arrival: Arrival,
    (caller, namespaces): (Caller, Namespaces),
    exposure: watch::Receiver<Arc<Exposure>>,
) {
    let (connect, (summons, summoned)) = (arrival.connect.clone(), watch::channel(()));
    let controller =
        connect.controller.is_none().then(|| Controller::new(&caller, &namespaces, summons));
    if let Some(admin) =
        backend.with_front_end(|it: &mut Nvme| it.accept(arrival, &caller, controller))
    {
        let attendant = Attendant { backend, caller, connect, admin };
        tokio::join!(
            attendant.follow(exposure, summoned.clone()),
            attendant.open_paths(summoned.clone()),
            attendant.ask_sizes(summoned)
        );
    }
}

struct Attendant {
    backend: Rc<Backend>,
    caller: Caller,
    connect: Connect,
    admin: SocketId,
}

impl Attendant {
    fn with<T>(&self, change: impl FnOnce(&mut Controller) -> T) -> Option<T> {
        self.backend.with_front_end(|it: &mut Nvme| it.with_controller(self.admin, change))
    }

    /// The host must prove itself anew whenever its registration changes.
    async fn follow(
        &self,
        mut exposure: watch::Receiver<Arc<Exposure>>,
        mut summoned: watch::Receiver<()>,
    ) {
        let none = Namespaces::new();
        loop {
            let current = exposure.borrow_and_update().clone();
            let host = current.hosts.get(&self.connect.host);
            match host
                .filter(|it| it.name == self.caller.name && it.registered == self.caller.registered)
            {
                Some(host) => {
                    _ = self.with(|it| {
                        it.expose(host.subsystems.get(&self.caller.shard).unwrap_or(&none))
                    })
                }
                None => {
                    return self
                        .backend
                        .with_front_end(|it: &mut Nvme| it.end_controller(self.admin));
                }
            }
            drop(current);
            tokio::select! {
                Ok(()) = exposure.changed() => {}
                _ = summoned.wait_for(|()| false) => return,
            }
        }
    }

    async fn open_paths(&self, mut summoned: watch::Receiver<()>) {
        while summoned.changed().await.is_ok() {
            let due = self.with(Controller::paths_to_open).unwrap_or_default();
            join_all(due.into_iter().map(|(id, it)| self.open(id, it))).await;
            if self.with(|it| it.is_unserved()) == Some(true) {
                sleep(PROBE_PERIOD).await;
                summoned.mark_changed();
            }
        }
    }

    async fn ask_sizes(&self, mut summoned: watch::Receiver<()>) {
        while summoned.changed().await.is_ok() {
            let due = self.with(|it| it.sizes.begin()).unwrap_or_default();
            join_all(due.into_iter().map(|(id, tickets)| self.ask_size(id, tickets))).await;
            if self.with(|it| it.sizes.has_denied_any()) == Some(true) {
                sleep(PROBE_PERIOD).await;
                summoned.mark_changed();
            }
        }
    }

    async fn ask_size(&self, id: u32, tickets: Vec<Ticket>) {
        let size = match self.with(|it| it.entitlement(id)).flatten() {
            Some(it) => {
                let target = Target { purpose: Purpose::Size, ..self.caller.target(&it) };
                let answer = self.backend.connect(&target, Identity::Anonymous, None).await;
                answer.ok().map(|(_, accepted)| accepted.size)
            }
            // The namespace has gone, and the host is told that.
            None => Some(0),
        };
        self.with(|it| {
            it.grow(id, size.unwrap_or(0));
            it.sizes.end(id, tickets, size.is_some());
        });
    }

    async fn open(&self, id: u32, entitlement: Entitlement) {
        let Connect { host, host_id, .. } = &self.connect;
        let machine = Some(Machine::new(host.as_str(), *host_id, self.caller.peer.ip()));
        let identity = Identity::Host {
            attached: HostAttachment { machine, ..entitlement.attached },
            host_id: self.connect.host_id,
            keep_alive: self.connect.keep_alive,
        };
        let opened = self.backend.connect(&self.caller.target(&entitlement), identity, None).await;
        self.backend
            .with_front_end(|it: &mut Nvme| it.take_path(self.admin, (id, &entitlement), opened));
    }
}
