//! One look at everything, which all who watch share.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use serde::Serialize;
use twinsite_api::admin::{GroupState, GroupView, NodeView, ResyncPhase, Status};

use crate::manager::Manager;
use crate::ops::{inspect, nodes};

/// Taking a census holds up reports, so however many watch, there is at most one in this time.
const SHELF_LIFE: Duration = Duration::from_millis(900);

pub(crate) const STATES: [GroupState; 5] = {
    use GroupState::*;
    [Unavailable, SingleSite, Resyncing, Degraded, InSync]
};

pub(crate) struct Census {
    pub status: Status,
    pub totals: Totals,
    pub nodes: Vec<NodeView>,
}

/// Sums over the groups. Pairs are by site.
#[derive(Debug, Default, Serialize)]
pub(crate) struct Totals {
    pub states: BTreeMap<GroupState, usize>,
    pub serving: [usize; 2],
    /// By the site that alone holds the writes.
    pub at_risk: [Risk; 2],
    pub resync: Resyncs,
    pub with_warnings: usize,
    pub held: usize,
    pub without_witness: usize,
    pub volumes: usize,
    pub size_bytes: u64,
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct Risk {
    pub groups: usize,
    pub writes: u64,
    pub bytes: u64,
    /// The earliest.
    pub since: Option<String>,
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct Resyncs {
    pub phases: BTreeMap<ResyncPhase, usize>,
    pub remaining_bytes: u64,
    pub copied_bytes: u64,
    pub bytes_per_second: u64,
}

/// Holds the latest census.
#[derive(Default)]
pub(crate) struct Shelf(Mutex<Option<(Instant, Arc<Census>)>>);

impl Shelf {
    pub(crate) fn census(&self, manager: &Manager) -> Arc<Census> {
        let mut kept = self.0.lock().expect("nothing panics while it holds the shelf");
        kept.take_if(|(taken, _)| taken.elapsed() > SHELF_LIFE);
        kept.get_or_insert_with(|| (Instant::now(), Census::take(manager).into())).1.clone()
    }
}

impl Census {
    fn take(manager: &Manager) -> Census {
        let state = manager.state();
        let status = inspect::status(&state);
        let nodes = nodes::list(&state).nodes;
        drop(state);
        let mut totals = Totals::default();
        totals.states.extend(STATES.map(|state| (state, 0)));
        status.groups.iter().for_each(|group| totals.add(group));
        Census { status, totals, nodes }
    }
}

impl Totals {
    fn add(&mut self, group: &GroupView) {
        let grow = |sum: &mut u64, by| *sum = sum.saturating_add(by);
        *self.states.entry(group.state).or_default() += 1;
        group.serving_sites.iter().for_each(|site| self.serving[site.index()] += 1);
        self.with_warnings += usize::from(!group.warnings.is_empty());
        self.held += usize::from(!group.held_sites.is_empty());
        self.without_witness += usize::from(!group.witness_ready);
        self.volumes += group.volumes;
        grow(&mut self.size_bytes, group.size_bytes);
        if let Some(at_risk) = &group.at_risk {
            let risk = &mut self.at_risk[at_risk.site.index()];
            risk.groups += 1;
            grow(&mut risk.writes, at_risk.writes);
            grow(&mut risk.bytes, at_risk.bytes);
            if risk.since.as_ref().is_none_or(|since| at_risk.since < *since) {
                risk.since = Some(at_risk.since.clone());
            }
        }
        if let Some(resync) = &group.resync {
            *self.resync.phases.entry(resync.state).or_default() += 1;
            grow(&mut self.resync.remaining_bytes, resync.remaining_bytes);
            grow(&mut self.resync.copied_bytes, resync.copied_bytes);
            grow(&mut self.resync.bytes_per_second, resync.bytes_per_second.unwrap_or(0));
        }
    }
}

impl Resyncs {
    pub(crate) fn in_phase(&self, phase: ResyncPhase) -> usize {
        self.phases.get(&phase).copied().unwrap_or(0)
    }
}
