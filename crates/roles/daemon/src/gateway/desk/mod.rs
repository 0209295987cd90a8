//! Where the NBD server's tasks and the machine's task meet. They share a thread.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::rc::{Rc, Weak};
use std::task::{Context, Waker};

use tokio::sync::watch;
use twinsite_api::sync::{Directory, Listing};
use twinsite_nbd::{self as nbd, Backend, ConnectionId, Export, Need, Reply};
use twinsite_net::{Host, Network, clock};
use twinsite_protocol::gateway::{
    Failure, Gateway, GatewayInput, GatewayOutput, Tag, VolumeAddress,
};
use twinsite_protocol::ids::{GroupId, VolumeId};
use twinsite_protocol::layout::Seat;
use twinsite_protocol::message::Message;
use twinsite_protocol::time::Instant;
use twinsite_vigil::Vigil;

use super::directory::Volumes;
use super::entrance::Admission;
use super::translate;
use super::turnstile::{Permit, Turnstile};
use crate::monitor::Monitor;

/// With this many requests running, each waits so long in queues that polling would hardly hasten it.
const THRONG: usize = 256;

pub(super) struct Desk {
    volumes: Volumes,
    admission: Admission,
    attached: RefCell<HashMap<VolumeAndHost, Weak<Attachment>>>,
    /// What the machine has been told. It hears only of groups that hosts have used.
    seats: RefCell<HashMap<GroupId, Seating>>,
    turnstile: Turnstile,
    last_tag: Cell<u64>,
    running: RefCell<HashMap<Tag, Running>>,
    inputs: RefCell<Vec<GatewayInput>>,
    driver: Cell<Option<Waker>>,
    monitor: RefCell<Monitor>,
    vigil: RefCell<Vigil>,
    /// When the first request since the last turn came. Those after it share the reading.
    arrived: Cell<Option<Instant>>,
    waking: watch::Sender<bool>,
}

/// With the revision that the seats are from.
type Seating = (u64, Vec<Seat>);

type VolumeAndHost = (VolumeId, Option<String>);

/// A request that the machine has. Only the machine knows when a write can no longer land, so
/// nothing but its answer ends one.
struct Running {
    reply: Reply,
    permit: Permit,
    arrived: Instant,
    writes: bool,
    data_bytes: u64,
}

/// A volume that has connections from one host, or from clients that have proved no name.
struct Attachment {
    name: String,
    address: VolumeAddress,
    deleted: Cell<bool>,
    detached: Cell<bool>,
}

/// One connection's use of a volume.
pub(super) struct Visit {
    attachment: Rc<Attachment>,
    has_written: Cell<bool>,
    last_turn: Cell<Option<std::time::Instant>>,
}

impl Desk {
    pub(super) fn new(
        volumes: Volumes,
        admission: Admission,
        monitor: Monitor,
        vigil: Vigil,
    ) -> Desk {
        let (attached, seats, turnstile, last_tag, running, inputs, driver) = Default::default();
        Desk {
            volumes,
            admission,
            attached,
            seats,
            turnstile,
            last_tag,
            running,
            inputs,
            driver,
            monitor: monitor.into(),
            vigil: vigil.into(),
            arrived: Cell::new(None),
            waking: watch::Sender::new(false),
        }
    }

    /// Applies each change of the directory to the volumes that have connections.
    pub(super) async fn follow_directory(self: Rc<Desk>) {
        let mut volumes = self.volumes.clone();
        while volumes.changed().await {
            let directory = volumes.current();
            let mut idle = HashSet::from_iter(self.seats.borrow().keys().copied());
            self.attached.borrow_mut().retain(|(_, host), attachment| {
                let Some(attachment) = attachment.upgrade() else { return false };
                idle.remove(&attachment.address.group);
                match directory.volumes.get(attachment.name.as_str()) {
                    Some(listing) if listing.address == attachment.address => {
                        attachment.detached.set(!self.admission.allows(listing, host.as_deref()));
                        self.seat(listing);
                    }
                    _ => attachment.deleted.set(true),
                }
                !attachment.deleted.get()
            });
            self.reseat_idle(idle, &directory);
        }
    }

    /// Else the machine would go on dialling the nodes that these groups have left.
    fn reseat_idle(&self, mut idle: HashSet<GroupId>, directory: &Directory) {
        let mut listings = directory.volumes.values();
        while !idle.is_empty()
            && let Some(listing) = listings.next()
        {
            if idle.remove(&listing.address.group) {
                self.seat(listing);
            }
        }
        for emptied in idle {
            self.seats.borrow_mut().remove(&emptied);
            self.tell(GatewayInput::Seats(emptied, Vec::new()));
        }
    }

    fn attach(&self, name: &str, host: Option<&str>, address: VolumeAddress) -> Rc<Attachment> {
        let mut attached = self.attached.borrow_mut();
        let known = attached.entry((address.volume, host.map(Into::into))).or_default();
        known.upgrade().unwrap_or_else(|| {
            let (deleted, detached) = Default::default();
            let attachment = Rc::new(Attachment { name: name.into(), address, deleted, detached });
            *known = Rc::downgrade(&attachment);
            attachment
        })
    }

    /// A volume that the catalog has forgotten keeps an old listing, while its group moves on.
    fn seat(&self, Listing { address, seats, revision, .. }: &Listing) {
        let mut told = self.seats.borrow_mut();
        if told.get(&address.group).is_some_and(|(newest, _)| newest > revision) {
            return;
        }
        let before = told.insert(address.group, (*revision, seats.clone()));
        if before.is_none_or(|(_, before)| before != *seats) {
            self.tell(GatewayInput::Seats(address.group, seats.clone()));
        }
    }

    /// A host that reconnects may have left a connection that still looks alive from here. So what
    /// a connection first writes must follow every write that its host has under way.
    fn finish_earlier_writes(&self, attachment: &Rc<Attachment>) {
        if Rc::strong_count(attachment) > 1 {
            let mut running = self.running.borrow_mut();
            let permits = running.values_mut().map(|running| &mut running.permit);
            permits.filter(|it| it.volume() == attachment.address.volume).for_each(Permit::disown);
        }
    }

    fn tell(&self, input: GatewayInput) {
        self.inputs.borrow_mut().push(input);
        if let Some(driver) = self.driver.take() {
            driver.wake();
        }
    }
}

impl Backend for Desk {
    type Volume = Visit;
    type Permit = Permit;

    fn list(&self, host: Option<&str>) -> Vec<String> {
        let directory = self.volumes.current();
        let allowed = directory.volumes.iter().filter(|(_, it)| self.admission.allows(it, host));
        allowed.map(|(name, _)| name.to_string()).collect()
    }

    async fn find(&self, name: &str, host: Option<&str>) -> Option<Export<Visit>> {
        let listing =
            self.volumes.find(name, |listing| self.admission.allows(listing, host)).await?;
        self.seat(&listing);
        let attachment = self.attach(name, host, listing.address);
        let volume = Visit { attachment, has_written: false.into(), last_turn: None.into() };
        Some(Export { size: listing.size, volume })
    }

    fn permit(&self, visit: &Visit, need: Need) -> impl Future<Output = Permit> {
        if need.writes && !visit.has_written.replace(true) {
            self.finish_earlier_writes(&visit.attachment);
        }
        self.turnstile.pass(visit.attachment.address, need, &visit.last_turn)
    }

    fn is_overdue(&self, visit: &Visit, need: Need) -> bool {
        self.turnstile.is_overdue(visit.attachment.address, need)
    }

    fn refused(&self, need: Need) {
        let arrived = clock::now().before(need.since.elapsed());
        self.monitor.borrow_mut().answered(need.writes, arrived, None);
    }

    fn submit(&self, visit: &Visit, command: nbd::Command, reply: Reply, permit: Permit) {
        let volume = &visit.attachment;
        if volume.deleted.get() {
            return reply.send(translate::answer(Err(Failure::OutOfRange)));
        }
        if volume.detached.get() {
            return reply
                .send(Err(nbd::Failure::Io("the volume has been detached from this host")));
        }
        self.last_tag.update(|last| last + 1);
        let tag = Tag(self.last_tag.get());
        let arrived = self.arrived.get().unwrap_or_else(clock::now);
        self.arrived.set(Some(arrived));
        let (writes, data_bytes) = translate::work(&command);
        let (command, waited) = (translate::command(command), reply.waited());
        let running =
            Running { reply, permit, arrived: arrived.before(waited), writes, data_bytes };
        self.running.borrow_mut().insert(tag, running);
        self.tell(GatewayInput::Request(tag, volume.address, command, waited));
    }

    fn abandon(&self, connection: ConnectionId) {
        for (&tag, running) in self.running.borrow_mut().iter_mut() {
            if running.reply.connection() == connection {
                running.permit.disown();
                self.tell(GatewayInput::Abandon(tag));
            }
        }
    }

    fn waking(&self) -> Option<watch::Receiver<bool>> {
        Some(self.waking.subscribe())
    }
}

impl Host<Gateway> for &Desk {
    type Error = Infallible;

    fn poll_inputs(
        &mut self,
        _: &mut Gateway,
        cx: &mut Context<'_>,
        inputs: &mut Vec<GatewayInput>,
    ) -> Result<(), Infallible> {
        self.driver.set(Some(cx.waker().clone()));
        inputs.append(&mut self.inputs.borrow_mut());
        Ok(())
    }

    fn begin_turn(&mut self, now: Instant, gateway: &Gateway, network: &mut Network<Message>) {
        if self.arrived.take().is_some() {
            self.vigil.borrow_mut().worked();
        }
        let waking = gateway.is_waking(now);
        self.turnstile.set_waking(waking);
        self.waking.send_if_modified(|was| std::mem::replace(was, waking) != waking);
        self.monitor.borrow_mut().begin_turn(now, gateway, network);
    }

    fn output(&mut self, GatewayOutput::Done(tag, result): GatewayOutput) {
        let running = self.running.borrow_mut().remove(&tag).expect("a request is answered once");
        let answer = translate::answer(result);
        let bytes = answer.is_ok().then_some(running.data_bytes);
        self.monitor.borrow_mut().answered(running.writes, running.arrived, bytes);
        running.reply.send(answer);
        self.vigil.borrow_mut().worked();
    }

    fn end_turn(&mut self) {
        self.turnstile.advance();
    }

    fn stays_awake(&mut self) -> bool {
        self.running.borrow().len() < THRONG && self.vigil.borrow_mut().keep()
    }
}

#[cfg(test)]
mod tests;
