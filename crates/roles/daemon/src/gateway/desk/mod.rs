//! Where the NBD server's tasks and the machine's task meet. They share a thread.

mod queue;
mod sessions;
mod visit;

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::rc::{Rc, Weak};
use std::task::Context;

use tokio::sync::watch;
use twinsite_api::sync::{Directory, Listing};
use twinsite_nbd::{self as nbd, Backend, ConnectionId, Export, Need, Reply};
use twinsite_net::{Host, Network, clock};
use twinsite_protocol::gateway::{
    Failure, Gateway, GatewayInput, GatewayOutput, Tag, VolumeAddress,
};
use twinsite_protocol::types::fence::{Ending, Fenced};
use twinsite_protocol::types::ids::{GroupId, VolumeId};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::wire::message::Message;
use twinsite_vigil::Vigil;

use self::queue::InputQueue;
use self::visit::{OpenVolume, Visit};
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
    open: RefCell<HashMap<VolumeId, Weak<OpenVolume>>>,
    /// What the machine has been told. It hears only of groups that hosts have used.
    placements: RefCell<HashMap<GroupId, Seating>>,
    turnstile: Turnstile,
    running: RefCell<HashMap<Tag, Running>>,
    queue: Rc<InputQueue>,
    monitor: RefCell<Monitor>,
    vigil: RefCell<Vigil>,
    /// When the first request since the last turn came. Those after it share the reading.
    arrived: Cell<Option<Instant>>,
    waking: watch::Sender<bool>,
}

/// With the revision that the placements are from.
type Seating = (u64, Vec<Placement>);

/// A request that the machine has. Only the machine knows when a write can no longer land, so
/// nothing but its answer ends one.
struct Running {
    reply: Reply,
    permit: Permit,
    arrived: Instant,
    writes: bool,
    data_bytes: u64,
}

impl Desk {
    pub(super) fn new(
        volumes: Volumes,
        admission: Admission,
        monitor: Monitor,
        vigil: Vigil,
    ) -> Desk {
        let (open, placements, turnstile, running, queue) = Default::default();
        Desk {
            volumes,
            admission,
            open,
            placements,
            turnstile,
            running,
            queue,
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
            let mut idle = HashSet::from_iter(self.placements.borrow().keys().copied());
            self.open.borrow_mut().retain(|_, volume| {
                let Some(volume) = volume.upgrade() else { return false };
                idle.remove(&volume.address.group);
                let listing = directory.volumes.get(volume.name.as_str());
                match listing.filter(|listing| listing.address == volume.address) {
                    Some(listing) => self.follow_listing(&volume, listing),
                    None => volume.deleted.set(true),
                }
                !volume.deleted.get()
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
                self.placement(listing);
            }
        }
        for emptied in idle {
            self.placements.borrow_mut().remove(&emptied);
            self.queue.push(GatewayInput::Placements(emptied, Vec::new()));
        }
    }

    fn follow_listing(&self, volume: &OpenVolume, listing: &Listing) {
        self.placement(listing);
        for visit in volume.visits() {
            visit.detached.set(!self.admission.allows(listing, visit.host.as_deref()));
            visit.follow_access(listing);
        }
    }

    fn open_volume(&self, name: &str, address: VolumeAddress) -> Rc<OpenVolume> {
        let mut open = self.open.borrow_mut();
        let known = open.entry(address.volume).or_default();
        known.upgrade().unwrap_or_else(|| {
            let volume = Rc::new(OpenVolume::new(name, address, self.queue.clone()));
            *known = Rc::downgrade(&volume);
            volume
        })
    }

    /// A volume that the catalog has forgotten keeps an old listing, while its group moves on.
    fn placement(&self, Listing { address, placements, revision, .. }: &Listing) {
        let mut told = self.placements.borrow_mut();
        if told.get(&address.group).is_some_and(|(newest, _)| newest > revision) {
            return;
        }
        let before = told.insert(address.group, (*revision, placements.clone()));
        if before.is_none_or(|(_, before)| before != *placements) {
            self.queue.push(GatewayInput::Placements(address.group, placements.clone()));
        }
    }

    /// A host that reconnects may have left a connection that still looks alive from here. So what
    /// a connection first writes must follow every write that its host has under way.
    fn finish_earlier_writes(&self, visit: &Visit) {
        let visits = visit.volume.visits();
        if visits.iter().filter(|other| other.host == visit.host).count() > 1 {
            let mut running = self.running.borrow_mut();
            let permits = running.values_mut().map(|running| &mut running.permit);
            permits
                .filter(|it| it.volume() == visit.volume.address.volume)
                .for_each(Permit::disown);
        }
    }
}

impl Backend for Desk {
    type Volume = Rc<Visit>;
    type Permit = Permit;

    fn list(&self, host: Option<&str>) -> Vec<String> {
        let directory = self.volumes.current();
        let allowed = directory.volumes.iter().filter(|(_, it)| self.admission.allows(it, host));
        allowed.map(|(name, _)| name.to_string()).collect()
    }

    async fn find(&self, name: &str, host: Option<&str>) -> Option<Export<Rc<Visit>>> {
        let listing =
            self.volumes.find(name, |listing| self.admission.allows(listing, host)).await?;
        self.placement(&listing);
        let attachment = self.admission.attachment(&listing, host);
        let volume =
            self.open_volume(name, listing.address).visit(host, attachment, listing.access);
        Some(Export { size: listing.size, volume })
    }

    async fn open(&self, visit: &Rc<Visit>) -> Result<(), &'static str> {
        visit.open().await.map_err(|failure| match failure {
            Failure::Unavailable => {
                "this exclusive volume takes no connection now: no current copy serves this site"
            }
            other => translate::reason(other),
        })
    }

    fn lost(&self, visit: &Rc<Visit>) {
        visit.end(Ending::Lost);
    }

    fn closed(&self, visit: &Rc<Visit>) {
        visit.end(Ending::ByClient);
    }

    fn permit(&self, visit: &Rc<Visit>, need: Need) -> impl Future<Output = Permit> {
        if need.writes && !visit.has_written.replace(true) {
            self.finish_earlier_writes(visit);
        }
        self.turnstile.pass(visit.volume.address, need, &visit.last_turn)
    }

    fn is_overdue(&self, visit: &Rc<Visit>, need: Need) -> bool {
        self.turnstile.is_overdue(visit.volume.address, need)
    }

    fn refused(&self, need: Need) {
        let arrived = clock::now().before(need.since.elapsed());
        self.monitor.borrow_mut().answered(need.writes, arrived, None);
    }

    fn submit(&self, visit: &Rc<Visit>, command: nbd::Command, reply: Reply, permit: Permit) {
        let volume = &visit.volume;
        if volume.deleted.get() {
            return reply.send(translate::answer(Err(Failure::OutOfRange)));
        }
        if visit.detached.get() {
            return reply.send(translate::answer(Err(Failure::Fenced(Fenced::Detached))));
        }
        let tag = self.queue.new_tag();
        let arrived = self.arrived.get().unwrap_or_else(clock::now);
        self.arrived.set(Some(arrived));
        let (writes, data_bytes) = translate::work(&command);
        let (command, waited) = (translate::command(command, visit.token.get()), reply.waited());
        let running =
            Running { reply, permit, arrived: arrived.before(waited), writes, data_bytes };
        self.running.borrow_mut().insert(tag, running);
        self.queue.push(GatewayInput::Request(tag, volume.address, command, waited));
    }

    fn abandon(&self, connection: ConnectionId) {
        for (&tag, running) in self.running.borrow_mut().iter_mut() {
            if running.reply.connection() == connection {
                running.permit.disown();
                self.queue.push(GatewayInput::Abandon(tag));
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
        self.queue.drain_into(inputs, cx.waker());
        Ok(())
    }

    fn begin_turn(&mut self, now: Instant, gateway: &Gateway, network: &mut Network<Message>) {
        if self.arrived.take().is_some() {
            self.vigil.borrow_mut().worked();
        }
        let waking = gateway.is_resuming(now);
        self.turnstile.set_waking(waking);
        self.waking.send_if_modified(|was| std::mem::replace(was, waking) != waking);
        self.monitor.borrow_mut().begin_turn(now, gateway, network);
    }

    fn output(&mut self, GatewayOutput::Done(tag, result): GatewayOutput) {
        let Some(running) = self.running.borrow_mut().remove(&tag) else {
            return self.queue.answer_call(tag, result);
        };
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
