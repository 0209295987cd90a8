//! Measures the data in a lane's volumes, for the manager.

use std::sync::Arc;
use std::time::{Duration, Instant};

use twinsite_api::sync::CopyUsage;
use twinsite_protocol::types::snapshot::SnapshotId;
use twinsite_storage::Usage;

const PERIOD_MIN: Duration = Duration::from_secs(1);
/// A large store is measured so rarely that this takes a hundredth of the time.
const IDLE_FACTOR: u32 = 100;

pub(super) struct UsageMeter {
    read: Arc<dyn Fn() -> Usage + Send + Sync>,
    due: Instant,
}

impl UsageMeter {
    pub(super) fn new(read: Arc<dyn Fn() -> Usage + Send + Sync>) -> UsageMeter {
        UsageMeter { read, due: Instant::now() }
    }

    pub(super) fn measure_if_due(&mut self) -> Option<Vec<CopyUsage>> {
        let began = Some(Instant::now()).filter(|now| *now >= self.due)?;
        let usage = (self.read)();
        let volumes = Vec::from_iter(usage.volumes());
        let copies = volumes.chunk_by(|one, other| one.group == other.group).map(|all| CopyUsage {
            group: all[0].group,
            volumes: all.iter().map(|it| (it.volume, usage.estimate_bytes(*it))).collect(),
            snapshots: Default::default(),
            is_freeing: false,
        });
        let mut copies = Vec::from_iter(copies);
        // One copy says it for the lane, so that the others' reports do not change with it.
        copies.iter_mut().take(1).for_each(|first| first.is_freeing = usage.is_freeing());
        for (snapshot, volume, bytes) in usage.snapshots() {
            let Ok(at) = copies.binary_search_by_key(&volume.group, |it| it.group) else {
                continue;
            };
            let (copy, id) = (&mut copies[at], SnapshotId::of(snapshot.volume, volume.volume));
            copy.volumes.entry(volume.volume).and_modify(|it| *it = it.saturating_sub(bytes));
            *copy.snapshots.entry(id).or_default() += bytes;
        }
        self.due = began + PERIOD_MIN.max(began.elapsed() * IDLE_FACTOR);
        Some(copies)
    }
}
