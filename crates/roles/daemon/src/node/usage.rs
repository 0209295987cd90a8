//! Measures the data in a lane's volumes, for the manager.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use twinsite_api::sync::{CopyUsage, Figure};
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::types::snapshot::SnapshotId;
use twinsite_storage::Usage;

const PERIOD_MIN: Duration = Duration::from_secs(1);
/// A large store is measured so rarely that this takes a hundredth of the time.
const IDLE_FACTOR: u32 = 100;

pub(super) struct UsageMeter {
    read: Arc<dyn Fn() -> Usage + Send + Sync>,
    due: Instant,
    /// The group whose copy last said whether the lane is freeing space.
    first: Option<GroupId>,
}

impl UsageMeter {
    pub(super) fn new(read: Arc<dyn Fn() -> Usage + Send + Sync>) -> UsageMeter {
        UsageMeter { read, due: Instant::now(), first: None }
    }

    pub(super) fn measure_if_due(&mut self) -> Option<Vec<CopyUsage>> {
        let began = Some(Instant::now()).filter(|now| *now >= self.due)?;
        let copies = measure(&(self.read)(), self.first);
        self.first = copies.first().map(|it| it.group);
        self.due = began + PERIOD_MIN.max(began.elapsed() * IDLE_FACTOR);
        Some(copies)
    }
}

fn measure(usage: &Usage, last_first: Option<GroupId>) -> Vec<CopyUsage> {
    let mut copies = Copies::default();
    for volume in usage.volumes() {
        copies.of(volume.group).volumes.insert(volume.volume, usage.estimate_bytes(volume));
    }
    for (snapshot, volume, bytes) in usage.snapshots() {
        let (copy, id) = (copies.of(volume.group), SnapshotId::of(snapshot.volume, volume.volume));
        copy.volumes.entry(volume.volume).and_modify(|it| *it = it.saturating_sub(bytes));
        *copy.snapshots.entry(id).or_default() += bytes;
        copies.add(volume.group, Figure::UpTo(id), usage.estimate_bytes(snapshot));
        copies.add(volume.group, Figure::Replaced(id), usage.replaced_bytes(snapshot, volume));
        if bytes > 0 {
            copies.add(volume.group, Figure::Doubtful(id), usage.doubtful_bytes(snapshot, volume));
        }
    }
    for (volume, bytes) in usage.unshared() {
        if copies.of(volume.group).volumes.get(&volume.volume) != Some(&bytes) {
            copies.add(volume.group, Figure::Unshared(volume.volume), bytes);
        }
    }
    usage.staged().for_each(|(volume, bytes)| copies.add(volume.group, Figure::Staged, bytes));
    if let Some(group) = last_first.filter(|_| copies.0.is_empty() && usage.is_freeing()) {
        copies.of(group);
    }
    // One copy says it for the lane, so that the others' reports do not change with it.
    copies.0.values_mut().take(1).for_each(|first| first.is_freeing = usage.is_freeing());
    copies.0.into_values().collect()
}

#[derive(Default)]
struct Copies(BTreeMap<GroupId, CopyUsage>);

impl Copies {
    fn of(&mut self, group: GroupId) -> &mut CopyUsage {
        let (volumes, snapshots) = Default::default();
        self.0.entry(group).or_insert(CopyUsage { group, volumes, snapshots, is_freeing: false })
    }

    fn add(&mut self, group: GroupId, figure: Figure, bytes: u64) {
        *self.of(group).volumes.entry(figure.key()).or_default() += bytes;
    }
}
