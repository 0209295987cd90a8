//! Tells the state machine what the directory says: where the volumes are, and who may use them.

use std::collections::{BTreeSet, HashSet};
use std::rc::Rc;

use tokio::sync::watch;
use twinsite_api::sync::{Directory, Listing};
use twinsite_protocol::gateway::{Acknowledged, GatewayInput, HostEvent};
use twinsite_protocol::types::fence::Fenced;
use twinsite_protocol::types::ids::{GroupId, Peer, Site};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::outcome::Failure;

use super::Backend;
use super::handle::Target;

/// A group's placements, and the revision of the listing that they came from.
pub(super) type KnownPlacements = (u64, Vec<Placement>);

/// There is none if the volume has been deleted, even if another has its name now.
pub(super) fn listing_of<'a>(target: &Target, directory: &'a Directory) -> Option<&'a Listing> {
    directory.volumes.get(target.name.as_str()).filter(|it| it.address == target.address)
}

impl Backend {
    /// Passes on the placements of the groups that an earlier run has written to, now or once
    /// they are listed.
    pub(in crate::gateway) fn follow_groups_of(&self, points: &Acknowledged) {
        self.follow_passes();
        let groups = points.keys().map(|(group, _)| *group).collect();
        self.inherited_groups.borrow_mut().clone_from(&groups);
        self.update_idle_placements(groups, &self.volumes.current());
    }

    /// Applies each change of the directory to the connections.
    pub(in crate::gateway) async fn follow_directory(self: Rc<Backend>) {
        let mut volumes = self.volumes.clone();
        while volumes.changed().await {
            self.follow_passes();
            let directory = volumes.current();
            let mut idle = self.inherited_groups.borrow().clone();
            idle.extend(self.placements.borrow().keys());
            for (id, connection) in self.connections.borrow().iter() {
                if let Some(listing) = listing_of(&connection.target, &directory) {
                    idle.remove(&listing.address.group);
                    self.placement(listing);
                }
                let bar = self.bar(&connection.target, &directory);
                self.machine.tell(GatewayInput::Host(*id, HostEvent::Barred(bar)));
            }
            self.update_idle_placements(idle, &directory);
        }
    }

    /// Gives the state machine the directory's passes, unless it has them.
    pub(super) fn follow_passes(&self) {
        let mut directory = self.passes_from.borrow_mut();
        let directory = directory.borrow_and_update();
        if directory.has_changed() {
            let all = directory
                .volumes
                .values()
                .filter_map(|it| Some((it.address.group, it.pass.clone()?)));
            self.machine.tell(GatewayInput::Passes(all.collect()));
        }
    }

    /// Why the directory no longer lets a client use the volume that it has looked up.
    pub(super) fn bar(&self, target: &Target, directory: &Directory) -> Option<Failure> {
        if self.is_revoked(target) {
            return Some(Failure::Fenced(Fenced::Detached));
        }
        match listing_of(target, directory) {
            None => Some(Failure::OutOfRange),
            Some(listing)
                if self.acl.allows_for(target.purpose, listing, target.host.as_deref()) =>
            {
                None
            }
            Some(_) => Some(Failure::Fenced(Fenced::Detached)),
        }
    }

    fn is_revoked(&self, target: &Target) -> bool {
        target.host.as_ref().is_some_and(|host| self.revoked.contains(host))
    }

    /// The network closes the connections of the `revoked` peers before it next reads from any.
    /// A revoked name comes with the same news, and its host is barred.
    pub(in crate::gateway) async fn follow_removals(
        self: Rc<Backend>,
        mut revoked: watch::Receiver<BTreeSet<Peer>>,
    ) {
        let node = |peer: &Peer| if let Peer::Node(node) = peer { Some(*node) } else { None };
        // The points on disk may be from before the last removal.
        revoked.mark_changed();
        while revoked.changed().await.is_ok() {
            let nodes = revoked.borrow_and_update().iter().filter_map(node).collect();
            self.machine.tell(GatewayInput::Removed(nodes));
            for (id, connection) in self.connections.borrow().iter() {
                if self.is_revoked(&connection.target) {
                    let bar = Some(Failure::Fenced(Fenced::Detached));
                    self.machine.tell(GatewayInput::Host(*id, HostEvent::Barred(bar)));
                }
            }
        }
    }

    /// Stays connected to the nodes of `site` that have a volume which any client may use here. A
    /// site that only stands by would otherwise find a broken path when the other is lost. A host
    /// with a certificate may come to any gateway, so every attached volume counts.
    pub(in crate::gateway) async fn keep_connected(self: Rc<Backend>, site: Site) {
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
                copies.filter(|it| it.site == site).map(|it| it.node.disk()).collect()
            };
            if nodes != kept {
                kept.clone_from(&nodes);
                self.machine.tell(GatewayInput::KeepConnected(nodes));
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
                self.machine.tell(GatewayInput::Placements(emptied, Vec::new()));
            }
        }
    }

    /// Passes a listing's placements to the state machine, unless it has newer ones. A volume that
    /// the catalog has forgotten keeps its old listing while the group's placements change.
    pub(super) fn placement(&self, Listing { address, placements, revision, .. }: &Listing) {
        let mut told = self.placements.borrow_mut();
        if told.get(&address.group).is_some_and(|(newest, _)| newest > revision) {
            return;
        }
        let before = told.insert(address.group, (*revision, placements.clone()));
        if before.is_none_or(|(_, before)| before != *placements) {
            self.machine.tell(GatewayInput::Placements(address.group, placements.clone()));
        }
    }
}
