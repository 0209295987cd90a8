//! The console's page of groups.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use twinsite_api::admin::{Condition, GroupState, GroupView, Status};
use twinsite_api::advice;

use super::capture::StatusCapture;
use super::figures::{Figures, Order};
use super::overview::Page;

/// A group's state as the console shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Shown {
    /// The manager does not hear copies that may well be serving.
    Unknown,
    #[serde(untagged)]
    Known(GroupState),
}

impl Shown {
    /// The state of each of the status's groups, in their order.
    pub(super) fn of_all(status: &Status) -> Vec<Shown> {
        let is_deaf = advice::hears_no_node(status);
        let shown = |group: &GroupView| {
            let mut silent = group.copies.iter().filter(|it| it.condition == Condition::Silent);
            let is_unseen = is_deaf || silent.any(|it| it.heard_by_witness && !it.missing);
            if is_unseen { Shown::Unknown } else { Shown::Known(group.state) }
        };
        status.groups.iter().map(shown).collect()
    }
}

/// What is most at risk comes first.
pub(super) fn rank(group: &GroupView) -> impl Ord + use<> {
    let at_risk = group.at_risk.as_ref().map(|it| (it.bytes, it.writes));
    let needs_attention = [
        !group.warnings.is_empty(),
        group.diverged_bytes > 0,
        !group.held_sites.is_empty(),
        !group.fenced_volumes.is_empty(),
    ];
    Reverse((group.state, at_risk, needs_attention))
}

#[derive(Serialize)]
pub(super) struct Row<'a> {
    #[serde(flatten)]
    pub group: &'a GroupView,
    pub shown: Shown,
    used_bytes: Option<u64>,
    figures: Figures,
}

pub(super) fn rows(capture: &StatusCapture) -> impl Iterator<Item = Row<'_>> {
    capture.status.groups.iter().zip(&capture.shown).map(|(group, shown)| Row {
        group,
        shown: *shown,
        used_bytes: capture.used_by_group.get(&group.name).copied(),
        figures: capture.activity.groups.get(&group.name).copied().unwrap_or_default(),
    })
}

/// `is_found` says whether the name of a group or of one of its nodes matches the search.
pub(super) fn page(
    capture: &StatusCapture,
    state: Option<Shown>,
    is_found: impl Fn(&str) -> bool,
    order: Order,
    offset: usize,
) -> Page<Row<'_>> {
    let mut matches = Vec::from_iter(rows(capture).filter(|Row { group, shown, .. }| {
        state.is_none_or(|it| it == *shown)
            && (is_found(group.name.as_str()) || group.copies.iter().any(|it| is_found(&it.node)))
    }));
    if order != Order::Risk {
        matches.sort_by_key(|it| {
            (order.key(&it.figures, it.used_bytes, it.group.size_bytes), &it.group.name)
        });
    }
    Page::of(matches, offset, |row| row)
}
