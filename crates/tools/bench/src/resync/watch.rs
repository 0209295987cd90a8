//! Follows a resync from the heal to the last admission, by `status` and by the link's counter.

use std::collections::BTreeMap;
use std::time::Duration;

use super::finding::remark;
use super::scene::Scene;
use super::testbed::Reading;

pub(super) struct Watch<'a> {
    scene: &'a Scene<'a>,
    first: Reading,
    readings: Vec<Reading>,
    groups: BTreeMap<String, Course>,
}

#[derive(Default)]
struct Course {
    /// Copied and remaining, as last shown. `status` forgets both at the admission.
    bytes: u64,
    protected_after: Option<Duration>,
}

impl<'a> Watch<'a> {
    pub(super) fn heal(scene: &'a Scene<'a>) -> anyhow::Result<Watch<'a>> {
        let first = scene.testbed.read_link()?;
        scene.testbed.lab("heal")?;
        Ok(Watch { scene, first, readings: Vec::new(), groups: BTreeMap::new() })
    }

    pub(super) fn until_carried(&mut self, bytes: u64) -> anyhow::Result<()> {
        self.scene.poll("the resync to get on", || Ok(self.sample()? || self.link_bytes() >= bytes))
    }

    pub(super) fn until_protected(mut self) -> anyhow::Result<Watch<'a>> {
        self.scene.poll("the resync to end", || self.sample())?;
        let mut times: Vec<_> = self.groups.values().filter_map(|it| it.protected_after).collect();
        times.sort();
        remark!("the groups were protected after {times:.1?}");
        Ok(self)
    }

    /// Says whether every group is in sync.
    fn sample(&mut self) -> anyhow::Result<bool> {
        let groups = self.scene.testbed.groups()?;
        self.readings.push(self.scene.testbed.read_link()?);
        let elapsed = self.elapsed();
        for group in groups {
            let course = self.groups.entry(group.name).or_default();
            if let Some(resync) = group.resync {
                course.bytes = course.bytes.max(resync.copied_bytes + resync.remaining_bytes);
            }
            let since = course.protected_after.unwrap_or(elapsed);
            course.protected_after = (group.state == "in-sync").then_some(since);
        }
        Ok(self.groups.values().all(|course| course.protected_after.is_some()))
    }

    pub(super) fn elapsed(&self) -> Duration {
        self.readings.last().map_or(Duration::ZERO, |last| last.at - self.first.at)
    }

    /// Everything that has crossed from a to b, framing and all.
    pub(super) fn link_bytes(&self) -> u64 {
        self.readings.last().map_or(0, |last| last.bytes - self.first.bytes)
    }

    pub(super) fn status_bytes(&self) -> u64 {
        self.groups.values().map(|course| course.bytes).sum()
    }

    /// The link's bytes a second between the first and the last hundredth of them. That leaves out
    /// reconnecting and the last admission, which do not grow with the backlog.
    pub(super) fn link_rate(&self) -> f64 {
        let passing = |percent: u64| {
            let mark = self.first.bytes + self.link_bytes() * percent / 100;
            self.readings.iter().find(|reading| reading.bytes >= mark).unwrap_or(&self.first)
        };
        let (from, to) = (passing(1), passing(99));
        (to.bytes - from.bytes) as f64 / (to.at - from.at).as_secs_f64()
    }
}
