//! Derives the progress of a group's resync from the reports of its source copies.

use std::collections::BTreeMap;

use twinsite_api::admin::{Resync, ResyncPhase, SpaceShortage};
use twinsite_protocol::types::ids::NodeId;
use twinsite_protocol::types::status::{ReplicaStatus, ResyncState, ResyncStatus};

use super::GroupHealth;
use crate::state::{is_moving, reading};

impl<'a> GroupHealth<'a> {
    /// The group's resync, summed over its shards. `None` unless a source can reach some copy that
    /// is behind.
    pub(crate) fn resync(&self) -> Option<Resync> {
        let short_of_space = self.shortages();
        let shown = |phase| match phase {
            ResyncPhase::NoRoom if short_of_space.is_empty() => ResyncPhase::Queued,
            _ => phase,
        };
        let phases = self.resyncs().filter_map(|it| Some((shown(phase(it)?), it.joiner)));
        let (state, joiner) = phases.max()?;
        // All of a site's shards rejoin together, so the remaining bytes include the shards that
        // are queued.
        let sum = reading(self.resyncs());
        let rate = self.meter.and_then(|meter| meter.rate(self.now, sum));
        Some(Resync {
            state,
            to_site: self.group.holders().find(|placement| placement.node == joiner)?.site,
            remaining_bytes: sum.remaining_bytes,
            copied_bytes: sum.copied_bytes,
            comparing: self.resyncs().any(|resync| resync.state == ResyncState::Comparing),
            bytes_per_second: rate.map(|rate| rate.bytes_per_second),
            seconds_left: rate
                .filter(|_| state == ResyncPhase::Copying)
                .and_then(|it| it.seconds_left),
            short_of_space,
        })
    }

    pub(crate) fn is_catching_up(&self) -> bool {
        self.resyncs().any(is_moving)
    }

    pub(crate) fn is_catching_up_on(&self, node: NodeId) -> bool {
        self.resyncs().any(|resync| resync.joiner.shares_disk_with(node) && is_moving(resync))
    }

    /// Whether `node` cannot catch up because its disk is short of space.
    pub(crate) fn has_no_room(&self, node: NodeId) -> bool {
        self.resyncs()
            .any(|resync| resync.joiner == node && phase(resync) == Some(ResyncPhase::NoRoom))
    }

    /// If some lane of `node` is short of space, the bytes that all its lanes have staged and are known
    /// to need.
    pub(crate) fn room_wanted_on(&self, node: NodeId) -> Option<u64> {
        let all = || self.resyncs().filter(|resync| resync.joiner.shares_disk_with(node));
        let needed = |resync: &ResyncStatus| match resync.state {
            ResyncState::NoRoom { needed, .. } => Some(needed),
            _ => None,
        };
        let needed = all().filter_map(needed).reduce(u64::saturating_add)?;
        Some(needed.saturating_add(reading(all()).copied_bytes))
    }

    /// Whether a source lists `node` as away. The source's report may be older than the joiner's,
    /// so the resync may have begun all the same.
    pub(crate) fn may_have_begun_to_catch_up(&self, node: NodeId) -> bool {
        self.resyncs().any(|resync| resync.joiner == node && resync.state == ResyncState::Away)
    }

    /// Whether the source of `node` has had time to reach it, and does not.
    pub(crate) fn is_cut_off(&self, node: NodeId) -> bool {
        let is_away = |it: &ResyncStatus| it.joiner == node && it.state == ResyncState::Away;
        let misses = |it: &&ReplicaStatus| {
            it.resyncs.iter().any(is_away) && !it.within_reach.contains(&node)
        };
        self.may_have_begun_to_catch_up(node) && self.copies.iter().any(misses)
    }

    /// Describes the resync of the copy on `node`, if its source can reach it.
    pub(super) fn progress_of(&self, node: NodeId) -> Option<&'static str> {
        let phase = self.resyncs().filter(|resync| resync.joiner == node).find_map(phase)?;
        Some(match phase {
            ResyncPhase::Queued => "waits its turn to catch up",
            ResyncPhase::Paused => "is behind, and resync is paused",
            ResyncPhase::Copying | ResyncPhase::Comparing => "is catching up",
            ResyncPhase::NoRoom => "is short of space to catch up",
        })
    }

    fn resyncs(&self) -> impl Iterator<Item = &'a ResyncStatus> {
        let sources = self.copies.iter().filter(|copy| self.is_member(copy.placement.node));
        sources.flat_map(|copy| &copy.resyncs).filter(|resync| !self.is_member(resync.joiner))
    }

    /// What each node lacks, over all its lanes. That is not known while one of them is still compared.
    fn shortages(&self) -> Vec<SpaceShortage> {
        let mut disks = BTreeMap::<_, (u64, u64)>::new();
        for resync in self.resyncs() {
            if let ResyncState::NoRoom { needed, free } = resync.state {
                let sum = disks.entry(resync.joiner.disk()).or_default();
                *sum = (sum.0.saturating_add(needed), sum.1.max(free));
            }
        }
        for resync in self.resyncs().filter(|it| it.state == ResyncState::Comparing) {
            disks.remove(&resync.joiner.disk());
        }
        let shortage = |(disk, (needed_bytes, free_bytes))| SpaceShortage {
            node: self.fleet.name(disk),
            needed_bytes,
            free_bytes,
        };
        // The lanes of a source learn one after another that the group does not fit.
        disks.into_iter().map(shortage).filter(|it| it.needed_bytes > it.free_bytes).collect()
    }
}

fn phase(resync: &ResyncStatus) -> Option<ResyncPhase> {
    match resync.state {
        ResyncState::Away => None,
        ResyncState::Queued => Some(ResyncPhase::Queued),
        ResyncState::Paused => Some(ResyncPhase::Paused),
        ResyncState::Copying => Some(ResyncPhase::Copying),
        ResyncState::Comparing => Some(ResyncPhase::Comparing),
        ResyncState::NoRoom { .. } => Some(ResyncPhase::NoRoom),
    }
}
