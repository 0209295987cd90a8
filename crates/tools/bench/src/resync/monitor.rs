//! Follows a resync from the heal to the last admission, by `status` and by the link's counter.

use std::collections::BTreeMap;
use std::time::Duration;

use super::finding::remark;
use super::scenario::Scenario;
use super::testbed::Reading;

pub(super) struct Monitor<'a> {
    scenario: &'a Scenario<'a>,
    first: Reading,
    readings: Vec<Reading>,
    groups: BTreeMap<String, Progress>,
}

#[derive(Default)]
struct Progress {
    /// The bytes copied and remaining, as `status` last showed them. It omits them once in sync.
    bytes: u64,
    protected_after: Option<Duration>,
}

impl<'a> Monitor<'a> {
    pub(super) fn heal(scenario: &'a Scenario<'a>) -> anyhow::Result<Monitor<'a>> {
        if scenario.args.cold {
            scenario.testbed.evict();
        }
        let first = scenario.testbed.read_link()?;
        scenario.testbed.lab("heal")?;
        Ok(Monitor { scenario, first, readings: Vec::new(), groups: BTreeMap::new() })
    }

    pub(super) fn until_carried(&mut self, bytes: u64) -> anyhow::Result<()> {
        self.scenario
            .poll("the resync to get on", || Ok(self.sample()? || self.link_bytes() >= bytes))
    }

    pub(super) fn until_protected(mut self) -> anyhow::Result<Monitor<'a>> {
        self.scenario.poll("the resync to end", || self.sample())?;
        let mut times: Vec<_> = self.groups.values().filter_map(|it| it.protected_after).collect();
        times.sort();
        remark!("the groups were protected after {times:.1?}");
        Ok(self)
    }

    /// Returns whether every group is in sync.
    fn sample(&mut self) -> anyhow::Result<bool> {
        let groups = self.scenario.testbed.groups()?;
        self.readings.push(self.scenario.testbed.read_link()?);
        let elapsed = self.elapsed();
        for group in groups {
            let progress = self.groups.entry(group.name).or_default();
            if let Some(resync) = group.resync {
                progress.bytes = progress.bytes.max(resync.copied_bytes + resync.remaining_bytes);
            }
            let since = progress.protected_after.unwrap_or(elapsed);
            progress.protected_after = (group.state == "in-sync").then_some(since);
        }
        Ok(self.groups.values().all(|progress| progress.protected_after.is_some()))
    }

    pub(super) fn elapsed(&self) -> Duration {
        self.readings.last().map_or(Duration::ZERO, |last| last.at - self.first.at)
    }

    /// The bytes that have crossed the link from a to b, including the framing.
    pub(super) fn link_bytes(&self) -> u64 {
        self.readings.last().map_or(0, |last| last.bytes - self.first.bytes)
    }

    pub(super) fn status_bytes(&self) -> u64 {
        self.groups.values().map(|progress| progress.bytes).sum()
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
