//! The summary at the top of `twinsite status`.

use std::collections::BTreeMap;

use serde::Serialize;
use twinsite_api::admin::{AtRisk, GroupState, Status};
use twinsite_api::advice::{self, ClusterContext};
use twinsite_protocol::types::ids::Site;

#[derive(Serialize)]
pub(crate) struct Summary {
    pub health: Health,
    pub states: BTreeMap<GroupState, u64>,
    pub serving: Serving,
    /// The writes at risk at each site that alone holds some, dated from the earliest of its
    /// splits.
    pub at_risk: Vec<AtRisk>,
    /// The advice, with the most urgent first.
    pub advice: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Health {
    Ok,
    /// Nothing is amiss but what planned maintenance explains. Writes may be at risk.
    Maintenance,
    /// Both sites have every write, but something needs attention.
    Warning,
    /// Some group is current at one site only.
    AtRisk,
    /// Some group does not serve.
    Down,
    /// No node reports.
    Unknown,
}

/// The numbers of groups, by the sites that are known to serve them.
#[derive(Default, Serialize)]
pub(crate) struct Serving {
    pub both: u64,
    /// The groups of which each site has only some shards.
    pub part_each: u64,
    pub only_a: u64,
    pub only_b: u64,
    pub neither: u64,
}

impl Summary {
    pub(super) fn of(status: &Status, context: ClusterContext) -> Summary {
        let (mut states, mut serving) = (BTreeMap::new(), Serving::default());
        for group in &status.groups {
            *states.entry(group.state).or_default() += 1;
            *match group.serving_sites[..] {
                [] => &mut serving.neither,
                [_, _] if group.needs_both_sites => &mut serving.part_each,
                [Site::A] => &mut serving.only_a,
                [Site::B] => &mut serving.only_b,
                _ => &mut serving.both,
            } += 1;
        }
        let advice = advice::of(status, context);
        let health = match states.keys().max() {
            _ if advice::hears_no_node(status) => Health::Unknown,
            Some(GroupState::Unavailable) => Health::Down,
            _ if serving.neither > 0 => Health::Down,
            _ if advice::is_only_maintenance(status, &advice) => Health::Maintenance,
            Some(GroupState::SingleSite | GroupState::Resyncing) => Health::AtRisk,
            Some(GroupState::InSync) | None if advice.is_empty() => Health::Ok,
            _ => Health::Warning,
        };
        let at_risk = Site::BOTH.into_iter().filter_map(|site| at_risk(status, site)).collect();
        let advice = advice.into_iter().map(|it| it.text).collect();
        Summary { health, states, serving, at_risk, advice }
    }
}

fn at_risk(status: &Status, site: Site) -> Option<AtRisk> {
    let all = status.groups.iter().filter_map(|group| group.at_risk_at(site).cloned());
    all.reduce(|sum, one| AtRisk {
        since: sum.since.min(one.since),
        writes: sum.writes.saturating_add(one.writes),
        bytes: sum.bytes.saturating_add(one.bytes),
        site: Some(site),
    })
}
