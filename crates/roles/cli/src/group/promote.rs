//! `twinsite group promote`.

use std::collections::BTreeSet;

use anyhow::anyhow;
use twinsite_api::Name;
use twinsite_api::admin::{AtRisk, Client, Error, Loss, Promote, PromotionPlan};
use twinsite_protocol::types::ids::Site;

use super::promote_many;
use crate::output::{Format, count, sites};
use crate::selection::Selection;
use crate::size;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    #[command(flatten)]
    selection: Selection,
    #[arg(long, value_name = "a|b")]
    site: Site,
    /// Give up the writes that only the survivor has, and confirm that the survivor is switched
    /// off. Without this flag, the command only shows what would be lost.
    // This makes the group serve again. It is off because it loses acknowledged writes, so use it
    // only if the survivor will not return in time. No gain was measured. See
    // `journal/older-images.md`.
    #[arg(long)]
    accept_data_loss: bool,
    /// Go on even if an image lacks writes from while its site was in sync. If the shards' images
    /// are from different moments, take the other site's whole image.
    // It is off because it loses more than the writes at risk. Use it only if no better disk can be
    // brought back. No gain was measured. See `journal/older-images.md`.
    #[arg(long, requires = "accept_data_loss")]
    accept_older_image: bool,
    /// Join images of different moments, so that one volume may hold a write while another lacks an
    /// earlier one. The hosts are then held until a rollback or `group resume`.
    // It is off because it breaks the order of writes. Use it only if no site has a whole image. No gain
    // was measured. See `journal/promotion-as-previewed.md`.
    #[arg(long, requires = "accept_data_loss")]
    accept_unordered_images: bool,
    /// Change nothing unless the plan is still the one to which a preview gave this id. Repeat it for
    /// several groups.
    #[arg(long = "plan", value_name = "ID", requires = "accept_data_loss")]
    plans: Vec<String>,
    /// Do not take the other site's whole image. This gives up fewer writes, but one volume may then
    /// hold a write while another lacks an earlier one.
    // It is off because it breaks the order of writes. Use it only if the group's volumes do not depend
    // on each other. No gain was measured. See `journal/bugs/L22-crossed-group.md`.
    #[arg(long)]
    keep_newest_images: bool,
    /// Delete the volumes that have no image at either site, and recover the others. A disk that
    /// turns up later keeps those volumes for `group diverged`.
    // It is off because those disks may yet return. Use it once both are known to be lost. No gain
    // was measured. See `journal/crossed-shards.md`.
    #[arg(long, requires = "accept_data_loss")]
    give_up_lost_volumes: bool,
}

pub(super) fn run(client: &Client, args: Args, format: Format) -> anyhow::Result<()> {
    let Args {
        selection,
        site,
        accept_data_loss,
        accept_older_image,
        keep_newest_images,
        give_up_lost_volumes,
        accept_unordered_images,
        plans,
    } = args;
    let mut request = Promote {
        accept_unordered_images,
        plans: (!plans.is_empty()).then(|| BTreeSet::from_iter(plans)),
        site,
        accept_data_loss,
        accept_older_image,
        keep_newest_images,
        give_up_lost_volumes,
    };
    let Some(name) = selection.only() else {
        return promote_many::run(client, &selection, request, format);
    };
    // A manager of 0.4.1 knows neither that option, nor the plans' ids, nor the consent to their order.
    let (mut loss, knows_plans) = match accept_data_loss.then(|| client.settled_loss(name, site)) {
        None | Some(Err(Error::Refused { status: 400, .. })) => (client.loss(name)?, false),
        Some(loss) => (loss?, true),
    };
    loss.narrow_to(&request);
    if !accept_data_loss {
        format.print(&loss, |loss| describe_loss(name, loss, site))?;
        return Err(not_accepted(&Vec::from_iter(loss.plan(site))));
    }
    format.remark(&describe_loss(name, &loss, site))?;
    if knows_plans {
        request.plans.get_or_insert_with(|| loss.promotions.into_iter().map(|it| it.id).collect());
    } else if let Some(plan) = loss.plan(site).filter(|it| it.unordered && !accept_unordered_images)
    {
        return Err(not_accepted(&[plan]));
    } else {
        request.accept_unordered_images = false;
    }
    format.print(&client.promote(name, request)?, |group| {
        if group.unordered {
            format!(
                "Group {name} is promoted, from images of different moments. Its hosts stay held \
                 until `twinsite group rollback {name} --to SNAPSHOT`, or `twinsite group resume \
                 {name} --site {site}`."
            )
        } else if group.held_sites.contains(&site) {
            format!(
                "Group {name} is promoted at site {site}. Its hosts there stay held until \
                 `twinsite group resume {name} --site {site}`."
            )
        } else if group.needs_both_sites {
            format!("Group {name} is promoted, and serves from both sites while the link works.")
        } else {
            format!("Group {name} is promoted, and serves at site {}.", sites(&group.serving_sites))
        }
    })
}

pub(super) fn not_accepted(plans: &[&PromotionPlan]) -> anyhow::Error {
    let consents = BTreeSet::from_iter(plans.iter().flat_map(|it| it.consents()));
    let flags = String::from_iter(consents.iter().map(|flag| format!(" {flag}")));
    anyhow!(
        "nothing was changed; make sure that the nodes that do not report are off, then repeat this \
         with --accept-data-loss{flags}"
    )
}

pub(super) fn describe_loss(name: &Name, loss: &Loss, site: Site) -> String {
    let Some(plan) = loss.plan(site) else { return exposure(name, loss) };
    let summary = if plan.loses_nothing() {
        format!(
            "Promotion loses no write of group {name}, unless a disk of the witness or of a \
             remaining node has been replaced or restored."
        )
    } else if !plan.goes_back() {
        format!(
            "Promotion DELETES the volumes of group {name} that are lost, and keeps the others."
        )
    } else if plan.older_images().next().is_none() {
        exposure(name, loss)
    } else {
        format!("Promotion takes an OLDER image of group {name}, and gives up the writes since.")
    };
    let id = (!plan.id.is_empty()).then(|| format!("this is plan {}", plan.id));
    let lines = plan.consequences().into_iter().chain(id).map(|clause| format!("\n- {clause}"));
    summary + &String::from_iter(lines)
}

fn exposure(name: &Name, loss: &Loss) -> String {
    match &loss.exposure {
        Some(at_risk @ AtRisk { since, writes, bytes, .. }) => format!(
            "Group {name} has run on {} alone since {since}. Promotion gives up what was written \
             since then: at least {} ({}).",
            at_risk.place(),
            count(*writes, "acknowledged write"),
            size::show(*bytes)
        ),
        None => format!(
            "No site is known to have run group {name} alone. If one did without the manager \
             hearing of it, promotion gives up what was written there."
        ),
    }
}
