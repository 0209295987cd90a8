//! `twinsite group promote` for many groups, with one summary of what they give up.

use std::collections::BTreeSet;

use serde_json::json;
use twinsite_api::admin::{Bulk, Client, Failure, GroupLoss, Promote, Promotions};
use twinsite_protocol::types::ids::Site;

use super::promote::{describe_loss, not_accepted};
use crate::output::{Format, count, sites, some_of};
use crate::selection::{Selection, require_no_failure};
use crate::size;

pub(super) fn run(
    client: &Client,
    selection: &Selection,
    request: Promote,
    format: Format,
) -> anyhow::Result<()> {
    let (names, site) = (selection.groups(client)?, request.site);
    if selection.dry_run || !request.accept_data_loss {
        let (names, mut losses) = (BTreeSet::from_iter(names), client.losses()?);
        losses.retain(|group| names.contains(&group.name));
        losses.iter_mut().for_each(|it| it.loss.narrow_to(&request));
        format.print(&json!({"selected": losses}), |_| {
            let serving = count((names.len() - losses.len()) as u64, "group");
            let stopped = count(losses.len() as u64, "group");
            format!(
                "{stopped} would be promoted at site {site}, and {serving} left alone as serving.{}",
                summary(&losses, site)
            )
        })?;
        let plans = Vec::from_iter(losses.iter().filter_map(|it| it.loss.plan(site)));
        return if selection.dry_run { Ok(()) } else { Err(not_accepted(&plans)) };
    }
    let mut all = client.promote_groups(&Bulk { names, request })?;
    let named = all.serving.extract_if(.., |it| selection.names(&it.name));
    all.failed.extend(named.map(|it| Failure {
        error: format!("it serves at site {}, and was left alone", sites(&it.serving_sites)),
        name: it.name,
    }));
    format.print(&all, |all| outcome(all, site))?;
    require_no_failure("group", &all.failed)
}

fn outcome(Promotions { promoted, serving, .. }: &Promotions, site: Site) -> String {
    let number = count(promoted.len() as u64, "group");
    let mut text = format!("Promoted {number} at site {site}.{}", summary(promoted, site));
    let (here, elsewhere): (Vec<_>, _) =
        serving.iter().partition(|it| it.serving_sites.contains(&site));
    for (groups, place) in [(here, "there"), (elsewhere, "only at the other site")] {
        if !groups.is_empty() {
            let names = some_of(groups.iter().map(|it| it.name.as_str()));
            text += &format!("\nLeft alone, as serving {place}: {names}.");
        }
    }
    text
}

/// Sums the writes that are given up, and describes in full each group that loses more than those.
fn summary(groups: &[GroupLoss], site: Site) -> String {
    let (mut lines, mut details) = (Vec::new(), Vec::new());
    let (mut exposed, mut whole, mut unknown) = (Vec::new(), Vec::new(), Vec::new());
    for GroupLoss { name, loss } in groups {
        match (loss.plan(site), &loss.exposure) {
            (Some(plan), _) if !plan.is_plain() => details.push(describe_loss(name, loss, site)),
            (Some(plan), _) if plan.loses_nothing() => whole.push(name.as_str()),
            (_, Some(at_risk)) => exposed.push((name.as_str(), at_risk)),
            (_, None) => unknown.push(name.as_str()),
        }
    }
    if let Some(since) = exposed.iter().map(|(_, at_risk)| &at_risk.since).min() {
        lines.push(format!(
            "Given up: what {} wrote alone, since {since} at the earliest. That is at least {} ({}).",
            some_of(exposed.iter().map(|(name, _)| *name)),
            count(exposed.iter().map(|(_, it)| it.writes).sum(), "acknowledged write"),
            size::show(exposed.iter().map(|(_, it)| it.bytes).sum())
        ));
    }
    if !whole.is_empty() {
        lines.push(format!(
            "No write is lost of {}, unless a disk has been replaced or restored.",
            some_of(whole)
        ));
    }
    if !unknown.is_empty() {
        lines.push(format!(
            "No site is known to have run {} alone. What one wrote unheard is given up.",
            some_of(unknown)
        ));
    }
    lines.iter().chain(&details).map(|line| format!("\n{line}")).collect()
}
