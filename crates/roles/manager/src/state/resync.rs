//! Measures running resyncs, and divides the operator's bandwidth cap among the nodes that send.

use std::collections::BTreeMap;

use twinsite_api::admin::ResyncControl;
use twinsite_api::sync::NodeOrder;
use twinsite_protocol::types::ids::{GroupId, Lane, Site};
use twinsite_protocol::types::layout::ResyncLimit;
use twinsite_protocol::types::status::{ResyncState, ResyncStatus};

use super::State;
use super::cap_shares::{self, Stream};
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
        is_comparing: sum.is_comparing || resync.state == ResyncState::Comparing,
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
        let fresh = Vec::from_iter(copies.filter(|it| it.is_fresh(self.now)).map(|it| it.status));
        let resyncs = || fresh.iter().flat_map(|copy| &copy.resyncs);
        if !resyncs().any(is_moving) {
            self.meters.swap_remove(&id);
            return;
        }
        let senders = Vec::from_iter(fresh.iter().map(|it| it.placement.node.disk()));
        let meter = self.meters.entry(id).or_default();
        meter.note(self.now, reading(resyncs()));
        let mut before = std::mem::take(&mut meter.by_sender);
        for (sender, _) in
            senders.iter().zip(&fresh).filter(|(_, it)| it.resyncs.iter().any(is_moving))
        {
            meter.by_sender.entry(*sender).or_insert_with(|| {
                let copies = senders.iter().zip(&fresh).filter(|(it, _)| *it == sender);
                let mut meter = before.remove(sender).unwrap_or_default();
                meter.note(self.now, reading(copies.flat_map(|(_, it)| &it.resyncs)));
                meter
            });
        }
    }

    /// Sends each lane its part of the cap. Those that send [share](super::cap_shares) their site's cap.
    /// Every other lane gets the part that it would have if all were sending, so that it can start a
    /// resync while the manager is down.
    pub(super) fn share_resync_cap(&mut self) {
        let ResyncControl { paused, cap_bytes_per_second: cap, share_percent, .. } =
            self.resync_control;
        for site in Site::BOTH {
            let shares = cap.map(|cap| cap_shares::of(cap, &self.streams_from(site)));
            let nodes = self.fleet.present().filter(|node| node.site == site);
            let lanes = Vec::from_iter(nodes.flat_map(|node| {
                (0..self.reports.lanes(node.id)).map(|lane| node.id.with_lane(Lane(lane)))
            }));
            let lanes = Vec::from_iter(lanes.into_iter().map(|it| (it.disk(), it)));
            for pool in lanes.chunk_by(|one, other| one.0 == other.0) {
                let share = shares.as_ref().and_then(|shares| shares.get(&pool[0].0));
                let part = share.map(|share| share / pool.len() as u64);
                let bytes_per_second =
                    cap.map(|cap| part.unwrap_or(cap / lanes.len() as u64).max(1));
                let limit =
                    ResyncLimit { paused, bytes_per_second, has_share: share_percent.is_some() };
                for (_, lane) in pool {
                    self.orders.tell(*lane, Subject::ResyncLimit, NodeOrder::ResyncLimit(limit));
                }
            }
        }
    }

    /// What the nodes of a site are sending. A silent node may still be sending, so old reports count.
    fn streams_from(&self, site: Site) -> Vec<Stream> {
        let mut streams = BTreeMap::new();
        for (&group, meter) in &self.meters {
            let copies = self.wanted.get(group).into_iter().flat_map(|it| self.reports.copies(it));
            for copy in copies.map(|it| it.status).filter(|it| it.placement.site == site) {
                let sender = copy.placement.node.disk();
                for resync in copy.resyncs.iter().filter(|resync| is_moving(resync)) {
                    let stream = streams.entry((group, sender)).or_insert_with(|| {
                        let rate =
                            meter.by_sender.get(&sender).and_then(|it| it.last_rate(self.now));
                        Stream { sender, crosses_link: false, remaining_bytes: 0, rate }
                    });
                    stream.crosses_link |=
                        self.fleet.get(resync.joiner).is_none_or(|it| it.site != site);
                    stream.remaining_bytes =
                        stream.remaining_bytes.saturating_add(resync.remaining_bytes);
                }
            }
        }
        streams.into_values().collect()
    }
}
