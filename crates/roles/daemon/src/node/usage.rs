//! Measures the data in a lane's volumes, for the manager.

use std::collections::BTreeMap;
use std::io;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use twinsite_api::sync::{CopyUsage, Figure};
use twinsite_formats::InForce;
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::types::snapshot::SnapshotId;
use twinsite_protocol::types::version::Version;
use twinsite_storage::Usage;

use super::space::Space;

const PERIOD_MIN: Duration = Duration::from_secs(1);
/// A large store is measured so rarely that this takes a hundredth of the time, or a fifth while hosts may
/// be waiting for space.
const IDLE_FACTOR: u32 = 100;
const IDLE_FACTOR_WHEN_SHORT: u32 = 5;

/// A measurement that takes longer goes into a later report.
const WAIT_MAX: Duration = Duration::from_millis(50);

/// It measures on a thread of its own, since that may wait for the disk.
pub(super) struct UsageMeter {
    space: Space,
    ask: SyncSender<bool>,
    /// Each comes with the time at which the next is due.
    results: Receiver<(Vec<CopyUsage>, Instant)>,
    /// It is `None` during a measurement.
    due: Option<Instant>,
    was_short: bool,
}

impl UsageMeter {
    pub(super) fn start(
        read: impl Fn(bool) -> Usage + Send + 'static,
        space: Space,
        in_force: InForce,
    ) -> io::Result<UsageMeter> {
        let ((ask, asked), (answer, results)) = (sync_channel(1), sync_channel(1));
        let disk = space.clone();
        let work = move || {
            // The group whose copy last said whether the lane is freeing space.
            let mut first = None;
            for is_short in asked {
                let began = Instant::now();
                let is_checked = is_short && in_force.get() >= Version::FACTS;
                let mut copies = measure(&read(is_short), first, is_checked);
                if in_force.get() < Version::TAGGED {
                    copies.iter_mut().for_each(CopyUsage::convert_to_19);
                }
                first = copies.first().map(|it| it.group);
                let factor = if is_short { IDLE_FACTOR_WHEN_SHORT } else { IDLE_FACTOR };
                let due = began + PERIOD_MIN.max(began.elapsed() * factor);
                // What is no longer said to be on its way back must show as free in the same report.
                disk.refresh().ok();
                answer.send((copies, due)).ok();
            }
        };
        std::thread::Builder::new().name("usage".into()).spawn(work)?;
        Ok(UsageMeter { space, ask, results, due: Some(Instant::now()), was_short: false })
    }

    pub(super) fn measure_if_due(&mut self) -> Option<Vec<CopyUsage>> {
        let is_short = self.space.last_seen().is_some_and(|disk| disk.free_bytes == 0);
        let mut wait = Duration::ZERO;
        if self.due.take_if(|due| *due <= Instant::now() || is_short && !self.was_short).is_some() {
            (self.was_short, wait) = (is_short, WAIT_MAX);
            self.ask.send(is_short).ok()?;
        }
        let (copies, due) = self.results.recv_timeout(wait).ok()?;
        self.due = Some(due);
        Some(copies)
    }
}

fn measure(usage: &Usage, last_first: Option<GroupId>, is_checked: bool) -> Vec<CopyUsage> {
    let mut copies = Copies::default();
    for volume in usage.volumes() {
        copies.of(volume.group).volumes.insert(volume.volume, usage.bytes(volume));
    }
    for (snapshot, volume, bytes) in usage.snapshots() {
        let (copy, id) = (copies.of(volume.group), SnapshotId::of(snapshot.volume, volume.volume));
        copy.volumes.entry(volume.volume).and_modify(|it| *it = it.saturating_sub(bytes));
        *copy.snapshots.entry(id).or_default() += bytes;
        if is_checked {
            copies.add(volume.group, Figure::UpTo(id), usage.bytes(snapshot));
            copies.add(volume.group, Figure::Replaced(id), usage.replaced_bytes(snapshot, volume));
        }
        if is_checked && bytes > 0 {
            copies.add(volume.group, Figure::Doubtful(id), usage.doubtful_bytes(snapshot, volume));
        }
    }
    for (volume, bytes) in usage.unshared() {
        if copies.of(volume.group).volumes.get(&volume.volume) != Some(&bytes) {
            copies.add(volume.group, Figure::Unshared(volume.volume), bytes);
        }
    }
    usage.staged().for_each(|(volume, bytes)| copies.add(volume.group, Figure::Staged, bytes));
    // One copy says it for the lane, so that the others' reports do not change with it.
    let first = copies.0.keys().next().copied().or(last_first);
    if let Some(first) = first.filter(|_| usage.is_freeing() || usage.returning_bytes() > 0) {
        copies.of(first).is_freeing = usage.is_freeing();
        copies.add(first, Figure::Returning, usage.returning_bytes());
    }
    copies.0.into_values().collect()
}

#[derive(Default)]
struct Copies(BTreeMap<GroupId, CopyUsage>);

impl Copies {
    fn of(&mut self, group: GroupId) -> &mut CopyUsage {
        let (volumes, snapshots, figures) = Default::default();
        self.0.entry(group).or_insert(CopyUsage {
            group,
            volumes,
            snapshots,
            is_freeing: false,
            figures,
        })
    }

    fn add(&mut self, group: GroupId, figure: Figure, bytes: u64) {
        *self.of(group).figures.entry(figure).or_default() += bytes;
    }
}
