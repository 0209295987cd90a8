//! The top of the console: the advice that `twinsite status` gives, and what only the map shows.

use serde::Serialize;
use twinsite_api::admin::GroupState;
use twinsite_api::advice::{self, Advice, ClusterContext};
use twinsite_api::words::count;

use super::capture::StatusCapture;
use super::map::PathState;

#[derive(Debug, Serialize)]
pub(crate) struct Notice {
    severity: Severity,
    title: String,
    advice: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
enum Severity {
    Critical,
    Warning,
    Good,
}

/// Returns at least one notice, with the most urgent first.
pub(super) fn of(capture: &StatusCapture) -> Vec<Notice> {
    let mut all = advice::of(&capture.status, ClusterContext::of(&capture.status));
    // A cause comes before its effect.
    let effect = all.iter().position(|it| it.headline == advice::WITNESS_NOT_READY);
    let place = effect.unwrap_or(all.len());
    all.splice(place..place, witness_path(capture));
    all.extend(exposure(capture));
    if all.is_empty() {
        all.extend(lack_of_copies(capture));
    }
    let mut notices = Vec::from_iter(all.into_iter().map(|advice| Notice {
        severity: if advice.urgent { Severity::Critical } else { Severity::Warning },
        title: advice.headline,
        advice: advice.text,
    }));
    notices.sort_by_key(|notice| notice.severity);
    if notices.is_empty() {
        let advice = match capture.totals.groups {
            0 => "There are no groups yet. `twinsite group create` makes one.",
            _ => "Every group is in sync, and could survive the loss of either site.",
        };
        let (title, advice) = ("All is well".into(), advice.into());
        notices.push(Notice { severity: Severity::Good, title, advice });
    }
    notices
}

fn witness_path(StatusCapture { map, status, .. }: &StatusCapture) -> Option<Advice> {
    let cut_off = map.sites.iter().find(|site| site.to_witness.state == PathState::Down)?;
    status.roles.witnesses.iter().any(|witness| witness.reachable).then(|| {
        Advice::non_urgent(
            format!("Site {} cannot reach the witness", cut_off.site),
            "It could not carry on alone. Mend that path before any maintenance.",
        )
    })
}

fn exposure(StatusCapture { status, .. }: &StatusCapture) -> Option<Advice> {
    let exposed = status.groups.iter().filter(|group| group.at_risk.is_some()).count();
    (exposed > 0).then(|| {
        Advice::non_urgent(
            format!("One site alone holds the newest writes of {}", count(exposed as u64, "group")),
            "Losing that site before the other has caught up would lose them.",
        )
    })
}

fn lack_of_copies(StatusCapture { totals, .. }: &StatusCapture) -> Option<Advice> {
    let lacking = (totals.groups - totals.states[&GroupState::InSync]) as u64;
    let headline = format!("A copy is missing or behind in {}", count(lacking, "group"));
    (lacking > 0).then(|| Advice::non_urgent(headline, "The list below says why."))
}
