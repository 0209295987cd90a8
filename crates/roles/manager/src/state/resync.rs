//! Measures running resyncs, and divides the operator's bandwidth cap among the nodes that send.

use std::collections::HashSet;

use twinsite_api::admin::ResyncControl;
use twinsite_api::sync::NodeOrder;
use twinsite_protocol::types::ids::{GroupId, Lane, NodeId, Site};
use twinsite_protocol::types::layout::ResyncLimit;
use twinsite_protocol::types::status::{ResyncState, ResyncStatus};

use super::State;
use super::meter::Reading;
use super::orders::Subject;

pub(crate) fn is_moving(resync: &ResyncStatus) -> bool {
    matches!(resync.state, ResyncState::Comparing | ResyncState::Copying)
}

/// The sum of a group's resyncs.
pub(crate) fn reading<'a>(resyncs: impl Iterator<Item = &'a ResyncStatus>) -> Reading {
    resyncs.fold(Reading::default(), |sum, resync| Reading {
        copied_bytes: sum.copied_bytes.saturating_add(resync.copied_bytes),
        remaining_bytes: sum.remaining_bytes.saturating_add(resync.remaining_bytes),
    })
}

impl State {
    pub(super) fn set_resync_control(&mut self, control: ResyncControl) {
        self.resync_control = control;
        self.share_resync_cap();
    }

    /// Updates the group's rate meter. The meter exists only while a resync runs, so that time
    /// spent queued or paused does not lower the rate.
    pub(super) fn meter(&mut self, id: GroupId) {
        let copies = self.wanted.get(id).into_iter().flat_map(|group| self.reports.copies(group));
        let fresh = copies.filter(|copy| copy.is_fresh(self.now));
        let resyncs: Vec<_> = fresh.flat_map(|copy| &copy.status.resyncs).collect();
        if resyncs.iter().any(|resync| is_moving(resync)) {
            self.meters.entry(id).or_default().note(self.now, reading(resyncs.into_iter()));
        } else {
            self.meters.swap_remove(&id);
        }
    }

    /// Sends each lane its part of the cap. The lanes that send across the link split their site's
    /// cap equally. Every other lane gets the part that it would have if all were sending, so that
    /// it can start a resync while the manager is down.
    pub(super) fn share_resync_cap(&mut self) {
        let cap = self.resync_control.cap_bytes_per_second;
        let senders = if cap.is_some() { self.senders() } else { HashSet::new() };
        for site in Site::BOTH {
            let nodes = self.fleet.present().filter(|node| node.site == site);
            let lanes = Vec::from_iter(nodes.flat_map(|node| {
                (0..self.reports.lanes(node.id)).map(|lane| node.id.with_lane(Lane(lane)))
            }));
            let sending = lanes.iter().filter(|lane| senders.contains(lane)).count();
            for lane in &lanes {
                let parts = if senders.contains(lane) { sending } else { lanes.len() };
                let bytes_per_second = cap.map(|cap| (cap / parts as u64).max(1));
                let limit = ResyncLimit { paused: self.resync_control.paused, bytes_per_second };
                self.orders.tell(*lane, Subject::ResyncLimit, NodeOrder::ResyncLimit(limit));
            }
        }
    }

    /// The lanes that are sending resync data across the link. A silent node may still be sending,
    /// so old reports count.
    fn senders(&self) -> HashSet<NodeId> {
        let groups = self.meters.keys().filter_map(|id| self.wanted.get(*id));
        let copies = groups.flat_map(|group| self.reports.copies(group)).map(|copy| copy.status);
        let site_of = |node| self.fleet.get(node).map(|entry| entry.site);
        let sending = copies.filter(|copy| {
            let mut moving = copy.resyncs.iter().filter(|resync| is_moving(resync));
            moving.any(|resync| site_of(resync.joiner) != Some(copy.placement.site))
        });
        sending.map(|copy| copy.placement.node).collect()
    }
}
