//! Connects the NBD server to the gateway's state machine.
//!
//! Each NBD thread has an [`NbdBackend`] of its own. It gives each request a tag and queues it for
//! the state machine, and turns each result into an NBD reply.

mod handle;
mod queue;
mod sessions;

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::future::poll_fn;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tokio::sync::watch;
use twinsite_api::sync::Listing;
use twinsite_nbd::{self as nbd, Backend, ConnectionId, Export, Reply, RequestInfo};
use twinsite_net::clock;
use twinsite_protocol::flow::Permit;
use twinsite_protocol::gateway::{Failure, GatewayInput, GatewayOutput, Tag, VolumeAddress};
use twinsite_protocol::types::fence::{Ending, Fenced};
use twinsite_protocol::types::ids::VolumeId;
use twinsite_protocol::types::time::Instant;

use self::handle::{ExportHandle, OpenVolume};
use self::queue::InputQueue;
use super::threads::ThreadIndex;
use super::{Shared, translate};

/// The state that one thread's NBD connections share.
pub(super) struct NbdBackend {
    shared: Arc<Shared>,
    open: RefCell<HashMap<VolumeId, Weak<OpenVolume>>>,
    running: RefCell<FxHashMap<Tag, Running>>,
    queue: Rc<InputQueue>,
    /// When the first of the queued requests was submitted. Later requests reuse this time, which
    /// saves reading the clock.
    arrived: Cell<Option<Instant>>,
}

/// A request that has been submitted to the state machine. Only the state machine knows when a
/// write can no longer be applied, so the entry is removed only when it answers.
struct Running {
    reply: Reply,
    _permit: Permit,
    arrived: Instant,
    writes: bool,
    data_bytes: u64,
}

impl NbdBackend {
    pub(super) fn new(shared: Arc<Shared>, thread: ThreadIndex) -> NbdBackend {
        let (open, running, arrived) = Default::default();
        let queue = Rc::new(InputQueue::new(thread.first_tag()));
        NbdBackend { shared, open, running, queue, arrived }
    }

    /// Waits until something is queued for the state machine.
    pub(super) async fn has_inputs(&self) {
        poll_fn(|cx| self.queue.poll_not_empty(cx)).await;
    }

    pub(super) fn take_inputs(&self, inputs: &mut Vec<GatewayInput>) {
        self.arrived.take();
        self.queue.drain_into(inputs);
    }

    pub(super) fn handle_answers(&self, answers: Vec<GatewayOutput>) {
        let (now, mut counts) = (clock::now(), Vec::with_capacity(answers.len()));
        for answer in answers {
            let GatewayOutput::Done(tag, result) = answer else { continue };
            let Some(running) = self.running.borrow_mut().remove(&tag) else {
                self.queue.answer_call(tag, result);
                continue;
            };
            let answer = translate::answer(result);
            let bytes = answer.is_ok().then_some(running.data_bytes);
            counts.push((running.writes, now.since(running.arrived), bytes));
            running.reply.send(answer);
        }
        let mut requests = self.shared.requests.lock();
        counts.into_iter().for_each(|(writes, took, bytes)| requests.record(writes, took, bytes));
    }

    /// Applies each change of the directory to the volumes that have connections.
    pub(super) async fn follow_directory(self: Rc<NbdBackend>) {
        let mut volumes = self.shared.volumes.clone();
        while volumes.changed().await {
            let directory = volumes.current();
            self.open.borrow_mut().retain(|_, volume| {
                let Some(volume) = volume.upgrade() else { return false };
                let listing = directory.volumes.get(volume.name.as_str());
                match listing.filter(|listing| listing.address == volume.address) {
                    Some(listing) => self.follow_listing(&volume, listing),
                    None => volume.deleted.set(true),
                }
                !volume.deleted.get()
            });
        }
    }

    fn follow_listing(&self, volume: &OpenVolume, listing: &Listing) {
        volume.is_limited.set(!listing.limit.is_unlimited());
        for handle in volume.handles() {
            handle.detached.set(!self.shared.acl.allows(listing, handle.host.as_deref()));
            handle.follow_access(listing);
        }
    }

    fn open_volume(&self, name: &str, address: VolumeAddress) -> Rc<OpenVolume> {
        let mut open = self.open.borrow_mut();
        let known = open.entry(address.volume).or_default();
        known.upgrade().unwrap_or_else(|| {
            let permits = self.shared.permits.of(address.group);
            let volume = Rc::new(OpenVolume::new(name, address, self.queue.clone(), permits));
            *known = Rc::downgrade(&volume);
            volume
        })
    }

    /// Gives the state machine an input about each of a connection's running requests.
    fn for_each_running(&self, connection: ConnectionId, input: fn(Tag) -> GatewayInput) {
        for (&tag, running) in self.running.borrow().iter() {
            if running.reply.connection() == connection {
                self.queue.push(input(tag));
            }
        }
    }

    /// Makes a connection's first write wait for the volume's running writes, if the same host has
    /// another connection to it. The host may have reconnected while its old connection still looks
    /// alive here, and an old write must not be applied after a new one.
    fn finish_earlier_writes(&self, handle: &ExportHandle) {
        let handles = handle.volume.handles();
        if handles.iter().filter(|other| other.host == handle.host).count() > 1 {
            self.queue.push(GatewayInput::Barrier(handle.volume.address.volume));
        }
    }
}

impl Backend for NbdBackend {
    type Volume = Rc<ExportHandle>;
    type Permit = Permit;

    fn list(&self, host: Option<&str>) -> Vec<String> {
        let directory = self.shared.volumes.current();
        let allowed = directory.volumes.iter().filter(|(_, it)| self.shared.acl.allows(it, host));
        allowed.map(|(name, _)| name.to_string()).collect()
    }

    async fn find(&self, name: &str, host: Option<&str>) -> Option<Export<Rc<ExportHandle>>> {
        // The group must be known before the directory can change again. The thread that follows
        // the change would otherwise skip the group as unused, and leave it with old placements.
        let Shared { volumes, acl, placements, .. } = &*self.shared;
        let found = |listing: &Listing| placements.learn(listing);
        let listing = volumes.find(name, |listing| acl.allows(listing, host), found).await?;
        let attachment = self.shared.acl.attachment(&listing, host);
        let volume = self.open_volume(name, listing.address);
        volume.is_limited.set(!listing.limit.is_unlimited());
        let volume = volume.handle(host, attachment, listing.access);
        Some(Export { size: listing.size, volume })
    }

    async fn open(&self, handle: &Rc<ExportHandle>) -> Result<(), &'static str> {
        handle.open().await.map_err(|failure| match failure {
            Failure::Unavailable => {
                "this exclusive volume takes no connection now: no current copy serves this site"
            }
            other => translate::reason(other),
        })
    }

    fn lost(&self, handle: &Rc<ExportHandle>) {
        handle.end(Ending::Lost);
    }

    fn closed(&self, handle: &Rc<ExportHandle>) {
        handle.end(Ending::ByClient);
    }

    fn permit(&self, handle: &Rc<ExportHandle>, info: RequestInfo) -> impl Future<Output = Permit> {
        handle.volume.permits.take(info.bytes, handle.volume.is_limited.get())
    }

    fn refused(&self, info: RequestInfo) {
        self.shared.requests.lock().record(info.writes, info.since.elapsed(), None);
    }

    fn submit(
        &self,
        handle: &Rc<ExportHandle>,
        command: nbd::Command,
        reply: Reply,
        permit: Permit,
    ) {
        let volume = &handle.volume;
        if volume.deleted.get() {
            return reply.send(translate::answer(Err(Failure::OutOfRange)));
        }
        if handle.detached.get() {
            return reply.send(translate::answer(Err(Failure::Fenced(Fenced::Detached))));
        }
        let tag = self.queue.new_tag();
        let arrived = self.arrived.get().unwrap_or_else(clock::now);
        self.arrived.set(Some(arrived));
        let (writes, data_bytes) = translate::work(&command);
        if writes && !handle.has_written.replace(true) {
            self.finish_earlier_writes(handle);
        }
        let (command, waited) = (translate::command(command, handle.token.get()), reply.waited());
        let running =
            Running { reply, _permit: permit, arrived: arrived.before(waited), writes, data_bytes };
        self.running.borrow_mut().insert(tag, running);
        self.queue.push(GatewayInput::Request(tag, volume.address, command, waited));
    }

    fn shed(&self, connection: ConnectionId) {
        self.for_each_running(connection, GatewayInput::Shed);
    }

    fn abandon(&self, connection: ConnectionId) {
        self.for_each_running(connection, GatewayInput::Abandon);
    }

    fn resuming(&self) -> Option<watch::Receiver<bool>> {
        Some(self.shared.resuming.subscribe())
    }
}

#[cfg(test)]
mod tests;
