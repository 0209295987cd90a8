//! Connects the NBD server to the [`Gateway`] state machine.
//!
//! [`NbdBackend`] is both the server's [`Backend`] and the state machine's [`Environment`]. As the
//! first, it gives each request a tag and queues it. As the second, it passes the queue to the
//! state machine and turns each result into an NBD reply. Both run on one thread, so there are no
//! locks.

mod handle;
mod queue;
mod sessions;
mod size;
mod stamps;
mod unclosed;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};
use std::convert::Infallible;
use std::net::IpAddr;
use std::rc::{Rc, Weak};
use std::task::Context;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::sleep;
use twinsite_api::sync::{Directory, Listing};
use twinsite_busy_poll::BusyPoll;
use twinsite_nbd::{self as nbd, Backend, ClientProbe, ConnectionId, Export, Reply, RequestInfo};
use twinsite_net::{Environment, Network, clock};
use twinsite_protocol::gateway::{
    Acknowledged, Cuts, Gateway, GatewayInput, GatewayOutput, PointChanges, Tag, VolumeAddress,
};
use twinsite_protocol::log::fence::Ending;
use twinsite_protocol::types::fence::{Access, Fenced, FencingToken, WriterStamp};
use twinsite_protocol::types::ids::{GroupId, Incarnation, Peer, Site, VolumeId};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::outcome::Failure;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::wire::message::Message;

use self::handle::{ExportHandle, OpenVolume};
use self::queue::InputQueue;
use self::stamps::head_start;
use self::unclosed::{Unclosed, UnclosedSessions};
use super::admission_queue::{AdmissionQueue, Permit};
use super::directory::Volumes;
use super::listen::ExportAcl;
use super::points::PointsFile;
use super::translate;
use crate::monitor::Monitor;

/// Busy polling stops at this many running requests, because queueing then dominates their latency.
const BUSY_POLL_DEPTH_MAX: usize = 256;

/// How often a gateway that is stopping looks whether its writes have been answered.
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// How long it then leaves its hosts to take the replies. A host that finds its connection closed
/// may throw away those that it has not read.
const STOP_DELAY: Duration = Duration::from_millis(100);

/// A proxy is presumed to leave a connection open for at least this long after its last request.
const PROXY_IDLE_MIN: Duration = Duration::from_secs(5);

/// A host that leaves a request sooner than this is presumed not to have left for lack of an answer.
const HOST_PATIENCE_MIN: Duration = Duration::from_secs(2);

/// A write whose host has not passed a check after this long is set aside. No delayed acknowledgement
/// takes so long.
const SLOW_CHECK: Duration = Duration::from_millis(250);

/// A client can answer only six checks before its next reply. After this many, the connection's writes
/// share each further one.
const SEPARATE_CHECKS_MAX: usize = 2;

/// How often a write that waits for such a check looks whether it is due.
const SHARED_CHECK_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The state that the NBD connections and the gateway's event loop share.
pub(super) struct NbdBackend {
    volumes: Volumes,
    acl: ExportAcl,
    open: RefCell<HashMap<VolumeId, Weak<OpenVolume>>>,
    /// The placements that the state machine has been given. They cover only groups that hosts have
    /// used.
    placements: RefCell<HashMap<GroupId, KnownPlacements>>,
    /// The groups that an earlier run has written to. They are followed whether or not hosts use
    /// them, and the cached directory may lack them.
    inherited_groups: RefCell<HashSet<GroupId>>,
    admission_queue: AdmissionQueue,
    running: RefCell<HashMap<Tag, Running>>,
    /// The checks that have begun within the last [`SLOW_CHECK`], the oldest first.
    recent_checks: RefCell<VecDeque<(tokio::time::Instant, Tag)>>,
    queue: Rc<InputQueue>,
    monitor: RefCell<Monitor>,
    busy_poll: RefCell<BusyPoll>,
    /// When the first request since the last turn of the event loop was submitted. Later requests
    /// reuse this time, which saves reading the clock.
    arrived: Cell<Option<Instant>>,
    /// Once the gateway is stopping, the requests that it has neither submitted nor answered. Their
    /// hosts will send them again.
    held_for_stop: RefCell<Option<Vec<(Reply, Permit)>>>,
    cuts: watch::Sender<Cuts>,
    /// The last changes that the state machine has asked to have saved. It asks for one save at a time.
    point_changes: watch::Sender<PointChanges>,
    unclosed: Unclosed,
    /// The volumes of which an earlier run has lost sessions, and which have yet to be listed.
    unrecalled: RefCell<Vec<VolumeId>>,
}

/// A group's placements, and the revision of the listing that they came from.
type KnownPlacements = (u64, Vec<Placement>);

/// A request that has been submitted to the state machine. Only the state machine knows when a
/// write can no longer be applied, so the entry is removed only when it answers.
struct Running {
    handle: Weak<ExportHandle>,
    reply: Reply,
    permit: Permit,
    arrived: Instant,
    writes: bool,
    data_bytes: u64,
    /// How many probes its connection had had when it was submitted.
    probes_before: usize,
    /// Whether it was abandoned so early that its failure says nothing about the service.
    was_left_early: bool,
    /// The task that has last begun to check its host. A write needs one check at a time.
    check: Cell<Option<JoinHandle<()>>>,
    /// Whether its host has yet to pass that check.
    awaits_host: Cell<bool>,
}

impl Running {
    fn set_awaits_host(&self, awaits: bool) {
        if self.awaits_host.replace(awaits) != awaits
            && let Some(handle) = self.handle.upgrade()
        {
            handle.writes_under_way.update(|writes| if awaits { writes - 1 } else { writes + 1 });
        }
    }
}

impl NbdBackend {
    pub(super) fn new(
        volumes: Volumes,
        acl: ExportAcl,
        monitor: Monitor,
        busy_poll: BusyPoll,
    ) -> NbdBackend {
        let (open, placements, admission_queue, running, queue) = Default::default();
        NbdBackend {
            volumes,
            acl,
            open,
            placements,
            inherited_groups: RefCell::default(),
            admission_queue,
            running,
            recent_checks: RefCell::default(),
            queue,
            monitor: monitor.into(),
            busy_poll: busy_poll.into(),
            arrived: Cell::new(None),
            held_for_stop: RefCell::new(None),
            cuts: watch::Sender::default(),
            point_changes: watch::Sender::default(),
            unclosed: Unclosed::default(),
            unrecalled: RefCell::default(),
        }
    }

    /// The sessions that are to be saved.
    pub(super) fn unclosed_sessions(&self) -> watch::Receiver<UnclosedSessions> {
        self.unclosed.subscribe()
    }

    /// Tells the logs of the sessions that an earlier run has lost. It must precede any connection.
    pub(super) fn recall(&self, run: Incarnation, earlier: UnclosedSessions) {
        self.unrecalled.replace(self.unclosed.begin(run, earlier));
        self.recall_listed();
    }

    /// Recalls the lost sessions whose volumes are listed by now. The cached directory may lack some.
    fn recall_listed(&self) {
        if self.unrecalled.borrow().is_empty() {
            return;
        }
        let directory = self.volumes.current();
        let listings: HashMap<_, _> =
            directory.volumes.iter().map(|(name, it)| (it.address.volume, (name, it))).collect();
        let deleted: HashSet<_> = directory.deleted.iter().map(|(_, volume)| *volume).collect();
        for volume in self.unrecalled.take() {
            if let Some((name, listing)) = listings.get(&volume) {
                self.placement(listing);
                self.open_volume(name.as_str(), listing.address).recall_sessions();
            } else if !deleted.contains(&volume) {
                self.unrecalled.borrow_mut().push(volume);
            }
        }
    }

    /// From now on, saves the points in `file` whenever the state machine asks, and answers it.
    pub(super) fn keep_points(&self, mut file: PointsFile) {
        let (mut asked, queue) = (self.point_changes.subscribe(), self.queue.clone());
        spawn_local(async move {
            while asked.changed().await.is_ok() {
                let changes = asked.borrow_and_update().clone();
                file.save(changes).await;
                queue.push(GatewayInput::PointsSaved);
            }
        });
    }

    /// Passes on the placements of the groups that an earlier run has written to, now or once
    /// they are listed.
    pub(super) fn follow_groups_of(&self, points: &Acknowledged) {
        let groups = points.keys().map(|(group, _)| *group).collect();
        self.inherited_groups.borrow_mut().clone_from(&groups);
        self.update_idle_placements(groups, &self.volumes.current());
    }

    /// The cuts that are to be saved.
    pub(super) fn cuts(&self) -> watch::Receiver<Cuts> {
        self.cuts.subscribe()
    }

    /// Submits no more requests, and returns when the writes under way have been answered. A host
    /// would otherwise send them again after the restart, and they would take effect twice.
    pub(super) async fn stop(&self) {
        self.held_for_stop.replace(Some(Vec::new()));
        while self.running.borrow().values().any(|running| running.writes) {
            sleep(STOP_POLL_INTERVAL).await;
        }
        sleep(STOP_DELAY).await;
    }

    /// Applies each change of the directory to the volumes that have connections.
    pub(super) async fn follow_directory(self: Rc<NbdBackend>) {
        let mut volumes = self.volumes.clone();
        while volumes.changed().await {
            self.recall_listed();
            let directory = volumes.current();
            self.unclosed.forget_volumes(directory.deleted.iter().map(|(_, volume)| *volume));
            let mut idle = self.inherited_groups.borrow().clone();
            idle.extend(self.placements.borrow().keys());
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
            self.update_idle_placements(idle, &directory);
        }
    }

    /// The network closes the connections of the `revoked` peers before it next reads from any.
    pub(super) async fn follow_removals(
        self: Rc<NbdBackend>,
        mut revoked: watch::Receiver<BTreeSet<Peer>>,
    ) {
        let node = |peer: &Peer| if let Peer::Node(node) = peer { Some(*node) } else { None };
        // The points on disk may be from before the last removal.
        revoked.mark_changed();
        while revoked.changed().await.is_ok() {
            let nodes = revoked.borrow_and_update().iter().filter_map(node).collect();
            self.queue.push(GatewayInput::Removed(nodes));
        }
    }

    /// Stays connected to the nodes of `site` that have a volume which any client may use here. A
    /// site that only stands by would otherwise find a broken path when the other is lost. A host
    /// with a certificate may come to any gateway, so every attached volume counts.
    pub(super) async fn keep_connected(self: Rc<NbdBackend>, site: Site) {
        let (mut volumes, mut kept) = (self.volumes.clone(), BTreeSet::new());
        loop {
            let nodes: BTreeSet<_> = {
                let directory = volumes.current();
                let usable = directory
                    .volumes
                    .values()
                    .filter(|it| self.acl.allows(it, None) || !it.hosts.is_empty());
                let copies = usable.flat_map(|listing| {
                    listing.placements.iter().filter(|it| it.shard == listing.address.shard)
                });
                copies.filter(|it| it.site == site).map(|it| it.node).collect()
            };
            if nodes != kept {
                kept.clone_from(&nodes);
                self.queue.push(GatewayInput::KeepConnected(nodes));
            }
            if !volumes.changed().await {
                return;
            }
        }
    }

    /// Updates the placements of groups that have no connections. Otherwise the state machine would
    /// keep dialling nodes that those groups have left.
    fn update_idle_placements(&self, mut idle: HashSet<GroupId>, directory: &Directory) {
        let mut listings = directory.volumes.values();
        while !idle.is_empty()
            && let Some(listing) = listings.next()
        {
            if idle.remove(&listing.address.group) {
                self.placement(listing);
            }
        }
        for emptied in idle {
            if self.placements.borrow_mut().remove(&emptied).is_some() {
                self.queue.push(GatewayInput::Placements(emptied, Vec::new()));
            }
        }
    }

    fn follow_listing(&self, volume: &OpenVolume, listing: &Listing) {
        self.placement(listing);
        for handle in volume.handles() {
            handle.detached.set(!self.acl.allows(listing, handle.host.as_deref()));
            handle.follow_access(listing);
        }
    }

    fn open_volume(&self, name: &str, address: VolumeAddress) -> Rc<OpenVolume> {
        let mut open = self.open.borrow_mut();
        let known = open.entry(address.volume).or_default();
        known.upgrade().unwrap_or_else(|| {
            let volume =
                Rc::new(OpenVolume::new(name, address, self.queue.clone(), self.unclosed.clone()));
            *known = Rc::downgrade(&volume);
            volume
        })
    }

    /// Passes a listing's placements to the state machine, unless it has newer ones. A volume that
    /// the catalog has forgotten keeps its old listing while the group's placements change.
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

    /// Does what a request needs before its admission. For most requests that is nothing.
    async fn prepare(&self, handle: &ExportHandle, info: RequestInfo) -> Result<(), Failure> {
        handle.confirm_size(&self.volumes).await?;
        if !info.writes {
            return Ok(());
        }
        if !handle.has_written.replace(true) {
            self.finish_earlier_writes(handle);
        }
        handle.start_writing().await?;
        handle.renew_stamp(info.since, 0).await
    }

    /// Has a write that the log has refused for its stamp sent again, if its client still waits.
    fn confirm(&self, tag: Tag, stamp: WriterStamp) {
        let running = self.running.borrow();
        let Some((handle, write)) =
            running.get(&tag).and_then(|it| Some((it.handle.upgrade()?, it)))
        else {
            return self.queue.push(GatewayInput::Abandon(tag));
        };
        handle.volume.stamp.set(stamp);
        let probes = handle.probes() - write.probes_before + head_start(write.data_bytes);
        let check = spawn_local(async move {
            let now = tokio::time::Instant::now();
            handle.volume.queue.push(match handle.renew_stamp(now, probes).await {
                Ok(()) => GatewayInput::Confirmed(tag, handle.stamp()),
                Err(_) => GatewayInput::Abandon(tag),
            });
        });
        self.note_check(tag, check);
    }

    /// Ends a connection's hold on the stamp once the last of its writes has `finished`.
    fn release_stamp_after(&self, finished: &Running) {
        let is_alike = |other: &Running| other.writes && other.handle.ptr_eq(&finished.handle);
        if let Some(handle) = finished.handle.upgrade()
            && handle.stamps.has_held.get()
            && !self.running.borrow().values().any(is_alike)
        {
            handle.release_stamp();
        }
    }

    /// Has a write that has been held up sent, if its client still waits.
    fn check_host(&self, tag: Tag) {
        let Some(handle) = self.running.borrow().get(&tag).and_then(|it| it.handle.upgrade())
        else {
            return self.queue.push(GatewayInput::Abandon(tag));
        };
        let (client, queue) = (handle.client().clone(), self.queue.clone());
        let under_way = handle.writes_under_way.clone();
        let check = spawn_local(async move {
            // Each write that is under way will bring a reply, or come to need a check too.
            while under_way.get() > 0
                && client.checks_since_reply() >= SEPARATE_CHECKS_MAX
                && !client.was_seen_lately()
            {
                sleep(SHARED_CHECK_POLL_INTERVAL).await;
            }
            queue.push(match client.is_still_there().await {
                true => GatewayInput::HostChecked(tag),
                false => GatewayInput::Abandon(tag),
            });
        });
        self.note_check(tag, check);
    }

    fn note_check(&self, tag: Tag, check: JoinHandle<()>) {
        let write = &self.running.borrow()[&tag];
        write.check.set(Some(check));
        write.set_awaits_host(true);
        self.recent_checks.borrow_mut().push_back((tokio::time::Instant::now(), tag));
    }

    /// A host that has died answers no check, so its writes wait until they fail.
    fn set_aside_writes_of_silent_hosts(&self) {
        let (mut checks, mut running) =
            (self.recent_checks.borrow_mut(), self.running.borrow_mut());
        while let Some((_, tag)) = checks.pop_front_if(|(began, _)| began.elapsed() >= SLOW_CHECK) {
            if let Some(write) = running.get_mut(&tag).filter(|it| it.awaits_host.get()) {
                write.permit.set_aside();
            }
        }
    }

    /// Makes a connection's first write wait for the volume's running writes, if the same host has
    /// another connection to it. The host may have reconnected while its old connection still looks
    /// alive here, and an old write must not be applied after a new one.
    fn finish_earlier_writes(&self, handle: &ExportHandle) {
        let handles = handle.volume.handles();
        if handles.iter().filter(|other| other.host == handle.host).count() > 1 {
            let mut running = self.running.borrow_mut();
            let permits = running.values_mut().map(|running| &mut running.permit);
            permits
                .filter(|it| it.volume() == handle.volume.address.volume)
                .for_each(Permit::mark_abandoned);
        }
    }
}

impl Backend for NbdBackend {
    type Volume = Rc<ExportHandle>;
    type Permit = Permit;

    fn list(&self, host: Option<&str>) -> Vec<String> {
        let directory = self.volumes.current();
        let allowed = directory.volumes.iter().filter(|(_, it)| self.acl.allows(it, host));
        allowed.map(|(name, _)| name.to_string()).collect()
    }

    async fn find(&self, name: &str, host: Option<&str>) -> Option<Export<Rc<ExportHandle>>> {
        self.find_from(None, name, host).await
    }

    async fn find_from(
        &self,
        address: Option<IpAddr>,
        name: &str,
        host: Option<&str>,
    ) -> Option<Export<Rc<ExportHandle>>> {
        // The name may pass to another volume while the size is checked. It is then looked up again.
        for _ in 0..2 {
            let listing = self.volumes.find(name, |listing| self.acl.allows(listing, host)).await?;
            self.recall_listed();
            self.placement(&listing);
            let attachment = self.acl.attachment(&listing, host);
            let volume = self.open_volume(name, listing.address).handle(
                host,
                address,
                attachment,
                listing.access,
            );
            let size = volume.choose_size(listing.size, &self.volumes).await;
            if self.volumes.current().volumes.get(name)?.address == listing.address {
                return Some(Export { size, volume });
            }
        }
        None
    }

    fn check_size(&self, handle: &Rc<ExportHandle>) -> Result<(), &'static str> {
        match handle.is_size_in_doubt.get() {
            true => Err("the volume's size is not known now: no current copy serves this site, \
                         and the manager does not answer"),
            false => Ok(()),
        }
    }

    async fn open(&self, handle: &Rc<ExportHandle>) -> Result<(), &'static str> {
        handle.open().await.map_err(|failure| match failure {
            Failure::Unavailable => {
                "this exclusive volume takes no connection now: no current copy serves this site"
            }
            other => translate::reason(other),
        })
    }

    fn connected(&self, handle: &Rc<ExportHandle>, client: ClientProbe) {
        handle.client.get_or_init(|| client);
        if handle.unconfirmed_size.get().is_some() {
            spawn_local(ExportHandle::await_managers_word(
                Rc::downgrade(handle),
                self.volumes.clone(),
            ));
            spawn_local(ExportHandle::keep_confirming_size(
                Rc::downgrade(handle),
                self.volumes.clone(),
            ));
        }
    }

    fn lost(&self, handle: &Rc<ExportHandle>) {
        handle.end(Ending::Lost);
    }

    fn closed(&self, handle: &Rc<ExportHandle>, by_client: bool) {
        // Many programs close without `NBD_CMD_DISC`. On a shared volume that is not held against
        // them, or it would fence their gateway whenever the volume is made exclusive. But they close
        // when they have finished, and a proxy closes a connection that has been idle.
        let is_shared = handle.access.get().access() == Access::Shared;
        let is_idle = handle.last_admitted.get().is_none_or(|at| at.elapsed() >= PROXY_IDLE_MIN);
        handle.end(if by_client || is_shared && !is_idle {
            Ending::ByClient
        } else {
            Ending::WithoutDisconnect
        });
    }

    async fn permit(&self, handle: &Rc<ExportHandle>, info: RequestInfo) -> Permit {
        let mut ready = self.prepare(handle, info).await;
        let permit =
            self.admission_queue.admit(handle.volume.address, info, &handle.last_admitted).await;
        // This saves sending data that the log would refuse.
        if info.writes && ready.is_ok() {
            ready = handle.renew_stamp(info.since, 0).await;
        }
        handle.unready.set(ready.err());
        permit
    }

    fn is_overdue(&self, handle: &Rc<ExportHandle>, info: RequestInfo) -> bool {
        self.held_for_stop.borrow().is_none()
            && self.admission_queue.is_overdue(handle.volume.address, info)
    }

    fn refused(&self, info: RequestInfo) {
        let arrived = clock::now().before(info.since.elapsed());
        self.monitor.borrow_mut().answered(info.writes, arrived, None);
        self.monitor.borrow_mut().vitals.unserved += 1;
    }

    fn submit(
        &self,
        handle: &Rc<ExportHandle>,
        command: nbd::Command,
        reply: Reply,
        permit: Permit,
    ) {
        if let Some(held) = &mut *self.held_for_stop.borrow_mut() {
            return held.push((reply, permit));
        }
        let volume = &handle.volume;
        if volume.deleted.get() {
            return reply.send(translate::answer(Err(Failure::OutOfRange)));
        }
        if handle.detached.get() {
            return reply.send(translate::answer(Err(Failure::Fenced(Fenced::Detached))));
        }
        if let Some(failure) = handle.unready.take() {
            if failure == Failure::Unavailable {
                self.monitor.borrow_mut().vitals.unserved += 1;
            }
            self.monitor.borrow_mut().answered(
                translate::work(&command).0,
                clock::now().before(reply.waited()),
                None,
            );
            return reply.send(translate::answer(Err(failure)));
        }
        let tag = self.queue.new_tag();
        let arrived = self.arrived.get().unwrap_or_else(clock::now);
        self.arrived.set(Some(arrived));
        let (writes, data_bytes) = translate::work(&command);
        let stamp = if writes { handle.stamp() } else { WriterStamp::default() };
        let token = FencingToken { stamp, ..handle.token.get() };
        let (command, waited) = (translate::command(command, token), reply.waited());
        let running = Running {
            handle: Rc::downgrade(handle),
            reply,
            permit,
            arrived: arrived.before(waited),
            writes,
            data_bytes,
            probes_before: handle.probes(),
            was_left_early: false,
            check: Cell::new(None),
            awaits_host: Cell::new(false),
        };
        handle.writes_under_way.update(|count| count + usize::from(writes));
        self.running.borrow_mut().insert(tag, running);
        self.queue.push(GatewayInput::Request(tag, volume.address, command, waited));
    }

    fn abandon(&self, connection: ConnectionId) {
        for (&tag, running) in self.running.borrow_mut().iter_mut() {
            if running.reply.connection() == connection {
                running.permit.mark_abandoned();
                self.queue.push(GatewayInput::Abandon(tag));
            }
        }
    }
}

impl Environment<Gateway> for &NbdBackend {
    type Error = Infallible;

    fn poll_inputs(
        &mut self,
        _: &mut Gateway,
        cx: &mut Context<'_>,
        inputs: &mut Vec<GatewayInput>,
    ) -> Result<(), Infallible> {
        self.queue.drain_into(inputs, cx.waker());
        for input in inputs {
            if let GatewayInput::Abandon(tag) = input
                && let Some(running) = self.running.borrow_mut().get_mut(tag)
            {
                running.was_left_early |= running.reply.waited() < HOST_PATIENCE_MIN;
            }
            if let GatewayInput::HostChecked(tag) | GatewayInput::Confirmed(tag, _) = input
                && let Some(running) = self.running.borrow_mut().get_mut(tag)
            {
                running.set_awaits_host(false);
                running.permit.take_back();
            }
        }
        Ok(())
    }

    fn begin_turn(&mut self, now: Instant, gateway: &Gateway, network: &mut Network<Message>) {
        if self.arrived.take().is_some() {
            self.busy_poll.borrow_mut().worked();
        }
        self.admission_queue.set_resuming(gateway.is_resuming(now));
        self.monitor.borrow_mut().begin_turn(now, gateway, network);
    }

    fn output(&mut self, output: GatewayOutput) {
        let (tag, result, peer_wait) = match output {
            GatewayOutput::Done(tag, result, peer_wait) => (tag, result, peer_wait),
            GatewayOutput::Confirm(tag, stamp) => return self.confirm(tag, stamp),
            GatewayOutput::CheckHost(tag) => return self.check_host(tag),
            GatewayOutput::SaveCuts(cuts) => return drop(self.cuts.send_replace(cuts)),
            GatewayOutput::SavePoints(changes) => {
                return drop(self.point_changes.send_replace(changes));
            }
        };
        let Some(mut running) = self.running.borrow_mut().remove(&tag) else {
            return self.queue.answer_call(tag, result);
        };
        // A check that went on would use up bytes of the next reply.
        if let Some(check) = running.check.take() {
            check.abort();
        }
        if running.writes {
            // It no longer counts as under way.
            running.set_awaits_host(true);
            self.release_stamp_after(&running);
        }
        running.permit.note_peer_wait(peer_wait);
        if matches!(result, Err(Failure::Unavailable)) && !running.was_left_early {
            self.monitor.borrow_mut().vitals.unserved += 1;
        }
        let answer = translate::answer(result);
        let bytes = answer.is_ok().then_some(running.data_bytes);
        self.monitor.borrow_mut().answered(running.writes, running.arrived, bytes);
        running.reply.send(answer);
        self.busy_poll.borrow_mut().worked();
    }

    fn end_turn(&mut self) {
        self.set_aside_writes_of_silent_hosts();
        self.admission_queue.advance();
    }

    fn should_busy_poll(&mut self) -> bool {
        self.running.borrow().len() < BUSY_POLL_DEPTH_MAX
            && self.busy_poll.borrow_mut().should_poll()
    }
}

#[cfg(test)]
mod tests;
